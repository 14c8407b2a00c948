//! An established connection.

use super::bridge::Request;
use super::queue::{Ended, Queue};
use super::shared::{Halves, Hold, Shared};
use super::{RecvStream, SendStream};
use crate::sync::lock;
use crate::{ConnectionError, ConnectionRef, DatagramError, Direction, PeerInfo, Route, Stats};
use bytes::Bytes;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::oneshot;

/// An established connection. Clones are cheap and share it.
///
/// When the last clone and the last of its streams are dropped, it closes gracefully with code 0.
/// It ends at once if its [`Listener`](crate::Listener) or [`Client`](crate::Client) is dropped.
///
/// Every `async` method is cancel-safe. Streams and datagrams that arrived before the connection
/// ended can still be accepted and read afterwards; the error comes after them.
#[derive(Clone)]
pub struct Connection(pub(super) Arc<Hold>);

impl Connection {
    pub(super) fn new(connection: ConnectionRef, shared: Arc<Shared>) -> Self {
        Self(Arc::new(Hold { connection, shared }))
    }

    /// Opens a stream on which both ends send, waiting in line while the peer's limit is reached.
    /// The peer learns of it when it is first used.
    ///
    /// A call that is cancelled gives up its place. If its stream had just been opened, that is reset.
    pub async fn open_bi(&self) -> Result<(SendStream, RecvStream), ConnectionError> {
        Ok(self.both_halves(self.open(Direction::Bidirectional).await?))
    }

    /// Opens a stream on which only this end sends. Otherwise like [`Self::open_bi`].
    pub async fn open_uni(&self) -> Result<SendStream, ConnectionError> {
        let Halves { id, writer, .. } = self.open(Direction::Unidirectional).await?;
        Ok(SendStream::new(id, writer, self.0.clone()))
    }

    /// The next stream that the peer opened for both ends to send on.
    pub async fn accept_bi(&self) -> Result<(SendStream, RecvStream), ConnectionError> {
        Ok(self.both_halves(self.pop(self.accepted(Direction::Bidirectional)).await?))
    }

    /// The next stream that the peer opened for only itself to send on.
    pub async fn accept_uni(&self) -> Result<RecvStream, ConnectionError> {
        Ok(self.receiving_half(&mut self.pop(self.accepted(Direction::Unidirectional)).await?))
    }

    /// [`Self::accept_bi`] without waiting.
    pub fn try_accept_bi(&self) -> Result<Option<(SendStream, RecvStream)>, ConnectionError> {
        Ok(self.try_pop(self.accepted(Direction::Bidirectional))?.map(|halves| self.both_halves(halves)))
    }

    /// [`Self::accept_uni`] without waiting.
    pub fn try_accept_uni(&self) -> Result<Option<RecvStream>, ConnectionError> {
        Ok(self.try_pop(self.accepted(Direction::Unidirectional))?.map(|mut halves| self.receiving_half(&mut halves)))
    }

    /// Queues an unreliable datagram (RFC 9221). Success does not promise that it leaves or arrives.
    ///
    /// The size limit is the path's first one, about 1,150 bytes, until [`Self::datagram_size_max`]
    /// has reported a larger one.
    pub fn send_datagram(&self, data: Bytes) -> Result<(), DatagramError> {
        match self.0.shared.datagram_size_max.load(Relaxed) {
            0 => Err(DatagramError::Unsupported),
            limit if data.len() > limit => Err(DatagramError::TooLarge { limit }),
            _ => self.0.connection.send_datagram(data).map_err(|_| DatagramError::Closed),
        }
    }

    /// The largest datagram that fits the path now, or `None` if the peer accepts none.
    pub async fn datagram_size_max(&self) -> Result<Option<usize>, ConnectionError> {
        let shared = self.0.shared.clone();
        let asked = self.0.ask(move |turn| {
            shared.publish_path(turn);
            turn.datagram_size_max()
        });
        asked.await
    }

    /// The next datagram. Only the newest 128 wait to be read.
    pub async fn recv_datagram(&self) -> Result<Bytes, ConnectionError> {
        self.pop(&self.0.shared.datagrams).await
    }

    /// [`Self::recv_datagram`] without waiting.
    pub fn try_recv_datagram(&self) -> Result<Option<Bytes>, ConnectionError> {
        self.try_pop(&self.0.shared.datagrams)
    }

    /// What the handshake settled: protocol, server name, certificates and resumption.
    pub fn peer(&self) -> &PeerInfo {
        &self.0.established().peer
    }

    /// The path that was last validated.
    pub fn route(&self) -> Route {
        lock(&self.0.shared.route).expect("the route is published with the handshake")
    }

    /// The peer's address on that path.
    pub fn remote_addr(&self) -> SocketAddr {
        self.route().remote
    }

    /// The next change of path, once the new one is validated. Only the newest four wait to be read.
    pub async fn path_changed(&self) -> Result<Route, ConnectionError> {
        self.pop(&self.0.shared.path_changes).await
    }

    /// Round-trip time, loss, window and more, as of now.
    pub async fn stats(&self) -> Result<Stats, ConnectionError> {
        self.0.ask(|turn| turn.stats()).await
    }

    /// Moves a client's connection to a new connection ID and, if given, a new source address.
    /// To change the socket of all its connections, use [`Client::rebind`](crate::Client::rebind).
    pub fn migrate(&self, local: Option<IpAddr>) {
        _ = self.0.connection.run(move |turn| turn.migrate(local));
    }

    /// Replaces the packet keys as soon as the protocol allows. They also roll by themselves.
    pub fn update_keys(&self) {
        _ = self.0.connection.run(|turn| turn.update_keys());
    }

    /// Asks for the connection to be moved to another worker.
    pub fn move_to(&self, partition: usize) {
        _ = self.0.connection.move_to(partition);
    }

    /// The worker that owns it now, unless it has ended.
    pub fn partition(&self) -> Option<usize> {
        self.0.connection.partition()
    }

    /// Closes it gracefully: what the streams have accepted is delivered first, for up to
    /// [`close_timeout`](crate::TransportConfig::close_timeout).
    ///
    /// The close begins at once, whether or not the result is awaited. `Ok` means that the peer
    /// acknowledged every accepted byte and FIN. If the peer closes first, the result is
    /// [`ConnectionError::PeerClosed`], and [`SendStream::delivered`] has each stream's fate.
    pub fn close(&self, code: u64, reason: &str) -> impl Future<Output = Result<(), ConnectionError>> + use<> {
        _ = self.0.connection.close(code, reason);
        let shared = self.0.shared.clone();
        async move {
            match shared.ended().await {
                ConnectionError::Closed { delivered: true } => Ok(()),
                other => Err(other),
            }
        }
    }

    /// Closes it now. Data that is not yet delivered fails at both ends.
    pub fn abort(&self, code: u64, reason: &str) {
        _ = self.0.connection.abort(code, reason);
    }

    /// Waits for the connection to end, and says who ended it and why.
    pub async fn closed(&self) -> ConnectionError {
        self.0.shared.ended().await
    }

    /// Why the connection ended, if it has.
    pub fn close_reason(&self) -> Option<ConnectionError> {
        self.0.shared.error.get().cloned()
    }

    async fn open(&self, direction: Direction) -> Result<Halves, ConnectionError> {
        let mut place = Place::take(self, direction);
        // A connection that has ended by now will not look at the line again.
        if self.close_reason().is_none()
            && self.0.connection.message(Box::new(Request::Open(direction))).is_ok()
            && let Ok(halves) = (&mut place.opened).await
        {
            return Ok(halves);
        }
        Err(self.closed().await)
    }

    fn accepted(&self, direction: Direction) -> &Queue<Halves> {
        &self.0.shared.accepted[direction as usize]
    }

    async fn pop<T>(&self, queue: &Queue<T>) -> Result<T, ConnectionError> {
        queue.pop().await.map_err(|ended| self.explain(ended))
    }

    fn try_pop<T>(&self, queue: &Queue<T>) -> Result<Option<T>, ConnectionError> {
        queue.try_pop().map_err(|ended| self.explain(ended))
    }

    fn explain(&self, _: Ended) -> ConnectionError {
        self.close_reason().expect("the error is recorded before the queues end")
    }

    fn both_halves(&self, mut halves: Halves) -> (SendStream, RecvStream) {
        let recv = self.receiving_half(&mut halves);
        (SendStream::new(halves.id, halves.writer, self.0.clone()), recv)
    }

    fn receiving_half(&self, halves: &mut Halves) -> RecvStream {
        RecvStream::new(halves.id, halves.inbox.take().expect("the peer sends on this stream"), self.0.clone())
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Connection").field("remote", &self.remote_addr()).finish_non_exhaustive()
    }
}

/// A caller's place in the line to open a stream. Dropping it leaves nothing behind.
struct Place<'a> {
    connection: &'a Connection,
    direction: Direction,
    ticket: u64,
    opened: oneshot::Receiver<Halves>,
}

impl<'a> Place<'a> {
    fn take(connection: &'a Connection, direction: Direction) -> Self {
        let (sender, opened) = oneshot::channel();
        let mut openers = lock(&connection.0.shared.openers);
        let ticket = openers.next_ticket;
        openers.next_ticket += 1;
        openers.waiting[direction as usize].insert(ticket, sender);
        Self { connection, direction, ticket, opened }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        lock(&self.connection.0.shared.openers).waiting[self.direction as usize].remove(&self.ticket);
        self.opened.close();
        if let Ok(mut unwanted) = self.opened.try_recv()
            && unwanted.inbox.is_some()
        {
            drop(self.connection.receiving_half(&mut unwanted));
        }
    }
}
