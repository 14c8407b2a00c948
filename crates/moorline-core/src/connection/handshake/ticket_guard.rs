//! A dial that may well go unanswered offers a session ticket only once its server has answered a reachability probe.
//!
//! A ticket that has been on the wire is spent (RFC 8446 C.4), and a failover dials in every tunnel.

use crate::Instant;

pub(in crate::connection) struct TicketGuard {
    /// Ours, for the session that is yet to start.
    pub parameters: Vec<u8>,
    /// The destination ID of the probe, which its answer repeats.
    pub probe_id: [u8; 8],
    pub has_asked: bool,
    pub is_answered: bool,
    /// When the ClientHello may leave, and when it leaves even with no answer.
    pub start: Instant,
    pub start_max: Instant,
}

impl TicketGuard {
    pub fn deadline(&self) -> Instant {
        match (self.has_asked, self.is_answered) {
            (false, _) => Instant::default(),
            (true, false) => self.start_max,
            (true, true) => self.start,
        }
    }
}
