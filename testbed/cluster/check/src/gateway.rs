//! Harbor's rooms, echoes and ticks on the async handles, by the rules of docs/take-over.md.

use anyhow::Result;
use bytes::{Buf, BufMut};
use moorline::files::{read_gateway_list, read_keyring};
use moorline::{Connection, Endpoint, ListenerOptions, Metric, Park, RecvStream, SendStream, Server, ServerTls};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

/// As `moorline gateway` has them.
#[derive(clap::Args)]
pub struct Flags {
    #[arg(long)]
    listen: SocketAddr,
    #[arg(long)]
    id: u16,
    #[arg(long)]
    workers: usize,
    #[arg(long)]
    secret_file: PathBuf,
    #[arg(long)]
    gateways: PathBuf,
    #[arg(long)]
    shared_address: IpAddr,
    #[arg(long)]
    state_dir: PathBuf,
    #[arg(long)]
    metrics: SocketAddr,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(flags: Flags) -> Result<()> {
    let (mut terminate, mut hangup) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]);
    let listener = Server::builder(tls.build()?)
        .workers(flags.workers)
        .layer(moorline_web::WebTransport::at(["/harbor"]))
        .keyring(read_keyring(&flags.secret_file)?)
        .gateway_id(flags.id)
        .cluster(read_gateway_list(&flags.gateways)?)
        .shared_addresses([flags.shared_address])
        .state_dir(flags.state_dir)
        .listen_with(flags.listen, ListenerOptions::default().carry_over(()).moves_unread(true))?;
    let listener = Arc::new(listener);
    tokio::spawn(serve_metrics(TcpListener::bind(flags.metrics).await?, listener.endpoint().clone()));
    let accepting = listener.clone();
    tokio::spawn(async move {
        while let Ok(connection) = accepting.accept().await {
            tokio::spawn(attend(connection));
        }
    });
    loop {
        tokio::select! {
            _ = hangup.recv() => listener.endpoint().set_keyring(&read_keyring(&flags.secret_file)?)?,
            _ = terminate.recv() => break,
        }
    }
    listener.evacuate(2000, Duration::from_secs(25)).await;
    Ok(())
}

async fn serve_metrics(listener: TcpListener, endpoint: Endpoint) -> Result<()> {
    loop {
        let (mut socket, _) = listener.accept().await?;
        let lines = Metric::ALL.iter().map(|&it| format!("moorline_{} {}\n", it.name(), endpoint.total(it)));
        _ = socket.write_all(format!("HTTP/1.0 200 OK\r\n\r\n{}", String::from_iter(lines)).as_bytes()).await;
        _ = socket.shutdown().await;
        _ = socket.read_to_end(&mut Vec::new()).await;
    }
}

async fn attend(connection: Connection) {
    while let Ok((send, recv)) = connection.accept_bi().await {
        tokio::spawn(serve(connection.clone(), send, recv));
    }
}

async fn store() {
    sleep(Duration::from_millis(fastrand::u64(..10))).await;
}

/// A stream's state begins with its header.
async fn serve(connection: Connection, send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut state = recv.saved().to_vec();
    if state.is_empty() {
        state = match recv.read_u8().await? {
            b'R' => vec![b'R'; 9],
            b'T' => vec![b'T'; 7],
            other => vec![other],
        };
        recv.read_exact(&mut state[1..]).await?;
    }
    match state[0] {
        b'R' => room(&connection, send, recv, state).await,
        b'T' => tick(send, recv, &state).await,
        _ => echo(send, recv, state).await,
    }
}

/// The state goes on with the start of the next message.
async fn room(connection: &Connection, mut send: SendStream, mut recv: RecvStream, mut state: Vec<u8>) -> Result<()> {
    let group = connection.cluster_group((&state[1..]).get_u64());
    let Ok(mut member) = send.join_with(&group, &[0, 0]) else {
        // A phone that has closed cannot join. What it has sent is relayed all the same.
        while let Some(data) = recv.recv().await? {
            group.publish_waiting(&whole_messages(&mut state, &data)).await;
        }
        return Ok(());
    };
    loop {
        (send, recv, member) = (send, recv, member).park(&state).when_readable(1).await?;
        let Some(data) = recv.recv().await? else { break };
        store().await;
        member.publish_waiting(&whole_messages(&mut state, &data)).await;
    }
    member.finish();
    Ok(())
}

fn whole_messages(state: &mut Vec<u8>, data: &[u8]) -> Vec<u8> {
    state.extend(data);
    let mut rest = &state[9..];
    while let Some(after) = { rest }.try_get_u16().ok().and_then(|len| rest.get(2 + usize::from(len)..)) {
        rest = after;
    }
    state.drain(9..state.len() - rest.len()).collect()
}

async fn echo(mut send: SendStream, mut recv: RecvStream, state: Vec<u8>) -> Result<()> {
    loop {
        (send, recv) = (send, recv).park(&state).when_readable(1).await?;
        let Some(data) = recv.recv().await? else { return Ok(send.finish()?) };
        store().await;
        send.post(data)?;
    }
}

/// The state goes on with the next record's number.
async fn tick(mut send: SendStream, mut recv: RecvStream, state: &[u8]) -> Result<()> {
    let mut fields = &state[1..];
    let (period, len) = (Duration::from_millis(fields.get_u32().into()), fields.get_u16());
    for number in fields.try_get_u64().unwrap_or(0).. {
        let mut parked = (send, recv).park([&state[..7], &number.to_be_bytes()].concat());
        let is_over = tokio::time::timeout(period, parked.readable(1)).await.is_ok();
        (send, recv) = parked.resume().await?;
        if is_over {
            break;
        }
        let mut record = number.to_be_bytes().to_vec();
        record.put_u64(crate::record::now() * 1000);
        record.extend((0..len - 16).map(|index| (index % 251) as u8));
        send.post(record.into())?;
    }
    send.finish()?;
    while recv.recv().await?.is_some() {}
    Ok(())
}
