//! How far anybody has read a log. A home that is not heard goes on sending, so once its log has ended it asks.

use crate::cluster::groups::frame::Reading;

/// One attach of a gateway's.
pub(super) struct Stay {
    pub gateway: u16,
    /// `None` if it came with the log.
    pub attempt: Option<u64>,
    pub sent: u64,
}

#[derive(Default)]
pub(in crate::cluster::groups) struct Reach {
    /// Somebody may have read this far, and nobody is left to ask.
    known: u64,
    /// Those that have ended, and were sent more.
    stays: Vec<Stay>,
}

impl Reach {
    pub(super) fn raise(&mut self, offset: u64) {
        self.known = self.known.max(offset);
        self.stays.retain(|stay| stay.sent > self.known);
    }

    pub(super) fn note(&mut self, stay: Stay) {
        self.stays.extend((stay.sent > self.known).then_some(stay));
    }

    /// `None` until all have answered.
    pub(super) fn end(&self) -> Option<u64> {
        self.stays.is_empty().then_some(self.known)
    }

    pub fn awaited(&self) -> impl Iterator<Item = u16> {
        self.stays.iter().map(|stay| stay.gateway)
    }

    /// A gateway that cannot say may have read all that it was sent.
    pub fn on_answer(&mut self, gateway: u16, Reading { offset, since, until }: Reading) {
        let is_recalled = |attempt: u64| attempt.wrapping_sub(since) < until.wrapping_sub(since);
        let read = |stay: Stay| offset.or(stay.attempt.is_some_and(is_recalled).then_some(0)).unwrap_or(stay.sent);
        let furthest = self.stays.extract_if(.., |stay| stay.gateway == gateway).map(read).max();
        self.raise(furthest.unwrap_or(0));
    }
}
