//! Opens a phone's streams, and sends on a schedule that does not wait for the gateway.

use super::{EARLY, Phone};
use crate::phones::check::datagram::DatagramCheck;
use crate::phones::clock::{self, Micros, NEVER, from_secs};
use crate::phones::failover;
use crate::phones::results::stats::Group;
use crate::phones::stream::{Stream, StreamAt};
use crate::phones::workload::{Kind, StreamSpec};
use moorline::{DatagramOptions, Turn};

/// Limits on what one phone queues for a gateway that is not taking it. Later messages are skipped.
const BACKLOG_MAX: usize = 256 << 10;
const WAITING_STREAMS_MAX: usize = 256;

impl Phone {
    fn spec(&self, source: usize) -> &'static StreamSpec {
        &self.part.population.streams[source]
    }

    fn speaks(&self, source: usize) -> bool {
        match self.spec(source).kind {
            Kind::Room => self.part.slot(source).speaks(),
            kind => kind != Kind::Tick,
        }
    }

    fn stream_of(&self, source: usize) -> Option<usize> {
        self.places.iter().position(|place| usize::from(place.source) == source)
    }

    /// Sets when a source next sends. Its first message comes at a random phase.
    fn schedule(&mut self, source: usize, after: Micros, first: bool) {
        let spec = self.spec(source);
        let rate = match spec.kind {
            Kind::Download => spec.rate(),
            _ => spec.rate() * self.part.rate_factor * self.world.surge_factor(after).max(1.0),
        };
        self.due[source] = match spec.kind {
            _ if rate == 0.0 || first && !self.speaks(source) => NEVER,
            Kind::Echo => after + self.rng.poisson_wait(rate),
            _ if first => after + self.rng.below(from_secs(1.0 / rate)),
            _ => after + from_secs(1.0 / rate).max(1),
        };
    }

    pub(super) fn hasten(&mut self, connection: &mut Turn<'_>, factor: f64) {
        let now = connection.now().0;
        for (due, spec) in self.due.iter_mut().zip(&self.part.population.streams) {
            if spec.kind != Kind::Download && (now..NEVER).contains(due) {
                *due = now + ((*due - now) as f64 / factor) as Micros;
            }
        }
        self.arm_timer(connection);
    }

    pub(super) fn start_sources(&mut self, connection: &mut Turn<'_>) {
        for source in 0..self.part.population.streams.len() {
            self.start_source(connection, source);
        }
    }

    fn start_source(&mut self, connection: &mut Turn<'_>, source: usize) {
        let (spec, now) = (self.spec(source), connection.now().0);
        if spec.lasting() {
            let index = self.stream_of(source).unwrap_or_else(|| self.open(source, now));
            self.write(connection, index);
            self.ring();
        }
        // A reader's one message to a room waits until it has joined.
        if spec.kind != Kind::Room || !self.reads() {
            self.send_only_message(connection, source);
        }
        self.schedule(source, now, true);
    }

    /// Has a reader open a lasting stream again, after it was reset or has left its room.
    pub(super) fn restart_source(&mut self, connection: &mut Turn<'_>, source: usize, wait: Micros) {
        if self.reads() && self.spec(source).lasting() {
            self.due[source] = connection.now().0 + wait;
            self.arm_timer(connection);
        }
    }

    pub(super) fn leave_room(&mut self, connection: &mut Turn<'_>) {
        if self.reads()
            && connection.now().0 < self.world.cutoff()
            && let Some(index) = self.streams.iter_mut().position(Stream::leave_room)
        {
            self.write(connection, index);
        }
    }

    /// The one message of a source with no rate.
    pub(super) fn send_only_message(&mut self, connection: &mut Turn<'_>, source: usize) {
        let now = connection.now().0;
        if self.spec(source).rate() == 0.0 && self.speaks(source) && now < self.world.cutoff() && !self.is_leaving {
            self.send(connection, source, now);
        }
    }

    pub(super) fn send_what_is_due(&mut self, connection: &mut Turn<'_>) {
        let now = connection.now().0;
        for source in 0..self.part.population.streams.len() {
            while let Some(at) = Some(self.due[source]).filter(|&at| at <= now + EARLY) {
                let spec = self.spec(source);
                if at >= self.world.cutoff() || self.is_leaving {
                    self.due[source] = NEVER;
                } else if spec.lasting() && self.reads() && self.stream_of(source).is_none() {
                    self.start_source(connection, source);
                } else {
                    self.schedule(source, at, false);
                    // A surge with a factor below 1 thins the schedule.
                    if spec.kind == Kind::Download || !self.rng.chance(1.0 - self.world.surge_factor(at)) {
                        self.send(connection, source, at.min(now));
                    }
                }
            }
        }
    }

    /// Sends one message, or starts one download.
    fn send(&mut self, connection: &mut Turn<'_>, source: usize, at: Micros) {
        let spec = self.spec(source);
        if spec.kind == Kind::Datagram {
            return self.send_datagram(connection, source, at);
        }
        let index = if spec.lasting() {
            let is_ready = |&index: &usize| {
                !(self.reads() && self.streams[index].is_joining() || self.streams[index].is_leaving())
            };
            let Some(index) = self.stream_of(source).filter(is_ready) else { return };
            Some(index).filter(|&index| self.streams[index].backlog() <= BACKLOG_MAX)
        } else {
            (self.streams.len() < self.due.len() + WAITING_STREAMS_MAX).then(|| self.open(source, at))
        };
        let Some(index) = index else {
            let skipped = if self.reads() { "messages_skipped" } else { "messages_skipped_by_non_readers" };
            return self.count(connection, Group::Activity, skipped);
        };
        if spec.kind != Kind::Download {
            self.streams[index].compose(self.rng.log_uniform(spec.bytes) as usize, at);
            self.world.stats(connection).sent(at, clock::now());
        }
        if !spec.lasting() {
            self.streams[index].finish();
        }
        self.write(connection, index);
    }

    /// One that is refused counts as sent, and so as lost.
    fn send_datagram(&mut self, connection: &mut Turn<'_>, source: usize, at: Micros) {
        let (channel, len) = (source as u8, self.rng.log_uniform(self.spec(source).bytes) as usize);
        let check = self.datagrams.get_or_insert_with(|| Box::new(DatagramCheck::new(self.rng.bits())));
        let options = DatagramOptions::default().replaces(channel.into());
        _ = connection.send_datagram_with(check.compose(channel, len, at).into(), options);
        self.world.stats(connection).sent_datagram(at, clock::now());
    }

    /// Adds a stream, whose header is yet to be written. Returns its index.
    fn open(&mut self, source: usize, at: Micros) -> usize {
        let spec = self.spec(source);
        self.streams.push(match spec.kind {
            Kind::Echo => Stream::echo(self.rng.bits(), at),
            // Flow control may rightly hold back the last messages of a phone that does not read.
            Kind::Room => Stream::room(self.part.slot(source), self.world.venue(self.gateway), self.reads(), at)
                .carried_by(
                    self.bell
                        .as_ref()
                        .and_then(|_| failover::join(self.world, self.role, self.part.slot(source).room.id)),
                ),
            Kind::Tick => Stream::tick(spec.period_ms, self.rng.log_uniform(spec.bytes) as u16, at),
            Kind::Datagram => unreachable!("datagrams have no stream"),
            Kind::Download => Stream::download(self.rng.log_uniform(spec.bytes), at),
        });
        self.places.push(StreamAt { id: None, source: source as u16 });
        self.streams.len() - 1
    }

    /// What waits to be written goes first.
    pub(super) fn finish_streams(&mut self, connection: &mut Turn<'_>, is_chosen: fn(&Stream) -> bool) {
        for index in 0..self.streams.len() {
            if is_chosen(&self.streams[index]) {
                self.streams[index].finish();
                self.write(connection, index);
            }
        }
    }

    pub(super) fn write(&mut self, connection: &mut Turn<'_>, index: usize) {
        self.streams[index].write(connection, &mut self.places[index]);
    }
}
