//! A page's unidirectional stream, of which the application hears only once its prefix has come.

use crate::scene::*;
use moorline_core::{Handler, Service, Turn};

const WHOLE: &[u8] = b"\x40\x54\0message";

#[derive(Clone, Copy)]
struct Refuser(fn(&mut Turn<'_>, StreamId));

impl Service for Refuser {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(*self)
    }
}

impl Handler for Refuser {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.0(turn, stream);
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
        panic!("it was offered what it had refused")
    }
}

fn refusing(refuser: Refuser) -> (World, RawId) {
    let mut world = world_with(|setup| {
        with_layer(setup);
        setup.server.as_mut().unwrap().1 = Arc::new(refuser);
    });
    let raw = add_raw(&mut world, SERVER, |_| {});
    open_raw(&mut world, raw);
    (world, raw)
}

#[test]
fn bytes_that_come_with_the_prefix_of_a_stream_that_is_refused_are_neither_offered_nor_confirmed() {
    let refusers = [Refuser(|turn, stream| turn.stop(stream, 5)), Refuser(|turn, _| turn.close(5, ""))];
    for (refuser, ahead) in refusers.into_iter().flat_map(|it| [0, 1, 2].map(|ahead| (it, ahead))) {
        let (mut world, raw) = refusing(refuser);
        send(&mut world, raw, 14, 0, &WHOLE[..ahead], false);
        world[raw].acks = false;
        let number = *world[raw].next_number();
        send(&mut world, raw, 14, ahead, &WHOLE[ahead..], true);
        world.quieten();
        let covers = |frame: Frame<'_>| matches!(frame, Frame::Ack(ack) if ack.ranges().any(|it| it.contains(&number)));
        assert!(!world[raw].has_received(covers), "its FIN was acknowledged before a stop was");
    }
}

#[test]
fn bytes_that_overtook_the_prefix_are_not_offered_to_a_handler_that_refuses_their_stream() {
    for refuser in [Refuser(|turn, stream| turn.stop(stream, 5)), Refuser(|turn, stream| turn.discard(stream))] {
        let (mut world, raw) = refusing(refuser);
        send(&mut world, raw, 14, 3, &WHOLE[3..], false);
        send(&mut world, raw, 14, 0, &WHOLE[..3], false);
        assert_eq!(world[SERVER].count(Metric::Panics), 0);
    }
}

/// Streams 6 and 10 may be QPACK's, on which Chromium never sends.
#[test]
fn a_drain_waits_for_an_upload_whose_prefix_is_late() {
    for (stream, early) in [(6, 0..1), (14, 0..2), (14, 3..5), (6, 3..5)] {
        let (mut world, raw, server) = raw_session(|_| {});
        send(&mut world, raw, stream, early.start, &WHOLE[early], false);
        world[SERVER].endpoint.drain(1000, Duration::from_secs(10), 9);
        world.run_for(3 * SECOND);
        send(&mut world, raw, stream, 0, WHOLE, true);
        assert_eq!(server.read(StreamId(stream)), Reading { data: b"message".into(), end: Some(Ok(())) });
        assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }));
    }
}
