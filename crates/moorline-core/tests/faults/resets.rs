//! Stateless resets.

use crate::harness::*;
use moorline_core::keys::{Identity, Keyring};
use moorline_core::wire::{ConnectionId, ResetToken};
use std::collections::HashMap;
use std::time::Duration;

/// Sends a packet of `size` bytes to `id`, and returns what answers it.
fn answers_to(world: &mut World, server: HostId, id: &[u8], size: usize) -> Vec<Datagram> {
    let mut bytes = [&[0x40], id].concat();
    bytes.resize(size, 0x55);
    let stranger = world.new_address();
    world.wire.clear();
    world.deliver(Datagram::new(stranger, world[server].address, bytes));
    world.wire.iter().filter(|datagram| datagram.to == stranger).cloned().collect()
}

/// Fault: key rotation during reissue (RFC 9000 10.3.2, 19.15).
#[test]
fn every_id_keeps_its_token_whenever_the_key_rotates_during_a_move() {
    for wait in (0..60).step_by(3) {
        let (mut world, raw, server) = World::with_raw_client(
            |config| (config.rotate_reset_key_every, config.audit_period) = [60, 25].map(Duration::from_millis).into(),
            |_| {},
        );
        // The peer retires the old IDs only now and then, so each outlives several rotations.
        let mut retired = 0;
        for partition in 0..3 {
            world.treat(2, Fate::Lose, |datagram| datagram.has(|it| matches!(it, Frame::NewConnectionId { .. })));
            let (&newest, &(id, _)) = world[raw].peer_ids.last_key_value().unwrap();
            world[raw].destination = id;
            let retirements: Vec<_> = (retired..newest).map(Frame::RetireConnectionId).collect();
            world[raw].send(&[&retirements[..], &[Frame::Ping]].concat());
            retired = newest;
            world.run_for(wait * MS);
            server.connection.move_to(partition).unwrap();
            world.run_for(500 * MS);
        }
        let (mut issued, mut repeats) = (HashMap::new(), 0);
        for frame in world.frames() {
            if let Frame::NewConnectionId { sequence, .. } = frame {
                repeats += usize::from(issued.contains_key(&sequence));
                assert_eq!(*issued.entry(sequence).or_insert(frame), frame);
            }
        }
        assert!(repeats > 0 && world[SERVER].count(Metric::ResetKeyRotations) > 20);
        assert_eq!((server.error(), world[SERVER].count(Metric::ResetsSent)), (None, 0));

        world.restart_server(|_| {});
        for (id, token) in world[raw].peer_ids.clone().into_values() {
            assert_eq!(ResetToken::tail_of(&answers_to(&mut world, SERVER, &id, 60)[0].bytes), token);
        }
    }
}

/// Fault: restart with and without the secret (RFC 9000 10.1, 10.3).
#[test]
fn a_server_restarted_with_its_secret_resets_within_a_round_trip() {
    let (mut world, client, _) = World::connected(|_| {});
    world.restart_server(|_| {});
    world.upload(&client, 100);
    world.expect(RTT, |_| client.error() == Some(ConnectionError::Reset));
}

/// Fault: restart with and without the secret (RFC 9000 10.1, 10.3).
#[test]
fn a_server_restarted_with_another_secret_leaves_its_client_to_time_out_on_time() {
    let (mut world, client, _) = World::connected(|_| {});
    world.restart_server(|setup| setup.keyring = Keyring::single([8; 32]));
    for _ in 0..30 {
        world.upload(&client, 100);
        world.run_for(SECOND - 1);
    }
    assert_eq!(client.error(), None);
    world.expect(2 * MS, |_| client.error() == Some(ConnectionError::TimedOut));
}

/// Fault: tokens from both sources (RFC 9000 10.3.1).
#[test]
fn the_tokens_of_the_handshake_and_of_later_ids_both_reset_and_silence_the_client() {
    for migrations in [0, 1] {
        let (mut world, client, _) = World::connected(|_| {});
        for _ in 0..migrations {
            world.turn(&client, |turn| turn.migrate(None));
            world.quieten();
        }
        world.restart_server(|_| {});
        world.upload(&client, 5000);
        world.expect(RTT, |_| client.error() == Some(ConnectionError::Reset));
        world.wire.clear();
        world.run_for(60 * SECOND);
        assert_eq!((world.sent_by(CLIENT).count(), world[CLIENT].count(Metric::Connections)), (0, 0));
    }
}

/// Fault: tokens from both sources (RFC 9000 10.3.1).
#[test]
fn a_server_recognises_its_clients_reset() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 1)]);
    let token = world[raw].reset_token(1);
    world[SERVER].steer_to = server.connection.partition().map(|owner| 1 - owner);
    send_reset(&mut world, raw, &[0x41; 20], token);
    assert_eq!(server.error(), Some(ConnectionError::Reset));
}

/// Whether a worker that is slowed so many times heeds a reset within `span`, if that comes just after a ClientHello.
fn heeds_reset_within(span: Micros, slowdown: u64, has_newcomer: bool) -> bool {
    let mut world = World::new();
    let server = world.add_server(|setup| setup.partitions = 1);
    world.add_client(|_| {});
    let (raw, app) = world.connect_raw(|_| {});
    world.issue_ids(raw, &[(1, 1)]);
    world.quieten();
    (world[server].costs, world[server].slowdown) = (moorline_sim::world::Costs::GATEWAY, slowdown);
    if has_newcomer {
        world.dial();
        world.expect(SECOND, |world| world[server].count(Metric::Connections) == 2);
    }
    let token = world[raw].reset_token(1);
    send_reset(&mut world, raw, &[0x41; 20], token);
    world.run_until(span, |_| app.error() == Some(ConnectionError::Reset))
}

#[test]
fn a_slowed_worker_heeds_a_reset_in_time_unless_a_handshakes_step_takes_longer() {
    assert!(heeds_reset_within(50 * MS, 100, true) && heeds_reset_within(50 * MS, 400, false));
}

/// A signature cannot be interrupted, and that step's 150 µs are 60 ms at a 400th of the speed.
#[test]
fn a_reset_waits_only_for_the_handshakes_step_that_is_under_way() {
    assert!(heeds_reset_within(50 * MS + 400 * 150, 400, true));
}

#[test]
fn a_reset_does_not_wait_for_the_long_read_after_its_owners_stall() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 1)]);
    // Worker 0 resumes first, and mails the reset before the owner begins to read.
    server.connection.move_to(1).unwrap();
    world.quieten();
    (world[SERVER].costs, world[SERVER].slowdown) = (Costs::GATEWAY, 100);
    (world[SERVER].paused, world[SERVER].steer_to) = (true, Some(0));
    let token = world[raw].reset_token(1);
    send_reset(&mut world, raw, &[0x41; 20], token);
    world[SERVER].steer_to = Some(1);
    (0..400).for_each(|_| send_reset(&mut world, raw, &[0x41; 20], ResetToken([0; 16])));
    world.run_for(100 * MS);
    world[SERVER].paused = false;
    world.expect(40 * MS, |_| server.error() == Some(ConnectionError::Reset));
}

fn send_reset(world: &mut World, raw: RawId, noise: &[u8], token: ResetToken) {
    world.deliver(Datagram::new(world[raw].address, world[raw].remote, [noise, &token.0].concat()));
}

/// Fault: token of a retired or unused ID (RFC 9000 10.3.1).
#[test]
fn tokens_that_are_retired_unused_or_one_bit_off_are_ignored() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 1), (2, 2), (3, 2)]);
    let [retired, in_use, unused] = [1, 2, 3].map(|sequence| world[raw].reset_token(sequence));
    let one_bit_off = (0..128).map(|bit| ResetToken((u128::from_le_bytes(in_use.0) ^ 1 << bit).to_le_bytes()));
    for token in one_bit_off.chain([retired, unused]) {
        send_reset(&mut world, raw, &[0x41; 20], token);
        let addressed = [&[0x41], &world[raw].destination[..], &[0; 9]].concat();
        send_reset(&mut world, raw, &addressed, token);
    }
    let stream = world.upload(&client, 100);
    world.expect(2 * RTT, |_| client.send_end(stream) == Some(Ok(())));

    send_reset(&mut world, raw, &[0x41; 20], in_use);
    assert_eq!(client.error(), Some(ConnectionError::Reset));
}

/// A restarted server, and an ID that its predecessor issued.
fn with_dead_id() -> (World, ConnectionId) {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    world.restart_server(|_| {});
    let id = world[raw].destination;
    (world, id)
}

/// Fault: reset loop (RFC 9000 10.3, 10.3.3).
#[test]
fn resets_between_two_endpoints_with_no_state_shrink_and_die_out() {
    let (mut world, id) = with_dead_id();
    let twin = world.add_server(|_| {});
    // At worst each reset's random bytes are again an ID that the other end would reset.
    world.set_link(move |datagram| {
        datagram.bytes[1..=id.len()].copy_from_slice(&id);
        Fate::Pass
    });
    world.wire.clear();
    world.deliver(Datagram::new(world[twin].address, world[SERVER].address, [&[0x40], &id[..], &[0; 1182]].concat()));
    world.run_for(10 * SECOND);
    let sizes: Vec<_> = world.wire.iter().map(|datagram| datagram.bytes.len()).collect();
    assert!(sizes[0] < 1200 && sizes.is_sorted_by(|one, next| one > next) && sizes.last() == Some(&21), "{sizes:?}");
}

/// Fault: packets too small to draw a reset (RFC 9000 10.3).
#[test]
fn a_bare_ping_is_large_enough_to_draw_a_reset_whatever_the_servers_id_length() {
    for id_len in 0..=20 {
        let (mut world, raw, client) = World::with_raw_server(|_| {}, |raw| raw.id_len = id_len);
        world[raw].deaf = true;
        world.turn(&client, |turn| turn.ping());
        let size = world.wire.last().unwrap().bytes.len();
        assert!(size >= world[raw].destination.len() + 22);
        let token = world[raw].reset_token(0);
        send_reset(&mut world, raw, &vec![0x41; size - 1 - 16], token);
        assert_eq!(client.error(), Some(ConnectionError::Reset));
    }
}

/// Fault: packets too small to draw a reset (RFC 9000 10.3).
#[test]
fn a_client_that_only_pings_is_reset_by_a_server_that_lost_its_state() {
    let (mut world, client, _) = World::connected(|_| {});
    world.restart_server(|_| {});
    world.wire.clear();
    world.turn(&client, |turn| turn.ping());
    world.expect(RTT, |_| client.error() == Some(ConnectionError::Reset));
    let [ping, reset] = &world.wire[..] else { panic!("{} datagrams", world.wire.len()) };
    assert!(!ping.has(is_data) && reset.bytes.len() < ping.bytes.len());
}

/// Fault: packets too small to draw a reset (RFC 9000 10.3).
#[test]
fn a_small_datagram_draws_a_reset_one_byte_shorter_or_none() {
    let (mut world, id) = with_dead_id();
    for size in 0..=43 {
        let answers = answers_to(&mut world, SERVER, &id, size);
        let shapes: Vec<_> = answers.iter().map(|reset| (reset.bytes.len(), reset.bytes[0] >> 6)).collect();
        assert_eq!(shapes, Vec::from_iter((size > 21).then(|| (size - 1, 0b01))));
    }
}

/// Bytes that parse as something else than a reset, in one of 16 shapes. Half are addressed to `known_id`.
fn misleading_noise(shape: usize, known_id: &[u8]) -> Vec<u8> {
    let id = [known_id, &[9; 17]][shape / 8];
    let long =
        |first: u8, version: u8, rest: &[u8]| [&[first, 0, 0, 0, version, id.len() as u8], id, &[0], rest].concat();
    let handshake = long(0xe0, 1, &[&[30][..], &[1; 30]].concat());
    match shape % 8 {
        0 => [&[0x40], id, &[1; 9]].concat(),
        1 => long(0xc0, 1, &[0, 20, 1, 1, 1, 1]),
        2 => long(0xf0, 1, b"a retry token"),
        3 => [&handshake[..], &handshake, &[0x40], id].concat(),
        4 => long(0xc0, 0, &[]),
        5 => long(0xc0, 9, &[0; 1200]),
        6 => [&[0], id, &[1; 60]].concat(),
        _ => vec![0x40; 5],
    }
}

/// Fault: reset that parses as something else (RFC 9000 10.3, 10.3.1).
#[test]
fn a_reset_is_recognised_whatever_its_random_bytes_look_like() {
    for (id_len, shape) in [0, 8].into_iter().flat_map(|id_len| (0..16).map(move |shape| (id_len, shape))) {
        let (mut world, raw, client) = World::with_raw_server(|_| {}, |raw| raw.id_len = id_len);
        let (noise, token) = (misleading_noise(shape, &world[raw].destination), world[raw].reset_token(0));
        send_reset(&mut world, raw, &noise, token);
        assert_eq!(client.error(), Some(ConnectionError::Reset), "shape {shape}");
    }
}

/// Fault: reset that parses as something else (RFC 9000 10.3, 10.3.1).
#[test]
fn a_server_too_recognises_a_reset_whatever_its_random_bytes_look_like() {
    let is_recognised = |&shape: &usize| {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        // A client's first ID has no token.
        world.issue_ids(raw, &[(1, 1)]);
        let (noise, token) = (misleading_noise(shape, &world[raw].destination), world[raw].reset_token(1));
        send_reset(&mut world, raw, &noise, token);
        world.run_for(MS);
        server.error() == Some(ConnectionError::Reset)
    };
    assert_eq!(Vec::from_iter((0..16).filter(|shape| !is_recognised(shape))), []);
}

/// Fault: one secret on two servers (RFC 9000 10.3.2, 21.11).
#[test]
fn a_sibling_with_the_same_secret_never_gives_a_live_token_away() {
    let unnumbered = |host: &str| Identity::Unnumbered(host.into());
    for (one, other) in [(Identity::Numbered(1), Identity::Numbered(2)), (unnumbered("a"), unnumbered("b"))] {
        let mut world = World::new();
        world.add_server(|setup| setup.identity = one);
        let sibling = world.add_server(|setup| setup.identity = other);
        let (raw, _) = world.connect_raw(|_| {});
        for (id, token) in world[raw].peer_ids.clone().into_values() {
            let answers = answers_to(&mut world, sibling, &id, 100);
            assert!(answers.iter().all(|answer| ResetToken::tail_of(&answer.bytes) != token));
        }
        assert_eq!(world[sibling].count(Metric::DatagramsReceived), 5);
    }
}

#[test]
fn the_token_of_an_id_counts_only_once_a_packet_has_been_sent_to_it() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    // The reset is read in the same batch that makes its ID current.
    let (new_id, token) = (world[raw].new_id(1, 1), world[raw].reset_token(1));
    world[raw].send(&[new_id]);
    let reset = Datagram::new(world[raw].address, world[CLIENT].address, [&[0x40; 30][..], &token.0].concat());
    world[raw].outbox.push(reset.clone());
    world.quieten();
    assert_eq!(client.error(), None);
    world.deliver(reset);
    assert_eq!(client.error(), Some(ConnectionError::Reset));
}

/// Its probes then begin with a Handshake packet, however long it goes on.
#[test]
fn a_client_whose_server_restarted_before_confirming_is_reset() {
    let mut world = World::pair(|_| {});
    world.lose(|datagram| datagram.has(|frame| frame == Frame::HandshakeDone));
    let client = world.dial();
    world.expect(2 * RTT, |_| client.log().established);
    world.restart_server(|_| {});
    world.expect(SECOND, |_| client.error() == Some(ConnectionError::Reset));
}

#[test]
fn an_address_draws_a_thousand_resets_at_once_and_a_thousand_a_second_and_others_are_still_answered() {
    let (mut world, client, _) = World::connected(|_| {});
    world.lose(|_| true);
    world.turn(&client, |turn| turn.ping());
    let old = world.wire.last().unwrap().clone();
    world[CLIENT].paused = true;
    world.restart_server(|_| {});
    let resets_for = |world: &mut World, from, copies: usize| {
        world.wire.clear();
        (0..copies).for_each(|_| world.deliver(Datagram { from, ..old.clone() }));
        world.wire.iter().filter(|datagram| datagram.to == from).count()
    };
    assert_eq!(resets_for(&mut world, old.from, 1500), 1000);
    assert_eq!(world[SERVER].count(Metric::ResetsLimited), 500);
    assert_eq!(resets_for(&mut world, std::net::SocketAddr::new(old.from.ip(), 1), 10), 10);
    world.run_for(SECOND / 4);
    assert_eq!(resets_for(&mut world, old.from, 1500), 250);
    world.run_for(5 * SECOND);
    assert_eq!(resets_for(&mut world, old.from, 1500), 1000);
}

#[test]
fn the_token_of_an_id_that_answered_a_probe_counts_while_its_retirement_waits_for_the_window() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0)]);
    world[CLIENT].sees_local_address = true;
    let (home, other) = (world[CLIENT].address, world.new_address());
    world[CLIENT].other_address = Some(other);
    world.turn(&client, move |turn| turn.migrate(Some(home.ip())));
    world.quieten();
    world[raw].acks = false;
    let stream = world.open(&client);
    world.fill_window(&client, stream);
    let challenge = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::PathChallenge(1)]));
    world.deliver(Datagram { to: other, ..challenge });
    assert!(world.wire.last().unwrap().is_for(&world[raw].id(2)));
    let bytes = [&[0x40; 30][..], &world[raw].reset_token(2).0].concat();
    world.deliver(Datagram::new(world[raw].address, other, bytes));
    assert_eq!(client.error(), Some(ConnectionError::Reset));
}
