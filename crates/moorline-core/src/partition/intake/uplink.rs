//! Congestion control for all of a partition's handshakes together (P5).
//!
//! Each handshake has a window of its own, so together they do not slow down when the uplink drops packets, and only
//! established connections do. The narrow place may be in a router, where no socket shows it. So the evidence is that
//! established connections lose packets while handshakes stay unfinished. Handshakes are then cut to the bytes that
//! those which finished have needed, and a little more.

use crate::connection::Tally;
use crate::partition::tuning::{LOSS_HARMS_ONE_IN, UNFINISHED_FEW, WASTED_BYTES_PER_S};
use crate::{Admission, Instant, Metric, Micros, Outbox, Partition, SECOND};

/// However low the rate, the longest certificate chain gets through.
const BURST_MIN: f32 = 65_536.0;
/// Periods in a second. A handshake is given that long to finish, since a long chain takes two round trips.
const PERIODS: usize = 4;
const PERIOD: Micros = SECOND / PERIODS as Micros;
/// In each period, so that the rate is not much too high when the next loss shows.
const GROWTH: f32 = 1.125;
/// The same while most handshakes finish, which a flood's do not.
const GROWTH_WITHOUT_WASTE: f32 = 2.0;

#[derive(Default)]
pub(super) struct Uplink {
    ration: Option<Ration>,
    period: Period,
    /// The handshakes that began in each period of the last second.
    begun: [u64; PERIODS],
    /// The bytes that went to those that did not finish, likewise.
    wasted: [f32; PERIODS],
    /// Connections that get nothing through probe ever more seldom, so one period may show no harm.
    harmed_until: Instant,
}

/// How things stood at its start, and the handshakes and their bytes since.
#[derive(Default)]
struct Period {
    start: Instant,
    tally: Tally,
    begun: u64,
    bytes: u64,
}

/// A token bucket.
struct Ration {
    bytes_per_s: f32,
    left: f32,
    filled_at: Instant,
}

impl Ration {
    fn burst(&self) -> f32 {
        (self.bytes_per_s / 8.0).max(BURST_MIN)
    }

    fn left_at(&self, now: Instant) -> f32 {
        (self.left + self.bytes_per_s * (now - self.filled_at) as f32 / SECOND as f32).min(self.burst())
    }

    /// Handshakes that have begun may overdraw it, which keeps new ones out.
    fn take(&mut self, now: Instant, len: usize) -> bool {
        (self.left, self.filled_at) = (self.left_at(now), now);
        let is_granted = self.left > -self.burst();
        self.left -= if is_granted { len as f32 } else { 0.0 };
        is_granted
    }
}

impl Uplink {
    /// The last of a ration goes only to proved addresses.
    pub fn verdict(&self, now: Instant) -> Admission {
        match &self.ration {
            Some(ration) if ration.left_at(now) <= 0.0 => Admission::Refuse,
            Some(ration) if ration.left_at(now) < ration.burst() / 2.0 => Admission::Retry,
            _ => Admission::Accept,
        }
    }

    /// An outage strands phones and handshakes together, and so looks like a flood until a while after its end.
    pub fn may_be_outage(&self, now: Instant) -> bool {
        self.ration.is_some() && now < self.harmed_until + SECOND
    }

    pub fn on_handshake_begun(&mut self) {
        self.period.begun += 1;
    }

    fn end_period(&mut self, now: Instant, tally: Tally, unfinished: u64, partitions: usize) {
        let last = std::mem::replace(&mut self.period, Period { start: now, tally, begun: 0, bytes: 0 });
        self.begun.rotate_right(1);
        self.begun[0] = last.begun;
        let finished = tally.established - last.tally.established;
        if (tally.missed - last.tally.missed) * LOSS_HARMS_ONE_IN > tally.acked - last.tally.acked {
            self.harmed_until = now + SECOND;
        }
        let (allowed, count) = (WASTED_BYTES_PER_S / partitions as f32, last.begun.max(finished).max(1) as f32);
        let sent_per_s = last.bytes as f32 * SECOND as f32 / (now - last.start) as f32;
        let useful = sent_per_s * finished as f32 / count;
        self.wasted.rotate_right(1);
        self.wasted[0] = last.bytes as f32 * (1.0 - finished as f32 / count);
        // One phone that has vanished looks like harm too. So those that wait for a round trip must not pass for a flood.
        let overdue = unfinished.saturating_sub(self.begun.iter().sum());
        let are_many = overdue > UNFINISHED_FEW && overdue as f32 * last.bytes as f32 / count > allowed;
        if now < self.harmed_until && are_many && self.wasted.iter().sum::<f32>() > allowed {
            let left = self.ration.as_ref().map_or(BURST_MIN, |ration| ration.left_at(now).max(-BURST_MIN));
            self.ration = Some(Ration { bytes_per_s: useful + allowed, left, filled_at: now });
        } else if let Some(ration) = &mut self.ration {
            let growth = if 2 * finished > last.begun { GROWTH_WITHOUT_WASTE } else { GROWTH };
            ration.bytes_per_s *= growth.powi(((now - last.start) / PERIOD).min(100) as i32);
            // No worker signs so fast.
            self.ration.take_if(|ration| ration.bytes_per_s > 1e9);
        }
    }
}

impl Partition {
    /// All partitions share the uplink, so it judges by the losses of all.
    pub(in crate::partition) fn review_uplink(&mut self) {
        let cx = &self.cx;
        let own = self.endpoint.usage(cx.partition);
        own.acked.set(cx.tally.acked);
        own.missed.set(cx.tally.missed);
        if cx.now - self.intake.uplink.period.start >= PERIOD {
            let all = || (0..cx.partitions).map(|index| self.endpoint.usage(index));
            let (acked, missed) = (all().map(|it| it.acked.get()).sum(), all().map(|it| it.missed.get()).sum());
            let (tally, unfinished) = (Tally { acked, missed, ..cx.tally }, cx.handshakes.len() as u64);
            self.intake.uplink.end_period(cx.now, tally, unfinished, cx.partitions);
        }
    }

    /// Moves what unfinished handshakes send from `out` to `answers`. What is beyond their ration is lost.
    pub(in crate::partition) fn ration_answers(&mut self, out: &mut Outbox, answers: &mut Outbox) {
        let (Uplink { ration, period, .. }, cx) = (&mut self.intake.uplink, &self.cx);
        out.move_handshakes_to(answers, |len| {
            let is_granted = ration.as_mut().is_none_or(|ration| ration.take(cx.now, len));
            match is_granted {
                true => period.bytes += len as u64,
                false => cx.metrics.count(Metric::HandshakeDatagramsWithheld),
            }
            is_granted
        });
    }
}
