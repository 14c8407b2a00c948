//! The streams that the peer opens, until they are the application's alone.

use super::ending::Ending;
use super::{Session, Stage, fail};
use crate::codes::{self, HTTP3_CODE, Violation};
use crate::control::SETTINGS_LEN_MAX;
use crate::framing::FRAMING;
use crate::prefix::{Prefix, Purpose};
use crate::records::HEAD_LEN_MAX;
use moorline_core::{Direction, ReadError, StreamId, Turn};
use smallvec::SmallVec;

/// A page's first, which most of its lasting streams come with.
const FIRST_STREAM: StreamId = StreamId(4);

const CLOSED_CONTROL: Violation = Violation(codes::CLOSED_CRITICAL_STREAM, "the peer's control stream has ended");

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Unknown(Prefix),
    /// The application's, once the session is accepted. Its bytes stay unread until then.
    Early,
    Control,
}

/// Sorted by stream. The control stream stays, and any other leaves with its prefix.
#[derive(Default)]
pub(super) struct Roles(pub SmallVec<[(StreamId, Role); 2]>);

impl Roles {
    fn find(&self, stream: StreamId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&stream, |entry| entry.0)
    }

    #[inline]
    pub fn of(&self, stream: StreamId) -> Option<Role> {
        self.find(stream).ok().map(|at| self.0[at].1)
    }

    pub fn set(&mut self, stream: StreamId, role: Role) {
        match self.find(stream) {
            Ok(at) => self.0[at].1 = role,
            Err(at) => self.0.insert(at, (stream, role)),
        }
    }

    fn remove(&mut self, stream: StreamId) -> Option<Role> {
        let (_, role) = self.0.remove(self.find(stream).ok()?);
        if self.0.len() < self.0.inline_size() {
            self.0.shrink_to_fit();
        }
        Some(role)
    }

    /// A stream that the application stops or discards ahead of its prefix has no further event, and so leaves here.
    fn make_room(&mut self, turn: &Turn<'_>) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|&mut (id, role)| {
                role == Role::Early || id.direction() == Direction::Unidirectional || turn.has_reader(id)
            });
        }
    }

    fn count(&self, role: Role) -> usize {
        self.0.iter().filter(|entry| entry.1 == role).count()
    }

    /// Ahead of the session: the streams that its application is to be told of.
    pub fn early(&self) -> impl Iterator<Item = StreamId> {
        let is_early =
            |(stream, role): &&(StreamId, Role)| *role == Role::Early || stream.direction() == Direction::Bidirectional;
        self.0.iter().filter(is_early).map(|entry| entry.0)
    }

    /// One whose reset is due gets no further offer, so it stays early until that reset has been told.
    pub fn release_early(&mut self, turn: &mut Turn<'_>) {
        self.0.iter().filter(|entry| entry.1 == Role::Early).for_each(|entry| turn.offer_as_new(entry.0));
        self.0.retain(|entry| entry.1 != Role::Early || !turn.has_reader(entry.0) && turn.is_reset_reliable(entry.0));
        self.0.shrink_to_fit();
    }
}

/// The control stream and QPACK's two, which a peer opens first.
const HTTP3_STREAMS: u64 = 3;

impl Session {
    /// A bidirectional stream is announced at once, and so in order. A unidirectional one may be HTTP/3's own, and
    /// Chromium sends no byte on those that it does not need.
    pub(super) fn on_peers_stream(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if stream == FIRST_STREAM {
            turn.compact_once_answered();
        }
        if matches!(self.stage, Stage::Open(_)) {
            self.roles.make_room(turn);
        }
        self.roles.set(stream, Role::Unknown(Prefix::default()));
        match stream.direction() {
            Direction::Bidirectional => self.announce(turn, stream),
            Direction::Unidirectional => turn.set_lasting(stream, stream.index() < HTTP3_STREAMS),
        }
    }

    fn announce(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if stream.direction() == Direction::Unidirectional {
            turn.set_lasting(stream, false);
        }
        if let Stage::Open(application) = &mut self.stage {
            application.on_stream_opened(turn, stream);
        }
    }

    /// Takes what it can from the front of `data`.
    pub(super) fn read_stream(
        &mut self,
        turn: &mut Turn<'_>,
        stream: StreamId,
        data: &mut &[u8],
        fin: bool,
    ) -> Result<(), Violation> {
        let offered = data.len();
        if let Some(Role::Unknown(prefix)) = self.roles.of(stream) {
            let is_wanted = self.read_prefix(turn, stream, prefix, data, fin)?;
            if !is_wanted {
                *data = &[];
                return Ok(());
            }
        }
        let prefix_len = offered - data.len();
        match (self.roles.of(stream), &mut self.stage) {
            (None, Stage::Open(application)) => {
                if fin || !data.is_empty() {
                    *data = &data[application.on_data(turn, stream, data, fin).min(data.len())..];
                }
            }
            // Taking nothing would end the stream, so the transport would not offer it again.
            (Some(Role::Early), _) if fin && data.is_empty() => {
                self.roles.remove(stream);
                self.tell_ending(turn, stream, Ending::Empty);
            }
            (Some(Role::Control), _) => self.read_control(turn, data, fin)?,
            (Some(Role::Early | Role::Unknown(_)) | None, _) => {}
        }
        if prefix_len > 0 {
            turn.on_prefix_taken(stream, prefix_len);
        }
        Ok(())
    }

    /// Returns false if nobody reads the rest.
    fn read_prefix(
        &mut self,
        turn: &mut Turn<'_>,
        stream: StreamId,
        mut prefix: Prefix,
        data: &mut &[u8],
        fin: bool,
    ) -> Result<bool, Violation> {
        match prefix.read(stream.direction(), data) {
            None if !fin => {
                self.roles.set(stream, Role::Unknown(prefix));
                if stream.direction() == Direction::Unidirectional {
                    turn.set_lasting(stream, false);
                }
            }
            Some(Purpose::Session) => {
                self.adopt(turn, stream)?;
                // The application may have refused it as it was told.
                return Ok(turn.has_reader(stream));
            }
            Some(Purpose::Control) if self.roles.count(Role::Control) > 0 => {
                return Err(Violation(codes::STREAM_CREATION_ERROR, "a second control stream"));
            }
            Some(Purpose::Control) => {
                self.roles.set(stream, Role::Control);
                turn.set_lasting(stream, true);
                turn.reserve_window(stream, HEAD_LEN_MAX + SETTINGS_LEN_MAX);
            }
            // With no table nothing on it matters, but it must never be stopped (RFC 9204 4.2).
            Some(Purpose::Qpack) => {
                self.roles.remove(stream);
                turn.set_lasting(stream, true);
                turn.discard(stream);
                return Ok(false);
            }
            Some(Purpose::Other) | None => {
                self.reject(turn, stream);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The stream is the application's.
    fn adopt(&mut self, turn: &mut Turn<'_>, stream: StreamId) -> Result<(), Violation> {
        match self.stage {
            _ if FRAMING.control_streams.contains(&stream) => {
                return Err(Violation(codes::STREAM_CREATION_ERROR, "a session's stream ahead of the control stream"));
            }
            Stage::Open(_) => _ = self.roles.remove(stream),
            Stage::Opening(_) => self.roles.set(stream, Role::Early),
        }
        if stream.direction() == Direction::Unidirectional {
            self.announce(turn, stream);
        }
        Ok(())
    }

    fn reject(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.roles.remove(stream);
        if stream.direction() == Direction::Unidirectional {
            return turn.stop(stream, codes::STREAM_CREATION_ERROR);
        }
        turn.stop(stream, codes::REQUEST_REJECTED);
        turn.reset(stream, codes::REQUEST_REJECTED);
        let ending = Ending::read_failed(turn, stream, ReadError::Reset(codes::REQUEST_REJECTED), Vec::new());
        self.tell_ending(turn, stream, ending);
    }

    fn read_control(&mut self, turn: &mut Turn<'_>, data: &mut &[u8], fin: bool) -> Result<(), Violation> {
        let had_settings = self.control.settings.is_some();
        if self.control.read(data)? {
            self.on_peer_draining(turn);
        }
        if let Some(settings) = self.control.settings.filter(|_| !had_settings) {
            self.on_settings(turn, settings);
        }
        if fin { Err(CLOSED_CONTROL) } else { Ok(()) }
    }

    pub(super) fn on_stream_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        let (mut data, mut is_new) = (Vec::new(), false);
        match (self.roles.remove(stream), stream.direction(), &error) {
            (Some(Role::Control), ..) => return fail(turn, CLOSED_CONTROL),
            (Some(Role::Early), ..) if turn.is_reset_reliable(stream) => data = turn.unread(stream).0.to_vec(),
            // Its prefix has not come, but only an application gives such a code.
            (
                Some(Role::Unknown(_)),
                Direction::Unidirectional,
                ReadError::Reset(..HTTP3_CODE) | ReadError::Overflow,
            ) => is_new = true,
            (Some(Role::Unknown(_)), Direction::Unidirectional, _) => return,
            _ => {}
        }
        if !data.is_empty() && matches!(self.stage, Stage::Opening(_)) {
            // It counts as early until the session begins, which bounds these copies.
            self.roles.set(stream, Role::Early);
        }
        let ending = Ending::read_failed(turn, stream, error, data);
        let mut given_up = Vec::new();
        if is_new {
            turn.noting_stops(&mut given_up, |turn| self.announce(turn, stream));
        }
        if !given_up.contains(&stream) {
            self.tell_ending(turn, stream, ending);
        }
    }
}
