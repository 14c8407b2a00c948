//! Publishing with no stream, and learning what became of the messages.

use super::Group;
use super::roster::Index;
use crate::{Full, SendError};
use std::future::poll_fn;
use std::task::{Context, Poll};

/// Publishes to a group without being a member, as a game server does, and says when a cluster has those messages. Get one
/// from [`Group::publisher`]. What it has accepted is still delivered after it is dropped.
#[derive(Debug)]
pub struct Publisher {
    group: Group,
    /// `None` in a local group.
    seat: Option<Index>,
}

impl Group {
    /// A publisher whose messages can be [confirmed](Publisher::confirmed), unlike those of [`Self::publish`].
    pub fn publisher(&self) -> Publisher {
        Publisher { group: self.clone(), seat: self.cluster().map(|cluster| cluster.add_publisher(self)) }
    }
}

impl Publisher {
    /// As [`Group::publish`].
    pub fn publish(&mut self, message: &[u8]) -> Result<(), Full> {
        self.group.append(self.seat, message, None)
    }

    /// Like [`Self::publish`], and waits as [`Group::publish_or_wait`] does. Cancel-safe.
    pub async fn publish_or_wait(&mut self, message: &[u8]) -> Result<(), SendError> {
        poll_fn(|context| self.poll_publish_or_wait(context, message)).await
    }

    /// [`Self::publish_or_wait`] for hand-written futures. `Pending` has published nothing.
    pub fn poll_publish_or_wait(&mut self, context: &mut Context<'_>, message: &[u8]) -> Poll<Result<(), SendError>> {
        self.group.poll_append(self.seat, context, message)
    }

    /// Waits until every copy of the group's log has all of this publisher's messages. Every
    /// member then gets them, or an error. A local group never waits. Cancel-safe.
    ///
    /// It gives [`SendError::GroupLost`] if any was given up since the last answer: it was sent to a log that was lost.
    /// Some members may have had it, and the publisher can go on. While the log cannot be reached it waits, however long.
    ///
    /// It gives the same error after a shutdown. Nothing is published then.
    pub async fn confirmed(&mut self) -> Result<(), SendError> {
        poll_fn(|context| self.poll_confirmed(context)).await
    }

    /// [`Self::confirmed`] for hand-written futures.
    pub fn poll_confirmed(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SendError>> {
        let Some((cluster, seat)) = self.group.cluster().zip(self.seat) else { return Poll::Ready(Ok(())) };
        cluster.poll_confirmed(self.group.name(), seat, context.waker())
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        if let Some((cluster, seat)) = self.group.cluster().zip(self.seat) {
            cluster.finish(self.group.name(), seat);
        }
    }
}
