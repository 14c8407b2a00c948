//! P5: lost bytes are repaired as soon as the path works again, however much else there is to send.
//!
//! A loss waives P1's deadline, and `P5 progress` allows seconds, or any time while siblings fill the path.

use super::deadlines::Deadline;
use super::ledger::Flow;
use super::{Checker, End, Verdict, demand};
use moorline_core::{Instant, StreamId};

/// So many of P1's deadlines: one to tell loss from reordering, one for room in the window, and one for a late ACK.
const DEADLINES: u64 = 3;

impl Flow {
    /// Where the receiver's first gap begins.
    fn gap(&self) -> Option<u64> {
        (self.arrivals.has_gap() && !self.is_cancelled()).then_some(self.arrivals.until)
    }
}

impl Checker {
    /// Follows each ACK that the sender gets.
    pub(super) fn watch_repairs(&mut self, sender: End) {
        let party = self.party(sender);
        if !party.is_repair_watched
            && let Some((stream, offset)) = party.flows.iter().find_map(|(&stream, flow)| Some((stream, flow.gap()?)))
            && self.path_works(sender)
        {
            self.party_mut(sender).is_repair_watched = true;
            self.expect(sender, DEADLINES * self.time_limit(sender, self.now), Deadline::Repairs(stream, offset));
        }
    }

    pub(super) fn judge_repair(&mut self, sender: End, since: Instant, stream: StreamId, offset: u64) -> Verdict {
        if self.has_worked_since(sender, since) {
            let party = self.party(sender);
            let has_moved = party.last_repair_at >= since || party.flows[&stream].gap() != Some(offset);
            // A queue on the path may have lengthened the round trip meanwhile.
            let within = DEADLINES * self.time_limit(sender, since);
            if !has_moved && since + within > self.now {
                self.expect_since(sender, since, within, Deadline::Repairs(stream, offset));
                return Ok(());
            }
            demand!(has_moved, "P5 repair", "{sender} has left the gap at {offset} of stream {stream} since {since:?}");
            self.reach("judged: the repair of a loss");
        }
        self.party_mut(sender).is_repair_watched = false;
        Ok(())
    }
}
