//! Has a server's workers do a take-over's steps, each on its own thread and between its rounds.

use super::patiently;
use crate::Server;
use crate::driver::Signals;
use crate::succession::Succession;
use moorline_core::driver::Worker;
use moorline_io::Io;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

const LOOK_UP_EVERY: Duration = Duration::from_millis(10);

pub(super) struct Workers {
    signals: Vec<Arc<Signals>>,
    succession: Arc<Succession>,
}

impl Workers {
    pub fn of(server: &Server) -> Self {
        Self { signals: server.pool.signals().to_vec(), succession: server.succession.clone() }
    }

    pub fn len(&self) -> usize {
        self.signals.len()
    }

    /// The answer is sent before the worker's next step.
    pub fn ask<R: Send + 'static>(
        &self,
        worker: usize,
        answers: &Sender<R>,
        job: impl FnOnce(&mut Worker, &mut dyn Io) -> R + Send + 'static,
    ) {
        let answers = answers.clone();
        self.signals[worker].give(Box::new(move |worker, io| _ = answers.send(job(worker, io))));
    }

    /// Does not wait. Each worker does its jobs in the order of their giving.
    pub fn tell_all<R: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Worker, &mut dyn Io) -> R + Clone + Send + 'static,
    ) -> Receiver<R> {
        let (sender, answers) = channel();
        (0..self.len()).for_each(|worker| self.ask(worker, &sender, job.clone()));
        answers
    }

    /// The answers are in the order of their coming.
    pub fn ask_all<R: Send + 'static>(
        &self,
        deadline: Instant,
        job: impl FnOnce(&mut Worker, &mut dyn Io) -> R + Clone + Send + 'static,
    ) -> io::Result<Vec<R>> {
        let answers = self.tell_all(job);
        (0..self.len()).map(|_| self.next(&answers, deadline)).collect()
    }

    /// Waits until no answer can come any more, or the server is being dropped. Calls `complain` now and then.
    pub fn await_all(&self, answers: &Receiver<()>, complain: impl Fn()) {
        let mut complain_at = patiently();
        while answers.recv_timeout(LOOK_UP_EVERY) != Err(RecvTimeoutError::Disconnected)
            && !self.succession.is_withdrawn()
        {
            if Instant::now() >= complain_at {
                complain();
                complain_at = patiently();
            }
        }
    }

    /// It gives up once the server is being dropped, since the thread that does so may be the one that runs the workers.
    pub fn next<R>(&self, answers: &Receiver<R>, deadline: Instant) -> io::Result<R> {
        loop {
            match answers.recv_timeout(deadline.saturating_duration_since(Instant::now()).min(LOOK_UP_EVERY)) {
                Ok(answer) => return Ok(answer),
                _ if self.succession.is_withdrawn() => return Err(io::Error::other("the running server is stopping")),
                Err(RecvTimeoutError::Timeout) if Instant::now() < deadline => {}
                Err(_) => return Err(io::Error::new(io::ErrorKind::TimedOut, "a worker did not answer in time")),
            }
        }
    }
}
