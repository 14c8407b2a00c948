//! The application's rules as async functions.

use super::{Refusal, Reply, RequestId, RoomHandler, Terms, Verdict};
use bytes::Bytes;
use std::sync::Arc;
use tokio::runtime::Handle;

/// A game's rules. Each async call runs as a task, and may await a database. None is cancelled when its phone goes,
/// and a drain, an evacuation and a hand-over [wait for it](moorline::Owed::calls).
/// One that panics counts as [`Refusal::TryAgain`].
///
/// Any call can come again for the same cause, on this gateway or another, since a phone repeats what had no answer.
pub trait Game: Send + Sync + 'static {
    /// Names the player whose token this is, in 1 to 255 bytes. A room has one seat for each name.
    fn login(&self, token: Bytes) -> impl Future<Output = Result<Bytes, Refusal>> + Send;

    /// Decides whether the player may be in the room. It is asked at each resume too.
    fn admit(&self, player: Bytes, room: u64) -> impl Future<Output = Result<Terms, Refusal>> + Send;

    /// Checks or rewrites a message, before any other member hears it. By default all pass. It runs on the connection's
    /// worker, so it must not block. A panic refuses the message.
    fn check(&self, player: &Bytes, room: u64, message: &[u8]) -> Verdict {
        let _ = (player, room, message);
        Verdict::Pass
    }

    /// Answers a request, in up to 1 MiB. By default all are denied.
    ///
    /// **A request can run twice.** Store the player, `id` and the answer in the transaction that does the work, and give a
    /// repeat the stored answer.
    fn request(
        &self,
        player: Bytes,
        id: RequestId,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes, Refusal>> + Send {
        let _ = (player, id, request);
        async { Err(Refusal::no_requests()) }
    }
}

pub(super) struct Spawner<G> {
    game: Arc<G>,
    runtime: Handle,
}

impl<G> Spawner<G> {
    pub fn new(game: G) -> Self {
        Self { game: Arc::new(game), runtime: Handle::current() }
    }
}

impl<G: Game> RoomHandler for Spawner<G> {
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
        let (game, token) = (self.game.clone(), Bytes::copy_from_slice(token));
        self.runtime.spawn(async move { reply.send(game.login(token).await) });
    }

    fn on_join(&self, player: &Bytes, room: u64, reply: Reply<Terms>) {
        let (game, player) = (self.game.clone(), player.clone());
        self.runtime.spawn(async move { reply.send(game.admit(player, room).await) });
    }

    fn on_publish(&self, player: &Bytes, room: u64, message: &[u8]) -> Verdict {
        self.game.check(player, room, message)
    }

    fn on_request(&self, player: &Bytes, id: RequestId, request: &[u8], reply: Reply<Bytes>) {
        let (game, player, request) = (self.game.clone(), player.clone(), Bytes::copy_from_slice(request));
        self.runtime.spawn(async move { reply.send(game.request(player, id, request).await) });
    }
}
