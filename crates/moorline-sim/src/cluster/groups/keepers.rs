//! Seeds that aim at a log's keepers: one fault amid a succession, or a fault that takes both and kills nobody.

use super::one_fault::Fault;
use super::{Run, Scene};
use crate::check::Verdict;
use crate::choice::pick;
use crate::world::{MS, SECOND};
use moorline_core::Micros;
use rand::Rng;
use rand::seq::SliceRandom;
use std::fmt::Write;

impl Run {
    /// Rooms change their keepers, since a gateway returns or leaves. Amid that a gateway fails, one wire at a time.
    pub(super) fn play_succession(&mut self) -> Verdict {
        self.pass(2 * SECOND)?;
        let mut hosts = self.scene.gateways.clone();
        hosts.shuffle(&mut self.rng);
        let absence = pick(&mut self.rng, &[None, Some(Fault::Kill), Some(Fault::Pause), Some(Fault::CutOff)]);
        // A judge that has just returned may not yet make up a majority.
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
        let has_recruit = |scene: &Scene| rooms.iter().any(|&room| scene.keepers(room).len() > 2);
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
