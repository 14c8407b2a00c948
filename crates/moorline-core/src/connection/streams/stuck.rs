//! A stream whose oldest bytes are sent again and again, and never arrive.

use super::Streams;
use super::send::SendHalf;
use crate::connection::silence::ACKS_OF_NARROW_PATH;
use crate::wire::DATAGRAM_SIZE_MIN;
use crate::{Instant, StreamId};

/// Fewer losses may be bad luck.
const LOSSES_MIN: u8 = 16;

/// One stream that has had a loss is watched at a time, until the peer has more of it.
pub(super) struct Stuck {
    pub stream: StreamId,
    offset: u64,
    since_ms: u32,
    losses: u8,
    /// ACKs since then, all of small packets.
    acks: u8,
}

impl Stuck {
    pub fn has_moved(&self, send: &SendHalf) -> bool {
        send.held() == 0 || acknowledged(send) != self.offset
    }
}

fn acknowledged(send: &SendHalf) -> u64 {
    send.written() - send.held()
}

impl Streams {
    /// Bytes of the stream at `position` are to be sent again.
    #[cold]
    pub(super) fn note_loss(&mut self, position: usize) {
        let stream = &self.table.streams()[position];
        let (offset, since_ms) = (acknowledged(&stream.send), self.growth.now_ms);
        if offset < stream.send.sent() && stream.send.held() > 0 {
            let stuck = self.priorities.stuck_mut().get_or_insert(Stuck {
                stream: stream.id,
                offset,
                since_ms,
                losses: 0,
                acks: 0,
            });
            stuck.losses = stuck.losses.saturating_add(1);
        }
    }

    /// A path that carries a full datagram is not too narrow, whatever else keeps a stream's bytes from arriving.
    #[inline]
    pub fn on_packets_acked(&mut self, sizes: impl Iterator<Item = u16>) {
        match self.priorities.stuck().and_then(|_| sizes.max()) {
            Some(size) if usize::from(size) >= DATAGRAM_SIZE_MIN => self.priorities.end_stuck(),
            Some(_) => self.priorities.stuck_mut().iter_mut().for_each(|it| it.acks = it.acks.saturating_add(1)),
            None => {}
        }
    }

    /// Whether small packets have gone on arriving while a stream was stuck.
    #[inline]
    pub fn is_stuck_on_live_path(&self) -> bool {
        self.priorities.stuck().is_some_and(|stuck| stuck.acks >= ACKS_OF_NARROW_PATH)
    }

    /// Since when the peer has had no more of some stream, through loss after loss. `near` is within days of now.
    #[inline]
    pub fn stuck_since(&self, near: Instant) -> Option<Instant> {
        let stuck = self.priorities.stuck().filter(|stuck| stuck.losses >= LOSSES_MIN)?;
        Some(near.nearest_with_ms(stuck.since_ms))
    }
}
