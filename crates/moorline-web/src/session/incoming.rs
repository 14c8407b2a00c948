//! The streams that the peer opens, until they are the application's alone.

use super::opening::TOO_EARLY;
use super::{Session, Stage, fail};
use crate::codes::{self, HTTP3_CODE, Violation};
use crate::control::SETTINGS_LEN_MAX;
use crate::prefix::{Prefix, Purpose};
use crate::records::HEAD_LEN_MAX;
use moorline_core::{Direction, ReadError, Side, StreamId, Turn};
use smallvec::SmallVec;

/// A server keeps the bytes of this many streams that come ahead of their session, each within its first window.
const EARLY_STREAMS_MAX: usize = 16;

const CLOSED_CONTROL: Violation = Violation(codes::CLOSED_CRITICAL_STREAM, "the peer's control stream has ended");

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Unknown(Prefix),
    /// The application's, once the session is accepted. Its bytes stay unread until then.
    Early,
    Control,
    /// With no table, nothing on it matters.
    Qpack,
}

/// Sorted by stream. A browser's three streams of HTTP/3 stay, and any other leaves with its prefix.
#[derive(Default)]
pub(super) struct Roles(pub SmallVec<[(StreamId, Role); 4]>);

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

    fn count(&self, role: Role) -> usize {
        self.0.iter().filter(|entry| entry.1 == role).count()
    }

    pub fn release_early(&mut self, turn: &mut Turn<'_>) {
        self.0.iter().filter(|entry| entry.1 == Role::Early).for_each(|entry| turn.resume_reading(entry.0));
        self.0.retain(|entry| entry.1 != Role::Early);
        self.0.shrink_to_fit();
    }
}

impl Session {
    /// A bidirectional stream is announced at once, and so in order. A unidirectional one may be HTTP/3's own, and
    /// Chromium sends no byte on those that it does not need.
    pub(super) fn on_peers_stream(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.roles.set(stream, Role::Unknown(Prefix::default()));
        match stream.direction() {
            Direction::Bidirectional => self.announce(turn, stream),
            Direction::Unidirectional => turn.set_lasting(stream, true),
        }
    }

    fn announce(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if stream.direction() == Direction::Unidirectional {
            turn.set_lasting(stream, false);
        }
        self.tell(turn, move |application, turn| application.on_stream_opened(turn, stream));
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
                self.tell(turn, move |application, turn| _ = application.on_data(turn, stream, &[], true));
            }
            (Some(Role::Control), _) => self.read_control(turn, data, fin)?,
            (Some(Role::Qpack), _) if fin => return Err(CLOSED_CONTROL),
            (Some(Role::Qpack), _) => *data = &[],
            (Some(Role::Early | Role::Unknown(_)) | None, _) => {}
        }
        if prefix_len > 0 {
            turn.on_prefix_taken(stream, prefix_len);
        }
        Ok(())
    }

    /// Returns false if it has turned the stream away.
    fn read_prefix(
        &mut self,
        turn: &mut Turn<'_>,
        stream: StreamId,
        mut prefix: Prefix,
        data: &mut &[u8],
        fin: bool,
    ) -> Result<bool, Violation> {
        let (direction, is_open) = (stream.direction(), matches!(self.stage, Stage::Open(_)));
        let has_room = || turn.side() == Side::Client || self.roles.count(Role::Early) < EARLY_STREAMS_MAX;
        let verdict = match prefix.read(direction, data) {
            None if !fin => Ok(Some(Role::Unknown(prefix))),
            Some(Purpose::Session) if is_open => Ok(None),
            Some(Purpose::Session) if has_room() => Ok(Some(Role::Early)),
            // To stop it would not do: one that has arrived whole would count as delivered (P1).
            Some(Purpose::Session) => return Err(TOO_EARLY),
            Some(Purpose::Control) if self.roles.count(Role::Control) == 0 => Ok(Some(Role::Control)),
            Some(Purpose::Qpack) if self.roles.count(Role::Qpack) < 2 => Ok(Some(Role::Qpack)),
            Some(Purpose::Control | Purpose::Qpack) => {
                return Err(Violation(codes::STREAM_CREATION_ERROR, "a second control or QPACK stream"));
            }
            _ if direction == Direction::Bidirectional => Err(codes::REQUEST_REJECTED),
            _ => Err(codes::STREAM_CREATION_ERROR),
        };
        match verdict {
            Ok(Some(role)) => self.roles.set(stream, role),
            Ok(None) => _ = self.roles.remove(stream),
            Err(code) => self.reject(turn, stream, code),
        }
        match verdict {
            Ok(None | Some(Role::Early)) if direction == Direction::Unidirectional => self.announce(turn, stream),
            Ok(Some(Role::Control)) => turn.reserve_window(stream, HEAD_LEN_MAX + SETTINGS_LEN_MAX),
            _ => {}
        }
        Ok(verdict.is_ok())
    }

    fn reject(&mut self, turn: &mut Turn<'_>, stream: StreamId, code: u64) {
        self.roles.remove(stream);
        turn.stop(stream, code);
        if stream.direction() == Direction::Bidirectional {
            turn.reset(stream, code);
            self.tell(turn, move |application, turn| application.on_read_failed(turn, stream, ReadError::Reset(code)));
        }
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
        match (self.roles.remove(stream), stream.direction(), &error) {
            (Some(Role::Control | Role::Qpack), ..) => return fail(turn, CLOSED_CONTROL),
            // Its prefix has not come, but only an application gives such a code.
            (
                Some(Role::Unknown(_)),
                Direction::Unidirectional,
                ReadError::Reset(..HTTP3_CODE) | ReadError::Overflow,
            ) => {
                self.announce(turn, stream);
            }
            (Some(Role::Unknown(_)), Direction::Unidirectional, _) => return,
            _ => {}
        }
        self.tell(turn, move |application, turn| application.on_read_failed(turn, stream, error));
    }
}
