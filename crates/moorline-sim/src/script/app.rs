//! An application that notes everything that it hears, and sends what a test gives it.

use bytes::Bytes;
use moorline_core::*;
use std::any::Any;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Bytes in which a hole, a repeat or a swap shows.
pub fn pattern(len: usize) -> Vec<u8> {
    (0..len as u64).map(|at| (at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    pub data: Vec<u8>,
    /// `Ok` is a FIN.
    pub end: Option<Result<(), ReadError>>,
}

#[derive(Debug, Default)]
pub struct Log {
    /// While this is set, `on_data` takes nothing.
    pub paused: bool,
    /// The same for one stream.
    pub paused_stream: Option<StreamId>,
    /// If this is set, `on_data` takes only whole messages of this length.
    pub message_len: usize,
    pub established: bool,
    pub confirmed: bool,
    pub opened: Vec<StreamId>,
    pub read: BTreeMap<StreamId, Reading>,
    pub writable: Vec<StreamId>,
    pub send_ended: BTreeMap<StreamId, Result<(), SendError>>,
    pub streams_available: usize,
    pub datagrams: Vec<Vec<u8>>,
    pub paths: Vec<Route>,
    /// When each timer fired, and on which partition.
    pub timers: Vec<(Instant, usize)>,
    pub messages: Vec<u32>,
    /// When it was told of a drain, and the time that was left.
    pub drain_notices: Vec<(Instant, Duration)>,
    pub drain_corrections: Vec<(Instant, Duration)>,
    pub close_delivery: Option<moorline_core::CloseDelivery>,
    pub closed: Option<(Instant, ConnectionError)>,
    /// What is left to send on each stream, and whether a FIN follows.
    pub unsent: BTreeMap<StreamId, (Bytes, bool)>,
}

impl Log {
    fn is_paused(&self, stream: StreamId) -> bool {
        self.paused || self.paused_stream == Some(stream)
    }

    pub(super) fn push(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let Some((mut data, fin)) = self.unsent.remove(&stream) else { return };
        if turn.send_bytes(stream, &mut data).is_ok() && !data.is_empty() {
            self.unsent.insert(stream, (data, fin));
        } else if fin {
            _ = turn.finish(stream);
        }
    }
}

/// One end of a connection.
#[derive(Clone)]
pub struct App {
    pub connection: ConnectionRef,
    pub(super) log: Arc<Mutex<Log>>,
}

impl App {
    pub fn log(&self) -> MutexGuard<'_, Log> {
        self.log.try_lock().expect("the test holds the log already")
    }

    pub fn read(&self, stream: StreamId) -> Reading {
        self.log().read.get(&stream).cloned().unwrap_or_default()
    }

    pub fn read_len(&self, stream: StreamId) -> usize {
        self.log().read.get(&stream).map_or(0, |reading| reading.data.len())
    }

    pub fn read_end(&self, stream: StreamId) -> Option<Result<(), ReadError>> {
        self.log().read.get(&stream)?.end.clone()
    }

    pub fn send_end(&self, stream: StreamId) -> Option<Result<(), SendError>> {
        self.log().send_ended.get(&stream).cloned()
    }

    pub fn error(&self) -> Option<ConnectionError> {
        Some(self.log().closed.clone()?.1)
    }

    /// The code with which this end's transport ended the connection.
    pub fn failure(&self) -> Option<Code> {
        if let ConnectionError::Failed(error) = self.error()? { Some(error.code) } else { None }
    }

    /// The code with which the peer's transport ended the connection.
    pub fn peer_failure(&self) -> Option<Code> {
        if let ConnectionError::PeerFailed(error) = self.error()? { Some(error.code) } else { None }
    }
}

pub struct Recorder(pub(super) Arc<Mutex<Log>>);

impl Recorder {
    fn log(&self) -> MutexGuard<'_, Log> {
        let log = self.0.lock().unwrap();
        assert!(log.closed.is_none(), "a call after on_closed");
        log
    }
}

impl Handler for Recorder {
    fn on_established(&mut self, _: &mut Turn<'_>) {
        self.log().established = true;
    }

    fn on_confirmed(&mut self, _: &mut Turn<'_>) {
        self.log().confirmed = true;
    }

    fn on_stream_opened(&mut self, _: &mut Turn<'_>, stream: StreamId) {
        self.log().opened.push(stream);
    }

    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let mut log = self.log();
        if log.is_paused(stream) {
            return 0;
        }
        let whole = data.len() - data.len() % log.message_len.max(1);
        let (data, fin) = (&data[..whole], fin && whole == data.len());
        let reading = log.read.entry(stream).or_default();
        assert_eq!(reading.end, None, "data after the stream's end");
        reading.data.extend_from_slice(data);
        reading.end = fin.then_some(Ok(()));
        data.len()
    }

    fn is_paused(&self, stream: StreamId) -> bool {
        self.log().is_paused(stream)
    }

    fn on_read_failed(&mut self, _: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        assert_eq!(self.log().read.entry(stream).or_default().end.replace(Err(error)), None);
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let mut log = self.log();
        log.writable.push(stream);
        log.push(turn, stream);
    }

    fn on_send_ended(&mut self, _: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        assert_eq!(self.log().send_ended.insert(stream, outcome), None);
    }

    fn on_streams_available(&mut self, _: &mut Turn<'_>, _: Direction) {
        self.log().streams_available += 1;
    }

    fn on_datagram(&mut self, _: &mut Turn<'_>, data: &[u8]) {
        self.log().datagrams.push(data.to_vec());
    }

    fn on_path_changed(&mut self, _: &mut Turn<'_>, route: Route) {
        self.log().paths.push(route);
    }

    fn on_draining(&mut self, turn: &mut Turn<'_>) {
        self.log().drain_notices.push((turn.now(), turn.draining().expect("it has just been told")));
    }

    fn on_drain_hastened(&mut self, turn: &mut Turn<'_>) {
        self.log().drain_corrections.push((turn.now(), turn.draining().expect("it has just been told")));
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.log().timers.push((turn.now(), turn.partition()));
    }

    fn on_message(&mut self, _: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        self.log().messages.push(*message.downcast().unwrap());
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.log().close_delivery = turn.close_delivery();
        self.log().closed = Some((turn.now(), error.clone()));
    }
}

/// A server's service.
#[derive(Default)]
pub struct Acceptor {
    pub accepted: Mutex<Vec<App>>,
    pub failures: Mutex<Vec<ConnectionError>>,
    /// `None` accepts.
    pub admission: Mutex<Option<Admission>>,
}

impl Service for Acceptor {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        let app = App { connection: turn.handle(), log: Arc::default() };
        self.accepted.lock().unwrap().push(app.clone());
        Box::new(Recorder(app.log))
    }

    fn admit(&self, _: SocketAddr, _: bool) -> Admission {
        self.admission.lock().unwrap().unwrap_or(Admission::Accept)
    }

    fn on_handshake_failed(&self, _: SocketAddr, error: &ConnectionError) {
        self.failures.lock().unwrap().push(error.clone());
    }
}
