//! Where each shard's copies should be: on sound gateways, in different zones, and evenly spread.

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

/// Whether every gateway that is heard has finished.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stop {
    No,
    Whole,
    /// One that is silent may have commands in doubt, so the logs are closed.
    BesideSilent,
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
    stop: Stop,
    /// Lost logs that a gateway may still be sending to.
    leased: &'a BTreeSet<u64>,
}

impl<'a> Placement<'a> {
    pub fn new(
        plan: &'a Plan,
        heard: &BTreeMap<Id, Fitness>,
        is_overloaded: bool,
        stop: Stop,
        leased: &'a BTreeSet<u64>,
    ) -> Self {
        let count = |worst| heard.values().filter(|&&fitness| fitness <= worst).count();
        let unreachable = heard.len() - count(Fitness::LeavingAndBenched);
        let (worst, wanted) = match (count(Fitness::Sound), count(Fitness::Benched)) {
            (sound @ 2.., _) => (Fitness::Sound, sound.min(COPIES)),
            // Slowness alone never takes a shard below two copies.
            (_, staying @ 1..) => (Fitness::Benched, (staying + unreachable).min(2)),
            // If all are leaving, their last messages still need a log.
            _ => (Fitness::LeavingAndBenched, heard.len().min(2)),
        };
        let gateway = |(&id, &fitness): (&Id, _)| {
            (id, Gateway { fitness, zone: plan.members[&id.number].zone, load: 0, leads: 0, recruits: 0 })
        };
        Self { plan, heard: heard.iter().map(gateway).collect(), worst, wanted, is_overloaded, stop, leased }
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

            let mut new = match ends.get(&shard).filter(|_| self.stop == Stop::BesideSilent) {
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

    /// A copy to drop. A slow one goes before it is replaced, and a leaver only after.
    fn spare(&self, copies: &[Id]) -> Option<usize> {
        let (fit, last) = (self.fit(copies), self.least_wanted(copies));
        let is_hindrance =
            |id| copies.len() > 2 && self.fitness(id).is_slow() && (!self.is_fit(id) || fit > self.wanted);
        let slow = (0..copies.len()).filter(|&it| is_hindrance(copies[it])).max_by_key(|&it| self.fitness(copies[it]));
        slow.or((copies.len() > COPIES || (fit >= self.wanted && !self.is_fit(copies[last]))).then_some(last))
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
            return (self.stop == Stop::No && !self.leased.contains(&old.log))
                .then(|| self.new_log(shard, random))
                .flatten()
                .unwrap_or_else(|| Row { is_stranded: old.log != 0, ..old.clone() });
        }
        let (mut heard, unheard): (Copies, Copies) = copies.iter().copied().partition(|id| self.heard.contains_key(id));
        if heard.is_empty() {
            return Row { copies, recruit: None, is_stranded: true, ..old.clone() };
        }

        while let Some(place) = self.spare(&heard) {
            heard.remove(place);
        }
        let recruit =
            old.recruit.filter(|&id| self.is_fit(id) && !is_ready).or_else(|| match self.fit(&heard) < self.wanted {
                true => self.best(shard, &copies, &heard, self.recruits_max(heard.len())),
                false => self.better(shard, &heard),
            });
        // A new leader begins a recruit's snapshot again, so the lead moves for balance only when that costs nothing.
        let may_balance = !self.is_overloaded && (recruit.is_none() || recruit != old.recruit);
        let claim = |id: Id| {
            let Gateway { fitness, leads, .. } = self.heard[&id];
            let is_new = Some(id) != old.leader();
            (fitness.is_slow(), fitness, is_new && !may_balance, leads, is_new)
        };
        let leader = (0..heard.len()).min_by_key(|&place| claim(heard[place])).unwrap_or(0);
        heard[..=leader].rotate_right(1);
        // The last copy that is heard commits nothing until it has a second, since those that are not stay listed.
        if heard.len() == 1 && recruit.is_some() {
            heard.extend(unheard);
        }
        Row { copies: heard, recruit, is_stranded: false, is_sealed: self.stop == Stop::BesideSilent, ..old.clone() }
    }

    /// How many recruits a gateway may have, and still take one for a shard with so many copies. Snapshots share the links
    /// with rooms, so only a shard that waits for one never waits its turn.
    fn recruits_max(&self, copies: usize) -> usize {
        match copies {
            ..2 => usize::MAX,
            2 if !self.is_overloaded => usize::MAX,
            _ => RECRUITS_MAX,
        }
    }

    /// A gateway that would do better than one of `copies`, by its zone or its load.
    fn better(&self, shard: u16, copies: &Copies) -> Option<Id> {
        if self.is_overloaded || self.worst != Fitness::Sound || copies.len() < COPIES {
            return None;
        }
        let gain = |place: usize| {
            let mut others = copies.clone();
            let old = others.remove(place);
            let new = self.best(shard, copies, &others, RECRUITS_MAX)?;
            (self.cost(new, &others) < self.cost(old, &others)).then_some(new)
        };
        (0..copies.len()).find_map(gain)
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
