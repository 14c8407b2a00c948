//! The handler behind every set of handles.

use super::inbox::Inbox;
use super::shared::{Established, Halves, Shared};
use crate::sync::lock;
use crate::{Code, ConnectionError, Direction, Handler, ReadError, Route, StreamId, Turn};
use bytes::Bytes;
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Unread datagrams that a connection keeps. They go stale, so the oldest make way.
const DATAGRAMS_MAX: usize = 128;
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
        self.shared.publish_path(turn);
        let peer = turn.peer().expect("an established connection knows its peer").clone();
        self.shared.established.get_or_init(|| Established { peer, dropped_code: turn.config().dropped_code });
        self.shared.changed.notify_waiters();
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
            let mut openers = lock(&shared.openers);
            let Some(opener) = openers.waiting[direction as usize].first_entry() else { return };
            let Some(stream) = turn.open_stream(direction) else { return };
            let opener = opener.remove();
            drop(openers);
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
        self.shared.end(error.clone());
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
        self.shared.accepted[stream.direction() as usize].push(halves);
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

    fn on_datagram(&mut self, _: &mut Turn<'_>, data: &[u8]) {
        self.shared.datagrams.push_evicting(Bytes::copy_from_slice(data), DATAGRAMS_MAX);
    }

    fn on_path_changed(&mut self, turn: &mut Turn<'_>, route: Route) {
        self.shared.publish_path(turn);
        self.shared.path_changes.push_evicting(route, PATH_CHANGES_MAX);
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        match message.downcast_ref() {
            Some(&Request::Open(direction)) => self.serve_openers(turn, direction),
            Some(&Request::Release { stream, code }) => self.release(turn, stream, code),
            None => {}
        }
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.inboxes.values().for_each(|inbox| inbox.charge_unread(|unread| turn.charge(unread)));
        self.end(error);
    }
}

/// A waker that panics takes the bridge with it, and the other waiters must still hear of the end.
impl Drop for Bridge {
    fn drop(&mut self) {
        if self.shared.error.get().is_none() {
            self.end(&ConnectionError::Failed(Code::INTERNAL_ERROR.because("a panic ended the connection")));
        }
    }
}
