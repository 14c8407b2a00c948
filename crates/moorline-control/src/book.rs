//! Where each disk is, and how much it has promised. This is kept outside Raft, so that voters that have all moved can
//! find each other while nothing can be committed.

use crate::state::{Count, DiskId, Process, Roster};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Disks that no roster names, such as those that await admission.
const STRAYS_MAX: usize = 4096;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Entry {
    process: Process,
    promises: Count,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Book(BTreeMap<DiskId, Entry>);

impl Book {
    /// Returns false if another process has used this disk beyond the point at which this one began.
    pub fn learn(&mut self, process: Process, promises: Count) -> bool {
        let known = self.0.entry(process.disk).or_insert(Entry { process, promises });
        let is_current = known.process.run == process.run || process.start > known.promises;
        if is_current {
            *known = Entry { process, promises: promises.max(known.promises) };
        }
        is_current
    }

    pub fn learn_from_others(&mut self, processes: impl IntoIterator<Item = Process>) {
        processes.into_iter().for_each(|process| _ = self.learn(process, process.start));
    }

    /// This run has given up the disk's ID, which another process may still have.
    pub fn disown(&mut self, disk: DiskId, run: u64) {
        self.0.retain(|&it, entry| it != disk || entry.process.run != run);
    }

    pub fn find(&self, disk: DiskId) -> Option<Process> {
        self.0.get(&disk).map(|entry| entry.process)
    }

    pub fn prune(&mut self, roster: &Roster) {
        if self.0.len() > roster.holders.len() + roster.ended.len() + STRAYS_MAX {
            self.0.retain(|&disk, _| roster.number_of(disk).is_some() || roster.voters.contains(&disk));
        }
    }
}
