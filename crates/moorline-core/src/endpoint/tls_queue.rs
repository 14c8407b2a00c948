//! The TLS steps that wait for the pool, because they may call a slow hook (Rule 5).
//!
//! A handshake that has begun goes first and is never refused, since its client may count itself connected.
//! Incoming connections are refused, newest first, once their turn would come too late.

use super::{Endpoint, Key, Operation, lock};
use crate::tls::TlsJob;
use crate::{Instant, MILLISECOND, Micros, Refused, TlsPool, TransportError, micros};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

/// An incoming connection may wait for this share of the handshake's deadline. It may have to wait again for its next
/// step.
const PATIENCE_DIVISOR: u64 = 4;
/// A shorter wait than this, or one behind fewer jobs than that, says little about the pool's pace.
const SAMPLE_TIME_MIN: Micros = 100 * MILLISECOND;
const SAMPLE_MIN: usize = 32;

struct Waiting {
    key: Key,
    job: TlsJob,
    since: Instant,
    /// How many jobs were running or ahead of it when it came.
    ahead: usize,
}

#[derive(Default)]
struct Queue {
    begun: VecDeque<Waiting>,
    first_steps: VecDeque<Waiting>,
    running: usize,
}

impl Queue {
    fn len(&self) -> usize {
        self.begun.len() + self.first_steps.len()
    }

    /// A connection has one job at a time.
    fn take(&mut self, key: Key) -> Option<Waiting> {
        let mut lines = [&mut self.begun, &mut self.first_steps].into_iter();
        lines.find_map(|line| line.remove(line.iter().position(|waiting| waiting.key == key)?))
    }

    /// How many jobs the pool can start within `patience`, at the best pace that the oldest one's wait allows.
    fn capacity(&self, now: Instant, patience: Micros) -> usize {
        let oldest = self.begun.front().into_iter().chain(self.first_steps.front()).min_by_key(|oldest| oldest.since);
        match oldest.map(|oldest| (oldest.ahead.max(SAMPLE_MIN) as u64, now - oldest.since)) {
            Some((ahead, waited)) if waited > SAMPLE_TIME_MIN => (ahead * patience / waited) as usize,
            _ => usize::MAX,
        }
    }
}

pub(super) struct TlsQueue {
    pool: Arc<dyn TlsPool>,
    queue: Mutex<Queue>,
}

impl TlsQueue {
    pub fn new(pool: Arc<dyn TlsPool>) -> Arc<Self> {
        Arc::new(Self { pool, queue: Mutex::default() })
    }
}

impl Endpoint {
    pub(crate) fn has_tls_pool(&self) -> bool {
        self.0.tls_queue.is_some()
    }

    /// For a call of a hook that is no handshake's. Returns false if the pool cannot take it.
    pub(crate) fn run_slow_hook(&self, job: impl FnOnce() + Send + 'static) -> bool {
        let Some(tls) = &self.0.tls_queue else {
            job();
            return true;
        };
        tls.pool.run(Box::new(job))
    }

    /// The result, or a refusal, comes to the connection as an operation.
    pub(crate) fn queue_tls_job(&self, now: Instant, key: Key, job: TlsJob, is_first: bool) {
        let tls = self.0.tls_queue.as_ref().expect("the caller asked whether there is a pool");
        let mut queue = lock(&tls.queue);
        if is_first && queue.len() >= queue.capacity(now, self.tls_patience()) {
            drop(queue);
            self.refuse_tls_job(key);
        } else {
            let ahead = queue.running + if is_first { queue.len() } else { queue.begun.len() };
            let line = if is_first { &mut queue.first_steps } else { &mut queue.begun };
            line.push_back(Waiting { key, job, since: now, ahead });
            drop(queue);
            let (endpoint, shared) = (self.clone(), tls.clone());
            if !tls.pool.run(Box::new(move || endpoint.run_tls_jobs(&shared, key))) {
                lock(&tls.queue).take(key);
                self.refuse_tls_job(key);
            }
        }
        self.shed_tls_jobs(now);
    }

    fn tls_patience(&self) -> Micros {
        micros(self.config().transport.handshake_timeout) / PATIENCE_DIVISOR
    }

    /// Refuses the incoming connections that the pool will not reach in time.
    pub(crate) fn shed_tls_jobs(&self, now: Instant) {
        let Some(tls) = &self.0.tls_queue else { return };
        let mut queue = lock(&tls.queue);
        let kept =
            queue.capacity(now, self.tls_patience()).saturating_sub(queue.begun.len()).min(queue.first_steps.len());
        let refused: Vec<_> = queue.first_steps.drain(kept..).collect();
        drop(queue);
        refused.iter().for_each(|waiting| self.refuse_tls_job(waiting.key));
    }

    fn refuse_tls_job(&self, key: Key) {
        let refusal = TransportError::from(Refused::Overloaded);
        _ = self.connection(key).push(Operation::Tls(Box::new(Err(refusal))));
    }

    /// On a thread of the pool: runs the jobs that go first, and then this connection's if it still waits.
    fn run_tls_jobs(&self, tls: &TlsQueue, own: Key) {
        let mut queue = lock(&tls.queue);
        while let Some(Waiting { key, job, .. }) = queue.begun.pop_front().or_else(|| queue.take(own)) {
            queue.running += 1;
            drop(queue);
            let connection = self.connection(key);
            if connection.is_open() || job.stores_tickets() {
                _ = connection.push(Operation::Tls(Box::new(job.run())));
            }
            queue = lock(&tls.queue);
            queue.running -= 1;
        }
    }
}
