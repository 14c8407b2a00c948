//! What the transport adds to all that a session's application sends.
//!
//! Only a connection's first request can be its session, so the session's ID is 0, and every prefix is a constant.

use crate::{codes, request_stream};
use moorline_core::{Direction, Framing, Side, StreamId};

/// The stream of the CONNECT request.
pub const REQUEST: StreamId = StreamId(0);

pub static FRAMING: Framing = Framing {
    stream_prefixes: [[0x40, 0x41, 0], [0x40, 0x54, 0]],
    // RFC 9297 2.1.
    datagram_prefix: &[0],
    code_to_wire: codes::to_wire,
    code_from_wire: codes::from_wire,
    // Each end's first unidirectional stream.
    control_streams: &[REQUEST, StreamId(2), StreamId(3)],
    farewell_stream: REQUEST,
    farewell: request_stream::close,
};

/// The control stream of an end that is ours. Another stack's first may be QPACK's, but is never a session's.
pub fn control_stream(side: Side) -> StreamId {
    StreamId::new(side, Direction::Unidirectional, 0)
}
