//! A worker's edge: its sockets, the link in front of them, and what their failures mean.

use super::sender::Sender;
use crate::link::{Link, Way};
use crate::sys::{BATCH, Backend, Inbox, Lane, Queue, Ready};
use moorline_core::{Ecn, Incoming, Instant, Metric, Metrics, Micros, Outbox, Route};
use smallvec::SmallVec;
use socket2::Socket;
use std::time::Duration;
use std::{io, mem, thread};

/// So many failed calls with nothing received between them mean that the socket itself is broken.
const BROKEN_AFTER_FAILURES: u32 = 3;
/// How often a socket that fails every receive is tried, since it may also always poll as ready.
const BROKEN_RETRY: Micros = 10_000;

/// The datagrams that a link has passed.
struct Passed {
    inward: Inbox,
    outward: Outbox,
}

impl Passed {
    fn taker(&mut self, ecn: Ecn) -> impl FnMut(Way, Route, &[u8]) {
        move |way, route, datagram| match way {
            Way::In => self.inward.push(route, ecn, datagram),
            Way::Out => {
                self.outward.end_train();
                self.outward.push(route, ecn, datagram);
            }
        }
    }
}

/// What has crossed the port. The counts only grow.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traffic {
    pub datagrams_in: u64,
    pub bytes_in: u64,
    pub transmits_out: u64,
}

pub(crate) struct Port {
    backend: Box<dyn Backend>,
    inbox: Inbox,
    sender: Sender,
    link: Option<(Box<dyn Link>, Passed)>,
    link_due: Instant,
    pub(super) traffic: Traffic,
    failed_receives: u32,
    failed_sends: u32,
    last_error: Option<io::Error>,
    drops_counted: [u32; 2],
}

impl Port {
    pub fn new(backend: Box<dyn Backend>, datagram_size_max: usize, link: Option<Box<dyn Link>>) -> Self {
        let passed = || Passed { inward: Inbox::new(datagram_size_max), outward: Outbox::default() };
        Self {
            inbox: Inbox::new(datagram_size_max),
            sender: Sender::new(&*backend),
            backend,
            link: link.map(|link| (link, passed())),
            link_due: Instant::NEVER,
            traffic: Traffic::default(),
            failed_receives: 0,
            failed_sends: 0,
            last_error: None,
            drops_counted: [0; 2],
        }
    }

    /// Takes one batch from a socket, for [`Self::deliver`]. Returns whether more may wait there.
    pub(super) fn receive(&mut self, now: Instant, lane: Lane, metrics: &Metrics) -> bool {
        self.inbox.clear();
        let result = self.backend.receive(lane, &mut self.inbox);
        if !self.inbox.is_empty() {
            (self.failed_receives, self.failed_sends) = (0, 0);
            self.traffic.datagrams_in += self.inbox.len() as u64;
            metrics.add(Metric::DroppedTruncated, self.inbox.truncated() as u64);
        }
        let more = self.inbox.len() == BATCH;
        if let Some((link, passed)) = &mut self.link {
            for Incoming { bytes, route, ecn } in self.inbox.datagrams() {
                link.carry(now, Way::In, route, bytes, &mut passed.taker(ecn));
            }
        }
        match result {
            Ok(()) if lane == Lane::Established => self.failed_receives = 0,
            Ok(()) => {}
            Err(error) => {
                metrics.add(Metric::SocketErrors, 1);
                self.failed_receives = self.failed_receives.saturating_add(1);
                self.note(error);
                return self.failed_receives < BROKEN_AFTER_FAILURES;
            }
        }
        more
    }

    /// Has the link pass what is due, for [`Self::deliver`] and [`Self::send`].
    pub(super) fn release(&mut self, now: Instant) {
        if let Some((link, passed)) = &mut self.link {
            self.link_due = link.release(now, &mut passed.taker(Ecn::NotEct));
        }
    }

    /// Hands over what has been received or released, and says whether there was any.
    pub(super) fn deliver(&mut self, mut take: impl FnMut(&mut [Incoming<'_>])) -> bool {
        let inbox = self.link.as_mut().map_or(&mut self.inbox, |(_, passed)| &mut passed.inward);
        if inbox.is_empty() {
            return false;
        }
        let mut datagrams: SmallVec<[Incoming<'_>; BATCH]> = inbox.datagrams().collect();
        self.traffic.bytes_in += datagrams.iter().map(|datagram| datagram.bytes.len() as u64).sum::<u64>();
        datagrams.chunks_mut(BATCH).for_each(&mut take);
        drop(datagrams);
        inbox.clear();
        true
    }

    /// Empties the outbox, and sends what the link has passed.
    pub(super) fn send(&mut self, now: Instant, outbox: &mut Outbox, metrics: &Metrics) {
        self.traffic.transmits_out += outbox.transmits().len() as u64;
        let outbox = match &mut self.link {
            Some((link, passed)) => {
                for transmit in outbox.transmits() {
                    for datagram in transmit.datagrams() {
                        link.carry(now, Way::Out, transmit.route, datagram, &mut passed.taker(transmit.ecn));
                    }
                }
                outbox.clear();
                &mut passed.outward
            }
            None => outbox,
        };
        if !outbox.is_empty() {
            let loss = self.sender.send(&mut *self.backend, outbox, metrics);
            outbox.clear();
            self.after_send(loss);
        }
    }

    /// Sends what waited for a blocked socket, if it can.
    pub(super) fn resume(&mut self, metrics: &Metrics) {
        if self.sender.is_blocked() {
            let loss = self.sender.resume(&mut *self.backend, metrics);
            self.after_send(loss);
        }
    }

    fn after_send(&mut self, loss: Option<io::Error>) {
        self.failed_sends = if loss.is_some() { self.failed_sends.saturating_add(1) } else { 0 };
        if let Some(error) = loss {
            self.note(error);
        }
    }

    fn note(&mut self, error: io::Error) {
        tracing::debug!(%error, "a socket call failed");
        self.last_error = Some(error);
    }

    /// Whether datagrams that were sent have not reached the socket yet.
    pub(super) fn is_blocked(&self) -> bool {
        self.sender.is_blocked()
    }

    /// The latest error, if calls keep failing and nothing arrives.
    pub(super) fn breakage(&self) -> Option<&io::Error> {
        self.last_error.as_ref().filter(|_| self.failed_receives.max(self.failed_sends) >= BROKEN_AFTER_FAILURES)
    }

    /// Sleeps until there is something to do, or until `deadline`.
    pub(super) fn sleep(&mut self, now: Instant, deadline: Instant, metrics: &Metrics) -> Ready {
        let reads = self.failed_receives < BROKEN_AFTER_FAILURES;
        let deadline = deadline.min(self.link_due).min(if reads { Instant::NEVER } else { now + BROKEN_RETRY });
        let timeout = (deadline != Instant::NEVER).then(|| Duration::from_micros(deadline - now));
        let wanted = Ready { established: reads, handshake: reads, writable: self.is_blocked() };
        match self.backend.wait(wanted, timeout) {
            Ok(ready) if reads => ready,
            Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                metrics.add(Metric::SocketErrors, 1);
                self.note(error);
                thread::sleep(Duration::from_micros(BROKEN_RETRY.min(deadline - now)));
                Ready::ALL
            }
            _ => Ready::ALL,
        }
    }

    /// Counts the kernel's drops. Returns the established socket's backlog, and its drops since the last call.
    pub(super) fn inspect_queues(&mut self, metrics: &Metrics) -> Queue {
        let mut inspect = |lane: Lane, metric| {
            let queue = self.backend.queue(lane).unwrap_or_default();
            let drops = queue.drops.wrapping_sub(mem::replace(&mut self.drops_counted[lane as usize], queue.drops));
            metrics.add(metric, drops.into());
            Queue { drops, ..queue }
        };
        inspect(Lane::Handshake, Metric::DroppedByHandshakeSocket);
        inspect(Lane::Established, Metric::DroppedBySocket)
    }

    pub(super) fn replace_socket(&mut self, socket: Socket) {
        match self.backend.replace_socket(socket) {
            Ok(()) => (self.failed_receives, self.failed_sends, self.drops_counted) = (0, 0, [0; 2]),
            Err(error) => self.note(error),
        }
    }
}
