//! A client that changes network late in a silence, and one that is invited to an address where it must not go.

use crate::harness::*;
use moorline_core::wire::{ConnectionId, PreferredAddress, ResetToken};
use std::net::SocketAddrV4;

/// A connection whose client has sent into an outage for 16 s.
fn long_silent() -> (World, App, App) {
    let (mut world, client, server) = World::connected(|_| {});
    world.lose(|_| true);
    world.upload(&client, 100);
    world.run_for(16 * SECOND);
    (world, client, server)
}

/// The old address is gone for good.
fn change_network(world: &mut World, client: &App) {
    let address = world.new_address();
    world[CLIENT].address = address;
    client.connection.run(move |turn| turn.migrate(Some(address.ip()))).unwrap();
}

#[test]
fn a_client_comes_back_however_often_it_changes_network_late_in_an_outage() {
    for changes in 1..=10 {
        let (mut world, client, server) = long_silent();
        for _ in 0..changes {
            change_network(&mut world, &client);
            world.run_for(SECOND);
        }
        world.heal();
        assert!(world.run_until(2 * SECOND + 5 * RTT, |_| server.read_len(client_stream(0)) == 100), "{changes}");
        world.expect_working(&client, &server);
    }
}

/// Its client has spent every ID in the outage, and has changed network once more.
fn out_of_ids() -> (World, App) {
    let (mut world, client, _) = long_silent();
    for wait_ms in [100, 7_200, 3_500, 1_800] {
        change_network(&mut world, &client);
        world.run_for(wait_ms * MS);
    }
    assert_eq!(client.error(), None);
    change_network(&mut world, &client);
    (world, client)
}

#[test]
fn a_client_that_is_out_of_ids_times_out_as_any_other_if_its_server_is_dead() {
    let (mut world, client) = out_of_ids();
    world.expect(5 * SECOND, |_| client.error().is_some());
    assert_eq!(client.error(), Some(ConnectionError::TimedOut));
}

#[test]
fn a_client_that_is_out_of_ids_is_told_so_if_its_server_answers_only_the_new_address() {
    let (mut world, client, _) = World::connected(|_| {});
    let gateway = world[SERVER].address;
    world.lose(move |datagram| datagram.from == gateway && !datagram.is_long());
    for _ in 0..5 {
        change_network(&mut world, &client);
        world.run_for(3 * RTT);
    }
    world.heal();
    world.expect(17 * SECOND, |_| client.failure() == Some(Code::NO_VIABLE_PATH));
}

/// RFC 9000 21.5.6. The server is at a private address.
#[test]
fn a_client_tries_no_preferred_address_that_is_nearer_to_it_than_its_server() {
    let refused = ["127.0.0.1:53", "169.254.0.9:53", "224.0.0.1:53", "255.255.255.255:53", "0.0.0.1:53", "10.1.1.1:0"];
    let tried = ["10.1.1.1:443", "192.0.2.1:443"];
    for (address, is_tried) in refused.map(|it| (it, false)).into_iter().chain(tried.map(|it| (it, true))) {
        let address: SocketAddrV4 = address.parse().unwrap();
        let (id, token) = (ConnectionId::new(b"chosen-by-the-server").unwrap(), ResetToken([1; 16]));
        let preferred = PreferredAddress { v4: Some(address), v6: None, id, token };
        let (world, ..) = World::with_raw_server(|_| {}, |raw| raw.parameters.preferred_address = Some(preferred));
        assert_eq!(world.bytes_sent_to(address.into()) > 0, is_tried, "{address}");
    }
}

/// A connection whose client is still reached at every address that it has had.
fn roaming(one_way: Micros) -> (World, App, App) {
    let mut world = World::pair(|_| {});
    world.one_way = one_way;
    let (client, server) = world.connect();
    let (home, gateway) = (world[CLIENT].address, world[SERVER].address);
    world.set_link(move |datagram| {
        datagram.to = if datagram.from == gateway { home } else { datagram.to };
        Fate::Pass
    });
    (world, client, server)
}

fn roam(world: &mut World, client: &App, migrations: usize, gap: Micros) {
    for _ in 0..migrations {
        let address = world.new_address().ip();
        world.turn(client, move |turn| turn.migrate(Some(address)));
        world.run_for(gap);
    }
}

/// Each migration gives up the packets in flight, before their retirements can be acknowledged.
#[test]
fn a_client_may_migrate_several_times_in_every_round_trip() {
    for gap in [5 * MS, 7 * MS, 12 * MS, 18 * MS] {
        let (mut world, client, server) = roaming(RTT / 2);
        roam(&mut world, &client, 300, gap);
        world.expect_working(&client, &server);
    }
}

/// A closing end acts on the retirements in a packet with new stream data, but does not acknowledge the packet.
#[test]
fn a_close_survives_any_number_of_migrations_while_its_peer_sends_data() {
    for is_server_closing in [true, false] {
        let (mut world, client, server) = roaming(100);
        let (closer, peer) = if is_server_closing { (&server, &client) } else { (&client, &server) };
        peer.log().paused = true;
        let stream = world.open(closer);
        world
            .turn(closer, move |turn| turn.post(stream, &pattern(100_000)).and_then(|()| turn.finish(stream)))
            .unwrap();
        world.quieten();
        world.turn(closer, |turn| turn.close(7, ""));
        world.upload(peer, 20_000);
        roam(&mut world, &client, 200, MS);
        world.resume(peer, stream);
        world.expect_whole(SECOND, peer, stream, 100_000);
    }
}
