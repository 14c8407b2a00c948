//! The old process from its commit until it may exit.
//!
//! No wait for bytes has a deadline, since those were confirmed to somebody. None holds up a peer or a
//! successor either: this process has let go of the address.

use super::dials::Dials;
use super::predecessor::Predecessor;
use super::{late, patiently};
use crate::server::Hooks;
use crate::succession::Succession;
use crate::{HandedOver, Service};
use moorline_core::Endpoint;
use moorline_core::take_over::{Late, ask_for_amendment};
use moorline_io::Line;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};
use std::{io, thread};

/// A look at the tasks visits every connection, and the successor needs the CPU.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A request may wait for something that never comes here, such as an opponent.
const CALLS_PATIENCE: Duration = Duration::from_secs(30);

pub(super) struct Departure {
    endpoint: Endpoint,
    service: Arc<dyn Service>,
    succession: Arc<Succession>,
    pid: Option<u32>,
    /// The name of the line's listener.
    listener: Vec<u8>,
    dials: Dials,
    last_calls: Receiver<()>,
    /// The service has passed a state, and last calls came after it.
    may_need_amendment: Arc<AtomicBool>,
}

impl Departure {
    /// `dismiss` has the workers make their last calls, and hangs up once they have.
    pub fn begin(old: &Predecessor, line: &Line, dismiss: impl FnOnce(Arc<AtomicBool>) -> Receiver<()>) -> Self {
        old.succession.set_departing(true);
        let (dials, may_need_amendment) = (Dials::at_commit(), Arc::<AtomicBool>::default());
        Self {
            endpoint: old.endpoint.clone(),
            service: old.service.clone(),
            succession: old.succession.clone(),
            pid: Some(line.peer_pid()).filter(|&pid| pid != 0),
            listener: line.name().to_vec(),
            dials,
            last_calls: dismiss(may_need_amendment.clone()),
            may_need_amendment,
        }
    }

    /// Returns once the server has been dropped too.
    pub fn run(mut self, Hooks { on_replaced, on_handed_over }: Hooks, leave_hints: impl FnOnce()) {
        let pid = self.pid;
        on_replaced.into_iter().for_each(|hook| _ = catch_unwind(AssertUnwindSafe(|| hook(pid))));
        leave_hints();
        self.await_application();
        let is_complete = self.deliver();
        self.late().end_work(is_complete);
        self.succession.set_departing(false);
        // Not sooner, since a program on the handles may exit when its `accept` ends.
        self.succession.annex().inspect(|_| self.endpoint.stop_accepting());
        on_handed_over
            .into_iter()
            .for_each(|hook| _ = catch_unwind(AssertUnwindSafe(|| hook(HandedOver { pid, is_complete }))));

        // A program that stays may send on, from tasks that hold no stream.
        while !self.succession.is_withdrawn() {
            thread::park();
        }
        self.flush();
        self.late().close();
    }

    fn await_application(&self) {
        self.wait_for("its handlers' last calls", |this| this.last_calls.try_recv() == Err(TryRecvError::Disconnected));
        let deadline = Instant::now() + CALLS_PATIENCE;
        self.wait_for("the game's answers", |this| this.endpoint.owed().calls == 0 || Instant::now() >= deadline);
        self.endpoint.give_up_calls();
        if let Some(annex) = self.succession.annex() {
            self.wait_for("its tasks to accept and let go of the streams that stayed here", |_| {
                annex.left_behind() == 0
            });
        }
    }

    /// Returns whether everything has arrived.
    fn deliver(&mut self) -> bool {
        let amended = self.send_amendment();
        if let Err(error) = &amended {
            tracing::error!("the application's changes since the freeze may be lost: {error}");
        }
        self.flush();
        let failures = self.dials.failures();
        if failures > 0 {
            tracing::error!(
                failures,
                "dials, or streams that were dialled, failed after the hand-over, so their bytes may be lost"
            );
        }
        amended.is_ok() && self.late().lost() == 0 && failures == 0
    }

    fn send_amendment(&self) -> io::Result<()> {
        let amendment = catch_unwind(AssertUnwindSafe(|| ask_for_amendment(&*self.service)));
        let amendment = amendment.map_err(|_| io::Error::other("it panicked as it saved them"))?;
        if amendment.is_none() && self.may_need_amendment.load(SeqCst) {
            return Err(io::Error::other("handlers had last calls after `Service::pause`, and it has no `amendment`"));
        }
        let amendment = amendment.unwrap_or_default();
        let mut outcome = Ok(true);
        if !amendment.is_empty() {
            self.wait_for("the successor to take its amendment", |this| {
                outcome = late::send_amendment(&this.listener, &this.endpoint, &amendment);
                !matches!(outcome, Ok(false))
            });
        }
        outcome.map(drop)
    }

    /// Waits for what a drain would, and for the dials. A task that publishes or sends for ever is not waited for.
    fn flush(&mut self) {
        let (all, mut debts) = (self.late().accepted(), self.dials.debts());
        self.wait_while(|this| {
            let mut owed = this.endpoint.owed();
            owed.late = all.saturating_sub(this.late().settled()) as usize;
            Some(owed).filter(|owed| !owed.is_nothing())
        });
        self.wait_for("the connections that it has dialled to deliver their bytes", |_| debts.are_settled());
    }

    fn late(&self) -> &Late {
        self.endpoint.late().expect("they are kept from the commit on")
    }

    fn wait_for(&self, what: &str, mut has_come: impl FnMut(&Self) -> bool) {
        self.wait_while(|this| (!has_come(this)).then_some(what));
    }

    fn wait_while<T: Display>(&self, mut awaited: impl FnMut(&Self) -> Option<T>) {
        let mut complain_at = patiently();
        while let Some(what) = awaited(self) {
            thread::sleep(LOOK_EVERY);
            if Instant::now() >= complain_at {
                tracing::warn!("the successor serves, and this process still waits for {what}");
                complain_at = patiently();
            }
        }
    }
}
