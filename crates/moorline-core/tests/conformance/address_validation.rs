//! RFC 9000 5.2.2, 8.1, 12.2 and 14.1.

use crate::harness::*;
use moorline_core::Admission;

#[test]
fn an_initial_in_a_small_datagram_is_dropped() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_client(world[SERVER].address, |raw| raw.initial_size = 1199);
    world.quieten();
    assert_eq!((world[raw].received.len(), world[SERVER].count(Metric::Connections)), (0, 0));
}

#[test]
fn an_unknown_version_is_answered_only_in_a_full_datagram() {
    let mut world = World::pair(|_| {});
    for (size, answers) in [(1199, 0), (1200, 1)] {
        let mut bytes = vec![0xc0, 0, 0, 0, 9];
        bytes.resize(size, 8);
        let from = world.new_address();
        world.deliver(Datagram::new(from, world[SERVER].address, bytes));
        assert_eq!(world.wire.len(), answers);
    }
}

#[test]
fn every_datagram_that_must_be_padded_is_even_under_loss() {
    let mut world = World::pair(|_| {});
    world.treat_at_random(0.3, Fate::Lose);
    (0..50).for_each(|_| _ = world.dial());
    world.run_for(5 * SECOND);
    let small = |host| world.sent_by(host).filter(|datagram| datagram.bytes.len() < 1200).flat_map(|it| &it.packets);
    assert!(small(CLIENT).all(|packet| packet.level != Level::Initial));
    assert!(small(SERVER).all(|it| it.level != Level::Initial || !it.frames().any(|frame| frame.is_ack_eliciting())));
    assert!(world[SERVER].accepted().len() > 25);
}

#[test]
fn a_new_token_spares_a_retry_at_its_own_address_and_is_merely_ignored_at_another() {
    let (mut world, _, _) = World::connected(|_| {});
    world[SERVER].set_admission(Admission::Retry);
    world.connect();
    assert_eq!(world[SERVER].count(Metric::RetriesSent), 0);
    world[CLIENT].address = world.new_address();
    world.connect();
    assert_eq!(world[SERVER].count(Metric::RetriesSent), 1);
}

#[test]
fn after_a_retry_the_client_hello_is_the_same_and_packet_numbers_go_on() {
    let mut world = World::pair(|_| {});
    world[SERVER].set_admission(Admission::Retry);
    world.connect();
    let initials: Vec<_> = world.sent_by(CLIENT).take(2).map(|datagram| &datagram.packets[0]).collect();
    assert_eq!([initials[0].number, initials[1].number], [0, 1]);
    assert_eq!(initials[0].frames().next(), initials[1].frames().next());
}

#[test]
fn an_undecryptable_packet_does_not_stop_the_rest_of_its_datagram() {
    let mut world = World::pair(|_| {});
    let server = world[SERVER].address;
    world.set_link(move |datagram| {
        if datagram.to == server && datagram.packets.len() > 1 {
            datagram.bytes[datagram.packets[0].size - 1] ^= 1;
        }
        Fate::Pass
    });
    let client = world.dial();
    world.expect(2 * RTT, |_| client.log().confirmed);
    assert_eq!(world[SERVER].count(Metric::DroppedUndecryptable), 1);
}
