//! Whose bytes are admitted first: the turns of the streams that wait, and the claim of one that polls.

use super::late::Late;
use super::send::{SendHalf, Size};
use super::stuck::Stuck;
use super::table::{Cursor, Interest, Table};
use super::turns::{Turn, Turns, time_until};
use super::{SMALL_WRITE_MAX, Stream};
use crate::StreamId;

/// One turn in this many ignores priority, and one byte in this many ignores a claim, so that no stream starves.
const FAIR_SHARE: u8 = 8;
/// A claim outlives its stream's last send by this much. A task that was woken comes back at once.
const WAITER_CLAIM_MS: u32 = 100;
/// A game loop may poll as seldom as once a second.
pub(super) const POLL_INTERVAL_MAX_MS: u32 = 1_100;
/// Once this much has gone ahead of the line, that is owed a message's worth.
const PASSED_MAX: u16 = (FAIR_SHARE as u16 - 1) * SMALL_WRITE_MAX as u16;

/// How a caller that was refused will try again.
#[derive(Clone, Copy)]
pub(crate) enum Retry {
    WhenWoken,
    ByPolling,
}

/// Room that streams of lower priority leave free for one that was refused. Its turn among the waiting streams is of
/// no use to a caller that is not there when the turn comes.
struct Claim {
    stream: StreamId,
    priority: i32,
    len: u32,
    /// The part of `len` that the lower streams have won back, by the bytes that went ahead of theirs.
    waived: u32,
    renewed_ms: u32,
    lifetime_ms: u32,
}

/// What only streams that contend for the room, or wait for the peer or the path, need.
#[derive(Default)]
struct Contention {
    claim: Option<Claim>,
    sharing: Option<Sharing>,
    turns: Turns,
    late: Late,
    /// When the writers that wait for credit are next asked whether they still do.
    roll_call_ms: Option<u32>,
    stuck: Option<Stuck>,
}

/// How the room of a turn is divided, while turns are far apart.
#[derive(Clone, Copy)]
pub(super) struct Sharing {
    pub shares: u64,
    /// A stream of at least this priority has `top_shares` shares, and any other stream has one.
    pub top_priority: i32,
    pub top_shares: u64,
    /// The bytes that the connection had accepted when the turn began.
    pub accepted_before: u64,
}

impl Sharing {
    /// Among streams of these `priorities`, if there are several.
    pub fn among(priorities: &[i32], accepted_before: u64) -> Option<Self> {
        let top_priority = *priorities.iter().max()?;
        let (all, lower) = (priorities.len() as u64, priorities.iter().filter(|&&it| it < top_priority).count() as u64);
        let top_shares = if lower > 0 { u64::from(FAIR_SHARE - 1) } else { 1 };
        (all > 1).then_some(Self {
            shares: lower + (all - lower) * top_shares,
            top_priority,
            top_shares,
            accepted_before,
        })
    }
}

#[derive(Default)]
pub(super) struct Priorities {
    contention: Option<Box<Contention>>,
    next_by_priority: Cursor,
    next_message: Cursor,
    next_to_repair: Cursor,
    /// Events ignore priority.
    pub next_to_tell: Cursor,
    turns_given: u8,
    repairs: u8,
    /// The bytes that have gone ahead of the line since its lowest priority last had a turn.
    passed: u16,
    /// No stream's priority is outside these.
    lowest: i32,
    highest: i32,
}

impl Priorities {
    pub fn include(&mut self, priority: i32) {
        (self.lowest, self.highest) = (self.lowest.min(priority), self.highest.max(priority));
    }

    pub fn lowest(&self) -> i32 {
        self.lowest
    }

    #[inline]
    pub fn sharing(&self) -> Option<&Sharing> {
        self.contention.as_ref()?.sharing.as_ref()
    }

    pub fn begin_sharing(&mut self, sharing: Sharing) {
        self.contention.get_or_insert_default().sharing = Some(sharing);
        self.end_turns();
    }

    #[inline]
    pub fn is_contended(&self) -> bool {
        self.contention.is_some()
    }

    pub fn are_all_equal(&self) -> bool {
        self.lowest == self.highest
    }

    /// `None` if no stream has a turn.
    #[inline]
    pub fn turns(&self) -> Option<&Turns> {
        Some(&self.contention.as_ref()?.turns).filter(|turns| !turns.is_empty())
    }

    #[inline]
    pub fn has_turn(&self, stream: StreamId) -> bool {
        self.turns().is_some_and(|turns| turns.has(stream))
    }

    pub fn keeps_turn(&self, stream: StreamId) -> bool {
        self.turns().is_some_and(|turns| turns.keeps(stream))
    }

    pub fn on_refused(&mut self, stream: StreamId, polls: bool) {
        self.contention.iter_mut().for_each(|contention| contention.turns.on_refused(stream, polls, self.lowest));
    }

    pub fn turns_mut(&mut self) -> &mut Turns {
        &mut self.contention.get_or_insert_default().turns
    }

    #[inline]
    pub fn stuck(&self) -> Option<&Stuck> {
        self.contention.as_ref()?.stuck.as_ref()
    }

    pub fn stuck_mut(&mut self) -> &mut Option<Stuck> {
        &mut self.contention.get_or_insert_default().stuck
    }

    pub fn end_stuck(&mut self) {
        self.lessen_contention(|contention| contention.stuck = None);
    }

    pub fn end_turns(&mut self) {
        self.lessen_contention(|contention| contention.turns = Turns::default());
    }

    /// Follows a change to a sending half that has `accepted` so many bytes. Returns what it has a turn for, if anything.
    pub fn on_change(&mut self, stream: StreamId, accepted: u64, is_in_line: bool, now_ms: u32) -> Option<Size> {
        let turn = self.contention.as_mut().and_then(|it| it.turns.on_change(stream, accepted, is_in_line, now_ms));
        turn.filter(|turn| turn.len > 0).map(|turn| turn.size)
    }

    pub fn set_late(&mut self, stream: StreamId, priority: i32, is_late: bool) {
        if is_late {
            self.late_mut().insert(stream, priority);
        } else if self.late() > 0 {
            self.lessen_contention(|contention| contention.late.remove(stream, priority));
        }
    }

    pub fn late(&self) -> u64 {
        self.contention.as_ref().map_or(0, |contention| contention.late.count())
    }

    pub fn late_mut(&mut self) -> &mut Late {
        &mut self.contention.get_or_insert_default().late
    }

    pub fn on_line_passed(&mut self, len: u64) {
        self.passed = (u64::from(self.passed) + len).min(PASSED_MAX.into()) as u16;
    }

    pub fn is_line_overdue(&self) -> bool {
        self.passed == PASSED_MAX && self.sharing().is_none()
    }

    pub fn on_line_served(&mut self) {
        self.passed = 0;
    }

    pub fn plan_roll_call(&mut self, now_ms: u32) {
        self.contention.get_or_insert_default().roll_call_ms.get_or_insert(now_ms.wrapping_add(POLL_INTERVAL_MAX_MS));
    }

    pub fn deadlines(&self) -> impl Iterator<Item = u32> {
        self.contention.iter().flat_map(|contention| contention.turns.lapses().chain(contention.roll_call_ms))
    }

    /// The turns that have lapsed, and whether it is time for the roll call.
    pub fn take_due(&mut self, now_ms: u32, parked_max: u64) -> (Vec<Turn>, bool) {
        let mut due = Default::default();
        self.lessen_contention(|Contention { turns, roll_call_ms, .. }| {
            due = (
                turns.take_lapsed(now_ms, parked_max),
                roll_call_ms.take_if(|at| time_until(*at, now_ms) <= 0).is_some(),
            );
        });
        due
    }

    pub fn claimant(&self) -> Option<StreamId> {
        self.current_claim().map(|claim| claim.stream)
    }

    #[inline]
    pub fn end_sharing(&mut self) {
        self.lessen_contention(|contention| contention.sharing = None);
    }

    #[inline(always)]
    fn lessen_contention(&mut self, change: impl FnOnce(&mut Contention)) {
        if self.is_contended() {
            self.change_contention(change);
        }
    }

    #[inline(never)]
    fn change_contention(&mut self, change: impl FnOnce(&mut Contention)) {
        self.contention.take_if(|contention| {
            change(contention);
            let Contention { claim, sharing, turns, late, roll_call_ms, stuck } = &**contention;
            late.count() == 0
                && claim.is_none()
                && sharing.is_none()
                && turns.is_unused()
                && roll_call_ms.is_none()
                && stuck.is_none()
        });
    }

    #[inline]
    fn current_claim(&self) -> Option<&Claim> {
        self.contention.as_ref()?.claim.as_ref()
    }

    /// The bytes that are claimed, and the least priority that may take them.
    #[inline]
    pub fn claimed(&self) -> (u64, i32) {
        self.current_claim()
            .map_or((0, i32::MIN), |claim| (claim.len.saturating_sub(claim.waived).into(), claim.priority))
    }

    /// Claims room for `len` bytes, but never all of `window`.
    pub fn claim(&mut self, stream: StreamId, priority: i32, len: u64, window: u64, retry: Retry, now_ms: u32) {
        let len = len.min(window - window / u64::from(FAIR_SHARE)).try_into().unwrap_or(u32::MAX);
        let lifetime_ms = if let Retry::ByPolling = retry { POLL_INTERVAL_MAX_MS } else { WAITER_CLAIM_MS };
        if priority <= self.lowest || self.current_claim().is_some_and(|claim| claim.priority > priority) {
            return;
        }
        let (len, waived) = self.current_claim().map_or((len, 0), |claim| (claim.len.max(len), claim.waived));
        self.contention.get_or_insert_default().claim =
            Some(Claim { stream, priority, len, waived, renewed_ms: now_ms, lifetime_ms });
    }

    #[inline(always)]
    pub fn on_accepted(&mut self, stream: StreamId, send: &SendHalf, len: u64, now_ms: u32) {
        let Some(claim) = self.contention.as_mut().and_then(|contention| contention.claim.as_mut()) else { return };
        let len = len.try_into().unwrap_or(u32::MAX);
        // The claim shrinks below, and grows back when it is renewed. What was waived must not shrink with it.
        let waived_max = claim.len.max(claim.waived);
        if stream == claim.stream {
            (claim.len, claim.renewed_ms) = (claim.len - claim.len.saturating_sub(len) / 8, now_ms);
        }
        claim.waived = match send.priority() < claim.priority {
            true => claim.waived.saturating_sub(len),
            false => waived_max.min(claim.waived.saturating_add(len.div_ceil((FAIR_SHARE - 1).into()))),
        };
    }

    pub fn release_claim_of(&mut self, stream: StreamId) {
        self.lessen_contention(|contention| {
            contention.claim.take_if(|claim| claim.stream == stream);
            contention.turns.end(stream);
        });
    }

    /// This needs no timer: a stream that a claim holds back is waiting for an acknowledgement that is not delayed.
    #[inline]
    pub fn expire_claim(&mut self, now_ms: u32) {
        let has_expired = |claim: &mut Claim| now_ms.wrapping_sub(claim.renewed_ms) > claim.lifetime_ms;
        self.lessen_contention(|contention| _ = contention.claim.take_if(has_expired));
    }

    /// Counts a turn that goes by priority, unless one that ignores it is due. Returns whether it did.
    pub fn take_turn_by_priority(&mut self) -> bool {
        let is_due = self.turns_given == FAIR_SHARE - 1 && !self.are_all_equal();
        self.turns_given = (self.turns_given + 1).min(FAIR_SHARE - 1);
        !is_due
    }

    /// The position of the waiting stream whose turn it is, of those that are `eligible`.
    pub fn next_to_admit(&mut self, table: &Table, now_ms: u32, eligible: impl Fn(&SendHalf) -> bool) -> Option<usize> {
        let streams = table.streams();
        let waiting =
            |from: Cursor| table.filed_under(Interest::Admission, from.get()).filter(|&at| eligible(&streams[at].send));
        let rank = |stream: &Stream| neglect(stream, now_ms);
        if !self.take_turn_by_priority() {
            self.turns_given = 0;
            return waiting(self.next_by_priority).max_by_key(|&at| rank(&streams[at]));
        }
        // Higher priorities move the cursor too, so it cannot take the lower ones round.
        let position = self.first_by_priority(table, waiting(self.next_by_priority), rank)?;
        let owed = self.contention.iter().flat_map(|it| it.turns.owed()).filter_map(|&id| table.position(id));
        let is_next = |send: &SendHalf| eligible(send) && send.priority() >= streams[position].send.priority();
        if let Some(owed) = { owed }.find(|&at| is_next(&streams[at].send)) {
            return Some(owed);
        }
        let is_message = |at: &usize| streams[*at].send.waiting_size() == Some(Size::Message);
        if !is_message(&position) {
            self.next_by_priority.pass(position);
        }
        // Those that poll, and messages, can have a turn at other times than the rest, and so go round by themselves.
        if streams[position].send.polls() {
            let pollers = waiting(self.next_by_priority).filter(|&at| streams[at].send.polls());
            pollers.max_by_key(|&at| (streams[at].send.priority(), rank(&streams[at])))
        } else if is_message(&position) {
            let position = self.first_by_priority(table, waiting(self.next_message).filter(is_message), rank)?;
            self.next_message.pass(position);
            Some(position)
        } else {
            Some(position)
        }
    }

    /// The position of the stream whose lost bytes leave next. Those of one priority take turns, a packet each.
    pub fn next_to_repair(&self, table: &Table) -> Option<usize> {
        let mut repairing = table.filed_under(Interest::Retransmission, self.next_to_repair.get());
        if self.repairs == FAIR_SHARE - 1 { repairing.next() } else { self.first_by_priority(table, repairing, |_| 0) }
    }

    /// Returns whether the streams that have nothing to repair are owed their share.
    pub fn on_repaired(&mut self, position: usize) -> bool {
        self.next_to_repair.pass(position);
        self.repairs = (self.repairs + 1) % FAIR_SHARE;
        self.repairs == 0
    }

    /// The first of the `positions` that has their highest priority. Below the connection's highest, `rank` breaks ties.
    fn first_by_priority(
        &self,
        table: &Table,
        positions: impl Iterator<Item = usize>,
        rank: impl Fn(&Stream) -> u32,
    ) -> Option<usize> {
        let mut best: Option<(usize, (i32, u32))> = None;
        for position in positions {
            let stream = &table.streams()[position];
            let (priority, rank) = (stream.send.priority(), rank(stream));
            if best.is_none_or(|(_, best)| (priority, rank) > best) {
                best = Some((position, (priority, rank)));
            }
            if priority >= self.highest {
                break;
            }
        }
        Some(best?.0)
    }
}

/// For how many milliseconds a waiting stream has had nothing to send.
pub(super) fn neglect(stream: &Stream, now_ms: u32) -> u32 {
    if stream.send.unsent() > 0 { 0 } else { now_ms.wrapping_sub(stream.waiting_since).saturating_add(1) }
}

#[cfg(test)]
mod tests {
    use crate::connection::streams::table::READS;
    use crate::connection::streams::{Growth, Post, Room, Source, Streams};
    use crate::wire::TransportParameters;
    use crate::{Direction, Side, TransportConfig};

    /// How many of 1,500 waiting downloads are read for each turn, beside one idle stream of this priority.
    fn reads_per_turn(priority: i32) -> u64 {
        let mut streams = Streams::new(Side::Server, &TransportConfig::default());
        streams.set_peer_limits(&TransportParameters {
            initial_max_data: 1 << 30,
            initial_max_streams_uni: 2000,
            initial_max_stream_data_uni: 1 << 30,
            ..TransportParameters::default()
        });
        streams.enter(Growth::default(), None);
        let tick = streams.open(Direction::Unidirectional).unwrap();
        streams.set_priority(tick, priority);
        let room = |free| Room { free, beyond: 0, bulk: u64::MAX, in_flight: 50_000, to_prompt: 0 };
        let post = Post { source: Source::Borrowed(&[0; 30_000]), is_counted: false };
        for _ in 0..1500 {
            let id = streams.open(Direction::Unidirectional).unwrap();
            streams.post(id, &post, room(0), u64::MAX).unwrap();
        }
        let (before, mut turns, mut parts) = (READS.get(), 0, 0);
        while streams.admit(room(1 << 20), false, &mut parts).is_some() {
            turns += 1;
        }
        assert!(turns > 100, "only {turns} turns");
        (READS.get() - before) / turns
    }

    #[test]
    fn a_turn_among_equals_reads_few_of_them() {
        let reads = reads_per_turn(0);
        assert!(reads < 50, "each turn read {reads}");
    }

    #[test]
    #[should_panic(expected = "each turn read")]
    fn a_turn_reads_few_streams_although_one_has_another_priority() {
        let reads = reads_per_turn(1);
        assert!(reads < 50, "each turn read {reads}");
    }
}
