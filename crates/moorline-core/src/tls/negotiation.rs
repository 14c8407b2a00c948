//! The part of a handshake that rustls conducts.

use super::finished::{AwaitingFinished, finished};
use super::messages::{Messages, offers_protocol, ticket_len};
use super::peer::PeerChecks;
use super::provider::packet_suite;
use super::secrets::Collector;
use super::session::wrong_level;
use super::tickets::TICKET_LEN_MAX;
use super::vetted_tickets::SessionStore;
use super::{ClientTls, Output, PeerInfo, Protocols, ServerTls};
use crate::keys::{OneRttKeys, Suite};
use crate::wire::{Level, SESSION_ALPN, STREAMS_AHEAD_OF_SESSION, TransportParameters};
use crate::{Code, Side, TransportError};
use rustls::client::Resumption;
use rustls::pki_types::{ServerName, UnixTime};
use rustls::quic::{ClientConnection, Connection, KeyChange, Space, Version};
use rustls::{AlertDescription, ClientConfig, Error, HandshakeKind, HandshakeType, PeerMisbehaved, ServerConfig};
use std::sync::Arc;

/// A post-quantum exchange and one certificate.
const TRANSCRIPT_LEN_USUAL: usize = 4096;

/// All of a client's messages but its ticket, once rustls must keep them for its certificate or its second ClientHello.
/// It holds each up to four times.
const KEPT_LEN_MAX: usize = 32 << 10;

pub(super) struct Negotiation {
    tls: Connection,
    protocols: Protocols,
    dialled_name: Option<Arc<str>>,
    secrets: Arc<Collector>,
    checks: Arc<PeerChecks>,
    /// A client's.
    began: UnixTime,
    store: Option<Arc<SessionStore>>,
    /// For each level, whether its messages may call a slow hook.
    slow_hooks: [bool; 3],
    /// Every message so far, while the client's Finished can be foreseen from them.
    transcript: Option<Vec<u8>>,
    /// A server's own transport parameters.
    parameters: Vec<u8>,
    /// A server that verifies clients can begin again from these, until it has answered: its settings, and the ClientHellos.
    restart: Option<Box<(ServerTls, Vec<Vec<u8>>)>>,
    /// A server's settings until its first ClientHello, if that may ask for HTTP/3.
    for_session: Option<Box<ServerTls>>,
    /// The chain of the ticket has passed the verifier.
    is_vetted: bool,
    messages: Messages,
    bytes_read: usize,
    reading: Level,
    writing: Level,
}

impl Negotiation {
    pub fn client(
        tls: &ClientTls,
        name: &ServerName<'static>,
        dialled_name: &Arc<str>,
        parameters: Vec<u8>,
    ) -> Result<Box<Self>, TransportError> {
        let mut config = ClientConfig::clone(&tls.config);
        let secrets = Collector::install(&mut config.key_log);
        let store = tls.vetted_tickets.as_ref().map(|tickets| tickets.for_session());
        if let Some(store) = &store {
            config.resumption = Resumption::store(store.clone());
        }
        // Before rustls judges a ticket by its clock.
        let began = tls.checks.now();
        let connection = ClientConnection::new(config.into(), Version::V1, name.clone(), parameters);
        let session = Self::new(connection.map_err(internal)?.into(), &tls.protocols, secrets, &tls.checks);
        Ok(Box::new(Self {
            dialled_name: Some(dialled_name.clone()),
            began,
            store,
            slow_hooks: [tls.has_slow_store, tls.has_slow_hooks(), tls.has_slow_store],
            ..session
        }))
    }

    pub fn server(tls: &ServerTls, parameters: Vec<u8>) -> Result<Box<Self>, TransportError> {
        let mut config = ServerConfig::clone(&tls.config);
        let secrets = Collector::install(&mut config.key_log);
        let connection = (tls.accept)(config, parameters.clone()).map_err(internal)?;
        let session = Self::new(connection, &tls.protocols, secrets, &tls.checks);
        let slow_hooks = [tls.has_slow_hooks(), tls.has_slow_verifier, false];
        let asks_nothing = tls.checks.verifier.is_none() && !tls.has_slow_verifier;
        let transcript = asks_nothing.then(|| Vec::with_capacity(TRANSCRIPT_LEN_USUAL));
        let restart = tls.checks.verifier.is_some().then(|| Box::new((tls.clone(), Vec::new())));
        let for_session = tls.protocols.find(SESSION_ALPN).map(|_| Box::new(tls.clone()));
        Ok(Box::new(Self { slow_hooks, transcript, parameters, restart, for_session, ..session }))
    }

    fn new(tls: Connection, protocols: &Protocols, secrets: Arc<Collector>, checks: &Arc<PeerChecks>) -> Self {
        Self {
            tls,
            protocols: protocols.clone(),
            dialled_name: None,
            secrets,
            checks: checks.clone(),
            began: UnixTime::since_unix_epoch(Default::default()),
            store: None,
            slow_hooks: [false; 3],
            transcript: None,
            parameters: Vec::new(),
            restart: None,
            for_session: None,
            is_vetted: false,
            messages: Messages::default(),
            bytes_read: 0,
            reading: Level::Initial,
            writing: Level::Initial,
        }
    }

    pub fn advance(&mut self, level: Level, mut bytes: &[u8], out: &mut Vec<Output>) -> Result<(), TransportError> {
        self.bytes_read += bytes.len();
        self.check_memory()?;
        self.write(out)?;
        // One message at a time, so that none is read at a level that an earlier one ended (RFC 9001 4.1.3).
        while !bytes.is_empty() {
            if level != self.reading {
                return Err(wrong_level());
            }
            let Some(message) = self.messages.take(&mut bytes) else { break };
            self.take_message(&message)?;
            self.write(out)?;
        }
        self.check_memory()
    }

    fn check_memory(&self) -> Result<(), TransportError> {
        if self.side() == Side::Server && self.transcript.is_none() && self.bytes_read > KEPT_LEN_MAX {
            return Err(Code::CRYPTO_BUFFER_EXCEEDED.because("the client's TLS messages take more than 32 KiB"));
        }
        Ok(())
    }

    fn take_message(&mut self, message: &[u8]) -> Result<(), TransportError> {
        match (self.reading, self.side(), message[0].into()) {
            // rustls keeps a ticket only in its transcript. If that does not resume, the client's whole chain is yet to come.
            (Level::Initial, Side::Server, HandshakeType::ClientHello) => {
                self.bytes_read -= ticket_len(message).unwrap_or(0).min(TICKET_LEN_MAX);
                self.limit_streams_for_session(message)?;
            }
            (Level::Handshake, ..) => self.checks.screen(message)?,
            (Level::OneRtt, Side::Client, HandshakeType::NewSessionTicket) => {
                let chain = self.tls.peer_certificates().unwrap_or_default();
                let ticket = self.checks.shorten_ticket(message, chain, self.began);
                return ticket.map_or(Ok(()), |ticket| self.read(&ticket));
            }
            _ => {}
        }
        self.read(message)?;
        self.record(message);
        self.vet_ticket(message)
    }

    /// rustls takes our transport parameters before it has chosen a protocol. So if it is about to choose a session's, the
    /// server begins again with the lower limits.
    fn limit_streams_for_session(&mut self, hello: &[u8]) -> Result<(), TransportError> {
        let Some(tls) = self.for_session.take() else { return Ok(()) };
        if tls
            .config
            .alpn_protocols
            .iter()
            .find(|name| offers_protocol(hello, name))
            .is_none_or(|it| it != SESSION_ALPN)
        {
            return Ok(());
        }
        let mut ours = TransportParameters::decode(Side::Server, &self.parameters)?;
        // Only a server with a layer offers that.
        if ours.reset_stream_at {
            let [bidi, uni] = STREAMS_AHEAD_OF_SESSION.map(u64::from);
            ours.initial_max_streams_bidi = ours.initial_max_streams_bidi.min(bidi);
            ours.initial_max_streams_uni = ours.initial_max_streams_uni.min(uni);
            let fresh = Self::server(&tls, ours.encode())?;
            (self.tls, self.secrets, self.parameters) = (fresh.tls, fresh.secrets, fresh.parameters);
        }
        Ok(())
    }

    /// rustls shows a ticket's chain only once it has resumed. If that chain no longer passes, the client may well have a
    /// better one, so before anything is sent the server begins again and opens no ticket.
    fn vet_ticket(&mut self, hello: &[u8]) -> Result<(), TransportError> {
        let Some(restart) = &mut self.restart else { return Ok(()) };
        restart.1.push(hello.to_vec());
        if self.tls.handshake_kind() != Some(HandshakeKind::Resumed) {
            return Ok(());
        }
        let chain = self.tls.peer_certificates();
        if self.checks.verify_resumed(chain.unwrap_or_default()).is_ok() {
            self.is_vetted = chain.is_some();
            return Ok(());
        }
        let (tls, hellos) = &**restart;
        let mut fresh = Self::server(&tls.opening_no_tickets(), self.parameters.clone())?;
        for hello in hellos {
            // The client has the HelloRetryRequest already, which is the same each time.
            fresh.write(&mut Vec::new())?;
            fresh.read(hello)?;
        }
        (self.tls, self.secrets) = (fresh.tls, fresh.secrets);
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
        // rustls is about to be dropped, with all that it keeps.
        self.bytes_read = 0;
        self.advance(Level::Handshake, &expected, &mut outputs)?;
        AwaitingFinished::new(expected, outputs).map(Some).ok_or_else(|| internal("TLS did not finish"))
    }

    /// While a server has said nothing: its parameters and the ClientHello so far, from which it can begin again.
    pub fn beginning(&self) -> Option<(&[u8], &[u8])> {
        let has_said_nothing = self.transcript.is_some() && self.writing == Level::Initial;
        has_said_nothing.then(|| (&self.parameters[..], self.messages.unfinished()))
    }

    pub fn keys_ahead(&self) -> Option<Box<OneRttKeys>> {
        self.secrets.one_rtt_keys(self.side(), self.suite().ok()?)
    }

    pub fn may_block(&self, level: Level, bytes: &[u8]) -> bool {
        self.slow_hooks[level as usize] && self.messages.is_finished_by(bytes)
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
        (self.reading, self.writing, self.restart) = (Level::Handshake, Level::Handshake, None);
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
        let chain = self.tls.peer_certificates().unwrap_or_default();
        if resumed && !self.is_vetted {
            self.checks.verify_resumed(chain)?;
        }
        if let Some(store) = &self.store {
            store.chain.get_or_init(|| chain.into());
        }
        let keys = self.secrets.one_rtt_keys(self.side(), self.suite()?);
        out.push(Output::OneRttKeys(keys.ok_or_else(|| internal("no 1-RTT secrets"))?));
        self.secrets.erase();
        self.reading = Level::OneRtt;
        Ok(PeerInfo {
            // rustls has already failed a handshake that agreed on none (RFC 9001 8.1).
            alpn: self.tls.alpn_protocol().and_then(|agreed| self.protocols.find(agreed)),
            server_name,
            certificates: self.tls.peer_certificates().map(|chain| self.checks.verified_part(chain)),
            resumed,
            offered_issuers: self.checks.offered_issuers(chain),
        })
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
