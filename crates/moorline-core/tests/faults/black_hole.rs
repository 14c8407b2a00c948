//! A path that silently narrows.

use crate::harness::*;
use moorline_core::CongestionControl;

/// Fault: MTU black hole (RFC 9000 14.3, RFC 8899 4.3).
#[test]
fn a_transfer_falls_back_to_the_smallest_size_within_a_few_probe_timeouts_and_finishes() {
    for small_packets_flow in [false, true] {
        let (mut world, client, server) = World::connected(|config| config.transport.datagram_size_max = 1452);
        let (stream, chatter) = (world.upload(&server, 3_000_000), world.open(&client));
        world.expect(SECOND, |_| client.read_len(stream) > 300_000);
        assert_eq!(world.stats(&server).datagram_size, 1452);

        world.lose(|datagram| datagram.bytes.len() > 1250);
        for _ in 0..50 {
            if small_packets_flow {
                world.write(&client, chatter, vec![0], false);
            }
            world.run_for(RTT / 2);
        }
        assert_eq!(world.stats(&server).datagram_size, 1200);
        world.expect_whole(20 * SECOND, &client, stream, 3_000_000);
    }
}

/// The lost packets were small, so nothing suggests a narrowed path. But their repair puts the next probe off.
#[test]
fn a_repair_that_follows_an_overdue_flight_passes_a_narrowed_path() {
    let (mut world, client, server) = World::connected(|_| {});
    let warm_up = world.upload(&server, 50_000);
    world.expect_whole(5 * SECOND, &client, warm_up, 50_000);
    world.run_for(3 * SECOND);
    assert_eq!(world.stats(&server).datagram_size, 1472);

    let (stream, other, from) = (world.open(&server), world.open(&server), world[SERVER].address);
    for (to, len, arrives) in [[(stream, 1000, false); 3], [(other, 10, true); 3], [(other, 10, false); 3]].concat() {
        world.lose(move |datagram| datagram.from == from && !arrives);
        world.write(&server, to, pattern(len), false);
        world.run_for(10);
    }
    // The first ACK is lost, so that the second shows all three losses at once.
    let mut is_first_ack = true;
    world.set_link(move |datagram| match datagram.bytes.len() {
        1301.. => Fate::Lose,
        _ if datagram.from == from => Fate::Pass,
        _ if std::mem::take(&mut is_first_ack) => Fate::Lose,
        _ => Fate::Delay(3 * MS),
    });
    world.expect(SECOND, |world| world[SERVER].count(Metric::PacketsLost) > 0);
    assert_eq!(client.read_len(stream), 0);
    world.expect(RTT * 3 / 4, |_| client.read_len(stream) > 0);
}

/// A probe falls due in a connection's first window, and finds room only once that is acknowledged or lost.
#[test]
fn a_probe_for_a_larger_size_takes_no_room_that_repairs_need() {
    let time_to_arrive = |datagram_size_max, len, lost| {
        let (mut world, client, server) =
            World::connected(|config| config.transport.datagram_size_max = datagram_size_max);
        world.treat(lost, Fate::Lose, |datagram| datagram.bytes.len() >= 1000);
        let (start, stream) = (world.now, world.upload(&server, len));
        world.expect_whole(5 * SECOND, &client, stream, len);
        world.now - start
    };
    for (len, lost) in (9_500..12_000).step_by(500).flat_map(|len| (1..10).map(move |lost| (len, lost))) {
        let [without, with] = [1200, 1472].map(|size| time_to_arrive(size, len, lost));
        assert!(with < without + RTT / 2, "{with} µs and not {without}, with {lost} packets of {len} bytes lost");
    }
}

/// A packet starts only where a whole datagram fits, so a window below one would admit a byte in each round trip.
#[test]
fn a_window_that_was_cut_holds_two_datagrams_once_their_size_has_grown() {
    let (mut world, client, server) = World::connected(|config| {
        (config.transport.datagram_size_max, config.transport.congestion_control) = (9000, CongestionControl::Cubic);
    });
    let (from, mut count) = (world[SERVER].address, 0);
    world.set_link(move |datagram| {
        count += usize::from(datagram.from == from);
        if datagram.from == from && (4..=8).contains(&count) { Fate::Lose } else { Fate::Pass }
    });
    for len in [6000, 1000, 1000, 1000, 1000, 1000, 1000] {
        world.upload(&server, len);
        world.run_for(RTT / 2);
    }
    world.run_for(5 * RTT);
    let before = world.stats(&server);
    assert!(before.congestion_window < 12_000 && before.datagram_size == 1200, "{before:?}");

    let stream = world.upload(&server, 100);
    world.expect_whole(SECOND, &client, stream, 100);
    world.run_for(5 * RTT);
    let after = world.stats(&server);
    assert!(after.congestion_window >= 18_000 && after.datagram_size == 9000, "{after:?}");
}
