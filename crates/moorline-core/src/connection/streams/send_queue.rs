//! The order in which accepted bytes leave.
//!
//! First come, first served, because that is what bounds every accepted byte's wait (P1). A small
//! message may pass a bulk transfer and its retransmissions, but such passing takes at most a ninth of the path.
//! While a connection's turns are far apart, each begins with a little of every stream.

use super::table::Tagged;
use crate::StreamId;
use crate::cpu::usual::rare;
use crate::snapshot::{Loading, Saved, Saving, schema};
use std::collections::BTreeSet;

/// What may pass at once.
const PASSING_MAX: u16 = 4096;

/// Runs of bytes, each of one stream.
pub(super) struct SendQueue {
    /// The only run, as long as no other has come. Otherwise its length is 0.
    lone: Tagged,
    runs: Vec<Tagged>,
    /// How many runs at the front have passed others.
    passers: u16,
    passing_left: u16,
}

impl Default for SendQueue {
    fn default() -> Self {
        Self { lone: Tagged::default(), runs: Vec::new(), passers: 0, passing_left: PASSING_MAX }
    }
}

impl SendQueue {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.lone().is_none() && self.runs.is_empty()
    }

    #[inline(always)]
    pub fn lone(&self) -> Option<Tagged> {
        Some(self.lone).filter(|&run| run != Tagged::default())
    }

    /// Comes before any change of order.
    fn enlist(&mut self) {
        self.runs.extend(self.lone());
        self.lone = Tagged::default();
    }

    fn iter(&self) -> impl Iterator<Item = Tagged> {
        self.lone().into_iter().chain(self.runs.iter().copied())
    }

    /// Each needs a frame of its own.
    pub fn runs(&self) -> u64 {
        self.runs.len() as u64 + u64::from(self.lone().is_some())
    }

    pub fn total(&self) -> u64 {
        self.iter().map(|run| run.value() as u64).sum()
    }

    #[inline(always)]
    pub fn push(&mut self, stream: StreamId, len: usize, may_pass: bool, behind_repairs: bool) {
        if self.is_empty() && !behind_repairs && (1..=Tagged::VALUE_MAX).contains(&len) {
            self.lone = Tagged::new(stream, len);
        } else if let Some(lone) = self.lone().filter(|lone| lone.id() == stream && !behind_repairs)
            && (lone.value() + len) as u64 <= super::SMALL_WRITE_MAX
        {
            self.lone = Tagged::new(stream, lone.value() + len);
        } else {
            crate::cpu::usual::cold_path();
            self.push_among_others(stream, len, may_pass, behind_repairs);
        }
    }

    #[inline(never)]
    fn push_among_others(&mut self, stream: StreamId, mut len: usize, may_pass: bool, behind_repairs: bool) {
        self.enlist();
        let behind_bulk = || self.runs.iter().any(|run| run.value() as u64 > super::SMALL_WRITE_MAX);
        if may_pass && len <= self.passing_left.into() && (behind_repairs || behind_bulk()) {
            len += if behind_repairs { self.take_waiting(stream, len) } else { 0 };
            return self.pass(stream, len);
        }
        if self.runs.len() > self.passers.into() && self.runs.last().is_some_and(|last| last.id() == stream) {
            len += self.runs.pop().map_or(0, Tagged::value);
        }
        while len > 0 {
            let run = len.min(Tagged::VALUE_MAX);
            self.runs.push(Tagged::new(stream, run));
            len -= run;
        }
    }

    /// A stream's bytes leave in order, so `len` new ones pass only if its earlier ones do. Takes those out and returns
    /// their length, unless together they are more than a message, and than may pass.
    #[cold]
    fn take_waiting(&mut self, stream: StreamId, len: usize) -> usize {
        let passers = usize::from(self.passers);
        let waiting: usize = self.runs[passers..].iter().filter(|run| run.id() == stream).map(|run| run.value()).sum();
        if waiting == 0 || (len + waiting) as u64 > self.passing_left().max(super::SMALL_WRITE_MAX) {
            return 0;
        }
        let others: Vec<_> = self.runs.drain(passers..).filter(|run| run.id() != stream).collect();
        self.runs.extend(others);
        waiting
    }

    /// Moves up to `len` bytes of each stream ahead of the rest, behind the passers. Those that `go_last` follow the others.
    pub fn lead_with_each(&mut self, len: usize, go_last: impl Fn(StreamId) -> bool) {
        self.enlist();
        let (waiting, mut seen): (Vec<_>, _) =
            (self.runs.drain(usize::from(self.passers)..).collect(), BTreeSet::new());
        let (mut last, mut rest) = (Vec::new(), Vec::new());
        for run in waiting {
            let lead = if seen.insert(run.id()) { len.min(run.value()) } else { 0 };
            let leader = (lead > 0).then(|| Tagged::new(run.id(), lead));
            if go_last(run.id()) {
                last.extend(leader)
            } else {
                self.runs.extend(leader)
            }
            rest.extend((lead < run.value()).then(|| Tagged::new(run.id(), run.value() - lead)));
        }
        self.runs.extend(last.into_iter().chain(rest));
    }

    pub fn front(&self) -> Option<(StreamId, usize)> {
        self.iter().next().map(|run| (run.id(), run.value()))
    }

    pub fn passing_left(&self) -> u64 {
        self.passing_left.into()
    }

    pub fn has_passers(&self) -> bool {
        self.passers > 0
    }

    /// Whether the front run may go ahead of retransmissions. If so, it counts as passing.
    pub fn let_front_pass(&mut self) -> bool {
        self.enlist();
        if let (0, Some(front)) = (self.passers, self.runs.first())
            && front.value() <= self.passing_left.into()
        {
            (self.passers, self.passing_left) = (1, self.passing_left - front.value() as u16);
        }
        self.has_passers()
    }

    /// Up to a message's worth of the stream's bytes go ahead of retransmissions.
    pub fn let_pass(&mut self, stream: StreamId) {
        self.enlist();
        let waiting = usize::from(self.passers)..self.runs.len();
        let len_max = self.passing_left().min(super::SMALL_WRITE_MAX) as usize;
        let Some(at) = waiting.into_iter().find(|&at| self.runs[at].id() == stream && len_max > 0) else { return };
        let len = self.runs[at].value().min(len_max);
        match self.runs[at].value() - len {
            0 => _ = self.runs.remove(at),
            rest => self.runs[at] = Tagged::new(stream, rest),
        }
        self.pass(stream, len);
    }

    fn pass(&mut self, stream: StreamId, len: usize) {
        self.runs.insert(self.passers.into(), Tagged::new(stream, len));
        self.passers += 1;
        self.passing_left = self.passing_left.saturating_sub(len as u16);
    }

    /// The bytes that have passed others, and have yet to leave.
    pub fn passing(&self) -> u64 {
        self.runs[..self.passers.into()].iter().map(|run| run.value() as u64).sum()
    }

    /// `len` bytes have left in their turn.
    pub fn earn_passing(&mut self, len: usize) {
        self.passing_left = usize::from(PASSING_MAX).min(usize::from(self.passing_left) + len / 8) as u16;
    }

    /// Nothing waits, not even a retransmission.
    pub fn on_drained(&mut self) {
        debug_assert!(self.is_empty() && self.passers == 0);
        self.passing_left = PASSING_MAX;
    }

    /// `len` bytes of the front run have left.
    #[inline(always)]
    pub fn advance(&mut self, len: usize) {
        if rare!(self.passing_left < PASSING_MAX) && self.passers == 0 {
            self.earn_passing(len);
        }
        let rest_of = |run: Tagged| (len < run.value()).then(|| Tagged::new(run.id(), run.value() - len));
        if let Some(lone) = self.lone() {
            self.lone = rest_of(lone).unwrap_or_default();
        } else if let Some(rest) = rest_of(self.runs[0]) {
            self.runs[0] = rest;
        } else {
            self.runs.remove(0);
            self.passers = self.passers.saturating_sub(1);
        }
    }

    pub fn shrink(&mut self) {
        self.runs.shrink_to_fit();
    }

    pub fn withdraw(&mut self, stream: StreamId) {
        self.enlist();
        self.passers -= self.runs[..self.passers.into()].iter().filter(|run| run.id() == stream).count() as u16;
        self.runs.retain(|run| run.id() != stream);
    }
}

impl Saved<'_, schema::SendOrder> for SendQueue {
    fn save(&self, cx: &mut Saving<'_>) -> schema::SendOrder {
        let Self { lone: _, runs: _, passers, passing_left } = *self;
        schema::SendOrder { runs: self.iter().map(|run| run.save(cx)).collect(), passers, passing_left }
    }

    fn load(schema::SendOrder { runs, passers, passing_left }: schema::SendOrder, cx: &Loading<'_>) -> Option<Self> {
        let runs: Vec<_> = runs.into_iter().map(|run| Saved::load(run, cx)).collect::<Option<_>>()?;
        (usize::from(passers) <= runs.len()).then_some(Self { lone: Tagged::default(), runs, passers, passing_left })
    }
}
