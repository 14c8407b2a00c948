//! Where each disk is, and how much it has promised. This is kept outside Raft, so that voters that have all moved can
//! find each other while nothing can be committed.

use crate::state::{Count, DiskId, PROMISE, Process, Roster};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Disks that no roster names, such as those that await admission.
const STRAYS_MAX: usize = 4096;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Entry {
    process: Process,
    promises: Count,
}

impl Entry {
    /// Whether the process began beyond promises of which nobody here has heard.
    fn has_gap_before(&self, process: Process) -> bool {
        self.process.run != process.run && process.start / PROMISE > self.promises / PROMISE
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Book {
    entries: BTreeMap<DiskId, Entry>,
    /// The runs of the latest roster.
    #[serde(skip)]
    listed: BTreeSet<u64>,
    /// Runs that began later than one which has spoken since. Hearsay would otherwise bring them back for ever.
    #[serde(skip)]
    outlived: BTreeSet<u64>,
}

impl Book {
    /// Returns false if another process has used this disk beyond the point at which this one began, and has either promised
    /// more or been admitted. A later start alone shows nothing, since every copy has one.
    pub fn learn(&mut self, process: Process, promises: Count) -> bool {
        let known = self.entries.entry(process.disk).or_insert(Entry { process, promises });
        if known.process.run == process.run {
            *known = Entry { process, promises: promises.max(known.promises) };
            return true;
        }
        let is_outranked = promises / PROMISE < known.promises / PROMISE || self.listed.contains(&known.process.run);
        let is_current = process.start > known.promises || !is_outranked;
        if is_current {
            self.outlived.extend((process.start <= known.promises).then_some(known.process.run));
            *known = Entry { process, promises };
        }
        is_current
    }

    /// The admitted run that this process must descend from, and how far that came, if the counts alone cannot tell.
    pub fn ancestor_to_prove(&self, process: Process) -> Option<(u64, Count)> {
        let known = self.entries.get(&process.disk)?;
        let must_prove = known.has_gap_before(process) && self.listed.contains(&known.process.run);
        must_prove.then_some((known.process.run, known.promises))
    }

    /// Hearsay proves no descent, so where one is to be proved it gives only the address.
    pub fn learn_from_others(&mut self, processes: impl IntoIterator<Item = Process>) {
        for process in processes {
            if self.outlived.contains(&process.run) && !self.listed.contains(&process.run) {
                continue;
            }
            let must_prove = self.ancestor_to_prove(process).is_some();
            let known = self.entries.entry(process.disk).or_insert(Entry { process, promises: process.start });
            if must_prove {
                known.process.address = process.address;
            } else if process.start > known.promises {
                *known = Entry { process, promises: process.start };
            }
        }
    }

    pub fn follow(&mut self, roster: &Roster) {
        let holders = || roster.holders.values().map(|it| it.process);
        self.listed = holders().map(|it| it.run).collect();
        self.learn_from_others(holders());
        if self.entries.len() > roster.holders.len() + roster.ended.len() + STRAYS_MAX {
            self.entries.retain(|&disk, _| roster.number_of(disk).is_some() || roster.voters.contains(&disk));
        }
    }

    /// After a recovery, since they were made to a group that is gone.
    pub fn forget_promises(&mut self) {
        self.listed.clear();
        self.entries.values_mut().for_each(|it| (it.promises, it.process.start) = (0, 0));
    }

    /// This run has given up the disk's ID, which another process may still have.
    pub fn disown(&mut self, disk: DiskId, run: u64) {
        self.entries.retain(|&it, entry| it != disk || entry.process.run != run);
    }

    pub fn find(&self, disk: DiskId) -> Option<Process> {
        self.entries.get(&disk).map(|entry| entry.process)
    }
}
