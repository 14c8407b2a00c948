//! What a client says to begin a connection.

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
    /// The first routes of earlier connections. Each is tried first on its network, if it is among this dial's.
    pub winners: Vec<Route>,
    /// The name that the server's certificate must bear.
    pub server_name: String,
    /// The partition that will own it. By default they take turns.
    pub partition: Option<usize>,
    /// Settings other than the endpoint's.
    pub transport: Option<Arc<TransportConfig>>,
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
            winners: Vec::new(),
            server_name: server_name.to_owned(),
            partition: None,
            transport: None,
            delay: 0,
            initial_rtt: None,
        }
    }
}
