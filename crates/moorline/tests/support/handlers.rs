//! An echo server on handlers, and phones that a test can drive from its own thread.

#[allow(unused_imports, reason = "it is for the tests that use only this module")]
pub use super::ANY_PORT;

use super::{Identity, pattern};
use moorline::*;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// Shorter than an idle timeout, which would end a wait for a connection's end by itself.
const PATIENCE: Duration = Duration::from_secs(20);

pub static IDENTITY: LazyLock<Identity> = LazyLock::new(|| Identity::named("localhost"));

pub fn server_tls() -> ServerTlsBuilder {
    IDENTITY.server()
}

pub fn server() -> ServerBuilder {
    Server::builder(server_tls().build().unwrap()).workers(1)
}

pub fn client_tls() -> ClientTls {
    IDENTITY.client().build().unwrap()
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

#[track_caller]
pub fn eventually(holds: impl FnMut() -> bool) {
    within(PATIENCE, holds);
}

#[track_caller]
pub fn within(limit: Duration, mut holds: impl FnMut() -> bool) {
    let start = std::time::Instant::now();
    while !holds() {
        assert!(start.elapsed() < limit, "it never happened");
        std::thread::sleep(Duration::from_millis(2));
    }
}

pub fn configured(change: impl FnOnce(&mut EndpointConfig)) -> EndpointConfig {
    let mut config = EndpointConfig::default();
    change(&mut config);
    config
}
