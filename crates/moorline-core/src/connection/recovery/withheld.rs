//! What stands between discarded stream data and its ACK: packets that have been applied and are not acknowledged yet,
//! and warnings that go ahead of every ACK.

use super::AckPolicy;
use super::stops_sent::StopsSent;
use crate::snapshot::saved;
use crate::wire::{EcnCounts, Frame, varint_len};
use crate::{Ecn, Instant, StreamId};

/// An older one is never acknowledged, which to the peer is a loss. Nor is one taken that so many have passed (P3).
const PACKETS_MAX: usize = 64;

/// What tells the peer that a stream's data is discarded.
#[derive(Clone, Copy)]
pub(crate) enum Warning {
    /// A MAX_STREAM_DATA of 0. Only for a peer that heeds warnings, whose close then confirms nothing.
    Notice,
    Stop {
        caveat: Option<Frame<'static>>,
        code: u64,
    },
}

impl Warning {
    /// The bytes that it takes, if it is a stop. A caveat takes two.
    pub fn stop_len(&self, stream: StreamId) -> Option<usize> {
        let Self::Stop { caveat, code } = self else { return None };
        Some(2 * usize::from(caveat.is_some()) + 1 + varint_len(stream.0) + varint_len(*code))
    }
}

/// The streams that a packet's warnings name.
#[derive(Default)]
pub(crate) struct Written {
    pub(super) stops: Vec<StreamId>,
    pub(super) notice: Option<StreamId>,
}

impl Written {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.stops.is_empty() && self.notice.is_none()
    }
}

/// What must happen to the stops of a packet's streams before the packet is acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Until {
    #[default]
    StopIsSent,
    StopIsAcked,
}

#[derive(Debug)]
pub(super) struct Packet {
    pub number: u64,
    pub arrived: Instant,
    pub ecn: Ecn,
    pub policy: AckPolicy,
    /// Those for whose sake it waits.
    pub streams: Vec<StreamId>,
    pub until: Until,
    /// Until then ACKs stop short of it, so that the peer does not take it for lost.
    pub hidden_until: Instant,
    /// The ECN counts of such an ACK. If they ran ahead of it, the next would fail the peer's validation.
    pub counts: EcnCounts,
    /// Every stream whose data it had discarded, until a part of a split ACK has named it or had no room for their stops.
    pub for_part: Vec<StreamId>,
}

#[derive(Debug, Default)]
pub(super) struct Withheld {
    packets: Vec<Packet>,
    forgotten_below: u64,
    /// The streams for which the packet at hand must wait.
    pub at_hand: Vec<StreamId>,
    /// Those whose data in it was discarded.
    pub at_hand_warned: Vec<StreamId>,
    pub at_hand_until: Until,
    pub at_hand_hidden_until: Instant,
    /// A close has had a probe timeout while it refused packets, and now stops streams instead.
    pub has_given_way: bool,
    /// The next ACK is a further part of the last.
    pub is_part_due: bool,
    /// The streams whose discarded data has been acknowledged, while the peer may not know of that.
    pub warned: Vec<StreamId>,
    pub stops: Stops,
    /// Unused. The record keeps its tag.
    notices: Vec<StreamId>,
    pub notices_sent: StopsSent,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Stops {
    /// The warned streams for which no notice will do. They are so few that an ACK always fits behind their stops.
    pub stopping: Vec<StreamId>,
    /// Each of their stops is at least so many bytes shorter than the longest that there can be.
    pub shorter_by: usize,
    pub sent: StopsSent,
}

impl Withheld {
    pub fn may_contain(&self, number: u64) -> bool {
        number < self.forgotten_below || self.packets.iter().any(|packet| packet.number == number)
    }

    pub fn push(&mut self, packet: Packet) {
        self.packets.insert(self.packets.partition_point(|it| it.number < packet.number), packet);
        if self.packets.len() > PACKETS_MAX {
            let oldest = self.packets.remove(0);
            self.forget_through(oldest.number);
        }
    }

    pub fn forget_through(&mut self, number: u64) {
        self.forgotten_below = self.forgotten_below.max(number + 1);
    }

    /// The first packet that ACKs stop short of.
    pub fn hidden(&self, now: Instant) -> Option<&Packet> {
        self.packets.iter().filter(|packet| packet.hidden_until > now).min_by_key(|packet| packet.number)
    }

    /// The counts of the packets that are above `number`.
    pub fn counts_above(&mut self, number: u64) -> impl Iterator<Item = &mut EcnCounts> {
        self.packets.iter_mut().rev().take_while(move |packet| packet.number > number).map(|packet| &mut packet.counts)
    }

    pub fn without_part(&mut self) -> impl Iterator<Item = &mut Packet> {
        self.packets.iter_mut().filter(|packet| !packet.for_part.is_empty())
    }

    pub fn hide_nothing(&mut self) {
        self.packets.iter_mut().for_each(|packet| packet.hidden_until = Instant::default());
    }

    pub fn streams(&self) -> Vec<StreamId> {
        let mut streams = Vec::from_iter(self.packets.iter().flat_map(|packet| &packet.streams).copied());
        streams.sort_unstable();
        streams.dedup();
        streams
    }

    /// Takes out the packets that waited only for stops to be sent, if those now go ahead of every ACK.
    pub fn release_behind_stops(&mut self) -> Vec<Packet> {
        let has_stops = |packet: &Packet| packet.streams.iter().all(|stream| self.stops.stopping.contains(stream));
        self.packets.extract_if(.., |packet| packet.until == Until::StopIsSent && has_stops(packet)).collect()
    }

    /// Takes out the packets that waited only for streams that are now `free`.
    #[cold]
    pub fn release(&mut self, mut is_free: impl FnMut(StreamId) -> bool) -> Vec<Packet> {
        self.packets.iter_mut().for_each(|packet| packet.streams.retain(|&stream| !is_free(stream)));
        self.packets.extract_if(.., |packet| packet.streams.is_empty()).collect()
    }

    pub fn is_unused(&self) -> bool {
        self.packets.is_empty()
            && self.forgotten_below == 0
            && !self.has_given_way
            && self.at_hand.is_empty()
            && self.warned.is_empty()
    }
}

saved!(Packet => WithheldPacket { number, arrived, ecn, policy, streams } afresh {
    until: Until::StopIsAcked, hidden_until: Instant::default(), counts: EcnCounts::default(), for_part: Vec::new(),
});
saved!(Stops => Stops { stopping, sent } afresh { shorter_by: 0 });
saved!(Withheld => Withheld { packets, forgotten_below, notices, warned, stops } afresh {
    notices_sent: StopsSent::default(), has_given_way: false, at_hand_until: Until::StopIsSent, at_hand: Vec::new(),
    at_hand_hidden_until: Instant::default(), at_hand_warned: Vec::new(), is_part_due: false,
});

#[cfg(test)]
mod tests {
    use super::*;

    /// Two workers read one flight, and the second hands its half over late.
    #[test]
    fn a_late_packet_is_no_duplicate_unless_more_than_sixty_have_passed_it() {
        let mut withheld = Withheld::default();
        for number in (0..60).chain((61..180).step_by(2)).chain((60..180).step_by(2)) {
            assert!(!withheld.may_contain(number), "{number}");
            let (arrived, policy) = (Instant::default(), AckPolicy::AT_ONCE);
            let (ecn, until, counts) = (Ecn::NotEct, Until::StopIsAcked, EcnCounts::default());
            withheld.push(Packet {
                number,
                arrived,
                ecn,
                policy,
                streams: vec![],
                until,
                hidden_until: arrived,
                counts,
                for_part: vec![],
            });
        }
        assert!((0..180).all(|number| withheld.may_contain(number)));
    }
}
