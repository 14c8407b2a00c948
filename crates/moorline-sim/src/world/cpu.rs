//! What work costs, and the clock that a worker reads.

use super::{SECOND, Threads};
use moorline_core::driver::Clock;
use moorline_core::{Endpoint, Instant, Metric};

/// The price of each kind of work, in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Costs {
    /// Reading, opening and applying a datagram.
    pub receive_ns: u64,
    /// Building a transmit, and its system call.
    pub send_ns: u64,
    /// Copying and protecting 1,000 bytes, either way.
    pub kilobyte_ns: u64,
    /// The TLS work of a new connection. One that comes from another partition is charged as much.
    pub handshake_ns: u64,
}

impl Costs {
    /// Work takes no time, so a test can say exactly when something must happen.
    pub const FREE: Self = Self { receive_ns: 0, send_ns: 0, kilobyte_ns: 0, handshake_ns: 0 };
    /// About what a gateway pays on UDP sockets.
    pub const GATEWAY: Self = Self { receive_ns: 2_500, send_ns: 5_500, kilobyte_ns: 1_000, handshake_ns: 150_000 };
}

/// The clock during one step: its start, plus the price of the work so far.
pub(super) struct StepClock<'a> {
    pub threads: &'a Threads,
    pub endpoint: &'a Endpoint,
    pub partition: usize,
    pub handshake_ns: u64,
    /// The partition's connections at the last reading.
    pub connections: u64,
    /// How many have been charged for in this step.
    pub new_connections: u64,
    pub lag: u64,
    pub unix_origin_s: u64,
}

impl Clock for StepClock<'_> {
    fn now(&mut self) -> Instant {
        let connections = self.endpoint.metrics(self.partition).get(Metric::Connections);
        let new = connections.saturating_sub(std::mem::replace(&mut self.connections, connections));
        self.new_connections += new;
        self.threads.spend(new * self.handshake_ns);
        Instant(self.threads.worked_until().0 - self.lag)
    }

    fn unix_us(&mut self) -> u64 {
        self.unix_origin_s * SECOND + (self.threads.now().0 - self.lag)
    }
}
