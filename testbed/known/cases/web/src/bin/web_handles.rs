//! A server on the async handles, for browsers and native clients. It prints what it sees as JSON lines.
//!
//!     web_handles PORT [QUERY FOR NATIVE CLIENTS]
//!
//! A session's query says what the server does: `?case=NAME&id=..`. cert.pem and key.pem are in the working directory.

use anyhow::Result;
use moorline::{Bytes, Connection, RecvStream, Server, ServerTls};
use moorline_web::{SessionRequest, WebTransport};
use serde_json::json;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::AsyncReadExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

#[derive(Clone)]
struct Query(HashMap<String, String>);

impl Query {
    fn text(&self, name: &str) -> &str {
        self.0.get(name).map_or("", |it| it)
    }
    fn number(&self, name: &str) -> u64 {
        self.text(name).parse().unwrap_or(0)
    }
}

fn pattern(len: u64) -> Bytes {
    (0..len).map(|at| (at % 251) as u8).collect()
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let port = std::env::args().nth(1).unwrap();
    let native = std::env::args().nth(2).unwrap_or_default();
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["game"]).build()?;
    let mut config = moorline::EndpointConfig::default();
    if let Ok(budget) = std::env::var("BUDGET_MIB") {
        config.memory_budget = budget.parse::<u64>()? << 20;
    }
    let builder =
        Server::builder(tls).workers(1).config(config).restart_hints(false).layer(WebTransport::at(["/game"]));
    let listener = Arc::new(builder.listen(format!("127.0.0.1:{port}").parse()?)?);
    let (mut terminate, drained) = (signal(SignalKind::terminate())?, listener.clone());
    let drain = tokio::spawn(async move {
        terminate.recv().await;
        drained.drain_with_code(1000, Duration::from_secs(4), 55).await;
    });
    println!("{}", json!({"listening": true}));
    while let Ok(connection) = listener.accept().await {
        let query = connection.request().map_or(native.clone(), |it| it.uri().query().unwrap_or("").to_owned());
        let pairs = query.split('&').filter_map(|it| it.split_once('=')).map(|(a, b)| (a.to_owned(), b.to_owned()));
        let query = Query(pairs.collect());
        tokio::spawn(async move {
            if let Err(error) = serve(connection, &query).await {
                println!("{}", json!({"id": query.text("id"), "error": format!("{error:?}")}));
            }
        });
    }
    drain.await?;
    sleep(Duration::from_millis(50)).await;
    Ok(())
}

async fn serve(connection: Connection, query: &Query) -> Result<()> {
    let id = query.text("id").to_owned();
    match query.text("case") {
        // Reads the player's input for a while, sends the result on a stream of its own, and closes.
        "close" => {
            let (_answers, mut input) = connection.accept_bi().await?;
            if query.number("discard") == 1 {
                input.discard();
            } else {
                tokio::spawn(async move { while let Ok(Some(_)) = input.recv().await {} });
            }
            sleep(Duration::from_millis(500)).await;
            let mut result = connection.open_uni().await?;
            result.send_last(pattern(query.number("size"))).await?;
            let began = Instant::now();
            let closed = connection.close(7, "game over").await;
            let (closed, delivered) = (format!("{closed:?}"), format!("{:?}", result.delivered().await));
            println!(
                "{}",
                json!({"id": id, "closed": closed, "delivered": delivered, "ms": began.elapsed().as_millis() as u64})
            );
            return Ok(());
        }
        "burst" => {
            let mut outcomes = Vec::new();
            for _ in 0..query.number("n") {
                let mut send = match query.text("kind") {
                    "uni" => connection.open_uni().await?,
                    "dropped" => connection.open_bi().await?.0,
                    _ => connection.open_bi().await.map(|(send, recv)| (recv.discard(), send).1)?,
                };
                send.send_last(pattern(query.number("size"))).await?;
                outcomes.push(send.delivery());
            }
            let mut delivered = 0;
            for outcome in outcomes {
                delivered += outcome.await.is_ok() as u32;
            }
            println!("{}", json!({"id": id, "delivered": delivered}));
        }
        "abort" => connection.abort(query.number("code"), &"é".repeat(query.number("len") as usize)),
        "closenow" => {
            let closed = connection.close(query.number("code"), &"é".repeat(query.number("len") as usize)).await;
            println!("{}", json!({"id": id, "closed": format!("{closed:?}")}));
        }
        "query" => {
            let uri = connection.request().unwrap().uri().to_string();
            connection.open_uni().await?.send_last(uri.as_bytes()).await?;
        }
        // One stream for each player, which is echoed. It accepts no other.
        "one" => {
            let (mut send, mut recv) = connection.accept_bi().await?;
            tokio::io::copy(&mut recv, &mut send).await?;
            send.finish()?;
        }
        // Ends the session after a while, or leaves that to the page or a drain, and says what it could read of each stream.
        "tally" => {
            let (ender, how, ms) = (connection.clone(), query.text("how").to_owned(), query.number("ms"));
            tokio::spawn(async move {
                sleep(Duration::from_millis(ms)).await;
                match &*how {
                    "close" => _ = ender.close(7, "").await,
                    "abort" => ender.abort(7, ""),
                    "both" => (drop(ender.close(7, "")), sleep(Duration::from_millis(ms)).await, ender.abort(7, "")).2,
                    _ => {}
                }
            });
            let is_late = query.number("late") == 1;
            let tally = |send: Option<moorline::SendStream>, mut recv: RecvStream| {
                let (id, connection) = (id.clone(), connection.clone());
                tokio::spawn(async move {
                    if is_late {
                        connection.closed().await;
                    }
                    let mut all = Vec::new();
                    let is_whole = recv.read_to_end(&mut all).await.is_ok();
                    println!(
                        "{}",
                        json!({"id": id, "kept": all.len(), "head": &all[..all.len().min(8)], "whole": is_whole})
                    );
                    send.map(|mut it| it.finish());
                });
            };
            tokio::join!(
                async {
                    while let Ok((send, recv)) = connection.accept_bi().await {
                        tally(Some(send), recv);
                    }
                },
                async {
                    while let Ok(recv) = connection.accept_uni().await {
                        tally(None, recv);
                    }
                }
            );
        }
        "ticks" => {
            let mut send = connection.open_uni().await?;
            send.set_lasting(true);
            while send.post(pattern(100)).is_ok() {
                sleep(Duration::from_millis(20)).await;
            }
        }
        // Gives each upload a random time, and keeps what has come by then.
        "stops" => loop {
            let (send, recv) = tokio::select! {
                both = connection.accept_bi() => match both { Ok((send, recv)) => (Some(send), recv), Err(_) => break },
                recv = connection.accept_uni() => match recv { Ok(recv) => (None, recv), Err(_) => break },
            };
            let (id, wait) = (id.clone(), rand::random_range(query.number("from")..=query.number("us")));
            tokio::spawn(async move {
                sleep(Duration::from_micros(wait)).await;
                keep(&id, recv).await;
                if let Some(mut send) = send {
                    let outcome = format!("{:?}", (send.finish(), send.delivered().await));
                    println!("{}", json!({"id": id, "stream": send.id().0, "outcome": outcome}));
                }
            });
        },
        _ => {}
    }
    println!("{}", json!({"id": id, "ended": format!("{:?}", connection.closed().await)}));
    Ok(())
}

async fn keep(id: &str, mut recv: RecvStream) {
    recv.stop_and_keep(9);
    let mut all = Vec::new();
    let is_whole = recv.read_to_end(&mut all).await.is_ok();
    let head = &all[..all.len().min(8)];
    println!("{}", json!({"id": id, "kept": all.len(), "head": head, "whole": is_whole, "stream": recv.id().0}));
}
