//! Replacing a client's sockets, on request or because they seem dead.

use super::Port;
use crate::sync::lock;
use crate::sys::{self, SocketOptions};
use moorline_core::{Endpoint, Instant, Micros, Partition};
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::*};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;

/// Probe timeouts blame the socket only if nothing at all has arrived on it for this long.
const SILENCE: Micros = 1_000_000;
/// The wait after an automatic rebind. It doubles until something arrives, since the fault may be the peer's.
const BACKOFF_MIN: Micros = 500_000;
const BACKOFF_MAX: Micros = 8_000_000;

struct State {
    local_addr: SocketAddr,
    /// For each worker, a socket that it has yet to take.
    fresh: Vec<Option<Socket>>,
    error: Option<io::ErrorKind>,
}

/// Where a client's workers are bound. Each has a port of its own.
pub(crate) struct Bindings {
    options: SocketOptions,
    wakers: Vec<Waker>,
    has_fresh: Box<[AtomicBool]>,
    state: Mutex<State>,
}

impl Bindings {
    /// A socket for each worker. Only the first can have the port asked for.
    pub fn bind(address: SocketAddr, workers: usize, options: SocketOptions) -> io::Result<Vec<Socket>> {
        (0..workers).map(|worker| sys::bind(if worker == 0 { address } else { any_port(address) }, options)).collect()
    }

    pub fn new(local_addr: SocketAddr, wakers: Vec<Waker>, options: SocketOptions) -> Self {
        let has_fresh = wakers.iter().map(|_| AtomicBool::new(false)).collect();
        Self { options, wakers, has_fresh, state: Mutex::new(State { local_addr, fresh: Vec::new(), error: None }) }
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.state().local_addr
    }

    pub fn error(&self) -> Option<io::ErrorKind> {
        self.state().error
    }

    /// On failure the old sockets stay in use.
    pub fn rebind(&self, address: SocketAddr, endpoint: &Endpoint) -> io::Result<()> {
        let sockets = Self::bind(address, self.wakers.len(), self.options)?;
        let local_addr = sys::local_addr(&sockets[0])?;
        *self.state() = State { local_addr, fresh: sockets.into_iter().map(Some).collect(), error: None };
        self.has_fresh.iter().for_each(|flag| flag.store(true, Release));
        endpoint.network_changed();
        self.wakers.iter().for_each(Waker::wake_by_ref);
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

fn any_port(mut address: SocketAddr) -> SocketAddr {
    address.set_port(0);
    address
}

/// One worker's watch over its socket.
pub(crate) struct Rebinder {
    bindings: Arc<Bindings>,
    worker: usize,
    automatic: bool,
    reported: bool,
    datagrams_in: u64,
    heard_at: Instant,
    backoff: Micros,
    next_attempt: Instant,
}

impl Rebinder {
    pub fn new(bindings: Arc<Bindings>, worker: usize, automatic: bool) -> Self {
        let now = sys::now();
        let (heard_at, next_attempt) = (now, now);
        Self { bindings, worker, automatic, reported: false, datagrams_in: 0, heard_at, backoff: 0, next_attempt }
    }

    pub(super) fn take_socket(&self) -> Option<Socket> {
        let flag = &self.bindings.has_fresh[self.worker];
        (flag.load(Acquire) && flag.swap(false, AcqRel)).then(|| self.bindings.state().fresh[self.worker].take())?
    }

    pub(super) fn check(&mut self, now: Instant, port: &Port, partition: &mut Partition) {
        if port.traffic.datagrams_in != self.datagrams_in {
            (self.datagrams_in, self.heard_at, self.backoff) = (port.traffic.datagrams_in, now, 0);
        }
        let breakage = port.breakage();
        if self.reported != breakage.is_some() {
            self.reported = breakage.inspect(|error| tracing::warn!(%error, "the socket keeps failing")).is_some();
            self.bindings.state().error = breakage.map(io::Error::kind);
        }
        let unanswered = partition.take_network_suspicion() && now - self.heard_at >= SILENCE;
        if self.automatic && (unanswered || breakage.is_some()) && now >= self.next_attempt {
            self.backoff = (self.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
            self.next_attempt = now + self.backoff;
            match self.bindings.rebind(any_port(self.bindings.local_addr()), partition.endpoint()) {
                Ok(()) => tracing::info!(address = %self.bindings.local_addr(), "moved to a new socket"),
                Err(error) => tracing::warn!(%error, "cannot bind a new socket"),
            }
        }
    }
}
