//! A room as bytes, for a recruit or a successor: a version, `Saved` in postcard's format, and the packed history.
//!
//! Any change to `Saved`, `Seat` or a record of the history needs a new version.

use super::history::{History, Mark};
use super::seats::Seat;
use super::{Ledger, encode};
use crate::Millis;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

const VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Saved<'a> {
    log: u64,
    is_group: bool,
    last_seat: u64,
    seats: Cow<'a, [Seat]>,
    due: Millis,
    history_start: Mark,
    head: u64,
}

pub(super) fn write(ledger: &Ledger, out: &mut Vec<u8>) {
    let &Ledger { log, is_group, last_seat, ref seats, present: _, ref history } = ledger;
    let (history_start, head) = (history.start(), history.head());
    out.push(VERSION);
    encode(&Saved { log, is_group, last_seat, seats: seats.all().into(), due: seats.due(), history_start, head }, out);
    history.copy(history_start.index, head, out);
}

pub(super) fn read(bytes: &[u8]) -> Option<Ledger> {
    let (saved, packed) = postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
    let Saved { log, is_group, last_seat, seats, due, history_start, head } = saved;
    let history = History::load(history_start, packed).filter(|history| history.head() == head)?;
    let shown = seats.iter().filter(|seat| seat.is_announced && seat.state.is_present());
    let present = shown.map(|seat| seat.member.clone()).collect();
    Some(Ledger { log, is_group, last_seat, seats: super::Seats::restore(seats.into_owned(), due), present, history })
}
