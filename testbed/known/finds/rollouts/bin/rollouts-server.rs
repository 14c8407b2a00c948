//! A server on the library with rooms, alone or in a cluster. With `--handles` it has Harbor's echoes and rooms beside them, parked.

use anyhow::Result;
use bytes::Buf;
use clap::Parser;
use moorline::cluster::Join;
use moorline::{Bytes, Connection, Endpoint, Health, ListenerOptions, Park, RecvStream, SendStream, Server, ServerTls};
use moorline::{Handler, Service, StreamId, Turn};
use moorline_rooms::{Game, Refusal, RequestId, Rooms, Terms};
use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::{filter::Targets, prelude::*};

#[derive(Parser, Clone)]
struct Flags {
    #[arg(long, default_value = "0.0.0.0:4433")]
    listen: SocketAddr,
    #[arg(long)]
    probes: SocketAddr,
    #[arg(long)]
    state_dir: String,
    #[arg(long)]
    join: Vec<String>,
    #[arg(long)]
    shared: Option<IpAddr>,
    #[arg(long)]
    handles: bool,
    #[arg(long)]
    moves_unread: bool,
    /// Each connection's task first awaits its player.
    #[arg(long)]
    awaits_player: bool,
    #[arg(long, default_value_t = 1)]
    workers: usize,
    /// How long the database takes for a request, and for a login or a join.
    #[arg(long, default_value_t = 0)]
    request_ms: u64,
    #[arg(long, default_value_t = 0)]
    admit_ms: u64,
    #[arg(long, default_value_t = 25)]
    deadline_s: u64,
    /// Rooms keep ten minutes of history, up to 32 MiB.
    #[arg(long)]
    long_history: bool,
    /// Serve the manual's handler `Tally`, beside rooms or not.
    #[arg(long)]
    tally: bool,
    #[arg(long)]
    no_rooms: bool,
}

/// Answers each byte with the sum of all that the connection has sent.
struct Tally(u8);

impl Handler for Tally {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        for &byte in data {
            self.0 = self.0.wrapping_add(byte);
            _ = connection.post(stream, &[self.0]);
        }
        if fin {
            _ = connection.finish(stream);
        }
        data.len()
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.0);
        true
    }
}

struct Tallies;

impl Service for Tallies {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Tally(0))
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        (saved.len() != 1).then(|| println!("restore was given {saved:02x?}"));
        Some(Box::new(Tally(*saved.first()?)))
    }
}

struct Rules(Flags);

impl Game for Rules {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        tokio::time::sleep(Duration::from_millis(self.0.admit_ms)).await;
        Ok(token)
    }

    async fn admit(&self, _: Bytes, _: u64) -> Result<Terms, Refusal> {
        tokio::time::sleep(Duration::from_millis(self.0.admit_ms)).await;
        Ok(Terms::default())
    }

    async fn request(&self, _: Bytes, _: RequestId, request: Bytes) -> Result<Bytes, Refusal> {
        tokio::time::sleep(Duration::from_millis(self.0.request_ms)).await;
        Ok(request)
    }
}

async fn attend(endpoint: Endpoint, connection: Connection, awaits_player: bool) {
    if awaits_player && moorline_rooms::player_of(&connection).await.is_none() {
        return;
    }
    while let Ok((send, recv)) = connection.accept_bi().await {
        tokio::spawn(serve(endpoint.clone(), send, recv));
    }
}

async fn serve(endpoint: Endpoint, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut state = recv.saved().to_vec();
    if state.is_empty() {
        state.push(recv.read_u8().await?);
        if state[0] == b'R' {
            state.extend(recv.read_u64().await?.to_be_bytes());
        }
    }
    if state[0] == b'E' {
        loop {
            (send, recv) = (send, recv).park(&state).when_readable(1).await?;
            let Some(data) = recv.recv().await? else { return Ok(send.finish()?) };
            send.send_all(&data).await?;
        }
    }
    send.set_lasting(true);
    let group = endpoint.group((&state[1..]).get_u64());
    let mut member = send.join_with(&group, if recv.saved().is_empty() { &[0, 0] } else { &[] })?;
    loop {
        (send, recv, member) = (send, recv, member).park(&state).when_readable(1).await?;
        let Some(data) = recv.recv().await? else { return Ok(member.finish()) };
        state.extend_from_slice(&data);
        let mut end = 9;
        while let Some(len) =
            state.get(end..end + 2).map(|mut it| 2 + usize::from(it.get_u16())).filter(|len| end + len <= state.len())
        {
            end += len;
        }
        if end > 9 {
            member.publish_or_wait(&Vec::from_iter(state.drain(9..end))).await?;
        }
    }
}

/// At the first moment that the library allows.
fn prepare(flags: &Flags, endpoint: &Endpoint, health: Health, probes: TcpListener) {
    if flags.long_history {
        let mut limits = Default::default();
        if false {
            // The type has no public name.
            endpoint.limit_history(limits);
        }
        (limits.time_min, limits.time_max, limits.long_len_max, limits.len_max) =
            (600_000, 600_000, 32 << 20, 32 << 20);
        endpoint.limit_history(limits);
    }
    _ = probes.set_nonblocking(false);
    std::thread::spawn(move || {
        for mut caller in probes.incoming().flatten() {
            _ = caller.read(&mut [0; 1024]);
            _ = write!(caller, "HTTP/1.0 {} \r\n\r\n", if health.is_ready() { 200 } else { 503 });
        }
    });
    println!("serving");
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let flags = Flags::parse();
    tracing_subscriber::fmt().finish().with("info,openraft=off".parse::<Targets>()?).init();
    let mut sigterm = signal(SignalKind::terminate())?;
    let tls =
        ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let builder = Server::builder(tls).keyring(moorline::files::read_keyring("keyring")?).state_dir(&flags.state_dir);
    let (may_exit, exit) = tokio::sync::oneshot::channel();
    let builder =
        builder.workers(flags.workers).tcp_listener(flags.probes).hand_over(|it| _ = may_exit.send(it.is_complete));
    let builder = match flags.join.is_empty() {
        true => builder.take_over(true),
        false => builder.join_cluster(Join::seeds(&flags.join)).shared_addresses(flags.shared),
    };
    let (rooms, deadline) = (Rooms::new(Rules(flags.clone())), Duration::from_secs(flags.deadline_s));
    let replaced = async { std::process::exit(if exit.await == Ok(true) { 0 } else { 1 }) };
    if !flags.handles {
        let mut server = match (flags.tally, flags.no_rooms) {
            (false, _) => rooms.serve(builder, flags.listen)?,
            (true, false) => rooms.beside(builder).serve(flags.listen, Tallies)?,
            (true, true) => builder.serve(flags.listen, Tallies)?,
        };
        let probes = server.take_tcp_listeners().remove(0);
        prepare(&flags, server.endpoint(), server.health(), probes);
        tokio::select! { () = replaced => {}, _ = sigterm.recv() => server.evacuate(5000, deadline) }
        return Ok(());
    }
    let options = ListenerOptions::default().carry_over(()).on_unanswered_move(drop).moves_unread(flags.moves_unread);
    let mut listener = rooms.beside(builder).listen_with(flags.listen, options)?;
    let probes = listener.take_tcp_listeners().remove(0);
    prepare(&flags, listener.endpoint(), listener.health(), probes);
    let listener = Arc::new(listener);
    let accepting = listener.clone();
    tokio::spawn(async move {
        while let Ok(connection) = accepting.accept().await {
            tokio::spawn(attend(accepting.endpoint().clone(), connection, flags.awaits_player));
        }
    });
    tokio::select! { () = replaced => {}, _ = sigterm.recv() => listener.evacuate(5000, deadline).await }
    Ok(())
}
