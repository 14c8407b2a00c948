//! Those that a room has heard come, and not go. A join need not search a large room's seats for them.

use super::seats::Name;
use super::{Entry, Replayed};
use serde_bytes::Bytes;
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default)]
pub(super) struct Present {
    members: BTreeSet<Name>,
    names_len: usize,
}

impl Present {
    pub fn names_len(&self) -> usize {
        self.names_len
    }

    pub fn set(&mut self, member: &[u8], is_present: bool) {
        if is_present && self.members.insert(member.into()) {
            self.names_len += member.len();
        } else if !is_present && self.members.remove(member) {
            self.names_len -= member.len();
        }
        if self.members.is_empty() {
            // An emptied tree keeps its root.
            self.members.clear();
        }
    }

    /// Who was present before `entries`, which reach the head.
    pub fn before<'a>(&'a self, entries: impl Iterator<Item = Replayed<'a>>) -> Vec<&'a Bytes> {
        let mut present = BTreeSet::from_iter(self.members.iter().map(|member| &member[..]));
        let changes = entries.filter_map(|replayed| match replayed.entry {
            Entry::Joined(member) => Some((member, false)),
            Entry::Left(member @ [_, ..]) => Some((member, true)),
            _ => None,
        });
        for (member, was_present) in Vec::from_iter(changes).into_iter().rev() {
            _ = if was_present { present.insert(member) } else { present.remove(member) };
        }
        present.into_iter().map(Bytes::new).collect()
    }

    pub fn footprint(&self) -> usize {
        self.members.len() * 2 * size_of::<Name>()
    }
}
