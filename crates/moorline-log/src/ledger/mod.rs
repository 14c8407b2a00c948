//! One room, as a state machine over its shard's log. It serves players that resume and raw groups alike.
//!
//! A gateway submits [`Command`]s. Every copy applies them to its [`Ledger`], and each gateway that is concerned hears
//! [`Events`].
//!
//! A room has one *seat* for each member, which outlives streams and gateways. A *turn* is one stay in a seat. Each join
//! fences the turn before it, so the count of messages in its answer is final, and the member knows what to send again.
//!
//! Only history, holds and lags differ between copies, since each trims its own. That can turn a replay into a gap, or let a
//! publisher go on early, and changes nothing else.

mod command;
mod endings;
mod event;
mod history;
mod holds;
mod joining;
mod lags;
mod present;
mod retention;
mod rules;
mod saved;
mod seats;
#[cfg(test)]
mod tests;
mod welcome;

pub use command::{Command, Join, Position, Start, Stay, Turn};
pub use event::{End, Entry, Event, Events, Welcome};
pub use history::{HistoryLimits, Replay, Replayed};
pub use lags::Lag;
pub use saved::Histories;

use crate::wire::put as encode;
use crate::{Effects, Fraction, Kept, Millis, Room, RoomId, Step, Sweep, mix};
use history::History;
use holds::Holds;
use lags::Lags;
use present::Present;
use rules::Context;
use seats::Seats;
use std::cell::Cell;

/// How long a player's seat is kept once it is not present. After that its undecided messages stay unknown.
pub const PLAYER_SEAT_TIME: Millis = 600_000;
/// The same in a raw group, where it only keeps the room and its history for a member that is moving.
pub const GROUP_SEAT_TIME: Millis = 10_000;
/// How long a kick or a close is kept for a player that has not acknowledged it, as when its app sleeps.
pub const VERDICT_TIME: Millis = 24 * 3_600_000;
/// The most that the names of those present may take together, so that a welcome fits in 1 MiB.
pub const PRESENT_LEN_MAX: usize = (1 << 20) - 40;

/// How long a gateway may be silent before its players' turns end. They resume, so this only outlasts ordinary pauses.
const PLAYER_PATIENCE: Millis = 10_000;
/// A raw member cannot resume, so it keeps its turn for as long as a phone waits for a paused gateway by default.
const GROUP_PATIENCE: Millis = 30_000;

/// One room's state. It is forgotten with its last seat.
#[derive(Clone, Debug)]
pub struct Ledger {
    log: u64,
    is_group: bool,
    last_seat: u64,
    seats: Seats,
    present: Present,
    /// Entries up to this index belong to members who had all ended before the next came, so [`Start::Oldest`] leaves them out.
    past_since: u64,
    /// No later seat hears entries up to this index, whatever position it names.
    closed_at: u64,
    /// Since its last close it has forgotten or replaced a seat that had not ended, or had a resume from one.
    has_lost_seats: bool,
    history: History,
    lags: Lags,
    holds: Holds,
    /// A successor has been given the history up to this index.
    copied_ahead: Cell<u64>,
}

impl Room for Ledger {
    type Settings = HistoryLimits;

    fn new(step: &Step) -> Self {
        // A room that is made again must not take an old position or seat for one of its own.
        let (log, is_group) = (mix(step.log ^ mix(step.index)).max(1), matches!(step.room, RoomId::Group(_)));
        Self {
            log,
            is_group,
            last_seat: 0,
            seats: Seats::default(),
            present: Present::default(),
            past_since: 0,
            closed_at: 0,
            has_lost_seats: false,
            history: History::default(),
            lags: Lags::default(),
            holds: Holds::default(),
            copied_ahead: Cell::new(0),
        }
    }

    fn apply(&mut self, step: &Step, command: &[u8], limits: &HistoryLimits, effects: &mut Effects) {
        let cx = &mut Context { now: step.now, history_len_max: limits.len_max, effects };
        match (Command::decode(command), step.source) {
            (Some(Command::Gone(gone)), _) => self.detach_all(gone, cx),
            (Some(Command::Tick), _) => self.expire(Fraction::ALL, cx),
            (Some(Command::Forget(share)), _) => self.expire(share, cx),
            (Some(command), Some(source)) => self.obey(source, command, cx),
            _ => {}
        }
    }

    fn upkeep(&self, &Sweep { now, silence, rations, .. }: &Sweep<'_>, command: &mut Vec<u8>) {
        let patience = if self.is_group { GROUP_PATIENCE } else { PLAYER_PATIENCE };
        if let Some(gone) = self.seats.readers().find(|&reader| silence(reader) > patience) {
            Command::Gone(gone).encode(command);
        } else if self.has_spent_seats(rations.seat_time, now) {
            Command::Forget(rations.seat_time).encode(command);
        } else if self.seats.due() <= now {
            Command::Tick.encode(command);
        }
    }

    fn trim(&mut self, sweep: &Sweep<'_>, limits: &HistoryLimits) -> Kept {
        self.holds.forget_lapsed(sweep.now);
        let is_held = self.holds.until().is_some();
        let kept = if is_held { self.trim_held(sweep, limits) } else { self.trim_unheld(sweep, limits) };
        Kept { vacant: self.vacant_len(), ..kept }
    }

    fn is_over(&self) -> bool {
        self.seats.all().is_empty()
    }

    fn bytes_held(&self) -> usize {
        self.seats.footprint() + self.present.footprint() + self.holds.footprint() + self.history.footprint()
    }

    fn save(&self, out: &mut Vec<u8>) {
        saved::write(self, out);
    }

    fn restore(bytes: &[u8]) -> Option<Self> {
        saved::read(bytes)
    }
}
