//! Which packets had which stops, or notices, ahead of their ACK. Most of them are not in flight, and leave no other record.

use crate::StreamId;
use crate::snapshot::{Loading, Saved, Saving, saved, schema};
use crate::wire::Ack;

/// Past either of these, a stop waits for the ACK of an earlier copy or of its own packet.
const PACKETS_MAX: usize = 512;
const SPANS_MAX: usize = 512;

#[derive(Debug, Default, PartialEq)]
pub(super) struct StopsSent {
    /// In order.
    packets: Vec<u64>,
    /// A stream, and the first and the last of a run of those packets that all had its stop.
    spans: Vec<(StreamId, (u64, u64))>,
}

impl StopsSent {
    pub fn push(&mut self, number: u64, streams: &[StreamId]) {
        if self.packets.len() >= PACKETS_MAX {
            return;
        }
        let previous = self.packets.last().copied();
        for &stream in streams {
            match self.spans.iter().position(|&(it, (_, last))| (it, Some(last)) == (stream, previous)) {
                Some(at) => self.spans[at].1.1 = number,
                None if self.spans.len() < SPANS_MAX => self.spans.push((stream, (number, number))),
                None => {}
            }
        }
        self.packets.push(number);
    }

    /// Calls `on_acked` for each stream whose stop the peer has had, and forgets the packets that `ack` has passed.
    #[cold]
    pub fn take_acked(&mut self, ack: &Ack<'_>, mut on_acked: impl FnMut(StreamId)) {
        let passed = self.packets.drain(..self.packets.partition_point(|&number| number <= ack.largest));
        let acked = Vec::from_iter(passed.filter(|number| ack.ranges().any(|range| range.contains(number))));
        self.spans.retain(|&(stream, (first, last))| {
            let is_acked = acked.iter().any(|number| (first..=last).contains(number));
            if is_acked {
                on_acked(stream);
            }
            !is_acked && last > ack.largest
        });
    }
}

impl Saved<'_, schema::StopSpan> for (StreamId, (u64, u64)) {
    fn save(&self, _: &mut Saving<'_>) -> schema::StopSpan {
        let (StreamId(stream), (first, last)) = *self;
        schema::StopSpan { stream, first, last }
    }

    fn load(form: schema::StopSpan, cx: &Loading<'_>) -> Option<Self> {
        Some((Saved::load(form.stream, cx)?, (form.first, form.last)))
    }
}

saved!(StopsSent => StopsSent { packets, spans });
