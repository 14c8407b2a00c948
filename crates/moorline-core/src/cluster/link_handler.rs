//! One link's connection: the proofs of the keyring, and a unidirectional stream for each channel and direction.
//!
//! Two processes of a plan keep one link. The one with the lower number takes or declines each connection before either
//! end uses it, so two dials at once lose nothing. A new link replaces an old one only once an end has given that up.

use super::detour::DOUBT_EVERY;
use super::link::{LinkState, Outgoing, QUEUED_MAX, Request};
use super::{Cluster, Event, Link, Purpose, lock};
use crate::keys::{Signature, Signed};
use crate::wire::Reader;
use crate::{
    ConnectionError, Direction, Handler, Instant, MILLISECOND, Micros, ReadError, Refused, SECOND, Side, Stats,
    StreamId, Turn, micros,
};
use bytes::{Buf, BufMut};
use moorline_log::Id;
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// For the handshake, and then for the proof.
pub(super) const DIAL_TIMEOUT: Micros = 2 * SECOND;
/// A link's probes back off no further than this, so that it works as soon as a cut has healed.
const PROBE_EVERY: Micros = 250 * MILLISECOND;
/// So many in a row without an answer end a link, since no reset may come for one that its sibling has forgotten. They
/// are counted, not timed, so that a pause of this end's ends nothing. Those of the first two round trips do not count.
const PROBES_MAX: u64 = 8;
const LENGTH_LEN: usize = size_of::<u32>();

/// What each end sends first, and again under each new minting secret. A later release may append to the claim.
///
/// ```text
/// signature of the sender's exporter value and the claim | claim: number, process, count and purposes, ended
/// ```
struct Proof {
    config_id: u8,
    id: Id,
    served: Vec<Purpose>,
    /// From a dialler: the process and the serial of its last link to that number.
    ended: (u64, u64),
}

pub(super) struct LinkHandler {
    cluster: Cluster,
    /// Whom this end dialled, until that dial has succeeded.
    dialled: Option<u16>,
    /// Once the sibling has proved the keyring, with the config ID of its latest proof.
    link: Option<(Link, u8)>,
    /// The proof of a sibling that has yet to take this connection.
    offered: Option<Proof>,
    /// It has reached a process, and another dial would fare no better just now.
    is_declined: bool,
    /// What the link will take over.
    early: Mutex<Outgoing>,
    /// The config ID of our latest proof.
    proved_under: Option<u8>,
    sending: BTreeMap<Purpose, StreamId>,
    receiving: BTreeMap<Purpose, StreamId>,
    /// When the timer for the next probe was set, while it runs.
    waits_since: Option<Instant>,
    unanswered: u64,
    stall: Option<Stall>,
}

/// No channel's oldest byte has been acknowledged. A path that has narrowed still carries ACKs and pings.
struct Stall {
    /// All that was written, less what the connection holds.
    progress: u64,
    packets_lost: u64,
    probes: u64,
}

/// Each direction has its own, so a proof cannot be sent back.
fn binding(connection: &Turn<'_>, prover: Side, claim: &[u8]) -> Vec<u8> {
    let (mut value, exporter) = ([0; 32], connection.exporter().expect("the connection is established"));
    let context: &[u8] = if prover == Side::Client { b"client" } else { b"server" };
    exporter.export(&mut value, b"EXPORTER-moorline-link", context).expect("it is short");
    [&value, claim].concat()
}

impl LinkHandler {
    pub fn new(cluster: Cluster, dialled: Option<u16>) -> Self {
        let (sending, receiving, early) = Default::default();
        Self {
            cluster,
            dialled,
            link: None,
            offered: None,
            is_declined: false,
            early,
            proved_under: None,
            sending,
            receiving,
            waits_since: None,
            unanswered: 0,
            stall: None,
        }
    }

    fn outgoing(&self) -> &Mutex<Outgoing> {
        self.link.as_ref().map_or(&self.early, |(link, _)| &link.0.outgoing)
    }

    /// Proves the minting secret, and ends a link whose sibling has proved only one that is forgotten.
    fn follow_keys(&mut self, connection: &mut Turn<'_>) {
        let keys = self.cluster.keys();
        if self.link.as_ref().is_some_and(|&(_, config_id)| keys.stage(config_id).is_none()) {
            return connection.abort(0, "the secret of the link's proof is no longer in the keyring");
        }
        if self.proved_under.replace(keys.minting_config()) == Some(keys.minting_config()) {
            return;
        }
        let (mut claim, purposes) = (Vec::new(), Vec::from_iter(self.cluster.users().map(|user| user.purpose().0)));
        claim.put_u16(self.cluster.gateway());
        claim.put_u64(self.cluster.id().process);
        claim.put_u8(purposes.len() as u8);
        claim.put_slice(&purposes);
        if let Some(gateway) = self.dialled {
            let (process, serial) = lock(&self.cluster.0.links).last_ended(gateway);
            claim.put_u64(process);
            claim.put_u64(serial);
        }
        let signature = keys.sign(Signed::LinkProof, &binding(connection, connection.side(), &claim));
        _ = lock(self.outgoing()).push(Purpose::PROOFS, &[&signature[..], &claim].concat());
        self.flush(connection);
    }

    fn check_proof(&self, connection: &Turn<'_>, message: &[u8]) -> Option<Proof> {
        let (signature, claim): (&Signature, _) = message.split_first_chunk()?;
        let signed = binding(connection, connection.side().peer(), claim);
        let from =
            &mut Reader::new(self.cluster.keys().verify(Signed::LinkProof, &signed, signature).then_some(claim)?);
        let id = Id { number: from.u16()?, process: from.u64()? };
        let served = from.u8_prefixed()?.iter().copied().map(Purpose).collect();
        let ended = from.u64().zip(from.u64()).unwrap_or_default();
        Some(Proof { config_id: signature[0], id, served, ended })
    }

    fn on_proof(&mut self, connection: &mut Turn<'_>, message: &[u8]) {
        if let Ok(serial) = message.try_into().map(u64::from_be_bytes)
            && let Some(proof) = self.offered.take()
        {
            return self.begin(connection, proof, Some(serial));
        }
        let own = self.cluster.gateway();
        self.is_declined = true;
        let is_expected = |proof: &Proof| match self.dialled {
            Some(dialled) => dialled == proof.id.number && lock(&self.cluster.0.links).lists(proof.id),
            None => proof.id.number != own,
        };
        let Some(proof) = self.check_proof(connection, message).filter(is_expected) else {
            return connection.abort(0, "the peer has not proved that it is the sibling");
        };
        match &mut self.link {
            Some((_, proved_under)) => *proved_under = proof.config_id,
            None if proof.id.number < own => self.offered = Some(proof),
            None => self.begin(connection, proof, None),
        }
    }

    /// The sibling has `given` the link its serial, or else this end decides.
    fn begin(&mut self, connection: &mut Turn<'_>, proof: Proof, given: Option<u64>) {
        let cluster = self.cluster.clone();
        let _in_order = lock(&cluster.0.controlled.announcing);
        let mut links = lock(&cluster.0.links);
        if let Some(last) = links.to(proof.id).cloned() {
            let has_ended = proof.ended.0 == self.cluster.id().process && last.0.serial <= proof.ended.1;
            if !given.map_or(has_ended, |serial| last.0.serial < serial) {
                last.ask(Request::Probe);
                return connection.abort(0, "the two already have a link");
            }
            links.remove(&last);
            last.abort();
        }
        let Proof { config_id, id: peer, served, .. } = proof;
        let (serial, outgoing) = (given.unwrap_or_else(|| links.next_serial()), std::mem::take(&mut self.early));
        if given.is_none() {
            _ = lock(&outgoing).push(Purpose::PROOFS, &serial.to_be_bytes());
        }
        let state = LinkState { connection: connection.handle(), peer, serial, served, outgoing };
        let link = Link(Arc::new(state));
        links.up.entry(peer.number).or_default().push(link.clone());
        drop(links);
        self.dialled.take().into_iter().for_each(|dialled| _ = self.cluster.end_dial(dialled));
        self.link = Some((link.clone(), config_id));
        self.probe_later(connection);
        // The keys may have changed while the link was on no list.
        self.follow_keys(connection);
        self.flush(connection);
        self.receiving.values().for_each(|&stream| connection.offer_again(stream));
        self.cluster.tell(&Event::LinkUp(link));
    }

    /// Returns whether the message was taken.
    fn deliver(&mut self, connection: &mut Turn<'_>, purpose: Purpose, message: &[u8]) -> bool {
        match &self.link {
            _ if purpose == Purpose::PROOFS => self.on_proof(connection, message),
            Some((link, _)) => {
                return self.cluster.user(purpose).is_some_and(|it| it.on_message(&self.cluster, link, message));
            }
            None => return false,
        }
        !connection.is_closing()
    }

    fn flush(&mut self, connection: &mut Turn<'_>) {
        let mut outgoing = lock(self.link.as_ref().map_or(&self.early, |(link, _)| &link.0.outgoing));
        let mut writable = Vec::new();
        outgoing.is_woken = false;
        for (&purpose, queue) in outgoing.queues.iter_mut().filter(|(_, queue)| !queue.bytes.is_empty()) {
            let stream =
                self.sending.get(&purpose).copied().or_else(|| connection.open_stream(Direction::Unidirectional));
            let Some((stream, Ok(taken))) = stream.map(|stream| (stream, connection.send(stream, &queue.bytes))) else {
                return connection.abort(0, "a channel has failed");
            };
            self.sending.insert(purpose, stream);
            queue.bytes.advance(taken);
            if queue.bytes.len() < QUEUED_MAX / 2 && std::mem::take(&mut queue.has_refused) {
                writable.push(purpose);
            }
        }
        drop(outgoing);
        let Some((link, _)) = self.link.clone() else { return };
        if self.waits_since.is_none() {
            self.probe_later(connection);
        }
        for user in writable.into_iter().filter_map(|purpose| self.cluster.user(purpose)) {
            user.on_event(&self.cluster, &Event::Writable(link.clone()));
        }
    }

    /// For how many probes it has stalled with losses. Without any, the sibling may only be slow.
    fn review_stall(&mut self, connection: &mut Turn<'_>, stats: &Stats) -> u64 {
        let written: u64 = self.sending.values().map(|&stream| connection.written(stream)).sum();
        let progress = written.wrapping_sub(stats.held_bytes);
        self.stall = match self.stall.take() {
            _ if stats.bytes_in_flight == 0 => None,
            Some(stall) if stall.progress == progress => Some(Stall { probes: stall.probes + 1, ..stall }),
            _ => Some(Stall { progress, packets_lost: stats.packets_lost, probes: 0 }),
        };
        self.stall.as_ref().filter(|stall| stall.packets_lost < stats.packets_lost).map_or(0, |stall| stall.probes)
    }

    fn probe_later(&mut self, connection: &mut Turn<'_>) {
        self.waits_since = Some(connection.now());
        connection.set_timer(Some(connection.now() + PROBE_EVERY));
    }
}

impl Handler for LinkHandler {
    fn on_established(&mut self, connection: &mut Turn<'_>) {
        connection.set_timer(Some(connection.now() + DIAL_TIMEOUT));
        self.follow_keys(connection);
    }

    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _fin: bool) -> usize {
        let mut rest = data;
        let known = self.receiving.iter().find(|(_, known)| **known == stream).map(|(&purpose, _)| purpose);
        let Some(purpose) = known.or_else(|| rest.split_off_first().copied().map(Purpose)) else { return 0 };
        self.receiving.insert(purpose, stream);
        while let Some((length, body)) = rest.split_first_chunk::<LENGTH_LEN>() {
            let length = u32::from_be_bytes(*length) as usize;
            if length > Link::MESSAGE_LEN_MAX {
                connection.abort(0, "a message is too long");
                break;
            }
            match body.split_at_checked(length) {
                Some((message, later)) if self.deliver(connection, purpose, message) => rest = later,
                Some(_) => break,
                None => {
                    connection.reserve_window(stream, LENGTH_LEN + length);
                    break;
                }
            }
        }
        data.len() - rest.len()
    }

    /// It reserves the window that each message needs.
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_read_failed(&mut self, connection: &mut Turn<'_>, _stream: StreamId, _error: ReadError) {
        connection.abort(0, "a channel has failed");
    }

    fn on_send_ended(&mut self, connection: &mut Turn<'_>, _stream: StreamId, _outcome: Result<(), crate::SendError>) {
        connection.abort(0, "a channel has failed");
    }

    fn on_writable(&mut self, connection: &mut Turn<'_>, _stream: StreamId) {
        self.flush(connection);
    }

    fn on_message(&mut self, connection: &mut Turn<'_>, request: Box<dyn Any + Send>) {
        match *request.downcast().expect("only a link has this connection") {
            Request::Send => self.flush(connection),
            Request::Resume(purpose) => {
                self.receiving.get(&purpose).into_iter().for_each(|&it| connection.offer_again(it))
            }
            Request::FollowKeys => self.follow_keys(connection),
            Request::Probe => {
                connection.ping();
                self.flush(connection);
            }
        }
    }

    fn on_timer(&mut self, connection: &mut Turn<'_>) {
        let is_unheard =
            self.waits_since.take().is_some_and(|since| connection.now() - connection.since_heard() < since);
        let is_held_up = lock(self.outgoing()).queues.values().any(|queue| !queue.bytes.is_empty());
        let stats = connection.stats();
        lock(self.outgoing()).flight = Some((stats.congestion_window, micros(stats.rtt)));
        lock(self.outgoing()).held = stats.held_bytes;
        let is_waiting = is_held_up || stats.bytes_in_flight > 0;
        let is_silent = is_waiting && is_unheard;
        self.unanswered = if is_silent { self.unanswered + 1 } else { 0 };
        let probes = self.review_stall(connection, &stats).max(self.unanswered);
        if let Some((link, _)) = self.link.as_ref().filter(|_| probes % DOUBT_EVERY == 1) {
            lock(&self.cluster.0.links).detours.doubt(link.gateway(), Some(stats.route.remote));
        }
        if self.link.is_none() {
            connection.abort(0, "the peer has not proved the keyring in time");
        } else if probes > PROBES_MAX + 2 * micros(stats.rtt) / PROBE_EVERY {
            connection.abort(0, "the sibling does not answer");
        } else if is_waiting || stats.held_bytes > 0 {
            // What this very turn has written is not in flight yet.
            if is_silent {
                connection.ping();
                connection.probe_silent_peer();
            }
            self.probe_later(connection);
        }
    }

    fn on_closed(&mut self, _connection: &mut Turn<'_>, error: &ConnectionError) {
        let gateway = self.dialled.or(self.link.as_ref().map(|(link, _)| link.gateway()));
        tracing::debug!(gateway, %error, "a link has ended");
        self.dialled.into_iter().filter(|_| self.is_declined).for_each(|gateway| self.cluster.rest_dial(gateway));
        if let Some(gateway) = self.dialled.take_if(|_| error.refused() == Some(Refused::Overloaded)) {
            self.cluster.put_off_dial(gateway);
        }
        self.end();
    }
}

impl LinkHandler {
    fn end(&mut self) {
        if let Some(gateway) = self.dialled.take()
            && !self.cluster.end_dial(gateway)
        {
            self.cluster.tell(&Event::DialFailed(gateway));
        }
        if let Some((link, _)) = self.link.take() {
            *lock(&link.0.outgoing) = Outgoing { is_down: true, ..Outgoing::default() };
            lock(&self.cluster.0.links).remove(&link);
            self.cluster.tell(&Event::LinkDown(link));
        }
    }
}

/// After a user's panic there is no last call.
impl Drop for LinkHandler {
    fn drop(&mut self) {
        if self.link.is_some() {
            self.end();
        }
    }
}
