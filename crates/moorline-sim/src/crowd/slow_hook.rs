//! A certificate hook and its pool. A job whose handshake has been refused calls no hook, and so takes no time.

use moorline_core::TlsPool;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

type Job = Box<dyn FnOnce() + Send>;

#[derive(Debug)]
struct Hook {
    resolver: Arc<dyn ResolvesServerCert>,
    was_called: AtomicBool,
}

impl ResolvesServerCert for Hook {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.was_called.store(true, Relaxed);
        self.resolver.resolve(hello)
    }
}

struct Pool {
    timed: Arc<dyn TlsPool>,
    hook: Arc<Hook>,
    jobs: Arc<Mutex<VecDeque<Job>>>,
}

impl TlsPool for Pool {
    fn run(&self, job: Job) -> bool {
        self.jobs.lock().unwrap().push_back(job);
        let (hook, jobs) = (self.hook.clone(), self.jobs.clone());
        self.timed.run(Box::new(move || {
            for job in std::iter::from_fn(|| jobs.lock().unwrap().pop_front()) {
                job();
                if hook.was_called.swap(false, Relaxed) {
                    return;
                }
            }
        }))
    }
}

/// Each call of the `resolver` takes one job's time of the `timed` pool.
pub(super) fn slow_hook(
    resolver: Arc<dyn ResolvesServerCert>,
    timed: Arc<dyn TlsPool>,
) -> (Arc<dyn ResolvesServerCert>, Arc<dyn TlsPool>) {
    let hook = Arc::new(Hook { resolver, was_called: false.into() });
    (hook.clone(), Arc::new(Pool { timed, hook, jobs: Arc::default() }))
}
