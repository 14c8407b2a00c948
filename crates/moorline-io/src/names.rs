//! The system's resolver.

use moorline_core::Network;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

/// The network whose name servers [`look_up`] really asks. Only Android lets a program choose.
pub fn network_of_lookup(wanted: Network) -> Network {
    if cfg!(target_os = "android") { wanted } else { Network::default() }
}

/// It blocks for as long as the system takes.
pub fn look_up(host: &str, port: u16, network: Network) -> io::Result<Vec<SocketAddr>> {
    match network.id() {
        #[cfg(target_os = "android")]
        handle @ 1.. => look_up_on(handle, host, port),
        _ => Ok((host, port).to_socket_addrs()?.collect()),
    }
}

#[cfg(target_os = "android")]
#[allow(unsafe_code)]
fn look_up_on(network: u64, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    use libc::{addrinfo, c_char, c_int, sockaddr_in, sockaddr_in6};
    use std::ffi::{CStr, CString};
    use std::net::IpAddr;
    use std::ptr::{null, null_mut};

    // SAFETY: this is the declaration in the NDK's <android/multinetwork.h>.
    #[link(name = "android")]
    unsafe extern "C" {
        fn android_getaddrinfofornetwork(
            network: u64,
            node: *const c_char,
            service: *const c_char,
            hints: *const addrinfo,
            list: *mut *mut addrinfo,
        ) -> c_int;
    }
    let (host, mut list) = (CString::new(host)?, null_mut());
    // SAFETY: zeros are valid hints. The list is read only after a success and before it is freed, and each address
    // has the type that its family names.
    unsafe {
        let hints = addrinfo { ai_socktype: libc::SOCK_DGRAM, ..std::mem::zeroed() };
        let status = android_getaddrinfofornetwork(network, host.as_ptr(), null(), &hints, &mut list);
        if status != 0 {
            return Err(io::Error::other(CStr::from_ptr(libc::gai_strerror(status)).to_string_lossy()));
        }
        let ip = |entry: &addrinfo| match entry.ai_family {
            libc::AF_INET => Some(IpAddr::from((*entry.ai_addr.cast::<sockaddr_in>()).sin_addr.s_addr.to_ne_bytes())),
            libc::AF_INET6 => Some(IpAddr::from((*entry.ai_addr.cast::<sockaddr_in6>()).sin6_addr.s6_addr)),
            _ => None,
        };
        let entries = std::iter::successors(list.as_ref(), |entry| entry.ai_next.as_ref());
        let addresses = entries.filter_map(ip).map(|ip| SocketAddr::new(ip, port)).collect();
        libc::freeaddrinfo(list);
        Ok(addresses)
    }
}
