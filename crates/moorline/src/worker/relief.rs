//! A server's worker that is behind leaves its sealed datagrams for one with time to spare to send.
//!
//! Sending is nearly half of a worker's time, needs no state, and works from any of the server's sockets.
//! Moving connections evens out lasting differences. This evens out those of a few milliseconds.

use moorline_core::{Instant, Micros, Outbox};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A worker that had time to spare this lately will probably have more soon.
const OFFER_LASTS: Micros = 1_500;
/// With this many transmits left for others, their owner sends them itself.
const WAITING_MAX: usize = 128;

/// One worker's datagrams on their way out. They leave in order, or the peers would see losses.
#[derive(Default)]
#[repr(align(128))]
struct Tray {
    waiting: Mutex<Outbox>,
    /// Locked by whoever is sending them.
    leaving: Mutex<Outbox>,
    /// The transmits in both.
    count: AtomicUsize,
}

struct Shared {
    trays: Box<[Tray]>,
    offered_until: AtomicU64,
}

/// One worker's part in it.
pub(crate) struct Relief {
    shared: Arc<Shared>,
    worker: usize,
}

/// A panic in a send leaves an outbox that is still whole.
fn lock(outbox: &Mutex<Outbox>) -> MutexGuard<'_, Outbox> {
    outbox.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Tray {
    fn add(&self, outbox: &mut Outbox) -> usize {
        let mut waiting = lock(&self.waiting);
        self.count.fetch_add(outbox.transmits().len(), Relaxed);
        waiting.append(outbox);
        waiting.transmits().len()
    }

    /// Returns whether there was anything.
    fn send(&self, mut leaving: MutexGuard<'_, Outbox>, send: impl FnOnce(&mut Outbox)) -> bool {
        leaving.clear();
        std::mem::swap(&mut *leaving, &mut *lock(&self.waiting));
        let any = !leaving.is_empty();
        if any {
            send(&mut leaving);
        }
        let waiting = lock(&self.waiting);
        self.count.store(waiting.transmits().len(), Release);
        any
    }
}

impl Relief {
    pub fn among(workers: usize) -> impl Iterator<Item = Self> {
        let trays = (0..workers).map(|_| Tray::default()).collect();
        let shared = Arc::new(Shared { trays, offered_until: AtomicU64::new(0) });
        (0..workers).map(move |worker| Self { shared: shared.clone(), worker })
    }

    fn own(&self) -> &Tray {
        &self.shared.trays[self.worker]
    }

    /// Empties the outbox, through `send` or into the tray.
    pub fn flush(&self, now: Instant, is_behind: bool, outbox: &mut Outbox, send: impl FnOnce(&mut Outbox)) {
        let (tray, wants_help) = (self.own(), is_behind && now.0 < self.shared.offered_until.load(Relaxed));
        if !wants_help && tray.count.load(Acquire) == 0 {
            return send(outbox);
        }
        if tray.add(outbox) >= WAITING_MAX {
            tray.send(lock(&tray.leaving), send);
        } else if !wants_help && let Ok(leaving) = tray.leaving.try_lock() {
            tray.send(leaving, send);
        }
    }

    /// Sends what nobody has taken, which a worker must before it rests.
    pub fn finish(&self, send: impl FnOnce(&mut Outbox)) {
        let tray = self.own();
        if tray.count.load(Acquire) > 0 && !lock(&tray.waiting).is_empty() {
            tray.send(lock(&tray.leaving), send);
        }
    }

    /// Says that this worker has time to spare, and sends one other's datagrams. Returns whether it did.
    pub fn help(&self, now: Instant, send: impl FnOnce(&mut Outbox)) -> bool {
        self.shared.offered_until.store((now + OFFER_LASTS).0, Relaxed);
        let (before, after) = self.shared.trays.split_at(self.worker);
        let mut others = after[1..].iter().chain(before).filter(|tray| tray.count.load(Relaxed) > 0);
        others
            .find_map(|tray| Some((tray, tray.leaving.try_lock().ok()?)))
            .is_some_and(|(tray, leaving)| tray.send(leaving, send))
    }
}
