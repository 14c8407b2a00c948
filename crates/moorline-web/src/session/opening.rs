//! From the end of the handshake until the session is accepted. The application hears nothing meanwhile.

use super::ending::Ending;
use super::{Session, Stage};
use crate::WebTransport;
use crate::codes::{self, Violation};
use crate::control::{self, Settings};
use crate::framing::{FRAMING, REQUEST};
use crate::messages::{self, SECTION_LEN_MAX};
use crate::records::HEAD_LEN_MAX;
use crate::request_stream;
use bytes::Bytes;
use http::StatusCode;
use moorline_core::{Code, ConnectionError, Direction, Handler, Service, Side, StreamId, Turn};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Several for each stream that the default limits allow.
const HELD_CALLS_MAX: usize = 1024;

const TOO_EARLY: Violation = Violation(codes::EXCESSIVE_LOAD, "too many streams came ahead of their session");

type Call = Box<dyn FnOnce(&mut dyn Handler, &mut Turn<'_>) + Send>;

pub(super) struct Opening {
    end: End,
    /// For the application, in order. A server's are only news of the connection, which a successor can do without.
    held: Vec<Call>,
    pub endings: Vec<(StreamId, Ending)>,
    /// By direction: `on_streams_available` is among those calls. A client's every try to open a stream draws one.
    pub holds_availability: [bool; 2],
    /// Has the service take the session even after a stop, since streams may be confirmed ahead of the request.
    expected: Option<Box<dyn Send>>,
}

enum End {
    Server(WebTransport, Arc<dyn Service>),
    /// With the HEADERS frame that it sends.
    Client(Vec<u8>, Box<dyn Handler>),
    /// Its close is under way.
    Refused,
}

impl Opening {
    pub fn hold(&mut self, call: Call) -> Result<(), Violation> {
        if self.held.len() == HELD_CALLS_MAX {
            return Err(TOO_EARLY);
        }
        self.held.push(call);
        Ok(())
    }

    pub fn hold_ending(&mut self, stream: StreamId, ending: Ending) -> Result<(), Violation> {
        if self.endings.len() == HELD_CALLS_MAX {
            return Err(TOO_EARLY);
        }
        self.endings.push((stream, ending));
        Ok(())
    }

    pub fn can_be_saved(&self) -> bool {
        matches!(self.end, End::Server(..))
    }

    pub fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.expected = None;
        match &mut self.end {
            End::Server(_, service) => service.on_handshake_failed(turn.route().remote, error),
            End::Client(_, application) => application.on_closed(turn, error),
            End::Refused => {}
        }
    }
}

/// Opens HTTP/3's own streams, before any stream can get a prefix.
pub(super) fn greet(turn: &mut Turn<'_>) -> Result<(), Violation> {
    let control = turn.open_stream(Direction::Unidirectional);
    let has_request = turn.side() == Side::Server || turn.open_stream(Direction::Bidirectional) == Some(REQUEST);
    turn.set_framing(&FRAMING);
    turn.set_awaits_application(true);
    let control = control.filter(|_| has_request);
    let control = control.ok_or(Violation(codes::STREAM_CREATION_ERROR, "the peer allows HTTP/3 no streams"))?;
    turn.set_lasting(control, true);
    turn.set_timer(Some(turn.now() + turn.config().handshake_timeout));
    send(turn, control, &control::greeting(turn.side()));
    Ok(())
}

/// A stream that refuses it has been stopped, or its connection is closing. Either has an event of its own.
pub(super) fn send(turn: &mut Turn<'_>, stream: StreamId, data: &[u8]) {
    _ = turn.post(stream, data);
}

fn refusal(reason: String) -> ConnectionError {
    ConnectionError::PeerFailed(Code::CONNECTION_REFUSED.because(reason))
}

impl Session {
    pub fn of_server(layer: &WebTransport, service: &Arc<dyn Service>, expected: Option<Box<dyn Send>>) -> Self {
        Self::new(Opening {
            end: End::Server(layer.clone(), service.clone()),
            held: Vec::new(),
            endings: Vec::new(),
            holds_availability: [false; 2],
            expected,
        })
    }

    pub fn of_client(headers: Vec<u8>, application: Box<dyn Handler>) -> Self {
        Self::new(Opening {
            end: End::Client(headers, application),
            held: Vec::new(),
            endings: Vec::new(),
            holds_availability: [false; 2],
            expected: None,
        })
    }

    /// Neither end may act on a request before it has the other's settings.
    pub(super) fn on_settings(&mut self, turn: &mut Turn<'_>, settings: Settings) {
        let Stage::Opening(opening) = &self.stage else { return };
        match &opening.end {
            End::Client(headers, _) if settings.has_datagrams && settings.takes_sessions => {
                send(turn, REQUEST, headers)
            }
            End::Client(..) => turn.end_with(refusal("the server has no WebTransport".into()), codes::NO_ERROR, ""),
            End::Server(..) | End::Refused => {}
        }
        turn.offer_again(REQUEST);
    }

    /// Takes what it can from the front of `data`.
    pub(super) fn read_headers(&mut self, turn: &mut Turn<'_>, data: &mut &[u8], fin: bool) -> Result<(), Violation> {
        const INCOMPLETE: Violation = Violation(codes::REQUEST_INCOMPLETE, "the request's stream ended too early");
        let Stage::Opening(opening) = &mut self.stage else { return Ok(()) };
        let Some(settings) = self.control.settings.filter(|_| !turn.is_closing()) else {
            return if fin && data.is_empty() && !turn.is_closing() { Err(INCOMPLETE) } else { Ok(()) };
        };
        let application = loop {
            let Some(section) = self.request_stream.read_headers(data)? else {
                turn.reserve_window(REQUEST, HEAD_LEN_MAX + SECTION_LEN_MAX);
                return if fin { Err(INCOMPLETE) } else { Ok(()) };
            };
            if let End::Server(layer, service) = &opening.end {
                let status = answer(turn, layer, settings, section)?;
                if !status.is_success() {
                    let error = Code::CONNECTION_REFUSED.because(format!("its request was answered with {status}"));
                    service.on_handshake_failed(turn.route().remote, &ConnectionError::Failed(error));
                    turn.count_refusal();
                    opening.end = End::Refused;
                    _ = turn.finish(REQUEST);
                    turn.close(codes::NO_ERROR, "");
                    return Ok(());
                }
                self.request = turn.set_request(Bytes::copy_from_slice(section));
                turn.compact_once_answered();
                turn.set_timer(None);
                break service.accept(turn);
            }
            let status = messages::decode_response(section)?;
            if !status.is_informational() && !status.is_success() {
                turn.end_with(refusal(format!("the server answered {status}")), codes::NO_ERROR, "");
                return Ok(());
            }
            if status.is_success()
                && let End::Client(_, application) = std::mem::replace(&mut opening.end, End::Refused)
            {
                turn.set_timer(None);
                break application;
            }
        };
        let (held, endings) = (std::mem::take(&mut opening.held), std::mem::take(&mut opening.endings));
        self.begin(turn, application, held, endings);
        Ok(())
    }

    fn begin(
        &mut self,
        turn: &mut Turn<'_>,
        mut application: Box<dyn Handler>,
        held: Vec<Call>,
        endings: Vec<(StreamId, Ending)>,
    ) {
        turn.set_lasting(REQUEST, true);
        turn.set_awaits_application(false);
        application.on_established(turn);
        let ended = endings.iter().map(|(stream, _)| *stream).filter(|stream| stream.initiator() != turn.side());
        let early = BTreeSet::from_iter(self.roles.early().chain(ended));
        let mut given_up = Vec::new();
        turn.noting_stops(&mut given_up, |turn| {
            early.into_iter().for_each(|stream| application.on_stream_opened(turn, stream));
            held.into_iter().for_each(|call| call(&mut *application, turn));
        });
        for (stream, ending) in endings {
            if matches!(ending, Ending::SendEnded(_)) || !given_up.contains(&stream) {
                turn.noting_stops(&mut given_up, |turn| ending.tell(&mut *application, turn, stream));
            }
        }
        self.roles.release_early(turn);
        self.stage = Stage::Open(application);
    }
}

fn answer(
    turn: &mut Turn<'_>,
    layer: &WebTransport,
    settings: Settings,
    section: &[u8],
) -> Result<StatusCode, Violation> {
    let request = messages::decode_request(section)?;
    let status = match &request {
        None => StatusCode::NOT_IMPLEMENTED,
        Some(_) if !settings.has_datagrams => StatusCode::BAD_REQUEST,
        Some(request) => layer.judge(request),
    };
    send(turn, REQUEST, &messages::encode_response(status, request.as_ref()));
    if status.is_success() && settings.counts_credit {
        send(turn, REQUEST, &request_stream::all_credit());
    }
    Ok(status)
}
