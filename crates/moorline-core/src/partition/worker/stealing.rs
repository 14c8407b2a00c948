//! Send stealing: a server's worker that is behind leaves its sealed datagrams for a less busy worker to send.
//!
//! Sending is nearly half of a worker's time, needs no state, and works from any of the server's sockets.
//! Moving connections evens out lasting differences. This evens out those of a few milliseconds, so that
//! all the workers' posts wait about as long, and all gain alike from their sharing packets.

use crate::driver::BATCH;
use crate::partition::tuning::SLICE;
use crate::{Instant, Micros, Outbox};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};

/// A worker that has looked for datagrams to send this lately will probably look again soon.
const OFFER_LASTS: Micros = 3 * SLICE;
/// A smaller difference between two backlogs is not worth moving datagrams between cores.
const LEAD_MIN: Micros = 2 * SLICE;
/// With this many transmits waiting to be stolen, their owner sends them itself, unless a thief is sending.
const WAITING_ENOUGH: usize = 2 * BATCH;
/// With this many, the owner waits for that thief.
const WAITING_MAX: usize = 8 * BATCH;
/// Long transmits count as one for each of this many bytes, since a queue keeps the memory that it has once needed.
const BYTES_PER_TRANSMIT: usize = 1024;

/// One worker's datagrams on their way out. They leave in order, or the peers would see losses.
#[derive(Default)]
#[repr(align(128))]
struct SharedQueue {
    waiting: Mutex<Outbox>,
    /// Locked by whoever is sending them.
    leaving: Mutex<Outbox>,
    /// The transmits in both.
    count: AtomicUsize,
    /// Until when its worker can be expected to look at the others' queues.
    offered_until: AtomicU64,
    /// The time of the oldest work that its worker had left when it last said.
    served_to: AtomicU64,
}

/// One worker's part in the sharing of a server's sending.
pub struct SendStealing {
    queues: Arc<[SharedQueue]>,
    worker: usize,
}

/// A panic in a send leaves an outbox that is still whole.
fn lock(outbox: &Mutex<Outbox>) -> MutexGuard<'_, Outbox> {
    outbox.lock().unwrap_or_else(PoisonError::into_inner)
}

fn try_lock(outbox: &Mutex<Outbox>) -> Option<MutexGuard<'_, Outbox>> {
    match outbox.try_lock() {
        Ok(outbox) => Some(outbox),
        Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
        Err(TryLockError::WouldBlock) => None,
    }
}

impl SharedQueue {
    /// Returns how many transmits now count as waiting.
    fn add(&self, outbox: &mut Outbox) -> usize {
        let mut waiting = lock(&self.waiting);
        self.count.fetch_add(outbox.transmits().len(), Relaxed);
        waiting.append(outbox);
        waiting.transmits().len().max(waiting.bytes() / BYTES_PER_TRANSMIT)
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

impl SendStealing {
    /// One for each worker.
    pub fn among(workers: usize) -> impl Iterator<Item = Self> {
        let queues: Arc<[SharedQueue]> = (0..workers).map(|_| SharedQueue::default()).collect();
        (0..workers).map(move |worker| Self { queues: queues.clone(), worker })
    }

    fn own(&self) -> &SharedQueue {
        &self.queues[self.worker]
    }

    fn others(&self) -> impl Iterator<Item = &SharedQueue> {
        self.queues[self.worker + 1..].iter().chain(&self.queues[..self.worker])
    }

    /// Empties the outbox, through `send` or into the queue. This worker's oldest work is from `served_to`.
    pub(super) fn flush(&self, now: Instant, served_to: Instant, outbox: &mut Outbox, send: impl FnOnce(&mut Outbox)) {
        let queue = self.own();
        let is_ahead = |other: &SharedQueue| {
            now.0 < other.offered_until.load(Relaxed) && served_to.0 + LEAD_MIN <= other.served_to.load(Relaxed)
        };
        let wants_help = served_to + LEAD_MIN <= now && self.others().any(is_ahead);
        if !wants_help && queue.count.load(Acquire) == 0 {
            return send(outbox);
        }
        queue.served_to.store(served_to.0, Relaxed);
        let leaving = match queue.add(outbox) {
            WAITING_MAX.. => Some(lock(&queue.leaving)),
            ..WAITING_ENOUGH if wants_help => None,
            _ => try_lock(&queue.leaving),
        };
        if let Some(leaving) = leaving {
            queue.send(leaving, send);
        }
    }

    /// Sends what nobody has taken, which a worker must before it rests.
    pub(super) fn finish(&self, send: impl FnOnce(&mut Outbox)) {
        let queue = self.own();
        if queue.count.load(Acquire) > 0 && !lock(&queue.waiting).is_empty() {
            queue.send(lock(&queue.leaving), send);
        }
    }

    /// Sends the datagrams of the worker that is furthest behind, if it is well behind this one. Returns whether it did.
    pub(super) fn steal(&self, now: Instant, served_to: Instant, send: impl FnOnce(&mut Outbox)) -> bool {
        self.own().offered_until.store((now + OFFER_LASTS).0, Relaxed);
        self.own().served_to.store(served_to.0, Relaxed);
        let waiting = self.others().filter(|queue| queue.count.load(Relaxed) > 0);
        let behind = waiting.map(|queue| (queue.served_to.load(Relaxed), queue));
        let furthest = behind.filter(|&(time, _)| time + LEAD_MIN <= served_to.0).min_by_key(|&(time, _)| time);
        furthest.is_some_and(|(_, queue)| try_lock(&queue.leaving).is_some_and(|leaving| queue.send(leaving, send)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ecn, Route};
    use std::net::SocketAddr;
    use std::sync::Barrier;
    use std::sync::atomic::AtomicBool;
    use std::time::Duration;

    const START: Instant = Instant(1_000_000);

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

    fn flush(stealing: &SendStealing, now: Micros, is_behind: bool, number: u32, wire: &Wire) {
        let mut outbox = Outbox::default();
        outbox.push(Route::from(SocketAddr::from(([127, 0, 0, 1], 1))), Ecn::NotEct, &number.to_be_bytes());
        stealing.flush(START + now, if is_behind { Instant(0) } else { START + now }, &mut outbox, wire.send());
        assert!(outbox.is_empty());
    }

    #[test]
    fn datagrams_are_left_only_while_help_is_offered_and_only_so_many() {
        let (workers, wire) = (SendStealing::among(2).collect::<Vec<_>>(), Wire::default());
        flush(&workers[0], 0, true, 0, &wire);
        assert!(!workers[1].steal(START, START, wire.send()));
        flush(&workers[0], 0, true, 1, &wire);
        assert_eq!(wire.len(), 1);
        assert!(workers[1].steal(START, START, wire.send()));
        (2..2 + WAITING_ENOUGH as u32).for_each(|number| flush(&workers[0], 0, true, number, &wire));
        assert_eq!(wire.len(), 2 + WAITING_ENOUGH);

        flush(&workers[0], 0, true, 200, &wire);
        flush(&workers[0], OFFER_LASTS, true, 201, &wire);
        flush(&workers[0], 0, true, 202, &wire);
        workers[0].finish(wire.send());
        assert_eq!(wire.0.lock().unwrap()[2 + WAITING_ENOUGH..], [200, 201, 202]);
    }

    #[test]
    fn fewer_transmits_are_left_if_they_are_long() {
        let workers: Vec<_> = SendStealing::among(2).collect();
        workers[1].steal(START, START, Outbox::clear);
        let sent = [(); 4].map(|()| {
            let (mut outbox, mut bytes) = (Outbox::default(), 0);
            outbox.push(Route::from(SocketAddr::from(([127, 0, 0, 1], 1))), Ecn::NotEct, &[0; 40_000]);
            workers[0].flush(START, Instant(0), &mut outbox, |leaving| bytes = leaving.bytes());
            bytes
        });
        assert_eq!(sent, [0, 0, 0, 160_000]);
    }

    #[test]
    fn a_worker_that_is_behind_helps_only_one_that_is_well_behind_it() {
        let (workers, wire) = (SendStealing::among(2).collect::<Vec<_>>(), Wire::default());
        workers[1].steal(START, Instant(LEAD_MIN - 1), wire.send());
        flush(&workers[0], 0, true, 0, &wire);
        workers[1].steal(START, Instant(LEAD_MIN), wire.send());
        flush(&workers[0], 0, true, 1, &wire);
        assert!(!workers[1].steal(START, Instant(LEAD_MIN - 1), wire.send()));
        assert_eq!(wire.len(), 1);
        assert!(workers[1].steal(START, Instant(LEAD_MIN), wire.send()));
    }

    #[test]
    fn a_worker_waits_for_a_slow_helper_only_once_its_queue_is_full() {
        let (workers, wire, meeting) = (SendStealing::among(2).collect::<Vec<_>>(), Wire::default(), Barrier::new(2));
        workers[1].steal(START, START, wire.send());
        flush(&workers[0], 0, true, 0, &wire);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                workers[1].steal(START, START, |outbox| {
                    _ = (meeting.wait(), meeting.wait());
                    std::thread::sleep(Duration::from_millis(20));
                    wire.send()(outbox);
                })
            });
            meeting.wait();
            (1..WAITING_MAX as u32).for_each(|number| flush(&workers[0], 0, true, number, &wire));
            meeting.wait();
            flush(&workers[0], 0, true, WAITING_MAX as u32, &wire);
            assert!(wire.0.lock().unwrap().iter().copied().eq(0..=WAITING_MAX as u32));
        });
    }

    #[test]
    fn a_panic_in_a_helpers_send_leaves_nothing_waiting_afterwards() {
        let (workers, wire) = (SendStealing::among(2).collect::<Vec<_>>(), Wire::default());
        workers[1].steal(START, START, wire.send());
        flush(&workers[0], 0, true, 0, &wire);
        std::panic::catch_unwind(|| workers[1].steal(START, START, |_| std::panic::resume_unwind(Box::new(()))))
            .unwrap_err();
        flush(&workers[0], 0, false, 1, &wire);
        assert_eq!(wire.len(), 1);
        flush(&workers[0], 0, true, 2, &wire);
        assert!(workers[1].steal(START, START, wire.send()));
    }

    #[test]
    fn every_datagram_leaves_once_and_in_order_whoever_sends_it() {
        let (workers, wire, done) =
            (SendStealing::among(3).collect::<Vec<_>>(), Wire::default(), AtomicBool::new(false));
        workers[1].steal(START, START, wire.send());
        std::thread::scope(|scope| {
            for helper in &workers[1..] {
                scope.spawn(|| {
                    while !done.load(Relaxed) {
                        helper.steal(START, START, wire.send());
                    }
                });
            }
            (0..100_000).for_each(|number| flush(&workers[0], 0, number % 500 < 400, number, &wire));
            workers[0].finish(wire.send());
            done.store(true, Relaxed);
        });
        assert!(wire.0.into_inner().unwrap().into_iter().eq(0..100_000));
    }
}
