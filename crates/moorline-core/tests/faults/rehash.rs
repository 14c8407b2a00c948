//! A balancer that changes its mind.

use crate::harness::*;
use moorline_core::keys::Identity;

/// The owner has the fleet's address at first.
fn fleet() -> (World, [HostId; 3], std::net::SocketAddr) {
    let mut world = World::new();
    let owner = world.add_server(|setup| setup.identity = Identity::Numbered(1));
    let client = world.add_client(|_| {});
    let sibling = world.add_server(|setup| setup.identity = Identity::Numbered(2));
    let fleet = world.new_address();
    world[sibling].endpoint.set_siblings([(1, world[owner].address)].into());
    world[owner].other_address = Some(fleet);
    (world, [owner, client, sibling], fleet)
}

/// Fault: a gateway joins the balancer between a client's Initial and its Finished.
#[test]
fn a_handshake_that_a_rehash_splits_is_finished_through_the_sibling() {
    let (mut world, [owner, client, sibling], fleet) = fleet();
    let phone = world.dial_with(client, fleet, world.client_tls());
    world.run_for(RTT * 3 / 4);
    world[sibling].other_address = world[owner].other_address.take();
    world.expect(RTT * 3 / 2, |world| !world[owner].accepted().is_empty());
    let gateway = world[owner].accepted().remove(0);
    world.expect_working(&phone, &gateway);
    assert_eq!(world[owner].count(Metric::EnvelopesLooping), 0);
    assert_eq!(world[sibling].count(Metric::ResetsSent), 0);
}

/// Fault: half of a ClientHello is lost, and the balancer gives its repeats to a sibling.
#[test]
fn a_client_hello_that_a_rehash_splits_is_finished_through_the_sibling() {
    let (mut world, [owner, client, sibling], fleet) = fleet();
    world.treat(1, Fate::Lose, |it| it.has(|frame| matches!(frame, Frame::Crypto { offset: 1.., .. })));
    let phone = world.dial_with(client, fleet, world.credentials.client().post_quantum(true).build().unwrap());
    world.run_for(RTT * 3 / 4);
    world[sibling].other_address = world[owner].other_address.take();
    world.expect(3 * SECOND, |world| !world[owner].accepted().is_empty());
    let gateway = world[owner].accepted().remove(0);
    world.expect_working(&phone, &gateway);
    assert_eq!(world[owner].count(Metric::EnvelopesLooping), 0);
}

/// Fault: two gateways have answered one ClientHello, and the client acknowledges both answers to one.
#[test]
fn an_acknowledgement_of_another_gateways_initial_ends_no_handshake() {
    let (mut world, ..) = World::connected(|_| {});
    let raw = world.add_raw_client(world[SERVER].address, |_| {});
    world.run_for(RTT / 4);
    let ack_of_packet_7 = [2, 7, 0, 0, 0];
    world[raw].send_payload(Level::Initial, &ack_of_packet_7);
    world.run_for(3 * RTT);
    assert_eq!((world[raw].close_code(), world[SERVER].count(Metric::HandshakesCompleted)), (None, 2));
}

/// Fault: the answer to one gateway's Retry comes to another, in a fleet that is no cluster.
#[test]
fn a_rehash_after_a_retry_fails_no_handshake() {
    let (mut world, [owner, client, sibling], fleet) = fleet();
    world[owner].endpoint.set_siblings([(2, world[sibling].address)].into());
    world[owner].set_admission(moorline_core::Admission::Retry);
    let _phone = world.dial_with(client, fleet, world.client_tls());
    world.run_for(RTT * 3 / 4);
    world[sibling].other_address = world[owner].other_address.take();
    world.run_for(3 * SECOND);
    assert_eq!(world[sibling].count(Metric::HandshakeFailedToken), 0, "the sibling refused the token");
    assert_eq!(world[sibling].count(Metric::HandshakesCompleted), 1);
}
