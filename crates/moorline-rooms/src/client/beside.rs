//! The application's raw streams and datagrams, on the connection that carries its rooms.

use moorline::Connection;
use moorline_core::{Direction, Handler, Instant, Service, StreamId, Turn};

/// The application's own handler, or the one behind its [`Connection`]. It shares the connection's one timer with the session.
pub(super) struct Beside {
    pub handler: Box<dyn Handler>,
    /// Its streams' names come from the handles then, and so must the session's.
    pub connection: Option<Connection>,
    /// When the handler wants its `on_timer`.
    timer: Instant,
    /// What the connection's timer was last set to here.
    armed: Instant,
}

impl Beside {
    pub fn new(service: Option<&dyn Service>, turn: &mut Turn<'_>) -> Self {
        let (handler, connection) = match service {
            Some(service) => (service.accept(turn), None),
            None => {
                let (connection, handler) = Connection::with_handler(turn);
                (handler, Some(connection))
            }
        };
        Self { handler, connection, timer: turn.timer(), armed: turn.timer() }
    }

    pub fn open_stream(&self, turn: &mut Turn<'_>) -> Option<StreamId> {
        match &self.connection {
            Some(connection) => connection.open_for_handler(turn),
            None => turn.open_stream(Direction::Bidirectional),
        }
    }

    /// Whether the application has set the timer outside the handler's calls, by a closure.
    pub fn has_lost_timer(&self, turn: &Turn<'_>) -> bool {
        turn.timer() != self.armed
    }

    /// Makes one of the handler's calls. [`Self::arm`] must follow.
    pub fn call<R>(&mut self, turn: &mut Turn<'_>, call: impl FnOnce(&mut dyn Handler, &mut Turn<'_>) -> R) -> R {
        self.arm(turn, Instant::NEVER);
        let outcome = call(&mut *self.handler, turn);
        (self.timer, self.armed) = (turn.timer(), turn.timer());
        outcome
    }

    /// The connection's timer has fired. [`Self::arm`] must follow.
    pub fn on_timer(&mut self, turn: &mut Turn<'_>) {
        // If it is early, a closure has set it.
        let is_due = self.timer <= turn.now() || turn.now() < self.armed;
        self.armed = Instant::NEVER;
        if is_due {
            self.timer = Instant::NEVER;
            self.call(turn, |handler, turn| handler.on_timer(turn));
        }
    }

    /// Sets the timer for the handler, or for the session's `deadline` if that is sooner.
    pub fn arm(&mut self, turn: &mut Turn<'_>, deadline: Instant) {
        if self.has_lost_timer(turn) {
            self.timer = turn.timer();
        }
        self.armed = self.timer.min(deadline);
        turn.set_timer(Some(self.armed));
    }
}
