//! A client that takes its servers in order, and dials the next while it keeps a silent connection.
//!
//! A dead server and a tunnel look alike. So the silent connection is given up only for a *candidate* that is
//! established, and only if it does not answer a probe within about a round trip of that. `order` says whom to dial and
//! when, and `member` stands between each connection and the application. Every timer belongs to one of those connections.
//!
//! A server's notice of its drain has the next dialled too. That candidate is taken up if the drained connection ends soon.

mod member;
mod order;
mod scouts;
mod suspicion;

use crate::config::require;
use crate::endpoint::{Endpoint, lock};
use crate::{Code, ConfigError, ConnectionError, ConnectionRef, Dial, DialError, MILLISECOND, Micros, Service, micros};
use member::Member;
use order::Order;
use scouts::Scout;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// In place of RFC 9002's 333 ms, so that an address is asked three times before its partners may be left behind.
const INITIAL_RTT: Micros = 150 * MILLISECOND;
/// A silent connection's round trip is the better guess (RFC 9002 6.2.2), but the next server is about to be busy.
const INITIAL_RTT_MIN: Micros = 50 * MILLISECOND;

/// How a [`FailoverRef`] dials. Start from `default()` and change fields.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct FailoverConfig {
    /// How long an address has to complete the handshake before the next is tried, and as much again for each round
    /// that has failed. 2 s, in which the first packet is sent at least three times. A connection that a drain's notice has
    /// made ready waits for as long. A suspend or a long frame of the client's takes a quarter of it at most, and none if
    /// the dial was waiting for the client. If a dial runs out of time after a suspend of half that time, its server gets one more.
    pub dial_timeout: Duration,
    /// How many further addresses are dialled, one after another, while a dial has no answer at all. Whichever completes its
    /// handshake first is taken. Beside the first dial after a loss each waits three round trips and at least 250 ms, or half of
    /// `dial_timeout` if no round trip is known. Beside a later one each waits `dial_timeout`.
    /// 0, since clients with one list may then come to different servers. With more, any gateway of a cluster will do: the client
    /// does not go back to its last one after an outage, and gives up for TLS only after eight failures.
    pub dials_ahead: usize,
    /// The longest random wait before the first dial after a loss, which spreads a dead server's clients out. It doubles
    /// with each round that fails, each refusal for overload, and each connection that lasts under 10 s. 500 ms.
    pub backoff_min: Duration,
    /// Where that doubling ends. 8 s.
    pub backoff_max: Duration,
    /// The code with which the connection that loses is closed. 0. If that is the one in use, it ends here as
    /// [`ConnectionError::TimedOut`].
    pub replaced_code: u64,
    /// Whether to dial again after the connection has ended so. By default yes, unless this end's application closed
    /// it, or the server's did with a code other than 0.
    pub redials_after: fn(&ConnectionError) -> bool,
}

impl Default for FailoverConfig {
    fn default() -> Self {
        Self {
            dial_timeout: Duration::from_secs(2),
            dials_ahead: 0,
            backoff_min: Duration::from_millis(500),
            backoff_max: Duration::from_secs(8),
            replaced_code: 0,
            redials_after: |error| {
                !matches!(error, ConnectionError::Closed { .. } | ConnectionError::PeerClosed { code: 1.., .. })
            },
        }
    }
}

impl FailoverConfig {
    /// Checks that every setting is in range.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let sane = |span: Duration| (Duration::from_millis(1)..=Duration::from_secs(86_400)).contains(&span);
        require(sane(self.dial_timeout), "dial_timeout must be from 1 ms to 1 day")?;
        require(sane(self.backoff_min) && sane(self.backoff_max), "backoffs must be from 1 ms to 1 day")?;
        require(self.backoff_min <= self.backoff_max, "backoff_min must not exceed backoff_max")
    }
}

/// A client's connection to whichever of its servers works, from [`Endpoint::dial_any`]. Dropping it does nothing.
#[derive(Clone)]
pub struct FailoverRef(Arc<Shared>);

struct Shared {
    endpoint: Endpoint,
    config: FailoverConfig,
    service: Arc<dyn Service>,
    state: Mutex<State>,
}

struct State {
    order: Order,
    /// The connection that the application has.
    current: Option<Current>,
    candidate: Option<ConnectionRef>,
    /// What the next handshake asks for: a stock at first, and then one for each dial since the last that was answered.
    /// A dial into a tunnel spends its ticket, since offering that again would link the two (RFC 8446 C.4).
    tickets_wanted: u8,
    /// Why it dials no more.
    end_cause: Option<ConnectionError>,
}

struct Current {
    connection: ConnectionRef,
    /// As it was when the connection fell silent.
    rtt: Micros,
    /// Its route when it fell silent.
    route: Option<crate::Route>,
    has_yielded: bool,
    is_silent: bool,
    /// Its server has given notice.
    is_draining: bool,
}

impl Current {
    fn new(connection: ConnectionRef) -> Self {
        Self { connection, rtt: 0, route: None, has_yielded: false, is_silent: false, is_draining: false }
    }
}

impl Endpoint {
    /// Connects to the first of `dials` that works, and goes on to the next whenever that one falls silent, drains or
    /// fails. A silent connection is kept unless another server answers while it does not. One whose server drains is
    /// kept until that closes it, and the next is made ready meanwhile. After an absence of its own it returns to the
    /// same server, unless that has restarted under its number or host name.
    ///
    /// [`Service::accept`] makes the handler of each connection that is taken up, after the last one's `on_closed`.
    /// Nothing is sent again on the new one, and what its server sends is acknowledged only once it has been taken up.
    /// [`Service::on_handshake_failed`] hears of each dial that fails.
    /// [`Service::on_stopped`] hears that there will be no more: [`FailoverConfig::redials_after`] or
    /// [`FailoverRef::stop`] has said so, or every server has failed in TLS or speaks another version.
    pub fn dial_any(
        &self,
        dials: Vec<Dial>,
        config: FailoverConfig,
        service: Arc<dyn Service>,
    ) -> Result<FailoverRef, DialError> {
        config.validate()?;
        check(&dials)?;
        let order = Order::new(dials, &config, self.fork_rng());
        let tickets_wanted = crate::tls::TICKETS_MAX - 1;
        let state = Mutex::new(State { order, current: None, candidate: None, tickets_wanted, end_cause: None });
        let failover = FailoverRef(Arc::new(Shared { endpoint: self.clone(), config, service, state }));
        let first = failover.plan_dial(&mut failover.state(), 0, 0);
        // A host may step the worker as soon as that is woken, so no lock is held then.
        failover.try_dial(first, None, |candidate| failover.state().candidate = Some(candidate))?;
        Ok(failover)
    }
}

fn check(dials: &[Dial]) -> Result<(), DialError> {
    require(!dials.is_empty(), "there must be an address to dial")?;
    dials.iter().try_for_each(Dial::check)
}

impl FailoverRef {
    /// The connection that the application has, if it has one now.
    pub fn connection(&self) -> Option<ConnectionRef> {
        Some(self.state().current.as_ref()?.connection.clone())
    }

    /// Whether that connection has been given up for another. In its `on_closed`, this tells that from an idle timeout.
    pub fn is_replacing(&self) -> bool {
        self.state().current.as_ref().is_some_and(|current| current.has_yielded)
    }

    /// Replaces the list, for dials that have yet to begin. The connection in use stays.
    pub fn set_dials(&self, dials: Vec<Dial>) -> Result<(), DialError> {
        check(&dials)?;
        let mut state = self.state();
        state.order.set_dials(dials);
        let candidate = state.candidate.clone();
        drop(state);
        candidate.iter().for_each(Member::review_dial);
        Ok(())
    }

    /// The connection in use has served its application, so the dial after its loss has only the shortest wait.
    #[doc(hidden)]
    pub fn end_backoff(&self) {
        self.state().order.end_backoff();
    }

    /// Dials no more. The connection in use stays.
    pub fn stop(&self) {
        self.finish(self.state(), &ConnectionError::Closed { delivered: false });
    }

    /// Why it dials no more, if so: how its last connection or dial ended, or [`ConnectionError::Closed`] after
    /// [`Self::stop`].
    pub fn end_cause(&self) -> Option<ConnectionError> {
        self.state().end_cause.clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0.state)
    }

    /// The next dial, or the one so far `ahead` of the candidate's, and how long its handshake may take.
    fn plan_dial(&self, state: &mut State, wait: Micros, ahead: usize) -> (Dial, Micros) {
        debug_assert!(state.candidate.is_none() == (ahead == 0) && state.end_cause.is_none());
        let rtt = state.current.as_ref().map_or(INITIAL_RTT, |it| it.rtt.clamp(INITIAL_RTT_MIN, INITIAL_RTT));
        let mut dial = Dial { delay: wait, initial_rtt: Some(rtt), ..state.order.begin_dial(ahead).clone() };
        state.tickets_wanted = state.tickets_wanted.saturating_add(1);
        dial.tls = dial.tls.asking_for_tickets(state.tickets_wanted);
        (dial, micros(self.0.config.dial_timeout) * state.order.round())
    }

    fn try_dial(
        &self,
        (dial, limit): (Dial, Micros),
        scout: Option<Scout>,
        note: impl FnOnce(ConnectionRef),
    ) -> Result<(), DialError> {
        let (wait, member) = (dial.delay, Box::new(Member::new(self.clone(), dial.target(), scout)));
        Member::limit_handshake(&self.0.endpoint.dial_application(dial, member, note)?, wait, limit);
        Ok(())
    }

    fn dial(&self, mut state: MutexGuard<'_, State>, wait: Micros) {
        if state.end_cause.is_none()
            && let Err(error) =
                self.try_dial(self.plan_dial(&mut state, wait, 0), None, |it| state.candidate = Some(it))
        {
            let cause = match error {
                DialError::EndpointStopped => ConnectionError::EndpointStopped,
                error => ConnectionError::Failed(Code::INTERNAL_ERROR.because(error.to_string())),
            };
            self.finish(state, &cause);
        }
    }

    fn dismiss(&self, candidate: Option<ConnectionRef>) {
        if let Some(candidate) = candidate {
            _ = candidate.abort(self.0.config.replaced_code, "the connection is not needed");
        }
    }

    fn finish(&self, mut state: MutexGuard<'_, State>, cause: &ConnectionError) {
        let (candidate, is_news) = (state.candidate.take(), state.end_cause.is_none());
        state.end_cause.get_or_insert_with(|| cause.clone());
        // The abort wakes the worker, and a host may step that at once.
        drop(state);
        self.dismiss(candidate);
        if is_news {
            self.0.service.on_stopped();
        }
    }
}

impl fmt::Debug for FailoverRef {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FailoverRef").field("connection", &self.connection()).finish_non_exhaustive()
    }
}
