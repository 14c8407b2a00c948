//! A peer made of the wire, keys and TLS modules alone. It completes a handshake, and then sends
//! whatever a test likes. It never retransmits, and checks nothing that it receives.

#![allow(missing_docs)]

use super::{Credentials, Datagram, Packet, SECOND};
use moorline_core::keys::{LevelKeys, OneRttKeys};
use moorline_core::tls::{ClientTls, Output, ServerTls, Session};
use moorline_core::wire::*;
use moorline_core::{Code, Instant, Side, StreamId};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

const NUMBER_LEN: usize = 4;
const ACK_RANGES_MAX: usize = 64;
const CRYPTO_PER_PACKET: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawId(pub usize);

/// How a raw peer presents itself.
pub struct RawSetup {
    /// Generous unless changed. The connection IDs are filled in where they are `None`.
    pub parameters: TransportParameters,
    /// The length of its own IDs.
    pub id_len: usize,
    /// The length of the ID that a client chooses for the server.
    pub original_id_len: usize,
    /// What a client's first Initial carries.
    pub token: Vec<u8>,
    /// What its Initials are padded to.
    pub initial_size: usize,
    /// The start of [`RawPeer::deaf`].
    pub deaf: bool,
}

impl Default for RawSetup {
    fn default() -> Self {
        let parameters = TransportParameters {
            initial_max_data: 1 << 40,
            initial_max_stream_data_bidi_local: 1 << 40,
            initial_max_stream_data_bidi_remote: 1 << 40,
            initial_max_stream_data_uni: 1 << 40,
            initial_max_streams_bidi: 1 << 30,
            initial_max_streams_uni: 1 << 30,
            active_connection_id_limit: 8,
            ..TransportParameters::default()
        };
        Self {
            parameters,
            id_len: 8,
            original_id_len: 12,
            token: Vec::new(),
            initial_size: DATAGRAM_SIZE_MIN,
            deaf: false,
        }
    }
}

#[derive(Default)]
struct Space {
    keys: Option<LevelKeys>,
    next_number: u64,
    /// Ascending.
    received: Vec<Range<u64>>,
    crypto_sent: u64,
    crypto_read: u64,
    crypto_unread: BTreeMap<u64, Vec<u8>>,
}

pub struct RawPeer {
    /// Where it sends from. It goes on listening at `former_addresses`.
    pub address: SocketAddr,
    pub former_addresses: Vec<SocketAddr>,
    pub remote: SocketAddr,
    /// The ID that its packets are addressed to.
    pub destination: ConnectionId,
    /// The other end's IDs by sequence number, with their tokens.
    pub peer_ids: BTreeMap<u64, (ConnectionId, Option<ResetToken>)>,
    pub peer_parameters: TransportParameters,
    /// Whether it acknowledges each 1-RTT packet at once.
    pub acks: bool,
    pub answers_challenges: bool,
    /// While this is set, datagrams are noted in `received` unopened.
    pub deaf: bool,
    /// Every datagram that arrived, with the packets that it could open. A test may clear it.
    pub received: Vec<Datagram>,
    /// What leaves when the world next runs.
    pub outbox: Vec<Datagram>,
    /// What a client's Initials carry.
    pub token: Vec<u8>,
    pub keys: Option<Box<OneRttKeys>>,
    side: Side,
    setup: RawSetup,
    server_tls: Option<ServerTls>,
    session: Option<Session>,
    hello: Vec<u8>,
    spaces: [Space; 3],
}

impl RawPeer {
    fn new(side: Side, address: SocketAddr, remote: SocketAddr, setup: RawSetup) -> Self {
        Self {
            address,
            former_addresses: Vec::new(),
            remote,
            destination: ConnectionId::default(),
            peer_ids: BTreeMap::new(),
            peer_parameters: TransportParameters::default(),
            acks: true,
            answers_challenges: true,
            deaf: setup.deaf,
            received: Vec::new(),
            outbox: Vec::new(),
            token: setup.token.clone(),
            keys: None,
            side,
            setup,
            server_tls: None,
            session: None,
            hello: Vec::new(),
            spaces: Default::default(),
        }
    }

    /// Its first Initial leaves when the world next runs.
    pub fn client(address: SocketAddr, server: SocketAddr, setup: RawSetup, tls: &ClientTls) -> Self {
        let mut peer = Self::new(Side::Client, address, server, setup);
        let original_id = format!("{:0>1$}", address.ip().to_string(), peer.setup.original_id_len);
        peer.aim_initials_at(ConnectionId::new(original_id.as_bytes()).unwrap());
        peer.session = Some(Session::client(tls, Credentials::NAME, peer.parameters()).unwrap());
        peer.advance_tls(Level::Initial, &[]);
        peer
    }

    /// It serves the first client that dials its address.
    pub fn server(address: SocketAddr, setup: RawSetup, tls: ServerTls) -> Self {
        Self { server_tls: Some(tls), ..Self::new(Side::Server, address, address, setup) }
    }

    /// Its own ID with this sequence number.
    pub fn id(&self, sequence: u64) -> ConnectionId {
        let bytes: Vec<_> = (sequence + 0xa0).to_le_bytes().into_iter().cycle().take(self.setup.id_len).collect();
        ConnectionId::new(&bytes).unwrap()
    }

    /// The reset token of [`Self::id`].
    pub fn reset_token(&self, sequence: u64) -> ResetToken {
        ResetToken((u128::from(sequence + 1) * 0x0123_4567_89ab_cdef_1357).to_le_bytes())
    }

    pub fn new_id(&self, sequence: u64, retire_prior_to: u64) -> Frame<'static> {
        Frame::NewConnectionId { sequence, retire_prior_to, id: self.id(sequence), token: self.reset_token(sequence) }
    }

    /// Sends the frames in one 1-RTT packet.
    pub fn send(&mut self, frames: &[Frame<'_>]) {
        self.send_payload(Level::OneRtt, &Self::encode(frames));
    }

    /// Sends any bytes as a packet's frames.
    pub fn send_payload(&mut self, level: Level, payload: &[u8]) {
        let datagram = self.seal(level, payload);
        self.outbox.push(datagram);
    }

    /// Acknowledges these 1-RTT packets, received or not. The ranges descend.
    pub fn send_ack(&mut self, ranges: impl IntoIterator<Item = Range<u64>>) {
        self.send_payload(Level::OneRtt, &Self::encode_ack(&Vec::from_iter(ranges)));
    }

    /// Acknowledges all that has arrived at this level.
    pub fn acknowledge(&mut self, level: Level) {
        let ranges: Vec<_> = self.spaces[level as usize].received.iter().rev().take(ACK_RANGES_MAX).cloned().collect();
        self.send_payload(level, &Self::encode_ack(&ranges));
    }

    pub fn encode(frames: &[Frame<'_>]) -> Vec<u8> {
        written(9000, |writer| assert!(frames.iter().all(|frame| frame.write(writer))))
    }

    fn encode_ack(ranges: &[Range<u64>]) -> Vec<u8> {
        written(1100, |writer| assert!(write_ack(writer, ranges.iter().cloned(), 0, None)))
    }

    /// The number of its next 1-RTT packet, which a test may change.
    pub fn next_number(&mut self) -> &mut u64 {
        &mut self.spaces[Level::OneRtt as usize].next_number
    }

    /// Makes a datagram of one packet, without sending it.
    pub fn seal(&mut self, level: Level, payload: &[u8]) -> Datagram {
        let (source, space) = (self.id(0), &mut self.spaces[level as usize]);
        let (number, to, mut offset) = (space.next_number, &self.destination, 0);
        space.next_number += 1;
        let mut bytes = written(400 + self.token.len() + payload.len(), |writer| {
            let (kind, token) = match level {
                Level::Initial => (LongType::Initial, &self.token[..]),
                _ => (LongType::Handshake, &[][..]),
            };
            offset = match level {
                Level::OneRtt => write_short_header(writer, to, number, NUMBER_LEN),
                _ => write_long_header(writer, kind, to, &source, token, number, NUMBER_LEN),
            };
            writer.bytes(payload);
        });
        let size = (bytes.len() + TAG_LEN).max(if level == Level::Initial { self.setup.initial_size } else { 0 });
        // Padding goes first, so that the payload may end in mid-frame.
        bytes.splice(offset + NUMBER_LEN..offset + NUMBER_LEN, vec![0; size - TAG_LEN - bytes.len()]);
        bytes.resize(size, 0);
        if level == Level::OneRtt {
            self.keys.as_mut().expect("it has 1-RTT keys").seal(number, &mut bytes, offset);
        } else {
            set_long_length(&mut bytes, offset);
            space.keys.as_ref().expect("it has that level's keys").seal(number, &mut bytes, offset);
        }
        let packets = vec![Packet { level, number, size, payload: payload.to_vec() }];
        Datagram { packets, ..Datagram::new(self.address, self.remote, bytes) }
    }

    /// Sends from a new address, and goes on listening at the old.
    pub fn move_to(&mut self, address: SocketAddr) {
        self.former_addresses.push(std::mem::replace(&mut self.address, address));
    }

    /// Every frame that has arrived, in order.
    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        self.received.iter().flat_map(Datagram::frames)
    }

    pub fn has_received(&self, wanted: impl Fn(Frame<'_>) -> bool) -> bool {
        self.frames().any(wanted)
    }

    /// The code of the transport's CONNECTION_CLOSE, if one has come.
    pub fn close_code(&self) -> Option<Code> {
        self.frames()
            .find_map(|frame| if let Frame::TransportClose { code, .. } = frame { Some(Code(code)) } else { None })
    }

    /// Which of its first IDs the datagrams to `address` were sent to.
    pub fn ids_used_at(&self, address: SocketAddr) -> BTreeSet<u64> {
        let arrived = || self.received.iter().filter(|datagram| datagram.to == address);
        (0..20).filter(|&sequence| arrived().any(|datagram| datagram.is_for(&self.id(sequence)))).collect()
    }

    /// The highest offset that has arrived on a stream.
    pub fn stream_len(&self, wanted: StreamId) -> u64 {
        let end = |frame| match frame {
            Frame::Stream { stream, offset, data, .. } if stream == wanted => offset + data.len() as u64,
            _ => 0,
        };
        self.frames().map(end).max().unwrap_or(0)
    }

    pub(super) fn listens_at(&self, address: SocketAddr) -> bool {
        self.address == address || self.former_addresses.contains(&address)
    }

    pub(super) fn receive(&mut self, now: Instant, mut datagram: Datagram) {
        let mut bytes = datagram.bytes.clone();
        let mut rest = if self.deaf { &mut [][..] } else { &mut bytes[..] };
        datagram.packets.clear();
        while let Some((level, offset, len)) = self.next_packet(rest, datagram.from) {
            let packet;
            (packet, rest) = rest.split_at_mut(len);
            datagram.packets.extend(self.open(now, level, packet, offset));
        }
        datagram.packets.iter().for_each(|packet| self.answer(packet, datagram.to));
        self.received.push(datagram);
    }

    /// The first packet's level, the offset of its number, and its length.
    fn next_packet(&mut self, bytes: &[u8], from: SocketAddr) -> Option<(Level, usize, usize)> {
        if bytes.first()? & 0x80 == 0 {
            return Some((Level::OneRtt, 1 + self.setup.id_len, bytes.len()));
        }
        match Header::parse(bytes)? {
            Header::Long { kind, destination, source, number_offset, length, .. } => {
                if let Some(tls) = self.server_tls.take() {
                    self.accept(&tls, from, destination);
                }
                if self.peer_ids.is_empty() {
                    self.destination = source;
                    self.peer_ids.insert(0, (source, None));
                }
                Some((if kind == LongType::Initial { Level::Initial } else { Level::Handshake }, number_offset, length))
            }
            Header::Retry { source, token, .. } => {
                self.aim_initials_at(source);
                (self.token, self.spaces[0].crypto_sent) = (token.to_vec(), 0);
                self.send_crypto(Level::Initial, &self.hello.clone());
                None
            }
            _ => None,
        }
    }

    fn aim_initials_at(&mut self, id: ConnectionId) {
        (self.destination, self.spaces[0].keys) = (id, Some(LevelKeys::initial(self.side, &id)));
    }

    fn parameters(&mut self) -> Vec<u8> {
        let id = self.id(0);
        self.setup.parameters.initial_source_connection_id.get_or_insert(id);
        self.setup.parameters.encode()
    }

    fn accept(&mut self, tls: &ServerTls, client: SocketAddr, original_id: ConnectionId) {
        self.aim_initials_at(original_id);
        self.remote = client;
        self.setup.parameters.original_destination_connection_id.get_or_insert(original_id);
        self.setup.parameters.stateless_reset_token = Some(self.reset_token(0));
        self.session = Some(Session::server(tls, self.parameters()).unwrap());
    }

    fn open(&mut self, now: Instant, level: Level, packet: &mut [u8], offset: usize) -> Option<Packet> {
        let Space { keys, received, .. } = &mut self.spaces[level as usize];
        let expected = received.last().map_or(0, |last| last.end);
        let opened = match level {
            Level::OneRtt => self.keys.as_mut()?.open(packet, offset, expected, now, SECOND).unwrap()?,
            _ => keys.as_ref()?.open(packet, offset, expected)?,
        };
        let (number, at) = (opened.number, received.partition_point(|range| range.end < opened.number));
        if !received.get(at).is_some_and(|range| range.contains(&number)) {
            received.insert(received.partition_point(|range| range.start < number), number..number + 1);
            received.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        }
        let packet = Packet { level, number, size: packet.len(), payload: packet[opened.payload].to_vec() };
        // The next packet of the datagram may need the keys that this one brings.
        packet.frames().for_each(|frame| self.learn(level, frame));
        Some(packet)
    }

    fn learn(&mut self, level: Level, frame: Frame<'_>) {
        match frame {
            Frame::NewConnectionId { sequence, id, token, .. } => _ = self.peer_ids.insert(sequence, (id, Some(token))),
            Frame::Crypto { offset, data } if level != Level::OneRtt => {
                self.spaces[level as usize].crypto_unread.insert(offset, data.to_vec());
                while let Space { crypto_unread, crypto_read, .. } = &mut self.spaces[level as usize]
                    && let Some(first) = crypto_unread.first_entry().filter(|first| first.key() <= crypto_read)
                {
                    let (offset, data) = first.remove_entry();
                    let fresh = data.get((*crypto_read - offset) as usize..).unwrap_or_default();
                    *crypto_read += fresh.len() as u64;
                    self.advance_tls(level, fresh);
                }
            }
            _ => {}
        }
    }

    fn answer(&mut self, packet: &Packet, reached: SocketAddr) {
        for frame in packet.frames() {
            if let (Frame::PathChallenge(token), true) = (frame, self.answers_challenges) {
                let response = self.seal(Level::OneRtt, &Self::encode(&[Frame::PathResponse(token)]));
                self.outbox.push(Datagram { from: reached, ..response });
            }
        }
        if packet.frames().any(|frame| frame.is_ack_eliciting()) && (self.acks || packet.level != Level::OneRtt) {
            self.acknowledge(packet.level);
        }
    }

    fn advance_tls(&mut self, level: Level, bytes: &[u8]) {
        let mut outputs = Vec::new();
        if !bytes.is_empty() || (self.side == Side::Client && self.hello.is_empty()) {
            self.session.as_mut().unwrap().advance(level, bytes, &mut outputs).unwrap();
        }
        for output in outputs {
            match output {
                Output::Crypto(level, bytes) => {
                    self.hello.extend(bytes.iter().filter(|_| level == Level::Initial));
                    self.send_crypto(level, &bytes);
                }
                Output::HandshakeKeys(keys) => self.spaces[1].keys = Some(keys),
                Output::OneRttKeys(keys) => self.keys = Some(keys),
                Output::PeerParameters(bytes) => {
                    self.peer_parameters = TransportParameters::decode(self.side.peer(), &bytes).unwrap();
                    self.peer_ids.insert(0, (self.destination, self.peer_parameters.stateless_reset_token));
                }
                Output::Complete(_) if self.side == Side::Server => self.send(&[Frame::HandshakeDone]),
                Output::Complete(_) => {}
            }
        }
    }

    /// Sends the next bytes of a level's TLS stream.
    pub fn send_crypto(&mut self, level: Level, bytes: &[u8]) {
        for data in bytes.chunks(CRYPTO_PER_PACKET) {
            let offset = self.spaces[level as usize].crypto_sent;
            self.spaces[level as usize].crypto_sent += data.len() as u64;
            self.send_payload(level, &Self::encode(&[Frame::Crypto { offset, data }]));
        }
    }
}

fn written(capacity: usize, write: impl FnOnce(&mut Writer<'_>)) -> Vec<u8> {
    let mut bytes = vec![0; capacity];
    let mut writer = Writer::new(&mut bytes);
    write(&mut writer);
    let len = writer.position();
    bytes.truncate(len);
    bytes
}
