//! The state directory's one file. Writes are synced in order, off the control thread, so a slow disk stops no beat.

use crate::lock;
use crate::state::{Count, PROMISE};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Serialize, de::DeserializeOwned};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

pub const FILE: &str = "cluster.redb";
/// Of everything in the file. Each value is in postcard's form, so no field may be added without raising this.
const FORMAT: u32 = 1;
pub const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
pub const FACTS: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");
/// A voter whose sync takes this long gives up its vote.
pub const STUCK_AFTER: Duration = Duration::from_secs(2);

pub enum Write {
    Fact(&'static str, Vec<u8>),
    DropFact(&'static str),
    Entry(u64, Vec<u8>),
    DropEntries(Range<u64>),
    /// Others will rely on this write, so it counts in [`Disk::promises`].
    Promise,
}

pub fn fact(name: &'static str, value: &impl Serialize) -> Write {
    Write::Fact(name, crate::encode(value))
}

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub struct Disk {
    database: Arc<Database>,
    jobs: mpsc::UnboundedSender<(Vec<Write>, Done)>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    promises: Mutex<Count>,
    /// When the write in hand began. It stays after a failure.
    busy_since: Mutex<Option<Instant>>,
}

/// The file's lock keeps a second process out, and proves to the cluster that the one before has ended.
pub fn open(directory: &Path) -> io::Result<Database> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(directory)?;
    let database =
        Database::builder().set_cache_size(4 << 20).create(directory.join(FILE)).map_err(|error| match error {
            redb::DatabaseError::DatabaseAlreadyOpen => {
                io::Error::other("another gateway uses it, and each needs its own")
            }
            error => io::Error::other(error),
        })?;
    // A new file's name must survive a power cut too, and so must a new directory's.
    let directory = directory.canonicalize()?;
    fs::File::open(&directory)?.sync_all()?;
    directory.parent().and_then(|parent| fs::File::open(parent).ok()?.sync_all().ok());
    Ok(database)
}

fn commit(database: &Database, writes: Vec<Write>, mut promises: Count) -> Result<Count, redb::Error> {
    let transaction = database.begin_write()?;
    {
        let (mut log, mut facts) = (transaction.open_table(LOG)?, transaction.open_table(FACTS)?);
        for write in writes {
            match write {
                Write::Fact(name, bytes) => _ = facts.insert(name, &*bytes)?,
                Write::DropFact(name) => _ = facts.remove(name)?,
                Write::Entry(index, bytes) => _ = log.insert(index, &*bytes)?,
                Write::DropEntries(range) => log.retain_in(range, |_, _| false)?,
                Write::Promise => promises += PROMISE,
            }
        }
        facts.insert("promises", &*crate::encode(&promises))?;
    }
    transaction.commit()?;
    Ok(promises)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::other(format!("{FILE} is damaged: {error}")))
}

impl Disk {
    /// Counts this start. Tests make each sync take `sync_delay` more.
    pub fn new(database: Arc<Database>, sync_delay: impl Fn() -> Duration + Send + 'static) -> io::Result<Self> {
        let (jobs, queue) = mpsc::unbounded_channel();
        let disk = Self { database, jobs, progress: Arc::default() };
        match disk.read("format")? {
            None | Some(FORMAT) => {}
            Some(other) => {
                let cause = format!("{FILE} is of version {other}, from a later release. This one reads {FORMAT}");
                return Err(io::Error::other(cause));
            }
        }
        let (writes, start) = (vec![fact("format", &FORMAT)], disk.read::<Count>("promises")?.unwrap_or(0) + 1);
        *lock(&disk.progress.promises) = commit(&disk.database, writes, start).map_err(io::Error::other)?;
        tokio::spawn(write_in_order(disk.database.clone(), queue, disk.progress.clone(), sync_delay));
        Ok(disk)
    }

    /// How many synced writes others may rely on. A disk that has fewer than they remember is an old copy.
    pub fn promises(&self) -> Count {
        *lock(&self.progress.promises)
    }

    pub fn is_working(&self) -> bool {
        lock(&self.progress.busy_since).is_none_or(|since| since.elapsed() < STUCK_AFTER)
    }

    pub fn read<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let facts = match self.database.begin_read().map_err(io::Error::other)?.open_table(FACTS) {
            Err(redb::TableError::TableDoesNotExist(_)) => return Ok(None),
            facts => facts.map_err(io::Error::other)?,
        };
        facts.get(name).map_err(io::Error::other)?.map(|bytes| decode(bytes.value())).transpose()
    }

    pub fn read_entries<T: DeserializeOwned>(&self) -> io::Result<Vec<T>> {
        let log = self.database.begin_read().map_err(io::Error::other)?.open_table(LOG).map_err(io::Error::other)?;
        log.iter().map_err(io::Error::other)?.map(|pair| decode(pair.map_err(io::Error::other)?.1.value())).collect()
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
    database: Arc<Database>,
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
        let (database, promises) = (database.clone(), *lock(&progress.promises));
        let work =
            move || commit(&database, writes.into_iter().flatten().collect(), promises).map_err(io::Error::other);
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
