//! A tunnel's rate. Its messages count, and so do bytes that bring none, such as empty fragments and records.

use futures_util::FutureExt;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

const SECOND: Duration = Duration::from_secs(1);
/// What TLS and the WebSocket may have read ahead of their next message: a whole record, and their buffers.
const READ_AHEAD_MAX: usize = 32 << 10;
/// A message explains this much framing, which is several records' if a proxy has split it.
const FRAMING_MAX: usize = 256;
/// Other bytes cost what they would as empty messages.
const EMPTY_MESSAGE_LEN: usize = 6;

/// Clones share it.
#[derive(Clone)]
pub struct Rate(Arc<Mutex<Account>>);

struct Account {
    price: Duration,
    paid_until: Instant,
    /// Bytes that were read, and have brought no message yet.
    unexplained: usize,
}

impl Account {
    /// A second's worth may come at once. Any more is paced evenly, so that no message waits long.
    fn charge(&mut self, messages: u32) -> Option<Sleep> {
        let now = Instant::now();
        self.paid_until = self.paid_until.max(now) + self.price * messages;
        (self.paid_until > now + SECOND).then(|| sleep_until(self.paid_until - SECOND))
    }
}

impl Rate {
    pub fn new(messages_per_s: u32) -> Self {
        Self(Mutex::new(Account { price: SECOND / messages_per_s, paid_until: Instant::now(), unexplained: 0 }).into())
    }

    /// Returns the rest that is due before the next.
    pub fn on_message(&self, len: usize) -> Option<Sleep> {
        let mut account = self.account();
        account.unexplained = account.unexplained.saturating_sub(len + FRAMING_MAX);
        account.charge(1)
    }

    fn on_read(&self, len: usize) -> Option<Sleep> {
        let mut account = self.account();
        let excess = (account.unexplained + len).saturating_sub(READ_AHEAD_MAX);
        account.unexplained += len - excess;
        (excess > 0).then(|| account.charge(excess.div_ceil(EMPTY_MESSAGE_LEN) as u32))?
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A phone's socket, read no faster than its rate. It has no vectored writes, which could raise SIGPIPE.
pub struct Metered {
    stream: TcpStream,
    rate: Rate,
    rest: Option<Pin<Box<Sleep>>>,
    pub is_answered: bool,
}

impl Metered {
    pub fn new(stream: TcpStream, rate: Rate) -> Self {
        Self { stream, rate, rest: None, is_answered: false }
    }

    /// Whether the phone has hung up, even if what it sent before that is unread.
    pub fn is_hung_up(&self) -> bool {
        self.stream.ready(Interest::READABLE).now_or_never().is_some_and(|ready| ready.is_ok_and(Ready::is_read_closed))
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(rest) = &mut self.rest {
            ready!(rest.as_mut().poll(context));
            self.rest = None;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.rest = self.rate.on_read(buffer.filled().len() - before).map(Box::pin);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.is_answered = true;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
