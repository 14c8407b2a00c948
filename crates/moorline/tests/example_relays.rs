//! The examples' rooms relay what a player sent before it closed, however late its task runs.

#[expect(dead_code, reason = "only the room is tested")]
#[path = "../examples/room_relay.rs"]
mod room_relay;
#[path = "../examples/harbor_async/streams.rs"]
mod streams;
mod support;
#[path = "../examples/harbor_async/ticks.rs"]
mod ticks;

use moorline::{Client, Connection, Server};
use std::sync::Arc;
use support::*;
use tokio::io::AsyncReadExt;

const HEADER: &[u8] = b"R\0\0\0\0\0\0\0\x07";

/// Returns once the server has confirmed `last`, and has seen the connection end.
async fn say_and_close(mut send: moorline::SendStream, last: &[u8], client: Connection, server: &Connection) {
    send.send_all(last).await.unwrap();
    send.finish().unwrap();
    assert_eq!(patiently(send.delivered()).await, Ok(()));
    _ = patiently(client.close(0, "")).await;
    patiently(server.closed()).await;
}

#[tokio::test]
async fn the_async_gateway_relays_the_messages_of_a_phone_that_closed_before_its_task_began() {
    let ends = Ends::new();
    let gateway: &streams::Gateway = Box::leak(Box::new(streams::Gateway::start(ends.listener.endpoint().clone())));
    let (listener, served) = ends.connect().await;
    let (mut send, mut heard) = listener.open_bi().await.unwrap();
    send.send_all(HEADER).await.unwrap();
    let (send, recv) = patiently(served.accept_bi()).await.unwrap();
    gateway.spawn(send, recv);
    assert_eq!(patiently(heard.read_u16()).await.unwrap(), 0);

    let (client, server) = ends.connect().await;
    let (send, _recv) = client.open_bi().await.unwrap();
    say_and_close(send, &[HEADER, b"\0\x02hi"].concat(), client, &server).await;
    let (send, recv) = server.accept_bi().await.unwrap();
    gateway.spawn(send, recv);
    assert_eq!(patiently(heard.read_u32()).await.unwrap().to_be_bytes(), *b"\0\x02hi");
}

#[tokio::test]
async fn the_async_gateway_relays_the_messages_of_a_member_that_closed_before_its_task_ran_again() {
    let ends = Ends::new();
    let gateway: &streams::Gateway = Box::leak(Box::new(streams::Gateway::start(ends.listener.endpoint().clone())));
    let tasks = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (run, runs) = std::sync::mpsc::channel::<tokio::sync::oneshot::Receiver<()>>();
    let handle = tasks.handle().clone();
    // The gateway's tasks run only from when a receiver is sent here until its sender is dropped.
    std::thread::spawn(move || runs.iter().for_each(|until| _ = tasks.block_on(until)));
    let (running, until) = tokio::sync::oneshot::channel();
    run.send(until).unwrap();
    let mut phones = Vec::new();
    for _ in 0..2 {
        let (client, server) = ends.connect().await;
        let (mut send, mut recv) = client.open_bi().await.unwrap();
        send.send_all(HEADER).await.unwrap();
        let halves = patiently(server.accept_bi()).await.unwrap();
        handle.spawn(async move { gateway.spawn(halves.0, halves.1) });
        assert_eq!(patiently(recv.read_u16()).await.unwrap(), 0);
        phones.push((send, recv, client, server));
    }
    let group = ends.listener.endpoint().group(7);
    support::until(async || group.members() == 2).await;
    drop(running);

    let (send, _recv, client, server) = phones.pop().unwrap();
    say_and_close(send, b"\0\x02hi", client, &server).await;
    let (_running, until) = tokio::sync::oneshot::channel();
    run.send(until).unwrap();
    assert_eq!(patiently(phones[0].1.read_u32()).await.unwrap().to_be_bytes(), *b"\0\x02hi");
}

#[tokio::test]
async fn the_room_of_posters_relays_the_lines_of_a_player_that_has_closed() {
    let (ends, room) = (Ends::new(), Arc::<room_relay::Room>::default());
    let (listener, served) = ends.connect().await;
    let (mut send, mut heard) = listener.open_bi().await.unwrap();
    send.send_all(b"\n").await.unwrap();
    tokio::spawn(room_relay::attend(served, room.clone()));
    until(async || room.members() == 1).await;

    let (client, server) = ends.connect().await;
    let ((send, _recv), lines) = (client.open_bi().await.unwrap(), b"goodbye\n".repeat(50));
    say_and_close(send, &lines, client, &server).await;
    _ = room_relay::attend(server, room).await;
    let mut read = vec![0; lines.len()];
    patiently(heard.read_exact(&mut read)).await.unwrap();
    assert_eq!(read, lines);
}

#[tokio::test]
async fn the_room_of_posters_gives_no_fin_once_it_has_dropped_a_line() {
    let ends = Ends::new();
    for bad in [&[b'x'; 1025][..], b"\xff"] {
        let (client, server) = ends.connect().await;
        let (mut send, mut recv) = client.open_bi().await.unwrap();
        send.send_last(&[bad, b"\nunheard\n"].concat()[..]).await.unwrap();
        _ = room_relay::attend(server.clone(), Arc::default()).await;
        assert!(patiently(recv.recv()).await.is_err(), "the FIN confirms a line that was not relayed");
    }
}

/// Each phone's members have fallen behind. Their tasks learn of that a little later for each phone, as its last messages arrive.
#[test]
fn the_async_gateway_relays_what_is_confirmed_just_as_it_stops_a_slow_member() {
    const PHONES: u8 = 60;
    const MEMBERS: u8 = 20;
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (identity, outside) = (Identity::named("localhost"), runtime());
    let listener = Server::builder(identity.server().build().unwrap()).workers(1).own_threads(true).listen(ANY_PORT);
    let client = Client::builder(identity.client().build().unwrap()).own_threads(true).bind(ANY_PORT);
    let ends = Ends { listener: listener.unwrap(), client: client.unwrap(), loss: Loss::default() };
    let gateway: &streams::Gateway = Box::leak(Box::new(streams::Gateway::start(ends.listener.endpoint().clone())));
    let room = ends.listener.endpoint().group(7);
    let join = async |phone: u8| {
        let ((client, server), mut members) = (ends.connect().await, Vec::new());
        for _ in 0..MEMBERS {
            let (mut send, recv) = client.open_bi().await.unwrap();
            send.send_all(HEADER).await.unwrap();
            let halves = server.accept_bi().await.unwrap();
            gateway.spawn(halves.0, halves.1);
            members.push((send, recv));
        }
        until(async || room.members() == usize::from(phone + 1) * usize::from(MEMBERS)).await;
        (members, server)
    };
    let mut phones = Vec::from_iter((0..PHONES).map(|phone| {
        let tasks = runtime();
        let (members, server) = tasks.block_on(patiently(join(phone)));
        (members, tasks, server)
    }));
    (0..400).for_each(|_| room.publish(&[0; 1000]).unwrap());
    for (_, recv) in phones.iter_mut().flat_map(|phone| &mut phone.0) {
        assert_eq!(outside.block_on(patiently(recv.received_reset())), Ok(Some(1)));
    }
    let (witness, served) = outside.block_on(ends.connect());
    let witness_member = outside.block_on(served.open_uni()).unwrap().join(&room).unwrap();

    let mut confirmed = Vec::new();
    for (phone, (members, tasks, _)) in (0..).zip(&mut phones) {
        for (member, (send, _)) in (0..).zip(&mut *members) {
            pollster::block_on(send.send_last(&[0, 2, phone, member][..])).unwrap();
        }
        if phone == 0 {
            members.iter_mut().for_each(|(send, _)| outside.block_on(patiently(send.delivered())).unwrap());
        }
        let later = std::time::Instant::now() + std::time::Duration::from_micros(10 * u64::from(phone));
        while std::time::Instant::now() < later {}
        tasks.block_on(until(async || tasks.metrics().num_alive_tasks() == 0));
        for (member, (send, _)) in (0..).zip(members) {
            match outside.block_on(patiently(send.delivered())) {
                Ok(()) => confirmed.push([0, 2, phone, member]),
                Err(error) => assert_eq!(error, moorline::SendError::Stopped(1)),
            }
        }
    }
    witness_member.finish();
    let heard = outside.block_on(patiently(async { witness.accept_uni().await.unwrap().recv_to_end(9999).await }));
    let heard = heard.unwrap();
    assert!(confirmed.len() >= MEMBERS.into());
    confirmed.retain(|message| !heard.as_chunks().0.contains(message));
    assert!(confirmed.is_empty(), "these were confirmed and not relayed: {confirmed:?}");
}
