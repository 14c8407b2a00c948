//! What stands between discarded stream data and its ACK: packets that have been applied and are not acknowledged yet,
//! and warnings that go ahead of every ACK.

use super::AckPolicy;
use crate::snapshot::saved;
use crate::{Ecn, Instant, StreamId};

/// An older one is never acknowledged, which to the peer is a loss.
const PACKETS_MAX: usize = 32;
/// The peer repeats the data of any stream that finds no room.
const NOTICES_MAX: usize = 16;

#[derive(Debug)]
pub(super) struct Packet {
    pub number: u64,
    pub arrived: Instant,
    pub ecn: Ecn,
    pub policy: AckPolicy,
    /// Those for whose sake it waits.
    pub streams: Vec<StreamId>,
}

#[derive(Debug, Default)]
pub(super) struct Withheld {
    packets: Vec<Packet>,
    forgotten_below: u64,
    /// The streams for which the packet at hand must wait.
    pub at_hand: Vec<StreamId>,
    pub notices: Vec<StreamId>,
    /// The streams whose discarded data has been acknowledged, while the peer may not know of that.
    pub warned: Vec<StreamId>,
}

impl Withheld {
    pub fn may_contain(&self, number: u64) -> bool {
        number < self.forgotten_below || self.packets.iter().any(|packet| packet.number == number)
    }

    pub fn push(&mut self, packet: Packet) {
        if self.packets.len() == PACKETS_MAX {
            self.forgotten_below = self.forgotten_below.max(self.packets.remove(0).number + 1);
        }
        self.packets.push(packet);
    }

    pub fn owe_notice(&mut self, stream: StreamId) {
        if self.notices.len() < NOTICES_MAX && !self.notices.contains(&stream) {
            self.notices.push(stream);
        }
    }

    /// Takes out the packets that waited only for streams that are now `free`.
    pub fn release(&mut self, mut is_free: impl FnMut(StreamId) -> bool) -> Vec<Packet> {
        self.packets.iter_mut().for_each(|packet| packet.streams.retain(|&stream| !is_free(stream)));
        self.packets.extract_if(.., |packet| packet.streams.is_empty()).collect()
    }

    pub fn is_unused(&self) -> bool {
        self.packets.is_empty()
            && self.forgotten_below == 0
            && [&self.at_hand, &self.notices, &self.warned].iter().all(|it| it.is_empty())
    }
}

saved!(Packet { number, arrived, ecn, policy, streams });
saved!(Withheld { packets, forgotten_below, notices, warned } afresh { at_hand: Vec::new() });
