//! The TCP listeners that a server holds for its application, so that they pass to a successor with its port.

use crate::BindError;
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};
use std::{io, thread};

/// A predecessor that is dying closes its sockets one by one, and may have freed only the UDP port.
const RELEASE_WAIT: Duration = Duration::from_secs(1);

/// Each with the address that was asked for, whose port may be 0.
#[derive(Default)]
pub(crate) struct TcpListeners(pub Vec<(SocketAddr, TcpListener)>);

impl TcpListeners {
    pub fn bind(addresses: &[SocketAddr]) -> Result<Self, BindError> {
        let deadline = Instant::now() + RELEASE_WAIT;
        let bind_when_free = |address| loop {
            match bind(address) {
                Err(error) if is_in_use(&error) && Instant::now() < deadline => thread::sleep(Duration::from_millis(5)),
                outcome => return outcome,
            }
        };
        addresses.iter().map(|&address| Ok((address, bind_when_free(address)?))).collect::<Result<_, _>>().map(Self)
    }

    pub fn take(&mut self) -> Vec<TcpListener> {
        self.0.drain(..).map(|(_, listener)| listener).collect()
    }
}

/// Binds as a server does, for a program that must answer before its server has started.
pub fn bind_tcp_listener(address: SocketAddr) -> Result<TcpListener, BindError> {
    TcpListeners::bind(&[address]).map(|mut listeners| listeners.take().remove(0))
}

pub(crate) fn is_in_use(error: &BindError) -> bool {
    matches!(error, BindError::TcpListener { error, .. } if error.kind() == io::ErrorKind::AddrInUse)
}

pub(crate) fn bind(address: SocketAddr) -> Result<TcpListener, BindError> {
    TcpListener::bind(address).map_err(|error| BindError::TcpListener { address, error })
}
