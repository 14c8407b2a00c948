//! Stateless resets for connections that no longer exist (Rule 4, RFC 9000 10.3).

use crate::Partition;
use crate::endpoint::Key;
use crate::wire::ResetToken;
use crate::{Ecn, Instant, MILLISECOND, Metric, Micros, Outbox, Route};
use rand::RngCore;
use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;

/// Larger than the smallest packet that any peer's ID length allows, so that it passes for one.
const SIZE_MAX: usize = 43;
/// Each address and port may draw a burst of resets, and then one in each interval. Many connections
/// can share a port, and after a restart every one is owed its own.
const INTERVAL: Micros = MILLISECOND;
const BURST: Micros = 1000;
const BUCKETS: usize = 4096;

/// A rate limit for each address and port, in a table of fixed size.
pub(super) struct ResetLimiter {
    salt: u64,
    /// When each bucket will be full again. Allocated by the first reset.
    refilled: Vec<Instant>,
    /// The connections that the partition's stop has ended.
    stopped: HashSet<Key>,
}

impl ResetLimiter {
    pub fn new(salt: u64) -> Self {
        Self { salt, refilled: Vec::new(), stopped: HashSet::new() }
    }

    fn allows(&mut self, now: Instant, remote: SocketAddr) -> bool {
        let mut hasher = DefaultHasher::new();
        (self.salt, remote).hash(&mut hasher);
        self.refilled.resize(BUCKETS, Instant::default());
        let refilled = &mut self.refilled[hasher.finish() as usize % BUCKETS];
        let allowed = *refilled - now < BURST * INTERVAL;
        if allowed {
            *refilled = now.max(*refilled) + INTERVAL;
        }
        allowed
    }
}

impl Partition {
    /// Answers a datagram of `trigger_size` bytes. The reset is smaller, so that no loop can last.
    pub(super) fn answer_with_reset(&mut self, route: Route, id: &[u8], trigger_size: usize, out: &mut Outbox) {
        if trigger_size <= ResetToken::RESET_SIZE_MIN {
            self.cx.metrics.count(Metric::DroppedUnroutable);
        } else if self.intake.reset_limiter.allows(self.cx.now, route.remote) {
            self.send_reset(route, id, SIZE_MAX.min(trigger_size - 1), out);
        } else {
            self.cx.metrics.count(Metric::ResetsLimited);
        }
    }

    pub(in crate::partition) fn note_stopped_connections(&mut self) {
        let keys = self.connections.slots().into_iter().filter_map(|slot| Some(self.connections.get(slot)?.key));
        self.intake.reset_limiter.stopped.extend(keys);
    }

    /// Tells a client of an earlier process that its connection is gone, without waiting to hear from
    /// it. Returns false, having sent nothing, unless the ID is this gateway's and is dead.
    pub fn reset_from_hint(&mut self, route: Route, id: &[u8], out: &mut Outbox) -> bool {
        let sent = self.send_reset(route, id, SIZE_MAX, out);
        if sent {
            self.expect_rush();
        }
        sent
    }

    /// The only place that gives a token away. The directory, and in a cluster the claims, say that a connection is dead.
    fn send_reset(&mut self, route: Route, id: &[u8], size: usize, out: &mut Outbox) -> bool {
        let contents = self.cx.keys.decode(id);
        let key = contents.map(|contents| Key { slot: contents.slot, tag: contents.tag });
        let key = key.filter(|key| !(self.has_just_stopped() && self.intake.reset_limiter.stopped.contains(key)));
        let cx = &self.cx;
        let is_dead = key.is_some_and(|key| cx.endpoint().directory().owner(key).is_none());
        // In this order, since a move is noted before its slot is freed.
        let is_dead = is_dead && !contents.is_some_and(|it| self.may_have_moved(it));
        let cx = &mut self.cx;
        let Some(token) = cx.keys.reset_token(id).filter(|_| is_dead) else { return false };
        let (noise, tail) = out.space(size).split_at_mut(size - token.0.len());
        cx.rng.fill_bytes(noise);
        noise[0] = noise[0] & 0x3f | 0x40;
        tail.copy_from_slice(&token.0);
        out.commit(route, Ecn::NotEct, size);
        cx.metrics.count(Metric::ResetsSent);
        tracing::debug!(remote = %route.remote, "stateless reset sent");
        true
    }
}
