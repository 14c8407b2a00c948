//! Which gateways are heard, but too slow to hold copies. All must acknowledge, so one slow copy delays its shards.
//!
//! A bench moves all of a gateway's copies, and later moves them back. That pays for a fault or two, and feeds an overload.
//! So the more gateways have lately been in trouble, the more evidence it takes.

use crate::{Id, Micros, Report};
use std::collections::{BTreeMap, BTreeSet};

/// It doubles for a gateway that is soon benched again, since each trial delays rooms.
const BENCH_MIN: Micros = 5_000_000;
const BENCH_MAX: Micros = 40_000_000;

/// How long it is remembered that a gateway was blamed or slow.
const TROUBLE_KEPT: Micros = 15_000_000;

/// While no more than so many are in trouble, one that is blamed is benched at once.
const FEW: usize = 2;

/// One gateway's word is enough once it has stood this long. The other end of a dead link may have nothing to send.
const INSISTED: Micros = 1_000_000;

/// In an overload only a dead link gets a gateway benched: one that has brought no answer for so long.
const DEAD: Micros = 3_000_000;

#[derive(Clone, Copy)]
struct Bench {
    blamed_at: Micros,
    lasts: Micros,
}

#[derive(Clone, Copy, Default)]
struct Trouble {
    last_at: Micros,
    /// For how long it has been blamed, less a quarter of the time that it has not.
    blamed_for: Micros,
}

#[derive(Default)]
pub(super) struct Benches {
    benches: BTreeMap<Id, Bench>,
    /// Who calls whom late, and since when.
    accusations: BTreeMap<(Id, Id), Micros>,
    troubles: BTreeMap<Id, Trouble>,
    updated_at: Option<Micros>,
    /// So many are in trouble that moving copies would only add to the work.
    pub is_overloaded: bool,
}

impl Benches {
    pub fn has(&self, id: Id, now: Micros) -> bool {
        self.benches.get(&id).is_some_and(|bench| now < bench.blamed_at + bench.lasts)
    }

    /// A witness has had no answer from it at all for over a second.
    pub fn is_unreachable(&self, id: Id, now: Micros) -> bool {
        self.accused_for(id, now) > INSISTED
    }

    fn accused_for(&self, id: Id, now: Micros) -> Micros {
        self.accusations.iter().filter(|(link, _)| link.1 == id).map(|(_, since)| now - since).max().unwrap_or(0)
    }

    pub fn update(&mut self, heard: &BTreeMap<Id, &Report>, now: Micros) {
        let late = |id: Id| heard[&id].late.iter().filter(move |&&peer| peer != id && heard.contains_key(&peer));
        // One that is slow itself, or finds most others late, is no witness.
        let is_witness = |&id: &Id| !heard[&id].is_slow && 2 * late(id).count() < heard.len();
        let (witnesses, others): (Vec<Id>, Vec<Id>) = heard.keys().copied().partition(is_witness);
        // A bench of either end would begin the snapshot again, on another link that it would fill.
        // Only the accuser's word counts, since a gateway whose workers are stuck repeats its last report.
        let links = witnesses.iter().flat_map(|&id| late(id).map(move |&peer| (id, peer)));
        let links = links.filter(|&(id, peer)| !heard[&id].copying_from.contains(&peer));
        self.accusations = links.map(|link| (link, *self.accusations.get(&link).unwrap_or(&now))).collect();
        self.benches.retain(|_, bench| now < bench.blamed_at + bench.lasts + BENCH_MAX);

        let (blamed, passed) = (self.blame(now), now - self.updated_at.replace(now).unwrap_or(now));
        blamed.iter().chain(&others).for_each(|&id| self.troubles.entry(id).or_default().last_at = now);
        // One that has fallen silent is often blamed first. That is a fault, and no sign of an overload.
        self.troubles.retain(|id, trouble| heard.contains_key(id) && now < trouble.last_at + TROUBLE_KEPT);
        for (id, Trouble { blamed_for, .. }) in &mut self.troubles {
            *blamed_for = if blamed.contains(id) {
                (*blamed_for + passed).min(DEAD)
            } else {
                blamed_for.saturating_sub(passed / 4)
            };
        }
        // As many as one zone of three may have, but never half.
        let most = heard.len().div_ceil(3).min(heard.len().saturating_sub(1) / 2);
        self.is_overloaded = self.troubles.len() > most;

        for id in blamed {
            let is_proved = match self.troubles.len() {
                _ if self.is_overloaded => self.accused_for(id, now) > DEAD,
                ..=FEW => true,
                _ => self.troubles[&id].blamed_for > INSISTED,
            };
            if is_proved {
                let growth = if self.has(id, now) { 1 } else { 2 };
                let lasts = self.benches.get(&id).map_or(BENCH_MIN, |bench| BENCH_MAX.min(bench.lasts * growth));
                self.benches.insert(id, Bench { blamed_at: now, lasts });
            }
        }

        // The newest evidence wins, so that a wrong guess does not keep the right one out.
        let benched = heard.keys().filter(|&&id| self.has(id, now));
        let benched: BTreeSet<_> = benched.map(|id| (self.benches[id].blamed_at, *id)).collect();
        benched.iter().rev().skip(most).for_each(|(_, id)| _ = self.benches.remove(id));
    }

    /// The fewest gateways that explain all late links, by a greedy choice.
    fn blame(&self, now: Micros) -> Vec<Id> {
        let (mut links, mut blamed) = (self.accusations.clone(), Vec::new());
        loop {
            let mut accusers = BTreeMap::<Id, usize>::new();
            links.keys().for_each(|link| *accusers.entry(link.1).or_default() += 1);
            // Nobody is blamed for accusing: the last living copy accuses both others.
            // Two that accuse only each other give no clue which is at fault, so that needs insisting too.
            let is_credible = |&(&(_, to), &since): &(&(Id, Id), &Micros)| accusers[&to] > 1 || since + INSISTED < now;
            let suspects = links.iter().filter(is_credible).map(|(link, _)| link.1);
            let Some(worst) = suspects.max_by_key(|&id| (accusers[&id], self.has(id, now))) else { return blamed };
            links.retain(|link, _| link.0 != worst && link.1 != worst);
            blamed.push(worst);
        }
    }
}
