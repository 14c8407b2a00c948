//! Keel: a delay window and a loss window, of which the smaller counts. ../README.md has the rules.
//!
//! The delay window grows until a queue stands, and then *dips*: no bulk is accepted until our own bytes have left
//! that queue. What delay remains is foreign (another flow, jitter, a new route), and yielding would not shorten it.
//! A buffer that overflows under foreign delay is *contested*, and there only the loss window counts. Times are
//! microseconds, and rates bytes a microsecond.

mod delay;
mod loss;

use super::{Acked, Controller, History, INITIAL_WINDOW, Limits, Lost, WINDOW_MAX};
use crate::connection::recovery::congestion::Pace;
use crate::{Instant, MILLISECOND, Micros};
use delay::Delays;
use loss::{LossWindow, Verdict};

/// The standing queue that starts a dip.
const TARGET: f32 = 20e3;
/// The part of the bandwidth-delay product that a dip leaves in flight.
const DEPTH: f32 = 0.9;
/// A dip by the clock goes deeper, since a flow that came late may never have seen the path empty.
const DEPTH_BY_CLOCK: f32 = 0.7;
/// In a contest a deep dip would drain the rival's queue too, and so pass it off as ours.
const DEPTH_IN_CONTEST: f32 = 0.95;
/// The least that a dip leaves in flight: a packet to time, and a few messages.
const DIP_PACKETS_MIN: f32 = 1.25;
/// A queue is ours if a dip removes this many times what remains, and the target.
const OWN_QUEUE_RATIO: f32 = 3.0;
/// A contest ends after this many such dips in a row. One may have coincided with the rival's cut.
const DIPS_TO_END_CONTEST: u8 = 2;
/// On a long path the queue is a small part of the window, and flows that gave up only that would take minutes to
/// converge.
const RESUMED_MAX: f32 = 0.8;
/// The fewest round trips between dips by the clock, and the same while the floor is in doubt.
const ROUNDS_BETWEEN_DIPS: f32 = 8.0;
const ROUNDS_BETWEEN_DIPS_IN_DOUBT: f32 = 2.0;
/// Packets that a round trip adds, for each squared round trip since the last dip.
const STEP: f32 = 0.125;
/// A shorter round trip counts as this long, so that near peers neither grow nor dip faster.
const ROUND_MIN: f32 = 60e3;
/// A longer one takes steps in proportion, up to this many times as large.
const STEP_SCALE_MAX: f32 = 3.0;
/// ACKs every 25 ms would save 42% of the uplink's packets, and add 7 ms to the median tick.
const ACK_INTERVAL: Micros = 8 * MILLISECOND;
/// The faster a clump of ACKs is answered, the sooner a shallow buffer overflows.
const PACE: Pace = Pace { gain: 1.15, burst_time: 4 * MILLISECOND as u32 };
/// The window still doubles each round trip, but builds less queue before the link is full.
const PACE_IN_SLOW_START: Pace = Pace { gain: 1.5, ..Pace::SLOW_START };

#[derive(Clone, Copy, Debug)]
enum Phase {
    SlowStart,
    Grow,
    Dip(Dip),
}

#[derive(Clone, Copy, Debug)]
struct Dip {
    /// The bytes that may stay in flight.
    limit: f32,
    began: Instant,
    /// The flight when it began, or none in slow start, and the round trip that this flight caused.
    flight: Option<f32>,
    rtt_before: f32,
    /// When the flight had fallen to the limit.
    drained: Instant,
    /// The sum and the count of the samples since.
    sum: f32,
    samples: f32,
    is_by_clock: bool,
    /// The delay is probably still a rival's, so bulk resumes without waiting for the answer.
    is_brief: bool,
}

/// A time for which every sample has shown too long a queue.
#[derive(Clone, Copy, Debug)]
struct Queue {
    since: Instant,
    bytes_acked: f32,
    samples: u8,
}

#[derive(Debug)]
pub(super) struct Keel {
    phase: Phase,
    delay_window: f32,
    /// What a dip has lowered it to, until the bytes that were accepted under the old one have left (P1).
    lowered: Option<f32>,
    loss: LossWindow,
    delays: Delays,
    /// The window when the last dip began.
    peak: f32,
    /// The floor as the last dip set it, and the round trip that that dip found.
    floor_found: f32,
    last_low: f32,
    /// The floor may be wrong, so the next dip by the clock comes soon.
    is_in_doubt: bool,
    /// While another flow fills the buffer, the dips that must yet find the queue to be ours.
    contest: u8,
    /// What left before this may have been lost to slow start's own excess.
    first_dip_ended: Instant,
    queue: Option<Queue>,
    /// The delivery rate.
    rate: f32,
    round_began: Instant,
    round_bytes: f32,
    /// The most that was in flight or waiting, in this round trip and the last.
    demand: [f32; 2],
    /// Round trips of growth since the last dip.
    age: f32,
    last_ack: Instant,
    segment: f32,
}

impl Keel {
    pub fn new(history: &History<'_>) -> Self {
        let delays = Delays::new(history);
        Self {
            phase: Phase::SlowStart,
            delay_window: INITIAL_WINDOW as f32,
            lowered: None,
            loss: LossWindow::new(history),
            peak: 0.0,
            floor_found: delays.floor,
            last_low: f32::INFINITY,
            is_in_doubt: false,
            contest: 0,
            first_dip_ended: Instant::NEVER,
            queue: None,
            rate: INITIAL_WINDOW as f32 / delays.latest,
            round_began: history.now,
            round_bytes: 0.0,
            demand: [0.0; 2],
            age: 0.0,
            last_ack: history.now,
            segment: crate::wire::DATAGRAM_SIZE_MIN as f32,
            delays,
        }
    }

    fn window(&self) -> f32 {
        self.delay_window.min(self.loss.window())
    }

    fn is_contested(&self) -> bool {
        self.contest > 0
    }

    fn has_foreign_delay(&self) -> bool {
        self.delays.foreign() > TARGET / 2.0
    }

    fn demand(&self) -> f32 {
        self.demand[0].max(self.demand[1])
    }

    fn set_rate(&mut self, rate: f32) {
        (self.rate, self.delays.packet_time) = (rate, self.segment / rate);
    }

    /// Measures the delivery rate once a round trip, but only while the window is what limits it (RFC 9002 7.8).
    fn count_round(&mut self, ack: &Acked, is_used: bool) {
        self.round_bytes += ack.bytes as f32;
        if ack.sent >= self.round_began && ack.now > self.round_began {
            if is_used && !matches!(self.phase, Phase::Dip(_)) {
                self.set_rate(self.round_bytes / (ack.now - self.round_began) as f32);
            }
            (self.round_began, self.round_bytes, self.demand) = (ack.now, 0.0, [0.0, self.demand[0]]);
        }
    }

    fn watch_queue(&mut self, ack: &Acked) {
        self.queue = match self.queue {
            _ if self.is_contested() || !self.delays.shows_queue() => None,
            None => Some(Queue { since: ack.now, bytes_acked: 0.0, samples: 1 }),
            Some(Queue { since, bytes_acked, samples }) => Some(Queue {
                since,
                bytes_acked: bytes_acked + ack.bytes as f32,
                samples: samples.saturating_add(ack.rtt.is_some().into()),
            }),
        };
    }

    /// Flows that share a clock and a queue pick the same times, dip together, and so do not take each other for
    /// foreign. Periods are powers of two, so that the times of a longer one are among those of a shorter.
    fn last_dip_time(&self, ack: &Acked) -> Instant {
        let rounds = if self.is_in_doubt { ROUNDS_BETWEEN_DIPS_IN_DOUBT } else { ROUNDS_BETWEEN_DIPS };
        let round = if self.is_contested() { ack.smoothed_rtt as f32 } else { self.delays.floor };
        let period = ((rounds * round.max(ROUND_MIN)) as Micros).next_power_of_two();
        Instant(ack.now.0.saturating_sub(ack.now.0.wrapping_add(ack.unix_offset) % period))
    }

    /// Returns whether a dip has begun.
    fn consider_dip(&mut self, ack: &Acked, last_ack: Instant) -> bool {
        let (now, delays) = (ack.now, &self.delays);
        let stands = |queue: &Queue| queue.samples >= 3 && (now - queue.since) as f32 >= TARGET.max(delays.floor / 2.0);
        let goes_by_clock = self.is_in_doubt || self.is_contested() || self.has_foreign_delay();
        let dip_time = self.last_dip_time(ack);
        match (self.phase, self.queue.filter(stands)) {
            _ if delays.latest <= delays.base() + TARGET / 2.0 => return false,
            // The last round's rate is long out of date.
            (Phase::SlowStart, Some(queue)) => self.dip(now, false, queue.bytes_acked / (now - queue.since) as f32),
            (Phase::Grow, _) if goes_by_clock && dip_time > last_ack => self.dip(dip_time, true, self.rate),
            (Phase::Grow, Some(_)) if !goes_by_clock => self.dip(now, false, self.rate),
            _ => return false,
        }
        true
    }

    fn dip(&mut self, began: Instant, is_by_clock: bool, rate: f32) {
        let rate_max = self.window() / self.delays.latest;
        self.set_rate(rate.clamp(0.4 * rate_max, rate_max));
        let base = self.delays.base();
        let span = match is_by_clock {
            _ if self.is_contested() => DEPTH_IN_CONTEST * base,
            true => DEPTH_BY_CLOCK * (base + self.delays.foreign()),
            false => DEPTH * base,
        };
        self.phase = Phase::Dip(Dip {
            limit: (self.rate * span).max(DIP_PACKETS_MIN * self.segment),
            began,
            flight: matches!(self.phase, Phase::Grow).then(|| self.window().min(self.demand())),
            rtt_before: self.delays.latest,
            drained: Instant::NEVER,
            sum: 0.0,
            samples: 0.0,
            is_by_clock,
            is_brief: self.is_contested() && !self.is_in_doubt,
        });
    }

    fn continue_dip(&mut self, mut dip: Dip, ack: &Acked) {
        if ack.sent <= dip.began && ack.rtt.is_some() {
            dip.rtt_before += (self.delays.latest - dip.rtt_before) / 4.0;
        }
        if ack.sent >= dip.drained && ack.rtt.is_some() {
            (dip.sum, dip.samples) = (dip.sum + self.delays.latest, dip.samples + 1.0);
            if (ack.sent - dip.drained) as f32 >= self.delays.latest / if dip.is_brief { 8.0 } else { 4.0 } {
                self.end_dip(dip, ack.now);
                return self.lower_window(ack);
            }
        } else if dip.drained == Instant::NEVER && (ack.in_flight as f32 <= dip.limit || ack.sent > dip.began) {
            // A sibling's packets may be further back in the queue than ours were.
            let is_early = dip.is_brief && ((ack.now - dip.began) as f32) < 0.85 * dip.rtt_before;
            dip.drained = if is_early { Instant::NEVER } else { ack.now };
        }
        self.phase = Phase::Dip(dip);
    }

    fn end_dip(&mut self, dip: Dip, now: Instant) {
        let mean = dip.sum / dip.samples;
        let low = mean + (self.delays.floor - mean).clamp(0.0, self.delays.jitter);
        let remains = (low - self.delays.empty()).max(0.0);
        let has_drained = remains < TARGET / 2.0;
        // What is left may be a sibling's, which only a dip by the clock can show.
        self.is_in_doubt = !has_drained && !dip.is_by_clock;
        if !self.is_in_doubt {
            // A sibling may have missed this dip, so it takes two to raise the floor.
            let floor = if self.is_contested() { low } else { low.min(self.last_low) };
            (self.delays.floor, self.floor_found, self.last_low) = (floor, floor, low);
        }
        if self.is_contested() {
            let is_ours = dip.rtt_before - low >= OWN_QUEUE_RATIO * remains + TARGET;
            self.contest = if is_ours { self.contest - 1 } else { DIPS_TO_END_CONTEST };
            self.is_in_doubt |= is_ours && self.is_contested();
        }
        if !self.is_contested() {
            self.resume_after(&dip, low, has_drained);
        }
        (self.phase, self.queue, self.first_dip_ended) = (Phase::Grow, None, self.first_dip_ended.min(now));
    }

    /// Takes our own queue off the delay window.
    fn resume_after(&mut self, dip: &Dip, low: f32, has_drained: bool) {
        // The measured rate of a flow of few packets is too low. This way all flows on a queue give up the same part.
        let (rate, window) = (dip.flight.map_or(self.rate, |flight| flight / dip.rtt_before), self.window());
        let resumed = rate * self.delays.entitled().max(low);
        let resumed = if has_drained { resumed.min(RESUMED_MAX * window) } else { resumed };
        if resumed < 0.9 * window {
            // Messages alone need about this much.
            let least = 3.0 * self.segment + 0.008 * self.delays.foreign();
            (self.peak, self.lowered, self.age) = (window, Some(resumed.min(self.delay_window).max(least)), 0.0);
        }
    }

    /// Half of a window may wait, as it may beyond any window (Rule 3).
    fn lower_window(&mut self, ack: &Acked) {
        if let Some(window) = self.lowered.take_if(|window| 2.0 * ack.unsent as f32 <= *window) {
            self.delay_window = window;
        }
    }

    /// Whether the buffer seems to have overflowed with bytes that were not ours.
    fn suggests_rival(&self, lost: &Lost) -> bool {
        // A window that has not grown for a round trip did not fill it.
        let has_yielded = self.queue.is_some_and(|queue| (lost.now - queue.since) as f32 > self.delays.latest);
        lost.sent > self.first_dip_ended
            && !self.loss.is_calm(self.window(), &self.delays)
            && (self.has_foreign_delay() || has_yielded)
    }

    /// What the delay window gains in a round trip.
    fn growth(&self) -> f32 {
        let (window, entitled, rtt) = (self.window(), self.delays.entitled(), self.delays.latest);
        // It is the same for every flow on a queue, so they converge.
        let step = (0.5 + STEP * self.age * self.age) * self.segment * (rtt / ROUND_MIN).min(STEP_SCALE_MAX);
        let haste = if rtt < entitled + TARGET / 4.0 { (window - self.peak).max(0.0) } else { 0.0 };
        let owed = window * (entitled / rtt - 1.0).max(0.0);
        (step + haste + owed).min(window / 2.0)
    }
}

impl Controller for Keel {
    fn resume(&mut self, window: f32, is_slow_start: bool) {
        (self.delay_window, self.rate) = (window, window / self.delays.latest);
        if !is_slow_start {
            // The round trip that passed includes our own queue.
            (self.phase, self.peak, self.is_in_doubt) = (Phase::Grow, window, true);
        }
    }

    fn is_slow_start(&self) -> bool {
        matches!(self.phase, Phase::SlowStart) && self.loss.window().is_infinite()
    }

    fn limits(&self) -> Limits {
        let next_window = self.lowered.map_or(u64::MAX, |window| window as u64);
        Limits {
            window: self.window() as u64,
            next_window,
            bulk_in_flight: match self.phase {
                Phase::Dip(dip) if !dip.is_brief || dip.drained == Instant::NEVER => dip.limit as u64,
                _ => next_window,
            },
            ack_interval: ACK_INTERVAL,
            pace: if self.is_slow_start() { PACE_IN_SLOW_START } else { PACE },
        }
    }

    fn on_sent(&mut self, demand: u64, datagram_size: u16) {
        // The last packet of a window may never fit, and that must not make the smallest look unused.
        self.demand[0] = self.demand[0].max((demand + u64::from(datagram_size)) as f32);
    }

    fn on_acked(&mut self, ack: &Acked) {
        let (window, bytes, demand) = (self.window(), ack.bytes as f32, self.demand());
        let (is_used, is_full) = (demand >= 0.5 * window, demand >= 0.9 * window);
        (self.segment, self.delays.frame) = (ack.datagram_size.into(), ack.frame as f32);
        if let Some(rtt) = ack.rtt {
            self.delays.sample(rtt as f32, ack.smoothed_rtt as f32, 2.0 * bytes > self.segment * ack.packets as f32);
        }
        if !self.delays.has_sample() {
            return;
        }
        let last_ack = std::mem::replace(&mut self.last_ack, ack.now);
        self.count_round(ack, is_used);
        self.loss.on_acked(ack, window, &self.delays, is_full);
        self.watch_queue(ack);
        if let Phase::Dip(dip) = self.phase {
            return self.continue_dip(dip, ack);
        }
        if self.lowered.is_some() {
            return self.lower_window(ack);
        }
        // A floor that has fallen far may mean that a competitor has left.
        self.is_in_doubt |= self.delays.floor < 0.6 * self.floor_found;
        if is_used && self.consider_dip(ack, last_ack) {
            return;
        }
        let gain = match self.phase {
            _ if self.queue.is_some() || self.delay_window > 1.25 * window => 0.0,
            Phase::SlowStart if is_used => 1.0,
            Phase::Grow if is_full && self.is_contested() => 1.0,
            Phase::Grow if is_full => {
                self.age += bytes / window * (self.delays.latest / ROUND_MIN).min(1.0);
                self.growth() / window
            }
            _ => 0.0,
        };
        self.delay_window = (self.delay_window + gain * bytes).min(WINDOW_MAX);
    }

    fn on_lost(&mut self, lost: &Lost) -> bool {
        let suggests_rival = self.suggests_rival(lost);
        let verdict = self.loss.on_lost(lost, self.window(), &self.delays);
        match verdict {
            Verdict::Undone(window) => (self.delay_window, self.contest) = (self.delay_window.min(window), 0),
            Verdict::Cut if suggests_rival => self.contest = DIPS_TO_END_CONTEST,
            _ => {}
        }
        verdict == Verdict::Cut
    }

    fn on_spurious_loss(&mut self, undoes: bool) {
        self.loss.on_spurious_loss(undoes);
        self.contest = if undoes { 0 } else { self.contest };
    }

    fn on_persistent_congestion(&mut self, datagram_size: u16) {
        (self.delay_window, self.phase) = (2.0 * f32::from(datagram_size), Phase::SlowStart);
        self.lowered = None;
        self.loss.on_persistent_congestion();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::recovery::Rtt;

    #[test]
    fn a_dip_lowers_the_window_only_once_the_bytes_that_were_accepted_under_it_have_left() {
        let mut rtt = Rtt::default();
        rtt.sample(80 * MILLISECOND, 0);
        let mut keel = Keel::new(&History { now: Instant(0), rtt: &rtt, packets: 0, losses: 0 });
        keel.resume(44_000.0, false);
        // A flow that has used little of its window resumes with little.
        keel.on_sent(3000, 1200);
        keel.dip(Instant(0), false, 0.1);
        let mut acknowledge = |sent_ms: u64, unsent| {
            keel.on_acked(&Acked {
                now: Instant((sent_ms + 80) * MILLISECOND),
                unix_offset: 0,
                sent: Instant(sent_ms * MILLISECOND),
                bytes: 1200,
                packets: 1,
                rtt: Some(80 * MILLISECOND),
                smoothed_rtt: 80 * MILLISECOND,
                frame: 0,
                in_flight: 0,
                unsent,
                datagram_size: 1200,
            });
            keel.limits()
        };
        acknowledge(1, 0);
        let waiting = acknowledge(120, 6000);
        assert!(waiting.window == 44_000 && waiting.bulk_in_flight < 6000, "{waiting:?}");
        let drained = acknowledge(130, 0);
        assert_eq!((drained.window, drained.bulk_in_flight), (waiting.bulk_in_flight, u64::MAX));
    }
}
