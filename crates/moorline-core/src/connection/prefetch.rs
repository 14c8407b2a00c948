//! The memory that a connection will probably need next. Each step reads pointers that the one before has brought.

use super::Connection;
use crate::Side;
use crate::cpu::prefetch::{prefetch, prefetch_start, prefetch_within};
use crate::cpu::usual::rare;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// What a connection is about to be used for.
#[derive(Clone, Copy)]
pub(crate) enum Use {
    Packet,
    Turn,
}

impl Connection {
    #[inline(always)]
    pub fn prefetch_record(&self) {
        let [first, second] = Self::RECORD;
        prefetch_within(self, first);
        prefetch_within(self, second);
    }

    /// Has the processor look up the record's page.
    #[inline(always)]
    pub fn prefetch_page(&self) {
        prefetch_start(&self.accounting);
    }

    /// What [`Self::is_moving`] reads.
    #[inline]
    pub fn prefetch_path(&self) {
        prefetch(&self.cold.path);
    }

    #[inline(always)]
    pub fn prefetch_parts(&self, next_use: Use) {
        match next_use {
            Use::Packet => self.space.sent.prefetch_oldest(),
            Use::Turn => self.space.sent.prefetch_next(),
        }
        if self.cold.is_pending() || rare!(self.side == Side::Client) {
            prefetch(&self.cold);
            self.cold.post_handshake.as_deref().into_iter().for_each(prefetch);
        }
        self.recovery.prefetch();
        self.space.received.prefetch();
        match next_use {
            Use::Packet if self.streams.prefetch() => prefetch_within(self, 0..Self::RECORD[0].start),
            Use::Packet => {}
            Use::Turn => self.streams.prefetch_for_sending(),
        }
        // Each of its turns ends by telling the other threads.
        if rare!(self.streams.prefetch_offer()) {
            self.handler.iter().for_each(|handler| prefetch(&**handler));
        }
        match (next_use, &self.keys, &self.handler) {
            (Use::Packet, Some(keys), Some(handler)) => {
                keys.prefetch_for_opening();
                prefetch(&**handler);
            }
            (Use::Turn, Some(keys), _) => keys.prefetch_for_sealing(),
            _ => {}
        }
    }

    /// All that a snapshot reads but the streams' buffers, which [`Self::prefetch_all_buffers`] then finds.
    pub fn prefetch_all_parts(&self) {
        self.prefetch_parts(Use::Packet);
        self.keys.iter().for_each(|keys| keys.prefetch_for_sealing());
        self.cold.ids.peer.prefetch();
        self.streams.prefetch_all();
    }

    pub fn prefetch_all_buffers(&self) {
        self.streams.prefetch_all_buffers();
        self.prefetch_buffers(Use::Packet);
    }

    #[inline(never)]
    fn prefetch_for_bulk(&self) {
        self.recovery.prefetch_controller();
        self.streams.prefetch_bulk();
    }

    #[inline(always)]
    pub fn prefetch_buffers(&self, next_use: Use) {
        if rare!(self.side == Side::Client) {
            self.prefetch_routes();
        }
        if rare!(!self.recovery.is_thin()) {
            self.prefetch_for_bulk();
        }
        match (next_use, &self.handler) {
            (Use::Turn, _) => self.streams.prefetch_buffer(),
            // A panic in the application's hint loses nothing, and so ends nothing.
            (Use::Packet, Some(handler)) => _ = catch_unwind(AssertUnwindSafe(|| handler.prefetch_state())),
            (Use::Packet, None) => {}
        }
    }
}
