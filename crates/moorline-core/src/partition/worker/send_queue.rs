//! Getting transmits out through a socket that may block, fail or refuse an option.

use crate::driver::{BATCH, Datapath, SocketId};
use crate::wire::{ConnectionId, DATAGRAM_SIZE_MIN, Header, LongType};
use crate::{Ecn, Metric, Metrics, Outbox, Route, Transmit};
use smallvec::SmallVec;
use std::io::{self, ErrorKind};
use std::mem;

/// What waits for a blocked socket. Any more is lost, as it would be in a router's queue.
const HELD_BYTES_MAX: usize = 1 << 20;

type Transmits<'a> = SmallVec<[Transmit<'a>; 2 * BATCH]>;

/// The options that the socket has not refused so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Offloads {
    segments: bool,
    ecn: bool,
}

impl Offloads {
    fn apply(self, transmit: Transmit<'_>) -> impl Iterator<Item = Transmit<'_>> {
        let ecn = if self.ecn { transmit.ecn } else { Ecn::NotEct };
        let piece = if self.segments { usize::MAX } else { transmit.segment_size };
        transmit.bytes.chunks(piece).map(move |bytes| Transmit { bytes, ecn, ..transmit })
    }

    /// What is left to try for this transmit, the smallest sacrifice first.
    fn fallbacks(self, transmit: Transmit<'_>) -> impl Iterator<Item = Self> {
        let (is_batch, is_marked) = (transmit.bytes.len() > transmit.segment_size, transmit.ecn != Ecn::NotEct);
        let singly = is_batch.then_some(Self { segments: false, ..self });
        let unmarked = is_marked.then_some(Self { ecn: false, ..self });
        let plain = (is_batch && is_marked).then_some(Self { segments: false, ecn: false });
        [singly, unmarked, plain].into_iter().flatten()
    }
}

fn datagrams_in(transmits: &[Transmit<'_>]) -> u64 {
    let count =
        |it: &Transmit<'_>| if it.bytes.len() > it.segment_size { it.bytes.len().div_ceil(it.segment_size) } else { 1 };
    transmits.iter().map(count).sum::<usize>() as u64
}

pub(super) struct SendQueue {
    socket: SocketId,
    offloads: Offloads,
    held: Outbox,
    held_bytes: usize,
    refusals: u64,
    /// The source IDs of Initials whose destination the system refused. Only a client takes them.
    pub refused_initials: Vec<(ConnectionId, Route, io::Error)>,
}

impl SendQueue {
    pub fn new(socket: SocketId) -> Self {
        Self {
            socket,
            offloads: Offloads { segments: true, ecn: true },
            held: Outbox::default(),
            held_bytes: 0,
            refusals: 0,
            refused_initials: Vec::new(),
        }
    }

    /// Whether datagrams wait for the socket to become writable.
    pub fn is_blocked(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Sends, holds or loses everything in the outbox. Returns the last error that lost a transmit.
    pub fn send(&mut self, io: &mut dyn Datapath, outbox: &Outbox, metrics: &Metrics) -> Option<io::Error> {
        if self.is_blocked() {
            outbox.transmits().for_each(|transmit| self.hold(transmit, metrics));
            return None;
        }
        self.offloads.segments &= io.can_segment();
        let mut queue = Transmits::new();
        match self.offloads {
            Offloads { segments: true, ecn: true } => queue.extend(outbox.transmits()),
            offloads => queue.extend(outbox.transmits().flat_map(|transmit| offloads.apply(transmit))),
        }
        let (mut next, mut loss) = (0, None);
        while next < queue.len() {
            let offloads = self.offloads;
            match io.send(self.socket, &queue[next..]).or_else(|error| self.recover(io, queue[next], error, metrics)) {
                // With an option just given up, only the first piece has gone.
                Ok(_) if self.offloads != offloads => {
                    queue = queue[next..].iter().flat_map(|&transmit| self.offloads.apply(transmit)).collect();
                    metrics.add(Metric::DatagramsSent, datagrams_in(&queue[..1]));
                    next = 1;
                }
                Ok(sent) => {
                    metrics.add(Metric::DatagramsSent, datagrams_in(&queue[next..next + sent]));
                    next += sent;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => {
                    self.note_refusal(queue[next], &error, metrics);
                    (loss, next) = (self.blame(queue[next], error).or(loss), next + 1);
                }
            }
        }
        queue[next..].iter().for_each(|&transmit| self.hold(transmit, metrics));
        loss
    }

    /// Tries again with what is held.
    pub fn resume(&mut self, io: &mut dyn Datapath, metrics: &Metrics) -> Option<io::Error> {
        let held = self.take_held();
        self.send(io, &held, metrics)
    }

    pub fn take_held(&mut self) -> Outbox {
        self.held_bytes = 0;
        mem::take(&mut self.held)
    }

    /// Single refusals are ordinary, as of a probe that is too large, so the log has a line for each tenfold.
    fn note_refusal(&mut self, transmit: Transmit<'_>, error: &io::Error, metrics: &Metrics) {
        metrics.add(Metric::DatagramsRefused, datagrams_in(&[transmit]));
        self.refusals += 1;
        if self.refusals >= 10 && self.refusals == 10u64.pow(self.refusals.ilog10()) {
            let Route { remote: to, local: from } = transmit.route;
            tracing::warn!(%error, ?from, %to, count = self.refusals, "the system keeps refusing to send");
        }
    }

    /// Returns the error unless it is about a dial's or a probe's destination, or a datagram's size, which say nothing against the socket.
    fn blame(&mut self, transmit: Transmit<'_>, error: io::Error) -> Option<io::Error> {
        use ErrorKind::{
            AddrNotAvailable, HostUnreachable, InvalidInput, NetworkDown, NetworkUnreachable, PermissionDenied,
        };
        let is_about_destination = matches!(
            error.kind(),
            AddrNotAvailable | HostUnreachable | InvalidInput | NetworkUnreachable | PermissionDenied
        );
        // EMSGSIZE has no kind of its own, and a segment that is too large gives EINVAL.
        let may_be_about_size = error.kind() == InvalidInput || !(is_about_destination || error.kind() == NetworkDown);
        match Header::parse(transmit.bytes) {
            Some(Header::Long { kind: LongType::Initial, source, .. }) if is_about_destination => {
                // Any more are refused again at their probe timeout.
                if self.refused_initials.len() < 4 * BATCH {
                    self.refused_initials.push((source, transmit.route, error));
                }
                None
            }
            Some(Header::UnknownVersion { .. }) if is_about_destination => None,
            _ if transmit.segment_size > DATAGRAM_SIZE_MIN && may_be_about_size => None,
            _ => Some(error),
        }
    }

    fn hold(&mut self, transmit: Transmit<'_>, metrics: &Metrics) {
        if self.held_bytes >= HELD_BYTES_MAX {
            return metrics.count(Metric::SocketErrors);
        }
        self.held_bytes += transmit.bytes.len();
        self.held.end_gso_batch();
        transmit.datagrams().for_each(|datagram| self.held.push(transmit.route, transmit.ecn, datagram));
    }

    fn recover(
        &mut self,
        io: &mut dyn Datapath,
        transmit: Transmit<'_>,
        error: io::Error,
        metrics: &Metrics,
    ) -> io::Result<usize> {
        if error.kind() == ErrorKind::WouldBlock {
            return Err(error);
        }
        metrics.count(Metric::SocketErrors);
        // The error may have been ICMP's answer to an earlier datagram, for another peer.
        let error = match io.send(self.socket, &[transmit]) {
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => error,
            // A firewall may refuse only the batch, and only towards this peer.
            Err(error) if error.kind() == ErrorKind::PermissionDenied && transmit.datagrams().nth(1).is_some() => {
                let singles = Transmits::from_iter(Offloads { segments: false, ..self.offloads }.apply(transmit));
                return io.send(self.socket, &singles).map(|_| 1);
            }
            result => return result,
        };
        // An option is given up only when doing without it works, so one bad address cannot cause that.
        for offloads in self.offloads.fallbacks(transmit) {
            if offloads.apply(transmit).next().is_some_and(|piece| io.send(self.socket, &[piece]).is_ok()) {
                tracing::warn!(%error, ?offloads, "the socket refused an option, which is now off");
                metrics.count(Metric::OffloadFallbacks);
                self.offloads = offloads;
                return Ok(1);
            }
        }
        Err(error)
    }
}
