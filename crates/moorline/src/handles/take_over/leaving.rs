//! One connection's way to another gateway. It passes the same gate as in a take-over, and nobody else waits for it.

use super::gate::{Gate, Phase};
use crate::handles::arrivals::Away;
use crate::handles::bridge::end_handles;
use crate::handles::by_stream::ByStream;
use crate::handles::inbox::Inbox;
use crate::handles::shared::{Shared, State};
use crate::handles::watched::Guard;
use crate::sync::lock;
use crate::{Connection, ConnectionError, Instant, Micros, StreamId};
use moorline_core::take_over::Consent;
use std::sync::{Arc, Mutex, Weak};

/// How long a connection's parked streams are kept parked while its other work finishes, as in a take-over.
const HOLD_BACK_MAX: Micros = 1_000_000;

#[derive(Default)]
pub(in crate::handles) struct Leaving(Option<Box<Way>>);

#[derive(Default)]
struct Way {
    /// When the bridge's hold on its tasks ends.
    held_until: Option<Instant>,
    /// The peer's next bytes have ended a hold, since they lay unread behind it.
    was_overtaken: bool,
    /// The last seal.
    seal: Weak<Seal>,
    /// It has gone, and that seal will tell the tasks.
    awaits_answer: bool,
}

/// Lasts until the move is off, or its target has answered.
struct Seal {
    shared: Arc<Shared>,
    /// `None` if the listener has stopped. Nobody may accept a connection that comes back, so its tasks are told only with
    /// the answer, and can still deal with their states.
    away: Option<Away>,
    handles_unanswered: bool,
    ending: Mutex<Ending>,
}

/// Two workers bring these, in either order.
#[derive(Default)]
struct Ending {
    inboxes: Option<ByStream<Arc<Inbox>>>,
    error: Option<ConnectionError>,
}

impl Seal {
    fn end(&self, add: impl FnOnce(&mut Ending)) {
        let mut ending = lock(&self.ending);
        add(&mut ending);
        if let Some(error) = ending.error.clone()
            && let Some(inboxes) = ending.inboxes.take()
        {
            if error == ConnectionError::MoveUnanswered {
                self.shared.state.lock().datagrams.drop_unread();
            }
            end_handles(&self.shared, &inboxes, &error);
        }
    }

    fn ends_with(&self, error: &ConnectionError) -> bool {
        if *error == ConnectionError::MoveUnanswered && self.handles_unanswered {
            // The hook gets the states, so no task may resume them.
            self.ends_with(&ConnectionError::Moved);
            return false;
        }
        self.away.is_none().then(|| self.end(|it| _ = it.error.get_or_insert(error.clone()))).is_some()
    }
}

impl Drop for Seal {
    fn drop(&mut self) {
        self.ends_with(&ConnectionError::Moved);
        Gate::set_phase(&mut self.shared.state.lock(), Phase::Open);
    }
}

impl Leaving {
    /// The worker asks again and again, for as long as the move is wished.
    pub fn consent(&mut self, shared: &Arc<Shared>, unread: &[StreamId], now: Instant, is_urgent: bool) -> Consent {
        let Some(carried) = &shared.carried else { return Consent::NotYet };
        // After an unanswered move, tasks on both gateways would publish a member's unread messages.
        let has_messages = unread.iter().any(|&stream| carried.has_member(stream));
        let Some(listener) = carried.listener.upgrade() else { return Consent::NotYet };
        let is_read = !has_messages && (unread.is_empty() || listener.lock().moves_unread);
        let handles_unanswered = listener.lock().handles_unanswered;
        let away = Away::unless_stopped(&listener);
        let mut state = shared.state.lock();
        // A poster comes from a held stream, so none is made once the gate is sealed.
        let may_go = (away.is_some() || is_urgent) && is_read && !carried.has_posters();
        if may_go && state.gate.is_at_rest() {
            Gate::set_phase(&mut state, Phase::Leaving);
            let seal = Arc::new(Seal { shared: shared.clone(), away, handles_unanswered, ending: Mutex::default() });
            self.0 = seal.away.is_none().then(|| Box::new(Way { seal: Arc::downgrade(&seal), ..Way::default() }));
            return Consent::Sealed(Arc::new(move |error| seal.ends_with(error)));
        }
        if !may_go {
            self.0.iter_mut().for_each(|way| way.was_overtaken |= way.held_until.is_some() && !is_read);
            self.release(&mut state);
        } else if is_urgent && self.held_until().is_none() && !state.gate.is_overdue() {
            // Work that has overlapped since the last mark may never rest unless the next is held back.
            if state.gate.was_marked() {
                Gate::set_phase(&mut state, Phase::Wanted);
                self.0.get_or_insert_default().held_until = Some(now + HOLD_BACK_MAX);
            }
            state.gate.mark();
        }
        Consent::NotYet
    }

    pub fn held_until(&self) -> Option<Instant> {
        self.0.as_ref()?.held_until
    }

    /// Whether what the peer sends is to wait for the next gateway. Not at first, since the work at hand may need it.
    pub fn holds_input(&self) -> bool {
        self.0.as_ref().is_some_and(|way| way.held_until.is_some() && way.was_overtaken)
    }

    /// The connection has gone. Returns whether the seal has taken the inboxes, and will tell the tasks.
    pub fn await_answer(&mut self, inboxes: &mut ByStream<Arc<Inbox>>) -> bool {
        if let Some(way) = &mut self.0
            && let Some(seal) = way.seal.upgrade()
        {
            seal.end(|it| it.inboxes = Some(std::mem::take(inboxes)));
            way.awaits_answer = true;
        }
        self.awaits_answer()
    }

    pub fn awaits_answer(&self) -> bool {
        self.0.as_ref().is_some_and(|way| way.awaits_answer)
    }

    pub fn release(&mut self, state: &mut Guard<'_, State>) {
        if self.0.as_mut().and_then(|way| way.held_until.take()).is_some() {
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
        _ = self.hold.connection.run_unless_moved(move |turn| turn.move_to_gateway(number));
    }
}
