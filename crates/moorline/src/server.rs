//! The side that accepts connections.

use crate::bind::{BindError, Settings, shared_builder_methods};
use crate::driver::{Driver, Signals};
use crate::hints::Hints;
use crate::sys;
use crate::worker_pool::WorkerPool;
use moorline_core::driver::{Replay, SendStealing, Worker};
use moorline_core::keys::{Identity, Keyring};
use moorline_core::tls::ServerTls;
use moorline_core::{ConfigError, Endpoint, Metric, Service};
use moorline_io::Local;
use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io, thread};

/// How a server's datagrams reach the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum Datapath {
    /// The kernel's UDP sockets.
    #[default]
    Udp,
    /// AF_XDP sends, but for bulk data and whatever does not leave by an Ethernet device. UDP sockets still receive.
    /// It needs Linux and `CAP_NET_RAW`.
    ///
    /// Small messages take about a quarter less CPU (journal/af-xdp.md). It is not the default because what it sends
    /// bypasses the host's firewall, NAT, IPsec and traffic shaping. Choose it where the port needs none of them.
    Xdp,
}

/// Sets up a [`Server`].
#[must_use]
pub struct ServerBuilder {
    pub(crate) settings: Settings,
    tls: ServerTls,
    keyring: Option<Keyring>,
    gateway_id: Option<u16>,
    siblings: Option<HashMap<u16, SocketAddr>>,
    datapath: Datapath,
    restart_hints: bool,
    state_dir: Option<PathBuf>,
}

impl ServerBuilder {
    /// The number of threads, each with its own share of the connections. One for each available CPU.
    pub fn workers(mut self, workers: usize) -> Self {
        self.settings.workers = workers;
        self
    }

    shared_builder_methods!();

    /// How datagrams reach the network. If AF_XDP cannot start, neither does the server, and the error says why.
    pub fn datapath(mut self, datapath: Datapath) -> Self {
        self.datapath = datapath;
        self
    }

    /// The secrets behind connection IDs, resets, tokens and tickets. Without a keyring they are
    /// random, and after a restart the old connections end only by timeout.
    pub fn keyring(mut self, keyring: Keyring) -> Self {
        self.keyring = Some(keyring);
        self
    }

    /// This server's number among those that share its keyring. No two live servers may have the
    /// same one. Without a number, the host name, address and port tell them apart.
    pub fn gateway_id(mut self, id: u16) -> Self {
        self.gateway_id = Some(id);
        self
    }

    /// The other gateways' own addresses, by number. Packets for their connections are then forwarded
    /// to them. It needs a keyring and a number.
    pub fn siblings(mut self, siblings: HashMap<u16, SocketAddr>) -> Self {
        self.siblings = Some(siblings);
        self
    }

    /// Whether to keep each peer's address and connection ID in a file, so that after a crash the next
    /// server on this address can reset them all at once. On, but it does nothing without a keyring.
    pub fn restart_hints(mut self, keep: bool) -> Self {
        self.restart_hints = keep;
        self
    }

    /// Where restart hints are kept: `/dev/shm/moorline-UID` on Linux, and under the temporary
    /// directory elsewhere. A disk that is slow, full or frozen only leaves them stale or missing.
    pub fn state_dir(mut self, path: impl Into<PathBuf>) -> Self {
        self.state_dir = Some(path.into());
        self
    }

    /// Binds the address and starts the workers, which give each established connection to `service`.
    pub fn serve(self, address: SocketAddr, service: impl Service) -> Result<Server, BindError> {
        self.start(Local::Address(address), service)
    }

    /// Like [`Self::serve`], on a socket that is bound already, as one from a service manager is. The server makes it
    /// non-blocking. One socket cannot be steered: the first worker receives for all, and handshakes share its buffer.
    pub fn serve_on(self, socket: UdpSocket, service: impl Service) -> Result<Server, BindError> {
        self.start(Local::Supplied(socket), service)
    }

    /// Like [`Self::serve`], but starts no worker. The host runs each [`Driver`] on a thread of its own choosing.
    pub fn serve_hosted(self, address: SocketAddr, service: impl Service) -> Result<(Server, Vec<Driver>), BindError> {
        self.open(Local::Address(address), service)
    }

    pub(crate) fn start(self, local: Local, service: impl Service) -> Result<Server, BindError> {
        let (pin, own_threads) = (self.settings.pins(), self.settings.own_threads);
        let (mut server, drivers) = self.open(local, service)?;
        server.pool.spawn(drivers, pin, own_threads).map_err(BindError::at(server.local_addr))?;
        Ok(server)
    }

    fn open(self, local: Local, service: impl Service) -> Result<(Server, Vec<Driver>), BindError> {
        let address = local.address();
        let options = self.settings.socket_options(address.ip().is_unspecified())?;
        if self.siblings.is_some() && (self.keyring.is_none() || self.gateway_id.is_none()) {
            return Err(ConfigError("forwarding to siblings needs a keyring and a gateway number".into()).into());
        }
        let failed = BindError::at(address);
        let (socket, open): (_, fn(_, _, _) -> _) = match local {
            Local::Address(address) => (sys::bind_server(address, options).map_err(failed)?, sys::open_server),
            Local::Supplied(socket) => (socket.into(), sys::open_supplied),
        };
        let local_addr = sys::local_addr(&socket).map_err(failed)?;
        let (datapaths, steer) = open(socket, self.settings.workers, options).map_err(failed)?;
        let datapaths = match self.datapath {
            Datapath::Udp => datapaths,
            #[cfg(target_os = "linux")]
            Datapath::Xdp if !options.is_portable() => sys::send_by_xdp(datapaths, local_addr).map_err(failed)?,
            Datapath::Xdp => return Err(ConfigError("AF_XDP needs Linux, and not portable sockets".into()).into()),
        };
        let datapaths = Vec::from_iter(datapaths.into_iter().map(&*self.settings.decorate));
        let signals = Vec::from_iter(datapaths.iter().map(|io| Signals::new(io.waker())));
        let (hints, replays) = self.open_hints(local_addr).transpose().map_err(failed)?.unzip();

        let mut setup = self.settings.endpoint_setup(&signals, options)?;
        setup.server = Some((self.tls, Arc::new(service)));
        setup.hints = hints.as_ref().map(Hints::recorder);
        setup.identity = self.gateway_id.map_or_else(|| unnumbered(local_addr), Identity::Numbered);
        setup.keyring = self.keyring.unwrap_or(setup.keyring);
        let taps = setup.taps.clone();
        let (endpoint, partitions) = Endpoint::new(setup)?;
        steer(&endpoint.steering());
        if let Some(siblings) = self.siblings {
            endpoint.set_siblings(siblings);
        }

        let (mut replays, mut stealing) = (replays.into_iter().flatten(), SendStealing::among(self.settings.workers));
        let drivers = partitions.into_iter().zip(datapaths).zip(&signals).map(|((partition, io), signals)| {
            let worker =
                Worker::new(partition, sys::now()).with_replay(replays.next()).with_send_stealing(stealing.next());
            Driver::new(worker, io, signals.clone())
        });
        let drivers = drivers.collect();
        Ok((Server { pool: WorkerPool::new(endpoint, signals, taps), local_addr, _hints: hints }, drivers))
    }

    fn open_hints(&self, address: SocketAddr) -> Option<io::Result<(Hints, Vec<Replay>)>> {
        let directory = self.state_dir.clone().unwrap_or_else(sys::default_state_dir);
        let is_useful = self.restart_hints && self.keyring.is_some();
        is_useful.then(|| Hints::open(&directory, address, self.gateway_id, self.settings.workers))
    }
}

fn unnumbered(address: SocketAddr) -> Identity {
    Identity::Unnumbered([gethostname::gethostname().as_encoded_bytes(), format!(" {address}").as_bytes()].concat())
}

/// A running server. Dropping it ends every connection at once, as [`Server::shut_down`] does.
#[must_use = "dropping a server shuts it down"]
pub struct Server {
    // Dropped in this order: the hints go only once the peers have been told.
    pub(crate) pool: WorkerPool,
    local_addr: SocketAddr,
    _hints: Option<Hints>,
}

impl Server {
    /// Starts setting one up.
    pub fn builder(tls: ServerTls) -> ServerBuilder {
        ServerBuilder {
            settings: Settings::new(thread::available_parallelism().map_or(1, usize::from)),
            tls,
            keyring: None,
            gateway_id: None,
            siblings: None,
            datapath: Datapath::Udp,
            restart_hints: true,
            state_dir: None,
        }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// Its metrics, and the settings that can change while it runs.
    pub fn endpoint(&self) -> &Endpoint {
        self.pool.endpoint()
    }

    /// Its liveness and readiness, for a supervisor or a balancer to check.
    pub fn health(&self) -> crate::Health {
        self.pool.health()
    }

    /// Refuses new connections from now on. The established ones carry on.
    pub fn stop(&self) {
        self.endpoint().stop_accepting();
    }

    /// Refuses new connections, and closes the established ones gracefully with code 0: `per_second`
    /// of them, or more if the deadline needs it. Those left at the deadline are aborted.
    ///
    /// It blocks until none is left, so a handler must call [`Endpoint::drain`] instead.
    pub fn drain(&self, per_second: u32, deadline: Duration) {
        self.drain_with_code(per_second, deadline, 0);
    }

    /// Like [`Self::drain`], with the code that clients hear.
    pub fn drain_with_code(&self, per_second: u32, deadline: Duration, code: u64) {
        self.endpoint().drain(per_second, deadline, code);
        while !self.pool.is_finished() || self.endpoint().total(Metric::Connections) != 0 {
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// Ends every connection now, without waiting for delivery. It returns once the peers have been
    /// told and the address is free.
    pub fn shut_down(self) {}
}

impl fmt::Debug for Server {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Server").field("local_addr", &self.local_addr).finish_non_exhaustive()
    }
}
