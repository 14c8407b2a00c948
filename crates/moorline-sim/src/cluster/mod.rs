//! Gateways in a cluster: a [`Site`] for scripted tests, and seeds that put one through faults.
//!
//! Every seed is judged on its events, on its links' order, and on healing in time. A mild one has only what must cost no
//! message and no living gateway its place.

mod control;
mod courier;
mod faults;
pub mod groups;
pub mod moves;
mod network;
mod raft;
mod site;

pub use courier::{Courier, Diary};
pub use network::Wires;
pub use raft::Raft;
pub use site::{Machine, Site};

use crate::Report;
use crate::check::{Verdict, demand};
use crate::choice::{Weighted, pick};
use crate::run::panics;
use crate::world::{HostId, MS, SECOND};
use faults::{Fault, HARSH, MILD, OF_RAFT};
use moorline_core::{Metric, Micros};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::fmt::Write;

/// How long faults come for.
const STORM: Micros = 20 * SECOND;
/// docs/cluster.md promises these.
const IN_WITHIN: Micros = 5 * SECOND;
const OUT_WITHIN: Micros = 1700 * MS;
/// Two links that the sibling has forgotten may have to go unanswered first.
const LINKED_WITHIN: Micros = 5 * SECOND;
/// The thousandths by which clocks' rates may differ.
const HASTE_MAX: u64 = 80;

/// Runs one seed of a cluster. The same seed always gives the same report.
pub fn run_cluster(seed: u64) -> Report {
    let mut run = Run::new(seed);
    let (verdict, panic) = panics::watch(|| run.play());
    for diary in run.site.machines.iter().map(|machine| machine.couriers[0].diary()) {
        diary.events.iter().for_each(|(event, count)| *run.reached.entry(event).or_default() += count);
    }
    Report { violation: verdict.and_then(Result::err).or(panic), reached: run.reached, trace: run.trace }
}

struct Run {
    rng: StdRng,
    site: Site,
    is_mild: bool,
    /// The machines that should have a process.
    hosts: Vec<HostId>,
    /// Each machine's step of the keyring's rolls.
    keyring_steps: Vec<u8>,
    /// In a mild seed: how many processes each machine has had reason to end.
    excused: Vec<u64>,
    reached: BTreeMap<&'static str, u64>,
    trace: String,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut rng, mut site) = (StdRng::seed_from_u64(seed), Site::new(seed));
        let (count, is_mild) = (pick(&mut rng, &[1, 2, 3, 3, 3, 4, 5, 5, 8, 9, 12]), rng.random_ratio(1, 3));
        site.workers = pick(&mut rng, &[1, 1, 2, 4]);
        site.world.scheduling.misrouted = pick(&mut rng, &[0.0, 0.0, 0.3]);
        site.wires.borrow_mut().has_detours = true;
        let mut numbers = Vec::from_iter(0..40);
        numbers.shuffle(&mut rng);
        let hosts = Vec::from_iter(numbers[..count + 2].iter().map(|&number| site.add(number)));
        let listed = hosts[..count].to_vec();
        for &host in &hosts {
            site.machines[usize::from(host.0)].haste = pick(&mut rng, &[0, 0, HASTE_MAX]);
            (!listed.contains(&host)).then(|| site.kill(host));
        }
        let trace =
            format!("seed {seed}: mild {is_mild}, {} workers, numbers {:?}\n", site.workers, &numbers[..count + 2]);
        let (keyring_steps, excused) = (vec![0; hosts.len()], vec![0; hosts.len()]);
        Self { rng, site, is_mild, hosts: listed, keyring_steps, excused, reached: BTreeMap::new(), trace }
    }

    fn note(&mut self, what: impl std::fmt::Debug) {
        _ = writeln!(self.trace, "{:?} {what:?}", self.site.world.now());
    }

    fn play(&mut self) -> Verdict {
        if self.is_mild || self.rng.random() {
            self.settle()?;
        }
        let mut all = if self.is_mild { MILD.to_vec() } else { [&MILD[..], &HARSH].concat() };
        all.extend(OF_RAFT.into_iter().filter(|_| !self.is_mild));
        let (faults, end) = (Weighted::<Fault>::subset(&mut self.rng, 0.6, &all), self.site.world.now() + STORM);
        while self.site.world.now() < end {
            if let Some(fault) = faults.draw(&mut self.rng) {
                self.cause(fault)?;
            }
            let span = pick(&mut self.rng, &[20 * MS, 200 * MS, 600 * MS, 2 * SECOND]);
            let span = self.rng.random_range(0..span);
            self.chat_for(span)?;
        }
        self.heal();
        self.site.run_for(IN_WITHIN)?;
        self.check_views()?;
        self.check_links()?;
        self.check_diaries()
    }

    /// Lets time pass, while couriers send.
    fn chat_for(&mut self, span: Micros) -> Verdict {
        let (end, hosts) = (self.site.world.now() + span, self.hosts.clone());
        while self.site.world.now() < end {
            let (from, to) = (pick(&mut self.rng, &hosts), pick(&mut self.rng, &hosts));
            let (courier, is_bulk) = (self.rng.random_range(0..2), self.rng.random_ratio(1, 60));
            let (count, len) = if is_bulk { (3, 150_000) } else { (2, self.rng.random_range(0..300)) };
            if self.site.machine(from).is_alive {
                (0..count).for_each(|_| _ = self.site.send(from, to, courier, len));
            }
            self.site.run_for((50 * MS).min(end - self.site.world.now()))?;
        }
        if self.is_mild {
            let out = hosts.iter().find(|&&host| self.site.departures(host) > self.excused[usize::from(host.0)]);
            demand!(out.is_none(), "needless out", "{out:?} went out");
        }
        Ok(())
    }

    fn heal(&mut self) {
        self.note("all is healed");
        let mut wires = self.site.wires.borrow_mut();
        (wires.faults, wires.loss, wires.jitter) = Default::default();
        drop(wires);
        self.site.mend_raft();
        for host in self.hosts.clone() {
            if !self.site.machine(host).is_alive {
                self.site.restart(host, |_| {});
            }
            (self.site.world[host].paused, self.site.world[host].slowdown) = (false, 1);
            self.site.machine(host).couriers.iter().for_each(|courier| courier.set_deaf(false));
        }
    }

    /// Waits until all are in, and have been for long enough that nothing from before can put one out.
    fn settle(&mut self) -> Verdict {
        self.site.run_for(IN_WITHIN)?;
        self.check_views()
    }

    fn check_views(&self) -> Verdict {
        let hosts = self.hosts.clone();
        let views = Vec::from_iter(hosts.iter().map(|&host| self.site.view(host)));
        demand!(self.site.are_the_cluster(&hosts), "cluster heals", "the views are {views:?}");
        Ok(())
    }

    fn check_links(&mut self) -> Verdict {
        let hosts = self.hosts.clone();
        let pairs = Vec::from_iter(
            hosts.iter().flat_map(|&from| hosts.iter().map(move |&to| (from, to))).filter(|it| it.0 != it.1),
        );
        let count = |site: &Site, (from, to): (HostId, HostId)| {
            let sent = site.machine(from).couriers[0].diary().sent.get(&site.machine(to).number).copied();
            let received = site.machine(to).couriers[0].diary().received.get(&site.machine(from).number).copied();
            (sent.unwrap_or(0), received.unwrap_or(0))
        };
        let before = Vec::from_iter(pairs.iter().map(|&pair| count(&self.site, pair)));
        let has_none = |site: &Site, index: &usize| count(site, pairs[*index]).1 == before[*index].1;
        let mut left = Vec::from_iter(0..pairs.len());
        for _ in 0..LINKED_WITHIN / (100 * MS) {
            left.retain(|index| has_none(&self.site, index));
            left.iter().for_each(|&index| _ = self.site.send(pairs[index].0, pairs[index].1, 0, 10));
            self.site.run_for(100 * MS)?;
        }
        let stuck = left.iter().find(|index| has_none(&self.site, index)).map(|&index| pairs[index]);
        demand!(stuck.is_none(), "links heal", "no message passes between {stuck:?}");
        // Only a process's end may cost a mild seed a message.
        let is_lossless = self.is_mild && self.excused.iter().all(|&count| count == 0);
        let short =
            pairs.iter().map(|&pair| (pair, count(&self.site, pair))).find(|(_, (sent, received))| sent != received);
        demand!(!is_lossless || short.is_none(), "links lose nothing", "sent and received: {short:?}");
        Ok(())
    }

    fn check_diaries(&mut self) -> Verdict {
        for host in self.hosts.clone() {
            for diary in self.site.machine(host).couriers.iter().map(|courier| courier.diary()) {
                demand!(!diary.is_waiting(), "cluster events", "{host:?} still waits for a dial or for room");
            }
            let ends = self.site.machine(host).couriers[0].diary().link_ends();
            let has_one_each = ends.is_sorted_by(|one, next| one < next);
            demand!(has_one_each, "one link", "{host:?} has links to {ends:?}");
            let players = self.site.world[host].count(Metric::Connections);
            demand!(players == 0, "links are no players", "{host:?} counts {players} connections");
        }
        Ok(())
    }
}
