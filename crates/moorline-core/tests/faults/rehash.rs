//! A balancer that changes its mind.

use crate::harness::*;
use moorline_core::keys::Identity;

/// Fault: a gateway joins the balancer between a client's Initial and its Finished.
#[test]
fn a_handshake_that_a_rehash_splits_is_finished_through_the_sibling() {
    let mut world = World::new();
    let owner = world.add_server(|setup| setup.identity = Identity::Numbered(1));
    let client = world.add_client(|_| {});
    let sibling = world.add_server(|setup| setup.identity = Identity::Numbered(2));
    let fleet = world.new_address();
    world[sibling].endpoint.set_siblings([(1, world[owner].address)].into());
    world[owner].other_address = Some(fleet);
    let phone = world.dial_with(client, fleet, world.client_tls());
    world.run_for(RTT * 3 / 4);
    world[sibling].other_address = world[owner].other_address.take();
    world.expect(RTT * 3 / 2, |world| !world[owner].accepted().is_empty());
    let gateway = world[owner].accepted().remove(0);
    world.expect_working(&phone, &gateway);
    assert_eq!(world[owner].count(Metric::EnvelopesLooping), 0);
    assert_eq!(world[sibling].count(Metric::ResetsSent), 0);
}
