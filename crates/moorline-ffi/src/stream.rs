//! Streams.

use crate::edge;
use crate::events::{Event, EventKind};
use crate::registry::{Connection, Object, Registry, Stream, call};
use crate::status::{Failure, Result, Status, WOULD_BLOCK};
use futures_util::FutureExt;
use moorline::{Bytes, ConnectionError, ReadError, RecvStream, SendStream};
use std::mem;
use std::task::{Context, Poll, Waker};

const NO_HALF: Failure = Status::NotOpen.because("the stream has no such half");

pub type Halves = (Option<SendStream>, Option<RecvStream>);

pub struct StreamEntry {
    connection: Connection,
    send: Option<SendStream>,
    recv: Option<RecvStream>,
    waker: Waker,
    /// What the next read returns. An end or an error stays.
    unread: Poll<std::result::Result<Option<Bytes>, ReadError>>,
    awaits_data: bool,
    /// Only giving WRITABLE clears it.
    awaits_room: bool,
    /// Why the connection ended. The halves may hear of that a moment after it does, and no event may come so late.
    ending: Option<ConnectionError>,
}

impl StreamEntry {
    pub fn insert(registry: &mut Registry, connection: Connection, (send, recv): Halves) -> Result<Stream> {
        let woken = registry.connection(connection)?.woken.clone();
        let delivered = send.as_ref().map(SendStream::delivery);
        let stream = registry.insert(connection, |handle| {
            let (waker, unread, ending) = (woken.waker(handle), Poll::Pending, None);
            Object::Stream(Self {
                connection,
                send,
                recv,
                waker,
                unread,
                awaits_data: true,
                awaits_room: false,
                ending,
            })
        });
        if let Some(delivered) = delivered {
            registry.connection(connection)?.watch_delivery(stream, delivered);
        }
        Ok(stream)
    }

    pub fn cut_off(&mut self, error: ConnectionError) {
        self.ending = Some(error);
    }

    pub fn next_event(&mut self, handle: Stream) -> Option<Event> {
        if self.awaits_data && self.fetch().is_ok() && self.unread.is_ready() {
            self.awaits_data = false;
            if self.awaits_room {
                // The same wake-up may have been for both halves.
                self.waker.wake_by_ref();
            }
            return Some(EventKind::Readable.on(self.connection, handle));
        }
        mem::take(&mut self.awaits_room).then(|| EventKind::Writable.on(self.connection, handle))
    }

    fn fetch(&mut self) -> Result {
        let recv = self.recv.as_mut().ok_or(NO_HALF)?;
        // A poll yields now and then although bytes wait, and the host would take that for an empty stream.
        if self.unread.is_pending() {
            self.unread = recv.try_recv();
        }
        if self.unread.is_pending() {
            self.unread = match &self.ending {
                Some(error) => Poll::Ready(Err(ReadError::Connection(error.clone()))),
                None => recv.poll_recv(&mut Context::from_waker(&self.waker)),
            };
        }
        Ok(())
    }

    fn sender(&mut self) -> Result<&mut SendStream> {
        self.send.as_mut().ok_or(NO_HALF)
    }
}

/// Opens a stream. The peer learns of it when it is first used. WOULD_BLOCK means that the peer allows no more yet.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_stream_open(
    connection: Connection,
    bidirectional: bool,
    stream: *mut Stream,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let stream = unsafe { edge::out(stream) }?;
        let established = registry.connection(connection)?.established()?;
        let halves = match bidirectional {
            true => established.try_open_bi()?.map(|(send, recv)| (Some(send), Some(recv))),
            false => established.try_open_uni()?.map(|send| (Some(send), None)),
        };
        stream.write(StreamEntry::insert(registry, connection, halves.ok_or(WOULD_BLOCK)?)?);
        Ok(())
    })
}

/// Takes as much of `data` as can leave promptly, and puts that count in `taken`. If that is none, it says WOULD_BLOCK,
/// and a WRITABLE event follows.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_stream_send(
    stream: Stream,
    data: *const u8,
    length: usize,
    taken: *mut usize,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (taken, data) = unsafe { (edge::out(taken)?.write(0), edge::array(data, length)?) };
        let stream = registry.stream(stream)?;
        let sent = stream.send.as_mut().ok_or(NO_HALF)?.poll_send(&mut Context::from_waker(&stream.waker), data);
        let Poll::Ready(count) = sent else {
            stream.awaits_room |= stream.ending.is_none();
            return Err(stream.ending.clone().map_or(WOULD_BLOCK, Failure::from));
        };
        *taken = count?;
        Ok(())
    })
}

/// Takes all of `data`, and sends it when it can. If over 256 KiB come to wait beside the largest message, the
/// stream is reset.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_stream_post(stream: Stream, data: *const u8, length: usize) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let message = Bytes::copy_from_slice(unsafe { edge::array(data, length) }?);
        Ok(registry.stream(stream)?.sender()?.post(message)?)
    })
}

/// Copies the next bytes into `buffer`, and puts their count in `length`. Pieces do not follow the sender's calls.
/// Only the peer's own finish reads as END_OF_STREAM.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_stream_recv(
    stream: Stream,
    buffer: *mut u8,
    capacity: usize,
    length: *mut usize,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (length, buffer) = unsafe { (edge::out(length)?.write(0), edge::room(buffer, capacity)?) };
        let stream = registry.stream(stream)?;
        stream.fetch()?;
        stream.awaits_data = stream.unread.is_pending();
        let Poll::Ready(unread) = &mut stream.unread else { return Err(WOULD_BLOCK) };
        let bytes = unread.as_mut().map_err(|error| error.clone())?.as_mut().ok_or(Status::EndOfStream.because(""))?;
        *length = bytes.len().min(capacity);
        buffer[..*length].write_copy_of_slice(&bytes.split_to(*length));
        if bytes.is_empty() {
            stream.unread = Poll::Pending;
        }
        Ok(())
    })
}

/// Ends the sending half after what it has taken. If that then fails, a SEND_FAILED or a CLOSED event says so, and so
/// does this call when it is made again.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_stream_finish(stream: Stream) -> Status {
    call(|registry| {
        let send = registry.stream(stream)?.sender()?;
        send.finish()?;
        send.delivery().now_or_never().transpose()?;
        Ok(())
    })
}

/// Abandons the sending half. The reader gets `code` in place of whatever it has not read.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_stream_reset(stream: Stream, code: u64) -> Status {
    call(|registry| registry.stream(stream)?.sender().map(|send| send.reset(code)))
}

/// Discards the rest of the receiving half, and asks the peer to stop sending.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_stream_stop(stream: Stream, code: u64) -> Status {
    call(|registry| registry.stream(stream)?.recv.take().ok_or(NO_HALF).map(|recv| recv.stop(code)))
}

/// Reads the rest of the receiving half to nowhere. The peer is not stopped, and is told that all was delivered.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_stream_discard(stream: Stream) -> Status {
    call(|registry| registry.stream(stream)?.recv.take().ok_or(NO_HALF).map(|recv| recv.discard()))
}

/// Streams of higher priority are admitted first, and none starves. The default is 0.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_stream_set_priority(stream: Stream, priority: i32) -> Status {
    call(|registry| registry.stream(stream)?.sender().map(|send| send.set_wide_priority(priority)))
}

/// A finished sending half is still delivered, and an unfinished one is reset.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_stream_free(stream: Stream) -> Status {
    call(|registry| {
        registry.stream(stream)?;
        registry.remove(stream);
        Ok(())
    })
}
