//! Back-pressure between gateways. One whose members are behind tells the room's ledger at each tick, and one whose
//! publishers wait for that asks as often. journal/waiting-for-members.md has the reasons.

use super::{LocalRoom, Rooms};
use moorline_log::RoomId;
use moorline_log::ledger::{Command, Lag};

impl LocalRoom {
    /// Whether it has something to say or to ask at the next tick.
    pub(super) fn needs_report(&self) -> bool {
        self.is_held || self.owes_lag
    }
}

impl Rooms {
    pub(super) fn report_lag(&mut self, id: RoomId) {
        // Reports must not pile up behind a shard that answers nothing.
        let is_stalled = self.shard(id).is_probed;
        let Some(room) = self.find(id).filter(|_| !is_stalled) else { return };
        let lag = Lag { least: room.group.least_lag().unwrap_or(0), is_full: room.is_backed_up };
        if room.needs_report() || lag != Lag::default() {
            room.owes_lag = lag != Lag::default();
            self.submit_unawaited(id, Command::Lag(lag));
        }
    }

    pub(super) fn ask_lag(&mut self, id: RoomId) {
        self.find(id).into_iter().for_each(|room| room.owes_lag = true);
        self.crowded.insert(id);
    }

    /// Each answer to one of this gateway's commands says whether another gateway `is_full`.
    pub(super) fn hold(&mut self, id: RoomId, is_full: bool) {
        if (is_full || !self.crowded.is_empty())
            && let Some(room) = self.find(id).filter(|room| room.is_held != is_full)
        {
            room.is_held = is_full;
            self.crowded.insert(id);
            self.let_in(id);
        }
    }
}
