//! Seeds with exactly one fault, which excuses only its victim's members, and no message but a killed gateway's own.

use super::{Ending, IN_WITHIN, Run, Weather};
use crate::check::{Verdict, demand};
use crate::choice::pick;
use crate::world::{HostId, MS, SECOND};
use moorline_core::Micros;
use rand::Rng;
use rand::seq::SliceRandom;
use std::fmt::Write;

/// The longest that a message of another gateway may wait, however long the fault lasts.
const ORDERED_WITHIN: Micros = 7 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Kill,
    Pause,
    CutOff,
    /// Nothing reaches the victim.
    Deaf,
    /// Nothing leaves it.
    Mute,
    /// Both ends are its victims.
    CutLink,
    /// Half of its packets are lost, each way.
    Lossy,
}

impl Run {
    pub(super) fn play_one_fault(&mut self) -> Verdict {
        debug_assert_eq!(self.weather, Weather::OneFault);
        // A cluster may need all its voters until it has had them for a while.
        let calm = self.rng.random_range(2 * SECOND..3 * SECOND);
        self.pass(calm)?;
        let mut hosts = self.scene.gateways.clone();
        hosts.shuffle(&mut self.rng);
        let kinds = [Fault::Kill, Fault::Pause, Fault::CutOff, Fault::Deaf, Fault::Mute, Fault::CutLink];
        let fault = pick(&mut self.rng, &kinds);
        let span = match self.rng.random_range(0..40) {
            0 => 130 * SECOND,
            1 => 70 * SECOND,
            2..8 => 20 * SECOND,
            8..16 => self.rng.random_range(3 * SECOND..9 * SECOND),
            _ => self.rng.random_range(500 * MS..3 * SECOND),
        };
        let (victims, others) = hosts.split_at(if fault == Fault::CutLink { 2 } else { 1 });
        if fault != Fault::CutLink && self.rng.random_ratio(1, 3) {
            let leaver = pick(&mut self.rng, &hosts);
            _ = writeln!(self.trace, "{leaver:?} hands its logs over");
            self.scene.site.cluster(leaver).hand_over_logs();
            self.scene.run_for(self.rng.random_range(0..10 * MS))?;
        }
        _ = writeln!(self.trace, "{:?} {fault:?} {victims:?} for {span} µs", self.scene.site.world.now());
        self.scene.record().set_victims(victims);
        self.strike(fault, victims, others);
        self.bear(span, others)?;
        self.recover()?;
        self.judge_one_fault()
    }

    /// Lets a fault last, while the messages of the `others` must go on.
    pub(super) fn bear(&mut self, span: Micros, others: &[HostId]) -> Verdict {
        for step in (0..span).step_by(ORDERED_WITHIN as usize) {
            self.add_phones();
            let counts = self.scene.record().accepted_so_far();
            self.pass((span - step).min(ORDERED_WITHIN))?;
            if span - step >= ORDERED_WITHIN {
                self.scene.record().judge_pace(&counts, &self.scene.processes_of(others))?;
            }
        }
        Ok(())
    }

    pub(super) fn recover(&mut self) -> Verdict {
        self.mend();
        self.pass(IN_WITHIN + 3 * SECOND)?;
        self.scene.record().set_victims(&[]);
        self.add_phones();
        self.pass(SECOND)?;
        self.scene.settle()
    }

    pub(super) fn judge_one_fault(&mut self) -> Verdict {
        self.scene.record().judge_senders()?;
        self.judge_bystanders()?;
        self.judge_leftovers()
    }

    pub(super) fn strike(&mut self, fault: Fault, victims: &[HostId], others: &[HostId]) {
        let wires = self.scene.site.wires.clone();
        match fault {
            Fault::Kill => self.scene.kill(victims[0]),
            Fault::Pause => self.scene.site.world[victims[0]].paused = true,
            Fault::CutOff => wires.borrow_mut().cut(victims, others),
            Fault::Deaf => wires.borrow_mut().cut_one_way(others, victims),
            Fault::Mute => wires.borrow_mut().cut_one_way(victims, others),
            Fault::Lossy => {
                let pairs = victims.iter().flat_map(|&one| others.iter().flat_map(move |&it| [(one, it), (it, one)]));
                wires.borrow_mut().lossy.extend(pairs.map(|pair| (pair, 0.5)));
            }
            Fault::CutLink => wires.borrow_mut().cut(&victims[..1], &victims[1..]),
        }
    }

    fn judge_bystanders(&self) -> Verdict {
        let record = self.scene.record();
        for (index, party) in record.parties.iter().enumerate() {
            let is_excused = party.phone.is_some_and(|phone| record.phones[&phone].has_met_victim);
            let is_lost = party.is_lost || party.ending == Some(Ending::Lost);
            demand!(is_excused || !is_lost, "needless loss", "{index} has lost room {}", party.room);
        }
        // One that the balancer gave to the victim may never have had a handler.
        for (host, phone) in record.phones.iter().filter(|(_, it)| !it.has_met_victim && !it.is_closed) {
            let is_behind_victim = self.scene.way_in(*host).is_some_and(|it| record.past_victims.contains(&it));
            demand!(phone.end.is_none() || is_behind_victim, "needless end", "{host:?} ended with {:?}", phone.end);
        }
        Ok(())
    }
}
