//! One partition's work for the whole gateway: it sends and answers beats, and publishes who is in.

use super::beat::{Answer, Beat, Message, Summary, Verdict};
use super::judge::Judge;
use super::lease::Lease;
use super::probe::Probe;
use super::standing::Standing;
use super::{Cluster, HOLD, LEASE, Peer, View, lock};
use crate::connection::Context;
use crate::driver::{Clock, canonical};
use crate::keys::Lane;
use crate::{Ecn, Instant, Metric, Micros, Outbox, SECOND};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

/// How often a gateway says whom it waits for.
const REMIND_EVERY: Micros = 5 * SECOND;

pub(super) struct Clerk {
    cluster: Cluster,
    standing: Standing,
    /// `None` before the first step, which in a take-over follows the commit.
    judge: Option<Judge>,
    enrolled: Vec<Peer>,
    view: Option<Arc<View>>,
    /// Until when a beat from a gateway with other judges, or another address, is remembered.
    lists_differ_until: Instant,
    /// When the last regular beats left.
    beat_at: Instant,
    next_reminder: Instant,
    deadline: Instant,
}

impl Clerk {
    pub fn new(cluster: Cluster) -> Self {
        Self {
            standing: Standing::new(cluster.0.gateway, cluster.0.incarnation),
            cluster,
            judge: None,
            enrolled: Vec::new(),
            view: None,
            lists_differ_until: Instant::default(),
            beat_at: Instant::default(),
            next_reminder: Instant::NEVER,
            deadline: Instant::default(),
        }
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Ends its term for good, and tells the judges with the next step.
    pub fn retire(&mut self) {
        self.standing.retire();
        self.deadline = Instant::default();
    }

    pub fn step(&mut self, cx: &Context, clock: &mut dyn Clock, out: &mut Outbox) {
        let messages = std::mem::take(&mut *lock(&self.cluster.0.inbox));
        let is_new_list = !Arc::ptr_eq(self.standing.list(), &cx.siblings);
        if messages.is_empty() && cx.now < self.deadline && !is_new_list {
            return;
        }
        // Read after the messages have arrived, since this thread may have been paused in between.
        let now = clock.now();
        self.standing.review(now);
        if is_new_list {
            self.cluster.note_last_list(self.view.as_deref(), |it| self.standing.list().contains_key(&it));
            self.standing.set_list(now, cx.siblings.clone());
            self.next_reminder = now + REMIND_EVERY;
        }
        let has_newest_list = |_: &mut _| Arc::ptr_eq(&cx.siblings, &cx.endpoint().settings().siblings);
        if lock(&self.cluster.0.vouched).take_if(has_newest_list).is_some_and(|list| list == cx.siblings) {
            self.standing.take_word();
        }
        self.own_judge(now);
        for (message, lane) in messages {
            match Message::decode(&message) {
                Some(Message::Beat(beat)) => self.judge(cx, now, &beat, lane, out),
                Some(Message::Answer(answer)) => self.standing.on_answer(now, answer),
                None => Probe::decode(&message).into_iter().for_each(|it| self.cluster.on_probe(cx, now, it, out)),
            }
        }
        self.standing.take_census(now);
        let summary = self.standing.summary(now);
        for (to, answer) in self.own_judge(now).take_news(now, summary) {
            if to.peer.gateway == self.cluster.0.gateway {
                self.standing.on_answer(now, answer);
            } else {
                send(cx, to.peer.gateway, to.address, Lane::Short, &Message::Answer(answer).encode(), out);
            }
        }
        self.publish(cx, now);
        let is_beat = self.standing.is_beat_due(now);
        if is_beat {
            self.beat_at = now;
            for (gateway, address, call) in self.standing.calls(now) {
                send(cx, gateway, address, Lane::Short, &Message::Beat(call).encode(), out);
            }
        }
        let is_stuck = lock(&self.cluster.0.links).detours.is_stuck();
        let mut has_judged_itself = false;
        for (judge, address, lane, beat) in self.standing.take_beats(now, is_stuck, || clock.unix_us()) {
            if judge == self.cluster.0.gateway {
                let answer = self.answer(now, &beat);
                self.standing.on_answer(now, answer);
                has_judged_itself = true;
            } else {
                send(cx, judge, address, lane, &encode(beat.is_padded, Message::Beat(beat)), out);
            }
        }
        if has_judged_itself {
            self.publish(cx, now);
        }
        if is_beat {
            self.report_waits(cx, now);
        }
        let is_answered = self.standing.lease().is_some_and(|(_, until)| until >= self.beat_at + LEASE);
        self.cluster.pace_dials(self.standing.list().len(), is_beat, is_answered);
        let is_in = |gateway| self.view.as_ref().is_some_and(|view| view.has(gateway));
        for probe in self.cluster.take_probes(now, is_in, is_beat, || self.standing.heard_judges()) {
            self.cluster.send_probe(cx, probe, out);
        }
        let next_probes = lock(&self.cluster.0.links).detours.deadline();
        self.deadline = self.standing.deadline(now).min(self.own_judge(now).deadline()).min(next_probes);
    }

    fn report_waits(&mut self, cx: &Context, now: Instant) {
        let waits = self.standing.waits(now);
        let awaited = BTreeSet::from_iter(waits.iter().flat_map(|wait| &wait.gateways));
        cx.metrics.set(Metric::ClusterAwaited, awaited.len() as u64);
        cx.metrics.set(Metric::ClusterAwaitedLowest, awaited.first().map_or(0, |&&gateway| gateway.into()));
        if now >= self.next_reminder && !waits.is_empty() {
            waits.iter().for_each(|wait| wait.log());
            self.next_reminder = now + REMIND_EVERY;
        }
    }

    fn own_judge(&mut self, now: Instant) -> &mut Judge {
        self.judge.get_or_insert_with(|| Judge::new(now, self.cluster.0.gateway, self.cluster.0.incarnation))
    }

    fn answer(&mut self, now: Instant, beat: &Beat) -> Answer {
        if self.own_judge(now).is_fresh(now, beat) {
            self.standing.on_beat(now, beat);
        }
        let summary = Summary { seats: self.standing.seats_for(beat), ..self.standing.summary(now) };
        self.own_judge(now).answer(now, beat, summary)
    }

    fn judge(&mut self, cx: &Context, now: Instant, beat: &Beat, lane: Lane, out: &mut Outbox) {
        let answer = self.answer(now, beat);
        let do_differ = beat.summary.judges != answer.summary.judges || self.standing.lists_elsewhere(beat.entry);
        if do_differ && answer.verdict != Verdict::Stale {
            self.lists_differ_until = now + HOLD;
        }
        send(
            cx,
            beat.entry.peer.gateway,
            beat.entry.address,
            lane,
            &encode(beat.is_padded, Message::Answer(answer)),
            out,
        );
    }

    fn publish(&mut self, cx: &Context, now: Instant) {
        self.standing.review(now);
        let has_news = self.standing.take_news(now);
        if has_news {
            let enrolled = self.standing.enrolled();
            self.enrolled = enrolled.keys().copied().collect();
            self.cluster.follow_rolls(enrolled);
        }
        let (lease, last) = (self.standing.lease(), self.view.take());
        let view = |own, sightings| {
            let (members, holders) = (self.enrolled.clone(), self.enrolled.clone());
            Arc::new(View { own, members, holders, lease: Lease::ENDLESS, sightings })
        };
        self.view = lease.map(|(own, _)| match &last {
            Some(last) if last.own == own && (!has_news || last.members == self.enrolled) => last.clone(),
            Some(last) if last.own == own => view(own, last.sightings.clone()),
            _ => view(own, self.standing.sightings()),
        });
        *lock(&self.cluster.0.view) = self.view.clone().zip(lease.map(|(_, until)| until));
        let (judges, leases) = self.standing.judges(now);
        cx.metrics.set(Metric::ClusterJudges, judges as u64);
        cx.metrics.set(Metric::ClusterLeases, leases as u64);
        cx.metrics.set(Metric::ClusterListsDiffer, (now < self.lists_differ_until).into());
        cx.metrics.set(Metric::ClusterListPending, self.standing.is_list_pending().into());
        cx.metrics.set(Metric::ClusterDetours, lock(&self.cluster.0.links).detours.len() as u64);
        cx.metrics.set(Metric::ClusterLinks, self.cluster.links_up() as u64);
        if last.as_ref().map(Arc::as_ptr) != self.view.as_ref().map(Arc::as_ptr) {
            self.cluster.announce(cx, last.as_deref(), self.view.as_deref());
        }
    }
}

impl Drop for Clerk {
    fn drop(&mut self) {
        *lock(&self.cluster.0.view) = None;
    }
}

fn encode(is_padded: bool, message: Message) -> Vec<u8> {
    if is_padded { message.encode_padded() } else { message.encode() }
}

fn send(cx: &Context, gateway: u16, address: SocketAddr, lane: Lane, message: &[u8], out: &mut Outbox) {
    out.push(canonical(address).into(), Ecn::NotEct, &cx.keys.seal_beat(gateway, lane, message));
    cx.metrics.count(Metric::ClusterBeatsSent);
}
