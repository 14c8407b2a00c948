//! One of a failover's connections: first a candidate, and then perhaps the application's.

use super::order::{is_hopeless, is_unanswered};
use super::scouts::{Scout, Scouts};
use super::{Current, FailoverRef, State};
use crate::connection::{Application, Connection, Context, Event, Target};
use crate::{Code, ConnectionError, ConnectionRef, Instant, MILLISECOND, Micros, Turn, micros};
use std::net::SocketAddr;
use std::sync::MutexGuard;

/// For the silent server's ACK delay and scheduling, on top of the round trips.
const ANSWER_SLACK: Micros = 50 * MILLISECOND;
/// A dial's limit passes in so many parts, of which one absence of this end's takes one at most.
const LIMIT_PARTS: u64 = 4;

/// What a failover's connections tell each other. They may be on different threads.
enum Signal {
    /// To a new candidate: how long its first packet waits, and how long its handshake may then take.
    Limit { wait: Micros, limit: Micros },
    /// To a candidate: the list has been set anew.
    Review,
    /// To a silent connection: a candidate is established, so ask once more.
    Probe,
    /// To a silent connection: that candidate has waited long enough.
    Yield(ConnectionRef),
    /// To a candidate: the other connection has ended.
    Succeed,
}

enum Role {
    /// With the time at which its first packet leaves.
    Dialling(Instant),
    /// It has been aborted for its limit, or has failed and is telling the service.
    Overdue,
    /// It waits to learn whether it is needed, and keeps what the application would have been told. It confirms no
    /// data meanwhile, since it may be dismissed with that unread.
    Standby(Vec<Event<'static>>),
    InUse {
        application: Option<Box<dyn Application>>,
        since: Instant,
        is_confirmed: bool,
        /// The application has begun a close, which a reset, a timeout or the peer's own may yet overtake.
        is_left: bool,
    },
    Ended,
}

pub(super) struct Member {
    failover: FailoverRef,
    target: Target,
    /// As dialled, or the one of a name's that was tried last. The route changes with a preferred address.
    address: SocketAddr,
    role: Role,
    /// How long its handshake may take, while this end is there for it.
    limit: Micros,
    /// How many parts of that have passed, and when the next has.
    parts_passed: u64,
    part_ends: Instant,
    /// The connection's [`dial_hold_ups`](Connection::dial_hold_ups) that have been made up for.
    hold_ups: u64,
    /// Its limit has passed, but so has an absence of half as long, which may have cost it its tunnel or its handshake.
    has_slept: bool,
    /// While it is one, and so no candidate yet.
    scout: Option<Scout>,
    scouts: Scouts,
}

fn signal(connection: &ConnectionRef, signal: Signal) {
    // A connection that has ended tells the failover so itself.
    _ = connection.message(Box::new(signal));
}

/// Whether the idle timeout of either end explains it.
fn is_expiry(error: &ConnectionError) -> bool {
    match error {
        ConnectionError::PeerFailed(error) => error.code == Code::NO_ERROR,
        error => matches!(error, ConnectionError::TimedOut | ConnectionError::Reset),
    }
}

/// Whether this end is just back from an absence of at least that `span`.
fn was_away(cx: &Context, span: Micros) -> bool {
    cx.now - cx.was_late.end < span && cx.was_late.end - cx.was_late.start >= span
}

impl Member {
    pub fn new(failover: FailoverRef, target: Target, scout: Option<Scout>) -> Self {
        Self {
            failover,
            address: target.address,
            target,
            role: Role::Dialling(Instant::default()),
            limit: 0,
            parts_passed: 0,
            part_ends: Instant::NEVER,
            hold_ups: 0,
            has_slept: false,
            scout,
            scouts: Scouts::NONE,
        }
    }

    pub fn limit_handshake(candidate: &ConnectionRef, wait: Micros, limit: Micros) {
        signal(candidate, Signal::Limit { wait, limit });
    }

    pub fn review_dial(candidate: &ConnectionRef) {
        signal(candidate, Signal::Review);
    }

    /// `None` if it has been dismissed.
    fn state_as_candidate<'a>(failover: &'a FailoverRef, turn: &Turn<'_>) -> Option<MutexGuard<'a, State>> {
        Some(failover.state()).filter(|state| state.candidate == Some(turn.handle()))
    }

    /// Returns whether it is to be taken up.
    fn on_candidate_event(&mut self, turn: &mut Turn<'_>, event: Event<'_>) -> bool {
        if let (Role::Dialling(_), Some(_)) = (&self.role, &self.target.host) {
            self.address = turn.route().remote;
        }
        if let Event::Established | Event::Closed(_) = event {
            self.scouts.dismiss(&self.failover);
        }
        match (event, &mut self.role) {
            (Event::Established, _) => {
                let is_dismissed = self.scout.take().is_some_and(|it| !it.replace_candidate(&self.failover, turn));
                return !is_dismissed && self.stand_by(turn);
            }
            (Event::Timer, Role::Dialling(_)) if turn.now() < self.part_ends => {
                self.scouts.dial_next(&self.failover, turn);
                turn.set_timer(Some(self.part_ends.min(self.scouts.next_at)));
            }
            (Event::Timer, Role::Dialling(_)) => self.on_part_of_limit(turn),
            (Event::Timer, _) => return self.claim(turn),
            (Event::Message(message), role) => match (message.downcast_ref(), role) {
                (Some(&Signal::Limit { wait, limit }), Role::Dialling(start)) => {
                    (*start, self.limit) = (turn.now() + wait, limit);
                    self.part_ends = *start + limit / LIMIT_PARTS;
                    self.scouts.plan(&self.failover, *start);
                    turn.set_timer(Some(self.part_ends.min(self.scouts.next_at)));
                }
                (Some(Signal::Review), &mut Role::Dialling(start)) if turn.now() < start => {
                    self.redial_if_outdated(turn, start - turn.now());
                }
                (Some(Signal::Succeed), Role::Standby(_)) => return self.claim(turn),
                _ => {}
            },
            (Event::Closed(_), Role::Overdue) if self.has_slept => {
                self.on_dial_overslept(turn, &turn.connection.dial_timeout_error());
            }
            (Event::Closed(_), Role::Overdue) => self.on_dial_failed(turn, &turn.connection.dial_timeout_error()),
            (Event::Closed(error), Role::Dialling(_)) if is_unanswered(error) && was_away(turn.cx, self.limit) => {
                self.on_dial_overslept(turn, error);
            }
            (Event::Closed(error), _) => self.on_dial_failed(turn, error),
            (Event::Confirmed, Role::Standby(held)) => held.push(Event::Confirmed),
            (Event::Draining, Role::Standby(held)) => held.push(Event::Draining),
            (Event::Silent, Role::Standby(held)) => held.push(Event::Silent),
            (Event::Heard, Role::Standby(held)) => held.retain(|event| !matches!(event, Event::Silent)),
            (Event::StreamOpened(stream), Role::Standby(held)) => {
                // That keeps the stream, and with it the cause of its end, until the application has heard of it.
                turn.defer_credit(stream);
                held.push(Event::StreamOpened(stream));
            }
            (Event::ReadFailed(stream, error), Role::Standby(held)) => held.push(Event::ReadFailed(stream, error)),
            (Event::SendEnded(stream, outcome), Role::Standby(held)) => held.push(Event::SendEnded(stream, outcome)),
            (Event::Data { stream, data: [], fin: true }, Role::Standby(held)) => {
                held.push(Event::Data { stream, data: &[], fin: true });
            }
            // Other stream data stays unread, and datagrams may be lost.
            _ => {}
        }
        false
    }

    /// A part does not count if the dial has waited for this end in it, since the server had then not even been asked.
    fn on_part_of_limit(&mut self, turn: &mut Turn<'_>) {
        let (hold_ups, part) = (turn.connection.dial_hold_ups(), self.limit / LIMIT_PARTS);
        self.parts_passed += u64::from(std::mem::replace(&mut self.hold_ups, hold_ups) == hold_ups);
        if self.parts_passed < LIMIT_PARTS {
            self.part_ends = if self.part_ends + part > turn.now() { self.part_ends } else { turn.now() } + part;
            return turn.set_timer(Some(self.part_ends.min(self.scouts.next_at)));
        }
        self.role = Role::Overdue;
        let absence = turn.connection.note_absence_in_dial(turn.cx);
        self.has_slept = absence >= self.limit / 2 && self.failover.state().order.has_second_dial();
        if !self.has_slept {
            turn.connection.shun_flow(turn.cx);
        }
        turn.abort(self.failover.0.config.replaced_code, "");
    }

    fn redial_if_outdated(&self, turn: &Turn<'_>, wait: Micros) {
        if let Some(mut state) = Self::state_as_candidate(&self.failover, turn)
            && state.order.is_dial_outdated()
        {
            self.failover.dismiss(state.candidate.take());
            self.failover.dial(state, wait);
        }
    }

    fn stand_by(&mut self, turn: &mut Turn<'_>) -> bool {
        let took = if let Role::Dialling(start) = self.role { turn.now() - start } else { 0 };
        self.role = Role::Standby(vec![Event::Established]);
        self.failover.state().tickets_wanted = 0;
        turn.set_timer(None);
        if let State { current: Some(current), order, .. } = &*self.failover.state() {
            if current.is_silent {
                signal(&current.connection, Signal::Probe);
                // A process that answers a dial and still has the connection is probably busy, and no better by a new one.
                let is_same =
                    self.failover.0.config.dials_ahead > 0 && order.is_home(turn.connection.server_incarnation());
                let least = if is_same { micros(self.failover.0.config.dial_timeout) } else { 0 };
                turn.set_timer(Some(turn.now() + self.answer_time(current, turn, took).max(least)));
            } else {
                self.limit_standby(turn);
            }
            return false;
        }
        self.claim(turn)
    }

    /// How long the silent connection needs to show that it lives, now that a candidate's dial `took` so long.
    fn answer_time(&self, current: &Current, turn: &Turn<'_>, took: Micros) -> Micros {
        let (rtt, new) = (current.rtt.max(micros(turn.stats().rtt)), turn.route());
        let is_apart = current.route.is_some_and(|old| old.is_tcp() || new.is_tcp() || old.network() != new.network());
        // It may first have to open a tunnel as the candidate has, or to find the candidate's route.
        let detour = if is_apart { took.min(micros(self.failover.0.config.dial_timeout)).max(4 * rtt) } else { 0 };
        // A connection whose network has changed needs one round trip to try the new one, and another for its answer.
        detour + 2 * rtt + ANSWER_SLACK
    }

    /// Its server takes a candidate for a client that neither speaks nor acknowledges, and may lose patience just as it
    /// is taken up. So one that waits behind a drain has only as long as a handshake.
    fn limit_standby(&self, turn: &mut Turn<'_>) {
        turn.set_timer(Some(turn.now() + self.failover.0.config.dial_timeout));
    }

    fn claim(&mut self, turn: &mut Turn<'_>) -> bool {
        turn.set_timer(None);
        let Some(mut state) = Self::state_as_candidate(&self.failover, turn).filter(|_| !turn.is_closing()) else {
            return false;
        };
        let incarnation = turn.connection.server_incarnation();
        if state.current.as_ref().is_some_and(|current| !current.is_silent) {
            self.failover.dismiss(state.candidate.take());
        } else if state.order.begins_again(&self.target, incarnation) {
            self.failover.dismiss(state.candidate.take());
            self.failover.dial(state, 0);
        } else if let Some(current) = &state.current {
            signal(&current.connection, Signal::Yield(turn.handle()));
            // A draining server may be heard again first.
            self.limit_standby(turn);
        } else {
            state.current = state.candidate.take().map(Current::new);
            state.order.on_taken_up(self.target.clone(), incarnation);
            return true;
        }
        false
    }

    /// This end's absence may have cost it the handshake, so the same server gets one more dial.
    fn on_dial_overslept(&mut self, turn: &Turn<'_>, error: &ConnectionError) {
        if let Some(mut state) = Self::state_as_candidate(&self.failover, turn)
            && state.order.take_second_dial()
        {
            (self.role, state.candidate) = (Role::Ended, None);
            return self.failover.dial(state, 0);
        }
        self.on_dial_failed(turn, error);
    }

    fn on_dial_failed(&mut self, turn: &Turn<'_>, error: &ConnectionError) {
        let has_stood_by = matches!(std::mem::replace(&mut self.role, Role::Overdue), Role::Standby(_));
        if Self::state_as_candidate(&self.failover, turn).is_some() {
            self.failover.0.service.on_handshake_failed(self.address, error);
        }
        // A server's application cannot tell a candidate from any other connection, so its word counts the same.
        let is_final =
            matches!(error, ConnectionError::PeerClosed { .. }) && !(self.failover.0.config.redials_after)(error);
        self.role = Role::Ended;
        let Some(mut state) = Self::state_as_candidate(&self.failover, turn) else { return };
        state.candidate = None;
        // A server may not keep a connection that says nothing. The next is dialled when the drained one ends.
        if has_stood_by && state.current.as_ref().is_some_and(|current| current.is_draining && !current.is_silent) {
            return;
        }
        if is_final { self.failover.finish(state, error) } else { self.dial_after_failure(turn, state, error) }
    }

    fn dial_after_failure(&self, turn: &Turn<'_>, mut state: MutexGuard<'_, State>, error: &ConnectionError) {
        // A name or a balancer would lead to the same server again.
        if !is_unanswered(error) && !state.order.retries(error) {
            turn.connection.shun_flow(turn.cx);
        }
        let addresses = turn.cx.host.route_cache().server_mut(&self.target).addresses.len();
        match state.order.on_dial_failed(error, addresses) {
            Some(wait) if *error != ConnectionError::EndpointStopped => self.failover.dial(state, wait),
            // The silent connection may still come back.
            _ if state.current.is_some() => {}
            _ => self.failover.finish(state, error),
        }
    }

    fn take_up(&mut self, connection: &mut Connection, cx: &mut Context) {
        let in_use = Role::InUse { application: None, since: cx.now, is_confirmed: false, is_left: false };
        let Role::Standby(held) = std::mem::replace(&mut self.role, in_use) else { unreachable!("it was established") };
        let Role::InUse { application, .. } = &mut self.role else { unreachable!("it has just been set") };
        *application = Some(self.failover.0.service.application_for(connection, cx));
        connection.end_standby();
        self.failover.0.endpoint.note_server(connection.key, self.address);
        for event in held {
            if let Event::StreamOpened(stream) = event {
                connection.streams.end_deferral(stream);
                Turn::new(connection, cx).offer_again(stream);
            }
            self.on_event(connection, cx, event);
        }
    }

    fn on_signal(&self, connection: &mut Connection, cx: &mut Context, signal: &Signal) {
        match signal {
            // The application has had enough, although its close cannot get through.
            Signal::Probe | Signal::Yield(_) if !connection.is_open() => self.failover.stop(),
            Signal::Probe => Turn::new(connection, cx).probe_silent_peer(),
            Signal::Yield(to) if self.yields_to(to) => {
                connection.give_up(cx, self.failover.0.config.replaced_code, "another server has answered instead");
            }
            _ => {}
        }
    }

    /// Not if it has been heard since the candidate asked.
    fn yields_to(&self, candidate: &ConnectionRef) -> bool {
        let state = &mut *self.failover.state();
        let is_wanted = state.candidate.as_ref() == Some(candidate);
        let loser = state.current.as_mut().filter(|current| is_wanted && current.is_silent);
        loser.map(|current| current.has_yielded = true).is_some()
    }

    fn on_silent(&self, turn: &Turn<'_>, since: Instant) {
        let mut state = self.failover.state();
        state.current.iter_mut().for_each(|it| (it.rtt, it.is_silent) = (micros(turn.stats().rtt), true));
        state.current.iter_mut().for_each(|it| it.route = Some(turn.route()));
        if !turn.is_closing() {
            // One that a drain's notice has made ready may be in the same tunnel. Only a new handshake rules that out.
            self.failover.dismiss(state.candidate.take());
            let wait = state.order.on_lost(turn.now() - since);
            if let Role::InUse { is_confirmed: false, .. } = self.role {
                state.order.redial_home();
            }
            self.failover.dial(state, wait);
        }
    }

    fn on_heard(&self) {
        let mut state = self.failover.state();
        state.current.iter_mut().for_each(|current| current.is_silent = false);
        if !state.current.as_ref().is_some_and(|current| current.is_draining) {
            self.failover.dismiss(state.candidate.take());
        }
        state.order.on_heard();
    }

    fn on_drain_notice(&self, turn: &Turn<'_>, since: Instant) {
        let mut state = self.failover.state();
        state.current.iter_mut().for_each(|it| (it.rtt, it.is_draining) = (micros(turn.stats().rtt), true));
        if state.candidate.is_none() {
            let wait = state.order.on_drain_notice(turn.now() - since);
            self.failover.dial(state, wait);
        }
    }

    fn note_close(&mut self, connection: &Connection) {
        if let Role::InUse { is_left, .. } = &mut self.role {
            *is_left |= !connection.is_open() && !connection.has_ended();
        }
    }

    fn on_ended(&mut self, turn: &Turn<'_>, error: &ConnectionError, has_overslept: bool) {
        let now = turn.now();
        let Role::InUse { since, is_confirmed, is_left, .. } = self.role else {
            return;
        };
        let is_overtaken =
            is_left && !matches!(error, ConnectionError::Closed { .. } | ConnectionError::EndpointStopped);
        let error = if is_overtaken { &ConnectionError::Closed { delivered: false } } else { error };
        let redials = self.failover.is_replacing() || (self.failover.0.config.redials_after)(error);
        // In TLS 1.3 a client is established before the server has judged its certificate.
        let was_rejected = !is_confirmed && is_hopeless(error);
        if was_rejected {
            self.failover.0.service.on_handshake_failed(self.address, error);
        }
        self.role = Role::Ended;
        let mut state = self.failover.state();
        if state.current.take().is_some_and(|current| !current.has_yielded) && is_expiry(error) {
            state.order.on_timed_out();
        }
        match &state.candidate {
            _ if !redials || *error == ConnectionError::EndpointStopped => self.failover.finish(state, error),
            // A candidate was dialled over the silence that the same absence has caused.
            _ if has_overslept && is_expiry(error) => {
                self.failover.dismiss(state.candidate.take());
                let wait = state.order.on_lost(now - since);
                state.order.begin_at_home();
                self.failover.dial(state, wait);
            }
            Some(candidate) => signal(candidate, Signal::Succeed),
            None if was_rejected => self.dial_after_failure(turn, state, error),
            None => {
                let age = now - since;
                let wait = if error.is_drain() { state.order.on_drained(age) } else { state.order.on_lost(age) };
                self.failover.dial(state, wait);
            }
        }
    }
}

impl Application for Member {
    fn on_event(&mut self, connection: &mut Connection, cx: &mut Context, event: Event<'_>) -> usize {
        let Role::InUse { since, .. } = self.role else {
            if let Event::Established = event {
                connection.begin_standby();
            }
            if self.on_candidate_event(&mut Turn::new(connection, cx), event) {
                self.take_up(connection, cx);
            }
            return 0;
        };
        if let Event::Message(message) = &event
            && let Some(signal) = message.downcast_ref()
        {
            self.on_signal(connection, cx, signal);
            return 0;
        }
        if let Event::Silent | Event::Closed(ConnectionError::PeerClosed { .. } | ConnectionError::PeerFailed(_)) =
            event
        {
            // A server that stops need give no notice.
            connection.shun_flow(cx);
        }
        let mut ending = None;
        match &event {
            Event::Silent => self.on_silent(&Turn::new(connection, cx), since),
            Event::Heard => self.on_heard(),
            // This endpoint's own drain is no reason to dial.
            Event::Draining if !connection.is_winding_down() => self.on_drain_notice(&Turn::new(connection, cx), since),
            Event::Closed(error) => ending = Some(*error),
            _ => {}
        }
        let Role::InUse { application: Some(application), is_confirmed, .. } = &mut self.role else { return 0 };
        *is_confirmed |= matches!(event, Event::Confirmed);
        let is_confirmed = *is_confirmed;
        let taken = application.on_event(connection, cx, event);
        self.note_close(connection);
        if let Some(error) = ending {
            let has_overslept = connection.has_overslept(cx, is_confirmed);
            self.on_ended(&Turn::new(connection, cx), error, has_overslept);
        }
        taken
    }

    fn end_turn(&mut self, connection: &mut Connection, cx: &mut Context) {
        if let Role::InUse { application: Some(application), .. } = &mut self.role {
            application.end_turn(connection, cx);
        }
        self.note_close(connection);
    }

    fn has_paused(&self, connection: &Connection, cx: &Context, stream: crate::StreamId) -> bool {
        let Role::InUse { application: Some(application), .. } = &self.role else { return true };
        application.has_paused(connection, cx, stream)
    }

    fn prefetch_state(&self) {
        if let Role::InUse { application: Some(application), .. } = &self.role {
            application.prefetch_state();
        }
    }
}

/// The application has panicked, and would do so again on another connection.
impl Drop for Member {
    fn drop(&mut self) {
        match self.role {
            Role::InUse { .. } => self.failover.state().current = None,
            Role::Overdue | Role::Standby(_) => {}
            Role::Dialling(_) | Role::Ended => return,
        }
        let cause = ConnectionError::Failed(Code::INTERNAL_ERROR.because("the application panicked"));
        self.failover.finish(self.failover.state(), &cause);
    }
}
