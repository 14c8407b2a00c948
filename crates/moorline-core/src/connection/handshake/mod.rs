//! The handshake's state: its two extra packet number spaces, and the TLS session that drives it (RFC 9001 4).
//!
//! A connection has a [`Handshake`] until it is confirmed, and a [`PostHandshake`] for what follows in 1-RTT packets.
//! `establish` applies what they give to the rest of the connection.

mod crypto_stream;
mod early_packets;
mod ids;
pub(super) mod parameters;
mod post_handshake;
mod tls;

pub(crate) use crate::tls::{TlsJob, TlsStep};
pub(super) use crypto_stream::CryptoStream;
pub(crate) use early_packets::OwnedDatagram;
pub(super) use ids::HandshakeIds;
pub(super) use post_handshake::{ClientState, PostHandshake, ServerFrames};

use super::recovery::Space;
use crate::keys::LevelKeys;
use crate::snapshot::{Saved, load, saved};
use crate::wire::Level;
use crate::{Instant, TransportConfig, micros};
use early_packets::EarlyPackets;
use std::net::{IpAddr, SocketAddr};
use tls::Tls;

/// The Initial or the Handshake level, until its keys are dropped.
pub(super) struct EarlyLevel {
    pub keys: LevelKeys,
    pub space: Space,
    pub crypto: CryptoStream,
}

impl EarlyLevel {
    fn new(keys: LevelKeys) -> Option<Box<Self>> {
        Some(Box::new(Self { keys, space: Space::default(), crypto: CryptoStream::default() }))
    }
}

/// What must wait until the handshake is confirmed.
#[derive(Default)]
pub(super) struct Deferred {
    /// To this local address, if it matters (RFC 9000 9).
    pub migration: Option<Option<IpAddr>>,
    pub preferred_address: Option<SocketAddr>,
    /// RFC 9001 6.1.
    pub key_update: bool,
}

/// Everything that is dropped when the handshake is confirmed.
pub(super) struct Handshake {
    pub levels: [Option<Box<EarlyLevel>>; 2],
    pub tls: Tls,
    pub ids: HandshakeIds,
    pub early_packets: EarlyPackets,
    pub deferred: Deferred,
    pub deadline: Instant,
    pub last_sent: Instant,
    /// Times that a server has repeated its flight or reported a missing Finished, ahead of the probe timeout.
    pub early_repeats: u8,
    pub peer_has_validated_us: bool,
    pub peer_id_limit: u64,
    /// Packets that failed to decrypt before there were 1-RTT keys to count them.
    pub forgeries: u64,
}

impl Handshake {
    pub fn new(now: Instant, config: &TransportConfig, ids: HandshakeIds, initial_keys: LevelKeys) -> Box<Self> {
        Box::new(Self {
            levels: [EarlyLevel::new(initial_keys), None],
            tls: Tls::default(),
            ids,
            early_packets: EarlyPackets::default(),
            deferred: Deferred::default(),
            deadline: now + micros(config.handshake_timeout),
            last_sent: now,
            early_repeats: 0,
            peer_has_validated_us: false,
            peer_id_limit: 0,
            forgeries: 0,
        })
    }

    pub fn install_handshake_keys(&mut self, keys: LevelKeys) {
        debug_assert!(self.levels[Level::Handshake as usize].is_none(), "TLS gives each level's keys once");
        self.levels[Level::Handshake as usize] = EarlyLevel::new(keys);
        self.early_packets.on_new_keys();
    }

    /// Takes the session and the bytes that it should read next, if there are some and it is here.
    pub fn next_tls_job(&mut self) -> Option<TlsJob> {
        let mut levels = [Level::Initial, Level::Handshake].into_iter().zip(&mut self.levels);
        let (level, crypto) = levels.find_map(|(level, early)| {
            Some((level, &mut early.as_mut()?.crypto)).filter(|(_, crypto)| !crypto.incoming.readable().is_empty())
        })?;
        Some(TlsJob::new(self.tls.take_session()?, level, crypto.take_readable()))
    }

    /// A failed handshake keeps only what its CONNECTION_CLOSE needs.
    pub fn shed(&mut self) {
        self.tls.take_session();
        self.early_packets.clear();
        self.levels.iter_mut().flatten().for_each(|level| level.crypto = CryptoStream::default());
    }
}

impl Saved for [Option<Box<EarlyLevel>>; 2] {
    fn save(&self, out: &mut Vec<u8>) {
        self.iter().for_each(|level| level.save(out));
    }

    fn load(from: &mut crate::wire::Reader<'_>) -> Option<Self> {
        Some([load(from)?, load(from)?])
    }
}

saved!(EarlyLevel { keys, space, crypto });
saved!(Deferred { key_update } afresh { migration: None, preferred_address: None });
saved!(Handshake {
    levels,
    tls,
    ids,
    early_packets,
    deferred,
    deadline,
    last_sent,
    early_repeats,
    peer_has_validated_us,
    peer_id_limit,
    forgeries,
});
