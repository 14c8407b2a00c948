//! Gives each of the application's handlers a [`Sorter`], and passes all else on.

use super::Shared;
use super::sorter::Sorter;
use moorline::{Admission, ConnectionError, Handler, Restore, Service, Turn};
use std::net::SocketAddr;
use std::sync::Arc;

pub(super) struct InFront {
    pub shared: Arc<Shared>,
    pub inner: Arc<dyn Service>,
}

#[warn(clippy::missing_trait_methods, reason = "a default would keep a call from the application")]
impl Service for InFront {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Sorter::new(self.shared.clone(), turn, &*self.inner))
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Sorter::restore(&self.shared, turn, saved, |turn, saved| self.inner.restore(turn, saved))
    }

    fn restore_unanswered(&self) -> Option<Restore<'_>> {
        let restore = self.inner.restore_unanswered()?;
        Some(Box::new(|turn, saved| Sorter::restore(&self.shared, turn, saved, restore)))
    }

    fn admit(&self, remote: SocketAddr, address_validated: bool) -> Admission {
        self.inner.admit(remote, address_validated)
    }

    fn is_overloaded(&self) -> bool {
        self.inner.is_overloaded()
    }

    fn room_for_moves(&self) -> usize {
        self.inner.room_for_moves()
    }

    fn expect_connection(&self) -> Option<Box<dyn Send>> {
        self.inner.expect_connection()
    }

    fn on_handshake_failed(&self, remote: SocketAddr, error: &ConnectionError) {
        self.inner.on_handshake_failed(remote, error);
    }

    fn on_stopped(&self) {
        self.inner.on_stopped();
    }

    fn unfinished_connections(&self) -> usize {
        self.inner.unfinished_connections()
    }

    fn unanswered_calls(&self) -> usize {
        self.shared.calls.count() + self.inner.unanswered_calls()
    }

    fn pause(&self) -> Vec<u8> {
        self.inner.pause()
    }

    fn resume(&self) {
        self.inner.resume();
    }

    fn on_taken_over(&self, saved: &[u8]) {
        self.inner.on_taken_over(saved);
    }

    fn amendment(&self) -> Vec<u8> {
        self.inner.amendment()
    }

    fn amend(&self, amendment: &[u8]) {
        self.inner.amend(amendment);
    }
}
