//! Take-over for an application on the handles (Rule 9).
//!
//! A task's stack cannot pass to another process. So its future is paused at an `await`, as if it were cancelled there,
//! and the successor starts a new task from the bytes that it last saved. The application gets its connections and
//! streams from the same calls that gave them the first time.

mod carried;
mod ended;
mod gate;
mod gathered;
mod held_readers;
mod record;

pub(super) use carried::Carried;
use carried::Half;
pub(super) use ended::restore as restore_ended;
pub(super) use gate::Gate;
pub use gate::Pausable;

use super::shared::Hold;
use super::{Connection, Listener, RecvStream, SendStream};
use crate::{Direction, StreamId};
use bytes::Bytes;
use std::sync::Arc;

impl Listener {
    /// Wraps a task's future so that a take-over stops it only at an `await`. It goes on if the take-over fails, or
    /// if the successor carries nothing over. Otherwise it is never polled again.
    /// Without [`carry_over`](crate::ListenerOptions::carry_over) this changes nothing.
    ///
    /// Wrap everything that reads, sends, publishes or saves. At each `await`, the saved bytes must say how to go on from
    /// what has been read and sent so far, so await only calls that are cancel-safe. A take-over holds up every peer
    /// until running polls return, so never block in one.
    ///
    /// tokio's `write_all`, `read_exact`, `copy` and the like keep their progress to themselves. A half of a stream that has
    /// moved bytes for one of them fails in the successor, unless that half's own `save` came after. A take-over waits for a task
    /// that has read so and has yet to save, and fails if it does not.
    pub fn pausable<F: Future>(&self, future: F) -> Pausable<F> {
        Pausable::new(self.gate.as_ref(), future)
    }
}

impl Connection {
    /// [`Listener::pausable`], for this connection's listener.
    pub fn pausable<F: Future>(&self, future: F) -> Pausable<F> {
        Pausable::new(self.hold.carried().map(|carried| &carried.gate), future)
    }

    /// Replaces the bytes that a successor gets from [`Self::saved`]. They are kept only with
    /// [`carry_over`](crate::ListenerOptions::carry_over).
    pub fn save(&self, bytes: impl Into<Bytes>) {
        self.hold.save(None, bytes);
    }

    /// What was last saved, in this process or a predecessor. It is empty at first.
    pub fn saved(&self) -> Bytes {
        self.hold.saved(None)
    }

    /// Takes the streams that a predecessor had from [`Self::open_bi`], and had not finished with.
    pub fn restored_bi(&self) -> Vec<(SendStream, RecvStream)> {
        let restored = self.hold.carried().map(|carried| carried.take_restored(Direction::Bidirectional));
        restored.into_iter().flatten().map(|halves| self.both_halves(halves)).collect()
    }

    /// The same for [`Self::open_uni`].
    pub fn restored_uni(&self) -> Vec<SendStream> {
        let restored = self.hold.carried().map(|carried| carried.take_restored(Direction::Unidirectional));
        restored.into_iter().flatten().map(|halves| self.sending_half(halves)).collect()
    }
}

impl SendStream {
    /// [`Connection::save`] for one stream. Its two halves share the bytes. What a `BufWriter` or a codec still holds
    /// has not been sent, so flush it first.
    pub fn save(&self, bytes: impl Into<Bytes>) {
        self.hold.save(Some((self.id(), Half::Sending)), bytes);
    }

    /// [`Connection::saved`] for one stream.
    pub fn saved(&self) -> Bytes {
        self.hold.saved(Some(self.id()))
    }
}

impl RecvStream {
    /// [`Connection::save`] for one stream. Its two halves share the bytes. What a `BufReader` or a codec has read
    /// ahead counts as read, so save that too.
    pub fn save(&self, bytes: impl Into<Bytes>) {
        self.hold.save(Some((self.id(), Half::Receiving)), bytes);
    }

    /// [`Connection::saved`] for one stream.
    pub fn saved(&self) -> Bytes {
        self.hold.saved(Some(self.id()))
    }
}

/// Marks a stream that has taken a part of one call's bytes, while that call waits. A new task would repeat that part or leave out the rest.
pub(super) struct AmidSendAll(Arc<Hold>, StreamId);

impl AmidSendAll {
    pub fn new(hold: &Arc<Hold>, stream: StreamId) -> Option<Self> {
        hold.carried().map(|_| Self(hold.clone(), stream)).inspect(|this| this.set(true))
    }

    fn set(&self, is_amid: bool) {
        if let Some(carried) = self.0.carried() {
            carried.set_amid_send_all(&self.0, self.1, is_amid);
        }
    }
}

impl Drop for AmidSendAll {
    fn drop(&mut self) {
        self.set(false);
    }
}

impl Hold {
    pub(super) fn carried(&self) -> Option<&Carried> {
        self.shared.carried.as_deref()
    }

    /// What has been read must not pass again in an earlier copy.
    pub(super) fn after_read<T>(&self, read: T) -> T {
        self.carried().inspect(|carried| carried.on_changed(&self.connection));
        read
    }

    fn save(&self, through: Option<(StreamId, Half)>, bytes: impl Into<Bytes>) {
        if let Some(carried) = self.carried() {
            carried.set_saved(through, bytes.into());
            carried.on_changed(&self.connection);
        }
    }

    fn saved(&self, stream: Option<StreamId>) -> Bytes {
        self.carried().map(|carried| carried.saved(stream)).unwrap_or_default()
    }
}
