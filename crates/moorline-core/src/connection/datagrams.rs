//! Unreliable datagrams on their way out (RFC 9221).

use super::Connection;
use super::recovery::FrameSink;
use super::streams::Room;
use crate::DatagramError;
use crate::wire::{Frame, TAG_LEN};
use bytes::Bytes;
use std::collections::VecDeque;

/// A datagram is stale once it is late, so past these the oldest is dropped.
const QUEUED_BYTES_MAX: usize = 64 << 10;
const QUEUED_MAX: usize = 1024;
/// How far ahead of streams datagrams are remembered to be.
const LEAD_MAX: u64 = 16 << 10;
/// The frame's type and length.
const FRAME_OVERHEAD: usize = 3;
/// The longest short header, and the tag.
const PACKET_OVERHEAD: usize = 1 + 20 + 4 + TAG_LEN;

#[derive(Default)]
pub(super) struct Datagrams {
    queue: VecDeque<Bytes>,
    bytes: usize,
    /// Datagram bytes sent that stream bytes have not matched since.
    lead: u64,
}

impl Datagrams {
    fn pop(&mut self) {
        self.bytes -= self.queue.pop_front().map_or(0, |data| data.len());
    }
}

impl Connection {
    /// The room for stream bytes. Waiting datagrams claim up to half the window here, before bytes are
    /// accepted, because afterwards they may not hold those bytes up (P1). They would also refill the window
    /// as fast as it empties, so streams may wait beyond it by as much as datagrams are ahead.
    #[inline]
    pub(super) fn room(&self) -> Room {
        let room = self.recovery.room();
        let Some(datagrams) = &self.datagrams else { return room };
        let claimed = (datagrams.bytes as u64).min(self.recovery.usable_window() / 2);
        Room { free: room.free.saturating_sub(claimed), beyond: room.beyond.min(datagrams.lead), ..room }
    }

    pub fn datagram_size_max(&self) -> Option<usize> {
        let frame =
            usize::from(self.peer_datagram_frame_max).min(usize::from(self.recovery.mtu.size) - PACKET_OVERHEAD);
        frame.checked_sub(FRAME_OVERHEAD)
    }

    pub fn queue_datagram(&mut self, data: Bytes) -> Result<(), DatagramError> {
        self.check_open().map_err(|_| DatagramError::Closed)?;
        let limit = self.datagram_size_max().ok_or(DatagramError::Unsupported)?;
        if data.len() > limit {
            return Err(DatagramError::TooLarge { limit });
        }
        let datagrams = self.datagrams.get_or_insert_default();
        datagrams.bytes += data.len();
        datagrams.queue.push_back(data);
        while datagrams.bytes > QUEUED_BYTES_MAX || datagrams.queue.len() > QUEUED_MAX {
            datagrams.pop();
        }
        Ok(())
    }

    #[inline]
    pub(super) fn note_stream_bytes_sent(&mut self, len: u64) {
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.lead = datagrams.lead.saturating_sub(len);
        }
    }

    pub(super) fn write_datagrams(&mut self, sink: &mut FrameSink<'_>) {
        let Some(mut datagrams) = self.datagrams.take() else { return };
        let limit = self.datagram_size_max().unwrap_or(0);
        while let Some(data) = datagrams.queue.front() {
            if data.len() > limit {
                // The path has narrowed, so it is dropped. The packet that was planned for it still needs a frame.
                self.owes_ping = true;
            } else if !sink.put_once(Frame::Datagram(data)) {
                break;
            }
            datagrams.lead = LEAD_MAX.min(datagrams.lead + data.len() as u64);
            datagrams.pop();
        }
        self.datagrams = Some(datagrams).filter(|datagrams| !datagrams.queue.is_empty());
    }
}
