//! The side that accepts connections.

mod builder;
mod exit;
mod local_addresses;
mod start;

pub(crate) use builder::Hooks;
pub use builder::{Datapath, HandedOver, ServerBuilder};
pub(crate) use exit::await_exit;
#[cfg(target_os = "linux")]
pub(crate) use start::{Parts, refusal_in_cluster};

use crate::bind::Settings;
use crate::cluster::Control;
use crate::hints::Hints;
use crate::succession::{Parting, Succession};
use crate::take_over::HandOverThread;
use crate::tcp_listeners::TcpListeners;
use crate::worker_pool::WorkerPool;
use moorline_core::Endpoint;
use moorline_core::tls::ServerTls;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, thread};

/// A running server. Dropping it ends every connection at once, as [`Server::shut_down`] does.
#[must_use = "dropping a server shuts it down"]
pub struct Server {
    // Dropped in this order: a take-over is called off first, and the hints go only once the peers have been told.
    pub(crate) hand_over_thread: Option<Box<HandOverThread>>,
    pub(crate) pool: WorkerPool,
    /// It tells the cluster that this process has ended, once the workers have.
    pub(crate) control: Option<Box<Control>>,
    local_addr: SocketAddr,
    pub(crate) tcp_listeners: TcpListeners,
    #[cfg_attr(not(target_os = "linux"), expect(dead_code, reason = "only a take-over reads it"))]
    pub(crate) hints: Option<Box<Hints>>,
    #[cfg_attr(not(target_os = "linux"), expect(dead_code, reason = "take-over needs Linux"))]
    pub(crate) ids_are_lent_until: moorline_core::Instant,
    pub(crate) succession: Arc<Succession>,
    _parting: Parting,
}

impl Server {
    /// Starts setting one up.
    pub fn builder(tls: ServerTls) -> ServerBuilder {
        ServerBuilder {
            settings: Settings::new(thread::available_parallelism().map_or(1, usize::from)),
            tls,
            layers: Vec::new(),
            wrapper: None,
            keyring: None,
            gateway_id: None,
            siblings: None,
            #[cfg(test)]
            cluster_users: Vec::new(),
            join: None,
            shared_addresses: Vec::new(),
            shared_port: None,
            datapath: Datapath::Udp,
            restart_hints: true,
            state_dir: None,
            takes_over: false,
            hooks: Hooks::default(),
            tcp_addresses: Vec::new(),
            succession: Arc::default(),
            read_keyring: None,
        }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// Those of [`ServerBuilder::tcp_listener`], in its order. Close them once the server is [replaced](ServerBuilder::on_replaced).
    pub fn take_tcp_listeners(&mut self) -> Vec<TcpListener> {
        self.tcp_listeners.take()
    }

    /// Its metrics, and the settings that can change while it runs.
    pub fn endpoint(&self) -> &Endpoint {
        self.pool.endpoint()
    }

    /// The numbers of the gateways that are up in its cluster, in order, this one's included.
    /// `None` until this one is admitted, or if it has no cluster. It serves its own connections either way.
    pub fn cluster_members(&self) -> Option<Vec<u16>> {
        Some(self.endpoint().cluster()?.view()?.gateways().collect())
    }

    /// Its liveness and readiness, for a supervisor or a balancer to check.
    pub fn health(&self) -> crate::Health {
        self.pool.health(self.control.as_deref().map(Control::readiness).unwrap_or_default())
    }

    /// Refuses new connections from now on. The established ones carry on.
    pub fn stop(&self) {
        self.endpoint().stop_accepting();
    }

    /// Refuses new connections, and tells `per_second` of the others a second to finish. Each is closed gracefully with
    /// code 0 once its streams have ended, or by the deadline: see [`Endpoint::drain`].
    ///
    /// It blocks until the process may exit, as [`Self::evacuate`] does, so a handler must call [`Endpoint::drain`] instead.
    pub fn drain(&self, per_second: u32, deadline: Duration) {
        self.drain_with_code(per_second, deadline, 0);
    }

    /// Like [`Self::drain`], with the code that clients hear.
    pub fn drain_with_code(&self, per_second: u32, deadline: Duration, code: u64) {
        self.endpoint().drain(per_second, deadline, code);
        self.await_exit(deadline);
    }

    /// Moves every connection that can move to another gateway of the cluster, and
    /// [drains](Self::drain) the rest: see [`Endpoint::evacuate`].
    ///
    /// It blocks until the process may exit: nothing is [owed](Endpoint::owed), and any
    /// [hand-over](ServerBuilder::hand_over) has ended. The deadline ends connections, but not that wait, so stop
    /// publishing. To give up, have another thread ask [`Endpoint::owed`] and call [`Endpoint::shut_down`].
    pub fn evacuate(&self, per_second: u32, deadline: Duration) {
        self.endpoint().evacuate(per_second, deadline, 0);
        self.await_exit(deadline);
    }

    fn await_exit(&self, deadline: Duration) {
        await_exit(self.endpoint(), &self.succession, deadline, || true);
        // Even after a shutdown, handlers have their last calls. Only the directory counts one that is between two workers.
        let is_empty = || self.pool.is_finished() && self.endpoint().is_idle();
        while !is_empty() && !self.pool.has_left() {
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
