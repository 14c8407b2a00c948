//! The application's state that belongs to no connection.

use std::sync::Arc;

/// State that a listener's tasks share, and that a successor needs. Give `()` if there is none.
#[diagnostic::on_unimplemented(note = "give `carry_over` a type that implements it, or `()` if tasks share no state")]
pub trait SharedState: Send + Sync + 'static {
    /// The bytes for the successor's [`Listener::saved`](crate::Listener::saved).
    ///
    /// It is called while no parked stream can be resumed and every peer waits, so it must be quick. Tasks that have not
    /// parked their streams still run, and the take-over may still fail.
    fn save(&self) -> Vec<u8>;

    /// Tasks that stayed in a predecessor have changed its state after the hand-over: [`Self::save`] gave `before`, and
    /// now gives `after`. Apply the difference to this state, which has moved on from `before` meanwhile.
    ///
    /// So a task whose connection has moved must leave the state as it is. The successor's task goes on with its work.
    fn amend(&self, before: &[u8], after: &[u8]);
}

impl SharedState for () {
    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn amend(&self, _: &[u8], _: &[u8]) {}
}

impl<T: SharedState + ?Sized> SharedState for Arc<T> {
    fn save(&self) -> Vec<u8> {
        T::save(self)
    }

    fn amend(&self, before: &[u8], after: &[u8]) {
        T::amend(self, before, after);
    }
}
