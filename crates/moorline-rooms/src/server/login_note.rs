//! A connection's player, where its handles can read it with no word to the worker, and after the connection's end.

use bytes::Bytes;
use moorline::Turn;
use std::sync::Arc;
use tokio::sync::SetOnce;

type Player = SetOnce<Option<Bytes>>;

/// Waits for the connection's login, and gives its player, also once the connection has ended. `None` if the login is denied,
/// the connection ends or moves before its login has passed, or its server has no rooms.
pub async fn player_of(connection: &moorline::Connection) -> Option<Bytes> {
    connection.layers_note::<Player>()?.wait().await.clone()
}

/// The handler's end. It is empty unless the connection has handles.
pub(super) struct LoginNote(Option<Arc<Player>>);

impl LoginNote {
    /// `make` makes the application's handler.
    pub fn offer<R>(turn: &mut Turn<'_>, make: impl FnOnce(&mut Turn<'_>) -> R) -> (R, Self) {
        let (made, note) = turn.offering_note(|| Arc::new(Player::new()), make);
        (made, Self(note.and_then(|note| note.downcast().ok())))
    }

    /// Only the first call counts.
    pub fn set(&mut self, player: Option<&Bytes>) {
        self.0.take().into_iter().for_each(|note| _ = note.set(player.cloned()));
    }
}

impl Drop for LoginNote {
    fn drop(&mut self) {
        self.set(None);
    }
}
