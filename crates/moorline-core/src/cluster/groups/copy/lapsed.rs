//! A copy whose gateway has been out. It no longer changes, and the log may have gone on without it.
//!
//! If each keeper on its list says that its own copy has lapsed, lists this one and ranks lower, then nobody went on, and
//! this copy is the log. That resumes if the `witness` shows that no other log can have begun, and ends otherwise.

use super::leading::Lead;
use super::letter::Stamp;
use super::{ASK_VISITS, Fate, Keeper, Kept, LogCopy, Role, Word};
use crate::cluster::View;
use crate::cluster::groups::Scope;
use crate::cluster::groups::frame::Frame;
use crate::cluster::groups::way::Way;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How long a gateway that is in waits for keepers during a fault. The group can have no other log meanwhile.
const KEEPER_VISITS: u32 = 25;
/// The same for witnesses. Both are less than members wait.
const WITNESS_VISITS: u32 = 15;

pub(super) struct Lapse {
    /// The last of the copy's term, if it was sure in that.
    last_view: Option<Arc<View>>,
    /// The tickets that have said that they lapsed, and whether each ranks lower.
    heard: BTreeMap<u64, bool>,
    /// The gateway's stay when it last asked at once.
    asked_in: Option<u64>,
    /// The gateways whose messages wait for its verdict.
    askers: BTreeSet<u16>,
    visits: u32,
    visits_in: u32,
    visits_in_vain: u32,
}

pub(super) fn rank(stamp: Stamp, gateway: u16) -> impl Ord {
    (stamp, stamp.home == gateway, gateway)
}

impl Lapse {
    fn ask(scope: Scope<'_>, kept: &Kept) {
        for Keeper { gateway, incarnation, ticket, .. } in kept.others() {
            if let Some(way) = scope.way_to(gateway) {
                kept.send(&way, ticket, Word::Holding { incarnation, lapsed: Some(kept.roster.stamp) });
            }
        }
    }

    pub fn visit(&mut self, scope: Scope<'_>, kept: &Kept) {
        self.visits = self.visits.wrapping_add(1);
        if scope.ring.view.is_some() {
            self.visits_in += 1;
            let will_hear = scope.ring.is_sound && kept.others().all(|it| scope.ring.keeps(it.gateway));
            self.visits_in_vain += u32::from(!will_hear);
        }
        if self.visits.is_multiple_of(ASK_VISITS) {
            Self::ask(scope, kept);
            let call = Frame::LastCall { name: kept.log.name(), epoch: kept.log.epoch() };
            let askers = self.askers.iter().filter(|&&it| scope.ring.is_leaving && scope.ring.has(it));
            askers.flat_map(|&it| scope.way_to(it)).for_each(|way| way.send(&call));
            // Each witness speaks on a link.
            let witnesses = scope.ring.view.iter().flat_map(|view| view.gateways());
            witnesses.filter(|_| self.is_the_log(kept)).for_each(|gateway| _ = scope.way_to(gateway));
        }
    }

    fn is_the_log(&self, kept: &Kept) -> bool {
        kept.others().all(|keeper| self.heard.get(&keeper.ticket) == Some(&true))
    }
}

impl LogCopy {
    pub fn lapse(&mut self, last_view: Option<Arc<View>>) {
        match &self.role {
            Role::Leads(_) => self.kept.log.put_readers_off(self.kept.own.gateway),
            Role::Follows(follow) => self.kept.log.seat(&follow.readers),
            Role::Lapsed(_) => return,
        }
        let (heard, asked_in, askers, visits, visits_in, visits_in_vain) = Default::default();
        self.role = Role::Lapsed(Lapse { last_view, heard, asked_in, askers, visits, visits_in, visits_in_vain });
    }

    /// That gateway has a doubt of its log, or no longer.
    pub fn note_doubt(&mut self, gateway: u16, has_doubt: bool) {
        if let Role::Lapsed(lapse) = &mut self.role {
            _ = if has_doubt { lapse.askers.insert(gateway) } else { lapse.askers.remove(&gateway) };
        }
    }

    pub fn askers(&self) -> impl Iterator<Item = u16> {
        let lapse = if let Role::Lapsed(lapse) = &self.role { Some(lapse) } else { None };
        lapse.into_iter().flat_map(|lapse| lapse.askers.iter().copied())
    }

    pub(super) fn on_letter_when_lapsed(&mut self, way: &Way, from: u64, word: &Word<'_>) -> Option<Word<'static>> {
        let (Role::Lapsed(lapse), kept) = (&mut self.role, &self.kept) else { return None };
        match (kept.roster.find(from), word) {
            (Some(sender), &Word::Holding { lapsed: Some(stamp), .. }) => {
                lapse.heard.insert(from, rank(stamp, sender.gateway) < rank(kept.roster.stamp, kept.own.gateway));
            }
            (Some(_), Word::Unused {}) => _ = lapse.heard.insert(from, true),
            (Some(sender), Word::Outlived {}) if lapse.heard.get(&from) != Some(&true) => {
                self.fate = if way.reaches(&sender.peer()) { Fate::Spare } else { Fate::Lost };
            }
            (None, Word::Holding { .. } | Word::Ticket { .. }) => return Some(Word::Gone {}),
            _ => {}
        }
        None
    }

    pub(super) fn decide(&mut self, scope: Scope<'_>) {
        let (Role::Lapsed(lapse), kept, Some(view)) = (&mut self.role, &mut self.kept, &scope.ring.view) else {
            return;
        };
        if lapse.asked_in.replace(scope.ring.stay) != Some(scope.ring.stay) {
            Lapse::ask(scope, kept);
        }
        if !lapse.is_the_log(kept) {
            if lapse.visits_in_vain >= KEEPER_VISITS {
                (self.fate, lapse.last_view) = (Fate::StandsAside, None);
            }
            return;
        }
        let verdict = |last: &Arc<View>| scope.ring.testimony.rules_out_another_log(kept.own.term, last, view);
        match (lapse.last_view.as_ref().map_or(Some(false), verdict), Keeper::new(scope)) {
            (Some(true), Some(own)) => {
                (kept.own, kept.roster.keepers) = (own, vec![own]);
                self.role = Role::Leads(Lead::begin(kept));
            }
            (None, _) if lapse.visits_in < WITNESS_VISITS => {}
            _ => self.fate = Fate::Ends,
        }
    }
}
