//! Which gateways may come back. One that has been taken off the list will not. But one that was added runs for any time
//! before this gateway's list has it, unless it has left, or the operator says that it is stopped.

use super::witness::Process;
use crate::cluster::{Cluster, View, lock};
use std::collections::BTreeMap;

/// By gateway: the incarnation of its latest process in a view, and whether the list has had it since.
#[derive(Default)]
pub(super) struct Newcomers(BTreeMap<u16, (u64, bool)>);

impl Newcomers {
    pub fn follow(&mut self, view: &View) {
        for peer in view.members() {
            if self.0.get(&peer.gateway).is_none_or(|&(known, _)| known != peer.term.incarnation) {
                self.0.insert(peer.gateway, (peer.term.incarnation, false));
            }
        }
    }

    pub fn note_list(&mut self, is_listed: impl Fn(u16) -> bool) {
        self.0.iter_mut().for_each(|(&gateway, (_, was_listed))| *was_listed |= is_listed(gateway));
    }

    /// Its next view of that process would bring it back.
    pub fn note_exit(&mut self, (gateway, incarnation): Process) {
        self.0.retain(|&it, &mut (known, _)| (it, known) != (gateway, incarnation));
    }

    pub fn never_listed(&self) -> impl Iterator<Item = u16> {
        self.0.iter().filter(|(_, (_, was_listed))| !was_listed).map(|(&gateway, _)| gateway)
    }
}

impl Cluster {
    /// The operator has said that all that are off the list are stopped.
    pub(in crate::cluster) fn forget_absent_newcomers(&self) {
        let mut siblings = lock(&self.groups().siblings);
        let ring = siblings.last_ring();
        siblings.newcomers.0.retain(|&gateway, _| ring.has(gateway));
    }

    /// For a list that is being replaced, which a member may have been on for only a moment.
    pub(in crate::cluster) fn note_last_list(&self, view: Option<&View>, is_listed: impl Fn(u16) -> bool) {
        let newcomers = &mut lock(&self.groups().siblings).newcomers;
        view.into_iter().for_each(|view| newcomers.follow(view));
        newcomers.note_list(is_listed);
    }
}
