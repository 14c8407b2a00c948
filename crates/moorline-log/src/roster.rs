//! What a node remembers of the plan's members.

use crate::{Id, Map, Micros, Plan, Source, State};

/// How long a gateway may be silent, or behind in its feed, before its members lose their places. They can then join
/// again from their positions, so this only has to outlast ordinary pauses.
pub(crate) const PATIENCE: Micros = 10_000_000;

#[derive(Default)]
pub(crate) struct Roster {
    pub version: u64,
    own: Option<Source>,
    /// Each with the time since which it has not been `Up`.
    members: Map<Source, Option<Micros>>,
    ids: Map<Id, ()>,
}

impl Roster {
    /// Returns the processes that have ended since the last plan.
    pub fn adopt(&mut self, me: Id, plan: &Plan, now: Micros) -> Vec<Id> {
        let old = std::mem::take(&mut self.members);
        for member in plan.members.values() {
            let source = Source::of(member);
            let since = old.get(&source).copied().flatten().unwrap_or(now);
            self.members.insert(source, (member.state != State::Up).then_some(since));
        }
        self.version = plan.version;
        self.own = self.own.or(plan.member(me).map(Source::of));
        let old = std::mem::replace(&mut self.ids, plan.members.values().map(|member| (member.id, ())).collect());
        old.into_keys().filter(|&id| !self.has(id)).collect()
    }

    pub fn has(&self, id: Id) -> bool {
        self.ids.contains_key(&id)
    }

    /// `None` until this process has been admitted.
    pub fn own(&self) -> Option<Source> {
        self.own
    }

    /// A process that was admitted after this plan is not taken for one that has ended.
    pub fn has_ended(&self, source: Source) -> bool {
        source.since() <= self.version && !self.members.contains_key(&source)
    }

    pub fn is_gone(&self, source: Source, now: Micros) -> bool {
        match self.members.get(&source) {
            Some(silent_since) => silent_since.is_some_and(|since| since + PATIENCE < now),
            None => self.has_ended(source),
        }
    }
}
