//! A room as bytes, for a recruit or a successor: a version, `Saved` in postcard's format, and the packed history.
//!
//! Any change to `Saved`, `Seat` or a record of the history needs a new version, which 0.3.0 could not take over from. So what
//! came later is in an `Annex`. That is saved as the name of a last seat, which 0.3.0 forgets as one that has run out.

use super::history::{History, Mark};
use super::seats::{Claim, Seat};
use super::{Ledger, Present, encode};
use crate::Millis;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

const VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Saved<S> {
    log: u64,
    is_group: bool,
    last_seat: u64,
    seats: Vec<S>,
    due: Millis,
    held_until: Millis,
    history_start: Mark,
    head: u64,
}

#[derive(Serialize, Deserialize)]
struct Annex {
    due: Millis,
    past_since: u64,
    closed_at: u64,
    has_lost_seats: bool,
    /// By the seats' places.
    claims: Vec<(usize, Claim)>,
}

impl Annex {
    /// No player's or game server's name begins with this.
    const MARK: u8 = 0xff;

    fn seat_for(ledger: &Ledger) -> Option<Seat> {
        let claims = ledger.seats.all().iter().map(|seat| seat.claim).enumerate();
        let claims = Vec::from_iter(claims.filter(|it| it.1 != Claim::default()));
        let &Ledger { past_since, closed_at, has_lost_seats, .. } = ledger;
        (past_since > 0 || closed_at > 0 || has_lost_seats || !claims.is_empty()).then(|| {
            let mut name = vec![Self::MARK];
            encode(&Self { due: ledger.seats.due(), past_since, closed_at, has_lost_seats, claims }, &mut name);
            Seat::vacant(&name)
        })
    }
}

pub(super) fn write(ledger: &Ledger, out: &mut Vec<u8>) {
    let &Ledger { log, is_group, last_seat, ref seats, ref history, ref holds, ref copied_ahead, .. } = ledger;
    let (from, head) = (history.oldest().max(copied_ahead.get()), history.head());
    let history_start = history.copy(from, from, out);
    out.push(VERSION);
    let annex = Annex::seat_for(ledger);
    let (due, held_until) = (if annex.is_some() { 0 } else { seats.due() }, holds.until().unwrap_or(0));
    let seats = Vec::from_iter(seats.all().iter().chain(&annex));
    encode(&Saved { log, is_group, last_seat, seats, due, held_until, history_start, head }, out);
    history.copy(from, head, out);
}

pub(super) fn read(bytes: &[u8]) -> Option<Ledger> {
    let (saved, packed) = postcard::take_from_bytes::<Saved<Seat>>(bytes.strip_prefix(&[VERSION])?).ok()?;
    let Saved { log, is_group, last_seat, mut seats, due, held_until, history_start, head } = saved;
    let history = History::load(history_start, packed).filter(|history| history.head() == head)?;
    let annex = seats.pop_if(|seat| seat.number == 0 && seat.state.until() == Some(0));
    let Annex { due, past_since, closed_at, has_lost_seats, claims } = match annex {
        Some(seat) => postcard::from_bytes(seat.member.strip_prefix(&[Annex::MARK])?).ok()?,
        None => Annex { due, past_since: 0, closed_at: 0, has_lost_seats: false, claims: Vec::new() },
    };
    for (at, claim) in claims {
        seats.get_mut(at)?.claim = claim;
    }
    let mut present = Present::default();
    seats.iter().filter(|seat| seat.is_listed()).for_each(|seat| present.set(&seat.member, true));
    Some(Ledger {
        log,
        is_group,
        last_seat,
        seats: super::Seats::restore(seats, due),
        present,
        past_since,
        closed_at,
        has_lost_seats,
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
