//! Whose bytes are admitted first: the turns of the streams that wait, and the claim of one that polls.

use super::send::SendHalf;
use super::table::{Interest, Table};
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

#[derive(Default)]
pub(super) struct Priorities {
    claim: Option<Box<Claim>>,
    next_by_priority: u32,
    next_in_fairness: u32,
    next_to_repair: u32,
    /// How many streams share the room of a turn. It is zero unless turns are far apart.
    sharers: u16,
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

    pub fn sharers(&self) -> u64 {
        self.sharers.into()
    }

    pub fn set_sharers(&mut self, sharers: usize) {
        self.sharers = sharers.try_into().unwrap_or(u16::MAX);
    }

    /// The bytes that are claimed, and the least priority that may take them.
    #[inline]
    pub fn claimed(&self) -> (u64, i32) {
        self.claim
            .as_ref()
            .map_or((0, i32::MIN), |claim| (claim.len.saturating_sub(claim.waived).into(), claim.priority))
    }

    /// Claims room for `len` bytes, but never all of `window`.
    pub fn claim(&mut self, stream: StreamId, priority: i32, len: u64, window: u64, retry: Retry, now_ms: u32) {
        let len = len.min(window - window / u64::from(FAIR_SHARE)).try_into().unwrap_or(u32::MAX);
        let lifetime_ms = if let Retry::ByPolling = retry { POLLER_CLAIM_MS } else { WAITER_CLAIM_MS };
        if priority <= self.lowest || self.claim.as_ref().is_some_and(|claim| claim.priority > priority) {
            return;
        }
        let (len, waived) = self.claim.as_ref().map_or((len, 0), |claim| (claim.len.max(len), claim.waived));
        self.claim = Some(Box::new(Claim { stream, priority, len, waived, renewed_ms: now_ms, lifetime_ms }));
    }

    #[inline]
    pub fn on_accepted(&mut self, stream: StreamId, priority: i32, len: u64, now_ms: u32) {
        let Some(claim) = &mut self.claim else { return };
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
        self.claim.take_if(|claim| claim.stream == stream);
    }

    /// This needs no timer: a stream that a claim holds back is waiting for an acknowledgement that is not delayed.
    #[inline]
    pub fn expire_claim(&mut self, now_ms: u32) {
        self.claim.take_if(|claim| now_ms.wrapping_sub(claim.renewed_ms) > claim.lifetime_ms);
    }

    /// The position of the waiting stream whose turn it is, of those that are `eligible`.
    pub fn next_to_admit(&mut self, table: &Table, eligible: impl Fn(&SendHalf) -> bool) -> Option<usize> {
        let waiting = |from: u32| {
            table.filed_under(Interest::Admission, from as usize).filter(|&at| eligible(&table.streams()[at].send))
        };
        self.turns = (self.turns + 1) % FAIR_SHARE;
        if self.turns == 0 {
            let position = waiting(self.next_in_fairness).next()?;
            self.next_in_fairness = position as u32 + 1;
            return Some(position);
        }
        let position = self.first_by_priority(table, waiting(self.next_by_priority))?;
        self.next_by_priority = position as u32 + 1;
        Some(position)
    }

    /// The position of the stream whose lost bytes leave next. Those of one priority take turns, a packet each.
    pub fn next_to_repair(&self, table: &Table) -> Option<usize> {
        self.first_by_priority(table, table.filed_under(Interest::Retransmission, self.next_to_repair as usize))
    }

    pub fn on_repaired(&mut self, position: usize) {
        self.next_to_repair = position as u32 + 1;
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
