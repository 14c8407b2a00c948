//! How far anybody has read a log. A home that is not heard goes on sending, so once its log has ended it asks.
//!
//! Any keeper may be the one to ask. So each has the home's record, and a reader is sent nothing until it is in all of them.

use crate::cluster::groups::frame::{Reading, fields};

fields! {
    /// One attach of a gateway's.
    #[derive(Clone)]
    struct Stay {
        gateway: u16,
        attempt: u64,
        sent: u64,
    }
}

fields! {
    #[derive(Clone, Default)]
    struct Reach {
        /// Somebody may have read this far, and nobody is left to ask.
        known: u64,
        /// Those that were sent more, but for the readers that are still here.
        stays: Vec<Stay>,
    }
}

impl Reach {
    pub(super) fn raise(&mut self, offset: u64) {
        self.known = self.known.max(offset);
        self.stays.retain(|stay| stay.sent > self.known);
    }

    pub(super) fn note(&mut self, stay: Stay) {
        self.stays.extend((stay.sent > self.known).then_some(stay));
    }

    /// No home has sent anything past that offset.
    pub(super) fn limit(&mut self, offset: u64) {
        self.stays.iter_mut().for_each(|stay| stay.sent = stay.sent.min(offset));
        self.raise(self.known);
    }

    /// `None` until all have answered.
    pub(super) fn end(&self) -> Option<u64> {
        self.stays.is_empty().then_some(self.known)
    }

    /// Nobody has read past this offset.
    pub(super) fn furthest(&self) -> u64 {
        self.stays.iter().map(|stay| stay.sent).fold(self.known, u64::max)
    }

    pub fn awaited(&self) -> impl Iterator<Item = u16> {
        self.stays.iter().map(|stay| stay.gateway)
    }

    /// A gateway that cannot say may have read all that it was sent.
    pub fn on_answer(&mut self, gateway: u16, Reading { offset, first, since, until }: Reading) {
        let from = if offset.is_some() { first } else { since };
        let is_recalled = |attempt: u64| attempt.wrapping_sub(from) < until.wrapping_sub(from);
        let read = |stay: Stay| offset.unwrap_or(0).max(if is_recalled(stay.attempt) { 0 } else { stay.sent });
        let furthest = self.stays.extract_if(.., |stay| stay.gateway == gateway).map(read).max();
        self.raise(furthest.unwrap_or(0));
    }
}
