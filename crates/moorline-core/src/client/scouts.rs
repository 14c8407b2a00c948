//! Dials of the next addresses, beside a candidate that has no answer. The first of them to be established takes its place.

use super::{FailoverRef, State};
use crate::{ConnectionRef, Instant, MILLISECOND, Micros, Turn, micros};

/// On a short path, the candidate's first packet has then been sent twice.
const DELAY_MIN: Micros = 250 * MILLISECOND;

/// One such dial, with the candidate that it would replace.
pub(super) struct Scout(ConnectionRef);

impl Scout {
    /// It is established. Returns whether it is the candidate now.
    pub fn replace_candidate(self, failover: &FailoverRef, turn: &mut Turn<'_>) -> bool {
        let mut state = failover.state();
        let is_wanted = state.candidate.as_ref() == Some(&self.0) && !turn.is_closing();
        failover.dismiss(if is_wanted { state.candidate.replace(turn.handle()) } else { Some(turn.handle()) });
        is_wanted
    }
}

/// A candidate's.
pub(super) struct Scouts {
    dialled: Vec<ConnectionRef>,
    pub next_at: Instant,
}

impl Scouts {
    pub const NONE: Self = Self { dialled: Vec::new(), next_at: Instant::NEVER };

    /// Sets the time of the next. The last dial has begun at `start`.
    pub fn plan(&mut self, failover: &FailoverRef, start: Instant) {
        let config = &failover.0.config;
        // A radio may have to wake, or a tunnel to be opened, unless a connection has just used UDP.
        let state = failover.state();
        let delay = match &state.current {
            // A client in a tunnel must not dial several times as much.
            _ if state.order.has_failed() => micros(config.dial_timeout),
            Some(current) if current.route.is_some_and(|route| !route.is_tcp()) => DELAY_MIN.max(3 * current.rtt),
            _ => micros(config.dial_timeout) / 2,
        };
        self.next_at = if self.dialled.len() < config.dials_ahead { start + delay } else { Instant::NEVER };
    }

    pub fn dial_next(&mut self, failover: &FailoverRef, turn: &Turn<'_>) {
        let (mut state, ahead) = (failover.state(), self.dialled.len() + 1);
        self.next_at = Instant::NEVER;
        if turn.connection.is_dial_unanswered()
            && state.candidate == Some(turn.handle())
            && state.order.may_dial_ahead(ahead)
        {
            let (dial, scout) = (failover.plan_dial(&mut state, 0, ahead), Scout(turn.handle()));
            drop(state);
            // The candidate goes on without it.
            if failover.try_dial(dial, Some(scout), |it| self.dialled.push(it)).is_ok() {
                self.plan(failover, turn.now());
            }
        }
    }

    /// The candidate is established, or has ended.
    pub fn dismiss(&mut self, failover: &FailoverRef) {
        let State { candidate, current, .. } = &*failover.state();
        let kept = [candidate.as_ref(), current.as_ref().map(|current| &current.connection)];
        let dialled = std::mem::replace(self, Self::NONE).dialled.into_iter();
        dialled.filter(|scout| !kept.contains(&Some(scout))).for_each(|scout| failover.dismiss(Some(scout)));
    }
}
