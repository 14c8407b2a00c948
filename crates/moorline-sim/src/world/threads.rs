//! What code outside the event loop can do to it: read its clock, wake a thread, start one.

use super::HostId;
use moorline_core::{Instant, Micros, TlsPool};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

pub(super) type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

#[derive(Clone, Copy)]
pub(super) enum Thread {
    Worker(HostId, usize),
    Task(usize),
}

pub(super) enum Request {
    Wake(Thread),
    Spawn(Micros, Task),
}

#[derive(Default)]
struct Shared {
    now: AtomicU64,
    /// What the running worker's step has cost so far.
    worked_ns: AtomicU64,
    slowdown: AtomicU64,
    running: Mutex<Option<(HostId, usize)>>,
    requests: Mutex<Vec<Request>>,
}

/// The world's clock and its application threads, for use from handlers and taps.
#[derive(Clone, Default)]
pub struct Threads(Arc<Shared>);

impl Threads {
    /// The virtual time.
    pub fn now(&self) -> Instant {
        Instant(self.0.now.load(Relaxed))
    }

    /// The time by the running worker's clock, which is ahead by the work of its step so far.
    pub fn worked_until(&self) -> Instant {
        self.now() + self.0.worked_ns.load(Relaxed).div_ceil(1_000)
    }

    /// Charges the running worker for work, such as a handler's.
    pub fn spend(&self, nanoseconds: u64) {
        self.0.worked_ns.fetch_add(nanoseconds * self.0.slowdown.load(Relaxed), Relaxed);
    }

    /// Runs `task` as an application thread, from `delay` on. It is polled again only when it is woken.
    pub fn spawn(&self, delay: Micros, task: impl Future<Output = ()> + Send + 'static) {
        self.request(Request::Spawn(delay, Box::pin(task)));
    }

    /// A TLS pool whose every job takes `delay`.
    pub fn tls_pool(&self, delay: Micros) -> Arc<dyn TlsPool> {
        Arc::new(Pool { threads: self.clone(), delay, busy_until: None })
    }

    /// The same with one thread, so that its jobs wait for each other.
    pub fn serial_tls_pool(&self, delay: Micros) -> Arc<dyn TlsPool> {
        Arc::new(Pool { threads: self.clone(), delay, busy_until: Some(Mutex::default()) })
    }

    /// The worker whose step is being played.
    pub(crate) fn running(&self) -> Option<(HostId, usize)> {
        *self.0.running.lock().unwrap()
    }

    pub(super) fn set_running(&self, worker: Option<(HostId, usize)>) {
        *self.0.running.lock().unwrap() = worker;
    }

    pub(super) fn set_now(&self, now: Instant) {
        self.0.now.store(now.0, Relaxed);
    }

    /// Work takes `slowdown` times its price from here on. With 0 it is free, as for threads other than workers.
    pub(super) fn begin_work(&self, slowdown: u64) {
        self.0.worked_ns.store(0, Relaxed);
        self.0.slowdown.store(slowdown, Relaxed);
    }

    pub(super) fn waker(&self, thread: Thread) -> Waker {
        Arc::new(Alarm(self.clone(), thread)).into()
    }

    pub(super) fn take_requests(&self) -> Vec<Request> {
        std::mem::take(&mut self.0.requests.lock().unwrap())
    }

    fn request(&self, request: Request) {
        self.0.requests.lock().unwrap().push(request);
    }
}

struct Alarm(Threads, Thread);

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.request(Request::Wake(self.1));
    }
}

struct Pool {
    threads: Threads,
    delay: Micros,
    busy_until: Option<Mutex<Instant>>,
}

impl TlsPool for Pool {
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> bool {
        let (now, mut busy_until) = (self.threads.now(), self.busy_until.as_ref().map(|it| it.lock().unwrap()));
        let done = busy_until.as_deref().map_or(now, |&until| until.max(now)) + self.delay;
        busy_until.iter_mut().for_each(|until| **until = done);
        self.threads.spawn(done - now, async { job() });
        true
    }
}
