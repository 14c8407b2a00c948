pub const FLEET: &str = "10.9.9.9:4433";

/// The value of `name=value` among the arguments.
pub fn arg<T: std::str::FromStr>(name: &str, default: T) -> T {
    let prefix = format!("{name}=");
    std::env::args().rev().find_map(|it| it.strip_prefix(&prefix)?.parse().ok()).unwrap_or(default)
}

pub fn unix() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

pub fn ms(count: u64) -> std::time::Duration {
    std::time::Duration::from_millis(count)
}

pub fn random(below: u64) -> u64 {
    use std::hash::BuildHasher;
    std::hash::RandomState::new().hash_one(0) % below.max(1)
}

pub fn pattern(seed: u64, from: u64, len: usize) -> Vec<u8> {
    (from..from + len as u64)
        .map(|at| (at.wrapping_add(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

pub fn phone_tls() -> anyhow::Result<moorline::ClientTls> {
    Ok(moorline::ClientTls::trusting_pem(&std::fs::read("cert.pem")?)?.build()?)
}

#[macro_export]
macro_rules! note {
    ($($words:tt)*) => { println!("{:.3} {}", $crate::unix(), format!($($words)*)) };
}
