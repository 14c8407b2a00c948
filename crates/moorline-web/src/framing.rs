//! What the transport adds to all that a session's application sends.
//!
//! Only a connection's first request can be its session, so the session's ID is 0, and every prefix is a constant.

use crate::{codes, request_stream};
use moorline_core::{Direction, Framing, Side, StreamId};

/// The stream of the CONNECT request.
pub const REQUEST: StreamId = StreamId(0);

pub static FRAMING: Framing = Framing {
    stream_prefixes: [&[0x40, 0x41, 0], &[0x40, 0x54, 0]],
    // RFC 9297 2.1.
    datagram_prefix: &[0],
    code_to_wire: codes::to_wire,
    code_from_wire: codes::from_wire,
    is_control: |stream| [REQUEST, control_stream(stream.initiator())].contains(&stream),
    farewell_stream: REQUEST,
    farewell: request_stream::close,
};

/// The control stream of an end that is ours. Another stack's may be any of its unidirectional streams.
pub fn control_stream(side: Side) -> StreamId {
    StreamId::new(side, Direction::Unidirectional, 0)
}
