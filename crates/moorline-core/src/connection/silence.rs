//! What a connection does when [`Idle`](super::Idle)'s timers fire.

use super::idle::IdleContext;
use super::{Connection, Context, Event};
use crate::{ConfigError, ConnectionError, Instant, TransportConfig};
use std::sync::Arc;
use std::time::Duration;

impl Connection {
    #[inline]
    pub(super) fn idle_context(&self) -> IdleContext<'_> {
        IdleContext {
            config: &self.config,
            side: self.side,
            is_established: self.established,
            pto: self.recovery.pto(),
        }
    }

    #[inline(always)]
    pub(super) fn idle_deadline(&self) -> Instant {
        self.idle.deadline(self.idle_context())
    }

    /// An end that gives up before the whole timeout has passed must say so (RFC 9000 10.1).
    pub(super) fn on_idle_deadline(&mut self, cx: &mut Context) {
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
        let may_send = self.handshake.is_none() && sent.probes == 0 && self.recovery.may_probe_within_window();
        let is_wanted = || self.config.keep_alive.is_some() || self.streams.is_blocked_by_peer();
        if may_send && is_wanted() {
            idle.keep_alive_deadline(context, sent.last_eliciting, self.recovery.rtt.smoothed())
        } else {
            Instant::NEVER
        }
    }

    /// The settings are then this connection's own.
    pub fn set_keep_alive(&mut self, keep_alive: Option<Duration>) -> Result<(), ConfigError> {
        if keep_alive != self.config.keep_alive {
            let config = TransportConfig { keep_alive, ..TransportConfig::clone(&self.config) };
            config.validate()?;
            self.config = Arc::new(config);
        }
        Ok(())
    }

    pub fn last_heard(&self) -> Instant {
        self.idle.last_received()
    }

    pub(super) fn tell_silence(&mut self, cx: &mut Context) {
        self.idle.set_silence_told(true);
        self.notify(cx, Event::Silent);
    }

    /// Asks a silent peer for an answer now, however far the PTO has backed off.
    pub fn probe_silent_peer(&mut self, now: Instant) {
        self.path.hurry_migration(now);
        self.retransmission().probe_within_window(now, 2);
    }

    /// Most silences are outages, which end by themselves. A migration then only costs: a balancer may send the
    /// client to another server, and some servers stall on what they had in flight to the old address. So
    /// the client waits, asks once more on the old path, and only then suspects its socket. Each time, the
    /// worker is given the server's address, so that it can test whether another socket would get an answer.
    pub(super) fn on_silence(&mut self, cx: &mut Context) {
        let (config, pto) = (&*self.config, self.recovery.pto());
        let context = IdleContext { config, side: self.side, is_established: self.established, pto };
        let has_asked_again = self.idle.on_silence(cx.now, context);
        if self.may_migrate() {
            cx.suspects_network |= has_asked_again;
            cx.silent_server = Some(self.path.route.remote);
            // What has only just left must not be sent again, or count as lost.
            if self.recovery.is_overdue(cx.now, &self.space.sent) {
                self.retransmission().probe_within_window(cx.now, 2);
            } else {
                self.owes_ping = true;
            }
        }
    }
}
