//! The packets in flight, in one slice, where an ACK's packets are read without being moved.

use super::{SentFrames, SentPacket};
use crate::cpu::prefetch::prefetch_after;
use crate::cpu::usual::rare;
use crate::memory::spares::Spares;
use crate::snapshot::{Loading, Saved, Saving, schema};
use std::ops::{Deref, DerefMut, Range};

/// What a phone outside a match has in flight.
const INLINE: usize = 2;
const SPILLED_MIN: usize = 4;
/// And one in a match.
const PREFETCHED_MAX: usize = 8;

thread_local! {
    static SPARES: Spares<SentPacket, SPILLED_MIN> = const { Spares::new() };
}

#[derive(Debug)]
enum Places {
    Inline([SentPacket; INLINE]),
    Spilled(Vec<SentPacket>),
}

impl Default for Places {
    fn default() -> Self {
        Self::Inline(Default::default())
    }
}

impl Places {
    #[inline(always)]
    fn all(&self) -> &[SentPacket] {
        match self {
            Self::Inline(packets) => packets,
            Self::Spilled(packets) => packets,
        }
    }

    #[inline(always)]
    fn all_mut(&mut self) -> &mut [SentPacket] {
        match self {
            Self::Inline(packets) => packets,
            Self::Spilled(packets) => packets,
        }
    }
}

/// What the packets that one ACK takes out of flight add up to.
#[derive(Clone, Copy, Default)]
pub(super) struct Sums {
    pub bytes: u64,
    pub size_max: u16,
    /// The highest [`SentPacket::acknowledged_below`].
    pub acknowledged_below: u64,
}

impl Sums {
    #[inline(always)]
    fn with(self, packet: &SentPacket) -> Self {
        Self {
            bytes: self.bytes + u64::from(packet.size),
            size_max: self.size_max.max(packet.size),
            acknowledged_below: self.acknowledged_below.max(packet.acknowledged_below),
        }
    }
}

/// It derefs to those in flight, oldest first.
#[derive(Debug, Default)]
pub(super) struct Flight {
    places: Places,
    /// Those ahead of this have left flight. They stay readable until the next [`Self::push`] or [`Self::tidy`].
    left: u32,
    end: u32,
}

impl Flight {
    #[inline(always)]
    pub fn push(&mut self, packet: SentPacket) {
        if rare!(self.end as usize == self.places.all().len()) {
            self.make_room();
        }
        let place = &mut self.places.all_mut()[self.end as usize];
        if rare!(matches!(place.frames, SentFrames::Many { .. })) {
            place.frames.recycle();
        }
        *place = packet;
        self.end += 1;
    }

    /// Each packet is moved three times at most, on average.
    #[inline(never)]
    fn make_room(&mut self) {
        match &mut self.places {
            _ if 4 * self.left >= self.end => self.move_to_front(),
            Places::Spilled(packets) => packets.push(SentPacket::default()),
            Places::Inline(packets) => {
                let mut spilled = Spares::take(&SPARES);
                spilled.extend(std::mem::take(packets));
                spilled.push(SentPacket::default());
                self.places = Places::Spilled(spilled);
            }
        }
    }

    fn move_to_front(&mut self) {
        let (left, len, places) = (self.mark(), self.len(), self.places.all_mut());
        (0..len).for_each(|at| places.swap(at, left + at));
        (self.left, self.end) = (0, len as u32);
    }

    #[inline(always)]
    pub fn prefetch_next(&self) {
        if let Places::Spilled(packets) = &self.places {
            prefetch_after(&packets[..self.end as usize], size_of::<SentPacket>());
        }
    }

    #[inline(always)]
    pub fn prefetch_oldest(&self) {
        if let Places::Spilled(packets) = &self.places {
            prefetch_after(&packets[..self.mark()], PREFETCHED_MAX / 2 * size_of::<SentPacket>());
            if self.len() >= PREFETCHED_MAX / 2 {
                prefetch_after(
                    &packets[..self.mark() + PREFETCHED_MAX / 2],
                    PREFETCHED_MAX / 2 * size_of::<SentPacket>(),
                )
            };
        }
    }

    /// Where the next packets to leave flight will be.
    #[inline(always)]
    pub fn mark(&self) -> usize {
        self.left as usize
    }

    /// The packets with these `numbers` leave flight, and are added to the `sums`.
    #[inline(always)]
    pub fn leave(&mut self, numbers: Range<u64>, mut sums: Sums) -> Sums {
        let (packets, mut left) = (&**self, self.left);
        if rare!(packets.first().is_some_and(|oldest| oldest.number < numbers.start)) {
            return self.leave_from_behind_gap(numbers, sums);
        }
        for packet in packets.iter().take_while(|packet| packet.number < numbers.end) {
            (left, sums) = (left + 1, sums.with(packet));
        }
        self.left = left;
        sums
    }

    #[inline(never)]
    fn leave_from_behind_gap(&mut self, numbers: Range<u64>, sums: Sums) -> Sums {
        let [first, past] =
            [numbers.start, numbers.end].map(|edge| self.partition_point(|packet| packet.number < edge));
        let sums = self[first..past].iter().fold(sums, Sums::with);
        self[..past].rotate_left(first);
        self.left += (past - first) as u32;
        sums
    }

    /// Puts the packets that have left since `mark` in order.
    #[inline(never)]
    pub fn sort_since(&mut self, mark: usize) {
        self.places.all_mut()[mark..self.left as usize].sort_unstable_by_key(|packet| packet.number);
    }

    /// The packets that left between two marks.
    #[inline(always)]
    pub fn between(&self, marks: Range<usize>) -> &[SentPacket] {
        &self.places.all()[marks]
    }

    pub fn take_oldest(&mut self) -> Option<SentPacket> {
        self.first_mut().map(std::mem::take).inspect(|_| self.left += 1)
    }

    pub fn take_newest(&mut self) -> Option<SentPacket> {
        self.last_mut().map(std::mem::take).inspect(|_| self.end -= 1)
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.left == self.end
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        (self.end - self.left) as usize
    }

    /// Starts again at the front if nothing is in flight, and gives up its memory too unless it `is_busy`.
    #[inline(always)]
    pub fn tidy(&mut self, is_busy: bool) {
        if self.is_empty() {
            (self.left, self.end) = (0, 0);
            if rare!(!is_busy && matches!(self.places, Places::Spilled(_))) {
                self.shrink();
            }
        }
    }

    #[inline(never)]
    pub fn shrink(&mut self) {
        self.move_to_front();
        let len = self.len();
        self.places.all_mut()[len..].iter_mut().for_each(|place| place.frames.recycle());
        let Places::Spilled(packets) = &mut self.places else { return };
        if len == 0 {
            Spares::keep(&SPARES, std::mem::take(packets));
            self.places = Places::default();
        } else {
            packets.truncate(len);
            // A power of two, as when it grows: allocators keep memory for each size in use.
            packets.shrink_to((len + 1).next_power_of_two().max(SPILLED_MIN));
        }
    }
}

impl Deref for Flight {
    type Target = [SentPacket];

    #[inline(always)]
    fn deref(&self) -> &[SentPacket] {
        self.between(self.mark()..self.end as usize)
    }
}

impl DerefMut for Flight {
    fn deref_mut(&mut self) -> &mut [SentPacket] {
        &mut self.places.all_mut()[self.left as usize..self.end as usize]
    }
}

impl Saved<'_, Vec<schema::Packet>> for Flight {
    fn save(&self, cx: &mut Saving<'_>) -> Vec<schema::Packet> {
        self.iter().map(|packet| packet.save(cx)).collect()
    }

    fn load(form: Vec<schema::Packet>, cx: &Loading<'_>) -> Option<Self> {
        let mut flight = Self::default();
        form.into_iter().try_for_each(|packet| Saved::load(packet, cx).map(|packet| flight.push(packet)))?;
        Some(flight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Instant;
    use crate::connection::recovery::SentFrame;
    use crate::connection::recovery::SentPackets;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn each_packet_is_acknowledged_once_in_order_and_with_its_own_frames() {
        let (mut rng, mut sent, mut plain) = (StdRng::seed_from_u64(1), SentPackets::default(), Vec::new());
        let frames_of = |number: u64| 1 + number as usize % 6;
        for _ in 0..5000 {
            for _ in 0..rng.random_range(1..6) {
                let (number, time) = (sent.take_number(), Instant::default());
                let frames = std::iter::repeat_n(SentFrame::Datagram(number), frames_of(number)).collect();
                let (acknowledged_below, size, repeat_after_ms, ecn_marked) = Default::default();
                sent.push(SentPacket { number, time, acknowledged_below, size, repeat_after_ms, ecn_marked, frames });
                plain.push(number);
            }
            let mut edges = [(); 6].map(|()| rng.random_range(plain[0]..=sent.next_number()));
            edges.sort_unstable();
            let ranges = edges.rchunks(2).map(|pair| pair[0]..pair[1]);
            let (place, _, validity) = sent.take_acked(ranges.clone());
            let expected = plain.extract_if(.., |number| ranges.clone().any(|range| range.contains(number)));
            assert!(validity.is_ok() && sent.acked(&place).iter().map(|packet| packet.number).eq(expected));
            for packet in sent.acked(&place) {
                let is_own = |frame: &&SentFrame| matches!(frame, SentFrame::Datagram(id) if *id == packet.number);
                assert_eq!(packet.frames.iter().filter(is_own).count(), frames_of(packet.number));
            }
            sent.forget_acked(rng.random());
            assert!(sent.iter().map(|packet| &packet.number).eq(&plain));
        }
    }
}
