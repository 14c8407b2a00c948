//! Tickets that no longer have a copy, or never had one. A lapsed keeper takes `Outlived` to mean that the log went on, and
//! drops its own. So a spent ticket answers as if its copy had only lapsed.

use super::lapsed::rank;
use super::letter::Stamp;
use super::{Keeper, LogCopy, Roster};
use std::collections::VecDeque;

const TICKETS_MAX: usize = 1024;

/// Oldest first, each with its last roster.
#[derive(Default)]
pub(in crate::cluster::groups) struct Spent(VecDeque<(Keeper, Option<Roster>)>);

impl Spent {
    fn push(&mut self, own: Keeper, roster: Option<Roster>) {
        self.0.drain(..(self.0.len() + 1).saturating_sub(TICKETS_MAX));
        self.0.push_back((own, roster));
    }

    /// When it is issued. This is not asked about one that has a copy.
    pub fn note_ticket(&mut self, own: Keeper) {
        self.push(own, None);
    }

    /// When a ticket gets its copy. A copy that resumes changes its ticket, and the old one must then say `Outlived`.
    pub fn note_use(&mut self, ticket: u64) {
        let index = self.0.iter().rposition(|(own, _)| own.ticket == ticket);
        index.into_iter().for_each(|index| _ = self.0.remove(index));
    }

    pub fn note_drop(&mut self, copy: &LogCopy) {
        if copy.keepers().next().is_some() {
            self.push(copy.kept.own, Some(copy.kept.roster.clone()));
        }
    }

    /// Whether that ticket has had nothing that the lapsed keeper `asker` lacks.
    pub fn yields(&self, ticket: u64, asker: u64, stamp: Stamp) -> bool {
        self.0.iter().find(|(own, _)| own.ticket == ticket).is_some_and(|(own, roster)| {
            roster.as_ref().is_none_or(|roster| {
                roster.find(asker).is_some_and(|asker| rank(roster.stamp, own.gateway) < rank(stamp, asker.gateway))
            })
        })
    }
}
