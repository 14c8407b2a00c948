//! What a connection reports about itself and its streams.

use crate::Route;
use std::net::SocketAddr;
use std::time::Duration;

/// Why a stream's bytes are not leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum BlockReason {
    /// The peer has not read enough of this stream.
    StreamCredit,
    /// The peer has not read enough of the whole connection.
    ConnectionCredit,
    /// The congestion window is full.
    Congestion,
    /// The window is being spread over the round trip.
    Pacing,
    /// Packets were lost, or acknowledgements are overdue.
    LossRecovery,
    /// The peer's new address has not been proved yet.
    PathValidation,
}

/// A stream that has bytes waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocked {
    /// What it waits for.
    pub reason: BlockReason,
    /// How long none of its new bytes have left.
    pub duration: Duration,
}

/// A connection's figures at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Stats {
    /// The smoothed round-trip time.
    pub rtt: Duration,
    /// The least round-trip time on this path.
    pub rtt_min: Duration,
    /// By how much round trips have lately differed from `rtt`, on average. It starts at half of the first.
    pub jitter: Duration,
    /// How many of this end's last few hundred packets were declared lost. Bare ACKs are not counted, since nothing
    /// reports their loss. Both shares start afresh in a new process, and stand still while nothing arrives.
    pub outgoing_loss_percent: u8,
    /// How many of the peer's last few hundred packets never came, or were dropped here for overload. A peer that sends in
    /// bulk may skip numbers on purpose (RFC 9000 21.4), which reads as a percent or two.
    pub incoming_loss_percent: u8,
    /// How long ago the peer's last packet arrived.
    pub since_heard: Duration,
    /// The path in use.
    pub route: Route,
    /// Bytes that may be in flight.
    pub congestion_window: u64,
    /// Bytes sent and not yet acknowledged or lost.
    pub bytes_in_flight: u64,
    /// The largest UDP payload that the path is known to carry.
    pub datagram_size: u64,
    /// 1-RTT packet numbers used.
    pub packets_sent: u64,
    /// Packets declared lost.
    pub packets_lost: u64,
    /// Whether ECN is on, and this path and the peer have been seen to carry our marks.
    pub ecn_validated: bool,
    /// Packets that the network marked as congested on their way to the peer.
    pub packets_marked_congested: u64,
    /// Key updates, from either end.
    pub key_updates: u64,
    /// Streams not yet over in both directions.
    pub open_streams: u64,
    /// Stream bytes held, for sending and for reading.
    pub held_bytes: u64,
}

/// It leads nowhere.
impl Default for Route {
    fn default() -> Self {
        SocketAddr::from(([0; 4], 0)).into()
    }
}
