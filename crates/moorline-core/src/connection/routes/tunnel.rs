//! What a connection and the carrier of its tunnels tell each other.

use super::asking::SERVERS_SPARES;
use crate::connection::{Connection, Context, Dial};
use crate::wire::Level;
use crate::{Instant, Micros};

impl Connection {
    pub fn ferry_dial(&self) -> Option<&Dial> {
        self.routes()?.dial.as_deref()
    }

    /// Only an ACK shows that the route in use works both ways.
    pub fn ack_owed_since(&self) -> Option<Instant> {
        Some(self.unacknowledged_since()).filter(|&since| since != Instant::NEVER)
    }

    /// How long an ACK may take. `None` while the server would not follow to another tunnel (RFC 9000 9).
    pub fn tunnel_patience(&self) -> Option<Micros> {
        self.established.then(|| self.ack_patience())
    }

    /// When it last had word that its network may be back.
    pub fn hurried_at(&self) -> Instant {
        self.routes().map_or(Instant::default(), |routes| routes.hurried_at)
    }

    /// Whether its application waits to hear that its close has left.
    pub fn awaits_departure(&self, now: Instant) -> bool {
        self.cold.lifecycle.telling_time().is_some_and(|time| time > now)
    }

    pub fn set_departure(&mut self, time: Instant) {
        self.cold.lifecycle.put_off_telling(time);
    }

    /// The route in use has a new tunnel, after so many that the server has not answered.
    pub fn on_tunnel_reopened(&mut self, cx: &mut Context, unanswered: u32) {
        let now = cx.now;
        self.dial_again_if_half_answered(cx);
        // Each may have cost the server one of our IDs, whose retirement went to a tunnel that had ended.
        if self.may_migrate() && unanswered % SERVERS_SPARES == SERVERS_SPARES - 1 {
            self.cold.ids.local.rescue();
        }
        // A dial's next probe timeout may come after its own, and the last one's packets went with the old tunnel.
        self.retransmission().abandon_in_flight(now, Level::Initial);
        self.probe_route_in_use(now);
    }
}
