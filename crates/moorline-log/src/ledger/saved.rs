//! A room as bytes, for a recruit or a successor: a version, `Saved` in postcard's format, and the packed history.
//!
//! Any change to `Saved`, `Seat` or a record of the history needs a new version.

use super::history::{History, Mark};
use super::seats::Seat;
use super::{Ledger, encode};
use crate::Millis;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::HashMap;

const VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Saved<'a> {
    log: u64,
    is_group: bool,
    last_seat: u64,
    seats: Cow<'a, [Seat]>,
    due: Millis,
    held_until: Millis,
    history_start: Mark,
    head: u64,
}

pub(super) fn write(ledger: &Ledger, out: &mut Vec<u8>) {
    let &Ledger { log, is_group, last_seat, ref seats, present: _, lags: _, ref history, ref holds, ref copied_ahead } =
        ledger;
    let (from, head) = (history.oldest().max(copied_ahead.get()), history.head());
    let history_start = history.copy(from, from, out);
    out.push(VERSION);
    let (seats, due, held_until) = (seats.all().into(), seats.due(), holds.until().unwrap_or(0));
    encode(&Saved { log, is_group, last_seat, seats, due, held_until, history_start, head }, out);
    history.copy(from, head, out);
}

pub(super) fn read(bytes: &[u8]) -> Option<Ledger> {
    let (saved, packed) = postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
    let Saved { log, is_group, last_seat, seats, due, held_until, history_start, head } = saved;
    let history = History::load(history_start, packed).filter(|history| history.head() == head)?;
    let shown = seats.iter().filter(|seat| seat.is_announced && seat.state.is_present());
    let present = shown.map(|seat| seat.member.clone()).collect();
    Some(Ledger {
        log,
        is_group,
        last_seat,
        seats: super::Seats::restore(seats.into_owned(), due),
        present,
        history,
        lags: super::Lags::default(),
        holds: super::Holds::restore(held_until),
        copied_ahead: 0.into(),
    })
}

impl Ledger {
    /// Appends its history so far, for a successor's [`Histories`]. From then on `save` leaves that part out, so that a
    /// take-over's freeze need not copy it. Call it again for each attempt, and never in a cluster, whose recruits need it all.
    pub fn copy_ahead(&self, out: &mut Vec<u8>) {
        let (start, head) = (self.history.start(), self.history.head());
        encode(&(VERSION, self.log, start), out);
        self.history.copy(start.index, head, out);
        self.copied_ahead.set(head);
    }
}

/// The histories that a predecessor has copied ahead of its rooms, by their logs' IDs.
#[derive(Debug, Default)]
pub struct Histories(HashMap<u64, History>);

impl Histories {
    /// `None` if the bytes are not from [`Ledger::copy_ahead`].
    pub fn add(&mut self, bytes: &[u8]) -> Option<()> {
        let ((log, start), packed) = postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
        self.0.insert(log, History::load(start, packed)?);
        Some(())
    }

    /// Gives a restored room its earlier history. Without it, a resume from there has a gap.
    pub fn complete(&mut self, ledger: &mut Ledger) {
        self.0.remove(&ledger.log).into_iter().for_each(|earlier| ledger.history.follow(earlier));
    }
}
