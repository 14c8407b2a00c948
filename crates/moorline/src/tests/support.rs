//! An echo server, and phones that a test can drive from its own thread.

use crate::*;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

pub const ANY_PORT: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
const PATIENCE: Duration = Duration::from_secs(20);

/// The certificate and its key, as PEM.
pub static IDENTITY: LazyLock<(String, String)> = LazyLock::new(|| {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    (identity.cert.pem(), identity.signing_key.serialize_pem())
});

pub fn server_tls() -> ServerTlsBuilder {
    ServerTls::from_pem(IDENTITY.0.as_bytes(), IDENTITY.1.as_bytes()).unwrap()
}

pub fn server() -> ServerBuilder {
    Server::builder(server_tls().build().unwrap()).workers(1)
}

pub fn client_tls() -> ClientTls {
    ClientTls::trusting_pem(IDENTITY.0.as_bytes()).unwrap().build().unwrap()
}

pub fn client() -> ClientBuilder {
    Client::builder(client_tls())
}

pub struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let taken = connection.send(stream, data).unwrap_or(data.len());
        if fin && taken == data.len() {
            connection.finish(stream).ok();
        }
        taken
    }
}

pub fn echo(_: &mut Turn<'_>) -> Echo {
    Echo
}

#[derive(Debug, PartialEq)]
enum Event {
    Confirmed,
    Reply(Vec<u8>),
    Closed(ConnectionError),
}

struct Reporter {
    events: Sender<Event>,
    reply: Vec<u8>,
}

impl Handler for Reporter {
    fn on_confirmed(&mut self, _: &mut Turn<'_>) {
        self.events.send(Event::Confirmed).ok();
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        self.reply.extend(data);
        if fin {
            self.events.send(Event::Reply(std::mem::take(&mut self.reply))).ok();
        }
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.events.send(Event::Closed(error.clone())).ok();
    }
}

/// A connection that makes one request at a time.
pub struct Phone {
    pub connection: ConnectionRef,
    events: Receiver<Event>,
}

impl Phone {
    /// Does not wait for the handshake.
    pub fn dial(client: &Client, route: impl Into<Route>) -> Self {
        let (sender, events) = channel();
        let reporter = Box::new(Reporter { events: sender, reply: Vec::new() });
        Self {
            connection: client.endpoint().dial(Dial::new(client_tls(), route, "localhost"), reporter).unwrap(),
            events,
        }
    }

    pub fn connect(client: &Client, route: impl Into<Route>) -> Self {
        let phone = Self::dial(client, route);
        assert_eq!(phone.next_event(), Event::Confirmed);
        phone
    }

    pub fn crowd(client: &Client, server: &Server, count: usize) -> Vec<Self> {
        (0..count).map(|_| Self::connect(client, server.local_addr())).collect()
    }

    pub fn ask(&self, len: usize) {
        let request = move |connection: &mut Turn<'_>| {
            let stream = connection.open_stream(Direction::Bidirectional).unwrap();
            connection.post(stream, &pattern(len)).unwrap();
            connection.finish(stream).unwrap();
        };
        self.connection.run(request).unwrap();
    }

    pub fn expect_reply(&self, len: usize) {
        match self.next_event() {
            Event::Reply(reply) => assert!(reply == pattern(len), "{} bytes came back for {len}", reply.len()),
            other => panic!("expected a reply, got {other:?}"),
        }
    }

    pub fn expect_echo(&self, len: usize) {
        self.ask(len);
        self.expect_reply(len);
    }

    pub fn ending(&self) -> ConnectionError {
        match self.next_event() {
            Event::Closed(error) => error,
            other => panic!("expected the end, got {other:?}"),
        }
    }

    pub fn ending_confirmed_or_not(&self) -> ConnectionError {
        match self.next_event() {
            Event::Closed(error) => error,
            _ => self.ending(),
        }
    }

    fn next_event(&self) -> Event {
        self.events.recv_timeout(PATIENCE).expect("the connection hung")
    }
}

fn pattern(len: usize) -> Vec<u8> {
    (0..len).map(|index| (index % 251) as u8).collect()
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let start = std::time::Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(2));
    }
}

pub fn configured(change: impl FnOnce(&mut EndpointConfig)) -> EndpointConfig {
    let mut config = EndpointConfig::default();
    change(&mut config);
    config
}
