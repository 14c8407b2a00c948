//! A simulated network at an endpoint's edge.

use moorline_core::driver::{BATCH, Datapath, Interest, SocketId, SocketStats};
use moorline_core::{Ecn, Incoming, Instant, Micros, Route, Transmit};
use moorline_io::{Io, ReceiveBatch, now};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Waker;
use std::time::Duration;
use std::{io, mem};

/// Which way a datagram crosses a [`Link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    /// From this endpoint to the socket.
    Out,
    /// From the socket to this endpoint.
    In,
}

/// A simulated network between one worker and its socket, for tests and load generators.
pub trait Link: Send {
    /// Takes one datagram. Calling `pass` sends it on now. A link may instead drop it, or keep a
    /// copy to pass from [`Link::release`].
    fn carry(&mut self, now: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8]));

    /// Passes the kept datagrams that are due, and says when to call again. It is called in
    /// every round of the worker's loop.
    fn release(&mut self, now: Instant, pass: &mut dyn FnMut(Way, Route, &[u8])) -> Instant;
}

/// How soon a full socket is offered a link's datagrams again.
const BLOCKED_RETRY: Micros = 1_000;

/// The datagrams that a link has passed.
struct Passed {
    inward: ReceiveBatch,
    outward: VecDeque<(Route, Ecn, Range<usize>)>,
    outward_bytes: Vec<u8>,
}

impl Passed {
    fn taker(&mut self, ecn: Ecn) -> impl FnMut(Way, Route, &[u8]) {
        move |way, route, datagram| match way {
            Way::In => self.inward.push(route, ecn, datagram),
            Way::Out => {
                let start = self.outward_bytes.len();
                self.outward_bytes.extend_from_slice(datagram);
                self.outward.push_back((route, ecn, start..self.outward_bytes.len()));
            }
        }
    }
}

/// A datapath with a link in front of the socket that the client is on.
pub(crate) struct Linked {
    inner: Box<dyn Io>,
    link: Box<dyn Link>,
    socket: SocketId,
    passed: Passed,
    /// What was last lent. It is kept apart so that a panic in the borrower cannot have it lent again.
    lent: ReceiveBatch,
}

impl Linked {
    pub fn new(inner: Box<dyn Io>, link: Box<dyn Link>, size_max: usize) -> Self {
        let passed =
            Passed { inward: ReceiveBatch::new(size_max), outward: VecDeque::new(), outward_bytes: Vec::new() };
        Self { inner, link, socket: SocketId::ESTABLISHED, passed, lent: ReceiveBatch::new(size_max) }
    }

    fn release(&mut self) -> Instant {
        let due = self.link.release(now(), &mut self.passed.taker(Ecn::NotEct));
        self.flush();
        due
    }

    /// Returns whether the socket took everything. What it refuses is one more of the network's losses.
    fn flush(&mut self) -> bool {
        let Passed { outward, outward_bytes, .. } = &mut self.passed;
        while !outward.is_empty() {
            let transmits: SmallVec<[_; BATCH]> = (outward.iter().take(BATCH).cloned())
                .map(|(route, ecn, range)| Transmit {
                    segment_size: range.len(),
                    bytes: &outward_bytes[range],
                    route,
                    ecn,
                })
                .collect();
            match self.inner.send(self.socket, &transmits) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                result => outward.drain(..result.unwrap_or(1)),
            };
        }
        outward_bytes.clear();
        true
    }
}

impl Datapath for Linked {
    fn receive(&mut self, from: SocketId, take: &mut dyn FnMut(&mut [Incoming<'_>])) -> io::Result<bool> {
        if from != self.socket {
            return self.inner.receive(from, take);
        }
        let now = now();
        let result = self.inner.receive(from, &mut |batch| {
            for Incoming { bytes, route, ecn } in batch {
                self.link.carry(now, Way::In, *route, bytes, &mut self.passed.taker(*ecn));
            }
        });
        self.release();
        self.lent.clear();
        mem::swap(&mut self.lent, &mut self.passed.inward);
        self.lent.lend(take);
        result
    }

    fn send(&mut self, by: SocketId, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        if by != self.socket {
            return self.inner.send(by, transmits);
        }
        if !self.flush() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let now = now();
        for transmit in transmits {
            for datagram in transmit.datagrams() {
                self.link.carry(now, Way::Out, transmit.route, datagram, &mut self.passed.taker(transmit.ecn));
            }
        }
        self.release();
        Ok(transmits.len())
    }

    fn knows_next_hop(&mut self, route: Route) -> bool {
        self.inner.knows_next_hop(route)
    }

    fn can_segment(&self) -> bool {
        self.inner.can_segment()
    }

    fn stats(&self, socket: SocketId) -> SocketStats {
        self.inner.stats(socket)
    }

    fn open(&mut self, network: moorline_core::Network) -> io::Result<SocketId> {
        self.inner.open(network)
    }

    fn close(&mut self, socket: SocketId) {
        self.inner.close(socket);
    }

    fn request_rebind(&mut self) -> io::Result<()> {
        self.inner.request_rebind()
    }

    fn take_replacement(&mut self) -> Option<SocketId> {
        self.inner.take_replacement().inspect(|&socket| self.socket = socket)
    }
}

impl Io for Linked {
    fn wait(&mut self, interests: &[Interest], timeout: Option<Duration>) -> io::Result<()> {
        self.inner.wait(interests, timeout)
    }

    fn waker(&self) -> Waker {
        self.inner.waker()
    }

    /// The link's own code runs here outside the loop's guard. After a panic, the next round meets it again.
    fn prepare_to_sleep(&mut self) -> Instant {
        let due = catch_unwind(AssertUnwindSafe(|| self.release())).unwrap_or_else(|_| now());
        let retry = if self.passed.outward.is_empty() { Instant::NEVER } else { now() + BLOCKED_RETRY };
        if self.passed.inward.is_empty() { due.min(retry).min(self.inner.prepare_to_sleep()) } else { now() }
    }

    #[cfg(unix)]
    fn descriptor(&self, socket: SocketId) -> Option<std::os::fd::BorrowedFd<'_>> {
        self.inner.descriptor(socket)
    }
}
