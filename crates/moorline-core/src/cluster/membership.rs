//! Follows [`Control`]: the plan gives the view, the siblings' addresses and the lease.
//!
//! A gateway is in from the first plan that lists it until it shuts down. Nothing here ends for want of a majority.

use super::lease::Leases;
use super::link::Request;
use super::moves::name_lifetime;
use super::probe::Probe;
use super::{Cluster, Control, ControlEvent, Event, Expulsion, View, lock};
use crate::connection::Context;
use crate::driver::Clock;
use crate::endpoint::Mail;
use crate::{Endpoint, Instant, MILLISECOND, Metric, Micros, Outbox, SECOND};
use moorline_log::{Member, Plan, Report, State};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Wake, Waker};

/// For the dials' pace, the probes, and a renewal that has had no answer.
const TICK: Micros = 300 * MILLISECOND;
/// A gateway whose lease has grown short takes connections again this soon after its return.
const RENEW_EVERY: Micros = 2 * TICK;
/// How often the log says that a gateway of the earlier cluster is calling.
const REMIND_EVERY: Micros = 5 * SECOND;

/// What any thread may use of a gateway's [`Control`].
pub(super) struct Controlled {
    /// With the last report.
    control: Mutex<(Box<dyn Control>, Report)>,
    /// When the last renewal that was answered had been asked for, or 0.
    current_at: AtomicU64,
    plan: Mutex<Option<Arc<Plan>>>,
    /// Somebody waits for a view that is no older than this.
    wanted: Mutex<Instant>,
    expulsion: OnceLock<Expulsion>,
    /// The partitions that have yet to see the shutdown.
    serving: AtomicUsize,
    bell: Arc<Bell>,
    /// Held while a link is taken and announced, so that users hear of it before the one that replaces it.
    pub announcing: Mutex<()>,
}

/// Wakes the partition that has the [`Membership`].
struct Bell {
    link_endpoint: Endpoint,
    partition: usize,
    has_rung: AtomicBool,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Release);
        _ = self.link_endpoint.directory().send(self.partition, Mail::Reconfigured);
    }
}

impl Controlled {
    pub fn new(control: Box<dyn Control>, link_endpoint: &Endpoint, partition: usize) -> Self {
        Self {
            control: Mutex::new((control, Report::default())),
            current_at: AtomicU64::new(0),
            plan: Mutex::default(),
            wanted: Mutex::default(),
            expulsion: OnceLock::new(),
            announcing: Mutex::default(),
            serving: link_endpoint.partitions().into(),
            bell: Arc::new(Bell { link_endpoint: link_endpoint.clone(), partition, has_rung: true.into() }),
        }
    }

    fn change_report(&self, change: impl FnOnce(&mut Report)) {
        let (control, report) = &mut *lock(&self.control);
        change(report);
        control.report(report.clone());
    }

    /// The others take a process that has left for ended, so only the last partition says so.
    pub fn retire_partition(&self) {
        if self.serving.fetch_sub(1, AcqRel) == 1 {
            lock(&self.control).0.leave();
        }
    }
}

impl Cluster {
    /// The latest plan that lists this process. `None` until it is admitted.
    pub fn plan(&self) -> Option<Arc<Plan>> {
        lock(&self.0.controlled.plan).clone()
    }

    /// Replaces what this gateway tells the planner. It cannot take back that the gateway is leaving.
    pub fn report(&self, report: Report) {
        let replace = |last: &mut Report| *last = Report { is_leaving: last.is_leaving || report.is_leaving, ..report };
        self.0.controlled.change_report(replace);
    }

    /// Why the cluster has shut this gateway down, if it has.
    pub fn expulsion(&self) -> Option<Expulsion> {
        self.0.controlled.expulsion.get().copied()
    }

    pub(crate) fn expel(&self, endpoint: &crate::Endpoint, reason: Expulsion) {
        if self.0.controlled.expulsion.set(reason).is_ok() {
            tracing::error!(gateway = self.gateway(), "shutting down: {reason}");
        }
        endpoint.shut_down();
    }

    /// Has the planner move this gateway's copies to the others, and give it none from now on. Its members go on.
    pub fn hand_over_logs(&self) {
        self.0.controlled.change_report(|report| report.is_leaving = true);
        self.0.shards.begin_leaving();
    }

    pub(crate) fn hears_most_voters(&self) -> bool {
        lock(&self.0.controlled.control).0.hears_most_voters()
    }

    /// Whether a plan has given that gateway's address.
    pub(crate) fn has_planned(&self, gateway: u16) -> bool {
        lock(&self.0.links).address_of(gateway).is_some()
    }

    /// Until it is admitted, another live process may have this one's number.
    pub(crate) fn awaits_admission(&self) -> bool {
        lock(&self.0.controlled.plan).is_none()
    }

    /// Whether a gateway that has this one's number could reset its phones.
    pub(crate) fn is_number_in_doubt(&self) -> bool {
        // Every Initial asks, so a gateway that is in takes no lock.
        self.plan_current_at().is_none()
            && self.awaits_admission()
            && !lock(&self.0.controlled.control).0.is_plain_restart()
    }

    pub(super) fn wake_membership(&self) {
        self.0.controlled.bell.wake_by_ref();
    }

    /// A time at which no plan was later than the last that listeners were told of.
    pub(crate) fn plan_current_at(&self) -> Option<Instant> {
        Some(Instant(self.0.controlled.current_at.load(Acquire))).filter(|at| at.0 > 0)
    }

    /// Has the lease renewed until the view is no older than `since`.
    pub(crate) fn want_view_since(&self, since: Instant) {
        let controlled = &self.0.controlled;
        let mut wanted = lock(&controlled.wanted);
        if *wanted < since {
            *wanted = since;
            controlled.bell.wake_by_ref();
        }
    }
}

/// One partition's work for the whole gateway.
pub(super) struct Membership {
    cluster: Cluster,
    waker: Waker,
    /// The latest, which may be from before this process was admitted.
    plan: Option<Arc<Plan>>,
    leases: Leases,
    /// When it last asked for a renewal.
    asked: Instant,
    /// Siblings that are dialled unasked. One that is heard again may still be sending on a link that this end has given
    /// up. And at a start, each tells where this number's connections have gone.
    sought: BTreeSet<u16>,
    is_retired: bool,
    next_tick: Instant,
    next_reminder: Instant,
    deadline: Instant,
}

impl Membership {
    pub fn new(cluster: Cluster) -> Self {
        Self {
            waker: cluster.0.controlled.bell.clone().into(),
            cluster,
            plan: None,
            leases: Leases::default(),
            asked: Instant::default(),
            sought: BTreeSet::new(),
            is_retired: false,
            next_tick: Instant::default(),
            next_reminder: Instant::default(),
            deadline: Instant::default(),
        }
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn retire(&mut self, cx: &Context) {
        (self.is_retired, self.deadline) = (true, Instant::NEVER);
        self.publish(cx, None);
    }

    pub fn step(&mut self, cx: &Context, clock: &mut dyn Clock, out: &mut Outbox) {
        let controlled = &self.cluster.0.controlled;
        let messages = std::mem::take(&mut *lock(&self.cluster.0.inbox));
        let has_rung = controlled.bell.has_rung.swap(false, AcqRel);
        if self.is_retired || messages.is_empty() && !has_rung && cx.now < self.deadline {
            return;
        }
        let events = Vec::from_iter(std::iter::from_fn(|| lock(&controlled.control).0.poll(&self.waker)));
        // Read after the events have come, since this thread may have been paused in between.
        let now = clock.now();
        self.follow(cx, events, now);
        for message in messages {
            match Probe::decode(&message) {
                Some(probe) => self.cluster.on_probe(cx, now, probe, out),
                None => self.refuse_earlier_cluster(now),
            }
        }
        let is_tick = self.next_tick <= now;
        if is_tick {
            self.next_tick = now + TICK;
        }
        self.renew(now);
        self.tend_links(cx, now, is_tick, out);
    }

    fn follow(&mut self, cx: &Context, events: Vec<ControlEvent>, now: Instant) {
        let (id, last) = (self.cluster.id(), self.plan.clone());
        let (was_leased_until, mut is_renewed) = (self.leases.until(id), false);
        for event in events {
            match event {
                ControlEvent::Plan(plan) if plan.member(id).is_none() && self.own().is_some() => {
                    let is_replaced = plan.members.contains_key(&id.number);
                    return self.expel(cx, if is_replaced { Expulsion::Replaced } else { Expulsion::Removed });
                }
                ControlEvent::Plan(plan) => self.plan = Some(plan),
                ControlEvent::Renewed(asked) => {
                    let Some(plan) = self.plan.as_ref().filter(|plan| plan.member(id).is_some()) else { continue };
                    self.leases.renew(plan, asked, name_lifetime(cx.transport.idle_timeout));
                    is_renewed = true;
                }
                ControlEvent::Expelled(reason) => return self.expel(cx, reason),
            }
        }
        let Some(plan) = self.plan.clone() else { return };
        let is_new = last.as_ref().is_none_or(|last| !Arc::ptr_eq(last, &plan));
        if is_new {
            self.take_addresses(last.as_deref(), &plan);
        }
        // With no majority to admit it, it must still forward the others' packets, but it is not in.
        if self.own().is_none() {
            return;
        }
        if is_new {
            *lock(&self.cluster.0.controlled.plan) = Some(plan.clone());
        }
        if was_leased_until <= now && was_leased_until < self.leases.until(id) {
            // An inquiry may have passed this process over, so no record from before may be adopted.
            self.cluster.moves().into_iter().for_each(|moves| moves.ledger().change_pass());
        }
        if is_new || is_renewed {
            self.publish(cx, Some(View::new(&plan, id, self.leases.clone())));
        }
        if is_new {
            self.cluster.tell(&Event::Plan);
        }
        self.cluster.0.controlled.current_at.store(self.leases.asked.0, Release);
    }

    fn own(&self) -> Option<Member> {
        self.plan.as_ref()?.member(self.cluster.id()).copied()
    }

    fn expel(&mut self, cx: &Context, reason: Expulsion) {
        self.cluster.expel(cx.endpoint(), reason);
    }

    fn take_addresses(&mut self, last: Option<&Plan>, plan: &Plan) {
        let was = |member: &Member| last.and_then(|last| last.member(member.id)).map(|it| it.state);
        let fresh = plan.members.values().filter(|it| it.state == State::Up && was(it) != Some(State::Up));
        let fresh = Vec::from_iter(fresh.filter(|it| it.id.number != self.cluster.gateway()));
        let is_sought = |member: &Member| was(member).is_some() || last.is_none() && self.cluster.moves().is_some();
        self.sought.extend(fresh.iter().filter(|it| is_sought(it)).map(|it| it.id.number));
        self.cluster.follow_plan(plan);
        fresh.iter().for_each(|it| self.cluster.hasten_dial(it.id.number));
        // If a link is idle, nothing else would show that its other end has gone or has given it up.
        let changed = plan.members.values().filter(|it| was(it).is_some_and(|state| state != it.state));
        changed.filter_map(|it| lock(&self.cluster.0.links).to(it.id).cloned()).for_each(|it| it.ask(Request::Probe));
    }

    fn publish(&self, cx: &Context, view: Option<View>) {
        let (view, last) = (view.map(Arc::new), self.cluster.view());
        lock(&self.cluster.0.view).clone_from(&view);
        cx.metrics.set(Metric::ClusterMembers, view.as_ref().map_or(0, |view| view.members().len() as u64));
        match (last, view) {
            (None, Some(view)) => tracing::info!(members = view.members().len(), "this gateway is in the cluster"),
            (Some(last), Some(view)) => {
                let gone = last.gateways().filter(|&gateway| !view.has(gateway));
                gone.for_each(|gateway| tracing::info!(gateway, "a gateway is out of the cluster"));
            }
            (_, None) => {}
        }
    }

    fn renew(&mut self, now: Instant) {
        let controlled = &self.cluster.0.controlled;
        let wanted = *lock(&controlled.wanted);
        let (asked, until) = (self.leases.asked, self.leases.until(self.cluster.id()));
        let is_due = asked < wanted || asked + RENEW_EVERY <= now || until <= now;
        if self.own().is_some() && is_due && (self.asked < wanted.min(now) || self.asked + TICK <= now) {
            self.asked = now;
            lock(&controlled.control).0.renew(now);
        }
    }

    fn tend_links(&mut self, cx: &Context, now: Instant, is_tick: bool, out: &mut Outbox) {
        let state_of = |gateway| Some(self.plan.as_ref()?.members.get(&gateway)?.state);
        self.cluster.pace_dials(is_tick);
        self.sought.retain(|&gateway| state_of(gateway) == Some(State::Up) && self.cluster.link(gateway).is_err());
        // One that is silent may be cut off only from the voters.
        let may_answer = |gateway| state_of(gateway).is_some_and(|state| state != State::Lapsed);
        let relays = || {
            let members = self.plan.iter().flat_map(|plan| &plan.members);
            BTreeMap::from_iter(members.filter(|&(&it, _)| may_answer(it)).map(|(&number, it)| (number, it.address)))
        };
        for probe in self.cluster.take_probes(now, may_answer, is_tick, relays) {
            self.cluster.send_probe(cx, probe, out);
        }
        cx.metrics.set(Metric::ClusterLinks, self.cluster.links_up() as u64);
        let links = lock(&self.cluster.0.links);
        cx.metrics.set(Metric::ClusterDetours, links.detours.len() as u64);
        self.deadline = self.next_tick.min(links.detours.deadline());
    }

    fn refuse_earlier_cluster(&mut self, now: Instant) {
        if self.next_reminder <= now {
            self.next_reminder = now + REMIND_EVERY;
            tracing::error!(
                "a gateway of a cluster that has a list is calling this one, and the two kinds cannot mix; take this \
                 address off that list, give this cluster its own address and numbers, and then drain the other"
            );
        }
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        *lock(&self.cluster.0.view) = None;
    }
}
