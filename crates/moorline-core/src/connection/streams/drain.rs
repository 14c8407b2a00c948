//! What a drain waits for. It goes by the streams' states and the application's word, and by nothing else.

use super::marks::Marks;
use super::{Stream, Streams};
use crate::Direction::Bidirectional;
use crate::StreamId;

impl Stream {
    /// Until both halves have ended, and the application has read all of it and heard the outcome. A stop ends its half
    /// once it is acknowledged, since some stacks leave the reset to their application.
    fn is_unfinished(&self) -> bool {
        !(self.send.is_over() && self.receive.has_ended()) || self.receive.held() > 0
    }
}

impl Streams {
    pub fn set_lasting(&mut self, id: StreamId, is_lasting: bool) {
        self.update(id, |stream| stream.send.marks.set_lasting(is_lasting));
    }

    /// A stream that is over is never compacted.
    fn unfinished(&self) -> impl Iterator<Item = (StreamId, Marks)> {
        let in_table = self.table.streams().iter().filter(|stream| stream.is_unfinished());
        in_table.map(|stream| (stream.id, stream.send.marks)).chain(self.compacted.marks())
    }

    /// Whether this end has ever had a sending half but those of `others`.
    pub fn could_send_beside(&self, others: &[StreamId]) -> bool {
        let has_half = |id: &&StreamId| id.direction() == Bidirectional || id.initiator() == self.side;
        let halves = self.counts.ours()[0].opened
            + self.counts.ours()[1].opened
            + self.counts.theirs()[Bidirectional as usize].opened;
        halves > others.iter().filter(has_half).count() as u64
    }

    pub fn has_unfinished(&self) -> bool {
        self.unfinished().next().is_some()
    }

    /// The newest stream that is unfinished and not lasting. It is the likeliest to outlast the others.
    pub fn find_awaited(&self) -> Option<StreamId> {
        self.unfinished().filter(|(_, marks)| !marks.is_lasting()).map(|(id, _)| id).max()
    }

    pub fn is_awaited(&self, id: StreamId) -> bool {
        let in_table = self.get(id).filter(|stream| stream.is_unfinished()).map(|stream| stream.send.marks);
        in_table.or_else(|| self.compacted.marks_of(id)).is_some_and(|marks| !marks.is_lasting())
    }
}
