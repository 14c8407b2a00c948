//! What a client says to begin a connection.

use super::Resolver;
use crate::tls::ClientTls;
use crate::{Micros, Route, TransportConfig};
use std::net::SocketAddr;
use std::sync::Arc;

/// Where and how to connect.
#[derive(Clone)]
#[non_exhaustive]
pub struct Dial {
    /// Whom to trust, and what to offer.
    pub tls: ClientTls,
    /// The server's address, and ours if it matters.
    pub route: Route,
    /// Further addresses of the server, such as its name's others. Each is tried 250 ms after the one before it, or at once
    /// after a refusal, so alternate the IP versions. The connection's first route is the one that answered first.
    pub other_addresses: Vec<SocketAddr>,
    /// The name that the server's certificate must bear.
    pub server_name: String,
    /// The partition that will own it. By default they alternate.
    pub partition: Option<usize>,
    /// Settings other than the endpoint's.
    pub transport: Option<Arc<TransportConfig>>,
    /// The name whose addresses take the place of `route`'s and the others.
    pub(crate) host: Option<(Arc<str>, Arc<dyn Resolver>)>,
    /// How long its first packet waits. Its deadlines count from then.
    pub(crate) delay: Micros,
    /// The round trip to assume until one is measured.
    pub(crate) initial_rtt: Option<Micros>,
}

impl Dial {
    /// A dial with the endpoint's settings.
    pub fn new(tls: ClientTls, route: impl Into<Route>, server_name: &str) -> Self {
        Self {
            tls,
            route: route.into(),
            other_addresses: Vec::new(),
            server_name: server_name.to_owned(),
            partition: None,
            transport: None,
            host: None,
            delay: 0,
            initial_rtt: None,
        }
    }

    /// A dial to a name or an IP address, for which the server's certificate must be valid. The handshake's time includes
    /// the look-up, and a name that has no address is [`Unreachable`](crate::ConnectionError::Unreachable).
    ///
    /// The name is looked up for each dial. If that fails or is slow, the endpoint's last answer is used. The kind of route
    /// that has lately won on a network goes first there.
    pub fn to_host(tls: ClientTls, host: &str, port: u16, resolver: Arc<dyn Resolver>) -> Self {
        let host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host);
        let address = SocketAddr::new(host.parse().unwrap_or([0; 4].into()), port);
        Self { host: Some((host.into(), resolver)), ..Self::new(tls, address, host) }
    }

    /// Whether `route` has only a port so far.
    pub(crate) fn needs_lookup(&self) -> bool {
        self.host.as_ref().is_some_and(|(host, _)| host.parse::<std::net::IpAddr>().is_err())
    }

    pub(crate) fn target(&self) -> Target {
        Target { address: self.route.remote, host: self.host.as_ref().map(|(host, _)| host.clone()) }
    }
}

/// A server as the application names it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Target {
    pub address: SocketAddr,
    pub host: Option<Arc<str>>,
}
