//! How an orphan's keeper learns that its one other keeper, who has died, never went on without it.
//!
//! That needed a third gateway to take a roster which names this keeper as `struck`. So the orphan is whole if a gateway that
//! has stayed in lists its `company`, and each of those processes says that it has had no such roster. That gateway could have
//! kept a copy all along, so the dead keeper did not go on alone. journal/bugs/heirs-2-orphan-is-distrusted.md has the argument.

use crate::cluster::groups::Scope;
use crate::cluster::groups::company::Companion;
use crate::cluster::groups::copy::{Keeper, LogCopy};
use crate::cluster::groups::frame::{Frame, fields};
use crate::cluster::groups::ring::Ring;
use crate::cluster::groups::witness::Process;
use crate::cluster::{Peer, Term};
use std::collections::BTreeSet;
use std::sync::Arc;

/// How often the question is repeated.
const ASK_VISITS: u32 = 5;

fields! {
    /// What a gateway that is in, and is not leaving, has seen in its term of that count.
    struct Watch {
        term: u32,
        company: Vec<Companion>,
    }
}

impl Watch {
    pub fn since(keeper: Keeper, ring: &Ring) -> Option<Self> {
        Some(Self {
            term: ring.term().filter(|_| !ring.is_leaving)?.count,
            company: ring.company.since(keeper.peer())?,
        })
    }
}

pub(super) struct Inquest {
    own: Keeper,
    dead: u16,
    /// The last of the term in which the copy was sure.
    last: Arc<Ring>,
    /// The processes that may have been the third, once a gateway has said.
    suspects: Option<BTreeSet<Process>>,
    cleared: BTreeSet<Process>,
    visits: u32,
}

impl Inquest {
    pub fn of(copy: &LogCopy) -> Option<Self> {
        let [dead] = Vec::from_iter(copy.keepers())[..] else { return None };
        let (own, last) = (copy.as_orphan().keeper, copy.last_ring()?);
        Some(Self { own, dead, last, suspects: None, cleared: BTreeSet::new(), visits: 0 })
    }

    pub fn is_whole(&self) -> bool {
        self.suspects.as_ref().is_some_and(|suspects| suspects.is_subset(&self.cleared))
    }

    pub fn visit(&mut self, scope: Scope<'_>, name: u64) {
        let members = scope.ring.view.iter().filter(|_| self.visits.is_multiple_of(ASK_VISITS));
        for way in members.flat_map(|view| view.gateways()).flat_map(|gateway| scope.way_to(gateway)) {
            way.send(&Frame::Inquest { name, keeper: self.own });
        }
        self.visits = self.visits.wrapping_add(1);
    }

    /// That process has had no roster that strikes this keeper off.
    pub fn on_denial(&mut self, process @ (gateway, incarnation): Process, watch: Option<Watch>) {
        self.cleared.insert(process);
        let has_stayed = |watch: &Watch| {
            let peer = Peer { gateway, term: Term { incarnation, count: watch.term } };
            self.last.keeps(gateway) && self.last.is_live(peer) && gateway != self.dead
        };
        let Some(Watch { company, .. }) = watch.filter(has_stayed) else { return };
        // No two processes of one number are in together.
        let company = company.into_iter().filter(|&it| it.gateway != self.dead && !self.last.company.has_outlasted(it));
        let named = BTreeSet::from_iter(company.map(|it| (it.gateway, it.incarnation)));
        self.suspects.get_or_insert_with(|| named.clone()).retain(|it| named.contains(it));
    }
}
