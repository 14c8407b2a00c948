//! A worker's turn at the stripes. It follows the round's reading, and comes before the links and the phones send. So what a
//! round has read leaves in that round, with one packet for each link.

use super::stripe::{Figures, TICK};
use super::{STRIPES, Shards, Stripe};
use crate::cluster::Cluster;
use crate::connection::Context;
use crate::endpoint::lock;
use crate::{Instant, MILLISECOND, Metric, Micros, SECOND};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// A gateway whose work waits so long, or has within the last second, says that it is slow. It is then no witness against a
/// sibling. While many are slow the planner moves no copy, so a gateway that is only busy must not say so.
const SLOW: Micros = 100 * MILLISECOND;

impl Shards {
    pub(super) fn take_turn(&self, cx: &Context, clock: &mut dyn FnMut() -> Instant, queue_delay: Micros) {
        let has_stalled = cx.was_late.end - cx.was_late.start > SLOW && cx.now - cx.was_late.end < SECOND;
        let (is_slow, mut ticked) = (has_stalled || queue_delay > SLOW, 0);
        // It leaves the rest marked for workers that come meanwhile. Each turn begins elsewhere, or the first stripes
        // would take all the room that a full link makes.
        let first = cx.partition + (cx.now.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        for index in (0..STRIPES).map(|step| (first % STRIPES + step) % STRIPES) {
            let (slot, bit) = (&self.0.slots[index], 1 << index);
            let is_marked = self.0.marked.load(SeqCst) & bit != 0 && self.0.marked.fetch_and(!bit, SeqCst) & bit != 0;
            let is_own = index % cx.partitions == cx.partition;
            if is_marked || is_own && slot.deadline.load(Relaxed) <= cx.now.0 {
                let has_ticked = self.with(index, |stripe| {
                    // Read under the lock, since no command may be later than the time by which its lease is judged.
                    let now = if cx.endpoint().cluster().is_some() { clock() } else { cx.now };
                    // Another worker may have read its clock later, and come first.
                    stripe.now = stripe.now.max(cx.now).max(now);
                    self.serve(cx, index, stripe, is_own, is_slow)
                });
                ticked |= if has_ticked == Some(true) { bit } else { 0 };
            }
        }
        if ticked == 0 {
            return;
        }
        self.publish_figures(cx);
        self.measure_links(cx.endpoint());
        if let Some(cluster) = cx.endpoint().cluster().filter(|_| ticked & 1 != 0) {
            self.tend_links(cluster, cx.now);
            self.tend_exit(cx.endpoint(), cluster, cx.now);
        }
    }

    /// Returns whether it has had a tick.
    fn serve(&self, cx: &Context, index: usize, stripe: &mut Stripe, is_own: bool, is_slow: bool) -> bool {
        let (now, cluster) = (stripe.now, cx.endpoint().cluster());
        // Asked first, so that the inbox has the plan that it speaks of.
        let current_at = cluster.and_then(Cluster::plan_current_at);
        let has_news = self.read_inbox(index, stripe, now);
        current_at.into_iter().for_each(|at| stripe.node.note_current(at.0));
        let is_tick = is_own && stripe.next_tick <= now;
        if is_tick {
            stripe.tick(cluster, self.0.links.slack(), self.is_new_minority());
            if self.is_cut_off() {
                stripe.send_players_away();
            }
        }
        stripe.flush(now);
        if is_tick {
            stripe.count_memory(cx.endpoint(), &self.0.memory);
        }
        if let Some(cluster) = cluster {
            self.send(cluster, index, stripe);
            // A shard with one copy left commits nothing until its recruit is reported.
            stripe.is_awaited |= has_news;
            if is_tick || stripe.is_awaited {
                // An idle stripe has no later tick in which to take that back.
                let is_slow = is_slow && !stripe.is_idle();
                self.report(cluster, index, stripe, is_tick.then_some(is_slow));
            }
        }
        if is_tick || stripe.next_tick == Instant::NEVER {
            // The first stripe's ticks also serve the links and the exit.
            let rests = is_tick && stripe.is_idle() && !(index == 0 && self.needs_tending(cluster));
            // All tick together, so what they send shares packets.
            stripe.next_tick = if rests { Instant::NEVER } else { Instant((now.0 / TICK + 1) * TICK) };
        }
        let due = stripe.node.deadline().map_or(Instant::NEVER, Instant);
        if due <= now {
            self.mark(index);
        }
        let deadline = if due <= now { stripe.next_tick } else { stripe.next_tick.min(due) };
        if deadline.0 < self.0.slots[index].deadline.swap(deadline.0, Relaxed) && !is_own {
            self.wake_owner(index);
        }
        is_tick
    }

    fn needs_tending(&self, cluster: Option<&Cluster>) -> bool {
        cluster.is_some() && (self.0.has_players.load(Relaxed) || self.0.exit.is_leaving())
    }

    /// Only a tick says whether it `is_slow`.
    fn report(&self, cluster: &Cluster, index: usize, stripe: &mut Stripe, is_slow: Option<bool>) {
        let mut report = stripe.node.report(stripe.now.0);
        let mut reports = lock(&self.0.reports);
        report.is_slow = is_slow.unwrap_or(reports[index].is_slow);
        report.is_finished = index == 0 && self.0.exit.is_finished();
        if is_slow.is_some() {
            let rows = (index as u16..stripe.rooms.shard_count).step_by(STRIPES).map(|shard| stripe.node.row(shard));
            let mut led = rows.filter(|row| row.leader() == Some(cluster.id()));
            stripe.rooms.figures.shards_led = led.clone().count() as u64;
            stripe.is_awaited = led.any(|row| row.recruit.is_some() || row.is_sealed);
        }
        if std::mem::replace(&mut reports[index], report) != reports[index] {
            let mut all = reports[0].clone();
            reports[1..].iter().for_each(|report| all.merge(report));
            cluster.report(all);
        }
    }

    /// Each partition's metrics have those of its own stripes.
    fn publish_figures(&self, cx: &Context) {
        let own = (cx.partition..STRIPES).step_by(cx.partitions);
        let all = Vec::from_iter(own.filter_map(|index| self.with(index, |stripe| stripe.rooms.figures)));
        let set = |metric, figure: fn(&Figures) -> u64| cx.metrics.set(metric, all.iter().map(figure).sum());
        set(Metric::ClusterGroups, |it| it.rooms);
        set(Metric::ClusterLogs, |it| it.shards_led);
        set(Metric::ClusterUnconfirmedBytes, |it| it.unconfirmed);
        set(Metric::ClusterMessagesOrdered, |it| it.messages);
        set(Metric::ClusterMessagesLost, |it| it.messages_lost);
        set(Metric::ClusterMembersLost, |it| it.members_lost);
    }
}
