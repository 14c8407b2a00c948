//! A client's address, and the new sockets that wait for its workers. Any thread may ask for a change.

use crate::socket::{SocketOptions, bind, local_addr};
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::*};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::Waker;

struct State {
    local_addr: SocketAddr,
    /// For each worker, a socket that it has yet to take.
    fresh: Vec<Option<Socket>>,
}

/// Where a client's workers are bound. Each has a port of its own.
pub struct Bindings {
    pub(crate) options: SocketOptions,
    wakers: OnceLock<Vec<Waker>>,
    has_fresh: Box<[AtomicBool]>,
    state: Mutex<State>,
}

impl Bindings {
    /// Binds a socket for each worker. Only the first can have the port asked for.
    pub fn bind(address: SocketAddr, workers: usize, options: SocketOptions) -> io::Result<(Self, Vec<Socket>)> {
        let sockets = bind_all(address, workers, options)?;
        let state = Mutex::new(State { local_addr: local_addr(&sockets[0])?, fresh: Vec::new() });
        let has_fresh = sockets.iter().map(|_| AtomicBool::new(false)).collect();
        Ok((Self { options, wakers: OnceLock::new(), has_fresh, state }, sockets))
    }

    /// Says how to tell the workers of new sockets. Only the first call counts.
    pub fn set_wakers(&self, wakers: Vec<Waker>) {
        self.wakers.get_or_init(|| wakers);
    }

    /// The first worker's address, or the one that it is about to have.
    pub fn local_addr(&self) -> SocketAddr {
        self.state().local_addr
    }

    /// Binds new sockets for all the workers. On failure the old ones stay in use.
    pub fn rebind(&self, address: SocketAddr) -> io::Result<()> {
        let sockets = bind_all(address, self.has_fresh.len(), self.options)?;
        let local_addr = local_addr(&sockets[0])?;
        *self.state() = State { local_addr, fresh: sockets.into_iter().map(Some).collect() };
        self.has_fresh.iter().for_each(|flag| flag.store(true, Release));
        self.wakers.get().into_iter().flatten().for_each(Waker::wake_by_ref);
        Ok(())
    }

    pub(crate) fn rebind_to_any_port(&self) -> io::Result<()> {
        self.rebind(any_port(self.local_addr()))?;
        tracing::info!(address = %self.local_addr(), "moved to a new socket");
        Ok(())
    }

    pub(crate) fn bind_another(&self) -> io::Result<Socket> {
        bind(any_port(self.local_addr()), self.options)
    }

    /// The socket that waits for this worker, if any.
    #[inline]
    pub(crate) fn take_fresh(&self, worker: usize) -> Option<Socket> {
        let flag = &self.has_fresh[worker];
        (flag.load(Acquire) && flag.swap(false, AcqRel)).then(|| self.state().fresh[worker].take())?
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn bind_all(address: SocketAddr, workers: usize, options: SocketOptions) -> io::Result<Vec<Socket>> {
    (0..workers).map(|worker| bind(if worker == 0 { address } else { any_port(address) }, options)).collect()
}

fn any_port(mut address: SocketAddr) -> SocketAddr {
    address.set_port(0);
    address
}
