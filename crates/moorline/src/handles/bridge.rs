//! The handler behind every set of handles.

use super::datagrams::SendDatagrams;
use super::inbox::Inbox;
use super::shared::{Established, Halves, Shared, push_evicting};
use super::watched::Topic;
use crate::{Code, ConnectionError, DatagramOutcome, Direction, Handler, ReadError, Route, StreamId, Turn};
use bytes::Bytes;
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

const PATH_CHANGES_MAX: usize = 4;

/// What a handle asks of the bridge.
pub(super) enum Request {
    /// A caller has joined the openers.
    Open(Direction),
    /// A reader is done. The code goes to the peer if the stream has not ended.
    Release { stream: StreamId, code: u64 },
}

pub(super) struct Bridge {
    shared: Arc<Shared>,
    inboxes: BTreeMap<StreamId, Arc<Inbox>>,
}

impl Bridge {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, inboxes: BTreeMap::new() }
    }

    /// Makes the connection fit to be handed out.
    pub fn establish(&self, turn: &mut Turn<'_>) {
        if self.shared.established.get().is_some() {
            return;
        }
        self.shared.state.lock().route = Some(turn.route());
        self.publish(turn);
        let peer = turn.peer().expect("an established connection knows its peer").clone();
        self.shared.established.get_or_init(|| Established { peer, dropped_code: turn.config().dropped_code });
        self.shared.state.lock().wake(Topic::Established);
    }

    /// Copies out what the handles read without asking the worker.
    fn publish(&self, turn: &Turn<'_>) {
        let mut state = self.shared.state.lock();
        state.stats = turn.stats();
        if state.datagrams.publish(turn) {
            state.wake(Topic::DatagramRoom);
        }
    }

    fn attach(&mut self, turn: &mut Turn<'_>, id: StreamId) -> Halves {
        let (both_ways, ours) = (id.direction() == Direction::Bidirectional, id.initiator() == turn.side());
        let writer = turn.writer(id).map_err(Box::new);
        let inbox = (both_ways || !ours).then(|| {
            turn.defer_credit(id);
            self.inboxes.entry(id).or_insert_with(|| Arc::new(Inbox::new(turn.config().stream_window))).clone()
        });
        Halves { id, writer, inbox }
    }

    /// Opens a stream for each waiting caller, as far as the peer's limit allows.
    fn serve_openers(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        let shared = self.shared.clone();
        loop {
            let mut state = shared.state.lock();
            let Some(opener) = state.openers.waiting[direction as usize].first_entry() else { return };
            let Some(stream) = turn.open_stream(direction) else { return };
            let opener = opener.remove();
            drop(state);
            if let Err(unwanted) = opener.send(self.attach(turn, stream))
                && unwanted.inbox.is_some()
            {
                self.release(turn, stream, turn.config().dropped_code);
            }
        }
    }

    fn release(&mut self, turn: &mut Turn<'_>, stream: StreamId, code: u64) {
        self.inboxes.remove(&stream);
        turn.stop(stream, code);
    }

    fn end(&mut self, error: &ConnectionError) {
        self.shared.end(error);
        for inbox in std::mem::take(&mut self.inboxes).values() {
            inbox.cut_off(ReadError::Connection(error.clone()));
        }
    }
}

fn return_credit(turn: &mut Turn<'_>, stream: StreamId, credit: usize) {
    if credit > 0 {
        turn.return_credit(stream, credit);
    }
}

impl Handler for Bridge {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.establish(turn);
    }

    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let halves = self.attach(turn, stream);
        let mut state = self.shared.state.lock();
        state.accepted[stream.direction() as usize].push_back(halves);
        state.wake(Topic::accept(stream.direction()));
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if let Some(inbox) = self.inboxes.get(&stream) {
            return_credit(turn, stream, inbox.fill(data, fin));
        }
        data.len()
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        if let Some(inbox) = self.inboxes.get(&stream) {
            return_credit(turn, stream, inbox.discard(error));
        }
    }

    fn on_streams_available(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        self.serve_openers(turn, direction);
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, data: &[u8]) {
        let data = Bytes::copy_from_slice(data);
        let mut state = self.shared.state.lock();
        state.datagrams.on_received(turn, data);
        state.wake(Topic::Datagram);
    }

    fn on_datagram_outcome(&mut self, _: &mut Turn<'_>, id: u64, outcome: DatagramOutcome) {
        let mut state = self.shared.state.lock();
        state.datagrams.on_outcome(id, outcome);
        state.wake(Topic::DatagramOutcome);
    }

    fn on_path_changed(&mut self, turn: &mut Turn<'_>, route: Route) {
        self.publish(turn);
        let mut state = self.shared.state.lock();
        state.route = Some(route);
        push_evicting(&mut state.path_changes, route, PATH_CHANGES_MAX);
        state.wake(Topic::PathChange);
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        if message.is::<SendDatagrams>() {
            let outgoing = self.shared.state.lock().datagrams.take_outgoing();
            return outgoing.into_iter().for_each(|(data, options)| turn.offer_datagram(data, options));
        }
        match message.downcast_ref() {
            Some(&Request::Open(direction)) => self.serve_openers(turn, direction),
            Some(&Request::Release { stream, code }) => self.release(turn, stream, code),
            None => {}
        }
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.inboxes.values().for_each(|inbox| inbox.charge_unread(|unread| turn.charge(unread)));
        for (data, options) in self.shared.state.lock().datagrams.take_outgoing() {
            turn.offer_datagram(data, options);
        }
        self.publish(turn);
        self.end(error);
    }

    fn on_turn_end(&mut self, turn: &Turn<'_>) {
        self.publish(turn);
    }
}

/// A waker that panics takes the bridge with it, and the other waiters must still hear of the end.
impl Drop for Bridge {
    fn drop(&mut self) {
        if self.shared.state.lock().error.is_none() {
            self.end(&ConnectionError::Failed(Code::INTERNAL_ERROR.because("a panic ended the connection")));
        }
    }
}
