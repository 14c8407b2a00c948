//! What a connection does when [`Idle`](super::Idle)'s timers fire.

use super::idle::IdleContext;
use super::next::Plan;
use super::{Connection, Context, Event};
use crate::cpu::usual::rare;
use crate::{Code, ConfigError, ConnectionError, Instant, MILLISECOND, Micros, Outbox, SECOND, Side, TransportConfig};
use std::sync::Arc;
use std::time::Duration;

/// A black hole takes two of these to find, and both must fit into the promise of progress.
const NARROWED_PROBE_PERIOD_MAX: Micros = 750 * MILLISECOND;
/// A short idle timeout is for a silent peer. It must not end a connection over a spell of heavy loss.
const UNFIT_MIN: Micros = 30 * SECOND;
/// A socket is suspected only if nothing at all has come to it for this long, or no ACK if the silent server is heard.
const SOCKET_SILENCE: Micros = SECOND;

impl Connection {
    #[inline]
    pub(super) fn idle_context(&self) -> IdleContext<'_> {
        IdleContext {
            config: &self.config,
            side: self.side,
            is_established: self.established,
            pto: self.recovery.pto(),
            probe_pto: self.recovery.probe_pto(),
        }
    }

    #[inline(always)]
    pub(super) fn idle_deadline(&self) -> Instant {
        self.idle.deadline(self.idle_context())
    }

    /// An end that gives up before the whole timeout has passed must say so (RFC 9000 10.1).
    pub(super) fn on_idle_deadline(&mut self, cx: &mut Context) {
        if self.redial_after_absence(cx) {
            return;
        }
        if cx.now < self.idle.part_of_timeout(self.idle_context(), 1) {
            self.abandon_peer(cx);
        } else {
            self.end_silently(cx, ConnectionError::TimedOut);
        }
    }

    /// Without keep-alives, a sender that waits for credit must still show that it is there.
    #[inline(always)]
    pub(super) fn keep_alive_deadline(&self) -> Instant {
        let (sent, idle, context) = (&self.space.sent, &self.idle, self.idle_context());
        let may_send = self.cold.handshake.is_none() && sent.probes == 0 && self.recovery.may_probe_within_window();
        let is_wanted = || self.config.keep_alive.is_some() || self.streams.is_blocked_by_peer();
        if !may_send {
            Instant::NEVER
        } else if is_wanted() {
            let deadline = idle.keep_alive_deadline(context, sent.last_eliciting, self.recovery.rtt.smoothed());
            deadline.min(idle.flow_deadline(self.side))
        } else {
            idle.flow_deadline(self.side)
        }
    }

    /// When the first ack-eliciting packet left, of those since the last acknowledgement.
    #[inline]
    pub(super) fn unacknowledged_since(&self) -> Instant {
        self.recovery.unacknowledged_since(self.idle.last_received())
    }

    /// Every send puts the probe timeout off. If the path has narrowed, a sender of large packets would so hear nothing
    /// until its window is full. So now and then a probe, which is small, goes ahead of them.
    #[inline]
    pub(super) fn probe_narrowed_path(&mut self, now: Instant) {
        if rare!(self.recovery.mtu.has_grown()) && self.space.sent.last_eliciting < now {
            self.probe_if_unanswered(now);
        }
    }

    #[inline(never)]
    fn probe_if_unanswered(&mut self, now: Instant) {
        let (since, period) = (self.unacknowledged_since(), (2 * self.recovery.pto()).min(NARROWED_PROBE_PERIOD_MAX));
        let periods_until = |time: Instant| (time - since.min(time)) / period;
        let is_due =
            now - since.min(now) >= period && periods_until(now) > periods_until(self.space.sent.last_eliciting);
        if is_due && matches!(self.plan(now), Plan::Streams | Plan::Frames { window: true }) {
            self.space.sent.probes = self.space.sent.probes.max(1);
        }
    }

    /// Small packets can keep a connection alive on a path that cannot carry its streams, or be validated (RFC 9000 14.2). An outage
    /// that the idle timeout allows must not pass for that, so this waits twice as long, unless ACKs have ruled one out.
    #[inline]
    pub(super) fn end_if_path_is_unfit(&mut self, cx: &mut Context) {
        let heard = self.idle.last_received();
        let doubts = [
            self.streams.stuck_since(heard),
            if self.cold.is_pending() { self.cold.path.unproved_since() } else { None },
        ];
        if let [None, None] = doubts {
            return;
        }
        crate::cpu::usual::cold_path();
        let since = doubts.into_iter().flatten().min();
        let is_live = || self.streams.is_stuck_on_live_path() || self.cold.path.is_unproved_on_live_path();
        let patience_max = || if is_live() { 2 * UNFIT_MIN } else { Micros::MAX };
        let patience = || (2 * self.idle.timeout(self.idle_context())).clamp(UNFIT_MIN, patience_max());
        if since.is_some_and(|since| heard - since >= patience()) {
            self.fail(cx, Code::NO_VIABLE_PATH.because("only small packets arrive: the path's MTU may be too small"));
        }
    }

    /// The settings are then this connection's own.
    pub fn set_keep_alive(&mut self, keep_alive: Option<Duration>) -> Result<(), ConfigError> {
        if keep_alive != self.config.keep_alive {
            let config = TransportConfig { keep_alive, ..TransportConfig::clone(&self.config) };
            config.validate()?;
            self.config = Arc::new(config);
        }
        self.idle.find_calm(&self.config, self.side);
        Ok(())
    }

    pub fn last_heard(&self) -> Instant {
        self.idle.last_received()
    }

    /// Whether this end was away for so long that either end may have timed out. A server that has not confirmed the
    /// handshake may still have been waiting for its end.
    pub fn has_overslept(&self, cx: &Context, is_confirmed: bool) -> bool {
        let (since, timeout) = (self.in_touch_at(), self.idle.timeout(self.idle_context()));
        let timeout = if is_confirmed { timeout } else { timeout.min(crate::micros(self.config.handshake_timeout)) };
        cx.resumed_at.max(since) - since >= timeout / 2 && cx.now + self.closing_period() - since >= timeout
    }

    /// Follows each packet's frames.
    #[inline(always)]
    pub(super) fn tell_heard(&mut self, cx: &mut Context) {
        let is_deaf = rare!(self.side == Side::Client)
            && cx.now >= self.idle_context().deafness_deadline(self.unacknowledged_since());
        if !is_deaf && rare!(self.idle.set_silence_told(false)) {
            self.notify(cx, Event::Heard);
        }
    }

    pub(super) fn tell_silence(&mut self, cx: &mut Context) {
        if self.idle.excuse_absence(cx.resumed_at, self.idle_context().silence_threshold()) {
            return;
        }
        self.idle.set_silence_told(true);
        if !self.is_confirmed() {
            self.judge_first_route(cx);
        }
        self.notify(cx, Event::Silent);
    }

    /// For a client whose layer has had no answer to a probe that it `asked` for.
    pub fn tell_silence_early(&mut self, cx: &mut Context, asked: Instant) {
        if !self.idle.is_silence_told() && self.is_open() && self.idle.last_received() < asked {
            self.tell_silence(cx);
        }
    }

    /// Twice the round trip, or the probe timeout if that is longer.
    pub fn probe_answer_time(&self) -> Micros {
        self.recovery.probe_pto().max(2 * self.recovery.rtt.smoothed())
    }

    pub fn answer_time(&self) -> Micros {
        self.recovery.pto() + self.probe_answer_time()
    }

    /// Asks a silent peer for an answer now, however far the PTO has backed off.
    pub fn probe_silent_peer(&mut self, now: Instant) {
        self.hurry_routes(now);
        self.probe_route_in_use(now);
    }

    pub(super) fn probe_route_in_use(&mut self, now: Instant) {
        self.cold.path.hurry_migration(now);
        self.retransmission().probe_within_window(now, 2);
    }

    /// Most silences are outages, which end by themselves. A migration then only costs: a balancer may send the
    /// client to another server, and some servers stall on what they had in flight to the old address. So
    /// the client waits, asks once more on the old path, and only then suspects its socket.
    pub(super) fn on_silence(&mut self, cx: &mut Context, out: &mut Outbox) {
        let (config, pto, probe_pto) = (&*self.config, self.recovery.pto(), self.recovery.probe_pto());
        let context = IdleContext { config, side: self.side, is_established: self.established, pto, probe_pto };
        let suspected_since = self.idle.on_silence(cx.now, context, self.unacknowledged_since());
        if self.may_migrate() {
            let is_heard = cx.now < self.idle.unheard_deadline(context);
            let worked_at = if is_heard { cx.acknowledged_at } else { cx.heard_at };
            let worked_at = if self.cold.path.route.has_via() { Instant::default() } else { worked_at };
            if cx.now - worked_at >= SOCKET_SILENCE {
                self.try_new_port(cx, worked_at.max(suspected_since), out);
            }
            // What has only just left must not be sent again, or count as lost.
            if self.recovery.is_overdue(cx.now, &self.space.sent) {
                self.retransmission().probe_within_window(cx.now, 2);
            } else {
                self.owes_ping = true;
            }
        }
    }
}
