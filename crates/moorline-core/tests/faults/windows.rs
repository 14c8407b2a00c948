//! How much credit a receiver gives.

use crate::harness::*;
use moorline_core::EndpointConfig;

const KIB: usize = 1024;

/// The client asks on a new stream, and the server answers at once. Returns the time until the answer is whole.
fn fetch(world: &mut World, client: &App, server: &App, len: usize) -> Micros {
    let (start, stream) = (world.now, world.turn(client, |turn| turn.open_stream(Bidirectional).unwrap()));
    world.write(client, stream, "get", true);
    world.expect(SECOND, |_| server.read_end(stream).is_some());
    world.write(server, stream, pattern(len), true);
    world.expect_whole(10 * SECOND, client, stream, len);
    world.now - start
}

fn warm(configure: impl Fn(&mut EndpointConfig), len: usize) -> (World, App, App) {
    let (mut world, client, server) = World::connected(configure);
    world.recording = false;
    (0..4).for_each(|_| _ = fetch(&mut world, &client, &server, len));
    (world, client, server)
}

#[test]
fn a_fetch_on_a_warm_connection_waits_for_no_credit() {
    for len in [100 * KIB, 1024 * KIB] {
        let (mut world, client, server) = warm(|_| {}, len);
        let time = fetch(&mut world, &client, &server, len);
        assert!(time < 2 * RTT, "{len} bytes took {time} µs");
    }
}

#[test]
fn an_upload_on_a_warm_connection_waits_for_credit_once() {
    let (mut world, client, server) = World::connected(|_| {});
    let times = [(); 5].map(|()| {
        let (start, stream) = (world.now, world.upload(&client, 1024 * KIB));
        world.expect_whole(10 * SECOND, &server, stream, 1024 * KIB);
        world.now - start
    });
    assert!(times[4] < RTT * 5 / 2, "{times:?}");
}

#[test]
fn a_stream_that_is_only_opened_tells_the_peer_nothing() {
    let (mut world, client, server) = warm(|_| {}, 100 * KIB);
    world.turn(&client, |turn| turn.open_stream(Bidirectional).unwrap());
    world.run_for(SECOND);
    assert_eq!(server.log().opened.len(), 4);
}

#[test]
fn a_reader_that_waits_for_whole_messages_gets_a_window_that_grows() {
    for message in [300, 5_000, 16_000, 30_000] {
        let (mut world, client, server) = World::connected(|_| {});
        (world.recording, server.log().message_len) = (false, message);
        let len = 6_000_000 / message * message;
        let (start, stream) = (world.now, world.upload(&client, len));
        world.expect_whole(20 * SECOND, &server, stream, len);
        assert!(world.now - start < 20 * RTT, "messages of {message} bytes took {} µs", world.now - start);
    }
}

/// A client that reads nothing asks on 100 streams, and the server fills all their credit. Returns the most that the
/// client held.
fn fill_all_credit(world: &mut World, client: &App, server: &App) -> (Vec<StreamId>, u64) {
    client.log().paused = true;
    let ask = |_| {
        let stream = world.turn(client, |turn| turn.open_stream(Bidirectional).unwrap());
        world.write(client, stream, "get", true);
        stream
    };
    let streams = Vec::from_iter((0..100).map(ask));
    world.run_for(5 * RTT);
    let answer = bytes::Bytes::from(pattern(1024 * KIB));
    streams.iter().for_each(|&stream| world.write(server, stream, answer.clone(), true));
    let mut held = 0;
    world.run_until(3 * SECOND, |world| {
        held = held.max(world[CLIENT].endpoint.total(Metric::HeldBytes));
        false
    });
    (streams, held)
}

#[test]
fn many_streams_share_what_the_connection_has_learned() {
    let (mut world, client, server) = warm(|config| config.transport.stream_window_max = 1 << 20, 1024 * KIB);
    fill_all_credit(&mut world, &client, &server);
    let held = world.stats(&client).held_bytes;
    assert!((4 << 20..7 << 20).contains(&held), "{held} bytes held");
}

#[test]
fn the_memory_budget_holds_against_a_peer_that_uses_all_its_credit_at_once() {
    let (mut world, client, server) = warm(|config| config.memory_budget = 16 << 20, 1024 * KIB);
    let (streams, held) = fill_all_credit(&mut world, &client, &server);
    assert!((4 << 20..=16 << 20).contains(&held), "{held} bytes held");
    assert!(streams.into_iter().all(|stream| client.read_end(stream).is_none()) && client.error().is_none());
}

#[test]
fn a_receive_limit_bounds_what_is_unread_and_all_arrives_once_it_is_read() {
    let (mut world, client, server) = warm(|config| config.transport.receive_limit = Some(500_000), 1024 * KIB);
    let (streams, _) = fill_all_credit(&mut world, &client, &server);
    let held = world.stats(&client).held_bytes;
    assert!((490_000..=500_000).contains(&held), "{held} bytes held");
    // What is discarded must give its credit back too.
    for &stream in &streams[3..] {
        world.turn(&client, move |turn| turn.stop(stream, 0));
    }
    streams[..3].iter().for_each(|&stream| world.resume(&client, stream));
    streams[..3].iter().for_each(|&stream| world.expect_whole(10 * SECOND, &client, stream, 1024 * KIB));
}

#[test]
fn a_wide_window_has_room_for_the_loss_of_every_second_packet() {
    const WINDOW: u32 = 16 << 20;
    let widen = |config: &mut moorline_core::EndpointConfig| {
        let transport = &mut config.transport;
        (transport.stream_window, transport.stream_window_max, transport.connection_window) = (WINDOW, WINDOW, WINDOW);
    };
    let (mut world, raw, server) = World::with_raw_client(widen, |_| {});
    world.recording = false;
    for index in 0..5000 {
        world[raw].send(&[Frame::Stream {
            stream: StreamId(0),
            offset: (2 * index + 1) * 1100,
            data: &[0; 1100],
            fin: false,
        }]);
        world.run_for(100);
    }
    world.quieten();
    assert_eq!(server.error(), None);
    assert!(world.stats(&server).held_bytes > 10_000_000);
}
