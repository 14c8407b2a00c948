//! A port for a gateway, which nobody else takes while that gateway starts or is down.

use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

/// Below the range that the kernel hands out to clients' sockets.
const QUIET_PORTS: Range<u16> = 10_000..32_768;

pub struct Port {
    pub number: u16,
    /// Held until the first start. Without this check, a gateway that shares ports could split the load with a stranger.
    udp: Option<UdpSocket>,
    /// Held for the whole run, and never listening. It keeps other runs from choosing this number.
    _tcp: Option<Socket>,
}

impl Port {
    pub fn given(number: u16) -> io::Result<Self> {
        Ok(Self { number, udp: Some(UdpSocket::bind((Ipv4Addr::LOCALHOST, number))?), _tcp: None })
    }

    pub fn any() -> Option<Self> {
        QUIET_PORTS.into_iter().find_map(|_| Self::claim(rand::random_range(QUIET_PORTS)).ok())
    }

    fn claim(number: u16) -> io::Result<Self> {
        let tcp = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        tcp.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, number)).into())?;
        // Only after the bind, which must be exclusive. The gateway's metrics may then listen on this number.
        tcp.set_reuse_address(true)?;
        Ok(Self { _tcp: Some(tcp), ..Self::given(number)? })
    }

    pub fn open_to_gateway(&mut self) {
        self.udp = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_whose_gateway_is_down_is_open_to_it_and_to_no_other_run() {
        let mut port = Port::any().unwrap();
        port.open_to_gateway();
        assert_eq!(Port::claim(port.number).err().map(|error| error.kind()), Some(io::ErrorKind::AddrInUse));
        UdpSocket::bind((Ipv4Addr::LOCALHOST, port.number)).unwrap();
        std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port.number)).unwrap();
    }
}
