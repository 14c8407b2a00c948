//! What each end does to keep an unused ID for the path that will work, and what it does with none (RFC 9000 9.5).

use crate::harness::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

const ELSEWHERE: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 9, 9, 9));

/// Between real endpoints with no NAT.
#[track_caller]
fn expect_one_path_an_id(world: &World) {
    let mut paths: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for datagram in world.wire.iter().filter(|datagram| datagram.bytes[0] & 0x80 == 0) {
        paths.entry(&datagram.bytes[1..18]).or_default().insert((datagram.from, datagram.to));
    }
    assert!(paths.len() > 2 && paths.values().all(|paths| paths.len() == 1), "{:?}", paths.values());
}

/// The old address is gone at once. The client names the new one, or leaves it to its socket.
fn move_client(world: &mut World, client: &App, names_it: bool) {
    let new = world.new_address();
    world[CLIENT].address = new;
    if names_it {
        world.turn(client, move |turn| turn.migrate(Some(new.ip())));
    } else {
        world[CLIENT].endpoint.network_changed();
    }
}

#[test]
fn a_client_survives_many_moves_in_a_cut_or_a_pause_and_uses_no_id_twice() {
    let ways = [(false, false), (false, true), (true, false), (true, true)];
    for ((is_paused, names_it), moves) in ways.into_iter().flat_map(|way| [2, 3, 8].map(|moves| (way, moves))) {
        let (mut world, client, server) = World::connected(|_| {});
        world[SERVER].paused = is_paused;
        world.lose(move |_| !is_paused);
        for _ in 0..moves {
            move_client(&mut world, &client, names_it);
            world.run_for(SECOND);
        }
        world[SERVER].paused = false;
        world.heal();
        world.expect(2 * SECOND + 3 * RTT, |world| {
            server.log().paths.last().is_some_and(|route| route.remote == world[CLIENT].address)
        });
        world.expect_working(&client, &server);
        expect_one_path_an_id(&world);
    }
}

/// The client's socket has changed its address twice in an outage, which goes on.
fn probing_reachability() -> (World, App, App) {
    let (mut world, client, server) = World::connected(|_| {});
    world.lose(|_| true);
    for _ in 0..2 {
        move_client(&mut world, &client, false);
        world.run_for(RTT);
    }
    (world, client, server)
}

/// On a path this short, three round trips leave no slack for a timer or a worker's pause.
#[test]
fn a_client_that_probes_reachability_moves_its_streams_in_time_although_the_path_returns_just_after_a_probe() {
    let (mut world, client, server) = probing_reachability();
    world.one_way = 50;
    let stream = world.upload(&client, 800);
    world.run_for(5 * SECOND);
    let probes = world.sent_by(CLIENT).count();
    world.expect(3 * SECOND, |world| world.sent_by(CLIENT).count() > probes);
    world.heal();
    world.expect(2 * SECOND, |_| server.read_len(stream) > 0);
}

#[test]
fn a_client_that_closes_while_it_probes_reachability_says_so_under_a_new_id() {
    let (mut world, client, server) = probing_reachability();
    world.heal();
    world.turn(&client, |turn| turn.abort(7, ""));
    world.expect(RTT, |_| matches!(server.error(), Some(ConnectionError::PeerClosed { code: 7, .. })));
    expect_one_path_an_id(&world);
}

#[test]
fn a_client_that_is_still_reached_at_its_old_address_does_not_answer_from_the_new_one_under_the_old_id() {
    let (mut world, _, server) = probing_reachability();
    // Its socket takes what comes to any of the host's addresses.
    let (from, to) = (world[SERVER].address, world[CLIENT].address);
    world.set_link(move |datagram| {
        if datagram.from == from {
            datagram.to = to;
        }
        Fate::Pass
    });
    let stream = world.upload(&server, 1000);
    world.expect(SECOND, |_| server.send_end(stream) == Some(Ok(())));
    world.wire.retain(|datagram| datagram.from != from);
    expect_one_path_an_id(&world);
}

#[test]
fn a_client_spends_its_last_id_halfway_to_the_timeout_if_its_server_ignores_other_versions() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0)]);
    world[raw].deaf = true;
    world.turn(&client, |turn| turn.migrate(Some(Ipv4Addr::new(10, 8, 8, 8).into())));
    world.turn(&client, |turn| turn.migrate(Some(ELSEWHERE)));
    let has_moved = |world: &World| world.wire.iter().any(|it| it.from.ip() == ELSEWHERE && it.has(is_challenge));
    assert!(!world.run_until(14 * SECOND, has_moved) && world.run_until(2 * SECOND, has_moved));
}

#[test]
fn a_client_with_no_unused_id_times_out_where_it_is() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    world[raw].deaf = true;
    world.turn(&client, |turn| turn.migrate(Some(ELSEWHERE)));
    world.expect(41 * SECOND, |_| client.error() == Some(ConnectionError::TimedOut));
    assert!(world.wire.iter().all(|datagram| datagram.from.ip() != ELSEWHERE));
}

#[test]
fn a_server_with_no_unused_id_never_follows_and_times_out_once_its_client_has() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let away = world.new_address();
    (world[raw].address, world[raw].destination) = (away, world[raw].peer_ids[&1].0);
    for _ in 0..10 {
        world[raw].send(&[Frame::Ping]);
        world.run_for(SECOND);
    }
    world.expect(41 * SECOND, |_| server.error() == Some(ConnectionError::TimedOut));
    assert_eq!(world.bytes_sent_to(away), 0);
}

#[test]
fn a_server_gives_fewer_ids_than_it_holds_unless_its_client_offers_room_for_eight() {
    for (limit, spares) in [(2, 1), (5, 2), (7, 2), (8, 4), (100, 4)] {
        let (world, raw, _) = World::with_raw_client(|_| {}, |it| it.parameters.active_connection_id_limit = limit);
        assert_eq!((world[raw].peer_ids.len() - 1, world[raw].peer_parameters.active_connection_id_limit), (spares, 4));
    }
    let (world, raw, _) = World::with_raw_server(|_| {}, |_| {});
    assert_eq!((world[raw].peer_ids.len() - 1, world[raw].peer_parameters.active_connection_id_limit), (3, 8));
}

#[test]
fn a_server_that_has_gone_back_links_a_rebinding_only_with_the_address_that_had_that_id() {
    for frames in [&[Frame::Ping][..], &[Frame::PathChallenge(1), Frame::Ping]] {
        let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
        world.issue_ids(raw, &[(1, 0)]);
        let away = world.new_address();
        world[raw].move_to(away);
        (world[raw].destination, world[raw].deaf) = (world[raw].peer_ids[&1].0, true);
        world[raw].send(&[Frame::Ping]);
        world.run_for(3100 * MS);
        let rebound = SocketAddr::new(away.ip(), 1);
        world[raw].move_to(rebound);
        world[raw].send(frames);
        world.run_for(RTT);
        assert_eq!(world[raw].ids_used_at(rebound), [1].into());
    }
}

#[test]
fn only_a_client_that_imitates_a_nat_keeps_its_id_at_another_address_or_worker() {
    let changes: [fn(&mut moorline_core::Turn<'_>); 2] =
        [|turn| turn.rebind_silently(Some(ELSEWHERE)), |turn| turn.move_to(1)];
    for (change, imitates) in changes.into_iter().flat_map(|change| [(change, false), (change, true)]) {
        let mut world = World::new();
        world.add_server(|_| {});
        world.add_client(|setup| (setup.partitions, setup.config.transport.imitate_nat) = (2, imitates));
        let (client, _) = world.connect();
        world.turn(&client, |turn| turn.move_to(0));
        world.quieten();
        let id = |world: &mut World| {
            world.turn(&client, |turn| turn.ping());
            world.wire.last().unwrap().bytes[1..18].to_vec()
        };
        let before = id(&mut world);
        world.turn(&client, change);
        assert_eq!(id(&mut world) == before, imitates);
    }
}

#[test]
fn a_client_stays_with_its_worker_until_it_has_an_id_and_for_good_if_it_may_not_move() {
    for is_forbidden in [false, true] {
        let mut world = World::new();
        world.add_server(|_| {});
        world.add_client(|setup| setup.partitions = 2);
        let raw = world.add_raw_server(|setup| setup.parameters.disable_active_migration = is_forbidden);
        let client = world.dial_with(CLIENT, world[raw].address, world.client_tls());
        world.quieten();
        let home = world.turn(&client, |turn| turn.partition());
        world.turn(&client, move |turn| turn.move_to(home + 1));
        assert_eq!(world.turn(&client, |turn| turn.partition()), home);
        world.issue_ids(raw, &[(1, 0)]);
        assert_eq!(world.turn(&client, |turn| turn.partition()) == home, is_forbidden);
    }
}

#[test]
fn a_client_that_probes_reachability_neither_spends_its_last_id_on_a_probe_nor_stays_mute_without_one() {
    for is_probed in [true, false] {
        let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
        world.issue_ids(raw, &[(1, 0), (2, 0)]);
        let home = world[CLIENT].address;
        (world[raw].acks, world[raw].answers_challenges) = (false, false);
        world.turn(&client, |turn| turn.migrate(Some(ELSEWHERE)));
        world[CLIENT].endpoint.network_changed();
        world.run_for(RTT);
        world.wire.clear();
        let frame = if is_probed { Frame::PathChallenge(1) } else { world[raw].new_id(3, 3) };
        world[raw].remote = home;
        world[raw].send(&[frame]);
        world.run_for(SECOND);
        let was_used = |sequence| world.wire.iter().any(|datagram| datagram.is_for(&world[raw].id(sequence)));
        assert_eq!((was_used(2), was_used(3)), (false, !is_probed));
    }
}

/// A phone that moves about twice a second, half of the time through its NAT, on a lossy path, while its server
/// replaces its IDs and is paused once. Returns whether it survives.
fn survives_roaming(seed: u64, busy_permille: u32) -> bool {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut world, client, server) = World::connected(|config| {
        config.transport.imitate_nat = true;
        config.rotate_reset_key_every = Duration::from_millis(500);
    });
    for index in 0..2 {
        world[SERVER].partition(index).set_load(moorline_core::driver::Load { busy_permille, ..Default::default() });
    }
    world[CLIENT].sees_local_address = true;
    let stream = world.open(&client);
    let (mut losses, mut burst) = (StdRng::seed_from_u64(!seed), 0u8);
    world.set_link(move |_| {
        burst = if losses.random_bool(0.02) { 2 } else { burst.saturating_sub(1) };
        if burst > 0 { Fate::Lose } else { Fate::Pass }
    });
    for step in 0..500 {
        world[SERVER].paused = (100..300).contains(&step);
        if step % 10 == 0 {
            world.turn(&client, move |turn| _ = turn.send(stream, &[0; 100]));
        }
        if step == 0 || rng.random_bool(0.02) {
            world[CLIENT].address = world.new_address();
            let (local, is_nat) = (Some(world[CLIENT].address.ip()), step > 0 && rng.random());
            world.turn(&client, move |turn| if is_nat { turn.rebind_silently(local) } else { turn.migrate(local) });
        }
        world.run_for(10 * MS);
    }
    world.run_for(45 * SECOND);
    client.error().is_none() && server.error().is_none()
}

#[test]
fn a_roaming_phone_that_moves_again_within_a_round_trip_runs_out_of_ids_at_neither_end() {
    // The first four exhaust a client that has only two spares, and the others its server.
    let seeds = [216, 740, 1462, 1511, 7177, 8403, 9380].into_iter().chain(0..100);
    // A busy server has the client hold its ACKs.
    let runs = seeds.flat_map(|seed| [(seed, 0), (seed, 700)]);
    let lost: Vec<_> = runs.filter(|&(seed, busy_permille)| !survives_roaming(seed, busy_permille)).collect();
    assert!(lost.is_empty(), "{lost:?}");
}

/// As quinn does with a full window: it takes each ID that it has, then keeps the last, and issues and answers nothing.
#[test]
fn a_server_gives_no_ids_to_a_client_that_has_not_answered_and_so_can_follow_all_its_moves() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |it| it.parameters.active_connection_id_limit = 5);
    world.issue_ids(raw, &[(1, 0), (2, 0), (3, 0)]);
    (world[raw].acks, world[raw].answers_challenges) = (false, false);
    let mut sequence = 0;
    for _ in 0..6 {
        let place = world.new_address();
        let mut frames = vec![Frame::Ping];
        if let Some(&(id, _)) = world[raw].peer_ids.get(&(sequence + 1)) {
            frames.push(Frame::RetireConnectionId(sequence));
            (world[raw].destination, sequence) = (id, sequence + 1);
        }
        world[raw].address = place;
        world[raw].send_payload(Level::OneRtt, &[RawPeer::encode(&frames), vec![0; 1100]].concat());
        world.run_for(2 * RTT);
        assert!(world.bytes_sent_to(place) > 0);
    }
    (world[raw].acks, world[raw].answers_challenges) = (true, true);
    world.expect(SECOND, |world| world[raw].peer_ids.contains_key(&(sequence + 2)));
}

/// The IDs come again with the client's first packets from its new address.
#[test]
fn a_client_whose_spare_ids_were_lost_in_a_cut_is_followed_when_it_moves() {
    for (moves_after, lasts) in
        [(100 * MS, SECOND), (SECOND, 2 * SECOND), (2 * SECOND, 4 * SECOND), (4 * SECOND, 4 * SECOND)]
    {
        let mut world = World::pair(|_| {});
        let (client, gateway) = (world.dial(), world[SERVER].address);
        let until = world.now + lasts;
        world.set_link(move |datagram| {
            let is_cut = datagram.to == gateway && datagram.sent < until;
            if is_cut && datagram.has_level(Level::OneRtt) {
                // Only the handshake's packets, which come first, get through.
                let short = datagram.packets.pop().unwrap().size;
                datagram.bytes.truncate(datagram.bytes.len() - short);
            }
            if datagram.bytes.is_empty() { Fate::Lose } else { Fate::Pass }
        });
        world.expect(SECOND, |_| client.log().confirmed);
        let (server, stream) = (world[SERVER].accepted().remove(0), world.upload(&client, 30_000));
        world.run_for(moves_after);
        assert!(world.frames().any(|frame| matches!(frame, Frame::NewConnectionId { .. })));
        world.rebind_client();
        world.expect_whole(lasts - moves_after + 2 * SECOND + 3 * RTT, &server, stream, 30_000);
    }
}

#[test]
fn challenges_take_none_of_the_ids_that_a_client_keeps_back() {
    for sees_local_address in [false, true] {
        let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
        world[CLIENT].sees_local_address = sees_local_address;
        world.issue_ids(raw, &[(1, 0), (2, 0), (3, 0), (4, 0)]);
        let home = world[CLIENT].address;
        world[raw].acks = false;
        world.turn(&client, |turn| turn.migrate(Some(ELSEWHERE)));
        for token in 0..4 {
            world[raw].remote = home;
            world[raw].send(&[Frame::PathChallenge(token)]);
            world.run_for(RTT);
        }
        assert!(world.frames().all(|frame| !matches!(frame, Frame::RetireConnectionId(1..))));
    }
}

#[test]
fn a_server_follows_with_its_last_id_a_client_that_answers_from_its_next_address() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0)]);
    world[raw].answers_challenges = false;
    let mut frames = vec![Frame::PathChallenge(1), Frame::Ping];
    for sequence in [1, 2] {
        let address = world.new_address();
        world[raw].move_to(address);
        world[raw].destination = world[raw].peer_ids[&sequence].0;
        world[raw].send(&frames);
        world.run_for(RTT + MS);
        assert_eq!(world.turn(&server, |turn| turn.route().remote), address);
        let mut sent = world.wire.iter().filter(|datagram| datagram.to == address).flat_map(Datagram::frames);
        let Some(Frame::PathChallenge(token)) = sent.find(|&frame| is_challenge(frame)) else { panic!("no challenge") };
        frames.insert(0, Frame::PathResponse(token));
    }
}

/// Each network takes an unused ID (RFC 9000 9.5), and new ones come only in an answer. A phone has four.
#[test]
fn a_phone_survives_networks_that_go_before_their_first_answer_until_its_ids_run_out_and_is_then_told() {
    for networks in 1..=10 {
        let (mut world, client, server) = World::connected(|_| {});
        let gateway = world[SERVER].address;
        world.lose(move |datagram| datagram.from == gateway && !datagram.is_long());
        for _ in 0..networks {
            move_client(&mut world, &client, true);
            world.run_for(3 * RTT);
        }
        world.heal();
        if networks <= 4 {
            let address = world[CLIENT].address;
            world.expect(2 * SECOND + 3 * RTT, |_| server.log().paths.last().is_some_and(|it| it.remote == address));
            world.expect_working(&client, &server);
        } else {
            world.expect(17 * SECOND, |_| client.failure() == Some(Code::NO_VIABLE_PATH));
        }
    }
}

#[test]
fn a_clients_new_ids_leave_room_for_its_response_however_little_it_may_send() {
    for pings in 0..20 {
        let (mut world, raw, client) =
            World::with_raw_server(|_| {}, |raw| raw.parameters.active_connection_id_limit = 4);
        world.issue_ids(raw, &Vec::from_iter((1..8).map(|sequence| (sequence, 0))));
        world[CLIENT].sees_local_address = true;
        let home = world[CLIENT].address;
        world.turn(&client, |turn| turn.migrate(Some(ELSEWHERE)));
        world.run_for(RTT);
        (world[raw].acks, world[raw].remote) = (false, home);
        world[raw].send(&[0, 1, 2, 3].map(Frame::RetireConnectionId));
        let frames = [Frame::PathChallenge(7)];
        world[raw].send(&[&frames[..], &vec![Frame::Ping; pings]].concat());
        world.run_for(RTT);
        assert!(world.frames().any(|frame| frame == Frame::PathResponse(7)));
    }
}
