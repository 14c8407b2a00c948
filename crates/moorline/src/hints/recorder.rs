//! Writing this process's hints, one record for each slot.

use super::record::{Hint, RECORD_LEN};
use crate::sync::lock;
use moorline_core::{RestartHints, Route};
use std::collections::BTreeMap;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::{io, mem, thread};

/// The newest record of each slot that is not yet written. So it stays bounded while a disk hangs.
type Changes = BTreeMap<u32, [u8; RECORD_LEN]>;

/// Gathers changes for a thread that writes them, since a worker must never wait for a disk (P5).
///
/// The file is not mapped into memory, because then anyone who truncated it would kill the server with SIGBUS.
pub(crate) struct Recorder {
    changes: Arc<Mutex<Changes>>,
    /// The thread ends when this is dropped.
    bell: SyncSender<()>,
}

impl Recorder {
    /// `write_at` is given bytes and their offset in the file.
    pub(super) fn start(mut write_at: impl FnMut(&[u8], u64) + Send + 'static) -> io::Result<Self> {
        let changes = Arc::<Mutex<Changes>>::default();
        let (bell, rings) = sync_channel(1);
        let recorder = Self { changes: changes.clone(), bell };
        thread::Builder::new().name("restart-hints".into()).spawn(move || {
            for () in rings {
                let taken = mem::take(&mut *lock(&changes));
                write(taken, &mut write_at);
            }
        })?;
        Ok(recorder)
    }

    fn change(&self, slot: u32, record: [u8; RECORD_LEN]) {
        lock(&self.changes).insert(slot, record);
    }
}

/// A busy server changes neighbouring slots in quick succession, and they share a system call.
fn write(changes: Changes, write_at: &mut impl FnMut(&[u8], u64)) {
    let changes = Vec::from_iter(changes);
    for run in changes.chunk_by(|one, next| one.0 + 1 == next.0) {
        let records: Vec<_> = run.iter().map(|&(_, record)| record).collect();
        write_at(records.as_flattened(), u64::from(run[0].0) * RECORD_LEN as u64);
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

    fn flush(&self) {
        if !lock(&self.changes).is_empty() {
            // A ring that is still unheard serves as well.
            self.bell.try_send(()).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::SocketAddr;
    use std::sync::mpsc::channel;
    use std::time::Duration;

    #[test]
    fn a_disk_that_hangs_holds_up_no_caller_and_then_gets_each_slots_latest_change() {
        let ((begun, writes), (release, released)) = (channel(), channel::<()>());
        let disk = move |bytes: &[u8], offset: u64| {
            let ids = bytes.as_chunks().0.iter().map(|record| Hint::decode(record).map(|hint| hint.id[0]));
            begun.send((offset / RECORD_LEN as u64, ids.collect::<Vec<_>>())).unwrap();
            // If the caller itself were held here, the later changes would come in many writes.
            released.recv_timeout(Duration::from_secs(5)).ok();
        };
        let recorder = Recorder::start(disk).unwrap();
        let record = |slot, id| {
            recorder.record(slot, SocketAddr::from(([127, 0, 0, 9], 9)).into(), &[id; 17]);
            recorder.flush();
        };
        record(7, 9);
        assert_eq!(writes.recv(), Ok((7, vec![Some(9)])));

        for (slot, id) in [(5, 1), (2, 2), (3, 3), (5, 4), (2, 5), (9, 6)] {
            recorder.forget(slot);
            record(slot, id);
        }
        recorder.forget(9);
        drop((release, recorder));
        assert_eq!(Vec::from_iter(writes), [(2, vec![Some(5), Some(3)]), (5, vec![Some(4)]), (9, vec![None])]);
    }
}
