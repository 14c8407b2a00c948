//! Small posts that have fallen behind. Together they are bulk data, and an even share may never let them catch up.

use super::line::TURN_MIN;
use super::table::Interest;
use super::{Stream, Streams};
use crate::StreamId;
use std::collections::BTreeSet;

/// The streams that are catching up, by priority.
#[derive(Default)]
pub(super) struct Late {
    streams: BTreeSet<(i32, StreamId)>,
    last_helped: Option<StreamId>,
}

impl Late {
    pub fn count(&self) -> u64 {
        self.streams.len() as u64
    }

    pub fn insert(&mut self, stream: StreamId, priority: i32) {
        self.streams.insert((priority, stream));
    }

    pub fn remove(&mut self, stream: StreamId, priority: i32) {
        self.streams.remove(&(priority, stream));
    }

    /// Goes round those of one priority.
    fn next(&mut self, priority: i32) -> Option<StreamId> {
        let from = |id| self.streams.range((priority, StreamId(id))..).next().filter(|it| it.0 == priority);
        let &(_, next) = self.last_helped.and_then(|last| from(last.0 + 1)).or_else(|| from(0))?;
        self.last_helped = Some(next);
        self.last_helped
    }
}

impl Streams {
    /// A download gives half of its turn of `len` to posts of its priority that are catching up. Returns what it keeps.
    /// All other streams' turns stay as large and as frequent as they were.
    pub(super) fn share_with_late_posts(&mut self, position: usize, len: u64) -> u64 {
        let send = &self.table.streams()[position].send;
        // Spread among more, it would do them little good.
        let are_few = (1..=self.table.count(Interest::Admission) / 2).contains(&self.priorities.late());
        if !are_few || !send.is_download(TURN_MIN) {
            return len;
        }
        let priority = send.priority();
        let Some(late) = self.priorities.late_mut().next(priority).and_then(|id| self.table.position(id)) else {
            return len;
        };
        let Stream { id, send, .. } = &self.table.streams()[late];
        let promised = self.priorities.turns().map_or(0, |turns| turns.left_of(*id));
        let gift = (len / 2).min(send.backlog().min(send.credit()).saturating_sub(promised));
        if gift > 0 {
            self.priorities.turns_mut().add(*id, priority, gift);
            self.update_send(late, |send| send.on_gift(gift));
        }
        len - gift
    }
}
