//! What a server's hand-over thread and the application's side of it tell each other.

use crate::StreamId;
use bytes::Bytes;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, Weak};

/// What the library passes on beside the application's own bytes, because no worker has it.
#[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "take-over needs Linux"))]
pub(crate) trait Annex: Send + Sync {
    /// The readers that would lose their place in a stream whose sender may count it as delivered.
    fn unsaved_readers(&self) -> Vec<UnsavedReader>;

    /// While that holds, no reader becomes unsaved.
    fn hold_readers_back(&self, is_holding: bool);

    /// Once the application is paused: fails the halves whose place is lost, which a successor of version 1 would not.
    fn fail_cut_halves(&self);

    /// Sends what it can before the freeze, as attachments.
    fn copy_ahead(&self, send: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()>;

    /// Adds the rest to what the application saved, once that is paused and its calls have been applied.
    fn wrap(&self, application: &[u8]) -> Vec<u8>;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "take-over needs Linux"))]
pub(crate) struct UnsavedReader {
    /// Tells its connection from the others.
    pub connection: usize,
    pub stream: StreamId,
    /// Tells a reader that keeps saving from one that is stuck.
    pub saves: u32,
    /// Its stream has ended by a FIN or a close.
    pub is_confirmed: bool,
    /// What its task has taken would be lost, or unread bytes would.
    pub forbids_commit: bool,
}

impl crate::ServerBuilder {
    /// Has a take-over keep `flag` true for as long as this process could end at no cost to any peer.
    #[doc(hidden)]
    pub fn tell_whether_it_can_end(self, flag: Arc<AtomicBool>) -> Self {
        self.succession.can_end.get_or_init(|| flag);
        self
    }
}

#[derive(Default)]
pub(crate) struct Succession {
    is_starting: AtomicBool,
    is_withdrawn: AtomicBool,
    version: AtomicU32,
    can_end: OnceLock<Arc<AtomicBool>>,
    annex: OnceLock<Weak<dyn Annex>>,
    /// A predecessor's.
    pub attachments: Mutex<Vec<Bytes>>,
}

#[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "take-over needs Linux"))]
impl Succession {
    /// While the application is starting, it could not save all that it was given, so successors wait.
    pub fn is_starting(&self) -> bool {
        self.is_starting.load(SeqCst)
    }

    pub fn set_starting(&self, is_starting: bool) {
        self.is_starting.store(is_starting, SeqCst);
    }

    /// The server is being dropped.
    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(SeqCst)
    }

    pub fn withdraw(&self) {
        self.is_withdrawn.store(true, SeqCst);
    }

    pub fn annex(&self) -> Option<Arc<dyn Annex>> {
        self.annex.get()?.upgrade()
    }

    pub fn set_annex(&self, annex: Weak<dyn Annex>) {
        self.annex.get_or_init(|| annex);
    }

    pub fn set_can_end(&self, can_end: bool) {
        self.can_end.get().inspect(|flag| flag.store(can_end, SeqCst));
    }

    /// That of the take-over under way.
    pub fn version(&self) -> u32 {
        self.version.load(SeqCst)
    }

    pub fn set_version(&self, version: u32) {
        self.version.store(version, SeqCst);
    }
}
