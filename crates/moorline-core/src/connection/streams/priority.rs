//! Whose bytes are admitted first: the turns of the streams that wait, and the claim of one that polls.

use super::send::SendHalf;
use super::table::{Cursor, Interest, Table};
use crate::StreamId;

/// One turn in this many ignores priority, and one byte in this many ignores a claim, so that no stream starves.
const FAIR_SHARE: u8 = 8;
/// A claim outlives its stream's last send by this much. A task that was woken comes back at once.
const WAITER_CLAIM_MS: u32 = 100;
/// A game loop may poll as seldom as once a second.
const POLLER_CLAIM_MS: u32 = 1_100;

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

/// What only streams that contend for the room need.
#[derive(Default)]
struct Contention {
    claim: Option<Claim>,
    sharing: Option<Sharing>,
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
    next_in_fairness: Cursor,
    next_to_repair: Cursor,
    /// Events ignore priority.
    pub next_to_tell: Cursor,
    turns: u8,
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
    }

    pub fn claimant(&self) -> Option<StreamId> {
        self.current_claim().map(|claim| claim.stream)
    }

    #[inline]
    pub fn end_sharing(&mut self) {
        self.lessen_contention(|contention| contention.sharing = None);
    }

    #[inline]
    fn lessen_contention(&mut self, change: impl FnOnce(&mut Contention)) {
        self.contention.take_if(|contention| {
            change(contention);
            contention.claim.is_none() && contention.sharing.is_none()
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
        let lifetime_ms = if let Retry::ByPolling = retry { POLLER_CLAIM_MS } else { WAITER_CLAIM_MS };
        if priority <= self.lowest || self.current_claim().is_some_and(|claim| claim.priority > priority) {
            return;
        }
        let (len, waived) = self.current_claim().map_or((len, 0), |claim| (claim.len.max(len), claim.waived));
        self.contention.get_or_insert_default().claim =
            Some(Claim { stream, priority, len, waived, renewed_ms: now_ms, lifetime_ms });
    }

    #[inline]
    pub fn on_accepted(&mut self, stream: StreamId, priority: i32, len: u64, now_ms: u32) {
        let Some(claim) = self.contention.as_mut().and_then(|contention| contention.claim.as_mut()) else { return };
        let len = len.try_into().unwrap_or(u32::MAX);
        // The claim shrinks below, and grows back when it is renewed. What was waived must not shrink with it.
        let waived_max = claim.len.max(claim.waived);
        if stream == claim.stream {
            (claim.len, claim.renewed_ms) = (claim.len - claim.len.saturating_sub(len) / 8, now_ms);
        }
        claim.waived = match priority < claim.priority {
            true => claim.waived.saturating_sub(len),
            false => waived_max.min(claim.waived.saturating_add(len.div_ceil((FAIR_SHARE - 1).into()))),
        };
    }

    pub fn release_claim_of(&mut self, stream: StreamId) {
        self.lessen_contention(|contention| _ = contention.claim.take_if(|claim| claim.stream == stream));
    }

    /// This needs no timer: a stream that a claim holds back is waiting for an acknowledgement that is not delayed.
    #[inline]
    pub fn expire_claim(&mut self, now_ms: u32) {
        let has_expired = |claim: &mut Claim| now_ms.wrapping_sub(claim.renewed_ms) > claim.lifetime_ms;
        self.lessen_contention(|contention| _ = contention.claim.take_if(has_expired));
    }

    /// The position of the waiting stream whose turn it is, of those that are `eligible`.
    pub fn next_to_admit(&mut self, table: &Table, eligible: impl Fn(&SendHalf) -> bool) -> Option<usize> {
        let waiting = |from: Cursor| {
            table.filed_under(Interest::Admission, from.get()).filter(|&at| eligible(&table.streams()[at].send))
        };
        self.turns = (self.turns + 1) % FAIR_SHARE;
        if self.turns == 0 {
            let position = waiting(self.next_in_fairness).next()?;
            self.next_in_fairness.pass(position);
            return Some(position);
        }
        let position = self.first_by_priority(table, waiting(self.next_by_priority))?;
        self.next_by_priority.pass(position);
        Some(position)
    }

    /// The position of the stream whose lost bytes leave next. Those of one priority take turns, a packet each.
    pub fn next_to_repair(&self, table: &Table) -> Option<usize> {
        self.first_by_priority(table, table.filed_under(Interest::Retransmission, self.next_to_repair.get()))
    }

    pub fn on_repaired(&mut self, position: usize) {
        self.next_to_repair.pass(position);
    }

    /// The first of the `positions` that has their highest priority.
    fn first_by_priority(&self, table: &Table, positions: impl Iterator<Item = usize>) -> Option<usize> {
        let mut best: Option<(usize, i32)> = None;
        for position in positions {
            let priority = table.streams()[position].send.priority();
            if best.is_none_or(|(_, best)| priority > best) {
                best = Some((position, priority));
            }
            if priority >= self.highest {
                break;
            }
        }
        Some(best?.0)
    }
}
