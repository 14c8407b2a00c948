//! Which connection a stateless reset is for. Its ID is random, so it can reach any partition.

use super::{Key, lock};
use crate::wire::ResetToken;
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Mutex, MutexGuard};

/// Enough that partitions rarely meet, and that no one table's growth pauses a worker for long.
const SHARDS: usize = 256;

/// Holds a keyed hash of each token in use, so that a lookup's timing says nothing about any token
/// (RFC 9000 10.3.1). The connection itself makes the final comparison.
pub(crate) struct ResetTokens {
    hasher: RandomState,
    shards: Box<[Mutex<HashMap<u64, Key>>]>,
}

impl ResetTokens {
    pub fn new() -> Self {
        Self { hasher: RandomState::new(), shards: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }

    fn shard(&self, token: ResetToken) -> (u64, MutexGuard<'_, HashMap<u64, Key>>) {
        let hash = self.hasher.hash_one(token.0);
        (hash, lock(&self.shards[hash as usize % SHARDS]))
    }

    pub fn replace(&self, key: Key, old: &[ResetToken], new: &[ResetToken]) {
        for (hash, mut shard) in old.iter().filter(|token| !new.contains(token)).map(|&token| self.shard(token)) {
            if shard.get(&hash) == Some(&key) {
                shard.remove(&hash);
            }
        }
        for (hash, mut shard) in new.iter().filter(|token| !old.contains(token)).map(|&token| self.shard(token)) {
            shard.insert(hash, key);
        }
    }

    pub fn find(&self, token: ResetToken) -> Option<Key> {
        let (hash, shard) = self.shard(token);
        shard.get(&hash).copied()
    }
}
