//! A sure copy at another gateway than the home, and how it becomes the home's successor.

use super::leading::Lead;
use super::{ASK_VISITS, Keeper, Kept, LogCopy, Role, Roster, Word};
use crate::Endpoint;
use crate::cluster::groups::Scope;
use crate::cluster::groups::frame::{SavedLog, SavedReader};
use crate::cluster::groups::log::{Log, Reach};
use crate::cluster::groups::way::Way;
use std::collections::BTreeSet;
use std::sync::Arc;

pub(super) struct Follow {
    pub home: Keeper,
    /// The one that brought the copy.
    pub way: Arc<Way>,
    /// The log's readers, as the home last said.
    pub readers: Vec<SavedReader>,
    /// The home has said that its copy has gone or lapsed.
    is_orphan: bool,
    /// The gateways that have gone out since it began to follow.
    departed: BTreeSet<u16>,
    visits: u32,
}

impl Follow {
    fn new(home: Keeper, way: &Arc<Way>, readers: Vec<SavedReader>) -> Self {
        Self { home, way: way.clone(), readers, is_orphan: false, departed: BTreeSet::new(), visits: 0 }
    }

    pub fn on_word(
        &mut self,
        endpoint: &Endpoint,
        kept: &mut Kept,
        way: &Arc<Way>,
        word: Word<'_>,
    ) -> Option<Word<'static>> {
        self.is_orphan |= matches!(word, Word::Gone {} | Word::Holding { lapsed: Some(_), .. });
        match word {
            _ if !Arc::ptr_eq(&self.way, way) => return None,
            Word::Relist { roster, readers, reach } => {
                (kept.roster, self.readers) = (roster, readers);
                kept.log.load_reach(reach);
            }
            Word::Append { tail, entries } => kept.log.append(endpoint, tail, entries),
            _ => return None,
        }
        Some(kept.receipt())
    }

    /// The home's last word may have been lost with the way.
    pub fn visit(&mut self, scope: Scope<'_>, kept: &Kept) {
        self.visits = self.visits.wrapping_add(1);
        if self.way.is_down()
            && self.visits.is_multiple_of(ASK_VISITS)
            && let Some(way) = scope.way_to(self.home.gateway)
        {
            kept.send(&way, self.home.ticket, Word::Holding { incarnation: self.home.incarnation, lapsed: None });
        }
    }
}

impl Kept {
    fn receipt(&self) -> Word<'static> {
        Word::Kept { stamp: self.roster.stamp, head: self.log.head() }
    }
}

impl LogCopy {
    /// The copy for the ticket `own`, and the answer to its home.
    pub fn recruited(
        endpoint: &Endpoint,
        name: u64,
        way: &Arc<Way>,
        [own, home]: [Keeper; 2],
        roster: Roster,
        saved: SavedLog<'_>,
        reach: Reach,
    ) -> (Self, Word<'static>) {
        let kept = Kept { log: Log::load(endpoint, name, &saved, Some(reach)), own, roster };
        let receipt = kept.receipt();
        (Self::new(Role::Follows(Follow::new(home, way, saved.readers)), kept), receipt)
    }

    pub(super) fn overwrite(
        &mut self,
        endpoint: &Endpoint,
        way: &Arc<Way>,
        home: Keeper,
        roster: Roster,
        saved: SavedLog<'_>,
        reach: Reach,
    ) -> Word<'static> {
        self.kept.log.send_readers_to(home.gateway);
        (self.kept.log, self.kept.roster) = (Log::load(endpoint, self.kept.log.name(), &saved, Some(reach)), roster);
        self.role = Role::Follows(Follow::new(home, way, saved.readers));
        self.kept.receipt()
    }

    /// Whether its home is the process at the other end.
    pub fn follows(&self, way: &Way) -> bool {
        matches!(&self.role, Role::Follows(follow) if way.reaches(&follow.home.peer()))
    }

    pub fn note_departures(&mut self, gateways: &[u16]) {
        if let Role::Follows(follow) = &mut self.role {
            follow.departed.extend(gateways);
        }
    }

    pub(super) fn succeed_if_due(&mut self, scope: Scope<'_>) {
        let (Role::Follows(follow), kept) = (&mut self.role, &mut self.kept) else { return };
        let is_home_lost = follow.is_orphan || !scope.ring.is_live(follow.home.peer());
        if is_home_lost {
            kept.roster.keepers.retain(|keeper| *keeper != follow.home);
            // Their acks are stale, so each must say where it is.
            follow.readers.iter_mut().for_each(|reader| reader.attempt = None);
            follow.departed.insert(follow.home.gateway);
        } else if kept.roster.heir != Some(kept.own.ticket) || !scope.is_home(kept.log.name()) {
            return;
        }
        kept.log.seat(&follow.readers);
        if is_home_lost {
            // Any replica may have attached and published when the home could no longer say so.
            let present = scope.ring.view.iter().flat_map(|view| view.gateways());
            kept.log.doubt(present.chain(follow.departed.iter().copied()));
        }
        kept.log.rehome(scope, &follow.readers);
        self.role = Role::Leads(Lead::begin(kept));
    }
}
