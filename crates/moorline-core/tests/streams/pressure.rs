//! Who counts as having stopped while memory is short, and what is never discarded for it.

use crate::harness::*;
use moorline_core::SendError;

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
