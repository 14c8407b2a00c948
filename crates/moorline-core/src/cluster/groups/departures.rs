//! Which gateways cannot have the last copy of a log. A replica does not know a log's keepers, and a gateway that is out
//! may only be paused. But one that had gone while the log was still served has been struck off, or ranks below its home.
//!
//! A way shows that its home served: had that sent a replica elsewhere, the word would have come before any later answer.

use crate::cluster::View;
use std::collections::BTreeMap;

/// How many times a gateway's view has lost a member's term, or its own term has changed.
pub(super) type Count = u64;

#[derive(Clone, Default)]
pub(super) struct Departures {
    pub count: Count,
    /// Those that have gone in this term, and for all others its beginning. It knows nothing of the time before.
    gone_at: BTreeMap<u16, Count>,
    entered_at: Count,
}

impl Departures {
    /// `None` for a view of another term.
    pub fn follow(&mut self, last: Option<&View>, view: Option<&View>) {
        let Some((last, view)) = last.zip(view) else {
            return *self = Self { count: self.count + 1, gone_at: BTreeMap::new(), entered_at: self.count + 1 };
        };
        for peer in last.members().iter().filter(|peer| view.members().binary_search(peer).is_err()) {
            self.count += 1;
            self.gone_at.insert(peer.gateway, self.count);
        }
    }

    /// The count, or 0 if nobody has gone in this term. Each attach of the term has then shown all that a `Ping` would.
    pub fn latest(&self) -> Count {
        if self.gone_at.is_empty() { 0 } else { self.count }
    }

    /// For a gateway that is not in the view: whether it has been in none since then.
    pub fn had_gone_by(&self, gateway: u16, count: Count) -> bool {
        *self.gone_at.get(&gateway).unwrap_or(&self.entered_at) <= count
    }

    /// Whether that gateway has gone since then, and at most one more.
    pub fn is_one_of_two_since(&self, gateway: u16, count: Count) -> bool {
        let gone = || self.gone_at.iter().filter(|&(_, &at)| at > count);
        self.entered_at <= count && gone().any(|(&it, _)| it == gateway) && gone().count() <= 2
    }
}
