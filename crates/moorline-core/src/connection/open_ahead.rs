//! Packets that are opened on arrival, and acted on in a later turn.
//!
//! A change of path pads packets to 1,200 bytes around a few dozen bytes of frames. A server that is behind keeps only
//! those frames, and learns from them whether any stream is waiting.

use super::receive::{Arrival, SHORT_NUMBER_OFFSET};
use super::{Connection, Context};
use crate::keys::{IdContents, Opened};
use crate::wire::{Frame, Level, Reader, ResetToken, TAG_LEN};
use crate::{Incoming, Route, Side};

/// The packet's number, its size, where its frames begin, and `Opened`'s two flags. They take the place of its tag.
const TRAILER: usize = 8 + 4 + 1 + 2;
const _: () = assert!(TRAILER <= TAG_LEN);

/// What [`Connection::open_ahead`] has left at the start of a datagram.
#[derive(Clone, Copy)]
pub(crate) struct OpenedAhead {
    pub len: usize,
    /// It has nothing for the application.
    pub is_bare: bool,
    /// The same, it comes from a new address, and the connection has nothing to send there.
    pub is_idle_move: bool,
}

/// The length of the frames without the padding that follows them, and whether they are bare.
fn survey(frames: &[u8]) -> (usize, bool) {
    let (mut reader, mut len, mut is_bare) = (Reader::new(frames), frames.len().min(1), true);
    while !reader.is_empty() {
        match Frame::parse(&mut reader) {
            Ok(Frame::Padding) => continue,
            Ok(Frame::Ping | Frame::ImmediateAck | Frame::Ack(_) | Frame::AckFrequency { .. }) => {}
            Ok(Frame::PathChallenge(_) | Frame::PathResponse(_)) => {}
            Ok(Frame::NewConnectionId { .. } | Frame::RetireConnectionId(_)) => {}
            Ok(_) => is_bare = false,
            Err(_) => return (frames.len(), false),
        }
        len = frames.len() - reader.rest().len();
    }
    (len, is_bare)
}

impl Connection {
    /// Whether a 1-RTT packet that comes by `route` is part of a client's change of path.
    pub fn is_moving(&self, route: Route) -> bool {
        (self.cold.path.is_changing() || !self.cold.path.is_on(route))
            && self.side == Side::Server
            && self.cold.handshake.is_none()
    }

    /// Opens a 1-RTT packet in place, for [`Self::receive_opened`]. Returns `None` if it is not authentic.
    pub fn open_ahead(&mut self, cx: &mut Context, datagram: &mut Incoming<'_>) -> Option<OpenedAhead> {
        let (arrival, bytes) = Arrival::of(datagram, None);
        let tail = ResetToken::tail_of(bytes);
        let opened = self.open(cx, Level::OneRtt, bytes, SHORT_NUMBER_OFFSET, arrival);
        let Some(Opened { number, payload, reserved_bits_set, keys_updated }) =
            opened.map_err(|error| self.fail(cx, error)).ok()?
        else {
            self.check_for_reset(cx, tail, *arrival.route);
            return None;
        };
        let (frames_len, is_bare) = survey(&bytes[payload.clone()]);
        let end = payload.start + frames_len;
        let trailer = &mut bytes[end..end + TRAILER];
        trailer[..8].copy_from_slice(&number.to_ne_bytes());
        trailer[8..12].copy_from_slice(&(arrival.size as u32).to_ne_bytes());
        trailer[12..].copy_from_slice(&[payload.start as u8, reserved_bits_set.into(), keys_updated.into()]);
        let is_idle = self.is_open() && self.space.sent.is_empty() && self.streams.is_delivered();
        let is_idle_move = is_bare && is_idle && !self.cold.path.is_changing();
        Some(OpenedAhead { len: end + TRAILER, is_bare, is_idle_move })
    }

    /// [`Self::receive`], for what [`Self::open_ahead`] left.
    pub fn receive_opened(&mut self, cx: &mut Context, kept: &Incoming<'_>, id: IdContents) {
        let (packet, &[number @ .., a, b, c, d, start, reserved_bits_set, keys_updated]) =
            kept.bytes.split_last_chunk::<TRAILER>().expect("`open_ahead` wrote it");
        let opened = Opened {
            number: u64::from_ne_bytes(number),
            payload: start.into()..packet.len(),
            reserved_bits_set: reserved_bits_set != 0,
            keys_updated: keys_updated != 0,
        };
        let size = u32::from_ne_bytes([a, b, c, d]) as usize;
        let arrival = Arrival { route: &kept.route, ecn: kept.ecn, size, id: Some(id.into()), is_usual: false };
        self.on_arrival_of(cx, arrival);
        if let Err(error) = self.on_opened(cx, Level::OneRtt, (packet, arrival.size), opened, arrival) {
            self.fail(cx, error);
        }
    }
}
