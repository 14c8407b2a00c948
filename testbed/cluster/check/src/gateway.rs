//! Harbor's rooms, echoes and ticks, and requests, on the async handles, by the rules of `moorline::manual::moves`.
//! Every message is stored before it is answered or relayed.

use crate::judge::CODE_ROOM_LOST;
use crate::record::Message;
use crate::store::{Fact, Store};
use anyhow::Result;
use bytes::{Buf, BufMut};
use futures_util::FutureExt;
use moorline::cluster::Join;
use moorline::files::{read_ferry_key, read_keyring};
use moorline::{Connection, ConnectionError, Endpoint, EndpointConfig, Health, ListenerOptions, Metric};
use moorline::{Park, RecvStream, SendStream, Server, ServerTls};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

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
    join: Vec<String>,
    #[arg(long, requires = "shared_address")]
    cluster: bool,
    #[arg(long)]
    shared_address: Option<IpAddr>,
    #[arg(long)]
    take_over: bool,
    #[arg(long)]
    state_dir: PathBuf,
    #[arg(long)]
    metrics: SocketAddr,
    #[arg(long)]
    ferry_key: PathBuf,
    #[arg(long, value_parser = humantime::parse_duration)]
    rotate_reset_key_every: Duration,
    #[arg(long)]
    update_keys_every_packets: u64,
    #[arg(long)]
    shuffle_per_s: u32,
    /// Only this gateway has one.
    #[arg(long)]
    store: PathBuf,
    #[arg(long)]
    store_ms: u64,
}

struct Backend {
    store: Store,
    moves_unread: bool,
}

/// What all tasks of one connection have.
#[derive(Clone)]
struct Player {
    connection: Connection,
    backend: Arc<Backend>,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(flags: Flags) -> Result<()> {
    tracing_subscriber::fmt().finish().with("info,openraft=off".parse::<Targets>()?).init();
    let (mut terminate, mut hangup) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]);
    let mut config = EndpointConfig::default();
    config.ferry_keys = [read_ferry_key(&flags.ferry_key)?].into();
    config.rotate_reset_key_every = flags.rotate_reset_key_every;
    config.transport.update_keys_every_packets = flags.update_keys_every_packets;
    config.shuffle_per_s = flags.shuffle_per_s;
    let builder = Server::builder(tls.build()?)
        .config(config)
        .workers(flags.workers)
        .layer(moorline_web::WebTransport::at(["/harbor"]).any_origin())
        .keyring(read_keyring(&flags.secret_file)?)
        .gateway_id(flags.id)
        .state_dir(flags.state_dir)
        .tcp_listener(flags.metrics);
    let builder = match flags.cluster {
        true => builder.join_cluster(Join::seeds(flags.join)).shared_addresses(flags.shared_address),
        false => builder.take_over(flags.take_over).hand_over(|_| {}),
    };
    // One run has gateways of both kinds.
    let backend =
        Arc::new(Backend { store: Store::open(&flags.store, flags.store_ms)?, moves_unread: flags.id % 2 == 1 });
    let options = ListenerOptions::default().carry_over(()).moves_unread(backend.moves_unread);
    let runtime = tokio::runtime::Handle::current();
    let attend = move |connection| drop(runtime.spawn(Player { connection, backend: backend.clone() }.attend()));
    let options = options.on_unanswered_move(attend.clone());
    let mut listener = builder.listen_with(flags.listen, options)?;
    for scrapes in listener.take_tcp_listeners() {
        scrapes.set_nonblocking(true)?;
        tokio::spawn(serve_metrics(TcpListener::from_std(scrapes)?, listener.endpoint().clone(), listener.health()));
    }
    let listener = Arc::new(listener);
    let accepting = listener.clone();
    let mut accepting = tokio::spawn(async move {
        while let Ok(connection) = accepting.accept().await {
            attend(connection);
        }
    });
    loop {
        tokio::select! {
            _ = hangup.recv() => listener.endpoint().set_keyring(&read_keyring(&flags.secret_file)?)?,
            _ = terminate.recv() => break,
            handed_over = &mut accepting => return Ok(handed_over?),
        }
    }
    listener.evacuate(2000, Duration::from_secs(25)).await;
    Ok(())
}

/// Every path gives the metrics, and `/readyz` gives its status too.
async fn serve_metrics(listener: TcpListener, endpoint: Endpoint, health: Health) -> Result<()> {
    loop {
        let (mut socket, _) = listener.accept().await?;
        let mut request = [0; b"GET /readyz".len()];
        _ = socket.read_exact(&mut request).await;
        let status = if request == *b"GET /readyz" && !health.is_ready() { 503 } else { 200 };
        let lines = Metric::ALL.iter().map(|&it| format!("moorline_{} {}\n", it.name(), endpoint.total(it)));
        _ = socket.write_all(format!("HTTP/1.0 {status} \r\n\r\n{}", String::from_iter(lines)).as_bytes()).await;
        _ = socket.shutdown().await;
        _ = socket.read_to_end(&mut Vec::new()).await;
    }
}

/// What a room's or an echo's stream is parked with.
struct Progress {
    header: Vec<u8>,
    stored: u32,
    /// The start of the next message.
    rest: Vec<u8>,
}

impl Progress {
    fn state(&self) -> Vec<u8> {
        [&self.header[..], &self.stored.to_be_bytes(), &self.rest].concat()
    }
}

fn header_len(kind: u8) -> usize {
    match kind {
        b'R' | b'P' => 9,
        b'T' => 7,
        _ => 1,
    }
}

impl Player {
    async fn attend(self) {
        while let Ok((send, recv)) = self.connection.accept_bi().await {
            tokio::spawn(self.clone().serve(send, recv));
        }
        if let (ConnectionError::TimedOut, Ok(login)) =
            (self.connection.closed().await, self.connection.saved().try_get_u32())
        {
            self.backend.store.put([Fact::TimedOut { login }]).await;
        }
    }

    /// A stream's state begins with its header.
    async fn serve(self, send: SendStream, mut recv: RecvStream) -> Result<()> {
        let mut state = recv.saved().to_vec();
        if state.is_empty() {
            let kind = recv.read_u8().await?;
            state = vec![kind; header_len(kind)];
            recv.read_exact(&mut state[1..]).await?;
        }
        let (header, mut rest) = state.split_at(header_len(state[0]));
        let progress = Progress { header: header.into(), stored: rest.try_get_u32().unwrap_or(0), rest: rest.into() };
        match state[0] {
            b'R' => self.room(send, recv, progress).await,
            b'P' => self.publisher(send, recv, progress).await,
            b'T' => tick(send, recv, &state).await,
            b'Q' => self.request(send, recv, progress).await,
            _ => self.echo(send, recv, progress).await,
        }
    }

    /// Stores the messages that `data` completes, and returns them.
    async fn store(&self, progress: &mut Progress, data: &[u8]) -> Vec<u8> {
        let is_unanswered = matches!(self.connection.closed().now_or_never(), Some(ConnectionError::MoveUnanswered));
        let may_repeat = self.backend.moves_unread && is_unanswered;
        progress.rest.extend(data);
        let (mut rest, mut facts) = (&progress.rest[..], Vec::new());
        while let Some((mut body, after)) =
            { rest }.try_get_u16().ok().and_then(|len| rest[2..].split_at_checked(len.into()))
        {
            let message = Message(body.get_u32(), body.get_u32());
            facts.push(Fact::Message { message, count: progress.stored, may_repeat });
            progress.stored += 1;
            rest = after;
        }
        self.backend.store.put(facts).await;
        progress.rest.drain(..progress.rest.len() - rest.len()).collect()
    }

    /// It is never parked. The connection's state has its first request's stream, and how many it has made, one at a time.
    async fn request(&self, mut send: SendStream, mut recv: RecvStream, mut progress: Progress) -> Result<()> {
        let request = recv.recv_to_end(4096).await?;
        let mut saved = self.connection.saved();
        let login = saved.try_get_u32().unwrap_or_else(|_| (&request[2..]).get_u32());
        progress.stored = saved.try_get_u32().unwrap_or(0);
        let answer = self.store(&mut progress, &request).await;
        self.connection.stay().await?.save([login, progress.stored].map(u32::to_be_bytes).concat());
        Ok(send.send_last(&answer[..]).await?)
    }

    async fn room(&self, mut send: SendStream, mut recv: RecvStream, mut progress: Progress) -> Result<()> {
        let group = self.connection.cluster_group((&progress.header[1..]).get_u64());
        let Ok(mut member) = send.join_with(&group, &[0, 0]) else {
            // A phone that has closed cannot join. What it has sent is relayed all the same.
            while let Some(data) = recv.recv().await? {
                group.publish_or_wait(&self.store(&mut progress, &data).await).await?;
            }
            return Ok(());
        };
        loop {
            (send, recv, member) = (send, recv, member).park(progress.state()).when_readable(1).await?;
            let Some(data) = recv.recv().await? else { break };
            member.publish_or_wait(&self.store(&mut progress, &data).await).await?;
        }
        member.finish();
        Ok(())
    }

    /// The stream is held until the group has confirmed, so its FIN speaks for every message.
    async fn publisher(&self, mut send: SendStream, mut recv: RecvStream, mut progress: Progress) -> Result<()> {
        let mut publisher = self.connection.cluster_group((&progress.header[1..]).get_u64()).publisher();
        loop {
            (send, recv) = (send, recv).park(progress.state()).when_readable(1).await?;
            let Some(data) = recv.recv().await? else { return Ok(send.finish()?) };
            publisher.publish_or_wait(&self.store(&mut progress, &data).await).await?;
            if publisher.confirmed().await.is_err() {
                send.reset(CODE_ROOM_LOST);
                recv.stop(CODE_ROOM_LOST);
                return Ok(());
            }
        }
    }

    async fn echo(&self, mut send: SendStream, mut recv: RecvStream, mut progress: Progress) -> Result<()> {
        loop {
            (send, recv) = (send, recv).park(progress.state()).when_readable(1).await?;
            let Some(data) = recv.recv().await? else { return Ok(send.finish()?) };
            // A connection that has ended may still have messages to store.
            _ = send.post(self.store(&mut progress, &data).await.into());
        }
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
