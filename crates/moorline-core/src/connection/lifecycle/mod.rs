//! How a connection ends: gracefully, at once, or in silence (RFC 9000 10).

mod wind_down;

use super::recovery::FrameSink;
use super::{Connection, Context};
use crate::wire::{Frame, Level, VARINT_MAX};
use crate::{
    Code, ConnectionError, Instant, MILLISECOND, Metric, Micros, SendError, Side, StreamId, TapEvent, TransportError,
    micros,
};
use wind_down::{ANSWER_TIME, Verdict, WindDown};

/// Short enough for the close to fit three times in the smallest datagram.
const REASON_LEN_MAX: usize = 256;
/// Streams that wait to be stopped by a graceful close. The peer repeats the data of any that find no room.
const STOPS_MAX: usize = 16;
/// Most closes are over by then, even if a thread was late, and the peer's writers then get the close's own code.
const STOPS_AFTER_MIN: Micros = 500 * MILLISECOND;
const NO_APPLICATION_PROTOCOL: Code = Code::from_tls_alert(120);

pub(super) enum Phase {
    Open,
    /// Open too, but a drain waits to close it.
    WindingDown(Box<(WindDown, Farewell)>),
    /// A graceful close waits for the peer to acknowledge what was accepted.
    Flushing(Box<Flushing>),
    /// The RFC's closing and draining states.
    Ended(Box<Ending>),
}

pub(super) struct Flushing {
    farewell: Farewell,
    deadline: Instant,
    /// Set if it waits only for a client's Finished to leave.
    haste: Option<Haste>,
    /// New data is not acknowledged. A peer that still sends some after this time is asked to stop, since it may be
    /// waiting to close too, or have filled its window.
    stops_from: Instant,
    stops: Vec<StreamId>,
}

/// An end that does not wait for the streams.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Haste {
    Abort,
    /// The endpoint is going away.
    Stop,
}

/// The content of our CONNECTION_CLOSE.
#[derive(Clone)]
pub(super) struct Farewell {
    from_application: bool,
    code: u64,
    reason: Box<str>,
}

pub(super) struct Ending {
    pub error: ConnectionError,
    /// `None` while draining, which sends nothing.
    pub farewell: Option<Farewell>,
    pub owes_close: bool,
    /// The close that is owed has already left in 1-RTT, ahead of the handshake's levels.
    pub has_sent_ahead: bool,
    has_sent_close: bool,
    datagrams_received: u32,
    /// When the state may be dropped.
    pub until: Instant,
    pub application_told: bool,
}

impl Farewell {
    fn new(from_application: bool, code: u64, reason: &str) -> Self {
        let reason = reason[..reason.floor_char_boundary(REASON_LEN_MAX)].into();
        Self { from_application, code: code.min(VARINT_MAX), reason }
    }

    /// Before 1-RTT, the application's words could be read by anyone (RFC 9000 10.2.3).
    pub fn write(&self, level: Level, sink: &mut FrameSink<'_>) {
        let frame = |code, reason| match (self.from_application, level) {
            (true, Level::OneRtt) => Frame::ApplicationClose { code, reason },
            (true, _) => Frame::TransportClose { code: Code::APPLICATION_ERROR.0, frame_type: 0, reason: &[] },
            (false, _) => Frame::TransportClose { code, frame_type: 0, reason },
        };
        if !sink.put_once(frame(self.code, self.reason.as_bytes())) {
            sink.put_once(frame(self.code, &[]));
        }
    }
}

impl Ending {
    /// The close is repeated ever more rarely (RFC 9000 10.2.1).
    pub fn on_datagram(&mut self) {
        self.datagrams_received = self.datagrams_received.saturating_add(1);
        self.owes_close |= self.farewell.is_some() && self.datagrams_received.is_power_of_two();
    }
}

impl Connection {
    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open | Phase::WindingDown(_))
    }

    /// Whether a drain has yet to take it in hand. A handshake may finish first: its client may be established
    /// already, and has then sent data.
    pub fn awaits_drain(&self) -> bool {
        matches!(self.phase, Phase::Open) && !self.is_being_accepted()
    }

    /// Whether this is a server whose handshake has not finished, although its client's may have.
    pub fn is_being_accepted(&self) -> bool {
        self.side == Side::Server && !self.established
    }

    /// Such a client would heed a close at the handshake's levels, which hides the application's code. So it is
    /// first sent one in 1-RTT (RFC 9000 10.2.3).
    pub(super) fn closes_ahead(&self) -> bool {
        matches!(&self.phase, Phase::Ended(ending) if !ending.has_sent_ahead)
            && self.is_being_accepted()
            && self.keys.is_some()
    }

    pub fn check_open(&self) -> Result<(), SendError> {
        match &self.phase {
            Phase::Open | Phase::WindingDown(_) => Ok(()),
            Phase::Flushing(_) => Err(SendError::Connection(ConnectionError::Closed { delivered: false })),
            Phase::Ended(ending) => Err(SendError::Connection(ending.error.clone())),
        }
    }

    /// Closes once the peer has acknowledged everything, or at the deadline.
    pub fn close(&mut self, cx: &mut Context, code: u64, reason: &str) {
        if !self.established {
            self.abort(cx, code, reason);
        } else if self.is_open() {
            self.flush(cx.now, Farewell::new(true, code, reason), micros(self.config.close_timeout), None);
        }
    }

    pub fn abort(&mut self, cx: &mut Context, code: u64, reason: &str) {
        self.hasten(cx, Farewell::new(true, code, reason), Haste::Abort);
    }

    /// The endpoint is going away, so nothing lingers. A close that has begun keeps its code.
    pub fn stop(&mut self, cx: &mut Context) {
        let farewell = match &self.phase {
            Phase::Flushing(flushing) => flushing.farewell.clone(),
            _ => Farewell::new(false, 0, "the endpoint was shut down"),
        };
        self.hasten(cx, farewell, Haste::Stop);
    }

    /// Closes once no request is under way, or after `patience`.
    pub fn wind_down(&mut self, cx: &mut Context, code: u64, reason: &str, patience: Micros) {
        debug_assert!(self.awaits_drain());
        self.phase = Phase::WindingDown(Box::new((WindDown::new(cx.now, patience), Farewell::new(true, code, reason))));
    }

    fn flush(&mut self, now: Instant, farewell: Farewell, limit: Micros, haste: Option<Haste>) {
        let (deadline, stops_from) = (now + limit, now + self.closing_period().max(STOPS_AFTER_MIN));
        self.phase = Phase::Flushing(Box::new(Flushing { farewell, deadline, haste, stops_from, stops: Vec::new() }));
        self.streams.publish(None);
    }

    /// A server that lacks its client's Finished cannot read the application's code, and counts a failed handshake.
    fn owes_finished(&self) -> bool {
        self.side == Side::Client && self.established && self.has_frames(Level::Handshake)
    }

    fn hasten(&mut self, cx: &mut Context, farewell: Farewell, haste: Haste) {
        match &self.phase {
            Phase::Flushing(flushing) if flushing.haste.is_some() && haste == Haste::Abort => {}
            _ if self.owes_finished() && !self.has_ended() => {
                self.flush(cx.now, farewell, self.recovery.probe_timeout(), Some(haste));
            }
            _ => self.end_by_request(cx, farewell, Some(haste)),
        }
    }

    /// A client that closed before confirmation could not tell whether the server had accepted it.
    pub(super) fn is_flushed(&self) -> bool {
        match &self.phase {
            Phase::Flushing(flushing) if flushing.haste.is_some() => !self.owes_finished(),
            Phase::Flushing(_) => self.streams.is_delivered() && self.handshake.is_none(),
            _ => false,
        }
    }

    #[inline]
    pub(super) fn close_deadline(&self) -> Instant {
        match &self.phase {
            Phase::WindingDown(winding) => winding.0.next_check,
            Phase::Flushing(flushing) => flushing.deadline,
            Phase::Open | Phase::Ended(_) => Instant::NEVER,
        }
    }

    /// Called at that deadline, and once all is flushed.
    pub(super) fn advance_close(&mut self, cx: &mut Context) {
        match &mut self.phase {
            Phase::WindingDown(winding) => {
                let (wind_down, farewell) = &mut **winding;
                let limit = match wind_down.check(cx.now, self.streams.requests((ANSWER_TIME / MILLISECOND) as u32)) {
                    Verdict::Serve => return,
                    Verdict::Close => micros(self.config.close_timeout),
                    // The peer is not served meanwhile, so a stream that is stuck must not hold the close up.
                    Verdict::CutShort => 3 * self.recovery.probe_timeout(),
                };
                let farewell = farewell.clone();
                self.flush(cx.now, farewell, limit, None);
            }
            Phase::Flushing(flushing) => {
                let (farewell, haste) = (flushing.farewell.clone(), flushing.haste);
                self.end_by_request(cx, farewell, haste);
            }
            Phase::Open | Phase::Ended(_) => {}
        }
    }

    /// A closing application would never read the stream's new data, so its packet is not acknowledged (P1).
    pub(super) fn refuse_data(&mut self, now: Instant, stream: StreamId) {
        if let Phase::Flushing(flushing) = &mut self.phase
            && now >= flushing.stops_from
            && flushing.stops.len() < STOPS_MAX
            && !flushing.stops.contains(&stream)
        {
            flushing.stops.push(stream);
        }
    }

    #[inline]
    pub(super) fn owes_stops(&self) -> bool {
        matches!(&self.phase, Phase::Flushing(flushing) if !flushing.stops.is_empty())
    }

    /// If one is lost, the peer repeats its data, and so draws another.
    #[inline]
    pub(super) fn write_stops(&mut self, sink: &mut FrameSink<'_>) {
        if let Phase::Flushing(flushing) = &mut self.phase {
            let code = self.config.dropped_code;
            flushing.stops.retain(|&stream| !sink.put_once(Frame::StopSending { stream, code }));
        }
    }

    fn end_by_request(&mut self, cx: &mut Context, farewell: Farewell, haste: Option<Haste>) {
        self.streams.publish(None);
        let delivered = self.streams.is_delivered() && !self.streams.has_discarded;
        if self.is_being_accepted() && !self.has_ended() && farewell.from_application {
            self.keys = self.handshake.as_mut().and_then(|handshake| handshake.take_keys_ahead());
        }
        let error = match farewell.from_application {
            true => ConnectionError::Closed { delivered },
            false => ConnectionError::EndpointStopped,
        };
        self.end(cx, error, Some(farewell));
        if let (Phase::Ended(ending), Some(Haste::Stop)) = (&mut self.phase, haste) {
            (ending.until, ending.has_sent_close) = (cx.now, true);
        }
    }

    pub fn fail(&mut self, cx: &mut Context, error: TransportError) {
        let farewell = Farewell::new(false, error.code.0, &error.reason);
        self.end(cx, ConnectionError::Failed(error), Some(farewell));
    }

    /// A timeout that comes sooner than the peer was promised must be announced (RFC 9000 10.1).
    pub(super) fn abandon_peer(&mut self, cx: &mut Context) {
        self.end(cx, ConnectionError::TimedOut, Some(Farewell::new(false, 0, "nothing arrived for the idle timeout")));
    }

    /// Ends an unfinished handshake now, as its deadline would have.
    pub fn expire_handshake(&mut self, cx: &mut Context) {
        self.end_silently(cx, ConnectionError::HandshakeTimedOut);
        self.tell_end(cx);
    }

    /// The system refused one of its Initials. That ends a dial which nothing has answered, as it would TCP's.
    pub fn on_initial_refused(&mut self, cx: &mut Context, reason: String) {
        if self.is_unanswered() {
            self.end_silently(cx, ConnectionError::Unreachable { reason });
        }
    }

    pub(super) fn end_silently(&mut self, cx: &mut Context, error: ConnectionError) {
        self.end(cx, error, None);
    }

    pub(super) fn on_close_frame(&mut self, cx: &mut Context, from_application: bool, code: u64, reason: &[u8]) {
        let reason = String::from_utf8_lossy(reason).into_owned();
        let error = match from_application {
            true => ConnectionError::PeerClosed { code, reason },
            false => ConnectionError::PeerFailed(Code(code).because(reason)),
        };
        self.end_silently(cx, error);
    }

    /// The first cause stands. The application hears of it in the connection's next turn.
    fn end(&mut self, cx: &mut Context, error: ConnectionError, farewell: Option<Farewell>) {
        if let Phase::Ended(ending) = &mut self.phase {
            // The peer has closed too, or lost its state: go from closing to draining (RFC 9000 10.2.2).
            if farewell.is_none() {
                (ending.farewell, ending.owes_close) = (None, false);
            }
            return;
        }
        if farewell.is_some() {
            self.move_for_close(cx);
        }
        cx.metrics.count(metric_of(&error, self.established));
        tracing::debug!(remote = %self.path.route.remote, established = self.established, %error, "connection ended");
        self.tap(cx.now, |_| TapEvent::Closed(&error));
        self.streams.publish(None);
        if let Some(handshake) = &mut self.handshake {
            handshake.shed();
        }
        let timed_out = matches!(error, ConnectionError::TimedOut | ConnectionError::HandshakeTimedOut);
        self.phase = Phase::Ended(Box::new(Ending {
            error,
            owes_close: farewell.is_some(),
            farewell,
            has_sent_ahead: false,
            // Nothing lingers after a timeout, for nobody is likely to answer.
            has_sent_close: timed_out,
            datagrams_received: 0,
            until: cx.now + if timed_out { 0 } else { self.closing_period() },
            application_told: false,
        }));
    }

    fn closing_period(&self) -> Micros {
        3 * self.recovery.probe_timeout()
    }

    /// The closing period counts from the first close that really left.
    pub(super) fn on_close_sent(&mut self, now: Instant) {
        let until = now + self.closing_period();
        let was_ahead = self.closes_ahead();
        if let Phase::Ended(ending) = &mut self.phase {
            (ending.owes_close, ending.has_sent_ahead) = (was_ahead, was_ahead);
            if !std::mem::replace(&mut ending.has_sent_close, true) {
                ending.until = until;
            }
        }
    }
}

fn metric_of(error: &ConnectionError, established: bool) -> Metric {
    use ConnectionError::*;
    match (error, established) {
        (Closed { .. } | EndpointStopped | Unreachable { .. }, true) => Metric::EndedByApplication,
        (PeerClosed { .. } | PeerFailed(_) | VersionMismatch, true) => Metric::EndedByPeer,
        (Failed(_), true) => Metric::EndedByError,
        (Reset, true) => Metric::EndedByReset,
        (TimedOut | HandshakeTimedOut, true) => Metric::EndedByTimeout,
        (Closed { .. } | EndpointStopped | Unreachable { .. }, false) => Metric::HandshakeFailedLocal,
        (PeerClosed { .. } | PeerFailed(_) | VersionMismatch | Reset, false) => Metric::HandshakeFailedPeerClosed,
        (TimedOut | HandshakeTimedOut, false) => Metric::HandshakeFailedTimeout,
        (Failed(error), false) => match error.code {
            NO_APPLICATION_PROTOCOL => Metric::HandshakeFailedAlpn,
            Code::INTERNAL_ERROR => Metric::HandshakeFailedLocal,
            Code::CONNECTION_REFUSED => Metric::HandshakesRefused,
            code if code.tls_alert().is_some() => Metric::HandshakeFailedTls,
            _ => Metric::HandshakeFailedProtocol,
        },
    }
}
