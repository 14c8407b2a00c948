//! What a task on the handles finds after a take-over, between two listeners of one process.

use super::loopback::{patiently, pattern};
use super::support::*;
use crate::*;
use std::net::SocketAddr;

fn listen(address: SocketAddr) -> Listener {
    let builder = server().take_over(true).hand_over(|_| {});
    builder.listen_with(address, ListenerOptions::default().carry_over(Vec::new)).unwrap()
}

/// One connection, and the listeners that have had it.
struct Scene {
    listeners: Vec<Listener>,
    _client: Client,
    phone: Connection,
}

impl Scene {
    async fn new() -> (Self, Connection) {
        let (listener, client) = (listen(ANY_PORT), client().bind(ANY_PORT).unwrap());
        let phone = client.connect(listener.local_addr(), "localhost").await.unwrap();
        let connection = listener.accept().await.unwrap();
        (Self { listeners: vec![listener], _client: client, phone }, connection)
    }

    fn deploy(&mut self) -> Connection {
        self.listeners.push(listen(self.listeners[0].local_addr()));
        self.listeners.last().unwrap().try_accept().unwrap().unwrap()
    }
}

#[tokio::test]
async fn what_recv_to_end_has_read_so_far_passes_as_unread() {
    let ((mut scene, connection), upload) = (Scene::new().await, pattern(8 << 20));
    let mut send = scene.phone.open_uni().await.unwrap();
    let read = |connection: Connection| {
        tokio::spawn(
            connection
                .clone()
                .pausable(async move { connection.accept_uni().await.unwrap().recv_to_end(8 << 20).await.unwrap() }),
        )
    };
    let mut reader = read(connection);
    // Each piece is longer than a window, so some of it has been read.
    for piece in upload[..6 << 20].chunks(3 << 20) {
        patiently(send.send_all(piece)).await.unwrap();
        reader = read(scene.deploy());
    }
    patiently(send.send_last(&upload[6 << 20..])).await.unwrap();
    let read = patiently(reader).await.unwrap();
    assert!(read == upload, "{} bytes of {}", read.len(), upload.len());
}

#[tokio::test]
async fn a_stream_in_the_middle_of_send_all_is_reset_and_one_that_is_past_it_goes_on() {
    let (mut scene, connection) = Scene::new().await;
    let (mut past, mut amid) = (connection.open_uni().await.unwrap(), connection.open_uni().await.unwrap());
    let (head, phone) = (pattern(3 << 20), scene.phone.clone());
    let whole = tokio::spawn(async move { phone.accept_uni().await.unwrap().recv_to_end(usize::MAX).await });
    patiently(past.send_all(&head)).await.unwrap();
    tokio::spawn(connection.pausable(async move { amid.send_all(&pattern(30 << 20)).await }));
    let mut cut = scene.phone.accept_uni().await.unwrap();

    let [mut past, mut amid] = scene.deploy().restored_uni().try_into().unwrap();
    let code = TransportConfig::default().dropped_code;
    assert_eq!(patiently(amid.send(b"again")).await, Err(SendError::Reset(code)));
    assert_eq!(patiently(cut.received_reset()).await, Ok(Some(code)));
    past.send_last(&b"end"[..]).await.unwrap();
    assert!(patiently(whole).await.unwrap().unwrap() == [&head[..], b"end"].concat());
}
