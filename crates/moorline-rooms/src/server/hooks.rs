//! What the application decides, on a connection's worker.

use super::Reply;
use bytes::Bytes;
use std::time::Duration;

/// A game's rules, as calls on the connection's worker. They must not block. Each [`Reply`] may be given at once, or later
/// from any thread. [`Game`](super::Game) has the same calls as async functions.
///
/// Any call can come again for the same cause, on this gateway or another, since a phone repeats what had no answer.
/// A panic refuses a message, and counts as [`Refusal::TryAgain`] in the other calls.
pub trait RoomHandler: Send + Sync + 'static {
    /// Names the player whose token this is, in 1 to 255 bytes. A room has one seat for each name.
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>);

    /// Decides whether the player may be in the room. It is asked at each resume too.
    fn on_join(&self, player: &Bytes, room: u64, reply: Reply<Terms>);

    /// Checks or rewrites a message, before any other member hears it. By default all pass.
    fn on_publish(&self, player: &Bytes, room: u64, message: &[u8]) -> Verdict {
        let _ = (player, room, message);
        Verdict::Pass
    }

    /// Answers a request, in up to 1 MiB. By default all are denied.
    ///
    /// **A request can run twice.** Store the player, `id` and the answer in the transaction that does the work, and give a
    /// repeat the stored answer.
    fn on_request(&self, player: &Bytes, id: RequestId, request: &[u8], reply: Reply<Bytes>) {
        let _ = (player, id, request);
        reply.send(Err(Refusal::no_requests()));
    }
}

/// Why a login, a join or a request is not granted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Refusal {
    /// The phone is given this reason, of which 1,024 bytes are sent, and does not try again.
    #[error("denied: {0}")]
    Denied(String),
    /// The server cannot say now, as when its database is down. The phone tries again.
    #[error("the server cannot say now")]
    TryAgain,
}

impl Refusal {
    /// [`Self::Denied`] with this reason.
    pub fn denied(reason: impl Into<String>) -> Self {
        Self::Denied(reason.into())
    }

    pub(super) fn no_requests() -> Self {
        Self::denied("this server takes no requests")
    }
}

/// What becomes of a player's message.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Verdict {
    /// The room hears it as it is.
    Pass,
    /// The room hears this in its place. More than 64 KiB counts as a refusal.
    Replace(Vec<u8>),
    /// Nobody hears it, and its sender is told so.
    Refuse,
}

/// The same for each repeat of one of a player's requests, and for no other request of that player.
///
/// The phone chooses it, so store it together with the player's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    /// Random for each of the phone's sessions.
    pub instance: u64,
    /// Counts that session's requests.
    pub number: u64,
}

/// On what terms a player is in a room. Start from `default()`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub struct Terms {
    pub(super) has_presence: bool,
    pub(super) is_named: bool,
    pub(super) sees_past: bool,
    pub(super) grace_ms: u32,
}

impl Default for Terms {
    fn default() -> Self {
        Self { has_presence: true, is_named: true, sees_past: true, grace_ms: 30_000 }
    }
}

impl Terms {
    /// Whether the room hears the player come and go, and lists it among those present. On. Turn it off in a room of
    /// more than a few hundred, where each join would reach them all.
    pub fn presence(self, has_presence: bool) -> Self {
        Self { has_presence, ..self }
    }

    /// Whether the player's messages carry its name. On. Without it they look like the server's own, so turn it off only
    /// where each message is rewritten to say whose it is, or where that does not matter.
    pub fn named(self, is_named: bool) -> Self {
        Self { is_named, ..self }
    }

    /// Whether the player may ask for what the room said before it joined. On.
    pub fn history(self, sees_past: bool) -> Self {
        Self { sees_past, ..self }
    }

    /// How long the player stays present after its stream or its gateway is known to be gone. 30 s.
    pub fn grace(self, grace: Duration) -> Self {
        Self { grace_ms: grace.as_millis().try_into().unwrap_or(u32::MAX), ..self }
    }
}
