//! The side that makes connections.

use crate::bind::{BindError, Settings, shared_builder_methods};
use crate::driver::{Driver, Signals};
use crate::link::{Link, Linked};
use crate::resolver::SystemResolver;
use crate::sys;
use crate::take_over::Dialler;
use crate::worker_pool::WorkerPool;
use moorline_core::driver::Worker;
use moorline_core::tls::ClientTls;
use moorline_core::{
    ConfigError, ConnectionRef, Dial, DialError, Endpoint, FailoverConfig, FailoverRef, Handler, Network, Resolver,
    Service,
};
use moorline_io::{Bindings, Local};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::{fmt, io};

type MakeLink = Box<dyn Fn(usize) -> Box<dyn Link>>;

/// Sets up a [`Client`].
#[must_use]
pub struct ClientBuilder {
    pub(crate) settings: Settings,
    tls: ClientTls,
    source_addresses: bool,
    auto_rebind: bool,
    tls_threads: bool,
    links: Option<MakeLink>,
    resolver: Arc<dyn Resolver>,
    #[cfg(feature = "tcp")]
    pub(crate) tcp: crate::ferry::Settings,
}

impl ClientBuilder {
    /// The number of threads, each with its own port and its own share of the connections. 1.
    pub fn workers(mut self, workers: usize) -> Self {
        self.settings.workers = workers;
        self
    }

    shared_builder_methods!();

    /// Whether each connection may name its own source address in its [`Dial`], so that one wildcard
    /// socket can play many hosts. Off, since only a load generator needs it. Linux only.
    pub fn source_addresses(mut self, allow: bool) -> Self {
        self.source_addresses = allow;
        self
    }

    /// Whether to move to a new port when socket calls keep failing, or when a connection has had no answer
    /// for a quarter of its idle timeout and nothing at all arrives, though the server answers another port. On.
    ///
    /// Dials then use other ports too, after 2.5 s with no answer and once a server has drained or timed out, since a balancer
    /// would send the old port's packets to the same place.
    pub fn auto_rebind(mut self, rebind: bool) -> Self {
        self.auto_rebind = rebind;
        self
    }

    /// Whether a verifier that may be slow runs on threads of its own. On. Otherwise it holds up its worker.
    pub fn tls_threads(mut self, tls_threads: bool) -> Self {
        self.tls_threads = tls_threads;
        self
    }

    /// What looks names up for [`Client::connect_host`]. By default the system does, on threads that start when needed.
    pub fn resolver(mut self, resolver: impl Resolver) -> Self {
        self.resolver = Arc::new(resolver);
        self
    }

    /// Puts a simulated network in front of each worker's socket. `make` is given the worker's index.
    pub fn link(mut self, make: impl Fn(usize) -> Box<dyn Link> + 'static) -> Self {
        self.links = Some(Box::new(make));
        self
    }

    /// Binds the address and starts the workers. Those after the first take any free port.
    pub fn bind(self, address: SocketAddr) -> Result<Client, BindError> {
        self.start(Local::Address(address))
    }

    /// Starts one worker on a socket that the host has bound, as Android does to choose a network. The client makes it
    /// non-blocking, and never replaces it by itself: watch [`Client::socket_error`], and call [`Client::rebind_to`].
    pub fn adopt(self, socket: UdpSocket) -> Result<Client, BindError> {
        self.start(Local::Supplied(socket))
    }

    /// Like [`Self::bind`], but starts no worker. The host runs each [`Driver`] on a thread of its own choosing.
    pub fn bind_hosted(self, address: SocketAddr) -> Result<(Client, Vec<Driver>), BindError> {
        self.open(Local::Address(address)).map(Driver::for_host)
    }

    /// Like [`Self::adopt`], but the host runs the worker.
    pub fn adopt_hosted(self, socket: UdpSocket) -> Result<(Client, Vec<Driver>), BindError> {
        self.open(Local::Supplied(socket)).map(Driver::for_host)
    }

    fn start(self, local: Local) -> Result<Client, BindError> {
        let (pin, own_threads) = (self.settings.pins(), self.settings.own_threads);
        let (mut client, drivers) = self.open(local)?;
        client.pool.spawn(drivers, pin, own_threads).map_err(BindError::at(client.local_addr()))?;
        Ok(client)
    }

    fn open(self, local: Local) -> Result<(Client, Vec<Driver>), BindError> {
        let mut options = self.settings.socket_options(self.source_addresses)?;
        // One that plays many hosts gets many small datagrams.
        options.coalesces = !self.source_addresses;
        if self.source_addresses && options.is_portable() {
            return Err(ConfigError("portable sockets cannot choose their source address".into()).into());
        }
        let failed = BindError::at(local.address());
        let (bindings, sockets) = Bindings::new(local, self.settings.workers, options).map_err(failed)?;
        let bindings = Arc::new(bindings);
        let datapaths = sockets.into_iter().enumerate().map(|(index, socket)| {
            let io = (self.settings.decorate)(sys::open_client(socket, bindings.clone(), index)?);
            Ok(match &self.links {
                Some(make) => Box::new(Linked::new(io, make(index), options.receive_size_max)),
                None => io,
            })
        });
        let datapaths = datapaths.collect::<io::Result<Vec<_>>>().map_err(failed)?;
        let signals = Vec::from_iter(datapaths.iter().map(|io| Signals::new(io.waker())));

        let mut setup = self.settings.endpoint_setup(&signals, options)?;
        // A move would change the connection's port.
        setup.config.balance_load = false;
        setup.tls_pool = setup.tls_pool.filter(|_| self.tls_threads);
        bindings.set_wakers(setup.wakers.clone());
        let taps = setup.taps.clone();
        let (endpoint, partitions) = Endpoint::new(setup)?;
        let workers = partitions.into_iter().map(|it| Worker::new(it, sys::now()).with_auto_rebind(self.auto_rebind));
        #[cfg(feature = "tcp")]
        let workers = workers.map(self.tcp.equip(&self.tls, &bindings, &signals)?);
        let drivers = workers
            .zip(datapaths)
            .zip(&signals)
            .map(|((worker, io), signals)| Driver::new(worker, io, signals.clone()));
        let drivers = drivers.collect();
        let _dialler = Dialler::enlist(&endpoint, &signals);
        let pool = WorkerPool::new(endpoint, signals, taps);
        Ok((Client { pool, bindings, tls: self.tls, resolver: self.resolver, _dialler }, drivers))
    }
}

/// A running client, which can hold many connections. Dropping it ends them all at once, as
/// [`Client::shut_down`] does.
#[must_use = "dropping a client ends its connections"]
pub struct Client {
    pub(crate) pool: WorkerPool,
    bindings: Arc<Bindings>,
    tls: ClientTls,
    resolver: Arc<dyn Resolver>,
    _dialler: Arc<Dialler>,
}

impl Client {
    /// A client with default settings on any free port, for IPv4 and, if the host has it, IPv6.
    pub fn new(tls: ClientTls) -> Result<Self, BindError> {
        let dual_stack = Self::builder(tls.clone()).bind((Ipv6Addr::UNSPECIFIED, 0).into());
        dual_stack.or_else(|_| Self::builder(tls).bind((Ipv4Addr::UNSPECIFIED, 0).into()))
    }

    /// Starts setting one up.
    pub fn builder(tls: ClientTls) -> ClientBuilder {
        ClientBuilder {
            settings: Settings::new(1),
            tls,
            source_addresses: false,
            auto_rebind: true,
            tls_threads: true,
            links: None,
            resolver: Arc::new(SystemResolver::new()),
            #[cfg(feature = "tcp")]
            tcp: Default::default(),
        }
    }

    /// Starts a connection to a server whose certificate must be valid for `server_name`. The handler
    /// learns the outcome, by `on_established` or `on_closed`.
    pub fn dial(
        &self,
        remote: SocketAddr,
        server_name: &str,
        handler: impl Handler,
    ) -> Result<ConnectionRef, DialError> {
        // A handler may count on being outside any runtime.
        self.pool.leave_runtime();
        self.endpoint().dial(self.plan_dial(remote, server_name), Box::new(handler))
    }

    pub(crate) fn plan_dial(&self, remote: SocketAddr, server_name: &str) -> Dial {
        Dial::new(self.tls.clone(), remote, server_name)
    }

    /// Connects to the first of `addresses` that works, and to the next whenever that one falls silent, drains or
    /// fails. `service` makes each connection's handler. [`Endpoint::dial_any`] says more, and takes settings.
    pub fn dial_any(
        &self,
        addresses: &[SocketAddr],
        server_name: &str,
        service: impl Service,
    ) -> Result<FailoverRef, DialError> {
        self.pool.leave_runtime();
        self.endpoint().dial_any(self.dials(addresses, server_name), FailoverConfig::default(), Arc::new(service))
    }

    /// A dial to each address, with this client's settings.
    pub fn dials(&self, addresses: &[SocketAddr], server_name: &str) -> Vec<Dial> {
        addresses.iter().map(|&address| self.plan_dial(address, server_name)).collect()
    }

    /// A [dial to a name](Dial::to_host), with this client's settings and resolver.
    pub fn host_dial(&self, host: &str, port: u16) -> Dial {
        Dial::to_host(self.tls.clone(), host, port, self.resolver.clone())
    }

    /// Its metrics, and [`Endpoint::dial`] for a connection with settings of its own.
    pub fn endpoint(&self) -> &Endpoint {
        self.pool.endpoint()
    }

    /// Gives all connections these networks, best first. Call it again whenever the system's list changes. With none, as at
    /// first, they use the system's default. On an error the last list stays.
    ///
    /// A connection leaves a network that falls silent or is no longer listed, and returns to a better one that works. See
    /// [`set_watch`](crate::Turn::set_watch) and [`allow_metered`](crate::Turn::allow_metered). It takes up to 8 networks,
    /// and needs a client that stays bound to a wildcard address. [`Self::rebind`] does not move a connection off one of them. That
    /// call, like listing its network again, has it show the server its present address there.
    ///
    /// # Limits
    /// - A connection cannot move if its server forbids migration, or in the last round trip of its handshake. If its route
    ///   fails just then, it is told of the silence, and dials try that kind of route last for ten minutes, or until a
    ///   connection has moved to it.
    /// - A route that is slow, but never silent, is kept.
    /// - A connection that has another route checks a lossy one with a full datagram each way, at first every second and
    ///   then every 8 s.
    /// - With no unused connection ID left, a connection can still move to TCP, on a network where it has sent by UDP to the
    ///   same address.
    /// - If its IP version fails, a connection looks for its server at the name's other addresses. Outside a cluster, its
    ///   IDs last for three that answer.
    pub fn set_networks(&self, networks: &[Network]) -> io::Result<()> {
        let invalid = |error| io::Error::new(io::ErrorKind::InvalidInput, error);
        if !networks.is_empty() && !self.local_addr().ip().is_unspecified() {
            return Err(invalid(ConfigError("networks need a client that is bound to a wildcard address".into())));
        }
        networks.iter().try_for_each(|&network| self.bindings.bind_another(network).map(drop))?;
        self.endpoint().set_networks(networks).map_err(invalid)
    }

    /// Goes over to new sockets, as after a change of network, and migrates every connection to
    /// them. If they cannot be bound, or cannot reach an open connection's server because that has the other IP
    /// version, the old ones stay in use. An old socket also stays open for a connection
    /// that may not move yet: one in its handshake, one with no unused ID, or one whose server forbids migration.
    /// Such a one moves once it may. If the old network is gone by then, it ends with an error.
    pub fn rebind(&self, address: SocketAddr) -> io::Result<()> {
        self.change_sockets(Local::Address(address))
    }

    fn change_sockets(&self, local: Local) -> io::Result<()> {
        let is_wildcard = matches!(local, Local::Address(address) if address.ip().is_unspecified());
        if !is_wildcard && !self.endpoint().networks().is_empty() {
            let cause = "a client that lists networks can rebind only to a wildcard address";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        }
        self.bindings.rebind(local, &self.endpoint().servers())
    }

    /// [`Self::rebind`] to any free port, on whichever address the system picks for each server. It is the call for a
    /// change of network.
    pub fn rebind_any(&self) -> io::Result<()> {
        self.rebind((Ipv6Addr::UNSPECIFIED, 0).into()).or_else(|_| self.rebind((Ipv4Addr::UNSPECIFIED, 0).into()))
    }

    /// Like [`Self::rebind`], with a socket that the host has bound. See [`ClientBuilder::adopt`].
    pub fn rebind_to(&self, socket: UdpSocket) -> io::Result<()> {
        self.change_sockets(Local::Supplied(socket))
    }

    /// The address that the first worker is bound to now.
    pub fn local_addr(&self) -> SocketAddr {
        self.bindings.local_addr()
    }

    /// Why calls on a socket keep failing, while they do. A [`Client::rebind`] may cure it.
    pub fn socket_error(&self) -> Option<io::ErrorKind> {
        self.pool.socket_error()
    }

    /// Ends every connection now, without waiting for delivery. It returns once the servers have been told.
    pub fn shut_down(self) {}
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").field("local_addr", &self.local_addr()).finish_non_exhaustive()
    }
}
