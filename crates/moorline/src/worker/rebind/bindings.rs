//! A client's addresses, and the new sockets that wait for its workers. Any thread may ask for a change.

use crate::sync::lock;
use crate::sys::{self, SocketOptions};
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::*};
use std::sync::{Mutex, MutexGuard};
use std::task::Waker;

struct State {
    local_addr: SocketAddr,
    /// For each worker, a socket that it has yet to take.
    fresh: Vec<Option<Socket>>,
    error: Option<io::ErrorKind>,
}

/// Where a client's workers are bound. Each has a port of its own.
pub(crate) struct Bindings {
    pub(super) options: SocketOptions,
    pub(super) wakers: Vec<Waker>,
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
    pub fn rebind(&self, address: SocketAddr) -> io::Result<()> {
        let sockets = Self::bind(address, self.wakers.len(), self.options)?;
        let local_addr = sys::local_addr(&sockets[0])?;
        *self.state() = State { local_addr, fresh: sockets.into_iter().map(Some).collect(), error: None };
        self.has_fresh.iter().for_each(|flag| flag.store(true, Release));
        self.wakers.iter().for_each(Waker::wake_by_ref);
        Ok(())
    }

    /// The socket that waits for this worker, if any.
    #[inline]
    pub(super) fn take_fresh(&self, worker: usize) -> Option<Socket> {
        let flag = &self.has_fresh[worker];
        (flag.load(Acquire) && flag.swap(false, AcqRel)).then(|| self.state().fresh[worker].take())?
    }

    pub(super) fn set_error(&self, error: Option<io::ErrorKind>) {
        self.state().error = error;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

pub(super) fn any_port(mut address: SocketAddr) -> SocketAddr {
    address.set_port(0);
    address
}
