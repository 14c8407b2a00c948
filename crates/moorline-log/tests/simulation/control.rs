//! Stands for the Raft group: one plan, changed in one order, by a leader that reaches most voters.

use crate::checker::Checker;
use crate::gateway::Gateway;
use crate::network::Network;
use crate::{MS, Random};
use moorline_log::{Change, Id, Member, Micros, Plan, Planner, Report, Sighting, State};
use std::collections::BTreeMap;
use std::rc::Rc;

pub const TICK: Micros = 20 * MS;

/// From a leader's fault to the next commit, as measured, and then as long as a new leader listens before it plans.
const ELECTION: Micros = 370 * MS + 250 * MS;

pub struct Control {
    pub plan: Rc<Plan>,
    leader: Option<(Id, Planner)>,
    /// Since when a majority has been without a leader.
    electing_since: Option<Micros>,
    /// The last beat of each process that the leader, or any voter while there is none, has heard.
    beats: BTreeMap<Id, (Micros, Report)>,
    proposal: Option<(Micros, Change)>,
    /// Processes that have left, or that an operator removes.
    pub ended: Vec<Id>,
    pub zones: u16,
    /// How late a plan may reach a gateway.
    pub spread: Micros,
    pub changed_at: Micros,
    pub rows_changed: usize,
}

impl Control {
    pub fn new(shards: u16, zones: u16) -> Self {
        let (leader, electing_since, beats, proposal, ended) = Default::default();
        let plan = Rc::new(Plan::new(shards));
        Self {
            plan,
            leader,
            electing_since,
            beats,
            proposal,
            ended,
            zones,
            spread: 5 * MS,
            changed_at: 0,
            rows_changed: 0,
        }
    }

    pub fn leader(&self) -> Option<Id> {
        self.leader.as_ref().map(|leader| leader.0)
    }

    pub fn step(
        &mut self,
        gateways: &mut BTreeMap<u16, Gateway>,
        network: &Network,
        checker: &mut Checker,
        random: &mut Random,
        now: Micros,
    ) {
        let is_awake = |number: &u16| {
            gateways.get(number).is_some_and(|it| it.paused_until <= now) && !network.deaf.contains(number)
        };
        // A leaver passes its vote on before it exits.
        let staying = || self.plan.members.values().filter(|it| !self.ended.contains(&it.id)).map(|it| it.id.number);
        let count = staying().count();
        let mut voters: Vec<u16> = staying().take((count.saturating_sub(1) | 1).min(5)).collect();
        voters.extend(gateways.keys().next().filter(|_| count == 0));
        let has_majority = |number: u16| {
            let reached = voters.iter().filter(|&voter| is_awake(voter) && network.connects(number, *voter)).count();
            is_awake(&number) && 2 * reached > voters.len()
        };
        let is_alive = |id: Id| gateways.get(&id.number).is_some_and(|it| it.id == id);
        if self.leader.take_if(|(id, _)| !is_alive(*id) || !has_majority(id.number)).is_some() {
            // It may yet be committed by the next leader, or not.
            self.proposal.take_if(|_| random.below(2) == 0);
        }
        let Some(hub) = self.leader().map(|id| id.number).or(voters.iter().copied().find(|&it| has_majority(it)))
        else {
            self.electing_since = None;
            return;
        };
        if self.leader.is_none() && *self.electing_since.get_or_insert(now) + ELECTION <= now {
            (self.leader, self.electing_since) = (Some((gateways[&hub].id, Planner::new(random.next()))), None);
        }

        let reached = || gateways.values().filter(|it| it.paused_until <= now && network.connects(hub, it.id.number));
        for gateway in reached().filter(|_| now.is_multiple_of(TICK)) {
            let (report, last) = (gateway.report(now), self.beats.get(&gateway.id));
            if last.is_none_or(|(at, last)| at + 100 * MS <= now || last.ready != report.ready) {
                self.beats.insert(gateway.id, (now, report));
            }
        }
        if let Some((_, planner)) = &mut self.leader {
            if let Some((_, change)) = self.proposal.take_if(|(at, _)| *at <= now) {
                let mut plan = Plan::clone(&self.plan);
                plan.apply(plan.version + random.between(1, 4), &change);
                checker.on_plan(&self.plan, &plan, is_alive, now);
                (self.plan, self.changed_at) = (Rc::new(plan), now);
                self.rows_changed += change.rows.len();
            } else if self.proposal.is_none() && now.is_multiple_of(TICK) {
                let member = |id: Id| {
                    let (zone, address) = ((id.number % self.zones) as u8, ([127, 0, 0, 1], id.number).into());
                    Member { id, since: 0, zone, address, lease_s: 8, state: State::Up }
                };
                let members =
                    reached().map(|it| it.id).filter(|&id| self.plan.member(id).is_none()).map(member).collect();
                self.ended.retain(|&id| self.plan.member(id).is_some());
                let own = Change { members, ended: self.ended.clone(), rows: Vec::new() };
                let sighting = |(&id, (at, report))| Sighting { id, silence_us: now - at, report };
                let sightings: Vec<_> =
                    self.beats.iter().map(|(id, (at, report))| sighting((id, (*at, report)))).collect();
                let change = if own.is_empty() { planner.plan(&self.plan, now, &sightings) } else { Some(own) };
                self.proposal = change.map(|change| (now + random.between(3 * MS, 15 * MS), change));
            }
        }
        for gateway in gateways.values_mut().filter(|it| it.paused_until.max(it.next_renewal) <= now) {
            let is_answered = self.leader.is_some() && self.plan.member(gateway.id).is_some();
            if is_answered && network.connects(hub, gateway.id.number) && !network.deaf.contains(&gateway.id.number) {
                gateway.renewal.get_or_insert((self.plan.version, now));
                gateway.next_renewal = now + 600 * MS;
            }
        }
        for gateway in gateways.values_mut().filter(|it| it.plan_sent < self.plan.version) {
            if network.connects(hub, gateway.id.number) && !network.deaf.contains(&gateway.id.number) {
                gateway.plan_sent = self.plan.version;
                gateway.plans.push_back((now + random.below(self.spread), self.plan.clone()));
            }
        }
    }
}
