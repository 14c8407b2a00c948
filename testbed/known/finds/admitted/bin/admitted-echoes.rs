//! Many echoes on the handles, at 127.0.0.1:4433. Each end prints its events as JSON lines.
//!
//!   server BUDGET_MIB
//!   crowd CONNECTIONS STREAMS LENGTH UNREAD_S    each stream sends LENGTH bytes, or without end if that is 0

use anyhow::{Result, ensure};
use moorline::{Client, ClientTls, EndpointConfig, ListenerOptions, Park, RecvStream, SendStream, Server, ServerTls};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};
use tokio::time::sleep;

const PIECE: usize = 8500;
static COUNTS: [AtomicU64; 5] = [const { AtomicU64::new(0) }; 5];

fn count(at: usize, more: usize) {
    COUNTS[at].fetch_add(more as u64, Relaxed);
}

fn tell(event: &str, what: Value) {
    println!(
        "{}",
        json!({"t": SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64(), "name": "", "ev": event, "what": what})
    );
}

async fn report(names: &[&str]) {
    loop {
        sleep(Duration::from_secs(1)).await;
        tell(
            "counts",
            names.iter().zip(&COUNTS).map(|(name, it)| (name.to_string(), json!(it.load(Relaxed)))).collect(),
        );
    }
}

/// What it has read and not yet sent is its state.
async fn echo(mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut owed = recv.saved().clone();
    loop {
        while !owed.is_empty() {
            (send, recv) = (send, recv).park(&owed).when_writable(1).await?;
            let taken = send.try_send(&owed)?;
            _ = (
                count(0, 1),
                count(1, taken),
                count(2, (taken < 100 && taken < owed.len()).into()),
                owed.split_to(taken),
            );
        }
        (send, recv) = (send, recv).park([]).when_readable(1).await?;
        let Some(data) = recv.recv().await? else { return Ok(send.finish()?) };
        owed = data;
    }
}

async fn server(budget: u64) -> Result<()> {
    let tls =
        ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let mut config = EndpointConfig::default();
    config.memory_budget = budget << 20;
    let builder = Server::builder(tls).workers(1).config(config).state_dir("state").take_over(true).hand_over(|_| {});
    let listener = builder.listen_with("127.0.0.1:4433".parse()?, ListenerOptions::default().carry_over(()))?;
    tell("ready", json!(""));
    tokio::spawn(report(&["sends", "bytes", "crumbs"]));
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(echo(send, recv));
            }
        });
    }
    Ok(tell("handed_over", json!("")))
}

async fn stream(mut send: SendStream, mut recv: RecvStream, len: usize, reads_from: Instant) -> Result<()> {
    let write = async {
        for _ in 0..if len == 0 { usize::MAX } else { len / PIECE } {
            send.send_all(&[7; PIECE]).await?;
        }
        anyhow::Ok(send.finish()?)
    };
    let read = async {
        tokio::time::sleep_until(reads_from.into()).await;
        let mut total = 0;
        loop {
            let data = match tokio::time::timeout(Duration::from_secs(30), recv.recv()).await {
                Ok(data) => data,
                Err(_) => {
                    count(4, 1);
                    recv.recv().await
                }
            };
            let Some(data) = data? else { break };
            count(1, data.len());
            total += data.len();
        }
        Ok(ensure!(total == len / PIECE * PIECE, "WRONG: {total} bytes"))
    };
    tokio::try_join!(write, read).map(drop)
}

async fn crowd(connections: u64, streams: u64, len: usize, unread_s: u64) -> Result<()> {
    let certificate = moorline::tls::certificates_from_pem(&std::fs::read("cert.pem")?)?.remove(0);
    let mut config = EndpointConfig::default();
    // The phones' own budget must never be what holds them. Small windows keep the memory of endless streams small.
    config.memory_budget = 16 << 30;
    if len == 0 {
        config.transport.stream_window = 4096;
    }
    let client = Client::builder(ClientTls::pinned(certificate).alpn(["harbor/1"]).build()?)
        .config(config)
        .bind("127.0.0.1:0".parse()?)?;
    let mut all = Vec::new();
    for _ in 0..connections {
        all.push(client.connect("127.0.0.1:4433".parse()?, "localhost").await?);
    }
    tell("ready", json!(""));
    let reads_from = Instant::now() + Duration::from_secs(unread_s);
    for connection in &all {
        let connection = connection.clone();
        tokio::spawn(async move {
            for _ in 0..streams {
                let Ok((send, recv)) = connection.open_bi().await else { return count(3, 1) };
                count(0, 1);
                tokio::spawn(async move {
                    match stream(send, recv, len, reads_from).await {
                        Ok(()) => count(2, 1),
                        Err(error) if COUNTS[3].fetch_add(1, Relaxed) < 3 => tell("error", json!(error.to_string())),
                        Err(_) => {}
                    }
                });
            }
        });
    }
    Ok(report(&["opened", "bytes", "finished", "failed", "waits_of_30_s"]).await)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    use tracing_subscriber::{filter::Targets, prelude::*};
    tracing_subscriber::fmt().with_writer(std::io::stderr).finish().with("info".parse::<Targets>()?).init();
    let words = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize| words[at].parse::<u64>().unwrap();
    if words[0] == "server" {
        server(number(1)).await
    } else {
        crowd(number(1), number(2), number(3) as usize, number(4)).await
    }
}
