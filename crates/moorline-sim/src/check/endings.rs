//! Every connection that fails or ends must have a cause of its own (P2, P4, P5).

use super::ledger::{Flow, Life};
use super::{Checker, DRAIN_CODE, End, HEAVY_WAIT_MAX, Intent, SLACK, Verdict, demand};
use moorline_core::{Code, ConnectionError, Instant, Micros, Side};

/// The first two probe timeouts, with no round trip measured (RFC 9002 6.2.2), and a third at the other end.
const RETRY_TIME: Micros = 4 * crate::world::SECOND;

impl Checker {
    pub(super) fn on_established(&mut self, end: End) -> Verdict {
        let (intent, life) = (self.pair(end).intent, self.party(end).life);
        demand!(!intent.must_fail(), "P4 bad handshake", "{end} was established, although it {intent:?}");
        demand!(life == Life::Unborn, "P4 bad handshake", "{end} was established when {life:?}");
        let (now, party) = (self.now, self.party_mut(end));
        (party.life, party.was_established, party.established_at) = (Life::Established, true, now);
        Ok(())
    }

    pub(super) fn on_closing(&mut self, end: End, code: u64) {
        let (now, party) = (self.now, self.party_mut(end));
        if party.close_codes.is_empty() {
            party.closing_since = now;
            for flow in party.flows.values_mut() {
                flow.owed_at_close = (flow.accepted, flow.is_finished);
            }
        }
        party.close_codes.push(code);
    }

    pub(super) fn on_close_began(&mut self, end: End) {
        let has_ended = self.wire(end).is_some_and(|wire| wire.ended_at != Instant::default());
        if has_ended && self.party(end).received_at_close.is_none() {
            self.closed_too_late.push(end);
        }
        let received =
            self.party(end.peer()).flows.iter().map(|(&stream, flow)| (stream, flow.arrivals.highest())).collect();
        self.party_mut(end).received_at_close.get_or_insert(received);
    }

    pub(super) fn on_closed(&mut self, end: End, error: &ConnectionError) -> Verdict {
        demand!(!self.party(end).is_over(), "P1 once", "{end} was told twice of the connection's end");
        self.judge_delayed_reset(end)?;
        let (party, peer) = (self.party(end), self.party(end.peer()));
        match error {
            ConnectionError::Reset => {
                demand!(party.has_true_reset, "P2 false reset", "{end} closed on a token that was not in use");
                self.reach("ended by reset");
            }
            ConnectionError::Closed { delivered } => {
                let was_asked = !party.close_codes.is_empty();
                self.judge_drained(end)?;
                demand!(was_asked, "P5 needless end", "{end} closed without being asked");
                if *delivered {
                    let now = self.now;
                    for flow in self.party_mut(end).flows.values_mut().filter(|flow| !flow.was_reset_before_close) {
                        if flow.owed_at_close > flow.confirmed {
                            (flow.confirmed, flow.confirmed_at) = (flow.owed_at_close, now);
                        }
                    }
                } else {
                    self.reach("closed with data unconfirmed");
                }
            }
            ConnectionError::PeerClosed { code: DRAIN_CODE, .. } if !peer.was_established => {
                let was_drained = self.latest(end, |machine| machine.drained_until) >= self.pair(end).dialed_at;
                demand!(was_drained, "P5 needless end", "{end} heard of a drain that there never was");
                self.reach("drained in mid-handshake");
            }
            ConnectionError::PeerFailed(error)
                if error.code == Code::APPLICATION_ERROR && end.side == Side::Client && party.was_established =>
            {
                let was_troubled = self.troubled_until(end) >= self.pair(end).dialed_at;
                demand!(was_troubled, "P5 needless end", "{end} was established, and was not told the close's code");
                let was_drained = self.latest(end, |machine| machine.drained_until) >= self.pair(end).dialed_at;
                demand!(was_drained, "P5 needless end", "{end} heard of a close that nobody asked for");
            }
            ConnectionError::PeerClosed { code, .. } => {
                demand!(peer.close_codes.contains(code), "P5 needless end", "{end} heard of a close with code {code}");
            }
            ConnectionError::TimedOut if peer.was_established && party.was_established => self.judge_timeout(end)?,
            _ if peer.was_established && party.was_established => {
                demand!(self.explains_failure(end, error), "P5 needless end", "{end} ended: {error}");
            }
            _ => demand!(self.explains_failed_handshake(end, error), "P4 good handshake", "{end} ended: {error}"),
        }
        if let ConnectionError::Failed(error) = error {
            self.party_mut(end).failure = Some(error.code);
        }
        self.party_mut(end).life = Life::Closed;
        Ok(())
    }

    pub(super) fn idle_timeout(&self, end: End) -> Micros {
        self.terms.of(end).idle_timeout.min(self.terms.of(end.peer()).idle_timeout).as_micros() as Micros
    }

    fn judge_timeout(&mut self, end: End) -> Verdict {
        let wire = self.wire(end).expect("an established connection has sent packets");
        let silence = wire.ended_at - wire.last_received_at;
        let idle_timeout = self.idle_timeout(end);
        demand!(silence >= idle_timeout, "P5 needless end", "{end} timed out after only {silence} us");
        // A host that is down tells nobody.
        let timeout = idle_timeout.max(wire.unmeasured_timeout().unwrap_or(0));
        let is_judged = wire.stretched_timeout() < timeout && self.down_until(end) < wire.last_received_at;
        let bound = timeout + timeout / 3 + 2 * SLACK;
        demand!(silence <= bound || !is_judged, "P2 late timeout", "{end} timed out only after {silence} us");
        // Probes back off, so the last ones fall in the later part of the silence.
        let were_probes_lost = self.harmed_until(end) >= wire.last_received_at + silence / 8;
        let is_truly_idle =
            self.terms.of(end).keep_alive.is_none() && self.party(end).flows.values().all(Flow::needs_no_packet);
        // So short a timeout lasts just three probe timeouts, which one late packet or a queue can use up.
        let is_hasty =
            idle_timeout < 3 * (self.pair(end).round_trip_since(wire.last_received_at) + wire.longest_ack_delay);
        // Overload may keep a connection waiting this long, so it can outlast a shorter timeout.
        let is_outwaited = idle_timeout < HEAVY_WAIT_MAX && self.dropped_until(end) >= wire.last_received_at;
        let has_cause =
            is_hasty || is_outwaited || self.party(end.peer()).is_over() || were_probes_lost || is_truly_idle;
        demand!(has_cause, "P5 needless end", "{end} timed out on a path that works");
        self.reach("ended by timeout");
        Ok(())
    }

    fn explains_failure(&self, end: End, error: &ConnectionError) -> bool {
        let (party, peer) = (self.party(end), self.party(end.peer()));
        match error {
            // A close that must be small carries no reason, so the peer's own account stands in for it.
            ConnectionError::PeerFailed(error) if peer.failure == Some(error.code) => true,
            ConnectionError::Failed(error) if error.reason.contains("MTU") => self.pair(end).was_unfit,
            // A gateway ends a connection whose largest unread stream is too far on to be stopped.
            ConnectionError::Failed(error) | ConnectionError::PeerFailed(error)
                if error.reason.contains("memory budget") =>
            {
                self.may_evict(End::server(end.dial))
            }
            ConnectionError::PeerFailed(error) if error.code == Code::INTERNAL_ERROR => peer.has_panicked,
            // An application's close takes this form until the handshake is confirmed (RFC 9000 10.2.3).
            ConnectionError::PeerFailed(error) if error.code == Code::APPLICATION_ERROR => !peer.close_codes.is_empty(),
            ConnectionError::Failed(error) | ConnectionError::PeerFailed(error)
                if error.reason.contains("retired secret") =>
            {
                // A new ID must get there, and a packet under it back.
                let exchange = 3 * (self.pair(end).round_trip_since(self.pair(end).dialed_at) + SLACK);
                let ack_delay = self.terms.of(End::client(end.dial)).max_ack_delay.as_micros() as Micros;
                self.was_harmed(end) || peer.is_over() || self.terms.retired_secret_grace < exchange + ack_delay
            }
            // A peer that times out early says so (RFC 9000 10.1), and its own timeout has been judged.
            ConnectionError::PeerFailed(error) if error.code == Code::NO_ERROR => {
                self.latest(end, |machine| machine.shut_down_at) >= self.pair(end).dialed_at
                    && (peer.received_at_close.is_none() || self.closed_too_late.contains(&end.peer()))
                    || self.wire(end.peer()).is_some_and(|wire| wire.has_timed_out)
            }
            ConnectionError::Failed(error) if error.code == Code::NO_VIABLE_PATH => self.was_harmed(end),
            ConnectionError::EndpointStopped => self.down_until(end) == Instant::NEVER,
            ConnectionError::HandshakeTimedOut => party.life == Life::Established && self.was_harmed(end),
            _ => false,
        }
    }

    fn explains_failed_handshake(&self, end: End, error: &ConnectionError) -> bool {
        let pair = self.pair(end);
        match pair.intent {
            _ if self.is_too_slow_to_connect(end) => return true,
            Intent::Unroutable => return self.now - pair.dialed_at <= SLACK || self.down_until(end) >= pair.dialed_at,
            // A secret whose grace ends takes its IDs and Retry tokens with it.
            Intent::Good
                if self
                    .retired_at
                    .values()
                    .any(|&at| (pair.dialed_at..=self.now).contains(&(at + self.terms.retired_secret_grace))) =>
            {
                return true;
            }
            Intent::Good => {}
            // A tiny socket outlasts the faults. On a path of seconds, its losses can use up the handshake's time. On any
            // other they can only if that leaves no room for one PTO.
            Intent::Probe => {
                let (time, length) = (self.handshake_time(end), self.handshake_length(end));
                let is_explained = if pair.round_trip_since(pair.dialed_at) >= crate::world::SECOND {
                    pair.overflowed_at >= pair.dialed_at + time / 4 && time < length + RETRY_TIME
                } else {
                    pair.overflowed_at >= pair.dialed_at && time < length + super::INITIAL_PTO
                };
                return *error == ConnectionError::HandshakeTimedOut && is_explained;
            }
            _ => return true,
        }
        let is_strained = self.terms.is_admission_tight
            || self.terms.is_memory_tight
            || self.latest(end, |machine| machine.strained_until) >= pair.dialed_at;
        let was_harmed = self.was_harmed(end);
        match error {
            ConnectionError::HandshakeTimedOut | ConnectionError::TimedOut => {
                // Probes back off, so losses in the first quarter of the time leave room for one that gets through.
                let time = self.forgotten_at(end).unwrap_or(self.now) - pair.dialed_at;
                let were_probes_lost = self.works_since(end) >= pair.dialed_at + time / 4;
                let is_hasty = was_harmed && self.handshake_time(end) < self.handshake_length(end) + RETRY_TIME;
                // A handshake needs its addresses and its gateway to last (RFC 9000 9).
                let is_doomed = pair.rebound_at.max(self.latest(end, |machine| machine.killed_at)) >= pair.dialed_at;
                is_doomed
                    || were_probes_lost
                    || is_hasty
                    || is_strained
                    || end.side == Side::Server && self.party(end.peer()).is_over()
            }
            ConnectionError::PeerFailed(error) if error.code == Code::CONNECTION_REFUSED => {
                // A pause leaves incoming connections waiting, as overload does.
                is_strained || self.down_until(end) >= pair.dialed_at
            }
            ConnectionError::PeerFailed(error) if error.code == Code::INVALID_TOKEN => {
                was_harmed || self.latest(end, |machine| machine.wall_clock_stepped_at) >= pair.dialed_at
            }
            ConnectionError::PeerFailed(error) if error.code == Code::APPLICATION_ERROR => {
                !self.party(end.peer()).close_codes.is_empty() || is_strained
            }
            _ => self.explains_failure(end, error),
        }
    }

    /// When a gateway that had answered this client used up its own time for the handshake. The client cannot go on
    /// after that, however long it waits, since it never repeats what was acknowledged (RFC 9000 13.3).
    fn forgotten_at(&self, end: End) -> Option<Instant> {
        let dialed_at = self.pair(end).dialed_at;
        self.wire(end).filter(|wire| end.side == Side::Client && wire.last_received_at >= dialed_at)?;
        let mut servers = self.wires.iter().filter(|wire| wire.first_dial == Some(end.dial));
        let last = servers.try_fold(None, |last: Option<Instant>, wire| {
            (wire.has_handshake_expired || wire.has_timed_out).then(|| last.max(Some(wire.ended_at)))
        })?;
        last.filter(|&at| at - dialed_at >= self.handshake_time(end))
    }

    /// The time that the settings give a handshake.
    pub(super) fn handshake_time(&self, end: End) -> Micros {
        let of = |end| self.terms.of(end).handshake_timeout.min(self.terms.of(end).idle_timeout);
        of(end).min(of(end.peer())).as_micros() as Micros
    }

    /// A Retry, a long chain under the amplification limit, the Finished and its answer, and a slow hook.
    fn handshake_length(&self, end: End) -> Micros {
        let pair = self.pair(end);
        5 * pair.round_trip_since(pair.dialed_at).max(2 * pair.transits[0].longest_since(pair.dialed_at)) + 8 * SLACK
    }

    fn is_too_slow_to_connect(&self, end: End) -> bool {
        self.handshake_time(end) < self.handshake_length(end)
    }

    fn was_harmed(&self, end: End) -> bool {
        self.harmed_until(end) >= self.pair(end).dialed_at
    }
}
