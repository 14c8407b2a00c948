//! Which gateways should vote: one, three or five, spread over the zones.

use crate::raft::{Lead, VoterChange};
use crate::sightings::{Sighting, Sightings};
use crate::state::{DiskId, Ending, Holder, State};
use moorline_log::{Micros, SILENT_AFTER};
use std::collections::BTreeSet;

/// A silent voter gives way at once to a gateway that is heard. Without one, the group shrinks after this, which is longer
/// than most restarts and than a power cut takes.
const DROPPED_AFTER: Micros = 5_000_000;
/// For this long one that has no replacement still fills its place, so that a restart changes nothing.
const AWAITED_FOR: Micros = 60_000_000;

struct Candidate {
    disk: DiskId,
    zone: u8,
    is_voter: bool,
    /// By the leader itself.
    is_heard: bool,
    /// To the other voters too.
    is_silent: bool,
    is_leaving: bool,
    has_ended: bool,
}

fn candidates(state: &State, sightings: &Sightings, voters: &BTreeSet<DiskId>) -> Vec<Candidate> {
    let candidate = |(number, holder): (_, &Holder)| {
        let (disk, sighting) = (holder.process.disk, sightings.get(holder.process.run));
        let (beat, is_voter) = (sighting.map(|it| &it.beat), voters.contains(&disk));
        let is_heard = sighting.is_some_and(|it| it.direct_silence < SILENT_AFTER);
        let is_fit = match is_voter {
            true => sightings.silence(holder.process.run) < DROPPED_AFTER,
            false => is_heard && beat.is_some_and(|it| it.has_raft),
        };
        let has_ended = beat.is_some_and(|it| it.has_ended);
        let is_leaving = sighting.is_some_and(Sighting::is_leaving);
        let zone = state.plan.members[number].zone;
        (is_fit && beat.is_none_or(|it| it.can_vote)).then_some(Candidate {
            disk,
            zone,
            is_voter,
            is_heard,
            is_silent: !sighting.is_some_and(|it| it.is_heard()),
            is_leaving,
            has_ended,
        })
    };
    state.roster.holders.iter().filter_map(candidate).collect()
}

/// The voters to aim for, and those of them that could lead, best first. `None` leaves the voters as they are.
pub fn wanted(
    state: &State,
    sightings: &Sightings,
    lead: &Lead,
    me: DiskId,
) -> Option<(BTreeSet<DiskId>, Vec<DiskId>)> {
    let voters = BTreeSet::from_iter(lead.voters.iter().flatten().copied());
    let mut fit = candidates(state, sightings, &voters);
    // A leaver keeps its vote for as long as it runs, if a voter that may only have paused would go with it.
    let may_wait = fit.iter().any(|it| it.is_voter && !it.is_heard && !it.is_leaving)
        && fit.iter().all(|it| !(it.is_voter && it.has_ended));
    let has_leaver = fit.iter().any(|it| it.is_leaving && it.is_voter && it.is_heard);
    if has_leaver {
        // Those that remain must be a majority without it.
        fit.retain(|it| it.is_heard);
    }
    // When all are leaving, the last of them still need a plan, until they have finished with no log left to close.
    let are_all_leaving = fit.iter().all(|it| it.is_leaving);
    let has_finished = |it: &Holder| {
        sightings.get(it.process.run).is_some_and(|it| it.beat.has_ended || it.beat.report.is_finished && it.is_heard())
    };
    if state.roster.holders.values().all(has_finished) {
        return None;
    }
    fit.retain(|it| !it.has_ended && (are_all_leaving || !it.is_leaving));

    let is_awaited = |disk: &&DiskId| {
        let holder = state.roster.holders.values().find(|it| it.process.disk == **disk);
        let is_member = holder.is_some();
        let has_failed = holder.and_then(|it| sightings.get(it.process.run)).is_some_and(|it| !it.beat.can_vote);
        let has_left = state.roster.ended.iter().rfind(|it| it.disk == **disk).is_some_and(|it| it.how == Ending::Left);
        let is_recent = sightings.silence_of_disk(**disk) < AWAITED_FOR && !has_failed;
        // Of three gateways, any two must be able to come back from a power cut.
        fit.iter().all(|it| it.disk != **disk) && ((is_member || has_left) && is_recent || is_member && fit.len() == 2)
    };
    // Three that a pause has brought down to one are three again once two are heard.
    let was_group = voters.len() == 1 && fit.iter().all(|it| sightings.last_group.contains(&it.disk));
    let places = if was_group { &sightings.last_group } else { &voters };
    let awaited = places.iter().find(is_awaited).filter(|_| [2, 4].contains(&fit.len())).copied();
    let count = if awaited.is_some() { fit.len() } else { [5, 3, 1].into_iter().find(|&it| it <= fit.len())? };

    let mut chosen: Vec<Candidate> = Vec::new();
    while chosen.len() < count {
        let crowding = |zone| chosen.iter().filter(|it| it.zone == zone).count();
        let rank = |it: &Candidate| (it.is_silent, crowding(it.zone), !it.is_voter, it.disk != me, !it.is_heard);
        let best = (0..fit.len()).min_by_key(|&index| rank(&fit[index]))?;
        chosen.push(fit.remove(best));
    }
    let wanted = BTreeSet::from_iter(chosen.iter().map(|it| it.disk).chain(awaited));
    if has_leaver && may_wait && wanted.len() < voters.len() {
        return None;
    }
    chosen.retain(|it| it.is_heard);
    chosen.sort_by_key(|it| it.disk != me);
    // A joint configuration whose new half has no living majority could never be left.
    (chosen.len() > wanted.len() / 2).then(|| (wanted, chosen.iter().map(|it| it.disk).collect()))
}

/// Whether a gateway that has not said that it leaves may only have paused, and would then need the votes.
pub fn may_heir_return(state: &State, sightings: &Sightings) -> bool {
    let mut seen = state.roster.holders.values().filter_map(|it| sightings.get(it.process.run));
    seen.any(|it| !it.is_leaving() && !it.is_heard() && it.silence < DROPPED_AFTER)
}

/// Whether no change is under way or wanted.
pub fn are_at_rest(state: &State, sightings: &Sightings, lead: &Lead, me: DiskId) -> bool {
    lead.are_voters_committed && wanted(state, sightings, lead, me).is_none_or(|it| lead.voters == [it.0])
}

/// The next step toward the wanted voters. A learner catches up before it votes, unless it is only awaited.
pub fn next_change(lead: &Lead, wanted: &BTreeSet<DiskId>, heirs: &[DiskId], me: DiskId) -> Option<VoterChange> {
    let voters = BTreeSet::from_iter(lead.voters.iter().flatten().copied());
    let missing = &(wanted - &voters) - &lead.learners;
    let heir = heirs.iter().find(|it| voters.contains(it) && lead.caught_up.contains(it));
    if !missing.is_empty() {
        Some(VoterChange::AddLearners(missing))
    } else if let Some(&heir) = heir.filter(|_| !heirs.contains(&me)) {
        Some(VoterChange::PassLead(heir))
    } else if lead.voters != std::slice::from_ref(wanted) {
        // This also finishes a change that an earlier leader began. A leader that is to go stays until it has an heir.
        let next = if wanted.contains(&me) { wanted.clone() } else { wanted | &BTreeSet::from([me]) };
        let is_ready = |it: &DiskId| voters.contains(it) || lead.caught_up.contains(it);
        heirs.iter().all(is_ready).then_some(VoterChange::SetVoters(next))
    } else {
        Some(lead.learners.clone()).filter(|it| !it.is_empty()).map(VoterChange::DropLearners)
    }
}
