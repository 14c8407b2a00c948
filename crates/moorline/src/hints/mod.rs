//! Restart hints: a restarted server tells its predecessor's peers at once that their connections
//! are gone, instead of waiting for each one's next packet.
//!
//! Each process writes a file of its own, and holds a lock on it for as long as it lives. The next
//! server on that address reads the unlocked files, sends their resets, and only then deletes them.
//! A hint holds no keys. The partition derives the token, and refuses an ID that is live or not
//! ours, so a wrong hint costs only time.

mod record;
mod recorder;
mod store;

use crate::disk::PATIENCE;
use moorline_core::RestartHints;
use moorline_core::driver::Replay;
use recorder::{Recorder, Task};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::channel;
use store::Store;

/// A server that stops in good order has told its peers, so dropping this deletes its file.
pub(crate) struct Hints(Arc<Recorder>);

impl Hints {
    /// Also returns each worker's share of the predecessor's hints. Call it only with the address's lock held.
    ///
    /// No state of the disk is an error: it is logged and counted, and tried again.
    pub fn open(
        directory: &Path,
        address: SocketAddr,
        gateway: Option<u16>,
        workers: usize,
    ) -> io::Result<(Self, Vec<Replay>)> {
        let gateway = gateway.map_or("none".into(), |number| number.to_string());
        let prefix = format!("{}_{}_{gateway}_", address.ip(), address.port()).replace(':', "-");
        let (mut store, (found, inheritance)) = (Store::new(std::path::absolute(directory)?, prefix), channel());
        let recorder = Arc::new(Recorder::start(directory.into(), move |task| match task {
            Task::Inherit => {
                let hints = store.inherit();
                found.send(hints.as_ref().cloned().unwrap_or_default()).ok();
                // At once, so that a directory without room is named at the start.
                hints.and_then(|_| store.own_file()).map(drop)
            }
            Task::Write { bytes, offset } => store.write_at(bytes, offset),
            Task::DeleteInherited => {
                store.delete_inherited();
                Ok(())
            }
            Task::DeleteOwn => store.delete_own(),
        })?);
        let Ok(hints) = inheritance.recv_timeout(PATIENCE) else {
            recorder.fail(io::Error::new(io::ErrorKind::TimedOut, "the disk does not answer"));
            return Ok((Self(recorder), Vec::new()));
        };
        let replaying = Arc::new(recorder.clone());
        let share = |worker| {
            let (hints, replaying) = (hints.iter().skip(worker).step_by(workers), replaying.clone());
            Replay::new(hints.map(|hint| (hint.route, hint.id)).collect(), || {
                // The last worker to finish.
                Arc::into_inner(replaying).inspect(|recorder| recorder.delete_inherited());
            })
        };
        let replays = (0..workers).map(share).collect();
        Ok((Self(recorder), replays))
    }

    pub fn recorder(&self) -> Arc<dyn RestartHints> {
        self.0.clone()
    }
}

impl Drop for Hints {
    fn drop(&mut self) {
        self.0.close();
    }
}
