//! What becomes of a queued operation whose connection passes to another process, and how it is written for that.
//!
//! A *post* is its stream (8) and its message. An overflow has none, which no post lacks. Any other *call* is its number (1),
//! two arguments (8 each, with all bits set for none), and then its bytes.

use super::Operation;
use crate::connection::Connection;
use crate::take_over::Unfit;
use crate::{DatagramOptions, Endpoint, Group, StreamId, micros};
use bytes::{Buf, BufMut, Bytes};
use std::time::Duration;

const FINISH: u8 = 1;
const LEFT: u8 = 2;
const RESET: u8 = 3;
const STOP: u8 = 4;
const PRIORITY: u8 = 5;
const CREDIT: u8 = 6;
const CLOSE: u8 = 7;
const ABORT: u8 = 8;
const MOVE: u8 = 9;
const KEEP_ALIVE: u8 = 10;
const RECEIVE_RATE: u8 = 11;
const ALLOWANCE: u8 = 12;
const UPDATE_KEYS: u8 = 13;
const DATAGRAM: u8 = 14;
const REPLACED: u8 = 15;
const OVERTAKING: u8 = 16;

const NONE: u64 = u64::MAX;
/// A call's number and arguments.
const HEAD_LEN: usize = 1 + 8 + 8;

pub(crate) enum Passage {
    Post(Vec<u8>),
    Call(Vec<u8>),
    /// The successor does the same without it, or it matters only to this process's tasks.
    Needless,
    /// It needs this process's code or writers, so its connection must end.
    Impossible,
}

impl Operation {
    pub(crate) fn passage(&self) -> Passage {
        let post = |stream: StreamId, message: &[u8]| Passage::Post([&stream.0.to_be_bytes(), message].concat());
        let call = |number, first: u64, second: u64, bytes: &[u8]| {
            Passage::Call([&[number][..], &first.to_be_bytes(), &second.to_be_bytes(), bytes].concat())
        };
        match *self {
            Self::Post { stream, ref data, .. } => post(stream, data),
            Self::Overflow(stream) => post(stream, &[]),
            Self::FinishPosts(stream) => call(FINISH, stream.0, 0, &[]),
            Self::Left { stream, fin, behind, ref group } => {
                let name = behind.and(group.as_ref()).map(Group::name);
                let bytes = Vec::from_iter(behind.into_iter().chain(name).flat_map(u64::to_be_bytes));
                call(LEFT, stream.0, fin.into(), &bytes)
            }
            Self::Dropped(stream) => call(LEFT, stream.0, 0, &[]),
            Self::ResetStream(stream, code) => call(RESET, stream.0, code, &[]),
            Self::StopStream(stream, code) => call(STOP, stream.0, code, &[]),
            Self::SetPriority(stream, priority) => call(PRIORITY, stream.0, priority as u64, &[]),
            Self::ReturnCredit(stream, len) => call(CREDIT, stream.0, len as u64, &[]),
            Self::Close(code, ref reason) => call(CLOSE, code, 0, reason.as_bytes()),
            Self::Abort(code, ref reason) => call(ABORT, code, 0, reason.as_bytes()),
            Self::MoveTo(partition) => call(MOVE, partition as u64, 0, &[]),
            Self::SetKeepAlive(keep_alive) => call(KEEP_ALIVE, keep_alive.map_or(NONE, micros), 0, &[]),
            Self::SetReceiveRate(rate) => call(RECEIVE_RATE, rate.map_or(NONE, u64::from), 0, &[]),
            Self::SetAllowance(allowance) => call(ALLOWANCE, allowance.map_or(NONE, u64::from), 0, &[]),
            Self::UpdateKeys => call(UPDATE_KEYS, 0, 0, &[]),
            Self::Datagram(ref datagram) => {
                let mut bytes = Vec::new();
                datagram.1.to_numbers().into_iter().for_each(|number| {
                    bytes.put_u8(number.is_some().into());
                    bytes.put_u64(number.unwrap_or(0));
                });
                call(DATAGRAM, 0, 0, &[&bytes, &datagram.0[..]].concat())
            }
            Self::Overtaking(stream, stamp) => call(OVERTAKING, stream.map_or(NONE, |it| it.0), stamp, &[]),
            Self::Fail(_) => call(REPLACED, 0, 0, &[]),
            // A group's record says what each member is owed, and unread bytes are offered again.
            Self::Supply(_) | Self::ResumeReading(_) | Self::Excuse { .. } => Passage::Needless,
            Self::RunUnlessMoved(_) | Self::AwaitRoom(..) | Self::AwaitStreams(..) | Self::AskForStreams(_) => {
                Passage::Needless
            }
            // The peer repeats what is lost.
            Self::Packet(_) | Self::Reset(_) => Passage::Needless,
            Self::Send { .. } | Self::Finish(_) | Self::Open(..) => Passage::Impossible,
            Self::Join(..) | Self::Rejoin(..) | Self::Seating(..) => Passage::Impossible,
            Self::Run(_) | Self::Message(_) | Self::Flooded | Self::Tls(_) => Passage::Impossible,
        }
    }

    /// Ends a connection that has had an impossible one.
    pub(super) fn replaced() -> Self {
        Self::Fail(Box::new(Connection::replaced()))
    }

    pub(crate) fn take_post(mut from: &[u8]) -> Result<Self, Unfit> {
        let (stream, data) = (StreamId(from.try_get_u64()?), Bytes::copy_from_slice(from));
        Ok(if data.is_empty() { Self::Overflow(stream) } else { Self::Post { stream, data, is_counted: false } })
    }

    /// From a record. A finish that waits for late publications names its group, behind its stamp.
    pub(crate) fn take_recorded_call(from: &[u8], endpoint: &Endpoint) -> Result<Self, Unfit> {
        let mut call = Self::take_call(from)?;
        if let Self::Left { group, .. } = &mut call {
            *group = from.get(HEAD_LEN + 8..).and_then(|mut rest| rest.try_get_u64().ok()).map(|it| endpoint.group(it));
        }
        Ok(call)
    }

    pub(crate) fn take_call(mut from: &[u8]) -> Result<Self, Unfit> {
        let (number, first, second) = (from.try_get_u8()?, from.try_get_u64()?, from.try_get_u64()?);
        let (stream, setting) = (StreamId(first), Some(first).filter(|&it| it != NONE));
        Ok(match number {
            FINISH => Self::FinishPosts(stream),
            LEFT => Self::Left { stream, fin: second != 0, behind: from.try_get_u64().ok(), group: None },
            RESET => Self::ResetStream(stream, second),
            STOP => Self::StopStream(stream, second),
            PRIORITY => Self::SetPriority(stream, second as i32),
            CREDIT => Self::ReturnCredit(stream, second as usize),
            CLOSE => Self::Close(first, String::from_utf8_lossy(from).into()),
            ABORT => Self::Abort(first, String::from_utf8_lossy(from).into()),
            MOVE => Self::MoveTo(first as usize),
            KEEP_ALIVE => Self::SetKeepAlive(setting.map(Duration::from_micros)),
            RECEIVE_RATE => Self::SetReceiveRate(setting.map(|it| it as u32)),
            ALLOWANCE => Self::SetAllowance(setting.map(|it| it as u16)),
            UPDATE_KEYS => Self::UpdateKeys,
            DATAGRAM => {
                let mut next = || Ok::<_, Unfit>((from.try_get_u8()? != 0).then_some(from.try_get_u64()?));
                let options = DatagramOptions::from_numbers([next()?, next()?, next()?, next()?]);
                Self::Datagram(Box::new((Bytes::copy_from_slice(from), options)))
            }
            REPLACED => Self::replaced(),
            OVERTAKING => Self::Overtaking(setting.map(StreamId), second),
            _ => return Err(Unfit::Unreadable),
        })
    }
}
