//! Gives every message a fate before a lone gateway's drain closes the connection, since its logs end with it.
//!
//! Only a WELCOME tells a phone which of its messages the log will never have. So each room's stream is finished, and the next
//! JOIN gets WELCOME and FIN together. The phone then keeps the rest for the next log.

use super::{Role, Seated, Session};
use moorline::Turn;

/// The rooms whose last WELCOME the phone has yet to acknowledge.
pub(super) struct Unsettled(Vec<u64>);

impl Session {
    pub fn settle_fates(&mut self, turn: &mut Turn<'_>) {
        if !turn.has_lone_logs() {
            return;
        }
        let mut rooms = Vec::new();
        for (_, role) in &mut self.streams {
            if let Role::Seated(seated) = role
                && !seated.is_over()
            {
                seated.finish();
                rooms.push(seated.room());
            }
        }
        turn.hold_drain(!rooms.is_empty());
        self.unsettled = Some(Box::new(Unsettled(rooms)));
    }

    /// The phone has had the whole of that seat's stream.
    pub(super) fn note_delivered(&mut self, turn: &mut Turn<'_>, seated: &Seated) {
        if let Some(Unsettled(rooms)) = self.unsettled.as_deref_mut().filter(|_| seated.is_only_welcomed()) {
            rooms.retain(|&room| room != seated.room());
            if rooms.is_empty() {
                turn.hold_drain(false);
            }
        }
    }
}
