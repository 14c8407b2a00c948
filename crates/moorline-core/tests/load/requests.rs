//! Requests that each have a stream of their own, at more than the worker can answer.

use crate::harness::*;
use moorline_core::{Dial, Direction, Handler, Turn};
use moorline_sim::world::{Costs, Threads};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

const REQUEST: [u8; 400] = [0; 400];

/// It leaves unread what it cannot send back yet, and every call costs the same.
struct Echo(Threads);

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        self.0.spend(2_000);
        let taken = turn.send(stream, data).unwrap();
        if fin && taken == data.len() {
            turn.finish(stream).unwrap();
        }
        taken
    }
}

#[derive(Default)]
struct Quiz {
    per_second: f64,
    unanswered: usize,
    /// From when each request was due until its answer was whole.
    delays: Vec<Micros>,
}

struct Contestant {
    quiz: Arc<Mutex<Quiz>>,
    rng: StdRng,
    unopened: VecDeque<Instant>,
    open: BTreeMap<StreamId, Instant>,
}

impl Handler for Contestant {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        if self.rng.random_bool(self.quiz.lock().unwrap().per_second / 100.0) {
            self.quiz.lock().unwrap().unanswered += 1;
            self.unopened.push_back(turn.now());
            self.on_streams_available(turn, Bidirectional);
        }
        turn.set_timer(Some(turn.now() + self.rng.random_range(MS..19 * MS)));
    }

    fn on_streams_available(&mut self, turn: &mut Turn<'_>, _: Direction) {
        while !self.unopened.is_empty()
            && let Some(stream) = turn.open_stream(Bidirectional)
        {
            turn.post(stream, &REQUEST).and_then(|()| turn.finish(stream)).unwrap();
            self.open.extend(self.unopened.pop_front().map(|due| (stream, due)));
        }
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if fin {
            let quiz = &mut *self.quiz.lock().unwrap();
            quiz.unanswered -= 1;
            quiz.delays.push(turn.now() - self.open.remove(&stream).unwrap());
        }
        data.len()
    }
}

/// The sorted delays of a surge of 7 s, in which each of 600 phones is as 20.
pub fn delays(per_second: f64, seed: u64) -> Vec<Micros> {
    let (mut world, quiz) = (World::new(), Arc::new(Mutex::new(Quiz { per_second: 0.4, ..Quiz::default() })));
    let (tls, threads) = (world.credentials.server().build().unwrap(), world.threads().clone());
    world.add_server(|setup| {
        setup.partitions = 1;
        setup.server = Some((tls, Arc::new(move |_: &mut Turn<'_>| Echo(threads.clone()))));
    });
    world.add_client(|_| {});
    (world[SERVER].costs, world[SERVER].slowdown) = (Costs { receive_ns: 2_000, ..Costs::GATEWAY }, 20);
    world.recording = false;
    let tls = world.credentials.client().post_quantum(false).build().unwrap();
    for number in 0..600 {
        let (rng, (unopened, open)) = (StdRng::seed_from_u64(seed << 32 | number), Default::default());
        let phone = Box::new(Contestant { quiz: quiz.clone(), rng, unopened, open });
        world[CLIENT].endpoint.dial(Dial::new(tls.clone(), world[SERVER].address, NAME), phone).unwrap();
        world.run_for(5 * MS);
    }
    for (per_second, span) in [(0.4, 3 * SECOND), (per_second, 7 * SECOND), (0.0, 0)] {
        quiz.lock().unwrap().per_second = per_second;
        world.run_for(span);
    }
    world.expect(60 * SECOND, |_| quiz.lock().unwrap().unanswered == 0);
    let mut delays = std::mem::take(&mut quiz.lock().unwrap().delays);
    delays.sort_unstable();
    delays
}

/// Twice what the worker can answer leaves as many seconds of requests waiting as the surge took, in any order of service.
#[test]
fn a_backlog_of_requests_does_not_make_each_dearer() {
    for (per_second, most) in [(12.0, 3 * SECOND), (24.0, 12 * SECOND)] {
        let longest = delays(per_second, 0).pop().unwrap();
        assert!(longest < most, "{longest} µs at {per_second} a second");
    }
}
