//! What passes between the control thread and the rest of the process. No call here waits for the other side.

use crate::lock;
use moorline_core::Instant;
use moorline_core::cluster::{Control, ControlEvent, Expulsion};
use moorline_core::keys::FleetKeys;
use moorline_io::Relay;
use moorline_log::{Id, Plan, Report};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;
use tokio::sync::Notify;

pub type KeySource = Box<dyn Fn() -> Arc<FleetKeys> + Send>;

/// How this gateway stands with its cluster's Raft group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Standing {
    /// It has founded or found a cluster.
    pub has_cluster: bool,
    /// A leader with a majority has answered it in the last second. Without one rooms go on, and no fault is repaired.
    pub has_leader: bool,
    /// It is admitted, and the votes and copies of whatever had ended before it began are replaced, as far as the running
    /// gateways allow. So the cluster can bear another restart. No later fault takes this back.
    pub is_settled: bool,
    /// It is that leader.
    pub is_leader: bool,
    /// It is one of the voters.
    pub is_voter: bool,
    /// How many voters there are.
    pub voters: usize,
    /// How many of them have answered it in the last second.
    pub voters_heard: usize,
    /// Its disk and its part of Raft work.
    pub can_vote: bool,
}

#[derive(Default)]
pub struct Mail {
    pub report: Report,
    pub asked: Option<Instant>,
    pub has_ended: bool,
    pub seeds: Vec<String>,
    pub keys: Option<KeySource>,

    pub id: Option<Id>,
    /// The process before it had this number, on this very file and at this address.
    pub is_plain_restart: bool,
    pub standing: Standing,
    /// Why the thread has ended by itself.
    pub failure: Option<String>,
    pub plan: Option<Arc<Plan>>,
    pub renewed: Option<Instant>,
    pub expulsion: Option<Expulsion>,
    waker: Option<Waker>,
}

#[derive(Default)]
pub struct Mailbox {
    mail: Mutex<Mail>,
    /// There is something to beat about.
    pub for_thread: Notify,
    pub on_leave: Notify,
    for_starter: Condvar,
    relay: Option<Arc<Relay>>,
}

impl Mailbox {
    pub fn new(relay: Option<Arc<Relay>>) -> Self {
        Self { relay, ..Self::default() }
    }

    pub fn set_has_workers(&self, has_workers: bool) {
        self.relay.iter().for_each(|it| it.set_has_workers(has_workers));
    }

    pub fn open(&self) -> MutexGuard<'_, Mail> {
        lock(&self.mail)
    }

    pub fn tell_thread(&self, change: impl FnOnce(&mut Mail)) {
        change(&mut self.open());
        self.for_thread.notify_one();
    }

    pub fn tell_workers(&self, change: impl FnOnce(&mut Mail)) {
        let mut mail = self.open();
        change(&mut mail);
        let waker = mail.waker.take();
        drop(mail);
        waker.into_iter().for_each(Waker::wake);
        self.for_starter.notify_all();
    }

    pub fn await_id(&self, limit: Duration) -> Result<Option<Id>, String> {
        let waited =
            self.for_starter.wait_timeout_while(self.open(), limit, |it| it.id.is_none() && it.failure.is_none());
        let mail = waited.unwrap_or_else(PoisonError::into_inner).0;
        mail.failure.clone().filter(|_| mail.id.is_none()).map_or(Ok(mail.id), Err)
    }
}

/// Lets any thread ask for the [`Standing`].
#[derive(Clone)]
pub struct Monitor(pub(crate) Arc<Mailbox>);

impl Monitor {
    /// As it was a beat ago at most.
    pub fn standing(&self) -> Standing {
        self.0.open().standing
    }

    /// Replaces the seeds, each a `HOST:PORT` or several with commas between them.
    pub fn set_seeds(&self, seeds: Vec<String>) {
        self.0.open().seeds = crate::search::split_seeds(&seeds);
    }
}

/// The workers' end.
pub struct Port(pub Id, pub Arc<Mailbox>);

impl Control for Port {
    fn id(&self) -> Id {
        self.0
    }

    fn report(&mut self, report: Report) {
        if self.1.open().report != report {
            self.1.tell_thread(|mail| mail.report = report);
        }
    }

    fn renew(&mut self, asked: Instant) {
        self.1.tell_thread(|mail| mail.asked = Some(asked));
    }

    fn hears_most_voters(&self) -> bool {
        let standing = self.1.open().standing;
        2 * standing.voters_heard > standing.voters
    }

    fn is_plain_restart(&self) -> bool {
        self.1.open().is_plain_restart
    }

    fn leave(&mut self) {
        self.1.set_has_workers(false);
        self.1.tell_thread(|mail| mail.has_ended = true);
        self.1.on_leave.notify_one();
    }

    fn poll(&mut self, waker: &Waker) -> Option<ControlEvent> {
        let mail = &mut *self.1.open();
        // An expulsion comes before the plan that shows it, since only it has the reason.
        let event = mail.expulsion.take().map(ControlEvent::Expelled);
        let event = event.or_else(|| mail.plan.take().map(ControlEvent::Plan));
        let event = event.or_else(|| mail.renewed.take().map(ControlEvent::Renewed));
        if event.is_none() && !mail.waker.as_ref().is_some_and(|it| it.will_wake(waker)) {
            mail.waker = Some(waker.clone());
        }
        event
    }
}
