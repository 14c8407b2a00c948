//! Posted messages: beside a writer, larger than the backlog, and for a worker that has stalled.

use crate::harness::*;
use bytes::Bytes;
use moorline_core::{Gone, SendError, StreamWriter, Turn};
use std::sync::{Arc, Mutex};

const WINDOW: usize = 32 << 10;

fn with_writer() -> (World, App, App, StreamWriter) {
    let (mut world, client, server) = World::connected(|config| config.transport.stream_window_max = WINDOW as u32);
    let stream = world.open(&server);
    let writer = world.turn(&server, move |turn| turn.writer(stream)).unwrap();
    (world, client, server, writer)
}

#[test]
fn a_writer_keeps_to_the_credit_that_other_callers_posts_have_left() {
    let (mut world, client, server, mut writer) = with_writer();
    let stream = writer.id();
    for _ in 0..32 {
        server.connection.post(stream, vec![0; 16_000].into()).unwrap();
        world.turn(&server, move |turn| turn.handle().post(stream, vec![0; 16_000].into())).unwrap();
        world.quieten();
    }
    client.log().paused = true;
    let mut taken = 0;
    for _ in 0..100 {
        taken += writer.try_send(&[0; 8192]).unwrap();
        world.run_for(RTT);
    }
    assert!((WINDOW / 2..=WINDOW).contains(&taken), "{taken} bytes were accepted");
    assert_eq!(world.stats(&server).held_bytes, 0, "all of them have left");
}

#[test]
fn a_send_waits_behind_a_posters_message_that_is_still_queued() {
    let (mut world, client, _, mut writer) = with_writer();
    writer.poster().post(pattern(100_000).into()).unwrap();
    assert_eq!(writer.try_send(b"x"), Ok(0));
    world.expect(SECOND, |_| client.read_len(writer.id()) == 100_000);
    world.quieten();
    assert_eq!(writer.try_send(b"x"), Ok(1));
}

#[test]
fn a_turn_cannot_send_on_a_stream_that_it_has_handed_to_a_writer() {
    let (mut world, _, server, writer) = with_writer();
    let stream = writer.id();
    assert_eq!(world.turn(&server, move |turn| turn.send(stream, b"x")), Err(SendError::NotOpen));
}

#[test]
fn one_message_larger_than_the_backlog_reaches_an_eager_reader_among_small_ones() {
    for lens in [&[280_000][..], &[280_000, 1], &[50_000, 1, 3_000_000, 50_000], &[200_000, 200_000]] {
        let (mut world, client, server) = World::connected(|_| {});
        let (stream, len) = (world.open(&server), lens.iter().sum());
        let mut data = Bytes::from(pattern(len));
        lens.iter().for_each(|&len| server.connection.post(stream, data.split_to(len)).unwrap());
        server.connection.finish(stream).unwrap();
        world.expect_whole(5 * SECOND, &client, stream, len);
    }
}

#[test]
fn the_backlog_holds_its_bound_and_its_largest_message_and_no_more() {
    let closed = |setup: &mut RawSetup| setup.parameters.initial_max_stream_data_uni = 0;
    let (mut world, _, server) = World::with_raw_client(|config| config.transport.backlog_max = 10_000, closed);
    let stream = world.open(&server);
    let outcomes = world.turn(&server, move |turn| [4000, 50_000, 6000, 1].map(|len| turn.post(stream, &vec![0; len])));
    assert_eq!(outcomes, [Ok(()), Ok(()), Ok(()), Err(SendError::Overflow)]);
}

#[test]
fn posts_to_a_stalled_worker_are_counted_and_keep_within_the_budget() {
    const BUDGET: u64 = 2 << 20;
    let (mut world, client, server) = World::connected(|config| config.memory_budget = BUDGET);
    let streams = [world.open(&server), world.open(&server)];
    world[SERVER].paused = true;
    let heap = allocation_counter::measure(|| {
        (0..400_000).for_each(|index| server.connection.post(streams[index % 2], vec![0; 100].into()).unwrap());
    });
    let (heap, held) = (heap.bytes_current as u64, world[SERVER].count(Metric::HeldBytes));
    assert!(heap <= BUDGET && (heap / 2..=heap).contains(&held), "{heap} bytes on the heap, {held} counted");

    world[SERVER].paused = false;
    world.quieten();
    assert_eq!(streams.map(|stream| server.send_end(stream)), [const { Some(Err(SendError::Overflow)) }; 2]);
    assert_eq!((world[SERVER].count(Metric::HeldBytes), client.error()), (0, None));
}

#[test]
fn calls_that_flood_a_stalled_workers_queue_end_that_connection_explicitly() {
    let (mut world, client, server) = World::connected(|_| {});
    world[SERVER].paused = true;
    let refusal = (0..1_000_000).map(|_| server.connection.run(|_| {})).find(Result::is_err);
    assert_eq!(refusal, Some(Err(Gone)));
    assert!(world[SERVER].count(Metric::HeldBytes) > 1 << 20);

    world[SERVER].paused = false;
    world.quieten();
    assert_eq!((server.failure(), client.peer_failure()), (Some(Code::INTERNAL_ERROR), Some(Code::INTERNAL_ERROR)));
    assert_eq!(world[SERVER].count(Metric::HeldBytes), 0);
}

#[test]
fn a_writers_bytes_do_not_take_the_place_of_a_post_that_a_close_has_refused() {
    let (mut world, client, server, mut writer) = with_writer();
    assert_eq!(writer.try_send(b"first"), Ok(5));
    server.connection.close(0, "").unwrap();
    server.connection.post(writer.id(), Bytes::from_static(b"second")).unwrap();
    assert_eq!(writer.try_send(b"third"), Ok(5));
    world.quieten();
    assert_eq!(client.read(writer.id()).data, b"first");
    assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: false }));
}

#[test]
fn a_turns_close_delivers_what_was_queued_before_it() {
    // The writer's first bytes are in the queue, or in the batch that the close is part of.
    for is_in_batch in [false, true] {
        let (mut world, client, server, writer) = with_writer();
        let (stream, posted, writer) = (writer.id(), world.open(&server), Arc::new(Mutex::new(writer)));
        let in_turn = writer.clone();
        let say_goodbye = move |turn: &mut Turn<'_>| {
            let mut writer = in_turn.lock().unwrap();
            if !is_in_batch {
                assert_eq!(writer.try_send(b"good"), Ok(4));
            }
            writer.post(Bytes::from_static(b"bye")).and_then(|()| writer.finish()).unwrap();
            turn.handle().post(posted, Bytes::from_static(b"farewell")).unwrap();
            turn.close(0, "");
        };
        server.connection.run(say_goodbye).unwrap();
        if is_in_batch {
            assert_eq!(writer.lock().unwrap().try_send(b"good"), Ok(4));
        }
        world.quieten();
        assert_eq!(client.read(stream), Reading { data: b"goodbye".into(), end: Some(Ok(())) });
        assert_eq!(client.read(posted).data, b"farewell");
        assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }));
    }
}

#[test]
fn no_post_passes_a_queued_call_on_its_way_into_a_turns_close() {
    for is_in_batch in [false, true] {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&server);
        world.write(&server, stream, "one ", false);
        let post_two = move |turn: &mut Turn<'_>| _ = turn.post(stream, b"two ");
        let post_three_and_close = move |turn: &mut Turn<'_>| {
            if !is_in_batch {
                turn.handle().run(post_two).unwrap();
            }
            turn.handle().post(stream, Bytes::from_static(b"three")).unwrap();
            turn.close(0, "");
        };
        server.connection.run(post_three_and_close).unwrap();
        if is_in_batch {
            server.connection.run(post_two).unwrap();
        }
        world.quieten();
        assert_eq!(client.read(stream).data, b"one two three");
        assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }));
    }
}

#[test]
fn once_the_largest_message_has_left_the_next_largest_takes_its_place_beside_the_bound() {
    let closed = |setup: &mut RawSetup| setup.parameters.initial_max_stream_data_uni = 0;
    let (mut world, raw, server) = World::with_raw_client(|config| config.transport.backlog_max = 20_000, closed);
    let stream = world.open(&server);
    let post = move |turn: &mut Turn<'_>, len| turn.post(stream, &vec![0; len]);
    world.turn(&server, move |turn| [50_000, 1000, 10_000, 9000].map(|len| post(turn, len).unwrap()));
    let (now, partition) = (world.now, server.connection.partition().unwrap());
    assert_eq!(world[SERVER].partition(partition).reload_all(now).len(), 1);
    world[raw].send(&[Frame::MaxStreamData { stream, limit: 61_000 }]);
    world.quieten();
    assert_eq!(world[raw].stream_len(stream), 61_000);
    let outcomes = world.turn(&server, move |turn| [8000, 8000, 4000, 1].map(|len| post(turn, len)));
    assert_eq!(outcomes, [Ok(()), Ok(()), Ok(()), Err(SendError::Overflow)]);
}
