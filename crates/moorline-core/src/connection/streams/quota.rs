//! Rule 3: how many more bytes a connection may accept, shared with writers on other threads.

use super::SMALL_WRITE_MAX;
use crate::sync::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, atomic};

/// A STREAM frame's type, ID, offset and length seldom take more, nor does a frame that controls a stream.
pub(super) const FRAME_HEADER_LEN: u64 = 10;
/// The share of the window that is kept for packets' headers covers this many frames' too.
pub(super) const FRAMES_COVERED: u64 = 8;

/// The room that so many `frames` need beside their data.
pub(super) fn headers_of(frames: u64) -> u64 {
    frames.saturating_sub(FRAMES_COVERED) * FRAME_HEADER_LEN
}

/// How many bytes may have been accepted in all, over the connection's life.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ceiling {
    /// All that can leave in time. Only what is owed reaches it.
    pub top: u64,
    /// For what goes ahead of the line.
    pub margin: u64,
    /// For the line. It is lower, so that a bulk transfer always leaves room for a message.
    pub bulk: u64,
    /// Nobody waits, so anybody may fill the room for bulk data.
    pub is_open: bool,
}

/// What one stream may take under each ceiling. It is permission, and no room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Grant {
    pub top: u32,
    pub margin: u32,
    pub bulk: u32,
    /// Whether a message may take the margin in any case.
    pub message: bool,
}

impl Grant {
    pub const NONE: Self = Self { top: 0, margin: 0, bulk: 0, message: false };
    /// That of a stream with no place in the line.
    pub const PLAIN: Self = Self { message: true, ..Self::NONE };

    /// How much of `len` a stream with `unsent` bytes may accept, once the connection has `taken` so much.
    #[inline(always)]
    pub fn allows(self, len: u64, unsent: u64, ceiling: Ceiling, taken: u64) -> u64 {
        let under = |ceiling: u64, most: u64| ceiling.saturating_sub(taken).min(most);
        let is_message = self.message && len + unsent <= SMALL_WRITE_MAX;
        let unowed = if is_message {
            under(ceiling.margin, len)
        } else {
            let bulk = if ceiling.is_open { len } else { self.bulk.into() };
            under(ceiling.margin, u64::from(self.margin).saturating_sub(unsent)).max(under(ceiling.bulk, bulk))
        };
        len.min(under(ceiling.top, self.top.into()).max(unowed))
    }
}

/// Bytes on offer to other threads. The numbers carry no other data, so they need no ordering.
#[derive(Debug)]
pub(super) struct Offer {
    available: AtomicU64,
    /// How far the other ceilings are below the top. These only order streams, and so are left out of the model checks.
    kept_from_margin: atomic::AtomicU64,
    kept_from_bulk: atomic::AtomicU64,
    is_open: atomic::AtomicBool,
    /// Sends that have reserved bytes, and that the owner has yet to see. Each may need a frame.
    sends_queued: atomic::AtomicU32,
}

impl Offer {
    /// Reserves as much of `len` as the grant allows.
    pub fn take(&self, len: u64, unsent: u64, grant: Grant) -> u64 {
        let (from_margin, from_bulk) = (self.kept_from_margin.load(Relaxed), self.kept_from_bulk.load(Relaxed));
        let (is_open, headers) = (self.is_open.load(Relaxed), headers_of(self.sends_queued.load(Relaxed).into()));
        let share = |top: u64| {
            let (margin, bulk) = (top.saturating_sub(from_margin), top.saturating_sub(from_bulk));
            grant.allows(len, unsent, Ceiling { top, margin, bulk, is_open }, headers)
        };
        let reserve = |available| Some(share(available)).filter(|&share| share > 0).map(|share| available - share);
        let Ok(available) = self.available.fetch_update(Relaxed, Relaxed, reserve) else { return 0 };
        self.sends_queued.fetch_add(1, Relaxed);
        share(available)
    }
}

/// The owner's side.
#[derive(Debug, Default)]
pub(super) struct Quota {
    /// Bytes accepted, reserved by other threads, or on offer to them.
    granted: u64,
    offer: Option<Arc<Offer>>,
}

impl Quota {
    pub fn share(&mut self) -> Arc<Offer> {
        let new = || {
            Arc::new(Offer {
                available: AtomicU64::new(0),
                kept_from_margin: 0.into(),
                kept_from_bulk: 0.into(),
                is_open: true.into(),
                sends_queued: 0.into(),
            })
        };
        self.offer.get_or_insert_with(new).clone()
    }

    pub fn offer(&self) -> Option<&Offer> {
        self.offer.as_deref()
    }

    pub fn is_shared(&self) -> bool {
        self.offer.is_some()
    }

    /// Bytes accepted or reserved.
    pub fn taken(&self) -> u64 {
        self.granted - self.offer.as_ref().map_or(0, |offer| offer.available.load(Relaxed))
    }

    #[inline]
    pub fn sends_queued(&self) -> u64 {
        self.offer.as_ref().map_or(0, |offer| offer.sends_queued.load(Relaxed).into())
    }

    /// Follows each send for which [`Offer::take`] gave anything.
    pub fn on_send_applied(&self) {
        if let Some(offer) = &self.offer {
            offer.sends_queued.fetch_sub(1, Relaxed);
        }
    }

    /// Withdraws what is on offer.
    pub fn reclaim(&mut self) {
        if let Some(offer) = &self.offer {
            self.granted -= offer.available.swap(0, Relaxed);
        }
    }

    /// Takes for the owner's own use what `wanted` gives, which is told how much has been taken so far.
    #[inline(always)]
    pub fn take(&mut self, wanted: impl FnOnce(u64) -> u64) -> u64 {
        self.reclaim();
        let taken = wanted(self.granted);
        self.granted += taken;
        taken
    }

    /// Bytes that were taken will never be sent.
    pub fn refund(&mut self, len: u64) {
        self.granted -= len;
    }

    /// Puts everything up to the ceiling on offer.
    pub fn publish(&mut self, ceiling: Ceiling) {
        if ceiling.top < self.granted {
            self.reclaim();
        }
        let Some(offer) = &self.offer else { return };
        offer.kept_from_margin.store(ceiling.top - ceiling.margin, Relaxed);
        offer.kept_from_bulk.store(ceiling.top - ceiling.bulk, Relaxed);
        offer.is_open.store(ceiling.is_open, Relaxed);
        if ceiling.top > self.granted {
            offer.available.fetch_add(ceiling.top - self.granted, Relaxed);
            self.granted = ceiling.top;
        }
    }
}
