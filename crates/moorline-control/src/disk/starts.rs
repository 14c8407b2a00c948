//! The processes that a disk has had. A backup lacks the later ones, however far it counts by itself.

use crate::state::{Count, PROMISE};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const STARTS_MAX: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    pub count: Count,
    pub run: u64,
}

/// The latest, oldest first, with none left out between them.
#[derive(Default, Serialize, Deserialize)]
pub struct Starts(VecDeque<Start>);

impl Starts {
    pub fn with(mut self, count: Count) -> Self {
        // A release that notes no starts has run since.
        if self.0.back().is_some_and(|it| it.count % PROMISE + 1 != count % PROMISE) {
            self.0.clear();
        }
        if self.0.len() == STARTS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Start { count, run: rand::random() });
        self
    }

    /// This process's.
    pub fn last(&self) -> Start {
        *self.0.back().expect("this start is counted")
    }

    /// `None` if that is longer ago than it knows.
    pub fn run_at(&self, count: Count) -> Option<u64> {
        self.0.iter().rfind(|it| it.count <= count).map(|it| it.run)
    }
}
