//! Streams that the application has handed to the library while it waits.

use super::Grip;
use super::states::Half;
use crate::handles::shared::{Given, Hold, State};
use crate::handles::watched::{Ticket, Topic};
use crate::handles::{Connection, RecvStream, SendStream};
use crate::{ConnectionError, Direction, Member};
use bytes::Bytes;
use sealed::{Parts, Receives, Sends};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use thiserror::Error;

/// The connection has passed to a successor, which goes on from the state that was parked. This task has nothing left to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("{}", ConnectionError::Moved)]
pub struct Moved;

impl From<Moved> for ConnectionError {
    fn from(_: Moved) -> Self {
        Self::Moved
    }
}

/// What can be parked: a half of a stream, or a tuple of both. A group's [`Member`] comes last in its sender's tuple.
///
/// A connection passes to a successor only while every stream and member of it that the application has is parked.
///
/// It takes the stream by value, so no `read_exact`, `BufReader` or codec can still have bytes of it:
///
/// ```compile_fail,E0505
/// # use moorline::{Park, RecvStream};
/// # use tokio::io::{AsyncBufReadExt, BufReader};
/// async fn lines(mut recv: RecvStream) {
///     let mut reader = BufReader::new(&mut recv);
///     let parked = recv.park([]);
///     reader.read_line(&mut String::new()).await;
/// }
/// ```
pub trait Park: sealed::Sealed {
    /// Hands it to the library, with all that a successor needs to go on. Each half gives `state` from `saved` there.
    ///
    /// Park when all that you have read is dealt with, or is in `state`. Until the stream is resumed, do nothing that the
    /// successor would do again.
    ///
    /// # Panics
    ///
    /// If the halves are of different connections, or the member is not the sender's.
    fn park(mut self, state: impl AsRef<[u8]>) -> Parked<Self> {
        let mut parts = self.parts();
        if let (Some(send), Some(recv)) = (&parts.send, &parts.recv) {
            assert!(Arc::ptr_eq(&send.hold, &recv.hold), "halves of different connections cannot be parked together");
        }
        if let Some(carried) = parts.hold().carried() {
            if let (Some(send), Some(member)) = (&parts.send, parts.member) {
                assert!(carried.is_member(send.id(), member), "a member must be parked with the half that has joined");
            }
            match (parts.send.as_ref().map(|it| it.id()), parts.recv.as_ref().map(|it| it.id())) {
                (Some(send), Some(recv)) if send == recv => carried.set_both_states(send, state.as_ref()),
                (send, recv) => {
                    send.inspect(|&send| carried.set_state(send, Half::Sending, state.as_ref()));
                    recv.inspect(|&recv| carried.set_state(recv, Half::Receiving, state.as_ref()));
                }
            }
        }
        let hold = parts.hold().clone();
        parts.regrip(&hold, &mut hold.shared.state.lock(), Hold::park);
        Parked(Some(self))
    }
}

mod sealed {
    use crate::{Member, RecvStream, SendStream};

    pub struct Parts<'a> {
        pub send: Option<&'a mut SendStream>,
        pub recv: Option<&'a mut RecvStream>,
        pub member: Option<&'a Member>,
    }

    pub trait Sealed: Sized + Unpin + Send + 'static {
        fn parts(&mut self) -> Parts<'_>;
    }

    #[diagnostic::on_unimplemented(message = "`{Self}` has no receiving half to wait for")]
    pub trait Receives {}

    #[diagnostic::on_unimplemented(message = "`{Self}` has no sending half that takes bytes")]
    pub trait Sends {}
}

macro_rules! parks {
    ($type:ty: $($marker:ident),*; $pattern:pat => $send:expr, $recv:expr, $member:expr) => {
        impl Park for $type {}
        $(impl $marker for $type {})*
        impl sealed::Sealed for $type {
            fn parts(&mut self) -> Parts<'_> {
                let $pattern = self;
                Parts { send: $send, recv: $recv, member: $member }
            }
        }
    };
}

parks!(SendStream: Sends; send => Some(send), None, None);
parks!(RecvStream: Receives; recv => None, Some(recv), None);
parks!((SendStream, RecvStream): Sends, Receives; (send, recv) => Some(send), Some(recv), None);
parks!((SendStream, Member): ; (send, member) => Some(send), None, Some(member));
parks!((SendStream, RecvStream, Member): Receives; (send, recv, member) => Some(send), Some(recv), Some(member));

impl Parts<'_> {
    fn hold(&self) -> &Arc<Hold> {
        let hold = self.send.as_ref().map(|send| &send.hold);
        hold.or(self.recv.as_ref().map(|recv| &recv.hold)).expect("whatever parks has a half")
    }

    fn regrip(&mut self, hold: &Hold, state: &mut State, change: fn(&Hold, &mut State, &mut Grip)) {
        if let (Some(send), Some(_), Some(carried)) = (&self.send, self.member, hold.carried()) {
            carried.with_member_grip(send.id(), |grip| change(hold, state, grip));
        }
        self.send.iter_mut().for_each(|send| change(hold, state, &mut send.grip));
        self.recv.iter_mut().for_each(|recv| change(hold, state, &mut recv.grip));
    }
}

/// A stream that may pass to a successor at any moment. Wait for anything meanwhile, and then [`resume`](Self::resume).
///
/// Dropping it, or a future that has taken it, drops the stream.
#[derive(Debug)]
#[must_use = "dropping it drops the stream"]
pub struct Parked<H: Park>(Option<H>);

/// A drop has several steps, and no copy of the connection may fall between them.
impl<H: Park> Drop for Parked<H> {
    fn drop(&mut self) {
        let Some(mut stream) = self.0.take() else { return };
        let hold = stream.parts().hold().clone();
        let mut state = hold.shared.state.lock();
        if state.gate.is_sealed() {
            drop(state);
            _ = hold.connection.run_unless_moved(|_| drop(stream));
        } else {
            stream.parts().regrip(&hold, &mut state, Hold::resume);
        }
    }
}

impl<H: Park> Parked<H> {
    fn parts(&mut self) -> Parts<'_> {
        self.0.as_mut().expect("it has not been resumed").parts()
    }

    /// Takes the stream back, unless it has moved. It waits only while its connection is about to move.
    ///
    /// A task that holds another stream of that connection meanwhile keeps it from moving, so park together what you
    /// need together. A connection that has ended never moves, and its streams can always be resumed.
    pub fn resume(self) -> impl Future<Output = Result<H, Moved>> {
        self.resume_after(|_, _| Poll::Ready(()))
    }

    fn resume_after<W>(self, wait: W) -> Resume<H, W>
    where
        W: FnMut(&mut Self, &Context<'_>) -> Poll<()>,
    {
        Resume { parked: self, wait: Some(wait), ticket: Ticket::default() }
    }
}

impl<H: Park + Receives> Parked<H> {
    /// Waits until `len` bytes can be read, or no more will come. It takes none, so half a message passes as unread.
    ///
    /// It waits for at least one byte, and at most half of [`stream_window`](crate::TransportConfig::stream_window).
    /// Cancel-safe. A sending half alone has no such call:
    ///
    /// ```compile_fail,E0599
    /// # use moorline::{Park, SendStream};
    /// async fn wait(send: SendStream) {
    ///     send.park([]).readable(1).await;
    /// }
    /// ```
    ///
    /// Any byte will do while unread ones take up half of a [`receive_limit`](crate::TransportConfig::receive_limit).
    pub fn readable(&mut self, len: usize) -> impl Future<Output = ()> {
        poll_fn(move |context| self.poll_readable(context, len))
    }

    /// [`Self::readable`], and then [`Self::resume`].
    pub fn when_readable(self, len: usize) -> impl Future<Output = Result<H, Moved>> {
        self.resume_after(move |parked, context| parked.poll_readable(context, len))
    }

    fn poll_readable(&mut self, context: &Context<'_>, len: usize) -> Poll<()> {
        let recv = self.parts().recv.expect("it receives");
        recv.inbox.poll_readable(context.waker(), len)
    }
}

impl<H: Park + Sends> Parked<H> {
    /// Waits until [`try_send`](SendStream::try_send) is worth calling with `len` bytes. That may still take fewer, or
    /// none. Cancel-safe.
    pub fn writable(&mut self, len: usize) -> impl Future<Output = ()> {
        let mut has_asked = false;
        poll_fn(move |context| self.poll_writable(context, len, &mut has_asked))
    }

    /// [`Self::writable`], and then [`Self::resume`].
    pub fn when_writable(self, len: usize) -> impl Future<Output = Result<H, Moved>> {
        let mut has_asked = false;
        self.resume_after(move |parked, context| parked.poll_writable(context, len, &mut has_asked))
    }

    fn poll_writable(&mut self, context: &Context<'_>, len: usize, has_asked: &mut bool) -> Poll<()> {
        let send = self.parts().send.expect("it sends");
        let hold = send.hold.clone();
        // In a freeze it is `resume` that waits.
        let ask = |_: &mut State| send.writer.poll_writable(&hold.connection, context, len.max(1), has_asked);
        hold.unless_frozen(&mut hold.shared.state.lock(), ask).unwrap_or(Poll::Ready(()))
    }
}

/// Written by hand, since an `async fn` would keep several copies of the stream in every idle task.
struct Resume<H: Park, W> {
    parked: Parked<H>,
    /// What comes before the gate, until it is ready.
    wait: Option<W>,
    ticket: Ticket,
}

impl<H: Park, W: FnMut(&mut Parked<H>, &Context<'_>) -> Poll<()> + Unpin> Future for Resume<H, W> {
    type Output = Result<H, Moved>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { parked, wait, ticket } = self.get_mut();
        ready!(wait.as_mut().map_or(Poll::Ready(()), |wait| wait(parked, context)));
        *wait = None;
        let mut parts = parked.parts();
        let hold = parts.hold().clone();
        let enter = |state: &mut State| match state.gate.admits_work() {
            Poll::Ready(admitted) => Some(admitted.map(|()| parts.regrip(&hold, state, Hold::resume))),
            Poll::Pending => None,
        };
        let outcome = ready!(hold.shared.state.lock().poll(Topic::Gate, ticket, context, enter));
        let stream = parked.0.take().expect("it was there");
        Poll::Ready(outcome.map(|()| stream))
    }
}

impl<H: Park, W> Drop for Resume<H, W> {
    fn drop(&mut self) {
        if let Some(stream) = self.parked.0.as_mut().filter(|_| self.ticket.is_issued()) {
            stream.parts().hold().shared.state.lock().leave(Topic::Gate, self.ticket);
        }
    }
}

impl Connection {
    /// Takes the streams that a predecessor had from [`Self::open_bi`], and had parked. Those that the peer opened come
    /// from [`Self::accept_bi`] again.
    pub fn restored_bi(&self) -> Vec<Parked<(SendStream, RecvStream)>> {
        self.restored(Direction::Bidirectional).into_iter().map(|it| Parked(Some(self.both_halves(it)))).collect()
    }

    /// The same for [`Self::open_uni`].
    pub fn restored_uni(&self) -> Vec<Parked<SendStream>> {
        self.restored(Direction::Unidirectional).into_iter().map(|it| Parked(Some(self.sending_half(it)))).collect()
    }

    fn restored(&self, direction: Direction) -> Vec<Given> {
        let mut state = self.state();
        let restored = self.hold.carried().map(|carried| carried.take_restored(direction)).unwrap_or_default();
        restored.into_iter().map(|halves| halves.give(|| state.gate.add_parked())).collect()
    }
}

impl SendStream {
    /// The state with which this half was last [parked](Park::park), in this process or a predecessor.
    ///
    /// It is empty for a new stream, for a half that the predecessor had dropped, and always without
    /// [`carry_over`](crate::ListenerOptions::carry_over).
    pub fn saved(&self) -> Bytes {
        self.hold.carried().map(|carried| carried.state(self.id(), Half::Sending)).unwrap_or_default()
    }
}

impl RecvStream {
    /// As [`SendStream::saved`]. A half that the predecessor had dropped reads as [`ReadError::Dropped`](crate::ReadError).
    pub fn saved(&self) -> Bytes {
        self.hold.carried().map(|carried| carried.state(self.id(), Half::Receiving)).unwrap_or_default()
    }
}
