//! The system's resolver.

use moorline_core::Network;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

/// The network whose name servers [`look_up`] really asks. Only Android lets a program choose.
pub fn network_of_lookup(wanted: Network) -> Network {
    if cfg!(target_os = "android") { wanted } else { Network::default() }
}

/// It blocks for as long as the system takes. On Unix, `only_ipv4` spares it the wait for the other addresses.
pub fn look_up(host: &str, port: u16, network: Network, only_ipv4: bool) -> io::Result<Vec<SocketAddr>> {
    match (network_of_lookup(network).id(), only_ipv4) {
        #[cfg(unix)]
        (handle @ 1.., _) | (handle, true) => look_up_on(handle, host, port, only_ipv4),
        _ => Ok((host, port).to_socket_addrs()?.filter(|it| !only_ipv4 || it.is_ipv4()).collect()),
    }
}

#[cfg(unix)]
#[allow(unsafe_code)]
fn look_up_on(network: u64, host: &str, port: u16, only_ipv4: bool) -> io::Result<Vec<SocketAddr>> {
    use libc::{addrinfo, sockaddr_in, sockaddr_in6};
    use std::ffi::{CStr, CString};
    use std::net::IpAddr;
    use std::ptr::{null, null_mut};

    // SAFETY: this is the declaration in the NDK's <android/multinetwork.h>.
    #[cfg(target_os = "android")]
    #[link(name = "android")]
    unsafe extern "C" {
        fn android_getaddrinfofornetwork(
            network: u64,
            node: *const libc::c_char,
            service: *const libc::c_char,
            hints: *const addrinfo,
            list: *mut *mut addrinfo,
        ) -> libc::c_int;
    }
    let ai_family = if only_ipv4 { libc::AF_INET } else { libc::AF_UNSPEC };
    let (host, mut list) = (CString::new(host)?, null_mut());
    // SAFETY: zeros are valid hints. The list is read only after a success and before it is freed, and each address
    // has the type that its family names.
    unsafe {
        let hints = addrinfo { ai_family, ai_socktype: libc::SOCK_DGRAM, ..std::mem::zeroed() };
        let status = match network {
            #[cfg(target_os = "android")]
            1.. => android_getaddrinfofornetwork(network, host.as_ptr(), null(), &hints, &mut list),
            _ => libc::getaddrinfo(host.as_ptr(), null(), &hints, &mut list),
        };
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
