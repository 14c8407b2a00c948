//! Broadcast through the async handles.

use super::shared::Hold;
use super::{Connection, SendStream};
use crate::{Group, Member, SendError, StreamId};
use std::sync::{Arc, Weak};

impl Connection {
    /// The group with this name among those of its listener or client, or of its listener's cluster.
    /// See [`Endpoint::group`](crate::Endpoint::group).
    pub fn group(&self, name: u64) -> Group {
        self.hold.connection.group(name)
    }

    /// See [`Endpoint::local_group`](crate::Endpoint::local_group).
    pub fn local_group(&self, name: u64) -> Group {
        self.hold.connection.local_group(name)
    }

    #[doc(hidden)]
    pub fn cluster_group(&self, name: u64) -> Group {
        self.group(name)
    }
}

impl SendStream {
    /// Hands the stream to a group. After what it has taken so far, it carries every message that others publish from
    /// now on. The member publishes and ends the stream, and sends here give [`SendError::NotOpen`].
    ///
    /// A member does not keep the connection open, so keep this handle, or another. [`Self::delivered`] still reports the
    /// outcome, which is [`SendError::Overflow`] if the reader fell behind.
    ///
    /// If the peer has stopped the stream or the connection has ended, the member gets nothing and can still publish, as
    /// if that had happened just after the join. So a relay goes on to read what the peer counts as delivered.
    ///
    /// A member keeps its connection from moving, unless it is [parked](crate::Park) with this half. After a take-over,
    /// joining the same group again gives back the stream's place, with no message lost.
    ///
    /// A group that spans a cluster gives [`SendError::NoGreeting`], and needs [`Self::join_with`].
    pub fn join(&mut self, group: &Group) -> Result<Member, SendError> {
        group.check_joins_at_once()?;
        self.join_with(group, &[])
    }

    /// [`Self::join`], and sends `greeting` ahead of the first message. A peer that has read it gets every message that
    /// is published afterwards, on any gateway. A stream that gets its place back is not greeted again.
    pub fn join_with(&mut self, group: &Group, greeting: &[u8]) -> Result<Member, SendError> {
        let (id, name) = (self.id(), group.name());
        let member = match self.hold.carried().and_then(|carried| carried.take_member(id, name)) {
            Some(restored) => restored,
            None => match self.writer.join_with(&self.hold.connection, group, greeting) {
                Err(SendError::Stopped(_) | SendError::Overflow | SendError::Connection(_)) => {
                    Member::to_publish(group, &self.hold.connection, id)
                }
                joined => joined?,
            },
        };
        let Some(carried) = self.hold.carried() else { return Ok(member) };
        let grip = self.hold.grip(&mut self.hold.shared.state.lock());
        carried.on_joined(id, name, grip);
        Ok(member.accompanied_by(HeldMember(Arc::downgrade(&self.hold), id)))
    }
}

/// Tells the gate when the application has given its member up.
struct HeldMember(Weak<Hold>, StreamId);

impl Drop for HeldMember {
    fn drop(&mut self) {
        if let Some(hold) = self.0.upgrade()
            && let Some(grip) = hold.carried().and_then(|carried| carried.on_member_dropped(self.1))
        {
            hold.let_go(&mut hold.shared.state.lock(), grip);
        }
    }
}
