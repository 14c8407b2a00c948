//! What a leader knows of a gateway that has asked for its feed.

use crate::feed::Feed;
use crate::links::LATE_AFTER;
use crate::shard::Context;
use crate::wire::Frame;
use crate::{Id, Micros, Room};
use serde_bytes::Bytes;

/// A shard waits for a reader that is this far behind and still reading. So a flood slows its publishers, and does not
/// pile up until a healthy gateway has a gap. Ordinary traffic never gets this far.
pub(crate) const BEHIND_MAX: u64 = 4 << 20;

pub(crate) struct Reader {
    pub id: Id,
    pub attempt: u32,
    /// An offset in the feed, or `None` while it must be told of a gap.
    sent: Option<u64>,
    sent_at: Micros,
    /// It is in its machine's `owed`.
    pub is_owed: bool,
}

impl Reader {
    /// `feed` must have been trimmed to `cursor`.
    pub fn new(id: Id, attempt: u32, cursor: u64, feed: &Feed) -> Self {
        Self { id, attempt, sent: (feed.floor() == cursor).then(|| feed.start()), sent_at: 0, is_owed: false }
    }

    pub fn has_all(&self, feed: &Feed) -> bool {
        self.sent == Some(feed.end())
    }

    pub fn has_gap(&self, feed: &Feed) -> bool {
        self.sent < Some(feed.start())
    }

    pub fn holds_back(&self, feed: &Feed, now: Micros) -> bool {
        self.sent.is_some_and(|sent| feed.end() - sent >= BEHIND_MAX) && now < self.sent_at + LATE_AFTER
    }

    /// Sends a frame, and says whether more could go at once.
    pub fn send<R: Room>(&mut self, feed: &Feed, cx: &mut Context<R>) -> bool {
        let Self { id, attempt, .. } = *self;
        if self.has_all(feed) || !cx.links.has_room(id) {
            return false;
        }
        if let Some(sent) = self.sent.filter(|&sent| sent >= feed.start()) {
            let bytes = Bytes::new(feed.piece(sent));
            cx.send(id, &Frame::Feed { attempt, bytes });
            self.sent = Some(sent + bytes.len() as u64);
        } else {
            let Some(own) = feed.own_dropped() else { return false };
            cx.send(id, &Frame::Skip { attempt, cursor: feed.floor(), own });
            self.sent = Some(feed.start());
        }
        self.sent_at = cx.now;
        !self.has_all(feed)
    }
}
