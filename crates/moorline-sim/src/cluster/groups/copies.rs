//! Seeds that aim at a log's copies: one fault amid a succession, or faults that take several.

use super::one_fault::Fault;
use super::{Run, Scene};
use crate::check::Verdict;
use crate::choice::pick;
use crate::world::{HostId, MS, SECOND};
use moorline_core::Micros;
use rand::Rng;
use rand::seq::SliceRandom;
use std::fmt::Write;

impl Run {
    /// Rooms change their copies, since a gateway returns or leaves. Amid that a gateway fails, one wire at a time.
    pub(super) fn play_succession(&mut self) -> Verdict {
        self.pass(2 * SECOND)?;
        let mut hosts = self.scene.gateways.clone();
        hosts.shuffle(&mut self.rng);
        let absence = pick(&mut self.rng, &[None, Some(Fault::Kill), Some(Fault::Pause), Some(Fault::CutOff)]);
        // A voter that has just returned may not yet make up a majority.
        let is_own_victim = absence.is_some() && hosts.len() < 5 || self.rng.random();
        let (victim, others) = hosts.split_at(1);
        let (mover, victims) = if is_own_victim { (hosts[0], victim) } else { (hosts[1], &hosts[..2]) };
        self.scene.record().set_victims(if absence.is_some() { victims } else { victim });
        if let Some(fault) = absence {
            self.strike(fault, &[mover], &Vec::from_iter(hosts.iter().copied().filter(|&it| it != mover)));
            self.pass(2 * SECOND)?;
            self.mend();
        }
        let hop = self.spread_out();
        _ = writeln!(self.trace, "{mover:?} is back from {absence:?}, or leaves. A hop takes up to {hop} µs");
        if absence.is_none() {
            self.scene.site.cluster(mover).hand_over_logs();
        }
        let rooms = self.scene.record().plan.rooms.clone();
        let has_recruit = |scene: &Scene| rooms.iter().any(|&room| scene.copies(room).len() > 2);
        // A copy that has lapsed is no recruit's.
        self.scene.run_until(SECOND, |scene| !has_recruit(scene))?;
        self.scene.run_until(3 * SECOND, has_recruit)?;
        let hops = pick(&mut self.rng, &[1, 2, 6]);
        self.scene.run_for(self.rng.random_range(0..hops * hop))?;
        let inward = pick(&mut self.rng, &[0.0, 0.0, 0.5, 1.0]);
        for &other in others {
            let wire = if self.rng.random_bool(inward) { (other, hosts[0]) } else { (hosts[0], other) };
            let wire = self.rng.random_bool(0.5).then_some(wire);
            _ = writeln!(self.trace, "{:?} cut {wire:?}", self.scene.site.world.now());
            self.scene.site.wires.borrow_mut().faults.extend(wire.map(|wire| (wire, None)));
        }
        self.scene.run_for(self.rng.random_range(0..6 * hop))?;
        let fault = pick(&mut self.rng, &[Fault::Kill, Fault::Pause, Fault::CutOff, Fault::Deaf, Fault::Mute]);
        let span = self.rng.random_range(500 * MS..4 * SECOND);
        _ = writeln!(self.trace, "{:?} {fault:?} {victim:?} for {span} µs", self.scene.site.world.now());
        self.strike(fault, victim, others);
        self.pass(span)?;
        self.recover()?;
        self.judge_one_fault()
    }

    /// Makes the wires uneven, so that each step of a succession lasts, and news overtakes. Returns the longest delay.
    fn spread_out(&mut self) -> Micros {
        let (hop, hosts) = (pick(&mut self.rng, &[2 * MS, 30 * MS, 100 * MS, 100 * MS]), &self.scene.gateways);
        let pairs = hosts.iter().flat_map(|&from| hosts.iter().map(move |&to| (from, to)));
        let delays = pairs.map(|pair| (pair, Some(pick(&mut self.rng, &[0, hop / 4, hop]))));
        self.scene.site.wires.borrow_mut().faults.extend(delays);
        hop
    }

    /// Its victims keep going out and taking their rooms back, on links that keep ending.
    pub(super) fn play_loss(&mut self) -> Verdict {
        self.pass(2 * SECOND)?;
        let mut hosts = self.scene.gateways.clone();
        hosts.shuffle(&mut self.rng);
        let (victims, others) = hosts.split_at(pick(&mut self.rng, &[1, 1, 2]));
        _ = writeln!(self.trace, "{:?} Lossy {victims:?}", self.scene.site.world.now());
        self.strike(Fault::Lossy, victims, others);
        self.pass(20 * SECOND)?;
        self.recover()?;
        self.scene.record().judge_acknowledged()?;
        self.judge_leftovers()
    }

    /// The one that is left may have gone on meanwhile, with a third. Messages may be lost, but none may be given twice.
    pub(super) fn play_orphans(&mut self) -> Verdict {
        self.pass(2 * SECOND)?;
        let (room, hosts) = (self.scene.record().plan.rooms[0], self.scene.gateways.clone());
        let all_but = |but: &[HostId]| Vec::from_iter(hosts.iter().copied().filter(|it| !but.contains(it)));
        let mut copies = self.scene.copies(room);
        copies.shuffle(&mut self.rng);
        let [away, doomed, ..] = copies[..] else { return self.recover() };
        let hop = self.spread_out();
        let fault = pick(&mut self.rng, &[Fault::Pause, Fault::CutOff, Fault::Deaf, Fault::Mute]);
        self.strike(fault, &[away], &all_but(&[away]));
        let third = |scene: &Scene| scene.copies(room).into_iter().find(|it| !copies.contains(it));
        let awaits_third: bool = self.rng.random();
        self.scene.run_for(self.rng.random_range(0..1200 * MS))?;
        // These get no answers.
        let askers = Vec::from_iter(all_but(&copies).into_iter().filter(|_| self.rng.random_ratio(1, 3)));
        self.scene.site.wires.borrow_mut().cut_one_way(&[doomed], &askers);
        self.scene.run_until(3 * SECOND * u64::from(awaits_third), |scene| third(scene).is_some())?;
        self.scene.run_for(self.rng.random_range(0..6 * hop + 20 * MS))?;
        self.scene.kill(doomed);
        let (third, next) = (third(&self.scene), pick(&mut self.rng, &[Fault::Kill, Fault::Pause, Fault::CutOff]));
        third.into_iter().for_each(|it| self.strike(next, &[it], &all_but(&[it])));
        _ = writeln!(self.trace, "{fault:?} {away:?}, {doomed:?} dies, {next:?} {third:?}, no answers to {askers:?}");
        let span = self.rng.random_range(2 * SECOND..5 * SECOND);
        self.pass(span)?;
        let mut order = hosts.clone();
        order.shuffle(&mut self.rng);
        for host in order {
            self.scene.site.wires.borrow_mut().faults.retain(|&(from, to), _| from != host && to != host);
            self.scene.site.world[host].paused = false;
            if !self.scene.site.machine(host).is_alive {
                self.scene.restart(host);
            }
            self.add_phones();
            let span = pick(&mut self.rng, &[0, 0, 300 * MS, 2 * SECOND]);
            self.pass(span)?;
        }
        self.pass(5 * SECOND)?;
        self.recover()?;
        self.judge_leftovers()
    }

    /// Two gateways or more are paused or cut off, and return together or in turn.
    pub(super) fn play_split(&mut self) -> Verdict {
        self.pass(2 * SECOND)?;
        let mut hosts = self.scene.gateways.clone();
        hosts.shuffle(&mut self.rng);
        let (victims, others) = hosts.split_at(pick(&mut self.rng, &[2, 2, 2, hosts.len() - 1]));
        let fault = pick(&mut self.rng, &[Fault::Pause, Fault::CutOff, Fault::CutOff, Fault::Deaf, Fault::Mute]);
        let spans = [self.rng.random_range(SECOND..9 * SECOND), pick(&mut self.rng, &[0, 0, SECOND, 7 * SECOND])];
        _ = writeln!(
            self.trace,
            "{:?} {fault:?} {victims:?}, then the first alone: {spans:?}",
            self.scene.site.world.now()
        );
        self.strike(fault, victims, others);
        self.pass(spans[0])?;
        self.mend();
        self.strike(fault, &hosts[..1], &hosts[1..]);
        self.pass(spans[1])?;
        self.recover()?;
        self.scene.record().judge_acknowledged()?;
        self.judge_leftovers()
    }
}
