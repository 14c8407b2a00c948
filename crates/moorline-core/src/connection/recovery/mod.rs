//! Loss detection and congestion control (RFC 9002), and what is learnt about the path with them.

mod ack_frequency;
mod congestion;
mod ecn;
mod loss;
mod mtu;
mod pacer;
mod pto;
mod received;
mod repeat;
mod rtt;
mod sent;

pub(crate) use loss::AckContext;
pub(crate) use received::{AckPolicy, MAX_ACK_DELAY, MIN_ACK_DELAY, ReceivedPackets};
pub(crate) use sent::{FrameSink, Notice, SentFrame, SentFrames, SentPacket, SentPackets};

use super::streams::Room;
use crate::{Instant, MILLISECOND, Micros, TransportConfig};
use ack_frequency::AckFrequency;
pub(crate) use congestion::INITIAL_WINDOW;
use congestion::{Controller, Cubic};
use ecn::EcnValidator;
pub(crate) use mtu::Mtu;
use pacer::Pacer;
pub(crate) use rtt::Rtt;

/// How far the handshake has come.
#[derive(Clone, Copy)]
pub(crate) struct HandshakeStatus {
    pub is_established: bool,
    pub is_confirmed: bool,
    /// Until then a server may be stuck at its amplification limit.
    pub peer_has_validated_us: bool,
}

/// One packet number space.
#[derive(Debug, Default)]
pub(crate) struct Space {
    pub sent: SentPackets,
    pub received: ReceivedPackets,
}

/// What all of a connection's spaces share.
#[derive(Debug)]
pub(crate) struct Recovery {
    pub rtt: Rtt,
    pub in_flight: u64,
    congestion: Cubic,
    pub pacer: Pacer,
    pub mtu: Mtu,
    pub ack_frequency: AckFrequency,
    pub ecn: Option<Box<EcnValidator>>,
    pub packets_lost: u32,
    /// PTOs since the last acknowledgement.
    pto_count: u8,
    pub peer_ack_delay_exponent: u8,
    /// The window grows only while it is used (RFC 9002 7.8).
    window_is_used: bool,
}

impl Recovery {
    pub fn new(config: &TransportConfig) -> Self {
        Self {
            rtt: Rtt::default(),
            in_flight: 0,
            congestion: Cubic::default(),
            pacer: Pacer::default(),
            mtu: Mtu::new(0),
            ack_frequency: AckFrequency::new(config.max_ack_delay_ms() * MILLISECOND),
            ecn: config.ecn.then(Box::default),
            packets_lost: 0,
            pto_count: 0,
            peer_ack_delay_exponent: 3,
            window_is_used: false,
        }
    }

    pub fn window(&self) -> u64 {
        self.congestion.window()
    }

    /// A packet may start below this, and then ends within the window whatever its size (RFC 9002 7).
    pub fn usable_window(&self) -> u64 {
        self.window().saturating_sub(self.mtu.size.into()) + 1
    }

    pub fn window_is_open(&self) -> bool {
        self.in_flight < self.usable_window()
    }

    /// The PTO of 1-RTT packets, without backoff.
    pub fn probe_timeout(&self) -> Micros {
        self.rtt.probe_timeout() + self.ack_frequency.peer_delay()
    }

    /// Old keys are kept for three of these. A short ACK delay must not make that less than reordering takes (P3).
    pub fn key_timeout(&self) -> Micros {
        self.probe_timeout().max(20 * MILLISECOND)
    }

    /// Whether the next packet should ask for an immediate ACK.
    pub fn is_prompt_due(&self) -> bool {
        self.ack_frequency.is_prompt_due(self.usable_window(), self.mtu.size, self.rtt.smoothed())
    }

    pub fn room(&self) -> Room {
        let window = self.usable_window();
        Room {
            free: window.saturating_sub(self.in_flight),
            beyond: INITIAL_WINDOW.min(window / 2),
            bulk: u64::MAX,
            in_flight: self.in_flight,
        }
    }

    /// `unsent` is what is accepted and still waits.
    pub fn on_sent(&mut self, now: Instant, packet: &SentPacket, unsent: u64) {
        self.in_flight += u64::from(packet.size);
        self.window_is_used = 2 * (self.in_flight + unsent) >= self.usable_window();
        self.pace(now, packet.size);
        self.mtu.on_sent(packet);
        self.ack_frequency.on_sent(packet.size, self.in_flight);
    }

    fn pace(&mut self, now: Instant, size: u16) {
        self.pacer.update(
            now,
            size,
            self.in_flight,
            self.window(),
            self.rtt.for_pacing(),
            self.congestion.in_slow_start(),
        );
    }

    /// Forgets what was learnt about the old path (RFC 9000 9.4).
    pub fn on_new_path(&mut self, rtt: Rtt) {
        (self.rtt, self.congestion, self.pacer) = (rtt, Cubic::default(), Pacer::default());
        self.mtu.restart();
        self.ack_frequency.on_new_path();
        if let Some(ecn) = &mut self.ecn {
            ecn.on_new_path();
        }
    }
}
