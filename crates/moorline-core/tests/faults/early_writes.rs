//! Writes that are made while the handshake is running, with no later call to push them out.

use crate::harness::*;
use moorline_core::{Dial, Direction, Handler, Turn};

/// Writes once, at the first moment at which it is given a stream.
struct Eager {
    posts: bool,
}

impl Handler for Eager {
    fn on_streams_available(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        let stream = turn.open_stream(direction).unwrap();
        if self.posts {
            turn.post(stream, &pattern(100)).unwrap();
        } else {
            assert_eq!(turn.send(stream, &pattern(100)), Ok(100));
        }
        turn.finish(stream).unwrap();
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }
}

/// Fault: data queued before the keys exist.
#[test]
fn a_write_made_during_the_handshake_arrives_with_the_clients_finished() {
    for (posts, names) in [(false, 1), (true, 1), (false, 300), (true, 300)] {
        let mut world = World::new();
        world.credentials = Credentials::new(names);
        let mut world = world.with_pair(|config| config.transport.keep_alive = None);
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        let client = world[CLIENT].endpoint.dial(dial, Box::new(Eager { posts })).unwrap();
        client.run(|turn| assert_eq!(turn.open_stream(Unidirectional), None)).unwrap();

        world.expect(3 * RTT, |world| world[SERVER].accepted().len() == 1);

        let stream = StreamId::new(Side::Client, Unidirectional, 0);
        world.expect_whole(0, &world[SERVER].accepted()[0], stream, 100);
    }
}
