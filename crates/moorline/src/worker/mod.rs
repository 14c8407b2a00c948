//! The thread that drives one partition.
//!
//! A turn is: drain the handshake socket, serve established traffic, spend a slice on new
//! handshakes, rest. Every step is bounded, so that no kind of work can starve another.
//!
//! `port` and `sender` are its edge. `rhythm`, `ration` and `load` divide and measure its time. `relief` is only for
//! servers, and `rebind` only for clients.

mod crew;
mod load;
mod port;
mod ration;
mod rebind;
mod relief;
mod rhythm;
mod sender;

pub(crate) use crew::Crew;
pub(crate) use port::Port;
pub(crate) use rebind::{Bindings, Rebinder};
pub(crate) use relief::Relief;

use crate::hints::{Recorder, Replay};
use crate::sys::{self, Lane, Ready};
use crew::Signals;
use load::LoadMeter;
use moorline_core::{Instant, Metric, Micros, Outbox, Partition};
use port::Traffic;
use ration::Ration;
use rhythm::{Rest, Rhythm};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

/// The batches that one turn takes from each socket.
const ESTABLISHED_BATCHES: usize = 16;
const HANDSHAKE_BATCHES: usize = 2;
/// Slow handlers end the reading sooner, so that their replies leave in time (P1).
const READING_MAX: Micros = 10_000;
/// A worker that has not read for this long may have been stalled, and then takes up to a full socket at once.
const STALL: Micros = 250_000;
const BATCHES_AFTER_STALL: usize = 512;
/// The outboxes that may be filled before the socket is read again.
const RUNS_PER_BATCH: usize = 4;
/// Each flush of the hints wakes their writer, so a worker that only pauses flushes no more often than this.
const HINTS_INTERVAL: Micros = 4_000;
/// How long a stopping worker waits for a blocked socket to take the last closes.
const LAST_FLUSH: Micros = 250_000;
const AFTER_PANIC: Duration = Duration::from_millis(10);

/// What a partition still has to send after its share of a turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Backlog {
    None,
    /// Bulk data or upkeep, which nobody else waits behind.
    Elastic,
    /// A packet each for many connections.
    Crowd,
}

pub(crate) struct Worker {
    partition: Partition,
    port: Port,
    /// A server's resets for the connections of its predecessor.
    pub replay: Option<Replay>,
    /// A server's hints for its successor, flushed before a rest, and with each report of the load.
    pub recorder: Option<Arc<Recorder>>,
    /// A client's way to a new socket.
    pub rebinder: Option<Rebinder>,
    /// A server's way to share its sending.
    pub relief: Option<Relief>,
    outbox: Outbox,
    now: Instant,
    last_read: Instant,
    hints_flushed: Instant,
    ready: Ready,
    rhythm: Rhythm,
    meter: LoadMeter,
    /// The time and the traffic at the end of the last rest.
    awake_since: (Instant, Traffic),
    ration: Ration,
}

impl Worker {
    pub fn new(partition: Partition, port: Port) -> Self {
        let now = sys::now();
        Self {
            partition,
            port,
            replay: None,
            recorder: None,
            rebinder: None,
            relief: None,
            outbox: Outbox::default(),
            now,
            last_read: now,
            hints_flushed: now,
            ready: Ready::ALL,
            rhythm: Rhythm::default(),
            meter: LoadMeter::new(now),
            awake_since: (now, Traffic::default()),
            ration: Ration::default(),
        }
    }

    /// Works until told to stop and the last close has left. The sockets are returned still open.
    fn run(mut self, signals: &Signals) -> Port {
        self.report_load();
        loop {
            match catch_unwind(AssertUnwindSafe(|| self.step(signals))) {
                Ok(true) => {}
                Ok(false) => break,
                // The partition contains its connections' panics. Not even another may end the worker (P4).
                Err(_) => {
                    self.partition.metrics().add(Metric::Panics, 1);
                    if signals.is_stopping() {
                        break;
                    }
                    self.outbox.clear();
                    self.port.deliver(|_| {});
                    thread::sleep(AFTER_PANIC);
                    self.now = sys::now();
                }
            }
        }
        let deadline = self.now + LAST_FLUSH;
        while self.port.is_blocked() && sys::now() < deadline {
            thread::sleep(Duration::from_millis(1));
            self.port.resume(self.partition.metrics());
        }
        self.port
    }

    /// One turn and the rest after it. Returns whether to go on.
    fn step(&mut self, signals: &Signals) -> bool {
        let caught_up = self.turn();
        let finished = self.partition.is_finished();
        if let Some(relief) = self.relief.as_ref().filter(|_| caught_up || finished) {
            relief.finish(|outbox| self.port.send(self.now, outbox, self.partition.metrics()));
        }
        signals.set_finished(self.partition.index(), finished);
        if finished && signals.is_stopping() {
            return false;
        }
        self.ready = Ready::ALL;
        if caught_up {
            self.rest();
        } else if self.partition.has_posts() && self.help() {
            self.now = sys::now();
        }
        true
    }

    /// Returns whether everything is done.
    fn turn(&mut self) -> bool {
        let start = self.now;
        if self.meter.is_due(start) {
            self.report_load();
        }
        self.change_socket();
        if self.ready.writable {
            self.port.resume(self.partition.metrics());
        }
        // First, so that a phone's Finished is read before the data that it sent next.
        let handshakes_drained =
            !self.ready.handshake || (0..HANDSHAKE_BATCHES).any(|_| !self.receive(Lane::Handshake));
        let drained = !self.ready.established || self.drain_established();
        let backlog = self.run_partition(drained);
        self.meter.note_turn(start, self.now, drained, backlog == Backlog::Crowd);
        let caught_up = drained && backlog == Backlog::None && !self.partition.has_posts();
        let handshakes_done = self.start_handshakes(caught_up, self.now - start);
        self.replay_hints();
        let mut released = self.release_link();
        if let Some(rebinder) = &mut self.rebinder {
            released |= rebinder.serve(self.now, &self.port, &mut self.partition, &mut self.outbox);
        }
        caught_up && handshakes_drained && handshakes_done && !released
    }

    /// Reads before anything is sent, since an ACK that the socket drops draws probes, which draw more drops (Rule 7).
    /// After a stall, every ACK of an old packet would also stretch its sender's round trip to seconds. So then all
    /// that waits is read, and each peer gets one ACK, of its newest packet. Returns whether the socket is empty.
    fn drain_established(&mut self) -> bool {
        let start = self.now;
        let was_stalled = start - self.last_read > STALL;
        let (batches, time) =
            if was_stalled { (BATCHES_AFTER_STALL, STALL) } else { (ESTABLISHED_BATCHES, READING_MAX) };
        for _ in 0..batches {
            let more = self.receive(Lane::Established);
            self.now = sys::now();
            self.last_read = self.now;
            if !more || self.now - start >= time {
                return !more;
            }
        }
        false
    }

    /// Returns whether more may wait.
    fn receive(&mut self, lane: Lane) -> bool {
        let more = self.port.receive(self.now, lane, self.partition.metrics());
        self.deliver();
        more
    }

    fn deliver(&mut self) -> bool {
        self.port.deliver(|batch| self.partition.receive(self.now, batch, &mut self.outbox))
    }

    /// Returns whether the partition was given anything.
    fn release_link(&mut self) -> bool {
        // The link must have seen all that was sent before it says when it is next due.
        self.flush();
        self.port.release(self.now);
        let delivered = self.deliver();
        self.flush();
        delivered
    }

    /// Posts get one outbox each time that the socket is empty, so that any backlog forms among them.
    fn run_partition(&mut self, with_posts: bool) -> Backlog {
        let mut transmits = 0;
        for round in 0..RUNS_PER_BATCH {
            let run = if with_posts && round == 0 { Partition::run } else { Partition::run_pressing };
            let more = run(&mut self.partition, self.now, &mut self.outbox);
            transmits = self.outbox.transmits().len();
            self.flush();
            self.now = sys::now();
            if !more {
                return Backlog::None;
            }
        }
        if transmits >= sys::BATCH { Backlog::Crowd } else { Backlog::Elastic }
    }

    /// Gives new TLS work its share (Rule 5). Returns whether there is nothing left of it.
    fn start_handshakes(&mut self, time_to_spare: bool, worked: Micros) -> bool {
        self.ration.grant(time_to_spare, worked, self.replay.is_some());
        let post_wait = self.partition.oldest_post().map_or(0, |since| self.now - since);
        let waiting = self.partition.handshakes_waiting();
        if !self.ration.is_due(self.now, waiting)
            || ration::gives_way(waiting, self.partition.expected_wait(), post_wait)
        {
            return true;
        }
        let start = self.now;
        while self.ration.is_left() && self.partition.start_handshake(self.now, &mut self.outbox) {
            let began = std::mem::replace(&mut self.now, sys::now());
            self.ration.spend(self.now - began);
        }
        let backlog = self.run_partition(false);
        if time_to_spare {
            self.meter.note_spare(self.now - start);
        }
        backlog == Backlog::None && !self.partition.has_posts() && self.partition.handshakes_waiting() == 0
    }

    fn replay_hints(&mut self) {
        let Some(replay) = &mut self.replay else { return };
        replay.send_due(self.now, &mut self.partition, &mut self.outbox);
        self.replay.take_if(|replay| replay.is_done());
    }

    fn flush_hints(&mut self) {
        self.hints_flushed = self.now;
        if let Some(recorder) = &self.recorder {
            recorder.flush();
        }
    }

    fn change_socket(&mut self) {
        if let Some(rebinder) = &mut self.rebinder {
            rebinder.change_socket(&mut self.port, &mut self.partition, &mut self.outbox);
        }
    }

    fn flush(&mut self) {
        self.change_socket();
        // What a blocked socket holds must not be overtaken.
        let served_to = self.partition.oldest_post().filter(|_| !self.port.is_blocked()).unwrap_or(self.now);
        let mut send = |outbox: &mut Outbox| self.port.send(self.now, outbox, self.partition.metrics());
        match &self.relief {
            Some(relief) => relief.flush(self.now, served_to, &mut self.outbox, send),
            None => send(&mut self.outbox),
        }
    }

    fn report_load(&mut self) {
        self.flush_hints();
        let queue = self.port.inspect_queues(self.partition.metrics());
        let load = self.meter.report(self.now, self.port.traffic, queue);
        self.partition.set_load(load);
        self.ration.busy_permille = load.busy_permille;
        self.partition.set_shedding(self.meter.shed_permille);
        self.partition.set_unix_time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
    }

    fn rest(&mut self) {
        let ((woke, before), traffic) = (self.awake_since, self.port.traffic);
        let gathered = (traffic.datagrams_in - before.datagrams_in).max(traffic.transmits_out - before.transmits_out);
        let connections = self.partition.metrics().get(Metric::Connections);
        let rest = self.rhythm.rest(self.now, self.now - woke, gathered, connections);
        if rest == Rest::Sleep || self.now - self.hints_flushed >= HINTS_INTERVAL {
            self.flush_hints();
        }
        match rest {
            Rest::Pause(_) | Rest::Skip if self.help() => {}
            Rest::Pause(pause) => thread::sleep(Duration::from_micros(pause.min(self.deadline() - self.now))),
            Rest::Sleep if self.partition.prepare_to_sleep() => {
                self.ready = self.port.sleep(self.now, self.deadline(), self.partition.metrics());
            }
            Rest::Sleep => self.ration.stop_gathering(),
            Rest::Skip => {}
        }
        let now = sys::now();
        self.meter.note_spare(now - self.now);
        (self.now, self.awake_since) = (now, (now, traffic));
    }

    /// A blocked socket would only hold the others' datagrams up, or lose them.
    fn help(&mut self) -> bool {
        let relief = self.relief.as_ref().filter(|_| !self.port.is_blocked());
        let send = |outbox: &mut Outbox| self.port.send(self.now, outbox, self.partition.metrics());
        relief.is_some_and(|relief| relief.help(self.now, self.partition.oldest_post().unwrap_or(self.now), send))
    }

    fn deadline(&self) -> Instant {
        let replay = self.replay.as_ref().map_or(Instant::NEVER, Replay::deadline);
        self.partition.next_deadline().min(self.meter.deadline()).min(replay)
    }
}
