//! Which addresses a server can send from.

use std::io::ErrorKind::{AddrNotAvailable, InvalidInput, NetworkUnreachable};
use std::net::{IpAddr, SocketAddr, UdpSocket};

pub(super) fn check_for(listener: SocketAddr) -> fn(IpAddr) -> bool {
    if listener.is_ipv4() { |address| address.is_ipv4() && is_local(address) } else { is_local }
}

/// The `connect` is for machines that let any address be bound. Other errors, such as a lack of descriptors, say nothing.
fn is_local(address: IpAddr) -> bool {
    #[cfg(target_os = "linux")]
    if crate::sys::is_routed_here(address) {
        return true;
    }
    let routed = UdpSocket::bind((address, 0)).and_then(|socket| socket.connect(socket.local_addr()?));
    !routed.is_err_and(|error| matches!(error.kind(), AddrNotAvailable | NetworkUnreachable | InvalidInput))
}

#[test]
fn a_server_has_only_its_machines_addresses_of_its_own_family() {
    let has = |address: &str| check_for("0.0.0.0:443".parse().unwrap())(address.parse().unwrap());
    assert_eq!(["127.0.0.1", "203.0.113.77", "::1"].map(has), [true, false, false]);
}
