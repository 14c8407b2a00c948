//! Checks what arrives on a phone's streams, and records what the checkers find.

use super::{Phone, Stage};
use crate::harbor::{CODE_ROOM_LOST, CODE_TOO_SLOW};
use crate::phones::check::{Finding, Wrong};
use crate::phones::clock::{Micros, SECOND, to_secs};
use crate::phones::failover::Loss;
use crate::phones::results::accepting::Strain;
use crate::phones::results::stats::Group;
use crate::phones::stream::{Check, StreamAt};
use crate::phones::workload::Kind;
use crate::phones::workload::Network;
use moorline::Turn;

/// A tick stream on a clean path that is this much overdue went silent, even if it comes back.
const TICK_SILENCE: Micros = 10 * SECOND;

/// A cluster has repaired its copies this long after a fault has ended.
const HEALED_WITHIN: Micros = 5 * SECOND;

/// Why a stream is over.
pub enum End {
    Finished,
    Reset(u64),
    Wrong(Wrong),
    /// Its session has told of a gap, which the workload explains so.
    Gap(&'static str),
}

impl Phone {
    pub(super) fn read(&mut self, connection: &mut Turn<'_>, index: usize, data: &[u8], fin: bool) {
        let (now, stream, mut findings) = (connection.now().0, &mut self.streams[index], Vec::new());
        let checked = stream.feed(data, fin, &mut findings);
        let (kind, opened, last_heard) = (stream.kind(), stream.opened, stream.heard);
        if !data.is_empty() {
            stream.heard = now;
        }
        match &self.streams[index].check {
            Check::Download(_) => {
                self.world.stats(connection).at(now, |second| second.download_bytes += data.len() as u64)
            }
            Check::Tick(tick) if now > last_heard + tick.period + TICK_SILENCE && self.path_worked(last_heard) => {
                let detail = format_args!("silent for {:.1} s", to_secs(now - last_heard));
                self.report(connection, Group::Stalled, "tick_then_recovered".into(), detail);
            }
            _ => {}
        }
        // A tick is owed a period after the last, a download from its start, and a message from when it was scheduled.
        let owed_since = match (&self.streams[index].check, findings.first()) {
            (Check::Tick(tick), _) => Some(last_heard + tick.period),
            (Check::Download(_), _) => Some(opened),
            (_, Some(&Finding::Delivered(scheduled))) => Some(scheduled),
            _ => None,
        };
        if let Some(since) = owed_since.filter(|_| !data.is_empty()) {
            self.world.stats(connection).waited(self.part.population_index, kind, since.max(last_heard)..now);
        }
        for finding in findings {
            match finding {
                Finding::Delivered(scheduled) => self.delivered(connection, kind, scheduled),
                Finding::Tick { unix, slip } => self.ticked(connection, unix, slip, opened),
                Finding::Joined => {
                    self.send_only_message(connection, self.places[index].source.into());
                    if let Some(matches) = self
                        .world
                        .matches
                        .as_ref()
                        .filter(|_| self.stage == Stage::Serving && self.is_match(self.places[index]))
                    {
                        matches.lock().on_served(self.part, self.world.venue(self.gateway), now);
                    }
                    self.advance(connection);
                }
                Finding::Wrong(wrong) => self.wrong(connection, kind, wrong),
            }
        }
        match checked {
            Err(wrong) => self.end_stream(connection, index, End::Wrong(wrong)),
            Ok(()) if fin => self.end_stream(connection, index, End::Finished),
            Ok(()) => {}
        }
    }

    pub(super) fn read_datagram(&mut self, connection: &Turn<'_>, data: &[u8]) {
        match self.datagrams.as_mut().map_or(Err(Wrong::BadBytes), |check| check.feed(data)) {
            Ok(scheduled) => self.delivered(connection, Kind::Datagram, scheduled),
            Err(wrong) => self.wrong(connection, Kind::Datagram, wrong),
        }
    }

    fn is_match(&self, place: StreamAt) -> bool {
        self.part.first_slot().is_some_and(|first| first.room.id == self.part.slot(place.source.into()).room.id)
    }

    /// A cluster of three rides out one fault at a time, and one of five two.
    fn may_lose_rooms(&self, now: Micros) -> bool {
        let (setting, since) = (&self.world.setting, now.saturating_sub(HEALED_WITHIN));
        let gateways = setting.balanced.as_ref().unwrap_or(&setting.gateways).len();
        let outages: usize = self.world.targets.iter().map(|it| it.history.lock().outages_since(since)).sum();
        let is_beyond =
            outages > ((gateways - 1) / 2).min(2) || self.target().history.lock().was_paused_long_since(since);
        setting.is_cluster && (setting.expect_outages || is_beyond)
    }

    /// Whether none of this phone's packets have been lost or held up on purpose since then.
    fn path_worked(&self, since: Micros) -> bool {
        let is_clean = !self.part.network.loses_packets() && !self.world.setting.expect_outages;
        is_clean && since > self.dark().end && !self.target().history.lock().was_out_since(since)
    }

    fn delivered(&self, connection: &Turn<'_>, kind: Kind, scheduled: Micros) {
        let crossings = if kind == Kind::Tick { 1 } else { 2 };
        let (now, path_delay) = (connection.now().0, crossings * self.part.network.delay());
        let delay = now.saturating_sub(scheduled + path_delay);
        let is_at_fault = Strain::is_late(delay) && self.path_worked(scheduled);
        let mut stats = self.world.stats(connection);
        let is_measured = stats.delivered(self.part.population_index, kind, scheduled, now, delay);
        if is_measured && kind != Kind::Download {
            let scheduled = scheduled - stats.window.start;
            // A room's message has crossed its sender's network too, which may be any.
            let noise = || self.world.workload.networks().map(Network::noise).max().unwrap_or(0);
            stats.strain(self.gateway).delivered(scheduled, delay, noise, is_at_fault);
        }
        drop(stats);
        // A room message also depends on its sender's path, which is not known here.
        if delay > SECOND && is_measured && matches!(kind, Kind::Echo | Kind::Tick) && is_at_fault {
            let cause =
                format!("{}_{}", kind.name(), if self.moved.is_some() { "after_a_move" } else { "never_moved" });
            self.report(connection, Group::Late, cause, format_args!("took {:.3} s", to_secs(delay)));
        }
    }

    fn ticked(&self, connection: &Turn<'_>, unix: Micros, slip: Micros, opened: Micros) {
        let (now, world, target) = (connection.now().0, self.world, self.target());
        // Only on loopback is the gateway's clock known to be ours.
        let made = if !target.address.ip().is_loopback() {
            now.saturating_sub(self.part.network.delay() + target.delay_over_quickest(unix, now))
        } else if (opened..now + 2 * SECOND).contains(&(unix + SECOND).wrapping_sub(world.unix_origin)) {
            unix.saturating_sub(world.unix_origin).min(now)
        } else {
            return self.wrong(connection, Kind::Tick, Wrong::BadBytes);
        };
        self.delivered(connection, Kind::Tick, made);
        let mut stats = world.stats(connection);
        if stats.window.contains(&made) {
            stats.tick_slip.record(slip);
            stats.at(made, |second| second.worst_tick_slip = second.worst_tick_slip.max(slip));
        }
    }

    fn wrong(&self, connection: &Turn<'_>, kind: Kind, wrong: Wrong) {
        self.report(connection, Group::Wrong, format!("{}_{}", kind.name(), wrong.name()), "failed its check");
    }

    pub(super) fn end_stream(&mut self, connection: &mut Turn<'_>, index: usize, end: End) {
        let (place, stream) = (self.places.remove(index), self.streams.remove(index));
        let (kind, now) = (stream.kind(), connection.now().0);
        let is_room_lost = kind == Kind::Room && matches!(end, End::Reset(CODE_ROOM_LOST)) && self.may_lose_rooms(now);
        match end {
            End::Finished if kind == Kind::Download => self.delivered(connection, kind, stream.opened),
            End::Finished if stream.is_leaving() => {
                self.count(connection, Group::Activity, "rooms_left");
                self.restart_source(connection, place.source.into(), SECOND);
            }
            End::Finished => {}
            End::Wrong(wrong) => self.wrong(connection, kind, wrong),
            End::Gap(cause) => self.count(connection, Group::ExpectedEnd, cause),
            // A gateway over its memory budget may shed any stream that is not being read.
            End::Reset(CODE_TOO_SLOW) if !self.reads() => {
                self.count(connection, Group::ExpectedEnd, "non_reader_fell_behind")
            }
            End::Reset(CODE_TOO_SLOW) if matches!(kind, Kind::Room | Kind::Tick) => {
                self.count(connection, Group::ExpectedEnd, "reader_fell_behind");
            }
            End::Reset(_) if is_room_lost => {
                self.count(connection, Group::ExpectedEnd, "room_lost");
                if let Some(matches) = self.world.matches.as_ref().filter(|_| self.is_match(place)) {
                    // A quiet room was not apart before the kill.
                    let kills = self.world.targets.iter().filter_map(|it| Some(it.history.lock().kills.last()?.start));
                    let since = kills.fold(stream.heard, Micros::max);
                    matches.lock().on_left(self.part, Some((Loss::Log, since)));
                }
            }
            End::Reset(code) => {
                self.report(connection, Group::UnexpectedReset, format!("{}_code_{code}", kind.name()), "reset")
            }
        }
        if !matches!(end, End::Finished) {
            if let Some(id) = place.id {
                connection.reset(id, 0);
                connection.stop(id, 0);
            }
            let is_prompt = is_room_lost || matches!(end, End::Gap(_));
            self.restart_source(connection, place.source.into(), if is_prompt { 0 } else { SECOND });
        }
        self.close_if_teardown_is_answered(connection);
    }
}
