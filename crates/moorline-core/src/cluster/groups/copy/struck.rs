//! The keepers that a log was to go on without, as its home has told this gateway. Each has a lapsed copy that may be behind.

use super::Keeper;
use crate::cluster::View;
use crate::cluster::groups::witness::{Process, is_replaced, process_of};
use std::collections::{BTreeMap, VecDeque};

const KEEPERS_MAX: usize = 1024;

#[derive(Default)]
pub(in crate::cluster::groups) struct Struck {
    /// Oldest first.
    keepers: VecDeque<Keeper>,
    /// The count of each process's latest term of which one is forgotten.
    forgotten: BTreeMap<Process, u32>,
}

impl Struck {
    pub fn note(&mut self, keeper: Keeper, view: Option<&View>) {
        if self.keepers.back() == Some(&keeper) {
            return;
        }
        self.keepers.push_back(keeper);
        if self.keepers.len() > KEEPERS_MAX
            && let Some(oldest) = self.keepers.pop_front()
        {
            let term = self.forgotten.entry(process_of(&oldest.peer())).or_default();
            *term = oldest.term.max(*term);
            self.forgotten.retain(|&process, _| !view.is_some_and(|view| is_replaced(process, view)));
        }
    }

    /// `None` if it may have forgotten.
    pub fn has(&self, keeper: Keeper) -> Option<bool> {
        let is_recalled = self.forgotten.get(&process_of(&keeper.peer())).is_none_or(|&term| term < keeper.term);
        Some(self.keepers.contains(&keeper)).filter(|&has| has || is_recalled)
    }
}
