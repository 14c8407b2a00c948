//! Peers that stop reading, and hold memory that others need.

use crate::harness::*;
use moorline_core::{ReadError, SendError};

#[test]
fn a_peer_that_stops_reading_cannot_keep_newcomers_out() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
    client.log().paused = true;
    let stream = world.open(&server);
    // Less the stream's window, this stays between three quarters of the budget and all of it.
    world.turn(&server, move |turn| turn.post(stream, &pattern(210_000))).unwrap();
    world.run_for(SECOND / 2);
    assert_eq!(server.send_end(stream), None, "a short pause is not deafness");

    world.run_for(SECOND);
    let newcomer = world.dial();

    world.expect(SECOND, |_| newcomer.log().confirmed);
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
    assert_eq!(client.error(), None);
}

#[test]
fn a_stream_evicted_at_its_reader_is_not_delivered_at_its_sender_when_the_stop_is_lost() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 30_000);
    server.log().paused = true;
    let streams = [world.open(&client), world.open(&client)];
    world.set_link(|datagram| match datagram.has(|frame| matches!(frame, Frame::StopSending { .. })) {
        true => Fate::Lose,
        false => Fate::Pass,
    });
    for (stream, len) in streams.into_iter().zip([20_000, 12_000]) {
        world.write(&client, stream, pattern(len), false);
        world.run_for(5 * RTT);
    }
    world.expect(SECOND, |_| server.read_end(streams[0]) == Some(Err(ReadError::Overflow)));

    world.write(&client, streams[0], vec![], true);
    world.run_for(2 * RTT);
    world.heal();
    world.expect(2 * SECOND, |_| client.send_end(streams[0]).is_some() || client.error().is_some());
    assert_eq!((client.send_end(streams[0]), client.peer_failure()), (None, Some(Code::INTERNAL_ERROR)));
}

#[test]
fn a_peer_that_leaves_gaps_cannot_keep_newcomers_out() {
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    for index in 0..5 {
        let stream = StreamId::new(Side::Client, Bidirectional, index);
        world[raw].send(&[Frame::Stream { stream, offset: 32_000, data: b"x", fin: false }]);
    }
    world.run_for(SECOND / 2);
    // Each holds its whole window, and 16 bytes that record the gap.
    assert_eq!(world.stats(&server).held_bytes, 5 * (32_001 + 16));

    world.run_for(SECOND);
    let newcomer = world.dial();

    world.expect(SECOND, |_| newcomer.log().confirmed);
    assert!(world[raw].has_received(|frame| matches!(frame, Frame::StopSending { code: 1, .. })));
    assert_eq!(server.error(), None);
}

#[test]
fn a_shared_message_waits_whole_for_a_reader_that_pauses() {
    let (mut world, client, server) = World::connected(|_| {});
    client.log().paused = true;
    let stream = world.open(&server);
    let message = bytes::Bytes::from(pattern(100_000));
    let posted = message.clone();
    world.turn(&server, move |turn| turn.post_bytes(stream, posted).and_then(|()| turn.finish(stream))).unwrap();
    world.run_for(SECOND);
    assert!(!message.is_unique(), "it was copied");

    world.resume(&client, stream);
    world.expect_whole(SECOND, &client, stream, message.len());
}

#[test]
fn a_fresh_gap_in_a_slow_stream_is_not_taken_for_hoarding() {
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    let id = |index| StreamId::new(Side::Client, Bidirectional, index);
    let piece = |index, offset, data| [Frame::Stream { stream: id(index), offset, data, fin: false }];
    (0..5).for_each(|index| world[raw].send(&piece(index, 0, b"x")));
    world.run_for(3 * SECOND);
    (0..5).for_each(|index| world[raw].send(&piece(index, 32_000, b"x")));
    let is_stop = |frame: Frame<'_>| matches!(frame, Frame::StopSending { .. });

    world.run_for(SECOND / 2);
    assert!(!world[raw].has_received(is_stop), "a retransmission may still be on its way");
    assert!(world.stats(&server).held_bytes > 200_000 / 8 * 5);

    // A trickle into the gap buys no more time.
    (0..5).for_each(|index| world[raw].send(&piece(index, 1, b"x")));
    world.run_for(SECOND * 4 / 10);
    assert!(!world[raw].has_received(is_stop));
    // Nothing but its own deadline wakes the worker.
    world.run_for(SECOND * 2 / 10 + 2 * RTT);
    assert!(world[raw].has_received(is_stop));
}
