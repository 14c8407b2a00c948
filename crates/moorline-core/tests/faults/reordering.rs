//! Packets that come late are not lost, at either end.

use crate::harness::*;
use moorline_core::{CongestionControl, EndpointConfig};

fn with(control: CongestionControl) -> impl Fn(&mut EndpointConfig) {
    move |config| (config.transport.congestion_control, config.transport.stream_window) = (control, 4 << 20)
}

#[test]
fn a_download_is_nearly_as_fast_when_one_packet_in_fifty_comes_late() {
    for control in [CongestionControl::Keel, CongestionControl::Cubic] {
        let time_with = |share| {
            let (mut world, client, server) = World::connected(with(control));
            world.treat_at_random(share, Fate::Delay(RTT / 2));
            let (began, stream) = (world.now, world.upload(&server, 3_000_000));
            world.expect_whole(20 * SECOND, &client, stream, 3_000_000);
            (world.now - began, world.stats(&server).packets_lost)
        };
        let ((clean, _), (reordered, lost)) = (time_with(0.0), time_with(0.02));
        assert!(reordered < 2 * clean && lost < 10, "{control:?}: {reordered} against {clean} µs, {lost} lost");
    }
}

#[test]
fn a_packet_that_hundreds_have_passed_can_still_be_opened() {
    let (mut world, client, server) = World::connected(with(CongestionControl::Keel));
    world.treat_at_random(0.05, Fate::Delay(RTT));
    let stream = world.upload(&server, 5_000_000);
    world.expect_whole(20 * SECOND, &client, stream, 5_000_000);
    assert_eq!(world[CLIENT].count(Metric::DroppedUndecryptable), 0);
}

#[test]
fn a_cut_is_undone_when_the_packet_arrives_after_all() {
    for control in [CongestionControl::Keel, CongestionControl::Cubic] {
        let (mut world, raw, server) = World::with_raw_client(with(control), |_| {});
        world.treat(1, Fate::Hold, |datagram| datagram.has(is_data));
        world.upload(&server, 30_000);
        world.expect(3 * RTT, |world| world[SERVER].count(Metric::PacketsLost) == 1);
        let (cut, late) = (world.stats(&server).congestion_window, world.held.remove(0));
        world.deliver(late);
        world[raw].acknowledge(Level::OneRtt);
        world.run_for(RTT / 2);
        // Keel had no evidence yet that the loss was not its own.
        let window = world.stats(&server).congestion_window;
        assert!(window > 12_000 && (control == CongestionControl::Keel || window > cut * 10 / 8), "{cut}, {window}");
    }
}

/// Sends full packets. Those with the numbers in `missing` are returned instead.
fn send_bulk(world: &mut World, raw: RawId, count: usize, missing: &[usize]) -> Vec<Datagram> {
    let payload = [RawPeer::encode(&[Frame::Ping]), vec![0; 1100]].concat();
    let mut kept = Vec::new();
    for index in 0..count {
        let datagram = world[raw].seal(Level::OneRtt, &payload);
        if missing.contains(&index) { kept.push(datagram) } else { world.deliver(datagram) }
    }
    kept
}

/// A server that has seen bulk reordered once.
fn after_reordering() -> (World, RawId) {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    send_bulk(&mut world, raw, 4, &[1]).into_iter().for_each(|late| world.deliver(late));
    world.run_for(2 * RTT);
    world.wire.clear();
    (world, raw)
}

fn gap_reported_at(world: &World) -> Option<Instant> {
    world
        .sent_by(SERVER)
        .find(|it| it.has(|f| matches!(f, Frame::Ack(ack) if ack.ranges().count() > 1)))
        .map(|it| it.sent)
}

#[test]
fn a_gap_that_fills_soon_is_never_reported_on_a_path_that_has_reordered_bulk() {
    let (mut world, raw) = after_reordering();
    let late = send_bulk(&mut world, raw, 8, &[2]).remove(0);
    world.run_for(15 * MS);
    world.deliver(late);
    let last = *world[raw].next_number() - 1;
    assert!(world.frames().any(|frame| matches!(frame, Frame::Ack(ack) if ack.largest == last)));
    assert_eq!(gap_reported_at(&world), None);
}

/// RFC 9000 13.2.1.
#[test]
fn a_true_gap_is_reported_within_the_ack_delay_and_at_once_on_other_paths_or_on_request() {
    let (mut world, raw) = after_reordering();
    let opened = world.now;
    send_bulk(&mut world, raw, 8, &[2]);
    world.run_for(SECOND);
    assert!((15 * MS..=25 * MS).contains(&(gap_reported_at(&world).unwrap() - opened)));

    let (mut world, raw) = after_reordering();
    send_bulk(&mut world, raw, 8, &[2]);
    let prompt = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::ImmediateAck]));
    world.deliver(prompt);
    assert!(gap_reported_at(&world).is_some());

    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    send_bulk(&mut world, raw, 8, &[2]);
    assert!(gap_reported_at(&world).is_some());
}

/// RFC 9000 5.1.2: a peer keeps only so many unacknowledged retirements.
#[test]
fn a_new_id_comes_with_the_ack_of_the_retirement_even_behind_a_fresh_gap() {
    let (mut world, raw) = after_reordering();
    send_bulk(&mut world, raw, 8, &[2]);
    let retirement = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::RetireConnectionId(1)]));
    let number = *world[raw].next_number() - 1;
    world.deliver(retirement);
    let answer = world.sent_by(SERVER).find(|it| it.has(|frame| matches!(frame, Frame::NewConnectionId { .. })));
    assert!(answer.unwrap().has(|frame| matches!(frame, Frame::Ack(ack) if ack.largest == number)));
}

/// RFC 9000 13.4.2.1.
#[test]
fn reordering_does_not_make_an_honest_receivers_ecn_counts_look_wrong() {
    let (mut world, client, server) = World::connected(|config| config.transport.ecn = true);
    world.treat_at_random(0.05, Fate::Delay(RTT / 2));
    let stream = world.upload(&server, 1_000_000);
    world.expect_whole(20 * SECOND, &client, stream, 1_000_000);
    assert!(world.stats(&server).ecn_validated);
}

/// P1: the sender's accepted bytes may be waiting for that ACK, and have 50 ms for it and the pacer.
#[test]
fn a_gap_holds_acks_for_less_than_the_send_deadline_allows_however_late_packets_have_come() {
    let long_delay =
        |config: &mut EndpointConfig| config.transport.max_ack_delay = std::time::Duration::from_millis(200);
    let (mut world, raw, _) = World::with_raw_client(long_delay, |_| {});
    for lateness in [0, 60 * MS] {
        let late = send_bulk(&mut world, raw, 4, &[1]).remove(0);
        world.run_for(lateness);
        world.deliver(late);
    }
    world.run_for(2 * RTT);
    world.wire.clear();
    let opened = world.now;
    send_bulk(&mut world, raw, 8, &[2]);
    world.run_for(SECOND);
    let held = gap_reported_at(&world).unwrap() - opened;
    assert!((26 * MS..=35 * MS).contains(&held), "{held} µs");
}
