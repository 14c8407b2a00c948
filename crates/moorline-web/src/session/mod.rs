//! The handler of a connection that carries a session. It reads HTTP/3's own streams, takes the prefixes off the
//! others, and passes everything else on to the application's handler.

mod ending;
mod incoming;
mod opening;
mod saved;

use crate::codes::{self, Violation};
use crate::control::Control;
use crate::framing::{REQUEST, control_stream};
use crate::request_stream::{self, RequestStream};
use bytes::Bytes;
use ending::Ending;
use incoming::Roles;
use moorline_core::take_over::Consent;
use moorline_core::wire::Reader;
use moorline_core::{
    Code, ConnectionError, DatagramOutcome, Direction, Handler, ReadError, Route, SendError, Side, StreamId, Turn,
};
use opening::Opening;
use std::any::Any;

pub struct Session {
    stage: Stage,
    roles: Roles,
    control: Control,
    request_stream: RequestStream,
    /// The field section of a server's request.
    request: Bytes,
}

enum Stage {
    Opening(Box<Opening>),
    Open(Box<dyn Handler>),
}

impl Session {
    fn new(opening: Opening) -> Self {
        let (roles, control, request_stream, request) = Default::default();
        Self { stage: Stage::Opening(Box::new(opening)), roles, control, request_stream, request }
    }

    /// Calls the application now, or once the session is accepted.
    #[inline]
    fn tell(&mut self, turn: &mut Turn<'_>, call: impl FnOnce(&mut dyn Handler, &mut Turn<'_>) + Send + 'static) {
        match &mut self.stage {
            Stage::Open(application) => call(&mut **application, turn),
            Stage::Opening(opening) => opening.hold(Box::new(call)).unwrap_or_else(|violation| fail(turn, violation)),
        }
    }

    fn tell_ending(&mut self, turn: &mut Turn<'_>, stream: StreamId, ending: Ending) {
        match &mut self.stage {
            Stage::Open(application) => ending.tell(&mut **application, turn, stream),
            Stage::Opening(opening) => {
                opening.hold_ending(stream, ending).unwrap_or_else(|violation| fail(turn, violation))
            }
        }
    }

    fn on_peer_draining(&mut self, turn: &mut Turn<'_>) {
        if turn.note_peers_drain() {
            self.on_draining(turn);
        }
    }

    /// Takes what it can from the front of `data`.
    fn read_request_stream(&mut self, turn: &mut Turn<'_>, data: &mut &[u8], fin: bool) -> Result<(), Violation> {
        if matches!(self.stage, Stage::Opening(_)) {
            self.read_headers(turn, data, fin)?;
        }
        if matches!(self.stage, Stage::Open(_)) {
            let news = self.request_stream.read_capsules(data)?;
            if news.is_draining {
                self.on_peer_draining(turn);
            }
            if let Some((code, reason)) = news.close.or(fin.then(Default::default)) {
                on_peer_closed(turn, code.into(), reason);
            }
        }
        Ok(())
    }
}

fn fail(turn: &mut Turn<'_>, Violation(code, reason): Violation) {
    turn.end_with(ConnectionError::Failed(Code::PROTOCOL_VIOLATION.because(reason)), code, reason);
}

fn on_peer_closed(turn: &mut Turn<'_>, code: u64, reason: String) {
    turn.end_with(ConnectionError::PeerClosed { code, reason }, codes::NO_ERROR, "");
}

#[warn(clippy::missing_trait_methods, reason = "a default would keep a call from the application")]
impl Handler for Session {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        opening::greet(turn).unwrap_or_else(|violation| fail(turn, violation));
    }

    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if stream.initiator() == turn.side() {
            self.tell(turn, move |application, turn| application.on_stream_opened(turn, stream));
        } else if stream != REQUEST {
            self.on_peers_stream(turn, stream);
        }
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        match &mut self.stage {
            Stage::Open(application) if stream != REQUEST && self.roles.of(stream).is_none() => {
                application.on_data(turn, stream, data, fin)
            }
            _ => {
                let mut rest = data;
                let read = match stream {
                    REQUEST => self.read_request_stream(turn, &mut rest, fin),
                    _ => self.read_stream(turn, stream, &mut rest, fin),
                };
                read.unwrap_or_else(|violation| fail(turn, violation));
                data.len() - rest.len()
            }
        }
    }

    /// HTTP/3's own streams reserve what they need, and the wait for a session has a timer.
    fn is_paused(&self, stream: StreamId) -> bool {
        match &self.stage {
            Stage::Open(application) if stream != REQUEST && self.roles.of(stream).is_none() => {
                application.is_paused(stream)
            }
            _ => true,
        }
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        match (stream, error) {
            (REQUEST, ReadError::Reset(code)) => on_peer_closed(turn, code, String::new()),
            (REQUEST, _) => fail(turn, Violation(codes::EXCESSIVE_LOAD, "the request held too much behind a gap")),
            (_, error) => self.on_stream_failed(turn, stream, error),
        }
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        if stream == control_stream(turn.side()) {
            fail(turn, Violation(codes::CLOSED_CRITICAL_STREAM, "our control stream was stopped"));
        } else if stream != REQUEST {
            self.tell_ending(turn, stream, Ending::SendEnded(outcome));
        }
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, data: &[u8]) {
        let mut reader = Reader::new(data);
        match (&mut self.stage, reader.varint()) {
            (Stage::Open(application), Some(0)) => application.on_datagram(turn, reader.rest()),
            _ => turn.count_unread_datagram(),
        }
    }

    fn on_draining(&mut self, turn: &mut Turn<'_>) {
        self.tell(turn, |application, turn| {
            if turn.side() == Side::Server {
                opening::send(turn, REQUEST, &request_stream::drain());
            }
            application.on_draining(turn);
        });
    }

    fn on_drain_hastened(&mut self, turn: &mut Turn<'_>) {
        // An application that has yet to hear of the drain will find the shorter time.
        if let Stage::Open(application) = &mut self.stage {
            application.on_drain_hastened(turn);
        }
    }

    fn on_drain_ending(&mut self, turn: &mut Turn<'_>) {
        if let Stage::Open(application) = &mut self.stage {
            application.on_drain_ending(turn);
        }
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        match &mut self.stage {
            Stage::Open(application) => application.on_timer(turn),
            Stage::Opening(_) => {
                turn.end_with(
                    ConnectionError::HandshakeTimedOut,
                    codes::REQUEST_INCOMPLETE,
                    "no session began in time",
                );
            }
        }
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        match &mut self.stage {
            Stage::Open(application) => application.on_closed(turn, error),
            Stage::Opening(opening) => opening.on_closed(turn, error),
        }
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        self.save_with_application(out)
    }

    fn consent_to_move(&mut self, turn: &mut Turn<'_>, is_urgent: bool) -> Consent {
        // If it were refused, its service might no longer take it.
        let Stage::Open(application) = &mut self.stage else { return Consent::NotYet };
        application.consent_to_move(turn, is_urgent)
    }

    fn changes_between_turns(&self) -> bool {
        matches!(&self.stage, Stage::Open(application) if application.changes_between_turns())
    }

    fn saves_state(&self) -> bool {
        matches!(&self.stage, Stage::Open(application) if application.saves_state())
    }

    fn moves_unread(&self) -> bool {
        matches!(&self.stage, Stage::Open(application) if application.moves_unread())
    }

    fn prefetch(&self) {
        if let Stage::Open(application) = &self.stage {
            application.prefetch();
        }
    }

    fn on_turn_end(&mut self, turn: &Turn<'_>) {
        if let Stage::Open(application) = &mut self.stage {
            application.on_turn_end(turn);
        }
    }

    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        self.tell(turn, |application, turn| application.on_confirmed(turn));
    }

    fn on_credit_awaited(&mut self, turn: &mut Turn<'_>) {
        self.tell(turn, |application, turn| application.on_credit_awaited(turn));
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.tell(turn, move |application, turn| application.on_writable(turn, stream));
    }

    fn on_streams_available(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        if let Stage::Opening(opening) = &mut self.stage
            && std::mem::replace(&mut opening.holds_availability[direction as usize], true)
        {
            return;
        }
        self.tell(turn, move |application, turn| application.on_streams_available(turn, direction));
    }

    fn on_datagram_outcome(&mut self, turn: &mut Turn<'_>, id: u64, outcome: DatagramOutcome) {
        self.tell(turn, move |application, turn| application.on_datagram_outcome(turn, id, outcome));
    }

    fn on_path_changed(&mut self, turn: &mut Turn<'_>, route: Route) {
        self.tell(turn, move |application, turn| application.on_path_changed(turn, route));
    }

    fn on_silent(&mut self, turn: &mut Turn<'_>) {
        self.tell(turn, |application, turn| application.on_silent(turn));
    }

    fn on_heard(&mut self, turn: &mut Turn<'_>) {
        self.tell(turn, |application, turn| application.on_heard(turn));
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        self.tell(turn, |application, turn| application.on_message(turn, message));
    }
}
