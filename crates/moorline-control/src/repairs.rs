//! When a process that has started may call itself ready.
//!
//! An operator takes that as leave to stop the next gateway. So whatever had ended before the process began must first
//! have been noticed, and its vote and its copies replaced, as far as the running gateways allow. And no log may be
//! left within one zone, if this process is in another.

use crate::sightings::Sightings;
use crate::state::State;
use moorline_log::{Id, Micros, Row, State::Up};

const COPIES: usize = 3;

/// It waits only for the repairs that were under way when it began to, so later faults cannot keep a process out for ever.
#[derive(Default)]
pub struct Repairs {
    /// By [`crate::state::Process::run`].
    waiting: Vec<u64>,
    shards: Vec<usize>,
}

impl Repairs {
    /// The leader calls it while the planner has nothing to change, and the voters are those that it wants.
    pub fn review(&mut self, State { plan, .. }: &State, sightings: &mut Sightings) {
        if self.waiting.is_empty() {
            let up = || plan.members.values().filter(|it| it.state == Up).map(|it| sightings.get(it.id.process));
            // One that died just before still looks heard.
            let silence = up().map(|it| it.map_or(Micros::MAX, |it| it.silence)).max().unwrap_or(0);
            let new = up().flatten().filter(|it| !it.is_settled && it.age > silence);
            self.waiting.extend(new.filter(|it| it.beat.has_raft || !it.beat.can_vote).map(|it| it.process.run));
            self.shards.extend((0..plan.rows.len()).take_while(|_| !self.waiting.is_empty()));
        }
        let is_up = |id: &&Id| plan.member(**id).is_some_and(|it| it.state == Up);
        let is_short = |row: &Row| row.copies.iter().filter(is_up).count() < COPIES;
        let zone = |id: &Id| plan.member(*id).map(|it| it.zone);
        let leaves_one_zone = |row: &Row, recruit| {
            row.copies.iter().all(|id| zone(id) == zone(&row.copies[0])) && zone(&recruit) != zone(&row.copies[0])
        };
        let is_refilling = |row: &Row| row.recruit.is_some_and(|id| is_short(row) || leaves_one_zone(row, id));
        // A lost log's next one begins as soon as its leases are over.
        self.shards.retain(|&shard| is_refilling(&plan.rows[shard]) || plan.has_lost(&plan.rows[shard]));
        if self.shards.is_empty() {
            self.waiting
                .drain(..)
                .for_each(|run| sightings.get_mut(run).into_iter().for_each(|it| it.is_settled = true));
        }
    }
}
