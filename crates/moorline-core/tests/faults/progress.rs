//! Once a path works again, what is owed moves within 2 s and three round trips.

use crate::harness::*;

const BOUND: Micros = 2 * SECOND + 3 * RTT;

/// A 4 KB chain and a post-quantum ServerHello, which takes two datagrams.
fn dial_with_long_flights() -> (World, App) {
    let mut world = World::new();
    world.credentials = Credentials::new(130);
    let mut world = world.with_pair(|_| {});
    let tls = world.credentials.client().post_quantum(true).build().unwrap();
    let client = world.dial_with(CLIENT, world[SERVER].address, tls);
    (world, client)
}

fn holds_server_hello(datagram: &Datagram) -> bool {
    datagram.packets.iter().any(|packet| packet.level == Level::Initial && packet.frames().any(is_crypto))
}

/// Loses the datagrams that match, if their bit of `pattern` is set.
fn lose_by_pattern(world: &mut World, mut pattern: u32, matches: impl Fn(&Datagram) -> bool + 'static) {
    world.set_link(move |datagram| {
        let is_lost = matches(datagram) && pattern & 1 == 1;
        pattern >>= u32::from(matches(datagram));
        if is_lost { Fate::Lose } else { Fate::Pass }
    });
}

#[test]
fn a_server_hello_is_repeated_though_unreadable_handshake_packets_fill_the_window() {
    for pattern in 0..32 {
        let (mut world, client) = dial_with_long_flights();
        let server = world[SERVER].address;
        lose_by_pattern(&mut world, pattern, move |datagram| datagram.from == server && holds_server_hello(datagram));
        assert!(world.run_until(9 * SECOND, |_| client.log().confirmed), "{pattern:b}");
    }
}

#[test]
fn one_late_ack_does_not_put_a_backed_off_clients_next_probe_past_its_deadline() {
    let (mut world, client) = dial_with_long_flights();
    let (server, start, mut sent) = (world[SERVER].address, world.now, [0; 2]);
    // The ACK of half the ClientHello gives a short round trip. That of the rest is held up, and all else is lost.
    world.set_link(move |datagram| {
        let is_servers = datagram.from == server;
        sent[usize::from(is_servers)] += 1;
        match (is_servers, sent[usize::from(is_servers)]) {
            _ if datagram.sent - start > 2400 * MS => Fate::Pass,
            (_, 1) => Fate::Pass,
            (false, 2) => Fate::Delay(5 * MS),
            (true, 2) => Fate::Delay(2200 * MS),
            _ => Fate::Lose,
        }
    });
    world.expect(9 * SECOND, |_| client.log().confirmed);
}

#[test]
fn any_losses_among_the_first_datagrams_end_in_a_connection() {
    // Six losses in a row can be all that a client tries before its deadline.
    for pattern in (0..1u32 << 16).filter(|pattern| pattern.count_ones() <= 5).step_by(7) {
        let (mut world, client) = dial_with_long_flights();
        lose_by_pattern(&mut world, pattern, |_| true);
        assert!(world.run_until(10 * SECOND, |_| client.log().confirmed), "{pattern:b}");
    }
}

/// The receiver stands still. Its socket keeps the first `kept` datagrams, and drops the rest.
fn pause(world: &mut World, host: HostId, span: Micros, kept: usize, begin: impl FnOnce(&mut World)) {
    let (address, mut queued) = (world[host].address, 0);
    world[host].paused = true;
    world.set_link(move |datagram| {
        queued += usize::from(datagram.to == address);
        if datagram.to == address && queued > kept { Fate::Lose } else { Fate::Pass }
    });
    begin(world);
    world.run_for(span);
    world.heal();
    world[host].paused = false;
}

#[test]
fn streams_move_soon_after_a_pause_in_which_the_peers_socket_overflowed() {
    for (span, kept) in [3, 8, 15].into_iter().flat_map(|seconds| [1, 2, 5].map(|kept| (seconds * SECOND, kept))) {
        for (paused, len) in [(SERVER, 6_000), (SERVER, 100_000), (CLIENT, 100_000)] {
            let (mut world, client, server) = World::connected(|_| {});
            let (writer, reader) = if paused == SERVER { (client, server) } else { (server, client) };
            let stream = world.open(&writer);
            pause(&mut world, paused, span, kept, |world| world.write(&writer, stream, pattern(len), true));
            world.run_for(RTT / 2);
            let before = reader.read_len(stream);
            world.expect(BOUND - RTT / 2, |_| reader.read_len(stream) > before);
            world.expect_whole(SECOND, &reader, stream, len);
            world.run_for(RTT / 2);
            assert!(world.stats(&writer).rtt.as_micros() < 3 * RTT as u128, "the pause is no round trip");
        }
    }
}

#[test]
fn data_that_is_owed_is_probed_for_without_keep_alives() {
    for outage in (1..25).map(|seconds| seconds * SECOND) {
        let (mut world, client, server) = World::connected(|config| config.transport.keep_alive = None);
        world.lose(|_| true);
        let stream = world.upload(&server, 100);
        world.run_for(outage);
        world.heal();
        world.expect_whole(BOUND, &client, stream, 100);
    }
}

#[test]
fn a_finished_that_an_outage_took_is_probed_for_as_often_as_data() {
    for outage in (1..8).map(|seconds| seconds * SECOND) {
        let mut world = World::pair(|_| {});
        let client = world.dial();
        world.run_for(RTT * 3 / 4);
        world.lose(|_| true);
        world.expect(RTT, |_| client.log().established);
        let stream = world.upload(&client, 30_000);
        world.run_for(outage);
        world.heal();
        world.expect(BOUND, |world| world[SERVER].accepted().first().is_some_and(|it| it.read_len(stream) > 0));
    }
}

#[test]
fn a_round_trip_that_grows_to_seconds_is_measured_and_costs_few_copies() {
    let (mut world, client, server) = World::connected(|_| {});
    world.one_way = 2 * SECOND;
    let stream = world.upload(&server, 500_000);
    world.expect_whole(120 * SECOND, &client, stream, 500_000);
    assert!((3500..4500).contains(&world.stats(&server).rtt.as_millis()));
    let sent = world.bytes_sent_to(world[CLIENT].address);
    assert!(sent < 600_000, "{sent}");
}

#[test]
fn one_late_acknowledgement_does_not_put_off_the_repair_of_a_later_loss() {
    let (mut world, client, server) = World::connected(|config| config.transport.keep_alive = None);
    pause(&mut world, CLIENT, 20 * SECOND, 1, |world| world.turn(&server, |turn| turn.ping()));
    world.run_for(RTT);
    world.lose(|_| true);
    let stream = world.upload(&server, 5_000);
    world.run_for(100 * MS);
    world.heal();
    world.expect_whole(BOUND, &client, stream, 5_000);
}

/// Other stacks take the time since their largest acknowledged packet left for the round trip.
#[test]
fn after_our_pause_the_first_ack_covers_a_fresh_packet_or_waits_as_long_again() {
    for answers in [true, false] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        let due = world.now + 100 * MS;
        world.turn(&server, move |turn| turn.set_timer(Some(due)));
        world[raw].acks = answers;
        let stale = *world[raw].next_number();
        pause(&mut world, SERVER, 8 * SECOND, 2, |world| (0..5).for_each(|_| world[raw].send(&[Frame::Ping])));
        world[raw].received.clear();
        let limit = if answers { 2 * RTT } else { 8 * SECOND + RTT };
        world.expect(limit, |world| world[raw].has_received(|frame| matches!(frame, Frame::Ack(_))));
        let largest =
            world[raw].frames().find_map(|it| if let Frame::Ack(ack) = it { Some(ack.largest) } else { None });
        assert_eq!(largest, Some(stale + if answers { 5 } else { 1 }));
    }
}

#[test]
fn acks_that_wait_for_a_busy_worker_are_not_taken_for_the_paths_delay() {
    let (mut world, _, server) = World::connected(|_| {});
    let (stream, threads) = (world.open(&server), world.threads().clone());
    for _ in 0..20 {
        world.write(&server, stream, pattern(100), false);
        let threads = threads.clone();
        server.connection.run(move |_| threads.spend(200_000_000)).unwrap();
        world.run_for(300 * MS);
    }
    let rtt = world.stats(&server).rtt.as_micros() as Micros;
    assert!(rtt < 2 * RTT, "{rtt} µs");
}

/// Each window of credit takes a round trip, which under overload can be most of a second.
#[test]
fn lower_priorities_get_their_eighth_of_a_small_connection_window() {
    let (mut world, client, server) = World::connected(|config| config.transport.connection_window = 4096);
    let [urgent, lower @ ..] = [(); 4].map(|()| world.open(&client));
    world.turn(&client, move |turn| turn.set_priority(urgent, 1));
    [urgent].into_iter().chain(lower).for_each(|stream| world.write(&client, stream, pattern(1 << 20), false));
    world.expect(5 * SECOND, |_| lower.iter().all(|&stream| server.read_len(stream) > 0));
    let passed = server.read_len(urgent);
    assert!(passed <= 5 * 4096, "a lower stream waited for {passed} bytes");
    world.expect(30 * SECOND, |_| server.read_len(urgent) > 400_000);
    let others: usize = lower.iter().map(|&stream| server.read_len(stream)).sum();
    assert!((40_000..200_000).contains(&others), "{others}");
}

#[test]
fn a_message_moves_beside_downloads_of_two_priorities_in_a_small_connection_window() {
    for window in (3000..=9000).step_by(500) {
        let (mut world, client, server) = World::connected(|config| config.transport.connection_window = window);
        let [urgent, download, messages] = [(); 3].map(|()| world.open(&server));
        world.turn(&server, move |turn| turn.set_priority(urgent, 1));
        [urgent, download].into_iter().for_each(|stream| world.write(&server, stream, pattern(4 << 20), false));
        for sent in 1..=20 {
            world.run_for(3 * RTT + sent as Micros * MS);
            world.write(&server, messages, pattern(700), false);
            assert!(world.run_until(20 * RTT, |_| client.read_len(messages) == sent * 700), "{window}: {sent}");
        }
    }
}
