//! The files of the state directory. These calls run on the [file's thread](super::file).

use redb::backends::FileBackend;
use redb::{Database, DatabaseError, StorageBackend, StorageError};
use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::Bound::Unbounded;
use std::path::Path;

pub const FILE: &str = "cluster.redb";
pub const SET_ASIDE: &str = "cluster.redb.set-aside";
const UNFINISHED: &str = "cluster.redb.new";
const IN_USE: &str = "another gateway uses it, and each needs its own";

/// The file's lock keeps a second process out, and proves to the cluster that the one before has ended.
pub fn open_in(directory: &Path) -> io::Result<Database> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(directory)?;
    let directory = directory.canonicalize()?;
    let (path, handle) = (directory.join(FILE), File::open(&directory)?);
    // Until the file is there to be locked. Not every filesystem locks directories.
    if let Err(TryLockError::WouldBlock) = handle.try_lock() {
        return Err(io::Error::other(IN_USE));
    }
    let database = if path.try_exists()? { open(&path)? } else { create(&directory)? };
    expect_locked(&path)?;
    // A new file's name must survive a power cut too, and so must a new directory's.
    handle.sync_all()?;
    directory.parent().and_then(|parent| File::open(parent).ok()?.sync_all().ok());
    Ok(database)
}

/// redb refuses a file whose creation was cut short, so that has another name.
fn create(directory: &Path) -> io::Result<Database> {
    let unfinished = directory.join(UNFINISHED);
    fs::remove_file(&unfinished).ok();
    let database = open(&unfinished)?;
    fs::rename(unfinished, directory.join(FILE))?;
    Ok(database)
}

fn open(path: &Path) -> io::Result<Database> {
    let damaged = |cause: &dyn std::fmt::Display| {
        io::Error::other(format!("{FILE} is damaged ({cause}). Without it, the gateway joins as an empty disk"))
    };
    // redb otherwise trusts a file that was closed, and a changed byte in an entry would give this voter another plan.
    let opened = Database::builder().set_cache_size(4 << 20).set_check_integrity_on_open(true).create(path);
    opened.map_err(|error| match error {
        DatabaseError::DatabaseAlreadyOpen => io::Error::other(IN_USE),
        DatabaseError::Storage(StorageError::Corrupted(cause)) => damaged(&cause),
        DatabaseError::Storage(StorageError::Io(cause)) if cause.kind() == io::ErrorKind::InvalidData => {
            damaged(&cause)
        }
        DatabaseError::Storage(StorageError::Io(cause)) => cause,
        error => io::Error::other(error),
    })
}

/// Where a filesystem has no locks, redb opens without one.
fn expect_locked(path: &Path) -> io::Result<()> {
    let second = FileBackend::new(File::options().read(true).write(true).open(path)?);
    match second.try_lock_range(Unbounded, Unbounded) {
        Ok(false) => Ok(()),
        _ => Err(io::Error::other("its filesystem has no working locks, which keep a second gateway out")),
    }
}

/// Between two commits the file is as whole as after a crash.
pub fn set_aside_in(directory: &Path) -> io::Result<()> {
    fs::copy(directory.join(FILE), directory.join(SET_ASIDE))?;
    File::open(directory.join(SET_ASIDE))?.sync_all()
}
