//! The transport parameters that we offer, and what we take from the peer's (RFC 9000 7.4).

use crate::connection::ids::PeerIds;
use crate::connection::recovery::{MIN_ACK_DELAY, Mtu};
use crate::connection::{Connection, Context};
use crate::keys::ENVELOPE_OVERHEAD_V6;
use crate::wire::{DATAGRAM_SIZE_MIN, TransportParameters};
use crate::{MILLISECOND, Side, TransportConfig, TransportError, micros};
use std::net::SocketAddr;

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
        ..TransportParameters::default()
    }
}

impl Connection {
    pub(in crate::connection) fn take_peer_parameters(
        &mut self,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Result<(), TransportError> {
        let peer = TransportParameters::decode(self.side.peer(), bytes)?;
        let Some(handshake) = &mut self.handshake else { return Ok(()) };
        handshake.ids.authenticate(self.side, &peer)?;

        let over_ipv6 = self.path.route.remote.is_ipv6();
        handshake.peer_id_limit = peer.active_connection_id_limit;
        handshake.deferred.preferred_address = peer.preferred_address.as_ref().and_then(|preferred| {
            if over_ipv6 { preferred.v6.map(SocketAddr::V6) } else { preferred.v4.map(SocketAddr::V4) }
        });
        let remote = self.path.route.remote;
        if let Some(client) = self.client_state_mut().filter(|_| peer.disable_active_migration) {
            client.no_migration_at = Some(Box::new(remote));
        }
        self.idle.set_peer_timeout(peer.max_idle_timeout_ms);
        self.peer_datagram_frame_max = peer.max_datagram_frame_size.min(DATAGRAM_FRAME_SIZE_MAX) as u16;
        self.streams.set_peer_limits(&peer);
        let our_size_max = self.config.datagram_size_max - if over_ipv6 { IPV6_EXTRA } else { 0 };
        self.recovery.mtu = Mtu::new(peer.max_udp_payload_size.min(our_size_max.into()) as u16);
        self.recovery.ack_frequency.set_peer(&peer);
        self.recovery.peer_ack_delay_exponent = peer.ack_delay_exponent as u8;
        self.change_peer_id(cx, |ids| {
            ids.set_handshake_token(peer.stateless_reset_token);
            peer.preferred_address
                .map_or(Ok(()), |preferred| ids.on_new_id(Side::Client, 1, 0, preferred.id, preferred.token))
        })
    }
}
