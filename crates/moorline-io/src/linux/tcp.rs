//! A TCP listener that a successor moves to another address at the same port.

use crate::socket::refusal::required;
use socket2::{Domain, SockRef, Socket, Type};
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener};

/// As the standard library's.
const BACKLOG: i32 = 128;

/// Listens at `address`, though some of `others` overlap it. They go on listening, and afterwards no port is shared.
pub fn bind_beside<'a>(
    address: SocketAddr,
    mut others: impl Iterator<Item = &'a TcpListener> + Clone,
) -> io::Result<TcpListener> {
    let all = others.clone();
    let mut bind = || {
        required("SO_REUSEPORT", others.try_for_each(|other| SockRef::from(other).set_reuse_port(true)))?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        required("SO_REUSEADDR", socket.set_reuse_address(true))?;
        required("SO_REUSEPORT", socket.set_reuse_port(true))?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        required("to switch SO_REUSEPORT off again", socket.set_reuse_port(false)).map(|()| socket.into())
    };
    let bound = bind();
    all.for_each(|other| _ = SockRef::from(other).set_reuse_port(false));
    bound
}

/// Ends a listener for every process that has it.
pub fn stop_listening(listener: &TcpListener) {
    SockRef::from(listener).shutdown(Shutdown::Both).ok();
}
