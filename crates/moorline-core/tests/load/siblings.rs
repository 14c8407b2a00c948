//! The streams of a heavy connection share its turns, however small those are.

use crate::crowd::*;
use crate::harness::*;
use moorline_core::{Dial, Handler, StreamWriter, Turn};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

/// It talks enough to be heavy, and counts what comes on each of the gateway's two streams.
struct Talker(Arc<Mutex<[usize; 2]>>, Option<StreamId>);

impl Handler for Talker {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        self.1 = turn.open_stream(Bidirectional);
        turn.post(self.1.unwrap(), &message(3)).unwrap();
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        turn.post(self.1.unwrap(), &message(4)).unwrap();
        turn.set_timer(Some(turn.now() + 5 * MS));
    }

    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if Some(stream) != self.1 {
            self.0.lock().unwrap()[stream.index() as usize] += data.len();
        }
        data.len()
    }
}

fn message(request: u64) -> Vec<u8> {
    [0, request, 0].map(u64::to_ne_bytes).concat()
}

struct Woken(Mutex<bool>);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        *self.0.lock().unwrap() = true;
    }
}

/// A task that sends all that it can whenever it is woken.
struct Task(StreamWriter, Arc<Woken>);

impl Task {
    fn run(&mut self, len: usize) {
        if std::mem::take(&mut *self.1.0.lock().unwrap()) {
            let waker = Waker::from(self.1.clone());
            while let Poll::Ready(taken) = self.0.poll_send(&mut Context::from_waker(&waker), &vec![0; len]) {
                taken.unwrap();
            }
        }
    }
}

/// A bulk writer runs first whenever both are woken. The other begins after the path was cut for `cut`.
/// The talkers make four times the capacity at 25 messages a second.
fn expect_both_move(per_second: f64, cut: Micros) {
    let writers = Arc::new(Mutex::new(Vec::new()));
    let mut world = gateway_with_writers(40, writers.clone());
    let (talkers, read) = (dial_crowd(&mut world, 400, 1.0), Arc::new(Mutex::new([0; 2])));
    let dial = Dial::new(world.credentials.client().build().unwrap(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Talker(read.clone(), None))).unwrap();
    world.run_for(SECOND);
    let writers = std::mem::take(&mut *writers.lock().unwrap());
    let mut tasks: Vec<_> = writers.into_iter().map(|it| Task(it, Arc::new(Woken(Mutex::new(true))))).collect();
    let mut run = |world: &mut World, writers: usize, time: Micros| {
        for _ in 0..time / (5 * MS) {
            tasks.iter_mut().zip([65_536, 2768]).take(writers).for_each(|(task, len)| task.run(len));
            world.run_for(5 * MS);
        }
    };
    talkers.record().per_second = per_second;
    run(&mut world, 1, 4 * SECOND);
    let (server, mended) = (world[SERVER].address, world.now + cut);
    world.set_link(move |it| if it.from == server && it.sent < mended { Fate::Lose } else { Fate::Pass });
    run(&mut world, 1, cut);
    let (mut last, mut longest) = (read.lock().unwrap().map(|len| (len, world.now)), 0);
    for _ in 0..12 * SECOND / (5 * MS) {
        run(&mut world, 2, 5 * MS);
        for (len, (last_len, moved_at)) in read.lock().unwrap().into_iter().zip(&mut last) {
            longest = longest.max(world.now - *moved_at);
            if len > *last_len {
                (*last_len, *moved_at) = (len, world.now);
            }
        }
    }
    assert!(longest <= 3 * SECOND, "a stream waited {longest} µs");
}

#[test]
fn a_writer_moves_beside_a_bulk_writer_that_always_runs_first() {
    expect_both_move(40.0, 0);
}

#[test]
fn a_writer_moves_beside_the_repairs_that_a_cut_left() {
    expect_both_move(25.0, 2 * SECOND);
    expect_both_move(40.0, 2 * SECOND);
}
