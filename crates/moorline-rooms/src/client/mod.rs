//! A phone's [`Session`] and [`Room`]s, which drive the rules of [`crate::phone`] over a failover's connections.
//!
//! `session` and `room` are the handles. They change the state in `shared`, and wake the `carrier`, which is the handler of the
//! connection in use. Nothing here needs a runtime or reads the system's clock unasked, so the simulator plays it as it is.

mod backoff;
mod beside;
mod builder;
mod carrier;
mod login;
mod patience;
mod pulse;
mod request;
pub(crate) mod room;
mod session;
mod shared;
mod streams;
mod waiters;

pub use builder::{SessionBuilder, SessionConfig};
pub use login::{Login, Tokens};
pub use request::{Request, RequestError};
pub use room::Room;
pub use session::{Session, Undelivered};

/// Reads the clock of the endpoint that carries a room.
pub(crate) type Clock = std::sync::Arc<dyn Fn() -> moorline_core::Instant + Send + Sync>;
