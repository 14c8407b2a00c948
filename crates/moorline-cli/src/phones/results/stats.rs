//! What one thread counted and timed, and how threads' figures are added up.

use super::accepting::Strain;
use crate::phones::clock::{Micros, NEVER, SECOND, to_secs};
use crate::phones::workload::Kind;
use hdrhistogram::Histogram;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;

/// Durations, to three digits unless `DIGITS` says otherwise.
#[derive(Clone)]
pub struct Timings<const DIGITS: u8 = 3>(Histogram<u64>);

impl<const DIGITS: u8> Default for Timings<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("at most 5 digits"))
    }
}

impl<const DIGITS: u8> Timings<DIGITS> {
    pub fn record(&mut self, span: Micros) {
        self.0.record(span.min(1 << 32)).expect("the histogram grows");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn count_above(&self, span: Micros) -> u64 {
        let above = self.0.iter_recorded().filter(|step| self.0.lowest_equivalent(step.value_iterated_to()) > span);
        above.map(|step| step.count_at_value()).sum()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Group {
    Wrong,
    Stalled,
    Hung,
    UnexpectedClose,
    UnexpectedReset,
    /// A good handshake that ended in an error other than a refusal.
    FailedHandshake,
    /// Echoes and ticks that took over a second on a path that lost nothing on purpose.
    Late,
    /// Closes and resets that the workload accounts for.
    ExpectedEnd,
    Handshake,
    BadHandshake,
    /// What phones did, other than send.
    Activity,
    /// What silences and failovers came to.
    Failover,
}

/// The groups that break a promise, with their names in the report.
pub const FAULTS: [(Group, &str); 6] = [
    (Group::Wrong, "wrong"),
    (Group::Stalled, "stalled"),
    (Group::Hung, "hung"),
    (Group::UnexpectedClose, "unexpected_closes"),
    (Group::UnexpectedReset, "unexpected_stream_resets"),
    (Group::FailedHandshake, "failed_handshakes"),
];

/// One second of the measured period.
#[derive(Clone, Default)]
pub struct Second {
    pub sent: u64,
    pub download_bytes: u64,
    pub handshakes: u64,
    pub faults: u64,
    /// Of the messages that arrived in this second.
    pub delay: Timings<2>,
    pub worst_tick_slip: Micros,
    pub worst_handshake: Micros,
    pub worst_lag: Micros,
}

impl Second {
    pub fn add(&mut self, other: &Self) {
        self.sent += other.sent;
        self.download_bytes += other.download_bytes;
        self.handshakes += other.handshakes;
        self.faults += other.faults;
        self.delay.add(&other.delay);
        self.worst_tick_slip = self.worst_tick_slip.max(other.worst_tick_slip);
        self.worst_handshake = self.worst_handshake.max(other.worst_handshake);
        self.worst_lag = self.worst_lag.max(other.worst_lag);
    }
}

/// A phone's return to service after one of its gateway's kills.
#[derive(Clone, Copy)]
pub struct Return {
    pub gateway: usize,
    pub kill: usize,
    /// When it sent its first packet after the restart. Where that is not known, the time of the restart.
    pub first_send: Micros,
    pub at: Micros,
}

/// One population's figures, by `Kind`.
#[derive(Clone, Default)]
pub struct PopulationStats {
    /// Of the messages that were scheduled in the window, whenever they arrived.
    pub delay: [Timings; Kind::ALL.len()],
    /// The longest that a stream was owed something and got nothing, from the measured period on.
    pub longest_wait: [Micros; Kind::ALL.len()],
}

impl PopulationStats {
    fn add(&mut self, other: &Self) {
        self.delay.iter_mut().zip(&other.delay).for_each(|(ours, theirs)| ours.add(theirs));
        self.longest_wait.iter_mut().zip(other.longest_wait).for_each(|(ours, theirs)| *ours = theirs.max(*ours));
    }

    /// Of all messages but downloads.
    pub fn message_delay(&self) -> Timings {
        let mut delay = Timings::default();
        self.delay[..Kind::Download as usize].iter().for_each(|kind| delay.add(kind));
        delay
    }
}

pub struct Stats {
    /// The measured period, once it is known. Faults are counted outside it too.
    pub window: Range<Micros>,
    /// As far as any has figures.
    pub populations: Vec<PopulationStats>,
    /// Those scheduled in the window.
    pub datagrams_sent: u64,
    pub tick_slip: Timings,
    pub handshake: Timings,
    pub send_lag: Timings,
    /// As far as anything has happened.
    seconds: Vec<Second>,
    tally: BTreeMap<(Group, Cow<'static, str>), u64>,
    pub examples: BTreeMap<(Group, String), String>,
    /// When good handshakes began and when they were confirmed, each with its gateway.
    pub attempts: Vec<(usize, Micros)>,
    pub accepts: Vec<(usize, Micros)>,
    /// By gateway, as far as any has figures.
    pub strains: Vec<Strain>,
    pub returns: Vec<Return>,
}

impl Default for Stats {
    fn default() -> Self {
        Self {
            window: NEVER..NEVER,
            populations: Vec::new(),
            datagrams_sent: 0,
            tick_slip: Timings::default(),
            handshake: Timings::default(),
            send_lag: Timings::default(),
            seconds: Vec::new(),
            tally: BTreeMap::new(),
            examples: BTreeMap::new(),
            attempts: Vec::new(),
            accepts: Vec::new(),
            strains: Vec::new(),
            returns: Vec::new(),
        }
    }
}

impl Stats {
    pub fn seconds(&self) -> &[Second] {
        &self.seconds
    }

    fn second(&mut self, index: usize) -> &mut Second {
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    /// Updates the second that holds `at`, if that is in the window.
    pub fn at(&mut self, at: Micros, update: impl FnOnce(&mut Second)) {
        if self.window.contains(&at) {
            update(self.second(((at - self.window.start) / SECOND) as usize));
        }
    }

    pub fn sent(&mut self, scheduled: Micros, now: Micros) {
        let lag = now.saturating_sub(scheduled);
        if self.window.contains(&scheduled) {
            self.send_lag.record(lag);
        }
        self.at(scheduled, |second| {
            second.sent += 1;
            second.worst_lag = second.worst_lag.max(lag);
        });
    }

    fn population(&mut self, index: usize) -> &mut PopulationStats {
        if self.populations.len() <= index {
            self.populations.resize_with(index + 1, PopulationStats::default);
        }
        &mut self.populations[index]
    }

    pub fn strain(&mut self, gateway: usize) -> &mut Strain {
        if self.strains.len() <= gateway {
            self.strains.resize_with(gateway + 1, Strain::default);
        }
        &mut self.strains[gateway]
    }

    pub fn everybody(&self) -> PopulationStats {
        let mut all = PopulationStats::default();
        self.populations.iter().for_each(|population| all.add(population));
        all
    }

    pub fn waited(&mut self, population: usize, kind: Kind, span: Range<Micros>) {
        let wait = span.end.saturating_sub(span.start.max(self.window.start));
        let longest = &mut self.population(population).longest_wait[kind as usize];
        *longest = wait.max(*longest);
    }

    pub fn sent_datagram(&mut self, scheduled: Micros, now: Micros) {
        self.datagrams_sent += u64::from(self.window.contains(&scheduled));
        self.sent(scheduled, now);
    }

    pub fn datagrams_lost(&self) -> u64 {
        self.datagrams_sent
            .saturating_sub(self.populations.iter().map(|stats| stats.delay[Kind::Datagram as usize].count()).sum())
    }

    /// Records a delay. Returns whether the message was scheduled in the window.
    pub fn delivered(
        &mut self,
        population: usize,
        kind: Kind,
        scheduled: Micros,
        arrived: Micros,
        delay: Micros,
    ) -> bool {
        if kind != Kind::Download {
            self.at(arrived, |second| second.delay.record(delay));
        }
        let is_measured = self.window.contains(&scheduled);
        if is_measured {
            self.population(population).delay[kind as usize].record(delay);
        }
        is_measured
    }

    pub fn count(&mut self, group: Group, cause: impl Into<Cow<'static, str>>) -> u64 {
        let count = self.tally.entry((group, cause.into())).or_default();
        *count += 1;
        *count
    }

    /// Counts something that should not happen, and keeps the first of its kind as an example.
    pub fn fault(&mut self, group: Group, cause: String, now: Micros, detail: impl Display) {
        self.at(now, |second| second.faults += u64::from(group != Group::Late));
        if self.count(group, cause.clone()) == 1 {
            let when = now.checked_sub(self.window.start).map_or("the ramp".into(), |t| format!("{:.3} s", to_secs(t)));
            let example = format!("{cause} at {when}: {detail}");
            self.examples.insert((group, cause), example);
        }
    }

    pub fn causes(&self, group: Group) -> impl Iterator<Item = (&str, u64)> {
        self.tally.iter().filter(move |(key, _)| key.0 == group).map(|(key, &count)| (&*key.1, count))
    }

    pub fn of(&self, group: Group, cause: &'static str) -> u64 {
        self.tally.get(&(group, cause.into())).copied().unwrap_or(0)
    }

    pub fn total(&self, group: Group) -> u64 {
        self.causes(group).map(|cause| cause.1).sum()
    }

    pub fn add(&mut self, other: &Self) {
        self.window = other.window.clone();
        other.populations.iter().enumerate().for_each(|(index, theirs)| self.population(index).add(theirs));
        self.datagrams_sent += other.datagrams_sent;
        self.tick_slip.add(&other.tick_slip);
        self.handshake.add(&other.handshake);
        self.send_lag.add(&other.send_lag);
        other.seconds.iter().enumerate().for_each(|(index, theirs)| self.second(index).add(theirs));
        for (key, count) in &other.tally {
            *self.tally.entry(key.clone()).or_default() += count;
        }
        self.examples.extend(other.examples.clone());
        self.attempts.extend(&other.attempts);
        self.accepts.extend(&other.accepts);
        other.strains.iter().enumerate().for_each(|(gateway, theirs)| self.strain(gateway).add(theirs));
        self.returns.extend(&other.returns);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_longer_delays_count_as_late() {
        let mut timings: Timings = Timings::default();
        timings.record(900);
        assert_eq!(timings.count_above(SECOND), 0);
        timings.record(SECOND);
        timings.record(SECOND + 2_000);
        assert_eq!(timings.count_above(SECOND), 1);
    }
}
