//! How a judge learns that no other bench is in use. Newcomers cannot tell a first start from a split that hides the
//! old gateways, so they must hear from those. journal/cluster-growth.md has the argument.

use super::HOLD;
use super::bench::{Bench, Summary};
use crate::Instant;
use std::collections::BTreeSet;

/// Which gateways of one list have yet to say what judges they have.
#[derive(Default)]
pub(super) struct Census {
    /// They may have judges that ours displace.
    unheard: BTreeSet<u16>,
    /// They may have any other judges than ours.
    unlike: BTreeSet<u16>,
    listed: usize,
    began: Instant,
    complete_since: Option<Instant>,
}

impl Census {
    pub fn new(now: Instant, listed: BTreeSet<u16>) -> Self {
        Self { listed: listed.len(), unheard: listed.clone(), unlike: listed, began: now, complete_since: None }
    }

    /// The unheard, unless they are less than half of the list, and no majority of the former judges.
    pub fn awaited(&self, own: &Bench) -> Option<&BTreeSet<u16>> {
        let former = own.former.iter().filter(|judge| self.unheard.contains(judge)).count();
        (2 * self.unheard.len() >= self.listed || 2 * former > own.former.len()).then_some(&self.unheard)
    }

    pub fn unheard(&self) -> impl Iterator<Item = u16> {
        self.unheard.iter().copied()
    }

    pub fn on_beat(&mut self, now: Instant, gateway: u16, said: &Summary, own: &mut Bench) {
        if !own.displaces(&said.bench) {
            self.unheard.remove(&gateway);
        }
        self.complete_since = self.awaited(own).is_none().then(|| self.complete_since.unwrap_or(now));
        // The unheard must have had time to answer, and the leases that former judges gave must have run out.
        let is_first_start = own.former.is_empty() && (self.unheard.is_empty() || now - self.began >= HOLD);
        own.is_founded |= self.complete_since.is_some_and(|since| is_first_start || now - since >= HOLD);
        if said.is_only && said.bench.judges == own.judges {
            self.unlike.remove(&gateway);
        }
        // Every gateway of a shorter bench is one of these judges.
        let are_judges_enough = own.former.is_empty() && self.unlike.first() > own.judges.last();
        if own.is_founded && (self.unlike.is_empty() || are_judges_enough) {
            own.shortest = own.judges.len() as u8;
        }
    }
}
