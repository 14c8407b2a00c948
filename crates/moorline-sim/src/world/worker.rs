//! A partition's thread, cut into steps between which any other thread may run.

use super::{Datagram, Scheduling};
use moorline_core::{Incoming, Instant, Micros, Outbox, Partition, Route};
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Receive,
    Run,
    Handshake,
    Rest,
    Asleep,
}

pub(super) enum Next {
    /// Another step, after this much work.
    Step(Micros),
    SleepUntil(Instant),
}

pub(super) struct Worker {
    pub partition: Partition,
    /// Names the one scheduled step that counts. Earlier ones have been superseded.
    pub ticket: u64,
    /// Rounds of the loop since it last slept, received, sent or started a handshake.
    pub fruitless_rounds: u32,
    inbox: VecDeque<(Instant, Datagram)>,
    phase: Phase,
    /// The clock is read once a round, so it is a little stale by the round's end, as on a real thread.
    reading: Instant,
    has_more: bool,
    /// A wake-up that comes between `prepare_to_sleep` and the sleep is kept, as by an eventfd.
    is_notified: bool,
}

impl Worker {
    /// The datagrams that a socket buffer holds.
    const INBOX_MAX: usize = 4096;

    pub fn new(partition: Partition) -> Self {
        Self {
            partition,
            ticket: 0,
            fruitless_rounds: 0,
            inbox: VecDeque::new(),
            phase: Phase::Asleep,
            reading: Instant::default(),
            has_more: false,
            is_notified: false,
        }
    }

    pub fn enqueue(&mut self, now: Instant, datagram: Datagram) {
        if self.inbox.len() < Self::INBOX_MAX {
            self.inbox.push_back((now, datagram));
        }
    }

    /// When the first datagram that its next step will read arrived.
    pub fn about_to_read(&self) -> Option<Instant> {
        self.inbox.front().filter(|_| matches!(self.phase, Phase::Receive | Phase::Asleep)).map(|(arrival, _)| *arrival)
    }

    /// The time that a step at `now` will give its partition.
    pub fn reading_at(&self, now: Instant) -> Instant {
        if matches!(self.phase, Phase::Receive | Phase::Asleep) { now } else { self.reading }
    }

    /// True if it was asleep, and so needs a step.
    pub fn wake(&mut self) -> bool {
        let was_asleep = self.phase == Phase::Asleep;
        if was_asleep {
            self.phase = Phase::Receive;
        }
        self.is_notified = self.phase == Phase::Rest;
        was_asleep
    }

    pub fn step(&mut self, now: Instant, unix_s: u64, scheduling: &Scheduling, out: &mut Outbox) -> Next {
        let mut work = 0;
        self.phase = match self.phase {
            Phase::Receive | Phase::Asleep => {
                self.reading = now;
                self.fruitless_rounds += 1;
                self.partition.set_unix_time(unix_s);
                self.receive(scheduling.batch_max, out);
                Phase::Run
            }
            Phase::Run => {
                let run = if self.inbox.is_empty() { Partition::run } else { Partition::run_pressing };
                self.has_more = run(&mut self.partition, self.reading, out);
                if self.partition.handshakes_waiting() > 0 { Phase::Handshake } else { Phase::Rest }
            }
            Phase::Handshake => {
                if self.partition.start_handshake(self.reading, out) {
                    work = scheduling.handshake_cost;
                    self.fruitless_rounds = 0;
                }
                Phase::Receive
            }
            Phase::Rest => {
                let is_busy = std::mem::take(&mut self.is_notified) || self.has_more || !self.inbox.is_empty();
                if is_busy || !self.partition.prepare_to_sleep() { Phase::Receive } else { return self.sleep(now) }
            }
        };
        if !out.is_empty() {
            self.fruitless_rounds = 0;
        }
        Next::Step(work)
    }

    fn sleep(&mut self, now: Instant) -> Next {
        let deadline = self.partition.next_deadline();
        if deadline > now {
            self.fruitless_rounds = 0;
        }
        self.phase = Phase::Asleep;
        Next::SleepUntil(deadline)
    }

    fn receive(&mut self, batch_max: usize, out: &mut Outbox) {
        if self.inbox.is_empty() {
            return;
        }
        self.fruitless_rounds = 0;
        let mut datagrams: Vec<_> = self.inbox.drain(..batch_max.min(self.inbox.len())).collect();
        let mut batch: Vec<_> = datagrams
            .iter_mut()
            .map(|(_, Datagram { from, to, ecn, bytes, .. })| Incoming {
                bytes,
                route: Route { remote: *from, local: Some(to.ip()) },
                ecn: *ecn,
            })
            .collect();
        self.partition.receive(self.reading, &mut batch, out);
    }
}
