//! The state directory's one file. Writes are synced in order, off the control thread, so a slow disk stops no beat.

mod directory;
mod file;
mod starts;

pub use directory::{FILE, SET_ASIDE, open_in, set_aside_in};
#[cfg(test)]
pub use file::{FACTS, LOG};
pub use starts::Starts;

use crate::lock;
use crate::state::Count;
use file::File;
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// A voter whose write takes this long gives up its vote. A promise takes two syncs.
const STUCK_AFTER: Duration = Duration::from_secs(3);

pub enum Write {
    Fact(&'static str, Vec<u8>),
    DropFact(&'static str),
    Entry(u64, Vec<u8>),
    DropEntries(Range<u64>),
    /// Others will rely on this write, so it counts in [`Disk::promises`].
    Promise,
    /// Keeps a copy of the file as it was before these writes.
    SetAside,
}

pub fn fact(name: &'static str, value: &impl Serialize) -> Write {
    Write::Fact(name, crate::encode(value))
}

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub struct Disk {
    jobs: mpsc::UnboundedSender<(Vec<Write>, Done)>,
    progress: Arc<Progress>,
}

struct Progress {
    file: File,
    promises: Mutex<Count>,
    /// When the write in hand began. It stays after a failure.
    busy_since: Mutex<Option<Instant>>,
}

/// What a file had when it was opened. Nothing is read from it later.
#[derive(Default)]
pub struct Contents {
    facts: BTreeMap<String, Vec<u8>>,
    entries: Vec<Vec<u8>>,
}

impl Contents {
    pub fn fact<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        self.facts.get(name).map(|bytes| decode(bytes)).transpose()
    }

    pub fn entries<T: DeserializeOwned>(&self) -> io::Result<Vec<T>> {
        self.entries.iter().map(|bytes| decode(bytes)).collect()
    }
}

impl From<&[Write]> for Contents {
    /// The facts that are written.
    fn from(writes: &[Write]) -> Self {
        let fact =
            |it: &Write| if let Write::Fact(name, bytes) = it { Some(((*name).into(), bytes.clone())) } else { None };
        Self { facts: writes.iter().filter_map(fact).collect(), entries: Vec::new() }
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::other(format!("{FILE} is damaged: {error}")))
}

impl Disk {
    /// Blocks while `open` runs on the file's thread, as `set_aside` does later. Tests make each sync take `sync_delay` more.
    pub fn open(
        open: impl Fn() -> io::Result<Arc<redb::Database>> + Send + 'static,
        set_aside: impl Fn() -> io::Result<()> + Send + 'static,
        sync_delay: impl Fn() -> Duration + Send + 'static,
    ) -> io::Result<(Self, Contents)> {
        let ((file, contents, promises), (jobs, queue)) = (File::open(open, set_aside)?, mpsc::unbounded_channel());
        let progress = Arc::new(Progress { file, promises: promises.into(), busy_since: Mutex::default() });
        tokio::spawn(write_in_order(queue, progress.clone(), sync_delay));
        Ok((Self { jobs, progress }, contents))
    }

    /// How many synced writes others may rely on. A disk that has fewer than they remember is an old copy.
    pub fn promises(&self) -> Count {
        *lock(&self.progress.promises)
    }

    pub fn is_working(&self) -> bool {
        lock(&self.progress.busy_since).is_none_or(|since| since.elapsed() < STUCK_AFTER)
    }

    /// The writes are made together or not at all, and after all earlier ones.
    pub fn write_behind(&self, writes: Vec<Write>, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        if let Err(mpsc::error::SendError((_, done))) = self.jobs.send((writes, Box::new(done))) {
            done(Err(io::Error::other("an earlier write has failed")));
        }
    }

    /// The writes take their place in the order at once.
    pub fn write(&self, writes: Vec<Write>) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, result) = oneshot::channel();
        self.write_behind(writes, |outcome| _ = done.send(outcome));
        async { result.await.map_err(io::Error::other)? }
    }
}

/// It ends at the first failure, since a later write must never be on a disk that lacks an earlier one.
async fn write_in_order(
    mut queue: mpsc::UnboundedReceiver<(Vec<Write>, Done)>,
    progress: Arc<Progress>,
    sync_delay: impl Fn() -> Duration,
) {
    let mut jobs = Vec::new();
    while queue.recv_many(&mut jobs, usize::MAX).await > 0 {
        *lock(&progress.busy_since) = Some(Instant::now());
        let (writes, waiting): (Vec<_>, Vec<_>) = jobs.drain(..).unzip();
        if let Some(delay) = Some(sync_delay()).filter(|delay| !delay.is_zero()) {
            tokio::time::sleep(delay).await;
        }
        let its_progress = progress.clone();
        let work = move || its_progress.file.commit(writes.into_iter().flatten().collect());
        match tokio::task::spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(promises) => *lock(&progress.promises) = promises,
            Err(error) => {
                tracing::error!(%error, "cannot write {FILE}, so this gateway does not vote until it is restarted");
                queue.close();
                let queued = std::iter::from_fn(|| Some(queue.try_recv().ok()?.1));
                return waiting
                    .into_iter()
                    .chain(queued)
                    .for_each(|done| done(Err(io::Error::other(error.to_string()))));
            }
        }
        *lock(&progress.busy_since) = None;
        waiting.into_iter().for_each(|done| done(Ok(())));
    }
}
