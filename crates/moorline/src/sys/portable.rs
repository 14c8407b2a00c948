//! The back end for every platform: one socket, and one datagram a call.

use super::{BATCH, Backend, Inbox, Lane, Queue, Ready, canonical, for_socket, local_addr};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use moorline_core::{Ecn, Transmit};
use socket2::Socket;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

struct Bell(mio::Waker);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if let Err(error) = self.0.wake() {
            tracing::error!(%error, "cannot wake a worker");
        }
    }
}

pub(super) struct Portable {
    socket: UdpSocket,
    is_v6: bool,
    receives: bool,
    poll: Poll,
    registered: Option<Interest>,
    events: Events,
    bell: Arc<Bell>,
}

impl Portable {
    pub fn new(socket: Socket, receives: bool) -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            is_v6: local_addr(&socket)?.is_ipv6(),
            socket: UdpSocket::from_std(socket.into()),
            receives,
            bell: Arc::new(Bell(mio::Waker::new(poll.registry(), Token(0))?)),
            poll,
            registered: None,
            events: Events::with_capacity(4),
        })
    }

    fn register(&mut self, interest: Option<Interest>) -> io::Result<()> {
        let registry = self.poll.registry();
        match (self.registered, interest) {
            (None, Some(interest)) => registry.register(&mut self.socket, Token(1), interest)?,
            (Some(old), Some(new)) if old != new => registry.reregister(&mut self.socket, Token(1), new)?,
            (Some(_), None) => registry.deregister(&mut self.socket)?,
            _ => {}
        }
        self.registered = interest;
        Ok(())
    }
}

impl Backend for Portable {
    fn receive(&mut self, lane: Lane, inbox: &mut Inbox) -> io::Result<()> {
        while self.receives && lane == Lane::Established && inbox.len() < BATCH {
            let Some(slot) = inbox.free_slots().next() else { break };
            match self.socket.recv_from(slot) {
                Ok((len, remote)) => inbox.commit(len, canonical(remote).into(), Ecn::NotEct),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn send(&mut self, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        let Some(first) = transmits.first() else { return Ok(0) };
        self.socket.send_to(first.bytes, for_socket(first.route.remote, self.is_v6)).map(|_| 1)
    }

    fn wait(&mut self, wanted: Ready, timeout: Option<Duration>) -> io::Result<Ready> {
        let read = (wanted.established && self.receives).then_some(Interest::READABLE);
        let write = wanted.writable.then_some(Interest::WRITABLE);
        self.register(read.into_iter().chain(write).reduce(Interest::add))?;
        self.poll.poll(&mut self.events, timeout)?;
        // The events are edges, so only trying tells what holds now.
        Ok(Ready::ALL)
    }

    fn waker(&self) -> Waker {
        self.bell.clone().into()
    }

    fn can_segment(&self) -> bool {
        false
    }

    fn queue(&self, _lane: Lane) -> Option<Queue> {
        None
    }

    fn replace_socket(&mut self, socket: Socket) -> io::Result<()> {
        self.is_v6 = local_addr(&socket)?.is_ipv6();
        // The old socket may be dead, and closing it ends its registration anyway.
        self.register(None).ok();
        self.registered = None;
        self.socket = UdpSocket::from_std(socket.into());
        Ok(())
    }
}
