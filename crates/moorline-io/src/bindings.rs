//! A client's address, and the new sockets that wait for its workers. Any thread may ask for a change.

use crate::socket::{SocketOptions, any_port, bind, local_addr, prepare};
use moorline_core::Network;
use socket2::Socket;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::*};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::Waker;

/// Where an endpoint's sockets come from.
pub enum Local {
    /// They are bound here. Only the first worker's can have the port asked for.
    Address(SocketAddr),
    /// The host has bound one, perhaps to a particular network. No other like it can be made.
    Supplied(UdpSocket),
}

impl Local {
    /// The address that is asked for, or that the socket has.
    pub fn address(&self) -> SocketAddr {
        match self {
            Self::Address(address) => *address,
            Self::Supplied(socket) => socket.local_addr().unwrap_or(([0; 4], 0).into()),
        }
    }
}

struct State {
    local_addr: SocketAddr,
    is_supplied: bool,
    /// For each worker, a socket that it has yet to take.
    fresh: Vec<Option<Socket>>,
}

impl State {
    fn new(local: Local, workers: usize, options: SocketOptions) -> io::Result<Self> {
        let is_supplied = matches!(local, Local::Supplied(_));
        let sockets = match local {
            Local::Address(address) => (0..workers)
                .map(|worker| bind(if worker == 0 { address } else { any_port(address) }, options))
                .collect::<io::Result<_>>()?,
            Local::Supplied(socket) if workers == 1 => {
                let (address, socket) = (socket.local_addr()?, socket.into());
                prepare(&socket, address, options)?;
                vec![socket]
            }
            Local::Supplied(_) => {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "a supplied socket serves only one worker"));
            }
        };
        Ok(Self { local_addr: local_addr(&sockets[0])?, is_supplied, fresh: sockets.into_iter().map(Some).collect() })
    }

    fn can_reach(&self, server: SocketAddr) -> bool {
        let ip = self.local_addr.ip();
        let carries_ipv4 = |socket: &Socket| ip.is_unspecified() && socket.only_v6().is_ok_and(|only| !only);
        ip.to_canonical().is_ipv4() == server.is_ipv4()
            || (ip.is_ipv6() && self.fresh.iter().flatten().all(carries_ipv4))
    }
}

/// Where a client's workers are bound. Each has a port of its own.
pub struct Bindings {
    pub(crate) options: SocketOptions,
    wakers: OnceLock<Vec<Waker>>,
    has_fresh: Box<[AtomicBool]>,
    state: Mutex<State>,
}

impl Bindings {
    /// Also returns each worker's first socket.
    pub fn new(local: Local, workers: usize, options: SocketOptions) -> io::Result<(Self, Vec<Socket>)> {
        let mut state = State::new(local, workers, options)?;
        let sockets = Vec::from_iter(state.fresh.drain(..).flatten());
        let has_fresh = sockets.iter().map(|_| AtomicBool::new(false)).collect();
        Ok((Self { options, wakers: OnceLock::new(), has_fresh, state: Mutex::new(state) }, sockets))
    }

    /// Says how to tell the workers of new sockets. Only the first call counts.
    pub fn set_wakers(&self, wakers: Vec<Waker>) {
        self.wakers.get_or_init(|| wakers);
    }

    /// The first worker's address, or the one that it is about to have.
    pub fn local_addr(&self) -> SocketAddr {
        self.state().local_addr
    }

    /// Gives all the workers new sockets. On failure, or if they could not reach one of `servers`, the old ones stay.
    pub fn rebind(&self, local: Local, servers: &[SocketAddr]) -> io::Result<()> {
        let state = State::new(local, self.has_fresh.len(), self.options)?;
        if let Some(server) = servers.iter().find(|&&server| !state.can_reach(server)) {
            let message =
                format!("a socket at {} cannot reach {server}, which has an open connection", state.local_addr);
            return Err(io::Error::new(io::ErrorKind::NetworkUnreachable, message));
        }
        *self.state() = state;
        self.has_fresh.iter().for_each(|flag| flag.store(true, Release));
        self.wakers.get().into_iter().flatten().for_each(Waker::wake_by_ref);
        Ok(())
    }

    pub(crate) fn rebind_to_any_port(&self) -> io::Result<()> {
        self.rebind(Local::Address(self.another_port()?), &[])?;
        tracing::info!(address = %self.local_addr(), "moved to a new socket");
        Ok(())
    }

    /// One more socket at the client's address, on that network.
    pub fn bind_another(&self, network: Network) -> io::Result<Socket> {
        let address = self.another_port()?;
        let socket = bind(address, self.options)?;
        crate::bind_to_network(&socket, address, network).map(|()| socket)
    }

    pub(crate) fn another_port(&self) -> io::Result<SocketAddr> {
        let state = self.state();
        let refusal =
            || io::Error::new(io::ErrorKind::Unsupported, "only the host can replace a socket that it supplied");
        if state.is_supplied { Err(refusal()) } else { Ok(any_port(state.local_addr)) }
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
