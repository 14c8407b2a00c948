//! Paths that let only some small packets through.

use crate::harness::*;
use std::time::Duration;

/// The client gives up at 64 retirements that have had no acknowledgement.
#[test]
fn new_ids_acknowledge_the_last_retirements_although_a_lost_packet_did_so_already() {
    for period in [500 * MS, 1200 * MS] {
        let (mut world, client, server) = World::connected(|_| {});
        let (gateway, is_new_id) =
            (world[SERVER].address, |frame: Frame<'_>| matches!(frame, Frame::NewConnectionId { .. }));
        world.lose(move |datagram| datagram.from == gateway && !datagram.has(is_new_id));
        for round in 0..20 {
            world.run_for(period);
            assert_eq!(client.error(), None);
            server.connection.move_to(round % 2).unwrap();
        }
        world.heal();
        world.expect_working(&client, &server);
    }
}

#[test]
fn a_path_that_carries_only_small_packets_is_given_up_long_before_an_idle_timeout_of_a_day() {
    let (mut world, client, _) = World::connected(|config| config.transport.idle_timeout = Duration::from_secs(86_400));
    world.recording = false;
    world.lose(|datagram| datagram.bytes.len() > 600);
    world.upload(&client, 800);
    world.expect(600 * SECOND, |_| client.failure() == Some(Code::NO_VIABLE_PATH));
}

/// The client's probes are full of its upload, so the server has only the client's ACKs to acknowledge.
#[test]
fn a_path_that_carries_only_acks_is_given_up_long_before_an_idle_timeout_of_a_day() {
    let (mut world, client, _) = World::connected(|config| {
        config.transport.idle_timeout = Duration::from_secs(86_400);
        config.transport.keep_alive = Some(Duration::from_secs(1));
    });
    let gateway = world[SERVER].address;
    world.lose(move |datagram| datagram.from != gateway && datagram.has(|frame| frame.is_ack_eliciting()));
    world.upload(&client, 20_000);
    world.expect(900 * SECOND, |_| client.failure() == Some(Code::NO_VIABLE_PATH));
}

#[test]
fn an_outage_that_the_idle_timeout_allows_is_not_taken_for_a_narrow_path() {
    let (mut world, client, server) =
        World::connected(|config| config.transport.idle_timeout = Duration::from_secs(86_400));
    world.recording = false;
    world.lose(|_| true);
    let stream = world.upload(&client, 20_000);
    world.run_for(900 * SECOND);
    world.heal();
    world.expect_whole(30 * SECOND, &server, stream, 20_000);
}

/// Nothing so small is ever evicted, so there is nothing to check.
#[test]
fn a_worker_sleeps_while_a_dead_phones_few_bytes_are_all_that_passes_a_tiny_budget() {
    let (mut world, _, server) = World::connected(|config| config.memory_budget = 1000);
    world.lose(|_| true);
    world.upload(&server, 900);
    world.run_for(5 * SECOND);
    let before = world[SERVER].rounds;
    world.run_for(10 * SECOND);
    let rounds = world[SERVER].rounds - before;
    assert!(server.error().is_none() && rounds < 200, "{rounds} rounds");
}

/// The client's padded responses never arrive, and it acknowledges every challenge.
#[test]
fn a_new_address_whose_path_carries_only_small_packets_is_given_up_long_before_an_idle_timeout_of_a_day() {
    let (mut world, _, server) = World::connected(|config| config.transport.idle_timeout = Duration::from_secs(86_400));
    world.recording = false;
    world.lose(|datagram| datagram.bytes.len() > 600);
    world.rebind_client();
    world.expect(600 * SECOND, |_| server.failure() == Some(Code::NO_VIABLE_PATH));
}

/// The packet with HANDSHAKE_DONE also holds tickets and IDs, and no stream is stuck.
#[test]
fn a_path_that_narrows_just_before_the_handshake_is_confirmed_ends_or_confirms_it() {
    let mut world = World::pair(|_| {});
    let client = world.dial();
    world.expect(SECOND, |_| client.log().established);
    let gateway = world[SERVER].address;
    world.lose(move |datagram| datagram.from == gateway && datagram.bytes.len() > 200);
    let is_settled = world.run_until(300 * SECOND, |_| client.log().confirmed || client.error().is_some());
    assert!(is_settled, "it hangs");
}

/// The server has nothing else to send, and new IDs share every packet with the frame.
#[test]
fn a_limit_that_new_ids_keep_off_a_narrow_path_ends_the_connection() {
    for is_credit in [false, true] {
        let (mut world, client, server) = World::connected(|config| match is_credit {
            true => config.transport.connection_window = 1000,
            false => config.transport.unidirectional_streams = 1,
        });
        let is_limit = |frame: Frame<'_>| matches!(frame, Frame::MaxData(_) | Frame::MaxStreams { .. });
        let gateway = world[SERVER].address;
        world.lose(move |it| it.from == gateway && (it.bytes.len() > 100 || it.has(is_limit)));
        server.connection.move_to(0).unwrap();
        server.connection.move_to(1).unwrap();
        world.upload(&client, 1000);
        world.run_for(SECOND);
        world.lose(move |it| it.from == gateway && it.bytes.len() > 100);
        world.run_for(100 * SECOND);
        assert_eq!(server.failure(), Some(Code::NO_VIABLE_PATH));
    }
}

#[test]
fn an_outage_just_before_the_handshake_is_confirmed_is_not_taken_for_a_narrow_path() {
    let mut world = World::pair(|config| config.transport.idle_timeout = Duration::from_secs(120));
    let client = world.dial();
    world.expect(SECOND, |_| client.log().established);
    let gateway = world[SERVER].address;
    world.lose(move |datagram| datagram.from == gateway);
    world.run_for(100 * SECOND);
    world.heal();
    world.run_for(300 * SECOND);
    assert_eq!(client.error(), None);
    assert!(client.log().confirmed);
}

#[test]
fn a_worker_sleeps_while_a_dead_phones_bytes_are_more_than_its_share_of_the_budget() {
    let (mut world, _, server) = World::connected(|config| config.memory_budget = 32_000);
    world.lose(|_| true);
    world.upload(&server, 26_000);
    world.run_for(5 * SECOND);
    let before = world[SERVER].rounds;
    world.run_for(10 * SECOND);
    let rounds = world[SERVER].rounds - before;
    assert!(server.error().is_none() && world[SERVER].count(Metric::HeldBytes) > 16 << 10);
    assert!(rounds < 200, "it polls: {rounds} rounds");
}

/// Whether a client is told within 200 s that its way up has narrowed. It may give its request up after every 10 s.
fn is_told_of_narrow_way_up(retries: bool) -> bool {
    let (mut world, client, _) = World::connected(|config| config.transport.idle_timeout = Duration::from_secs(15));
    world.recording = false;
    let phone = world[CLIENT].address;
    world.lose(move |datagram| datagram.from == phone && datagram.bytes.len() > 200);
    let mut stream = world.upload(&client, 600);
    for _ in 0..20 {
        if world.run_until(10 * SECOND, |_| client.error().is_some()) {
            assert_eq!(client.failure(), Some(Code::NO_VIABLE_PATH));
            return true;
        }
        if retries {
            client.connection.reset(stream, 0).unwrap();
            stream = world.upload(&client, 600);
        }
    }
    false
}

#[test]
fn a_client_that_resets_and_retries_its_requests_is_told_of_a_narrow_path() {
    assert!(is_told_of_narrow_way_up(false));
    assert!(is_told_of_narrow_way_up(true), "the retries hid the narrow path");
}

#[test]
fn a_client_that_gives_up_every_lost_request_is_not_told_so_while_others_as_large_arrive() {
    let (mut world, client, _) = World::connected(|config| config.transport.idle_timeout = Duration::from_secs(15));
    let phone = world[CLIENT].address;
    for _ in 0..40 {
        world.lose(move |datagram| datagram.from == phone && datagram.bytes.len() > 200);
        let stream = world.upload(&client, 600);
        world.run_for(5 * SECOND);
        world.turn(&client, move |turn| turn.reset(stream, 0));
        world.heal();
        world.upload(&client, 600);
        world.quieten();
    }
    assert_eq!(client.error(), None);
}

/// The stops go ahead of the repair, so the bytes that were lost first are never sent again.
#[test]
fn a_narrow_path_is_given_up_although_stops_fill_every_packet_ahead_of_the_lost_bytes() {
    let (mut world, raw, client) = World::with_raw_server(
        |config| config.transport.idle_timeout = Duration::from_secs(15),
        |setup| setup.parameters.initial_max_streams_bidi = 2000,
    );
    let streams = [(); 2000].map(|()| world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap());
    world.recording = false;
    world.lose(|datagram| datagram.bytes.len() > 200);
    world.upload(&client, 800);
    world.run_for(4 * RTT);
    world.turn(&client, move |turn| streams.into_iter().for_each(|stream| turn.stop(stream, 1 << 40)));
    for _ in 0..33 * SECOND / RTT {
        world[raw].send(&[Frame::Ping]);
        world[raw].acknowledge(Level::OneRtt);
        world.run_for(RTT);
    }
    assert_eq!(client.failure(), Some(Code::NO_VIABLE_PATH));
}
