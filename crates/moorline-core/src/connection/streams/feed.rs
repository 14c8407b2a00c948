//! The one source of a sending half's bytes.
//!
//! Only the feed makes sends, and only it is told when there is room again. Whole messages may still be posted from
//! anywhere. They are counted in the feed's own account, which for a writer is its [`Link`].

use super::counts::Ours;
use super::{Blueprint, Link, Streams, WriterHold};
use crate::{Direction, SendError, StreamId};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Feed {
    Handler,
    /// A [`crate::StreamWriter`], on any thread.
    Writer,
}

impl Streams {
    /// The position of a stream that is open for sending, and has a feed that `is_allowed`.
    #[inline]
    pub(super) fn position_fed(&mut self, id: StreamId, is_allowed: impl Fn(Feed) -> bool) -> Result<usize, SendError> {
        let position = self.fetch(id).ok_or(SendError::NotOpen)?;
        let send = &self.table.streams()[position].send;
        send.check_open()?;
        if is_allowed(send.feed) { Ok(position) } else { Err(SendError::NotOpen) }
    }

    pub fn attach_writer(&mut self, id: StreamId) -> Result<Arc<Link>, SendError> {
        let position = self.position_fed(id, |feed| feed == Feed::Handler)?;
        let (link, hold) = Link::new(self.allowance.share(), &self.table.streams()[position].send);
        self.update_at(position, |stream| stream.send.attach_writer(hold));
        Ok(link)
    }

    /// Leaves the naming of new streams to one opener. Returns what it needs, and the next index of each direction.
    pub fn attach_opener(&mut self) -> Option<(Blueprint, [u64; 2])> {
        let had_one = self.ours.each_mut().map(|ours| std::mem::replace(&mut ours.has_opener, true))[0];
        let blueprint =
            Blueprint { offer: self.allowance.share(), windows: [0, 1].map(|at| self.peer_windows.get(at)) };
        (!had_one).then(|| (blueprint, self.ours.each_ref().map(|ours| ours.opened)))
    }

    pub fn usable_limits(&self) -> [u64; 2] {
        self.ours.each_ref().map(Ours::usable_limit)
    }

    /// Makes the stream that the opener has named. Its writer may have been given bytes already, so even a
    /// connection that has begun to close does this.
    pub fn open_named(&mut self, id: StreamId, hold: WriterHold) {
        let index = self.ours[id.direction() as usize].open();
        assert_eq!(index, Some(id.index()), "an opener names streams in order, and within the limit");
        self.insert(id);
        self.update(id, |stream| stream.send.attach_writer(hold));
    }

    pub fn await_streams(&mut self, direction: Direction, waits: bool) {
        self.ours[direction as usize].waits = waits;
    }

    pub fn ask_for_streams(&mut self, direction: Direction) {
        self.ours[direction as usize].ask_once();
    }

    /// A queued post was refused. What the writer has queued behind it is dropped too, or the stream would have a hole.
    pub fn on_post_dropped(&mut self, id: StreamId) {
        self.has_discarded = true;
        if let Ok(position) = self.position_fed(id, |feed| feed == Feed::Writer) {
            self.update_at(position, |stream| stream.send.feed = Feed::Handler);
        }
    }

    pub fn has_writers(&self) -> bool {
        self.allowance.is_shared()
    }
}
