//! The application at one end of a connection: random calls, each reported to the checker.
//!
//! It never tries again on a hunch. A blocked call is repeated only after the wake-up that it was promised.

mod actions;
mod draining;
mod handler;
mod sending;

pub(crate) use actions::Action;
pub(crate) use handler::AppHandler;

use crate::check::{Call, End, Recorder};
use crate::choice::Weighted;
use crate::world::Threads;
use moorline_core::{ConnectionRef, Direction, StreamId, TransportConfig, Turn};
use rand::Rng;
use rand::rngs::StdRng;
use sending::Sending;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// Stream codes that differ from each other and from the transport's own.
const RESET_CODE: u64 = 11;
const STOP_CODE: u64 = 12;
const CLOSE_CODE: u64 = 13;

/// What a call costs, where a worker makes or gets it.
const CALL_NS: u64 = 500;

/// How the applications of one run behave.
#[derive(Clone, Debug)]
pub(crate) struct Habits {
    pub actions: Weighted<Action>,
    pub tick: Action,
    pub size_max: usize,
    pub reply_share: f64,
    pub partial_read_share: f64,
    /// Most of them set a receive rate.
    pub limits_rate: bool,
    /// They leave some streams unread until several windows have come, so those windows must grow.
    pub awaits_messages: bool,
}

/// A run takes its applications through these in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Random,
    /// Nothing new is begun, and everything is read.
    Quiescing,
    /// Every stream is finished.
    Finishing,
    Closing,
}

#[derive(Default)]
struct Reading {
    is_paused: bool,
    has_unread: bool,
    /// It takes nothing until so many bytes are offered, or the last.
    awaited_len: usize,
    /// The credit not yet returned, if this reader returns it itself.
    owed: Option<usize>,
}

#[derive(Clone)]
pub(crate) struct App(Arc<Mutex<State>>);

struct State {
    this: Weak<Mutex<State>>,
    end: End,
    recorder: Recorder,
    threads: Threads,
    rng: StdRng,
    habits: Arc<Habits>,
    transports: Arc<[TransportConfig; 2]>,
    partitions: usize,
    stage: Stage,
    /// From the connection's establishment on, and kept after its end, as a careless application would.
    handle: Option<ConnectionRef>,
    is_confirmed: bool,
    is_closed: bool,
    sendings: BTreeMap<StreamId, Sending>,
    readings: BTreeMap<StreamId, Reading>,
    /// The streams that it waits to open, by direction.
    opens_wanted: [u32; 2],
    match_stream: Option<StreamId>,
    requests: BTreeSet<StreamId>,
    drain_manner: draining::Manner,
    replies_left: u32,
    late_calls_left: u32,
    mail_sent: u64,
    datagrams_sent: u64,
    addresses_used: u8,
}

/// What an application needs from its run.
#[derive(Clone)]
pub(crate) struct Surroundings {
    pub recorder: Recorder,
    pub threads: Threads,
    pub habits: Arc<Habits>,
    /// By side.
    pub transports: Arc<[TransportConfig; 2]>,
}

impl App {
    pub fn new(surroundings: Surroundings, end: End, rng: StdRng, partitions: usize) -> Self {
        let Surroundings { recorder, threads, habits, transports } = surroundings;
        let drain_manner = draining::Manner::draw(&rng);
        Self(Arc::new_cyclic(|this| {
            Mutex::new(State {
                this: this.clone(),
                end,
                recorder,
                threads,
                rng,
                habits,
                transports,
                partitions,
                stage: Stage::Random,
                handle: None,
                is_confirmed: false,
                is_closed: false,
                sendings: BTreeMap::new(),
                readings: BTreeMap::new(),
                opens_wanted: [0; 2],
                match_stream: None,
                requests: BTreeSet::new(),
                drain_manner,
                replies_left: 40,
                late_calls_left: 3,
                mail_sent: 0,
                datagrams_sent: 0,
                addresses_used: 1,
            })
        }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether it has a connection, or has only lately lost it.
    pub fn is_worth_calling(&self) -> bool {
        let state = self.state();
        state.handle.is_some() && state.late_calls_left > 0
    }

    /// Makes one random call from an application thread.
    pub fn act(&self) {
        let mut state = self.state();
        state.late_calls_left = state.late_calls_left.saturating_sub(state.is_closed.into());
        if state.stage == Stage::Random {
            let action = state.draw_action();
            state.perform(action, None);
        }
    }

    /// Sends a small message on a stream that it keeps for those.
    pub fn tick(&self) {
        let mut state = self.state();
        if state.stage == Stage::Random && !state.is_closed {
            let tick = state.habits.tick;
            state.perform(tick, None);
        }
    }

    /// Has a client go on to its next address.
    pub fn migrate(&self) {
        let mut state = self.state();
        if state.stage == Stage::Random && !state.is_closed {
            state.perform(Action::Migrate, None);
        }
    }

    /// Makes the same kind of call from inside a turn of `other`'s connection, as a relay does.
    pub fn act_from(&self, other: &Self) {
        let (handle, this) = (other.state().handle.clone(), self.clone());
        handle.and_then(|handle| handle.run(move |_| this.act()).ok());
    }

    /// Goes on to `stage`. It disturbs the connection only if it has to, since that could hide a stall.
    pub fn advance(&self, stage: Stage) {
        let mut state = self.state();
        state.stage = stage;
        let is_behind =
            state.readings.values().any(|reading| reading.has_unread || reading.owed.is_some_and(|n| n > 0));
        match stage {
            Stage::Quiescing if is_behind => state.perform(Action::CatchUp, None),
            Stage::Finishing => state.perform(Action::FinishAll, None),
            Stage::Closing => state.close(None),
            Stage::Random | Stage::Quiescing => {}
        }
    }

    /// Something that it waits for.
    pub fn unmet(&self) -> Option<String> {
        let state = self.state();
        let (end, is_finishing) = (state.end, state.stage >= Stage::Finishing);
        let mut sendings = state.sendings.iter().filter(|(_, sending)| !sending.has_missed_end);
        if let Some((stream, _)) = sendings.find(|(_, sending)| sending.is_waiting() || is_finishing) {
            Some(format!("{end}'s writer of stream {stream} was never woken"))
        } else if state.is_closed || state.handle.is_none() {
            None
        } else if is_finishing && state.waits_to_open() {
            Some(format!("{end} still waits to open a stream"))
        } else {
            (state.stage == Stage::Closing).then(|| format!("{end} was never told of the connection's end"))
        }
    }
}

impl State {
    fn note(&self, call: Call<'_>) {
        self.threads.spend(CALL_NS);
        self.recorder.note_call(self.end, call);
    }

    /// A peer may allow no streams at all.
    fn waits_to_open(&self) -> bool {
        let peer = &self.transports[self.end.side.peer() as usize];
        let limits = [
            (Direction::Bidirectional, peer.bidirectional_streams),
            (Direction::Unidirectional, peer.unidirectional_streams),
        ];
        limits.into_iter().any(|(direction, limit)| limit > 0 && self.opens_wanted[direction as usize] > 0)
    }

    fn open_wanted(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        while self.opens_wanted[direction as usize] > 0 {
            let Some(stream) = turn.open_stream(direction) else { return };
            self.opens_wanted[direction as usize] -= 1;
            self.adopt(turn, stream);
            if self.rng.random_bool(0.7) && self.stage == Stage::Random {
                self.send_some(Some(turn), stream);
            }
        }
    }

    /// Takes charge of both halves of a new stream.
    fn adopt(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let (is_ours, is_two_way) =
            (stream.initiator() == self.end.side, stream.direction() == Direction::Bidirectional);
        self.say_if_lasting(turn, stream);
        if !is_ours || is_two_way {
            let (config, len) = (turn.config(), 5 * turn.config().stream_window as usize);
            let fits = config.receive_limit.is_none() && len <= config.stream_window_max.min(8 << 20) as usize;
            let awaits = self.habits.awaits_messages && fits && stream.index().is_multiple_of(2);
            self.readings.insert(stream, Reading { awaited_len: if awaits { len } else { 0 }, ..Reading::default() });
        }
        if is_ours || is_two_way {
            self.sendings.insert(stream, Sending::default());
            if self.stage >= Stage::Finishing {
                self.send_some(Some(turn), stream);
                self.finish(Some(turn), stream);
            }
        }
    }

    /// Reads what it has left unread, and returns the credit that it owes.
    fn catch_up(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let Some(reading) = self.readings.get_mut(&stream) else { return };
        reading.is_paused = false;
        if let Some(owed) = &mut reading.owed {
            turn.return_credit(stream, std::mem::take(owed));
        }
        if reading.has_unread {
            turn.offer_again(stream);
            self.note(Call::Resumed(stream));
        }
    }

    fn end_reading(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if self.readings.remove(&stream).is_some_and(|reading| reading.owed.is_some()) {
            turn.stop(stream, STOP_CODE);
        }
    }
}
