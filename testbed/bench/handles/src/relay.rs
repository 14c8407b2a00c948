//! A lossless path with a fixed delay, on loopback.

use crate::stack::ANY_PORT;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// Relays between `server` and one client until both have been silent for a while. Returns the address to dial.
pub fn start(server: SocketAddr, round_trip: Duration) -> io::Result<SocketAddr> {
    let socket = Arc::new(UdpSocket::bind(ANY_PORT)?);
    socket2::SockRef::from(&*socket).set_recv_buffer_size(16 << 20)?;
    socket.set_read_timeout(Some(Duration::from_secs(3)))?;
    let (address, sender) = (socket.local_addr()?, socket.clone());
    let (delayed, due) = mpsc::channel::<(Instant, Vec<u8>, SocketAddr)>();
    thread::spawn(move || {
        for (time, datagram, to) in due {
            thread::sleep(time.saturating_duration_since(Instant::now()));
            _ = sender.send_to(&datagram, to);
        }
    });
    thread::spawn(move || {
        let (mut buffer, mut client) = ([0; 2048], server);
        while let Ok((size, from)) = socket.recv_from(&mut buffer) {
            client = if from == server { client } else { from };
            let to = if from == server { client } else { server };
            _ = delayed.send((Instant::now() + round_trip / 2, buffer[..size].to_vec(), to));
        }
    });
    Ok(address)
}
