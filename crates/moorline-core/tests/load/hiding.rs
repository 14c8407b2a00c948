//! A busy worker spares a group's members that wait for it, and not one that reads slowly beside its own download.

use crate::harness::*;
use moorline_core::{Dial, Handler, Member, SendError, Turn};

/// The server's first stream to each phone.
const ROOM: StreamId = StreamId(3);

/// It reads a download as it comes, and so many bytes of its room in each tenth of a second.
struct Phone {
    rate: usize,
    allowed: usize,
}

impl Handler for Phone {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.allowed = self.rate;
        turn.offer_again(ROOM);
        turn.set_timer(Some(turn.now() + 100 * MS));
    }

    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if stream != ROOM {
            return data.len();
        }
        let taken = data.len().min(self.allowed);
        self.allowed -= taken;
        taken
    }
}

fn join(world: &mut World, rate: usize) -> (App, Member) {
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Phone { rate, allowed: 0 })).unwrap();
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    assert_eq!(world.open(&server), ROOM);
    (server.clone(), world.turn(&server, |turn| turn.join(ROOM, &turn.group(7))).unwrap())
}

#[test]
fn a_slow_reader_cannot_hide_behind_its_download_and_an_eager_one_is_spared() {
    // A round of turns takes a few milliseconds, or several round trips.
    for (slowdown, rate) in [(20, 15_000), (200, 1_000)] {
        let mut world = World::new();
        world.add_server(|setup| setup.partitions = 1);
        world.add_client(|_| {});
        (world.recording, world.one_way) = (false, MS);
        let phones = [rate, usize::MAX, usize::MAX, usize::MAX, usize::MAX].map(|rate| join(&mut world, rate));
        // The room has had over 64 places, so no member is judged at once.
        let crowd = world.turn(&phones[1].0, |turn| {
            let mut join = || turn.open_stream(Unidirectional).map(|it| turn.join(it, &turn.group(7)).unwrap());
            [(); 70].map(|()| join())
        });
        let _last = crowd.into_iter().next_back();
        let download = bytes::Bytes::from(vec![0; 256 << 20]);
        for (server, _) in &phones {
            let stream = world.open(server);
            world.write(server, stream, download.clone(), true);
        }
        (world[SERVER].costs, world[SERVER].slowdown) = (Costs::GATEWAY, slowdown);
        let group = world[SERVER].endpoint.group(7);
        for _ in 0..140 {
            group.publish(&vec![0; 2 * rate + 20_000]).unwrap();
            world.run_for(100 * MS);
        }
        let ends = phones.each_ref().map(|(server, _)| server.send_end(ROOM));
        assert_eq!(ends, [Some(Err(SendError::Overflow)), None, None, None, None], "slowed {slowdown} times");
    }
}
