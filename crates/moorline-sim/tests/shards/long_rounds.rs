//! How much a worker's links send between two reads of its phones.

use crate::stage::Stage;
use moorline_core::Metric;
use moorline_sim::world::{MS, SECOND, World};

const OUTBOX: u64 = 192 << 10;

/// Otherwise it accepts more in a round than it copies, and the rest queues ahead of every quiet room.
#[test]
fn its_links_send_more_than_one_outbox_in_a_round() {
    let mut stage = Stage::new();
    let rooms = Vec::from_iter((0..).filter(|&room| Stage::leader(&stage.site, room) == 0).take(16));
    let leader = stage.gateways[0];
    let mut most = 0;
    // The first bursts open the links' windows.
    for _ in 0..8 {
        rooms.iter().for_each(|&room| stage.endpoint(0).cluster_group(room).publish(&[0; 100_000]).unwrap());
        let sent = |world: &World| {
            [0, 1].map(|worker| world[leader].endpoint.metrics(worker).get(Metric::ClusterLinkBytesSent))
        };
        let mut last = sent(&stage.site.world);
        // It is asked after each step of any worker, and a round has one step in which the links send.
        stage.site.world.run_until(100 * MS, |world| {
            let before = std::mem::replace(&mut last, sent(world));
            most = most.max(last[0] - before[0]).max(last[1] - before[1]);
            false
        });
        stage.run(SECOND);
    }
    assert!(most > 2 * OUTBOX, "{most} bytes");
}
