//! Which connection a stateless reset is for. Its ID is random, so it can reach any partition.
//!
//! Peers choose their tokens, so a match is only a hint, and no peer can displace another's entry.

use super::{Key, lock};
use crate::wire::ResetToken;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};

/// Enough that partitions rarely meet, and that no one table's growth pauses a worker for long.
const SHARDS: usize = 256;

#[derive(Default)]
struct Shard {
    /// A token's first user is under the token's hash. Later ones are under a hash that includes their peer's address.
    users: HashMap<u64, Key>,
    /// That second hash, for each later user of a token.
    later_users: HashMap<(u64, Key), u64>,
}

/// Holds a keyed hash of each token in use, so that a lookup's timing says nothing about any token
/// (RFC 9000 10.3.1). The connection itself makes the final comparison.
pub(crate) struct ResetTokens {
    hasher: RandomState,
    shards: Box<[Mutex<Shard>]>,
}

impl ResetTokens {
    pub fn new() -> Self {
        Self { hasher: RandomState::new(), shards: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }

    fn shard(&self, token: ResetToken) -> (u64, MutexGuard<'_, Shard>) {
        let hash = self.hasher.hash_one(token.0);
        (hash, lock(&self.shards[hash as usize % SHARDS]))
    }

    fn remove(&self, key: Key, token: ResetToken) {
        let (hash, mut shard) = self.shard(token);
        let hash = shard.later_users.remove(&(hash, key)).unwrap_or(hash);
        if shard.users.get(&hash) == Some(&key) {
            shard.users.remove(&hash);
        }
    }

    fn insert(&self, key: Key, token: ResetToken, remote: SocketAddr) {
        let (hash, mut shard) = self.shard(token);
        let Shard { users, later_users } = &mut *shard;
        if *users.entry(hash).or_insert(key) != key
            && let Entry::Vacant(later) = later_users.entry((hash, key))
        {
            users.entry(*later.insert(self.hasher.hash_one((hash, remote)))).or_insert(key);
        }
    }

    /// The connection with the peer at `remote` used the `old` tokens, and now uses the `new`.
    pub fn replace(&self, key: Key, remote: SocketAddr, old: &[ResetToken], new: &[ResetToken]) {
        old.iter().filter(|token| !new.contains(token)).for_each(|&token| self.remove(key, token));
        new.iter().filter(|token| !old.contains(token)).for_each(|&token| self.insert(key, token, remote));
    }

    pub fn find(&self, token: ResetToken, remote: SocketAddr) -> Option<Key> {
        let (hash, shard) = self.shard(token);
        let is_shared = !shard.later_users.is_empty();
        let later = is_shared.then(|| shard.users.get(&self.hasher.hash_one((hash, remote)))).flatten();
        later.or(shard.users.get(&hash)).copied()
    }
}
