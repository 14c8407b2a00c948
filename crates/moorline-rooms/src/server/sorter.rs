//! The handler of each connection. It gives marked streams to the [`Session`], and all else to the application's handler.

use super::Shared;
use super::login_note::LoginNote;
use super::session::Session;
use crate::wire::{MARK, Opening};
use bytes::Bytes;
use moorline::{
    ConnectionError, DatagramOutcome, Direction, Handler, ReadError, Route, SendError, Service, StreamId, Turn,
};
use moorline_core::take_over::{Consent, WRAPPED, unwrap_state};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

/// A closing connection answers no probe. A page that has not heard the close's code in this time dials again.
const PAGE_PATIENCE: Duration = Duration::from_millis(400);

/// What an application's [`Handler::on_message`] is given when its connection's login has passed. It does not come again
/// after a move or a take-over, so save what you need of it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct LoggedIn {
    /// As the login has named it.
    pub player: Bytes,
}

/// A peer's bidirectional stream whose first bytes have yet to show whose it is.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Unsorted {
    stream: u64,
    /// The peer has stopped it already, with this code.
    stop: Option<u64>,
}

pub(super) struct Sorter {
    inner: Box<dyn Handler>,
    /// Made at the first marked stream, so that a connection with none pays little.
    session: Option<Box<Session>>,
    /// In the order of their opening, which is that of their IDs.
    unsorted: SmallVec<[Unsorted; 1]>,
    login_note: LoginNote,
    shared: Arc<Shared>,
}

impl Sorter {
    pub fn new(shared: Arc<Shared>, turn: &mut Turn<'_>, service: &dyn Service) -> Self {
        let (inner, login_note) = LoginNote::offer(turn, |turn| service.accept(turn));
        Self { inner, session: None, unsorted: SmallVec::new(), login_note, shared }
    }

    /// What lacks the mark is the application's alone, as a process without rooms saves it.
    pub fn restore(
        shared: &Arc<Shared>,
        turn: &mut Turn<'_>,
        saved: &[u8],
        restore: impl FnOnce(&mut Turn<'_>, &[u8]) -> Option<Box<dyn Handler>>,
    ) -> Option<Box<dyn Handler>> {
        let ((unsorted, session), rest) = match unwrap_state(saved) {
            Some(own) => postcard::take_from_bytes::<(_, Option<_>)>(own).ok()?,
            None => (Default::default(), saved),
        };
        let (inner, mut login_note) = LoginNote::offer(turn, |turn| restore(turn, rest));
        let (inner, session) =
            (inner?, session.map(|session| Box::new(Session::restore(turn, session, shared.limits.rooms))));
        session.iter().filter_map(|session| session.login_outcome()).for_each(|player| login_note.set(player));
        Some(Box::new(Self { inner, session, unsorted, login_note, shared: shared.clone() }))
    }

    fn session_of(&mut self, stream: StreamId) -> Option<&mut Session> {
        self.session.as_deref_mut().filter(|session| session.has(stream))
    }

    fn unsorted_at(&self, stream: StreamId) -> Option<usize> {
        self.unsorted.binary_search_by_key(&stream.0, |unsorted| unsorted.stream).ok()
    }

    fn take_unsorted(&mut self, at: usize) -> Unsorted {
        let unsorted = self.unsorted.remove(at);
        if self.unsorted.is_empty() {
            self.unsorted.shrink_to_fit();
        }
        unsorted
    }

    /// Tells the application of a stream. Returns false if it has refused the stream as it was told.
    fn announce(&mut self, turn: &mut Turn<'_>, Unsorted { stream, stop }: Unsorted) -> bool {
        let (stream, mut given_up) = (StreamId(stream), Vec::new());
        turn.noting_stops(&mut given_up, |turn| {
            self.inner.on_stream_opened(turn, stream);
            stop.into_iter().for_each(|code| self.inner.on_send_ended(turn, stream, Err(SendError::Stopped(code))));
        });
        !given_up.contains(&stream)
    }

    fn read_marked(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let session = self.session.get_or_insert_default();
        let was_awaited = session.login_outcome().is_none();
        let taken = session.on_data(&self.shared, turn, stream, data, fin);
        if let Some(player) = session.login_outcome().filter(|_| was_awaited) {
            self.login_note.set(player);
            player.cloned().into_iter().for_each(|player| self.inner.on_message(turn, Box::new(LoggedIn { player })));
        }
        taken
    }

    /// Whether a predecessor may have left the stream out of what it saved.
    fn was_left_unsorted(&self, turn: &Turn<'_>, stream: StreamId) -> bool {
        self.shared.ignores_openings && is_sorted(turn, stream) && turn.is_at_start(stream)
    }

    #[cold]
    fn sort(&mut self, turn: &mut Turn<'_>, at: usize, data: &[u8], fin: bool) -> usize {
        let opening = Opening::of(data, fin);
        if opening == Opening::Undecided {
            return 0;
        }
        let unsorted = self.take_unsorted(at);
        let stream = StreamId(unsorted.stream);
        match opening {
            Opening::Marked if unsorted.stop.is_some() => turn.stop(stream, crate::wire::CODE_AGAIN),
            Opening::Marked => {
                self.session.get_or_insert_default().add(stream);
                return MARK.len() + self.read_marked(turn, stream, &data[MARK.len()..], fin);
            }
            _ if self.announce(turn, unsorted) => return self.inner.on_data(turn, stream, data, fin),
            _ => {}
        }
        data.len()
    }
}

fn is_sorted(turn: &Turn<'_>, stream: StreamId) -> bool {
    stream.direction() == Direction::Bidirectional && stream.initiator() != turn.side()
}

#[warn(clippy::missing_trait_methods, reason = "a default would keep a call from the application")]
impl Handler for Sorter {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if is_sorted(turn, stream) {
            self.unsorted.push(Unsorted { stream: stream.0, stop: None });
        } else {
            self.inner.on_stream_opened(turn, stream);
        }
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if self.session_of(stream).is_some() {
            self.read_marked(turn, stream, data, fin)
        } else if let Some(at) = self.unsorted_at(stream) {
            self.sort(turn, at, data, fin)
        } else if data.first() == MARK.first() && self.was_left_unsorted(turn, stream) {
            let stop = if let Err(SendError::Stopped(code)) = turn.send(stream, &[]) { Some(code) } else { None };
            let at = self.unsorted.partition_point(|unsorted| unsorted.stream < stream.0);
            self.unsorted.insert(at, Unsorted { stream: stream.0, stop });
            self.sort(turn, at, data, fin)
        } else {
            self.inner.on_data(turn, stream, data, fin)
        }
    }

    /// A marked stream reserves the window that its frame needs.
    fn is_paused(&self, stream: StreamId) -> bool {
        self.session.as_ref().is_some_and(|session| session.has(stream))
            || self.unsorted_at(stream).is_some()
            || self.inner.is_paused(stream)
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        if let Some(session) = self.session_of(stream) {
            return session.on_read_failed(turn, stream);
        }
        let unsorted = self.unsorted_at(stream).map(|at| self.take_unsorted(at));
        if unsorted.is_none_or(|unsorted| self.announce(turn, unsorted)) {
            self.inner.on_read_failed(turn, stream, error);
        }
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        if let Some(session) = self.session_of(stream) {
            return session.on_send_ended(turn, stream, outcome);
        }
        match (self.unsorted_at(stream), outcome) {
            (Some(at), Err(SendError::Stopped(code))) => self.unsorted[at].stop = Some(code),
            // A layer beneath has refused it, and its read fails next.
            (Some(_), _) => {}
            (None, outcome) => self.inner.on_send_ended(turn, stream, outcome),
        }
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if self.session_of(stream).is_none() {
            self.inner.on_writable(turn, stream);
        }
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        self.inner.on_message(turn, message);
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.session = None;
        self.login_note.set(None);
        self.inner.on_closed(turn, error);
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        let start = out.len();
        let is_saved = self.inner.save(out);
        let has_untold = !self.unsorted.is_empty() && !self.shared.ignores_openings;
        if self.session.is_some() || has_untold || out[start..].starts_with(&MARK) {
            let own = (&self.unsorted, self.session.as_ref().map(|session| session.save()));
            let own = postcard::to_extend(&own, WRAPPED.to_vec());
            out.splice(start..start, own.expect("a vector takes any bytes"));
        }
        is_saved
    }

    /// A request would otherwise run again at the target.
    fn consent_to_move(&mut self, turn: &mut Turn<'_>, is_urgent: bool) -> Consent {
        match &self.session {
            Some(session) if session.awaits_reply() => Consent::NotYet,
            _ => self.inner.consent_to_move(turn, is_urgent),
        }
    }

    /// Two gateways may both act on a session, since the ledger fences one of them.
    fn saves_state(&self) -> bool {
        self.inner.saves_state()
    }

    fn changes_between_turns(&self) -> bool {
        self.inner.changes_between_turns()
    }

    fn moves_unread(&self) -> bool {
        self.inner.moves_unread()
    }

    fn prefetch(&self) {
        self.session.iter().for_each(|session| session.prefetch());
        self.inner.prefetch();
    }

    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_established(turn);
    }

    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_confirmed(turn);
    }

    fn on_credit_awaited(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_credit_awaited(turn);
    }

    fn on_streams_available(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        self.inner.on_streams_available(turn, direction);
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, data: &[u8]) {
        self.inner.on_datagram(turn, data);
    }

    fn on_datagram_outcome(&mut self, turn: &mut Turn<'_>, id: u64, outcome: DatagramOutcome) {
        self.inner.on_datagram_outcome(turn, id, outcome);
    }

    fn on_path_changed(&mut self, turn: &mut Turn<'_>, route: Route) {
        self.inner.on_path_changed(turn, route);
    }

    fn on_silent(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_silent(turn);
    }

    fn on_heard(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_heard(turn);
    }

    fn on_draining(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_draining(turn);
    }

    fn on_drain_hastened(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_drain_hastened(turn);
    }

    fn on_drain_ending(&mut self, turn: &mut Turn<'_>) {
        self.session.iter_mut().for_each(|session| session.settle_fates(turn));
        self.inner.on_drain_ending(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.inner.on_timer(turn);
    }

    fn on_turn_end(&mut self, turn: &Turn<'_>) {
        if turn.is_closing() && self.session.is_some() && turn.keeps_code_from_page(PAGE_PATIENCE) {
            _ = turn.handle().run(|turn| turn.hasten_close(PAGE_PATIENCE));
        }
        self.inner.on_turn_end(turn);
    }
}
