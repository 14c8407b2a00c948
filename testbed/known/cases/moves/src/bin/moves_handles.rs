//! A server on the async handles that parks each half apart, and logs how each ended. `moves_fuzz` is its phone.
use anyhow::Result;
use bytes::Buf;
use moorline::{Connection, EndpointConfig, ListenerOptions, Park, RecvStream, SendStream};
use repro_moves::*;
use std::sync::Arc;
use tokio::io::AsyncReadExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

const HEADER: usize = 24;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let (mut term, mut hangup) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
    let mut config = EndpointConfig::default();
    config.transport.update_keys_every_packets = arg("keys", 4_000_000);
    config.transport.idle_timeout = ms(arg("idle", 30_000));
    config.transport.bidirectional_streams = 128;
    config.rotate_reset_key_every = ms(arg("rotate", 3_600_000));
    config.shuffle_per_s = arg("shuffle", 0);
    config.connections_max = arg("max", 1_000_000);
    let options = ListenerOptions::default().carry_over(()).moves_unread(arg("unread", false));
    let listener = Arc::new(builder(config)?.listen_with("0.0.0.0:4433".parse()?, options)?);
    serve_metrics(listener.endpoint().clone());
    let (accepting, hop, gateways, rate) =
        (listener.clone(), arg("hop", 0_u64), arg("gateways", 3_u16), arg("rate", 0_u32));
    tokio::spawn(async move {
        while let Ok(connection) = accepting.accept().await {
            if rate > 0 {
                connection.set_receive_rate(Some(rate));
            }
            tokio::spawn(attend(connection, hop, gateways));
        }
    });
    loop {
        tokio::select! {
            _ = hangup.recv() => listener.endpoint().set_keyring(&moorline::files::read_keyring("keyring")?)?,
            _ = term.recv() => break,
        };
    }
    let deadline = ms(arg("deadline", 25_000));
    match &*arg("leave", String::new()) {
        "drain" => {
            listener.drain(2000, deadline).await;
            sleep(ms(500)).await;
        }
        "stop" => {
            listener.stop();
            listener.evacuate(2000, deadline).await;
        }
        _ => listener.evacuate(2000, deadline).await,
    }
    while let Ok(Some(_)) = listener.try_accept() {
        println!("LATE");
    }
    Ok(())
}

async fn attend(connection: Connection, hop: u64, gateways: u16) {
    for parked in connection.restored_uni() {
        let connection = connection.clone();
        tokio::spawn(async move {
            let send = parked.resume().await?;
            let state = send.saved().to_vec();
            sender(connection, send, state).await
        });
    }
    let accept = async {
        while let Ok((send, recv)) = connection.accept_bi().await {
            tokio::spawn(serve(connection.clone(), send, recv));
        }
    };
    let wander = async {
        if hop > 0 {
            loop {
                sleep(ms(fastrand::u64(..2 * hop))).await;
                connection.move_to_gateway(fastrand::u16(1..=gateways));
            }
        }
        std::future::pending().await
    };
    tokio::select! { () = accept => {}, () = wander => {} }
    let why = format!("{:?}", connection.closed().await);
    if why != "Moved" && !why.starts_with("PeerClosed") {
        println!("C {} {:.3} {why}", connection.remote_addr(), unix());
    }
}

async fn serve(connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let (mut sending, mut reading) = (send.saved().to_vec(), recv.saved().to_vec());
    if sending.is_empty() && reading.is_empty() {
        (send, recv) = (send, recv).park([]).when_readable(HEADER).await?;
        sending = vec![0; HEADER + 5];
        recv.read_exact(&mut sending[..HEADER]).await?;
        reading = sending.clone();
    }
    if !sending.is_empty() {
        tokio::spawn(sender(connection, send, sending));
    }
    if !reading.is_empty() {
        tokio::spawn(reader(recv, reading));
    }
    Ok(())
}

/// id, bytes down, where reading stops, how it reads, how it sends, how it ends, and then the progress and the phase.
fn fields(mut state: &[u8]) -> (u64, u32, u32, u8, u8, u8, u32, u8) {
    let head = (state.get_u64(), state.get_u32(), state.get_u32(), state.get_u8(), state.get_u8(), state.get_u8());
    state.advance(5);
    (head.0, head.1, head.2, head.3, head.4, head.5, state.get_u32(), state.get_u8())
}

fn noted(state: &mut [u8], done: u32, phase: u8) -> &[u8] {
    state[HEADER..HEADER + 4].copy_from_slice(&done.to_be_bytes());
    state[HEADER + 4] = phase;
    state
}

async fn reader(mut recv: RecvStream, mut state: Vec<u8>) -> Result<()> {
    let (id, _, stop_at, manner, _, _, mut done, _) = fields(&state);
    loop {
        let mut parked = recv.park(noted(&mut state, done, 0));
        parked.readable(if id % 4 == 0 { 3000 } else { 1 }).await;
        if id % 5 == 0 {
            sleep(ms(fastrand::u64(..6))).await;
        }
        recv = parked.resume().await?;
        match recv.recv().await {
            Ok(Some(data)) if data != pattern(id, done.into(), data.len()) => {
                return {
                    println!("R {id} {done} WRONG");
                    Ok(())
                };
            }
            Ok(Some(data)) => done += data.len() as u32,
            Ok(None) => {
                return {
                    println!("R {id} {done} fin");
                    Ok(())
                };
            }
            Err(error) => {
                return {
                    println!("R {id} {done} {error:?}");
                    Ok(())
                };
            }
        }
        if id % 7 == 0 {
            sleep(ms(1)).await;
        }
        if manner > 0 && done >= stop_at {
            println!("R {id} {done} {}", ["", "stop", "drop", "discard"][manner as usize]);
            return {
                let _: () = match manner {
                    1 => recv.stop(7),
                    2 => drop(recv),
                    _ => recv.discard(),
                };
                Ok(())
            };
        }
    }
}

async fn sender(connection: Connection, mut send: SendStream, mut state: Vec<u8>) -> Result<()> {
    let (id, total, _, _, manner, ending, mut done, mut phase) = fields(&state);
    if manner >= 4 && phase == 0 {
        let mut own = connection.open_uni().await?;
        own.post(id.to_be_bytes().to_vec().into())?;
        _ = send.finish();
        (send, phase) = (own, 1);
    }
    while done < total {
        let len = (total - done).min(if manner % 2 == 1 { fastrand::u32(1..3000) } else { fastrand::u32(1..40_000) });
        let data = pattern(!id, done.into(), len as usize);
        let mut parked = send.park(noted(&mut state, done, phase));
        match manner % 4 {
            0 => parked.writable(data.len()).await,
            2 => tokio::task::yield_now().await,
            _ => sleep(ms(fastrand::u64(..4))).await,
        }
        send = parked.resume().await?;
        let taken = match manner % 4 {
            0 => send.try_send(&data),
            1 => send.post(data.into()).map(|()| len as usize),
            2 => send.send(&data).await,
            _ => Ok(send.poster().unanchored().post(data.into()).map(|()| len as usize)?),
        };
        match taken {
            Ok(taken) => done += taken as u32,
            Err(error) => {
                return {
                    println!("S {id} {done} {error:?}");
                    Ok(())
                };
            }
        }
    }
    if phase < 2 && ending == 2 {
        send.reset(9);
        return {
            println!("S {id} {done} reset");
            Ok(())
        };
    }
    if phase < 2 {
        _ = send.finish();
    }
    if ending == 1 {
        return {
            println!("S {id} {done} dropped");
            Ok(())
        };
    }
    let (delivery, parked) = (send.delivery(), send.park(noted(&mut state, done, 2)));
    let outcome = delivery.await;
    let _send = parked.resume().await?;
    println!("S {id} {done} {outcome:?}");
    Ok(())
}
