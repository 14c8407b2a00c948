//! Calls for a layer that knows better than the transport when its peer should have been heard, or expects to hear.

use crate::{Instant, Micros, Turn};
use std::time::Duration;

#[doc(hidden)]
impl Turn<'_> {
    /// When [`on_timer`](crate::Handler::on_timer) is due.
    pub fn timer(&self) -> Instant {
        self.connection.application_timer
    }

    /// Whether a graceful close with a code may wait for a browser's page for longer than `patience`.
    pub fn keeps_code_from_page(&self, patience: Duration) -> bool {
        self.connection.keeps_code_from_page(self.now() + patience)
    }

    /// Has such a close wait only so long. What the page has not read by then is not confirmed.
    pub fn hasten_close(&mut self, patience: Duration) {
        self.connection.hasten_close(self.now() + patience);
    }

    /// Asks the peer for an ACK that it may not hold back.
    pub fn probe(&mut self) {
        self.probe_silent_peer();
    }

    /// How long that ACK may take.
    pub fn probe_answer_time(&self) -> Micros {
        self.connection.probe_answer_time()
    }

    /// How long any packet's ACK may take, if the packet is lost and a probe follows it.
    pub fn answer_time(&self) -> Micros {
        self.connection.answer_time()
    }

    /// Has [`on_silent`](crate::Handler::on_silent) called after this call of the handler, ahead of the silence threshold.
    pub fn tell_silence_unless_heard_since(&mut self, asked: Instant) {
        if self.connection.last_heard() < asked {
            _ = self.handle().run(move |turn| turn.connection.tell_silence_early(turn.cx, asked));
        }
    }
}
