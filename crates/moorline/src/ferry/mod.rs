//! A client's tunnels to ferries. Each worker's are served by one more thread, from the first dial on.
//! The core's carrier says when to dial.

mod thread;
mod tunnel;

use crate::driver::Signals;
use crate::{ClientBuilder, ClientTls};
use moorline_core::driver::Worker;
use moorline_core::ferry::{TunnelEvent, TunnelId, Tunnels};
use moorline_core::{ConfigError, Dial, Route};
use moorline_io::Bindings;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Waker;
use thread::{Command, Thread};
use tunnel::Plan;

#[derive(Default)]
pub(crate) struct Settings {
    port: Option<u16>,
    lacks_udp: bool,
}

impl ClientBuilder {
    /// The TCP port on which a ferry listens at each server's address. A connection goes by it while UDP does not get
    /// through, and a dial tries it after 250 ms. The ferry must have a certificate that is good for the server. None.
    pub fn tcp_port(mut self, port: Option<u16>) -> Self {
        self.tcp.port = port;
        self
    }

    /// Whether to send by UDP at all. On. Without it, every connection uses [`Self::tcp_port`].
    pub fn udp(mut self, udp: bool) -> Self {
        self.tcp.lacks_udp = !udp;
        self
    }
}

impl Settings {
    /// Gives each worker in turn its tunnels, if there is a port.
    pub fn equip(
        &self,
        tls: &ClientTls,
        bindings: &Arc<Bindings>,
        workers: &[Arc<Signals>],
    ) -> Result<impl FnMut(Worker) -> Worker + use<>, ConfigError> {
        if self.port == Some(0) || self.lacks_udp && self.port.is_none() {
            return Err(ConfigError("a client on TCP needs a tcp_port from 1 to 65535".into()));
        }
        self.port.map(|_| tls.for_tcp()).transpose()?;
        let tunnels =
            workers.iter().filter_map(|it| Some(WebSockets::new(self.port?, bindings.clone(), it.clone().into())));
        let (mut tunnels, has_udp) = (Vec::from_iter(tunnels).into_iter(), !self.lacks_udp);
        Ok(move |worker: Worker| match tunnels.next() {
            Some(tunnels) => worker.with_tunnels(Box::new(tunnels), has_udp),
            None => worker,
        })
    }
}

struct WebSockets {
    port: u16,
    bindings: Arc<Bindings>,
    worker: Waker,
    thread: Option<Thread>,
    unsent: HashMap<TunnelId, Arc<AtomicUsize>>,
    /// Dials for which no thread could be started.
    failed: VecDeque<(TunnelId, TunnelEvent)>,
}

impl WebSockets {
    fn new(port: u16, bindings: Arc<Bindings>, worker: Waker) -> Self {
        Self { port, bindings, worker, thread: None, unsent: HashMap::new(), failed: VecDeque::new() }
    }

    fn command(&mut self, tunnel: TunnelId, command: Command) {
        if let Some(thread) = &mut self.thread {
            thread.command(tunnel, command);
        }
    }
}

impl Tunnels for WebSockets {
    fn dial(&mut self, tunnel: TunnelId, route: Route, server: &Dial) {
        match self.thread.take().map_or_else(|| Thread::start(self.worker.clone()), Ok) {
            Ok(thread) => self.thread = Some(thread),
            Err(error) => {
                self.failed.push_back((tunnel, TunnelEvent::Ended(format!("cannot start a thread: {error}"))))
            }
        }
        let bound = Some(self.bindings.local_addr().ip().to_canonical()).filter(|ip| !ip.is_unspecified());
        let plan = Plan {
            ferry: with_port(route.remote, self.port),
            source: route.last_hop().local.or(server.route.last_hop().local.filter(IpAddr::is_ipv6)).or(bound),
            network: route.network().unwrap_or_default(),
            server: server.clone(),
            unsent: self.unsent.entry(tunnel).or_default().clone(),
        };
        self.command(tunnel, Command::Dial(Box::new(plan)));
    }

    fn send(&mut self, tunnel: TunnelId, datagram: Vec<u8>) {
        self.unsent[&tunnel].fetch_add(datagram.len(), Relaxed);
        self.command(tunnel, Command::Send(datagram));
    }

    fn unsent(&self, tunnel: TunnelId) -> usize {
        self.unsent[&tunnel].load(Relaxed)
    }

    fn hang_up(&mut self, tunnel: TunnelId) {
        self.unsent.remove(&tunnel);
        self.command(tunnel, Command::HangUp);
    }

    fn flush(&mut self) {
        self.thread.iter_mut().for_each(Thread::flush);
    }

    fn poll(&mut self) -> Option<(TunnelId, TunnelEvent)> {
        self.failed.pop_front().or_else(|| self.thread.as_ref()?.poll())
    }
}

/// It keeps an IPv6 address's scope.
fn with_port(mut address: SocketAddr, port: u16) -> SocketAddr {
    address.set_port(port);
    address
}
