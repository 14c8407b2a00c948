//! The protocol as one task per stream, for stacks whose streams are polled.
//!
//! Relays and ticks are written straight into the receiving stream by whichever thread has them.
//! The receiver's own task is woken only when flow control has left a backlog.

use crate::rooms::Rooms;
use crate::ticker::{Sink, Ticker};
use crate::wire::{self, Framer, Header, HeaderParser};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

/// The stream was reset or stopped, or its connection ended.
pub struct Closed;

pub trait SendHalf: Send + 'static {
    /// Takes some bytes off the front of `data`.
    fn poll_send(&mut self, cx: &mut Context, data: &mut Bytes) -> Poll<Result<(), Closed>>;
    fn lower_priority(&mut self);
    fn finish(&mut self);
    fn reset(&mut self, code: u32);
}

pub trait RecvHalf {
    /// Returns the next bytes, or `None` at FIN.
    fn poll_recv(&mut self, cx: &mut Context) -> Poll<Result<Option<Bytes>, Closed>>;
    fn stop(&mut self, code: u32);
}

pub struct Gateway<S> {
    rooms: Rooms<Outbox<S>>,
    ticker: Ticker<Outbox<S>>,
}

impl<S: SendHalf> Gateway<S> {
    pub fn start() -> &'static Self {
        Box::leak(Box::new(Self { rooms: Rooms::default(), ticker: Ticker::spawn() }))
    }

    /// Serves one stream to its end.
    pub async fn serve(&'static self, mut send: S, mut recv: impl RecvHalf) {
        let (header, rest) = read_header(&mut recv).await;
        let outcome = match header {
            Header::Echo => echo(&mut send, &mut recv, rest).await,
            Header::Download(len) => download(&mut send, &mut recv, len).await,
            Header::Bad => {
                send.reset(wire::BAD_HEADER);
                return recv.stop(wire::BAD_HEADER);
            }
            Header::Tick { period, size } => {
                let outbox = Outbox::new(send).await;
                self.ticker.subscribe(outbox.clone(), period, size);
                return outbox.attend(&mut recv, |_| ()).await;
            }
            Header::Room(room) => {
                let outbox = Outbox::new(send).await;
                let membership = self.rooms.join(room, outbox.clone(), |member| {
                    member.send(Bytes::from_static(wire::JOINED));
                });
                let mut framer = Framer::default();
                let mut relay = move |data: Bytes| {
                    if let Some(messages) = framer.feed(&data) {
                        membership.for_each_other(|member| _ = member.send(messages.clone()));
                    }
                };
                relay(rest);
                return outbox.attend(&mut recv, relay).await;
            }
        };
        if outcome.is_err() {
            send.reset(0);
        }
    }
}

async fn read_header(recv: &mut impl RecvHalf) -> (Header, Bytes) {
    let mut parser = HeaderParser::default();
    while let Ok(Some(mut data)) = poll_fn(|cx| recv.poll_recv(cx)).await {
        let mut rest = &data[..];
        if let Some(header) = parser.feed(&mut rest) {
            data.advance(data.len() - rest.len());
            // Even an empty slice would keep the packet's buffer alive.
            return (header, if data.is_empty() { Bytes::new() } else { data });
        }
    }
    (Header::Bad, Bytes::new())
}

async fn send_all(send: &mut impl SendHalf, mut data: Bytes) -> Result<(), Closed> {
    while !data.is_empty() {
        poll_fn(|cx| send.poll_send(cx, &mut data)).await?;
    }
    Ok(())
}

async fn echo(send: &mut impl SendHalf, recv: &mut impl RecvHalf, first: Bytes) -> Result<(), Closed> {
    send_all(send, first).await?;
    while let Some(data) = poll_fn(|cx| recv.poll_recv(cx)).await? {
        send_all(send, data).await?;
    }
    send.finish();
    Ok(())
}

async fn download(send: &mut impl SendHalf, recv: &mut impl RecvHalf, len: u64) -> Result<(), Closed> {
    send.lower_priority();
    let mut offset = 0;
    while offset < len {
        let run = wire::pattern(offset, len);
        offset += run.len() as u64;
        send_all(send, Bytes::from_static(run)).await?;
    }
    send.finish();
    while let Ok(Some(_)) = poll_fn(|cx| recv.poll_recv(cx)).await {}
    Ok(())
}

/// The sending half of a room or tick stream, shared with the threads that write to it.
struct Outbox<S>(Arc<Mutex<OutboxState<S>>>);

struct OutboxState<S> {
    /// Taken when the stream ends, so that a lingering handle does not keep the connection alive.
    send: Option<S>,
    owner: Waker,
    backlog: VecDeque<Bytes>,
    backlog_len: usize,
    accepting: bool,
}

impl<S> Clone for Outbox<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: SendHalf> Outbox<S> {
    async fn new(send: S) -> Self {
        let owner = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        Self(Arc::new(Mutex::new(OutboxState {
            send: Some(send),
            owner,
            backlog: VecDeque::new(),
            backlog_len: 0,
            accepting: true,
        })))
    }

    /// Hands the phone's bytes to `on_data` and drains the backlog, until the stream ends.
    async fn attend(&self, recv: &mut impl RecvHalf, mut on_data: impl FnMut(Bytes)) {
        let reading = poll_fn(|cx| {
            {
                let mut state = self.0.lock();
                if state.backlog_len > wire::MAX_BACKLOG {
                    return Poll::Ready(Err(wire::TOO_SLOW));
                }
                if !state.accepting || matches!(state.poll_drain(cx), Poll::Ready(Err(Closed))) {
                    return Poll::Ready(Err(0));
                }
            }
            loop {
                match ready!(recv.poll_recv(cx)) {
                    Ok(Some(data)) => on_data(data),
                    Ok(None) => return Poll::Ready(Ok(())),
                    Err(Closed) => return Poll::Ready(Err(0)),
                }
            }
        });
        let mut outcome = reading.await;
        drop(on_data);
        self.0.lock().accepting = false;
        if outcome.is_ok() {
            outcome = poll_fn(|cx| self.0.lock().poll_drain(cx)).await.map_err(|Closed| 0);
        }
        let Some(mut send) = self.0.lock().send.take() else { return };
        match outcome {
            Ok(()) => send.finish(),
            Err(code) => {
                send.reset(code);
                recv.stop(code);
            }
        }
    }
}

impl<S: SendHalf> OutboxState<S> {
    fn poll_drain(&mut self, cx: &mut Context) -> Poll<Result<(), Closed>> {
        while let Some(front) = self.backlog.front_mut() {
            let before = front.len();
            ready!(self.send.as_mut().ok_or(Closed)?.poll_send(cx, front))?;
            self.backlog_len -= before - front.len();
            if front.is_empty() {
                self.backlog.pop_front();
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: SendHalf> Sink for Outbox<S> {
    fn send(&self, mut data: Bytes) -> bool {
        let state = &mut *self.0.lock();
        let (true, Some(send)) = (state.accepting, &mut state.send) else { return false };
        while state.backlog.is_empty() {
            match send.poll_send(&mut Context::from_waker(&state.owner), &mut data) {
                Poll::Ready(Ok(())) if data.is_empty() => return true,
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(Closed)) => {
                    state.accepting = false;
                    break;
                }
                Poll::Pending => break,
            }
        }
        if !data.is_empty() {
            state.backlog_len += data.len();
            state.backlog.push_back(data);
        }
        state.accepting &= state.backlog_len <= wire::MAX_BACKLOG;
        if !state.accepting {
            state.owner.wake_by_ref();
        }
        state.accepting
    }
}
