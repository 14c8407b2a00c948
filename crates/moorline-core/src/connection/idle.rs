//! Keep-alives, and how long a silent peer is waited for (RFC 9000 10.1).

use super::{Connection, Context};
use crate::{ConnectionError, Instant, MILLISECOND, Micros, Side, micros};

/// A client's keep-alive may leave this late, and still have the whole idle timeout.
const LATENESS: Micros = 50 * MILLISECOND;

impl Connection {
    pub(super) fn idle_timeout(&self) -> Micros {
        (Micros::from(self.idle_timeout_ms) * MILLISECOND).max(3 * self.recovery.probe_timeout())
    }

    /// A client's. It is not bound by the negotiated timeout alone, or a peer could ask for a PING in every tick.
    fn keep_alive_interval(&self) -> Micros {
        self.config.keep_alive.map_or(Micros::MAX, micros).min(self.idle_timeout() / 3)
    }

    /// The first send after a receipt restarts the idle timer, which could double the wait for a lost peer. So it
    /// counts only as far as a client's keep-alive would. That is at least a probe timeout, within which the
    /// peer's last packet had its answer.
    #[inline]
    pub(super) fn idle_deadline(&self) -> Instant {
        let mut extension = self.idle_since - self.last_received;
        if extension > LATENESS && self.established {
            extension = extension.min(self.keep_alive_interval().max(self.recovery.probe_timeout()) + LATENESS);
        }
        self.last_received + extension + self.idle_timeout()
    }

    pub(super) fn on_idle_deadline(&mut self, cx: &mut Context) {
        if cx.now < self.idle_since + self.idle_timeout() {
            self.abandon_peer(cx);
        } else {
            self.end_silently(cx, ConnectionError::TimedOut);
        }
    }

    /// Without keep-alives, a sender that waits for credit must still show that it is there.
    pub(super) fn keep_alive_deadline(&self) -> Instant {
        let may_send = self.handshake.is_none() && self.space.sent.probes == 0 && self.may_nudge();
        if !may_send || (self.config.keep_alive.is_none() && !self.streams.is_blocked_by_peer()) {
            return Instant::NEVER;
        }
        let interval = self.keep_alive_interval();
        // The client's turn comes first, since its packets also hold its NAT open.
        let interval = if self.side == Side::Server { interval * 3 / 2 } else { interval };
        self.last_received.max(self.space.sent.last_eliciting) + interval
    }
}
