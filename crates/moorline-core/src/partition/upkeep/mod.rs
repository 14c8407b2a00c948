//! A partition's slow duties, which look at its connections as a whole.

mod audit;
mod balance;
mod budget;
mod drain;
mod rotation;
mod slow_peers;

use crate::{Instant, Partition};

pub(super) struct Upkeep {
    rotation: rotation::Rotation,
    budget: budget::Budget,
    sweep: audit::Sweep,
    balance: balance::Balance,
    drain: Option<drain::Drain>,
}

impl Upkeep {
    pub fn new(first_epoch: u16) -> Self {
        Self {
            rotation: rotation::Rotation::new(first_epoch),
            budget: budget::Budget::default(),
            sweep: audit::Sweep::default(),
            balance: balance::Balance::default(),
            drain: None,
        }
    }
}

impl Partition {
    /// Evicts, moves and closes the connections that are due for it.
    pub(super) fn keep_up(&mut self) {
        self.keep_to_budget();
        self.shuffle();
        self.continue_drain();
    }

    pub(super) fn upkeep_deadline(&self) -> Instant {
        let drain = self.upkeep.drain.as_ref().map_or(Instant::NEVER, |drain| drain.next_step);
        self.budget_deadline().min(self.upkeep.sweep.due).min(self.shuffle_deadline()).min(drain)
    }
}
