//! What passes a move or a take-over. A change needs a new version of the sorter's saved form.

use super::kept::Kept;
use super::{Login, Role, Session};
use moorline::{StreamId, Turn};
use serde::{Deserialize, Serialize};

/// No stream has an ID with this bit. Four such entries of `streams` have the halves of a seat's room and attempt, in a form
/// that 0.3.0 reads and ignores.
const HALF: u64 = 1 << 63;

#[derive(Serialize, Deserialize)]
pub(in crate::server) struct Saved {
    login: Option<(u64, Vec<u8>)>,
    is_denied: bool,
    streams: Vec<(u64, SavedRole)>,
}

#[derive(Serialize, Deserialize)]
enum SavedRole {
    Opening,
    Seated,
    Done,
}

impl Session {
    pub fn save(&self) -> Saved {
        let saved_role = |role: &Role| match role {
            Role::Opening | Role::Login(_) | Role::Join { .. } | Role::Request(_) => SavedRole::Opening,
            Role::Seated(_) => SavedRole::Seated,
            Role::Done => SavedRole::Done,
        };
        let login = match &self.login {
            Login::Passed { instance, player } => Some((*instance, player.to_vec())),
            _ => None,
        };
        let seated = self.roles().filter_map(|role| match role {
            Role::Seated(seated) if seated.is_welcomed() && !seated.is_over() => {
                Some([seated.room(), seated.attempt()])
            }
            _ => None,
        });
        let seats = seated.chain(self.kept.iter().map(|kept| [kept.room, kept.attempt]));
        let halves = seats.flatten().flat_map(|word| [word >> 32, word & u64::from(u32::MAX)]);
        let streams = self.streams.iter().map(|(stream, role)| (stream.0, saved_role(role)));
        let streams = streams.chain(halves.map(|half| (HALF | half, SavedRole::Done))).collect();
        Saved { login, is_denied: matches!(self.login, Login::Denied), streams }
    }

    /// A room's stream ends behind the bytes that it has taken, which the history may no longer have. The phone then resumes.
    pub fn restore(turn: &mut Turn<'_>, Saved { login, is_denied, mut streams }: Saved, rooms_max: usize) -> Self {
        let login = match login {
            Some((instance, player)) => Login::Passed { instance, player: player.into() },
            None if is_denied => Login::Denied,
            None => Login::Awaited,
        };
        let halves = Vec::from_iter(streams.extract_if(.., |entry| entry.0 >= HALF).map(|entry| entry.0 - HALF));
        let mut session = Self { login, ..Self::default() };
        if let Login::Passed { instance, player } = &session.login
            && !turn.is_move_unanswered()
        {
            let keep = |&[a, b, c, d]: &[u64; 4]| Kept::new(turn, player, *instance, a << 32 | b, c << 32 | d);
            session.kept = halves.as_chunks().0.iter().take(rooms_max).map(keep).collect();
        }
        for (stream, role) in streams.into_iter().map(|(stream, role)| (StreamId(stream), role)) {
            if matches!(role, SavedRole::Seated) {
                // One that has ended already is forgotten in `on_send_ended`.
                _ = turn.finish(stream);
            }
            session.streams.push((stream, if matches!(role, SavedRole::Opening) { Role::Opening } else { Role::Done }));
        }
        session
    }
}
