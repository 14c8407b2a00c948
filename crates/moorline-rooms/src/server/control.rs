//! What a game server does to a room from its own process.

use super::frames::{self, Frames};
use super::local;
use crate::wire::MESSAGE_MAX;
use crate::{Room, RoomConfig, Start};
use moorline::Endpoint;
use moorline_log::ledger::Command;
use std::future::poll_fn;
use std::task::Poll;
use tokio::sync::mpsc;

/// One room, for the process of a gateway or a game server. It needs no connection and no login, and nothing that it does is
/// checked. Clones are the same room, and any thread may use them.
///
/// In a cluster the room's players may be on any gateway, and the endpoint need not serve phones.
#[derive(Clone, Debug)]
pub struct RoomControl(moorline_core::rooms::Room);

/// Why a call of a [`RoomControl`] has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ServerError {
    /// The message is longer than [`MESSAGE_MAX`]. Nobody hears it.
    #[error("a message is at most {MESSAGE_MAX} bytes")]
    TooLong,
    /// The room's log was lost, or the endpoint stopped, before it answered. The call may or may not have taken effect.
    #[error("the room's log did not confirm the call, which may or may not have taken effect")]
    Unconfirmed,
}

impl RoomControl {
    /// The room with this number, by a server's [endpoint](moorline::Server::endpoint).
    pub fn new(endpoint: &Endpoint, room: u64) -> Self {
        Self(endpoint.room(room, &Frames))
    }

    /// The room's number.
    pub fn number(&self) -> u64 {
        self.0.name()
    }

    /// Hears the room and publishes to it as a phone does, with the same events and fates. Its messages have no sender's
    /// name, and it is not among the players. It keeps the room and its history for as long as it stays.
    ///
    /// It ends with [`End::Closed`](crate::End::Closed) when the endpoint shuts down or hands over. So await
    /// [`Room::decided`] first, and have a successor join from [`Room::position`].
    ///
    /// # Panics
    /// Outside a tokio runtime with timers, where it runs a task.
    pub fn join(&self) -> Room {
        self.join_from(Start::Now, RoomConfig::default())
    }

    /// [`Self::join`] from an earlier place in the room's order, or with other limits.
    pub fn join_from(&self, start: Start, config: RoomConfig) -> Room {
        local::join(self.0.clone(), start, config)
    }

    /// Gives a message with no sender's name to all who have a seat in the room, and waits until the log has it. A room in
    /// which nobody has a seat keeps nothing.
    ///
    /// It waits while 64 KiB of such messages are unconfirmed. If it is cancelled, the message may still be heard.
    pub async fn publish(&self, message: &[u8]) -> Result<(), ServerError> {
        if message.len() > MESSAGE_MAX {
            return Err(ServerError::TooLong);
        }
        self.submit(Command::Post(&frames::signed(&[], message))).await
    }

    /// Ends the player's seat, on whichever gateway it is, and also if the player is away. After `Ok` it hears and says
    /// nothing more there, and a join that was admitted earlier is put to the application again. It can ask to join again, so first
    /// see to it that it is not admitted. That also keeps it out if the room's log is lost before it has heard of the kick.
    pub async fn kick(&self, player: &[u8]) -> Result<(), ServerError> {
        self.submit(Command::Kick(&frames::player_member(player))).await
    }

    /// Kicks all members at one place in the room's order, game servers too. Whoever joins afterwards hears nothing from before.
    pub async fn close(&self) -> Result<(), ServerError> {
        self.submit(Command::Close).await
    }

    async fn submit(&self, command: Command<'_>) -> Result<(), ServerError> {
        let (sender, mut outcome) = mpsc::channel(1);
        poll_fn(|context| {
            let sender = sender.clone();
            let on_done = move |is_logged| _ = sender.try_send(is_logged);
            self.0.submit(command, Some(context.waker()), on_done).map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        drop(sender);
        if outcome.recv().await == Some(true) { Ok(()) } else { Err(ServerError::Unconfirmed) }
    }
}
