//! The [`Service`] behind a listener, which queues what the workers accept or restore.

use super::{FAILURES_MAX, HandshakeFailure, ListenerOptions};
use crate::handles::arrivals::{Arrivals, Away};
use crate::handles::bridge::Bridge;
use crate::handles::shared::{Shared, push_evicting};
use crate::handles::take_over::{Carried, Census};
use crate::handles::watched::{Topic, Watched};
use crate::sync::lock;
use crate::{Admission, Connection, ConnectionError, Handler, Restore, Service, Turn};
use bytes::Bytes;
use moorline_core::take_over::{put_bytes, take_bytes};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

pub(super) struct Door {
    pub options: ListenerOptions,
    pub arrivals: Arc<Watched<Arrivals>>,
    pub census: Arc<Census>,
    /// What the last pause has saved.
    pub saved: Mutex<Vec<u8>>,
}

impl Door {
    fn new_shared(&self) -> Arc<Shared> {
        let carried = self.options.carried.is_some().then(|| Carried::new(Arc::downgrade(&self.arrivals)).into());
        Arc::new(Shared { carried, ..Shared::default() })
    }
}

impl Service for Door {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        let shared = self.new_shared();
        let mut bridge = Bridge::new(shared.clone());
        bridge.establish(turn);
        let mut arrivals = self.arrivals.lock();
        let was_expected = turn.layers_request().is_some() && !arrivals.has_ended();
        if arrivals.is_stopped && !was_expected {
            // Nobody can accept it any more, so none of its data may be acknowledged as delivered (P1).
            match turn.drain_code() {
                Some(code) => turn.abort(code, moorline_core::DRAIN_REASON),
                None => turn.abort(0, "the listener was stopped"),
            }
        } else {
            arrivals.connections.push_back(Connection::new(turn.handle(), shared, Some(&self.census)));
            arrivals.wake(Topic::Connection);
        }
        Box::new(bridge)
    }

    fn is_overloaded(&self) -> bool {
        self.arrivals.lock().connections.len() >= self.options.backlog
    }

    fn room_for_moves(&self) -> usize {
        let arrivals = self.arrivals.lock();
        let room = self.options.backlog.saturating_sub(arrivals.connections.len() + arrivals.restored.len());
        if arrivals.is_attended && self.options.carried.is_some() { room } else { 0 }
    }

    fn expect_connection(&self) -> Option<Box<dyn Send>> {
        Some(Box::new(Away::unless_stopped(&self.arrivals)?))
    }

    fn admit(&self, remote: SocketAddr, address_validated: bool) -> Admission {
        self.options.admit.as_ref().map_or(Admission::Accept, |admit| admit(remote, address_validated))
    }

    fn on_handshake_failed(&self, remote: SocketAddr, error: &ConnectionError) {
        let mut arrivals = self.arrivals.lock();
        if !arrivals.is_stopped {
            push_evicting(&mut arrivals.failures, HandshakeFailure { remote, error: error.clone() }, FAILURES_MAX);
            arrivals.wake(Topic::HandshakeFailure);
        }
    }

    fn on_stopped(&self) {
        let mut arrivals = self.arrivals.lock();
        arrivals.is_stopped = true;
        arrivals.wake_all();
    }

    fn unfinished_connections(&self) -> usize {
        // A server that only publishes has no task to wait for, and any stranger can fill its backlog.
        let is_attended = self.arrivals.lock().is_attended;
        if is_attended { self.census.count_left_behind(|state| state.has_received) } else { 0 }
    }

    fn pause(&self) -> Vec<u8> {
        let Some(state) = &self.options.carried else { return Vec::new() };
        let saved = state.save();
        lock(&self.saved).clone_from(&saved);
        saved
    }

    /// The earlier state as *bytes*, and then the later one.
    fn amendment(&self) -> Vec<u8> {
        let (before, mut out) = (lock(&self.saved), Vec::new());
        if let Some(after) = self.options.carried.as_ref().map(|state| state.save()).filter(|after| *after != *before) {
            put_bytes(&mut out, |out| out.extend_from_slice(&before));
            out.extend(after);
        }
        out
    }

    fn amend(&self, mut amendment: &[u8]) {
        match (&self.options.carried, take_bytes(&mut amendment)) {
            (Some(state), Ok(before)) => state.amend(before, amendment),
            _ => moorline_core::take_over::refuse_amendment(),
        }
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let shared = self.new_shared();
        let mut bridge = Bridge::new(shared.clone());
        // One that the predecessor's application had dropped only delivers what it owes.
        if saved.is_empty() && turn.is_closing() {
            shared.carried.as_ref()?.on_connection_dropped();
        } else {
            // Before the restore, since handles that are made and dropped act on their streams.
            let _awaited = if turn.has_changed_gateway() { Some(Away::arriving(&self.arrivals)?) } else { None };
            bridge.restore(turn, saved)?;
            let mut arrivals = self.arrivals.lock();
            if turn.has_changed_gateway() {
                arrivals.restored.push_back(Connection::new(turn.handle(), shared, Some(&self.census)));
                arrivals.wake(Topic::Connection);
            } else {
                let place = arrivals.copies.len() as u32;
                arrivals.copies_with_unread.extend(bridge.has_unread().then_some(place));
                bridge.await_accept(place);
                arrivals.copies.push((turn.handle(), Arc::downgrade(&shared)));
            }
        }
        Some(Box::new(bridge))
    }

    fn restore_unanswered(&self) -> Option<Restore<'_>> {
        let hook = self.options.on_unanswered_move.as_ref()?;
        Some(Box::new(move |turn, saved| {
            let shared = self.new_shared();
            let mut bridge = Bridge::new(shared.clone());
            bridge.restore(turn, saved)?;
            hook(Connection::new(turn.handle(), shared, Some(&self.census)));
            Some(Box::new(bridge))
        }))
    }

    fn on_taken_over(&self, saved: &[u8]) {
        let mut arrivals = self.arrivals.lock();
        for (place, (it, shared)) in (0..).zip(std::mem::take(&mut arrivals.copies)) {
            let Some(shared) = shared.upgrade() else { continue };
            arrivals.quiet.insert(place, Connection::new(it, shared, Some(&self.census)));
        }
        std::mem::take(&mut arrivals.copies_with_unread).into_iter().for_each(|place| arrivals.hurry(place));
        arrivals.saved = Some(Bytes::copy_from_slice(saved));
    }
}
