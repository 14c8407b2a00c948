//! Knots: a gateway makes its last calls in any order, to a phone that reads only once something else has happened.
//!
//! The plain seeds' applications read whether or not they can write, and all read on in the finale, which unties every wait
//! of two ends for each other. Here nobody helps.

mod phone;
mod scene;

use crate::check::{Verdict, demand};
use crate::run::{Report, panics};
use crate::script::*;
use moorline_core::{Dial, SendError};
use phone::Phone;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use scene::{Call, Habit, Scene};
use std::time::Duration;

/// Far more than the largest scene needs on the worst path. It is the close's timeout too.
const PATIENCE: Micros = 40 * SECOND;

/// Plays one knot. The same seed always gives the same report.
pub fn run_knot(seed: u64) -> Report {
    let mut rng = StdRng::seed_from_u64(seed);
    let scene = Scene::draw(&mut rng);
    let (verdict, panic) = panics::watch(|| Knot::new(&scene, rng).play());
    Report {
        violation: verdict.and_then(Result::err).or(panic),
        reached: Default::default(),
        trace: format!("seed {seed}: {scene:?}\n"),
    }
}

struct Knot<'a> {
    scene: &'a Scene,
    world: World,
    gateway: App,
    phone: App,
}

fn stream(index: usize) -> StreamId {
    StreamId::new(Side::Server, Bidirectional, index as u64)
}

impl<'a> Knot<'a> {
    fn new(scene: &'a Scene, mut rng: StdRng) -> Self {
        let mut world = World::new();
        (world.one_way, world.recording) = (scene.one_way, false);
        let mut world = world.with_pair(|config| config.transport.close_timeout = Duration::from_micros(PATIENCE));
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        let phone = world.dial_through(CLIENT, dial, |recorder| Phone::new(scene.habit, recorder));
        world.quieten();
        let gateway = world[SERVER].accepted().pop().expect("the path is clean");
        gateway.log().paused = true;
        let loss = scene.loss;
        world.set_link(move |_| if rng.random_bool(loss) { Fate::Lose } else { Fate::Pass });
        Self { scene, world, gateway, phone }
    }

    fn play(mut self) -> Verdict {
        for &len in &self.scene.posts {
            _ = self.gateway.connection.run(move |turn| {
                let stream = turn.open_stream(Bidirectional).expect("the phone allows it");
                turn.post(stream, &pattern(len)).expect("one message always fits");
            });
        }
        for &(pause, call) in &self.scene.calls {
            // Calls with no pause between them share a batch.
            if pause > 0 {
                self.world.run_for(pause);
            }
            self.make(call);
        }
        let deadline = self.world.now + PATIENCE + SECOND;
        while self.judge().is_err() && self.world.now < deadline {
            self.world.run_for(100 * MS);
        }
        self.judge()
    }

    fn make(&mut self, call: Call) {
        let (connection, now) = (&self.gateway.connection, self.world.now);
        match call {
            // A close refuses it, and then confirms nothing.
            Call::Finish(_) if !self.scene.precedes(call, Call::Close) => {}
            Call::Finish(index) => _ = connection.finish(stream(index)),
            Call::DropReader(index) => _ = connection.run(move |turn| turn.drop_reader(stream(index))),
            Call::Discard(index) => _ = connection.run(move |turn| turn.discard(stream(index))),
            Call::Close => _ = connection.close(0, ""),
            Call::Reload => {
                self.world.run_for(0);
                self.world[SERVER].partitions().for_each(|partition| _ = partition.reload_all(now));
            }
        }
    }

    /// An echo gives up at a stop, which a reader that is dropped ahead of both the finish and the close may send at once.
    fn may_be_given_up(&self, index: usize) -> bool {
        let is_before = |call| self.scene.precedes(Call::DropReader(index), call);
        self.scene.habit == Habit::Echoes && is_before(Call::Finish(index)) && is_before(Call::Close)
    }

    /// Whether all has concluded as it must.
    fn judge(&self) -> Verdict {
        let Self { scene, gateway, phone, .. } = self;
        let (closes, mut is_all_owed) = (scene.position(Call::Close).is_some(), true);
        for (index, &len) in scene.posts.iter().enumerate() {
            let (id, outcome) = (stream(index), gateway.send_end(stream(index)));
            if self.may_be_given_up(index) && matches!(phone.send_end(id), Some(Err(SendError::Stopped(_)))) {
                is_all_owed = false;
                continue;
            }
            let read = phone.read_len(id);
            demand!(read == len, "P1 knot", "the phone has {read} of stream {id}'s {len} bytes: {outcome:?}");
            if scene.precedes(Call::Finish(index), Call::Close) {
                demand!(outcome == Some(Ok(())), "P1 knot", "the gateway's half of stream {id} has {outcome:?}");
            }
            let is_told = closes || scene.position(Call::DropReader(index)).is_none() || phone.send_end(id).is_some();
            demand!(is_told, "P1 knot", "the phone was never told that stream {id} has no reader");
        }
        let is_right = match gateway.error() {
            Some(ConnectionError::Closed { delivered }) => delivered || !is_all_owed,
            error => !closes && error.is_none(),
        };
        demand!(is_right, "P1 knot", "the gateway's connection has {:?}", gateway.error());
        Ok(())
    }
}
