//! A drain as one connection meets it: who is told, and when the close begins. The partition sets the pace.

use super::lifecycle::{CloseFrame, Manner, WindDown};
use super::{Connection, Context, Event};
use crate::wire::Ack;
use crate::{Code, Instant, MILLISECOND, Micros, Side, TransportError, micros};

impl Connection {
    /// Whether a drain has yet to reach this connection. A server's handshake may finish first, because the client may
    /// be established already and have sent data.
    pub fn awaits_drain(&self) -> bool {
        self.is_open() && !self.is_winding_down() && !self.is_being_accepted()
    }

    /// Whether this end's drain has reached it, and its close has yet to begin.
    pub fn is_winding_down(&self) -> bool {
        self.cold.lifecycle.winding_down().is_some()
    }

    /// The same, and its time is not up.
    pub fn is_served_by_drain(&self, now: Instant) -> bool {
        self.cold.lifecycle.winding_down().is_some_and(|winding| !winding.is_due(now))
    }

    /// Tells both ends that its streams have until `promised`, and closes once they have ended, or at `deadline`.
    pub fn wind_down(&mut self, cx: &mut Context, code: u64, reason: &str, promised: Instant, deadline: Instant) {
        // An operation that was queued may have closed it since the drain chose it.
        if self.awaits_drain() {
            let before = self.drain_time_left(cx.now);
            let winding = WindDown::new(cx.now, promised, deadline, self.announces_drains());
            self.cold.lifecycle.wind_down(winding, CloseFrame::application(code, reason));
            if before.is_none() && self.established {
                self.notify(cx, Event::Draining);
            }
            self.tell_if_hastened(cx, before, 0);
        }
    }

    /// Its turn in the drain's last round has come, or a second drain has brought the first one's times forward.
    pub fn hasten_drain(&mut self, cx: &mut Context, promised: Instant, deadline: Instant) {
        let (tells_peer, before) = (self.announces_drains(), self.drain_time_left(cx.now));
        self.cold.lifecycle.winding_down_mut().into_iter().for_each(|it| it.hasten(promised, deadline, tells_peer));
        self.tell_if_hastened(cx, before, 0);
    }

    fn tell_if_hastened(&mut self, cx: &mut Context, before: Option<Micros>, slack: Micros) {
        let is_less = before.zip(self.drain_time_left(cx.now)).is_some_and(|(before, now)| now + slack < before);
        if is_less && self.established && self.is_open() {
            self.notify(cx, Event::DrainHastened);
        }
    }

    fn announces_drains(&self) -> bool {
        self.side == Side::Server && self.peer_knows_drains
    }

    /// Of this end's drain or the server's, whichever ends first.
    pub fn drain_time_left(&self, now: Instant) -> Option<Micros> {
        let servers = self.client_state().and_then(|client| client.server_drains_until.as_deref());
        let own = self.cold.lifecycle.winding_down().map(|winding| winding.time_left(now));
        servers.map(|&until| until.max(now) - now).into_iter().chain(own).min()
    }

    pub(super) fn note_sent_for_drain(&mut self, number: u64, now: Instant) {
        if let Some(latest) = self.client_state_mut().map(|client| &mut client.latest_sent) {
            latest[number as usize % latest.len()] = Some((number, now));
        }
    }

    /// How long ago the server sent this ACK, at most: it had the packet that it names, and held the ACK for the time that it
    /// gives. That counts every wait on the way, also one that this end slept through.
    fn age_of(&self, ack: &Ack<'_>, now: Instant) -> Option<Micros> {
        let &(_, sent) = self.client_state()?.latest_sent.iter().flatten().find(|it| it.0 == ack.largest)?;
        let held = ack.delay.saturating_mul(1 << self.recovery.peer_ack_delay_exponent);
        Some((now - sent).saturating_sub(held).saturating_sub(self.recovery.rtt.min() / 2))
    }

    /// `ack` came ahead of it in its packet.
    #[cold]
    pub(super) fn on_drain_notice(
        &mut self,
        cx: &mut Context,
        time_left_ms: u64,
        ack: Option<Ack<'_>>,
    ) -> Result<(), TransportError> {
        if !self.peer_knows_drains {
            return Err(Code::FRAME_ENCODING_ERROR.because("DRAINING was not negotiated"));
        }
        let before = self.drain_time_left(cx.now);
        let latest = cx.now + time_left_ms.saturating_mul(MILLISECOND);
        let wait = ack.and_then(|ack| self.age_of(&ack, cx.now)).unwrap_or_else(|| longest_wait(cx));
        // A later copy can only shorten the time. One that has merely waited less says nothing new.
        if let Some(client) = self.client_state_mut()
            && client.server_drains_until.as_deref().is_none_or(|&until| latest < until)
        {
            client.server_drains_until = Some(Box::new(Instant(latest.0.saturating_sub(wait))));
        }
        if self.is_open() && before.is_none() {
            self.shun_flow(cx);
            self.notify(cx, Event::Draining);
        }
        // Copies differ by their trips.
        self.tell_if_hastened(cx, before, self.recovery.rtt.min() / 2 + MILLISECOND);
        Ok(())
    }

    /// When a connection that has not ended next takes a step towards that.
    #[inline]
    pub(super) fn close_deadline(&self) -> Instant {
        match self.cold.lifecycle.winding_down() {
            Some(winding) => winding.next_step(&self.streams),
            None if self.cold.lifecycle.flushing().is_none() => Instant::NEVER,
            None => {
                self.cold.lifecycle.flush_deadline().min(self.space.received.repeat_until().unwrap_or(Instant::NEVER))
            }
        }
    }

    pub fn hold_drain(&mut self, now: Instant, holds: bool) {
        self.cold.lifecycle.winding_down_mut().into_iter().for_each(|winding| winding.hold(now, holds));
    }

    pub(super) fn advance_wind_down(&mut self, cx: &mut Context) {
        self.hold_drain_for_page();
        let Some(winding) = self.cold.lifecycle.winding_down_mut() else { return };
        winding.awaited = self.streams.find_awaited();
        winding.held_until = winding.held_until.filter(|&until| cx.now < until && !winding.is_due(cx.now));
        let limit = match winding.awaited {
            _ if winding.held_until.is_some() => return,
            None if self.established && !winding.is_due(cx.now) && !std::mem::replace(&mut winding.is_ending, true) => {
                self.notify(cx, Event::DrainEnding);
                return self.advance_wind_down(cx);
            }
            Some(_) if !winding.is_due(cx.now) => return,
            // The peer is not served meanwhile, so a stream that is stuck must not hold the close up.
            Some(_) => self.closing_period(),
            None => micros(self.config.close_timeout),
        };
        let Some(frame) = self.cold.lifecycle.drain_frame().cloned() else { return };
        if cx.host.has_late_writes(self.key) {
            return;
        }
        self.fix_members_verdict(cx);
        self.flush(cx, frame, Manner::Drain, limit);
    }

    /// The drain's deadline has come. A close that has begun keeps its own code.
    pub fn cut_off(&mut self, cx: &mut Context, code: u64, reason: &str) {
        if self.is_open() {
            self.fix_members_verdict(cx);
            self.abort(cx, code, reason);
        }
    }

    /// The application did not choose the moment of a drain's close, and neither a group's `publish` nor a member's
    /// `finish` can refuse. So a member that has not left spoils the verdict now, whatever is called later.
    fn fix_members_verdict(&mut self, cx: &Context) {
        self.streams.has_cut_member |= cx.host.has_member(self.key);
    }
}

/// How long the packet at hand can have waited for this end. No socket measures that for one from a tunnel.
pub(crate) fn longest_wait(cx: &Context) -> Micros {
    let follows_stall = cx.has_just_resumed() && cx.was_late.end == cx.resumed_at;
    cx.own_delay.max(if follows_stall { cx.now - cx.was_late.start } else { 0 })
}
