//! Starts a server's control thread, and ties it to the endpoint.

use super::{Join, Monitor};
use crate::sync::lock;
use crate::{BindError, ServerBuilder};
use moorline_control::{ControlThread, Settings};
use moorline_core::cluster::ClusterSetup;
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::{FleetKeys, Identity};
use moorline_core::{ConfigError, Endpoint};
use moorline_io::ControlSockets;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

pub(crate) struct Control {
    thread: ControlThread,
    /// Until the endpoint has it.
    port: Mutex<Option<Box<dyn moorline_core::cluster::Control>>>,
    readiness: Readiness,
}

/// Whether a starting gateway's rooms have begun to work, and the cluster can bear another restart. No later fault takes
/// that back, since a whole fleet would then leave its balancer at once.
#[derive(Clone, Default)]
pub(crate) struct Readiness(Option<Arc<AtomicBool>>);

impl Readiness {
    pub fn is_ready(&self) -> bool {
        self.0.as_ref().is_none_or(|it| it.load(Relaxed))
    }

    fn review(&self, endpoint: &Endpoint, monitor: &Monitor) {
        if !self.is_ready() && monitor.standing().is_settled && rooms_work(endpoint) {
            self.0.iter().for_each(|it| it.store(true, Relaxed));
        }
    }
}

/// It is admitted, every shard has a log, and it has a link to each gateway that is up. Asking dials them.
fn rooms_work(endpoint: &Endpoint) -> bool {
    let Some((cluster, plan)) = endpoint.cluster().and_then(|it| Some((it, it.plan()?))) else { return false };
    let siblings = plan.members.values().filter(|it| it.state == super::State::Up && it.id != cluster.id());
    let unlinked = siblings.filter(|it| cluster.link_to(it.id).is_err()).count();
    unlinked == 0 && plan.rows.iter().all(|row| row.leader().is_some())
}

impl Join {
    pub(crate) fn check(&self, builder: &ServerBuilder) -> Result<(), ConfigError> {
        let cause = if builder.keyring.is_none() {
            "a cluster needs a keyring, which its gateways and operators prove to each other"
        } else if builder.state_dir.is_none() {
            "a cluster needs a state directory of its own that outlives the process, since its gateways keep their \
             numbers and votes there"
        } else if self.address.is_some_and(|it| it.ip().is_unspecified() || it.port() == 0) {
            "the address to advertise is not one that another gateway can reach"
        } else if self.address.is_some_and(|it| builder.shared_addresses.contains(&it.ip())) {
            "the address to advertise must be this gateway's own, and not a shared one"
        } else {
            return Ok(());
        };
        Err(ConfigError(cause.into()))
    }
}

impl Control {
    /// Blocks until the server has a number, and gives that to the builder.
    pub fn start(builder: &mut ServerBuilder, sockets: ControlSockets, address: SocketAddr) -> Result<Self, BindError> {
        let (Some(join), Some(keyring), Some(state_dir)) = (&builder.join, &builder.keyring, &builder.state_dir) else {
            unreachable!("the settings have been checked");
        };
        let lease = ClusterSetup::lease_for(builder.settings.config.transport.idle_timeout);
        let settings = Settings {
            state_dir: state_dir.clone(),
            seeds: join.seeds.clone(),
            zone: join.zone.clone(),
            number: builder.gateway_id,
            address: join.address.unwrap_or(address),
            shared_addresses: builder.shared_addresses.clone(),
            lease_s: lease.as_secs() as u32,
        };
        let keys = Arc::new(FleetKeys::new(keyring, &Identity::Numbered(0)));
        let thread = ControlThread::start(settings, sockets, keys).map_err(BindError::Cluster)?;
        let port = thread.await_control(join.number_timeout).map_err(BindError::Cluster)?.ok_or_else(|| {
            let cause = "no cluster has given it a number: check its seeds, and that the cluster has been founded";
            BindError::Cluster(io::Error::new(io::ErrorKind::TimedOut, cause))
        })?;
        builder.gateway_id = Some(port.id().number);
        Ok(Self { thread, port: Mutex::new(Some(port)), readiness: Readiness(Some(Arc::default())) })
    }

    pub fn adjust(&mut self, setup: &mut EndpointSetup) {
        setup.cluster.iter_mut().for_each(|cluster| cluster.control = lock(&self.port).take());
    }

    pub fn follow(&self, endpoint: &Endpoint) {
        let (endpoint, readiness, monitor) = (endpoint.clone(), self.readiness.clone(), self.monitor());
        self.thread.follow_keys(move || {
            // Here, so that it does not depend on when a balancer first asks.
            readiness.review(&endpoint, &monitor);
            endpoint.fleet_keys()
        });
    }

    pub fn readiness(&self) -> Readiness {
        self.readiness.clone()
    }

    pub fn monitor(&self) -> Monitor {
        self.thread.monitor()
    }
}
