//! The only threads that touch a disk. A disk can hang for good, and must hold up no worker, start or stop.

use crate::sync::lock;
use crate::sys;
use std::io;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How long a start or a stop waits for a disk before it goes on without.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);

/// A thread with descriptors of its own. One that is stuck in the kernel outlives even SIGKILL, and would otherwise
/// keep its process's sockets open, and so the next server from its address.
///
/// Its work must open its own files and must not log, since the log's descriptor is not among its own.
pub(crate) struct DiskThread {
    pub failure: Failure,
    /// Disconnected once the work has returned.
    running: Mutex<Receiver<()>>,
}

/// Where the thread leaves its latest error, for another thread to report.
#[derive(Clone, Default)]
pub(crate) struct Failure(Arc<Mutex<Option<io::Error>>>);

impl Failure {
    pub fn note<T>(&self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| *lock(&self.0) = Some(error)).ok()
    }

    pub fn take(&self) -> Option<io::Error> {
        lock(&self.0).take()
    }
}

impl DiskThread {
    pub fn spawn(name: &str, work: impl FnOnce(&Failure) + Send + 'static) -> io::Result<Self> {
        let (failure, (signal, running)) = (Failure::default(), channel());
        let theirs = failure.clone();
        sys::spawn_without_descriptors(name, move || {
            signal.send(()).ok();
            work(&theirs);
        })?;
        // Until then the thread holds copies of the sockets.
        running.recv().map_err(io::Error::other)?;
        Ok(Self { failure, running: running.into() })
    }

    /// Waits for the work to return, for at most [`PATIENCE`].
    pub fn wait(&self) {
        lock(&self.running).recv_timeout(PATIENCE).ok();
    }
}
