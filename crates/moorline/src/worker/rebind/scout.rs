//! Whether a silent server would answer another socket.
//!
//! In an outage it would not, and a move would only cost. The question is a packet of a version that
//! nobody speaks, which belongs to no connection and draws Version Negotiation (RFC 9000 6.1 and 15).

use moorline_core::Instant;
use moorline_core::wire::{self, DATAGRAM_SIZE_MIN};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{SocketAddr, UdpSocket};

pub(super) struct Scout {
    socket: UdpSocket,
    pub sent_at: Instant,
}

impl Scout {
    pub fn send(now: Instant, socket: UdpSocket, server: SocketAddr) -> io::Result<Self> {
        // Random, since anything that this host counts would link one scout to the next.
        let packet = wire::scout(&RandomState::new().hash_one(now.0).to_le_bytes(), &[0; 8]);
        socket.connect(crate::sys::for_socket(server, socket.local_addr()?.is_ipv6()))?;
        socket.send(&packet)?;
        Ok(Self { socket, sent_at: now })
    }

    pub fn is_answered(&self) -> bool {
        self.socket.peek(&mut [0; DATAGRAM_SIZE_MIN]).is_ok()
    }
}
