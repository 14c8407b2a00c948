//! Pauses the application on a thread of its own, so that a pause that waits for a frozen worker cannot keep it frozen.

use super::messages::PASSING;
use moorline_core::Service;
use moorline_core::take_over::STEP_MAX;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Instant;

pub(super) struct Pauser {
    service: Arc<dyn Service>,
    thread: Option<JoinHandle<()>>,
    /// Dropping it unused has the thread resume the application, once its pause has returned.
    committed: Option<Sender<()>>,
}

impl Pauser {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self { service, thread: None, committed: None }
    }

    /// Fails until an earlier pause has been resumed.
    pub fn check(&self) -> io::Result<()> {
        let is_running = self.thread.as_ref().is_none_or(JoinHandle::is_finished);
        is_running.then_some(()).ok_or_else(|| io::Error::new(PASSING, "the application is still in its last pause"))
    }

    /// Returns what the application saved. [`Self::resume`] or [`Self::commit`] must follow, after an error too.
    pub fn pause(&mut self) -> io::Result<Vec<u8>> {
        let (began, service) = (Instant::now(), self.service.clone());
        let ((sender, saved), (committed, commit)) = (channel(), channel());
        self.committed = Some(committed);
        self.thread = Some(thread::Builder::new().name("pause".into()).spawn(move || {
            sender.send(catch_unwind(AssertUnwindSafe(|| service.pause()))).ok();
            if commit.recv().is_err() {
                service.resume();
            }
        })?);
        // A pause that took so long may have given up waiting for its own tasks.
        let saved = saved.recv_timeout(STEP_MAX).ok().filter(|_| began.elapsed() < STEP_MAX);
        let saved =
            saved.ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, "the application was slow to pause"))?;
        saved.map_err(|_| io::Error::other("the running server's application panicked in its pause"))
    }

    pub fn resume(&mut self) {
        self.committed = None;
    }

    pub fn commit(&mut self) {
        self.committed.take().into_iter().for_each(|committed| _ = committed.send(()));
    }
}
