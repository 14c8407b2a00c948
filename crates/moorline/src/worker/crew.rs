//! An endpoint's worker threads, which start and stop together.

use super::{Port, Worker};
use crate::sys::Cpus;
use moorline_core::Endpoint;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::*};
use std::task::Waker;
use std::thread::{self, JoinHandle};

/// What passes between a crew and its workers.
pub(super) struct Signals {
    stopping: AtomicBool,
    finished: Box<[AtomicBool]>,
}

impl Signals {
    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Acquire)
    }

    pub fn set_finished(&self, worker: usize, finished: bool) {
        // The flags share a cache line, so a write that changes nothing would slow every worker.
        if self.finished[worker].load(Relaxed) != finished {
            self.finished[worker].store(finished, Release);
        }
    }
}

/// Dropping it shuts the endpoint down, lets the closes leave, and then closes the sockets.
pub(crate) struct Crew {
    endpoint: Endpoint,
    wakers: Vec<Waker>,
    signals: Arc<Signals>,
    threads: Vec<JoinHandle<Port>>,
}

impl Crew {
    pub fn start(endpoint: Endpoint, wakers: Vec<Waker>, workers: Vec<Worker>, pin: bool) -> io::Result<Self> {
        let finished = workers.iter().map(|_| AtomicBool::new(false)).collect();
        let signals = Arc::new(Signals { stopping: AtomicBool::new(false), finished });
        let mut crew = Self { endpoint, wakers, signals, threads: Vec::new() };
        let allowed = pin.then(Cpus::allowed);
        for (index, worker) in workers.into_iter().enumerate() {
            let (signals, cpu) = (crew.signals.clone(), allowed.as_ref().map(|allowed| allowed.for_worker(index)));
            crew.threads.push(thread::Builder::new().name(format!("moorline-{index}")).spawn(move || {
                cpu.inspect(Cpus::confine_this_thread);
                worker.run(&signals)
            })?);
        }
        Ok(crew)
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Whether every partition has been drained or shut down, and is empty.
    pub fn is_finished(&self) -> bool {
        self.signals.finished.iter().all(|finished| finished.load(Acquire))
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.endpoint.shut_down();
        self.signals.stopping.store(true, Release);
        self.wakers.iter().for_each(Waker::wake_by_ref);
        // A handler may hold the last reference. Its worker cannot wait for itself, and all end unwatched.
        if self.threads.iter().all(|worker| worker.thread().id() != thread::current().id()) {
            // The sockets close only together, because closing one renumbers the rest (Rule 5).
            drop(self.threads.drain(..).map(JoinHandle::join).collect::<Vec<_>>());
        }
    }
}
