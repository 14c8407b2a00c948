//! What a voter has heard of each process. Every voter keeps this, so that a new leader already knows who is silent.

use crate::message::Beat;
use crate::state::{DiskId, Process};
use moorline_log::{Micros, SILENT_AFTER};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

/// Time is counted in ticks, so that a voter's own pause makes nobody look silent.
pub const TICK: Duration = Duration::from_millis(20);
/// Two beats.
const HEARING: Micros = 220_000;
/// Longer than anything here depends on.
const FORGOTTEN_AFTER: Micros = 120_000_000;

pub struct Sighting {
    pub process: Process,
    /// The latest.
    pub beat: Beat,
    pub silence: Micros,
    /// The same, but for beats that were relayed.
    pub direct_silence: Micros,
    /// Since it was first heard.
    pub age: Micros,
    /// See [`crate::repairs`].
    pub is_settled: bool,
    /// For how long it has been heard, while this voter has led.
    pub waited: Micros,
    /// For how long it has said that it has ended.
    pub ended_for: Micros,
    /// The same, or that it is leaving.
    pub leaving_for: Micros,
    pub is_getting_news: bool,
    /// News has failed to reach it since its last beat.
    pub has_missed_news: bool,
}

impl Sighting {
    pub fn is_heard(&self) -> bool {
        self.silence < SILENT_AFTER
    }

    pub fn is_leaving(&self) -> bool {
        self.beat.has_ended || self.beat.report.is_leaving
    }
}

#[derive(Default)]
pub struct Sightings {
    /// By [`Process::run`].
    of: BTreeMap<u64, Sighting>,
    pub now: Micros,
    /// Since when all gateways have been asked to beat here.
    listened_since: Micros,
    /// Since when most voters have been heard without a break.
    in_touch_since: Micros,
    /// The last voters that this one has led, but for a sole voter.
    pub last_group: BTreeSet<DiskId>,
}

impl Sightings {
    pub fn on_beat(&mut self, process: Process, beat: &Beat, is_direct: bool) {
        let new = || Sighting {
            process,
            beat: beat.clone(),
            silence: if beat.is_deaf { SILENT_AFTER } else { 0 },
            direct_silence: FORGOTTEN_AFTER,
            age: 0,
            is_settled: false,
            waited: 0,
            ended_for: 0,
            leaving_for: 0,
            is_getting_news: false,
            has_missed_news: false,
        };
        let sighting = self.of.entry(process.run).or_insert_with(new);
        if beat.sequence > sighting.beat.sequence {
            (sighting.process, sighting.beat, sighting.has_missed_news) = (process, beat.clone(), false);
            sighting.silence = if beat.is_deaf { sighting.silence } else { 0 };
        }
        if is_direct && !beat.is_deaf {
            sighting.direct_silence = 0;
        }
    }

    pub fn tick(&mut self, voters: &[DiskId], me: DiskId, leads: bool) {
        let step = TICK.as_micros() as Micros;
        self.now += step;
        if !leads && !voters.contains(&me) {
            self.listened_since = self.now;
        }
        if !self.hears_most(voters, me) {
            self.in_touch_since = self.now;
        }
        self.of.retain(|_, it| {
            (it.age, it.silence, it.direct_silence) = (it.age + step, it.silence + step, it.direct_silence + step);
            it.waited = if leads && it.is_heard() { it.waited + step } else { 0 };
            it.ended_for += if it.beat.has_ended { step } else { 0 };
            it.leaving_for += if it.is_leaving() { step } else { 0 };
            it.silence < FORGOTTEN_AFTER
        });
    }

    fn has_beaten_within(&self, disk: DiskId, time: Micros) -> bool {
        self.of.values().any(|it| it.process.disk == disk && it.direct_silence < time)
    }

    pub fn hears_most(&self, voters: &[DiskId], me: DiskId) -> bool {
        voters.iter().filter(|&&it| it == me || self.has_beaten_within(it, HEARING)).count() > voters.len() / 2
    }

    /// An heir that died just before a voter began to leave still looks heard.
    pub fn have_beaten_since_leaves(&self, heirs: &[DiskId], voters: &[BTreeSet<DiskId>]) -> bool {
        let is_voter = |it: &&Sighting| voters.iter().any(|voters| voters.contains(&it.process.disk));
        let latest = self.heard().filter(|it| it.is_leaving()).filter(is_voter).map(|it| it.leaving_for).min();
        latest.is_none_or(|time| heirs.iter().all(|&it| self.has_beaten_within(it, time)))
    }

    /// A voter that has just been cut off, or has just got its vote, would take sound gateways for silent.
    pub fn can_judge(&self) -> bool {
        self.now >= self.in_touch_since.max(self.listened_since) + HEARING
    }

    pub fn get(&self, run: u64) -> Option<&Sighting> {
        self.of.get(&run)
    }

    pub fn get_mut(&mut self, run: u64) -> Option<&mut Sighting> {
        self.of.get_mut(&run)
    }

    /// For how long this voter could have heard the process, and has not.
    pub fn silence(&self, run: u64) -> Micros {
        self.get(run).map_or(Micros::MAX, |it| it.silence).min(self.now - self.listened_since)
    }

    /// The same for any process of that disk.
    pub fn silence_of_disk(&self, disk: DiskId) -> Micros {
        let runs = self.of.values().filter(|it| it.process.disk == disk);
        runs.map(|it| it.silence).fold(self.now - self.listened_since, Micros::min)
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.of.values().map(|it| it.process.address)
    }

    pub fn heard(&self) -> impl Iterator<Item = &Sighting> {
        self.of.values().filter(|it| it.is_heard())
    }

    pub fn heard_mut(&mut self) -> impl Iterator<Item = &mut Sighting> {
        self.of.values_mut().filter(|it| it.is_heard())
    }
}
