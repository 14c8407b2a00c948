//! The part of a handshake that rustls conducts.

use super::finished::{AwaitingFinished, finished};
use super::provider::packet_suite;
use super::secrets::Collector;
use super::session::wrong_level;
use super::{ClientTls, Output, PeerInfo, Protocols, ServerTls};
use crate::keys::{OneRttKeys, Suite};
use crate::wire::Level;
use crate::{Code, Side, TransportError};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::quic::{ClientConnection, Connection, KeyChange, Space, Version};
use rustls::server::danger::ClientCertVerifier;
use rustls::{AlertDescription, ClientConfig, Error, HandshakeKind, PeerMisbehaved, ServerConfig};
use std::sync::Arc;

/// A post-quantum exchange and one certificate.
const TRANSCRIPT_LEN_USUAL: usize = 4096;

pub(super) struct Negotiation {
    tls: Connection,
    protocols: Protocols,
    dialled_name: Option<Arc<str>>,
    secrets: Arc<Collector>,
    /// A server's, if it asks for certificates.
    client_verifier: Option<Arc<dyn ClientCertVerifier>>,
    /// Whether a message of the Initial level may call a slow hook, and one of the Handshake level.
    slow_hooks: [bool; 2],
    /// Every message so far, while the client's Finished can be foreseen from them.
    transcript: Option<Vec<u8>>,
    /// A server's own transport parameters.
    parameters: Vec<u8>,
    message: MessageBounds,
    reading: Level,
    writing: Level,
}

impl Negotiation {
    pub fn client(tls: &ClientTls, server_name: &str, parameters: Vec<u8>) -> Result<Box<Self>, TransportError> {
        let name = ServerName::try_from(server_name)
            .map_err(|_| Code::INTERNAL_ERROR.because(format!("{server_name} is not a DNS name or an IP address")))?;
        let mut config = ClientConfig::clone(&tls.config);
        let secrets = Collector::install(&mut config.key_log);
        let connection = ClientConnection::new(config.into(), Version::V1, name.to_owned(), parameters);
        let session = Self::new(connection.map_err(internal)?.into(), &tls.protocols, secrets);
        Ok(Box::new(Self {
            dialled_name: Some(server_name.into()),
            slow_hooks: [false, tls.has_slow_hooks()],
            ..session
        }))
    }

    pub fn server(tls: &ServerTls, parameters: Vec<u8>) -> Result<Box<Self>, TransportError> {
        let mut config = ServerConfig::clone(&tls.config);
        let secrets = Collector::install(&mut config.key_log);
        let session = Self::new((tls.accept)(config, parameters.clone()).map_err(internal)?, &tls.protocols, secrets);
        let slow_hooks = [tls.has_slow_hooks(), tls.has_slow_verifier];
        let transcript =
            (tls.client_verifier.is_none() && !tls.has_slow_verifier).then(|| Vec::with_capacity(TRANSCRIPT_LEN_USUAL));
        Ok(Box::new(Self {
            client_verifier: tls.client_verifier.clone(),
            slow_hooks,
            transcript,
            parameters,
            ..session
        }))
    }

    fn new(tls: Connection, protocols: &Protocols, secrets: Arc<Collector>) -> Self {
        Self {
            tls,
            protocols: protocols.clone(),
            dialled_name: None,
            secrets,
            client_verifier: None,
            slow_hooks: [false; 2],
            transcript: None,
            parameters: Vec::new(),
            message: MessageBounds::default(),
            reading: Level::Initial,
            writing: Level::Initial,
        }
    }

    pub fn advance(&mut self, level: Level, mut bytes: &[u8], out: &mut Vec<Output>) -> Result<(), TransportError> {
        self.write(out)?;
        // One message at a time, so that none is read at a level that an earlier one ended (RFC 9001 4.1.3).
        while !bytes.is_empty() {
            if level != self.reading {
                return Err(wrong_level());
            }
            let (piece, rest) = bytes.split_at(self.message.take(bytes));
            bytes = rest;
            self.read(piece)?;
            self.record(piece);
            self.write(out)?;
        }
        Ok(())
    }

    fn record(&mut self, bytes: &[u8]) {
        if let Some(transcript) = &mut self.transcript {
            transcript.extend_from_slice(bytes);
        }
    }

    /// Once a server has written its own Finished, gives rustls the client's, if that can be foreseen.
    pub fn finish_ahead(&mut self) -> Result<Option<Box<AwaitingFinished>>, TransportError> {
        let Some(transcript) = self.transcript.take_if(|_| self.writing == Level::OneRtt) else { return Ok(None) };
        let secret = self.secrets.client_handshake_secret().ok_or_else(|| internal("no handshake secrets"))?;
        let (expected, mut outputs) = (finished(self.suite()?, &secret, &transcript), Vec::with_capacity(3));
        self.advance(Level::Handshake, &expected, &mut outputs)?;
        AwaitingFinished::new(expected, outputs).map(Some).ok_or_else(|| internal("TLS did not finish"))
    }

    /// While a server has said nothing: its parameters and the ClientHello so far, from which it can begin again.
    pub fn beginning(&self) -> Option<(&[u8], &[u8])> {
        Some((&self.parameters, self.transcript.as_ref().filter(|_| self.writing == Level::Initial)?))
    }

    pub fn keys_ahead(&self) -> Option<OneRttKeys> {
        self.secrets.one_rtt_keys(self.side(), self.suite().ok()?)
    }

    /// rustls only buffers a message until it is whole.
    pub fn may_block(&self, level: Level, bytes: &[u8]) -> bool {
        let mut message = self.message;
        self.slow_hooks.get(level as usize) == Some(&true) && message.take(bytes) > 0 && message.header_seen == 0
    }

    fn read(&mut self, bytes: &[u8]) -> Result<(), TransportError> {
        let space = match self.reading {
            Level::Initial => Space::Initial,
            Level::Handshake => Space::Handshake,
            Level::OneRtt => Space::ApplicationData,
        };
        self.tls.read_hs_in_space(bytes, space).map_err(|error| {
            let code = |alert: AlertDescription| Code::from_tls_alert(alert.into());
            let code = match (&error, self.tls.alert()) {
                // QUIC has its own codes for these two (RFC 9001 4.6.1 and 8.1).
                (Error::PeerMisbehaved(PeerMisbehaved::InvalidMaxEarlyDataSize), _) => Code::PROTOCOL_VIOLATION,
                (Error::PeerMisbehaved(PeerMisbehaved::SelectedUnofferedApplicationProtocol), _) => {
                    code(AlertDescription::NoApplicationProtocol)
                }
                (_, Some(alert)) => code(alert),
                (Error::InvalidMessage(_), None) => code(AlertDescription::DecodeError),
                (_, None) => code(AlertDescription::HandshakeFailure),
            };
            code.because(error.to_string())
        })
    }

    fn write(&mut self, out: &mut Vec<Output>) -> Result<(), TransportError> {
        let mut complete = None;
        if self.reading == Level::Handshake && !self.tls.is_handshaking() {
            complete = Some(self.complete(out)?);
        }
        loop {
            let mut bytes = Vec::new();
            let change = self.tls.write_hs(&mut bytes);
            if !bytes.is_empty() {
                // After a HelloRetryRequest, which brings no keys, the transcript is not the plain messages.
                self.transcript.take_if(|_| self.writing == Level::Initial && change.is_none());
                self.record(&bytes);
                out.push(Output::Crypto(self.writing, bytes));
            } else if change.is_none() {
                break;
            }
            match change {
                Some(KeyChange::Handshake { .. }) => self.enter_handshake_level(out)?,
                Some(KeyChange::OneRtt { .. }) => self.writing = Level::OneRtt,
                None => {}
            }
        }
        out.extend(complete.map(Output::Complete));
        Ok(())
    }

    fn enter_handshake_level(&mut self, out: &mut Vec<Output>) -> Result<(), TransportError> {
        if self.side() == Side::Server {
            out.push(self.peer_parameters()?);
        }
        let keys = self.secrets.handshake_keys(self.side(), self.suite()?);
        out.push(Output::HandshakeKeys(keys.ok_or_else(|| internal("no handshake secrets"))?));
        (self.reading, self.writing) = (Level::Handshake, Level::Handshake);
        Ok(())
    }

    fn complete(&mut self, out: &mut Vec<Output>) -> Result<PeerInfo, TransportError> {
        let server_name = match &self.tls {
            Connection::Server(server) => server.server_name().map(Arc::from),
            Connection::Client(_) => {
                // Any sooner, a resuming client would be shown the parameters of its last connection.
                out.push(self.peer_parameters()?);
                self.dialled_name.take()
            }
        };
        let resumed = self.tls.handshake_kind() == Some(HandshakeKind::Resumed);
        if resumed {
            self.verify_resumed_client()?;
        }
        let keys = self.secrets.one_rtt_keys(self.side(), self.suite()?);
        out.push(Output::OneRttKeys(keys.ok_or_else(|| internal("no 1-RTT secrets"))?));
        self.secrets.erase();
        self.reading = Level::OneRtt;
        Ok(PeerInfo {
            // rustls has already failed a handshake that agreed on none (RFC 9001 8.1).
            alpn: self.tls.alpn_protocol().and_then(|agreed| self.protocols.find(agreed)),
            server_name,
            certificates: self.tls.peer_certificates().map(Arc::from),
            resumed,
        })
    }

    /// The ticket may be from a server with another verifier, or from before the certificate expired or was revoked.
    fn verify_resumed_client(&self) -> Result<(), TransportError> {
        let Some(verifier) = &self.client_verifier else { return Ok(()) };
        let (alert, cause) = match self.tls.peer_certificates().and_then(<[_]>::split_first) {
            None if verifier.client_auth_mandatory() => {
                (AlertDescription::CertificateRequired, Error::NoCertificatesPresented)
            }
            None => return Ok(()),
            Some((leaf, rest)) => match verifier.verify_client_cert(leaf, rest, UnixTime::now()) {
                Ok(_) => return Ok(()),
                Err(Error::InvalidCertificate(cause)) => (cause.clone().into(), cause.into()),
                Err(cause) => (AlertDescription::HandshakeFailure, cause),
            },
        };
        Err(Code::from_tls_alert(alert.into()).because(cause.to_string()))
    }

    fn peer_parameters(&self) -> Result<Output, TransportError> {
        let missing = Code::from_tls_alert(AlertDescription::MissingExtension.into());
        let parameters = self.tls.quic_transport_parameters().ok_or(missing.because("no transport parameters"))?;
        Ok(Output::PeerParameters(parameters.to_vec()))
    }

    fn side(&self) -> Side {
        if matches!(self.tls, Connection::Client(_)) { Side::Client } else { Side::Server }
    }

    fn suite(&self) -> Result<Suite, TransportError> {
        let agreed = self.tls.negotiated_cipher_suite();
        agreed.and_then(|agreed| packet_suite(agreed.suite())).ok_or_else(|| internal("no cipher suite"))
    }
}

fn internal(cause: impl ToString) -> TransportError {
    Code::INTERNAL_ERROR.because(cause.to_string())
}

/// Finds where handshake messages end. Each is a type byte, a three-byte length and a body.
#[derive(Clone, Copy, Default)]
struct MessageBounds {
    header_seen: u8,
    body_left: usize,
}

impl MessageBounds {
    const HEADER_LEN: u8 = 4;

    /// How many of `bytes` belong to the current message.
    fn take(&mut self, bytes: &[u8]) -> usize {
        let header_len = bytes.len().min((Self::HEADER_LEN - self.header_seen).into());
        for byte in &bytes[..header_len] {
            self.body_left = (self.body_left << 8 | usize::from(*byte)) & 0xff_ffff;
            self.header_seen += 1;
        }
        let body_len = self.body_left.min(bytes.len() - header_len);
        self.body_left -= body_len;
        if self.header_seen == Self::HEADER_LEN && self.body_left == 0 {
            self.header_seen = 0;
        }
        header_len + body_len
    }
}
