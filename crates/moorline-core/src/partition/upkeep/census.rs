//! Which of a partition's memory counts when streams are ended, and which when newcomers are refused.

use super::slow_peers::{is_held_back, patience};
use crate::connection::Connection;
use crate::endpoint::lock;
use crate::memory::budget::{FLOOR, Mark};
use crate::memory::networks::LargeNetworks;
use crate::partition::schedule::Class;
use crate::partition::tuning::LATE;
use crate::{Instant, Partition};

/// A connection that holds more has outgrown its place, and its floor counts too.
const PLACE_MAX: u64 = 4 * FLOOR;

/// When a partition was last late, or dropped datagrams.
#[derive(Clone, Copy, Default)]
pub(super) struct Lateness {
    at: Instant,
    drops: u64,
    /// What the application has posted meanwhile is past its bound, so the largest backlogs go as at any other time.
    pub has_too_many_posts: bool,
}

impl Lateness {
    /// A peer needs some round trips to make up for it.
    pub fn affects(&self, connection: &Connection, now: Instant) -> bool {
        self.at > Instant::default() && now - self.at < patience(connection) || is_held_back(connection, now)
    }
}

impl Partition {
    pub(super) fn note_lateness(&self, lateness: &mut Lateness) {
        let scheduler = &self.connections.scheduler;
        let is_late = Class::ALL.into_iter().any(|class| scheduler.wait(class).max(scheduler.socket_wait) > LATE);
        let has_dropped = std::mem::replace(&mut lateness.drops, self.connections.dropped) != lateness.drops;
        let last = lateness.at.max(self.cx.was_late.end).max(self.cx.resumed_at);
        lateness.at = if is_late || has_dropped { self.cx.now } else { last };
    }

    /// `slots` are those of the connections that hold more than a few bytes.
    pub(super) fn take_census(&self, lateness: &mut Lateness, slots: &[u32]) {
        let (usage, budget) = (self.cx.usage(), self.cx.config.memory_budget / self.cx.partitions as u64);
        let connections = || slots.iter().filter_map(|&slot| self.connections.get(slot));
        let (mut counted, mut posts) = (0, 0);
        for connection in connections().filter(|it| it.held() > FLOOR) {
            let is_late = lateness.affects(connection, self.cx.now);
            let held = connection.held() - if connection.held() <= PLACE_MAX { FLOOR } else { 0 };
            let held_back = connection.streams.held_for_us(is_late).0.min(held);
            (counted, posts) = (counted + held - held_back, posts + held_back.min(connection.held() - FLOOR));
        }
        // A post cannot be left with its sender, as a peer's packet can.
        let too_many = posts.saturating_sub(Mark::Pressure.of(budget));
        lateness.has_too_many_posts = too_many > 0;
        usage.spared.set(usage.held.get().saturating_sub(counted + too_many));

        let window = u64::from(self.cx.config.transport.stream_window).max(FLOOR);
        let beyond = |it: &Connection| {
            if it.held() > window { it.streams.received_footprint().saturating_sub(window) } else { 0 }
        };
        usage.beyond_windows.set(connections().map(beyond).sum());
        let holdings = connections().map(|it| (it.route().remote.ip(), it.held() - beyond(it)));
        *lock(&usage.large_networks) = LargeNetworks::among(holdings, budget);
    }

    pub(super) fn drop_census(&self) {
        let usage = self.cx.usage();
        usage.set_overlap(0);
        usage.spared.set(0);
        usage.beyond_windows.set(0);
        *lock(&usage.large_networks) = LargeNetworks::default();
    }
}
