//! The four kinds of stream.

use crate::ticks::Ticker;
use bytes::{Buf, Bytes, BytesMut};
use moorline::{Endpoint, Group, Member, ReadError, RecvStream, SendError, SendStream};
use std::future::poll_fn;
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use tokio::io::AsyncReadExt;

const PATTERN_PERIOD: usize = 251;

/// Whole periods of the pattern, enough for the largest tick record.
pub static PATTERN: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..262 * PATTERN_PERIOD).map(|index| (index % PATTERN_PERIOD) as u8).collect());

/// Why a stream is reset and stopped, as the protocol's code.
#[derive(Clone, Copy)]
enum Fault {
    PhoneGaveUp = 0,
    TooSlow = 1,
    BadHeader = 2,
}

impl From<SendError> for Fault {
    fn from(error: SendError) -> Self {
        if error == SendError::Overflow { Self::TooSlow } else { Self::PhoneGaveUp }
    }
}

impl From<ReadError> for Fault {
    fn from(_: ReadError) -> Self {
        Self::PhoneGaveUp
    }
}

impl From<std::io::Error> for Fault {
    fn from(error: std::io::Error) -> Self {
        if error.kind() == std::io::ErrorKind::UnexpectedEof { Self::BadHeader } else { Self::PhoneGaveUp }
    }
}

pub struct Gateway {
    endpoint: Endpoint,
    ticker: Ticker,
}

impl Gateway {
    pub fn start(endpoint: Endpoint) -> Self {
        Self { endpoint, ticker: Ticker::start() }
    }

    /// A task is as large as its largest state, and there is one for every stream. So what few streams do is boxed.
    pub fn spawn(&'static self, mut send: SendStream, mut recv: RecvStream) {
        tokio::spawn(async move {
            if let Err(fault) = self.serve(&mut send, &mut recv).await {
                send.reset(fault as u64);
                recv.stop(fault as u64);
            }
        });
    }

    async fn serve(&self, send: &mut SendStream, recv: &mut RecvStream) -> Result<(), Fault> {
        let kind = recv.read_u8().await?;
        match kind {
            b'E' => echo(send, recv).await?,
            b'R' => return Box::pin(self.room(send, recv)).await,
            b'T' => Box::pin(self.tick(send, recv)).await?,
            b'D' => Box::pin(download(send, recv)).await?,
            _ => return Err(Fault::BadHeader),
        }
        send.finish()?;
        while recv.recv().await?.is_some() {}
        Ok(())
    }

    async fn room(&self, send: &mut SendStream, recv: &mut RecvStream) -> Result<(), Fault> {
        let room = self.endpoint.group(recv.read_u64().await?);
        // A phone that has closed, or stopped listening, cannot join. What it has sent is relayed all the same.
        let member = send.post(Bytes::from_static(&[0, 0])).and_then(|()| send.join(&room)).ok();
        // A member that is dropped resets its stream.
        relay(&room, member.as_ref(), send, recv).await?;
        member.into_iter().for_each(Member::finish);
        Ok(())
    }

    async fn tick(&self, send: &mut SendStream, recv: &mut RecvStream) -> Result<(), Fault> {
        let (period_ms, size) = (recv.read_u32().await?, recv.read_u16().await?);
        if period_ms == 0 || size < 16 {
            return Err(Fault::BadHeader);
        }
        let reader = Arc::new(send.poster());
        self.ticker.subscribe(Arc::downgrade(&reader), period_ms, size);
        while recv_while_sending(send, recv).await?.is_some() {}
        Ok(())
    }
}

async fn relay(
    room: &Group,
    member: Option<&Member>,
    send: &mut SendStream,
    recv: &mut RecvStream,
) -> Result<(), Fault> {
    let (mut partial, mut is_too_slow) = (BytesMut::new(), false);
    loop {
        let next = poll_fn(|context| {
            if !is_too_slow && send.poll_delivered(context) == Poll::Ready(Err(SendError::Overflow)) {
                // The phone counts what has arrived as delivered, so that is still relayed.
                is_too_slow = true;
                recv.stop_and_keep(Fault::TooSlow as u64);
            }
            recv.poll_recv(context)
        });
        let Some(mut data) = tokio::task::coop::cooperative(next).await? else { return Ok(()) };
        if !partial.is_empty() || whole_messages(&data) < data.len() {
            partial.extend_from_slice(&data);
            data = partial.split_to(whole_messages(&partial)).freeze();
        }
        match member {
            Some(member) => member.publish_waiting(&data).await,
            None => room.publish_waiting(&data).await,
        }
    }
}

async fn echo(send: &mut SendStream, recv: &mut RecvStream) -> Result<(), Fault> {
    loop {
        // `while let` would keep the whole result in the task.
        let Some(mut data) = recv.recv().await? else { return Ok(()) };
        send.send_bytes(&mut data).await?;
    }
}

async fn download(send: &mut SendStream, recv: &mut RecvStream) -> Result<(), Fault> {
    let mut left = recv.read_u64().await?;
    send.set_priority(-1);
    while left > 0 {
        let size = left.min(PATTERN.len() as u64);
        send.send_bytes(&mut Bytes::from_static(&PATTERN[..size as usize])).await?;
        left -= size;
    }
    Ok(())
}

/// The phone's next bytes, unless what others send to it overflows first.
fn recv_while_sending(
    send: &mut SendStream,
    recv: &mut RecvStream,
) -> impl Future<Output = Result<Option<Bytes>, Fault>> {
    poll_fn(|context| {
        _ = send.poll_delivered(context)?;
        recv.poll_recv(context).map_err(Fault::from)
    })
}

/// The length of the whole messages at the front of `bytes`.
fn whole_messages(bytes: &[u8]) -> usize {
    let mut rest = bytes;
    loop {
        let mut body = rest;
        match body.try_get_u16().ok().and_then(|length| body.get(length.into()..)) {
            Some(after) => rest = after,
            None => return bytes.len() - rest.len(),
        }
    }
}
