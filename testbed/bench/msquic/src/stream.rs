//! One stream's side of the protocol.

use crate::{SUCCESS, call, check, set_param};
use bytes::Bytes;
use harbor_common::rooms::{Membership, Rooms};
use harbor_common::ticker::{Sink, Ticker};
use harbor_common::wire::{self, Framer, Header, HeaderParser};
use msquic::ffi::*;
use parking_lot::Mutex;
use std::cell::{Cell, RefCell};
use std::ffi::c_void;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

static ROOMS: LazyLock<Rooms<Member>> = LazyLock::new(Rooms::default);
static TICKER: LazyLock<Ticker<Member>> = LazyLock::new(Ticker::spawn);

/// Unacknowledged download bytes to keep queued. They point into the pattern, so cost no memory.
const DOWNLOAD_AHEAD: usize = 4 << 20;

/// Starts the tick thread from the caller, so that it does not inherit a worker's pinning.
pub fn start_gateway() {
    LazyLock::force(&TICKER);
}

/// What MsQuic borrows from a send call until SEND_COMPLETE.
struct Sending {
    buffer: QUIC_BUFFER,
    data: Bytes,
}

/// The sending half of a stream.
struct Outlet {
    handle: HQUIC,
    unacknowledged: AtomicUsize,
    /// Held while another thread uses `handle`, and cleared before the handle is closed.
    open: Mutex<bool>,
}

// SAFETY: MsQuic's calls are thread-safe, and `open` keeps them from outliving the handle.
unsafe impl Send for Outlet {}
// SAFETY: as for `Send`.
unsafe impl Sync for Outlet {}

/// These must be called from the stream's own callback, or with `open` held and true.
impl Outlet {
    fn send(&self, data: Bytes, fin: bool) -> bool {
        let len = data.len();
        let buffer = QUIC_BUFFER { Length: len as u32, Buffer: data.as_ptr().cast_mut() };
        let sending = Box::into_raw(Box::new(Sending { buffer, data }));
        let flags = match (fin, len) {
            (true, _) => QUIC_SEND_FLAGS_QUIC_SEND_FLAG_FIN,
            // A plain empty send sets the stream's pending-data flag, and a flush that finds no
            // data leaves it set. The next send then sees the flag and queues no flush, so its
            // data waits for unrelated traffic. After a delayed send, the next one always flushes.
            (false, 0) if !cfg!(feature = "plain-empty-sends") => QUIC_SEND_FLAGS_QUIC_SEND_FLAG_DELAY_SEND,
            (false, _) => 0,
        };
        self.unacknowledged.fetch_add(len, Relaxed);
        // SAFETY: `sending` lives until SEND_COMPLETE, which comes if and only if the call succeeds.
        unsafe {
            let buffer = &raw const (*sending).buffer;
            let queued = check(call!(StreamSend(self.handle, buffer, 1, flags, sending.cast()))).is_ok();
            if !queued {
                self.unacknowledged.fetch_sub(len, Relaxed);
                drop(Box::from_raw(sending));
            }
            queued
        }
    }

    fn abort(&self, code: u32) {
        let flags = QUIC_STREAM_SHUTDOWN_FLAGS_QUIC_STREAM_SHUTDOWN_FLAG_ABORT;
        // SAFETY: the handle is open.
        unsafe { call!(StreamShutdown(self.handle, flags, code.into())) };
    }
}

struct Member(Arc<Outlet>);

impl Sink for Member {
    fn send(&self, data: Bytes) -> bool {
        let mut open = self.0.open.lock();
        if *open && self.0.unacknowledged.load(Relaxed) + data.len() > wire::MAX_BACKLOG {
            self.0.abort(wire::TOO_SLOW);
            *open = false;
        }
        *open && self.0.send(data, false)
    }
}

enum Role {
    Header(HeaderParser),
    Echo,
    Room(Membership<Member>, Framer),
    Tick,
    /// Whatever else the phone sends is discarded.
    Deaf,
}

/// A send call can deliver SEND_COMPLETE before it returns, so that event must not touch `role`.
struct Stream {
    outlet: Arc<Outlet>,
    role: RefCell<Role>,
    paused: Cell<bool>,
    /// The next offset and the length of a download.
    download: Cell<(u64, u64)>,
}

/// # Safety
/// `handle` must come from the PEER_STREAM_STARTED event that is being handled.
pub unsafe fn adopt(handle: HQUIC) {
    let outlet = Outlet { handle, unacknowledged: AtomicUsize::new(0), open: Mutex::new(true) };
    let stream = Box::new(Stream {
        outlet: Arc::new(outlet),
        role: RefCell::new(Role::Header(HeaderParser::default())),
        paused: Cell::new(false),
        download: Cell::new((0, 0)),
    });
    // SAFETY: the handle is open, and the callback frees `stream` at SHUTDOWN_COMPLETE.
    unsafe { call!(SetCallbackHandler(handle, on_event as *mut c_void, Box::into_raw(stream).cast())) };
}

unsafe extern "C" fn on_event(handle: HQUIC, context: *mut c_void, event: *mut QUIC_STREAM_EVENT) -> u32 {
    // SAFETY: `context` is the box from `adopt`. A stream's events come from one thread at a time,
    // SHUTDOWN_COMPLETE is the last, and the type says which member of the union is set.
    unsafe {
        let stream = &*context.cast::<Stream>();
        match (*event).Type {
            QUIC_STREAM_EVENT_TYPE_QUIC_STREAM_EVENT_RECEIVE => {
                let receive = &mut (*event).__bindgen_anon_1.RECEIVE;
                if receive.TotalBufferLength > 0 && stream.pause_if_behind() {
                    receive.TotalBufferLength = 0;
                    return SUCCESS;
                }
                let fin = receive.Flags & QUIC_RECEIVE_FLAGS_QUIC_RECEIVE_FLAG_FIN != 0;
                let count = receive.BufferCount as usize;
                for i in 0..count {
                    let buffer = *receive.Buffers.add(i);
                    let data = std::slice::from_raw_parts(buffer.Buffer, buffer.Length as usize);
                    stream.on_data(data, fin && i + 1 == count);
                }
            }
            QUIC_STREAM_EVENT_TYPE_QUIC_STREAM_EVENT_SEND_COMPLETE => {
                let complete = (*event).__bindgen_anon_1.SEND_COMPLETE;
                let sending = Box::from_raw(complete.ClientContext.cast::<Sending>());
                stream.outlet.unacknowledged.fetch_sub(sending.data.len(), Relaxed);
                if complete.Canceled == 0 {
                    stream.on_acknowledged();
                }
            }
            QUIC_STREAM_EVENT_TYPE_QUIC_STREAM_EVENT_PEER_SEND_SHUTDOWN => stream.on_fin(),
            QUIC_STREAM_EVENT_TYPE_QUIC_STREAM_EVENT_PEER_SEND_ABORTED
            | QUIC_STREAM_EVENT_TYPE_QUIC_STREAM_EVENT_PEER_RECEIVE_ABORTED => stream.outlet.abort(0),
            QUIC_STREAM_EVENT_TYPE_QUIC_STREAM_EVENT_SHUTDOWN_COMPLETE => {
                *stream.outlet.open.lock() = false;
                call!(StreamClose(handle));
                drop(Box::from_raw(context.cast::<Stream>()));
            }
            _ => {}
        }
    }
    SUCCESS
}

impl Stream {
    fn pause_if_behind(&self) -> bool {
        let behind = self.outlet.unacknowledged.load(Relaxed) > wire::MAX_BACKLOG;
        self.paused.set(behind && matches!(*self.role.borrow(), Role::Echo));
        self.paused.get()
    }

    fn on_data(&self, mut data: &[u8], fin: bool) {
        let role = &mut *self.role.borrow_mut();
        if let Role::Header(parser) = role
            && let Some(header) = parser.feed(&mut data)
        {
            *role = self.begin(header);
        }
        match role {
            Role::Echo if !data.is_empty() => {
                self.outlet.send(Bytes::copy_from_slice(data), fin);
                if fin {
                    *role = Role::Deaf;
                }
            }
            Role::Room(membership, framer) => {
                if let Some(messages) = framer.feed(data) {
                    membership.for_each_other(|member| _ = member.send(messages.clone()));
                }
            }
            _ => {}
        }
    }

    fn begin(&self, header: Header) -> Role {
        match header {
            Header::Echo => Role::Echo,
            Header::Room(room) => {
                let greet = |member: &Member| _ = member.send(Bytes::from_static(wire::JOINED));
                Role::Room(ROOMS.join(room, Member(self.outlet.clone()), greet), Framer::default())
            }
            Header::Tick { period, size } => {
                TICKER.subscribe(Member(self.outlet.clone()), period, size);
                Role::Tick
            }
            Header::Download(0) => {
                self.outlet.send(Bytes::new(), true);
                Role::Deaf
            }
            Header::Download(len) => {
                // SAFETY: this is the stream's own callback, and a priority is a `u16`.
                _ = unsafe { set_param(self.outlet.handle, QUIC_PARAM_STREAM_PRIORITY, &0u16) };
                self.download.set((0, len));
                self.continue_download();
                Role::Deaf
            }
            Header::Bad => {
                self.outlet.abort(wire::BAD_HEADER);
                Role::Deaf
            }
        }
    }

    fn on_fin(&self) {
        match self.role.replace(Role::Deaf) {
            Role::Header(_) => self.outlet.abort(wire::BAD_HEADER),
            Role::Deaf => {}
            Role::Echo | Role::Room(..) | Role::Tick => {
                if std::mem::take(&mut *self.outlet.open.lock()) {
                    self.outlet.send(Bytes::new(), true);
                }
            }
        }
    }

    fn on_acknowledged(&self) {
        if self.paused.get() && self.outlet.unacknowledged.load(Relaxed) <= wire::MAX_BACKLOG {
            self.paused.set(false);
            // SAFETY: this is the stream's own callback.
            unsafe { call!(StreamReceiveSetEnabled(self.outlet.handle, 1)) };
        }
        self.continue_download();
    }

    fn continue_download(&self) {
        while let (offset, len) = self.download.get()
            && offset < len
            && self.outlet.unacknowledged.load(Relaxed) < DOWNLOAD_AHEAD
        {
            let run = wire::pattern(offset, len);
            let next = offset + run.len() as u64;
            self.download.set((next, len));
            if !self.outlet.send(Bytes::from_static(run), next == len) {
                self.download.set((len, len));
            }
        }
    }
}
