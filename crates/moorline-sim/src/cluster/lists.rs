//! An operator who starts, stops and reloads gateways and edits their list at random, while the network splits.
//!
//! It waits for nothing, and keeps only the rules that docs/cluster.md has for gateways that are off the list.

use super::{HASTE_MAX, IN_WITHIN, JUDGES, Site};
use crate::check::{Verdict, demand};
use crate::choice::{Weighted, pick};
use crate::world::{HostId, MS, SECOND};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

const STEPS: usize = 30;

/// In the order of their numbers.
type Hosts = BTreeSet<HostId>;

#[derive(Clone, Copy, Debug)]
enum Step {
    Add,
    Remove,
    GoBack,
    StartStopped,
    Reload,
    /// With the newest list.
    Deploy,
    /// With the list that the machine has.
    Restart,
    Stop,
    Split,
    /// Between those that have the newest list and the rest.
    SplitByList,
    /// An operator takes machines that are cut off for dead, and reloads the others.
    RemoveCutOff,
    Loss,
    Mend,
}

const WEIGHTS: [(Step, usize); 13] = [
    (Step::Add, 3),
    (Step::Remove, 2),
    (Step::GoBack, 1),
    (Step::StartStopped, 6),
    (Step::Reload, 6),
    (Step::Deploy, 3),
    (Step::Restart, 1),
    (Step::Stop, 1),
    (Step::Split, 3),
    (Step::SplitByList, 2),
    (Step::RemoveCutOff, 1),
    (Step::Loss, 1),
    (Step::Mend, 4),
];

struct Process {
    has_been_in: bool,
}

pub(super) struct Operator<'a> {
    rng: StdRng,
    site: Site,
    newest: Hosts,
    earlier: Vec<Hosts>,
    lists: BTreeMap<HostId, Hosts>,
    running: BTreeMap<HostId, Process>,
    trace: &'a mut String,
}

impl<'a> Operator<'a> {
    pub fn new(seed: u64, trace: &'a mut String) -> Self {
        let (mut rng, mut site) = (StdRng::seed_from_u64(!seed), Site::new(seed));
        for number in 0..pick(&mut rng, &[3, 5, 7, 12, 18]) {
            let host = site.add(number);
            site.machines[usize::from(host.0)].haste = pick(&mut rng, &[0, 0, HASTE_MAX]);
            site.kill(host);
        }
        let (newest, earlier, lists, running) = Default::default();
        Self { rng, site, newest, earlier, lists, running, trace }
    }

    pub fn play(&mut self) -> Verdict {
        let count = self.rng.random_range(1..self.site.machines.len());
        self.newest = self.all().into_iter().choose_multiple(&mut self.rng, count).into_iter().collect();
        self.settle()?;
        let steps = Weighted::<Step>::subset(&mut self.rng, 0.9, &WEIGHTS);
        for _ in 0..STEPS {
            steps.draw(&mut self.rng).into_iter().for_each(|step| self.take(step));
            let span = pick(&mut self.rng, &[MS, 300 * MS, 2 * SECOND, 4 * SECOND]);
            self.site.run_for(self.rng.random_range(0..span))?;
            self.running.iter_mut().for_each(|(&host, it)| it.has_been_in |= self.site.view(host).is_some());
        }
        self.settle()
    }

    /// Adds gateways to a sound cluster, and reloads the others without waiting for them. That must put nobody out.
    pub fn grow_in_haste(&mut self) -> Verdict {
        let count = self.rng.random_range(1..self.site.machines.len().min(JUDGES));
        self.newest = self.all().into_iter().choose_multiple(&mut self.rng, count).into_iter().collect();
        self.settle()?;
        let (old, span) = (self.newest.clone(), pick(&mut self.rng, &[MS, 300 * MS]));
        self.take(Step::Add);
        for host in (&self.newest - &old).into_iter().chain(old.clone()) {
            self.give(host, self.newest.clone(), !old.contains(&host));
            self.site.run_for(self.rng.random_range(0..span))?;
        }
        self.settle()?;
        let out = self.newest.iter().find(|&&host| self.site.terms_ended(host) > 0);
        demand!(out.is_none(), "needless out", "{out:?} went out as the list grew");
        Ok(())
    }

    fn settle(&mut self) -> Verdict {
        self.take(Step::Mend);
        self.stop(&(&self.all() - &self.newest));
        Vec::from_iter(self.running.keys().copied())
            .into_iter()
            .for_each(|it| self.give(it, self.newest.clone(), false));
        let may_be_refused = self.earlier.iter().any(|list| {
            2 * list.iter().take(JUDGES).filter(|judge| !self.newest.contains(judge)).count() > list.len().min(JUDGES)
        });
        for (index, host) in self.newest.clone().into_iter().enumerate() {
            if !self.running.contains_key(&host) {
                self.give(host, self.newest.clone(), true);
            }
            if may_be_refused && index < JUDGES {
                self.site.world[host].endpoint.vouch_for_list();
            }
        }
        self.site.run_for(IN_WITHIN)?;
        let out = Vec::from_iter(self.newest.iter().filter(|&&host| self.site.view(host).is_none()));
        demand!(self.site.are_the_cluster(&Vec::from_iter(self.newest.clone())), "cluster heals", "{out:?} are out");
        self.running.values_mut().for_each(|it| it.has_been_in = true);
        Ok(())
    }

    fn take(&mut self, step: Step) {
        self.note(step);
        let (all, newest, running) = (self.all(), self.newest.clone(), Hosts::from_iter(self.running.keys().copied()));
        match step {
            Step::Add => {
                let added = self.some_of(&all - &newest);
                self.edit(&newest | &added);
            }
            Step::Remove => {
                let removed = self.some_of(newest.clone());
                self.edit(&newest - &removed);
                if self.rng.random() {
                    self.stop(&(&newest - &self.newest));
                }
            }
            Step::GoBack => self.edit(self.earlier.last().cloned().unwrap_or_default()),
            Step::StartStopped => self.give_some(&newest - &running, true),
            Step::Reload => self.give_some(&newest & &running, false),
            Step::Deploy => self.give_some(newest, true),
            Step::Restart => {
                self.some_of(&newest & &running).into_iter().for_each(|it| self.give(it, self.lists[&it].clone(), true))
            }
            Step::Stop => {
                let stopped = running.into_iter().choose_multiple(&mut self.rng, 2);
                self.stop(&Hosts::from_iter(stopped));
            }
            Step::Split => {
                let lowest = all.iter().copied().take(self.rng.random_range(1..all.len())).collect();
                let side = if self.rng.random() { lowest } else { self.some_of(all) };
                self.split(side);
            }
            Step::SplitByList => self.split(all.into_iter().filter(|it| self.lists.get(it) == Some(&newest)).collect()),
            Step::RemoveCutOff => {
                let kept = self.some_of(&newest & &running);
                self.split(kept.clone());
                self.edit(kept.clone());
                kept.iter().for_each(|&host| self.give(host, kept.clone(), false));
            }
            Step::Loss => {
                let mut wires = self.site.wires.borrow_mut();
                (wires.loss, wires.jitter) = (pick(&mut self.rng, &[0.02, 0.3]), pick(&mut self.rng, &[0, 400 * MS]));
            }
            Step::Mend => {
                let mut wires = self.site.wires.borrow_mut();
                (wires.faults, wires.loss, wires.jitter) = Default::default();
            }
        }
    }

    fn note(&mut self, what: impl std::fmt::Debug) {
        _ = writeln!(self.trace, "{:?} {what:?}", self.site.world.now());
    }

    fn all(&self) -> Hosts {
        (0..self.site.machines.len() as u8).map(HostId).collect()
    }

    /// Often all of them.
    fn some_of(&mut self, hosts: Hosts) -> Hosts {
        let mut hosts = Vec::from_iter(hosts);
        hosts.shuffle(&mut self.rng);
        hosts.truncate(self.rng.random_range(1..=1 + 3 * hosts.len() / 2));
        Hosts::from_iter(hosts)
    }

    fn split(&mut self, side: Hosts) {
        self.note(("cut off", &side));
        let mut wires = self.site.wires.borrow_mut();
        wires.faults.clear();
        wires.cut(&Vec::from_iter(&self.all() - &side), &Vec::from_iter(side));
    }

    /// A gateway that was taken off the list is stopped before it is put back.
    fn edit(&mut self, list: Hosts) {
        if !list.is_empty() {
            self.note(("the list is", &list));
            self.stop(&(&list - &self.newest));
            self.earlier.push(std::mem::replace(&mut self.newest, list));
        }
    }

    fn stop(&mut self, hosts: &Hosts) {
        for &host in hosts {
            if self.running.remove(&host).is_some() {
                self.note(("stops", host));
                self.site.kill(host);
            }
        }
    }

    fn give_some(&mut self, hosts: Hosts, starts: bool) {
        self.some_of(hosts).into_iter().for_each(|host| self.give(host, self.newest.clone(), starts));
    }

    fn give(&mut self, host: HostId, list: Hosts, starts: bool) {
        self.note((if starts { "starts" } else { "reloads" }, host));
        self.site.set_list(host, &Vec::from_iter(list.clone()));
        self.lists.insert(host, list);
        if starts {
            self.site.restart(host, |_| {});
            self.running.insert(host, Process { has_been_in: false });
        }
        for list in BTreeSet::from_iter(self.lists.values().cloned()) {
            if self.is_fresh_start(&list) {
                self.stop(&(&self.all() - &list.iter().flat_map(|host| &self.lists[host]).copied().collect()));
            }
        }
    }

    /// That is the operator's word that no gateway runs which is on none of their lists.
    fn is_fresh_start(&self, list: &Hosts) -> bool {
        let is_near = |host: &HostId| self.running.contains_key(host) && (&self.lists[host] ^ list).len() <= 1;
        list.iter().all(is_near) && list.iter().all(|host| !self.running[host].has_been_in)
    }
}
