//! A gateway with no cluster: the same node, under a plan that gives it every shard's only copy.

use super::{Node, Part};
use crate::copy::Copy;
use crate::machine::Machine;
use crate::shard::Shard;
use crate::wire;
use crate::{Change, Id, Member, Micros, Millis, Plan, Room, RoomId, Row, State, mix};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

/// Of what `save` writes.
const VERSION: u8 = 1;

/// Why a saved node cannot be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RestoreError {
    /// It was saved by a release that this one cannot read.
    #[error("the rooms were saved in version {0}, and this gateway reads version {VERSION}")]
    Version(u8),
    /// It was saved by a node with other shards.
    #[error("the rooms were saved by a node with other shards")]
    Part,
    /// It was cut short or altered.
    #[error("the saved rooms are malformed")]
    Malformed,
}

/// Follows the version, and is followed by each shard.
#[derive(Serialize, Deserialize)]
struct SavedNode {
    part: (u16, u16, u16),
    plan_version: u64,
}

/// Is followed by its rooms.
#[derive(Serialize, Deserialize)]
struct SavedShard {
    log: u64,
    index: u64,
    clock: Millis,
    rooms: usize,
}

impl<R: Room> Node<R> {
    /// A node with no cluster. It needs no plan, and has nothing to drain. `seed` must be random, since the logs' IDs
    /// come from it.
    pub fn lone(part: Part, seed: u64, settings: R::Settings) -> Self {
        let logs = part.shards().map(|shard| mix(seed.wrapping_add(shard.into())).max(1));
        let mut node = Self::new(Id::default(), part, settings);
        node.hold_all(1, logs.collect());
        node
    }

    fn hold_all(&mut self, version: u64, logs: Vec<u64>) {
        let (id, part) = (self.common.me, self.common.part);
        let address = ([0, 0, 0, 0], 0).into();
        let members = vec![Member { id, since: 0, zone: 0, address, lease_s: 0, state: State::Up }];
        let rows =
            part.shards().zip(logs).map(|(shard, log)| (shard, Row { log, copies: [id][..].into(), ..Row::default() }));
        let mut plan = Plan::new(part.shards);
        plan.apply(version, &Change { members, rows: rows.collect(), ..Change::default() });
        self.adopt(&plan, 0);
    }

    /// Appends the rooms of a lone node, for the process that takes over. It leaves out commands that have not come
    /// back, so first flush until [`unconfirmed`](Self::unconfirmed) is 0.
    pub fn save(&self, now: Micros, out: &mut Vec<u8>) {
        let Part { index, count, shards } = self.common.part;
        wire::put(
            &(VERSION, SavedNode { part: (index, count, shards), plan_version: self.common.roster.version }),
            out,
        );
        let mut scratch = Vec::new();
        for (place, shard) in self.shards.iter().enumerate() {
            let Some(copy) = shard.copy() else {
                // It has yet to flush.
                let log = self.new_rows.iter().find(|row| row.0 == place).map_or(0, |row| row.1.log);
                wire::put(&SavedShard { log, index: 0, clock: 0, rooms: 0 }, out);
                continue;
            };
            let Machine { log, index, .. } = copy.machine;
            wire::put(&SavedShard { log, index, clock: copy.clock(now), rooms: copy.machine.rooms().len() }, out);
            for (id, room) in copy.machine.rooms() {
                scratch.clear();
                room.save(&mut scratch);
                wire::put(&(id, Bytes::new(&scratch)), out);
            }
        }
    }

    /// A lone node that goes on with the saved logs. To their rooms it is a new gateway, and the old one has ended.
    pub fn restore(part: Part, bytes: &[u8], settings: R::Settings, now: Micros) -> Result<Self, RestoreError> {
        Self::restore_with(part, bytes, settings, now, |_| {})
    }

    /// The rooms of one of its shards, so that their bulk can be copied ahead of [`Self::save`] in bounded steps.
    pub fn rooms_of(&self, shard: u16) -> impl Iterator<Item = &R> {
        self.shards[self.place_of(shard)].copy().into_iter().flat_map(|copy| copy.machine.rooms().values())
    }

    /// [`Self::restore`], where `complete` gives each room what was copied ahead.
    pub fn restore_with(
        part: Part,
        mut bytes: &[u8],
        settings: R::Settings,
        now: Micros,
        mut complete: impl FnMut(&mut R),
    ) -> Result<Self, RestoreError> {
        use RestoreError::Malformed;
        match wire::take(&mut bytes).ok_or(Malformed)? {
            VERSION => {}
            other => return Err(RestoreError::Version(other)),
        }
        let saved: SavedNode = wire::take(&mut bytes).ok_or(Malformed)?;
        if saved.part != (part.index, part.count, part.shards) {
            return Err(RestoreError::Part);
        }
        let (mut node, mut logs) = (Self::new(Id::default(), part, settings), Vec::new());
        for shard in &mut node.shards {
            let SavedShard { log, index, clock, rooms } = wire::take(&mut bytes).ok_or(Malformed)?;
            let mut machine = Machine::new(log);
            (machine.index, machine.now) = (index, clock);
            for _ in 0..rooms {
                let (id, room): (RoomId, &Bytes) = wire::take(&mut bytes).ok_or(Malformed)?;
                let mut room = R::restore(room).ok_or(Malformed)?;
                complete(&mut room);
                machine.install(id, room);
            }
            *shard = Shard::new(Some(Copy::new(machine, 0, clock, now)));
            logs.push(log);
        }
        node.hold_all(saved.plan_version + 1, logs);
        if bytes.is_empty() { Ok(node) } else { Err(Malformed) }
    }
}
