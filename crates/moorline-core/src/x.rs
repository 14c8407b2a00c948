//! Experiments.
#![allow(missing_docs, dead_code)]
use std::cell::RefCell;
pub fn on(c: char) -> bool {
    static X: std::sync::LazyLock<u128> = std::sync::LazyLock::new(|| std::env::var("X").unwrap_or_default().bytes().fold(0, |m, b| m | 1 << b));
    *X >> (c as u32) & 1 == 1
}
thread_local!(static T: RefCell<([u64; 8], [u64; 8], usize, std::time::Instant, std::time::Instant)> = RefCell::new(([0; 8], [0; 8], 0, std::time::Instant::now(), std::time::Instant::now())));
pub fn count(i: usize, n: u64) { if on('t') { T.with_borrow_mut(|t| t.1[i] += n) } }
pub fn stage(i: usize) {
    if !on('t') { return; }
    T.with_borrow_mut(|t| {
        let now = std::time::Instant::now();
        let d = (now - t.3).as_nanos() as u64;
        if d < 1_500_000 { t.0[t.2] += d; }
        (t.2, t.3) = (i, now);
        if (now - t.4).as_secs() >= 1 {
            let [other, read, queue, open, attend, seal, send, hs] = std::mem::take(&mut t.0).map(|n| n / 1_000_000);
            let [turns, short, opened, skimmed, offers, nomem, ..] = std::mem::take(&mut t.1);
            eprintln!("XX ms other {other} read {read} queue {queue} open {open} attend {attend} seal {seal} send {send} hs {hs} | turns {turns} short {short} opened {opened} skimmed {skimmed} offers {offers} nomem {nomem}");
            t.4 = now;
        }
    })
}
