//! Seeds in which two gateways, or a whole zone, fail at once. As with one fault, that excuses only the victims' members,
//! and no message but a killed gateway's own.

use super::Run;
use super::one_fault::Fault;
use crate::check::Verdict;
use crate::choice::pick;
use crate::world::{HostId, MS, SECOND};
use rand::Rng;
use rand::seq::SliceRandom;
use std::fmt::Write;

pub(super) const ZONES: u8 = 3;
const FAULTS: [Fault; 6] = [Fault::Kill, Fault::Kill, Fault::Pause, Fault::CutOff, Fault::Deaf, Fault::Mute];

impl Run {
    /// Both hold copies of one room, and each fails in its own way.
    pub(super) fn play_two_faults(&mut self) -> Verdict {
        self.await_copies()?;
        let room = self.scene.record().plan.rooms[0];
        let mut victims = self.scene.copies(room);
        victims.shuffle(&mut self.rng);
        let faults = Vec::from_iter(victims[..2].iter().map(|&victim| (victim, pick(&mut self.rng, &FAULTS))));
        self.play_faults(&faults)
    }

    /// Its gateways fail alike, and may still reach each other.
    pub(super) fn play_zone(&mut self) -> Verdict {
        self.await_copies()?;
        let (zone, fault) = (self.rng.random_range(0..ZONES), pick(&mut self.rng, &FAULTS));
        let victims = self.scene.gateways.iter().filter(|&&host| self.scene.site.machine(host).zone == zone);
        self.play_faults(&Vec::from_iter(victims.map(|&victim| (victim, fault))))
    }

    /// A cluster that has just been founded is still spreading its copies.
    fn await_copies(&mut self) -> Verdict {
        let calm = self.rng.random_range(2 * SECOND..3 * SECOND);
        self.pass(calm)
    }

    fn play_faults(&mut self, faults: &[(HostId, Fault)]) -> Verdict {
        let victims = Vec::from_iter(faults.iter().map(|&(victim, _)| victim));
        let others = Vec::from_iter(self.scene.gateways.iter().copied().filter(|it| !victims.contains(it)));
        let span = pick(&mut self.rng, &[SECOND, 3 * SECOND, 8 * SECOND, 8 * SECOND, 20 * SECOND]);
        let (span, gap) = (self.rng.random_range(span * 7 / 8..span), pick(&mut self.rng, &[0, 0, 5 * MS, 600 * MS]));
        _ = writeln!(self.trace, "{:?} {faults:?}, up to {gap} µs apart, for {span} µs", self.scene.site.world.now());
        self.scene.record().set_victims(&victims);
        for &(victim, fault) in faults {
            self.strike(fault, &[victim], &others);
            self.scene.run_for(self.rng.random_range(0..=gap))?;
        }
        self.bear(span, &others)?;
        self.recover()?;
        self.judge_one_fault()
    }
}
