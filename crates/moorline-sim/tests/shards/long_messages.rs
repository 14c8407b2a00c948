//! One message that takes seconds to cross its link.

use crate::stage::Stage;
use moorline_core::{Metric, Micros};
use moorline_sim::cluster::Site;
use moorline_sim::world::{MS, SECOND};

pub const LEN: u64 = 24 << 20;

/// It goes to another room of the same leader, and so much of it has been sent. Returns that room.
fn begin_long_message(stage: &mut Stage, sent: u64) -> u64 {
    let other = (stage.room + 1..).find(|&room| Stage::leader(&stage.site, room) == 0).unwrap();
    stage.site.wires.borrow_mut().backlog = 200 * MS;
    stage.endpoint(1).cluster_group(other).publish(&vec![0; LEN as usize]).unwrap();
    let sender = stage.gateways[1];
    let has_begun = |site: &Site| site.world[sender].count(Metric::ClusterLinkBytesSent) > sent;
    assert!(stage.site.run_until(30 * SECOND, has_begun).unwrap());
    other
}

#[test]
fn its_leader_counts_the_part_that_has_arrived() {
    let mut stage = Stage::new();
    let room = begin_long_message(&mut stage, LEN / 4);
    stage.run(300 * MS);
    // A shard's lead moves away from links that are so late.
    let leader = usize::from(Stage::leader(&stage.site, room));
    assert!(stage.endpoint(leader).total(Metric::HeldBytes) > LEN / 8, "it is outside the budget");
}

pub fn hear_beside_a_long_message(within: Micros) {
    let mut stage = Stage::new();
    let (talker, listener) = (stage.member(1), stage.member(0));
    begin_long_message(&mut stage, 100_000);
    assert!(talker.say(b"hello"));
    stage.run(within);
    assert_eq!(listener.heard(), "hello", "the other room stood still");
}
