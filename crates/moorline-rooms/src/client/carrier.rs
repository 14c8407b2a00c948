//! The handler of each connection that a session uses. It passes what is not the session's on to the application.

use super::beside::Beside;
use super::login::{Login, Token};
use super::pulse::{Pulse, Step};
use super::shared::Shared;
use super::streams::Streams;
use moorline_core::{
    ConnectionError, ConnectionRef, DatagramOutcome, Direction, Handler, Instant, ReadError, Route, SendError,
    StreamId, Turn,
};
use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Wake, Waker};

/// How the session's handles get the carrier a turn.
struct Bell {
    connection: ConnectionRef,
    is_rung: AtomicBool,
}

struct Ring;

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_rung.swap(true, SeqCst) {
            // The next connection begins by looking at everything.
            _ = self.connection.message(Box::new(Ring));
        }
    }
}

pub(super) struct Carrier {
    shared: Arc<Shared>,
    bell: Arc<Bell>,
    streams: Streams,
    beside: Beside,
    pulse: Pulse,
    /// When the streams next need a turn.
    deadline: Instant,
    /// The limit of streams when one could last not be opened.
    starved_at: Option<u64>,
    has_ended: bool,
}

impl Carrier {
    pub fn new(shared: Arc<Shared>, turn: &mut Turn<'_>) -> Self {
        let bell = Arc::new(Bell { connection: turn.handle(), is_rung: AtomicBool::new(false) });
        let (beside, driver) = (Beside::new(shared.beside.as_deref(), turn), Waker::from(bell.clone()));
        shared.update(|state| (state.driver, state.connection) = (Some(driver.clone()), beside.connection.clone()));
        Self {
            streams: Streams::new(shared.clone(), driver, turn.now()),
            shared,
            bell,
            beside,
            pulse: Pulse::default(),
            deadline: Instant::NEVER,
            starved_at: None,
            has_ended: false,
        }
    }

    /// Does whatever the session's state calls for. Calling it once too often does no harm.
    fn pump(&mut self, turn: &mut Turn<'_>) {
        let mut is_starved = false;
        let open = |turn: &mut Turn<'_>| {
            let stream = self.beside.open_stream(turn);
            is_starved |= stream.is_none();
            stream
        };
        self.deadline = self.streams.pump(turn, open);
        if self.streams.take_has_sent() {
            self.pulse.on_sent(turn.now(), turn.now() - turn.since_heard(), turn.answer_time());
        }
        self.starved_at = is_starved.then(|| stream_limit(turn));
        self.arm(turn);
    }

    fn arm(&mut self, turn: &mut Turn<'_>) {
        self.beside.arm(turn, self.deadline.min(self.pulse.deadline()));
    }

    fn pass_on<R>(&mut self, turn: &mut Turn<'_>, call: impl FnOnce(&mut dyn Handler, &mut Turn<'_>) -> R) -> R {
        let outcome = self.beside.call(turn, call);
        self.arm(turn);
        outcome
    }

    fn end(&mut self, failure: Option<(std::net::SocketAddr, ConnectionError)>) {
        if std::mem::replace(&mut self.has_ended, true) {
            return;
        }
        self.streams.detach();
        let connection = self.shared.publish(|state| {
            (state.driver, state.is_logged_in, state.last_failure) = (None, false, failure);
            state.connection.take()
        });
        drop(connection);
        self.shared.settle((self.shared.clock)());
        self.shared.note_failovers_end();
    }
}

fn stream_limit(turn: &Turn<'_>) -> u64 {
    turn.stream_limits()[Direction::Bidirectional as usize]
}

impl Handler for Carrier {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        if self.shared.read(|state| state.end.is_none()) {
            self.shared.tokens.on_login(Login(turn.handle()));
        }
        self.pass_on(turn, |handler, turn| handler.on_established(turn));
        self.pump(turn);
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        self.pulse.on_arrival(turn.now());
        if !self.streams.has(stream) {
            return self.pass_on(turn, |handler, turn| handler.on_data(turn, stream, data, fin));
        }
        let taken = self.streams.on_data(turn, stream, data, fin);
        self.pump(turn);
        taken
    }

    fn is_paused(&self, stream: StreamId) -> bool {
        self.streams.has(stream) || self.beside.handler.is_paused(stream)
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        if !self.streams.has(stream) {
            return self.pass_on(turn, |handler, turn| handler.on_read_failed(turn, stream, error));
        }
        self.streams.on_failed(turn, stream, if let ReadError::Reset(code) = error { Some(code) } else { None });
        self.pump(turn);
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if self.streams.has(stream) {
            self.pump(turn);
        } else {
            self.pass_on(turn, |handler, turn| handler.on_writable(turn, stream));
        }
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        if self.streams.has(stream) {
            self.streams.on_send_ended(stream);
            self.pump(turn);
        } else {
            self.pass_on(turn, |handler, turn| handler.on_send_ended(turn, stream, outcome));
        }
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        if message.is::<Ring>() {
            self.bell.is_rung.store(false, SeqCst);
        } else if let Some(Token(token)) = message.downcast_ref() {
            if let Err(end) = self.streams.set_token(token) {
                self.shared.finish(end, true);
            }
        } else {
            return self.pass_on(turn, |handler, turn| handler.on_message(turn, message));
        }
        self.pump(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.beside.on_timer(turn);
        match self.pulse.poll(turn.now(), || turn.probe_answer_time()) {
            Some(Step::Probe) => turn.probe(),
            Some(Step::Suspect(asked)) => turn.tell_silence_unless_heard_since(asked),
            None => {}
        }
        self.pump(turn);
    }

    fn on_silent(&mut self, turn: &mut Turn<'_>) {
        self.streams.set_silent(turn.now(), true);
        self.pass_on(turn, |handler, turn| handler.on_silent(turn));
        self.pump(turn);
    }

    fn on_heard(&mut self, turn: &mut Turn<'_>) {
        self.pulse.on_false_alarm(turn.now());
        self.streams.set_silent(turn.now(), false);
        self.pass_on(turn, |handler, turn| handler.on_heard(turn));
        self.pump(turn);
    }

    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.pass_on(turn, |handler, turn| handler.on_stream_opened(turn, stream));
        // The session opens none while one that the handles have named is on its way.
        if self.starved_at.is_some() {
            self.pump(turn);
        }
    }

    fn on_streams_available(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        self.pump(turn);
        self.pass_on(turn, |handler, turn| handler.on_streams_available(turn, direction));
    }

    fn on_turn_end(&mut self, turn: &Turn<'_>) {
        self.beside.handler.on_turn_end(turn);
        let has_more_streams = self.starved_at.is_some_and(|limit| limit < stream_limit(turn));
        if has_more_streams || self.beside.has_lost_timer(turn) {
            self.bell.wake_by_ref();
        }
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.beside.call(turn, |handler, turn| handler.on_closed(turn, error));
        self.end(Some((turn.route().remote, error.clone())));
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, data: &[u8]) {
        self.pulse.on_arrival(turn.now());
        self.pass_on(turn, |handler, turn| handler.on_datagram(turn, data));
    }

    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        self.pass_on(turn, |handler, turn| handler.on_confirmed(turn));
    }

    fn on_credit_awaited(&mut self, turn: &mut Turn<'_>) {
        self.pass_on(turn, |handler, turn| handler.on_credit_awaited(turn));
    }

    fn on_datagram_outcome(&mut self, turn: &mut Turn<'_>, id: u64, outcome: DatagramOutcome) {
        self.pass_on(turn, |handler, turn| handler.on_datagram_outcome(turn, id, outcome));
    }

    fn on_path_changed(&mut self, turn: &mut Turn<'_>, route: Route) {
        self.pass_on(turn, |handler, turn| handler.on_path_changed(turn, route));
    }

    fn on_draining(&mut self, turn: &mut Turn<'_>) {
        self.pass_on(turn, |handler, turn| handler.on_draining(turn));
    }

    fn on_drain_hastened(&mut self, turn: &mut Turn<'_>) {
        self.pass_on(turn, |handler, turn| handler.on_drain_hastened(turn));
    }

    fn prefetch(&self) {
        self.beside.handler.prefetch();
    }
}

/// A panic of the application's takes the carrier with it, and those who wait must still hear of the end.
impl Drop for Carrier {
    fn drop(&mut self) {
        self.end(None);
    }
}
