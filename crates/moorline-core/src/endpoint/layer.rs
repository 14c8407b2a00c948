//! A protocol between the transport and the application, chosen by ALPN.

use super::{Endpoint, Handler, Service, Turn};
use crate::connection::{Connection, Passage, Peer, Post};
use crate::source::Source;
use crate::wire::Framing;
use crate::{ConfigError, ConnectionError, Metric, StreamId, TransportConfig};
use bytes::Bytes;
use std::any::Any;
use std::cell::OnceCell;
use std::sync::Arc;

type Note = Arc<dyn Any + Send + Sync>;

/// A note, and how to make it once it is asked for.
pub(super) type LazyNote = (OnceCell<Note>, fn() -> Note);

/// Serves the connections that agree on one more application protocol, and passes their streams and datagrams on to the
/// server's [`Service`]. `moorline-web` has the one for WebTransport. Its methods may change in any release.
pub trait Layer: Send + Sync + 'static {
    /// The protocol's name. The server accepts it after those of its TLS settings.
    #[doc(hidden)]
    fn alpn(&self) -> &'static [u8];

    /// Refuses settings with which it cannot work.
    #[doc(hidden)]
    fn check(&self, config: &TransportConfig) -> Result<(), ConfigError>;

    /// Takes the place of [`Service::accept`].
    #[doc(hidden)]
    fn accept(&self, connection: &mut Turn<'_>, service: &Arc<dyn Service>) -> Box<dyn Handler>;

    /// Takes the place of [`Service::restore`].
    #[doc(hidden)]
    fn restore(&self, connection: &mut Turn<'_>, service: &Arc<dyn Service>, saved: &[u8]) -> Option<Box<dyn Handler>>;
}

pub(super) fn protocols_of(layers: &[Arc<dyn Layer>]) -> impl Iterator<Item = &'static [u8]> {
    layers.iter().map(|layer| layer.alpn())
}

impl Endpoint {
    pub(crate) fn layer_of(&self, connection: &Connection) -> Option<&dyn Layer> {
        let agreed = connection.agreed_protocol()?;
        self.0.layers.iter().find(|layer| layer.alpn() == agreed).map(|layer| &**layer)
    }
}

/// What only a layer's handler calls.
#[doc(hidden)]
impl Turn<'_> {
    /// Applies to streams that are opened from now on. A take-over does not carry it.
    pub fn set_framing(&mut self, framing: &'static Framing) {
        self.connection.set_framing(self.cx, framing);
    }

    /// While it awaits one, no stream is confirmed: its first byte and its FIN are applied, and their packets count as lost.
    /// An HTTP/3 client may open only that protocol's own streams meanwhile. A take-over does not carry it.
    pub fn set_awaits_application(&mut self, awaits: bool) {
        if self.side() == crate::Side::Server && self.connection.agreed_protocol() == Some(crate::wire::SESSION_ALPN) {
            self.connection.streams.hold_stream_limits(awaits);
        }
        if awaits || self.connection.cold.passage() == Some(Passage::AwaitsApplication) {
            self.connection.cold.set_passage(awaits.then_some(Passage::AwaitsApplication));
        }
    }

    /// Adds the streams that `call` stops or discards to `given_up`, also those of which the transport has nothing left.
    pub fn noting_stops(&mut self, given_up: &mut Vec<StreamId>, call: impl FnOnce(&mut Turn<'_>)) {
        call(&mut Turn { connection: self.connection, cx: self.cx, given_up: Some(given_up), note: None });
    }

    /// Lets the handler that `call` makes take a [note](Self::layers_note), and returns that too if it has. So a layer can
    /// share something with a connection's handles that outlasts its own handler.
    pub fn offering_note<R>(&mut self, make: fn() -> Note, call: impl FnOnce(&mut Turn<'_>) -> R) -> (R, Option<Note>) {
        let note = (OnceCell::new(), make);
        let result = call(&mut Turn { connection: self.connection, cx: self.cx, given_up: None, note: Some(&note) });
        (result, note.0.into_inner())
    }

    /// See [`Self::offering_note`].
    pub fn layers_note(&self) -> Option<Note> {
        self.note.map(|(note, make)| note.get_or_init(make).clone())
    }

    /// The earliest that the packet at hand can have reached this machine.
    pub fn earliest_arrival(&self) -> crate::Instant {
        crate::Instant(self.now().0.saturating_sub(crate::connection::longest_wait(self.cx)))
    }

    /// Puts this endpoint's drain's close off by up to a second, within its deadline, or lets it come again.
    pub fn hold_drain(&mut self, holds: bool) {
        self.connection.hold_drain(self.cx.now, holds);
    }

    /// Keeps the peer's request where handlers and handles can read it. A take-over does not carry it.
    /// Returns the copy that is kept, which connections with the same request share.
    pub fn set_request(&mut self, request: Bytes) -> Bytes {
        let Some(kept) = &mut self.connection.cold.peer else { return request };
        let mut peer = Peer::clone(kept);
        peer.request = Some(request);
        *kept = self.cx.share(peer);
        kept.request.clone().unwrap_or_default()
    }

    /// Compacts the idle streams once what this turn sends is acknowledged, ahead of housekeeping.
    pub fn compact_once_answered(&mut self) {
        self.connection.compact_once_answered();
    }

    pub fn layers_request(&self) -> Option<&Bytes> {
        self.connection.cold.peer.as_ref()?.request.as_ref()
    }

    /// The layer has taken bytes that the application never sees, and so cannot return the credit for.
    pub fn on_prefix_taken(&mut self, stream: StreamId, len: usize) {
        self.connection.streams.return_credit_if_deferred(stream, len);
    }

    /// [`Self::offer_again`] for bytes that only the layer has seen, so that they count against the receive rate.
    pub fn offer_as_new(&mut self, stream: StreamId) {
        self.connection.streams.offer_as_new(stream);
    }

    /// Keeps a stream that has failed, and its slot, until the application has been told and can keep it itself.
    pub fn set_kept(&mut self, stream: StreamId, is_kept: bool) {
        self.connection.streams.set_kept(stream, is_kept);
    }

    /// In [`Handler::on_data`]: whether none of the stream has been taken before, but for a layer's prefix.
    pub fn is_at_start(&self, stream: StreamId) -> bool {
        let prefix_len = self.config().framing.map_or(0, |_| crate::wire::PREFIX_LEN as u64);
        self.connection.streams.consumed_of(stream).is_some_and(|consumed| consumed <= prefix_len)
    }

    /// Whether the handler will hear any more of the stream's receiving half.
    pub fn has_reader(&self, stream: StreamId) -> bool {
        self.connection.streams.has_reader(stream)
    }

    /// In [`Handler::on_read_failed`]: whether the peer has asked that the stream's start be read in spite of its reset.
    /// Only a server with a layer allows that. [`Self::unread`] then still has what the handler left.
    pub fn is_reset_reliable(&self, stream: StreamId) -> bool {
        self.connection.streams.is_reset_reliable(stream)
    }

    /// The layer has turned its peer away.
    pub fn count_refusal(&self) {
        self.cx.metrics.count(Metric::HandshakesRefused);
    }

    /// The peer has told the layer that it drains. Returns whether the application is to hear of that.
    pub fn note_peers_drain(&mut self) -> bool {
        self.connection.note_peers_drain(self.cx.now)
    }

    /// Ends the connection at once. The application hears `error`, and the peer `code` and `reason`.
    pub fn end_with(&mut self, error: ConnectionError, code: u64, reason: &str) {
        self.connection.end_for_layer(self.cx, error, code, reason);
    }

    pub(super) fn post_prefix(&mut self, stream: StreamId) {
        if let Some(framing) = self.config().framing {
            let source = Source::Borrowed(&framing.stream_prefixes[stream.direction() as usize]);
            self.connection.streams.mark_prefixed(stream);
            let posted = self.connection.post(self.cx, stream, &Post { source, is_counted: false });
            debug_assert!(posted.is_ok(), "a new stream takes one message");
        }
    }
}
