//! Random choices, for runs, applications and crowds.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// One of `choices`, each as likely.
pub fn pick<T: Clone>(rng: &mut StdRng, choices: &[T]) -> T {
    choices.choose(rng).expect("there is a choice").clone()
}

/// Choices, each with its weight.
#[derive(Clone, Debug)]
pub struct Weighted<T>(pub Vec<(T, usize)>);

impl<T: Copy> Weighted<T> {
    /// Keeps each of `all` with probability `share`, and varies its weight.
    pub fn subset(rng: &mut StdRng, share: f64, all: &[(T, usize)]) -> Self {
        let keep = |&(choice, weight)| rng.random_bool(share).then(|| (choice, weight * rng.random_range(1..=3)));
        Self(all.iter().filter_map(keep).collect())
    }

    /// `None` if there is no choice.
    pub fn draw(&self, rng: &mut StdRng) -> Option<T> {
        self.0.choose_weighted(rng, |&(_, weight)| weight).ok().map(|&(choice, _)| choice)
    }
}
