//! What one seed's two applications do, and on what path.

use crate::choice::pick;
use crate::script::{MS, Micros, SECOND};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

/// When the phone reads. It never changes its mind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Habit {
    /// Only what it can send back.
    Echoes,
    /// It answers a stream's first byte and finishes, and reads nothing at all until it has that answer's outcome.
    AwaitsDelivery,
    /// It reads a stream once its own half of that has failed, and until then may send a tick each second.
    AwaitsStop { ticks: bool },
}

/// One of the gateway's last calls, with its stream's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Call {
    Finish(usize),
    DropReader(usize),
    Discard(usize),
    Close,
    /// The connection passes through its record, as in a take-over.
    Reload,
}

#[derive(Debug)]
pub(super) struct Scene {
    pub one_way: Micros,
    pub loss: f64,
    pub habit: Habit,
    /// What the gateway first posts on each stream. It never reads.
    pub posts: Vec<usize>,
    /// Each with the pause before it.
    pub calls: Vec<(Micros, Call)>,
}

impl Scene {
    pub fn draw(rng: &mut StdRng) -> Self {
        let awaits_stop = Habit::AwaitsStop { ticks: rng.random() };
        let habit =
            pick(rng, &[Habit::Echoes, Habit::Echoes, Habit::AwaitsDelivery, Habit::AwaitsDelivery, awaits_stop]);
        let posts = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| pick(rng, &[100, 20_000, 70_000, 300_000])));
        // Neither a close nor a discard stops a stream that its peer has not finished.
        let must_drop = habit == awaits_stop;
        let closes = !must_drop && rng.random();
        let mut calls = Vec::from_iter(closes.then_some(Call::Close));
        calls.extend(rng.random_bool(0.3).then_some(Call::Reload));
        for stream in 0..posts.len() {
            calls.extend(rng.random_bool(0.7).then_some(Call::Finish(stream)));
            let leaves = if must_drop || rng.random() { Call::DropReader(stream) } else { Call::Discard(stream) };
            calls.extend((!closes || rng.random()).then_some(leaves));
        }
        calls.shuffle(rng);
        let calls = calls.into_iter().map(|call| (pick(rng, &[0, 0, 0, 5 * MS, 100 * MS, SECOND]), call)).collect();
        Self { one_way: pick(rng, &[MS, 20 * MS, 50 * MS]), loss: pick(rng, &[0.0, 0.0, 0.03]), habit, posts, calls }
    }

    pub fn position(&self, call: Call) -> Option<usize> {
        self.calls.iter().position(|&(_, it)| it == call)
    }

    /// Whether `first` is made, and `second` is not made before it.
    pub fn precedes(&self, first: Call, second: Call) -> bool {
        self.position(first).is_some_and(|first| self.position(second).is_none_or(|second| first < second))
    }
}
