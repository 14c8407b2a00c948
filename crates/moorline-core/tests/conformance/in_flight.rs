//! What counts as in flight, and what may pass the window (RFC 9002 2, 6.2 and 7).

use crate::harness::*;

fn is_padded_and_silent(packet: &Packet) -> bool {
    packet.frames().any(|frame| frame == Frame::Padding) && !packet.frames().any(|frame| frame.is_ack_eliciting())
}

#[test]
fn a_lone_ack_is_never_padded_and_is_still_large_enough_to_draw_a_reset() {
    for id_len in [0, 1, 8, 17] {
        let (mut world, raw, _) = World::with_raw_client(|_| {}, |raw| raw.id_len = id_len);
        world[raw].received.clear();
        let number = *world[raw].next_number();
        world[raw].send(&[Frame::Ping]);
        world.quieten();
        let [ack] = &world[raw].received[..] else { panic!("one ACK was due") };
        assert!(ack.bytes.len() >= 39 && !is_padded_and_silent(&ack.packets[0]));
        assert!(ack.has(|frame| matches!(frame, Frame::Ack(ack) if ack.ranges().eq(std::iter::once(0..number + 1)))));
    }
}

#[test]
fn an_initial_with_only_an_ack_fills_its_datagram_without_padding() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_server(|_| {});
    world.lose(|datagram| datagram.has_level(Level::Handshake));
    world.dial_with(CLIENT, world[raw].address, world.client_tls());
    world.run_for(2 * RTT);
    let ack = world[raw].received.iter().find(|it| it.has(|frame| matches!(frame, Frame::Ack(_)))).unwrap();
    assert!(ack.bytes.len() == 1200 && !ack.packets.iter().any(is_padded_and_silent) && !ack.has(is_crypto));
}

#[test]
fn responses_count_as_in_flight_and_a_flood_of_challenges_cannot_pass_the_window() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    world[raw].received.clear();
    for token in 0..100 {
        let challenge = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::PathChallenge(token)]));
        world.deliver(challenge);
    }
    let stats = world.stats(&server);
    assert!((stats.congestion_window - 1500..=stats.congestion_window).contains(&stats.bytes_in_flight));

    world.run_for(RTT / 2);
    world[raw].acknowledge(Level::OneRtt);
    world.expect(RTT, |world| world[raw].has_received(|frame| frame == Frame::PathResponse(99)));
}

#[test]
fn a_response_on_another_path_leaves_the_window_alone() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let (away, probe) = (world.new_address(), RawPeer::encode(&[Frame::PathChallenge(1)]));
    let probe = world[raw].seal(Level::OneRtt, &probe);
    world.deliver(Datagram { from: away, ..probe });
    assert_eq!((world.bytes_sent_to(away) > 0, world.stats(&server).bytes_in_flight), (true, 0));
}

#[test]
fn only_a_probe_timeout_passes_the_window_and_keep_alives_still_leave_every_two_seconds() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    world.upload(&server, 100_000);
    world.run_for(RTT);
    let (mut keep_alives, mut timeouts) = (0, Vec::new());
    for _ in 0..24 {
        let (sent, count) = (world.wire.len(), world[SERVER].count(Metric::ProbeTimeouts));
        world.expect(2 * SECOND + 2 * MS, |world| world.wire.len() > sent);
        let stats = world.stats(&server);
        if world[SERVER].count(Metric::ProbeTimeouts) > count {
            timeouts.push(world.now);
        } else if !timeouts.is_empty() {
            assert!(stats.bytes_in_flight <= stats.congestion_window, "{stats:?}");
            keep_alives += 1;
        }
        if keep_alives == 8 {
            break;
        }
    }
    let periods: Vec<_> = timeouts.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert!(keep_alives == 8 && periods.len() >= 3);
    assert!(periods.windows(2).all(|pair| pair[1].abs_diff(2 * pair[0]) <= 3 * MS), "{periods:?}");
}
