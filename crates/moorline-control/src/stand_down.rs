//! A leader whose heartbeats are answered keeps the lead, even if it can do nothing with it. So it watches itself.
//!
//! It stands down by falling silent, since openraft passes the lead only to a voter that has all of its entries.

use crate::lock;
use crate::node::Node;
use crate::raft::Group;
use crate::sightings::TICK;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// It doubles each time that this gateway stands down, or on a path that is slow for all no long entry would ever commit.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_RESET_AFTER: Duration = Duration::from_secs(60);

pub async fn watch(node: &Node, group: &Group) {
    let (mut applied, mut patience) = (None, PATIENCE);
    let [mut committed_at, mut heard_at, mut stood_down_at] = [Instant::now(); 3];
    loop {
        sleep(TICK).await;
        let now = Instant::now();
        let Some(lead) = group.lead().filter(|it| it.voters.iter().all(|voters| voters.len() > 1)) else {
            (committed_at, heard_at) = (now, now);
            continue;
        };
        // A follower's sync holds its heartbeats up too, so only this disk's can be mistaken for a stall.
        let has_advanced = std::mem::replace(&mut applied, lead.applied) != lead.applied;
        if has_advanced || lead.has_applied_all || node.store.pace().is_writing() {
            committed_at = now;
        }
        if lock(&node.sightings).hears_most(&node.search.voters().disks, node.peers.me.disk) {
            heard_at = now;
        }
        if now - stood_down_at > PATIENCE_RESET_AFTER {
            patience = PATIENCE;
        }
        let cause = match () {
            () if now - committed_at > patience => "its entries do not reach most voters: check the paths' MTU",
            () if now - heard_at > patience => "most voters' beats do not reach it: check its advertised address",
            () => continue,
        };
        tracing::warn!("this gateway gives up the lead, since {cause}");
        node.store.pace().stand_down();
        (committed_at, heard_at, stood_down_at, patience) = (now, now, now, 2 * patience);
    }
}
