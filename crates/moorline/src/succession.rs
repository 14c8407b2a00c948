//! What a server's hand-over thread and the application's side of it tell each other.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

#[derive(Default)]
pub(crate) struct Succession {
    is_starting: AtomicBool,
    is_withdrawn: AtomicBool,
    version: AtomicU32,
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

    /// That of the take-over under way.
    pub fn version(&self) -> u32 {
        self.version.load(SeqCst)
    }

    pub fn set_version(&self, version: u32) {
        self.version.store(version, SeqCst);
    }
}
