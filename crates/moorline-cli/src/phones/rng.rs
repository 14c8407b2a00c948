//! Keyed words for content, and the seeded distributions that workloads use.

use super::clock::{Micros, from_secs};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng as _, SeedableRng};
use rand_distr::{Exp1, StandardNormal};

/// Word `index` of the SplitMix64 sequence that starts at `key`. Checkers need them in any order.
pub fn word(key: u64, index: u64) -> u64 {
    let mut z = key.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

/// A key that depends on every part and on their order.
pub fn derive(parts: &[u64]) -> u64 {
    parts.iter().fold(0, |key, &part| word(key, part))
}

pub struct Rng(SmallRng);

impl Rng {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random::<f64>() < probability
    }

    /// Uniform in `[0, bound)`, or 0 if `bound` is 0.
    pub fn below(&mut self, bound: u64) -> u64 {
        self.0.random_range(0..bound.max(1))
    }

    pub fn index(&mut self, len: usize) -> usize {
        self.below(len as u64) as usize
    }

    /// Log-uniform over the integers from `lo` to `hi`, both included.
    pub fn log_uniform(&mut self, [lo, hi]: [u64; 2]) -> u64 {
        let ratio = (hi as f64 + 1.0) / lo as f64;
        ((lo as f64 * ratio.powf(self.0.random())) as u64).clamp(lo, hi)
    }

    /// Log-normal with mean 1.
    pub fn log_normal(&mut self, sigma: f64) -> f64 {
        (sigma * self.0.sample::<f64, _>(StandardNormal) - sigma * sigma / 2.0).exp()
    }

    /// The wait for the next arrival of a Poisson process.
    pub fn poisson_wait(&mut self, per_second: f64) -> Micros {
        from_secs(self.0.sample::<f64, _>(Exp1) / per_second)
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }
}
