//! What an application's own close confirms, what it is given meanwhile, and what its peer hears.

mod last_packet;

use crate::harness::*;
use moorline_core::{Dial, Handler, SendError, Turn};

fn closed(delivered: bool) -> Option<ConnectionError> {
    Some(ConnectionError::Closed { delivered })
}

fn has_heard(app: &App, wanted: u64) -> bool {
    matches!(app.error(), Some(ConnectionError::PeerClosed { code, .. }) if code == wanted)
}

/// Closes, and returns what the closing end is told.
fn close(world: &mut World, app: &App) -> Option<ConnectionError> {
    app.connection.close(0, "").unwrap();
    world.expect(SECOND, |_| app.error().is_some());
    app.error()
}

#[test]
fn a_writer_that_is_dropped_after_the_close_began_still_delivers_its_bytes() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let mut writer = world.turn(&server, move |turn| turn.writer(stream)).unwrap();
    assert_eq!(writer.try_send(b"notice"), Ok(6));
    server.connection.close(0, "").unwrap();
    drop(writer);
    world.quieten();
    assert_eq!((server.error(), client.read(stream)), (closed(true), Reading { data: b"notice".into(), end: None }));
}

#[test]
fn a_close_confirms_nothing_after_a_backlog_has_overflowed() {
    let (mut world, _, server) = World::connected(|_| {});
    let stream = world.open(&server);
    (0..3).for_each(|_| server.connection.post(stream, pattern(200_000).into()).unwrap());
    world.quieten();
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
    assert_eq!(close(&mut world, &server), closed(false));
}

#[test]
fn a_close_confirms_a_stream_that_the_peer_stopped_only_if_all_its_bytes_had_arrived() {
    for (len, has_arrived) in [(100, true), (200_000, false)] {
        let (mut world, client, server) = World::connected(|_| {});
        client.log().paused = true;
        let stream = world.open(&server);
        server.connection.post(stream, pattern(len).into()).unwrap();
        world.quieten();
        client.connection.stop(stream, 5).unwrap();
        world.quieten();
        assert_eq!(close(&mut world, &server), closed(has_arrived));
    }
}

#[test]
fn a_close_confirms_nothing_that_was_queued_for_a_stream_as_the_peer_stopped_it() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    world.write(&server, stream, pattern(100), false);
    world.quieten();
    client.connection.stop(stream, 5).unwrap();
    world.quieten();
    server.connection.post(stream, pattern(100).into()).unwrap();
    assert_eq!(close(&mut world, &server), closed(false));
}

#[test]
fn a_close_does_not_answer_for_a_stream_that_its_sender_had_reset() {
    let (mut world, _, server) = World::connected(|_| {});
    let stream = world.open(&server);
    server.connection.post(stream, pattern(200_000).into()).unwrap();
    server.connection.reset(stream, 3).unwrap();
    assert_eq!(close(&mut world, &server), closed(true));
}

#[test]
fn a_closing_application_is_given_nothing_new_and_none_of_it_is_acknowledged() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let data = |index, offset, fin| Frame::Stream { stream: client_stream(index), offset, data: b"ab", fin };
    world[raw].send(&[data(0, 0, false)]);
    world.quieten();
    world[raw].acks = false;
    world.upload(&server, 100);
    let close = |turn: &mut Turn<'_>| (turn.is_closing(), turn.close(403, "go away"), turn.is_closing());
    assert_eq!(world.turn(&server, close), (false, (), true));
    world.wire.clear();
    for frame in [data(0, 2, true), data(1, 0, true)] {
        world[raw].send(&[frame]);
    }
    world.run_for(SECOND);
    let numbers: Vec<_> = world.wire.iter().filter(|it| it.from == world[raw].address).collect();
    let first = numbers[0].packets[0].number;
    let acknowledges = |frame| matches!(frame, Frame::Ack(ack) if ack.ranges().any(|range| range.contains(&first)));
    assert!(!world.frames().any(acknowledges));

    let reset = Frame::ResetStream { stream: client_stream(2), code: 0, final_size: 0 };
    world[raw].send(&[Frame::Datagram(b"late"), reset]);
    world.expect(10 * SECOND, |_| server.error().is_some());
    assert_eq!(server.read(client_stream(0)), Reading { data: b"ab".into(), end: None });
    let log = server.log();
    assert_eq!((&log.opened[..], log.read.len(), log.datagrams.len()), (&[client_stream(0)][..], 1, 0));
}

#[test]
fn two_ends_that_close_with_data_on_its_way_are_both_told_soon_and_confirm_nothing_unread() {
    for len in [100, 200_000] {
        let (mut world, client, server) = World::connected(|_| {});
        let streams = [&client, &server].map(|app| world.open(app));
        for (app, stream) in [&client, &server].into_iter().zip(streams) {
            app.connection.post(stream, pattern(len).into()).and(app.connection.finish(stream)).unwrap();
            app.connection.close(0, "").unwrap();
        }
        world.expect(SECOND, |_| client.error().is_some() && server.error().is_some());
        for (app, stream) in [&client, &server].into_iter().zip(streams) {
            assert!(app.error() != closed(true) && app.send_end(stream) != Some(Ok(())));
        }
    }
}

#[test]
fn a_client_that_aborts_as_it_is_established_is_heard_with_its_code() {
    struct Hasty(bool);

    impl Handler for Hasty {
        fn on_established(&mut self, turn: &mut Turn<'_>) {
            if self.0 { turn.close(42, "") } else { turn.abort(42, "") }
        }

        fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
            data.len()
        }
    }

    for is_graceful in [false, true] {
        let mut world = World::pair(|_| {});
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        world[CLIENT].endpoint.dial(dial, Box::new(Hasty(is_graceful))).unwrap();
        world.quieten();
        assert_eq!(world[SERVER].failures(), []);
        assert!(has_heard(&world[SERVER].accepted()[0], 42));
    }
}

#[test]
fn a_close_that_the_endpoints_shutdown_cuts_short_keeps_its_code() {
    for wait in [0, MS] {
        let (mut world, client, server) = World::connected(|_| {});
        world.upload(&client, 100);
        client.connection.close(42, "").unwrap();
        if wait > 0 {
            world.run_for(wait);
        }
        world[CLIENT].endpoint.shut_down();
        world.expect(RTT, |_| has_heard(&server, 42));
        assert_eq!(client.error(), closed(false));
    }
}

#[test]
fn a_client_that_shuts_down_before_its_finished_has_left_is_no_failed_handshake() {
    let mut world = World::pair(|_| {});
    world.dial();
    world.run_for(RTT - 1);
    world[CLIENT].paused = true;
    world.run_for(MS);
    world[CLIENT].endpoint.shut_down();
    world[CLIENT].paused = false;
    world.quieten();
    assert_eq!(world[SERVER].accepted().pop().and_then(|server| server.peer_failure()), Some(Code::NO_ERROR));
    assert!(world[CLIENT].partition(0).is_finished());
}

#[test]
fn a_closing_connection_that_keeps_moving_issues_no_new_ids() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    world.upload(&server, 100);
    world.turn(&server, |turn| turn.close(0, ""));
    for partition in 0..2 {
        server.connection.move_to(partition).unwrap();
        world.quieten();
    }
    assert!(world[SERVER].count(Metric::PartitionMoves) > 0);
    assert_eq!(world[SERVER].count(Metric::IdReissues), 0);
}
