//! The one source of a sending half's bytes.
//!
//! Only the feed makes sends, and only it is told when there is room again. Whole messages may still be posted from
//! anywhere. They are counted in the feed's own account, which for a writer is its [`Link`].

use super::{Link, Streams};
use crate::{SendError, StreamId};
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

    pub fn has_writers(&self) -> bool {
        self.allowance.is_shared()
    }
}
