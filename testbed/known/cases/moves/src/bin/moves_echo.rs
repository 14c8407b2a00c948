//! An echo on the async handles, for `moves_phones`. It prints each stream's length at its FIN.
//! `parks=false` holds its streams, as the server of docs/library.md does. SIGTERM calls what `leave` names.
//! Each SIGUSR1 sends some connections to the next gateway: 2, then 3, and so on.
use anyhow::Result;
use bytes::Buf;
use moorline::{Connection, EndpointConfig, ListenerOptions, Park, RecvStream, SendStream};
use repro_moves::*;
use std::sync::Arc;
use tokio::signal::unix::{SignalKind, signal};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut term = signal(SignalKind::terminate())?;
    let mut config = EndpointConfig::default();
    config.connections_max = arg("max", 1_000_000);
    let options = ListenerOptions::default().carry_over(()).backlog(arg("backlog", 1024));
    let listener = Arc::new(builder(config)?.listen_with("0.0.0.0:4433".parse()?, options)?);
    serve_metrics(listener.endpoint().clone());
    let (accepting, rate, parks, state) = (listener.clone(), arg("rate", 0), arg("parks", true), arg("state", 8));
    let (all, mut asked) =
        (Arc::new(std::sync::Mutex::new(Vec::<Connection>::new())), signal(SignalKind::user_defined1())?);
    let (listed, ticks, batches) = (all.clone(), arg("ticks", false), arg("batches", false));
    tokio::spawn(async move {
        for target in 2.. {
            asked.recv().await;
            let mut all = listed.lock().unwrap();
            all.retain(|it| it.close_reason().is_none());
            all.iter().take(arg("batch", 100)).for_each(|it| it.move_to_gateway(target));
        }
    });
    tokio::spawn(async move {
        // A server with room for so many players accepts no more, and leaves it to the backlog to refuse them.
        let places = Arc::new(tokio::sync::Semaphore::new(arg("players", 1_000_000)));
        while let (Ok(place), Ok(connection)) = (places.clone().acquire_owned().await, accepting.accept().await) {
            all.lock().unwrap().push(connection.clone());
            if rate > 0 {
                connection.set_receive_rate(Some(rate));
            }
            tokio::spawn(async move {
                while let Ok((send, recv)) = connection.accept_bi().await {
                    if ticks && send.id().0 > 0 {
                        tokio::spawn(tick(send, recv));
                    } else if batches {
                        tokio::spawn(store_in_batches(connection.clone(), send, recv));
                    } else {
                        tokio::spawn(echo(connection.clone(), send, recv, parks, state));
                    }
                }
                drop(place);
            });
        }
    });
    let leave = async move {
        term.recv().await;
        let deadline = ms(arg("deadline", 25_000));
        match &*arg("leave", String::new()) {
            "drain" => listener.drain(2000, deadline).await,
            "only-stop" => listener.stop(),
            "stop" => {
                listener.stop();
                listener.evacuate(2000, deadline).await
            }
            _ => listener.evacuate(2000, deadline).await,
        }
        if arg("look", false) {
            tokio::time::sleep(ms(1000)).await;
            while let Ok(Some(it)) = listener.try_accept() {
                println!("unaccepted {}", it.remote_addr().ip());
                std::mem::forget(it);
            }
        }
        if arg("stays", false) {
            std::future::pending().await
        }
    };
    Ok(tokio::spawn(leave).await?)
}

async fn echo(
    connection: Connection,
    mut send: SendStream,
    mut recv: RecvStream,
    parks: bool,
    len: usize,
) -> Result<()> {
    let (mut count, mut state) = (recv.saved().try_get_u64().unwrap_or(0), vec![0; len]);
    loop {
        if parks {
            state[..8].copy_from_slice(&count.to_be_bytes());
            (send, recv) = (send, recv).park(&state).when_readable(1).await?;
        }
        let Some(data) = recv.recv().await? else { break };
        _ = send.send_all(&data[usize::from(count == 0)..]).await;
        count += data.len() as u64;
    }
    println!("{} {count}", connection.remote_addr().ip());
    Ok(send.finish()?)
}

/// That of docs/take-over.md, after Harbor's header.
async fn tick(mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    if send.saved().is_empty() {
        tokio::io::AsyncReadExt::read_exact(&mut recv, &mut [0; 7]).await?;
    }
    for number in send.saved().try_get_u64().unwrap_or(0).. {
        let mut parked = (send, recv).park(number.to_be_bytes());
        let is_over = tokio::select! {
            () = parked.readable(1) => true,
            () = tokio::time::sleep(ms(1000)) => false,
        };
        (send, recv) = parked.resume().await?;
        if is_over {
            break;
        }
        send.post(number.to_be_bytes().to_vec().into())?;
    }
    Ok(send.finish()?)
}

/// Echoes, and stores what it has read once a second and at the end. Until then that is in the state, as rule 1 of
/// docs/take-over.md allows. It stores only while it holds the stream.
async fn store_in_batches(connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut saved = recv.saved();
    let (mut stored, mut batch) = (saved.try_get_u64().unwrap_or(0), saved.to_vec());
    let mut due = tokio::time::Instant::now() + ms(1000);
    loop {
        let mut parked = (send, recv).park([&stored.to_be_bytes()[..], &batch].concat());
        let is_due = tokio::time::timeout_at(due, parked.readable(1)).await.is_err();
        (send, recv) = parked.resume().await?;
        if !is_due && let Ok(Some(data)) = recv.recv().await {
            _ = send.post(data.slice(usize::from(stored == 0 && batch.is_empty())..));
            batch.extend(data);
            continue;
        }
        if let takes @ 1.. = arg("store", 0) {
            tokio::time::sleep(ms(takes)).await;
        }
        println!("{} {stored} {}", connection.remote_addr().ip(), batch.len());
        (stored, due) = (stored + std::mem::take(&mut batch).len() as u64, due + ms(1000));
        if !is_due {
            return Ok(send.finish()?);
        }
    }
}
