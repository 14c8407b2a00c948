//! An ACK that is split, since its stops do not fit in one packet.
//!
//! Each further part names only some withheld packets, behind the stops of all their discarded data. It is sent once,
//! directly after the usual ACK. If it is lost, those packets wait for their stops' ACK.

use super::{ACK_DELAY_EXPONENT, ROOM_AFTER_WARNINGS, ReceivedPackets};
use crate::connection::recovery::{Warning, Written};
use crate::wire::{self, Frame, Writer};
use crate::{Ecn, Instant, StreamId};

impl ReceivedPackets {
    /// Follows each ACK to a peer that keeps a stop which comes ahead of an ACK.
    #[cold]
    pub fn plan_next_part(&mut self, now: Instant) {
        // A part would pass the gap that the ACK has stopped short of.
        let is_whole = self.deadline == Instant::NEVER;
        let Some(withheld) = self.rare.as_mut().map(|rare| &mut rare.withheld) else { return };
        let is_due = is_whole && withheld.without_part().next().is_some();
        withheld.is_part_due = is_due;
        if is_due {
            self.deadline = now;
        }
    }

    /// Writes the next part, if one is due and any of its packets' stops fit.
    #[cold]
    pub fn write_part(
        &mut self,
        now: Instant,
        writer: &mut Writer<'_>,
        warning: impl Fn(StreamId) -> Option<Warning>,
    ) -> Option<Written> {
        let withheld = &mut self.rare.as_mut()?.withheld;
        // The peer would take the packets that a part passes for lost.
        if !std::mem::take(&mut withheld.is_part_due) || self.has_news {
            return None;
        }
        let (mut written, mut packets) = (Written::default(), Vec::new());
        for packet in withheld.without_part() {
            let streams = packet.for_part.iter().filter(|stream| !written.stops.contains(stream));
            let stops = Vec::from_iter(streams.filter_map(|&stream| Some((stream, warning(stream)?))));
            let len: Option<usize> = stops.iter().map(|(stream, stop)| stop.stop_len(*stream)).sum();
            let fits = len.is_some_and(|len| len + ROOM_AFTER_WARNINGS <= writer.remaining());
            if !fits && !packets.is_empty() {
                break;
            }
            packet.for_part = Vec::new();
            if !fits {
                continue;
            }
            for (stream, stop) in stops {
                let Warning::Stop { caveat, code } = stop else { unreachable!("only a stop has a length") };
                caveat.into_iter().chain([Frame::StopSending { stream, code }]).for_each(|it| _ = it.write(writer));
                written.stops.push(stream);
            }
            packets.push((packet.number, packet.arrived, std::mem::replace(&mut packet.ecn, Ecn::NotEct)));
        }
        let age = now - packets.last()?.1;
        packets.iter().filter(|it| it.2 != Ecn::NotEct).for_each(|&(number, _, ecn)| self.count_mark(number, ecn));
        let ranges = packets.chunk_by(|a, b| a.0 + 1 == b.0).rev().map(|run| run[0].0..run[0].0 + run.len() as u64);
        let counts = self.ecn.as_deref().copied();
        wire::write_ack(writer, Vec::from_iter(ranges).into_iter(), age >> ACK_DELAY_EXPONENT, counts);
        self.deadline = Instant::NEVER;
        self.plan_next_part(now);
        Some(written)
    }
}
