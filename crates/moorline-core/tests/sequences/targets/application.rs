//! An application that makes any call at any time, from within its handler too, and checks what it hears.

use super::script::Script;
use moorline_core::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

/// What every stream carries, in both directions.
pub fn content(offset: u64, len: usize) -> Vec<u8> {
    (offset..offset + len as u64).map(|at| (at % 251) as u8).collect()
}

#[derive(Default)]
pub struct State {
    pub connection: Option<ConnectionRef>,
    /// The script of a call for each of the next events.
    pub reflexes: VecDeque<Vec<u8>>,
    /// The most that `on_data` takes. `None` takes everything.
    pub appetite: Option<usize>,
    /// The peer has sent frames whose data is not [`content`].
    pub expects_noise: bool,
    /// Bytes taken by each stream that may still deliver them.
    pub written: BTreeMap<StreamId, u64>,
    pub end: Option<ConnectionError>,
    read: BTreeMap<StreamId, u64>,
    read_ended: BTreeSet<StreamId>,
    send_ended: BTreeSet<StreamId>,
    writers: BTreeMap<StreamId, StreamWriter>,
}

impl State {
    /// Makes one call.
    pub fn call(&mut self, turn: &mut Turn<'_>, stream: StreamId, script: &mut Script<'_>) {
        let data = content(self.written.get(&stream).copied().unwrap_or(0), script.scaled(16) as usize);
        match (script.below(24), self.writers.get_mut(&stream)) {
            (0..=3, Some(writer)) => _ = writer.try_send(&data).map(|len| self.note_written(stream, len)),
            (0..=3, None) => _ = turn.send(stream, &data).map(|len| self.note_written(stream, len)),
            (4..=5, Some(writer)) => {
                _ = writer.post(data.clone().into()).map(|()| self.note_written(stream, data.len()))
            }
            (4..=5, None) => _ = turn.post(stream, &data).map(|()| self.note_written(stream, data.len())),
            (6, Some(writer)) => _ = writer.finish(),
            (6, None) => _ = turn.finish(stream),
            (7..=9, _) => _ = turn.open_stream(script.pick(&[Direction::Bidirectional, Direction::Unidirectional])),
            (10, _) => turn.reset(stream, script.varint()),
            (11, _) => turn.stop(stream, script.varint()),
            (12, _) => turn.set_priority(stream, script.byte() as i8),
            (13, _) => turn.offer_again(stream),
            (14, _) => turn.defer_credit(stream),
            (15, _) => turn.return_credit(stream, data.len()),
            (16, _) => self.writers.extend(turn.writer(stream).map(|writer| (stream, writer))),
            (18, _) => turn.update_keys(),
            (19, _) => turn.move_to(script.below(2)),
            (20, _) => turn.set_timer(Some(turn.now() + script.span())),
            (22, _) if script.rarely() => turn.close(script.varint(), &"é".repeat(script.below(200))),
            (23, _) if script.rarely() => turn.abort(script.varint(), ""),
            (17, _) => _ = turn.send_datagram(&data),
            (22, _) => _ = turn.send_datagram(&vec![0; turn.datagram_size_max().unwrap_or(0)]),
            (21, _) => turn.migrate(script.pick(&[Some([10, 9, 9, 9].into()), None])),
            _ => _ = (turn.blocked(stream), turn.unread(stream), turn.stats()),
        }
    }

    /// Enough to open the congestion window and raise the MTU.
    pub fn start_bulk(&mut self, turn: &mut Turn<'_>) {
        let data = content(0, 40_000);
        if let Some(stream) = turn.open_stream(Direction::Unidirectional) {
            _ = turn.post(stream, &data).map(|()| self.note_written(stream, data.len()));
        }
    }

    fn note_written(&mut self, stream: StreamId, len: usize) {
        if !self.send_ended.contains(&stream) {
            *self.written.entry(stream).or_default() += len as u64;
        }
    }
}

#[derive(Clone, Default)]
pub struct Application(Arc<Mutex<State>>);

impl Application {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn react(&self, turn: &mut Turn<'_>, stream: StreamId) -> MutexGuard<'_, State> {
        let mut state = self.state();
        assert_eq!(state.end, None, "a call after on_closed");
        if let Some(reflex) = state.reflexes.pop_front() {
            state.call(turn, stream, &mut Script(&reflex));
        }
        state
    }
}

impl Handler for Application {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.react(turn, StreamId(0)).connection = Some(turn.handle());
    }

    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        assert_eq!(self.react(turn, stream).read.insert(stream, 0), None);
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let state = &mut *self.react(turn, stream);
        let (read, taken) =
            (state.read.entry(stream).or_default(), data.len().min(state.appetite.unwrap_or(usize::MAX)));
        assert!(state.expects_noise || data == content(*read, data.len()), "the bytes differ");
        assert!(!state.read_ended.contains(&stream), "data after the stream's end");
        *read += taken as u64;
        state.read_ended.extend((fin && taken == data.len()).then_some(stream));
        taken
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, _: ReadError) {
        assert!(self.react(turn, stream).read_ended.insert(stream), "a receiving half ended twice");
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        drop(self.react(turn, stream));
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, _: Result<(), SendError>) {
        let mut state = self.react(turn, stream);
        assert!(state.send_ended.insert(stream), "a sending half ended twice");
        state.written.remove(&stream);
    }

    fn on_path_changed(&mut self, turn: &mut Turn<'_>, _: Route) {
        drop(self.react(turn, StreamId(1)));
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        drop(self.react(turn, StreamId(0)));
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.react(turn, StreamId(0)).end = Some(error.clone());
    }
}
