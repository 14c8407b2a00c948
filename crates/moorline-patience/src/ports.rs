//! Addresses for servers that must know each other's before they start.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

/// A loopback address whose UDP port stays free until its caller binds it.
///
/// A port that the system chose could go to any other test meanwhile, so these are below its range. A TCP listener on
/// the same number claims each one until this process ends, against other processes too.
pub fn free_address() -> SocketAddr {
    let claim = |port| {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).is_ok().then_some(listener)
    };
    let listener = (21_000..25_000).find_map(claim).expect("no port from 21,000 to 24,999 is free");
    std::mem::ManuallyDrop::new(listener).local_addr().unwrap()
}
