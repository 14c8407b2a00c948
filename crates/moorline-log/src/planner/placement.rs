//! Where each shard's copies should be: on sound gateways, in different zones, and evenly spread.
//!
//! **The invariant: while a recruit can be had, a copy that has not ended leaves its row only in the change that lists its
//! replacement.** A shard waits for a silent copy until then, so a suspicion never leaves a confirmed entry on fewer machines.

use super::presence::{Census, Stop};
use crate::{End, Id, Plan, Row, Source, mix};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

const COPIES: usize = 3;

/// How many recruits a gateway has at once, before it takes more for shards that have all their copies.
const RECRUITS_MAX: usize = 64;

type Copies = SmallVec<[Id; COPIES]>;

/// How much a gateway is wanted as a copy, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fitness {
    Sound,
    Benched,
    Leaving,
    LeavingAndBenched,
    /// It is benched, and its links seem dead, so it could not even bring a recruit up to date.
    Unreachable,
    /// It is silent, or has ended.
    Unheard,
}

impl Fitness {
    fn is_slow(self) -> bool {
        matches!(self, Self::Benched | Self::LeavingAndBenched | Self::Unreachable)
    }
}

#[derive(Clone, Copy)]
struct Gateway {
    fitness: Fitness,
    zone: u8,
    /// Its copies, once the moves that are under way have ended.
    load: usize,
    leads: usize,
    recruits: usize,
}

/// Lower is better: its fitness, how many other copies share its zone, and its load.
type Cost = (Fitness, usize, usize);

impl Gateway {
    fn cost(&self, zones: &[u8]) -> Cost {
        let neighbours = zones.iter().filter(|&&zone| zone == self.zone).count();
        (self.fitness, neighbours, self.load)
    }
}

pub(super) struct Placement<'a> {
    plan: &'a Plan,
    heard: BTreeMap<Id, Gateway>,
    /// The worst that will do for a new copy, and how many such copies a shard should have.
    worst: Fitness,
    wanted: usize,
    is_overloaded: bool,
    census: &'a Census,
    /// Lost logs that a gateway may still be sending to.
    leased: &'a BTreeSet<u64>,
    /// Stranded logs whose silent copies are no longer waited for.
    abandoned: &'a BTreeSet<u64>,
}

impl<'a> Placement<'a> {
    pub fn new(
        plan: &'a Plan,
        heard: &BTreeMap<Id, Fitness>,
        is_overloaded: bool,
        census: &'a Census,
        leased: &'a BTreeSet<u64>,
        abandoned: &'a BTreeSet<u64>,
    ) -> Self {
        let count = |worst| heard.values().filter(|&&fitness| fitness <= worst).count();
        // Neither slowness nor a leave takes a shard below what outlasts the deaths that its cluster does. If all have finished,
        // two still close the log.
        let least = match census.size {
            5.. => COPIES,
            1 if count(Fitness::Benched) > 0 => 1,
            _ => 2,
        };
        // With nobody to recruit, those that are heard go on. But one goes on alone only in a cluster of two, or beside the gone.
        let awaits_second = plan.members.len() > 2 && census.size > 1;
        let least = least.min(count(Fitness::LeavingAndBenched).max(if awaits_second { 2 } else { 0 }));
        let worst = [Fitness::Sound, Fitness::Benched, Fitness::Leaving].into_iter().find(|&it| count(it) >= least);
        let (worst, wanted) = (worst.unwrap_or(Fitness::LeavingAndBenched), count(Fitness::Sound).clamp(least, COPIES));
        let gateway = |(&id, &fitness): (&Id, _)| {
            (id, Gateway { fitness, zone: plan.members[&id.number].zone, load: 0, leads: 0, recruits: 0 })
        };
        Self {
            plan,
            heard: heard.iter().map(gateway).collect(),
            worst,
            wanted,
            is_overloaded,
            census,
            leased,
            abandoned,
        }
    }

    pub fn rows(mut self, ready: &BTreeSet<u16>, ends: &BTreeMap<u16, &End>, random: &mut u64) -> Vec<(u16, Row)> {
        let plan = self.plan;
        for row in &plan.rows {
            row.copies.iter().chain(&row.recruit).for_each(|&id| self.alter(id, |it| it.load += 1));
            row.leader().into_iter().for_each(|id| self.alter(id, |it| it.leads += 1));
            row.recruit.into_iter().for_each(|id| self.alter(id, |it| it.recruits += 1));
        }
        // The copy that each recruit will replace.
        let doomed: Vec<_> = plan.rows.iter().map(|row| self.doom(&row.copies, row.recruit)).collect();
        let mut rows = Vec::new();
        for ((shard, old), doomed) in (0..).zip(&plan.rows).zip(doomed) {
            doomed.into_iter().for_each(|id| self.alter(id, |it| it.load += 1));
            old.copies.iter().chain(&old.recruit).for_each(|&id| self.alter(id, |it| it.load -= 1));
            old.leader().into_iter().for_each(|id| self.alter(id, |it| it.leads -= 1));
            old.recruit.into_iter().for_each(|id| self.alter(id, |it| it.recruits -= 1));

            let mut new = match ends.get(&shard).filter(|_| self.census.stop == Stop::BesideSilent) {
                Some(&end) => Row { closed: old.closed.iter().chain([end]).cloned().collect(), ..Row::default() },
                None => Row { closed: old.closed.clone(), ..self.row(shard, old, ready.contains(&shard), random) },
            };

            new.copies.iter().chain(&new.recruit).for_each(|&id| self.alter(id, |it| it.load += 1));
            new.leader().into_iter().for_each(|id| self.alter(id, |it| it.leads += 1));
            new.recruit.into_iter().for_each(|id| self.alter(id, |it| it.recruits += 1));
            self.doom(&new.copies, new.recruit);
            if new != *old {
                self.forget_ends(&mut new.closed);
                rows.push((shard, new));
            }
        }
        rows
    }

    /// Keeps only what a member may yet ask for.
    fn forget_ends(&self, closed: &mut Vec<End>) {
        let members = &self.plan.members;
        closed.retain_mut(|end| {
            end.taken.retain(|it| members.get(&it.0.number()).is_some_and(|member| Source::of(member) == it.0));
            members.values().any(|member| member.since <= end.epoch)
        });
    }

    fn alter(&mut self, id: Id, alter: impl FnOnce(&mut Gateway)) {
        self.heard.get_mut(&id).map(alter);
    }

    fn doom(&mut self, copies: &[Id], recruit: Option<Id>) -> Option<Id> {
        let recruit = recruit.filter(|_| copies.len() >= COPIES)?;
        let all: SmallVec<[Id; 4]> = copies.iter().copied().chain([recruit]).collect();
        let doomed = all[self.least_wanted(&all)];
        self.alter(doomed, |it| it.load -= 1);
        Some(doomed)
    }

    fn fitness(&self, id: Id) -> Fitness {
        self.heard.get(&id).map_or(Fitness::Unheard, |it| it.fitness)
    }

    fn is_fit(&self, id: Id) -> bool {
        self.fitness(id) <= self.worst
    }

    fn fit(&self, copies: &[Id]) -> usize {
        copies.iter().filter(|&&id| self.is_fit(id)).count()
    }

    /// A copy to drop, since enough others are fit.
    fn spare(&self, copies: &[Id]) -> Option<usize> {
        let last = self.least_wanted(copies);
        let others = self.fit(copies) - usize::from(self.is_fit(copies[last]));
        let is_unwanted = !self.is_fit(copies[last]) || self.fitness(copies[last]).is_slow();
        (copies.len() > COPIES || copies.len() > 1 && is_unwanted && others >= self.wanted).then_some(last)
    }

    /// What it costs to have `id` beside `others`.
    fn cost(&self, id: Id, others: &[Id]) -> Cost {
        let others = others.iter().copied().filter(|&other| other != id);
        self.heard.get(&id).map_or((Fitness::Unheard, 0, 0), |gateway| gateway.cost(&self.zones(others)))
    }

    /// The zones of those that are fit to stay.
    fn zones(&self, copies: impl Iterator<Item = Id>) -> SmallVec<[u8; 4]> {
        copies.filter_map(|id| self.heard.get(&id)).filter(|it| it.fitness <= self.worst).map(|it| it.zone).collect()
    }

    /// Among equals it is the first, so that a recruit which has caught up stays.
    fn least_wanted(&self, copies: &[Id]) -> usize {
        (0..copies.len()).rev().max_by_key(|&place| self.cost(copies[place], copies)).unwrap_or(0)
    }

    /// The best gateway that is not among `copies`, to stand beside `others`.
    fn best(&self, shard: u16, copies: &[Id], others: &[Id], recruits_max: usize) -> Option<Id> {
        let fit = self.heard.iter().filter(|(id, it)| it.fitness <= self.worst && !copies.contains(id));
        let lot = |id: Id| mix(u64::from(shard) << 16 | u64::from(id.number));
        let zones = self.zones(others.iter().copied());
        let (&best, gateway) = fit.min_by_key(|(id, it)| (it.cost(&zones), lot(**id)))?;
        (gateway.recruits < recruits_max).then_some(best)
    }

    /// The counts leave this shard out.
    fn row(&self, shard: u16, old: &Row, is_ready: bool, random: &mut u64) -> Row {
        let mut copies = old.copies.clone();
        copies.extend(old.recruit.filter(|_| is_ready));
        // A silent copy may be alive, and may still be confirming with the other two.
        if copies.iter().all(|&id| self.plan.member(id).is_none()) {
            return (self.census.stop == Stop::No && !self.leased.contains(&old.log))
                .then(|| self.new_log(shard, random))
                .flatten()
                .unwrap_or_else(|| Row { is_stranded: old.log != 0, ..old.clone() });
        }
        if !copies.iter().any(|id| self.heard.contains_key(id)) {
            // The log is then lost, and the next begins once no gateway may send to this one.
            copies.retain(|id| !self.abandoned.contains(&old.log) || self.plan.member(*id).is_none());
            return Row { copies, recruit: None, is_stranded: true, ..old.clone() };
        }

        let (mut copies, ended): (Copies, Copies) = copies.into_iter().partition(|&id| self.plan.member(id).is_some());
        while let Some(place) = self.spare(&copies) {
            copies.remove(place);
        }
        let recruit =
            old.recruit.filter(|&id| self.is_fit(id) && !is_ready).or_else(|| match self.fit(&copies) < self.wanted {
                true => self.best(shard, &copies, self.neighbours(&copies), self.recruits_max(&copies)),
                false => self.better(shard, &copies),
            });
        // A new leader begins a recruit's snapshot again, so the lead moves for balance only when that costs nothing.
        let may_balance = !self.is_overloaded && (recruit.is_none() || recruit != old.recruit);
        let claim = |id: Id| {
            let (&Gateway { fitness, leads, .. }, is_new) = (self.heard.get(&id)?, Some(id) != old.leader());
            Some((fitness.is_slow(), fitness, is_new && !may_balance, leads, is_new))
        };
        let leader = (0..copies.len()).filter_map(|place| Some((claim(copies[place])?, place))).min();
        copies[..=leader.map_or(0, |(_, place)| place)].rotate_right(1);
        // The last copy commits nothing until it has a second, since those that have ended stay listed.
        if copies.len() == 1 && recruit.is_some() {
            copies.extend(ended);
        }
        Row { copies, recruit, is_stranded: false, is_sealed: self.census.stop == Stop::BesideSilent, ..old.clone() }
    }

    /// The copies whose zones a recruit should avoid. A dead gateway's few zone mates would take all of its snapshots while rooms
    /// wait. So such a row takes any gateway if it is in two zones already, and is spread later.
    fn neighbours<'c>(&self, copies: &'c [Id]) -> &'c [Id] {
        let zones = self.zones(copies.iter().copied());
        let waits = copies.iter().any(|&id| self.fitness(id) == Fitness::Unheard);
        if waits && zones.iter().any(|&zone| zone != zones[0]) { &[] } else { copies }
    }

    /// How many recruits a gateway may have, and still take one to stand beside those copies. Snapshots share the links with
    /// rooms, so only a shard whose rooms wait, or that has lost a copy, never waits its turn.
    fn recruits_max(&self, copies: &[Id]) -> usize {
        let is_held_up = copies.iter().any(|&id| self.fitness(id) == Fitness::Unheard || self.fitness(id).is_slow());
        match copies.len() {
            _ if is_held_up => usize::MAX,
            ..2 => usize::MAX,
            2 if !self.is_overloaded => usize::MAX,
            _ => RECRUITS_MAX,
        }
    }

    /// A gateway that would do better than one of `copies`, by its fitness, its zone or its load.
    fn better(&self, shard: u16, copies: &Copies) -> Option<Id> {
        // Leavers and slow gateways only stand in, so the few that are sound hold every shard.
        if self.worst != Fitness::Sound {
            return self.best(shard, copies, copies, RECRUITS_MAX).filter(|&id| self.fitness(id) == Fitness::Sound);
        }
        if copies.len() < COPIES {
            return None;
        }
        // One zone's loss would end such a log, so to move a copy out is a repair, which nothing puts off.
        let zones = self.zones(copies.iter().copied());
        if zones.iter().all(|&zone| zone == zones[0]) {
            let best = self.best(shard, copies, copies, usize::MAX).filter(|id| self.heard[id].zone != zones[0]);
            if best.is_some() {
                return best;
            }
        }
        let gain = |place: usize| {
            let mut others = copies.clone();
            let old = others.remove(place);
            let new = self.best(shard, copies, &others, RECRUITS_MAX)?;
            (self.cost(new, &others) < self.cost(old, &others)).then_some(new)
        };
        (0..copies.len()).filter(|_| !self.is_overloaded).find_map(gain)
    }

    fn new_log(&self, shard: u16, random: &mut u64) -> Option<Row> {
        let mut copies = Copies::new();
        while copies.len() < self.wanted
            && let Some(best) = self.best(shard, &copies, &copies, usize::MAX)
        {
            copies.push(best);
        }
        let leader =
            (0..copies.len()).min_by_key(|&place| (self.fitness(copies[place]), self.heard[&copies[place]].leads))?;
        copies.swap(0, leader);
        *random = random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        Some(Row { log: mix(*random).max(1), copies, ..Row::default() })
    }
}
