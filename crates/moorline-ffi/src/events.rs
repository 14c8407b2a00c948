//! Events, and the wakers that say which handle may have one.

use crate::edge;
use crate::registry::{Connection, Request, Room, Session, Stream};
use crate::status::{Failure, Status};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Wake, Waker};

/// Later releases may add more, so ignore those that you do not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum EventKind {
    /// The handshake is done, and streams can be opened.
    Connected = 1,
    /// The last event of the connection and its streams, also if it never connected. They can still be read. Free it
    /// afterwards.
    Closed = 2,
    /// The peer opened `stream`.
    StreamAccepted = 3,
    /// Call `moorline_stream_recv` until it says something other than OK. Only WOULD_BLOCK asks for this event again.
    Readable = 4,
    /// A send that said WOULD_BLOCK is worth trying again.
    Writable = 5,
    /// Call `moorline_datagram_recv` until it says WOULD_BLOCK, which asks for this event again.
    DatagramReady = 6,
    /// The connection has moved to a new path, and the peer has answered there.
    PathChanged = 7,
    /// The peer acknowledged the datagram whose `report_as` was `value`.
    DatagramAcknowledged = 8,
    /// That datagram was lost, went stale or was replaced, or the connection ended before its acknowledgement.
    DatagramLost = 9,
    /// The server owes an answer and has been silent for `value` ms. The connection lives on, as in a tunnel.
    Silent = 10,
    /// It has been heard again.
    Heard = 11,
    /// The failover in `value` will dial no more, for the cause in `status`. It follows its last connection's CLOSED.
    /// Free it afterwards.
    FailoverEnded = 12,
    /// The peer has stopped `stream`, or it has overflowed, so what it took may not all arrive. `status` says which, and
    /// `value` is the peer's code. It also comes for a stream that was finished and freed.
    SendFailed = 13,
    /// The server is draining. Finish the connection's streams within `value` ms, and begin no new work. The server
    /// then closes it, and may do so in a second if only a match's streams are left. It comes again if the time is shortened.
    Draining = 14,
    /// One of a failover's dials has failed, for the cause in `status`, and `moorline_last_error` names the server.
    /// `value` is the failover. It goes on dialling unless FAILOVER_ENDED follows.
    DialFailed = 15,
    /// A new connection of `session` needs a token. Give it by `moorline_session_log_in`.
    TokenWanted = 16,
    /// A gateway has accepted the login of `session`. It comes again after each loss.
    LoggedIn = 17,
    /// Call `moorline_room_recv` on `room` until it says something other than OK.
    RoomReadable = 18,
    /// `request` has an answer of `value` bytes, or has failed as `status` says. Free it once you have read that.
    Answered = 19,
    /// The last event of `session` and all below it. Its rooms can still be read. Free it afterwards. `status` is OK only
    /// after this end's own close, if no message of its life has an unknown fate and none was given up unsent.
    SessionEnded = 20,
}

/// Later releases only add fields at the end.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    /// For CLOSED, why. It is OK only after this end's own close, with everything delivered.
    pub status: Status,
    pub connection: Connection,
    /// Or 0.
    pub stream: Stream,
    /// For CLOSED, the peer's or the transport's code. Otherwise as the kind says.
    pub value: u64,
    /// For CONNECTED and PATH_CHANGED, the ID of the route's network, or 0.
    pub network: u64,
    /// For those two, 1 if the route goes by TCP.
    pub is_tcp: u64,
    /// These three are 0 unless the event is a session's, a room's or a request's.
    pub session: Session,
    pub room: Room,
    pub request: Request,
}

impl EventKind {
    pub fn on(self, connection: Connection, stream: Stream) -> Event {
        Event { connection, stream, ..self.of(0) }
    }

    pub fn of(self, session: Session) -> Event {
        Event {
            kind: self,
            status: Status::Ok,
            connection: 0,
            stream: 0,
            value: 0,
            network: 0,
            is_tcp: 0,
            session,
            room: 0,
            request: 0,
        }
    }
}

impl Event {
    /// cbindgen:ignore
    pub const SIZE_MIN: usize = std::mem::offset_of!(Self, session);

    pub fn by(self, route: moorline::Route) -> Self {
        Self { network: route.network().unwrap_or_default().id(), is_tcp: route.is_tcp().into(), ..self }
    }

    pub fn failing(self, failure: Failure) -> Self {
        Self { value: failure.code, status: edge::remember(failure), ..self }
    }
}

/// One client's handles that have been woken, in order.
#[derive(Clone, Default)]
pub struct Woken(Arc<Mutex<Queue>>);

/// Each handle with its waker's mark of being queued.
type Queue = VecDeque<(u64, Arc<AtomicBool>)>;

impl Woken {
    /// It starts out woken, so that the handle is looked at.
    pub fn waker(&self, handle: u64) -> Waker {
        let waker = Waker::from(Arc::new(HandleWaker { handle, is_queued: Arc::default(), woken: self.clone() }));
        waker.wake_by_ref();
        waker
    }

    pub fn pop(&self) -> Option<u64> {
        let (handle, is_queued) = self.queue().pop_front()?;
        is_queued.store(false, SeqCst);
        Some(handle)
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct HandleWaker {
    handle: u64,
    is_queued: Arc<AtomicBool>,
    woken: Woken,
}

impl Wake for HandleWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, SeqCst) {
            self.woken.queue().push_back((self.handle, self.is_queued.clone()));
        }
    }
}
