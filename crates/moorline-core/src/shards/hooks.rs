//! What the simulator's checker sees of the logs.

use super::Shards;
use moorline_log::ledger::Position;
use std::collections::BTreeSet;
use std::sync::Arc;

/// See `Cluster::watch_entries`.
pub(crate) type Watcher = Arc<dyn Fn(u64, Option<u64>, bool, &[u8]) + Send + Sync>;

/// A message has been heard at that position, or is known to be in the log.
pub(super) fn show(watcher: Option<&Watcher>, position: Option<Position>, entry: &[u8]) {
    let (position, message) = (position.filter(|it| it.log != 0), super::raw::split_author(entry).1);
    watcher.into_iter().for_each(|it| it(position.map_or(0, |it| it.log), position.map(|it| it.index), true, message));
}

impl Shards {
    pub(crate) fn watch_entries(&self, watcher: &Watcher) {
        self.for_each_stripe(|stripe| stripe.rooms.watcher = Some(watcher.clone()));
    }

    /// The rooms of which this gateway holds a copy.
    pub(crate) fn rooms_held(&self) -> BTreeSet<u64> {
        let mut names = BTreeSet::new();
        self.for_each_stripe(|stripe| names.extend(stripe.node.rooms().map(|(room, _)| room.name())));
        names
    }
}

impl crate::cluster::Cluster {
    /// The part of the memory budget that its logs take. Their tables remain when all rooms have gone.
    pub fn bytes_in_logs(&self) -> u64 {
        let mut bytes = 0;
        self.shards().into_iter().for_each(|it| it.for_each_stripe(|stripe| bytes += stripe.node.bytes_held() as u64));
        bytes
    }
}
