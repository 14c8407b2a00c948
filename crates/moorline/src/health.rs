//! What a supervisor or a balancer asks of a server.

use crate::cluster::Readiness;
use crate::driver::Signals;
use moorline_core::Endpoint;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Wake;
use std::time::{Duration, Instant};
use std::{fmt, thread};

const POLL: Duration = Duration::from_millis(1);

/// A server's liveness and readiness, from [`Server::health`](crate::Server::health). Any thread may ask.
#[derive(Clone)]
pub struct Health {
    pub(crate) endpoint: Endpoint,
    pub(crate) workers: Vec<Arc<Signals>>,
    pub(crate) rooms: Readiness,
}

impl Health {
    /// Whether every worker takes a step within `patience`. It blocks until they have, or for that long.
    ///
    /// An overloaded or draining server is live, and so is one that has handed over. One whose handler never returns is not.
    pub fn is_live(&self, patience: Duration) -> bool {
        let asked = Instant::now();
        for worker in &self.workers {
            worker.is_probed.store(true, Relaxed);
            worker.wake_by_ref();
        }
        self.workers.iter().all(|worker| {
            while worker.is_probed.load(Relaxed) && !worker.has_left.load(Relaxed) {
                if asked.elapsed() >= patience {
                    return false;
                }
                thread::sleep(POLL);
            }
            true
        })
    }

    /// Whether new connections should be sent here: no longer after a stop, a drain, an evacuation or a shutdown has begun.
    ///
    /// A server that joins a cluster is not ready until its rooms first work. Load does not count, and nor does a later
    /// loss of the cluster's majority, since a whole fleet would then leave its balancer at once.
    pub fn is_ready(&self) -> bool {
        self.rooms.is_ready() && self.endpoint.is_accepting() && !self.endpoint.is_evacuating()
    }
}

impl fmt::Debug for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Health").field("is_ready", &self.is_ready()).finish_non_exhaustive()
    }
}
