//! An outage that takes a client's Finished. Its own probes may then be too rare to meet the server's deadline.

use crate::harness::*;
use crate::wakeups::with_long_certificate;

/// The bytes that a client draws with one Initial and then one short packet. The server's long certificate
/// leaves it waiting at the amplification limit. The packet is addressed to the server's ID, or the client's choice.
fn bytes_drawn(uses_servers_id: bool) -> usize {
    let mut world = with_long_certificate();
    let (server, raw) =
        (world[SERVER].address, world.add_raw_client(world[SERVER].address, |setup| setup.original_id_len = 17));
    let (client, chosen) = (world[raw].address, world[raw].destination);
    world.run_for(RTT * 3 / 4);
    world.lose(move |datagram| datagram.to == server);
    world.run_for(RTT);
    let id = if uses_servers_id { world[raw].destination } else { chosen };
    // Under the client's choice, a short packet reaches the connection only behind an Initial.
    let initial = [&[0xc0, 0, 0, 0, 1, 17], &id[..], &[8], &world[raw].id(0)[..], &[0, 20], &[0; 20]].concat();
    let mut bytes = [&initial, &[0x40][..], &id[..]].concat();
    bytes.resize(1200, 0);
    world.deliver(Datagram::new(client, server, bytes));
    world.run_for(5 * SECOND);
    world.bytes_sent_to(client)
}

/// RFC 9000 8.1.
#[test]
fn only_a_packet_with_the_servers_own_id_lifts_the_amplification_limit() {
    assert!((6000..=7200).contains(&bytes_drawn(false)));
    assert!(bytes_drawn(true) > 7200);
}

#[test]
fn a_bare_ack_after_a_gap_is_answered_so_that_the_client_sees_its_loss() {
    let mut world = World::pair(|_| {});
    let (server, raw) = (world[SERVER].address, world.add_raw_client(world[SERVER].address, |_| {}));
    world.lose(move |datagram| datagram.to == server && datagram.has_level(Level::Handshake));
    world.run_for(2 * RTT);
    world.heal();
    let mut answers = 0;
    for _ in 0..8 {
        world.wire.clear();
        world[raw].seal(Level::Handshake, &[0; 4]);
        world[raw].acknowledge(Level::Handshake);
        world.run_for(RTT / 2);
        let is_answer = |it: &&Datagram| it.has(|f| matches!(f, Frame::Ack(_))) && it.has(|f| f == Frame::Ping);
        answers += world.sent_by(SERVER).filter(is_answer).count();
    }
    assert!(world[SERVER].accepted().is_empty());
    assert_eq!(answers, 4, "a client that only leaves gaps draws no endless exchange");
}

/// Until a second sample comes, nothing tells such a hold from a path that is that long.
#[test]
fn a_finished_that_the_network_held_is_the_servers_round_trip_only_until_the_next_ack() {
    for hold in [250 * MS, 2 * SECOND] {
        let mut world = World::pair(|_| {});
        let server = world[SERVER].address;
        world.dial();
        world.run_for(RTT * 3 / 4);
        let until = world.now + hold;
        world.set_link(move |it| if it.to == server { Fate::Delay(until - it.sent) } else { Fate::Pass });
        world.expect(3 * SECOND, |world| !world[SERVER].accepted().is_empty());
        let gateway = world[SERVER].accepted().remove(0);
        world.run_for(3 * RTT);
        let rtt = world.stats(&gateway).rtt;
        assert!(rtt.as_micros() < u128::from(3 * RTT), "{rtt:?} after a hold of {hold} µs");
    }
}

#[test]
fn a_wait_for_the_servers_first_flight_is_not_the_clients_round_trip() {
    let mut world = World::pair(|_| {});
    let (server, until) = (world[SERVER].address, world.now + RTT);
    world.set_link(
        move |datagram| if datagram.to == server && datagram.sent < until { Fate::Delay(250 * MS) } else { Fate::Pass },
    );
    let phone = world.dial();
    world.run_for(5 * SECOND);
    assert!(world.stats(&phone).rtt.as_micros() < u128::from(2 * RTT), "the wait is taken for the round trip");
}

#[test]
fn a_client_of_which_only_the_finished_has_come_gets_a_handshake_ack_ahead_of_handshake_done() {
    let mut world = World::pair(|_| {});
    let server = world[SERVER].address;
    let raw = world.add_raw_client(server, |_| {});
    world.run_for(RTT * 5 / 4);
    world.lose(|_| true);
    world.run_for(SECOND);
    assert_eq!(world[SERVER].accepted().len(), 1);
    world.wire.clear();
    world.run_for(3 * SECOND);
    let is_handshake = |datagram: &Datagram| datagram.bytes[0] & 0xf0 == 0xe0;
    let is_late = |datagram: &Datagram| is_handshake(datagram) || datagram.has(|frame| frame == Frame::HandshakeDone);
    assert!(!world.sent_by(SERVER).any(is_late), "the client would take the cut for a round trip");
    let probes = world
        .sent_by(SERVER)
        .filter(|it| it.has(is_crypto) || it.has(|frame| frame == Frame::ImmediateAck || frame == Frame::Ping));
    assert!(probes.count() >= 2, "a client that has the ACK and lacks HANDSHAKE_DONE speaks only when it is asked");
    world.lose(move |datagram| datagram.from == server);
    world[raw].send_payload(Level::Handshake, &[1, 0, 0, 0]);
    world.expect(RTT, |world| world.frames().any(|frame| frame == Frame::HandshakeDone));
    world.run_for(4 * SECOND);
    let sent = Vec::from_iter(world.sent_by(SERVER));
    let repeats = Vec::from_iter((0..sent.len()).filter(|&at| sent[at].has(|frame| frame == Frame::HandshakeDone)));
    assert!(repeats.len() >= 2 && repeats.iter().all(|&at| at > 0 && is_handshake(sent[at - 1])));
}

/// Some peers stay backed off from the handshake's probes until a packet of theirs is acknowledged, be it a bare ACK.
#[test]
fn a_bare_ack_after_several_lost_packets_is_answered_once_the_handshake_is_over() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    for (lost, expected) in [(0, 0), (1, 0), (3, 1)] {
        world.wire.clear();
        (0..lost).for_each(|_| _ = world[raw].seal(Level::OneRtt, &[0; 4]));
        world[raw].acknowledge(Level::OneRtt);
        world.quieten();
        let is_answer = |it: &&Datagram| it.has(|f| matches!(f, Frame::Ack(_))) && it.has(|f| f == Frame::Ping);
        assert_eq!(world.sent_by(SERVER).filter(is_answer).count(), expected, "after {lost}");
    }
}
