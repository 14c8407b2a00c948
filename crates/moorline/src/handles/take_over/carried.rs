//! What a connection keeps for a take-over, beside its inboxes.

use super::Gate;
use super::record::{self, StreamRecord};
use crate::handles::inbox::{Contents, Inbox};
use crate::handles::shared::{Halves, Shared};
use crate::sync::lock;
use crate::{ConnectionRef, Direction, Member, ReadError, SendError, StreamId, Turn};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

type Inboxes = BTreeMap<StreamId, Arc<Inbox>>;

pub(in crate::handles) struct Carried {
    pub(super) gate: Arc<Gate>,
    /// A take-over has a copy, and will not make another until the connection has had a turn.
    is_copied: AtomicBool,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    saved: Bytes,
    /// Those of which either half is still in use.
    streams: BTreeMap<StreamId, Note>,
    /// The streams that the predecessor had opened, until the application takes them.
    restored: Vec<Halves>,
}

#[derive(Default)]
struct Note {
    saved: Bytes,
    is_sending: bool,
    /// How the receiving half ended, once its reader is done.
    read_end: Option<Box<Result<(), ReadError>>>,
    is_reading: bool,
    group: Option<u64>,
    /// Its restored place in that group, until the application joins again.
    member: Option<Member>,
}

impl Carried {
    pub fn new(gate: Arc<Gate>) -> Self {
        Self { gate, is_copied: AtomicBool::new(false), notes: Mutex::default() }
    }

    /// Call it after a change that queues no operation, so that a take-over's copy is made again.
    pub fn on_changed(&self, connection: &ConnectionRef) {
        if self.is_copied.load(SeqCst) && self.is_copied.swap(false, SeqCst) {
            _ = connection.run(|_| {});
        }
    }

    /// The opener and the bridge both call it, in either order.
    pub fn on_opened(&self, stream: StreamId, is_ours: bool) {
        let both_ways = stream.direction() == Direction::Bidirectional;
        let note = Note { is_sending: is_ours || both_ways, is_reading: !is_ours || both_ways, ..Note::default() };
        lock(&self.notes).streams.entry(stream).or_insert(note);
    }

    pub fn on_send_ended(&self, stream: StreamId) {
        self.update(stream, |note| note.is_sending = false);
    }

    pub fn on_released(&self, stream: StreamId, end: Result<(), ReadError>) {
        self.update(stream, |note| (note.is_reading, note.read_end) = (false, Some(Box::new(end))));
    }

    pub fn on_joined(&self, stream: StreamId, group: u64) {
        self.update(stream, |note| note.group = Some(group));
    }

    /// The stream's restored place in `group`, or in any.
    pub fn take_member(&self, stream: StreamId, group: Option<u64>) -> Option<Member> {
        self.update(stream, |note| note.member.take_if(|it| group.is_none_or(|name| name == it.group().name())))?
    }

    pub(super) fn take_restored(&self, direction: Direction) -> Vec<Halves> {
        lock(&self.notes).restored.extract_if(.., |halves| halves.id.direction() == direction).collect()
    }

    /// The bytes of a stream, or else of the connection.
    pub(super) fn saved(&self, stream: Option<StreamId>) -> Bytes {
        match stream {
            Some(stream) => self.update(stream, |note| note.saved.clone()).unwrap_or_default(),
            None => lock(&self.notes).saved.clone(),
        }
    }

    pub(super) fn set_saved(&self, stream: Option<StreamId>, bytes: Bytes) {
        match stream {
            Some(stream) => _ = self.update(stream, |note| note.saved = bytes),
            None => lock(&self.notes).saved = bytes,
        }
    }

    fn update<T>(&self, stream: StreamId, change: impl FnOnce(&mut Note) -> T) -> Option<T> {
        let mut notes = lock(&self.notes);
        let note = notes.streams.get_mut(&stream)?;
        let result = change(note);
        let over = (!note.is_sending && !note.is_reading).then(|| notes.streams.remove(&stream));
        // A member's drop takes its group's lock.
        drop((notes, over));
        Some(result)
    }

    /// A copy that is made while tasks run may be torn. Whatever tore it then asks for another.
    pub fn save(&self, inboxes: &Inboxes, out: &mut Vec<u8>) {
        self.is_copied.store(true, SeqCst);
        let notes = lock(&self.notes);
        record::put_head(out, &notes.saved);
        for (&id, &Note { ref saved, is_sending, ref read_end, is_reading, group, .. }) in &notes.streams {
            let released = || Contents { end: read_end.as_deref().cloned(), ..Contents::default() };
            let inbox = inboxes.get(&id).map_or_else(released, |inbox| inbox.contents());
            StreamRecord { id, is_reading, is_sending, group, saved: saved.clone(), inbox }.put(out);
        }
    }

    /// Makes the halves of each stream that the application had not finished with, and returns the live inboxes.
    pub fn restore(&self, shared: &Shared, turn: &mut Turn<'_>, record: &[u8]) -> Option<Inboxes> {
        let ((saved, streams), mut inboxes) = (record::read(record)?, Inboxes::new());
        let mut notes = Notes { saved, ..Notes::default() };
        for StreamRecord { id, is_reading, is_sending, group, saved, inbox } in streams {
            let mut writer = if is_sending { turn.writer(id) } else { Err(SendError::NotOpen) };
            if writer.is_err() && !is_reading {
                continue;
            }
            let member = group.zip(writer.as_mut().ok()).map(|(name, writer)| turn.rejoin_writer(writer, name));
            let read_end = inbox.end.clone().filter(|_| !is_reading).map(Box::new);
            notes.streams.insert(id, Note { saved, is_sending, read_end, is_reading, group, member });
            let inbox = Arc::new(Inbox::holding(inbox, turn.config().stream_window));
            inboxes.extend(is_reading.then(|| (id, inbox.clone())));
            let halves = Halves { id, writer: writer.map_err(Box::new), inbox: Some(inbox) };
            if id.initiator() == turn.side() {
                notes.restored.push(halves);
            } else {
                shared.state.lock().accepted[id.direction() as usize].push_back(halves);
            }
        }
        *lock(&self.notes) = notes;
        Some(inboxes)
    }
}
