//! The Linux back end: batched calls, GSO, and two steered sockets for each worker.

#![allow(unsafe_code)]

mod batch;
mod control;
mod options;
mod steering;

pub(crate) use options::configure;

use crate::socket::{SocketOptions, local_addr, unbound};
use crate::udp::{Backend, Entry};
use crate::{ReceiveBatch, Steer};
use batch::Batch;
use moorline_core::Transmit;
use moorline_core::driver::SocketStats;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use smallvec::SmallVec;
use socket2::Socket;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;
use std::{io, iter};

/// A child that another thread has just forked holds a closed socket until it calls `exec`.
const RELEASE_WAIT: Duration = Duration::from_secs(1);

struct EventWaker(OwnedFd);

impl Wake for EventWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // This fails only if the counter is full, and then the worker is woken anyway.
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).ok();
    }
}

pub(crate) struct Linux {
    reads_control: bool,
    waker: Arc<EventWaker>,
    batch: Batch,
}

/// Replaces `first`, which has proved that no other program has the port, with a reuseport group: each worker's
/// established socket, then each one's handshake socket. The kernel numbers them in the order of binding.
pub(crate) fn open_group(
    first: Socket,
    workers: usize,
    options: SocketOptions,
) -> io::Result<(Vec<(Socket, Socket)>, Steer)> {
    let address = local_addr(&first)?;
    drop(first);
    let mut sockets = Vec::new();
    let deadline = std::time::Instant::now() + RELEASE_WAIT;
    while sockets.len() < 2 * workers {
        let socket = unbound(address, options)?;
        // socket(7) wants it on every member before it is bound.
        socket.set_reuse_port(true)?;
        match socket.bind(&address.into()) {
            Ok(()) => sockets.push(socket),
            Err(error) if error.kind() != io::ErrorKind::AddrInUse || std::time::Instant::now() > deadline => {
                return Err(error);
            }
            Err(_) => std::thread::sleep(Duration::from_millis(1)),
        }
    }
    let member = sockets[0].try_clone()?;
    let handshake = sockets.split_off(workers);
    Ok((sockets.into_iter().zip(handshake).collect(), Box::new(move |steering| steering::attach(&member, steering))))
}

impl Backend for Linux {
    type Socket = Socket;

    fn new(options: SocketOptions) -> io::Result<Self> {
        Ok(Self {
            reads_control: options.local_addresses || options.ecn,
            waker: Arc::new(EventWaker(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)),
            batch: Batch::new(),
        })
    }

    fn adopt(socket: Socket) -> Socket {
        socket
    }

    fn receive(&mut self, socket: &Socket, batch: &mut ReceiveBatch) -> io::Result<()> {
        self.batch.receive(socket, self.reads_control, batch)
    }

    fn send(&mut self, socket: &Socket, is_v6: bool, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        self.batch.send(socket, is_v6, transmits)
    }

    /// Polls afresh each time, because a standing epoll registration makes every send 4% dearer.
    fn wait(&mut self, entries: &mut [Entry<Self>], timeout: Option<Duration>) -> io::Result<()> {
        let flag = |flag, is_wanted| if is_wanted { flag } else { PollFlags::empty() };
        let wanted = |it: &Entry<Self>| flag(PollFlags::IN, it.interest.read) | flag(PollFlags::OUT, it.interest.write);
        // A socket is reported for its errors even with no flags, so an unwanted one is left out.
        let sockets = entries.iter().filter(|it| !wanted(it).is_empty()).map(|it| PollFd::new(&it.socket, wanted(it)));
        let mut watched: SmallVec<[_; 4]> =
            iter::once(PollFd::new(&self.waker.0, PollFlags::IN)).chain(sockets).collect();
        poll(&mut watched, timeout.and_then(|timeout| Timespec::try_from(timeout).ok()).as_ref())?;
        let found: SmallVec<[_; 4]> = watched.into_iter().map(|watched| watched.revents()).collect();
        for (entry, found) in entries.iter_mut().filter(|it| !wanted(it).is_empty()).zip(&found[1..]) {
            entry.is_known_empty = entry.interest.read && found.difference(PollFlags::OUT).is_empty();
        }
        if !found[0].is_empty() {
            rustix::io::read(&self.waker.0, &mut [0; 8])?;
        }
        Ok(())
    }

    fn waker(&self) -> Waker {
        self.waker.clone().into()
    }

    fn can_segment(socket: &Socket) -> bool {
        options::can_segment(socket)
    }

    fn stats(socket: &Socket) -> SocketStats {
        options::stats(socket).unwrap_or_default()
    }
}
