//! What the core asks of its surroundings, where they offer it.

use crate::keys::Keyring;
use crate::wire::Level;
use crate::{ConnectionError, Instant, Route, Side, Stats};

/// Threads for TLS sessions whose certificate hooks may be slow.
pub trait TlsPool: Send + Sync {
    /// Runs the job soon. Returns false if it cannot, and one handshake is refused. The endpoint bounds how many wait.
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> bool;
}

/// A record of where each client is, from which a restarted server can tell them first.
pub trait RestartHints: Send + Sync {
    /// The connection in `slot` is at `route`, and sends to `id`.
    fn record(&self, slot: u32, route: Route, id: &[u8]);
    /// The connection in `slot` has ended.
    fn forget(&self, slot: u32);
    /// These are the secrets in force, at the start and after each change.
    fn hold_secrets(&self, _held: &Keyring) {}
    /// Has the changes so far stored, and does not wait for that. Returns false once for each failure to store.
    fn flush(&self) -> bool {
        true
    }
}

/// Makes a [`Tap`] for each connection.
pub trait TapFactory: Send + Sync {
    /// `original_id` is the client's first destination ID, which names the connection at both ends.
    fn open(&self, side: Side, original_id: &[u8]) -> Option<Box<dyn Tap>>;
    /// For a connection that this process has taken over. `id` is the one that its client sends to now.
    fn resume(&self, id: &[u8]) -> Option<Box<dyn Tap>> {
        self.open(Side::Server, id)
    }
    /// Called once the endpoint's threads have ended, so that what the taps saw can be stored.
    fn flush(&self) {}
}

/// Watches one connection's packets in the clear, for qlog and for checkers.
pub trait Tap: Send {
    /// Called on the connection's thread.
    fn on_event(&mut self, now: Instant, event: TapEvent<'_>);
    /// The packet that was just received will not be acknowledged, since memory is short and its stream data would have to wait.
    fn on_refused(&mut self, _number: u64) {}
}

/// What a [`Tap`] sees.
#[derive(Debug)]
pub enum TapEvent<'a> {
    /// A packet is leaving.
    Sent(TapPacket<'a>),
    /// A new packet has decrypted.
    Received(TapPacket<'a>),
    /// A packet was declared lost.
    Lost {
        /// Its packet number space.
        level: Level,
        /// Its number.
        number: u64,
    },
    /// The state after an acknowledgement.
    Recovery(Stats),
    /// The connection has ended.
    Closed(&'a ConnectionError),
}

/// A packet in the clear.
#[derive(Debug)]
pub struct TapPacket<'a> {
    /// Its packet number space.
    pub level: Level,
    /// Its number.
    pub number: u64,
    /// Its size on the wire.
    pub size: usize,
    /// Its path.
    pub route: Route,
    /// Its payload.
    pub frames: &'a [u8],
}
