//! Every constant by which a partition shares out its time. `journal/scheduler.md` has the measurements.

use crate::{MILLISECOND, Micros, SECOND};

/// The longest that any one kind of work holds up the others, and the longest pause. It is about one full outbox, and
/// a twentieth of the delay budget.
pub const SLICE: Micros = 500;
/// A class of flows that has gone unserved this long gets a slice, whatever else waits: a fifth of the time.
pub const PATIENCE: Micros = 4 * SLICE;
/// The same for new handshakes: a tenth of the time, which is twice what Harbor's churn needs.
pub const HANDSHAKE_PATIENCE: Micros = 9 * SLICE;
/// Work that has waited this long is late. It is the delay budget at p99.
pub const LATE: Micros = 10 * MILLISECOND;
/// Light work that waits this long means that the allowances add up to more than the worker has. It is P1's slack.
pub const OVERDUE: Micros = 50 * MILLISECOND;
/// A worker that is less busy than this, in thousandths, has time to spare. Queues begin to form above it.
pub const BUSY_PERMILLE: u32 = 650;
/// How often a worker measures how busy it is: many rounds, and short beside the time that a surge lasts.
pub const LOAD_PERIOD: Micros = 50 * MILLISECOND;

/// The price of a message in or out, in microseconds of a core. A datagram that is sent costs one more.
pub const MESSAGE: u32 = 6;
/// How long a flow's habit takes to form or fade.
pub const HABIT_TIME: Micros = 2 * SECOND;
/// A flow is allowed this many times its habit, which covers the swings of a Poisson stream.
pub const HEADROOM: f32 = 2.0;
/// No habit earns more work a second than this: a two-hundredth of a core, or 800 messages.
pub const ALLOWANCE_MAX: f32 = 5_000.0;
/// A flow is rising once it owes two messages and this much of its allowance.
pub const RISING_DEBT: Micros = 50 * MILLISECOND;
/// It can be heavy once it owes this many times as much.
pub const HEAVY_FACTOR: f32 = 5.0;
/// The heavy flows' turns are cut short so that all get one in about this time, far within P5's 3 s.
pub const HEAVY_ROUND: Micros = 500 * MILLISECOND;
/// Datagrams that may wait unopened for one connection's turn: about a slice of work.
pub const DEFERRED_DATAGRAMS_MAX: u16 = 128;
/// Past this for a whole partition, each connection keeps only its oldest and its newest.
pub const DEFERRED_BYTES_MAX: usize = 32 << 20;
