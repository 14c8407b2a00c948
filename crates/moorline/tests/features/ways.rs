//! An echo server and a client, each on either way in.

use crate::support::*;
use moorline::{
    Admission, Client, Connection, ConnectionError, ConnectionRef, Direction, Endpoint, Handler, Listener,
    ListenerOptions, PeerInfo, Route, Server, ServerBuilder, Service, Stats, StreamId, Turn,
};
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

#[derive(Clone, Copy, Debug)]
pub enum WayIn {
    Handles,
    Handlers,
}

pub const BOTH: [WayIn; 2] = [WayIn::Handles, WayIn::Handlers];

pub type Admit = fn(SocketAddr, bool) -> Admission;

pub enum EchoServer {
    Handles(Arc<Listener>),
    Handlers(Server),
}

impl EchoServer {
    pub fn start(way: WayIn, builder: ServerBuilder, address: SocketAddr, admit: Admit) -> Self {
        let builder = builder.workers(1);
        match way {
            WayIn::Handlers => Self::Handlers(builder.serve(address, EchoService(admit)).unwrap()),
            WayIn::Handles => {
                let options = ListenerOptions::default().admit(admit);
                let listener = Arc::new(builder.listen_with(address, options).unwrap());
                let accepting = listener.clone();
                tokio::spawn(async move {
                    while let Ok(connection) = accepting.accept().await {
                        tokio::spawn(echo(connection));
                    }
                });
                Self::Handles(listener)
            }
        }
    }

    pub fn address(&self) -> SocketAddr {
        match self {
            Self::Handles(listener) => listener.local_addr(),
            Self::Handlers(server) => server.local_addr(),
        }
    }

    pub fn endpoint(&self) -> &Endpoint {
        match self {
            Self::Handles(listener) => listener.endpoint(),
            Self::Handlers(server) => server.endpoint(),
        }
    }

    /// Returns once its address is free.
    pub async fn shut_down(self) {
        if let Self::Handles(listener) = self {
            listener.stop();
            until(async || Arc::strong_count(&listener) == 1).await;
        }
    }
}

pub fn admit_all(_: SocketAddr, _: bool) -> Admission {
    Admission::Accept
}

struct EchoService(Admit);

impl Service for EchoService {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Echo)
    }

    fn admit(&self, remote: SocketAddr, address_validated: bool) -> Admission {
        self.0(remote, address_validated)
    }
}

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let taken = connection.send(stream, data).unwrap_or(data.len());
        if fin && taken == data.len() {
            _ = connection.finish(stream);
        }
        taken
    }

    fn on_datagram(&mut self, connection: &mut Turn<'_>, data: &[u8]) {
        connection.send_datagram(data).unwrap();
    }
}

/// What a [`Reporter`] was told.
#[derive(Debug, PartialEq)]
pub enum Event {
    Established,
    Stream(Vec<u8>),
    Datagram(Vec<u8>),
    PathChanged(Route),
    Closed(ConnectionError),
}

/// A handler that passes on what it is told. It takes one stream at a time.
pub struct Reporter(UnboundedSender<Event>, Vec<u8>);

impl Reporter {
    pub fn new(events: UnboundedSender<Event>) -> Self {
        Self(events, Vec::new())
    }
}

impl Handler for Reporter {
    fn on_established(&mut self, _: &mut Turn<'_>) {
        _ = self.0.send(Event::Established);
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        self.1.extend(data);
        if fin {
            _ = self.0.send(Event::Stream(std::mem::take(&mut self.1)));
        }
        data.len()
    }

    fn on_datagram(&mut self, _: &mut Turn<'_>, data: &[u8]) {
        _ = self.0.send(Event::Datagram(data.into()));
    }

    fn on_path_changed(&mut self, _: &mut Turn<'_>, route: Route) {
        _ = self.0.send(Event::PathChanged(route));
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        _ = self.0.send(Event::Closed(error.clone()));
    }
}

/// A connection whose handler is a [`Reporter`].
pub struct Reported {
    pub connection: ConnectionRef,
    pub events: UnboundedReceiver<Event>,
}

impl Reported {
    pub fn dial(client: &Client, server: SocketAddr) -> Self {
        let (sender, events) = unbounded_channel();
        Self { connection: client.dial(server, "localhost", Reporter::new(sender)).unwrap(), events }
    }

    pub async fn connect(client: &Client, server: SocketAddr) -> Self {
        let mut reported = Self::dial(client, server);
        assert_eq!(reported.next().await, Event::Established);
        reported
    }

    pub async fn next(&mut self) -> Event {
        patiently(self.events.recv()).await.unwrap()
    }

    pub async fn ask<T: Send + 'static>(&self, question: impl FnOnce(&mut Turn<'_>) -> T + Send + 'static) -> T {
        let (sender, answer) = oneshot::channel();
        self.connection.run(move |turn| _ = sender.send(question(turn))).unwrap();
        patiently(answer).await.unwrap()
    }

    /// Sends `size` bytes and FIN on a new stream.
    pub async fn post(&self, direction: Direction, size: usize) -> StreamId {
        let post = move |turn: &mut Turn<'_>| {
            let stream = turn.open_stream(direction).unwrap();
            turn.post(stream, &pattern(size)).unwrap();
            turn.finish(stream).unwrap();
            stream
        };
        self.ask(post).await
    }
}

pub enum Phone {
    Handles(Connection),
    Handlers(Reported),
}

impl Phone {
    pub async fn connect(way: WayIn, client: &Client, server: SocketAddr) -> Self {
        match way {
            WayIn::Handles => Self::Handles(patiently(client.connect(server, "localhost")).await.unwrap()),
            WayIn::Handlers => Self::Handlers(Reported::connect(client, server).await),
        }
    }

    pub async fn check_echo(&mut self, size: usize) {
        match self {
            Self::Handles(connection) => check_echo(connection, size).await,
            Self::Handlers(reported) => {
                reported.post(Direction::Bidirectional, size).await;
                assert!(reported.next().await == Event::Stream(pattern(size)), "the echo differs");
            }
        }
    }

    pub async fn stats(&self) -> Stats {
        match self {
            Self::Handles(connection) => connection.stats().await.unwrap(),
            Self::Handlers(reported) => reported.ask(|turn| turn.stats()).await,
        }
    }

    pub async fn peer(&self) -> PeerInfo {
        match self {
            Self::Handles(connection) => connection.peer().clone(),
            Self::Handlers(reported) => reported.ask(|turn| turn.peer().unwrap().clone()).await,
        }
    }
}
