//! A cluster's groups through the async handles, on real sockets and threads. The simulator has the faults.

use super::loopback::patiently;
use super::site::Site;
use super::support::*;
use crate::*;
use std::sync::Arc;
use tokio::io::AsyncReadExt;
use tokio::sync::Barrier;
use tokio::task::JoinSet;

const PHONES: usize = 6;
/// Each sender's are many times what it may have unconfirmed.
const MESSAGES: u16 = 600;
type Message = [u8; 1000];

fn message(sender: usize, number: u16) -> Message {
    let mut message = [sender as u8; size_of::<Message>()];
    message[1..3].copy_from_slice(&number.to_be_bytes());
    message
}

async fn relay(connection: Connection, room: u64) {
    let (mut send, mut recv) = connection.accept_bi().await.unwrap();
    recv.read_u8().await.unwrap();
    assert_eq!(send.join(&connection.group(room)).err(), Some(SendError::NoGreeting));
    let (member, mut message) = (send.join_with(&connection.group(room), b"!").unwrap(), message(0, 0));
    while recv.read_exact(&mut message).await.is_ok() {
        member.publish_or_wait(&message).await.unwrap();
    }
    member.finish();
    send.delivered().await.unwrap();
}

/// Returns the senders and numbers that it has heard.
async fn talk(connection: Connection, own: usize, all_in: Arc<Barrier>) -> Vec<(usize, u16)> {
    let (mut send, mut recv) = connection.open_bi().await.unwrap();
    send.send_all(b"?").await.unwrap();
    assert_eq!(recv.read_u8().await.unwrap(), b'!');
    all_in.wait().await;
    let listen = async {
        let (mut heard, mut bytes) = (Vec::new(), message(0, 0));
        while heard.len() < PHONES * usize::from(MESSAGES) {
            recv.read_exact(&mut bytes).await.unwrap();
            let (sender, number) = (usize::from(bytes[0]), u16::from_be_bytes([bytes[1], bytes[2]]));
            assert!(bytes == message(sender, number));
            heard.push((sender, number));
        }
        heard
    };
    let all = Vec::from_iter((0..MESSAGES).flat_map(|number| message(own, number)));
    let (heard, sent) = tokio::join!(listen, send.send_all(&all));
    sent.and_then(|()| send.finish()).unwrap();
    assert_eq!(recv.recv().await, Ok(None));
    heard
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_on_three_gateways_hear_each_other_and_a_game_server_in_one_order() {
    let (site, client, all_in) = (Site::new(3), Client::new(client_tls()).unwrap(), Arc::new(Barrier::new(PHONES + 1)));
    let listeners = [0, 1, 2].map(|id| site.gateway(id).workers(2).listen(site.list[&id]).unwrap());
    site.found(&listeners.each_ref().map(Listener::health));
    let (mut relays, mut phones, mut connections) = (JoinSet::new(), Vec::new(), Vec::new());
    let heard = patiently(async {
        for (own, listener) in listeners.iter().cycle().take(PHONES).enumerate() {
            connections.push(client.connect(listener.local_addr(), "localhost").await.unwrap());
            phones.push(tokio::spawn(talk(connections[own].clone(), own, all_in.clone())));
            relays.spawn(relay(listener.accept().await.unwrap(), 7));
        }
        all_in.wait().await;
        let (room, namesake) = (listeners[0].endpoint().group(7), listeners[0].endpoint().local_group(7));
        assert_eq!([room.members(), namesake.members()], [2, 0]);
        let mut publisher = room.publisher();
        for number in 0..MESSAGES {
            publisher.publish_or_wait(&message(PHONES, number)).await.unwrap();
        }
        publisher.confirmed().await.unwrap();
        let mut heard = Vec::new();
        for phone in phones {
            heard.push(phone.await.unwrap());
        }
        relays.join_all().await;
        heard
    })
    .await;
    for (own, other) in (0..PHONES).flat_map(|own| (0..=PHONES).map(move |it| (own, it))).filter(|it| it.0 != it.1) {
        assert!(heard[own].iter().filter(|it| it.0 == other).map(|it| it.1).eq(0..MESSAGES));
        let shared = |phone: usize| heard[phone].iter().filter(|it| it.0 != own && it.0 != other);
        assert!(other == PHONES || shared(own).eq(shared(other)));
    }
}
