//! The connection IDs and the token in a handshake's long headers (RFC 9000 7.2).

use crate::connection::TOKEN_LEN_MAX;
use crate::snapshot::saved;
use crate::wire::{ConnectionId, TAG_LEN, TransportParameters};
use crate::{Code, Side, TransportError, keys};

pub(in crate::connection) struct HandshakeIds {
    pub local: ConnectionId,
    /// The source ID of the peer's first Initial.
    pub peer: Option<ConnectionId>,
    /// The destination of the client's first Initial.
    pub original: ConnectionId,
    /// The source ID of the server's Retry.
    pub retry: Option<ConnectionId>,
    /// What a client's Initials carry.
    pub token: Vec<u8>,
}

impl HandshakeIds {
    /// The destination ID of the client's Initials, until it hears from the server.
    pub fn initial(&self) -> &ConnectionId {
        self.retry.as_ref().unwrap_or(&self.original)
    }

    /// Whether nothing has come from the peer yet, which only a client can find.
    pub fn is_unanswered(&self) -> bool {
        self.peer.or(self.retry).is_none()
    }

    /// Returns whether an unanswered client takes this Retry (RFC 9000 17.2.5.2).
    pub fn on_retry(&mut self, packet: &[u8], source: ConnectionId, token: &[u8]) -> bool {
        debug_assert!(self.is_unanswered());
        let (body, tag) = packet.split_at(packet.len() - TAG_LEN);
        let is_good = (1..=TOKEN_LEN_MAX).contains(&token.len())
            && source != self.original
            && keys::retry_tag(&self.original, body) == tag;
        if is_good {
            (self.retry, self.token) = (Some(source), token.to_vec());
        }
        is_good
    }

    /// The peer must repeat under TLS what the headers said (RFC 9000 7.3).
    pub fn authenticate(&self, side: Side, peer: &TransportParameters) -> Result<(), TransportError> {
        let server_ids = (peer.original_destination_connection_id, peer.retry_source_connection_id);
        if peer.initial_source_connection_id != self.peer
            || (side == Side::Client && server_ids != (Some(self.original), self.retry))
        {
            return Err(Code::TRANSPORT_PARAMETER_ERROR.because("the handshake's connection IDs were not confirmed"));
        }
        Ok(())
    }
}

saved!(HandshakeIds => HandshakeIds<'a> { local, peer, original, retry } afresh { token: Vec::new() });
