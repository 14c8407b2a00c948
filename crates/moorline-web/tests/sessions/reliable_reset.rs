//! RESET_STREAM_AT, both ways.

use crate::deploys::{deploy, echoing};
use crate::scene::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const STREAM: StreamId = StreamId(4);
const PREFIX: &[u8] = b"\x40\x41\0";

fn reset_at(stream: StreamId, final_size: usize, reliable_size: usize) -> Frame<'static> {
    Frame::ResetStreamAt {
        stream,
        code: FIRST_CODE + 7,
        final_size: final_size as u64,
        reliable_size: reliable_size as u64,
    }
}

/// More streams than the server allows at once, so one that was never freed would end the connection.
#[test]
fn in_any_order_the_reader_gets_the_reliable_bytes_and_then_the_reset() {
    let (mut world, raw, server) = raw_session(|_| {});
    for seed in 0..2000 {
        let (rng, stream) = (&mut StdRng::seed_from_u64(seed), StreamId(6 + 4 * seed));
        let written = [b"\x40\x54\0", &pattern(rng.random_range(0..40))[..]].concat();
        let reliable = rng.random_range(3..=written.len());
        let sizes = [reliable, rng.random_range(reliable..=written.len())];
        let mut frames = Vec::from(sizes.map(|size| reset_at(stream, written.len(), size)));
        let step = rng.random_range(2..20);
        for (offset, data) in (0..).step_by(step).zip(written.chunks(step)) {
            if offset < reliable as u64 || rng.random() {
                frames.push(Frame::Stream { stream, offset, data, fin: false });
            }
        }
        frames.shuffle(rng);
        for packet in frames.chunks(rng.random_range(1..5)) {
            world[raw].send(packet);
            world.run_for(RTT);
        }
        let Reading { data, end } = server.read(stream);
        assert!(data.len() >= reliable - 3 && written[3..].starts_with(&data), "seed {seed}");
        assert_eq!(end, Some(Err(ReadError::Reset(7))), "seed {seed}");
    }
}

#[test]
fn a_fin_that_was_overtaken_does_not_hide_the_reset() {
    let (mut world, raw, server) = raw_session(|_| {});
    world[raw].send(&[reset_at(STREAM, 7, 5)]);
    send(&mut world, raw, 4, 0, &[PREFIX, b"ahoy"].concat(), true);
    assert_eq!(server.read(STREAM), Reading { data: b"ahoy".into(), end: Some(Err(ReadError::Reset(7))) });
}

#[test]
fn a_plain_reset_ends_the_wait() {
    let (mut world, raw, server) = raw_session(|_| {});
    world[raw].send(&[reset_at(STREAM, 9, 9)]);
    send(&mut world, raw, 4, 0, PREFIX, false);
    assert_eq!(server.read_end(STREAM), None);
    world[raw].send(&[Frame::ResetStream { stream: STREAM, code: FIRST_CODE + 7, final_size: 9 }]);
    world.expect(RTT, |_| server.read_end(STREAM) == Some(Err(ReadError::Reset(7))));
}

#[test]
fn a_reader_that_leaves_half_a_message_hears_of_the_reset() {
    let (mut world, raw, server) = raw_session(|_| {});
    server.log().paused = true;
    world[raw].send(&[reset_at(STREAM, 9, 5)]);
    send(&mut world, raw, 4, 0, &[PREFIX, b"ah"].concat(), false);
    assert_eq!(server.read_end(STREAM), Some(Err(ReadError::Reset(7))));
    assert_eq!(world.turn(&server, |turn| turn.unread(STREAM).0.len()), 0);
}

#[test]
fn streams_that_are_stopped_or_discarded_while_their_reset_waits_are_freed() {
    let (mut world, raw, server) = raw_session(|_| {});
    for index in 0..2000 {
        let stream = StreamId(6 + 4 * index);
        world[raw].send(&[reset_at(stream, 9, 5)]);
        send(&mut world, raw, stream.0, 0, b"\x40\x54\0", false);
        world.turn(&server, move |turn| if index % 2 == 0 { turn.stop(stream, 0) } else { turn.discard(stream) });
    }
    assert_eq!((server.error(), server.log().opened.len()), (None, 2000));
}

#[test]
fn a_successor_waits_for_the_same_bytes_and_takes_them_for_no_end() {
    let mut world = world_with(echoing);
    let raw = add_raw(&mut world, SERVER, |_| {});
    open_raw(&mut world, raw);
    world[raw].send(&[reset_at(STREAM, 7, 7)]);
    send(&mut world, raw, 4, 0, PREFIX, false);
    deploy(&mut world, SERVER, echoing);
    send(&mut world, raw, 4, 3, b"ah", false);
    assert_eq!(received(&world[raw], 4), b"ah");
    send(&mut world, raw, 4, 5, b"oy", false);
    assert!(world[raw].has_received(|frame| matches!(frame, Frame::ResetStream { stream: STREAM, .. })));
    assert!(!world[raw].has_received(|frame| matches!(frame, Frame::Stream { fin: true, .. })));
}

#[test]
fn our_reset_keeps_the_prefix_where_there_is_one_and_the_peer_wants_it() {
    let (mut world, raw, server) = raw_session(|setup| setup.parameters.reset_stream_at = true);
    send(&mut world, raw, 4, 0, PREFIX, false);
    let [ours, stopped] = [(); 2].map(|()| world.open(&server));
    world.turn(&server, move |turn| [ours, STREAM].map(|stream| turn.reset(stream, 7)));
    world[raw].send(&[Frame::StopSending { stream: stopped, code: FIRST_CODE + 7 }]);
    world.run_for(SECOND);
    let plain = |stream, final_size| Frame::ResetStream { stream, code: FIRST_CODE + 7, final_size };
    for expected in [reset_at(ours, 3, 3), plain(STREAM, 0), plain(stopped, 3)] {
        assert!(world[raw].has_received(|frame| frame == expected), "{expected:?}");
    }
}

#[test]
fn reliable_bytes_that_come_ahead_of_their_session_are_offered() {
    let mut world = world_with(with_layer);
    let raw = add_raw(&mut world, SERVER, |_| {});
    send(&mut world, raw, 6, 0, b"\x40\x54\0ahoy", false);
    world[raw].send(&[reset_at(StreamId(6), 9, 7)]);
    open_raw(&mut world, raw);
    repeat_if_unacknowledged(&mut world, raw, reset_at(StreamId(6), 9, 7));
    let read = world[SERVER].accepted().pop().unwrap().read(StreamId(6));
    assert_eq!(read.end, Some(Err(ReadError::Reset(7))));
    assert_eq!(read.data, b"ahoy", "reliable bytes were lost");
}

#[test]
fn a_stream_that_is_stopped_before_its_reset_is_told_holds_no_memory() {
    /// It reads nothing, and stops the stream at any datagram.
    struct Stopper;
    impl moorline_core::Handler for Stopper {
        fn on_data(&mut self, _: &mut moorline_core::Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
            0
        }

        fn on_datagram(&mut self, turn: &mut moorline_core::Turn<'_>, _: &[u8]) {
            turn.stop(STREAM, 0);
        }
    }
    let mut world = world_with(|setup| {
        with_layer(setup);
        setup.server.as_mut().unwrap().1 = std::sync::Arc::new(|_: &mut moorline_core::Turn<'_>| Stopper);
    });
    let raw = add_raw(&mut world, SERVER, |_| {});
    open_raw(&mut world, raw);
    send(&mut world, raw, 4, 0, &[PREFIX, &pattern(1000)].concat(), false);
    world[raw].send(&[reset_at(STREAM, 1003, 1003), Frame::Datagram(b"\0")]);
    world.run_for(SECOND);
    assert_eq!(world[SERVER].count(Metric::HeldBytes), 0);
}
