//! What an incoming connection's first datagrams can and cannot earn.

use crate::harness::*;
use moorline_core::Admission;
use moorline_core::keys::{FleetKeys, Identity, Keyring};
use moorline_core::wire::Header;

/// A server that has accepted a first datagram which still waits, and would turn away any other.
fn with_one_waiting(verdict: Admission) -> (World, Datagram) {
    let mut world = World::pair(|_| {});
    (world[SERVER].handshake_interval, world[SERVER].steer_to) = (SECOND, Some(0));
    let first = [(); 2].map(|()| {
        let raw = world.add_raw_client(world[SERVER].address, |setup| setup.deaf = true);
        let first = world[raw].outbox.remove(0);
        world.deliver(first.clone());
        first
    });
    world[SERVER].set_admission(verdict);
    assert_eq!(world[SERVER].partition(0).handshakes_waiting(), 1);
    (world, first[1].clone())
}

#[test]
fn an_admitted_id_does_not_let_in_another_address() {
    let (mut world, first) = with_one_waiting(Admission::Refuse);
    let from = world.new_address();
    world.deliver(Datagram { from, ..first });
    assert_eq!(world[SERVER].count(Metric::HandshakesRefused), 1);
}

#[test]
fn an_admitted_id_lets_in_one_flight_and_not_a_flood() {
    let (mut world, first) = with_one_waiting(Admission::Retry);
    (0..100).for_each(|_| world.deliver(first.clone()));
    assert_eq!(world[SERVER].partition(0).handshakes_waiting(), 4);
    assert_eq!((world[SERVER].count(Metric::DroppedQueueFull), world[SERVER].count(Metric::RetriesSent)), (97, 0));
}

#[test]
fn a_waiting_incoming_connection_that_repeats_itself_is_not_refused() {
    let (mut world, first) = with_one_waiting(Admission::Accept);
    for _ in 0..20 {
        let from = world.new_address();
        world.deliver(Datagram { from, ..first.clone() });
    }
    world[SERVER].set_admission(Admission::Refuse);
    (0..10).for_each(|_| world.deliver(first.clone()));
    assert_eq!(world[SERVER].count(Metric::HandshakesRefused), 0);
}

#[test]
fn incoming_connections_may_wait_longer_only_just_after_resets_from_hints() {
    let is_refused = |hinted_ago: Option<Micros>| {
        let mut world = World::pair(|_| {});
        (world[SERVER].handshake_interval, world[SERVER].steer_to) = (10 * SECOND, Some(0));
        let (client, _server) = world.connect();
        let sent = world.sent_by(CLIENT).last().unwrap().clone();
        client.connection.abort(0, "").unwrap();
        world.run_for(2 * SECOND);
        if let Some(ago) = hinted_ago {
            let id = &sent.bytes[1..=moorline_core::wire::LOCAL_ID_LEN];
            let now = world.now;
            world[SERVER].partition(0).run(now, &mut Default::default());
            assert!(world[SERVER].partition(0).reset_from_hint(sent.from.into(), id, &mut Default::default()));
            world.run_for(ago);
        }
        for _ in 0..2 {
            let raw = world.add_raw_client(world[SERVER].address, |setup| setup.deaf = true);
            let first = world[raw].outbox.remove(0);
            world.deliver(first);
            world.run_for(500 * MS);
        }
        world[SERVER].count(Metric::HandshakesRefused) > 0
    };
    assert_eq!([None, Some(0), Some(2 * SECOND)].map(is_refused), [true, false, true]);
}

#[test]
fn in_a_rush_a_client_that_finds_no_room_is_put_off_and_then_refused_before_it_would_time_out() {
    for (stops, refused_after) in [(false, 7 * SECOND), (true, SECOND)] {
        let (mut world, client, _server) = World::connected(|_| {});
        let sent = world.sent_by(CLIENT).last().unwrap().clone();
        client.connection.abort(0, "").unwrap();
        world.run_for(2 * SECOND);
        let (now, hint) = (world.now, (sent.from.into(), *sent.bytes[1..].first_chunk().unwrap()));
        let mut replay = Some(moorline_core::driver::Replay::new(vec![hint; 20_000], || {}));
        world[SERVER].configure_workers(now, |worker| worker.with_replay(replay.take()));
        (world[SERVER].handshake_interval, world[SERVER].steer_to, world.recording) = (60 * SECOND, Some(0), false);
        let _ahead = [world.dial(), world.dial()];
        world.run_for(2 * SECOND);

        let late = world.dial();
        world.run_for(refused_after - 100 * MS);
        assert!(late.error().is_none() && world[SERVER].count(Metric::InitialsPutOff) > 0);
        if stops {
            world[SERVER].endpoint.stop_accepting();
        }
        world.expect(300 * MS, |_| late.peer_failure() == Some(Code::CONNECTION_REFUSED));
    }
}

#[test]
fn a_balancer_can_route_the_answer_to_a_retry() {
    let keyring = Keyring::single([3; 32]);
    let mut world = World::new();
    world.add_server(|setup| (setup.keyring, setup.identity) = (keyring.clone(), Identity::Numbered(77)));
    world.add_client(|_| {});
    world[SERVER].set_admission(Admission::Retry);
    let (client, server) = world.connect();
    world.expect_working(&client, &server);
    let first = world.sent_by(SERVER).next().unwrap();
    let Some(Header::Retry { source, .. }) = Header::parse(&first.bytes) else { panic!("no Retry") };
    let balancer = FleetKeys::new(&keyring, &Identity::Numbered(0));
    assert_eq!(balancer.decode(&source).map(|id| id.gateway), Some(77));
}

#[test]
fn a_handshake_does_not_inherit_the_age_of_an_earlier_one_with_its_id() {
    let mut world = World::pair(|config| config.handshakes_max = 16);
    world[SERVER].steer_to = Some(0);
    let send_initial = |world: &mut World| {
        let raw = world.add_raw_client(world[SERVER].address, |setup| setup.deaf = true);
        let first = world[raw].outbox[0].clone();
        world.run_for(RTT);
        (raw, first)
    };
    send_initial(&mut world);
    let (raw, first) = send_initial(&mut world);
    let close = Frame::TransportClose { code: 0, frame_type: 0, reason: &[] };
    world[raw].send_payload(Level::Initial, &RawPeer::encode(&[close]));
    world.expect(5 * SECOND, |world| world[SERVER].count(Metric::Handshakes) == 1);
    world.run_for(SECOND);

    world.deliver(first);
    // The table is now crowded, so handshakes that are really old make way. That is the first alone.
    (0..3).for_each(|_| _ = send_initial(&mut world));
    assert_eq!(world[SERVER].count(Metric::HandshakeFailedTimeout), 1);
}

#[test]
fn one_caller_cannot_fill_the_queue_or_a_workers_turn() {
    let (mut world, first) = with_one_waiting(Admission::Accept);
    (0..100).for_each(|_| world.deliver(first.clone()));
    assert_eq!(world[SERVER].partition(0).handshakes_waiting(), 32);
}

#[test]
fn a_retry_token_that_is_damaged_on_its_way_does_not_end_the_handshake() {
    let mut world = World::pair(|_| {});
    world[SERVER].set_admission(Admission::Retry);
    let mut is_damaged = false;
    world.set_link(move |datagram| {
        if let Some(Header::Long { token: [_, ..], number_offset, .. }) = Header::parse(&datagram.bytes)
            && !std::mem::replace(&mut is_damaged, true)
        {
            // The token ends before the packet's length.
            datagram.bytes[number_offset - 5] ^= 1;
        }
        Fate::Pass
    });
    let client = world.dial();
    world.run_for(3 * SECOND);
    assert_eq!((client.peer_failure(), world[SERVER].count(Metric::DroppedUndecryptable)), (None, 1));
    assert!(client.log().confirmed);
}
