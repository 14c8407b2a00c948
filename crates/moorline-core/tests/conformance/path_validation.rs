//! RFC 9000 8.2 and 9.

use crate::harness::*;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

fn remote(world: &mut World, app: &App) -> SocketAddr {
    world.turn(app, |turn| turn.route().remote)
}

#[test]
fn a_client_ignores_its_server_at_an_unknown_address() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    let elsewhere = world.new_address();
    world[raw].move_to(elsewhere);
    world[raw].send(&[Frame::Datagram(b"hello")]);
    world.quieten();
    assert_eq!((world.bytes_sent_to(elsewhere), client.log().datagrams.len()), (0, 0));
}

#[test]
fn a_probe_is_answered_once_on_its_own_path_within_the_limit_and_moves_nothing() {
    for (padding, answer_sizes) in [(0, 21..=3 * 47), (1200, 1200..=1200)] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        let (home, away) = (world[raw].address, world.new_address());
        // An acknowledgement from there would be no probe.
        world[raw].acks = false;
        world[raw].move_to(away);
        world[raw]
            .send_payload(Level::OneRtt, &[RawPeer::encode(&[Frame::PathChallenge(5)]), vec![0; padding]].concat());
        world.run_for(5 * SECOND);
        let answers: Vec<_> = world.wire.iter().filter(|it| it.has(|frame| frame == Frame::PathResponse(5))).collect();
        assert!(matches!(answers[..], [answer] if answer.to == away && answer_sizes.contains(&answer.bytes.len())));
        assert_eq!(remote(&mut world, &server), home);
    }
}

#[test]
fn acknowledgements_validate_nothing_and_the_server_returns_to_the_old_address() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let (home, away) = (world[raw].address, world.new_address());
    world[raw].answers_challenges = false;
    world[raw].move_to(away);
    world[raw].send(&[Frame::Ping]);
    world.run_for(2900 * MS);
    assert_eq!(remote(&mut world, &server), away);
    assert!(world.wire.iter().any(|datagram| datagram.to == home && datagram.has(is_challenge)));
    let received: usize = world.wire.iter().filter(|it| it.from == away).map(|it| it.bytes.len()).sum();
    assert!(world.bytes_sent_to(away) <= 3 * received);

    world[raw].deaf = true;
    world.run_for(200 * MS);
    assert_eq!((remote(&mut world, &server), server.log().paths.len()), (home, 0));
}

#[test]
fn a_response_on_any_path_validates_and_an_unpadded_success_is_checked_again_padded() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let (home, away) = (world[raw].address, world.new_address());
    (world[raw].answers_challenges, world[raw].acks) = (false, false);
    world[raw].move_to(away);
    world[raw].send(&[Frame::Ping]);
    world.run_for(RTT);
    let challenge = world.wire.iter().find(|datagram| datagram.to == away).unwrap().clone();
    let Some(Frame::PathChallenge(token)) = challenge.frames().next() else { panic!("no challenge") };
    assert!(challenge.bytes.len() < 1200);

    let response = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::PathResponse(token)]));
    world.wire.clear();
    world.deliver(Datagram { from: home, ..response });
    assert_eq!(server.log().paths[0].remote, away);
    assert!(world.wire.iter().any(|it| it.to == away && it.has(is_challenge) && it.bytes.len() == 1200));
}

#[test]
fn a_new_host_starts_with_a_fresh_window_and_a_new_port_does_not() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.upload(&server, 500_000);
    world.expect_whole(SECOND, &client, stream, 500_000);
    world.quieten();
    let grown = world.stats(&server).congestion_window;
    let new_port = SocketAddr::new(world[CLIENT].address.ip(), 1);
    for (address, windows) in [(new_port, grown..grown + 2000), (world.new_address(), 12_000..14_000)] {
        world[CLIENT].address = address;
        world.turn(&client, |turn| turn.ping());
        world.quieten();
        assert!(windows.contains(&world.stats(&server).congestion_window) && grown > 50_000);
    }
}

#[test]
fn a_migration_waits_for_confirmation() {
    let mut world = World::pair(|_| {});
    let client = world.dial();
    world.expect(RTT, |_| client.log().established);
    world.turn(&client, |turn| turn.migrate(None));
    world.run_for(RTT - 1);
    assert!(!world.frames().any(is_challenge));
    world.expect(2 * RTT, |_| client.log().paths.len() == 1);
}

#[test]
fn a_client_stays_where_it_is_if_the_preferred_address_never_answers() {
    let dead = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 4433);
    let (mut world, client, server) = World::connected(|config| config.preferred_address_v4 = Some(dead));
    world.expect_working(&client, &server);
    world.run_for(5 * SECOND);
    assert_eq!(remote(&mut world, &client), world[SERVER].address);
    let tried = world.wire.iter().filter(|datagram| datagram.to == dead.into()).cloned().collect::<Vec<_>>();
    assert!(tried.len() > 1 && tried.iter().all(|datagram| datagram.frames().all(|frame| frame.is_probing())));

    // The ID that the dead address was sent is not used anywhere else.
    world.turn(&client, |turn| turn.migrate(None));
    world.expect_working(&client, &server);
    assert!(world.wire.iter().all(|datagram| datagram.to == dead.into() || !datagram.is_for(&tried[0].bytes[1..18])));
}

/// RFC 9000 8.2.1.
#[test]
fn a_challenge_is_padded_whenever_the_amplification_limit_allows() {
    for padding in (300..480).step_by(10) {
        let (mut world, raw, _server) = World::with_raw_client(|_| {}, |_| {});
        let away = world.new_address();
        world[raw].move_to(away);
        world[raw].send_payload(Level::OneRtt, &[RawPeer::encode(&[Frame::Ping]), vec![0; padding]].concat());
        world.run_for(RTT);
        let size = |wanted: fn(&Datagram, SocketAddr) -> bool| {
            world.wire.iter().find(|datagram| wanted(datagram, away)).unwrap().bytes.len()
        };
        let (received, challenge) = (size(|it, away| it.from == away), size(|it, away| it.to == away));
        assert_eq!(challenge == 1200, 3 * received >= 1200, "{challenge} bytes for {received}");
    }
}

#[test]
fn a_clients_unacknowledged_ids_leave_room_for_its_answer_to_a_small_challenge_on_another_path() {
    for padding in 0..40 {
        let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
        world.issue_ids(raw, &[(1, 0), (2, 0), (3, 0)]);
        let home = world[CLIENT].address.ip();
        world.turn(&client, move |turn| turn.migrate(Some(home)));
        world.quieten();
        let away = std::net::SocketAddr::new(world.new_address().ip(), world[CLIENT].address.port());
        (world[CLIENT].other_address, world[CLIENT].sees_local_address, world[raw].acks) = (Some(away), true, false);
        world[raw].send(&[Frame::RetireConnectionId(1)]);
        world.run_for(RTT);
        world[raw].send(&[Frame::RetireConnectionId(2), Frame::RetireConnectionId(3)]);
        world.run_for(RTT);
        let payload = [RawPeer::encode(&[Frame::PathChallenge(5)]), vec![0; padding]].concat();
        let challenge = world[raw].seal(Level::OneRtt, &payload);
        world.deliver(Datagram { to: away, ..challenge });
        world.run_for(RTT);
        let answers = Vec::from_iter(world.wire.iter().filter(|it| it.from == away));
        assert!(matches!(answers[..], [answer] if answer.has(|frame| frame == Frame::PathResponse(5))), "{padding}");
    }
}
