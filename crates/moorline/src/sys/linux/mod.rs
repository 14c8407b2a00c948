//! The Linux back end: batched calls, segmentation, and two steered sockets for each worker.

#![allow(unsafe_code)]

mod batch;
mod control;
mod options;
mod steering;

pub(super) use options::configure;

use super::{Backend, Inbox, Lane, Queue, Ready, SocketOptions, Steer, local_addr, unbound};
use batch::Batch;
use moorline_core::Transmit;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use socket2::Socket;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

/// A child that another thread has just forked holds a closed socket until it calls `exec`.
const RELEASE_WAIT: Duration = Duration::from_secs(1);

struct Bell(OwnedFd);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // This fails only if the counter is full, and then the bell already rings.
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).ok();
    }
}

pub(super) struct Linux {
    established: Socket,
    handshake: Option<Socket>,
    is_v6: bool,
    reads_control: bool,
    bell: Arc<Bell>,
    batch: Batch,
}

impl Linux {
    pub fn new(established: Socket, handshake: Option<Socket>, options: SocketOptions) -> io::Result<Self> {
        Ok(Self {
            is_v6: local_addr(&established)?.is_ipv6(),
            established,
            handshake,
            reads_control: options.local_addresses || options.ecn,
            bell: Arc::new(Bell(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)),
            batch: Batch::new(),
        })
    }
}

/// Replaces `first`, which has proved that no other program has the port, with a reuseport group:
/// each worker's established socket, then each one's
/// handshake socket. The kernel numbers them in the order of binding.
pub(super) fn open_group(
    first: Socket,
    workers: usize,
    options: SocketOptions,
) -> io::Result<(Vec<Box<dyn Backend>>, Steer)> {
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
    let open = |(established, handshake)| Ok(Box::new(Linux::new(established, Some(handshake), options)?) as _);
    let backends = sockets.into_iter().zip(handshake).map(open).collect::<io::Result<_>>()?;
    Ok((backends, Box::new(move |steering| steering::attach(&member, steering))))
}

impl Backend for Linux {
    fn receive(&mut self, lane: Lane, inbox: &mut Inbox) -> io::Result<()> {
        let socket = match (lane, &self.handshake) {
            (Lane::Established, _) => &self.established,
            (Lane::Handshake, Some(socket)) => socket,
            (Lane::Handshake, None) => return Ok(()),
        };
        match self.batch.receive(socket, self.reads_control, inbox) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            result => result,
        }
    }

    fn send(&mut self, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        self.batch.send(&self.established, self.is_v6, transmits)
    }

    /// Polls afresh each time, because a standing epoll registration makes every send 4% dearer.
    fn wait(&mut self, wanted: Ready, timeout: Option<Duration>) -> io::Result<Ready> {
        let flag = |flag, is_wanted| if is_wanted { flag } else { PollFlags::empty() };
        // A socket is reported for its errors even with no flags, so the bell stands in for an unwanted one.
        let watch = |socket: Option<_>, flags: PollFlags| {
            PollFd::from_borrowed_fd(socket.filter(|_| !flags.is_empty()).unwrap_or(self.bell.0.as_fd()), flags)
        };
        let established = flag(PollFlags::IN, wanted.established) | flag(PollFlags::OUT, wanted.writable);
        let mut watched = [
            watch(None, PollFlags::IN),
            watch(Some(self.established.as_fd()), established),
            watch(self.handshake.as_ref().map(AsFd::as_fd), flag(PollFlags::IN, wanted.handshake)),
        ];
        let count = 2 + usize::from(self.handshake.is_some());
        poll(&mut watched[..count], timeout.and_then(|timeout| Timespec::try_from(timeout).ok()).as_ref())?;
        let [bell, established, handshake] = watched.map(|watched| watched.revents());
        if !bell.is_empty() {
            rustix::io::read(&self.bell.0, &mut [0; 8])?;
        }
        Ok(Ready {
            established: !established.difference(PollFlags::OUT).is_empty(),
            handshake: !handshake.is_empty(),
            writable: established.contains(PollFlags::OUT),
        })
    }

    fn waker(&self) -> Waker {
        self.bell.clone().into()
    }

    fn can_segment(&self) -> bool {
        options::can_segment(&self.established)
    }

    fn queue(&self, lane: Lane) -> Option<Queue> {
        options::queue(if lane == Lane::Established { &self.established } else { self.handshake.as_ref()? })
    }

    fn replace_socket(&mut self, socket: Socket) -> io::Result<()> {
        self.is_v6 = local_addr(&socket)?.is_ipv6();
        self.established = socket;
        Ok(())
    }
}
