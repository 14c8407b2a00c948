//! The TCP listeners that a server holds for its application, so that they pass to a successor with its port.

use crate::BindError;
use std::net::{SocketAddr, TcpListener};

/// Each with the address that was asked for, whose port may be 0.
#[derive(Default)]
pub(crate) struct TcpListeners(pub Vec<(SocketAddr, TcpListener)>);

impl TcpListeners {
    pub fn bind(addresses: &[SocketAddr]) -> Result<Self, BindError> {
        addresses.iter().map(|&address| Ok((address, bind(address)?))).collect::<Result<_, _>>().map(Self)
    }

    pub fn take(&mut self) -> Vec<TcpListener> {
        self.0.drain(..).map(|(_, listener)| listener).collect()
    }
}

pub(crate) fn bind(address: SocketAddr) -> Result<TcpListener, BindError> {
    TcpListener::bind(address).map_err(|error| BindError::TcpListener { address, error })
}
