//! Restart hints: a restarted server tells its predecessor's peers at once that their connections
//! are gone, instead of waiting for each one's next packet.
//!
//! Each process writes a file of its own, and holds a lock on it for as long as it lives. The next
//! server on that address reads the dead ones' files, sends their resets, and only then deletes them.
//! A hint holds no keys. The partition derives the token, and refuses an ID that is live or not
//! ours, so a wrong hint costs only time.
//!
//! A connection keeps its slot in a take-over, so the successor goes on writing the same file.

mod erased;
mod lent_ids;
mod record;
mod recorder;
mod store;

use crate::disk::PATIENCE;
use crate::sys;
use erased::Erased;
use moorline_core::driver::Replay;
use moorline_core::keys::Keyring;
use moorline_core::{ConfigError, Instant, RestartHints};
use recorder::{Ending, Recorder, Task};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, SystemTime};
use store::Store;

/// A server that stops in good order has told its peers, so dropping this deletes its file.
pub(crate) struct Hints {
    recorder: Arc<Recorder>,
    file_name: String,
    erased: Erased,
    /// While a server is taking over, the file is its predecessor's, and the disk thread waits for this.
    committed: Option<Sender<()>>,
}

/// What a server learns of the one before it.
#[derive(Default)]
pub(crate) struct Legacy {
    /// Each worker's share of its hints.
    pub replays: Vec<Replay>,
    /// Until then no reset may be sent.
    pub ids_are_lent_until: Instant,
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn store(directory: &Path, address: SocketAddr, network: Option<String>, gateway: Option<u16>) -> io::Result<Store> {
    let gateway = gateway.map_or("none".into(), |number| number.to_string());
    let prefix = format!("{}_{}_{gateway}_", address.ip(), address.port()).replace(':', "-");
    Ok(Store::new(std::path::absolute(directory)?, prefix, network))
}

impl Hints {
    /// Call it only with the address's lock held.
    /// `network` is the stack in which no other server can then have the address.
    ///
    /// No state of the disk is an error: it is logged and counted, and tried again.
    pub fn open(
        directory: &Path,
        address: SocketAddr,
        network: Option<String>,
        gateway: Option<u16>,
        workers: usize,
        lends_ids_for: Option<Duration>,
    ) -> io::Result<(Self, Legacy)> {
        let (mut store, (found, inheritance)) = (store(directory, address, network, gateway)?, channel());
        let file_name = store.own_name().to_owned();
        // Phones reach the next server whichever of the machine's addresses it listens on.
        let lent_ids = format!("lent-ids_{}_{}_", address.port(), gateway.unwrap_or(0));
        let recorder = Arc::new(Recorder::start(directory.into(), move |task| match task {
            Task::AwaitTurn => Ok(()),
            Task::Check => store.check(),
            Task::Inherit => {
                let hints = store.inherit();
                let marks = store.read_marks(&lent_ids).into_iter().chain([String::new()]);
                let followed = marks.map(|mark| lent_ids::follow(&mark, lends_ids_for, unix_time().as_secs()));
                let (mark, lent_for) = followed.max_by_key(|&(_, lent_for)| lent_for).unwrap_or_default();
                found
                    .send(
                        hints.as_ref().map(|hints| (hints.clone(), store.read_erased(), lent_for)).unwrap_or_default(),
                    )
                    .ok();
                // At once, so that a directory without room is named at the start.
                hints.and_then(|_| store.write_mark(&lent_ids, &mark)).and_then(|()| store.own_file()).map(drop)
            }
            Task::Write { bytes, offset } => store.write_at(bytes, offset),
            Task::WriteErased(text) => store.write_erased(text),
            Task::DeleteInherited => {
                store.delete_inherited();
                Ok(())
            }
            Task::DeleteOwn => store.delete_own(),
        })?);
        let Ok((hints, erased, ids_are_lent_for)) = inheritance.recv_timeout(PATIENCE) else {
            recorder.report_no_answer();
            return Ok((Self { recorder, file_name, erased: Erased::default(), committed: None }, Legacy::default()));
        };
        let replaying = Arc::new(recorder.clone());
        let share = |worker| {
            let (hints, replaying) = (hints.iter().skip(worker).step_by(workers), replaying.clone());
            Replay::new(hints.map(|hint| (hint.route, hint.id)).collect(), || {
                // The last worker to finish.
                Arc::into_inner(replaying).inspect(|recorder| recorder.delete_inherited());
            })
        };
        let legacy =
            Legacy { replays: (0..workers).map(share).collect(), ids_are_lent_until: sys::now() + ids_are_lent_for };
        Ok((Self { recorder, file_name, erased: Erased::new(erased, &hints), committed: None }, legacy))
    }

    /// The secrets to start with: those `listed`, less the retired ones that the last server had erased.
    pub fn secrets_to_hold(&self, listed: &Keyring) -> Result<Keyring, ConfigError> {
        self.recorder.note_listed(listed, &self.erased);
        self.erased.leave_out(listed)
    }

    /// When the graces end that the last server had begun, by config ID.
    pub fn graces(&self, held: &Keyring, grace: Duration) -> Vec<(u8, Instant)> {
        self.erased
            .graces_spent(held)
            .map(|(config_id, spent)| (config_id, sys::now() + grace.saturating_sub(spent)))
            .collect()
    }

    pub fn recorder(&self) -> Arc<dyn RestartHints> {
        self.recorder.clone()
    }
}

#[cfg_attr(not(target_os = "linux"), expect(dead_code, reason = "take-over needs Linux"))]
impl Hints {
    /// For a server that is taking over from one with that [`Self::file_name`]. It touches no file before
    /// [`Self::commit`].
    pub fn continuing(directory: &Path, address: SocketAddr, gateway: Option<u16>, name: &str) -> io::Result<Self> {
        let (store, (committed, commit)) = (store(directory, address, None, gateway)?.continuing(name), channel());
        let (file_name, mut store) = (store.own_name().to_owned(), Some(store));
        let recorder = Recorder::start(directory.into(), move |task| {
            store.take_if(|_| matches!(task, Task::AwaitTurn) && commit.recv().is_err());
            store.as_mut().map_or(Ok(()), |store| match task {
                Task::Inherit => store.own_file().map(drop),
                Task::Write { bytes, offset } => store.write_at(bytes, offset),
                Task::WriteErased(text) => store.write_erased(text),
                Task::Check => store.check(),
                Task::AwaitTurn | Task::DeleteInherited => Ok(()),
                Task::DeleteOwn => store.delete_own(),
            })
        })?;
        Ok(Self { recorder: Arc::new(recorder), file_name, erased: Erased::default(), committed: Some(committed) })
    }

    pub fn commit(&mut self) {
        self.committed.take().into_iter().for_each(|committed| _ = committed.send(()));
    }

    pub fn file_name(&self) -> &str {
        &self.file_name
    }

    /// What leaves the file to a successor. Dropping the hints then deletes nothing.
    pub fn leaver(&self) -> impl FnOnce() + Send + use<> {
        let recorder = self.recorder.clone();
        move || recorder.close(Ending::Leave)
    }
}

impl Drop for Hints {
    fn drop(&mut self) {
        self.committed = None;
        self.recorder.close(Ending::Delete);
    }
}
