//! What the application says about its streams for a drain's sake, and what it does when it hears of one.

use super::State;
use crate::check::Call;
use moorline_core::{StreamId, Turn};
use rand::Rng;
use rand::rngs::StdRng;

#[derive(Clone, Copy)]
pub(super) struct Manner {
    /// A bit for each stream, by its ID, set if it is lasting.
    lasting: u64,
    on_notice: Reaction,
}

#[derive(Clone, Copy)]
enum Reaction {
    None,
    Finishes,
    /// It says the opposite of each stream.
    ThinksAgain,
}

impl Manner {
    /// From a copy, which leaves every other draw of the seed as it was.
    pub fn draw(rng: &StdRng) -> Self {
        let rng = &mut rng.clone();
        let lasting = [0, u64::MAX, rng.random()][rng.random_range(0..3)];
        let reactions = [Reaction::None, Reaction::None, Reaction::Finishes, Reaction::ThinksAgain];
        Self { lasting, on_notice: reactions[rng.random_range(0..reactions.len())] }
    }
}

impl State {
    pub(super) fn say_if_lasting(&self, turn: &mut Turn<'_>, stream: StreamId) {
        let is_lasting = self.drain_manner.lasting >> (stream.0 % 64) & 1 == 1;
        turn.set_lasting(stream, is_lasting);
        self.recorder.note_call(self.end, Call::Lasting(stream, is_lasting));
    }

    pub(super) fn on_draining(&mut self, turn: &mut Turn<'_>) {
        self.note(Call::Draining {
            at: turn.now(),
            until: turn.now() + turn.draining().expect("it has just been told"),
        });
        let sendings = Vec::from_iter(self.sendings.keys().copied().filter(|&it| Some(it) != self.match_stream));
        match self.drain_manner.on_notice {
            Reaction::None => {}
            Reaction::Finishes => sendings.into_iter().for_each(|stream| self.finish(Some(turn), stream)),
            Reaction::ThinksAgain => {
                self.drain_manner.lasting = !self.drain_manner.lasting;
                sendings.iter().chain(self.readings.keys()).for_each(|&stream| self.say_if_lasting(turn, stream));
            }
        }
    }
}
