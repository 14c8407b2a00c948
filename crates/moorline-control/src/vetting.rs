//! A disk that was restored or copied has forgotten votes and entries. So it takes no part in Raft until those that could
//! tell have answered it.

use crate::lock;
use crate::node::Node;
use crate::peers::Turn;
use crate::provenance::Provenance;
use crate::search::Search;
use crate::state::DiskId;
use futures_util::future::join_all;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Two beats, by which a voter hears of gateways that joined after its backup was made.
const LISTEN_FOR: Duration = Duration::from_millis(220);
const LOOK_EVERY: Duration = Duration::from_millis(10);
const WARN_AFTER: Duration = Duration::from_secs(3);

/// Most voters must answer. Those may be as old, so without a leader it asks everybody else too.
pub async fn vet(node: &Node) {
    let (me, search, logged) = (node.peers.me.disk, &node.search, node.store.voters());
    // It is the last to have heard of a change that it has logged.
    let newer = || logged.as_ref().filter(|it| it.index > search.voters().version);
    let has_vouched = |disk: &&DiskId| **disk == me || search.has_answered(**disk);
    let is_majority = |disks: &[DiskId]| disks.iter().filter(has_vouched).count() > disks.len() / 2;
    let has_majority = || is_majority(&search.voters().disks) || newer().is_some_and(|it| is_majority(it.newest()));
    until(has_majority).await;
    tokio::select! {
        () = greet_all(node) => {}
        () = until(|| node.watcher.last_leader().is_some()) => {}
    }
    until(has_majority).await;
    let began = Instant::now();
    while let Some(doubt) = doubt(node) {
        if began.elapsed() > WARN_AFTER && node.peers.is_time_to_warn("doubt") {
            tracing::warn!("{doubt}. If they have ended for good, use `moorline cluster recover`");
        }
        sleep(LOOK_EVERY).await;
    }
    if logged.as_ref().is_some_and(|it| it.sets == [[me]]) && newer().is_none() && search.voters().disks != [me] {
        // Others have gone on from a group of which it was the only voter, and its log does not show that.
        node.peers.turn(Turn::OldDisk);
        std::future::pending().await
    }
}

/// Why the silence of others is not enough for this disk.
pub fn doubt(node: &Node) -> Option<&'static str> {
    let me = node.peers.me.disk;
    let others = || Search::members(node).into_iter().filter(|&it| it != me);
    match node.host.provenance() {
        _ if node.watcher.last_leader().is_some() => None,
        // Whoever answers has first asked the former address for the original.
        Provenance::Readdressed if node.search.voters().disks == [me] => {
            (!others().any(|it| node.search.has_answered(it))).then_some(
                "the only voter's state directory has a new address, and may be a clone, so it leads only once one of \
                 the other gateways answers",
            )
        }
        Provenance::Restored => (!others().all(|it| node.search.has_answered(it)) || !have_seeds_answered(node))
            .then_some(
                "the state directory has been restored or moved, so it votes only once a leader answers, or else all \
                 other gateways and seeds",
            ),
        _ => None,
    }
}

/// They may lead to gateways that joined after the backup.
fn have_seeds_answered(node: &Node) -> bool {
    let ended = Vec::from_iter(node.latest().roster.ended.iter().filter_map(|it| node.peers.find(it.disk)));
    let is_settled =
        |&seed: &SocketAddr| node.search.has_answered_at(seed) || ended.iter().any(|it| it.address == seed);
    let (names, seeds) = (node.host.mailbox.open().seeds.clone(), node.host.seeds.by_name());
    names.iter().all(|name| seeds.get(name).is_some_and(|it| !it.is_empty() && it.iter().all(is_settled)))
}

async fn greet_all(node: &Node) {
    node.host.seeds.await_look_up(&node.host.settings.seeds).await;
    let greet =
        async |all: &BTreeSet<SocketAddr>| join_all(all.iter().map(|&it| node.search.greet(node, it, false))).await;
    // The roster has this disk's own former address, where its original may still run.
    let listed = Vec::from_iter(node.latest().roster.holders.values().map(|it| it.process.address));
    let mut known = BTreeSet::from_iter(Search::addresses_of(node, Search::members(node)).chain(listed));
    known.extend(node.host.seeds.addresses());
    let strangers = async {
        sleep(LISTEN_FOR).await;
        let heard = BTreeSet::from_iter(lock(&node.sightings).addresses());
        greet(&(&heard - &known)).await
    };
    tokio::join!(greet(&known), strangers);
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(LOOK_EVERY).await;
    }
}
