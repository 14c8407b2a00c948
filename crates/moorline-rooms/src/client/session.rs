//! A session's handle.

use super::room::Slot;
use super::shared::Shared;
use super::{Request, Room, SessionBuilder, Tokens};
use crate::Start;
use crate::phone::{End, RoomConfig};
use moorline::{Client, Connection};
use moorline_core::{ConnectionError, Dial, DialError, FailoverRef};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use thiserror::Error;

/// A session has ended, and not all that was published is accounted for. Each room's events say which messages.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("{unknown} messages have an unknown fate, and {unsent} were never sent: {cause}")]
#[non_exhaustive]
pub struct Undelivered {
    /// How many had [`Fate::Unknown`](crate::Fate::Unknown), in the session's whole life.
    pub unknown: u64,
    /// How many had [`Fate::Expired`](crate::Fate::Expired) because their room or the session ended.
    pub unsent: u64,
    /// Why the session ended.
    pub cause: End,
}

/// A player's tie to whichever gateway works.
///
/// It dials, logs in and joins its rooms again by itself, after a gateway's death or drain, a suspend, or a tunnel of any
/// length. It ends when it is closed, when the server refuses its login or closes with a code other than 0, when every gateway
/// has failed in TLS, or when its [`Client`] is dropped.
///
/// Clones share it. Once they and its rooms and requests are all dropped, it closes in the background. Every `async` method is
/// cancel-safe, and needs no particular runtime.
#[derive(Clone)]
pub struct Session(Arc<Hold>);

struct Hold(Arc<Shared>);

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.begin_close();
    }
}

impl Session {
    /// Begins to dial `gateways` in order, with default settings. Each one's certificate must be valid for `server_name`.
    pub fn new(
        client: &Client,
        gateways: &[SocketAddr],
        server_name: &str,
        tokens: impl Tokens,
    ) -> Result<Self, DialError> {
        Self::builder(tokens).dial(client.endpoint(), client.dials(gateways, server_name))
    }

    /// Starts setting one up.
    pub fn builder(tokens: impl Tokens) -> SessionBuilder {
        SessionBuilder::new(tokens)
    }

    pub(super) fn of(shared: Arc<Shared>) -> Self {
        Self(Arc::new(Hold(shared)))
    }

    fn shared(&self) -> &Arc<Shared> {
        &self.0.0
    }

    /// Joins a room, and hears from then on. It returns at once, and the room can take messages at once.
    /// [`Event::Entered`](crate::Event::Entered) or [`Event::Ended`](crate::Event::Ended) says how it went.
    pub fn join(&self, room: u64) -> Room {
        self.join_from(room, Start::Now)
    }

    /// [`Self::join`] for a late joiner, who first hears the room's history, or what came after a snapshot.
    pub fn join_from(&self, room: u64, start: Start) -> Room {
        self.join_with(room, start, self.shared().config.room)
    }

    /// [`Self::join_from`] with settings other than the session's.
    pub fn join_with(&self, room: u64, start: Start, config: RoomConfig) -> Room {
        let shared = self.shared();
        let slot = Slot::new(room, start, &config, shared.clock.clone());
        shared.add_room(&slot);
        Room::new(slot, self.0.clone())
    }

    /// Sends a request, and again on each new connection until it is answered.
    ///
    /// **The server may run it more than once.** Each try has the same ID, so a server that stores the ID in the transaction
    /// that does the work can do it only once.
    pub fn request(&self, body: impl AsRef<[u8]>) -> Request {
        let shared = self.shared().clone();
        Request { number: shared.add_request(body.as_ref()), shared, _owner: self.0.clone() }
    }

    /// The random number that tells this session's requests from those of the player's other sessions.
    pub fn instance(&self) -> u64 {
        self.shared().instance
    }

    /// Waits until a gateway has accepted the login. Nothing else has to wait for this.
    pub async fn logged_in(&self) -> Result<(), End> {
        self.shared().wait(|state| state.end.clone().map(Err).or(state.is_logged_in.then_some(Ok(())))).await
    }

    /// The connection in use, once it is logged in, for raw streams and datagrams. Those do not resume: when the connection ends,
    /// call this again. Closing it ends the session.
    ///
    /// # Panics
    /// If the session gives its connections to a service, by [`SessionBuilder::beside`].
    pub async fn connection(&self) -> Result<Connection, End> {
        assert!(self.shared().beside.is_none(), "this session's raw streams go to its service");
        let is_usable = |connection: &Connection| connection.close_reason().is_none();
        let next = |state: &super::shared::State| {
            let connection = state.connection.clone().filter(|it| state.is_logged_in && is_usable(it));
            state.end.clone().map(Err).or(connection.map(Ok))
        };
        self.shared().wait(next).await
    }

    /// The last dial that has failed or connection that has ended, since a login last passed.
    pub fn last_failure(&self) -> Option<(SocketAddr, ConnectionError)> {
        self.shared().read(|state| state.last_failure.clone())
    }

    /// Replaces the list of gateways, as for a new match. The connection in use stays.
    pub fn set_dials(&self, dials: Vec<Dial>) -> Result<(), DialError> {
        self.failover().map_or(Ok(()), |failover| failover.set_dials(dials))
    }

    /// What dials for it, until it ends.
    #[doc(hidden)]
    pub fn failover(&self) -> Option<FailoverRef> {
        self.shared().read(|state| state.failover.clone())
    }

    /// Why the session has ended, once it has.
    pub async fn ended(&self) -> End {
        self.shared().wait(|state| state.end.clone()).await
    }

    /// Leaves every room, waits for all fates and answers, and closes the connection. It is `Ok` only if no message of the
    /// session's whole life has an unknown fate, and none had to be given up unsent.
    ///
    /// It gives up after [`SessionConfig::close_timeout`](super::SessionConfig::close_timeout), or if a dial is under way by
    /// then, when that fails. The connection's own graceful close follows, for raw streams.
    pub async fn close(&self) -> Result<(), Undelivered> {
        self.shared().begin_close();
        self.shared().wait(|state| state.driver.is_none().then(|| state.outcome())?).await
    }

    /// Ends the session now, and says what [`Self::close`] would of that. The rooms hear that the player has left only once
    /// the server's grace has passed.
    pub fn abort(&self) -> Result<(), Undelivered> {
        self.shared().finish(End::Closed, true);
        self.shared().read(|state| state.outcome()).expect("it has just ended")
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Session").field("instance", &self.instance()).finish_non_exhaustive()
    }
}
