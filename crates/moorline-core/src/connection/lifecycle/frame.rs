//! The content of our CONNECTION_CLOSE (RFC 9000 19.19).

use crate::Code;
use crate::connection::recovery::FrameSink;
use crate::snapshot::saved;
use crate::wire::{Frame, Level, VARINT_MAX};

/// Short enough for the close to fit three times in the smallest datagram.
const REASON_LEN_MAX: usize = 256;

#[derive(Clone)]
pub(in crate::connection) struct CloseFrame {
    pub is_applications: bool,
    pub code: u64,
    pub reason: Box<str>,
}

impl CloseFrame {
    pub fn application(code: u64, reason: &str) -> Self {
        let reason = reason[..reason.floor_char_boundary(REASON_LEN_MAX)].into();
        Self { is_applications: true, code: code.min(VARINT_MAX), reason }
    }

    pub fn transport(code: Code, reason: &str) -> Self {
        Self { is_applications: false, ..Self::application(code.0, reason) }
    }

    /// Before 1-RTT, the application's words could be read by anyone (RFC 9000 10.2.3).
    pub fn write(&self, level: Level, sink: &mut FrameSink<'_>) {
        let frame = |code, reason| match (self.is_applications, level) {
            (true, Level::OneRtt) => Frame::ApplicationClose { code, reason },
            (true, _) => Frame::TransportClose { code: Code::APPLICATION_ERROR.0, frame_type: 0, reason: &[] },
            (false, _) => Frame::TransportClose { code, frame_type: 0, reason },
        };
        if !sink.put_once(frame(self.code, self.reason.as_bytes())) {
            sink.put_once(frame(self.code, &[]));
        }
    }
}

saved!(CloseFrame => CloseFrame<'a> { is_applications, code, reason } if |it| it.reason.len() <= REASON_LEN_MAX);
