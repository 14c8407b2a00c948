//! One connection's way to another gateway. It passes the same gate as in a take-over, and nobody else waits for it.

use super::gate::{Gate, Phase};
use crate::handles::arrivals::Away;
use crate::handles::shared::{Shared, State};
use crate::handles::watched::Guard;
use crate::{Connection, Instant, Micros, StreamId};
use moorline_core::take_over::Consent;
use std::sync::Arc;

/// How long a connection's parked streams are kept parked while its other work finishes, as in a take-over.
const HOLD_BACK_MAX: Micros = 1_000_000;

/// When the bridge's hold on its tasks ends. It is the clock's origin while there is none.
#[derive(Default)]
pub(in crate::handles) struct Leaving(Instant);

/// Lasts until the move is off, or its target has answered.
struct Seal {
    shared: Arc<Shared>,
    _away: Away,
}

impl Drop for Seal {
    fn drop(&mut self) {
        Gate::set_phase(&mut self.shared.state.lock(), Phase::Open);
    }
}

impl Leaving {
    /// The worker asks again and again, for as long as the move is wished.
    pub fn consent(&mut self, shared: &Arc<Shared>, unread: &[StreamId], now: Instant, is_urgent: bool) -> Consent {
        let Some(carried) = &shared.carried else { return Consent::NotYet };
        // After an unanswered move, tasks on both gateways would publish a member's unread messages.
        let has_messages = unread.iter().any(|&stream| carried.has_member(stream));
        let away = Away::begin(&carried.listener, !unread.is_empty());
        let mut state = shared.state.lock();
        // A poster comes from a held stream, so none is made once the gate is sealed.
        let may_go = away.is_some() && !has_messages && !carried.has_posters();
        if may_go && state.gate.is_at_rest() {
            Gate::set_phase(&mut state, Phase::Leaving);
            *self = Self::default();
            return Consent::Sealed(Box::new(Seal { shared: shared.clone(), _away: away.expect("it may go") }));
        }
        if !may_go {
            self.release(&mut state);
        } else if is_urgent && self.held_until().is_none() && !state.gate.is_overdue() {
            // Work that has overlapped since the last mark may never rest unless the next is held back.
            if state.gate.was_marked() {
                Gate::set_phase(&mut state, Phase::Wanted);
                self.0 = now + HOLD_BACK_MAX;
            }
            state.gate.mark();
        }
        Consent::NotYet
    }

    pub fn held_until(&self) -> Option<Instant> {
        Some(self.0).filter(|&until| until != Instant::default())
    }

    pub fn release(&mut self, state: &mut Guard<'_, State>) {
        if std::mem::take(self).held_until().is_some() {
            Gate::set_phase(state, Phase::Open);
        }
    }
}

impl Connection {
    /// Asks for the connection to be moved to another gateway of the cluster, whose listener then accepts it as it would a
    /// predecessor's. The tasks here get [`Moved`](crate::Moved). If the target refuses, this listener accepts it again.
    ///
    /// Beside what [`Turn::move_to_gateway`](crate::Turn::move_to_gateway) needs, all its streams must be
    /// [parked](crate::Park), none may have a [`Poster`](crate::SendStream::poster), and all that has arrived must
    /// [have been read](crate::ListenerOptions::moves_unread).
    pub fn move_to_gateway(&self, number: u16) {
        _ = self.hold.connection.run(move |turn| turn.move_to_gateway(number));
    }
}
