//! Who is in, as one gateway sees it.

use super::lease::Leases;
use crate::Instant;
use moorline_log::{Id, Plan, State};

/// What a gateway that is in knows of the cluster.
#[derive(Debug, PartialEq, Eq)]
pub struct View {
    members: Vec<Id>,
    /// Every process that may have a connection with another's IDs, heard or not.
    pub(super) holders: Vec<Id>,
    pub(super) leases: Leases,
}

impl View {
    pub(super) fn new(plan: &Plan, own: Id, leases: Leases) -> Self {
        let ids = |has: &dyn Fn(State) -> bool| {
            plan.members.values().filter(|it| it.id == own || has(it.state)).map(|it| it.id).collect()
        };
        Self { members: ids(&|it| it == State::Up), holders: ids(&|it| it != State::Lapsed), leases }
    }

    /// This process and all others that the plan has `Up`, by number.
    pub fn members(&self) -> &[Id] {
        &self.members
    }

    /// The members' numbers, in order.
    pub fn gateways(&self) -> impl Iterator<Item = u16> {
        self.members.iter().map(|id| id.number)
    }

    pub(crate) fn has(&self, gateway: u16) -> bool {
        self.members.binary_search_by_key(&gateway, |id| id.number).is_ok()
    }

    pub(crate) fn is_leased_until(&self, id: Id, then: Instant) -> bool {
        then <= self.leases.until(id)
    }

    /// Whether that process's lease was counted from no earlier than `then`.
    pub(crate) fn is_leased_since(&self, id: Id, then: Instant) -> bool {
        self.leases.since(id).is_some_and(|since| then <= since)
    }

    pub(super) fn has_holder(&self, id: Id) -> bool {
        self.holders.binary_search(&id).is_ok()
    }
}
