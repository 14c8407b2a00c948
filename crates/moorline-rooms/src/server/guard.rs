//! Keeps a panic in the application's rules from ending the connection. The phone would repeat its cause on the next one.

use super::{Reply, RequestId, RoomHandler, Terms, Verdict};
use bytes::Bytes;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// A call that panics drops its [`Reply`], which has the phone try again.
pub(super) struct Guarded<H>(pub H);

fn guard<T>(call: &str, run: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(run)).inspect_err(|_| tracing::error!("the game has panicked at {call}")).ok()
}

impl<H: RoomHandler> RoomHandler for Guarded<H> {
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
        guard("a login", || self.0.on_login(token, reply));
    }

    fn on_join(&self, player: &Bytes, room: u64, reply: Reply<Terms>) {
        guard("a join", || self.0.on_join(player, room, reply));
    }

    fn on_publish(&self, player: &Bytes, room: u64, message: &[u8]) -> Verdict {
        guard("a message, which is refused", || self.0.on_publish(player, room, message)).unwrap_or(Verdict::Refuse)
    }

    fn on_request(&self, player: &Bytes, id: RequestId, request: &[u8], reply: Reply<Bytes>) {
        guard("a request", || self.0.on_request(player, id, request, reply));
    }
}
