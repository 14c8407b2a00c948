//! A connection's own state, and work on it that holds no stream.

use super::{Grip, Moved};
use crate::handles::Connection;
use crate::handles::shared::{Hold, State};
use crate::handles::watched::Topic;
use bytes::Bytes;
use std::fmt;
use std::sync::Arc;
use std::task::Poll;

/// Keeps a connection from moving until it is dropped, as a stream does that is not parked.
#[must_use = "the connection may move once it is dropped"]
pub struct Stay {
    hold: Arc<Hold>,
    grip: Grip,
}

impl Connection {
    /// Keeps the connection in this process, for work that holds none of its streams, or that changes its
    /// [saved](Self::saved) state.
    ///
    /// It waits only while the connection is about to move, and so never in a task that holds one of its streams.
    pub async fn stay(&self) -> Result<Stay, Moved> {
        let enter = |state: &mut State| match state.gate.admits_errand() {
            Poll::Ready(admitted) => Some(admitted.map(|()| self.hold.grip(state))),
            Poll::Pending => None,
        };
        Ok(Stay { grip: self.watched().wait(Topic::Gate, enter).await?, hold: self.hold.clone() })
    }

    /// What was last given to [`Stay::save`], in this process or a predecessor. It is empty at first, and always without
    /// [`carry_over`](crate::ListenerOptions::carry_over).
    pub fn saved(&self) -> Bytes {
        self.hold.carried().map(|carried| carried.saved()).unwrap_or_default()
    }
}

impl Stay {
    /// Replaces the connection's own state, which [`Connection::saved`] gives here and in a successor.
    pub fn save(&self, state: impl AsRef<[u8]>) {
        self.hold.carried().inspect(|carried| carried.set_saved(state.as_ref()));
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        self.hold.let_go(&mut self.hold.shared.state.lock(), self.grip);
    }
}

impl fmt::Debug for Stay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Stay")
    }
}
