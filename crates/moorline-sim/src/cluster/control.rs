//! A process's end of the simulated control plane: two queues, which [`Raft`](super::Raft) serves.

use moorline_core::Instant;
use moorline_core::cluster::{Control, ControlEvent};
use moorline_log::{Id, Report};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;

#[derive(Clone)]
pub(super) struct Handle(Id, Arc<Mutex<Queues>>);

#[derive(Default)]
pub(super) struct Queues {
    pub report: Report,
    pub has_new_report: bool,
    pub renewals: Vec<Instant>,
    pub has_left: bool,
    pub hears_most_voters: bool,
    events: VecDeque<ControlEvent>,
    waker: Option<Waker>,
}

impl Handle {
    pub fn new(id: Id) -> Self {
        Self(id, Arc::default())
    }

    pub fn queues(&self) -> MutexGuard<'_, Queues> {
        self.1.lock().unwrap()
    }

    pub fn tell(&self, event: ControlEvent) {
        self.queues().events.push_back(event);
        let waker = self.queues().waker.take();
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Control for Handle {
    fn id(&self) -> Id {
        self.0
    }

    fn report(&mut self, report: Report) {
        let mut queues = self.queues();
        queues.has_new_report |= queues.report != report;
        queues.report = report;
    }

    fn renew(&mut self, asked: Instant) {
        self.queues().renewals.push(asked);
    }

    fn hears_most_voters(&self) -> bool {
        self.queues().hears_most_voters
    }

    fn leave(&mut self) {
        let mut queues = self.queues();
        (queues.has_left, queues.has_new_report) = (true, true);
    }

    fn poll(&mut self, waker: &Waker) -> Option<ControlEvent> {
        let mut queues = self.queues();
        queues.waker = Some(waker.clone());
        queues.events.pop_front()
    }
}
