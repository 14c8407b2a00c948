//! Appending to private files, from threads that must not wait for a disk.

use crate::disk::{DiskThread, PATIENCE};
use crate::sync::lock;
use crate::sys;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{Sender, SyncSender, channel, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{mem, thread};

/// What may wait for a slow disk.
const QUEUED_BYTES_MAX: usize = 16 << 20;
/// What one appender ever writes, so that a forgotten setting cannot fill the disk.
const TOTAL_BYTES_MAX: usize = 1 << 30;
/// Between batches, so that a busy file is opened a hundred times a second and not for each record.
const GATHER: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Queue {
    batch: HashMap<Arc<Path>, Vec<u8>>,
    /// Each is dropped once the batch is written.
    flushes: Vec<Sender<()>>,
    queued_bytes: usize,
    total_bytes: usize,
    has_warned: bool,
}

/// Holds no file open between batches, so any number of files take one descriptor.
pub(super) struct Appender {
    queue: Arc<Mutex<Queue>>,
    wake: SyncSender<()>,
    thread: DiskThread,
}

impl Appender {
    /// Fails if `prepare` does within [`PATIENCE`]. A disk that takes longer holds up only the records.
    pub fn start(name: &str, prepare: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<Self> {
        let (queue, (wake, wakes)) = (Arc::<Mutex<Queue>>::default(), sync_channel(1));
        let (shared, (answer, prepared)) = (queue.clone(), channel());
        let thread = DiskThread::spawn(name, move |failure| {
            answer.send(prepare()).ok();
            for () in wakes {
                let mut queue = lock(&shared);
                let (batch, flushes) = (mem::take(&mut queue.batch), mem::take(&mut queue.flushes));
                queue.queued_bytes = 0;
                drop(queue);
                for (path, bytes) in batch {
                    let written = open(&path).and_then(|mut file| file.write_all(&bytes));
                    failure.note(written.map_err(|error| io::Error::other(format!("{}: {error}", path.display()))));
                }
                drop(flushes);
                thread::sleep(GATHER);
            }
        })?;
        match prepared.recv_timeout(PATIENCE) {
            Ok(result) => result?,
            Err(_) => tracing::warn!("the {name}'s disk does not answer, so its records wait"),
        }
        Ok(Self { queue, wake, thread })
    }

    /// Returns whether the record was taken. The first that is lost draws a warning.
    pub fn append(&self, path: &Arc<Path>, record: &[u8]) -> bool {
        let mut queue = lock(&self.queue);
        let refusal = if queue.total_bytes + record.len() > TOTAL_BYTES_MAX {
            Some("1 GiB has been written")
        } else if queue.queued_bytes + record.len() > QUEUED_BYTES_MAX {
            Some("the disk is 16 MiB behind")
        } else {
            queue.batch.entry(path.clone()).or_default().extend(record);
            queue.queued_bytes += record.len();
            queue.total_bytes += record.len();
            self.wake.try_send(()).ok();
            None
        };
        let trouble = refusal.map(io::Error::other).or_else(|| self.thread.failure.take());
        let is_news = trouble.is_some() && !mem::replace(&mut queue.has_warned, true);
        drop(queue);
        if let Some(error) = trouble.filter(|_| is_news) {
            tracing::warn!(%error, file = %path.display(), "diagnostic records are being lost");
        }
        refusal.is_none()
    }

    /// Waits until what was taken is written, for at most [`PATIENCE`].
    pub fn flush(&self) {
        let (flush, written) = channel();
        lock(&self.queue).flushes.push(flush);
        self.wake.try_send(()).ok();
        written.recv_timeout(PATIENCE).ok();
    }
}

pub(super) fn open(path: &Path) -> io::Result<File> {
    sys::private_file().append(true).create(true).open(path)
}

impl Drop for Appender {
    fn drop(&mut self) {
        // A worker may hold the last reference, as after a reload. The thread still writes what was taken.
        if !crate::driver::is_in_step() {
            self.flush();
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use rustix::fs::{CWD, Mode, mkfifoat};

    #[test]
    fn a_disk_that_hangs_holds_up_no_caller_and_takes_bounded_memory() {
        let directory = tempfile::tempdir().unwrap();
        // Opening a FIFO that has no reader never returns.
        let path: Arc<Path> = directory.path().join("fifo").into();
        mkfifoat(CWD, &*path, Mode::RWXU).unwrap();
        let (appender, mebibyte) = (Appender::start("test", || Ok(())).unwrap(), vec![0; 1 << 20]);
        let taken = (0..100).filter(|_| appender.append(&path, &mebibyte)).count();
        // One batch is with the thread, and one in the queue.
        assert!((16..=32).contains(&taken), "{taken}");
    }
}
