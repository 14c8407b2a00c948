//! An application is given no more than its receive rate allows. P1's rules see to it that nothing is lost.

use super::{Checker, End, SLACK, Verdict, demand};
use crate::world::SECOND;
use moorline_core::Instant;

/// The last piece that is offered may overdraw the second's worth by less than this.
const PIECE: u64 = 100;

/// One end's limit, which it set as it was established.
#[derive(Clone, Copy)]
pub(super) struct Rate {
    bytes_per_second: u64,
    given: u64,
    offered_at: Instant,
}

impl Rate {
    pub fn new(bytes_per_second: u32) -> Self {
        Self { bytes_per_second: bytes_per_second.into(), given: 0, offered_at: Instant::default() }
    }
}

impl Checker {
    pub(super) fn note_offer(&mut self, reader: End) {
        let now = self.now;
        self.party_mut(reader).rate.iter_mut().for_each(|rate| rate.offered_at = now);
    }

    /// How long a limit can explain that a reader has waited `since` then. An offer leaves a debt of a second at most,
    /// so some stream has one in each second, and every stream is ahead only once.
    pub(super) fn rate_holds_until(&self, reader: End, since: Instant) -> Option<Instant> {
        let (rate, streams) = (self.party(reader).rate?, self.party(reader.peer()).flows.len() as u64);
        Some((rate.offered_at.max(since) + SECOND).min(since + streams * SECOND) + SLACK)
    }

    pub(super) fn judge_rate(&mut self, reader: End, length: usize) -> Verdict {
        let party = self.party(reader);
        let Some(mut rate) = party.rate else { return Ok(()) };
        // A close, a drain and a record let through what has arrived.
        let is_lifted = !party.close_codes.is_empty()
            || self.wire(reader).is_some_and(|wire| wire.ended_at != Instant::default())
            || self.latest(reader, |it| it.drained_until.max(it.shut_down_at).max(it.reloaded_at))
                >= party.established_at;
        if is_lifted {
            return Ok(());
        }
        rate.given += length as u64;
        let allowed =
            rate.bytes_per_second * (self.worked_until - self.pair(reader).dialed_at + SECOND) / SECOND + PIECE;
        demand!(rate.given <= allowed, "receive rate", "{reader} has read {} bytes of {allowed} allowed", rate.given);
        if rate.given > allowed * 3 / 4 {
            self.reach("judged: a reader near its receive rate");
        }
        self.party_mut(reader).rate = Some(rate);
        Ok(())
    }
}
