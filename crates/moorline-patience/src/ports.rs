//! Addresses for servers that must know theirs before they start.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

const PORTS: std::ops::Range<u16> = 21_000..23_000;

/// A loopback address whose port stays free on every address, for UDP and TCP, until its caller binds it.
///
/// A port that the system chose could go to any other test meanwhile, so these are below its range. A listener 2,000
/// higher claims each one until this process ends, against other processes too.
pub fn free_address() -> SocketAddr {
    let claim = |&port: &u16| {
        let anywhere = (Ipv4Addr::UNSPECIFIED, port);
        TcpListener::bind((Ipv4Addr::LOCALHOST, port + 2_000)).map(std::mem::forget).is_ok()
            && UdpSocket::bind(anywhere).is_ok()
            && TcpListener::bind(anywhere).is_ok()
    };
    (Ipv4Addr::LOCALHOST, PORTS.into_iter().find(claim).expect("no port is free")).into()
}
