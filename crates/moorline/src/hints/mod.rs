//! Restart hints: a restarted server tells its predecessor's peers at once that their connections
//! are gone, instead of waiting for each one's next packet.
//!
//! Each process writes a file of its own, and holds a lock on it for as long as it lives. The next
//! server on that address reads the unlocked files, sends their resets, and only then deletes them.
//! A hint holds no keys. The partition derives the token, and refuses an ID that is live or not
//! ours, so a wrong hint costs only time.

mod record;
mod recorder;
mod replay;

pub(crate) use recorder::Recorder;

use crate::sys;
use moorline_core::driver::Replay;
use record::{Hint, RECORD_LEN};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::iter;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// A connection ID has 24 bits for its slot.
const SLOTS: usize = 1 << 24;
const EXTENSION: &str = ".hints";
/// Another address's unlocked file is deleted after this long, since its server is not coming back.
const ABANDONED_AFTER: Duration = Duration::from_secs(86_400);

/// This process's file. A server that stops in good order has told its peers, so it leaves none.
pub(crate) struct OwnFile(PathBuf);

impl Drop for OwnFile {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

pub(crate) struct Hints {
    pub recorder: Arc<Recorder>,
    pub file: OwnFile,
    /// One for each worker.
    pub replays: Vec<Replay>,
}

impl Hints {
    /// Call it only with the address's lock held.
    pub fn open(directory: &Path, address: SocketAddr, gateway: Option<u16>, workers: usize) -> io::Result<Self> {
        sys::make_private_dir(directory)?;
        let gateway = gateway.map_or("none".into(), |number| number.to_string());
        let prefix = format!("{}_{}_{gateway}_", address.ip(), address.port()).replace(':', "-");
        let (old_files, old_hints) = inherit(directory, &prefix)?;

        let started = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let path = directory.join(format!("{prefix}{started}{EXTENSION}"));
        let opened = sys::create_private_file(&path)?;
        let file = OwnFile(path);
        opened.try_lock()?;
        let recorder = Arc::new(Recorder::start(move |bytes, offset| {
            if let Err(error) = sys::write_at(&opened, bytes, offset) {
                tracing::debug!(%error, "cannot write a restart hint");
            }
        })?);
        Ok(Self { recorder, file, replays: replay::share(&old_hints, old_files, workers) })
    }
}

/// The files that dead servers left for this address, and what can be read from them.
fn inherit(directory: &Path, prefix: &str) -> io::Result<(Vec<PathBuf>, Vec<Hint>)> {
    let (mut paths, mut hints) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(directory)?.flatten() {
        let (name, Ok(metadata)) = (entry.file_name().to_string_lossy().into_owned(), entry.metadata()) else {
            continue;
        };
        let is_ours = name.starts_with(prefix);
        let is_old = metadata.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED_AFTER));
        if !(name.ends_with(EXTENSION) && metadata.is_file() && (is_ours || is_old)) {
            continue;
        }
        // A live server in another network namespace may have the same address, and holds its file's lock.
        let Some(file) = File::open(entry.path()).ok().filter(|file| file.try_lock().is_ok()) else { continue };
        if is_ours {
            hints.extend(read(file));
            paths.push(entry.path());
        } else {
            fs::remove_file(entry.path()).ok();
        }
    }
    Ok((paths, hints))
}

fn read(file: File) -> impl Iterator<Item = Hint> {
    let (mut reader, mut record) = (BufReader::with_capacity(256 << 10, file), [0; RECORD_LEN]);
    iter::from_fn(move || reader.read_exact(&mut record).ok().map(|()| Hint::decode(&record))).take(SLOTS).flatten()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::support::eventually;
    use moorline_core::RestartHints;

    fn open(directory: &Path, port: u16) -> Hints {
        Hints::open(directory, ([127, 0, 0, 1], port).into(), None, 1).unwrap()
    }

    /// Records slots 0 to 9, forgets slot 3, and ends as a kill would.
    fn crash(hints: Hints) -> PathBuf {
        (0..10).for_each(|slot| hints.recorder.record(slot, SocketAddr::from(([127, 0, 0, 9], 9)).into(), &[7; 17]));
        hints.recorder.forget(3);
        hints.recorder.flush();
        drop(hints.recorder);
        let path = std::mem::ManuallyDrop::new(hints.file).0.clone();
        // The writer holds the lock until it is done.
        File::open(&path).unwrap().lock().unwrap();
        path
    }

    fn inherited(hints: &Hints) -> usize {
        hints.replays.iter().map(Replay::hints).sum()
    }

    #[test]
    fn hints_survive_a_second_crash_before_they_are_replayed() {
        let directory = tempfile::tempdir().unwrap();
        crash(open(directory.path(), 1));
        let second = open(directory.path(), 1);
        assert_eq!(inherited(&second), 9);
        crash(second);
        assert_eq!(inherited(&open(directory.path(), 1)), 18);
    }

    #[test]
    fn the_hints_of_a_live_server_or_another_address_are_left_alone() {
        let directory = tempfile::tempdir().unwrap();
        let live = open(directory.path(), 1);
        live.recorder.record(0, SocketAddr::from(([127, 0, 0, 9], 9)).into(), &[7; 17]);
        live.recorder.flush();
        eventually(|| live.file.0.metadata().unwrap().len() > 0);
        let other = crash(open(directory.path(), 11));
        assert_eq!(inherited(&open(directory.path(), 1)), 0);
        assert!(live.file.0.exists() && other.exists());
    }

    #[test]
    fn a_damaged_file_gives_the_hints_that_are_whole() {
        let directory = tempfile::tempdir().unwrap();
        let path = crash(open(directory.path(), 1));
        let mut bytes = fs::read(&path).unwrap();
        bytes[RECORD_LEN + 5] ^= 1;
        fs::write(&path, &bytes[..8 * RECORD_LEN + 30]).unwrap();
        assert_eq!(inherited(&open(directory.path(), 1)), 6);
    }

    #[test]
    fn a_file_that_nobody_came_back_for_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let path = crash(open(directory.path(), 1));
        File::options().write(true).open(&path).unwrap().set_modified(SystemTime::now() - 2 * ABANDONED_AFTER).unwrap();
        drop(open(directory.path(), 2));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
