//! What a close and a drain need to know about the streams.

use super::{Stream, Streams};
use crate::{Direction, StreamId};

/// How far the peer's requests have got. The transport cannot see messages, so it goes by the streams' states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Requests {
    None,
    /// A stream that stays open both ways may hold a message that has not been answered.
    Possible,
    UnderWay,
}

impl Streams {
    /// Whether a STREAM frame that ends at `end` holds only what the application has had, or the peer knows to be
    /// refused. A drain's flush stops streams without telling the peer.
    pub fn is_repeat(&mut self, id: StreamId, end: u64, fin: bool, is_drain: bool) -> bool {
        let direction = id.direction() as usize;
        let opened =
            if id.initiator() == self.side { self.ours[direction].opened } else { self.theirs[direction].opened };
        let is_old = |Stream { receive, .. }: &mut Stream| {
            (!is_drain && !receive.is_reading()) || (end <= receive.consumed() && (!fin || receive.size_is_final()))
        };
        id.index() < opened && self.update(id, is_old).unwrap_or(true)
    }

    pub fn stop_silently(&mut self, id: StreamId) {
        self.update(id, |stream| stream.receive.stop_silently());
    }

    /// An upload counts as under way until it has paused for `pause_ms`.
    pub fn requests(&self, pause_ms: u32) -> Requests {
        let of = |stream @ Stream { id, send, receive, .. }: &Stream| {
            let owes_answer = id.direction() == Direction::Bidirectional && send.check_open().is_ok();
            let is_recent = self.growth.now_ms.wrapping_sub(stream.waiting_since) < pause_ms;
            let is_upload = receive.highest() > 0 && !receive.size_is_final() && send.written() == 0 && is_recent;
            if send.wants_admission() || is_upload || (owes_answer && receive.size_is_final()) {
                Requests::UnderWay
            } else if owes_answer && receive.highest() > 0 && is_recent {
                Requests::Possible
            } else {
                Requests::None
            }
        };
        let compacted = self.compacted.owes_answer().then_some(Requests::UnderWay);
        self.table.streams().iter().map(of).chain(compacted).max().unwrap_or(Requests::None)
    }
}
