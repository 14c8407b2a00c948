//! The gateway's side: logins, requests and seats in rooms, in front of the application's own streams.
//!
//! `service` wraps the application's service, and `sorter` its handlers. `session` serves one connection's marked
//! streams, and asks the `hooks`. The core feeds each seat from its room's shared log, in the format of `frames`.
//! `control` and `local` are for a game server's own process.

mod alone;
mod control;
mod frames;
mod game;
mod guard;
mod hooks;
mod local;
mod login_note;
mod queue;
mod reply;
mod service;
mod session;
mod sorter;

pub use control::{RoomControl, ServerError};
pub use game::Game;
pub use hooks::{Refusal, RequestId, RoomHandler, Terms, Verdict};
pub use login_note::player_of;
pub use reply::Reply;
pub use sorter::LoggedIn;

use moorline::{BindError, Server, ServerBuilder, Service};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

/// What one connection may ask for. Start from `default()` and change fields.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Limits {
    /// The rooms that it may be in at once. A further join ends with [`End::Full`](crate::End::Full), unless a room is
    /// left within a second. 64.
    pub rooms: usize,
    /// The logins, joins and requests that may await the application's reply. A further one is reset, and the phone
    /// repeats it. 128.
    pub calls: usize,
    /// How many joins a second it may make, after a first twice `rooms`, since each can cost a replay. A further one is
    /// reset, and the phone repeats it. 8.
    pub joins_per_second: u32,
    /// How many bytes a second it may publish, after a first second's worth. Each message counts with its sender's name and
    /// 64 more, and a refused one as at least 2 KiB. Past it the phone is slowed, and loses nothing. 256 KiB, with which one
    /// player cannot push the last 10 s out of a room's history, even by dialling again.
    pub bytes_per_second: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { rooms: 64, calls: 128, joins_per_second: 8, bytes_per_second: 256 << 10 }
    }
}

struct Shared {
    hooks: Box<dyn RoomHandler>,
    limits: Limits,
    ignores_openings: bool,
    calls: reply::Calls,
    queue: queue::Queue,
    /// It has only rooms, so each connection's timer is the deadline of its login.
    is_alone: bool,
}

/// Serves sessions and rooms by an application's rules. It works the same on one gateway and in a cluster.
///
/// Moves, drains and take-overs need nothing from the application: a login passes with its connection, and its rooms resume.
#[must_use]
pub struct Rooms(Shared);

impl Rooms {
    /// Runs each of the game's async calls as a task of the current tokio runtime.
    ///
    /// # Panics
    /// Outside a runtime.
    pub fn new(game: impl Game) -> Self {
        Self::with_handler(game::Spawner::new(game))
    }

    /// Calls `handler` on each connection's worker. This needs no runtime.
    pub fn with_handler(handler: impl RoomHandler) -> Self {
        let hooks = Box::new(guard::Guarded(handler));
        Self(Shared {
            hooks,
            limits: Limits::default(),
            ignores_openings: false,
            calls: Default::default(),
            queue: Default::default(),
            is_alone: false,
        })
    }

    /// Replaces the default limits.
    pub fn limits(self, limits: Limits) -> Self {
        Self(Shared { limits, ..self.0 })
    }

    /// Says that the application's handlers have no [`on_stream_opened`](moorline::Handler::on_stream_opened). A successor
    /// without rooms can then take a connection over although one of its streams has no first byte yet. Otherwise it closes
    /// that connection, since it cannot tell the application of the stream.
    pub fn ignoring_openings(self) -> Self {
        Self(Shared { ignores_openings: true, ..self.0 })
    }

    /// Starts a server that has only rooms and requests. It closes a connection that sends any other stream, or has not
    /// logged in after 10 s, unless its login waits behind others that the application is working through.
    pub fn serve(self, builder: ServerBuilder, address: SocketAddr) -> Result<Server, BindError> {
        Self(Shared { is_alone: true, ..self.0 }).beside(builder).serve(address, alone::Alone)
    }

    /// Has `builder`'s server serve rooms too, whether it is then started with handlers or as a listener.
    ///
    /// The application gets all datagrams, and every stream that does not begin with [`MARK`](crate::wire::MARK). So it hears
    /// of a peer's bidirectional stream only at its first byte. Those do not wait for the login: see [`LoggedIn`] and
    /// [`player_of`]. A connection moves or passes a take-over if the application's part of it can.
    pub fn beside(self, builder: ServerBuilder) -> ServerBuilder {
        builder.wrap_service(|service| Arc::new(self.in_front_of(service)))
    }

    /// The service that [`Self::beside`] puts in the place of `service`.
    pub fn in_front_of(self, service: Arc<dyn Service>) -> impl Service {
        service::InFront { shared: Arc::new(self.0), inner: service }
    }
}

impl fmt::Debug for Rooms {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Rooms").field(&self.0.limits).finish()
    }
}
