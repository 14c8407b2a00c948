//! What starting a server and starting a client have in common.

use crate::driver::Signals;
use crate::tls_pool::ThreadPool;
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::ENVELOPE_OVERHEAD_V6;
use moorline_core::wire::DATAGRAM_SIZE_MIN;
use moorline_core::{ConfigError, EndpointConfig, TapFactory};
use moorline_io::{Cpus, Io, SocketOptions};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use thiserror::Error;

pub(crate) const WORKERS_MAX: usize = 256;
/// What Ethernet carries over IPv4. A peer may send this much however little we send.
const ETHERNET_PAYLOAD: usize = 1472;

/// Why a server or a client could not start.
#[derive(Debug, Error)]
#[non_exhaustive]
pub enum BindError {
    /// Another server or program has the address.
    #[error("cannot bind {0}: the address is already in use")]
    InUse(SocketAddr),
    /// The system refused a socket or a thread.
    #[error("cannot bind {address}: {error}")]
    System {
        /// The address asked for.
        address: SocketAddr,
        /// What the system said.
        error: io::Error,
    },
    /// A listener from [`ServerBuilder::tcp_listener`](crate::ServerBuilder::tcp_listener) cannot be bound.
    #[error("cannot listen for TCP on {address}: {error}")]
    TcpListener {
        /// The address asked for.
        address: SocketAddr,
        /// What the system said.
        error: io::Error,
    },
    /// The server at the address has not handed over, and serves on.
    #[error("cannot take over {address}: {error}")]
    TakeOver {
        /// The address asked for.
        address: SocketAddr,
        /// Why not.
        error: io::Error,
    },
    /// The server cannot take its place in its cluster.
    #[error("cannot join the cluster: {0}")]
    Cluster(io::Error),
    /// A setting is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
}

impl BindError {
    pub(crate) fn at(address: SocketAddr) -> impl Fn(io::Error) -> Self + Copy {
        move |error| match error.kind() {
            io::ErrorKind::AddrInUse => Self::InUse(address),
            _ => Self::System { address, error },
        }
    }
}

/// Puts something between a worker and its datapath. Tests inject socket faults with it.
pub(crate) type Decorator = Arc<dyn Fn(Box<dyn Io>) -> Box<dyn Io> + Send + Sync>;

pub(crate) enum Pin {
    Never,
    Always,
    ToOwnCpus,
}

pub(crate) struct Settings {
    pub workers: usize,
    pub pin: Pin,
    pub own_threads: bool,
    pub config: EndpointConfig,
    pub portable_sockets: bool,
    pub taps: Option<Arc<dyn TapFactory>>,
    #[cfg(feature = "qlog")]
    pub qlog_dir: Option<std::path::PathBuf>,
    pub decorate: Decorator,
}

impl Settings {
    pub fn new(workers: usize) -> Self {
        Self {
            workers: workers.min(WORKERS_MAX),
            pin: Pin::Never,
            own_threads: false,
            config: EndpointConfig::default(),
            portable_sockets: false,
            taps: None,
            #[cfg(feature = "qlog")]
            qlog_dir: None,
            decorate: Arc::new(|io| io),
        }
    }

    pub fn pins(&self) -> bool {
        match self.pin {
            Pin::Never => false,
            Pin::Always => true,
            Pin::ToOwnCpus => Cpus::allowed().are_filled_by(self.workers),
        }
    }

    /// Checks the settings, and says what they need from the sockets.
    pub fn socket_options(&self, local_addresses: bool) -> Result<SocketOptions, ConfigError> {
        if !(1..=WORKERS_MAX).contains(&self.workers) {
            return Err(ConfigError(format!("workers must be from 1 to {WORKERS_MAX}").into()));
        }
        self.config.validate()?;
        Ok(SocketOptions {
            portable: self.portable_sockets,
            local_addresses,
            coalesces: false,
            ecn: self.config.transport.ecn,
            receive_size_max: self.receive_size_max(),
        })
    }

    /// The largest datagram that a worker must be able to receive.
    fn receive_size_max(&self) -> usize {
        usize::from(self.config.transport.datagram_size_max).max(ETHERNET_PAYLOAD) + ENVELOPE_OVERHEAD_V6
    }

    pub fn endpoint_setup(
        &self,
        signals: &[Arc<Signals>],
        options: SocketOptions,
    ) -> Result<EndpointSetup, ConfigError> {
        let mut setup = EndpointSetup::new(self.workers);
        setup.config = self.config.clone();
        if options.is_portable() {
            // Not every system lets these sockets forbid fragmentation, so an MTU probe would prove nothing.
            setup.config.transport.datagram_size_max = DATAGRAM_SIZE_MIN as u16;
            setup.config.transport.ecn = false;
        }
        #[cfg(target_os = "linux")]
        if moorline_io::cannot_forbid_fragments() {
            setup.config.transport.datagram_size_max = DATAGRAM_SIZE_MIN as u16;
        }
        setup.wakers = signals.iter().map(|signals| signals.clone().into()).collect();
        setup.tls_pool = Some(Arc::new(ThreadPool::new()));
        setup.taps = self.taps.clone();
        #[cfg(feature = "qlog")]
        if let (None, Some(directory)) = (&self.taps, &self.qlog_dir) {
            setup.taps = Some(crate::diagnostics::qlog::taps(directory)?);
        }
        Ok(setup)
    }
}

/// The builder methods that servers and clients share.
macro_rules! shared_builder_methods {
    () => {
        /// Whether to pin each worker to one of the CPUs that the calling thread may use, in order. Off,
        /// since a library shares its cores. Pin when they are yours: it cuts delay under load. Linux only.
        pub fn pin(mut self, pin: bool) -> Self {
            self.settings.pin = if pin { crate::bind::Pin::Always } else { crate::bind::Pin::Never };
            self
        }

        /// Pins the workers only if the CPUs are evidently theirs: there is one worker for each CPU that the calling
        /// thread may use, and no quota limits the process to a share of those.
        pub fn pin_to_own_cpus(mut self) -> Self {
            self.settings.pin = crate::bind::Pin::ToOwnCpus;
            self
        }

        /// Whether the workers behind async handles always stay on their own threads. Off: on Linux, a worker that is
        /// not pinned runs as a task on the tokio runtime that awaits `connect` or `accept`, while its load is light and
        /// the runtime is prompt. That saves most of a request's time and wake-ups (journal/worker-as-a-task.md). Turn
        /// this on for a runtime whose tasks often block, or that has no I/O driver while another has one.
        ///
        /// An `admit` hook or a handler also keeps a worker on its thread. If tokio shares the workers' CPUs and your tasks
        /// are light, give it few threads.
        pub fn own_threads(mut self, own_threads: bool) -> Self {
            self.settings.own_threads = own_threads;
            self
        }

        /// Replaces the default limits and timeouts.
        pub fn config(mut self, config: moorline_core::EndpointConfig) -> Self {
            self.settings.config = config;
            self
        }

        /// Whether to use, on Linux too, the plain sockets that other platforms get. They have no
        /// batching, steering, ECN, MTU discovery or choice of source address. Off. Turn it on to test what those
        /// platforms do.
        pub fn portable_sockets(mut self, portable: bool) -> Self {
            self.settings.portable_sockets = portable;
            self
        }

        /// Writes a qlog trace of each connection into this directory, for its owner alone. It is slow, so it
        /// suits a few connections. Traces end early while the disk is 16 MiB behind, and after 1 GiB in all.
        /// After a take-over, a trace goes on in a new file.
        #[cfg(feature = "qlog")]
        pub fn qlog_dir(mut self, path: impl Into<std::path::PathBuf>) -> Self {
            self.settings.qlog_dir = Some(path.into());
            self
        }

        /// Shows each connection's packets and events to an observer, in place of any qlog trace.
        pub fn taps(mut self, taps: std::sync::Arc<dyn moorline_core::TapFactory>) -> Self {
            self.settings.taps = Some(taps);
            self
        }
    };
}
pub(crate) use shared_builder_methods;
