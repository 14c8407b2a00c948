//! Harbor's rooms on the async handles, as docs/guide.md has them, with the flags of `moorline gateway`.
//!
//! `R` is a room, and `L` a local one. `M` is a match, which a phone leaves by an empty message: its member is finished, and the stream is still
//! read to its end. `W` is a room whose stream is parked while it waits for its outcome.
//! `G` is a game that the first message wins: the server relays it, publishes the result, and finishes the winner. `g` is local.
//! `S` publishes before it joins, and `A` by its member and its group in turn. `C` publishes and closes, `F` finishes the member between those,
//! `D` finishes and drops everything, and `J` joins, finishes and closes at once. In lower case each of these has a local group.
//! A line `ROOM SENDER COUNT SIZE SECONDS_APART` on the input has a game server publish, and print what `confirmed` gives.
use anyhow::{Context, Result};
use bytes::{Buf, BufMut};
use moorline::files::{read_gateway_list, read_keyring};
use moorline::{
    Connection, Endpoint, EndpointConfig, ListenerOptions, Metric, Park, RecvStream, SendStream, Server, ServerTls,
};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::signal::unix::{SignalKind, signal};

fn flag(name: &str) -> Option<String> {
    std::env::args().skip_while(|it| it != name).nth(1)
}

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

fn numbered(sender: u32, number: u32, size: usize) -> Vec<u8> {
    let mut message = Vec::new();
    message.put_u16(size as u16);
    message.put_u32(sender);
    message.put_u32(number);
    message.put_f64(now());
    message.put_bytes((sender ^ number) as u8, size - 16);
    message
}

/// Takes one whole message from behind the header.
fn take_message(state: &mut Vec<u8>) -> Option<Vec<u8>> {
    let len = 2 + usize::from((&state[9..]).try_get_u16().ok()?);
    (state.len() >= 9 + len).then(|| state.drain(9..9 + len).collect())
}

async fn serve(connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    if send.saved() == "awaits its outcome" {
        drop(recv);
        return await_outcome(send).await;
    }
    if recv.saved() == "has left" {
        drop(send);
        return read_to_end(recv).await;
    }
    let mut state = recv.saved().to_vec();
    if state.is_empty() {
        state = vec![0; 9];
        recv.read_exact(&mut state).await?;
    }
    let name = (&state[1..]).get_u64();
    if b"SACFDJ".contains(&state[0].to_ascii_uppercase()) {
        let group = if state[0].is_ascii_lowercase() { connection.group(name) } else { connection.cluster_group(name) };
        return play(state[0].to_ascii_uppercase(), group, connection, send, recv).await;
    }
    let group = if matches!(state[0], b'L' | b'g') { connection.group(name) } else { connection.cluster_group(name) };
    send.set_lasting(true);
    let Ok(mut member) = send.join_with(&group, &[0, 0]) else {
        while let Some(bytes) = recv.recv().await? {
            state.extend_from_slice(&bytes);
            while let Some(message) = take_message(&mut state) {
                group.publish_waiting(&message).await;
            }
        }
        return Ok(());
    };
    loop {
        while let Some(message) = take_message(&mut state) {
            if state[0] == b'M' && message == [0, 0] {
                member.finish();
                drop(send);
                return read_to_end(recv).await;
            }
            member.publish_waiting(&message).await;
            if matches!(state[0], b'G' | b'g') {
                group.publish_waiting(&numbered(0, 0, 16)).await;
                member.finish();
                return Ok(send.delivered().await?);
            }
        }
        (send, recv, member) = (send, recv, member).park(&state).when_readable(1).await?;
        match recv.recv().await? {
            Some(bytes) => state.extend_from_slice(&bytes),
            None => break,
        }
    }
    member.finish();
    drop(recv);
    if state[0] == b'W' { await_outcome(send).await } else { Ok(send.delivered().await?) }
}

/// One task's calls, in order. Its messages bear the group's name for their sender.
async fn play(
    kind: u8,
    group: moorline::Group,
    connection: Connection,
    mut send: SendStream,
    mut recv: RecvStream,
) -> Result<()> {
    let name = group.name() as u32;
    if kind == b'S' {
        group.publish_waiting(&numbered(name, 0, 16)).await;
    }
    let member = send.join_with(&group, &[0, 0])?;
    if kind == b'J' {
        member.finish();
        let began = std::time::Instant::now();
        while began.elapsed().as_micros() < u128::from(name) * 37 % 600 {}
        return {
            println!("close {name} {:?}", connection.close(0, "").await);
            Ok(())
        };
    }
    recv.read_u8().await?;
    match kind {
        b'S' => group.publish_waiting(&numbered(name, 1, 16)).await,
        b'A' => {
            for number in 0..6 {
                let message = numbered(name, number, 16);
                if number % 2 == 0 {
                    member.publish_waiting(&message).await
                } else {
                    group.publish_waiting(&message).await
                }
            }
        }
        _ => {
            group.publish_waiting(&numbered(name, 0, 16)).await;
            let _kept = if kind == b'C' { Some(member) } else { (member.finish(), None).1 };
            if kind != b'D' {
                println!("close {name} {:?}", connection.close(0, "").await);
            }
            return Ok(());
        }
    }
    recv.recv_to_end(100).await?;
    member.finish();
    Ok(send.delivered().await?)
}

async fn read_to_end(mut recv: RecvStream) -> Result<()> {
    loop {
        recv = recv.park("has left").when_readable(1).await?;
        if recv.recv().await?.is_none() {
            return Ok(());
        }
    }
}

async fn await_outcome(send: SendStream) -> Result<()> {
    let delivery = send.delivery();
    let parked = send.park("awaits its outcome");
    let outcome = delivery.await;
    parked.resume().await?;
    Ok(outcome?)
}

async fn game_server(endpoint: Endpoint, line: String) -> Result<()> {
    let words = line.split(' ').map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    let (sender, size) = (words[1] as u32, words[3] as usize);
    let is_local = words.get(5) == Some(&1.0);
    let group = if is_local { endpoint.group(words[0] as u64) } else { endpoint.cluster_group(words[0] as u64) };
    let (mut publisher, by_group) = (group.publisher(), words.get(7) == Some(&1.0));
    let (together, mut message) = (words.get(6).map_or(1, |&it| it as u32), Vec::new());
    for number in 0..words[2] as u32 {
        message.extend(numbered(sender, number, size));
        if (number + 1) % together == 0 {
            let message = std::mem::take(&mut message);
            if by_group {
                group.publish_waiting(&message).await
            } else {
                publisher.publish_waiting(&message).await
            }
            if words[4] > 0.0 {
                tokio::time::sleep(Duration::from_secs_f64(words[4])).await;
            }
        }
    }
    let outcome = publisher.confirmed().await;
    println!("confirmed {sender} {} {outcome:?}", now());
    Ok(())
}

fn main() -> Result<()> {
    let threads = flag("--threads").map_or(Ok(2), |it| it.parse())?;
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(run())
}

async fn run() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let needed = |name| flag(name).context("a flag is missing");
    let tls =
        ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let mut config = EndpointConfig::default();
    config.memory_budget = flag("--memory-budget").map_or(Ok(config.memory_budget), |it| it.parse())?;
    config.shuffle_per_s = flag("--shuffle-per-s").map_or(Ok(0), |it| it.parse())?;
    let builder = Server::builder(tls)
        .config(config)
        .workers(needed("--workers")?.parse()?)
        .restart_hints(false)
        .keyring(read_keyring(std::path::Path::new("keyring"))?)
        .gateway_id(needed("--id")?.parse()?)
        .cluster(read_gateway_list(std::path::Path::new("list"))?)
        .shared_addresses(flag("--shared-address").and_then(|it| it.parse().ok()));
    let listener =
        Arc::new(builder.listen_with(needed("--listen")?.parse()?, ListenerOptions::default().carry_over(()))?);
    let (scrapes, endpoint) = (tokio::net::TcpListener::bind(needed("--metrics")?).await?, listener.endpoint().clone());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = scrapes.accept().await {
            let lines = Metric::ALL.iter().map(|&it| format!("moorline_{} {}\n", it.name(), endpoint.total(it)));
            _ = socket.write_all(format!("HTTP/1.0 200 OK\r\n\r\n{}", String::from_iter(lines)).as_bytes()).await;
            _ = socket.shutdown().await;
            _ = socket.read_to_end(&mut Vec::new()).await;
        }
    });
    let endpoint = listener.endpoint().clone();
    tokio::spawn(async move {
        let mut lines = BufReader::new(tokio::io::stdin()).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            if line == "shut down" {
                endpoint.shut_down();
            } else {
                tokio::spawn(game_server(endpoint.clone(), line));
            }
        }
    });
    let accepting = listener.clone();
    tokio::spawn(async move {
        while let Ok(connection) = accepting.accept().await {
            // A datagram is an input, which takes 30 ms to store.
            let inputs = connection.clone();
            flag("--inputs").map(|_| {
                tokio::spawn(async move {
                    while let Ok(input) = inputs.recv_datagram().await {
                        println!("input {}", String::from_utf8_lossy(&input));
                        tokio::time::sleep(Duration::from_millis(30)).await;
                    }
                })
            });
            tokio::spawn(async move {
                while let Ok((send, recv)) = connection.accept_bi().await {
                    tokio::spawn(serve(connection.clone(), send, recv));
                }
            });
        }
    });
    terminate.recv().await;
    match flag("--drain") {
        Some(_) => listener.drain(5000, Duration::from_secs(25)).await,
        None => listener.evacuate(5000, Duration::from_secs(25)).await,
    }
    listener.endpoint().shut_down();
    tokio::time::sleep(Duration::from_millis(50)).await;
    std::process::exit(0)
}
