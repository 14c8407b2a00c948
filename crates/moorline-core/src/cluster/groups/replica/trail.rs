//! Where a shard's replicas have left their logs, for a keeper that asks later.

use crate::cluster::groups::Scope;
use crate::cluster::groups::frame::{Mark, Reading};
use std::collections::VecDeque;

const MARKS_MAX: usize = 4096;

#[derive(Default)]
pub(in crate::cluster::groups) struct Trail {
    /// Oldest first, each with a number that is above those of its replica's attempts.
    marks: VecDeque<(Mark, u64)>,
    /// That of the last to be forgotten.
    forgotten: Option<u64>,
}

impl Trail {
    pub fn note(&mut self, scope: Scope<'_>, head: Mark) {
        if self.marks.len() == MARKS_MAX {
            self.forgotten = self.marks.pop_front().map(|(_, number)| number);
        }
        self.marks.push_back((head, scope.unique()));
    }

    pub fn of(&self, scope: Scope<'_>, epoch: u64) -> Reading {
        let offset = self.marks.iter().filter(|(mark, _)| mark.epoch == epoch).map(|(mark, _)| mark.offset).max();
        let first = scope.cluster.groups().first_unique;
        Reading { offset, first, since: self.forgotten.unwrap_or(first), until: scope.unique() }
    }
}
