//! Closing, and dropping handles.

use crate::harness::*;
use moorline_core::{Gone, Handler, ReadError, SendError, Turn};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

/// Fault: writer dropped midway (RFC 9000 3.1).
#[test]
fn a_writer_dropped_midway_resets_its_stream() {
    let (mut world, client, server) = World::connected(|config| config.transport.dropped_code = 9);
    let stream = world.open(&client);
    let mut writer = world.turn(&client, move |turn| turn.writer(stream)).unwrap();
    assert!((1..100_000).contains(&writer.try_send(&pattern(100_000)).unwrap()));
    world.run_for(RTT);
    drop(writer);
    world.expect(RTT, |_| server.read_end(stream) == Some(Err(ReadError::Reset(9))));
}

/// Fault: writer dropped midway (RFC 9000 3.1).
#[test]
fn a_finished_stream_arrives_whole_though_its_writer_is_gone_and_its_last_packet_lost() {
    let (mut world, client, server) = World::connected(|_| {});
    world.treat(1, Fate::Lose, |datagram| datagram.has(is_fin));
    let stream = world.open(&client);
    let mut writer = world.turn(&client, move |turn| turn.writer(stream)).unwrap();
    assert_eq!((writer.try_send(&pattern(5000)), writer.finish()), (Ok(5000), Ok(())));
    drop(writer);
    world.expect_whole(SECOND, &server, stream, 5000);
}

/// Under 5% loss, the client posts 1 MB, finishes, and closes in the same turn.
fn write_and_close(gracefully: bool) -> (World, App, App) {
    let (mut world, client, server) = World::connected(|config| config.transport.backlog_max = 1_000_000);
    world.treat_at_random(0.05, Fate::Lose);
    let stream = world.open(&client);
    world.turn(&client, move |turn| {
        turn.post(stream, &pattern(1_000_000)).and_then(|()| turn.finish(stream)).unwrap();
        if gracefully { turn.close(7, "bye") } else { turn.abort(7, "bye") }
    });
    (world, client, server)
}

fn peer_closed() -> Option<ConnectionError> {
    Some(ConnectionError::PeerClosed { code: 7, reason: "bye".into() })
}

/// Fault: close straight after a write (RFC 9000 10.2).
#[test]
fn a_graceful_close_delivers_what_was_written_just_before() {
    let (mut world, client, server) = write_and_close(true);
    world.expect_whole(10 * SECOND, &server, client_stream(0), 1_000_000);
    world.heal();
    world.expect(SECOND, |_| server.error() == peer_closed());
    assert_eq!(client.error(), Some(ConnectionError::Closed { delivered: true }));
}

/// Fault: close straight after a write (RFC 9000 10.2).
#[test]
fn an_abort_after_a_write_is_an_error_at_both_ends() {
    let (mut world, client, server) = write_and_close(false);
    world.expect(RTT, |_| server.error() == peer_closed());
    assert_eq!(client.error(), Some(ConnectionError::Closed { delivered: false }));
    assert_eq!((server.read_end(client_stream(0)), client.send_end(client_stream(0))), (None, None));
}

/// Fault: close straight after a write (RFC 9000 10.2).
#[test]
fn a_graceful_close_gives_up_at_its_deadline_and_says_so() {
    let (mut world, client, server) = write_and_close(true);
    server.log().paused = true;
    world.run_for(10 * SECOND - MS);
    assert_eq!(client.error(), None);
    world.heal();
    world.expect(RTT, |_| server.error() == peer_closed());
    assert_eq!(client.error(), Some(ConnectionError::Closed { delivered: false }));
}

#[test]
fn a_close_answers_for_bytes_that_the_default_hook_has_reset() {
    struct Plain;
    impl Handler for Plain {
        fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
            data.len()
        }
    }
    for delivered in [true, false] {
        let (mut world, client, _server) = World::connected(|_| {});
        let stream = world.open(&client);
        world.turn(&client, move |turn| turn.post(stream, b"heard")).unwrap();
        world.run_for(SECOND);
        world.turn(&client, move |turn| {
            if !delivered {
                turn.post(stream, b"never sent").unwrap();
            }
            Plain.on_read_failed(turn, stream, ReadError::Reset(3));
            turn.close(0, "");
        });
        world.run_for(SECOND);
        assert_eq!(client.error(), Some(ConnectionError::Closed { delivered }));
    }
}

/// Fault: acknowledged but not yet read.
#[test]
fn acknowledged_data_is_still_there_for_a_reader_that_starts_as_the_close_arrives() {
    struct Late(std::sync::mpsc::Sender<(Vec<u8>, bool, ConnectionError)>);

    impl Handler for Late {
        fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
            0
        }

        fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
            let (data, fin) = turn.unread(client_stream(0));
            self.0.send((data.to_vec(), fin, error.clone())).unwrap();
        }
    }

    let (mut world, (sender, heard)) = (World::new(), std::sync::mpsc::channel());
    world.add_server(|it| it.server.as_mut().unwrap().1 = Arc::new(move |_: &mut Turn<'_>| Late(sender.clone())));
    world.add_client(|_| {});
    let client = world.dial();
    world.quieten();
    world.upload(&client, 20_000);
    world.expect(SECOND, |_| client.send_end(client_stream(0)) == Some(Ok(())));
    world.turn(&client, |turn| turn.close(7, "bye"));
    world.quieten();
    assert_eq!(heard.try_recv(), Ok((pattern(20_000), true, peer_closed().unwrap())));
}

type Ending = fn(&mut World, &App);

/// Each way in which a client's connection can end under it, and the error that names it.
fn endings() -> [(Ending, ConnectionError); 3] {
    [
        (
            |_, server| server.connection.abort(0, "").unwrap(),
            ConnectionError::PeerClosed { code: 0, reason: "".into() },
        ),
        (|world, _| world.restart_server(|_| {}), ConnectionError::Reset),
        (|world, _| world.lose(|_| true), ConnectionError::TimedOut),
    ]
}

/// Fault: a dead connection read as end of stream (RFC 9000 3.2).
#[test]
fn a_dead_connection_never_reads_as_the_end_of_a_stream() {
    for (end, cause) in endings() {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&server);
        world.write(&server, stream, pattern(100), false);
        world.quieten();
        end(&mut world, &server);
        world.run_for(45 * SECOND);
        assert_eq!((client.read_len(stream), client.read_end(stream), client.error()), (100, None, Some(cause)));
    }
}

#[derive(Default)]
struct Wakes(AtomicUsize);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Relaxed);
    }
}

/// Fault: waiters at the end.
#[test]
fn writers_that_wait_before_during_and_after_the_end_all_get_its_cause() {
    for (end, cause) in endings() {
        let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 1);
        server.log().paused = true;
        let [mut before, mut finishing, mut during, mut after] = [(); 4].map(|()| {
            let stream = world.open(&client);
            let mut writer = world.turn(&client, move |turn| turn.writer(stream)).unwrap();
            assert_eq!(writer.try_send(&[1]), Ok(1));
            writer
        });
        world.quieten();
        let wakes = Arc::new(Wakes::default());
        let waker = Waker::from(wakes.clone());
        let context = &mut Context::from_waker(&waker);
        assert!(before.poll_send(context, &[2]).is_pending());
        world.quieten();

        end(&mut world, &server);
        world.run_for(RTT / 2 - 1);
        finishing.finish().unwrap();
        assert!(finishing.poll_ended(context).is_pending() && during.poll_send(context, &[2]).is_pending());
        world.run_for(45 * SECOND);

        let error = SendError::Connection(cause);
        assert_eq!(wakes.0.load(Relaxed), 3);
        assert_eq!(finishing.poll_ended(context), Poll::Ready(Err(error.clone())));
        for writer in [&mut before, &mut during, &mut after] {
            assert_eq!(writer.poll_send(context, &[2]), Poll::Ready(Err(error.clone())));
        }
        assert_eq!((after.finish(), client.connection.run(|_| {})), (Err(error), Err(Gone)));
    }
}

/// Fault: close that never reaches the peer (RFC 9000 10.2.1).
#[test]
fn a_close_is_sent_even_if_the_worker_next_runs_long_after() {
    let (mut world, client, server) = World::connected(|_| {});
    world[CLIENT].paused = true;
    client.connection.abort(7, "bye").unwrap();
    world.run_for(5 * SECOND);
    world[CLIENT].paused = false;
    world.expect(RTT, |_| server.error() == peer_closed());
}

/// Fault: close that never reaches the peer (RFC 9000 10.2.1).
#[test]
fn a_lost_close_is_repeated_at_a_limited_rate_while_the_peer_keeps_sending() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.treat(1, Fate::Lose, |datagram| datagram.has(is_close));
    world.turn(&server, |turn| turn.abort(7, "bye"));
    for _ in 0..1000 {
        world[raw].send(&[Frame::Ping]);
        world.run_for(50);
    }
    let closes = world[raw].frames().filter(|&frame| is_close(frame)).count();
    assert!((2..20).contains(&closes), "{closes}");
}

/// Fault: the last ACK.
#[test]
fn a_client_that_shuts_down_right_after_the_response_still_acknowledges_it() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.upload(&server, 100);
    world.expect_whole(RTT, &client, stream, 100);
    world[CLIENT].endpoint.shut_down();
    world.expect(RTT, |_| server.error().is_some());
    assert_eq!((server.send_end(stream), server.peer_failure()), (Some(Ok(())), Some(Code::NO_ERROR)));
}
