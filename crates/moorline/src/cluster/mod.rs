//! A cluster that runs itself: see [`ServerBuilder::join_cluster`], and docs/cluster.md.
//!
//! The functions here are an operator's. Each names one gateway by its usual address, proves the keyring, and blocks for
//! a few seconds at most. [`remove`] and [`recover`] also name the cluster, since another may have the same keyring.

mod control;

pub(crate) use control::{Control, Readiness};
pub use moorline_control::operator::*;
pub use moorline_control::{Monitor, Standing};
pub use moorline_core::cluster::Expulsion;

use crate::{Server, ServerBuilder};
use std::net::SocketAddr;
use std::time::Duration;

/// How a server finds its cluster, and what it says of itself there.
#[derive(Clone, Debug)]
#[must_use]
pub struct Join {
    seeds: Vec<String>,
    zone: String,
    address: Option<SocketAddr>,
    number_timeout: Duration,
}

impl Join {
    /// Each seed is another gateway's `HOST:PORT`, or several with commas between them. A name may stand for many, and is looked up again and again. One that
    /// answers is enough, and all gateways may have the same seeds.
    pub fn seeds(seeds: impl IntoIterator<Item = impl ToString>) -> Self {
        let seeds = seeds.into_iter().map(|seed| seed.to_string()).collect();
        Self { seeds, zone: String::new(), address: None, number_timeout: Duration::MAX }
    }

    /// Gateways that may fail together have the same zone. Copies and votes are spread over the zones.
    pub fn zone(mut self, name: impl Into<String>) -> Self {
        self.zone = name.into();
        self
    }

    /// Where the other gateways reach this one. By default that is where it listens, and for a wildcard address, the IP
    /// that the host uses toward a seed.
    pub fn advertise(mut self, address: SocketAddr) -> Self {
        self.address = Some(address);
        self
    }

    /// How long a first start may wait for the cluster to give it a number. By default there is no limit.
    pub fn number_timeout(mut self, limit: Duration) -> Self {
        self.number_timeout = limit;
        self
    }
}

impl ServerBuilder {
    /// Makes this server a gateway of the cluster that its seeds are in. Its [groups](crate::Endpoint::group) then
    /// span the cluster, and packets for the others' connections are forwarded to them.
    ///
    /// It needs Linux, a [keyring](Self::keyring), and a [state directory](Self::state_dir) of its own that outlives the
    /// process. No server founds a cluster by itself: call [`init`] once, for any of them.
    ///
    /// Without a [number](Self::gateway_id), the cluster gives one to the state directory. **The first start then blocks
    /// until it has**, so [`init`] must be called from another thread or process. Later starts never wait.
    ///
    /// A server answers no dial until it is admitted, unless it has restarted on its own directory and at its old address.
    ///
    /// With portable sockets, or one that you supply, the workers pass Raft's messages on, so a stuck or flooded worker makes
    /// its gateway look dead.
    ///
    /// Raft's own log lines have the target `openraft`, and are best filtered out.
    pub fn join_cluster(mut self, join: Join) -> Self {
        self.join = Some(join);
        self
    }
}

impl Server {
    /// How it stands with its cluster's Raft group, if it has [joined](ServerBuilder::join_cluster) one.
    pub fn cluster_monitor(&self) -> Option<Monitor> {
        self.control.as_deref().map(Control::monitor)
    }

    /// Why its cluster has shut it down, if that has happened. The process should then exit with an error.
    pub fn expulsion(&self) -> Option<Expulsion> {
        self.endpoint().cluster()?.expulsion()
    }
}
