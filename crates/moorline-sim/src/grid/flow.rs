//! One connection's two applications: transfers, and a match's ticks beside them.

use crate::world::{MS, SECOND};
use bytes::Bytes;
use moorline_core::{CongestionControl, ConnectionError, Direction, Handler, Instant, Micros, StreamId, Turn};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

const TICK_PERIOD: Micros = 50 * MS;
const TICK_LEN: usize = 200;
/// The resolution of [`Outcome::bytes`].
pub(super) const SLOT: Micros = 100 * MS;
static CHUNK: [u8; 1 << 20] = [0; 1 << 20];

/// A stream of bulk.
#[derive(Clone, Debug)]
pub struct Transfer {
    /// When it starts, and when it stops if it is not whole by then.
    pub span: Range<Micros>,
    /// Its bytes.
    pub len: usize,
}

/// One connection, between a gateway and a phone of its own.
#[derive(Clone, Debug)]
pub struct Flow {
    /// The controller at both ends.
    pub control: CongestionControl,
    /// One after the other.
    pub transfers: Vec<Transfer>,
    /// Whether 200 bytes go the same way every 50 ms.
    pub has_ticks: bool,
    /// Whether the phone is the sender.
    pub is_upload: bool,
    /// Added to the path's round trip.
    pub extra_rtt: Micros,
    /// How old the connection is when its first transfer starts.
    pub age: Micros,
    /// How far the sender's wall clock is behind the true time, under a second.
    pub clock_lag: Micros,
}

impl Flow {
    /// An endless download from `start_s` on, beside ticks.
    pub fn new(control: CongestionControl, start_s: u64) -> Self {
        let transfers = vec![Transfer { span: start_s * SECOND..Micros::MAX, len: usize::MAX }];
        Self { control, transfers, has_ticks: true, is_upload: false, extra_rtt: 0, age: SECOND, clock_lag: 0 }
    }
}

/// What came of a flow. Times count from the run's start.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The stream bytes that were read in each 100 ms.
    pub bytes: Vec<u64>,
    /// When each tick was made, and how much later than by the empty path it was read.
    pub ticks: Vec<(Micros, Micros)>,
    /// When each transfer was whole.
    pub finished: Vec<Micros>,
    /// The share of the sender's packets that the bottleneck dropped.
    pub loss: f64,
    /// Why the connection ended, if it did.
    pub error: Option<ConnectionError>,
}

/// What both applications of a flow know.
#[derive(Clone)]
pub(super) struct Shared {
    pub flow: Flow,
    pub start: Instant,
    pub outcome: Arc<Mutex<Outcome>>,
}

impl Shared {
    pub fn outcome(&self) -> MutexGuard<'_, Outcome> {
        self.outcome.lock().expect("no handler panics")
    }
}

pub(super) struct Sender {
    shared: Shared,
    ticks: Option<StreamId>,
    next_transfer: usize,
    /// Its stream, the bytes that are left, and when it stops.
    transfer: Option<(StreamId, usize, Micros)>,
}

impl Sender {
    pub fn new(shared: Shared) -> Self {
        Self { shared, ticks: None, next_transfer: 0, transfer: None }
    }

    fn time(&self, turn: &Turn<'_>) -> Micros {
        turn.now() + self.shared.flow.clock_lag - self.shared.start
    }

    fn push(&mut self, turn: &mut Turn<'_>) {
        let time = self.time(turn);
        while let Some((stream, left, stop)) = &mut self.transfer {
            if *left == 0 || time >= *stop {
                _ = turn.finish(*stream);
                self.transfer = None;
                return;
            }
            let mut chunk = Bytes::from_static(&CHUNK[..CHUNK.len().min(*left)]);
            *left -= turn.send_bytes(*stream, &mut chunk).unwrap_or(0);
            if !chunk.is_empty() {
                return;
            }
        }
    }
}

impl Handler for Sender {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.ticks = turn.open_stream(Direction::Unidirectional);
        self.ticks.iter().for_each(|&stream| turn.set_priority(stream, 1));
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let (time, flow) = (self.time(turn), &self.shared.flow);
        if let Some(stream) = self.ticks.filter(|_| flow.has_ticks) {
            let mut tick = [0; TICK_LEN];
            tick[..8].copy_from_slice(&time.to_be_bytes());
            _ = turn.post(stream, &tick);
        }
        let mut wait = TICK_PERIOD;
        match flow.transfers.get(self.next_transfer).filter(|_| self.transfer.is_none()) {
            Some(next) if next.span.start <= time => {
                self.transfer = turn.open_stream(Direction::Unidirectional).map(|it| (it, next.len, next.span.end));
                self.next_transfer += 1;
                self.push(turn);
            }
            Some(next) => wait = wait.min(next.span.start - time),
            None => {}
        }
        turn.set_timer(Some(turn.now() + wait));
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, _: StreamId) {
        self.push(turn);
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.shared.outcome().error = Some(error.clone());
    }
}

pub(super) struct Receiver(pub Shared);

impl Handler for Receiver {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let (time, mut outcome) = (turn.now() - self.0.start, self.0.outcome());
        let mut taken = data.len();
        if stream.index() == 0 {
            let (ticks, rest) = data.as_chunks::<TICK_LEN>();
            let made = ticks.iter().filter_map(|tick| Some(u64::from_be_bytes(*tick.first_chunk()?)));
            outcome.ticks.extend(made.map(|made| (made, time - made)));
            taken -= rest.len();
        } else if fin {
            outcome.finished.push(time);
        }
        outcome.bytes.resize((time / SLOT) as usize + 1, 0);
        outcome.bytes[(time / SLOT) as usize] += taken as u64;
        taken
    }
}
