//! The redb file, on a thread with descriptors of its own. One that a frozen disk holds in the kernel outlives even
//! SIGKILL, and would otherwise keep the gateway's port (journal/disks.md).
//!
//! That thread must not log or wake a tokio task, since both write to descriptors that it does not have.

use super::{Contents, FILE, Starts, Write, fact};
use crate::lock;
use crate::state::{Count, PROMISE};
use redb::TableError::TableDoesNotExist;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Of everything in the file. Each value is in postcard's form, so no field may be added without raising this.
const FORMAT: u32 = 1;
pub const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
pub const FACTS: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");
const OPEN_LIMIT: Duration = Duration::from_secs(20);
const CLOSE_LIMIT: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// Its calls block. The file stays locked until this is dropped.
pub struct File {
    jobs: Sender<Vec<Write>>,
    /// Disconnected once the file is closed.
    outcomes: Mutex<Receiver<io::Result<Count>>>,
}

impl File {
    /// Counts this start.
    pub fn open(
        open: impl Fn() -> io::Result<Arc<Database>> + Send + 'static,
        set_aside: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<(Self, Contents, Count)> {
        let ((jobs, queue), (done, outcomes), (opened, opening)) = (channel::<Vec<Write>>(), channel(), channel());
        moorline_io::spawn_without_descriptors("cluster-disk", move || {
            let serve = || -> io::Result<()> {
                let mut database = open()?;
                let (contents, mut promises) = begin(&database)?;
                opened.send(Ok((contents, promises))).ok();
                for writes in queue {
                    if writes.iter().any(|it| matches!(it, Write::SetAside)) {
                        // A gateway that must not vote with this log cannot wait for room to keep it.
                        set_aside().ok();
                    }
                    let mut outcome = commit(&database, &writes, promises).map_err(as_io_error);
                    // To the rest of the gateway a full disk is a slow one, so its vote returns with the room.
                    while outcome.as_ref().is_err_and(is_full) {
                        drop(database);
                        database = match reopen(&open, promises) {
                            Ok(database) => database,
                            Err(error) => return done.send(Err(error)).or(Ok(())),
                        };
                        outcome = commit(&database, &writes, promises).map_err(as_io_error);
                    }
                    done.send(outcome.inspect(|&count| promises = count)).ok();
                }
                Ok(())
            };
            serve().map_err(|error| opened.send(Err(error))).ok();
        })?;
        let (contents, promises) = opening.recv_timeout(OPEN_LIMIT).map_err(|error| match error {
            RecvTimeoutError::Timeout => io::Error::other(format!("its disk has not answered in {OPEN_LIMIT:?}")),
            RecvTimeoutError::Disconnected => io::Error::other(format!("{FILE} is damaged")),
        })??;
        Ok((Self { jobs, outcomes: outcomes.into() }, contents, promises))
    }

    /// Returns the disk's count, once the writes are synced.
    pub fn commit(&self, writes: Vec<Write>) -> io::Result<Count> {
        self.jobs.send(writes).ok();
        lock(&self.outcomes).recv().unwrap_or_else(|_| Err(io::Error::other("redb has panicked")))
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.jobs = channel().0;
        lock(&self.outcomes).recv_timeout(CLOSE_LIMIT).ok();
    }
}

fn as_io_error(error: redb::Error) -> io::Error {
    if let redb::Error::Io(error) = error { error } else { io::Error::other(error) }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// redb takes no more calls after a failure. The file is not locked meanwhile, so another process may have had it.
fn reopen(open: &impl Fn() -> io::Result<Arc<Database>>, promises: Count) -> io::Result<Arc<Database>> {
    let database = loop {
        std::thread::sleep(RETRY_EVERY);
        match open() {
            Err(error) if is_full(&error) => {}
            opened => break opened?,
        }
    };
    let found = read(&database).map_err(as_io_error)?.fact::<Count>("promises")?;
    match found.is_some_and(|it| it >= promises && it % PROMISE == promises % PROMISE) {
        true => Ok(database),
        false => Err(io::Error::other("it has changed while its disk was full")),
    }
}

fn begin(database: &Database) -> io::Result<(Contents, Count)> {
    let mut contents = read(database).map_err(io::Error::other)?;
    if let Some(other) = contents.fact::<u32>("format")?.filter(|&it| it != FORMAT) {
        let cause = format!("{FILE} is of version {other}, from a later release. This one reads {FORMAT}");
        return Err(io::Error::other(cause));
    }
    let start = contents.fact::<Count>("promises")?.unwrap_or(0) + 1;
    let starts = contents.fact::<Starts>("starts")?.unwrap_or_default().with(start);
    contents.facts.insert("starts".into(), crate::encode(&starts));
    let writes = [fact("format", &FORMAT), fact("starts", &starts)];
    Ok((contents, commit(database, &writes, start).map_err(io::Error::other)?))
}

fn read(database: &Database) -> Result<Contents, redb::Error> {
    let (transaction, mut contents) = (database.begin_read()?, Contents::default());
    let facts = match transaction.open_table(FACTS) {
        Err(TableDoesNotExist(_)) => return Ok(contents),
        facts => facts?,
    };
    for pair in facts.iter()? {
        let (name, bytes) = pair?;
        contents.facts.insert(name.value().into(), bytes.value().into());
    }
    for pair in transaction.open_table(LOG)?.iter()? {
        contents.entries.push(pair?.1.value().into());
    }
    Ok(contents)
}

fn commit(database: &Database, writes: &[Write], mut promises: Count) -> Result<Count, redb::Error> {
    let mut transaction = database.begin_write()?;
    // After a crash redb otherwise takes damage to the last commit for a torn write, and goes back to the one before.
    transaction.set_two_phase_commit(writes.iter().any(|it| matches!(it, Write::Promise)));
    {
        let (mut log, mut facts) = (transaction.open_table(LOG)?, transaction.open_table(FACTS)?);
        for write in writes {
            match write {
                Write::Fact(name, bytes) => _ = facts.insert(*name, bytes.as_slice())?,
                Write::DropFact(name) => _ = facts.remove(*name)?,
                Write::Entry(index, bytes) => _ = log.insert(*index, bytes.as_slice())?,
                Write::DropEntries(range) => log.retain_in(range.clone(), |_, _| false)?,
                Write::Promise => promises += PROMISE,
                Write::SetAside => {}
            }
        }
        facts.insert("promises", &*crate::encode(&promises))?;
    }
    transaction.commit()?;
    Ok(promises)
}
