//! The gateway's rules for rooms that resume. Like Harbor, they let anybody in.

use moorline::Bytes;
use moorline_rooms::wire::PLAYER_MAX;
use moorline_rooms::{Refusal, Reply, RequestId, RoomHandler, Terms};

/// Rooms from this number on have no presence and name no senders, as Harbor's have not.
const FIRST_PLAIN_ROOM: u64 = 1 << 32;

pub struct OpenRooms;

impl RoomHandler for OpenRooms {
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
        reply.send(match token.len() {
            1..=PLAYER_MAX => Ok(Bytes::copy_from_slice(token)),
            _ => Err(Refusal::denied(format!("the token is the player's name, of 1 to {PLAYER_MAX} bytes"))),
        });
    }

    fn on_join(&self, _: &Bytes, room: u64, reply: Reply<Terms>) {
        reply.send(Ok(Terms::default().presence(room < FIRST_PLAIN_ROOM).named(room < FIRST_PLAIN_ROOM)));
    }

    fn on_request(&self, _: &Bytes, _: RequestId, request: &[u8], reply: Reply<Bytes>) {
        reply.send(Ok(Bytes::copy_from_slice(request)));
    }
}
