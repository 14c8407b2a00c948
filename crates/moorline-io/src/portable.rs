//! The back end for every platform: one datagram a call.

use crate::ReceiveBatch;
use crate::backend::{Backend, Entry};
use crate::socket::{SocketOptions, for_socket};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use moorline_core::driver::{BATCH, SocketStats, canonical};
use moorline_core::{Ecn, Transmit};
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

struct PollWaker(mio::Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        if let Err(error) = self.0.wake() {
            tracing::error!(%error, "cannot wake a worker");
        }
    }
}

pub(crate) struct Registered {
    socket: UdpSocket,
    interest: Option<Interest>,
    capacity_bytes: u32,
}

#[cfg(unix)]
impl std::os::fd::AsFd for Registered {
    fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub(crate) struct Portable {
    poll: Poll,
    events: Events,
    waker: Arc<PollWaker>,
    #[cfg(any(target_os = "linux", target_os = "android"))]
    timer: crate::clock::Timer,
}

impl Portable {
    fn register(&self, registered: &mut Registered, interest: Option<Interest>) -> io::Result<()> {
        let (registry, socket) = (self.poll.registry(), &mut registered.socket);
        match (registered.interest, interest) {
            (None, Some(interest)) => registry.register(socket, Token(1), interest)?,
            (Some(old), Some(new)) if old != new => registry.reregister(socket, Token(1), new)?,
            (Some(_), None) => registry.deregister(socket)?,
            _ => {}
        }
        registered.interest = interest;
        Ok(())
    }
}

/// A host that has kept a duplicate can make the socket blocking again, so each call says that it must not wait.
#[cfg(unix)]
fn receive_from(socket: &UdpSocket, slot: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
    let (len, _, remote) =
        socket.try_io(|| Ok(rustix::net::recvfrom(socket, &mut *slot, rustix::net::RecvFlags::DONTWAIT)?))?;
    Ok((len, remote.ok_or(io::ErrorKind::InvalidData)?.try_into()?))
}

#[cfg(unix)]
fn send_to(socket: &UdpSocket, bytes: &[u8], remote: SocketAddr) -> io::Result<usize> {
    socket.try_io(|| Ok(rustix::net::sendto(socket, bytes, rustix::net::SendFlags::DONTWAIT, &remote)?))
}

#[cfg(not(unix))]
fn receive_from(socket: &UdpSocket, slot: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
    socket.recv_from(slot)
}

#[cfg(not(unix))]
fn send_to(socket: &UdpSocket, bytes: &[u8], remote: SocketAddr) -> io::Result<usize> {
    socket.send_to(bytes, remote)
}

impl Backend for Portable {
    type Socket = Registered;

    fn new(_: SocketOptions) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(PollWaker(mio::Waker::new(poll.registry(), Token(0))?));
        let portable = Self {
            poll,
            events: Events::with_capacity(4),
            waker,
            #[cfg(any(target_os = "linux", target_os = "android"))]
            timer: crate::clock::Timer::new()?,
        };
        #[cfg(any(target_os = "linux", target_os = "android"))]
        {
            let timer = std::os::fd::AsRawFd::as_raw_fd(&portable.timer);
            portable.poll.registry().register(&mut mio::unix::SourceFd(&timer), Token(2), Interest::READABLE)?;
        }
        Ok(portable)
    }

    fn adopt(socket: Socket) -> Registered {
        let capacity_bytes = socket.recv_buffer_size().map_or(0, |size| size as u32);
        Registered { socket: UdpSocket::from_std(socket.into()), interest: None, capacity_bytes }
    }

    fn release(&mut self, registered: &mut Registered) {
        self.register(registered, None).ok();
    }

    fn receive(&mut self, registered: &Registered, batch: &mut ReceiveBatch) -> io::Result<()> {
        while batch.len() < BATCH {
            let Some(slot) = batch.free_slots().next() else { break };
            let (len, remote) = receive_from(&registered.socket, slot)?;
            batch.commit(len, len, canonical(remote).into(), Ecn::NotEct);
        }
        Ok(())
    }

    fn send(&mut self, registered: &Registered, is_v6: bool, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        let Some(first) = transmits.first() else { return Ok(0) };
        send_to(&registered.socket, first.bytes, for_socket(first.route.remote, is_v6)).map(|_| 1)
    }

    /// The events are edges, so only trying tells whether a socket is empty.
    fn wait(&mut self, entries: &mut [Entry<Self>], timeout: Option<Duration>) -> io::Result<()> {
        for Entry { socket, interest, .. } in entries {
            let (read, write) =
                (interest.read.then_some(Interest::READABLE), interest.write.then_some(Interest::WRITABLE));
            self.register(socket, read.into_iter().chain(write).reduce(Interest::add))?;
        }
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let timeout = self.timer.set_after(timeout).map(|()| None)?;
        // Elsewhere a timeout stands still in a suspend, so the clock is read again soon after one.
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        let timeout = timeout.map(|timeout| timeout.min(Duration::from_secs(1)));
        self.poll.poll(&mut self.events, timeout)
    }

    fn waker(&self) -> Waker {
        self.waker.clone().into()
    }

    fn can_segment(_: &Registered) -> bool {
        false
    }

    fn stats(registered: &Registered) -> SocketStats {
        SocketStats { capacity_bytes: registered.capacity_bytes, ..SocketStats::default() }
    }
}
