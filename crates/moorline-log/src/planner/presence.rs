//! Which members are heard, and which of them the others must still reckon with.
//!
//! **The invariant: silence is not consent.** A silent member may be only paused, so it counts until [`GONE_AFTER`]. And one that
//! has just died still looks heard, so a leaver counts until every member has been heard since it finished, or is silent.

use crate::{GONE_AFTER, Id, Member, Micros, Plan, SILENT_AFTER, Sighting, State};
use std::collections::{BTreeMap, BTreeSet};

/// Whether the whole cluster stops.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stop {
    No,
    /// All that are heard have finished, and their logs stay as they are.
    Finished,
    /// So they have, and no silent one counts any more. It may have commands in doubt, so the logs are closed.
    BesideSilent,
}

#[derive(PartialEq, Eq)]
pub(super) struct Census {
    /// How many members have neither finished nor gone.
    pub size: usize,
    pub stop: Stop,
}

struct Seen {
    /// Its committed state, and when this planner first saw it so.
    state: State,
    since: Micros,
    version: u64,
    /// `None` if it has never been heard.
    silence: Option<Micros>,
    /// When this planner first saw that it had finished.
    finished_at: Option<Micros>,
    /// It is gone, although this planner has not watched it for that long.
    was_gone: bool,
}

#[derive(Default)]
pub(super) struct Presence {
    members: BTreeMap<Id, Seen>,
    now: Micros,
}

impl Presence {
    pub fn update(&mut self, plan: &Plan, sightings: &BTreeMap<Id, &Sighting>, now: Micros) {
        self.now = now;
        self.members.retain(|&id, _| plan.member(id).is_some());
        let has_no_logs = plan.rows.iter().all(|row| row.log == 0);
        for &Member { id, state, .. } in plan.members.values() {
            let seen = self.members.entry(id).or_insert(Seen {
                state,
                since: now,
                version: plan.version,
                silence: None,
                finished_at: None,
                was_gone: false,
            });
            if seen.state != state {
                (seen.state, seen.since, seen.version) = (state, now, plan.version);
            }
            let sighting = sightings.get(&id);
            seen.silence = sighting.map(|it| it.silence_us);
            seen.finished_at = sighting.filter(|it| it.report.is_finished).map(|_| seen.finished_at.unwrap_or(now));
            // A process that has just started takes the word of an older one. And a member that has been silent since a time with
            // no logs, as after a recovery, needs none of them.
            let calls_it_gone = |it: &&Sighting| it.report.version >= seen.version && it.report.late.contains(&id);
            seen.was_gone = state != State::Up
                && (seen.was_gone || has_no_logs || sighting.is_none() && sightings.values().any(calls_it_gone));
        }
    }

    /// The state that it should have.
    pub fn state_of(&self, member: &Member) -> State {
        let Seen { since, silence, .. } = self.members[&member.id];
        let lasted = self.now - since;
        match member.state {
            _ if silence.is_some_and(|silence| silence < SILENT_AFTER) => State::Up,
            State::Up if silence.is_none() && lasted < SILENT_AFTER => State::Up,
            State::Up => State::Silent,
            State::Silent if lasted < Micros::from(member.lease_s) * 1_000_000 => State::Silent,
            State::Silent | State::Lapsed => State::Lapsed,
        }
    }

    fn silence(&self, member: &Member) -> Micros {
        let seen = &self.members[&member.id];
        seen.silence.unwrap_or(if seen.state == State::Lapsed { Micros::MAX } else { self.now - seen.since })
    }

    pub fn census(&self, plan: &Plan) -> Census {
        let (heard, silent): (Vec<&Member>, Vec<&Member>) =
            plan.members.values().partition(|it| self.state_of(it) == State::Up);
        let is_gone = |it: &&&Member| self.silence(it) >= GONE_AFTER || self.members[&it.id].was_gone;
        let gone = BTreeSet::from_iter(silent.iter().filter(is_gone).map(|it| it.id));
        let finished_at = |member: &Member| self.members[&member.id].finished_at;
        let all_heard_within = heard.iter().map(|it| self.silence(it)).max().unwrap_or(0);
        let counts = |member: &&Member| match finished_at(member) {
            _ if gone.contains(&member.id) => false,
            Some(at) => self.now - at < all_heard_within && plan.rows.iter().any(|row| row.copies.contains(&member.id)),
            None => true,
        };
        let stop = match () {
            () if heard.is_empty() || heard.iter().any(|it| finished_at(it).is_none()) => Stop::No,
            () if silent.is_empty() || silent.iter().any(counts) => Stop::Finished,
            () => Stop::BesideSilent,
        };
        Census { size: plan.members.values().filter(counts).count(), stop }
    }
}
