//! Throw-away: where each 50 ms of a worker went.
use crate::Metric;
use std::io::Write;
#[derive(Default)]
pub struct Trace {
    file: Option<std::fs::File>,
    opened: bool,
    /// receive, light, rising, heavy, handshakes, flush
    pub time: [u64; 6],
    pub longest: u64,
    pub rounds: u64,
    last: [u64; 6],
    x: [u32; 2],
    n: u64,
}
impl Trace {
    pub fn report(&mut self, now: crate::Instant, load: crate::Load, p: &crate::Partition) {
        if !std::mem::replace(&mut self.opened, true) {
            self.x = ["X", "X_FLIP"].map(|n| std::env::var(n).map_or(0, |v| v.split(',').map(|b| 1 << b.parse::<u32>().unwrap()).sum()));
            self.file = std::env::var("X_TRACE").ok().map(|f| std::fs::File::create(format!("{f}.{}", p.index())).unwrap());
        }
        self.n += 1;
        let mut z = (self.n / 2).wrapping_mul(0x9e3779b97f4a7c15);
 z = (z ^ z >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
 z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        let x = crate::x::X.swap(self.x[0] | self.x[1] & (z >> 32) as u32, std::sync::atomic::Ordering::Relaxed);
        let Some(file) = &mut self.file else { return };
        // Eight independent chains: its time shows whether the core's other thread is busy.
        let probe = (0..3).map(|_| {
            let t = std::time::Instant::now();
            let mut a = std::hint::black_box([1u64; 8]);
            for i in 0..1000u64 {
                a = a.map(|x| x.rotate_left(7).wrapping_add(i) ^ 5);
            }
            std::hint::black_box(a);
            t.elapsed().as_nanos()
        }).min().unwrap();
        let m = [Metric::DatagramsReceived, Metric::DatagramsSent, Metric::DatagramsDeferred, Metric::ProbeTimeouts, Metric::PacketsLost, Metric::HandshakesCompleted].map(|m| p.metrics().get(m));
        let d: Vec<_> = m.iter().zip(self.last).map(|(a, b)| a - b).collect();
        self.last = m;
        let waits = super::Class::ALL.map(|c| p.waiting_since(c).map_or(0, |s| now - s));
        let line = format!("[{},{},{},{},{},{probe},{:?},{d:?},{waits:?},{x}]\n", now.0 / 1000, load.busy_permille + load.spare_handshakes_permille, load.queue_delay, self.longest, self.rounds, self.time);
        file.write_all(line.as_bytes()).unwrap();
        (self.time, self.longest, self.rounds) = Default::default();
    }
}
