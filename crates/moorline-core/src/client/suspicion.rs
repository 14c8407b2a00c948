//! Calls for a layer that knows better than the transport when its server should have been heard.

use crate::{Instant, Micros, Turn};

#[doc(hidden)]
impl Turn<'_> {
    /// When [`on_timer`](crate::Handler::on_timer) is due.
    pub fn timer(&self) -> Instant {
        self.connection.application_timer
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
