//! The loopback harness: certificates, a pair connected by handles, and a network that a test can spoil.

#![allow(dead_code, reason = "each test program needs only part of it")]

pub mod handlers;

use moorline::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use moorline::{
    Client, ClientTls, ClientTlsBuilder, Connection, EndpointConfig, Instant, Link, Listener, Route, Server, ServerTls,
    ServerTlsBuilder, TransportConfig, Way,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

pub const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// It is far longer than any test needs.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Fails a test that hangs.
pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("it hung")
}

pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    patiently(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
}

pub fn poll_once<F: Future + Unpin>(future: &mut F) -> Poll<F::Output> {
    std::pin::Pin::new(future).poll(&mut Context::from_waker(Waker::noop()))
}

pub fn pattern(size: usize) -> Vec<u8> {
    (0..size).map(|index| (index % 251) as u8).collect()
}

pub struct Identity {
    pub certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
}

impl Identity {
    pub fn named(name: &str) -> Self {
        Self::with_names(vec![name.into()])
    }

    pub fn with_names(names: Vec<String>) -> Self {
        let made = rcgen::generate_simple_self_signed(names).unwrap();
        Self { certificate: made.cert.der().clone(), key: made.signing_key.into() }
    }

    pub fn chain(&self) -> Vec<CertificateDer<'static>> {
        vec![self.certificate.clone()]
    }

    pub fn key(&self) -> PrivateKeyDer<'static> {
        self.key.clone_key()
    }

    pub fn server(&self) -> ServerTlsBuilder {
        ServerTls::builder(self.chain(), self.key())
    }

    pub fn client(&self) -> ClientTlsBuilder {
        ClientTls::trusting(self.chain())
    }
}

/// The share of the client's datagrams that are lost, each way.
#[derive(Clone, Default)]
pub struct Loss {
    percent: Arc<AtomicU32>,
    sent: Arc<AtomicU32>,
}

impl Loss {
    pub fn set_percent(&self, percent: u32) {
        self.percent.store(percent, Relaxed);
    }

    /// The client's datagrams so far, lost ones too.
    pub fn sent(&self) -> u32 {
        self.sent.load(Relaxed)
    }
}

struct LossyLink(Loss, StdRng);

impl Link for LossyLink {
    fn carry(&mut self, _: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
        self.0.sent.fetch_add(u32::from(way == Way::Out), Relaxed);
        if !self.1.random_ratio(self.0.percent.load(Relaxed), 100) {
            pass(way, route, datagram);
        }
    }

    fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        Instant::NEVER
    }
}

pub struct Ends {
    pub listener: Listener,
    pub client: Client,
    pub loss: Loss,
}

impl Ends {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(adjust: impl FnOnce(&mut TransportConfig)) -> Self {
        let (identity, mut config, loss) = (Identity::named("localhost"), EndpointConfig::default(), Loss::default());
        adjust(&mut config.transport);
        let server = Server::builder(identity.server().build().unwrap()).workers(2).config(config.clone());
        let client = Client::builder(identity.client().build().unwrap()).config(config).auto_rebind(false);
        let link_loss = loss.clone();
        let client = client.link(move |_| Box::new(LossyLink(link_loss.clone(), StdRng::seed_from_u64(1))));
        Self { listener: server.listen(ANY_PORT).unwrap(), client: client.bind(ANY_PORT).unwrap(), loss }
    }

    /// The client's end of a new connection, then the server's.
    pub async fn connect(&self) -> (Connection, Connection) {
        let client = patiently(self.client.connect(self.listener.local_addr(), "localhost")).await.unwrap();
        (client, patiently(self.listener.accept()).await.unwrap())
    }
}

/// Echoes every stream and datagram until the connection ends.
pub async fn echo(connection: Connection) {
    loop {
        tokio::select! {
            Ok((mut send, mut recv)) = connection.accept_bi() => drop(tokio::spawn(async move {
                if tokio::io::copy(&mut recv, &mut send).await.is_ok() {
                    _ = send.finish();
                }
            })),
            Ok(datagram) = connection.recv_datagram() => {
                _ = connection.datagram_size_max().await;
                _ = connection.send_datagram(datagram);
            }
            else => return,
        }
    }
}

/// Sends `size` bytes on a new stream, and checks that they come back.
pub async fn check_echo(connection: &Connection, size: usize) {
    let (mut send, mut recv) = patiently(connection.open_bi()).await.unwrap();
    let data = pattern(size);
    let sending = async {
        send.send_all(&data).await.unwrap();
        send.finish().unwrap();
    };
    let ((), answer) = patiently(async { tokio::join!(sending, recv.recv_to_end(size)) }).await;
    assert!(answer.unwrap() == data, "the echo differs");
}
