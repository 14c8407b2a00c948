//! A receive rate holds back the application's bytes, and none of the session's own.

use crate::scene::*;
use moorline_core::{Handler, Service, Turn};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const PREFIX: &[u8] = b"\x40\x41\0";
/// A DATA frame with a close capsule: code 7, "bye".
const CLOSE: &[u8] = b"\0\x0a\x68\x43\x07\0\0\0\x07bye";
const H3_NO_ERROR: u64 = 0x100;
const SESSION_GONE: u64 = 0x170d_7b68;

/// A datagram has used up the next second's worth.
fn spent() -> (World, RawId, App) {
    let (mut world, raw, server) = raw_session(|_| {});
    world.turn(&server, |turn| turn.set_receive_rate(Some(200)));
    world[raw].send(&[Frame::Datagram(&[0; 500])]);
    (world, raw, server)
}

#[test]
fn a_pages_close_keeps_its_code_and_the_bytes_that_wait() {
    let (mut world, raw, server) = spent();
    send(&mut world, raw, 4, 0, &[PREFIX, &pattern(900)].concat(), false);
    assert!(server.read_len(StreamId(4)) < 48);
    send(&mut world, raw, 0, CONNECT.len(), CLOSE, true);
    world[raw].send(&[
        Frame::ResetStream { stream: StreamId(4), code: SESSION_GONE, final_size: 903 },
        Frame::ApplicationClose { code: H3_NO_ERROR, reason: b"" },
    ]);
    world.run_for(RTT);
    assert_eq!((server.error(), server.read_len(StreamId(4))), (peer_closed(7, "bye"), 900));
}

#[test]
fn unread_bytes_never_include_the_prefix() {
    for prefix in [PREFIX, b"\xc0\0\0\0\0\0\0\x41\xc0\0\0\0\0\0\0\0"] {
        for order in permutations(&[(0, 1), (1, 20), (20, prefix.len() + 100)]) {
            let (mut world, raw, server) = spent();
            let written = [prefix, &pattern(100)].concat();
            order.iter().for_each(|&(from, to)| send(&mut world, raw, 4, from, &written[from..to], false));
            let unread = world.turn(&server, |turn| turn.unread(StreamId(4)).0.to_vec());
            assert_eq!([server.read(StreamId(4)).data, unread].concat(), pattern(100));
        }
    }
}

#[test]
fn a_short_streams_end_still_waits() {
    let (mut world, raw, server) = spent();
    send(&mut world, raw, 4, 0, PREFIX, true);
    assert_eq!(server.read_end(StreamId(4)), None);
    world.expect(2 * SECOND, |_| server.read_end(StreamId(4)) == Some(Ok(())));
}

#[test]
fn a_drain_waits_for_an_upload_of_which_nothing_was_offered() {
    let (mut world, raw, server) = spent();
    let written = [b"\x40\x54\0", &pattern(200)[..]].concat();
    send(&mut world, raw, 6, 0, &written[..100], false);
    world[SERVER].endpoint.drain(1000, Duration::from_secs(30), 9);
    world.run_for(SECOND);
    send(&mut world, raw, 6, 100, &written[100..], true);
    world.expect_whole(0, &server, StreamId(6), 200);
}

/// Sets a rate as its session begins, and counts what it is offered.
#[derive(Clone, Default)]
struct Limiter(Arc<AtomicUsize>);

impl Service for Limiter {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        turn.set_receive_rate(Some(200));
        Box::new(self.clone())
    }
}

impl Handler for Limiter {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        self.0.fetch_add(data.len(), Relaxed);
        data.len()
    }
}

fn send_ahead_of_the_request(is_reset: bool) {
    let limiter = Limiter::default();
    let mut world = world_with(|setup| {
        with_layer(setup);
        setup.server.as_mut().unwrap().1 = Arc::new(limiter.clone());
    });
    let raw = add_raw(&mut world, SERVER, |_| {});
    send(&mut world, raw, 6, 0, &[b"\x40\x54\0", &pattern(1000)[..]].concat(), false);
    let reset = Frame::ResetStreamAt { stream: StreamId(6), code: FIRST_CODE, final_size: 1003, reliable_size: 1003 };
    if is_reset {
        world[raw].send(&[reset]);
        world.quieten();
    }
    open_raw(&mut world, raw);
    if is_reset {
        repeat_if_unacknowledged(&mut world, raw, reset);
    }
    assert!(limiter.0.load(Relaxed) <= 300, "{:?} bytes passed", limiter.0);
    world.expect(5 * SECOND, |_| limiter.0.load(Relaxed) == 1000);
}

#[test]
fn a_stream_that_came_ahead_of_the_request_keeps_to_the_rate() {
    send_ahead_of_the_request(false);
}

#[test]
fn the_reliable_bytes_of_a_stream_that_was_reset_ahead_of_the_request_keep_to_the_rate() {
    send_ahead_of_the_request(true);
}
