//! An endpoint's workers, which start and stop together.

use crate::Health;
use crate::cluster::Readiness;
use crate::driver::{Driver, Signals};
use crate::runtime::{self, Handover};
use crate::sync::lock;
use moorline_core::{Endpoint, TapFactory};
use moorline_io::Cpus;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::Wake;
use std::thread::{self, JoinHandle};

/// Dropping it shuts the endpoint down. If it has threads, it lets the closes leave, and then closes the sockets.
pub(crate) struct WorkerPool {
    endpoint: Endpoint,
    signals: Vec<Arc<Signals>>,
    taps: Option<Arc<dyn TapFactory>>,
    /// One for each worker that may run as a task.
    handovers: Vec<Arc<Handover>>,
    threads: Vec<JoinHandle<Box<dyn Send>>>,
}

impl WorkerPool {
    pub fn new(endpoint: Endpoint, signals: Vec<Arc<Signals>>, taps: Option<Arc<dyn TapFactory>>) -> Self {
        Self { endpoint, signals, taps, handovers: Vec::new(), threads: Vec::new() }
    }

    /// Gives each worker a thread.
    pub fn spawn(&mut self, drivers: Vec<Driver>, pin: bool, own_threads: bool) -> io::Result<()> {
        let allowed = pin.then(Cpus::allowed);
        for (index, driver) in drivers.into_iter().enumerate() {
            let cpu = allowed.as_ref().map(|allowed| allowed.for_worker(index));
            let handover = Arc::new(Handover::default());
            self.handovers.extend((!pin && !own_threads).then(|| handover.clone()));
            self.threads.push(thread::Builder::new().name(format!("moorline-{index}")).spawn(move || {
                cpu.inspect(Cpus::confine_this_thread);
                handover.run(driver).into_remains()
            })?);
        }
        Ok(())
    }

    /// Lets the workers run as tasks on the caller's tokio runtime, if there is one, and wake its tasks from inside.
    pub fn share_runtime(&self) {
        self.handovers.iter().for_each(Handover::spawn_task);
        self.signals.iter().for_each(|signals| runtime::offer_to(&signals.courier));
    }

    /// Keeps the workers on their threads from now on.
    pub fn leave_runtime(&self) {
        self.handovers.iter().for_each(|handover| handover.close());
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn health(&self, rooms: Readiness) -> Health {
        Health { endpoint: self.endpoint.clone(), workers: self.signals.clone(), rooms }
    }

    /// Whether every partition has been drained or shut down, and is empty.
    pub fn is_finished(&self) -> bool {
        self.signals.iter().all(|signals| signals.is_finished.load(Acquire))
    }

    /// Whether its connections have passed to another process.
    pub fn has_left(&self) -> bool {
        self.signals.iter().all(|signals| signals.has_left.load(Acquire))
    }

    #[cfg(target_os = "linux")]
    pub fn signals(&self) -> &[Arc<Signals>] {
        &self.signals
    }

    pub fn socket_error(&self) -> Option<io::ErrorKind> {
        self.signals.iter().find_map(|signals| *lock(&signals.socket_error))
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.endpoint.shut_down();
        for signals in &self.signals {
            signals.is_stopping.store(true, Release);
            signals.wake_by_ref();
        }
        self.leave_runtime();
        // A handler may hold the last reference. Its worker cannot wait for itself, and all end unwatched.
        if !runtime::is_in_task() && self.threads.iter().all(|worker| worker.thread().id() != thread::current().id()) {
            drop(self.threads.drain(..).map(JoinHandle::join).collect::<Vec<_>>());
            self.taps.iter().for_each(|taps| taps.flush());
        }
    }
}
