//! Starting a client's connections, and the address tokens that it keeps for them.

use super::{Endpoint, Key, Mail, lock};
use crate::connection::Application;
use crate::driver::canonical;
use crate::{Code, ConfigError, ConnectionRef, Dial, DialError, Handler, Network, Route, TransportConfig};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use rustls::pki_types::ServerName;
use std::collections::HashMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::Ordering::Acquire;

/// Servers for which a client keeps an address token.
const ADDRESS_TOKENS_MAX: usize = 1024;
const NETWORKS_MAX: usize = 8;

impl Dial {
    pub(crate) fn check(&self) -> Result<(), DialError> {
        self.transport.as_deref().map_or(Ok(()), TransportConfig::validate)?;
        if ServerName::try_from(self.server_name.as_str()).is_err() {
            let reason = format!("{:?} is neither a host name nor an IP address", self.server_name);
            return Err(DialError::Tls(Code::INTERNAL_ERROR.because(reason)));
        }
        Ok(())
    }
}

/// What dialling needs.
pub(super) struct Dialling {
    rng: StdRng,
    next_partition: usize,
    /// The last connection that was dialled in each slot, and its server.
    servers: HashMap<u32, (Key, SocketAddr)>,
    address_tokens: HashMap<Box<str>, Vec<u8>>,
    networks: Vec<Network>,
}

impl Dialling {
    pub fn new(rng: StdRng) -> Self {
        Self { rng, next_partition: 0, servers: HashMap::new(), address_tokens: HashMap::new(), networks: Vec::new() }
    }
}

impl Endpoint {
    /// Starts a connection. The handler hears `on_established`, or else `on_closed` with the cause.
    pub fn dial(&self, dial: Dial, handler: Box<dyn Handler>) -> Result<ConnectionRef, DialError> {
        let server = Some(dial.route.remote).filter(|_| !dial.needs_lookup());
        self.dial_application(dial, handler, |it| {
            server.into_iter().for_each(|server| self.note_server(it.key, server))
        })
    }

    /// Gives a client's connections these networks, best first. With none they use the system's default.
    pub fn set_networks(&self, networks: &[Network]) -> Result<(), ConfigError> {
        let is_repeated = |(at, network): (usize, &Network)| networks[..at].iter().any(|it| it.id() == network.id());
        if networks.len() > NETWORKS_MAX || networks.iter().enumerate().any(is_repeated) {
            return Err(ConfigError(
                format!("a client takes up to {NETWORKS_MAX} networks, and each only once").into(),
            ));
        }
        lock(&self.0.dialling).networks = networks.into();
        self.tell_all(|| Mail::NetworksListed);
        Ok(())
    }

    /// What [`Self::set_networks`] was last given.
    pub fn networks(&self) -> Vec<Network> {
        lock(&self.0.dialling).networks.clone()
    }

    pub(crate) fn note_server(&self, key: Key, server: SocketAddr) {
        lock(&self.0.dialling).servers.insert(key.slot, (key, as_it_will_answer(server)));
    }

    /// `note` is given the connection before its worker is woken.
    pub(crate) fn dial_application(
        &self,
        mut dial: Dial,
        handler: Box<dyn Application>,
        note: impl FnOnce(ConnectionRef),
    ) -> Result<ConnectionRef, DialError> {
        dial.check()?;
        if self.0.stopped.load(Acquire) {
            return Err(DialError::EndpointStopped);
        }
        let remote = if dial.needs_lookup() { dial.route.remote } else { as_it_will_answer(dial.route.remote) };
        dial.route = Route { remote, local: dial.route.local.map(|ip| ip.to_canonical()) };
        dial.other_addresses.iter_mut().for_each(|address| *address = as_it_will_answer(*address));
        let mut dialling = lock(&self.0.dialling);
        dialling.next_partition = dialling.next_partition.wrapping_add(1);
        let partition = dial.partition.unwrap_or(dialling.next_partition) % self.partitions();
        let tag = dialling.rng.next_u64();
        drop(dialling);
        let key = self.directory().register(tag, partition).ok_or(DialError::TooManyConnections)?;
        note(self.connection(key));
        if self.directory().send(partition, Mail::Dial(Box::new((key, dial, handler)))).is_err() {
            self.directory().release(key);
            return Err(DialError::EndpointStopped);
        }
        Ok(self.connection(key))
    }

    /// The addresses that a client's open connections were dialled at. A failover's count once they are taken up.
    pub fn servers(&self) -> Vec<SocketAddr> {
        let dialling = lock(&self.0.dialling);
        dialling.servers.values().filter(|(key, _)| self.directory().is_open(*key)).map(|&(_, server)| server).collect()
    }

    /// Random numbers that a simulation's seed fixes.
    #[doc(hidden)]
    pub fn fork_rng(&self) -> StdRng {
        StdRng::from_rng(&mut lock(&self.0.dialling).rng)
    }

    /// Each token is used once, so that it cannot link two connections (RFC 9000 8.1.3).
    pub(crate) fn take_address_token(&self, server_name: &str) -> Option<Vec<u8>> {
        lock(&self.0.dialling).address_tokens.remove(server_name)
    }

    pub(crate) fn keep_address_token(&self, server_name: &str, token: &[u8]) {
        let tokens = &mut lock(&self.0.dialling).address_tokens;
        if tokens.len() == ADDRESS_TOKENS_MAX && !tokens.contains_key(server_name) {
            tokens.clear();
        }
        tokens.insert(server_name.into(), token.to_vec());
    }
}

/// The system takes a wildcard destination to mean this host, which then answers from loopback.
fn as_it_will_answer(remote: SocketAddr) -> SocketAddr {
    match canonical(remote) {
        SocketAddr::V4(v4) if v4.ip().is_unspecified() => (Ipv4Addr::LOCALHOST, v4.port()).into(),
        SocketAddr::V6(v6) if v6.ip().is_unspecified() => (Ipv6Addr::LOCALHOST, v6.port()).into(),
        remote => remote,
    }
}
