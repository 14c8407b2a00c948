//! The handshake: its two extra packet number spaces, and the TLS session that drives it (RFC 9001 4).

mod crypto_stream;
mod epilogue;
pub(super) mod parameters;

pub(super) use crypto_stream::CryptoStream;
pub(super) use epilogue::Epilogue;

use super::recovery::Space;
use super::{Connection, Context, Event};
use crate::keys::{self, LevelKeys, OneRttKeys};
use crate::tls::{Output, PeerInfo, Session};
use crate::wire::{ConnectionId, Level, TAG_LEN, VERSION_1};
use crate::{Code, ConnectionError, Ecn, Instant, Metric, Route, Side, TransportConfig, TransportError, micros};
use rand::RngCore;
use std::net::{IpAddr, SocketAddr};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Packets kept because they overtook their keys: a client's whole first window, which it sends with its Finished.
const EARLY_PACKETS_MAX: usize = 16;
const EARLY_BYTES_MAX: usize = 14_720;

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

/// A packet that cannot be opened yet.
pub(crate) struct Parcel {
    pub bytes: Vec<u8>,
    pub route: Route,
    pub ecn: Ecn,
}

/// One call of the TLS session, which may be made on the pool.
pub(crate) struct TlsJob {
    session: Box<Session>,
    level: Level,
    bytes: Vec<u8>,
}

/// What that call gave.
pub(crate) struct TlsStep {
    session: Box<Session>,
    outputs: Vec<Output>,
}

impl TlsJob {
    /// A panic in a certificate hook fails this handshake alone (Rule 5).
    pub fn run(self) -> Result<TlsStep, TransportError> {
        let (Self { mut session, level, bytes }, mut outputs) = (self, Vec::new());
        let result = catch_unwind(AssertUnwindSafe(|| session.advance(level, &bytes, &mut outputs)));
        result.unwrap_or_else(|_| Err(Code::INTERNAL_ERROR.because("a TLS hook panicked")))?;
        Ok(TlsStep { session, outputs })
    }
}

/// Everything that is dropped when the handshake is confirmed.
pub(super) struct Handshake {
    pub levels: [Option<Box<EarlyLevel>>; 2],
    /// `None` while it is at the pool, and once it has finished.
    session: Option<Box<Session>>,
    /// What [`Self::take_keys_ahead`] gives while the session is at the pool.
    keys_ahead: Option<Box<OneRttKeys>>,
    pub deadline: Instant,
    pub last_sent: Instant,
    /// Times that a server has repeated its flight or reported a missing Finished, ahead of the probe timeout.
    pub early_repeats: u8,
    pub local_id: ConnectionId,
    /// The source ID of the peer's first Initial.
    pub peer_id: Option<ConnectionId>,
    pub original_id: ConnectionId,
    pub retry_id: Option<ConnectionId>,
    /// What a client's Initials carry.
    pub token: Vec<u8>,
    pub early: Vec<Parcel>,
    /// Keys have come since the early packets were last tried.
    pub has_new_keys: bool,
    pub peer_has_validated_us: bool,
    has_been_at_pool: bool,
    pub resumes: bool,
    pub peer_id_limit: u64,
    pub preferred_address: Option<SocketAddr>,
    /// A migration that must wait for confirmation (RFC 9000 9).
    pub migration: Option<Option<IpAddr>>,
    /// A key update that must wait for it too (RFC 9001 6.1).
    pub key_update: bool,
    /// Packets that failed to decrypt before there were 1-RTT keys to count them.
    forgeries: u64,
}

impl Handshake {
    pub fn new(
        now: Instant,
        config: &TransportConfig,
        local_id: ConnectionId,
        original_id: ConnectionId,
        keys: LevelKeys,
    ) -> Box<Self> {
        Box::new(Self {
            levels: [EarlyLevel::new(keys), None],
            session: None,
            keys_ahead: None,
            deadline: now + micros(config.handshake_timeout),
            last_sent: now,
            early_repeats: 0,
            local_id,
            peer_id: None,
            original_id,
            retry_id: None,
            token: Vec::new(),
            early: Vec::new(),
            has_new_keys: false,
            peer_has_validated_us: false,
            has_been_at_pool: false,
            resumes: false,
            peer_id_limit: 0,
            preferred_address: None,
            migration: None,
            key_update: false,
            forgeries: 0,
        })
    }

    /// The destination ID of the client's Initials, until it hears from the server.
    pub fn initial_id(&self) -> &ConnectionId {
        self.retry_id.as_ref().unwrap_or(&self.original_id)
    }

    pub fn keep_for_later(&mut self, bytes: &[u8], route: Route, ecn: Ecn) {
        let held: usize = self.early.iter().map(|parcel| parcel.bytes.len()).sum();
        if self.early.len() < EARLY_PACKETS_MAX && held + bytes.len() <= EARLY_BYTES_MAX {
            self.early.push(Parcel { bytes: bytes.to_vec(), route, ecn });
        }
    }

    /// The 1-RTT keys of a server that has sent its Finished, and waits for the client's.
    pub fn take_keys_ahead(&mut self) -> Option<OneRttKeys> {
        self.keys_ahead.take().map(|keys| *keys).or_else(|| self.session.as_mut()?.take_keys_ahead())
    }

    /// A failed handshake keeps only what its CONNECTION_CLOSE needs.
    pub fn shed(&mut self) {
        (self.session, self.early) = (None, Vec::new());
        self.levels.iter_mut().flatten().for_each(|level| level.crypto = CryptoStream::default());
    }
}

impl Connection {
    pub(super) fn start_tls(&mut self, cx: &mut Context, session: Box<Session>) -> Result<(), TransportError> {
        match self.side {
            Side::Client => self.on_tls_step(cx, TlsJob { session, level: Level::Initial, bytes: Vec::new() }.run()?),
            Side::Server => self.on_tls_step(cx, TlsStep { session, outputs: Vec::new() }),
        }
    }

    /// Gives TLS what has arrived, here or on the pool.
    pub(super) fn drive_tls(&mut self, cx: &mut Context) -> Result<(), TransportError> {
        let Some(handshake) = &mut self.handshake else { return Ok(()) };
        let mut levels = [Level::Initial, Level::Handshake].into_iter().zip(&mut handshake.levels);
        let readable = levels.find_map(|(level, early)| {
            Some((level, &mut early.as_mut()?.crypto)).filter(|(_, crypto)| !crypto.incoming.readable().is_empty())
        });
        let Some((level, crypto)) = readable else { return Ok(()) };
        let Some(session) = handshake.session.take() else { return Ok(()) };
        let mut job = TlsJob { session, level, bytes: crypto.take_readable() };
        if !(job.session.may_block(level, &job.bytes) && cx.endpoint.has_tls_pool()) {
            return self.on_tls_step(cx, job.run()?);
        }
        handshake.keys_ahead = job.session.take_keys_ahead().map(Box::new);
        let is_newcomer = self.side == Side::Server && !std::mem::replace(&mut handshake.has_been_at_pool, true);
        cx.endpoint.queue_tls_job(cx.now, self.key, job, is_newcomer);
        Ok(())
    }

    pub fn on_pool_result(&mut self, cx: &mut Context, result: Result<TlsStep, TransportError>) {
        cx.endpoint.shed_tls_jobs(cx.now);
        match result.and_then(|step| self.on_tls_step(cx, step)) {
            Ok(()) => self.continue_handshake(cx),
            Err(error) => self.fail(cx, error),
        }
    }

    pub(super) fn on_tls_step(&mut self, cx: &mut Context, step: TlsStep) -> Result<(), TransportError> {
        if let Some(handshake) = &mut self.handshake {
            handshake.session = Some(step.session);
        }
        for output in step.outputs {
            match (output, &mut self.handshake) {
                (Output::Crypto(level, bytes), _) => {
                    if let Some(crypto) = self.crypto_mut(level) {
                        crypto.queue(&bytes);
                    }
                }
                (Output::HandshakeKeys(keys), Some(handshake)) => {
                    (handshake.levels[1], handshake.has_new_keys) = (EarlyLevel::new(keys), true);
                    self.crypto_mut(Level::Initial).map_or(Ok(()), CryptoStream::finish_reading)?;
                }
                (Output::HandshakeKeys(_), None) => {}
                (Output::OneRttKeys(keys), _) => {
                    self.crypto_mut(Level::Handshake).map_or(Ok(()), CryptoStream::finish_reading)?;
                    self.keys = Some(keys);
                    self.count_early_forgeries(0)?;
                }
                (Output::PeerParameters(bytes), _) => self.take_peer_parameters(cx, &bytes)?,
                (Output::Complete(peer), _) => self.establish(cx, peer),
            }
        }
        self.drive_tls(cx)
    }

    fn establish(&mut self, cx: &mut Context, peer: PeerInfo) {
        let (Some(handshake), Some(epilogue)) = (&mut self.handshake, &mut self.epilogue) else { return };
        cx.metrics.count(Metric::HandshakesCompleted);
        cx.metrics.add(Metric::HandshakesResumed, peer.resumed.into());
        tracing::debug!(remote = %self.path.route.remote, resumed = peer.resumed, "connection established");
        (self.established, self.peer, handshake.has_new_keys) = (true, Some(cx.share(peer)), true);
        self.ids.local.set_peer_limit(self.side, handshake.peer_id_limit);
        epilogue.session = handshake.session.take().filter(|_| handshake.resumes);
        if self.side == Side::Server {
            let (issue, client) = (cx.endpoint.config().issue_address_tokens, self.path.route.remote.ip());
            epilogue.announce(issue.then(|| cx.keys.address_token(&mut cx.rng, cx.unix_s, client)));
            let service = cx.service.clone().expect("only a server accepts connections");
            self.handler = self.guarded(cx, |connection, cx| service.application_for(connection, cx));
        }
        self.notify(cx, Event::Established);
    }

    /// RFC 9001 4.1.2 and 4.9.2.
    pub(super) fn confirm(&mut self, cx: &mut Context) {
        self.drop_level(Level::Initial);
        self.drop_level(Level::Handshake);
        let Some(handshake) = self.handshake.take() else { return };
        if handshake.key_update {
            self.update_keys();
        }
        match self.side {
            Side::Server => {
                cx.handshakes.remove(&(self.path.route.remote, *handshake.initial_id()));
                self.ids.in_use = cx.keys.decode(&handshake.local_id).map_or(self.ids.in_use, Into::into);
                cx.hint(self.key, self.path.route, &handshake.local_id);
            }
            Side::Client => {
                let preferred = handshake.preferred_address.filter(|_| self.config.use_preferred_address);
                match (handshake.migration, preferred) {
                    (Some(local), _) => self.migrate(cx, local),
                    (None, Some(preferred)) => self.try_preferred_address(cx, preferred),
                    (None, None) => {}
                }
                self.notify(cx, Event::Confirmed);
            }
        }
    }

    /// Asks for new 1-RTT keys, and for a packet that will carry them.
    pub fn update_keys(&mut self) {
        if let Some(handshake) = &mut self.handshake {
            handshake.key_update = true;
        } else if let Some(keys) = &mut self.keys {
            keys.request_update();
            self.owes_ping = true;
        }
    }

    /// Its packets leave flight, and the timers start afresh (RFC 9002 6.4).
    pub(super) fn drop_level(&mut self, level: Level) {
        if let Some(dropped) = self.handshake.as_mut().and_then(|handshake| handshake.levels[level as usize].take()) {
            self.recovery.on_space_discarded(&dropped.space);
        }
    }

    /// Failures count across all keys, against the limit of the cipher that is chosen (RFC 9001 6.6).
    pub(super) fn count_early_forgeries(&mut self, more: u64) -> Result<(), TransportError> {
        let Some(handshake) = &mut self.handshake else { return Ok(()) };
        handshake.forgeries += more;
        self.keys.as_mut().map_or(Ok(()), |keys| keys.count_forgeries(std::mem::take(&mut handshake.forgeries)))
    }

    /// Whether this is a client to which nothing has come from the server yet.
    pub(super) fn is_unanswered(&self) -> bool {
        self.side == Side::Client && self.handshake.as_ref().is_some_and(|it| it.peer_id.or(it.retry_id).is_none())
    }

    fn unanswered(&mut self) -> Option<&mut Handshake> {
        if self.is_unanswered() { self.handshake.as_deref_mut() } else { None }
    }

    /// An unanswered client starts afresh from another socket. To the server it is a new connection.
    pub(super) fn dial_again(&mut self, cx: &mut Context) {
        let Some(handshake) = self.unanswered() else { return };
        let mut bytes = handshake.original_id.to_vec();
        cx.rng.fill_bytes(&mut bytes);
        let id = ConnectionId::new(&bytes).expect("it is as long as the old one");
        handshake.original_id = id;
        self.aim_initials_at(cx.now, id);
    }

    fn aim_initials_at(&mut self, now: Instant, id: ConnectionId) {
        if let Some(initial) = self.early_level_mut(Level::Initial) {
            initial.keys = LevelKeys::initial(Side::Client, &id);
        }
        self.ids.peer.set_handshake_id(id);
        self.abandon_in_flight(now, Level::Initial);
    }

    /// RFC 9000 17.2.5.2.
    pub(super) fn on_retry(&mut self, now: Instant, packet: &[u8], source: ConnectionId, token: &[u8]) {
        let Some(handshake) = self.unanswered() else { return };
        let (body, tag) = packet.split_at(packet.len() - TAG_LEN);
        if token.is_empty() || source == handshake.original_id || keys::retry_tag(&handshake.original_id, body) != tag {
            return;
        }
        // An Initial must keep room for its frames.
        if token.len() > super::TOKEN_LEN_MAX {
            return;
        }
        (handshake.retry_id, handshake.token) = (Some(source), token.to_vec());
        self.aim_initials_at(now, source);
    }

    /// RFC 9000 6.2.
    pub(super) fn on_version_negotiation(&mut self, cx: &mut Context, source: &[u8], versions: &[u8]) {
        let offers_ours = versions.chunks(4).any(|version| version == VERSION_1.to_be_bytes());
        if !offers_ours && self.unanswered().is_some_and(|handshake| *handshake.original_id == *source) {
            self.end_silently(cx, ConnectionError::VersionMismatch);
        }
    }
}
