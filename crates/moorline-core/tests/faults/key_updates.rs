//! Key updates, and the dropping of the handshake's keys.

use crate::harness::*;

fn generation(world: &mut World, app: &App) -> u64 {
    world.stats(app).key_updates
}

fn undecryptable(world: &World) -> u64 {
    world[SERVER].count(Metric::DroppedUndecryptable) + world[CLIENT].count(Metric::DroppedUndecryptable)
}

/// The raw peer has a packet of this phase acknowledged, and starts the next with no pause.
fn update_raw_keys(world: &mut World, raw: RawId) {
    let (now, number) = (world.now, *world[raw].next_number());
    let keys = world[raw].keys.as_mut().unwrap();
    keys.on_acked(number, now, 0);
    keys.request_update();
    assert_eq!(keys.maintain(now, true, u64::MAX), Ok(true));
}

fn message(world: &mut World, raw: RawId, index: u64) -> Datagram {
    let frame = Frame::Stream { stream: client_stream(index), offset: 0, data: &pattern(10), fin: true };
    world[raw].seal(Level::OneRtt, &RawPeer::encode(&[frame]))
}

/// Fault: both ends update at once (RFC 9001 6.2, 6.5).
#[test]
fn both_ends_may_update_at_once_while_packets_are_reordered() {
    let (mut world, client, server) = World::connected(|_| {});
    world.treat_at_random(0.3, Fate::Delay(15 * MS));
    let stream = world.open(&client);
    let data = pattern(600);
    for (step, &byte) in data.iter().enumerate() {
        world.write(&client, stream, vec![byte], step == 599);
        if step % 200 == 10 {
            world.turn(&server, |turn| turn.update_keys());
        }
        if step % 200 >= 10 {
            world.turn(&client, |turn| turn.update_keys());
        }
        world.run_for(4 * MS);
    }
    world.expect_whole(SECOND, &server, stream, 600);
    world.run_for(SECOND);
    let agreed = generation(&mut world, &client);
    assert!(agreed >= 4, "{agreed}");
    assert_eq!((generation(&mut world, &server), undecryptable(&world)), (agreed, 0));
}

/// Fault: first packet of the next generation (RFC 9001 6.3, 6.5).
#[test]
fn the_first_packet_of_each_generation_decrypts_while_older_keys_are_held() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    for index in 0..3 {
        update_raw_keys(&mut world, raw);
        let first = message(&mut world, raw, index);
        let mut flipped = first.clone();
        flipped.bytes[0] ^= 0x04;
        let mut corrupted = first.clone();
        *corrupted.bytes.last_mut().unwrap() ^= 1;
        world.deliver(flipped);
        world.deliver(corrupted);
        assert_eq!(generation(&mut world, &server), index);

        world.deliver(first);
        world.expect_whole(0, &server, client_stream(index), 10);
        assert_eq!(generation(&mut world, &server), index + 1);
        world.turn(&server, |turn| turn.ping());
        world.run_for(RTT / 2);
    }
}

/// Fault: update asked for too early (RFC 9001 6.1).
#[test]
fn an_update_waits_for_confirmation() {
    for asks_with_keys in [true, false] {
        let mut world = World::pair(|_| {});
        world.lose(|datagram| datagram.has(|frame| frame == Frame::HandshakeDone));
        let client = world.dial();
        world.expect(RTT, |_| client.log().established == asks_with_keys);
        world.turn(&client, |turn| turn.update_keys());
        world.run_for(SECOND);
        assert_eq!((generation(&mut world, &client), client.log().confirmed), (0, false));

        world.heal();
        world.expect(3 * SECOND, |_| client.log().confirmed);
        world.run_for(SECOND);
        assert_eq!(generation(&mut world, &client), 1, "asked with keys: {asks_with_keys}");
    }
}

/// Fault: update asked for too early (RFC 9001 6.1).
#[test]
fn an_update_waits_for_an_acknowledgement_in_its_phase_and_skips_no_generation() {
    let (mut world, raw, server) = World::with_raw_client(|it| it.transport.update_keys_every_packets = 20, |_| {});
    world[raw].acks = false;
    for _ in 0..40 {
        world.turn(&server, |turn| turn.update_keys());
        world.run_for(RTT);
    }
    assert_eq!(generation(&mut world, &server), 1);

    // By now the next update is due both on request and by count.
    world[raw].acks = true;
    world[raw].acknowledge(Level::OneRtt);
    world.run_for(3 * SECOND);
    world.turn(&server, |turn| turn.ping());
    world.run_for(3 * SECOND);
    assert_eq!((generation(&mut world, &server), world[raw].keys.as_ref().unwrap().generation()), (2, 2));
}

/// Fault: usage limits (RFC 9001 6.6).
#[test]
fn keys_change_before_their_limit_at_the_sender_and_at_an_end_that_only_acknowledges() {
    for limits_sender in [true, false] {
        let (mut world, client, server) = World::connected(|_| {});
        world.recording = false;
        let limited = if limits_sender { &client } else { &server };
        world.turn(limited, |turn| turn.lower_key_limits(1000, u64::MAX));
        let stream = world.open(&client);
        let (data, mut len) = (pattern(1_000_000), 0);
        while len < 100_000 || world.stats(limited).packets_sent <= 5000 {
            world.write(&client, stream, vec![data[len]], false);
            world.run_for(MS / 4);
            len += 1;
        }
        world.write(&client, stream, vec![], true);
        world.expect_whole(SECOND, &server, stream, len);
        let stats = world.stats(limited);
        assert!(stats.packets_sent < 1000 * (stats.key_updates + 1), "{stats:?}");
    }
}

/// Fault: usage limits (RFC 9001 6.6).
#[test]
fn keys_that_cannot_change_end_the_connection_before_their_limit() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    world.turn(&server, |turn| {
        turn.lower_key_limits(1000, u64::MAX);
        turn.update_keys();
    });
    world[raw].received.clear();
    for _ in 0..3000 {
        world[raw].send(&[Frame::Ping]);
        world.run_for(MS);
    }
    assert_eq!([server.failure(), world[raw].close_code()], [Some(Code::AEAD_LIMIT_REACHED); 2]);
    assert!((900..=1000).contains(&world[raw].received.iter().flat_map(|it| &it.packets).count()));
}

/// Fault: usage limits (RFC 9001 6.6).
#[test]
fn too_many_forgeries_end_the_connection() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.turn(&server, |turn| turn.lower_key_limits(u64::MAX, 10));
    for forgeries in 0..11 {
        assert_eq!(server.error(), None);
        // They are counted across keys.
        if forgeries == 5 {
            world.turn(&server, |turn| turn.update_keys());
            world.quieten();
        }
        let mut forged = message(&mut world, raw, 0);
        *forged.bytes.last_mut().unwrap() ^= 1;
        world.deliver(forged);
    }
    world.run_for(RTT);
    assert_eq!([server.failure(), world[raw].close_code()], [Some(Code::AEAD_LIMIT_REACHED); 2]);
}

/// Fault: old keys on a newer packet (RFC 9001 6.4).
#[test]
fn a_newer_packet_under_older_keys_is_never_applied() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    *world[raw].next_number() = 100;
    let newer = message(&mut world, raw, 1);
    update_raw_keys(&mut world, raw);
    *world[raw].next_number() = 90;
    let older = message(&mut world, raw, 0);
    world.deliver(older);
    world.deliver(newer);
    assert_eq!(server.log().opened, [client_stream(0)]);
    assert!(server.failure() == Some(Code::KEY_UPDATE_ERROR) || undecryptable(&world) == 1);
}

/// Fault: handshake keys dropped too soon (RFC 9001 4.9.2, 5.7, RFC 9000 13.3).
#[test]
fn a_server_waits_for_finished_and_repeats_handshake_done() {
    let mut world = World::pair(|_| {});
    let server = world[SERVER].address;
    world.lose(move |datagram| datagram.to == server && datagram.has_level(Level::Handshake));
    let client = world.dial();
    world.expect(RTT, |_| client.log().established);
    let stream = world.upload(&client, 100);
    world.run_for(500 * MS);
    assert!(world.wire.iter().any(|datagram| datagram.has(is_data) && datagram.packets.len() == 1));
    assert!(world[SERVER].accepted().is_empty());

    world.treat(3, Fate::Lose, |datagram| datagram.has(|frame| frame == Frame::HandshakeDone));
    world.expect(2 * SECOND, |world| world[SERVER].accepted().len() == 1);
    world.expect_whole(0, &world[SERVER].accepted()[0], stream, 100);
    world.expect(5 * SECOND, |_| client.log().confirmed);
    world.quieten();
    world.wire.clear();
    world.run_for(5 * SECOND);
    assert!(!world.frames().any(|frame| frame == Frame::HandshakeDone));
}

/// Fault: discarded space in a coalesced datagram (RFC 9001 4.9.1, RFC 9002 6.4).
#[test]
fn a_discarded_initial_space_leaves_flight_and_is_never_heard_again() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_server(|_| {});
    // The client's Initial is never acknowledged, and its Finished is lost.
    world.lose(|datagram| datagram.has(|frame| matches!(frame, Frame::Ack(_))) || datagram.has_level(Level::OneRtt));
    let client = world.dial_with(CLIENT, world[raw].address, world.client_tls());
    world.expect(RTT, |_| client.log().established);
    let flight = world.sent_by(CLIENT).last().unwrap().clone();
    assert!(flight.has_level(Level::Initial) && flight.has_level(Level::Handshake));
    assert_eq!(world.stats(&client).bytes_in_flight as usize, flight.bytes.len() - flight.packets[0].size);

    world.wire.clear();
    world.lose(|_| true);
    world.expect(2 * SECOND, |world| !world.wire.is_empty());
    assert!(world.wire[0].has(is_crypto) && !world.wire.iter().any(|datagram| datagram.has_level(Level::Initial)));

    let close = RawPeer::encode(&[Frame::TransportClose { code: 1, frame_type: 0, reason: &[] }]);
    let late = world[raw].seal(Level::Initial, &close);
    world.deliver(late);
    world.heal();
    world.expect(5 * SECOND, |_| client.log().confirmed);
}
