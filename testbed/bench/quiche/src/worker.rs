//! One worker's event loop: routing, accepting, connection IDs, stateless resets and timers.

use crate::mail::{Address, Hub, Letter};
use crate::phone::{Activity, Context, Streams};
use crate::timers::Timers;
use crate::udp::{self, Inbound, Outbound};
use aws_lc_rs::hmac;
use harbor_common::net::Shard;
use quiche::ConnectionId;
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

const ID_LEN: usize = 8;
/// How many IDs a phone holds at once, if it allows that many.
const ACTIVE_IDS: usize = 4;
type Id = [u8; ID_LEN];

/// quiche acknowledges whenever it is asked for a packet. Not asking for this long lets the ACK
/// of a room message ride with the next data. It is within the advertised 25 ms.
const ACK_DELAY: Duration = Duration::from_millis(20);
const CHALLENGE_AGAIN: Duration = Duration::from_millis(200);
/// Datagrams that one connection may send before the others get a turn.
const SEND_TURN: usize = 88;

struct Phone {
    quic: quiche::Connection,
    streams: Streams,
    /// The destination ID that the phone chose for its first packets.
    first_id: Box<[u8]>,
    /// The timer slot that holds this connection's live entry.
    armed: u64,
    ack_due: Option<Instant>,
    /// The phone's new address until it is validated, and when it was last challenged.
    moving: Option<(SocketAddr, Instant)>,
    queued: bool,
    must_send: bool,
}

pub struct Worker {
    shard: Shard,
    socket: UdpSocket,
    local: SocketAddr,
    config: quiche::Config,
    reset_key: hmac::Key,
    phones: Slab<Box<Phone>>,
    next_serial: u64,
    by_id: FxHashMap<Id, usize>,
    by_first_id: HashMap<Box<[u8]>, usize>,
    /// Connections to serve at the end of this turn of the loop.
    queue: Vec<usize>,
    timers: Timers,
    outbound: Outbound,
    context: Context,
}

impl Worker {
    pub fn new(hub: &'static Hub, shard: Shard, socket: UdpSocket, config: quiche::Config, secret: &[u8]) -> Self {
        Self {
            shard,
            local: socket.local_addr().expect("the socket is bound"),
            outbound: Outbound::new(&socket),
            socket,
            config,
            reset_key: hmac::Key::new(hmac::HMAC_SHA256, secret),
            phones: Slab::new(),
            next_serial: 0,
            by_id: FxHashMap::default(),
            by_first_id: HashMap::new(),
            queue: Vec::new(),
            timers: Timers::new(),
            context: Context { hub, outgoing: vec![Vec::new(); shard.count], scratch: vec![0; 64 << 10] },
        }
    }

    pub fn run(mut self, pause: Duration) {
        let mailboxes = &self.context.hub.mailboxes;
        let mailbox = &mailboxes[self.shard.index];
        let (mut inbound, mut letters, mut turn) = (Inbound::new(), Vec::new(), Vec::new());
        loop {
            mailbox.collect(&mut letters);
            let count = inbound.read(&self.socket);
            for i in 0..count {
                if let Some((datagram, from)) = inbound.datagram(i) {
                    self.on_datagram(datagram, from);
                }
            }
            letters.drain(..).for_each(|letter| self.on_letter(letter));
            let now = Instant::now();
            while let Some((slot, keys)) = self.timers.take_due(now) {
                keys.into_iter().for_each(|key| self.on_timer(key as usize, slot, now));
            }
            std::mem::swap(&mut turn, &mut self.queue);
            turn.drain(..).for_each(|key| self.serve(key, now));
            for (mailbox, letters) in mailboxes.iter().zip(&mut self.context.outgoing) {
                if !letters.is_empty() {
                    mailbox.post(letters.drain(..));
                }
            }
            self.outbound.flush();
            if count < udp::BATCH && self.queue.is_empty() {
                std::thread::sleep(pause);
                mailbox.wait(&self.socket, self.timers.millis_to_next(Instant::now()));
            }
        }
    }

    fn enqueue(&mut self, key: usize, must_send: bool) {
        let phone = &mut self.phones[key];
        phone.must_send |= must_send;
        if !std::mem::replace(&mut phone.queued, true) {
            self.queue.push(key);
        }
    }

    fn on_datagram(&mut self, datagram: &mut [u8], from: SocketAddr) {
        let Some(key) = self.route(datagram, from) else { return };
        let phone = &mut self.phones[key];
        // An error closes the connection, which `serve` then tells the phone.
        _ = phone.quic.recv(datagram, quiche::RecvInfo { from, to: self.local });
        // At once: quiche closes a connection that is handed a packet with a retired ID.
        while let Some(retired) = phone.quic.retired_scid_next() {
            self.by_id.remove(&*retired);
        }
        let second_datagram = phone.queued;
        self.enqueue(key, second_datagram);
    }

    fn route(&mut self, datagram: &mut [u8], from: SocketAddr) -> Option<usize> {
        let (first, rest) = datagram.split_first()?;
        if first & 0x80 == 0 {
            let id = rest.first_chunk()?;
            let key = self.by_id.get(id).copied();
            if key.is_none() {
                self.send_reset(id, datagram.len(), from);
            }
            return key;
        }
        let full_size = datagram.len() >= quiche::MIN_CLIENT_INITIAL_LEN;
        let header = quiche::Header::from_slice(datagram, ID_LEN).ok()?;
        let known = Id::try_from(&*header.dcid).ok().and_then(|id| self.by_id.get(&id));
        if let Some(&key) = known.or_else(|| self.by_first_id.get(&*header.dcid)) {
            return Some(key);
        }
        if !full_size || header.ty == quiche::Type::VersionNegotiation {
            return None;
        }
        if !quiche::version_is_supported(header.version) {
            let len = quiche::negotiate_version(&header.scid, &header.dcid, self.outbound.space()).ok()?;
            self.outbound.commit(len, from);
            return None;
        }
        if header.ty == quiche::Type::Initial { self.accept(&header.dcid, from) } else { None }
    }

    fn accept(&mut self, first_id: &[u8], from: SocketAddr) -> Option<usize> {
        let id = new_id(self.shard);
        self.config.set_stateless_reset_token(Some(reset_token(&self.reset_key, &id)));
        let quic = quiche::accept(&ConnectionId::from_ref(&id), None, self.local, from, &mut self.config).ok()?;
        let key = self.phones.vacant_key();
        self.next_serial += 1;
        let home = Address { worker: self.shard.index, key, serial: self.next_serial, stream: 0 };
        self.by_id.insert(id, key);
        self.by_first_id.insert(first_id.into(), key);
        Some(self.phones.insert(Box::new(Phone {
            quic,
            streams: Streams::new(home),
            first_id: first_id.into(),
            armed: u64::MAX,
            ack_due: None,
            moving: None,
            queued: false,
            must_send: true,
        })))
    }

    /// The reset is shorter than the packet that caused it, so two endpoints cannot loop.
    fn send_reset(&mut self, id: &Id, cause_len: usize, to: SocketAddr) {
        let len = (cause_len - 1).min(43);
        if len < 21 {
            return;
        }
        let (noise, token) = self.outbound.space()[..len].split_at_mut(len - 16);
        aws_lc_rs::rand::fill(noise).expect("no randomness");
        noise[0] = noise[0] & 0x3f | 0x40;
        token.copy_from_slice(&reset_token(&self.reset_key, id).to_be_bytes());
        self.outbound.commit(len, to);
    }

    fn on_letter(&mut self, (to, data): Letter) {
        if let Some(phone) = self.phones.get_mut(to.key)
            && phone.streams.serial() == to.serial
        {
            phone.streams.deliver(&mut phone.quic, to.stream, &data);
            self.enqueue(to.key, true);
        }
    }

    fn on_timer(&mut self, key: usize, slot: u64, now: Instant) {
        let Some(phone) = self.phones.get_mut(key).filter(|phone| phone.armed == slot) else {
            return;
        };
        phone.armed = u64::MAX;
        if phone.deadline().is_some_and(|deadline| deadline <= now) {
            phone.quic.on_timeout();
            self.enqueue(key, true);
        } else {
            self.arm(key);
        }
    }

    fn serve(&mut self, key: usize, now: Instant) {
        let phone = &mut *self.phones[key];
        phone.queued = false;
        let mut must_send = std::mem::take(&mut phone.must_send);
        must_send |= phone.follow_moves(self.local, now);
        while phone.quic.is_established() && phone.quic.active_scids() < ACTIVE_IDS && phone.quic.scids_left() > 0 {
            let id = new_id(self.shard);
            let token = reset_token(&self.reset_key, &id);
            if phone.quic.new_scid(&ConnectionId::from_ref(&id), token, false).is_err() {
                break;
            }
            self.by_id.insert(id, key);
            must_send = true;
        }
        let activity = phone.streams.serve(&mut phone.quic, &mut self.context);
        if activity == Activity::OnlyRelayed && !must_send && phone.ack_due.is_none() {
            phone.ack_due = Some(now + ACK_DELAY);
        } else if !phone.send(&mut self.outbound) {
            return self.enqueue(key, true);
        }
        if phone.quic.is_closed() { self.remove(key) } else { self.arm(key) }
    }

    fn arm(&mut self, key: usize) {
        let phone = &mut self.phones[key];
        if let Some(slot) = phone.deadline().map(|deadline| self.timers.slot_for(deadline))
            && slot < phone.armed
        {
            phone.armed = slot;
            self.timers.insert(slot, key);
        }
    }

    fn remove(&mut self, key: usize) {
        let phone = self.phones.remove(key);
        self.by_first_id.remove(&phone.first_id);
        for id in phone.quic.source_ids() {
            self.by_id.remove(&**id);
        }
    }
}

impl Phone {
    fn deadline(&self) -> Option<Instant> {
        self.quic.timeout_instant().into_iter().chain(self.ack_due).min()
    }

    /// Repeats the challenge to a new address. quiche does not when ACKs show that it was lost, which
    /// would hold the path to the amplification limit for good. Returns true during a move.
    fn follow_moves(&mut self, local: SocketAddr, now: Instant) -> bool {
        while let Some(event) = self.quic.path_event_next() {
            if let quiche::PathEvent::New(_, peer) = event {
                self.moving = Some((peer, now));
            }
        }
        let Some((peer, challenged)) = self.moving else { return false };
        if self.quic.is_path_validated(local, peer) != Ok(false) {
            self.moving = None;
        } else if now >= challenged + CHALLENGE_AGAIN {
            _ = self.quic.probe_path(local, peer);
            self.moving = Some((peer, now));
        }
        true
    }

    /// Returns false if the turn ended with more to send.
    fn send(&mut self, outbound: &mut Outbound) -> bool {
        self.ack_due = None;
        for _ in 0..SEND_TURN {
            match self.quic.send(outbound.space()) {
                Ok((len, info)) => outbound.commit(len, info.to),
                Err(quiche::Error::Done) => return true,
                Err(_) => {
                    _ = self.quic.close(false, 1, b"");
                    return true;
                }
            }
        }
        false
    }
}

fn new_id(shard: Shard) -> Id {
    let mut id = Id::default();
    aws_lc_rs::rand::fill(&mut id).expect("no randomness");
    shard.steer(&mut id);
    id
}

fn reset_token(key: &hmac::Key, id: &Id) -> u128 {
    u128::from_be_bytes(*hmac::sign(key, id).as_ref().first_chunk().expect("a tag is 32 bytes"))
}
