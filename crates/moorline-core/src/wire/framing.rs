//! What a layer, such as WebTransport, adds to the application's frames.

use super::{Frame, Writer};
use crate::StreamId;

pub(crate) const PREFIX_LEN: usize = 3;
/// A peer may write each of a prefix's two integers in 8 bytes.
pub(crate) const PREFIX_LEN_MAX: u64 = 16;

/// HTTP/3. A server with a layer gives such a client only [`STREAMS_AHEAD_OF_SESSION`] in its handshake.
pub(crate) const SESSION_ALPN: &[u8] = b"h3";
/// By direction: the request, and the control stream and QPACK's two (RFC 9114 6.2).
pub(crate) const STREAMS_AHEAD_OF_SESSION: [u8; 2] = [1, 3];

/// How a [`Layer`](crate::Layer) wraps what the application sends.
#[derive(Debug)]
pub struct Framing {
    /// The first bytes of each stream that this end opens, by [`Direction`](crate::Direction).
    pub stream_prefixes: [[u8; PREFIX_LEN]; 2],
    /// The first bytes of each datagram.
    pub datagram_prefix: &'static [u8],
    /// What stands on the wire for the code of a reset, a stop or a close.
    pub code_to_wire: fn(u64) -> u64,
    /// The reverse.
    pub code_from_wire: fn(u64) -> u64,
    /// Streams that are never the application's. Memory pressure does not reset them, and they are read during a close.
    pub control_streams: &'static [StreamId],
    /// Where the peer hears of a close, if the layer has begun to send there. The peer answers by ending its own half.
    pub farewell_stream: StreamId,
    /// That stream's last bytes, from a close's code and reason.
    pub farewell: fn(u64, &str) -> Vec<u8>,
}

impl Framing {
    /// [`Frame::write`] for a frame that has the application's code or datagram.
    pub(crate) fn write(&self, mut frame: Frame<'_>, writer: &mut Writer<'_>) -> bool {
        match &mut frame {
            Frame::ResetStream { code, .. } | Frame::ResetStreamAt { code, .. } | Frame::StopSending { code, .. } => {
                *code = (self.code_to_wire)(*code);
            }
            Frame::Datagram(data) => return Frame::Datagram(&[self.datagram_prefix, data].concat()).write(writer),
            _ => {}
        }
        frame.write(writer)
    }
}
