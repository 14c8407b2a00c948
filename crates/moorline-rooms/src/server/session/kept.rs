//! The seats that a connection had before a move or a take-over. Its phone may be asleep, and must stay present meanwhile.

use crate::server::frames::{self, Frames};
use moorline::Turn;
use moorline_core::rooms::Seat;
use moorline_log::ledger::Stay;

/// It lasts until the room's next JOIN is admitted or refused, or the connection ends.
pub(super) struct Kept {
    pub room: u64,
    pub attempt: u64,
    _seat: Seat,
}

impl Kept {
    pub fn new(turn: &Turn<'_>, player: &[u8], instance: u64, room: u64, attempt: u64) -> Self {
        let stay = Stay { member: &frames::player_member(player), instance, attempt };
        Self { room, attempt, _seat: turn.room(room, &Frames).keep_seat(stay) }
    }
}
