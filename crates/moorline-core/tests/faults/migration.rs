//! Migration and NAT rebinding.

use crate::harness::*;
use std::collections::HashSet;
use std::net::SocketAddr;

/// Fault: validation behind a full window (RFC 9000 8.2.1, 9.4).
#[test]
fn a_download_that_fills_the_window_resumes_soon_after_the_address_changes() {
    // After the longer start, the client has been asked to hold its ACKs.
    for (client_is_told, start) in [(true, 200_000), (false, 200_000), (true, 600_000), (false, 600_000)] {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.upload(&server, 5_000_000);
        world.expect(SECOND, |_| client.read_len(stream) > start);

        let address = world.new_address();
        world.treat(1, Fate::Lose, move |datagram| datagram.to == address && datagram.has(is_challenge));
        world[CLIENT].address = address;
        if client_is_told {
            world[CLIENT].endpoint.network_changed();
        } else {
            world.turn(&client, |turn| turn.ping());
        }
        let before = client.read_len(stream);
        world.expect(12 * RTT, |_| client.read_len(stream) > before + 10_000);
        world.expect_whole(5 * SECOND, &client, stream, 5_000_000);

        let to_new = || world.wire.iter().filter(|datagram| datagram.to == address);
        let tokens = to_new().flat_map(Datagram::frames).filter_map(|frame| match frame {
            Frame::PathChallenge(token) => Some(token),
            _ => None,
        });
        let tokens: Vec<_> = tokens.collect();
        assert!(to_new().next().unwrap().has(is_challenge));
        assert!(tokens.len() >= 2 && tokens.iter().collect::<HashSet<_>>().len() == tokens.len());
    }
}

/// Fault: hundreds of moves (RFC 9000 5.1.1, 9.3, 9.5).
#[test]
fn hundreds_of_moves_are_each_validated_and_leave_nothing_behind() {
    let (mut world, client, server) = World::connected(|_| {});
    world.wire.clear();
    let mut ids = HashSet::with_capacity(4000);
    let mut rebind = |times: usize| {
        for time in 0..times {
            world[CLIENT].address = world.new_address();
            world.turn(&client, move |turn| if time % 2 == 0 { turn.migrate(None) } else { turn.ping() });
            let id: [u8; 17] = world.wire[0].bytes[1..18].try_into().unwrap();
            assert_eq!(ids.insert(id), time % 2 == 0);
            world.quieten();
            let validated = std::mem::take(&mut server.log().paths);
            assert_eq!(Vec::from_iter(validated.iter().map(|route| route.remote)), [world[CLIENT].address]);
            (world.wire, client.log().paths) = Default::default();
        }
    };
    // Each shard of the endpoints' tables of reset tokens is allocated by its first use.
    rebind(3000);
    // More than as many again, or a leak could hide in the spare capacity of a vector that doubles.
    let growth = allocation_counter::measure(|| rebind(3500)).bytes_current;
    assert!(growth < 2000, "{growth}");
    world.expect_working(&client, &server);
}

/// Fault: a copy from another address (RFC 9000 9.3, 9.3.1 to 9.3.3).
#[test]
fn a_copy_from_a_silent_address_gets_little_and_traffic_returns_to_the_real_one() {
    let (mut world, client, server) = World::connected(|_| {});
    let silent = SocketAddr::new(world[CLIENT].address.ip(), 9);
    world.turn(&client, |turn| turn.ping());
    let copy = Datagram { from: silent, ..world.wire.last().unwrap().clone() };
    let size = copy.bytes.len();
    world.deliver(copy);
    assert_eq!(world.turn(&server, |turn| turn.route().remote), silent);

    let stream = world.upload(&server, 5000);
    world.expect_whole(2 * RTT, &client, stream, 5000);
    world.run_for(5 * SECOND);
    assert!((1..=3 * size).contains(&world.bytes_sent_to(silent)));
}

/// Fault: a copy from another address (RFC 9000 9.3, 9.3.1 to 9.3.3).
#[test]
fn a_late_packet_from_an_earlier_address_moves_nothing() {
    let (mut world, client, server) = World::connected(|_| {});
    world.treat(1, Fate::Hold, |_| true);
    world.turn(&client, |turn| turn.ping());
    world[CLIENT].address = world.new_address();
    world.expect_working(&client, &server);

    let late = world.held.remove(0);
    world.deliver(late);
    assert_eq!(world.turn(&server, |turn| turn.route().remote), world[CLIENT].address);
    assert_eq!(world[SERVER].count(Metric::PathChanges), 1);
}

/// Fault: a silent receiver moves (RFC 9000 9.2, 9.5).
#[test]
fn a_silent_receiver_announces_its_move_at_once_under_an_unused_id() {
    let (mut world, client, server) = World::connected(|config| config.transport.keep_alive = None);
    let earlier = std::mem::take(&mut world.wire);
    world[CLIENT].address = world.new_address();
    world[CLIENT].endpoint.network_changed();
    world.run_for(0);
    let first = &world.wire[0];
    assert!(first.has(|frame| !frame.is_probing()));
    assert!(!earlier.iter().any(|datagram| datagram.is_for(&first.bytes[1..18])));

    let stream = world.upload(&server, 5000);
    world.expect_whole(2 * RTT, &client, stream, 5000);
}

#[test]
fn copies_from_ever_new_ports_do_not_make_a_download_repeat_itself() {
    let (mut world, client, server) = World::connected(|_| {});
    let (real, stream) = (world[CLIENT].address, world.upload(&server, 2_000_000));
    world.expect(SECOND, |_| client.read_len(stream) > 200_000);
    for port in 1..=100 {
        world.turn(&client, |turn| turn.ping());
        let newest = world.sent_by(CLIENT).next_back().unwrap().clone();
        world.deliver(Datagram { from: SocketAddr::new(real.ip(), port), ..newest });
        world.run_for(RTT * 3 / 2);
    }
    world.expect_whole(5 * SECOND, &client, stream, 2_000_000);

    let length = |frame| if let Frame::Stream { data, .. } = frame { data.len() } else { 0 };
    let sent: usize = world.frames().map(length).sum();
    assert!(world[SERVER].count(Metric::PathChanges) >= 100);
    assert!(sent < 2_100_000, "{sent}");
}

/// Too few packets follow it for loss detection, and the change of path gives it up.
#[test]
fn a_datagram_that_goes_to_an_address_just_left_is_counted_as_a_lost_packet() {
    for is_nat in [false, true] {
        let (mut world, client, server) = World::connected(|config| config.transport.imitate_nat = true);
        world[CLIENT].address = world.new_address();
        let local = Some(world[CLIENT].address.ip());
        world.turn(&client, move |turn| if is_nat { turn.rebind_silently(local) } else { turn.migrate(local) });
        world.run_for(RTT / 2 - MS);
        world.turn(&server, |turn| turn.send_datagram(&[0; 100])).unwrap();
        world.run_for(SECOND);
        let arrived = client.log().datagrams.len();
        assert_eq!((arrived, world[SERVER].count(Metric::PacketsLost)), (0, 1));
    }
}
