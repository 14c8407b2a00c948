//! What the phones sent and got. All times are Unix microseconds from one clock that never steps.

use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

pub type Time = u64;
pub const SECOND: Time = 1_000_000;

pub fn now() -> Time {
    static START: LazyLock<(Duration, Instant)> = LazyLock::new(|| (UNIX_EPOCH.elapsed().unwrap(), Instant::now()));
    (START.0 + START.1.elapsed()).as_micros() as Time
}

/// The stream that sent it, and its number there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message(pub u32, pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
pub enum Device {
    /// Moorline on UDP.
    Udp,
    /// Moorline's own client of WebTransport.
    Session,
    /// Moorline through a ferry.
    Tcp,
    /// Moorline on Wi-Fi and a cellular network, and through a ferry when neither carries UDP.
    TwoNetworks,
    Quinn,
    Chromium,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Way {
    Unmetered,
    Metered,
    Tcp,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Manner {
    /// Changes its address every few seconds, if it can. It has an echo and a tick, as leavers and slow ones do.
    Player,
    /// Leaves its room by FIN every few seconds, and joins again.
    Leaver,
    /// Closes its connection every few seconds, right after a burst, and dials again.
    Closer,
    /// Reads only now and then.
    Slow,
    /// Sends bursts that are longer than a publisher may have unconfirmed.
    Flooder,
    /// Speaks through a gateway's `Publisher`, and hears only whether that was confirmed. It needs the store's gateway.
    GameServer,
    Listener,
    /// A listener that leaves last.
    Witness,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Room(u64),
    Echo,
    Tick,
    /// One message and a FIN, answered like an echo. Only a gateway with a store knows it.
    Request,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum StreamEnd {
    Fin,
    Reset(u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Stream {
    /// Unique in the record.
    pub id: u32,
    pub kind: Kind,
    pub opened: Time,
    pub greeted: Option<Time>,
    /// When each message was made.
    pub sent: Vec<Time>,
    pub lens: Vec<u16>,
    pub finished: Option<Time>,
    /// With the code. Only Moorline phones note it.
    pub stopped: Option<(u64, Time)>,
    pub got: Vec<(Message, Time)>,
    /// Messages whose bytes were not their sender's.
    pub damaged: u32,
    /// `None` if its connection ended first.
    pub end: Option<(StreamEnd, Time)>,
}

impl Stream {
    pub fn answered(&self) -> Option<Time> {
        self.end.filter(|(end, _)| *end == StreamEnd::Fin).map(|(_, at)| at)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum End {
    /// The phone closed, and all that it had sent was acknowledged.
    Delivered,
    /// The phone closed, and was told that some of it may be lost.
    Undelivered,
    /// The phone closed, on a stack that does not wait for delivery.
    Abandoned,
    Drained,
    Reset,
    TimedOut,
    /// It was still waiting long after the last fault.
    Stalled,
    Other(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Connection {
    pub phone: u32,
    pub manner: Manner,
    pub device: Device,
    pub dialled: Time,
    /// Each change of a Moorline phone's route.
    pub ways: Vec<(Way, Time)>,
    pub established: Option<Time>,
    pub streams: Vec<Stream>,
    pub end: End,
    pub ended: Time,
}

impl Connection {
    pub fn last_got(&self) -> Option<Time> {
        self.streams.iter().filter_map(|it| it.got.last()).map(|&(_, at)| at).max()
    }
}
