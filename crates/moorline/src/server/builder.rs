//! A server's settings.

use super::Server;
use crate::bind::{BindError, Settings, shared_builder_methods};
use crate::driver::Driver;
use crate::succession::Succession;
#[cfg(doc)]
use moorline_core::Endpoint;
use moorline_core::keys::Keyring;
use moorline_core::tls::ServerTls;
use moorline_core::{ConfigError, Layer, Service};
use moorline_io::Local;
use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;

/// How a server's datagrams reach the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum Datapath {
    /// The kernel's UDP sockets.
    #[default]
    Udp,
    /// As much of [`XdpBoth`](Self::XdpBoth) as is permitted and bypasses no rule of the host's, and otherwise `Udp`. The
    /// log says which, and why. It looks again each second, and touches a device only once it has a peer beyond it.
    ///
    /// It needs `CAP_NET_RAW` and `CAP_NET_ADMIN`, and to receive also `CAP_BPF`. A core then holds about 1.6 times the
    /// phones (journal/choosing-the-datapath.md). The program has it by default. A library must not take a card's queues
    /// unasked, so choose it for any server that has its host to itself.
    Auto,
    /// AF_XDP sends, but for bulk data and whatever does not leave by an Ethernet device. UDP sockets still receive.
    /// It needs Linux and `CAP_NET_RAW`.
    ///
    /// Small messages take about a quarter less CPU (journal/af-xdp.md). It is not the default because what it sends
    /// bypasses the host's firewall, NAT, IPsec and traffic shaping. Choose it where the port needs none of them.
    Xdp,
    /// The same, and a BPF program hands established connections' packets to their workers, past the UDP stack. It also
    /// needs Linux 6.6, `CAP_BPF` and `CAP_NET_ADMIN`.
    ///
    /// It saves 3 to 18% more (journal/receiving-past-udp.md). It is not the default because those packets bypass the
    /// firewall on their way in too. Choose it where no rule needs to see them.
    XdpBoth,
}

/// Sets up a [`Server`].
#[must_use]
pub struct ServerBuilder {
    pub(crate) settings: Settings,
    pub(super) tls: ServerTls,
    pub(super) layers: Vec<Arc<dyn Layer>>,
    pub(super) wrapper: Option<Wrapper>,
    pub(crate) keyring: Option<Keyring>,
    pub(crate) gateway_id: Option<u16>,
    pub(super) siblings: Option<HashMap<u16, SocketAddr>>,
    #[cfg(test)]
    pub(crate) cluster_users: Vec<Arc<dyn moorline_core::cluster::ClusterUser>>,
    pub(crate) join: Option<crate::cluster::Join>,
    pub(crate) shared_addresses: Vec<IpAddr>,
    pub(super) shared_port: Option<u16>,
    pub(super) datapath: Datapath,
    pub(super) restart_hints: bool,
    pub(crate) state_dir: Option<PathBuf>,
    pub(super) takes_over: bool,
    pub(crate) hooks: Hooks,
    pub(crate) tcp_addresses: Vec<SocketAddr>,
    pub(crate) succession: Arc<Succession>,
    pub(crate) read_keyring: Option<Box<dyn Fn() -> io::Result<Keyring> + Send + Sync>>,
}

type Wrapper = Box<dyn FnOnce(Arc<dyn Service>) -> Arc<dyn Service> + Send + Sync>;

/// How a server's [hand-over](ServerBuilder::hand_over) has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct HandedOver {
    /// The successor's process ID, unless it is in another PID namespace.
    pub pid: Option<u32>,
    /// False if something that this process still had to send may not have arrived: the successor ended first, an
    /// [amendment](crate::Service::amendment) is missing, or a dial, or a stream or connection that was dialled, has failed. The log says what.
    pub is_complete: bool,
}

/// Without `on_handed_over` the server refuses successors.
#[derive(Default)]
pub(crate) struct Hooks {
    #[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "take-over needs Linux"))]
    pub on_replaced: Option<Box<dyn FnOnce(Option<u32>) + Send + Sync>>,
    pub on_handed_over: Option<Box<dyn FnOnce(HandedOver) + Send + Sync>>,
}

impl ServerBuilder {
    /// The number of threads, each with its own share of the connections. One for each available CPU.
    pub fn workers(mut self, workers: usize) -> Self {
        self.settings.workers = workers;
        self
    }

    shared_builder_methods!();

    /// Also serves the same application through `layer`, on the same port. `moorline-web` has the one for browsers.
    pub fn layer(mut self, layer: impl Layer) -> Self {
        self.layers.push(Arc::new(layer));
        self
    }

    /// Puts what `wrap` makes of the application's service in its place. `moorline-rooms` takes its own streams so.
    #[doc(hidden)]
    pub fn wrap_service(
        mut self,
        wrap: impl FnOnce(Arc<dyn Service>) -> Arc<dyn Service> + Send + Sync + 'static,
    ) -> Self {
        self.wrapper = Some(Box::new(wrap));
        self
    }

    pub(super) fn wrapped(&mut self, service: impl Service) -> Arc<dyn Service> {
        self.wrapper.take().into_iter().fold(Arc::new(service), |service, wrap| wrap(service))
    }

    /// How datagrams reach the network. If `Xdp` or `XdpBoth` cannot start, neither does the server, and the error says why.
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

    /// Has a take-over read the keyring again, once the running server can no longer reload its own unnoticed.
    #[doc(hidden)]
    pub fn read_keyring_again(mut self, read: impl Fn() -> io::Result<Keyring> + Send + Sync + 'static) -> Self {
        self.read_keyring = Some(Box::new(read));
        self
    }

    /// This server's number among those that share its keyring. No two live servers may have the
    /// same one. Without a number, the host name, address and port tell them apart.
    pub fn gateway_id(mut self, id: u16) -> Self {
        self.gateway_id = Some(id);
        self
    }

    /// The other gateways' own addresses, by number. Packets for their connections are then forwarded
    /// to them. It needs a keyring and a number, and is for a fleet that is no cluster.
    pub fn siblings(mut self, siblings: HashMap<u16, SocketAddr>) -> Self {
        self.siblings = Some(siblings);
        self
    }

    /// Lets connections to these addresses [move between gateways](moorline_core::Turn::move_to_gateway). Every gateway
    /// of the cluster must hold them, and listen on the same port of the wildcard address.
    pub fn shared_addresses(mut self, addresses: impl IntoIterator<Item = IpAddr>) -> Self {
        self.shared_addresses = addresses.into_iter().collect();
        self
    }

    /// The port that phones dial at the [shared addresses](Self::shared_addresses), if a balancer translates it both
    /// ways. No connection moves between gateways that differ in it. By default it is the one that the server listens on.
    pub fn shared_port(mut self, port: u16) -> Self {
        self.shared_port = Some(port);
        self
    }

    /// Whether to keep each peer's address and connection ID in a file, so that after a crash the next
    /// server on this address can reset them all at once. On, but it does nothing without a keyring.
    ///
    /// That server also learns which of its keyring's retired secrets have had their grace, and does not take them on.
    pub fn restart_hints(mut self, keep: bool) -> Self {
        self.restart_hints = keep;
        self
    }

    /// Where restart hints are kept: `/dev/shm/moorline-UID` on Linux, and under the temporary
    /// directory elsewhere. A disk that is slow, full or frozen only leaves them stale or missing.
    ///
    /// A server that joins a cluster keeps its number and its votes here too, and has no default.
    pub fn state_dir(mut self, path: impl Into<PathBuf>) -> Self {
        self.state_dir = Some(path.into());
        self
    }

    /// Whether to take the address and the live connections from a server that runs there and may
    /// [hand over](Self::hand_over). With none there, this one just starts. Off. It needs Linux.
    ///
    /// Starting then blocks until the connections are this server's. After [`BindError::TakeOver`] the other serves
    /// on. A connection goes on if its handler [saves](crate::Handler::save) and the service
    /// [restores](Service::restore) it. Any other is closed, and its peer can dial again at once.
    ///
    /// It is refused if either server is in a cluster. Use [`Server::evacuate`] there.
    pub fn take_over(mut self, takes_over: bool) -> Self {
        self.takes_over = takes_over;
        self
    }

    /// Lets a process of the same user [take over](Self::take_over). `on_handed_over` is called, on a thread of the
    /// library's, once one has and **this process may exit**. That is when:
    ///
    /// 1. Handlers that did not pass have had their last calls, and tasks have accepted and let go of every stream
    ///    that stayed here.
    /// 2. The successor has what they published, and the service's [amendment](Service::amendment).
    /// 3. What any [`Client`](crate::Client) of this process had accepted by then has been acknowledged, or has failed.
    ///
    /// A [`Listener`](crate::Listener)'s `accept` gives `Stopped` at the same moment.
    /// There is no time limit, and the log says every 10 s what is awaited. The address is the successor's alone
    /// meanwhile. For a limit of your own, start it in [`Self::on_replaced`]. Dropping the server gives the last two
    /// steps up to 10 s.
    ///
    /// A successor is given the secrets. So if this server has a [keyring](Self::keyring), the successor must have one of its
    /// live secrets already. With none, any process of this user in this PID namespace can take over.
    ///
    /// It does nothing without Linux, with portable sockets, or on a socket that the host has supplied.
    pub fn hand_over(mut self, on_handed_over: impl FnOnce(HandedOver) + Send + Sync + 'static) -> Self {
        self.hooks.on_handed_over = Some(Box::new(on_handed_over));
        self
    }

    /// Hears at once that a successor serves, with its process ID unless that is in another PID namespace. Close the
    /// [TCP listeners](Server::take_tcp_listeners) here. Do not exit or wait for [`Self::hand_over`]'s call, which follows
    /// on the same thread.
    pub fn on_replaced(mut self, on_replaced: impl FnOnce(Option<u32>) + Send + Sync + 'static) -> Self {
        self.hooks.on_replaced = Some(Box::new(on_replaced));
        self
    }

    /// Binds a TCP listener for [`Server::take_tcp_listeners`], such as that of a metrics page. It passes to a successor
    /// that asks for the same address, which could not otherwise bind it.
    pub fn tcp_listener(mut self, address: SocketAddr) -> Self {
        self.tcp_addresses.push(address);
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

    /// Like [`Self::serve`], but starts no worker. The host runs each [`Driver`] on a thread of its own choosing. Such
    /// a server can hand over, but not take over.
    pub fn serve_hosted(
        mut self,
        address: SocketAddr,
        service: impl Service,
    ) -> Result<(Server, Vec<Driver>), BindError> {
        if self.takes_over {
            return Err(ConfigError("a take-over needs the server's own threads".into()).into());
        }
        let service = self.wrapped(service);
        self.open(Local::Address(address), service).map(Driver::for_host)
    }
}
