//! Has a server's workers do a take-over's steps, each on its own thread and between its rounds.

use crate::driver::Signals;
use moorline_core::driver::Worker;
use moorline_io::Io;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

pub(super) struct Workers(pub Vec<Arc<Signals>>);

impl Workers {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The answer is sent before the worker's next step.
    pub fn ask<R: Send + 'static>(
        &self,
        worker: usize,
        answers: &Sender<R>,
        job: impl FnOnce(&mut Worker, &mut dyn Io) -> R + Send + 'static,
    ) {
        let answers = answers.clone();
        self.0[worker].give(Box::new(move |worker, io| _ = answers.send(job(worker, io))));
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
        (0..self.len()).map(|_| next(&answers, deadline)).collect()
    }
}

pub(super) fn next<R>(answers: &Receiver<R>, deadline: Instant) -> io::Result<R> {
    let answer = answers.recv_timeout(deadline.saturating_duration_since(Instant::now()));
    answer.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "a worker did not answer in time"))
}
