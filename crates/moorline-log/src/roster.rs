//! What a node remembers of the plan's members.

use crate::{GONE_AFTER, Id, Map, Micros, Millis, Plan, Source, State};

#[derive(Default)]
pub(crate) struct Roster {
    pub version: u64,
    /// By the last time at which that plan was known to be current.
    pub leased_until: Micros,
    own: Option<Source>,
    /// By number.
    members: Map<u16, (Id, Source)>,
    /// Those that are not `Up`, each with the time since which this node has not heard it either. The plan may be old.
    silent: Map<Id, Micros>,
}

impl Roster {
    pub fn adopt(&mut self, me: Id, plan: &Plan, now: Micros) {
        self.version = plan.version;
        self.own = self.own.or(plan.member(me).map(Source::of));
        let silent = plan.members.values().filter(|member| member.state != State::Up && member.id != me);
        self.silent = silent.map(|member| (member.id, self.silent.get(&member.id).copied().unwrap_or(now))).collect();
        self.members = plan.members.iter().map(|(&number, member)| (number, (member.id, Source::of(member)))).collect();
    }

    /// `None` until this process has been admitted.
    pub fn own(&self) -> Option<Source> {
        self.own
    }

    pub fn has(&self, id: Id) -> bool {
        self.members.get(&id.number).is_some_and(|member| member.0 == id)
    }

    /// Whether a process that the plan at `version` listed has ended since.
    pub fn has_lost(&self, id: Id, version: u64) -> bool {
        version <= self.version && !self.has(id)
    }

    pub fn is_silent(&self, id: Id) -> bool {
        self.silent.contains_key(&id)
    }

    pub fn gone(&self, now: Micros) -> impl Iterator<Item = Id> {
        self.silent.iter().filter(move |&(_, since)| since + GONE_AFTER <= now).map(|(&id, _)| id)
    }

    pub fn on_heard(&mut self, id: Id, now: Micros) {
        self.silent.get_mut(&id).into_iter().for_each(|since| *since = now);
    }

    fn id_of(&self, source: Source) -> Option<Id> {
        self.members.get(&source.number()).filter(|member| member.1 == source).map(|member| member.0)
    }

    /// A process that was admitted after this plan is not taken for one that has ended.
    pub fn has_ended(&self, source: Source) -> bool {
        source.since() <= self.version && self.id_of(source).is_none()
    }

    /// For how long it has gone unheard, which is for ever once it has ended.
    pub fn silence(&self, source: Source, now: Micros) -> Millis {
        match self.id_of(source) {
            Some(id) => self.silent.get(&id).map_or(0, |&since| now.saturating_sub(since) / 1000),
            None if self.has_ended(source) => Millis::MAX,
            None => 0,
        }
    }
}
