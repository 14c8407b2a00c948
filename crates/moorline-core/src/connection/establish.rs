//! Drives the handshake, and applies what TLS gives: keys, the peer's parameters, establishment and confirmation.

use super::handshake::{ClientState, CryptoStream, Handshake, PostHandshake, ServerFrames, TlsJob, TlsStep};
use super::{Connection, Context, Event};
use crate::keys::LevelKeys;
use crate::tls::{Output, PeerInfo, Session};
use crate::wire::{ConnectionId, Level, VERSION_1};
use crate::{ConnectionError, Instant, Metric, Side, Timing, TransportError, micros};

impl Connection {
    /// A client's session gives its ClientHello, and a server's nothing.
    pub(super) fn start_tls(&mut self, cx: &mut Context, session: Session) -> Result<(), TransportError> {
        self.on_tls_step(cx, TlsJob::new(session, Level::Initial, Vec::new()).run()?)
    }

    /// Gives TLS what has arrived, here or on the pool.
    pub(super) fn drive_tls(&mut self, cx: &mut Context) -> Result<(), TransportError> {
        let Some(handshake) = &mut self.handshake else { return Ok(()) };
        let Some(mut job) = handshake.next_tls_job() else { return Ok(()) };
        if !(job.may_block() && cx.host.has_tls_pool()) {
            return self.on_tls_step(cx, job.run()?);
        }
        let is_first = handshake.tls.leave_for_pool(&mut job) && self.side == Side::Server;
        cx.host.queue_tls_job(cx.now, self.key, job, is_first);
        Ok(())
    }

    pub fn on_pool_result(&mut self, cx: &mut Context, result: Result<TlsStep, TransportError>) {
        cx.host.shed_tls_jobs(cx.now);
        match result.and_then(|step| self.on_tls_step(cx, step)) {
            Ok(()) => self.continue_handshake(cx),
            Err(error) => self.fail(cx, error),
        }
    }

    pub(super) fn on_tls_step(&mut self, cx: &mut Context, step: TlsStep) -> Result<(), TransportError> {
        let Some(handshake) = &mut self.handshake else { return Ok(()) };
        for output in handshake.tls.on_step(step) {
            match (output, &mut self.handshake) {
                (Output::Crypto(level, bytes), _) => {
                    if let Some(crypto) = self.crypto_mut(level) {
                        crypto.queue(&bytes);
                    }
                }
                (Output::HandshakeKeys(keys), Some(handshake)) => {
                    handshake.install_handshake_keys(keys);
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
        let (Some(handshake), Some(post_handshake)) = (&mut self.handshake, &mut self.post_handshake) else { return };
        cx.metrics.count(Metric::HandshakesCompleted);
        let time_left = handshake.deadline - cx.now;
        cx.metrics
            .histogram(Timing::Handshake)
            .observe(micros(self.config.handshake_timeout).saturating_sub(time_left));
        cx.metrics.add(Metric::HandshakesResumed, peer.resumed.into());
        tracing::debug!(remote = %self.path.route.remote, resumed = peer.resumed, "connection established");
        (self.established, self.peer) = (true, Some(cx.share(peer)));
        handshake.early_packets.on_new_keys();
        self.ids.local.set_peer_limit(self.side, handshake.peer_id_limit);
        let session = handshake.tls.take_session();
        match &mut **post_handshake {
            PostHandshake::Client(client) => client.on_established(session),
            PostHandshake::Server(frames) => {
                let (issue, client) = (cx.config.issue_address_tokens, self.path.route.remote.ip());
                frames.announce(issue.then(|| cx.keys.address_token(&mut cx.rng, cx.unix_s, client)));
                let host = cx.host.clone();
                self.handler = self.guarded(cx, |connection, cx| host.accept(connection, cx));
            }
        }
        self.notify(cx, Event::Established);
    }

    /// RFC 9001 4.1.2 and 4.9.2.
    pub(super) fn confirm(&mut self, cx: &mut Context) {
        self.drop_level(Level::Initial);
        self.drop_level(Level::Handshake);
        let Some(handshake) = self.handshake.take() else { return };
        if handshake.deferred.key_update {
            self.update_keys();
        }
        match self.side {
            Side::Server => {
                cx.handshakes.remove(&(self.path.route.remote, *handshake.ids.initial()));
                self.ids.in_use = cx.keys.decode(&handshake.ids.local).map_or(self.ids.in_use, Into::into);
                cx.hint(self.key, self.path.route, &handshake.ids.local);
            }
            Side::Client => {
                let preferred = handshake.deferred.preferred_address.filter(|_| self.config.use_preferred_address);
                match (handshake.deferred.migration, preferred) {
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
            handshake.deferred.key_update = true;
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
        self.handshake.as_ref().is_some_and(|handshake| handshake.ids.is_unanswered())
    }

    fn unanswered(&mut self) -> Option<&mut Handshake> {
        self.handshake.as_deref_mut().filter(|handshake| handshake.ids.is_unanswered())
    }

    /// An unanswered client starts afresh from another socket. To the server it is a new connection.
    pub(super) fn dial_again(&mut self, cx: &mut Context) {
        let Some(handshake) = self.unanswered() else { return };
        handshake.ids.redraw(&mut cx.rng);
        let id = handshake.ids.original;
        self.aim_initials_at(cx.now, id);
    }

    fn aim_initials_at(&mut self, now: Instant, id: ConnectionId) {
        if let Some(initial) = self.early_level_mut(Level::Initial) {
            initial.keys = LevelKeys::initial(Side::Client, &id);
        }
        self.ids.peer.set_handshake_id(id);
        self.abandon_in_flight(now, Level::Initial);
    }

    pub(super) fn on_retry(&mut self, now: Instant, packet: &[u8], source: ConnectionId, token: &[u8]) {
        if self.unanswered().is_some_and(|handshake| handshake.ids.on_retry(packet, source, token)) {
            self.aim_initials_at(now, source);
        }
    }

    /// RFC 9000 6.2.
    pub(super) fn on_version_negotiation(&mut self, cx: &mut Context, source: &[u8], versions: &[u8]) {
        let offers_ours = versions.chunks(4).any(|version| version == VERSION_1.to_be_bytes());
        if !offers_ours && self.unanswered().is_some_and(|handshake| *handshake.ids.original == *source) {
            self.end_silently(cx, ConnectionError::VersionMismatch);
        }
    }

    #[inline]
    pub(super) fn server_frames(&self) -> Option<&ServerFrames> {
        if let PostHandshake::Server(frames) = self.post_handshake.as_deref()? { Some(frames) } else { None }
    }

    #[inline]
    pub(super) fn server_frames_mut(&mut self) -> Option<&mut ServerFrames> {
        if let PostHandshake::Server(frames) = self.post_handshake.as_deref_mut()? { Some(frames) } else { None }
    }

    pub(super) fn client_state(&self) -> Option<&ClientState> {
        if let PostHandshake::Client(client) = self.post_handshake.as_deref()? { Some(client) } else { None }
    }

    pub(super) fn client_state_mut(&mut self) -> Option<&mut ClientState> {
        if let PostHandshake::Client(client) = self.post_handshake.as_deref_mut()? { Some(client) } else { None }
    }
}
