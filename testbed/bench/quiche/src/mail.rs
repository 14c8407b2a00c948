//! Carries relays and ticks to the worker that owns the receiving connection.

use bytes::Bytes;
use harbor_common::rooms::Rooms;
use harbor_common::ticker::{Sink, Ticker};
use parking_lot::Mutex;
use std::io;
use std::net::UdpSocket;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Weak;

/// What the workers share.
pub struct Hub {
    pub rooms: Rooms<Address>,
    pub ticker: Ticker<TickSink>,
    pub mailboxes: Vec<Mailbox>,
}

impl Hub {
    pub fn start(workers: usize) -> io::Result<&'static Self> {
        let mailboxes = (0..workers).map(|_| Mailbox::new()).collect::<Result<_, _>>()?;
        Ok(Box::leak(Box::new(Self { rooms: Rooms::default(), ticker: Ticker::spawn(), mailboxes })))
    }
}

/// Names a stream. `serial` tells apart the connections that have used one `key`.
#[derive(Clone, Copy)]
pub struct Address {
    pub worker: usize,
    pub key: usize,
    pub serial: u64,
    pub stream: u64,
}

pub type Letter = (Address, Bytes);

#[repr(align(128))]
pub struct Mailbox {
    state: Mutex<State>,
    waker: OwnedFd,
}

#[derive(Default)]
struct State {
    letters: Vec<Letter>,
    asleep: bool,
}

impl Mailbox {
    fn new() -> io::Result<Self> {
        // SAFETY: a descriptor that `eventfd` returns has no other owner.
        match unsafe { libc::eventfd(0, libc::EFD_NONBLOCK) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: the descriptor is new, and nothing else owns it.
            fd => Ok(Self { state: Mutex::default(), waker: unsafe { OwnedFd::from_raw_fd(fd) } }),
        }
    }

    pub fn post(&self, letters: impl IntoIterator<Item = Letter>) {
        let mut state = self.state.lock();
        state.letters.extend(letters);
        if std::mem::take(&mut state.asleep) {
            drop(state);
            // SAFETY: the descriptor is open.
            unsafe { libc::eventfd_write(self.waker.as_raw_fd(), 1) };
        }
    }

    /// Swaps the waiting letters into `empty`.
    pub fn collect(&self, empty: &mut Vec<Letter>) {
        let mut state = self.state.lock();
        state.asleep = false;
        std::mem::swap(&mut state.letters, empty);
    }

    /// Sleeps until there is a letter or a datagram, or the time is up.
    pub fn wait(&self, socket: &UdpSocket, millis: u64) {
        {
            let mut state = self.state.lock();
            if millis == 0 || !state.letters.is_empty() {
                return;
            }
            state.asleep = true;
        }
        let watch = |fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 };
        let mut fds = [watch(socket.as_raw_fd()), watch(self.waker.as_raw_fd())];
        // SAFETY: both descriptors are open, and the count is the array's.
        unsafe {
            libc::poll(fds.as_mut_ptr(), 2, millis as i32);
            if fds[1].revents != 0 {
                libc::eventfd_read(self.waker.as_raw_fd(), &mut 0);
            }
        }
    }
}

pub struct TickSink {
    pub mailbox: &'static Mailbox,
    pub to: Address,
    /// Dangles once the stream has stopped ticking.
    pub lease: Weak<()>,
}

impl Sink for TickSink {
    fn send(&self, data: Bytes) -> bool {
        let wanted = self.lease.strong_count() > 0;
        if wanted {
            self.mailbox.post([(self.to, data)]);
        }
        wanted
    }
}
