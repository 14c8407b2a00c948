//! What the Raft group's leader proposes. A wrong suspicion costs a wait and a copy's work, and never a message.

use crate::{Change, End, Id, Member, Micros, Plan, Report, Row, State, lease};
use benches::Benches;
use placement::{Fitness, Placement};
use presence::{Census, Presence};
use std::collections::{BTreeMap, BTreeSet};

mod benches;
mod placement;
mod presence;

/// A log with a copy that has ended can confirm nothing more. It is given up once its other copies have been silent for so long.
const ABANDONED_AFTER: Micros = 40_000_000;

/// The last that has been heard of one process.
#[derive(Clone, Copy, Debug)]
pub struct Sighting<'a> {
    /// The process.
    pub id: Id,
    /// For how long it has not been heard. A pause of the listener's own should not count.
    pub silence_us: Micros,
    /// Its latest report.
    pub report: &'a Report,
}

/// Decides members' states and shards' rows. What it remembers is not durable: make a new one for each term as leader.
pub struct Planner {
    random: u64,
    presence: Presence,
    benches: Benches,
    /// The version and the time at which it first saw that all of a log's copies had ended, by the log's ID.
    lost_at: BTreeMap<u64, (u64, Micros)>,
    /// When it first saw a log stranded with a copy that has ended, by the log's ID.
    broken_at: BTreeMap<u64, Micros>,
    /// The last inputs that called for no new rows.
    settled: Option<(u64, BTreeMap<Id, Fitness>, bool, Census)>,
}

impl Planner {
    /// `seed` must be random, since new logs' IDs come from it.
    pub fn new(seed: u64) -> Self {
        Self {
            random: seed,
            presence: Presence::default(),
            benches: Benches::default(),
            lost_at: BTreeMap::new(),
            broken_at: BTreeMap::new(),
            settled: None,
        }
    }

    /// What should change in `plan`, which must be committed. A change that is not applied is made again.
    ///
    /// Call it every few tens of milliseconds. It admits and ends nobody.
    pub fn plan(&mut self, plan: &Plan, now: Micros, sightings: &[Sighting]) -> Option<Change> {
        let mut change = Change::default();
        let sightings: BTreeMap<Id, &Sighting> = sightings.iter().map(|sighting| (sighting.id, sighting)).collect();
        let nothing = Report::default();
        let mut heard = BTreeMap::new();
        self.presence.update(plan, &sightings, now);
        for member in plan.members.values() {
            let sighting = sightings.get(&member.id);
            let state = self.presence.state_of(member);
            change.members.extend((state != member.state).then_some(Member { state, ..*member }));
            heard.extend((state == State::Up).then(|| (member.id, sighting.map_or(&nothing, |it| it.report))));
        }

        self.benches.update(&heard, now);
        let fitness = |(&id, report): (&Id, &&Report)| match (report.is_leaving, self.benches.has(id, now)) {
            (_, true) if self.benches.is_unreachable(id, now) => (id, Fitness::Unreachable),
            (_, true) => (id, if report.is_leaving { Fitness::LeavingAndBenched } else { Fitness::Benched }),
            (true, false) => (id, Fitness::Leaving),
            (false, false) => (id, Fitness::Sound),
        };
        let census = self.presence.census(plan);
        let inputs = (plan.version, heard.iter().map(fitness).collect(), self.benches.is_overloaded, census);

        // A leader's word holds even if it has since fallen silent, as it awaits the recruit for the rest of the epoch.
        let claims =
            sightings.values().flat_map(|it| it.report.ready.iter().map(|&(shard, epoch)| (it.id, shard, epoch)));
        let is_current = |&(id, shard, epoch): &(Id, u16, u64)| {
            plan.rows.get(usize::from(shard)).is_some_and(|row| row.epoch == epoch && row.leader() == Some(id))
        };
        let ready: BTreeSet<u16> = claims.filter(is_current).map(|claim| claim.1).collect();
        let ends = sightings.values().flat_map(|it| it.report.ends.iter().map(|(shard, end)| (it.id, *shard, end)));
        let ends = ends.filter(|&(id, shard, end)| is_current(&(id, shard, end.epoch)));
        let ends: BTreeMap<u16, &End> = ends.map(|(_, shard, end)| (shard, end)).collect();

        let oldest =
            plan.members.values().map(|member| sightings.get(&member.id).map_or(0, |it| it.report.version)).min();
        let leased = self.leased(plan, oldest.unwrap_or(0), now);
        let abandoned = self.abandoned(plan, now);

        if !ready.is_empty() || !ends.is_empty() || !abandoned.is_empty() || self.settled.as_ref() != Some(&inputs) {
            let placement = Placement::new(plan, &inputs.1, inputs.2, &inputs.3, &leased, &abandoned);
            change.rows = placement.rows(&ready, &ends, &mut self.random);
            self.settled = (change.rows.is_empty() && leased.is_empty()).then_some(inputs);
        }
        (!change.is_empty()).then_some(change)
    }

    /// The logs whose silent copies are no longer waited for.
    fn abandoned(&mut self, plan: &Plan, now: Micros) -> BTreeSet<u64> {
        let has_ended_copy = |row: &Row| row.copies.iter().any(|&id| plan.member(id).is_none());
        let broken = plan.rows.iter().filter(|row| row.is_stranded && has_ended_copy(row) && !plan.has_lost(row));
        self.broken_at = broken.map(|row| (row.log, *self.broken_at.get(&row.log).unwrap_or(&now))).collect();
        self.broken_at.iter().filter(|&(_, at)| at + ABANDONED_AFTER <= now).map(|(&log, _)| log).collect()
    }

    /// The lost logs that a gateway may still be sending to, if none follows a plan before `oldest`.
    fn leased(&mut self, plan: &Plan, oldest: u64, now: Micros) -> BTreeSet<u64> {
        let lost = plan.rows.iter().filter(|row| plan.has_lost(row));
        self.lost_at = lost.map(|row| (row.log, *self.lost_at.get(&row.log).unwrap_or(&(plan.version, now)))).collect();
        let leased = self.lost_at.iter().filter(|&(_, &(version, at))| oldest < version && now < at + lease::OUTWAITED);
        leased.map(|(&log, _)| log).collect()
    }
}
