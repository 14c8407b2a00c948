//! A drain tells both ends, and keeps its word: only a lasting stream is cut before the time that was given.

use super::deadlines::Deadline;
use super::ledger::{Flow, Life, Machine};
use super::{Checker, DRAIN_CODE, End, SLACK, Verdict, demand};
use crate::world::SECOND;
use moorline_core::{Direction, Instant, Micros, Side, StreamId};
use std::collections::BTreeMap;

/// What a lasting stream is given.
const GRACE: Micros = SECOND;
/// P5's bound on progress, beside three round trips.
const NOTICE_BOUND: Micros = 2 * SECOND;

/// What one end's application has said and heard.
#[derive(Default)]
pub(super) struct Drained {
    /// Every stream that it knows of, and whether it has called that lasting.
    streams: BTreeMap<StreamId, bool>,
    /// When it was told, and when it was told that its time would be up.
    told: Option<(Instant, Instant)>,
    /// By its worker's clock.
    grace_ends: Instant,
}

impl Flow {
    /// A reader that discards is told of no end, so it goes by what has arrived.
    fn is_still_read(&self) -> bool {
        let has_ended = self.arrivals.has_reset || (self.arrivals.has_fin && self.arrivals.until == self.accepted);
        self.read_end.is_none() && !self.is_abandoned_by_reader() && !(self.is_read_to_nowhere && has_ended)
    }
}

impl Checker {
    pub(super) fn on_lasting(&mut self, end: End, stream: StreamId, is_lasting: bool) {
        self.party_mut(end).drained.streams.insert(stream, is_lasting);
    }

    fn has_negotiated_notice(&self, end: End) -> bool {
        !self.terms.of(end).imitate_other_stack && !self.terms.of(end.peer()).imitate_other_stack
    }

    fn draining_machine(&self, server: End) -> Option<&Machine> {
        let machine = self.machines.get(&self.host_of(server)?)?;
        (server.side == Side::Server && machine.drained_until == Instant::NEVER).then_some(machine)
    }

    /// One whose application has yet to hear of the end of a half that it has not abandoned.
    fn unfinished_stream(&self, end: End, is_lasting: bool) -> Option<StreamId> {
        let is_unfinished = |stream: &StreamId| {
            let has_half =
                |sender: End| stream.direction() == Direction::Bidirectional || stream.initiator() == sender.side;
            let flow = |sender| self.party(sender).flows.get(stream);
            has_half(end) && flow(end).is_none_or(|it| !it.has_outcome)
                || has_half(end.peer()) && flow(end.peer()).is_none_or(Flow::is_still_read)
        };
        let streams = self.party(end).drained.streams.iter().filter(|(_, lasts)| **lasts == is_lasting);
        streams.map(|(&stream, _)| stream).rfind(is_unfinished)
    }

    /// Whether the drain's word forbids it to have begun to close this connection.
    fn is_surely_served(&self, server: End, machine: &Machine, clock: Instant) -> bool {
        let party = self.party(server);
        let has_time = match party.drained.told {
            None => self.now + SLACK < machine.drain_began + machine.drain_span,
            Some((_, promised)) => {
                let is_in_grace = || clock < party.drained.grace_ends && self.unfinished_stream(server, true).is_some();
                self.now + SLACK < promised && (is_in_grace() || self.unfinished_stream(server, false).is_some())
            }
        };
        has_time && party.is_open() && machine.shut_down_at < machine.drain_began
    }

    /// A drain does not say when it begins a close. Until it may have, every rule for an open connection holds.
    /// The end that is `acting` goes by its worker's clock.
    pub(super) fn note_drains_closes(&mut self, acting: Option<End>) {
        if self.machines.values().all(|machine| machine.drained_until != Instant::NEVER) {
            return;
        }
        let clock = |end| if acting == Some(end) { self.worked_until } else { self.now };
        let may_close = |&end: &End| {
            !self.party(end).close_codes.contains(&DRAIN_CODE)
                && self.party(end).life == Life::Established
                && self.draining_machine(end).is_some_and(|machine| !self.is_surely_served(end, machine, clock(end)))
        };
        for end in Vec::from_iter(self.ends().filter(may_close)) {
            self.on_closing(end, DRAIN_CODE);
        }
    }

    pub(super) fn on_told_of_drain(&mut self, end: End, at: Instant, until: Instant) -> Verdict {
        let now = self.now;
        self.party_mut(end).drained.grace_ends = now.max(at) + GRACE;
        demand!(
            self.party_mut(end).drained.told.replace((now, until)).is_none(),
            "drain notice",
            "{end} was told twice"
        );
        if end.side == Side::Client {
            let servers = self.party(end.peer()).drained.told;
            demand!(servers.is_some(), "drain notice", "{end} was told of a drain that has not reached it");
            let is_true = servers.is_some_and(|(told, promised)| until <= promised.max(told) + (now - told) + SLACK);
            demand!(is_true, "drain notice", "{end} was promised more time than its server was");
            self.reach("a phone was told of a drain");
            return Ok(());
        }
        let half_time = self.draining_machine(end).map(|machine| machine.drain_began + machine.drain_span / 2);
        demand!(half_time.is_some(), "drain notice", "{end} was told of a drain that there never was");
        demand!(half_time <= Some(until + SLACK), "drain cut", "{end} is given less than half of the time");
        if self.has_negotiated_notice(end) {
            self.expect(end, NOTICE_BOUND, Deadline::DrainNotice);
        }
        Ok(())
    }

    pub(super) fn on_notice_sent(&mut self, end: End) -> Verdict {
        let is_allowed = end.side == Side::Server && self.has_negotiated_notice(end);
        demand!(is_allowed, "drain notice", "{end} sent a frame that was not negotiated");
        Ok(())
    }

    /// It is owed for as long as the server surely has not begun to close.
    pub(super) fn judge_notice(&mut self, server: End, since: Instant) -> Verdict {
        let (party, phone) = (self.party(server), self.party(server.peer()));
        if phone.drained.told.is_some() {
            self.reach("judged: a drain's notice");
            return Ok(());
        }
        if !party.is_open() || !phone.is_open() {
            return Ok(());
        }
        let from = since.max(self.works_since(server)).min(self.now);
        let due = from + NOTICE_BOUND + 3 * self.pair(server).round_trip_since(from);
        demand!(due > self.now, "drain notice", "{} has not been told since {from:?}", server.peer());
        self.expect_since(server, since, due - since, Deadline::DrainNotice);
        Ok(())
    }

    /// A send has been accepted, so the close has not begun.
    pub(super) fn judge_lasting(&mut self, end: End) -> Verdict {
        let Drained { streams, told, .. } = &self.party(end).drained;
        if let Some((told, _)) = told.filter(|_| end.side == Side::Server && streams.values().all(|&lasts| lasts)) {
            let is_in_time = self.now <= told + GRACE + SLACK || self.dropped_until(end) >= told;
            demand!(is_in_time, "drain held", "{end} has only lasting streams, and is served since {told:?}");
        }
        Ok(())
    }

    /// `server` has ended by a close of its own.
    pub(super) fn judge_drained(&mut self, server: End) -> Verdict {
        let party = self.party(server);
        let is_drains = |machine: &&Machine| {
            party.close_codes.iter().all(|&code| code == DRAIN_CODE) && machine.shut_down_at < machine.drain_began
        };
        let Some(machine) = self.draining_machine(server).filter(is_drains) else { return Ok(()) };
        let (deadline, last_flush) =
            (machine.drain_began + machine.drain_span, (machine.drain_span / 8).min(SECOND / 5));
        let Some((told, promised)) = party.drained.told else {
            demand!(self.now + SLACK >= deadline, "drain notice", "{server} was closed without being told");
            return Ok(());
        };
        if let Some(stream) = self.unfinished_stream(server, false) {
            demand!(self.now >= promised, "drain cut", "{server}'s stream {stream} had until {promised:?}");
            // Only the pace of the last closes brings one forward, and a lone connection needs none.
            let is_rival = |other: End| other != server && self.host_of(other) == self.host_of(server);
            let is_in_time =
                self.now + last_flush + SLACK >= deadline || machine.has_squatter || self.ends().any(is_rival);
            demand!(is_in_time, "drain cut", "{server}'s stream {stream} had until {deadline:?}");
            self.reach("judged: a stream that a drain cut at its time");
        } else if let Some(stream) = self.unfinished_stream(server, true) {
            let until = promised.min(told + GRACE);
            demand!(self.now + SLACK >= until, "drain cut", "{server}'s lasting stream {stream} had until {until:?}");
            self.reach("judged: a lasting stream in a drain");
        }
        Ok(())
    }
}
