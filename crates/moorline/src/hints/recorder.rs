//! Writing this process's hints, one record for each slot.

use super::record::{Hint, RECORD_LEN};
use crate::sync::lock;
use crate::sys;
use moorline_core::{RestartHints, Route};
use std::fs::File;
use std::mem;
use std::sync::Mutex;

/// On a slow disk the others could otherwise keep one worker writing for good. What is left goes with the next flush.
const ROUNDS_MAX: usize = 4;

/// Gathers changes until a worker flushes them. A busy server changes the same slots and their neighbours
/// in quick succession, so several changes then share a system call.
///
/// The file is not mapped into memory, because then anyone who truncated it would kill the server with SIGBUS.
pub(crate) struct Recorder {
    /// Oldest first.
    changes: Mutex<Vec<(u32, [u8; RECORD_LEN])>>,
    file: Mutex<File>,
}

impl Recorder {
    pub(super) fn new(file: File) -> Self {
        Self { changes: Mutex::default(), file: Mutex::new(file) }
    }

    fn change(&self, slot: u32, record: [u8; RECORD_LEN]) {
        lock(&self.changes).push((slot, record));
    }

    /// Writes what has changed, unless another worker is writing. That one then takes these changes too.
    pub fn flush(&self) {
        let mut changes = lock(&self.changes);
        let Ok(file) = self.file.try_lock() else { return };
        for _ in 0..ROUNDS_MAX {
            if changes.is_empty() {
                break;
            }
            let taken = mem::take(&mut *changes);
            drop(changes);
            write(&file, taken);
            changes = lock(&self.changes);
        }
        // Released first, so that whoever adds the next change can also write it.
        drop(file);
    }
}

fn write(file: &File, mut changes: Vec<(u32, [u8; RECORD_LEN])>) {
    changes.reverse();
    changes.sort_by_key(|&(slot, _)| slot);
    changes.dedup_by_key(|&mut (slot, _)| slot);
    for run in changes.chunk_by(|one, next| one.0 + 1 == next.0) {
        let records: Vec<_> = run.iter().map(|&(_, record)| record).collect();
        if let Err(error) = sys::write_at(file, records.as_flattened(), u64::from(run[0].0) * RECORD_LEN as u64) {
            tracing::debug!(%error, "cannot write a restart hint");
        }
    }
}

impl RestartHints for Recorder {
    fn record(&self, slot: u32, route: Route, id: &[u8]) {
        match id.try_into() {
            Ok(id) => self.change(slot, Hint { route, id }.encode()),
            Err(_) => self.forget(slot),
        }
    }

    fn forget(&self, slot: u32) {
        self.change(slot, [0; RECORD_LEN]);
    }
}
