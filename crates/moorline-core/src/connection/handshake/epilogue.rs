//! What trails a handshake in 1-RTT packets: HANDSHAKE_DONE, session tickets and an address token.

use super::CryptoStream;
use crate::connection::recovery::{FrameSink, Notice, SentFrame};
use crate::tls::Session;
use crate::wire::{Frame, Level, Reader};
use crate::{Code, TransportError};
use std::net::SocketAddr;

const NEW_SESSION_TICKET: u8 = 4;
const CERTIFICATE_REQUEST: u8 = 13;
const EARLY_DATA: u16 = 42;
const UNEXPECTED_MESSAGE: Code = Code::from_tls_alert(10);

/// A server drops this once all of it is acknowledged. A client keeps it, as tickets can come at any time.
pub(in crate::connection) struct Epilogue {
    pub crypto: CryptoStream,
    done: Notice,
    token: Vec<u8>,
    token_notice: Notice,
    /// Only on a client that resumes sessions.
    pub session: Option<Box<Session>>,
    /// The name under which a client files address tokens.
    pub server_name: Box<str>,
    /// The address that a client dialled and the server's preferred one, if it has tried that.
    pub server_addresses: Option<Box<[SocketAddr; 2]>>,
    /// The address that a client dialled, if the server there forbids migration.
    pub no_migration_at: Option<Box<SocketAddr>>,
}

impl Epilogue {
    pub fn new(server_name: &str) -> Box<Self> {
        Box::new(Self {
            crypto: CryptoStream::default(),
            done: Notice::Acked,
            token: Vec::new(),
            token_notice: Notice::Acked,
            session: None,
            server_name: server_name.into(),
            server_addresses: None,
            no_migration_at: None,
        })
    }

    pub fn announce(&mut self, token: Option<Vec<u8>>) {
        self.done = Notice::Unsent;
        if let Some(token) = token {
            (self.token, self.token_notice) = (token, Notice::Unsent);
        }
    }

    pub fn is_acknowledged(&self) -> bool {
        self.done == Notice::Acked && self.token_notice == Notice::Acked && self.crypto.is_acknowledged()
    }

    pub fn client_may_lack_done(&self) -> bool {
        self.done != Notice::Acked
    }

    pub fn has_frames(&self) -> bool {
        self.done == Notice::Unsent || self.token_notice == Notice::Unsent || self.crypto.has_frames()
    }

    pub fn write_frames(&mut self, sink: &mut FrameSink<'_>) {
        if self.done == Notice::Unsent && sink.put(Frame::HandshakeDone, SentFrame::HandshakeDone) {
            self.done = Notice::Sent;
        }
        if self.token_notice == Notice::Unsent && sink.put(Frame::NewToken(&self.token), SentFrame::NewToken) {
            self.token_notice = Notice::Sent;
        }
        self.crypto.write_frames(sink);
    }

    pub fn on_done_settled(&mut self, acked: bool) {
        self.done.settle(acked);
    }

    pub fn on_token_settled(&mut self, acked: bool) {
        self.token_notice.settle(acked);
    }

    /// A client takes CRYPTO data. Only tickets may come: QUIC has its own key update (RFC 9001 6).
    pub fn on_crypto(&mut self, offset: u64, data: &[u8]) -> Result<(), TransportError> {
        self.crypto.on_frame(offset, data)?;
        while let &[kind, high, middle, low, ref body @ ..] = self.crypto.incoming.readable() {
            let len = u32::from_be_bytes([0, high, middle, low]) as usize;
            match kind {
                NEW_SESSION_TICKET => {}
                // RFC 9001 4.4.
                CERTIFICATE_REQUEST => return Err(Code::PROTOCOL_VIOLATION.because("a late certificate request")),
                _ => return Err(Self::unexpected_message()),
            }
            if body.len() < len {
                break;
            }
            // Checked here, since a client that does not resume has no TLS session left (RFC 9001 4.6.1).
            if early_data_max(&body[..len]).is_some_and(|size| size != u32::MAX.to_be_bytes()) {
                return Err(Code::PROTOCOL_VIOLATION.because("a ticket with a wrong max_early_data_size"));
            }
            if let Some(session) = &mut self.session {
                session.advance(Level::OneRtt, &self.crypto.incoming.readable()[..4 + len], &mut Vec::new())?;
            }
            self.crypto.incoming.consume(4 + len);
        }
        Ok(())
    }

    pub fn unexpected_message() -> TransportError {
        UNEXPECTED_MESSAGE.because("a TLS message that may not follow the handshake")
    }
}

/// The content of a ticket's `early_data` extension (RFC 8446 4.6.1).
fn early_data_max(ticket: &[u8]) -> Option<&[u8]> {
    // The lifetime and the age's mask come first.
    let mut reader = Reader::new(ticket.get(8..)?);
    let nonce_len = reader.u8()?;
    reader.bytes(nonce_len.into())?;
    let ticket_len = reader.u16()?;
    reader.bytes(ticket_len.into())?;
    reader.u16()?;
    loop {
        let (kind, len) = (reader.u16()?, reader.u16()?);
        let content = reader.bytes(len.into())?;
        if kind == EARLY_DATA {
            return Some(content);
        }
    }
}
