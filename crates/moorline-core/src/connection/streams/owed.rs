//! What had been written at some moment, for one who waits until the peer has that much.

use super::Streams;
use super::feed::Feed;
use crate::StreamId;

/// Each stream that was undelivered, and the offset that must be acknowledged. One that had ended, or whose bytes were
/// in a group's log, has none: it must owe nothing at all.
pub(crate) struct Offsets(Vec<(StreamId, Option<u64>)>);

impl Streams {
    pub fn offsets(&self) -> Offsets {
        let undelivered = self.table.streams().iter().filter(|it| it.send.is_undelivered() || it.send.has_outcome());
        Offsets(Vec::from_iter(undelivered.map(|stream| {
            let has_offset = !stream.send.is_finishing() && stream.send.feed != Feed::Group;
            (stream.id, has_offset.then(|| stream.send.written()))
        })))
    }

    /// Whether each stream has been acknowledged as far as its offset, or its failure has been told and so counted.
    pub fn has_reached(&self, offsets: &Offsets) -> bool {
        offsets.0.iter().all(|&(id, offset)| {
            self.table.position(id).map(|at| &self.table.streams()[at].send).is_none_or(|send| {
                !send.has_outcome()
                    && (!send.is_undelivered() || offset.is_some_and(|offset| send.written() - send.held() >= offset))
            })
        })
    }
}
