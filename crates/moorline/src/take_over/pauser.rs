//! Pauses the application on a thread of its own, so that a pause that waits for a frozen worker cannot keep it frozen.

use super::messages::PASSING;
use moorline_core::Service;
use moorline_core::take_over::STEP_MAX;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Instant;

type Saved = thread::Result<Vec<u8>>;

pub(super) struct Pauser {
    service: Arc<dyn Service>,
    thread: Option<JoinHandle<()>>,
    /// The first order pauses the application, and the second leaves it paused. Dropping it between them resumes it,
    /// once its pause has returned.
    orders: Option<(Sender<()>, Receiver<Saved>)>,
}

impl Pauser {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self { service, thread: None, orders: None }
    }

    /// Starts the thread, which in the freeze could take long or fail. It fails until an earlier pause has been resumed.
    /// [`Self::resume`] or [`Self::commit`] must follow.
    pub fn prepare(&mut self) -> io::Result<()> {
        if self.is_in_pause() {
            return Err(io::Error::new(PASSING, "the application is still in its last pause"));
        }
        let (service, (sender, saved), (orders, order)) = (self.service.clone(), channel(), channel());
        self.orders = Some((orders, saved));
        self.thread = Some(thread::Builder::new().name("pause".into()).spawn(move || {
            if order.recv().is_ok() {
                sender.send(catch_unwind(AssertUnwindSafe(|| service.pause()))).ok();
                if order.recv().is_err() {
                    service.resume();
                }
            }
        })?);
        Ok(())
    }

    /// Between two attempts: whether the last one's pause has yet to be resumed.
    pub fn is_in_pause(&self) -> bool {
        !self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Returns what the application saved.
    pub fn pause(&mut self) -> io::Result<Vec<u8>> {
        let (began, (orders, saved)) = (Instant::now(), self.orders.as_ref().expect("it was prepared"));
        orders.send(()).ok();
        // A pause that took so long may have given up waiting for its own tasks.
        let saved = saved.recv_timeout(STEP_MAX).ok().filter(|_| began.elapsed() < STEP_MAX);
        let saved =
            saved.ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, "the application was slow to pause"))?;
        saved.map_err(|_| io::Error::other("the running server's application panicked in its pause"))
    }

    pub fn resume(&mut self) {
        self.orders = None;
    }

    pub fn commit(&mut self) {
        self.orders.take().into_iter().for_each(|(orders, _)| _ = orders.send(()));
    }
}
