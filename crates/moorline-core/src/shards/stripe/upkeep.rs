//! What a stripe does as time passes: it notices shards that have stalled, frees idle seats and counts its memory.

use super::{Rooms, Stripe};
use crate::cluster::Cluster;
use crate::endpoint::Operation;
use crate::shards::STRIPES;
use crate::shards::links::ping;
use crate::shards::rooms::Loss;
use crate::shards::seat::{Handle, Seat, Turn};
use crate::{Endpoint, Instant, MILLISECOND, Member, Micros, SECOND};
use moorline_log::ledger::{Command, HistoryLimits};
use moorline_log::{Budget, Id, Memory, RoomId};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub(crate) const TICK: Micros = 100 * MILLISECOND;
/// The token of a `Mark` that only shows that a shard's feed works.
pub(super) const PROBE: u64 = u64::MAX;
/// Silence does not show that a room is quiet: its leader may have been replaced unseen. So a shard with seats here is probed
/// after so many ticks with no item.
const PROBE_TICKS: u32 = 20;
/// Its members get code 3 after so many if it is stranded, or a copy has no link and no repair is in prospect. That leaves a
/// second of the 7 that are promised.
const STALL_TICKS: u32 = 60;
/// A link that an overload has ended is dialled again within so many.
const UNLINKED_TICKS: u32 = 10;
/// Otherwise it is probably only slow, and an overload must reset nobody.
const SLOW_TICKS: u32 = 600;
/// A link that carries nothing is not found dead, so a quiet shard's copies are pinged this often.
const PING_TICKS: u32 = 5;

/// After a pause this long, its rooms' positions may be near the end of their histories, until a probe has come back.
const LONG_PAUSE: Micros = 5 * SECOND;

/// For the metrics.
#[derive(Clone, Copy, Default)]
pub(crate) struct Figures {
    pub rooms: u64,
    pub shards_led: u64,
    pub unconfirmed: u64,
    pub messages: u64,
    pub messages_lost: u64,
    pub members_lost: u64,
}

/// What the gateway's nodes hold together.
#[derive(Default)]
pub(crate) struct Tally {
    all: AtomicUsize,
    owed: AtomicUsize,
}

impl Tally {
    /// Changes one node's part, and returns the others'.
    fn replace(&self, last: Memory, new: Memory) -> Memory {
        let replace = |sum: &AtomicUsize, last, new: usize| sum.fetch_add(new.wrapping_sub(last), Relaxed) - last;
        Memory { all: replace(&self.all, last.all, new.all), owed: replace(&self.owed, last.owed, new.owed) }
    }
}

impl Stripe {
    /// `slack` is how much longer than usual an answer may take, since the links are slow.
    pub fn tick(&mut self, cluster: Option<&Cluster>, slack: Micros, is_new_minority: bool) {
        cluster.into_iter().for_each(|cluster| self.watch_shards(cluster, (slack / TICK) as u32, is_new_minority));
        // A member that moves has been behind by one way round, and then needs two more.
        let limits = self.limits.at(self.now);
        let time_min = limits.time_min.saturating_add(4 * slack / MILLISECOND);
        self.node.set_settings(HistoryLimits { time_min, ..limits });
        self.rooms.oldest_wait(self.now);
        if let Some((cause, members)) = self.rooms.unreported.take() {
            tracing::warn!(members, "members of rooms were reset: {cause}");
        }
        self.rooms.review_lines();
        for index in std::mem::take(&mut self.rooms.postponed) {
            let (seat, room) = self.rooms.seat_and_room(index);
            seat.tell(&room.group, Operation::ResumeReading);
        }
        self.rooms.free_idle_seats();
    }

    /// After each tick's flush, in which the node weighs itself.
    pub fn count_memory(&mut self, endpoint: &Endpoint, tally: &Tally) {
        let held = self.node.memory();
        let others = tally.replace(std::mem::replace(&mut self.held, held), held);
        self.rooms.charge.resize(held.all + self.rooms.backlog_cost);
        // Old history yields before the endpoint comes under pressure, which is at half. But a member is reset for what it needs,
        // so that may take half of what all else leaves.
        let budget = endpoint.config().memory_budget as usize;
        let rest = (endpoint.held() as usize).saturating_sub(others.all + held.all);
        let sixteenth = budget / 16;
        let old = (7 * sixteenth).saturating_sub(rest).clamp(sixteenth, 6 * sixteenth);
        let unowed = (others.all + held.all).saturating_sub(others.owed + held.owed);
        let [recent, owed] = [rest, rest + unowed].map(|taken| (budget.saturating_sub(taken) / 2).max(old));
        // A busy node may have what the others leave.
        let share = |of: usize, others: usize| of.saturating_sub(others).max(of / STRIPES);
        let (recent, owed) = (share(recent, others.all), share(owed, others.owed));
        self.node.set_budget(Budget { old: share(old, others.all), recent, owed });
        self.rooms.figures.unconfirmed = self.rooms.unconfirmed as u64;
    }

    /// Whether the tick that ends a long pause is still to come.
    pub fn was_paused(&self, now: Instant) -> bool {
        now.0.saturating_sub(self.next_tick.0) > LONG_PAUSE
    }

    /// Whether it needs no tick.
    pub fn is_idle(&self) -> bool {
        self.rooms.seats.is_empty() && self.node.deadline().is_none() && !self.node.has_unsent()
    }

    fn watch_shards(&mut self, cluster: &Cluster, slack: u32, is_new_minority: bool) {
        // A phone may have to try several gateways of a zone that is cut off, so each must answer soon.
        let doubt_after = if is_new_minority { PING_TICKS } else { PROBE_TICKS };
        let (mut doubted, was_paused) = (BTreeSet::new(), self.was_paused(self.now));
        for index in 0..self.rooms.shards.len() {
            let shard = &mut self.rooms.shards[index];
            if shard.rooms.is_empty() {
                continue;
            }
            shard.quiet += 1;
            shard.catching_up = if was_paused { 2 } else { shard.catching_up };
            shard.catching_up = shard.catching_up.saturating_sub((!shard.is_probed).into());
            if (shard.quiet >= PROBE_TICKS || shard.catching_up > 0) && !std::mem::replace(&mut shard.is_probed, true) {
                let room = *shard.rooms.keys().min().expect("it has rooms");
                self.node.submit(room, PROBE, |out| Command::Mark.encode(out));
            }
            if shard.quiet < doubt_after {
                shard.unlinked = 0;
                continue;
            }
            let copies = &self.node.row((index * STRIPES + self.rooms.stripe) as u16).copies;
            let others = || copies.iter().copied().filter(|&copy| copy != cluster.id());
            doubted.extend(others().filter(|_| shard.quiet > doubt_after && shard.quiet % PING_TICKS == 1));
            let is_linked = |copy: Id| self.links.contains_key(&copy);
            let has_copy = others().any(is_linked) || copies.contains(&cluster.id()) && !self.links.is_empty();
            // Any one copy can lead next. But voters that are short of CPU may take many seconds to say which.
            let is_hopeful = !copies.is_empty() && others().all(is_linked) || has_copy && cluster.hears_most_voters();
            shard.unlinked = if is_hopeful { 0 } else { shard.unlinked + 1 };
            let patience = if shard.is_stranded || shard.unlinked >= UNLINKED_TICKS { STALL_TICKS } else { SLOW_TICKS };
            if shard.quiet >= patience + slack {
                shard.quiet = PROBE_TICKS;
                self.rooms.lose_shard(index, Loss::Stalled, |_| true);
            } else if is_new_minority && shard.unlinked > 0 && shard.unlinked.is_multiple_of(UNLINKED_TICKS + slack) {
                // Not at every tick, since each join waits for the log. A game server has nowhere else to go.
                self.rooms.lose_shard(index, Loss::CutOff, |seat| is_player(seat) && seat.stream.is_some());
            }
        }
        doubted.into_iter().for_each(|copy| ping(cluster, copy));
    }

    /// Players keep their messages, so they need not wait for this gateway as raw members do.
    pub fn send_players_away(&mut self) {
        (0..self.rooms.shards.len()).for_each(|shard| self.rooms.lose_shard(shard, Loss::CutOff, is_player));
    }
}

fn is_player(seat: &Seat) -> bool {
    matches!(seat.room, RoomId::Players(_))
}

impl Rooms {
    fn free_idle_seats(&mut self) {
        for index in std::mem::take(&mut self.lingering) {
            let (seat, room) = self.seat_and_room(index);
            if room.own == Some(index) && seat.pending == 0 && seat.waiters.is_none() {
                (room.own, seat.handle) = (None, Handle::Gone);
            } else if seat.turn == Turn::Finished && seat.member().is_none_or(Member::has_ended) {
                seat.forget_feed();
                seat.turn = Turn::None;
            } else {
                self.lingering.push(index);
                continue;
            }
            self.free_if_unused(index);
        }
    }
}
