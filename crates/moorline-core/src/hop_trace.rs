//! TEMPORARY: a trace of the loop, and switches.
use std::cell::RefCell;
use std::io::{BufWriter, Write};
use std::sync::LazyLock;
thread_local! {
    static OUT: RefCell<Option<BufWriter<std::fs::File>>> = RefCell::new(std::env::var("HOP_TRACE").ok().map(|dir| {
        BufWriter::with_capacity(1 << 15, std::fs::File::create(format!("{dir}/{}-{}", std::process::id(), std::thread::current().name().unwrap())).unwrap())
    }));
}
pub fn wall() -> u64 {
    std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() as u64
}
pub fn note(kind: u32, value: u64) {
    OUT.with_borrow_mut(|out| {
        if let Some(out) = out {
            _ = out.write_all(&wall().to_le_bytes());
            _ = out.write_all(&kind.to_le_bytes());
            _ = out.write_all(&(value as u32).to_le_bytes());
        }
    });
}
static KNOBS: LazyLock<[u64; 8]> =
    LazyLock::new(|| std::array::from_fn(|it| std::env::var(format!("K{it}")).map_or(0, |it| it.parse().unwrap())));
pub fn knob(index: usize) -> u64 {
    KNOBS[index]
}
