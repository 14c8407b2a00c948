//! One keeper's copy of a log. A log lists its keepers: the home and one more, or a third during a change. A copy is
//! *sure* until its gateway's term ends, and has *lapsed* from then on.
//!
//! 1. Nobody gets an entry or a confirmation until every keeper has it, and there are two if there can be.
//! 2. Any sure keeper may become the home, with a higher reign, and overwrites the others. Epoch and offsets stay. A
//!    keeper follows only the highest reign among those on its own list.
//! 3. A keeper is struck off only once its term has ended, or it has said that its copy has gone or lapsed. Nothing more
//!    is given until the others have heard that.
//! 4. A recruit issues a ticket, and gets its copy only after all keepers have heard its name.
//!
//! So each sure copy has all that anybody was given, and its keeper knows so without asking. Who leads and who is
//! recruited is only policy. journal/second-copy.md has the argument.

mod following;
mod lapsed;
mod leading;
mod letter;
mod recruiting;
mod spent;

pub(super) use letter::{Keeper, Letter, Roster, Tail, Word};
pub(super) use spent::Spent;

use super::Scope;
use super::frame::Orphan;
use super::log::Log;
use super::way::Way;
use following::Follow;
use lapsed::Lapse;
use leading::Lead;
use std::sync::Arc;

/// How often a keeper that hears nothing asks again.
const ASK_VISITS: u32 = 5;

enum Role {
    Leads(Lead),
    Follows(Follow),
    Lapsed(Lapse),
}

/// What is to become of a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Stays,
    /// The log goes on elsewhere, or nobody needs it.
    Spare,
    /// It may not be whole, and the keeper that could say is away. It lets another log begin, and will not resume.
    StandsAside,
    /// No keeper is left to say.
    Lost,
    /// It is whole, and the only one. But another log may have followed it.
    Ends,
}

/// What a copy has in any role.
struct Kept {
    log: Log,
    own: Keeper,
    roster: Roster,
}

impl Kept {
    fn send(&self, way: &Arc<Way>, to: u64, word: Word<'_>) {
        Letter { from: self.own.ticket, to, word }.send(self.log.name(), way);
    }

    fn others(&self) -> impl Iterator<Item = Keeper> {
        self.roster.keepers.iter().copied().filter(|keeper| *keeper != self.own)
    }
}

pub(super) struct LogCopy {
    kept: Kept,
    role: Role,
    fate: Fate,
    pub is_due: bool,
    /// It is among the logs that this gateway counts itself home to.
    pub is_counted: bool,
}

impl LogCopy {
    /// Of a log that has no other.
    pub fn first(log: Log, own: Keeper) -> Self {
        let mut kept = Kept { log, own, roster: Roster { keepers: vec![own], ..Roster::default() } };
        Self::new(Role::Leads(Lead::begin(&mut kept)), kept)
    }

    fn new(role: Role, kept: Kept) -> Self {
        Self { kept, role, fate: Fate::Stays, is_due: false, is_counted: false }
    }

    pub fn ticket(&self) -> u64 {
        self.kept.own.ticket
    }

    /// The gateways of the others.
    pub fn keepers(&self) -> impl Iterator<Item = u16> {
        self.kept.others().map(|keeper| keeper.gateway)
    }

    pub fn as_orphan(&self) -> Orphan {
        Orphan { head: self.kept.log.head(), keeper: self.kept.own }
    }

    pub fn log(&self) -> &Log {
        &self.kept.log
    }

    pub fn into_log(self) -> Log {
        self.kept.log
    }

    pub fn leads(&self) -> bool {
        matches!(self.role, Role::Leads(_))
    }

    pub fn has_lapsed(&self) -> bool {
        matches!(self.role, Role::Lapsed(_))
    }

    /// The log, if this is its home.
    pub fn led(&mut self) -> Option<&mut Log> {
        self.leads().then_some(&mut self.kept.log)
    }

    /// A new home must first have been accepted by all keepers. An heir would not hear of a new reader in time, and
    /// after a lapse a keeper that was retired would be taken for one that went on.
    pub fn takes_attaches(&self) -> bool {
        matches!(&self.role, Role::Leads(lead) if lead.is_accepted)
            && self.kept.roster.heir.is_none()
            && !self.kept.log.is_forsaken()
            && self.kept.log.sent_by.is_none()
    }

    pub fn is_only_copy(&self) -> bool {
        self.leads() && self.kept.others().next().is_none()
    }

    /// Does whatever its state and the ring call for. Only with `may_move` does it hand the log over.
    pub fn tend(&mut self, scope: Scope<'_>, may_move: bool) -> Fate {
        match &self.role {
            _ if !matches!(self.fate, Fate::Stays | Fate::StandsAside) => return self.fate,
            Role::Follows(_) => self.succeed_if_due(scope),
            Role::Lapsed(_) => self.decide(scope),
            Role::Leads(_) => {}
        }
        if let (Role::Leads(lead), None) = (&mut self.role, &self.kept.log.sent_by) {
            lead.replicate(scope, &mut self.kept);
            if lead.recruit(scope, &mut self.kept, may_move) {
                lead.replicate(scope, &mut self.kept);
            }
            if self.kept.log.is_forsaken() && self.is_only_copy() {
                self.fate = Fate::Spare;
            }
        }
        self.fate
    }

    /// Whether it waits for anything of its keepers'.
    pub fn is_restless(&self) -> bool {
        match &self.role {
            Role::Leads(lead) => lead.is_restless(),
            Role::Follows(follow) => follow.way.is_down(),
            Role::Lapsed(_) => true,
        }
    }

    /// Returns whether its log needs another visit.
    pub fn visit(&mut self, scope: Scope<'_>, endpoint: &crate::Endpoint) -> bool {
        match &mut self.role {
            Role::Leads(lead) => {
                if !lead.is_accepted {
                    self.kept.log.note_wanted();
                }
                let is_busy = self.kept.log.visit(scope, endpoint);
                lead.visit(scope, &self.kept);
                return is_busy;
            }
            Role::Follows(follow) => follow.visit(scope, &self.kept),
            Role::Lapsed(lapse) => lapse.visit(scope, &self.kept),
        }
        false
    }

    /// Takes a letter to its own ticket, and returns the answer.
    pub fn on_letter(
        &mut self,
        scope: Scope<'_>,
        endpoint: &crate::Endpoint,
        way: &Arc<Way>,
        Letter { from, word, .. }: Letter<'_>,
    ) -> Option<Word<'static>> {
        let (kept, sender) = (&mut self.kept, from);
        match (&mut self.role, kept.roster.find(sender), word) {
            (Role::Lapsed(_), _, word) => return self.on_letter_when_lapsed(way, sender, &word),
            (Role::Leads(lead), _, Word::Ticket { keeper }) => return lead.on_ticket(scope, kept, way, keeper),
            (Role::Leads(lead), _, Word::Kept { stamp, head }) => lead.on_kept(kept, sender, stamp, head),
            (Role::Leads(lead), _, Word::Gone {}) => lead.strike(kept, |keeper| keeper.ticket == sender),
            (Role::Leads(lead), _, Word::Holding { lapsed: Some(_), .. }) => {
                lead.strike(kept, |keeper| keeper.ticket == sender);
                // Until all have heard of that, they would need its agreement after a lapse of their own.
                return lead.is_heard(kept).then_some(Word::Gone {});
            }
            (Role::Follows(_), None, Word::Holding { lapsed: Some(_), .. }) => return Some(Word::Gone {}),
            (_, Some(home), Word::Copy { roster, log, reach }) if roster.stamp > kept.roster.stamp => {
                return Some(self.overwrite(endpoint, way, home, roster, log, reach));
            }
            (_, Some(_), Word::Retire { stamp, .. }) if stamp >= kept.roster.stamp => {
                self.retire(stamp.home);
                return Some(Word::Gone {});
            }
            (Role::Follows(follow), _, word) if follow.home.ticket == sender => {
                return follow.on_word(endpoint, kept, way, word);
            }
            _ => {}
        }
        None
    }

    fn retire(&mut self, home: u16) {
        if let Role::Leads(lead) = &self.role {
            lead.tell_all(&self.kept, || Word::Gone {});
        }
        self.kept.log.send_readers_to(home);
        self.fate = Fate::Spare;
    }
}
