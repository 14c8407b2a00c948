//! Keep-alives, and how long a silent peer is waited for (RFC 9000 10.1).

use crate::cpu::usual::rare;
use crate::snapshot::saved;
use crate::{Instant, MILLISECOND, Micros, SECOND, Side, TransportConfig, micros};

/// A client's keep-alive may leave this late, and still have the whole idle timeout.
const LATENESS: Micros = 50 * MILLISECOND;
/// The share of the idle timeout for which a client bears a silence. A quiet client's first packet may come a third
/// of the way in.
const PATIENCE_DIVISOR: u64 = 4;
const ANSWER_WAIT_MIN: Micros = SECOND;
/// A client that has sent this many lone ACKs, none of them after such a gap, asks why the flow has stopped.
const FLOW_ACKS: u8 = 3;
const FLOW_GAP: Micros = 1250 * MILLISECOND;
/// How much longer the ACK of a server that is heard may take. A link that slows down can hold it up for seconds.
const SUDDEN_QUEUE_MAX: Micros = 3 * SECOND;

/// What the idle timers depend on.
#[derive(Clone, Copy)]
pub(super) struct IdleContext<'a> {
    pub config: &'a TransportConfig,
    pub side: Side,
    pub is_established: bool,
    /// Without backoff.
    pub pto: Micros,
    /// That of a probe, whose ACK the peer does not hold back as it was asked to hold others.
    pub probe_pto: Micros,
}

impl IdleContext<'_> {
    pub fn silence_threshold(self) -> Micros {
        micros(self.config.silence_threshold).max(self.pto + self.probe_pto)
    }

    fn answer_wait(self) -> Micros {
        ANSWER_WAIT_MIN.max(2 * self.pto)
    }

    /// When a server counts as silent although it is heard.
    #[inline]
    pub fn deafness_deadline(self, unacknowledged_since: Instant) -> Instant {
        unacknowledged_since + self.silence_threshold() + SUDDEN_QUEUE_MAX
    }
}

#[derive(Debug)]
pub(super) struct Idle {
    last_received: Instant,
    /// When the idle timer last restarted: at the last receipt, or at the first ack-eliciting packet after it.
    restarted: Instant,
    /// When a client that has heard nothing next suspects its socket.
    suspicion_time: Instant,
    /// As negotiated.
    timeout_ms: u32,
    /// How long a silence surely needs no timer. A client works its timers out each time.
    calm_ms: u32,
    /// How long this silence goes untold, because this end was away for some of it.
    excused_ms: u32,
    is_unanswered: bool,
    /// The application has been told of this silence.
    is_silence_told: bool,
    flow_acks: u8,
}

impl Idle {
    pub fn new(now: Instant, config: &TransportConfig, side: Side) -> Self {
        let mut idle = Self {
            calm_ms: 0,
            excused_ms: 0,
            last_received: now,
            restarted: now,
            suspicion_time: Instant::default(),
            timeout_ms: (micros(config.idle_timeout) / MILLISECOND) as u32,
            is_unanswered: false,
            is_silence_told: false,
            flow_acks: 0,
        };
        idle.find_calm(config, side);
        idle
    }

    /// 0 means that the peer has none.
    pub fn set_peer_timeout(&mut self, timeout_ms: u64) {
        if timeout_ms > 0 {
            self.timeout_ms = u64::from(self.timeout_ms).min(timeout_ms) as u32;
        }
    }

    pub fn on_received(&mut self, now: Instant) {
        self.end_flow_after_gap(now);
        (self.last_received, self.restarted, self.is_unanswered, self.excused_ms) = (now, now, false, 0);
    }

    /// Only the first ack-eliciting packet restarts the timer, or a dead peer would be kept for ever.
    #[inline]
    pub fn on_sent(&mut self, now: Instant) {
        self.end_flow_after_gap(now);
        if !std::mem::replace(&mut self.is_unanswered, true) {
            self.restarted = now;
        }
    }

    #[inline(always)]
    fn end_flow_after_gap(&mut self, now: Instant) {
        if rare!(now - self.last_received >= FLOW_GAP) {
            self.flow_acks = 0;
        }
    }

    pub fn on_lone_ack_sent(&mut self) {
        self.flow_acks = self.flow_acks.saturating_add(1);
    }

    /// Whether a client has lately neither talked nor had a flow, and so may rest after a lone ACK until its keep-alive.
    #[inline]
    pub fn is_quiet(&self, last_eliciting: Instant) -> bool {
        self.flow_acks < FLOW_ACKS - 1 && last_eliciting + FLOW_GAP <= self.last_received
    }

    /// The server is validating this client's address.
    pub fn on_path_response_sent(&mut self) {
        self.flow_acks = FLOW_ACKS;
    }

    /// When a client asks why nothing more has come. Its NAT may have given it another port, and a server that has
    /// spent the little that it may send to an unproved address stays mute until it hears more (RFC 9000 8).
    #[inline]
    pub fn flow_deadline(&self, side: Side) -> Instant {
        if side == Side::Client && self.flow_acks >= FLOW_ACKS { self.last_received + FLOW_GAP } else { Instant::NEVER }
    }

    /// Whether an ack-eliciting packet has left since the last receipt.
    pub fn is_unanswered(&self) -> bool {
        self.is_unanswered
    }

    pub fn last_received(&self) -> Instant {
        self.last_received
    }

    pub fn timeout(&self, context: IdleContext<'_>) -> Micros {
        (Micros::from(self.timeout_ms) * MILLISECOND).max(3 * context.pto)
    }

    /// When one part in `divisor` of the idle timeout has passed.
    pub fn part_of_timeout(&self, context: IdleContext<'_>, divisor: u64) -> Instant {
        self.restarted + self.timeout(context) / divisor
    }

    /// A client's. It is not bound by the negotiated timeout alone, or a peer could ask for a PING in every tick.
    fn keep_alive_interval(&self, context: IdleContext<'_>) -> Micros {
        context.config.keep_alive.map_or(Micros::MAX, micros).min(self.timeout(context) / 3)
    }

    /// No timer of this type fires sooner, whatever the round trip.
    #[inline(always)]
    pub fn calm_until(&self) -> Instant {
        self.last_received + Micros::from(self.calm_ms) * MILLISECOND
    }

    /// Follows each change of the timeout or of the keep-alive. Returns whether that has changed nothing.
    pub fn find_calm(&mut self, config: &TransportConfig, side: Side) -> bool {
        let shortest = IdleContext { config, side, is_established: true, pto: 0, probe_pto: 0 };
        let calm = if side == Side::Server { self.keep_alive_interval(shortest) * 3 / 2 } else { 0 };
        let calm_ms = (calm / MILLISECOND) as u32;
        std::mem::replace(&mut self.calm_ms, calm_ms) == calm_ms
    }

    /// The first send after a receipt restarts the idle timer, which could double the wait for a lost peer. So it
    /// counts only as far as a client's keep-alive would. That is at least a PTO, within which the peer's last packet
    /// had its answer.
    #[inline(always)]
    pub fn deadline(&self, context: IdleContext<'_>) -> Instant {
        let mut extension = self.restarted - self.last_received;
        if extension > LATENESS && context.is_established {
            extension = extension.min(self.keep_alive_interval(context).max(context.pto) + LATENESS);
        }
        self.last_received + extension + self.timeout(context)
    }

    /// `last_eliciting` is when the last ack-eliciting packet left. There is one in a round trip at most, since more
    /// could fill the congestion window.
    pub fn keep_alive_deadline(&self, context: IdleContext<'_>, last_eliciting: Instant, rtt: Micros) -> Instant {
        let interval = self.keep_alive_interval(context);
        // The client's turn comes first, since its packets also hold its NAT open.
        let interval = if context.side == Side::Server { interval * 3 / 2 } else { interval };
        // The peer's timeout may not have been stretched by this round trip.
        let spacing = rtt.min(Micros::from(self.timeout_ms) * MILLISECOND / 3);
        (self.last_received + interval).max(last_eliciting + interval.max(spacing))
    }

    /// Whether a client has sent nothing but ACKs for as long as it may rest between keep-alives.
    #[inline]
    pub fn has_only_listened(&self, context: IdleContext<'_>, last_eliciting: Instant) -> bool {
        context.side == Side::Client && last_eliciting + self.timeout(context) / 3 <= self.last_received
    }

    /// When a client's application is to be told that the server is silent. One that talks and acknowledges nothing is.
    #[inline]
    pub fn telling_deadline(
        &self,
        context: IdleContext<'_>,
        unacknowledged_since: impl FnOnce() -> Instant,
    ) -> Instant {
        if context.side == Side::Server || !context.is_established || self.is_silence_told {
            return Instant::NEVER;
        }
        let unheard = if self.is_unanswered { self.restarted + context.silence_threshold() } else { Instant::NEVER };
        let excused = self.last_received + Micros::from(self.excused_ms) * MILLISECOND;
        unheard.min(context.deafness_deadline(unacknowledged_since())).max(excused)
    }

    /// Gives the server its time anew if this end has been away in this silence, but only once. Returns whether it has.
    pub fn excuse_absence(&mut self, resumed_at: Instant, threshold: Micros) -> bool {
        let is_excused = self.excused_ms == 0 && resumed_at > self.restarted;
        if is_excused {
            self.excused_ms = (resumed_at + threshold - self.last_received).div_ceil(MILLISECOND) as u32;
        }
        is_excused
    }

    pub fn is_silence_told(&self) -> bool {
        self.is_silence_told
    }

    /// Returns what it was before.
    #[inline]
    pub fn set_silence_told(&mut self, is_told: bool) -> bool {
        std::mem::replace(&mut self.is_silence_told, is_told)
    }

    /// When a client has borne it for long enough that it hears nothing.
    pub fn unheard_deadline(&self, context: IdleContext<'_>) -> Instant {
        if self.is_unanswered { self.part_of_timeout(context, PATIENCE_DIVISOR) } else { Instant::NEVER }
    }

    /// The same, or that it has no ACK from a server that was still heard when one was overdue.
    fn end_of_patience(&self, context: IdleContext<'_>, unacknowledged_since: Instant) -> Instant {
        let heard_for = self.last_received - unacknowledged_since.min(self.last_received);
        if context.is_established && heard_for >= context.answer_wait() {
            self.unheard_deadline(context).min(unacknowledged_since + self.timeout(context) / PATIENCE_DIVISOR)
        } else {
            self.unheard_deadline(context)
        }
    }

    /// When a client whose packets go unanswered should next do something about it.
    #[inline]
    pub fn silence_deadline(
        &self,
        context: IdleContext<'_>,
        unacknowledged_since: impl FnOnce() -> Instant,
    ) -> Instant {
        if context.side == Side::Server {
            return Instant::NEVER;
        }
        // A time that is left from an earlier silence is the smaller.
        self.suspicion_time.max(self.end_of_patience(context, unacknowledged_since()))
    }

    /// Returns when the client's patience with this silence ended.
    pub fn on_silence(&mut self, now: Instant, context: IdleContext<'_>, unacknowledged_since: Instant) -> Instant {
        self.suspicion_time = now + context.answer_wait();
        self.end_of_patience(context, unacknowledged_since)
    }
}

saved!(Idle => Idle { last_received, restarted, timeout_ms, is_unanswered }
    afresh { suspicion_time: Instant::default(), is_silence_told: false, flow_acks: 0, calm_ms: 0, excused_ms: 0 });
