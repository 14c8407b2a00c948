//! The end of half a stream, as plain data: ahead of its session it must wait, and pass a take-over.

use crate::records::put_varint;
use moorline_core::wire::Reader;
use moorline_core::{Charge, Handler, ReadError, SendError, StreamId, Turn};

pub(super) enum Ending {
    /// The stream had nothing but its prefix.
    Empty,
    /// With the reliable bytes that the application has yet to be offered.
    ReadFailed(ReadError, Option<(Vec<u8>, Charge)>),
    SendEnded(Result<(), SendError>),
}

impl Ending {
    pub fn read_failed(turn: &mut Turn<'_>, stream: StreamId, error: ReadError, data: Vec<u8>) -> Self {
        turn.set_kept(stream, true);
        let charge = turn.charge(data.len());
        Self::ReadFailed(error, (!data.is_empty()).then_some((data, charge)))
    }

    pub fn tell(self, application: &mut dyn Handler, turn: &mut Turn<'_>, stream: StreamId) {
        match self {
            Self::Empty => _ = application.on_data(turn, stream, &[], true),
            Self::ReadFailed(error, data) => {
                data.iter().for_each(|(data, _)| _ = application.on_data(turn, stream, data, false));
                application.on_read_failed(turn, stream, error);
                turn.set_kept(stream, false);
            }
            Self::SendEnded(outcome) => application.on_send_ended(turn, stream, outcome),
        }
    }

    /// Returns false for what no stream comes to without an application.
    pub fn save(&self, out: &mut Vec<u8>) -> bool {
        let (kind, code) = match *self {
            Self::Empty => (0, 0),
            Self::ReadFailed(ReadError::Reset(code), _) => (1, code),
            Self::ReadFailed(ReadError::Overflow, _) => (2, 0),
            Self::SendEnded(Err(SendError::Stopped(code))) => (3, code),
            Self::SendEnded(Err(SendError::Reset(code))) => (4, code),
            _ => return false,
        };
        let data = if let Self::ReadFailed(_, Some((data, _))) = self { &data[..] } else { &[] };
        [kind, code, data.len() as u64].into_iter().for_each(|field| put_varint(out, field));
        out.extend(data);
        true
    }

    pub fn load(turn: &mut Turn<'_>, stream: StreamId, from: &mut Reader<'_>) -> Option<Self> {
        let (kind, code, data) = (from.varint()?, from.varint()?, from.varint_prefixed()?.to_vec());
        Some(match kind {
            0 => Self::Empty,
            1 => Self::read_failed(turn, stream, ReadError::Reset(code), data),
            2 => Self::read_failed(turn, stream, ReadError::Overflow, data),
            3 => Self::SendEnded(Err(SendError::Stopped(code))),
            4 => Self::SendEnded(Err(SendError::Reset(code))),
            _ => return None,
        })
    }
}
