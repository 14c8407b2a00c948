//! The connections that this process has dialled. They do not pass to a successor, so its exit must wait for them.
//!
//! Nothing ties a client to a server, and a task may use any. So every client of the process counts.

use crate::driver::Signals;
use crate::sync::lock;
use moorline_core::driver::Worker;
use moorline_core::take_over::Owed;
use moorline_core::{Endpoint, Metric};
use moorline_io::now;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::sync::{Arc, Mutex, Weak};

static DIALLERS: Mutex<Vec<Weak<Dialler>>> = Mutex::new(Vec::new());

/// A client, for as long as it keeps this.
pub(crate) struct Dialler {
    endpoint: Endpoint,
    workers: Vec<Arc<Signals>>,
}

impl Dialler {
    pub fn enlist(endpoint: &Endpoint, workers: &[Arc<Signals>]) -> Arc<Self> {
        let dialler = Arc::new(Self { endpoint: endpoint.clone(), workers: workers.to_vec() });
        let mut all = lock(&DIALLERS);
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
        }
        all.push(Arc::downgrade(&dialler));
        dialler
    }

    fn failures(&self) -> u64 {
        use Metric::*;
        let dials = [
            HandshakeFailedTls,
            HandshakeFailedAlpn,
            HandshakeFailedProtocol,
            HandshakeFailedPeerClosed,
            HandshakeFailedTimeout,
        ];
        let connections: u64 = dials.into_iter().chain([EndedUndelivered]).map(|it| self.endpoint.total(it)).sum();
        connections + self.endpoint.failed_sends()
    }
}

/// The clients that there have been since the commit, each with its failures before that.
pub(super) struct Dials(Vec<(Arc<Dialler>, u64)>);

impl Dials {
    pub fn at_commit() -> Self {
        Self(lock(&DIALLERS).iter().filter_map(Weak::upgrade).map(|it| (it.clone(), it.failures())).collect())
    }

    /// What all have accepted until now.
    pub fn debts(&mut self) -> Debts {
        let all = Vec::from_iter(lock(&DIALLERS).iter().filter_map(Weak::upgrade));
        for dialler in all {
            if !self.0.iter().any(|(known, _)| Arc::ptr_eq(known, &dialler)) {
                self.0.push((dialler, 0));
            }
        }
        let in_use = self.0.iter().filter(|(dialler, _)| !dialler.endpoint.is_idle());
        let workers = in_use.flat_map(|(dialler, _)| &dialler.workers);
        Debts(workers.map(|signals| (signals.clone(), ask(signals, |worker| worker.owed(now())))).collect())
    }

    /// How many dials, streams and connections have failed since the commit, with something that may be undelivered.
    pub fn failures(&self) -> u64 {
        self.0.iter().map(|(dialler, before)| dialler.failures() - before).sum()
    }
}

/// Each worker that may still owe something, and its next answer.
pub(super) struct Debts(Vec<(Arc<Signals>, Receiver<Owed>)>);

impl Debts {
    /// Call it again and again.
    pub fn are_settled(&mut self) -> bool {
        self.0.retain_mut(|(signals, answer)| match answer.try_recv() {
            Ok(owed) if owed.connections() > 0 => {
                *answer = ask(signals, |worker| worker.still_owed(owed));
                true
            }
            outcome => matches!(outcome, Err(TryRecvError::Empty)),
        });
        self.0.is_empty()
    }
}

fn ask(signals: &Arc<Signals>, job: impl FnOnce(&mut Worker) -> Owed + Send + 'static) -> Receiver<Owed> {
    let (sender, answer) = channel();
    signals.give(Box::new(move |worker, _| _ = sender.send(job(worker))));
    answer
}
