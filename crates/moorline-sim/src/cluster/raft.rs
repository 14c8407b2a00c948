//! What the Raft group does for the gateways, without Raft: one plan, changed in one order, by the real planner.
//!
//! A voter leads while it reaches most voters. Beats and answers take the site's wires, so they are late, lost and cut
//! off as datagrams are. The real group has its own trials, on real processes.

use super::control::Handle;
use super::{Machine, Site, Wires};
use crate::world::{HostId, MS, SECOND, World};
use moorline_core::cluster::{Control, ControlEvent, Expulsion};
use moorline_core::keys::Keyring;
use moorline_core::{Instant, Micros};
use moorline_log::{Change, Id, Member, Plan, Planner, Report, Sighting, State};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

const BEAT_EVERY: Micros = 100 * MS;
const PLAN_EVERY: Micros = 20 * MS;
const ELECTION: Range<Micros> = 320 * MS..400 * MS;
/// A new leader listens for this long before it plans.
const FIRST_PLAN_AFTER: Micros = 250 * MS;
/// A voter that is farther away than this is of no use to a leader.
const ROUND_TRIP_MAX: Micros = 400 * MS;
/// How long a process waits for its number's holder to fall silent.
const CLAIM_FOR: Micros = 3 * SECOND;
/// About a sync of a disk.
const DELAY_MAX: Micros = 2 * MS;
/// A process that no voter has reached for so long says so, and its beats are then no sign of life.
const DEAF_AFTER: Micros = 4 * BEAT_EVERY;
/// A silent voter is then replaced, if there is another.
const REPLACED_AFTER: Micros = 5 * SECOND;
const VOTERS_MAX: usize = 5;

/// The simulated control plane of a [`Site`](super::Site).
pub struct Raft {
    /// The most by which a commit, and each answer, is delayed beyond the wires.
    pub delay_max: Micros,
    /// While this is set, no voter leads.
    pub is_down: bool,
    /// A process that has the latest plan is renewed at once, whatever has failed. Then only the shards hold its moves up.
    pub renews_at_once: bool,
    plan: Arc<Plan>,
    /// Each machine's latest process.
    processes: BTreeMap<HostId, Process>,
    /// The machine whose disk has each number.
    disks: BTreeMap<u16, HostId>,
    ended: BTreeMap<Id, Expulsion>,
    /// The numbers whose removal an operator repeats until it is taken.
    removals: Vec<u16>,
    voters: BTreeSet<HostId>,
    lead: Option<Lead>,
    next_election: Micros,
    /// By when each arrives, and then in the order of their sending.
    in_flight: BTreeMap<(Micros, u64), Message>,
    sent: u64,
    /// It stands still while a test runs the world without the site.
    now: Micros,
    rng: StdRng,
}

struct Process {
    handle: Handle,
    member: Member,
    started: Micros,
    next_beat: Micros,
    reached_at: Micros,
    version: u64,
    /// As a voter: the plan on its disk.
    stored: Option<Arc<Plan>>,
    /// As a voter: the last beat of each process, and when it came.
    heard: BTreeMap<Id, (Micros, Beat)>,
}

#[derive(Clone)]
struct Beat {
    from: HostId,
    member: Member,
    report: Arc<Report>,
    has_left: bool,
    is_deaf: bool,
}

struct Lead {
    host: HostId,
    process: Id,
    planner: Planner,
    next_plan: Micros,
    /// With when it is committed.
    proposal: Option<(Micros, Change)>,
}

enum Message {
    Beat { to: HostId, beat: Beat, renewals: Vec<Instant> },
    Answer { to: HostId, process: Id, plan: Arc<Plan>, events: Vec<ControlEvent> },
}

/// The machines and wires as they are just now.
struct Ways<'a> {
    world: &'a World,
    machines: &'a [Machine],
    wires: &'a Wires,
    keyrings: Vec<Keyring>,
}

impl Ways<'_> {
    fn runs(&self, host: HostId) -> bool {
        self.machines[usize::from(host.0)].is_alive && !self.world[host].paused
    }

    fn delay(&self, from: HostId, to: HostId) -> Option<Micros> {
        let extra = if from == to { Some(0) } else { self.wires.faults.get(&(from, to)).copied().unwrap_or(Some(0)) };
        let keyring = |host: HostId| &self.keyrings[usize::from(host.0)];
        let is_authentic = keyring(to).secrets().iter().any(|it| it.bytes == keyring(from).minting().bytes);
        extra.filter(|_| self.runs(from) && self.runs(to) && is_authentic)
    }

    fn loss(&self, from: HostId, to: HostId) -> f64 {
        if from == to { 0.0 } else { self.wires.loss.max(self.wires.lossy.get(&(from, to)).copied().unwrap_or(0.0)) }
    }

    /// How long `leader` takes to hear from most of the `voters`.
    fn quorum(&self, leader: HostId, voters: &BTreeSet<HostId>) -> Option<Micros> {
        let round_trip = |&voter: &HostId| Some(self.delay(leader, voter)? + self.delay(voter, leader)?);
        let mut times = Vec::from_iter(voters.iter().filter_map(round_trip).filter(|&it| it <= ROUND_TRIP_MAX));
        times.sort_unstable();
        times.get(voters.len() / 2).copied()
    }
}

impl Raft {
    pub(super) fn new(seed: u64) -> Self {
        let (processes, disks, ended, voters, in_flight) = Default::default();
        Self {
            delay_max: DELAY_MAX,
            is_down: false,
            renews_at_once: false,
            plan: Arc::new(Plan::new(moorline_log::SHARDS)),
            processes,
            disks,
            ended,
            removals: Vec::new(),
            voters,
            lead: None,
            next_election: 0,
            in_flight,
            sent: 0,
            now: 0,
            rng: StdRng::seed_from_u64(seed.rotate_left(17)),
        }
    }

    /// The latest that is committed.
    pub fn plan(&self) -> &Arc<Plan> {
        &self.plan
    }

    /// The machine that leads, if any does.
    pub fn leader(&self) -> Option<HostId> {
        self.lead.as_ref().map(|lead| lead.host)
    }

    /// The machines whose disks vote.
    pub fn voters(&self) -> &BTreeSet<HostId> {
        &self.voters
    }

    /// Has the voters elect a leader anew.
    pub fn depose(&mut self) {
        self.lead = None;
        self.next_election = self.now + self.rng.random_range(ELECTION);
    }

    /// Deposes its leader, slows it or stops it.
    pub(super) fn trouble(&mut self) {
        match self.rng.random_range(0..3) {
            0 => self.depose(),
            1 => self.delay_max = self.rng.random_range(50 * MS..2 * SECOND),
            _ => self.is_down = true,
        }
    }

    pub(super) fn mend(&mut self) {
        (self.delay_max, self.is_down) = (DELAY_MAX, false);
    }

    /// An operator's word that the gateway with that number has ended. False if nobody leads, or that gateway is heard.
    pub fn remove(&mut self, number: u16) -> bool {
        let member = self.plan.members.get(&number).filter(|it| it.state != State::Up && self.lead.is_some());
        let Some(id) = member.map(|it| it.id) else { return false };
        self.commit(&Change { ended: vec![id], ..Change::default() });
        // It was made for the plan before.
        self.lead.iter_mut().for_each(|lead| lead.proposal = None);
        true
    }

    /// The control of a machine's new process.
    pub(super) fn start(&mut self, host: HostId, machine: &Machine, lease_s: u32) -> Box<dyn Control> {
        let id = Id { number: machine.number, process: self.rng.random_range(1..=u64::MAX) };
        let member = Member { id, since: 0, zone: machine.zone, address: host.address(), lease_s, state: State::Up };
        let (handle, started, heard) = (Handle::new(id), self.now, BTreeMap::new());
        let stored = self.processes.remove(&host).and_then(|last| last.stored);
        let process = Process {
            stored,
            handle: handle.clone(),
            member,
            started,
            next_beat: started,
            reached_at: started,
            version: 0,
            heard,
        };
        self.processes.insert(host, process);
        Box::new(handle)
    }

    pub(super) fn step(&mut self, span: Micros, world: &World, machines: &[Machine], wires: &Wires) {
        let keyrings = world.hosts[..machines.len()].iter().map(|host| host.endpoint.keyring()).collect();
        let ways = &Ways { world, machines, wires, keyrings };
        self.now += span;
        self.elect(ways);
        self.beat(ways);
        while let Some(next) = self.in_flight.first_entry().filter(|it| it.key().0 <= self.now) {
            let message = next.remove();
            self.deliver(ways, message);
        }
        self.lead(ways);
        self.removals = std::mem::take(&mut self.removals).into_iter().filter(|&it| !self.remove(it)).collect();
    }

    fn elect(&mut self, ways: &Ways<'_>) {
        if self.voters.is_empty() {
            // The first that runs founds the cluster.
            self.voters.extend(self.processes.keys().find(|&&host| ways.runs(host)));
        }
        let may_lead = |host| !self.is_down && ways.quorum(host, &self.voters).is_some() && self.voters.contains(&host);
        match &self.lead {
            Some(lead) if may_lead(lead.host) && self.processes[&lead.host].member.id == lead.process => {}
            Some(_) => {
                // Another voter may have had it.
                let proposal = self.lead.take().and_then(|lead| lead.proposal).filter(|_| self.rng.random());
                proposal.into_iter().for_each(|(_, change)| self.commit(&change));
                self.depose();
            }
            None if self.next_election <= self.now => {
                let host = self.voters.iter().copied().filter(|&host| may_lead(host)).choose(&mut self.rng);
                self.next_election = self.now + self.rng.random_range(ELECTION) / 2;
                self.lead = host.map(|host| Lead {
                    host,
                    process: self.processes[&host].member.id,
                    planner: Planner::new(self.rng.random()),
                    next_plan: self.now + FIRST_PLAN_AFTER,
                    proposal: None,
                });
            }
            None => {}
        }
    }

    /// How long a message takes, if it arrives. A voter relays it round a cut.
    fn way(&mut self, ways: &Ways<'_>, from: HostId, to: HostId) -> Option<Micros> {
        let relayed = |&via: &HostId| Some(ways.delay(from, via)? + ways.delay(via, to)?);
        let delay = ways.delay(from, to).or_else(|| self.voters.iter().find_map(relayed))?;
        (!self.rng.random_bool(ways.loss(from, to))).then(|| delay + self.rng.random_range(0..=ways.wires.jitter))
    }

    fn send(&mut self, delay: Micros, message: Message) {
        self.sent += 1;
        self.in_flight.insert((self.now + delay, self.sent), message);
    }

    fn beat(&mut self, ways: &Ways<'_>) {
        for from in Vec::from_iter(self.processes.keys().copied().filter(|&host| ways.runs(host))) {
            let is_reached = self.leader() == Some(from)
                || self.voters.iter().any(|&voter| voter != from && ways.delay(voter, from).is_some());
            let process = self.processes.get_mut(&from).expect("it was listed");
            process.reached_at = if is_reached { self.now } else { process.reached_at };
            if self.renews_at_once && process.version == self.plan.version {
                let renewals = std::mem::take(&mut process.handle.queues().renewals);
                renewals.into_iter().for_each(|asked| process.handle.tell(ControlEvent::Renewed(asked)));
            }
            let mut queues = process.handle.queues();
            if !std::mem::take(&mut queues.has_new_report) && queues.renewals.is_empty() && self.now < process.next_beat
            {
                continue;
            }
            let (renewals, report) = (std::mem::take(&mut queues.renewals), Arc::new(queues.report.clone()));
            let is_deaf = self.now - process.reached_at >= DEAF_AFTER;
            let beat = Beat { from, member: process.member, report, has_left: queues.has_left, is_deaf };
            queues.hears_most_voters = ways.quorum(from, &self.voters).is_some();
            drop(queues);
            process.next_beat = self.now + BEAT_EVERY;
            for to in self.voters.clone() {
                if let Some(delay) = self.way(ways, from, to) {
                    self.send(delay, Message::Beat { to, beat: beat.clone(), renewals: renewals.clone() });
                }
            }
        }
    }

    fn deliver(&mut self, ways: &Ways<'_>, message: Message) {
        match message {
            Message::Beat { to, beat, renewals } if ways.runs(to) => {
                let (from, id) = (beat.from, beat.member.id);
                let Some(process) = self.processes.get(&from).filter(|it| it.member.id == id) else { return };
                let (version, is_news) = (process.version, process.version < self.plan.version);
                let has_lost_claim = self.now - process.started >= CLAIM_FOR && self.is_held_by_another(&beat);
                let expulsion = self.ended.get(&id).copied().or(has_lost_claim.then_some(Expulsion::NumberInUse));
                let expulsion = expulsion.filter(|_| !beat.has_left).map(ControlEvent::Expelled);
                self.processes.entry(to).and_modify(|voter| {
                    let last = voter.heard.get(&id).filter(|_| beat.is_deaf).map(|&(at, _)| at);
                    voter.heard.insert(id, (last.unwrap_or(self.now), beat));
                });
                let events = Vec::from_iter(renewals.into_iter().map(ControlEvent::Renewed).chain(expulsion));
                if self.leader() == Some(to) && (is_news || !events.is_empty()) {
                    self.answer(ways, from, events);
                } else if let Some(plan) = self.processes[&to].stored.clone().filter(|it| version < it.version)
                    && let Some(delay) = self.way(ways, to, from)
                {
                    self.send(delay, Message::Answer { to: from, process: id, plan, events: Vec::new() });
                }
            }
            Message::Beat { .. } => {}
            // A paused process finds it in its socket.
            Message::Answer { to, process: id, plan, events } => {
                let Some(process) = self.processes.get_mut(&to).filter(|it| it.member.id == id) else { return };
                if process.version < plan.version {
                    (process.version, process.stored) = (plan.version, Some(plan.clone()));
                    process.handle.tell(ControlEvent::Plan(plan));
                }
                events.into_iter().for_each(|event| process.handle.tell(event));
            }
        }
    }

    fn answer(&mut self, ways: &Ways<'_>, to: HostId, events: Vec<ControlEvent>) {
        let Some(delay) = self.leader().and_then(|leader| self.way(ways, leader, to)) else { return };
        let (process, delay) = (self.processes[&to].member.id, delay + self.rng.random_range(0..=self.delay_max));
        self.send(delay, Message::Answer { to, process, plan: self.plan.clone(), events });
    }

    fn is_held_by_another(&self, beat: &Beat) -> bool {
        let number = beat.member.id.number;
        self.plan.members.get(&number).is_some_and(|it| it.state == State::Up) && self.disks[&number] != beat.from
    }

    fn lead(&mut self, ways: &Ways<'_>) {
        let Some(lead) = &mut self.lead else { return };
        let leader = lead.host;
        if let Some((_, change)) = lead.proposal.take_if(|(due, _)| *due <= self.now) {
            self.commit(&change);
            Vec::from_iter(self.processes.keys().copied()).into_iter().for_each(|it| self.answer(ways, it, Vec::new()));
        } else if lead.proposal.is_none() {
            let change = self.admissions(leader).or_else(|| self.run_planner(ways));
            let due = ways.quorum(leader, &self.voters).unwrap_or(0) + self.rng.random_range(0..=self.delay_max);
            self.lead.iter_mut().for_each(|lead| lead.proposal = change.clone().map(|it| (self.now + due, it)));
        }
        self.choose_voters(ways, leader);
    }

    fn admissions(&self, leader: HostId) -> Option<Change> {
        let mut change = Change::default();
        for (_, beat) in self.processes[&leader].heard.values() {
            let (id, is_latest) = (beat.member.id, self.processes[&beat.from].member.id == beat.member.id);
            let is_free = !self.is_held_by_another(beat) && change.members.iter().all(|it| it.id.number != id.number);
            match (self.plan.member(id), beat.has_left) {
                (Some(_), true) => change.ended.push(id),
                (None, false) if is_latest && is_free && !self.ended.contains_key(&id) => {
                    change.members.push(beat.member)
                }
                _ => {}
            }
        }
        Some(change).filter(|it| !it.is_empty())
    }

    fn run_planner(&mut self, ways: &Ways<'_>) -> Option<Change> {
        let lead = self.lead.as_mut().filter(|lead| lead.next_plan <= self.now)?;
        lead.next_plan = self.now + PLAN_EVERY;
        let by_its_clock = |span: Micros| span + span * ways.machines[usize::from(lead.host.0)].haste / 1000;
        let heard = self.processes[&lead.host].heard.iter().filter(|&(&id, _)| self.plan.member(id).is_some());
        let sightings = Vec::from_iter(heard.map(|(&id, (at, beat))| Sighting {
            id,
            silence_us: by_its_clock(self.now - at),
            report: &beat.report,
        }));
        lead.planner.plan(&self.plan, by_its_clock(self.now), &sightings)
    }

    fn commit(&mut self, change: &Change) {
        let mut plan = Plan::clone(&self.plan);
        plan.apply(plan.version + 1, change);
        for gone in self.plan.members.values().filter(|it| plan.member(it.id).is_none()) {
            let is_replaced = plan.members.contains_key(&gone.id.number);
            self.ended.insert(gone.id, if is_replaced { Expulsion::Replaced } else { Expulsion::Removed });
        }
        let disk =
            |member: &Member| (member.id.number, HostId::owning(member.address.ip()).expect("it is a machine's"));
        self.disks = plan.members.values().map(disk).collect();
        self.plan = Arc::new(plan);
    }

    /// An odd number of members. Those that stay come first, and then the present voters.
    fn choose_voters(&mut self, ways: &Ways<'_>, leader: HostId) {
        let heard = &self.processes[&leader].heard;
        let mut fit = Vec::from_iter(self.plan.members.values().filter_map(|member| {
            let host = self.disks[&member.id.number];
            let (is_voter, beat) = (self.voters.contains(&host), heard.get(&member.id));
            let is_leaving = beat.is_some_and(|(_, beat)| beat.report.is_leaving);
            let is_fit = member.state == State::Up || is_voter && member.state == State::Silent;
            let is_gone = host != leader && beat.is_some_and(|&(at, _)| self.now - at >= REPLACED_AFTER);
            is_fit.then_some((is_leaving, is_gone, host != leader, !is_voter, host))
        }));
        fit.sort_unstable();
        let count = (fit.len().saturating_sub(1) | 1).min(VOTERS_MAX);
        let voters = BTreeSet::from_iter(fit.into_iter().take(count).map(|(.., host)| host));
        // Both the old voters and the new must agree.
        if voters != self.voters && ways.quorum(leader, &voters).is_some() {
            self.voters = voters;
            if !self.voters.contains(&leader) {
                // It hands over, so nobody waits for a timeout.
                (self.lead, self.next_election) = (None, self.now);
            }
        }
    }
}

impl Site {
    /// An operator's word that a machine is gone for good. The control takes it once that machine is silent.
    pub fn remove(&mut self, host: HostId) {
        let number = self.machine(host).number;
        self.raft_mut().removals.push(number);
    }
}
