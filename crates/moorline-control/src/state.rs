//! What the Raft group agrees on: the plan, and which disk has each number. Nothing here knows of Raft.

use moorline_log::{Change, Id, Member, Plan, Row};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

/// A number is not given out again until this many more processes have left or been removed, and then only once the
/// numbers have come round.
const RESTING_MAX: usize = 1024;
/// More than the lost voters can have given out without a survivor's hearing of it.
const NUMBERS_SKIPPED_BY_RECOVERY: u16 = 256;

/// It keeps versions below 2^48.
const RECOVERIES_MAX: u8 = 127;

/// Raft's name for a voter. It is random and never used again, so a wiped disk cannot vote as its former self.
pub type DiskId = u64;

/// The half of an ID that a disk keeps when it takes a new one, so that all copies of a disk know each other.
const LINEAGE: DiskId = !0 << 32;

pub fn renewed(disk: DiskId) -> DiskId {
    disk & LINEAGE | rand::random::<DiskId>() & !LINEAGE
}

pub fn are_copies(one: DiskId, other: DiskId) -> bool {
    (one ^ other) & LINEAGE == 0
}

/// Of two with the same `id`, the greater has superseded the other.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct ClusterId {
    pub id: u64,
    pub recoveries: u8,
    /// Decides between recoveries that were made at once. It begins with the number of the gateway that was told to.
    pub draw: u64,
}

impl ClusterId {
    pub fn recovered_at(self, gateway: u16) -> Option<Self> {
        let draw = u64::from(gateway) << 48 | rand::random::<u64>() >> 16;
        (self.recoveries < RECOVERIES_MAX).then(|| Self { id: self.id, recoveries: self.recoveries + 1, draw })
    }

    /// Versions are epochs, so they must pass all that a superseded group gave out. A recovery that loses to another has
    /// 2^24 of them, and one that wins has 2^40.
    pub fn first_version(self) -> u64 {
        u64::from(self.recoveries) << 41 | self.draw >> 48 << 24 | 1
    }
}

/// How far a disk has come. The high half counts its promises, and the low half its starts, so that no number of starts
/// makes up for a forgotten promise.
pub type Count = u128;

pub const PROMISE: Count = 1 << 64;

/// One run of a gateway, on one disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub disk: DiskId,
    /// The disk's count when it began, which orders a disk's processes.
    pub start: Count,
    /// [`Id::process`].
    pub run: u64,
    pub address: SocketAddr,
}

/// What control knows of a member besides the plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub process: Process,
    pub zone: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Left,
    Removed,
    Replaced,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    pub id: Id,
    pub disk: DiskId,
    pub how: Ending,
}

/// The part of the state that seldom changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// The version that last changed it.
    pub version: u64,
    /// By number, one for each of the plan's members.
    pub holders: BTreeMap<u16, Holder>,
    /// Those of the last configuration that was not joint.
    pub voters: Vec<DiskId>,
    /// The latest, oldest first.
    pub ended: VecDeque<Ended>,
    pub first_number: u16,
    pub next_number: u16,
}

impl Roster {
    pub fn number_of(&self, disk: DiskId) -> Option<u16> {
        let held = self.holders.iter().find(|(_, holder)| holder.process.disk == disk).map(|(&number, _)| number);
        held.or_else(|| self.ended.iter().rfind(|it| it.disk == disk).map(|it| it.id.number))
    }

    /// Of the disk, or of another that it is a copy of.
    pub fn number_of_lineage(&self, disk: DiskId) -> Option<u16> {
        let held = self.holders.values().map(|it| it.process.disk);
        held.chain(self.ended.iter().rev().map(|it| it.disk))
            .find(|&it| are_copies(it, disk))
            .and_then(|it| self.number_of(it))
    }

    pub fn ips(&self) -> impl Iterator<Item = IpAddr> {
        self.holders.values().map(|it| it.process.address.ip())
    }

    pub fn ending_of(&self, run: u64) -> Option<Ending> {
        self.ended.iter().find(|it| it.id.process == run).map(|it| it.how)
    }

    /// Numbers are given in rotation, so that each rests for as long as it can.
    pub fn unused_number(&self) -> Option<u16> {
        let is_unused = |it: &u16| !self.holders.contains_key(it) && self.ended.iter().all(|end| end.id.number != *it);
        (self.next_number..=u16::MAX).chain(self.first_number..self.next_number).find(is_unused)
    }

    fn end(&mut self, number: u16, how: Ending) -> Option<Id> {
        let Process { disk, run, .. } = self.holders.remove(&number)?.process;
        let id = Id { number, process: run };
        if self.ended.len() == RESTING_MAX {
            self.ended.pop_front();
        }
        self.ended.push_back(Ended { id, disk, how });
        Some(id)
    }
}

/// The leader has made every decision, so that releases which decide differently still apply a log alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Plan(Change),
    /// All that wait, since each version is news for every gateway.
    Admit(Vec<Admission>),
    End(Vec<u16>, Ending),
}

/// It replaces any other process with the number or the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub holder: Holder,
    pub member: Member,
    pub next_number: u16,
}

/// An entry of the log. It does nothing unless the state is still the one that it was made for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    pub based_on: u64,
    pub step: Step,
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a step from version {}", self.based_on)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub plan: Arc<Plan>,
    pub roster: Arc<Roster>,
}

impl Default for State {
    fn default() -> Self {
        Self::new(0, 0)
    }
}

/// What brings a watcher from one version to another.
#[derive(Clone, Serialize, Deserialize)]
pub struct News {
    since: u64,
    version: u64,
    shards: u16,
    members: BTreeMap<u16, Member>,
    rows: Vec<(u16, Row)>,
    roster: Option<Arc<Roster>>,
}

impl State {
    pub fn new(shards: u16, first_number: u16) -> Self {
        let roster = Roster { first_number, next_number: first_number, ..Roster::default() };
        Self { plan: Arc::new(Plan::new(shards)), roster: Arc::new(roster) }
    }

    pub fn version(&self) -> u64 {
        self.plan.version
    }

    /// Returns whether the command still applied.
    pub fn apply(&mut self, version: u64, Command { based_on, step }: Command) -> bool {
        if based_on != self.version() {
            return false;
        }
        let change = match step {
            Step::Plan(change) => change,
            Step::Admit(admissions) => {
                admissions.into_iter().for_each(|it| self.admit(version, it));
                Change::default()
            }
            Step::End(numbers, how) => {
                let roster = self.change_roster(version);
                Change {
                    ended: numbers.into_iter().filter_map(|it| roster.end(it, how)).collect(),
                    ..Change::default()
                }
            }
        };
        Arc::make_mut(&mut self.plan).apply(version, &change);
        true
    }

    pub fn admit(&mut self, version: u64, Admission { holder, member, next_number }: Admission) {
        let (roster, Process { disk, run, .. }) = (self.change_roster(version), holder.process);
        let is_replaced = |(&number, old): (&u16, &Holder)| {
            (old.process.run != run && (number == member.id.number || old.process.disk == disk)).then_some(number)
        };
        let replaced = Vec::from_iter(roster.holders.iter().filter_map(is_replaced));
        let ended = replaced.into_iter().filter_map(|number| roster.end(number, Ending::Replaced)).collect();
        roster.holders.insert(member.id.number, holder);
        roster.next_number = next_number;
        Arc::make_mut(&mut self.plan).apply(version, &Change { ended, members: vec![member], ..Change::default() });
    }

    pub fn set_voters(&mut self, version: u64, voters: Vec<DiskId>) {
        if voters != self.roster.voters {
            self.change_roster(version).voters = voters;
            Arc::make_mut(&mut self.plan).version = version;
        }
    }

    fn change_roster(&mut self, version: u64) -> &mut Roster {
        let roster = Arc::make_mut(&mut self.roster);
        roster.version = version;
        roster
    }

    /// The same, but for the rows. Every gateway keeps this on its disk.
    pub fn without_rows(&self) -> Self {
        let plan = Plan { version: self.version(), members: self.plan.members.clone(), ..self.empty_plan() };
        Self { plan: Arc::new(plan), roster: self.roster.clone() }
    }

    fn empty_plan(&self) -> Plan {
        Plan::new(self.plan.rows.len() as u16)
    }

    /// What a recovery begins from. A lost voter may have dropped any copy, which then lacks confirmed messages, so no
    /// log is continued. Any member may still hold a lease, so each stays.
    pub fn recovered(&self) -> Self {
        let mut state = self.without_rows();
        Arc::make_mut(&mut state.plan).members.values_mut().for_each(|it| it.state = moorline_log::State::Silent);
        let roster = Arc::make_mut(&mut state.roster);
        roster.voters.clear();
        roster.next_number = roster.next_number.saturating_add(NUMBERS_SKIPPED_BY_RECOVERY);
        state
    }

    pub fn news_since(&self, since: u64) -> News {
        let rows = (0..).zip(&self.plan.rows).filter(|(_, row)| row.epoch > since);
        News {
            since,
            version: self.version(),
            shards: self.plan.rows.len() as u16,
            members: self.plan.members.clone(),
            rows: rows.map(|(shard, row)| (shard, row.clone())).collect(),
            roster: (self.roster.version > since).then(|| self.roster.clone()),
        }
    }

    /// Returns whether the news followed this version.
    pub fn merge(&mut self, news: News) -> bool {
        if !(news.since..news.version).contains(&self.version()) || news.rows.iter().any(|it| it.0 >= news.shards) {
            return false;
        }
        let plan = Arc::make_mut(&mut self.plan);
        (plan.version, plan.members) = (news.version, news.members);
        plan.rows.resize(news.shards.into(), Row::default());
        news.rows.into_iter().for_each(|(shard, row)| plan.rows[usize::from(shard)] = row);
        self.roster = news.roster.unwrap_or_else(|| self.roster.clone());
        true
    }
}
