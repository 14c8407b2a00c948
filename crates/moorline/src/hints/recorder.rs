//! Writing this process's hints, one record for each slot.

use super::erased::{Erased, Seen};
use super::record::{Hint, RECORD_LEN};
use crate::disk::{DiskThread, Failure, PATIENCE};
use crate::sync::lock;
use moorline_core::keys::Keyring;
use moorline_core::{RestartHints, Route};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

/// After a failed write. The workers' next flush then tries again.
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// After a good one. A wake-up for each handshake would add a twentieth to its cost.
const GATHER_FOR: Duration = Duration::from_millis(4);
/// Without a write, so that the hints of quiet phones are put back too.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// The newest record of each slot that is not yet written. So it stays bounded while a disk hangs or is full.
type Changes = BTreeMap<u32, [u8; RECORD_LEN]>;

#[derive(Default)]
struct Requests {
    changes: Changes,
    delete_inherited: bool,
    seen: Seen,
    /// What the file of erased secrets has yet to be given.
    erased: Option<String>,
    ending: Option<Ending>,
    /// While the thread waits for the disk: since when, or when that was last reported.
    waiting_since: Option<Instant>,
}

/// What becomes of the file when its recorder closes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    Delete,
    /// With every change written, for a successor to go on with.
    Leave,
}

/// What the disk thread asks of the store.
pub(super) enum Task<'a> {
    /// The only one that may take long for a good reason.
    AwaitTurn,
    Inherit,
    Check,
    Write {
        bytes: &'a [u8],
        offset: u64,
    },
    WriteErased(&'a str),
    DeleteInherited,
    DeleteOwn,
}

/// Gathers changes for a thread that writes them, since a worker must never wait for a disk (P5).
///
/// The file is not mapped into memory, because then anyone who truncated it would kill the server with SIGBUS.
pub(super) struct Recorder {
    requests: Arc<Mutex<Requests>>,
    /// The thread ends when this is dropped.
    wake: SyncSender<()>,
    thread: DiskThread,
    directory: PathBuf,
    failures: AtomicU64,
}

impl Recorder {
    pub fn start(
        directory: PathBuf,
        mut store: impl FnMut(Task<'_>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (requests, (wake, wakes)) = (Arc::<Mutex<Requests>>::default(), sync_channel(1));
        let shared = requests.clone();
        let thread = DiskThread::spawn("restart-hints", move |failure| {
            failure.note(store(Task::AwaitTurn));
            let mut store = |task: Task<'_>| {
                lock(&shared).waiting_since = Some(Instant::now());
                let result = store(task);
                lock(&shared).waiting_since = None;
                result
            };
            failure.note(store(Task::Inherit));
            while wakes.recv_timeout(CHECK_EVERY) != Err(RecvTimeoutError::Disconnected)
                && !serve(&shared, &mut store, failure)
            {}
        })?;
        Ok(Self { requests, wake, thread, directory, failures: 0.into() })
    }

    fn change(&self, slot: u32, record: [u8; RECORD_LEN]) {
        lock(&self.requests).changes.insert(slot, record);
    }

    fn wake(&self) {
        // A wake-up that is still unheard serves as well.
        self.wake.try_send(()).ok();
    }

    pub fn report_no_answer(&self) {
        self.thread.failure.note::<()>(Err(io::Error::new(io::ErrorKind::TimedOut, "the disk does not answer")));
    }

    /// Those of these secrets that the server does not hold count as erased.
    pub fn note_listed(&self, listed: &Keyring, last: &Erased) {
        lock(&self.requests).seen = Seen::new(listed, last);
    }

    pub fn delete_inherited(&self) {
        lock(&self.requests).delete_inherited = true;
        self.wake();
    }

    /// Waits a little for the ending. Only the first call counts.
    pub fn close(&self, ending: Ending) {
        lock(&self.requests).ending.get_or_insert(ending);
        self.wake();
        self.thread.wait();
    }
}

/// Returns whether the recorder is closed.
fn serve(requests: &Mutex<Requests>, store: &mut impl FnMut(Task<'_>) -> io::Result<()>, failure: &Failure) -> bool {
    let mut shared = lock(requests);
    let (mut changes, delete_inherited) = (mem::take(&mut shared.changes), mem::take(&mut shared.delete_inherited));
    let (ending, erased) = (shared.ending, shared.erased.take());
    drop(shared);
    if let Some(erased) = erased.filter(|erased| failure.note(store(Task::WriteErased(erased))).is_none()) {
        lock(requests).erased.get_or_insert(erased);
    }
    if delete_inherited {
        failure.note(store(Task::DeleteInherited));
    }
    if ending.is_none() {
        failure.note(store(Task::Check));
    }
    if let Some(ending) = ending {
        failure.note(if ending == Ending::Delete { store(Task::DeleteOwn) } else { write(&changes, store) });
    } else if failure.note(write(&changes, store)).is_none() {
        thread::sleep(RETRY_AFTER);
        // Only the newer changes are copied under the lock, which workers wait for.
        let newer = &mut lock(requests).changes;
        changes.extend(mem::take(newer));
        *newer = changes;
    } else {
        thread::sleep(GATHER_FOR);
    }
    ending.is_some()
}

/// A busy server changes neighbouring slots in quick succession, and they share a write.
fn write(changes: &Changes, store: &mut impl FnMut(Task<'_>) -> io::Result<()>) -> io::Result<()> {
    Vec::from_iter(changes).chunk_by(|one, next| one.0 + 1 == *next.0).try_for_each(|run| {
        let records: Vec<_> = run.iter().map(|&(_, &record)| record).collect();
        store(Task::Write { bytes: records.as_flattened(), offset: u64::from(*run[0].0) * RECORD_LEN as u64 })
    })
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

    fn hold_secrets(&self, held: &Keyring) {
        let mut requests = lock(&self.requests);
        requests.erased = Some(requests.seen.erased_from(held));
        drop(requests);
        self.wake();
    }

    fn flush(&self) -> bool {
        let mut requests = lock(&self.requests);
        let has_changes = !requests.changes.is_empty();
        let overdue = requests.waiting_since.as_mut().filter(|since| since.elapsed() > PATIENCE);
        let is_frozen = overdue.map(|since| *since = Instant::now()).is_some();
        drop(requests);
        if has_changes {
            self.wake();
        }
        if is_frozen {
            self.report_no_answer();
        }
        let Some(error) = self.thread.failure.take() else { return true };
        // Ever more rarely, since a full disk fails twice a second.
        if (self.failures.fetch_add(1, Relaxed) + 1).is_power_of_two() {
            tracing::warn!("cannot keep restart hints in {}: {error}", self.directory.display());
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::support::eventually;
    use std::net::SocketAddr;
    use std::sync::mpsc::channel;

    #[test]
    fn a_full_disk_is_reported_and_gets_the_hints_once_it_has_room() {
        let ((written, writes), mut refusals) = (channel(), 0..1);
        let disk = move |task: Task<'_>| match task {
            Task::Write { .. } if refusals.next().is_some() => Err(io::ErrorKind::StorageFull.into()),
            Task::Write { offset, .. } => written.send(offset).map_err(io::Error::other),
            _ => Ok(()),
        };
        let recorder = Recorder::start("disk".into(), disk).unwrap();
        recorder.record(2, SocketAddr::from(([127, 0, 0, 9], 9)).into(), &[7; 17]);
        eventually(|| !recorder.flush());
        eventually(|| recorder.flush() && writes.try_recv() == Ok(2 * RECORD_LEN as u64));
    }

    #[test]
    fn hints_that_are_flushed_one_by_one_share_their_writes() {
        let (written, writes) = channel();
        let disk = move |task: Task<'_>| match task {
            Task::Write { bytes, .. } => written.send(bytes.len() / RECORD_LEN).map_err(io::Error::other),
            _ => Ok(()),
        };
        let (recorder, start) = (Recorder::start("disk".into(), disk).unwrap(), std::time::Instant::now());
        for slot in 0..200 {
            recorder.forget(slot);
            recorder.flush();
            thread::sleep(Duration::from_micros(100));
        }
        drop(recorder);
        let writes = Vec::from_iter(writes);
        assert_eq!(writes.iter().sum::<usize>(), 200);
        assert!(GATHER_FOR * writes.len() as u32 <= start.elapsed(), "{writes:?}");
    }

    #[test]
    fn a_disk_that_hangs_holds_up_no_caller_and_then_gets_each_slots_latest_change() {
        let ((begun, writes), (release, released)) = (channel(), channel::<()>());
        let disk = move |task: Task<'_>| {
            let Task::Write { bytes, offset } = task else { return Ok(()) };
            let ids = bytes.as_chunks().0.iter().map(|record| Hint::decode(record).map(|hint| hint.id[0]));
            begun.send((offset / RECORD_LEN as u64, ids.collect::<Vec<_>>())).unwrap();
            // If the caller itself were held here, the later changes would come in many writes.
            released.recv_timeout(Duration::from_secs(5)).ok();
            Ok(())
        };
        let recorder = Recorder::start("disk".into(), disk).unwrap();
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

    #[test]
    fn a_disk_that_freezes_is_reported() {
        let (_thaw, frozen) = channel::<()>();
        let disk = move |task: Task<'_>| {
            if matches!(task, Task::Write { .. }) {
                frozen.recv().ok();
            }
            Ok(())
        };
        let recorder = Recorder::start("disk".into(), disk).unwrap();
        recorder.forget(1);
        eventually(|| !recorder.flush());
    }
}
