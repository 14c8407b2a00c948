//! The transport parameters that we offer, and what we take from the peer's (RFC 9000 7.4).

use crate::connection::ids::PeerIds;
use crate::connection::recovery::{MIN_ACK_DELAY, Mtu};
use crate::keys::ENVELOPE_OVERHEAD_V6;
use crate::wire::{DATAGRAM_SIZE_MIN, TransportParameters};
use crate::{MILLISECOND, Side, TransportConfig, micros};

/// How much longer an IPv6 header is than an IPv4 one.
const IPV6_EXTRA: u16 = 20;
const DATAGRAM_FRAME_SIZE_MAX: u64 = 65_535;

/// `forwarded`: the peer's packets may have to fit in an envelope.
pub(in crate::connection) fn ours(side: Side, config: &TransportConfig, forwarded: bool) -> TransportParameters {
    let envelope = if forwarded { ENVELOPE_OVERHEAD_V6 + usize::from(IPV6_EXTRA) } else { 0 };
    TransportParameters {
        max_idle_timeout_ms: micros(config.idle_timeout) / MILLISECOND,
        max_udp_payload_size: (usize::from(config.datagram_size_max) - envelope).max(DATAGRAM_SIZE_MIN) as u64,
        initial_max_data: config.initial_max_data().into(),
        initial_max_stream_data_bidi_local: config.stream_window.into(),
        initial_max_stream_data_bidi_remote: config.stream_window.into(),
        initial_max_stream_data_uni: config.stream_window.into(),
        initial_max_streams_bidi: config.bidirectional_streams.into(),
        initial_max_streams_uni: config.unidirectional_streams.into(),
        max_ack_delay_ms: config.max_ack_delay_ms(),
        min_ack_delay_us: config.ack_frequency.then_some(MIN_ACK_DELAY),
        active_connection_id_limit: PeerIds::limit(side),
        max_datagram_frame_size: if config.accept_datagrams { DATAGRAM_FRAME_SIZE_MAX } else { 0 },
        heeds_warnings: (!config.imitates_other_stack()).into(),
        knows_drains: (!config.imitates_other_stack()).into(),
        ..TransportParameters::default()
    }
}

/// The largest datagram that both ends allow.
pub(in crate::connection) fn mtu(config: &TransportConfig, peer: &TransportParameters, over_ipv6: bool) -> Mtu {
    let our_size_max = config.datagram_size_max - if over_ipv6 { IPV6_EXTRA } else { 0 };
    Mtu::new(peer.max_udp_payload_size.min(our_size_max.into()) as u16)
}

pub(in crate::connection) fn datagram_frame_max(peer: &TransportParameters) -> u16 {
    peer.max_datagram_frame_size.min(DATAGRAM_FRAME_SIZE_MAX) as u16
}
