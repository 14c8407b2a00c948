//! From settings to a running server: checking them, binding or taking over the address, and making the workers.

use super::{Datapath, Server, ServerBuilder};
use crate::bind::BindError;
use crate::cluster::Control;
use crate::driver::{Driver, Signals};
use crate::hints::{Hints, Legacy};
use crate::succession::Parting;
use crate::sys;
use crate::take_over::{self, HandOverThread, PassedSockets};
use crate::tcp_listeners::TcpListeners;
use crate::tls_pool::ThreadPool;
use crate::worker_pool::WorkerPool;
use moorline_core::driver::{EndpointSetup, Partition, SendStealing, Worker};
use moorline_core::keys::{Identity, Keyring, Secret};
use moorline_core::{ConfigError, Endpoint, Service};
use moorline_io::{Io, Local, SocketOptions};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

impl ServerBuilder {
    pub(crate) fn start(mut self, local: Local, service: impl Service) -> Result<Server, BindError> {
        let (address, service) = (local.address(), self.wrapped(service));
        if self.takes_over && !self.has_port_to_pass(&local)? {
            return Err(ConfigError("a take-over needs Linux, and not portable or supplied sockets".into()).into());
        }
        let succeed = |this: &mut Self| match this.join {
            Some(_) => Ok(Err(refusal_in_cluster())),
            None => take_over::succeed(this, address, &service),
        };
        let unasked = match self.takes_over.then(|| succeed(&mut self)).transpose()? {
            Some(Ok(server)) => return Ok(server),
            outcome => outcome.and_then(Result::err),
        };
        let (mut server, drivers) = self.open(local, service).map_err(|error| match (error, unasked) {
            (BindError::InUse(address), Some(error)) => BindError::TakeOver { address, error },
            (error, _) => error,
        })?;
        self.spawn(&mut server, drivers)?;
        Ok(server)
    }

    pub(crate) fn spawn(&self, server: &mut Server, drivers: Vec<Driver>) -> Result<(), BindError> {
        let spawned = server.pool.spawn(drivers, self.settings.pins(), self.settings.own_threads);
        spawned.map_err(BindError::at(server.local_addr))
    }

    fn has_port_to_pass(&self, local: &Local) -> Result<bool, ConfigError> {
        Ok(matches!(local, Local::Address(_)) && !self.socket_options(local.address())?.is_portable())
    }

    /// Checks the settings, and says what they need from the sockets.
    pub(crate) fn socket_options(&self, address: SocketAddr) -> Result<SocketOptions, ConfigError> {
        if self.siblings.is_some() && self.join.is_some() {
            return Err(ConfigError("a cluster takes no siblings: give their addresses as seeds".into()));
        }
        if self.siblings.is_some() && (self.keyring.is_none() || self.gateway_id.is_none()) {
            return Err(ConfigError("forwarding to siblings needs a keyring and a gateway number".into()));
        }
        let is_heard = |&ip: &IpAddr| self.join.is_some() && (address.ip().is_unspecified() || address.ip() == ip);
        if !self.shared_addresses.iter().all(is_heard) {
            return Err(ConfigError("shared addresses need a cluster, and a server that listens on them".into()));
        }
        self.settings.socket_options(address.ip().is_unspecified() || !self.shared_addresses.is_empty())
    }

    pub(super) fn open(&mut self, local: Local, service: Arc<dyn Service>) -> Result<(Server, Vec<Driver>), BindError> {
        let (address, has_port_to_pass) = (local.address(), self.has_port_to_pass(&local)?);
        let (options, failed) = (self.socket_options(address)?, BindError::at(address));
        self.join.iter().try_for_each(|join| join.check(self))?;
        let is_supplied = matches!(local, Local::Supplied(_));
        // A supplied socket may share its port, or be another network namespace's.
        if is_supplied && self.datapath == Datapath::Auto {
            tracing::info!(reason = "the socket was supplied", "UDP sockets send in place of AF_XDP");
            self.datapath = Datapath::Udp;
        }
        let network = if let Local::Address(_) = local { sys::network_stack() } else { None };
        let (socket, open): (_, fn(_, _, _) -> _) = match local {
            Local::Address(address) => (sys::bind_server(address, options).map_err(failed)?, sys::open_server),
            Local::Supplied(socket) => (socket.into(), sys::open_supplied),
        };
        let address = sys::local_addr(&socket).map_err(failed)?;
        let (datapaths, steer, control) = match self.join {
            Some(_) => sys::open_cluster_server(socket, is_supplied, self.settings.workers, options)
                .map(|it| (it.0, it.1, Some(it.2))),
            None => open(socket, self.settings.workers, options).map(|(datapaths, steer)| (datapaths, steer, None)),
        }
        .map_err(failed)?;
        let tcp_listeners = TcpListeners::bind(&self.tcp_addresses)?;
        let mut control = control.map(|socket| Control::start(self, socket, address)).transpose()?;
        let hands_over = self.hooks.on_handed_over.is_some() && has_port_to_pass;
        let passed = hands_over.then(|| PassedSockets::of(&datapaths, address, options));
        let (workers, idle_timeout) = (self.settings.workers, self.settings.config.transport.idle_timeout);
        let lends_for = (!self.shared_addresses.is_empty()).then(|| Partition::ids_are_lent_for(idle_timeout));
        let hints = self.hints_dir().map(|it| Hints::open(&it, address, network, self.gateway_id, workers, lends_for));
        let (hints, legacy) = hints.transpose().map_err(failed)?.unzip();

        let parts = Parts { address, datapaths, hints, legacy: legacy.unwrap_or_default(), service: service.clone() };
        let (mut server, drivers) = self.assemble(parts, |setup| {
            control.iter_mut().for_each(|control| control.adjust(setup));
            Ok(())
        })?;
        server.control = control.inspect(|control| control.follow(server.endpoint())).map(Box::new);
        steer(&server.endpoint().steering());
        server.tcp_listeners = tcp_listeners;
        if let Some(passed) = passed.transpose().map_err(failed)? {
            server.hand_over_thread =
                Some(HandOverThread::offer(passed, &server, service, std::mem::take(&mut self.hooks)).map_err(failed)?);
        }
        Ok((server, drivers))
    }

    /// Makes the endpoint, as `adjust` leaves its setup, and its workers.
    pub(crate) fn assemble(
        &self,
        Parts { address, datapaths, hints, legacy: Legacy { replays, ids_are_lent_until }, service }: Parts,
        adjust: impl FnOnce(&mut EndpointSetup) -> Result<(), BindError>,
    ) -> Result<(Server, Vec<Driver>), BindError> {
        let options = self.socket_options(address)?;
        let (datapaths, steer): (_, Option<sys::Steer>) = match self.datapath {
            #[cfg(target_os = "linux")]
            Datapath::Auto if !options.is_portable() => {
                let (datapaths, steer) = sys::use_xdp_where_right(datapaths, address, options);
                (datapaths, Some(steer))
            }
            Datapath::Udp | Datapath::Auto => (datapaths, None),
            #[cfg(target_os = "linux")]
            Datapath::Xdp if !options.is_portable() => {
                (sys::send_by_xdp(datapaths, address).map_err(BindError::at(address))?, None)
            }
            #[cfg(target_os = "linux")]
            Datapath::XdpBoth if !options.is_portable() => {
                let (datapaths, steer) =
                    sys::send_and_receive_by_xdp(datapaths, address, options).map_err(BindError::at(address))?;
                (datapaths, Some(steer))
            }
            _ => return Err(ConfigError("AF_XDP needs Linux, and not portable sockets".into()).into()),
        };
        let datapaths = Vec::from_iter(datapaths.into_iter().map(&*self.settings.decorate));
        let signals = Vec::from_iter(datapaths.iter().map(|io| Signals::new(io.waker())));

        let mut setup = self.settings.endpoint_setup(&signals, options)?;
        setup.server = Some((self.tls.clone(), service));
        setup.layers = self.layers.clone();
        setup.tls_pool = Some(Arc::new(ThreadPool::for_server(signals.len())));
        if self.join.is_some() {
            let cluster = setup.cluster.insert(Default::default());
            #[cfg(test)]
            cluster.users.clone_from(&self.cluster_users);
            cluster.shared_addresses.clone_from(&self.shared_addresses);
            cluster.is_local = super::local_addresses::check_for(address);
            cluster.shared_port = self.shared_port.unwrap_or(address.port());
        }
        setup.hints = hints.as_ref().map(Hints::recorder);
        setup.identity = self.gateway_id.map_or_else(|| unnumbered(address), Identity::Numbered);
        setup.keyring = match &self.keyring {
            Some(keyring) => hints.as_ref().map_or_else(|| Ok(keyring.clone()), |it| it.secrets_to_hold(keyring))?,
            // Keyrings take the config IDs from 0 up, so a first one can follow this in a reload or a take-over.
            None => Keyring::new(vec![Secret { config_id: Keyring::CONFIG_ID_MAX, ..*setup.keyring.minting() }])?,
        };
        adjust(&mut setup)?;
        let taps = setup.taps.clone();
        let (endpoint, mut partitions) = Endpoint::new(setup)?;
        *crate::sync::lock(&self.succession.unshared_secret) =
            self.keyring.is_none().then(|| endpoint.keyring().minting().clone());
        if let Some(hints) = &hints {
            endpoint.inherit_graces(&hints.graces(&endpoint.keyring(), self.settings.config.retired_secret_grace));
        }
        let span = Duration::from_micros(ids_are_lent_until - sys::now());
        if !span.is_zero() {
            tracing::warn!(
                "no reset is sent for {span:.0?}: connections that the last server moved away may use its IDs"
            );
            partitions.iter_mut().for_each(|partition| partition.hold_resets_until(ids_are_lent_until));
        }
        steer.into_iter().for_each(|steer| steer(&endpoint.steering()));
        if let Some(siblings) = &self.siblings {
            endpoint.set_siblings(siblings.clone());
        }

        let (mut replays, mut stealing) = (replays.into_iter(), SendStealing::among(self.settings.workers));
        let drivers = partitions.into_iter().zip(datapaths).zip(&signals).map(|((partition, io), signals)| {
            let worker =
                Worker::new(partition, sys::now()).with_replay(replays.next()).with_send_stealing(stealing.next());
            Driver::new(worker, io, signals.clone())
        });
        let (drivers, pool) = (drivers.collect(), WorkerPool::new(endpoint, signals.clone(), taps));
        let (tcp_listeners, hints) = (TcpListeners::default(), hints.map(Box::new));
        let (succession, _parting) = (self.succession.clone(), Parting(self.succession.clone()));
        Ok((
            Server {
                hand_over_thread: None,
                pool,
                control: None,
                local_addr: address,
                tcp_listeners,
                hints,
                ids_are_lent_until,
                succession,
                _parting,
            },
            drivers,
        ))
    }

    /// Where restart hints are kept, if they are.
    pub(crate) fn hints_dir(&self) -> Option<PathBuf> {
        let is_useful = self.restart_hints && self.keyring.is_some();
        is_useful.then(|| self.state_dir.clone().unwrap_or_else(sys::default_state_dir))
    }
}

/// What a server is made from, whether it binds its address or takes it over.
pub(crate) struct Parts {
    pub address: SocketAddr,
    pub datapaths: Vec<Box<dyn Io>>,
    pub hints: Option<Hints>,
    pub legacy: Legacy,
    pub service: Arc<dyn Service>,
}

/// A successor would have neither its predecessor's claims nor its copies of the shards.
pub(crate) fn refusal_in_cluster() -> io::Error {
    io::Error::other(
        "there is no take-over in a cluster: stop the running server, which moves its connections away, and start again",
    )
}

fn unnumbered(address: SocketAddr) -> Identity {
    Identity::Unnumbered([gethostname::gethostname().as_encoded_bytes(), format!(" {address}").as_bytes()].concat())
}
