//! A turn's close that finds writes in the queue, behind a call that they may not pass.
//!
//! The close begins at once, so the handler is offered nothing more. But the queue's operations were accepted before it.
//! So each of them finds the connection open, and the close waits for the copy of itself that is queued behind them.

use super::lifecycle::Manner;
use super::{Connection, Context};

impl Connection {
    /// Follows the close, once its copy is queued.
    pub fn await_queued_close(&mut self) {
        self.cold.close_awaits_queue = true;
    }

    #[inline(always)]
    pub fn close_awaits_queue(&self) -> bool {
        self.cold.is_pending() && self.cold.close_awaits_queue
    }

    #[inline(always)]
    pub fn may_have_queued_join(&mut self) -> &mut bool {
        &mut self.cold.may_have_queued_join
    }

    /// Whether a close has begun, even if the present operation goes ahead of it.
    pub fn has_begun_to_close(&self) -> bool {
        !self.is_open() || self.close_awaits_queue()
    }

    /// Applies one of those operations. The first that `is_close` is the last.
    #[cold]
    pub fn ahead_of_close(&mut self, cx: &mut Context, is_close: bool, apply: impl FnOnce(&mut Self, &mut Context)) {
        if !matches!(self.cold.lifecycle.flushing(), Some((_, Manner::Graceful))) {
            return apply(self, cx);
        }
        let closing = std::mem::take(&mut self.cold.lifecycle);
        apply(self, cx);
        self.cold.close_awaits_queue = !is_close;
        // It keeps its code and its deadline, unless the operation has ended the connection.
        if is_close || self.is_open() {
            self.cold.lifecycle = closing;
        }
    }
}
