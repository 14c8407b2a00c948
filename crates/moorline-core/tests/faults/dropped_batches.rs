//! A host that drops batches of datagrams (GSO), while single ones pass.

use crate::harness::*;

const LEN: usize = 2_000_000;

fn drop_batches(world: &mut World, reports_drops: bool) {
    for host in [CLIENT, SERVER] {
        (world[host].transmit_size_max, world[host].reports_drops) = (1500, reports_drops);
    }
}

fn time_transfer(world: &mut World, from: &App, to: &App, len: usize) -> u64 {
    let (stream, began) = (world.upload(from, len), world.now);
    world.expect(30 * SECOND, |_| to.read_len(stream) == len);
    world.now - began
}

#[test]
fn a_transfer_goes_on_in_single_datagrams_where_batches_are_dropped() {
    let time = |reports_drops: Option<bool>| {
        let (mut world, client, server) = World::connected(|_| {});
        reports_drops.into_iter().for_each(|reports| drop_batches(&mut world, reports));
        time_transfer(&mut world, &server, &client, LEN).max(time_transfer(&mut world, &client, &server, LEN))
    };
    let (usual, refused, silent) = (time(None), time(Some(true)), time(Some(false)));
    // The losses that show the fault also end slow start.
    assert!(refused <= usual && silent <= 2 * SECOND, "{usual} µs became {refused} and {silent}");
}

#[test]
fn so_it_does_if_they_passed_at_first() {
    let (mut world, client, server) = World::connected(|_| {});
    time_transfer(&mut world, &server, &client, LEN);
    drop_batches(&mut world, false);
    let took = time_transfer(&mut world, &server, &client, LEN);
    assert!(took <= 3 * SECOND, "{took} µs");
}

#[test]
fn messages_of_a_datagram_and_a_half_are_soon_on_time_again() {
    let (mut world, client, server) = World::connected(|_| {});
    drop_batches(&mut world, false);
    let times = Vec::from_iter((0..20).map(|_| {
        world.run_for(SECOND);
        time_transfer(&mut world, &server, &client, 1900)
    }));
    assert!(times[0] > RTT && times[3..].iter().all(|&time| time < RTT), "{times:?}");
}

#[test]
fn a_handshake_whose_flights_take_several_datagrams_gets_through() {
    for reports_drops in [false, true] {
        let mut world = World::new();
        world.credentials = Credentials::new(150);
        let mut world = world.with_pair(|_| {});
        drop_batches(&mut world, reports_drops);
        let client = world.dial();
        world.expect(if reports_drops { 4 * RTT } else { 1500 * MS }, |_| client.log().confirmed);
    }
}
