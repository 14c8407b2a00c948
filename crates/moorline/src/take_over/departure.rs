//! The old process from its commit until it may exit.
//!
//! No wait here has a deadline, since each is for bytes that were confirmed to somebody. None holds up a peer or a
//! successor either: this process has let go of the address.

use super::dials::Dials;
use super::messages::{AMENDMENT, LATE};
use super::predecessor::Predecessor;
use super::{late, patiently, unparker};
use crate::server::Hooks;
use crate::succession::Succession;
use crate::{HandedOver, Service};
use moorline_core::Endpoint;
use moorline_core::take_over::Late;
use moorline_io::Line;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};
use std::{io, thread};

/// A look at the tasks visits every connection, and the successor needs the CPU.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(super) struct Departure {
    endpoint: Endpoint,
    service: Arc<dyn Service>,
    succession: Arc<Succession>,
    pid: Option<u32>,
    /// The name of the line's listener.
    listener: Vec<u8>,
    dials: Dials,
    last_calls: Receiver<()>,
    /// How many late publications and posts the successor has confirmed.
    confirmed: usize,
}

impl Departure {
    /// On the thread that will run it. `dismiss` has the workers make their last calls, and hangs up once they have.
    pub fn begin(old: &Predecessor, line: &Line, dismiss: impl FnOnce() -> Receiver<()>) -> Self {
        old.succession.set_departing(true);
        old.endpoint.keep_late(unparker());
        let dials = Dials::at_commit();
        Self {
            endpoint: old.endpoint.clone(),
            service: old.service.clone(),
            succession: old.succession.clone(),
            pid: Some(line.peer_pid()).filter(|&pid| pid != 0),
            listener: line.name().to_vec(),
            dials,
            last_calls: dismiss(),
            confirmed: 0,
        }
    }

    /// Returns once the server has been dropped too.
    pub fn run(mut self, Hooks { on_replaced, on_handed_over }: Hooks, leave_hints: impl FnOnce()) {
        let pid = self.pid;
        on_replaced.into_iter().for_each(|hook| _ = catch_unwind(AssertUnwindSafe(|| hook(pid))));
        leave_hints();
        self.await_application();
        let is_complete = self.deliver();
        self.succession.set_departing(false);
        // Not sooner, since a program on the handles may exit when its `accept` ends.
        self.succession.annex().inspect(|_| self.endpoint.stop_accepting());
        on_handed_over
            .into_iter()
            .for_each(|hook| _ = catch_unwind(AssertUnwindSafe(|| hook(HandedOver { pid, is_complete }))));

        // A program that stays may send on, from tasks that hold no stream.
        while !self.succession.is_withdrawn() {
            self.send_late();
            if self.late().waiting() == 0 { thread::park() } else { thread::sleep(LOOK_EVERY) }
        }
        self.flush();
        self.late().close();
    }

    fn await_application(&mut self) {
        self.wait_for("its handlers' last calls", |this| this.last_calls.try_recv() == Err(TryRecvError::Disconnected));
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
        let connections = self.dials.failures();
        if connections > 0 {
            tracing::error!(connections, "dialled connections ended after the hand-over with bytes unacknowledged");
        }
        amended.is_ok() && self.late().lost() == 0 && connections == 0
    }

    fn send_amendment(&mut self) -> io::Result<()> {
        let amendment = catch_unwind(AssertUnwindSafe(|| self.service.amendment()));
        let amendment = amendment.map_err(|_| io::Error::other("it panicked as it saved them"))?;
        let mut outcome = Ok(1);
        if !amendment.is_empty() {
            self.wait_for("the successor to take its amendment", |this| {
                outcome = this.send(AMENDMENT, &amendment);
                !matches!(outcome, Ok(0))
            });
        }
        outcome.map(drop)
    }

    /// What has been published or sent until now. A task that does so for ever is not waited for.
    fn flush(&mut self) {
        let (all, mut debts) = (self.confirmed + self.late().waiting(), self.dials.debts());
        self.wait_for("room in the successor's groups", |this| this.confirmed >= all || this.late().waiting() == 0);
        self.wait_for("the connections that it has dialled to deliver their bytes", |_| debts.are_settled());
    }

    fn send_late(&mut self) {
        let mut written = Vec::new();
        self.late().write(&mut written);
        if written.is_empty() {
            return;
        }
        match self.send(LATE, &written) {
            Ok(count) => {
                self.late().confirm(count);
                self.confirmed += count;
            }
            Err(error) => {
                tracing::warn!("late publications and posts cannot be sent: {error}");
                self.late().close();
            }
        }
    }

    fn send(&self, kind: u8, items: &[u8]) -> io::Result<usize> {
        late::send(&self.listener, &self.endpoint, kind, items)
    }

    fn late(&self) -> &Late {
        self.endpoint.late().expect("they are kept from the commit on")
    }

    /// Sends what is late meanwhile, since whatever is awaited may itself wait to publish.
    fn wait_for(&mut self, what: &str, mut has_come: impl FnMut(&Self) -> bool) {
        let mut complain_at = patiently();
        while !has_come(self) {
            let look_at = Instant::now() + LOOK_EVERY;
            while let Some(left) = look_at.checked_duration_since(Instant::now()) {
                self.send_late();
                thread::park_timeout(left);
            }
            if Instant::now() >= complain_at {
                tracing::warn!("the successor serves, and this process still waits for {what}");
                complain_at = patiently();
            }
        }
    }
}
