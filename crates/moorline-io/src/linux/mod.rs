//! The Linux back end: batched calls, GSO, and two steered sockets for each worker.

#![allow(unsafe_code)]

mod batch;
mod control;
mod group;
mod late_file;
mod line;
mod members;
pub(crate) mod neighbours;
pub(crate) mod netlink;
mod port;
mod steering;
mod tcp;
mod watch;

pub(crate) use control::ecn_of;
pub(crate) use group::open_group;
pub use late_file::LateFile;
pub use line::{Line, LineListener, Message};
pub use neighbours::is_routed_here;
pub use port::{Port, WorkerSockets};
pub use tcp::{bind_beside, stop_listening};

use crate::backend::{Backend, Entry};
use crate::socket::{SocketOptions, linux as options};
use crate::{ReceiveBatch, Timer};
use batch::Batch;
use moorline_core::Transmit;
use moorline_core::driver::{SocketId, SocketStats};
use netlink::Netlink;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use smallvec::SmallVec;
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;
use watch::Watched;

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
    timer: Timer,
    batch: Batch,
    inbox: Option<OwnedFd>,
    /// Opened when it is first needed.
    netlink: Option<Netlink>,
}

impl Backend for Linux {
    type Socket = Watched;

    fn new(options: SocketOptions) -> io::Result<Self> {
        Ok(Self {
            reads_control: options.local_addresses || options.ecn || options.coalesces,
            waker: Arc::new(EventWaker(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)),
            timer: Timer::new()?,
            batch: Batch::new(),
            inbox: None,
            netlink: None,
        })
    }

    fn adopt(socket: Socket) -> Watched {
        Watched::new(socket)
    }

    fn receive(&mut self, Watched { socket, .. }: &Watched, batch: &mut ReceiveBatch) -> io::Result<()> {
        self.batch.receive(socket, self.reads_control, batch)
    }

    fn send(&mut self, Watched { socket, .. }: &Watched, is_v6: bool, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        self.batch.send(socket, is_v6, transmits)
    }

    fn knows_next_hop(
        &mut self,
        Watched { socket, .. }: &Watched,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> bool {
        self.netlink = self.netlink.take().or_else(|| Netlink::open(None).ok());
        self.netlink.as_mut().is_some_and(|netlink| {
            neighbours::knows_next_hop(netlink, neighbours::Scope::of(socket), source, destination)
        })
    }

    /// Polls afresh each time, because a standing epoll registration makes every send 4% dearer.
    fn wait(&mut self, entries: &mut [Entry<Self>], timeout: Option<Duration>) -> io::Result<()> {
        let flag = |flag, is_wanted| if is_wanted { flag } else { PollFlags::empty() };
        let wanted = |it: &Entry<Self>| flag(PollFlags::IN, it.interest.read) | flag(PollFlags::OUT, it.interest.write);
        // A socket is reported for its errors even with no flags, so an unwanted one is left out.
        let own = [PollFd::new(&self.waker.0, PollFlags::IN), PollFd::new(&self.timer, PollFlags::IN)];
        let mut watched: SmallVec<[_; 6]> = own.into_iter().collect();
        let reads = entries.iter().any(|it| it.interest.socket == SocketId::ESTABLISHED && it.interest.read);
        for (wanted, entry) in entries.iter_mut().map(|it| (wanted(it), it)).filter(|it| !it.0.is_empty()) {
            let (descriptor, flags) = entry.socket.prepare(wanted)?;
            watched.push(PollFd::from_borrowed_fd(descriptor, flags));
        }
        watched.extend(self.inbox.as_ref().filter(|_| reads).map(|inbox| PollFd::new(inbox, PollFlags::IN)));
        self.timer.set_after(timeout)?;
        poll(&mut watched, None)?;
        let found: SmallVec<[_; 6]> = watched.into_iter().map(|watched| watched.revents()).collect();
        for (entry, found) in entries.iter_mut().filter(|it| !wanted(it).is_empty()).zip(&found[2..]) {
            entry.is_known_empty = entry.socket.on_polled(wanted(entry), *found)?;
        }
        if !found[0].is_empty() {
            rustix::io::read(&self.waker.0, &mut [0; 8])?;
        }
        Ok(())
    }

    fn watch_inbox(&mut self, inbox: OwnedFd) {
        self.inbox = Some(inbox);
    }

    fn waker(&self) -> Waker {
        self.waker.clone().into()
    }

    fn can_segment(Watched { socket, .. }: &Watched) -> bool {
        options::can_segment(socket)
    }

    fn stats(Watched { socket, .. }: &Watched) -> SocketStats {
        options::stats(socket).unwrap_or_default()
    }
}

/// Makes a system call fail for these arguments, given with their places, on the calling thread alone, as a sandbox would.
#[cfg(test)]
pub(crate) fn refuse(call: libc::c_long, arguments: &[(u8, libc::c_int)], errno: libc::c_int) {
    use seccompiler::{SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule};
    let is = |&(place, value)| SeccompCondition::new(place, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value as u64);
    let rule = SeccompRule::new(arguments.iter().map(is).collect::<Result<_, _>>().unwrap()).unwrap();
    let (refusal, machine) = (SeccompAction::Errno(errno as u32), std::env::consts::ARCH.try_into().unwrap());
    let filter = SeccompFilter::new([(call as _, vec![rule])].into(), SeccompAction::Allow, refusal, machine).unwrap();
    seccompiler::apply_filter(&seccompiler::BpfProgram::try_from(filter).unwrap()).unwrap();
}
