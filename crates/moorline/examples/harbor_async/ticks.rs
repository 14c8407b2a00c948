//! The simulation thread, which sends tick records.

use crate::streams::PATTERN;
use moorline::{Bytes, Poster};
use std::collections::BTreeMap;
use std::sync::{Weak, mpsc};
use std::time::{Duration, Instant, UNIX_EPOCH};

pub struct Ticker(mpsc::Sender<Subscription>);

struct Subscription {
    reader: Weak<Poster>,
    period_ms: u32,
    size: u16,
    sequence: u64,
}

impl Ticker {
    pub fn start() -> Self {
        let (sender, newcomers) = mpsc::channel();
        std::thread::spawn(move || run(&newcomers));
        Self(sender)
    }

    /// Sends records for as long as `reader` lives.
    pub fn subscribe(&self, reader: Weak<Poster>, period_ms: u32, size: u16) {
        _ = self.0.send(Subscription { reader, period_ms, size, sequence: 0 });
    }
}

/// Steps once a millisecond while there are readers, so that records due together share a wake-up.
fn run(newcomers: &mpsc::Receiver<Subscription>) {
    let start = Instant::now();
    let mut due_at_ms = BTreeMap::<u64, Vec<Subscription>>::new();
    loop {
        let first = due_at_ms.is_empty().then(|| newcomers.recv().expect("the gateway is never dropped"));
        let now_ms = start.elapsed().as_millis() as u64;
        due_at_ms.entry(now_ms).or_default().extend(first.into_iter().chain(newcomers.try_iter()));
        while let Some(step) = due_at_ms.first_entry().filter(|step| *step.key() <= now_ms) {
            let (step_ms, subscriptions) = step.remove_entry();
            for next in subscriptions.into_iter().filter_map(Subscription::send_record) {
                due_at_ms.entry(step_ms + u64::from(next.period_ms)).or_default().push(next);
            }
        }
        std::thread::sleep(Duration::from_millis(now_ms + 1).saturating_sub(start.elapsed()));
    }
}

impl Subscription {
    /// Gives the subscription back, unless its reader has gone.
    fn send_record(self) -> Option<Self> {
        let reader = self.reader.upgrade()?;
        reader.post(Bytes::new()).ok()?;
        let unix_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let pattern = &PATTERN[..usize::from(self.size) - 16];
        reader.post([&self.sequence.to_be_bytes(), &unix_ns.to_be_bytes(), pattern].concat().into()).ok()?;
        Some(Self { sequence: self.sequence + 1, ..self })
    }
}
