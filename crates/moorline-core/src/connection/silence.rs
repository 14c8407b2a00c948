//! When a client whose packets go unanswered should try a new socket.
//!
//! Most silences are outages, which end by themselves. A move then only costs: a balancer may send the
//! client to another server, and some servers stall on what they had in flight to the old address. So
//! the client waits, asks once more on the old path, and only then suspects its socket. It names the server
//! each time that it asks, so that its worker can find out whether another socket would get an answer.

use super::{Connection, Context};
use crate::{Instant, Micros, SECOND, Side};

/// The share of the idle timeout to wait. A quiet client's first packet may come a third of the way in.
const PATIENCE_DIVISOR: u64 = 4;
const ANSWER_WAIT_MIN: Micros = SECOND;

impl Connection {
    pub(super) fn silence_deadline(&self) -> Instant {
        if self.side == Side::Server || !self.sent_since_received {
            return Instant::NEVER;
        }
        if self.has_asked_again() { self.suspicion_time } else { self.patience_ends() }
    }

    /// `idle_since` is when the first unanswered packet left.
    fn patience_ends(&self) -> Instant {
        self.idle_since + self.idle_timeout() / PATIENCE_DIVISOR
    }

    /// A time that is left from an earlier silence counts for nothing.
    fn has_asked_again(&self) -> bool {
        self.suspicion_time > self.patience_ends()
    }

    pub(super) fn on_silence(&mut self, cx: &mut Context) {
        if self.may_change_address() {
            cx.suspects_network |= self.has_asked_again();
            cx.silent_server = Some(self.path.route.remote);
            // What has only just left must not be sent again, or count as lost.
            if self.space.sent.last_eliciting + self.recovery.probe_timeout() <= cx.now {
                self.nudge(cx.now, 2);
            } else {
                self.owes_ping = true;
            }
        }
        self.suspicion_time = cx.now + ANSWER_WAIT_MIN.max(2 * self.recovery.probe_timeout());
    }
}
