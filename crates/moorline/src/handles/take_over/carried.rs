//! What a connection keeps for a take-over, beside its inboxes.

use super::Gate;
use super::gathered::Gathered;
use super::record::{self, News, StreamRecord};
use crate::handles::inbox::{Contents, Inbox};
use crate::handles::shared::{Halves, Hold, Shared};
use crate::succession::UnsavedReader;
use crate::sync::lock;
use crate::{
    ConnectionError, ConnectionRef, Direction, Endpoint, Member, ReadError, SendError, Side, StreamId, StreamWriter,
    Turn,
};
use bytes::Bytes;
use moorline_core::take_over::Ended;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};

type Inboxes = BTreeMap<StreamId, Arc<Inbox>>;
/// Tells a detached writer its stream's outcome.
type Ending = Box<dyn FnOnce(Result<(), SendError>) + Send + Sync>;

pub(in crate::handles) struct Carried {
    pub(super) gate: Arc<Gate>,
    /// A take-over has a copy, and will not make another until the connection has had a turn.
    is_copied: AtomicBool,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    saved: Bytes,
    /// The application has dropped its last handle.
    is_dropped: bool,
    /// Those of which the application holds a half or a member, or has yet to accept one.
    streams: BTreeMap<StreamId, Note>,
    /// The streams that the predecessor had opened, until the application takes them.
    restored: Vec<Halves>,
    /// For the streams that a predecessor had finished, until they have an outcome. A `Delivered` may outlive their notes.
    endings: BTreeMap<StreamId, Ending>,
    /// The gate lists it.
    is_doubtful: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Half {
    Sending,
    Receiving,
}

#[derive(Default)]
struct Note {
    saved: Bytes,
    is_sending: bool,
    /// How the sending half ended, if that is known.
    send_end: Option<Box<Result<(), SendError>>>,
    /// How the receiving half ended, once its reader is done.
    read_end: Option<Box<Result<(), ReadError>>>,
    is_reading: bool,
    group: Option<u64>,
    /// Its restored place in that group, until the application joins again.
    member: Option<Member>,
    holds_sender: bool,
    holds_receiver: bool,
    holds_member: bool,
    /// The bridge's, once the connection has ended.
    inbox: Option<Arc<Inbox>>,
    /// What a `recv_to_end` has read so far.
    gathered: Weak<Mutex<Gathered>>,
    is_amid_send_all: bool,
    /// Whatever drives `AsyncWrite` may keep its progress to itself, as `write_all` and `copy` do. So bytes that go that way
    /// leave the half unsaved until its own `save`, whose borrow shows that no such call has it.
    is_sender_unsaved: bool,
    /// The same for `AsyncRead`.
    unsaved_reader: Option<Weak<Inbox>>,
    /// How often that mark has been cleared by a `save`.
    saves: u32,
    /// That mark is a predecessor's, and nothing has been read through the trait since.
    has_lost_place: bool,
    /// The other half has saved since that read, which is all that ddf82da's manual asks.
    is_saved_by_sender: bool,
}

impl Note {
    fn new(stream: StreamId, is_ours: bool) -> Self {
        let both_ways = stream.direction() == Direction::Bidirectional;
        let (is_sending, is_reading) = (is_ours || both_ways, !is_ours || both_ways);
        Self { is_sending, is_reading, holds_sender: is_sending, holds_receiver: is_reading, ..Self::default() }
    }

    /// What a new task has yet to read, and the attachments that come before it. `live` is the bridge's inbox.
    fn contents(&self, live: Option<&Arc<Inbox>>, version: u32) -> (Contents, Vec<u32>) {
        let Some(inbox) = live.or(self.inbox.as_ref()).filter(|_| self.is_reading) else {
            return (Contents { end: self.read_end.as_deref().cloned(), ..Contents::default() }, Vec::new());
        };
        let (mut contents, gathered) = (inbox.contents(), self.gathered.upgrade().unwrap_or_default());
        let gathered = lock(&gathered);
        let (attached, rest) = gathered.split(version);
        contents.unread.splice(..0, rest.iter().copied());
        // Their credit was returned, or is owed.
        contents.prepaid += rest.len() as u32;
        (contents, attached.to_vec())
    }

    /// Whether a new task could not know how much the stream has taken.
    fn is_cut(&self) -> bool {
        self.is_amid_send_all || self.is_sender_unsaved
    }

    /// A stopped stream's member must not be given to a successor again, whose close would answer for it.
    fn forget_stopped_member_if_gone(&mut self) {
        let is_stopped = matches!(self.send_end.as_deref(), Some(Err(SendError::Stopped(_))));
        self.group.take_if(|_| is_stopped && !self.holds_member && self.member.is_none());
    }

    /// A stream that has ended still counts, since its task may not have acted on what it has read.
    fn is_in_use(&self) -> bool {
        self.holds_sender || self.holds_receiver || self.holds_member
    }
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

    /// Whether the last copy is still right.
    pub(super) fn is_copied(&self) -> bool {
        self.is_copied.load(SeqCst)
    }

    pub fn on_opened(&self, stream: StreamId, is_ours: bool) {
        lock(&self.notes).streams.insert(stream, Note::new(stream, is_ours));
    }

    /// A restored member that nobody has claimed goes too.
    pub fn on_sender_dropped(&self, stream: StreamId) {
        drop(self.update(stream, |note| {
            (note.holds_sender, note.is_sender_unsaved) = (false, false);
            let member = note.member.take();
            note.forget_stopped_member_if_gone();
            member
        }));
    }

    /// Nothing can be repeated or left out after the FIN.
    pub fn on_finished(&self, connection: &ConnectionRef, stream: StreamId) {
        self.update(stream, |note| note.is_sender_unsaved = false);
        self.on_changed(connection);
    }

    pub fn on_receiver_dropped(&self, stream: StreamId) {
        self.update(stream, |note| {
            note.holds_receiver = false;
            note.unsaved_reader.take_if(|_| note.is_saved_by_sender);
        });
    }

    pub fn on_connection_dropped(&self) {
        lock(&self.notes).is_dropped = true;
        self.is_copied.store(false, SeqCst);
    }

    pub fn on_ended(&self, shared: &Arc<Shared>, error: &ConnectionError, mut inboxes: Inboxes) {
        let mut notes = lock(&self.notes);
        notes.streams.iter_mut().for_each(|(id, note)| note.inbox = inboxes.remove(id).filter(|_| note.is_reading));
        let over = Vec::from_iter(notes.streams.extract_if(.., |_, note| !note.holds_sender && !note.holds_receiver));
        let endings = std::mem::take(&mut notes.endings);
        drop((notes, over));
        endings.into_values().for_each(|end| end(Err(SendError::Connection(error.clone()))));
        self.gate.ended.add(shared);
    }

    pub fn on_send_ended(&self, stream: StreamId, outcome: Result<(), SendError>) {
        self.update(stream, |note| {
            (note.is_sending, note.send_end) = (false, Some(Box::new(outcome.clone())));
            note.forget_stopped_member_if_gone();
        });
        let ending = lock(&self.notes).endings.remove(&stream);
        ending.into_iter().for_each(|end| end(outcome.clone()));
    }

    pub fn on_released(&self, stream: StreamId, end: Result<(), ReadError>) {
        self.update(stream, |note| (note.is_reading, note.read_end, note.inbox) = (false, Some(Box::new(end)), None));
    }

    /// The bytes pass as unread, for as long as the caller has them.
    pub fn on_gathering(&self, stream: StreamId, gathered: &Arc<Mutex<Gathered>>) {
        self.update(stream, |note| note.gathered = Arc::downgrade(gathered));
    }

    pub fn on_gathered(&self, connection: &ConnectionRef, gathered: &Arc<Mutex<Gathered>>) {
        self.gate.gatherings.on_grown(gathered);
        self.on_changed(connection);
    }

    pub(super) fn set_amid_send_all(&self, hold: &Arc<Hold>, stream: StreamId, is_amid: bool) {
        self.update(stream, |note| note.is_amid_send_all = is_amid);
        self.on_doubt(hold);
    }

    #[cfg(feature = "tokio")]
    pub fn on_sent_unseen(&self, hold: &Arc<Hold>, stream: StreamId) {
        self.update(stream, |note| note.is_sender_unsaved = true);
        self.on_doubt(hold);
    }

    #[cfg(feature = "tokio")]
    pub fn on_read_unseen(&self, hold: &Arc<Hold>, stream: StreamId, inbox: &Arc<Inbox>) {
        self.update(stream, |note| {
            note.unsaved_reader = Some(Arc::downgrade(inbox));
            (note.has_lost_place, note.is_saved_by_sender) = (false, false);
        });
        self.on_doubt(hold);
    }

    /// Whether a read through `AsyncRead` must wait, since a take-over is near and the reader has yet to leave a place that passes.
    #[cfg(feature = "tokio")]
    pub fn holds_reader_back(&self, stream: StreamId, waker: &std::task::Waker) -> bool {
        self.gate.readers.hold_back(waker, || self.update(stream, |note| note.unsaved_reader.is_none()) == Some(true))
    }

    pub fn on_doubt(&self, hold: &Arc<Hold>) {
        if !std::mem::replace(&mut lock(&self.notes).is_doubtful, true) {
            self.gate.add_doubtful(hold);
        }
        self.on_changed(&hold.connection);
    }

    pub(super) fn unsaved_readers(&self, hold: &Arc<Hold>) -> Vec<UnsavedReader> {
        let (has_ended, version) = (hold.shared.state.lock().error.is_some(), self.gate.succession.version());
        let believes_senders = !has_ended && !self.gate.readers_save.load(SeqCst);
        let unsaved = |(&stream, note): (&StreamId, &Note)| {
            let inbox = note.unsaved_reader.as_ref()?.upgrade();
            let is = |test: fn(&Inbox) -> bool| inbox.as_deref().is_some_and(test);
            let has_stream_ended = is(Inbox::has_ended);
            let is_confirmed = inbox.is_none() || is(Inbox::may_be_confirmed);
            // An earlier take-over has lost what there was to lose.
            let is_excused = note.has_lost_place || (note.is_saved_by_sender && believes_senders);
            // A close confirms an unfinished stream too, and may be on its way.
            let is_at_risk = !is_excused && !is(Inbox::awaits_more);
            let forbids_commit =
                is_at_risk || (is_confirmed && version == 1 && note.holds_receiver && is(Inbox::has_unread));
            let connection = Arc::as_ptr(hold).addr();
            let reader = UnsavedReader { connection, stream, saves: note.saves, is_confirmed, forbids_commit };
            (is_confirmed || !has_stream_ended).then_some(reader)
        };
        lock(&self.notes).streams.iter().filter_map(unsaved).collect()
    }

    pub(super) fn fail_cut_halves(&self, hold: &Hold) {
        let (notes, code) = (lock(&self.notes), hold.established().dropped_code);
        let reader = |note: &Note| note.unsaved_reader.as_ref().and_then(Weak::upgrade).filter(|it| !it.has_ended());
        let streams = Vec::from_iter(notes.streams.iter().map(|(&id, note)| (id, note.is_cut(), reader(note))));
        drop(notes);
        for (stream, is_cut, reader) in streams.into_iter().filter(|it| it.1 || it.2.is_some()) {
            warn_of_cut(stream);
            if is_cut {
                _ = hold.connection.run(move |turn| turn.cut(stream));
            }
            if let Some(inbox) = reader {
                inbox.cut_off(ReadError::Reset(code));
                _ = hold.connection.stop(stream, code);
            }
        }
    }

    pub fn on_joined(&self, stream: StreamId, group: u64) {
        self.update(stream, |note| (note.group, note.holds_member) = (Some(group), true));
    }

    pub fn on_member_dropped(&self, stream: StreamId) {
        self.update(stream, |note| {
            note.holds_member = false;
            // A stream that is still sending may be owed its group's last messages.
            note.group.take_if(|_| !note.is_sending);
        });
    }

    /// The stream's restored place in `group`.
    pub fn take_member(&self, stream: StreamId, group: u64) -> Option<Member> {
        self.update(stream, |note| note.member.take_if(|it| it.group().name() == group))?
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

    pub(super) fn set_saved(&self, through: Option<(StreamId, Half)>, bytes: Bytes) {
        let Some((stream, half)) = through else { return lock(&self.notes).saved = bytes };
        self.update(stream, |note| {
            note.saved = bytes;
            note.is_sender_unsaved &= half != Half::Sending;
            note.is_saved_by_sender = half == Half::Sending;
            let mark = note.unsaved_reader.take_if(|_| half == Half::Receiving || !note.holds_receiver);
            if mark.is_some() && half == Half::Receiving && !self.gate.readers_save.load(SeqCst) {
                self.gate.readers_save.store(true, SeqCst);
            }
            note.saves = note.saves.wrapping_add(mark.is_some().into());
        });
    }

    fn update<T>(&self, stream: StreamId, change: impl FnOnce(&mut Note) -> T) -> Option<T> {
        let mut notes = lock(&self.notes);
        let note = notes.streams.get_mut(&stream)?;
        let result = change(note);
        let over = (!note.is_in_use()).then(|| notes.streams.remove(&stream));
        // A member's drop takes its group's lock.
        drop((notes, over));
        Some(result)
    }

    /// A copy that is made while tasks run may be torn. Whatever tore it then asks for another.
    pub fn save(&self, shared: &Shared, inboxes: &Inboxes, out: &mut Vec<u8>) {
        self.is_copied.store(true, SeqCst);
        let state = shared.state.lock();
        let (silent_since, path_changes) = (state.silent_since, state.path_changes.clone());
        let (datagrams, outcomes) = state.datagrams.unread();
        drop(state);
        let notes = lock(&self.notes);
        if notes.is_dropped {
            return;
        }
        let version = self.gate.succession.version();
        record::put_head(out, version, &notes.saved, &News { silent_since, path_changes, datagrams, outcomes });
        for (&id, note @ &Note { is_sending, is_reading, group, .. }) in &notes.streams {
            let (saved, is_cut, live) = (note.saved.clone(), note.is_cut(), inboxes.get(&id));
            let is_read_cut =
                note.unsaved_reader.is_some() || live.or(note.inbox.as_ref()).is_some_and(|it| it.is_place_lost());
            // Version 1 cannot put an error ahead of bytes, so there the reader has failed for good.
            let (is_reading, (inbox, attached)) = if is_read_cut && version == 1 {
                let code = shared.established.get().map_or(0, |it| it.dropped_code);
                (false, (Contents { end: Some(Err(ReadError::Reset(code))), ..Contents::default() }, Vec::new()))
            } else {
                (is_reading, note.contents(live, version))
            };
            let send_end = note.send_end.as_deref().cloned();
            StreamRecord { id, is_reading, is_sending, group, saved, inbox, is_cut, send_end, attached, is_read_cut }
                .put(out, version);
        }
    }

    /// Makes the halves of each stream that the application still held, and returns the live inboxes.
    pub fn restore(&self, shared: &Shared, turn: &mut Turn<'_>, record: &[u8]) -> Option<Inboxes> {
        self.restore_with(shared, &turn.handle(), turn.config().stream_window, None, record, |stream| {
            if stream.is_cut {
                turn.cut(stream.id);
            }
            if stream.is_read_cut && stream.is_reading && stream.inbox.end.is_none() {
                turn.stop(stream.id, turn.config().dropped_code);
                stream.inbox.end = Some(Err(ReadError::Reset(turn.config().dropped_code)));
            }
            let mut writer = if stream.is_sending { turn.writer(stream.id) } else { Err(SendError::NotOpen) };
            // A closing connection gives its own error for every stream. A member's may still be finished by its group.
            if matches!(writer, Err(SendError::Connection(_)))
                && (stream.group.is_some() || !turn.is_unfinished(stream.id))
            {
                writer = Err(SendError::NotOpen);
            }
            let may_be_stopped = match &stream.send_end {
                Some(end) => matches!(end, Err(SendError::Stopped(_))),
                // Version 1 does not say how a half has ended.
                None => !stream.is_sending || matches!(writer, Err(SendError::Stopped(_))),
            };
            if stream.is_sending && turn.has_early_stop(stream.id) {
                writer = Err(SendError::NotOpen);
            }
            let member = stream.group.map(|name| match &mut writer {
                Ok(writer) => turn.rejoin_writer(writer, name),
                // The close must learn of whatever this member is given from now on.
                Err(_) if may_be_stopped => turn.rejoin(stream.id, name),
                Err(_) => Ended::member(&turn.group(name), stream.id),
            });
            (writer, member)
        })
    }

    pub(super) fn restore_ended(
        &self,
        shared: &Arc<Shared>,
        endpoint: &Endpoint,
        error: &ConnectionError,
        record: &[u8],
    ) -> Option<()> {
        let (handle, stream_window) = (Ended::handle(endpoint), shared.established.get()?.stream_window);
        let inboxes = self.restore_with(shared, &handle, stream_window, Some(error), record, |stream| {
            let member = stream.group.map(|name| Ended::member(&endpoint.group(name), stream.id));
            (Err(SendError::Connection(error.clone())), member)
        })?;
        inboxes.values().for_each(|inbox| inbox.cut_off(ReadError::Connection(error.clone())));
        self.on_ended(shared, error, inboxes);
        Some(())
    }

    fn restore_with(
        &self,
        shared: &Shared,
        connection: &ConnectionRef,
        stream_window: u32,
        error: Option<&ConnectionError>,
        record: &[u8],
        mut sending_half: impl FnMut(&mut StreamRecord) -> (Result<StreamWriter, SendError>, Option<Member>),
    ) -> Option<Inboxes> {
        let ((saved, news, streams), mut inboxes) = (record::read(record)?, Inboxes::new());
        let mut notes = Notes { saved, ..Notes::default() };
        let mut state = shared.state.lock();
        (state.silent_since, state.path_changes) = (news.silent_since, news.path_changes);
        state.datagrams.restore(news.datagrams, news.outcomes);
        drop(state);
        for mut stream in streams {
            if stream.is_cut || stream.is_read_cut {
                warn_of_cut(stream.id);
            }
            let (writer, member) = sending_half(&mut stream);
            let StreamRecord {
                id,
                is_reading,
                is_sending,
                group,
                saved,
                mut inbox,
                send_end,
                attached,
                is_read_cut,
                ..
            } = stream;
            let writer = match (writer, &send_end) {
                (_, Some(outcome)) => {
                    let (writer, end) = StreamWriter::detached(connection.clone(), id, outcome.is_err());
                    end(outcome.clone());
                    Ok(writer)
                }
                // It takes no more, and its outcome is still to come.
                (Err(SendError::NotOpen), None) if is_sending => {
                    let (mut writer, end) = StreamWriter::detached(connection.clone(), id, false);
                    if group.is_some() {
                        writer.give_way_to_group();
                    }
                    notes.endings.insert(id, Box::new(end));
                    Ok(writer)
                }
                (writer, None) => writer,
            };
            if !is_reading {
                // Its reader had met the connection's error, or there is none.
                inbox.end.get_or_insert(Err(error.cloned().map_or(ReadError::Reset(0), ReadError::Connection)));
            }
            let read_end = inbox.end.clone().filter(|_| !is_reading).map(Box::new);
            let is_ours = id.initiator() == Side::Server;
            let send_end = send_end.map(Box::new);
            let mut note =
                Note { saved, is_sending, send_end, read_end, is_reading, group, member, ..Note::new(id, is_ours) };
            let attachment = |&number: &u32| lock(&self.gate.succession.attachments).get(number as usize).cloned();
            let head = attached.iter().map(attachment).collect::<Option<_>>()?;
            let inbox = Arc::new(Inbox::holding(head, inbox, stream_window));
            if is_read_cut {
                inbox.lose_place();
                // A task that has been told may not have acted on that by the next take-over.
                (note.unsaved_reader, note.has_lost_place) = (Some(Arc::downgrade(&inbox)), true);
            }
            notes.streams.insert(id, note);
            inboxes.extend(is_reading.then(|| (id, inbox.clone())));
            let halves = Halves { id, writer: writer.map_err(Box::new), inbox: Some(inbox) };
            if is_ours {
                notes.restored.push(halves);
            } else {
                shared.state.lock().accepted[id.direction() as usize].push_back(halves);
            }
        }
        *lock(&self.notes) = notes;
        Some(inboxes)
    }
}

fn warn_of_cut(stream: StreamId) {
    tracing::warn!(%stream, "a take-over came during a call that moves bytes in parts, or before the `save` after it, so the stream fails");
}
