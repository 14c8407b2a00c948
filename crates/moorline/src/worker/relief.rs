//! A server's worker that is behind leaves its sealed datagrams for one with time to spare to send.
//!
//! Sending is nearly half of a worker's time, needs no state, and works from any of the server's sockets.
//! Moving connections evens out lasting differences. This evens out those of a few milliseconds.

use crate::sync::lock;
use moorline_core::{Instant, Micros, Outbox};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};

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
    /// Until when its worker expects to have time for the others.
    offered_until: AtomicU64,
}

/// One worker's part in it.
pub(crate) struct Relief {
    trays: Arc<[Tray]>,
    worker: usize,
}

/// A panic in a send leaves an outbox that is still whole.
fn try_lock(outbox: &Mutex<Outbox>) -> Option<MutexGuard<'_, Outbox>> {
    match outbox.try_lock() {
        Ok(outbox) => Some(outbox),
        Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
        Err(TryLockError::WouldBlock) => None,
    }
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
        let trays: Arc<[Tray]> = (0..workers).map(|_| Tray::default()).collect();
        (0..workers).map(move |worker| Self { trays: trays.clone(), worker })
    }

    fn own(&self) -> &Tray {
        &self.trays[self.worker]
    }

    fn others(&self) -> impl Iterator<Item = &Tray> {
        self.trays[self.worker + 1..].iter().chain(&self.trays[..self.worker])
    }

    /// Empties the outbox, through `send` or into the tray.
    pub fn flush(&self, now: Instant, is_behind: bool, outbox: &mut Outbox, send: impl FnOnce(&mut Outbox)) {
        let tray = self.own();
        let wants_help = is_behind && self.others().any(|other| now.0 < other.offered_until.load(Relaxed));
        if !wants_help && tray.count.load(Acquire) == 0 {
            return send(outbox);
        }
        if tray.add(outbox) >= WAITING_MAX {
            tray.send(lock(&tray.leaving), send);
        } else if !wants_help && let Some(leaving) = try_lock(&tray.leaving) {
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
        self.own().offered_until.store((now + OFFER_LASTS).0, Relaxed);
        let mut others = self.others().filter(|tray| tray.count.load(Relaxed) > 0);
        others
            .find_map(|tray| Some((tray, try_lock(&tray.leaving)?)))
            .is_some_and(|(tray, leaving)| tray.send(leaving, send))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use moorline_core::{Ecn, Route};
    use std::net::SocketAddr;
    use std::sync::atomic::AtomicBool;

    /// The numbers in the datagrams that have been sent.
    #[derive(Default)]
    struct Wire(Mutex<Vec<u32>>);

    impl Wire {
        fn send(&self) -> impl FnOnce(&mut Outbox) {
            |outbox| {
                for transmit in outbox.transmits() {
                    self.0.lock().unwrap().push(u32::from_be_bytes(transmit.bytes.try_into().unwrap()));
                }
                outbox.clear();
            }
        }

        fn len(&self) -> usize {
            self.0.lock().unwrap().len()
        }
    }

    fn flush(relief: &Relief, now: Micros, is_behind: bool, number: u32, wire: &Wire) {
        let mut outbox = Outbox::default();
        outbox.push(Route::from(SocketAddr::from(([127, 0, 0, 1], 1))), Ecn::NotEct, &number.to_be_bytes());
        relief.flush(Instant(now), is_behind, &mut outbox, wire.send());
        assert!(outbox.is_empty());
    }

    #[test]
    fn datagrams_are_left_only_while_help_is_offered_and_only_so_many() {
        let (crew, wire) = (Relief::among(2).collect::<Vec<_>>(), Wire::default());
        flush(&crew[0], 0, true, 0, &wire);
        assert!(!crew[1].help(Instant(0), wire.send()));
        flush(&crew[0], 0, true, 1, &wire);
        assert_eq!(wire.len(), 1);
        assert!(crew[1].help(Instant(0), wire.send()));
        (2..2 + WAITING_MAX as u32).for_each(|number| flush(&crew[0], 0, true, number, &wire));
        assert_eq!(wire.len(), 2 + WAITING_MAX);

        flush(&crew[0], 0, true, 200, &wire);
        flush(&crew[0], OFFER_LASTS, true, 201, &wire);
        flush(&crew[0], 0, true, 202, &wire);
        crew[0].finish(wire.send());
        assert_eq!(wire.0.lock().unwrap()[2 + WAITING_MAX..], [200, 201, 202]);
    }

    #[test]
    fn a_panic_in_a_helpers_send_leaves_nothing_waiting_afterwards() {
        let (crew, wire) = (Relief::among(2).collect::<Vec<_>>(), Wire::default());
        crew[1].help(Instant(0), wire.send());
        flush(&crew[0], 0, true, 0, &wire);
        std::panic::catch_unwind(|| crew[1].help(Instant(0), |_| std::panic::resume_unwind(Box::new(())))).unwrap_err();
        flush(&crew[0], 0, false, 1, &wire);
        assert_eq!(wire.len(), 1);
        flush(&crew[0], 0, true, 2, &wire);
        assert!(crew[1].help(Instant(0), wire.send()));
    }

    #[test]
    fn every_datagram_leaves_once_and_in_order_whoever_sends_it() {
        let (crew, wire, done) = (Relief::among(3).collect::<Vec<_>>(), Wire::default(), AtomicBool::new(false));
        crew[1].help(Instant(0), wire.send());
        std::thread::scope(|scope| {
            for helper in &crew[1..] {
                scope.spawn(|| {
                    while !done.load(Relaxed) {
                        helper.help(Instant(0), wire.send());
                    }
                });
            }
            (0..100_000).for_each(|number| flush(&crew[0], 0, number % 500 < 400, number, &wire));
            crew[0].finish(wire.send());
            done.store(true, Relaxed);
        });
        assert!(wire.0.into_inner().unwrap().into_iter().eq(0..100_000));
    }
}
