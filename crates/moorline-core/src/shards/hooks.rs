//! What the simulator's checker sees of the logs.

use moorline_log::ledger::Position;
use std::collections::BTreeSet;
use std::sync::Arc;

pub(crate) type Watcher = Arc<dyn Fn(u64, Option<u64>, &[u8]) + Send + Sync>;

/// A message has been heard at that position, or is known to be in the log.
pub(super) fn show(watcher: Option<&Watcher>, position: Option<Position>, entry: &[u8]) {
    let (position, message) = (position.filter(|it| it.log != 0), super::raw::split_author(entry).1);
    watcher.into_iter().for_each(|it| it(position.map_or(0, |it| it.log), position.map(|it| it.index), message));
}

impl crate::cluster::Cluster {
    /// Shows `watcher` each message that comes to this gateway or is confirmed to it, with its log's ID and its index if those
    /// are known.
    pub fn watch_entries(&self, watcher: Watcher) {
        self.shards().for_each_stripe(|stripe| stripe.rooms.watcher = Some(watcher.clone()));
    }

    /// The rooms of which it holds a copy.
    pub fn logs_kept(&self) -> BTreeSet<u64> {
        let mut names = BTreeSet::new();
        self.shards().for_each_stripe(|stripe| names.extend(stripe.node.rooms().map(|(room, _)| room.name())));
        names
    }

    /// Whether no message that was published here awaits its log. It stays false once a shutdown has dropped one.
    pub fn has_confirmed_all(&self) -> bool {
        self.shards().has_confirmed_all()
    }

    /// Whether [`Self::hand_over_logs`] is done, or no gateway needs its copies any more.
    pub fn has_handed_over_logs(&self) -> bool {
        self.shards().has_handed_over_logs()
    }

    /// The part of the memory budget that its logs take.
    pub fn bytes_in_logs(&self) -> u64 {
        let mut bytes = 0;
        self.shards().for_each_stripe(|stripe| bytes += stripe.node.memory().all as u64);
        bytes
    }

    /// That and their tables, which remain when all rooms have gone.
    pub fn footprint_of_logs(&self) -> u64 {
        let mut bytes = 0;
        self.shards().for_each_stripe(|stripe| bytes += stripe.node.bytes_held() as u64);
        bytes
    }
}
