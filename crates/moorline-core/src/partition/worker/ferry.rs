//! Where a client's [`Carrier`] meets its worker: it stands before the datapath, and acts between steps.

use super::{Next, Worker};
use crate::driver::{BATCH, Clock, Datapath, SocketId, SocketStats};
use crate::ferry::{Carrier, Notice};
use crate::wire::{Header, LongType};
use crate::{Ecn, Incoming, Instant, Partition, Transmit};
use smallvec::SmallVec;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::mem;

/// Bounds a step.
const EVENTS_MAX: usize = 16 * BATCH;

/// Only [`Worker::with_carrier`] names the function, so a program without TCP links none of this.
pub(super) type Carrying = (Box<Carrier>, fn(&mut Worker, &mut Carrier, &mut dyn Datapath, &mut dyn Clock) -> Next);

impl Worker {
    /// Lets a client go through ferries.
    pub fn with_carrier(mut self, carrier: Carrier) -> Self {
        self.carrier = Some((Box::new(carrier), Self::step_carried));
        self.partition.new_dials = Some(Vec::new());
        self
    }

    fn step_carried(&mut self, carrier: &mut Carrier, udp: &mut dyn Datapath, clock: &mut dyn Clock) -> Next {
        let now = clock.now();
        let has_more = (0..EVENTS_MAX).all(|_| carrier.poll(now, &mut self.partition.cx.rng));
        let next = self.step(&mut Carried { carrier, udp, socket: self.socket.id, now }, clock);

        let (now, partition) = (clock.now(), &mut self.partition);
        partition.new_dials.iter_mut().flat_map(mem::take).for_each(|dial| carrier.on_dial(now, dial));
        if carrier.is_review_due(now) {
            let mut in_use = HashMap::new();
            for connection in partition.connections.iter().filter(|it| !it.has_ended()) {
                *in_use.entry(connection.route()).or_default() |= connection.stats(now).bytes_in_flight > 0;
            }
            carrier.review(now, &in_use, &mut partition.cx.rng);
        }
        for (route, bytes) in carrier.overdue_initials(now) {
            udp.send(self.socket.id, &[Transmit { bytes, segment_size: bytes.len(), route, ecn: Ecn::NotEct }]).ok();
        }
        carrier.flush(now);
        let has_work = partition.heed_carrier(now, carrier) || has_more || !carrier.received.is_empty();
        match next {
            Next::Sleep(_) if has_work => Next::Sleep(now),
            Next::Sleep(until) => Next::Sleep(until.min(carrier.deadline())),
            next => next,
        }
    }
}

impl Partition {
    /// Returns whether there was anything to heed.
    fn heed_carrier(&mut self, now: Instant, carrier: &mut Carrier) -> bool {
        if carrier.notices.is_empty() {
            return false;
        }
        self.advance_to(now);
        let notices = mem::take(&mut carrier.notices);
        let open = self.connections.iter().filter(|it| !it.has_ended());
        for (slot, notice) in Vec::from_iter(open.filter_map(|it| Some((it.key.slot, notices.get(&it.route())?)))) {
            self.connections.with(&mut self.cx, slot, |connection, cx| match notice {
                Notice::Reopened => connection.probe_silent_peer(cx.now),
                Notice::Unreachable(reason) => connection.on_initial_refused(cx, reason.clone()),
            });
        }
        true
    }
}

struct Carried<'a> {
    carrier: &'a mut Carrier,
    udp: &'a mut dyn Datapath,
    /// The socket that the client is on. What tunnels bring seems to come by it.
    socket: SocketId,
    now: Instant,
}

fn is_initial(transmit: &Transmit<'_>) -> bool {
    matches!(Header::parse(transmit.bytes), Some(Header::Long { kind: LongType::Initial, .. }))
}

impl Datapath for Carried<'_> {
    fn receive(&mut self, from: SocketId, take: &mut dyn FnMut(&mut [Incoming<'_>])) -> io::Result<bool> {
        let received = &mut self.carrier.received;
        if from == self.socket && !received.is_empty() {
            let mut owned = Vec::from_iter(received.drain(..received.len().min(BATCH)));
            let lent = owned.iter_mut().map(|(route, bytes)| Incoming { bytes, route: *route, ecn: Ecn::NotEct });
            take(&mut SmallVec::<[_; BATCH]>::from_iter(lent));
            return Ok(true);
        }
        self.udp.receive(from, &mut |batch| {
            let is_long = |it: &Incoming<'_>| it.bytes.first().is_some_and(|first| first & 0x80 != 0);
            let kept = batch.split_mut(|it| !self.carrier.on_udp(it.route, is_long(it)));
            kept.filter(|run| !run.is_empty()).for_each(&mut *take);
        })
    }

    fn send(&mut self, by: SocketId, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        let for_udp =
            transmits.iter().take_while(|it| !is_initial(it) && !self.carrier.follow(self.now, it.route)).count();
        if for_udp > 0 {
            return self.udp.send(by, &transmits[..for_udp]);
        }
        let first = transmits[0];
        let refused = !self.carrier.is_on_tcp(first.route)
            && match self.udp.send(by, &[first]) {
                // The host's own firewall.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => true,
                sent => sent.map(|_| false)?,
            };
        first.datagrams().for_each(|datagram| self.carrier.send(first.route, datagram, refused));
        Ok(1)
    }

    fn can_segment(&self) -> bool {
        self.udp.can_segment()
    }

    fn stats(&self, socket: SocketId) -> SocketStats {
        self.udp.stats(socket)
    }

    fn open(&mut self) -> io::Result<SocketId> {
        self.udp.open()
    }

    fn close(&mut self, socket: SocketId) {
        self.udp.close(socket);
    }

    fn request_rebind(&mut self) -> io::Result<()> {
        self.udp.request_rebind()
    }

    fn take_replacement(&mut self) -> Option<SocketId> {
        self.socket = self.udp.take_replacement()?;
        self.carrier.on_network_changed(self.now);
        Some(self.socket)
    }
}
