//! The packets in flight, in one slice, where an ACK's packets are read without being moved.

use super::{SentFrame, SentFrames, SentPacket};
use crate::cpu::prefetch::prefetch_after;
use crate::memory::spares::Spares;
use crate::snapshot::{Loading, Saved, Saving, schema};
use std::ops::{Deref, DerefMut, Range};

thread_local! {
    static SPARES: Spares<SentPacket, 4> = const { Spares::new() };
    static SPARE_FRAMES: Spares<SentFrame, 4> = const { Spares::new() };
}

/// Makes room for a packet's second frame.
#[inline(never)]
pub(super) fn spill(frames: &mut SentFrames) {
    let mut spare = Spares::take(&SPARE_FRAMES);
    spare.extend_from_slice(frames);
    *frames = SentFrames::from_vec(spare);
}

#[inline(never)]
fn keep_spilled(frames: &mut SentFrames) {
    Spares::keep(&SPARE_FRAMES, std::mem::take(frames).into_vec());
}

/// It derefs to those in flight, oldest first.
#[derive(Debug, Default)]
pub(super) struct Flight {
    packets: Vec<SentPacket>,
    /// Those ahead of this have left flight. They stay readable until the next [`Self::push`] or [`Self::tidy`].
    left: usize,
}

impl Flight {
    #[inline(always)]
    pub fn push(&mut self, packet: SentPacket) {
        if self.packets.len() == self.packets.capacity() {
            self.make_room();
        }
        self.packets.push(packet);
    }

    /// Each packet is moved three times at most, on average.
    #[inline(never)]
    fn make_room(&mut self) {
        if self.packets.capacity() == 0 {
            self.packets = Spares::take(&SPARES);
        } else if 4 * self.left >= self.packets.len() {
            self.forget_left();
        }
    }

    #[inline(always)]
    fn forget_left(&mut self) {
        let left = std::mem::take(&mut self.left);
        let frames = self.packets[..left].iter_mut().map(|packet| &mut packet.frames);
        frames.filter(|frames| frames.spilled()).for_each(keep_spilled);
        if left == self.packets.len() { self.packets.clear() } else { drop(self.packets.drain(..left)) }
    }

    #[inline(always)]
    pub fn prefetch_next(&self) {
        prefetch_after(&self.packets, 1);
    }

    /// Where the next packets to leave flight will be.
    #[inline(always)]
    pub fn mark(&self) -> usize {
        self.left
    }

    /// The packets with these `numbers` leave flight.
    #[inline(always)]
    pub fn leave(&mut self, numbers: Range<u64>) {
        if self.first().is_some_and(|oldest| oldest.number < numbers.start) {
            return self.leave_from_behind_gap(numbers);
        }
        self.left += self.iter().take_while(|packet| packet.number < numbers.end).count();
    }

    #[inline(never)]
    fn leave_from_behind_gap(&mut self, numbers: Range<u64>) {
        let [first, past] =
            [numbers.start, numbers.end].map(|edge| self.partition_point(|packet| packet.number < edge));
        self[..past].rotate_left(first);
        self.left += past - first;
    }

    /// Puts the packets that have left since `mark` in order.
    #[inline(never)]
    pub fn sort_since(&mut self, mark: usize) {
        self.packets[mark..self.left].sort_unstable_by_key(|packet| packet.number);
    }

    /// The packets that left between two marks.
    #[inline(always)]
    pub fn between(&self, marks: Range<usize>) -> &[SentPacket] {
        &self.packets[marks]
    }

    pub fn take_oldest(&mut self) -> Option<SentPacket> {
        let oldest = self.packets.get_mut(self.left)?;
        self.left += 1;
        Some(SentPacket { frames: std::mem::take(&mut oldest.frames), ..*oldest })
    }

    pub fn take_newest(&mut self) -> Option<SentPacket> {
        if self.is_empty() { None } else { self.packets.pop() }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.left == self.packets.len()
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.packets.len() - self.left
    }

    /// Starts again at the front if nothing is in flight, and gives up its memory too unless it `is_busy`.
    #[inline(always)]
    pub fn tidy(&mut self, is_busy: bool) {
        if self.is_empty() {
            self.forget_left();
            if !is_busy {
                Spares::keep(&SPARES, std::mem::take(&mut self.packets));
            }
        }
    }

    pub fn shrink(&mut self) {
        self.forget_left();
        // A power of two, as when it grows: allocators keep memory for each size in use.
        self.packets.shrink_to(if self.is_empty() { 0 } else { (self.len() + 1).next_power_of_two() });
    }
}

impl Deref for Flight {
    type Target = [SentPacket];

    #[inline(always)]
    fn deref(&self) -> &[SentPacket] {
        self.packets.get(self.left..).unwrap_or_default()
    }
}

impl DerefMut for Flight {
    fn deref_mut(&mut self) -> &mut [SentPacket] {
        &mut self.packets[self.left..]
    }
}

impl Saved<'_, Vec<schema::Packet>> for Flight {
    fn save(&self, cx: &mut Saving<'_>) -> Vec<schema::Packet> {
        self.iter().map(|packet| packet.save(cx)).collect()
    }

    fn load(form: Vec<schema::Packet>, cx: &Loading<'_>) -> Option<Self> {
        Some(Self { packets: Saved::load(form, cx)?, left: 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Instant;
    use crate::connection::recovery::SentPackets;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn each_packet_is_acknowledged_once_in_order_and_with_its_own_frames() {
        let (mut rng, mut sent, mut plain) = (StdRng::seed_from_u64(1), SentPackets::default(), Vec::new());
        let frames_of = |number: u64| 1 + number as usize % 6;
        for _ in 0..5000 {
            for _ in 0..rng.random_range(1..6) {
                let (number, time) = (sent.take_number(), Instant::default());
                let frames = SentFrames::from_elem(SentFrame::Datagram(number), frames_of(number));
                let (acknowledged_below, size, repeat_after_ms, ecn_marked) = Default::default();
                sent.push(SentPacket { number, time, acknowledged_below, size, repeat_after_ms, ecn_marked, frames });
                plain.push(number);
            }
            let mut edges = [(); 6].map(|()| rng.random_range(plain[0]..=sent.next_number()));
            edges.sort_unstable();
            let ranges = edges.rchunks(2).map(|pair| pair[0]..pair[1]);
            let (place, validity) = sent.take_acked(ranges.clone());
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
