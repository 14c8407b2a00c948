//! Replacing a client's sockets, on request or because they seem dead.

mod bindings;
mod former;
mod scout;

pub(crate) use bindings::Bindings;

use super::Port;
use crate::sys;
use bindings::any_port;
use former::Former;
use moorline_core::{Instant, Micros, Outbox, Partition};
use scout::Scout;
use socket2::Socket;
use std::io;
use std::sync::Arc;

/// Probe timeouts blame the socket only if nothing at all has arrived on it for this long.
const SILENCE: Micros = 1_000_000;
/// The wait after an automatic rebind. It doubles until something arrives, since the fault may be the peer's.
const BACKOFF_MIN: Micros = 500_000;
const BACKOFF_MAX: Micros = 8_000_000;
/// A scout is judged at the next suspicion, which comes a second or more after the probe that left with it.
const SCOUT_WAIT: Micros = 900_000;
/// How often a worker looks whether its former sockets are still in use.
const FORMERS_REVIEW: Micros = 500_000;

/// One worker's watch over its socket.
pub(crate) struct Rebinder {
    bindings: Arc<Bindings>,
    worker: usize,
    automatic: bool,
    /// A second handle on the socket in use, in case it must be kept.
    socket: Socket,
    size_max: usize,
    formers: Vec<Former>,
    formers_reviewed: Instant,
    scout: Option<Scout>,
    reported: bool,
    datagrams_in: u64,
    heard_at: Instant,
    backoff: Micros,
    next_attempt: Instant,
}

impl Rebinder {
    pub fn new(bindings: Arc<Bindings>, worker: usize, automatic: bool, socket: Socket, size_max: usize) -> Self {
        let now = sys::now();
        Self {
            bindings,
            worker,
            automatic,
            socket,
            size_max,
            formers: Vec::new(),
            formers_reviewed: now,
            scout: None,
            reported: false,
            datagrams_in: 0,
            heard_at: now,
            backoff: 0,
            next_attempt: now,
        }
    }

    /// Returns whether the partition has been given anything to do.
    pub(super) fn serve(&mut self, now: Instant, port: &Port, partition: &mut Partition, out: &mut Outbox) -> bool {
        self.check(now, port, partition);
        let mut has_work = false;
        for former in &mut self.formers {
            has_work |= former.exchange(now, partition, out);
        }
        if now - self.formers_reviewed >= FORMERS_REVIEW {
            self.formers.retain(|former| partition.is_using(former.name));
            self.formers_reviewed = now;
        }
        has_work
    }

    /// Goes over to a new socket, if one waits. The outbox is then lost: its packets may not leave from the new one
    /// (RFC 9000 9.5), and may hold data that was sent after the old one was given up.
    pub(super) fn change_socket(&mut self, port: &mut Port, partition: &mut Partition, out: &mut Outbox) {
        let Some(fresh) = self.bindings.take_fresh(self.worker) else { return };
        out.clear();
        self.formers.retain(|former| partition.is_using(former.name));
        if let Err(error) = self.go_over(fresh, port, partition) {
            tracing::warn!(%error, "a change of socket failed");
        }
    }

    fn go_over(&mut self, fresh: Socket, port: &mut Port, partition: &mut Partition) -> io::Result<()> {
        let old = std::mem::replace(&mut self.socket, fresh.try_clone()?);
        port.replace_socket(fresh);
        self.scout = None;
        if let Some(name) = partition.replace_socket() {
            let waker = self.bindings.wakers[self.worker].clone();
            self.formers.push(Former::keep(name, old, self.bindings.options, self.size_max, waker)?);
        }
        Ok(())
    }

    fn check(&mut self, now: Instant, port: &Port, partition: &mut Partition) {
        if port.traffic.datagrams_in != self.datagrams_in {
            (self.datagrams_in, self.heard_at, self.backoff, self.scout) = (port.traffic.datagrams_in, now, 0, None);
        }
        let breakage = port.breakage();
        if self.reported != breakage.is_some() {
            self.reported = breakage.inspect(|error| tracing::warn!(%error, "the socket keeps failing")).is_some();
            self.bindings.set_error(breakage.map(io::Error::kind));
        }
        let is_at_fault = self.is_only_this_socket_unanswered(now, partition);
        if self.automatic && (is_at_fault || breakage.is_some()) && now >= self.next_attempt {
            self.backoff = (self.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
            self.next_attempt = now + self.backoff;
            if is_at_fault || partition.can_try_new_socket() {
                match self.bindings.rebind(any_port(self.bindings.local_addr())) {
                    Ok(()) => tracing::info!(address = %self.bindings.local_addr(), "moved to a new socket"),
                    Err(error) => tracing::warn!(%error, "cannot bind a new socket"),
                }
            }
        }
    }

    /// A scout leaves together with a connection's probe. If only the scout is answered, it is no outage.
    fn is_only_this_socket_unanswered(&mut self, now: Instant, partition: &mut Partition) -> bool {
        let (suspected, Some(server)) = (partition.take_network_suspicion(), partition.take_silent_server()) else {
            return false;
        };
        let is_waiting = self.scout.as_ref().is_some_and(|scout| now - scout.sent_at < SCOUT_WAIT);
        if !self.automatic || is_waiting || now - self.heard_at < SILENCE {
            return false;
        }
        if self.scout.as_ref().is_some_and(Scout::is_answered) {
            return suspected;
        }
        let socket = sys::bind(any_port(self.bindings.local_addr()), self.bindings.options);
        let scout = socket.and_then(|socket| Scout::send(now, socket.into(), server));
        self.scout = scout.inspect_err(|error| tracing::debug!(%error, "another socket cannot send either")).ok();
        false
    }
}
