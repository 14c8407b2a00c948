//! An endpoint's groups, by name. A group lasts for as long as anything refers to it.

use super::{Group, Shared};
use crate::endpoint::lock;
use crate::{ConnectionRef, Endpoint};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

/// Enough that workers seldom meet, and that no shard's growth is felt as a pause.
const SHARDS: usize = 256;

type Shard = Mutex<HashMap<u64, Weak<Shared>>>;

pub(in crate::endpoint) struct Registry(Box<[Shard]>);

impl Default for Registry {
    fn default() -> Self {
        Self((0..SHARDS).map(|_| Shard::default()).collect())
    }
}

impl Registry {
    fn shard(&self, name: u64) -> &Shard {
        // Fibonacci hashing, since peers may choose the names and vary only their high bits.
        &self.0[(name.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SHARDS.ilog2())) as usize]
    }
}

impl Endpoint {
    /// The group with this name, which is made if there is none. It lasts while it has a handle or a member.
    pub fn group(&self, name: u64) -> Group {
        let mut shard = lock(self.0.groups.shard(name));
        let entry = shard.entry(name).or_default();
        Group(entry.upgrade().unwrap_or_else(|| {
            let (roster, bound) = (crate::sync::Mutex::new(Default::default()), self.config().transport.backlog_max);
            let group = Arc::new(Shared { roster, endpoint: self.clone(), name, bound });
            *entry = Arc::downgrade(&group);
            group
        }))
    }

    /// One of [`Self::GROUP_PARTS`] parts of the groups, for the auditor.
    pub(crate) fn groups_in(&self, part: usize) -> Vec<Group> {
        lock(&self.0.groups.0[part]).values().filter_map(Weak::upgrade).map(Group).collect()
    }

    pub(crate) const GROUP_PARTS: usize = SHARDS;
}

impl ConnectionRef {
    /// The group with this name at the connection's endpoint. See [`Endpoint::group`].
    pub fn group(&self, name: u64) -> Group {
        self.endpoint.group(name)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        // Another group may have taken the name already.
        let mut shard = lock(self.endpoint.0.groups.shard(self.name));
        if shard.get(&self.name).is_some_and(|group| group.strong_count() == 0) {
            shard.remove(&self.name);
        }
    }
}
