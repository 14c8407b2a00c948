//! How a list comes into force. journal/one-cluster.md has the argument.
//!
//! Its judges hear every gateway on it, twice. Once all have the list, its bench joins those in force. Once all know
//! that, and the leases from before have run out, the older benches are retired.

use super::HOLD;
use super::beat::{Beat, Summary};
use super::bench::{Bench, InForce, JUDGES_MAX, Judges, Location, Locations};
use super::view::mix;
use crate::{Instant, Micros};
use std::collections::BTreeMap;

/// A process that has been silent for so long may have been followed by one with another list.
const FORGET_AFTER: Micros = 2 * HOLD;

/// A process that has agreed to the next step in all of its beats for some time.
struct Witness {
    since: Instant,
    /// Its last beat was sent after this.
    until: Instant,
    has_word: bool,
    /// The present one first.
    locations: Locations,
}

#[derive(Default)]
pub(super) struct Census {
    listed: BTreeMap<u16, Location>,
    /// The list's judges. It has no generation yet.
    pub bench: Bench,
    pub digest: u64,
    pub has_word: bool,
    /// By number and incarnation.
    witnesses: BTreeMap<(u16, u64), Witness>,
    /// When judges that are off the list were first known to have its bench.
    informed: BTreeMap<u16, (Instant, Locations)>,
    /// The highest generation that a gateway off the list has told of.
    overheard: u64,
}

fn digest_of(gateway: u16, location: Location) -> u64 {
    mix(!(u64::from(location.0) << 16 | u64::from(gateway)))
}

impl Census {
    /// Returns whether it has changed.
    pub fn set_list(&mut self, listed: BTreeMap<u16, Location>) -> bool {
        let is_new = listed != self.listed;
        if is_new {
            let (judges, locations) = listed.iter().map(|(&judge, &at)| (judge, at)).take(JUDGES_MAX).unzip();
            *self = Self {
                bench: Bench { generation: 0, judges, locations },
                digest: listed.iter().fold(0, |digest, (&number, &at)| digest ^ digest_of(number, at)),
                listed,
                ..Self::default()
            };
        }
        is_new
    }

    pub fn location_of(&self, gateway: u16) -> Option<Location> {
        self.listed.get(&gateway).copied()
    }

    /// Judges that 0.2.0 has told of serve meanwhile as the list's. They get their locations once most of them agree.
    pub fn is_pending(&self, in_force: &InForce) -> bool {
        !in_force.benches().iter().all(|bench| bench.may_have_judges_of(&self.bench))
    }

    /// For when the benches in force have changed.
    pub fn begin_again(&mut self) {
        (self.witnesses, self.informed) = Default::default();
    }

    /// A first start outranks such a gateway's benches, which it would otherwise go on counting, alone or beside the new one.
    pub fn overhear(&mut self, theirs: &InForce, in_force: &InForce) {
        let foreign = theirs.benches().iter().filter(|it| theirs.is_known() && !in_force.benches().contains(it));
        self.overheard = foreign.map(|it| it.generation).fold(self.overheard, u64::max);
    }

    /// Takes a beat that is no replay. A judge that `is_out`, and whose list has too few of the judges in force to let it in,
    /// does not wait for the end of a change by one gateway.
    pub fn on_beat(&mut self, now: Instant, beat: &Beat, in_force: &InForce, is_out: bool) {
        let Beat { entry, stamp, summary: said, .. } = beat;
        let is_lost =
            |it: &Bench| 2 * it.judges.iter().filter(|it| self.listed.contains_key(it)).count() <= it.judges.len();
        let is_stranded = is_out && in_force.benches().iter().any(is_lost);
        let covers = |list| list == self.digest || is_stranded && self.hears_the_difference(list, beat, in_force);
        let process = (entry.peer.gateway, entry.peer.term.incarnation);
        let agrees = match (said.list, in_force.newest_with(&self.bench)) {
            (None, _) => self.is_pending(in_force) && said.judges == self.bench.judges && said.is_ready,
            (Some(list), None) => covers(list) && said.is_ready,
            (Some(list), Some(bench)) => covers(list) && said.in_force.benches().contains(bench),
        };
        if agrees {
            let has_word = said.has_word && said.judges == self.bench.judges;
            let locations = [Location::of(entry.address)].into_iter().chain(said.locations.clone()).collect();
            let new = Witness { since: now, until: stamp.at, has_word, locations };
            let witness = self.witnesses.entry(process).or_insert(new);
            (witness.until, witness.has_word) = (stamp.at, has_word);
        } else {
            self.witnesses.remove(&process);
        }
    }

    /// Whether that list differs by one gateway, which this census hears too. A judge of the longer list takes its own.
    /// At a first start it may have none but that gateway, to which the others do not beat.
    fn hears_the_difference(&self, list: u64, Beat { entry, summary: said, .. }: &Beat, in_force: &InForce) -> bool {
        let may_be_sender = said.judges == self.bench.judges || !in_force.is_known();
        let sender = may_be_sender.then(|| (entry.peer.gateway, Location::of(entry.address)));
        let mut heard = self.witnesses.iter().map(|(&(gateway, _), it)| (gateway, it.locations[0])).chain(sender);
        heard.any(|(gateway, at)| list ^ self.digest == digest_of(gateway, at))
    }

    pub fn on_answer(&mut self, now: Instant, judge: u16, at: &Locations, said: &Summary, in_force: &InForce) {
        let knows = in_force.newest_with(&self.bench).is_some_and(|bench| said.in_force.benches().contains(bench));
        if knows && !self.listed.contains_key(&judge) {
            self.informed.entry(judge).or_insert((now, at.clone()));
        }
    }

    fn witnesses_of(&self, gateway: u16) -> impl Iterator<Item = &Witness> {
        self.witnesses.range((gateway, 0)..=(gateway, u64::MAX)).map(|(_, witness)| witness)
    }

    /// The gateways of the list that have yet to agree to the next step.
    pub fn unheard(&self) -> impl Iterator<Item = u16> {
        self.listed.keys().copied().filter(|&gateway| self.witnesses_of(gateway).next().is_none())
    }

    /// A majority of an older bench that is off the list and silent. It may be cut off and still a cluster, so the list
    /// is refused, until each of its judges has the operator's word that they have stopped.
    pub fn silent_majority(&self, in_force: &InForce) -> Option<Judges> {
        let has_word = self.bench.judges.iter().all(|&judge| self.witnesses_of(judge).any(|it| it.has_word));
        let is_silent = |&(judge, at): &(u16, Location)| {
            let witnessed =
                self.witnesses_of(judge).filter(|_| self.listed.contains_key(&judge)).map(|it| &it.locations);
            !witnessed.chain(self.informed.get(&judge).map(|it| &it.1)).any(|locations| at.is_among(locations))
        };
        in_force.benches().iter().filter(|_| !has_word).find_map(|bench| {
            let silent = Judges::from_iter(bench.located_judges().filter(is_silent).map(|it| it.0));
            (2 * silent.len() > bench.judges.len()).then_some(silent)
        })
    }

    /// What is in force after the next step, if that is due.
    pub fn step(&mut self, now: Instant, in_force: &InForce) -> Option<InForce> {
        self.witnesses.retain(|_, witness| now - witness.until < FORGET_AFTER);
        if !self.is_pending(in_force) && !in_force.is_changing() {
            // The same judges with locations only ask more of everybody, so a dead gateway need not hold that up.
            let agreeing = self.bench.judges.iter().filter(|&&it| self.witnesses_of(it).next().is_some()).count();
            let generation = in_force.generation().filter(|_| 2 * agreeing > self.bench.judges.len())?;
            return Some(in_force.with(Bench { generation, ..self.bench.clone() }));
        }
        if self.unheard().next().is_some() {
            return None;
        }
        let is_high_enough = |bench: &&Bench| in_force.is_known() || bench.generation > self.overheard;
        let Some(bench) = in_force.newest_with(&self.bench).filter(is_high_enough) else {
            let generation = in_force.generation().unwrap_or(self.overheard).saturating_add(1);
            return Some(in_force.with(Bench { generation, ..self.bench.clone() }));
        };
        // All must have known at one instant, or one that restarts could learn the older benches alone from another.
        let instant = self.witnesses.values().map(|it| it.since).chain(self.informed.values().map(|it| it.0)).max()?;
        let have_all_known = self.listed.keys().all(|&it| self.witnesses_of(it).any(|it| it.until >= instant));
        (have_all_known && now - instant >= HOLD && self.silent_majority(in_force).is_none())
            .then(|| in_force.retiring_before(bench))
    }
}
