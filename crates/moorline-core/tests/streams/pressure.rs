//! Who counts as having stopped while memory is short, and what is never discarded for it.

use crate::harness::*;
use moorline_core::SendError;
use moorline_sim::world::Bottleneck;

#[test]
fn a_peer_that_reads_nothing_is_reset_although_it_keeps_sending() {
    let no_credit = |setup: &mut RawSetup| setup.parameters.initial_max_data = 0;
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, no_credit);
    let stream = world.open(&server);
    world.turn(&server, move |turn| turn.post(stream, &pattern(180_000))).unwrap();
    for offset in (0..20_000).step_by(1000) {
        world[raw].send(&[Frame::Stream { stream: client_stream(0), offset, data: &[0; 1000], fin: false }]);
        world.run_for(100 * MS);
    }
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
}

#[test]
fn a_reader_whose_credit_lay_through_our_pause_is_not_reset() {
    let window = |setup: &mut RawSetup| setup.parameters.initial_max_stream_data_uni = 4000;
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, window);
    let stream = world.open(&server);
    world.turn(&server, move |turn| turn.post(stream, &pattern(180_000))).unwrap();
    for beat in 2..40 {
        world.run_for(100 * MS);
        world[SERVER].paused = (5..25).contains(&beat);
        if beat <= 5 || beat >= 25 {
            world[raw].send(&[Frame::MaxStreamData { stream, limit: 2000 * beat + 2000 }]);
        }
    }
    assert_eq!(server.send_end(stream), None);
}

#[test]
fn a_connection_that_holds_little_for_a_moment_does_not_pay_for_what_cannot_be_evicted() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 1 << 20);
    let _charge = world.turn(&server, |turn| turn.charge(2 << 20));
    let stream = world.open(&server);
    world.turn(&server, move |turn| turn.post(stream, &pattern(60_000)).and_then(|()| turn.finish(stream))).unwrap();
    world.expect_whole(SECOND, &client, stream, 60_000);
}

/// Sends `count` streams of 30,000 bytes to an application that reads nothing, on a budget of 200,000.
fn upload_unread(count: usize, fin: bool) -> (World, App, App, Vec<StreamId>) {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
    server.log().paused = true;
    let upload = |_| {
        let stream = world.open(&client);
        world.write(&client, stream, pattern(30_000), fin);
        world.run_for(5 * RTT);
        stream
    };
    let streams = (0..count).map(upload).collect();
    (world, client, server, streams)
}

#[test]
fn without_a_receive_limit_unread_streams_are_kept_up_to_the_whole_budget_and_no_further() {
    for fin in [false, true] {
        let (mut world, client, server, streams) = upload_unread(6, fin);
        world.run_for(20 * SECOND);
        streams.iter().for_each(|&stream| world.resume(&server, stream));
        world.expect(5 * SECOND, |_| streams.iter().all(|&stream| server.read_len(stream) == 30_000));
        assert_eq!((client.error(), world[SERVER].count(Metric::StreamOverflows)), (None, 0));

        let (world, client, ..) = upload_unread(7, fin);
        assert!(world[SERVER].count(Metric::HeldBytes) <= 200_000);
        assert_eq!(client.peer_failure(), Some(Code::INTERNAL_ERROR));
    }
}

#[test]
fn a_receive_limit_within_the_budget_makes_senders_wait_and_stops_their_siblings_too() {
    let (mut world, client, server) =
        World::connected(|config| (config.memory_budget, config.transport.receive_limit) = (200_000, Some(160_000)));
    server.log().paused = true;
    let upload = |len| {
        world.run_for(5 * RTT);
        (world.upload(&client, len), len)
    };
    let streams = [30_000, 30_000, 30_000, 30_000, 30_000, 30_000, 30_000].map(upload);
    let sibling = world.upload(&client, 10);
    world.run_for(20 * SECOND);
    assert_eq!((server.error(), client.send_end(sibling)), (None, None));

    streams.iter().for_each(|&(stream, _)| world.resume(&server, stream));
    world.resume(&server, sibling);
    streams.iter().for_each(|&(stream, len)| world.expect_whole(SECOND, &server, stream, len));
    world.expect_whole(SECOND, &server, sibling, 10);
}

#[test]
fn unread_bytes_that_must_go_end_their_connection_and_are_offered_once_more() {
    let (mut world, client, server, streams) = upload_unread(4, false);
    let _charge = world.turn(&server, |turn| turn.charge(140_000));
    // Nothing offers the bytes again before the end.
    server.log().paused = false;
    world.turn(&client, |turn| turn.ping());
    world.expect(SECOND, |_| client.error().is_some());
    assert_eq!(client.peer_failure(), Some(Code::INTERNAL_ERROR));
    assert!(streams.iter().all(|&stream| server.read(stream).data == pattern(30_000)));
}

#[test]
fn a_peer_that_does_not_read_loses_its_answers_and_not_the_requests_that_were_acknowledged() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 60_000);
    let stream = world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap();
    (client.log().paused, server.log().paused) = (true, true);
    world.write(&client, stream, pattern(32 << 10), false);
    for len in [16 << 10, 16 << 10, 10_000] {
        world.quieten();
        world.turn(&server, move |turn| turn.post(stream, &vec![0; len])).unwrap();
    }
    world.expect(3 * SECOND, |world| world[SERVER].count(Metric::StreamOverflows) > 0);
    world.resume(&server, stream);
    assert_eq!((server.send_end(stream), server.read_len(stream)), (Some(Err(SendError::Overflow)), 32 << 10));
}

/// Posts `len` bytes a millisecond for `span`.
fn tick(world: &mut World, server: &App, stream: StreamId, len: usize, span: Micros) {
    for _ in 0..span / MS {
        server.connection.post(stream, vec![0; len].into()).unwrap();
        world.run_for(MS);
    }
}

#[test]
fn a_short_pause_of_ours_resets_no_reader_of_posts_even_while_memory_is_short() {
    for (pause, charged) in [(100 * MS, 0), (200 * MS, 0), (200 * MS, 550 << 20)] {
        let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 1 << 20);
        (world.recording, world.one_way) = (false, MS);
        let (stream, _charge) = (world.open(&server), world.turn(&server, move |turn| turn.charge(charged)));
        tick(&mut world, &server, stream, 4000, SECOND);
        world[SERVER].paused = true;
        tick(&mut world, &server, stream, 4000, pause);
        world[SERVER].paused = false;
        tick(&mut world, &server, stream, 4000, SECOND);
        world.expect(SECOND, |_| client.read_len(stream) as u64 == (2 * SECOND + pause) * 4);
    }
}

#[test]
fn a_worker_that_is_always_a_little_late_still_resets_a_peer_that_does_not_read() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    client.log().paused = true;
    for _ in 0..100 {
        world.turn(&server, |turn| turn.set_timer(Some(turn.now() + MS)));
        world[SERVER].paused = true;
        tick(&mut world, &server, stream, 200, 30 * MS);
        world[SERVER].paused = false;
    }
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
}

#[test]
fn messages_whose_starts_nearly_fill_the_budget_are_let_through_to_their_ends() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
    server.log().message_len = 30_000;
    let streams = [(); 6].map(|()| world.open(&client));
    for (len, fin) in [(29_000, false), (1_000, true)] {
        streams.iter().for_each(|&stream| world.write(&client, stream, vec![0; len], fin));
        world.run_for(SECOND);
        assert!(fin || world[SERVER].count(Metric::HeldBytes) > 200_000 / 8 * 7);
    }
    assert!(streams.iter().all(|&stream| server.read_len(stream) == 30_000));
}

#[test]
fn a_handler_that_pauses_keeps_what_a_silent_peer_has_sent() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 100 << 20);
    let (stream, _charge) = (world.open(&client), world.turn(&server, |turn| turn.charge(80 << 20)));
    server.log().paused = true;
    world.write(&client, stream, pattern(25_000), false);
    world.run_for(10 * SECOND);
    world.resume(&server, stream);
    assert_eq!(server.read_len(stream), 25_000, "acknowledged bytes were discarded");
}

/// Its uplink slows suddenly, so its ACKs wait in the queue behind its own upload.
#[test]
fn a_reader_whose_acks_are_queued_behind_its_upload_is_not_reset() {
    let (mut world, client, server) =
        World::connected(|config| (config.memory_budget, config.transport.stream_window) = (100_000, 1 << 20));
    let (first, download) = (world.upload(&client, 1 << 20), world.upload(&server, 100_000));
    world.expect_whole(5 * SECOND, &server, first, 1 << 20);
    world.expect_whole(5 * SECOND, &client, download, 100_000);
    let (phone, mut link) = (world[CLIENT].address, Bottleneck::new(25_000, 150_000));
    world.set_link(move |datagram| match datagram.from == phone {
        true => link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, Fate::Delay),
        false => Fate::Pass,
    });
    world.upload(&client, 100_000);
    world.run_for(RTT);
    let download = world.open(&server);
    world
        .turn(&server, move |turn| turn.post(download, &pattern(80_000)).and_then(|()| turn.finish(download)))
        .unwrap();
    world.expect(10 * SECOND, |_| server.send_end(download).is_some());
    assert_eq!(server.send_end(download), Some(Ok(())));
}

#[test]
#[should_panic(expected = "the connection was ended")]
fn senders_wait_before_any_unread_byte_goes_for_memory() {
    for fin in [false, true] {
        let (mut world, client, server, streams) = upload_unread(7, fin);
        world.run_for(2 * SECOND);
        assert!(world[SERVER].count(Metric::HeldBytes) <= 200_000);
        assert_eq!(server.error(), None, "the connection was ended");

        streams.iter().for_each(|&stream| world.resume(&server, stream));
        world.expect(5 * SECOND, |_| streams.iter().all(|&stream| server.read_len(stream) == 30_000));
        assert_eq!((client.error(), world[SERVER].count(Metric::StreamOverflows)), (None, 0));
    }
}
