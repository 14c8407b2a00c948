//! Take-overs on the handles, between listeners of one process. Whatever a task does, each confirmed byte is read once.

mod carried;
mod endings;
mod freezes;
mod gate;
mod late;
mod members;
mod relays;
mod under_load;
mod unparked;

use super::loopback::{patiently, pattern, poll_once, until};
use super::support::*;
use crate::*;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

type Halves = (SendStream, RecvStream);

/// What a test does in each freeze of the first listener.
#[derive(Default)]
struct InFreeze(Mutex<Option<Box<dyn FnMut() + Send>>>);

impl SharedState for InFreeze {
    fn save(&self) -> Vec<u8> {
        crate::sync::lock(&self.0).iter_mut().for_each(|call| call());
        Vec::new()
    }

    fn amend(&self, _: &[u8], _: &[u8]) {}
}

fn try_listen(address: SocketAddr, state: impl SharedState) -> Result<Listener, BindError> {
    server().take_over(true).hand_over(|_| {}).listen_with(address, ListenerOptions::default().carry_over(state))
}

fn replaced() -> ConnectionError {
    ConnectionError::Failed(Code::NO_ERROR.because("the server was replaced"))
}

/// One phone, and the listeners that have served it.
struct Scene {
    listeners: Vec<Listener>,
    /// The successors' connections, each of which would close if it were dropped.
    passed: Vec<Connection>,
    client: Client,
    phone: Connection,
    in_freeze: Arc<InFreeze>,
}

impl Scene {
    async fn new() -> (Self, Connection) {
        Self::with(client()).await
    }

    async fn with(client: ClientBuilder) -> (Self, Connection) {
        let (in_freeze, client) = (Arc::<InFreeze>::default(), client.own_threads(true).bind(ANY_PORT).unwrap());
        let listener = try_listen(ANY_PORT, in_freeze.clone()).unwrap();
        let phone = client.connect(listener.local_addr(), "localhost").await.unwrap();
        let connection = listener.accept().await.unwrap();
        (Self { listeners: vec![listener], passed: Vec::new(), client, phone, in_freeze }, connection)
    }

    fn address(&self) -> SocketAddr {
        self.listeners[0].local_addr()
    }

    fn in_freeze(&self, call: impl FnMut() + Send + 'static) {
        *crate::sync::lock(&self.in_freeze.0) = Some(Box::new(call));
    }

    /// Another phone, and its connection.
    async fn dial(&self) -> (Connection, Connection) {
        let phone = self.client.connect(self.address(), "localhost").await.unwrap();
        (phone, patiently(self.listeners.last().unwrap().accept()).await.unwrap())
    }

    /// The old tasks run meanwhile.
    fn start_successor(&self) -> tokio::task::JoinHandle<Result<Listener, BindError>> {
        let address = self.address();
        spawn_blocking(move || try_listen(address, ()))
    }

    /// The successor's connection, if one has passed.
    async fn try_deploy(&mut self) -> Option<Connection> {
        let successor = self.start_successor().await.unwrap().unwrap();
        // A call is passed on until the old server has heard that the successor serves.
        until(async || self.listeners.last().unwrap().endpoint().late().is_some()).await;
        self.listeners.push(successor);
        self.listeners.last().unwrap().try_accept().unwrap().inspect(|connection| self.passed.push(connection.clone()))
    }

    async fn deploy(&mut self) -> Connection {
        self.try_deploy().await.expect("the connection has not passed")
    }

    /// The phone's halves and the server's, of a stream whose first bytes wait in the server's inbox.
    async fn stream(&self, connection: &Connection, first: &[u8]) -> [Halves; 2] {
        let mut phone = self.phone.open_bi().await.unwrap();
        phone.0.send_all(first).await.unwrap();
        let accepted = patiently(connection.accept_bi()).await.unwrap();
        // The stream is announced just ahead of its bytes. The worker answers this after the turn that brings both.
        patiently(accepted.0.blocked()).await.unwrap();
        [phone, accepted]
    }

    /// The reader of an answer, and the server's halves of a request "abcd" that the phone knows to be delivered.
    async fn confirmed(&self, connection: &Connection) -> (RecvStream, Halves) {
        let [(mut upload, answer), accepted] = self.stream(connection, b"abcd").await;
        upload.finish().unwrap();
        patiently(upload.delivered()).await.unwrap();
        (answer, accepted)
    }

    /// What keeps the first listener's hand-over from being reported.
    fn left_behind(&self) -> usize {
        self.listeners[0].succession().annex().unwrap().left_behind()
    }
}

/// Returns once the peer has acknowledged all that `connection` has sent. The peer gets one more stream, which is empty.
async fn flush(connection: &Connection) {
    let mut marker = connection.open_uni().await.unwrap();
    marker.finish().unwrap();
    patiently(marker.delivered()).await.unwrap();
}

async fn restored_uni<const N: usize>(connection: &Connection) -> [SendStream; N] {
    let mut sends = Vec::new();
    for parked in connection.restored_uni() {
        sends.push(parked.resume().await.unwrap());
    }
    sends.try_into().unwrap()
}

fn park_all(sends: impl IntoIterator<Item = SendStream>) -> Vec<Parked<SendStream>> {
    sends.into_iter().map(|send| send.park("")).collect()
}
