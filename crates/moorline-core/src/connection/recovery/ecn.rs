//! Checks that the path and the peer carry our ECN marks faithfully (RFC 9000 13.4.2).

use crate::wire::EcnCounts;

/// If this many rounds of marked packets vanish before any is acknowledged, the marks may be why.
const SILENT_ROUNDS_MAX: u8 = 2;

#[derive(Debug, Default)]
pub(crate) struct EcnValidator {
    marked: u64,
    reported: EcnCounts,
    validated: bool,
    /// Counts up to the point at which marking stops.
    doubts: u8,
}

impl EcnValidator {
    pub fn marks(&self) -> bool {
        self.doubts < SILENT_ROUNDS_MAX
    }

    pub fn on_marked(&mut self) {
        self.marked += 1;
    }

    pub fn on_new_path(&mut self) {
        (self.validated, self.doubts) = (false, 0);
    }

    pub fn on_silence(&mut self) {
        self.doubts = self.doubts.saturating_add(u8::from(!self.validated));
    }

    /// Takes an ACK that raised the largest acknowledged. Returns whether it reports new congestion.
    pub fn on_ack(&mut self, newly_acked_marked: u64, counts: Option<EcnCounts>) -> bool {
        let (counts, before) = (counts.unwrap_or_default(), self.reported);
        let arrived = counts.ect0 + counts.ce;
        let faithful = counts.ect0 >= before.ect0
            && counts.ce >= before.ce
            && counts.ect1 == 0
            && (before.ect0 + before.ce + newly_acked_marked..=self.marked).contains(&arrived);
        if !faithful {
            self.doubts = SILENT_ROUNDS_MAX;
            return false;
        }
        self.reported = counts;
        self.validated |= newly_acked_marked > 0;
        counts.ce > before.ce
    }
}
