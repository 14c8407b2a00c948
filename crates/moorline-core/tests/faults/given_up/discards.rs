//! A read to nowhere stops nobody.

use super::*;

#[test]
fn a_discarded_answer_is_confirmed_and_a_reader_that_pauses_is_never_stopped() {
    for (is_other_stack, closes) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, client, server) = World::connected(|config| {
            (config.transport.imitate_other_stack, config.transport.backlog_max) = (is_other_stack, 1 << 22);
        });
        let stream = shared_stream(&mut world, &client);
        server.log().paused = true;
        post_rest(&client, stream, 200_000);
        world.turn(&client, move |turn| turn.discard(stream));
        _ = closes.then(|| client.connection.close(0, ""));
        world.write(&server, stream, pattern(3_000_000), true);
        // A window that stayed as it began would take two seconds.
        world.expect(SECOND, |_| server.send_end(stream).is_some());
        world.run_for(4 * SECOND);
        world.resume(&server, stream);
        world.expect_whole(SECOND, &server, stream, 200_000);
        world.quieten();
        assert_eq!([&client, &server].map(|app| app.send_end(stream)), [Some(Ok(())), Some(Ok(()))]);
        assert_eq!((client.read_len(stream), client.error()), (0, closed(true).filter(|_| closes)));
        assert!(!world.frames().any(is_stop));
    }
}

#[test]
fn a_discard_frees_what_was_unread_and_the_stream_at_its_end_and_passes_through_a_snapshot() {
    let (mut world, client, server) = World::connected(|_| {});
    server.log().paused = true;
    let stream = world.upload(&client, 200_000);
    world.quieten();
    assert!(world.stats(&server).held_bytes > 0);
    world.turn(&server, move |turn| turn.discard(stream));
    assert_eq!(world.stats(&server).held_bytes, 0);
    let (now, partition) = (world.now, server.connection.partition().unwrap());
    assert_eq!(world[SERVER].partition(partition).reload_all(now).len(), 1);
    world.expect(SECOND, |_| client.send_end(stream) == Some(Ok(())));
    assert_eq!((world.stats(&server).open_streams, server.read_len(stream)), (0, 0));
}

#[test]
fn a_discarded_stream_can_still_be_stopped_but_not_by_a_dropped_reader() {
    for is_other_stack in [false, true] {
        let (mut world, client, server) = World::connected(|it| it.transport.imitate_other_stack = is_other_stack);
        let stream = shared_stream(&mut world, &client);
        world.turn(&server, move |turn| (turn.discard(stream), turn.drop_reader(stream)));
        world.write(&client, stream, pattern(100), false);
        world.quieten();
        assert_eq!(client.send_end(stream), None);
        world.turn(&server, move |turn| turn.stop(stream, 5));
        world.write(&client, stream, pattern(100), true);
        world.quieten();
        assert_eq!(client.send_end(stream), Some(Err(SendError::Stopped(5))));
    }
}

/// Discards each stream at its first offer, and takes nothing.
struct Discarder;

impl Handler for Discarder {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, _: &[u8], _: bool) -> usize {
        turn.discard(stream);
        0
    }
}

/// A drain waits for a stream that is open.
#[test]
fn a_stream_that_is_discarded_in_an_offer_stays_open_until_its_last_gap_is_repaired() {
    for order in permutations(&[0, 1, 2, 3]) {
        let mut world = World::pair(|_| {});
        let raw = world.add_raw_server(|_| {});
        let dial = Dial::new(world.client_tls(), world[raw].address, NAME);
        let connection = world[CLIENT].endpoint.dial(dial, Box::new(Discarder)).unwrap();
        world.quieten();
        let (stream, open) = (StreamId::new(Side::Server, Unidirectional, 0), Arc::new(Mutex::new(Vec::new())));
        for &offset in &order {
            world[raw].send(&[Frame::Stream { stream, offset, data: b"a", fin: offset == 3 }]);
            world.quieten();
            let open = open.clone();
            connection.run(move |turn| open.lock().unwrap().push(turn.stats().open_streams)).unwrap();
            world.quieten();
        }
        assert_eq!(*open.lock().unwrap(), [1, 1, 1, 0], "{order:?}");
    }
}
