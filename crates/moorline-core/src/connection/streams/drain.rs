//! What a drain waits for. It goes by the streams' states and the application's word, and by nothing else.

use super::{Stream, Streams};
use crate::StreamId;

/// Which of a connection's streams have yet to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unfinished {
    None,
    OnlyLasting,
    /// At least one that the application has not called lasting.
    Awaited,
}

impl Stream {
    /// Until both halves have ended, and the application has read all of it and heard the outcome.
    fn is_unfinished(&self) -> bool {
        !self.is_over() || self.receive.held() > 0
    }
}

impl Streams {
    pub fn set_lasting(&mut self, id: StreamId, is_lasting: bool) {
        self.update(id, |stream| stream.send.marks.set_lasting(is_lasting));
    }

    pub fn unfinished(&self) -> Unfinished {
        let in_table = self.table.streams().iter().filter(|stream| stream.is_unfinished());
        // A stream that is over is never compacted.
        let mut marks = in_table.map(|stream| stream.send.marks).chain(self.compacted.marks()).peekable();
        match marks.peek() {
            None => Unfinished::None,
            Some(_) => match marks.all(|marks| marks.is_lasting()) {
                true => Unfinished::OnlyLasting,
                false => Unfinished::Awaited,
            },
        }
    }
}
