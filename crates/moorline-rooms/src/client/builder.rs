//! A session's settings.

use super::shared::Shared;
use super::{Clock, Session, Tokens};
use crate::phone::RoomConfig;
use moorline_core::{ConfigError, Dial, DialError, Endpoint, FailoverConfig, Instant, Service};
use std::sync::Arc;
use std::time::Duration;

/// A session's limits and waits. Start from `default()` and change fields.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct SessionConfig {
    /// What each of its rooms uses.
    pub room: RoomConfig,
    /// How it dials. The defaults are a failover's, but for a `backoff_min` of 250 ms and 3 `dials_ahead`, since any gateway
    /// of a cluster will do.
    pub failover: FailoverConfig,
    /// How long a gateway that acknowledges packets may leave a login, a join, a leave or a hurried message unanswered, while
    /// it sends nothing in any room, before the session goes to the next. It doubles with each gateway in a row that does so,
    /// up to 16 times. 5 s.
    pub patience: Duration,
    /// How long [`Session::close`] waits for fates and answers. 10 s.
    pub close_timeout: Duration,
    /// Rooms at once. One more ends at once, as [`End::Full`](crate::End::Full). Each takes one of the streams that the gateway
    /// allows, which are 128 by default. A join past it waits instead if other rooms are being left, for up to as many again. 64.
    pub rooms_max: usize,
    /// [`Request`](super::Request)s that have not been dropped. Up to 32 are on their way at once, and the rest wait. 256.
    pub requests_max: usize,
}

impl Default for SessionConfig {
    fn default() -> Self {
        let mut failover = FailoverConfig::default();
        (failover.backoff_min, failover.dials_ahead) = (Duration::from_millis(250), 3);
        failover.redials_after = |error| error.is_drain() || (FailoverConfig::default().redials_after)(error);
        Self {
            room: RoomConfig::default(),
            failover,
            patience: Duration::from_secs(5),
            close_timeout: Duration::from_secs(10),
            rooms_max: 64,
            requests_max: 256,
        }
    }
}

impl SessionConfig {
    /// Checks that every setting is in range.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let sane = |span: Duration| (Duration::from_millis(1)..=Duration::from_secs(86_400)).contains(&span);
        if !sane(self.patience) || !sane(self.close_timeout) {
            return Err(ConfigError("patience and close_timeout must be from 1 ms to 1 day".into()));
        }
        self.failover.validate()
    }
}

/// Sets up a [`Session`].
#[must_use]
pub struct SessionBuilder {
    pub(super) tokens: Box<dyn Tokens>,
    pub(super) config: SessionConfig,
    pub(super) beside: Option<Arc<dyn Service>>,
    pub(super) clock: Clock,
}

impl SessionBuilder {
    pub(super) fn new(tokens: impl Tokens) -> Self {
        Self {
            tokens: Box::new(tokens),
            config: SessionConfig::default(),
            beside: None,
            clock: Arc::new(moorline::now),
        }
    }

    /// Settings other than the defaults.
    pub fn config(self, config: SessionConfig) -> Self {
        Self { config, ..self }
    }

    /// Gives each connection's raw streams and datagrams to a handler of this service, in place of [`Session::connection`].
    /// The handler hears nothing of the session's own streams.
    pub fn beside(self, service: impl Service) -> Self {
        Self { beside: Some(Arc::new(service)), ..self }
    }

    /// For an endpoint that runs on another clock than the system's, as in a simulation.
    pub fn clock(self, clock: impl Fn() -> Instant + Send + Sync + 'static) -> Self {
        Self { clock: Arc::new(clock), ..self }
    }

    /// Begins to dial, from a client's endpoint. [`Client::dials`](moorline::Client::dials) and
    /// [`Client::host_dial`](moorline::Client::host_dial) make the dials.
    pub fn dial(self, endpoint: &Endpoint, dials: Vec<Dial>) -> Result<Session, DialError> {
        self.config.validate()?;
        Shared::start(self, endpoint, dials).map(Session::of)
    }
}
