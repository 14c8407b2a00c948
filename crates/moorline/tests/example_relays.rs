//! The examples' rooms relay what a player sent before it closed, however late its task runs.

#[expect(dead_code, reason = "only the room is tested")]
#[path = "../examples/room_relay.rs"]
mod room_relay;
#[path = "../examples/harbor_async/streams.rs"]
mod streams;
mod support;
#[path = "../examples/harbor_async/ticks.rs"]
mod ticks;

use moorline::Connection;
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
