//! How phones are configured and dialled. The settings are those of an ordinary phone's QUIC stack.

use super::cast::Part;
use super::clock::{Micros, SECOND};
use crate::harbor::{ALPN, PATH};
use anyhow::{Context, Result};
use moorline::{ClientTls, ConnectionRef, Dial, DialError, Endpoint, EndpointConfig, Handler, Route, TransportConfig};
use moorline_web::http::Request;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub const KEEP_ALIVE: Micros = 10 * SECOND;
const IDLE_TIMEOUT: Micros = 30 * SECOND;
/// How long a connection may outlive its gateway. The first unanswered keep-alive restarts the idle
/// timer, and 5 s is slack.
pub const HANG_LIMIT: Micros = KEEP_ALIVE + IDLE_TIMEOUT + 5 * SECOND;

/// How a handshake is begun.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Greeting {
    Full,
    /// With a ticket, if an earlier such handshake has left one.
    Resume,
    WrongAlpn,
    RefuseCertificate,
}

/// Which transport settings a connection has.
#[derive(Clone, Copy)]
pub enum Manner {
    Reader,
    NonReader,
    /// Gives the handshake up before it would repeat its first packet.
    Abandoning,
}

impl Manner {
    pub fn of(part: &Part) -> Self {
        if part.population.reads { Self::Reader } else { Self::NonReader }
    }
}

/// TLS settings by [`Greeting`], and the name that the certificate must bear.
pub struct Greetings {
    tls: Box<[ClientTls; 4]>,
    /// The first two again, for HTTP/3.
    browsers: [ClientTls; 2],
    server_name: String,
}

impl Greetings {
    pub fn new(trusted_pem: &[u8], server_name: &str) -> Result<Self> {
        let tls = |pem: &[u8], alpn: &str, resumes: bool| {
            let builder = ClientTls::trusting_pem(pem).context("unusable CA certificate")?;
            anyhow::Ok(builder.alpn([alpn]).resumption(resumes).post_quantum(false).build()?)
        };
        let stranger = rcgen::generate_simple_self_signed(["stranger.invalid".to_owned()])?.cert.pem();
        let browsers = [tls(trusted_pem, moorline_web::ALPN, false)?, tls(trusted_pem, moorline_web::ALPN, true)?];
        let tls = [
            tls(trusted_pem, ALPN, false)?,
            tls(trusted_pem, ALPN, true)?,
            tls(trusted_pem, "not-harbor", false)?,
            tls(stranger.as_bytes(), ALPN, false)?,
        ];
        Ok(Self { tls: tls.into(), browsers, server_name: server_name.to_owned() })
    }

    pub fn tls(&self, greeting: Greeting) -> ClientTls {
        self.tls[greeting as usize].clone()
    }
}

pub struct Dialer {
    pub endpoint: Endpoint,
    /// That of the phones that use only TCP.
    pub tcp: Option<Endpoint>,
    greetings: Greetings,
    /// By [`Manner`].
    transports: [Arc<TransportConfig>; 3],
    /// The same with room for HTTP/3's own streams.
    browsers: [Arc<TransportConfig>; 3],
}

impl Dialer {
    pub fn new(endpoint: Endpoint, tcp: Option<Endpoint>, greetings: Greetings, ack_frequency: bool) -> Self {
        let mut abandoning = transport(16 << 10);
        abandoning.handshake_timeout = Duration::from_millis(200);
        let mut transports = [transport(256 << 10), transport(16 << 10), abandoning];
        transports.iter_mut().for_each(|transport| transport.ack_frequency = ack_frequency);
        let mut browsers = transports.clone();
        browsers.iter_mut().for_each(|transport| transport.unidirectional_streams = 3);
        Self { endpoint, tcp, greetings, transports: transports.map(Arc::new), browsers: browsers.map(Arc::new) }
    }

    pub fn prepare(&self, (greeting, manner): (Greeting, Manner), route: Route, partition: usize) -> Dial {
        let mut dial = Dial::new(self.greetings.tls(greeting), route, &self.greetings.server_name);
        dial.partition = Some(partition);
        dial.transport = Some(self.transports[manner as usize].clone());
        dial
    }

    pub fn dial(
        &self,
        settings: (Greeting, Manner),
        route: Route,
        partition: usize,
        handler: impl Handler,
    ) -> Result<ConnectionRef, DialError> {
        self.endpoint.dial(self.prepare(settings, route, partition), Box::new(handler))
    }

    pub fn dial_by_tcp(
        &self,
        settings: (Greeting, Manner),
        route: Route,
        partition: usize,
        handler: impl Handler,
    ) -> Result<ConnectionRef, DialError> {
        self.tcp
            .as_ref()
            .expect("a share on TCP has a port")
            .dial(self.prepare(settings, route, partition), Box::new(handler))
    }

    /// The same by WebTransport, for a handshake that is meant to succeed.
    pub fn dial_session(
        &self,
        (greeting, manner): (Greeting, Manner),
        route: Route,
        partition: usize,
        handler: impl Handler,
    ) -> Result<ConnectionRef, DialError> {
        let mut dial = self.prepare((greeting, manner), route, partition);
        dial.tls = self.greetings.browsers[usize::from(greeting == Greeting::Resume)].clone();
        dial.transport = Some(self.browsers[manner as usize].clone());
        let request =
            Request::get(format!("https://{}{PATH}", SocketAddr::new(route.remote.ip(), route.remote.port())));
        self.endpoint.dial(dial, Box::new(moorline_web::session(request.body(()).expect("it is a URL"), handler)?))
    }
}

/// Each phone stands for a device of its own, so no limit or balancing applies to them together.
pub fn endpoint_config() -> EndpointConfig {
    let mut config = EndpointConfig::default();
    config.connections_max = 1 << 24;
    config.handshakes_max = 1 << 24;
    config.memory_budget = 1 << 50;
    config.balance_load = false;
    config
}

fn transport(stream_window: u32) -> TransportConfig {
    let mut config = TransportConfig::default();
    config.idle_timeout = Duration::from_micros(IDLE_TIMEOUT);
    config.keep_alive = Some(Duration::from_micros(KEEP_ALIVE));
    (config.stream_window, config.stream_window_max) = (stream_window, stream_window);
    (config.bidirectional_streams, config.unidirectional_streams) = (0, 0);
    // A false alarm costs a failover one handshake at most, and a late one costs the match.
    config.silence_threshold = Duration::from_millis(500);
    config.datagram_size_max = 1200;
    config.imitate_nat = true;
    config
}
