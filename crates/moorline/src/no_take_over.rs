//! Stands in for `take_over/` where a server has no port to pass, and so never reaches any of this.

use crate::driver::Signals;
use crate::server::Hooks;
use crate::{BindError, Endpoint, Server, ServerBuilder, Service};
use moorline_io::{Io, SocketOptions};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

pub(crate) enum PassedSockets {}

impl PassedSockets {
    pub fn of(_: &[Box<dyn Io>], _: SocketAddr, _: SocketOptions) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

pub(crate) struct HandOverThread;

impl HandOverThread {
    pub fn offer(passed: PassedSockets, _: &Server, _: Arc<dyn Service>, _: Hooks) -> io::Result<Box<Self>> {
        match passed {}
    }
}

pub(crate) struct Dialler;

impl Dialler {
    pub fn enlist(_: &Endpoint, _: &[Arc<Signals>]) -> Arc<Self> {
        Arc::new(Self)
    }
}

pub(crate) fn succeed(
    _: &mut ServerBuilder,
    _: SocketAddr,
    _: &Arc<dyn Service>,
) -> Result<io::Result<Server>, BindError> {
    Ok(Err(io::ErrorKind::Unsupported.into()))
}
