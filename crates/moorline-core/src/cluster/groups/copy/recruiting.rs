//! Whom a home wants for keepers. One that ranks first for the group wants any second that stays. Any other wants only
//! the gateway that does, as its heir. So no copy comes to be behind an inquiry's back.

use super::leading::{Follower, Lead};
use super::{Keeper, Kept, Letter, Word};
use crate::cluster::groups::frame::Frame;
use crate::cluster::groups::way::Way;
use crate::cluster::groups::{Scope, VISIT_EVERY};
use crate::cluster::lock;
use crate::cluster::view::first_for;
use std::sync::Arc;

/// How many of the gateways that rank next are tried, in turn. Each try may dial.
const CHOICES: usize = 3;
/// A link that has merely ended is dialled again within so many visits.
const REDIAL_VISITS: u32 = 3;

#[derive(Default)]
pub(super) struct Search {
    /// The ring's version, whether the log was forsaken and whether it might move, when the keepers were last reviewed.
    reviewed: Option<(u64, bool, bool)>,
    is_content: bool,
    /// Those that have yet to answer. The first with a ticket is taken.
    invited: Vec<Arc<Way>>,
    refusals: usize,
    /// It has invited one since the last visit.
    rests: bool,
}

impl Search {
    pub fn stir(&mut self) {
        (self.reviewed, self.is_content) = (None, false);
    }

    pub fn is_over(&self) -> bool {
        self.is_content
    }
}

/// Whom this gateway may invite, best first.
fn choices(scope: Scope<'_>, name: u64) -> Vec<u16> {
    let (own, mut chosen) = (scope.cluster.gateway(), Vec::new());
    if let Some(home) = scope.ring.home(name).filter(|&home| home != own) {
        return vec![home];
    }
    for _ in 0..CHOICES {
        let rest = scope.ring.keepers.iter().copied().filter(|it| *it != own && !chosen.contains(it));
        chosen.extend(first_for(name, rest));
    }
    chosen
}

/// Every message of the group will wait for a keeper's answer.
fn visits_for_an_answer(way: &Way) -> u64 {
    way.link.as_ref().and_then(|link| lock(&link.0.outgoing).flight).map_or(0, |(_, rtt)| rtt / VISIT_EVERY)
}

impl Lead {
    /// Returns whether the roster has changed.
    pub fn recruit(&mut self, scope: Scope<'_>, kept: &mut Kept, may_move: bool) -> bool {
        let (name, is_forsaken) = (kept.log.name(), kept.log.is_forsaken());
        let state = Some((scope.ring.version, is_forsaken, may_move));
        if self.search.reviewed == state {
            return false;
        }
        self.search.stir();
        if !self.is_heard(kept) || self.followers.iter().any(|it| it.is_retiring) {
            return false;
        }
        self.search.reviewed = state;
        let staying = self.followers.iter().map(|it| it.keeper.gateway).filter(|&it| scope.ring.keeps(it));
        let (second, mut heir) = (first_for(name, staying), None);
        match scope.ring.home(name) {
            _ if is_forsaken => self.retire_all_but(kept, None),
            None => self.search.is_content = true,
            Some(home) if home == kept.own.gateway && (second.is_some() || !scope.can_be_kept(name)) => {
                self.retire_all_but(kept, second.filter(|_| scope.can_be_kept(name)));
                self.search.is_content = self.followers.iter().all(|it| !it.is_retiring);
            }
            Some(home) if home != kept.own.gateway && !may_move => {}
            // The release before takes only a log that has no other copy.
            Some(home) if !scope.ring.keeps(home) => self.retire_all_but(kept, None),
            Some(home) if second == Some(home) => heir = kept.others().find(|it| it.gateway == home),
            Some(_) => self.invite(scope, kept),
        }
        let heir = heir.map(|heir| heir.ticket);
        let has_changed = std::mem::replace(&mut kept.roster.heir, heir) != heir;
        kept.roster.stamp.version += u64::from(has_changed);
        has_changed
    }

    fn invite(&mut self, scope: Scope<'_>, kept: &Kept) {
        let (search, choices) = (&mut self.search, choices(scope, kept.log.name()));
        search.invited.retain(|way| scope.ring.is_open(way) && choices.contains(&way.gateway));
        let in_turn = (0..choices.len()).map(|index| choices[(index + search.refusals) % choices.len()]);
        let uninvited = in_turn.filter(|&it| !search.rests && search.invited.iter().all(|way| way.gateway != it));
        let ways = uninvited.filter_map(|it| scope.way_to(it)).filter(|way| scope.ring.is_open(way));
        if let Some(way) = ways.min_by_key(|way| if search.refusals == 0 { visits_for_an_answer(way) } else { 0 }) {
            kept.send(&way, 0, Word::Invite {});
            search.invited.push(way);
            search.rests = true;
        }
    }

    pub fn on_ticket(
        &mut self,
        scope: Scope<'_>,
        kept: &mut Kept,
        way: &Arc<Way>,
        keeper: Option<Keeper>,
    ) -> Option<Word<'static>> {
        let is_awaited = self.search.invited.extract_if(.., |invited| Arc::ptr_eq(invited, way)).count() > 0;
        self.search.stir();
        let Some(keeper) = keeper else {
            self.search.refusals += 1;
            return None;
        };
        if is_awaited && kept.roster.named.is_none() && choices(scope, kept.log.name()).contains(&keeper.gateway) {
            self.search = Search::default();
            self.name(kept, keeper);
            return None;
        }
        Some(Word::Gone {})
    }

    fn retire_all_but(&mut self, kept: &Kept, second: Option<u16>) {
        for follower in self.followers.iter_mut().filter(|it| Some(it.keeper.gateway) != second) {
            follower.is_retiring = true;
            follower.way.iter().for_each(|way| kept.send(way, follower.keeper.ticket, follower.dismissal(kept)));
        }
    }

    pub fn search_again(&mut self, scope: Scope<'_>, kept: &Kept) {
        if !self.search.is_content {
            self.search.stir();
        }
        self.search.rests = false;
        for follower in self.followers.iter_mut().filter(|it| kept.roster.named != Some(it.keeper.ticket)) {
            follower.visits_away = if follower.way.is_some() { 0 } else { follower.visits_away + 1 };
            // Nobody could take the place of the gateway that ranks first.
            if follower.visits_away > REDIAL_VISITS && scope.ring.home(kept.log.name()) != Some(follower.keeper.gateway)
            {
                follower.retire_by_another(scope, kept);
            }
        }
    }
}

impl Follower {
    /// A keeper that is in cannot be struck off unasked, so a cut link to it would stop the group on every gateway.
    fn retire_by_another(&mut self, scope: Scope<'_>, kept: &Kept) {
        let (from, to) = (kept.own.gateway, self.keeper.gateway);
        let others = Vec::from_iter(scope.ring.keepers.iter().copied().filter(|&it| it != from && it != to));
        let turn = (self.visits_away as usize).checked_rem(others.len());
        if let Some(way) = turn.and_then(|turn| scope.way_to(others[turn])) {
            self.is_retiring = true;
            let letter = Letter { from: kept.own.ticket, to: self.keeper.ticket, word: self.dismissal(kept) };
            way.send(&Frame::Relayed { name: kept.log.name(), from, to, letter });
        }
    }
}
