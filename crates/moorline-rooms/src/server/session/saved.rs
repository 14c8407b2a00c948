//! What passes a move or a take-over. A change needs a new version of the sorter's saved form.

use super::{Login, Role, Session};
use moorline::{StreamId, Turn};
use serde::{Deserialize, Serialize};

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
        let streams = self.streams.iter().map(|(stream, role)| (stream.0, saved_role(role))).collect();
        Saved { login, is_denied: matches!(self.login, Login::Denied), streams }
    }

    /// A room's stream ends behind the bytes that it has taken, which the history may no longer have. The phone then resumes.
    pub fn restore(turn: &mut Turn<'_>, Saved { login, is_denied, streams }: Saved) -> Self {
        let login = match login {
            Some((instance, player)) => Login::Passed { instance, player: player.into() },
            None if is_denied => Login::Denied,
            None => Login::Awaited,
        };
        let mut session = Self { login, ..Self::default() };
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
