//! No FIN goes ahead of bytes that a call has accepted, whichever way each of them takes.

use crate::harness::*;
use bytes::Bytes;
use moorline_core::{ReadError, SendError, Turn};
use std::sync::mpsc;

fn whole(data: &[u8]) -> Reading {
    Reading { data: data.into(), end: Some(Ok(())) }
}

#[test]
fn a_turn_cannot_finish_a_writers_stream() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let (mut writer, finished) = world.turn(&server, move |turn| {
        let mut writer = turn.writer(stream).unwrap();
        assert_eq!(writer.try_send(b"the answer"), Ok(10));
        (writer, turn.finish(stream))
    });
    assert_eq!((finished, writer.finish()), (Err(SendError::NotOpen), Ok(())));
    world.quieten();
    assert_eq!((client.read(stream), server.send_end(stream)), (whole(b"the answer"), Some(Ok(()))));
}

#[test]
fn a_queued_fin_that_is_not_the_writers_own_resets_the_stream() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let mut writer = world.turn(&server, move |turn| turn.writer(stream)).unwrap();
    server.connection.finish(stream).unwrap();
    assert_eq!(writer.try_send(b"late"), Ok(4));
    world.quieten();
    assert_eq!(client.read_end(stream), Some(Err(ReadError::Reset(0))));
    assert_eq!(server.send_end(stream), Some(Err(SendError::NotOpen)));
}

#[test]
fn a_stream_whose_fin_is_queued_gets_no_writer() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let writer = world.turn(&server, move |turn| turn.handle().finish(stream).map(|()| turn.writer(stream).err()));
    assert_eq!(writer, Ok(Some(SendError::NotOpen)));
    world.quieten();
    assert_eq!(client.read(stream), whole(b""));
}

#[test]
fn a_turns_fin_follows_what_was_posted_during_that_turn() {
    let (mut world, client, server) = World::connected(|_| {});
    let (stream, other) = (world.open(&server), world.open(&server));
    world.turn(&server, move |turn| {
        for (stream, message) in [(stream, "one"), (other, "other"), (stream, "two")] {
            turn.handle().poster(stream).post(Bytes::from(message)).unwrap();
        }
        turn.finish(stream).unwrap();
        turn.handle().finish(other).unwrap();
    });
    world.quieten();
    assert_eq!((client.read(stream), client.read(other)), (whole(b"onetwo"), whole(b"other")));
}

#[test]
fn a_turns_fin_follows_what_was_posted_behind_the_job_that_makes_it() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let post = move |turn: &mut Turn<'_>| turn.handle().post(stream, Bytes::from("two"));
    server.connection.run(move |turn| post(turn).map(|()| turn.finish(stream)).unwrap().unwrap()).unwrap();
    server.connection.post(stream, Bytes::from("one")).and(server.connection.message(Box::new(7u32))).unwrap();
    world.quieten();
    assert_eq!((client.read(stream), server.log().messages.clone()), (whole(b"onetwo"), vec![7]));
}

#[test]
fn a_post_that_a_members_fin_has_overtaken_resets_the_stream() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let member = world.turn(&server, move |turn| turn.join(stream, &turn.group(1))).unwrap();
    // The group's supply is queued first, and by its turn the member has left.
    member.group().publish(b"line").unwrap();
    server.connection.post(stream, Bytes::from("aside")).unwrap();
    member.finish();
    world.quieten();
    assert_eq!(client.read_end(stream), Some(Err(ReadError::Reset(0))));
}

#[test]
fn a_large_post_that_waits_in_the_queue_resets_no_other_stream() {
    let (mut world, client, server) = World::connected(|_| {});
    let streams = [17_000_000, 17_000_000, 2].map(|len| (world.open(&server), len));
    streams.iter().for_each(|&(stream, len)| server.connection.post(stream, pattern(len).into()).unwrap());
    world.recording = false;
    for (stream, len) in streams {
        server.connection.finish(stream).unwrap();
        world.expect_whole(10 * SECOND, &client, stream, len);
    }
}

/// One thread posts 1 and 3, and between them has a closure post 2. A turn makes `call` while all that is queued: in its
/// own batch, or in the next.
fn amid_one_threads_calls<R: Send + 'static>(
    call: fn(&mut Turn<'_>, StreamId) -> R,
    check: impl Fn(&mut World, [&App; 2], StreamId, R),
) {
    for is_in_batch in [false, true] {
        let (mut world, client, server) = World::connected(|_| {});
        let (stream, (give, result)) = (world.open(&server), mpsc::channel());
        let count = move |to: &moorline_core::ConnectionRef| {
            to.post(stream, "1".into()).unwrap();
            to.run(move |turn| _ = turn.post(stream, b"2")).unwrap();
            to.post(stream, "3".into()).unwrap();
        };
        let job = move |turn: &mut Turn<'_>| {
            (!is_in_batch).then(|| count(&turn.handle()));
            _ = give.send(call(turn, stream));
        };
        server.connection.run(job).unwrap();
        is_in_batch.then(|| count(&server.connection));
        world.quieten();
        check(&mut world, [&client, &server], stream, result.try_recv().unwrap());
    }
}

#[test]
fn a_turns_fin_keeps_one_threads_calls_in_order() {
    amid_one_threads_calls(
        |turn, stream| [turn.finish(stream), turn.finish(stream), turn.writer(stream).map(drop)],
        |_, [client, _], stream, outcomes| {
            assert_eq!(client.read(stream), whole(b"123"));
            assert_eq!(outcomes, [Ok(()), Err(SendError::NotOpen), Err(SendError::NotOpen)]);
        },
    );
}

#[test]
fn a_new_writer_never_finishes_a_stream_without_the_post_of_a_closure_that_was_queued() {
    amid_one_threads_calls(
        |turn, stream| turn.writer(stream).and_then(|mut it| it.post("4".into()).and(it.finish())),
        |_, [client, server], stream, _| {
            let ends = (client.read_end(stream), server.send_end(stream));
            assert_eq!(ends, (Some(Err(moorline_core::ReadError::Reset(0))), Some(Err(SendError::NotOpen))));
        },
    );
}

#[test]
fn a_turns_join_keeps_one_threads_calls_in_order() {
    amid_one_threads_calls(
        |turn, stream| {
            let member = turn.join_with(stream, &turn.group(1), b"4").unwrap();
            member.group().publish(b"5").unwrap();
            turn.leave(member);
            turn.close(0, "");
        },
        |_, [client, server], stream, ()| {
            // The closure's post comes after the join, and is refused.
            assert_eq!(client.read(stream), whole(b"1345"));
            assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }));
        },
    );
}

#[test]
fn a_turns_close_begins_at_once_and_still_takes_all_that_was_queued() {
    amid_one_threads_calls(
        |turn, stream| {
            turn.handle().run(move |turn| turn.finish(stream).map(|()| turn.close(8, "")).unwrap_or(())).unwrap();
            turn.handle().message(Box::new(0u32)).and(turn.handle().post(stream, "4".into())).unwrap();
            turn.close(7, "");
            (turn.is_closing(), turn.send(stream, b"late").is_err())
        },
        |_, [client, server], stream, is_refusing| {
            assert_eq!((client.read(stream), is_refusing), (whole(b"1234"), (true, true)));
            assert_eq!(client.error(), Some(ConnectionError::PeerClosed { code: 7, reason: "".into() }));
            assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }));
        },
    );
}

#[test]
fn a_turns_fin_or_join_that_waits_for_posts_still_goes_ahead_of_a_queued_close() {
    let calls: [fn(&mut Turn<'_>, StreamId); 2] = [
        |turn, stream| turn.finish(stream).unwrap(),
        |turn, stream| turn.join_with(stream, &turn.group(1), b"2").unwrap().finish(),
    ];
    for ((call, expected), is_in_batch) in
        calls.into_iter().zip([&b"1"[..], b"12"]).flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&server);
        let post_and_close = move |to: &moorline_core::ConnectionRef| {
            to.message(Box::new(0u32)).and(to.post(stream, "1".into())).and(to.close(0, "")).unwrap();
        };
        let job = move |turn: &mut Turn<'_>| {
            (!is_in_batch).then(|| post_and_close(&turn.handle()));
            call(turn, stream);
        };
        server.connection.run(job).unwrap();
        is_in_batch.then(|| post_and_close(&server.connection));
        world.quieten();
        assert_eq!(client.read(stream), whole(expected));
        assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }));
    }
}

#[test]
fn a_turns_fin_or_join_does_not_pass_a_post_that_is_behind_a_queued_close() {
    let calls: [fn(&mut Turn<'_>, StreamId); 2] = [
        |turn, stream| _ = turn.finish(stream),
        |turn, stream| _ = turn.join(stream, &turn.group(1)).map(|member| member.finish()),
    ];
    for (call, is_in_batch) in calls.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&server);
        let close_and_post =
            move |to: &moorline_core::ConnectionRef| to.close(0, "").and(to.post(stream, "1".into())).unwrap();
        let job = move |turn: &mut Turn<'_>| {
            (!is_in_batch).then(|| close_and_post(&turn.handle()));
            call(turn, stream);
        };
        server.connection.run(job).unwrap();
        is_in_batch.then(|| close_and_post(&server.connection));
        world.quieten();
        assert_ne!(client.read(stream), whole(b""));
        assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: false }));
    }
}

#[test]
fn a_join_that_waits_for_a_post_has_taken_its_stream_already() {
    let calls: [fn(&mut Turn<'_>, StreamId) -> Option<SendError>; 5] = [
        |turn, stream| turn.finish(stream).err(),
        |turn, stream| turn.post(stream, b"x").err(),
        |turn, stream| turn.send(stream, b"x").err(),
        |turn, stream| turn.writer(stream).err(),
        |turn, stream| turn.join(stream, &turn.group(2)).err(),
    ];
    for call in calls {
        let (mut world, client, server) = World::connected(|_| {});
        let (stream, (joins, joined), (outcomes, outcome)) =
            (world.open(&server), std::sync::mpsc::channel(), std::sync::mpsc::channel());
        let to = &server.connection;
        to.run(move |turn| joins.send(turn.join_with(stream, &turn.group(1), b"2").unwrap()).unwrap()).unwrap();
        to.run(move |turn| outcomes.send(call(turn, stream)).unwrap()).and(to.post(stream, "1".into())).unwrap();
        world.quieten();
        assert_eq!(outcome.try_recv(), Ok(Some(SendError::NotOpen)));
        world[SERVER].endpoint.group(1).publish(b"3").unwrap();
        joined.try_recv().unwrap().finish();
        world.quieten();
        assert_eq!(client.read(stream), whole(b"123"));
    }
}

#[test]
fn a_turn_cannot_post_to_a_stream_that_a_writer_has_and_both_ends_hear_of_that() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let (mut writer, refusal) = world.turn(&server, move |turn| {
        turn.post(stream, b"1").unwrap();
        let (mut writer, connection) = (turn.writer(stream).unwrap(), turn.handle());
        // Another thread's write waits behind a closure, so a post could not be put in its order.
        let go_first = move || {
            connection.run(|_| {}).unwrap();
            writer.post("2".into()).unwrap();
            writer
        };
        let mut writer = std::thread::spawn(go_first).join().unwrap();
        writer.post("3".into()).unwrap();
        (writer, turn.post(stream, b"4"))
    });
    assert_eq!((refusal, writer.finish()), (Err(SendError::NotOpen), Err(SendError::NotOpen)));
    world.quieten();
    assert_eq!(client.read_end(stream), Some(Err(moorline_core::ReadError::Reset(0))));
}
