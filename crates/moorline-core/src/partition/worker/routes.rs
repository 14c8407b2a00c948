//! What carries a client's routes besides the socket that it is on: sockets on its networks or on other ports, and tunnels.
//!
//! Each is opened by the first datagram for it. Connections choose the routes.

use super::LAST_FLUSH;
use super::socket::SocketIo;
use crate::connection::Connection;
use crate::driver::{BATCH, Datapath};
use crate::ferry::{Carrier, Notice};
use crate::wire::{Header, LongType};
use crate::{Ecn, Incoming, Instant, MILLISECOND, Micros, Network, Outbox, Partition, Route, SECOND, Via};
use std::collections::BTreeSet;

/// Bounds what a round reads from each socket, and from the tunnels.
const BATCHES_MAX: usize = 16;
/// A socket that no connection is on stays open for this long after a send, for the answer.
const LINGER: Micros = 2 * SECOND;
const REVIEW: Micros = SECOND / 2;

#[derive(Default)]
pub(super) struct Carriers {
    pub tunnels: Option<Carrier>,
    /// Each with the time of its last send.
    sockets: Vec<(SocketIo, Instant)>,
    reviewed_at: Instant,
    /// The connections whose closes wait for TCP. An application may exit once it is told of its close.
    closing: BTreeSet<u32>,
    /// No event says that TCP has taken them.
    poll_at: Option<Instant>,
    /// Empty between calls, and kept for their capacity.
    outboxes: [Outbox; 2],
}

impl Carriers {
    pub fn sockets(&self) -> impl Iterator<Item = &SocketIo> {
        self.sockets.iter().map(|(socket, _)| socket)
    }

    pub fn deadline(&self) -> Instant {
        self.tunnels.as_ref().map_or(Instant::NEVER, Carrier::deadline).min(self.poll_at.unwrap_or(Instant::NEVER))
    }

    /// Returns whether more may wait.
    pub fn receive(
        &mut self,
        now: Instant,
        io: &mut dyn Datapath,
        partition: &mut Partition,
        out: &mut Outbox,
    ) -> bool {
        let mut has_more = false;
        for (socket, _) in &mut self.sockets {
            socket.resume(io, partition.metrics());
            has_more |= (0..BATCHES_MAX).all(|_| socket.receive(now, io, partition, out));
        }
        if let Some(tunnels) = &mut self.tunnels {
            has_more |= (0..BATCHES_MAX * BATCH).all(|_| tunnels.poll(now, &mut partition.cx.rng));
            for batch in std::mem::take(&mut tunnels.received).chunks_mut(BATCH) {
                let lent = batch.iter_mut().map(|(route, bytes)| Incoming { bytes, route: *route, ecn: Ecn::NotEct });
                partition.receive(now, &mut Vec::from_iter(lent), out);
            }
        }
        has_more
    }

    /// Takes out of the outbox all that is not for the client's own socket, and sends it.
    pub fn send(&mut self, now: Instant, io: &mut dyn Datapath, partition: &mut Partition, out: &mut Outbox) {
        if !out.routed().any(|(route, _)| route.has_via()) {
            return;
        }
        let [ours, share] = &mut self.outboxes;
        out.move_routes_to(ours, Route::has_via);
        ours.move_routes_to(share, Route::is_tcp);
        if let Some(tunnels) = &mut self.tunnels {
            for (route, transmit) in share.routed() {
                let user = partition.connections.get(route.via().port);
                transmit.datagrams().for_each(|datagram| tunnels.send(now, route, user, datagram));
                let slot = route.via().port;
                if user.is_some_and(|it| it.awaits_departure(partition.cx.now)) && self.closing.insert(slot) {
                    partition.connections.with(&mut partition.cx, slot, |it, _| it.set_departure(now + LAST_FLUSH));
                }
            }
            tunnels.flush();
        }
        share.clear();
        while let Some(via) = { ours.routed().next().map(|(route, _)| route.via()) } {
            ours.move_routes_to(share, |route| route.via() == via);
            match open(&mut self.sockets, now, io, via) {
                Ok(socket) => socket.send(io, share, partition.metrics()),
                Err(error) => refuse(partition, share, &error),
            }
        }
    }

    /// Tells connections of their routes, and closes what is unused. Returns whether any was told.
    pub fn serve(&mut self, now: Instant, io: &mut dyn Datapath, partition: &mut Partition) -> bool {
        let mut has_told = false;
        for (socket, _) in &mut self.sockets {
            has_told |= socket.end_refused_dials(partition);
        }
        if !self.sockets.is_empty() && now - self.reviewed_at >= REVIEW {
            self.reviewed_at = now;
            let networks = partition.endpoint().networks();
            let is_needed = |via: Via| {
                via.port == 0 && networks.contains(&via.network)
                    || partition.connections.iter().any(|connection| connection.route().via() == via)
            };
            let broken = Vec::from_iter(self.sockets().filter(|it| it.breakage().is_some()).map(|it| it.via));
            self.close(io, |socket, sent_at| {
                broken.contains(&socket.via) || now - sent_at >= LINGER && !is_needed(socket.via)
            });
            let Partition { connections, cx, .. } = partition;
            for via in broken {
                let riders = connections.iter().filter(|it| it.route().via() == via);
                for slot in Vec::from_iter(riders.map(|it| it.key.slot)) {
                    connections.with(cx, slot, Connection::renew_route);
                    has_told = true;
                }
            }
        }
        let Some(tunnels) = &mut self.tunnels else { return has_told };
        let Partition { connections, cx, .. } = partition;
        tunnels.serve(now, |route| connections.get(route.via().port).filter(|it| !it.has_ended()));
        self.closing.retain(|&slot| {
            let Some(connection) = connections.get(slot).filter(|it| it.awaits_departure(now)) else { return false };
            let is_flushed = tunnels.is_flushed(connection.route());
            if is_flushed {
                connections.with(cx, slot, |connection, cx| connection.set_departure(cx.now));
                has_told = true;
            }
            !is_flushed
        });
        self.poll_at = (!self.closing.is_empty()).then_some(now + MILLISECOND);
        for (route, notice) in std::mem::take(&mut tunnels.notices) {
            if connections.get(route.via().port).is_some_and(|connection| !connection.has_ended()) {
                has_told = true;
                connections.with(cx, route.via().port, |connection, cx| match notice {
                    Notice::Progress(answer_due) => connection.on_entrant_progress(cx, route, answer_due),
                    Notice::Reopened(unanswered) if connection.route() == route => {
                        connection.on_tunnel_reopened(cx, unanswered);
                    }
                    Notice::Reopened(_) => {}
                    Notice::Unreachable(reason) => connection.on_initial_refused(cx, route, reason),
                });
            }
        }
        has_told
    }

    /// The system's default network has changed, and all that was on it was on the old one.
    pub fn on_network_changed(&mut self, now: Instant, io: &mut dyn Datapath) {
        self.close(io, |socket, _| socket.via.network == Network::default());
        self.tunnels.iter_mut().for_each(|tunnels| tunnels.on_network_changed(now));
    }

    fn close(&mut self, io: &mut dyn Datapath, is_closed: impl Fn(&SocketIo, Instant) -> bool) {
        let closed = self.sockets.extract_if(.., |(socket, sent_at)| is_closed(socket, *sent_at));
        closed.for_each(|(socket, _)| io.close(socket.id));
    }
}

fn open<'a>(
    sockets: &'a mut Vec<(SocketIo, Instant)>,
    now: Instant,
    io: &mut dyn Datapath,
    via: Via,
) -> std::io::Result<&'a mut SocketIo> {
    let at = sockets.iter().position(|(socket, _)| socket.via == via).unwrap_or(sockets.len());
    if at == sockets.len() {
        sockets.push((SocketIo::new(io.open(via.network)?), now));
    }
    let (socket, sent_at) = &mut sockets[at];
    (socket.via, *sent_at) = (via, now);
    Ok(socket)
}

/// Loses what has no socket, and tells the dials among it.
fn refuse(partition: &mut Partition, outbox: &mut Outbox, error: &std::io::Error) {
    tracing::debug!(%error, "cannot open a socket for a route");
    for (route, transmit) in outbox.routed() {
        if let Some(Header::Long { kind: LongType::Initial, source, .. }) = Header::parse(transmit.bytes) {
            partition.on_initial_refused(&source, route, error);
        }
    }
    outbox.clear();
}
