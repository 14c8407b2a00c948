//! Has a server's workers do a take-over's steps, each on its own thread and between its rounds.

use crate::Server;
use crate::driver::Signals;
use crate::succession::Succession;
use moorline_core::driver::{Datapath, Interest, SocketId, Worker};
use moorline_core::{Incoming, Transmit};
use moorline_io::Io;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::task::Waker;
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
        self.signals[worker].give(Box::new(move |worker, io| _ = answers.send(job(worker, &mut **io))));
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

    /// While the result is kept, a host that steps a worker is asked to stay for its next job.
    pub fn call_to_attention(&self) -> io::Result<Attention> {
        let attention = Attention(self.signals.clone());
        attention.0.iter().for_each(|signals| signals.expects_jobs.store(true, Release));
        self.ask_all(super::patiently(), |_, _| {}).map(|_| attention)
    }

    /// Has each close its sockets and then do its last job, which may never end. The receiver is disconnected once all
    /// are done.
    pub fn dismiss(&self, job: impl FnOnce(&mut Worker) + Clone + Send + 'static) -> Receiver<()> {
        let (sender, done) = channel();
        for signals in &self.signals {
            let (sender, job) = (sender.clone(), job.clone());
            signals.give(Box::new(move |worker, io| {
                *io = Box::new(Closed);
                job(worker);
                drop(sender);
            }));
        }
        done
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

pub(super) struct Attention(Vec<Arc<Signals>>);

impl Drop for Attention {
    fn drop(&mut self) {
        self.0.iter().for_each(|signals| signals.expects_jobs.store(false, Release));
    }
}

/// The datapath of a worker that has handed over, and so neither sends nor waits again.
struct Closed;

impl Datapath for Closed {
    fn receive(&mut self, _: SocketId, _: &mut dyn FnMut(&mut [Incoming<'_>])) -> io::Result<bool> {
        Ok(false)
    }

    fn send(&mut self, _: SocketId, _: &[Transmit<'_>]) -> io::Result<usize> {
        Err(io::ErrorKind::NotConnected.into())
    }
}

impl Io for Closed {
    fn wait(&mut self, _: &[Interest], _: Option<Duration>) -> io::Result<()> {
        Err(io::ErrorKind::NotConnected.into())
    }

    fn waker(&self) -> Waker {
        Waker::noop().clone()
    }

    fn descriptor(&self, _: SocketId) -> Option<BorrowedFd<'_>> {
        None
    }
}
