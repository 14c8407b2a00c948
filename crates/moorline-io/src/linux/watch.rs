//! A socket as `poll` watches it.

use rustix::event::{PollFlags, Timespec, epoll};
use socket2::Socket;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

/// No read clears these, so `poll` would never wait again. A host's socket can have them for good: Mono shuts one down
/// before it closes its own duplicate, and timestamps of sends fill the queue of errors.
const LASTING: PollFlags = PollFlags::RDHUP.union(PollFlags::HUP).union(PollFlags::ERR);

pub(crate) struct Watched {
    pub socket: Socket,
    /// Reports only changes, once the socket has shown a lasting condition. With what it is asked for.
    edges: Option<(OwnedFd, PollFlags)>,
}

impl AsFd for Watched {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn edge_flags(wanted: PollFlags) -> epoll::EventFlags {
    epoll::EventFlags::from_bits_retain(wanted.bits().into()) | epoll::EventFlags::ET
}

impl Watched {
    pub fn new(socket: Socket) -> Self {
        Self { socket, edges: None }
    }

    /// What to poll, and for what.
    pub fn prepare(&mut self, wanted: PollFlags) -> io::Result<(BorrowedFd<'_>, PollFlags)> {
        let Some((edges, asked)) = &mut self.edges else { return Ok((self.socket.as_fd(), wanted | PollFlags::RDHUP)) };
        if *asked != wanted {
            epoll::modify(&*edges, &self.socket, epoll::EventData::new_u64(0), edge_flags(wanted))?;
            *asked = wanted;
        }
        Ok(((*edges).as_fd(), PollFlags::IN))
    }

    /// Takes what the poll has found. Returns whether that shows the socket to be empty.
    pub fn on_polled(&mut self, wanted: PollFlags, found: PollFlags) -> io::Result<bool> {
        match &self.edges {
            Some((edges, _)) => _ = epoll::wait(edges, &mut [MaybeUninit::uninit()], Some(&Timespec::default()))?,
            None if found.intersects(LASTING) => {
                let edges = epoll::create(epoll::CreateFlags::CLOEXEC)?;
                epoll::add(&edges, &self.socket, epoll::EventData::new_u64(0), edge_flags(wanted))?;
                self.edges = Some((edges, wanted));
            }
            None => return Ok(wanted.contains(PollFlags::IN) && found.difference(PollFlags::OUT).is_empty()),
        }
        Ok(false)
    }
}
