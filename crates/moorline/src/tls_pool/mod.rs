//! Threads for TLS sessions whose hooks may be slow (Rule 5).

mod pace;

use crate::sync::lock;
use crate::sys::Cpus;
use moorline_core::TlsPool;
use pace::Pace;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

/// Hooks mostly wait, for a database or a key server, so there can be more threads than cores.
const THREADS_MAX: usize = 32;
const IDLE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
struct State {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
    idle: usize,
    closed: bool,
}

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    /// Those of the pool's creator: a new thread would otherwise inherit its worker's one CPU.
    cpus: Cpus,
    /// A server's.
    pace: Option<Pace>,
}

/// A bounded pool that has threads only while it has work. The endpoint orders and bounds the jobs.
pub(crate) struct ThreadPool(Arc<Shared>, &'static str);

impl ThreadPool {
    pub fn new() -> Self {
        Self::with(None)
    }

    /// It leaves each worker half of a CPU.
    pub fn for_server(workers: usize) -> Self {
        let cpus = thread::available_parallelism().map_or(1, usize::from);
        Self::with(Some(Pace::new(cpus as f64 - workers.min(cpus) as f64 / 2.0)))
    }

    fn with(pace: Option<Pace>) -> Self {
        Self(
            Arc::new(Shared { state: Mutex::default(), changed: Condvar::new(), cpus: Cpus::allowed(), pace }),
            "moorline-tls",
        )
    }

    pub fn named(mut self, name: &'static str) -> Self {
        self.1 = name;
        self
    }
}

impl TlsPool for ThreadPool {
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> bool {
        let mut state = self.0.state();
        if state.jobs.len() >= state.idle && state.threads < THREADS_MAX {
            let shared = self.0.clone();
            state.threads += usize::from(crate::background::spawn(self.1, move || shared.work()).is_ok());
        }
        if state.threads == 0 {
            return false;
        }
        state.jobs.push_back(job);
        self.0.changed.notify_one();
        true
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.0.state().closed = true;
        self.0.changed.notify_all();
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    fn work(&self) {
        self.cpus.confine_this_thread();
        while let Some(job) = self.next_job() {
            let job = || _ = catch_unwind(AssertUnwindSafe(job));
            match &self.pace {
                Some(pace) => pace.run(job),
                None => job(),
            }
        }
    }

    fn next_job(&self) -> Option<Box<dyn FnOnce() + Send>> {
        let mut state = self.state();
        state.idle += 1;
        let has_nothing = |state: &mut State| state.jobs.is_empty() && !state.closed;
        let waited = self.changed.wait_timeout_while(state, IDLE_LIFETIME, has_nothing);
        let (mut state, _) = waited.unwrap_or_else(PoisonError::into_inner);
        let job = state.jobs.pop_front();
        state.idle -= 1;
        state.threads -= usize::from(job.is_none());
        job
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{RwLock, mpsc};

    #[test]
    #[cfg(target_os = "linux")]
    fn a_paced_pool_computes_for_no_more_than_its_share_of_the_time() {
        const WORK: Duration = Duration::from_millis(2);
        let (pool, (done, results)) = (ThreadPool::with(Some(Pace::new(0.1))), mpsc::channel());
        let began = std::time::Instant::now();
        for done in vec![done; 50] {
            pool.run(Box::new(move || {
                let until = crate::sys::thread_cpu_time() + WORK;
                while crate::sys::thread_cpu_time() < until {}
                done.send(()).unwrap();
            }));
        }
        assert_eq!(results.iter().count(), 50);
        // The last job's time is owed after it.
        assert!(began.elapsed() > 10 * 45 * WORK, "{:?}", began.elapsed());
    }

    #[test]
    fn a_paced_pool_lets_all_its_threads_wait_in_hooks() {
        let (pool, (done, results)) = (ThreadPool::for_server(usize::MAX), mpsc::channel());
        let meeting = Arc::new(std::sync::Barrier::new(THREADS_MAX));
        for (done, meeting) in vec![(done, meeting); THREADS_MAX] {
            pool.run(Box::new(move || done.send(meeting.wait()).unwrap()));
        }
        assert!((0..THREADS_MAX).all(|_| results.recv_timeout(Duration::from_secs(60)).is_ok()));
    }

    #[test]
    fn a_pool_has_a_bounded_number_of_threads_and_runs_all_that_it_took() {
        let (pool, gate, (done, results)) = (ThreadPool::new(), Arc::new(RwLock::new(())), mpsc::channel());
        assert_eq!(pool.0.state().threads, 0);
        let closed_gate = gate.write().unwrap();
        let offer = |_: &usize| {
            let (gate, done) = (gate.clone(), done.clone());
            pool.run(Box::new(move || done.send(gate.read().is_ok()).unwrap()))
        };
        let taken = (0..2000).filter(offer).count();
        assert_eq!(taken, 2000);
        assert_eq!(pool.0.state().threads, THREADS_MAX);
        drop((closed_gate, done));
        assert_eq!(results.iter().count(), taken);
    }
}
