//! No ID is used on two paths (RFC 9000 9.5), and a server leaves its first address only for a validated path (9.6.2).

use crate::harness::*;
use moorline_core::wire::Header;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};

const ELSEWHERE: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 9, 9, 9));

#[test]
fn a_client_with_no_unused_id_moves_only_when_it_gets_one() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    world.turn(&client, |turn| turn.migrate(Some(ELSEWHERE)));
    world.turn(&client, |turn| turn.ping());
    world.run_for(SECOND);
    assert!(world.wire.iter().all(|datagram| datagram.from.ip() != ELSEWHERE));

    world.issue_ids(raw, &[(1, 0)]);
    let moved: Vec<_> = world.wire.iter().filter(|datagram| datagram.from.ip() == ELSEWHERE).collect();
    assert!(!moved.is_empty() && moved.iter().all(|datagram| datagram.is_for(&world[raw].id(1))));
}

#[test]
fn a_server_with_no_unused_id_sends_nothing_to_a_client_that_moved_under_a_new_one() {
    for frame in [Frame::Ping, Frame::PathChallenge(1)] {
        let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
        let away = world.new_address();
        (world[raw].address, world[raw].destination) = (away, world[raw].peer_ids[&1].0);
        (0..2).for_each(|_| world[raw].send(&[frame]));
        world.run_for(SECOND);
        assert_eq!(world.bytes_sent_to(away), 0);

        let id = world[raw].new_id(1, 0);
        world[raw].send(&[id, frame]);
        world.quieten();
        assert_eq!(world[raw].ids_used_at(away), [1].into());
    }
}

#[test]
fn a_probed_route_keeps_the_last_spare_to_itself_and_gives_it_up_later() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0)]);
    let (home_id, probed) = (world[raw].destination, world.new_address());
    world[raw].destination = world[raw].peer_ids[&1].0;
    let probes = [1, 2].map(|token| world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::PathChallenge(token)])));
    world[raw].destination = home_id;
    let [first, second] = probes;
    world.deliver(Datagram { from: probed, ..first });
    world.expect(4 * SECOND, |world| world[raw].has_received(|frame| frame == Frame::RetireConnectionId(1)));

    let other = world.new_address();
    world.deliver(Datagram { from: other, ..second });
    assert_eq!((world.bytes_sent_to(probed) > 0, world.bytes_sent_to(other)), (true, 0));
}

#[test]
fn a_server_that_goes_back_uses_the_old_id_at_the_old_address() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0)]);
    let (home, away) = (world[raw].address, world.new_address());
    world[raw].move_to(away);
    (world[raw].destination, world[raw].deaf) = (world[raw].peer_ids[&1].0, true);
    world[raw].send(&[Frame::Ping]);
    world.run_for(3100 * MS);
    world[raw].received.retain(|datagram| datagram.to == away);
    world.turn(&server, |turn| turn.ping());
    world.run_for(RTT);
    assert_eq!([home, away].map(|address| world[raw].ids_used_at(address)), [[0].into(), [1].into()]);
}

#[test]
fn a_connection_that_may_not_move_stays_on_the_former_socket() {
    for (forbidden, has_spare) in [(true, true), (false, false), (false, true)] {
        let (mut world, raw, client) =
            World::with_raw_server(|_| {}, |setup| setup.parameters.disable_active_migration = forbidden);
        world.issue_ids(raw, if has_spare { &[(1, 0)] } else { &[] });
        world.wire.clear();
        let (old, new) = (world[CLIENT].address, world.rebind_client());
        let source = |world: &mut World| {
            world.turn(&client, |turn| turn.ping());
            world.wire.last().unwrap().from
        };
        assert_eq!(source(&mut world), if forbidden || !has_spare { old } else { new });

        world.issue_ids(raw, &[(2, 0)]);
        assert_eq!(source(&mut world), if forbidden { old } else { new });
        world.run_for(SECOND);
        source(&mut world);
        let is_kept = world[CLIENT].sockets() > 1;
        assert_eq!((is_kept, world.sent_by(CLIENT).next().is_none()), (forbidden, forbidden));
    }
}

#[test]
fn an_unanswered_client_dials_again_from_a_new_socket_under_another_id() {
    let mut world = World::pair(|_| {});
    world.lose(|_| true);
    let client = world.dial();
    world.run_for(RTT);
    let first = world.wire.drain(..).next().unwrap();
    world.heal();
    world.rebind_client();
    assert_eq!(world[CLIENT].sockets(), 1);
    world.expect(3 * RTT, |_| client.log().confirmed);
    assert_ne!(first.bytes[6..14], world.wire[0].bytes[6..14]);
    let in_clear = |datagram: &Datagram| {
        let Some(Header::Long { source, .. }) = Header::parse(&datagram.bytes) else { panic!("it is an Initial") };
        let hello =
            datagram.frames().find_map(|it| if let Frame::Crypto { offset: 0, data } = it { Some(data) } else { None });
        (source, hello.unwrap()[6..38].to_vec())
    };
    let ((source, random), (next_source, next_random)) = (in_clear(&first), in_clear(&world.wire[0]));
    assert!(source != next_source && random != next_random);
}

#[test]
fn a_server_sends_only_probes_from_its_preferred_address_until_that_path_has_answered() {
    let preferred = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 4433);
    let (mut world, raw, server) = World::with_raw_client(|it| it.preferred_address_v4 = Some(preferred), |_| {});
    world.issue_ids(raw, &[(1, 0)]);
    let preferred = SocketAddr::V4(preferred);
    world[SERVER].other_address = Some(preferred);
    (world[raw].remote, world[raw].destination) = (preferred, world[raw].peer_ids[&2].0);
    world[raw].answers_challenges = false;
    world[raw].send(&[Frame::Ping]);
    world.run_for(RTT);
    let stream = world.upload(&server, 100);
    world.run_for(4 * SECOND);
    let from_preferred = |world: &World| Vec::from_iter(world.wire.iter().filter(|it| it.from == preferred).cloned());
    let probes = from_preferred(&world);
    assert!(world[raw].stream_len(stream) == 100 && probes.iter().any(|datagram| datagram.has(is_challenge)));
    assert!(probes.iter().flat_map(Datagram::frames).all(|frame| frame.is_probing()));

    world[raw].answers_challenges = true;
    world.expect(8 * SECOND, |_| server.log().paths.len() == 1);
    world.upload(&server, 100);
    assert!(from_preferred(&world).iter().any(|datagram| datagram.has(is_data)));
    assert!(from_preferred(&world).iter().all(|datagram| datagram.is_for(&world[raw].id(1))));
}

#[test]
fn a_server_needs_no_spare_to_return_from_a_copy_to_the_address_that_has_its_id() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let (copy, elsewhere) = (world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::Ping])), world.new_address());
    world[raw].destination = world[raw].peer_ids[&1].0;
    world.deliver(Datagram { from: elsewhere, ..copy });
    world.run_for(2 * RTT);
    assert_eq!(world.turn(&server, |turn| turn.route().remote), world[raw].address);
}

#[test]
fn a_peer_that_keeps_retiring_the_id_lent_to_a_route_leaves_no_record_of_them_behind() {
    let freed_after = |rounds: u64| {
        // A client that answers no challenge for a minute loses its connection, so the rounds are short.
        let (mut world, raw, _) = World::with_raw_client(
            |config| config.transport.idle_timeout = std::time::Duration::from_secs(60),
            |raw| raw.parameters.max_idle_timeout_ms = 0,
        );
        let (home, away) = (world[raw].address, world.new_address());
        let [home_id, away_id] = [0, 1].map(|sequence| world[raw].peer_ids[&sequence].0);
        world[raw].move_to(away);
        world[raw].answers_challenges = false;
        world.one_way = RTT / 4;
        for round in 0..rounds {
            let first = 2 * round + 1;
            let ids = [world[raw].new_id(first, first), world[raw].new_id(first + 1, first)];
            // The padding pays for the retirements.
            let payload = [RawPeer::encode(&ids), RawPeer::encode(&[Frame::Ping]), vec![0; 1000]].concat();
            world[raw].destination = away_id;
            world[raw].send_payload(Level::OneRtt, &payload);
            world[raw].destination = home_id;
            let probe = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::PathChallenge(round)]));
            world[raw].outbox.push(Datagram { from: home, ..probe });
            world[raw].destination = away_id;
            world.run_for(4 * world.one_way);
        }
        assert_eq!(world[raw].close_code(), None);
        -allocation_counter::measure(|| world.restart_server(|_| {})).bytes_current
    };
    // The endpoint's table of tokens has reached its full size by then.
    let growth = freed_after(2000) - freed_after(1000);
    assert!(growth < 1_000, "{growth} bytes");
}

#[test]
fn an_id_that_was_lent_and_never_sent_to_serves_another_route() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0)]);
    let places = [(); 3].map(|()| world.new_address());
    let send_from = |world: &mut World, place: usize, frames: &[Frame<'_>]| {
        world[raw].move_to(places[place]);
        world[raw].destination = world[raw].peer_ids[&(1 + place as u64 % 2)].0;
        world[raw].send(frames);
    };
    // The server goes back, and needs two of the three new IDs for the routes that it has.
    world[raw].deaf = true;
    send_from(&mut world, 0, &[Frame::Ping]);
    world.run_for(3100 * MS);
    let frames = [world[raw].new_id(2, 2), world[raw].new_id(3, 2), world[raw].new_id(4, 2), Frame::Ping];
    send_from(&mut world, 1, &frames);
    world.run_for(RTT);
    send_from(&mut world, 2, &[Frame::Ping]);
    world.run_for(RTT);
    let [second, third] = [1, 2].map(|place| world[raw].ids_used_at(places[place]));
    assert!(second.len() == 1 && third.len() == 1 && second != third, "{second:?} and {third:?}");
}

#[test]
fn a_server_that_cannot_follow_asks_for_ids_where_its_budget_lets_it() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0)]);
    world[raw].answers_challenges = false;
    for sequence in [1, 2, 1] {
        let place = world.new_address();
        world[raw].move_to(place);
        world[raw].destination = world[raw].peer_ids[&sequence].0;
        world[raw].send(&[Frame::Ping]);
        world.run_for(RTT);
    }
    assert!(world[raw].has_received(|frame| frame == Frame::RetireConnectionId(1)));
}

#[test]
fn a_move_that_waits_for_an_id_does_not_undo_a_later_rebinding() {
    let (mut world, raw, client) = World::with_raw_server(|config| config.transport.imitate_nat = true, |_| {});
    let home = world[CLIENT].address.ip();
    world.turn(&client, |turn| turn.migrate(Some(ELSEWHERE)));
    world.turn(&client, move |turn| turn.rebind_silently(Some(home)));
    world.issue_ids(raw, &[(1, 0)]);
    assert!(world.wire.iter().all(|datagram| datagram.from.ip() != ELSEWHERE));
}
