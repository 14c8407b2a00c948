//! Keeping to the endpoint's memory budget (Rule 3).
//!
//! First windows stop growing and senders are held to even shares. Then our own backlog stays with its senders, and peers
//! that have stopped lose their largest streams. Last the largest holders go. Bytes that an application could read are
//! never discarded: if they must go, their connection ends, and that offers them once more.

use super::census::Lateness;
use super::sharing;
use super::slow_peers::{SlowPeers, is_held_back, patience};
use crate::connection::{Connection, Held};
use crate::memory::budget::{FLOOR, Mark};
use crate::{Endpoint, Instant, MILLISECOND, Micros, Partition, Refused};
use std::collections::{BTreeSet, BinaryHeap};
use std::num::NonZeroU16;

const CHECK_EVERY: Micros = 10 * MILLISECOND;
/// A review reads the streams of every connection above the floor.
pub(super) const REVIEW_EVERY: Micros = 200 * MILLISECOND;
const CHECKS_PER_REVIEW: u64 = REVIEW_EVERY / CHECK_EVERY;
/// The watch outlasts a dip, or a peer could wipe its record by freeing its memory for a moment.
const WATCH_AFTER_PRESSURE: Micros = 5 * REVIEW_EVERY;
/// The search for those connections is spread over a review's checks, unless it is this short.
const SEARCHED_PER_CHECK_MIN: usize = 4096;
/// A connection that holds less has no chunk to share.
const SHARER_MIN: u64 = 2 << 10;

#[derive(Default)]
pub(super) struct Budget {
    next_check: Instant,
    watch_until: Instant,
    /// How many parts of the endpoint's groups this partition has looked at.
    group_parts: usize,
    /// `None` unless the connections' charges have lately added up to half of the budget.
    watch: Option<Box<Watch>>,
}

#[derive(Default)]
struct Watch {
    /// The slots of the connections above the floor, as the last whole search found them.
    holders: Vec<u32>,
    /// The same for those that may hold a chunk, however few bytes that is for each.
    sharers: Vec<u32>,
    /// How many of the holders draw on the reserve.
    on_reserve: usize,
    /// The search that is under way.
    found: Vec<u32>,
    cursor: u32,
    next_review: Instant,
    /// The sum of the connections' charges when their overlap was last measured.
    measured_at: u64,
    /// The datagrams that this partition has dropped, and when a review last saw that number change.
    drops: u64,
    dropped_at: Instant,
    slow_peers: SlowPeers,
    /// What this partition and the endpoint held at the last check, and whether the one before found the same.
    held: (u64, u64),
    is_still: bool,
    /// Whether the last check found the endpoint past [`Mark::EvictStopped`].
    evicts_stopped: bool,
    /// Whether it left the endpoint past [`Mark::EvictAnyone`].
    evicts_anyone: bool,
    lateness: Lateness,
}

fn in_kib(share: u64) -> NonZeroU16 {
    NonZeroU16::new((share.max(FLOOR) >> 10).try_into().unwrap_or(u16::MAX)).unwrap_or(NonZeroU16::MIN)
}

impl Partition {
    fn level(&self, mark: Mark) -> u64 {
        mark.of(self.endpoint.config().memory_budget)
    }

    fn excess_over(&self, mark: Mark) -> u64 {
        self.endpoint.held().saturating_sub(self.level(mark))
    }

    /// What this partition holds that counts towards ending streams at `mark`, and by how much the endpoint is past it.
    fn blamed_over(&self, mark: Mark) -> (u64, u64) {
        if !matches!(mark, Mark::EvictAnyone) {
            return (self.held_here(), self.excess_over(mark));
        }
        let all: u64 = (0..self.cx.partitions).map(|index| self.endpoint.usage(index).blamed()).sum();
        (self.cx.usage().blamed(), all.saturating_add(self.endpoint.charged()).saturating_sub(self.level(mark)))
    }

    fn must_evict_anyone(&self) -> bool {
        self.blamed_over(Mark::EvictAnyone).1 > 0
    }

    /// What this partition may hold whatever the others do. Charges cannot be evicted, so they come off the top. But
    /// once they alone keep newcomers out, ending more of the connections that are here would cure nothing.
    fn share(&self, mark: Mark) -> u64 {
        let charged = self.endpoint.charged().min(self.level(Mark::Refuse));
        self.level(mark).saturating_sub(charged) / self.endpoint.partitions() as u64
    }

    fn held_here(&self) -> u64 {
        self.cx.usage().distinct()
    }

    fn holdings(&self) -> (u64, u64) {
        (self.cx.usage().held.get(), self.endpoint.held_by_each())
    }

    pub(in crate::partition) fn keep_to_budget(&mut self) {
        if self.cx.now < self.upkeep.budget.next_check {
            return;
        }
        // A check makes up for those that it has slept through.
        let checks = ((self.cx.now - self.upkeep.budget.next_check) / CHECK_EVERY + 1).min(CHECKS_PER_REVIEW);
        self.upkeep.budget.next_check = self.cx.now + CHECK_EVERY;
        self.shed_handshakes();
        let last = self.upkeep.budget.watch.take();
        if self.endpoint.held_by_each() > self.level(Mark::Pressure) {
            self.upkeep.budget.watch_until = self.cx.now + WATCH_AFTER_PRESSURE;
        } else if self.cx.now >= self.upkeep.budget.watch_until {
            if last.is_some() {
                self.drop_census();
            }
            (self.cx.windows_may_grow, self.cx.send_max_kib) = (true, None);
            return;
        }
        let mut watch = last.unwrap_or_default();
        let (charged, is_review) = (self.cx.usage().held.get(), self.cx.now >= watch.next_review);
        // A broadcast can multiply the charges within one check, and nobody may be reset for that.
        let has_jumped = charged > watch.measured_at + watch.measured_at / 8;
        self.search(&mut watch, checks, has_jumped);
        if is_review || has_jumped {
            let sharers: Vec<_> = watch.sharers.iter().filter_map(|&slot| self.connections.get(slot)).collect();
            self.cx.usage().set_overlap(sharing::overlap(&sharers));
            watch.measured_at = charged;
        }
        self.note_lateness(&mut watch.lateness);
        if is_review || has_jumped || (!watch.evicts_anyone && self.must_evict_anyone()) {
            self.take_census(&mut watch.lateness, &watch.sharers);
        }
        self.refuse_long_handshakes(&watch.holders);
        self.cx.windows_may_grow = self.excess_over(Mark::Pressure) == 0;
        self.cx.send_max_kib = (!self.cx.windows_may_grow).then(|| self.senders_share(watch.holders.len()));
        self.cx.reserve_kib = self.reserve_share(watch.on_reserve);
        if is_review {
            watch.next_review = self.cx.now + REVIEW_EVERY;
            self.review(&mut watch);
        }
        watch.evicts_stopped = self.excess_over(Mark::EvictStopped) > 0;
        if watch.evicts_stopped {
            (0..checks).for_each(|_| self.watch_some_groups());
        }
        self.evict_long_unread(&watch);
        let (lateness, now) = (watch.lateness, self.cx.now);
        self.evict_above(Mark::EvictAnyone, &watch.holders, |connection| {
            [Some(Held::BeyondAdmission { is_late: lateness.affects(connection, now) && !lateness.has_too_many_posts })]
        });
        watch.evicts_anyone = self.must_evict_anyone();
        let held = self.holdings();
        watch.is_still = std::mem::replace(&mut watch.held, held) == held;
        self.upkeep.budget.watch = Some(watch);
    }

    /// Anybody can begin them, so they go before anything of an established connection's.
    fn refuse_long_handshakes(&mut self, holders: &[u32]) {
        if self.cx.handshakes.is_empty() || self.excess_over(Mark::EvictStopped) == 0 {
            return;
        }
        for &slot in holders {
            let is_long = self.connections.get(slot).is_some_and(|it| it.is_being_accepted() && it.held() > FLOOR);
            if is_long && self.excess_over(Mark::EvictStopped) > 0 {
                self.connections
                    .with(&mut self.cx, slot, |connection, cx| connection.fail(cx, Refused::Overloaded.into()));
            }
        }
    }

    /// Every partition that is awake goes through all of them, each from a place of its own.
    fn watch_some_groups(&mut self) {
        self.upkeep.budget.group_parts += 1;
        let start = self.cx.partition * Endpoint::GROUP_PARTS / self.cx.partitions;
        let part = (start + self.upkeep.budget.group_parts) % Endpoint::GROUP_PARTS;
        self.endpoint.groups_in(part).iter().for_each(|group| group.watch_for_memory());
    }

    /// A partition that holds more than its share stays awake, or it could have connections refused on the others. So
    /// does one that has seen memory short, since groups' logs are in nobody's share. While nothing changes, as when the
    /// bytes are dead phones', only a review can find anything new.
    pub(super) fn budget_deadline(&self) -> Instant {
        let is_over = self.cx.usage().held.get() > self.share(Mark::EvictStopped).max(FLOOR);
        // An endpoint that holds no more than the floor has nothing to evict, however small its budget.
        let is_watching = self.upkeep.budget.watch.as_ref().is_some_and(|watch| watch.evicts_stopped);
        if is_over || (is_watching && self.endpoint.held() > FLOOR) {
            let still = self.upkeep.budget.watch.as_ref().filter(|it| it.is_still && it.held == self.holdings());
            self.upkeep.budget.next_check.max(still.map_or(Instant::default(), |watch| watch.next_review))
        } else {
            Instant::NEVER
        }
    }

    /// Looks at the next connections for holders, or at all of them.
    fn search(&self, watch: &mut Watch, checks: u64, is_whole: bool) {
        let mut count =
            checks as usize * SEARCHED_PER_CHECK_MIN.max(self.connections.len() / CHECKS_PER_REVIEW as usize);
        if is_whole {
            (watch.cursor, watch.found, count) = (0, Vec::new(), usize::MAX);
        }
        for _ in 0..count {
            let Some(slot) = self.connections.advance(&mut watch.cursor) else {
                watch.sharers = std::mem::take(&mut watch.found);
                let is_holder = |&slot: &u32| self.connections.get(slot).is_some_and(|it| it.held() > FLOOR);
                watch.holders = watch.sharers.iter().copied().filter(is_holder).collect();
                let holders = watch.holders.iter().filter_map(|&slot| self.connections.get(slot));
                return watch.on_reserve = holders.filter(|it| it.streams.draws_on_reserve).count();
            };
            watch.found.extend(self.connections.get(slot).filter(|it| it.held() >= SHARER_MIN).map(|_| slot));
        }
    }

    /// A buffer that several connections share is counted once, so each connection's share of the budget is larger.
    fn senders_share(&self, holders: usize) -> NonZeroU16 {
        let elsewhere = self.endpoint.held().saturating_sub(self.held_here());
        let share = self.share(Mark::EvictStopped).max(self.level(Mark::EvictStopped).saturating_sub(elsewhere));
        let each = share / holders.max(1) as u64 * (self.cx.usage().held.get() / self.held_here().max(1)).max(1);
        in_kib(each)
    }

    /// Charges can cut the senders' shares to the floor, which on a long path is less than a group says. Members that would
    /// be reset for that share what is left of the budget. It shrinks as they take it, so they never have more than half.
    fn reserve_share(&self, holders: usize) -> NonZeroU16 {
        let left = self.level(Mark::EvictAnyone).saturating_sub(self.endpoint.held());
        in_kib(left / self.endpoint.partitions() as u64 / holders.max(1) as u64)
    }

    fn review(&mut self, watch: &mut Watch) {
        let drops = self.connections.dropped;
        let is_dropping = std::mem::replace(&mut watch.drops, drops) != drops;
        let slots: BTreeSet<_> = watch.slow_peers.slots().chain(watch.holders.iter().copied()).collect();
        let connections = slots.iter().filter_map(|&slot| self.connections.get(slot));
        watch.slow_peers.review(connections.map(|it| (it, self.connections.inspect(it.key))), is_dropping, self.cx.now);
        if is_dropping {
            watch.dropped_at = self.cx.now;
        }
        let now = self.cx.now;
        let is_calm = |it: &Connection| now - watch.dropped_at >= patience(it) && !is_held_back(it, now);
        let stopped = |connection: &Connection, why| watch.slow_peers.has_stopped(connection, why).then_some(why);
        let since_stall = self.cx.now - self.cx.resumed_at;
        self.evict_above(Mark::EvictStopped, &watch.holders, |connection| {
            let for_ms = (patience(connection) / MILLISECOND) as u32;
            // A stream's age says nothing while what would end its wait lies here, or was lost in a stall.
            let has_aged = since_stall >= patience(connection) && watch.slow_peers.was_heard(connection);
            [
                has_aged.then_some(Held::WithoutCredit { for_ms }),
                (has_aged && is_calm(connection)).then_some(Held::BehindOldGap { for_ms }),
                stopped(connection, Held::ForReader),
                stopped(connection, Held::BehindGaps),
            ]
        });
    }

    /// What has long been unread goes before anything that is in use.
    fn evict_long_unread(&mut self, watch: &Watch) {
        let (endpoint, why) = (self.endpoint.clone(), Held::Unread);
        let now = self.cx.now;
        let waits_for_us = |it: &Connection| {
            let (_, received) = it.streams.held_for_us(watch.lateness.affects(it, now));
            it.streams.held_for(why, 0) <= received + FLOOR
        };
        // What a relay has left unread for want of room waits for us too.
        let has_stopped = |it: &Connection| {
            watch.slow_peers.has_stopped(it, why) && !waits_for_us(it) && !endpoint.is_held_by_group(it.key)
        };
        self.evict_above(Mark::EvictAnyone, &watch.holders, |it| [has_stopped(it).then_some(why)]);
    }

    /// If the endpoint is past `mark`, ends the largest streams of those `holders` that are above the floor for one of
    /// their `reasons`.
    fn evict_above<const N: usize>(
        &mut self,
        mark: Mark,
        holders: &[u32],
        reasons: impl Fn(&Connection) -> [Option<Held>; N],
    ) {
        let ((blamed, excess), share) = (self.blamed_over(mark), self.share(mark));
        // Only a partition that holds more than its share gives any up, and enough to last a while.
        if excess == 0 || blamed <= share {
            return;
        }
        let target = blamed.saturating_sub(excess).max(share) / 16 * 15 + (self.held_here() - blamed);
        let now_ms = (self.cx.now.0 / MILLISECOND) as u32;
        let holding = |partition: &Self, slot| {
            let connection = partition.connections.get(slot)?;
            let held = reasons(connection)
                .into_iter()
                .flatten()
                .map(|why| (connection.streams.held_for(why, now_ms), slot, why));
            held.max().filter(|&(bytes, ..)| bytes > FLOOR)
        };
        let mut largest: BinaryHeap<_> = holders.iter().filter_map(|&slot| holding(self, slot)).collect();
        while let Some((before, slot, why)) = largest.pop().filter(|_| self.held_here() > target) {
            self.connections.with(&mut self.cx, slot, |connection, cx| {
                connection.evict(cx, why);
                connection.tell_end(cx);
            });
            largest.extend(holding(self, slot).filter(|&(left, ..)| left < before));
        }
    }
}
