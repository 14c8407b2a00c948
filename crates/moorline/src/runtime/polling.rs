//! Whether a worker that is a task, and has nothing to do, lets its runtime sleep or keeps it polling.
//!
//! On a virtual machine, waking an idle CPU takes several times as long as a request's own work. If the peer is near and waits
//! for each answer, polling shortens every wait. If it sends at a pace of its own, or waking is cheap, polling only burns CPU. So
//! it goes on only while waits prove shorter than they were asleep (`journal/handles-polling.md`).

use moorline_core::{Instant, Micros};

/// No wake-up explains a longer wait, so one ends the polling, and none begins among such waits.
const WAIT_MAX: Micros = 400;
/// So many waits are judged together.
const SAMPLE: u64 = 16;
/// After so many samples, sleeps are measured again.
const SPELL: u32 = 256;
/// Fewer good samples may have been luck.
const PROOF: u32 = 4;
/// Attempts that prove nothing take at most one part in this many of the time.
const ATTEMPTS_SHARE: Micros = 50;

#[derive(Default)]
pub(crate) struct Polling {
    idle_since: Instant,
    /// The sample so far.
    waits: u64,
    waited: Micros,
    spell: Option<Spell>,
    next_attempt: Instant,
}

struct Spell {
    began: Instant,
    /// What a sample's waits may add up to.
    allowed: Micros,
    samples: u32,
}

impl Polling {
    pub fn on_idle(&mut self, now: Instant) {
        self.idle_since = now;
    }

    pub fn goes_on(&self, now: Instant) -> bool {
        let wait = now - self.idle_since;
        self.spell.as_ref().is_some_and(|spell| wait < WAIT_MAX && self.waited + wait < spell.allowed)
    }

    /// Work from this process's own tasks interrupts a wait, and only an `event` from outside ends it.
    pub fn on_work(&mut self, now: Instant, is_event: bool) {
        let (wait, was_polling) = (now - self.idle_since, self.goes_on(now));
        (self.waits, self.waited) = (self.waits + u64::from(is_event), self.waited + wait);
        match &mut self.spell {
            Some(spell) if !was_polling => {
                if spell.samples < PROOF {
                    let spent = self.idle_since - spell.began + wait.min(WAIT_MAX);
                    self.next_attempt = spell.began + ATTEMPTS_SHARE * spent;
                }
                self.spell = None;
            }
            None if wait >= WAIT_MAX || self.waited >= SAMPLE * WAIT_MAX || now < self.next_attempt => {}
            _ if self.waits < SAMPLE => return,
            Some(spell) if spell.samples < SPELL => spell.samples += 1,
            Some(_) => self.spell = None,
            None => self.spell = Some(Spell { began: now, allowed: self.waited * 3 / 4, samples: 0 }),
        }
        (self.waits, self.waited) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    #[derive(Default)]
    struct Worker {
        polling: Polling,
        now: Instant,
    }

    impl Worker {
        /// The share of its idle time in which it polls. `wait` is told whether it does as that wait begins.
        fn share(&mut self, mut wait: impl FnMut(bool) -> Micros) -> f64 {
            let (mut polled, mut idle) = (0, 0);
            for _ in 0..20_000 {
                self.polling.on_idle(self.now);
                let wait = wait(self.polling.goes_on(self.now));
                polled += (0..wait).take_while(|&passed| self.polling.goes_on(self.now + passed)).count();
                self.polling.on_work(self.now + wait, true);
                (self.now, idle) = (self.now + wait + 10, idle + wait);
            }
            polled as f64 / idle as f64
        }
    }

    fn near_peer(polls: bool) -> Micros {
        if polls { 20 } else { 140 }
    }

    #[test]
    fn it_polls_while_that_shortens_the_waits() {
        let mut worker = Worker::default();
        assert!(worker.share(near_peer) > 0.95);
        assert!(worker.share(|_| 20_000) < 1e-5);
        assert!(worker.share(near_peer) > 0.95);
    }

    #[test]
    fn it_never_polls_for_a_distant_peer_or_short_bursts() {
        assert_eq!(Worker::default().share(|_| WAIT_MAX), 0.0);
        let mut bursts = [30; 10].into_iter().chain([16_000]).cycle();
        assert_eq!(Worker::default().share(|_| bursts.next().unwrap()), 0.0);
    }

    #[test]
    fn it_hardly_polls_for_a_peer_with_a_pace_of_its_own() {
        let mut rng = StdRng::seed_from_u64(1);
        for gap in [20, 50, 150, 350] {
            let even = Worker::default().share(|_| gap);
            let random = Worker::default().share(|_| (gap as f64 * -rng.random::<f64>().ln()) as Micros);
            assert!(even < 0.03 && random < 0.05, "{even} and {random} at gaps of {gap} µs");
        }
    }

    #[test]
    fn a_pace_that_rises_passes_for_a_gain_only_until_sleeps_are_measured_again() {
        let (mut worker, mut gaps) = (Worker::default(), [300; SAMPLE as usize].into_iter());
        assert!(worker.share(|_| gaps.next().unwrap_or(50)) > 0.1);
        assert!(worker.share(|_| 50) < 0.03);
    }

    #[test]
    fn its_own_tasks_cannot_keep_it_polling() {
        let mut worker = Worker::default();
        worker.share(near_peer);
        let Worker { mut polling, now } = worker;
        let polls = |step: &u64| {
            polling.on_idle(now + 100 * step);
            let polls = polling.goes_on(now + 100 * step);
            polling.on_work(now + 100 * (step + 1), false);
            polls
        };
        assert!((1..20).contains(&(0..1000).filter(polls).count()));
    }
}
