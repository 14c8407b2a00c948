//! A machine with one endpoint on it.

use super::Datagram;
use super::worker::Worker;
use moorline_core::Endpoint;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// A machine. Host `n` owns every address in `10.n.0.0/16`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub u8);

impl HostId {
    /// A server's port. A client has a socket for each partition, on the ports from this one up.
    pub const PORT: u16 = 4000;

    /// Its first address, which it sends from unless a route names another.
    pub fn address(self) -> SocketAddr {
        SocketAddr::new(self.ip(0, 1), Self::PORT)
    }

    /// One of its addresses.
    pub fn ip(self, subnet: u8, number: u8) -> IpAddr {
        Ipv4Addr::new(10, self.0, subnet, number).into()
    }

    /// The host that owns an address.
    pub fn owning(ip: IpAddr) -> Option<Self> {
        match ip {
            IpAddr::V4(ip) if ip.octets()[0] == 10 => Some(Self(ip.octets()[1])),
            _ => None,
        }
    }
}

pub(super) struct Host {
    pub endpoint: Endpoint,
    /// Empty while the process is dead.
    pub workers: Vec<Worker>,
    pub default_ip: IpAddr,
    pub is_server: bool,
    pub is_paused: bool,
    pub wall_clock_error_s: i64,
}

impl Host {
    pub fn port_of(&self, worker: usize) -> u16 {
        if self.is_server { HostId::PORT } else { HostId::PORT + worker as u16 }
    }

    /// The worker to which the kernel gives a datagram.
    pub fn steer(&self, datagram: &Datagram) -> usize {
        if !self.is_server {
            return usize::from(datagram.to.port().wrapping_sub(HostId::PORT)) % self.workers.len();
        }
        let id_start = if datagram.is_long() { 6 } else { 1 };
        datagram.bytes.get(id_start..id_start + 8).map_or(0, |id| self.endpoint.steering().partition_of(id))
    }
}
