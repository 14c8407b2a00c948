//! A studio's backend and its phone, on the public API. Both take commands on stdin, and print events as lines of JSON.
//!
//! `server ADDRESS` or `phone NAME GATEWAYS`, and then `KEY=VALUE`s. A room's terms are in the file `room-NUMBER`.

use anyhow::{Context, Result};
use moorline::{Bytes, Client, ClientTls, Connection, Endpoint, ListenerOptions, Server, ServerTls, cluster::Join};
use moorline_rooms::*;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io::Write, net::SocketAddr};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

static ENDPOINT: OnceLock<Endpoint> = OnceLock::new();

fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64()
}

fn say(event: &str, mut fields: Value) {
    (fields["ev"], fields["t"]) = (event.into(), now().into());
    _ = writeln!(std::io::stdout(), "{fields}");
}

fn option<T: std::str::FromStr>(key: &str) -> Option<T> {
    std::env::args().find_map(|word| word.strip_prefix(key)?.strip_prefix('=')?.parse().ok())
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(80)]).trim_end().into()
}

fn ms(word: &str) -> Duration {
    Duration::from_millis(word.parse().unwrap_or(0))
}

fn padded(message: &str, len: usize) -> String {
    format!("{message}{}", " ".repeat(len.saturating_sub(message.len())))
}

struct Studio;

impl Game for Studio {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        say("login", json!({"player": text(&token)}));
        Ok(token)
    }

    async fn admit(&self, player: Bytes, room: u64) -> Result<Terms, Refusal> {
        say("admit", json!({"player": text(&player), "room": room}));
        let rule = fs::read_to_string(format!("room-{room}")).unwrap_or_default();
        let own = fs::read_to_string(format!("room-{room}-{}", text(&player))).unwrap_or_default();
        let mut terms = Terms::default();
        for word in rule.split_whitespace().chain(own.split_whitespace()) {
            match word.split_once('=').unwrap_or((word, "")) {
                ("banned", _) => return Err(Refusal::denied("banned")),
                ("down", _) => return Err(Refusal::TryAgain),
                ("slow", time) => sleep(ms(time)).await,
                ("grace", time) => terms = terms.grace(ms(time)),
                ("hidden", _) => terms = terms.presence(false),
                ("unnamed", _) => terms = terms.named(false),
                ("nohistory", _) => terms = terms.history(false),
                _ => {}
            }
        }
        Ok(terms)
    }
}

/// Asks whose connection it is every `who` ms, as a server does that asks at each datagram.
async fn attend(connection: Connection) {
    let player = player_of(&connection).await;
    while let Some(every) = option("who") {
        sleep(Duration::from_millis(every)).await;
        if player_of(&connection).await != player {
            return say(
                "nameless",
                json!({"player": player.as_deref().map(text), "end": format!("{:?}", connection.closed().await)}),
            );
        }
    }
    connection.closed().await;
}

fn config() -> moorline::EndpointConfig {
    let mut config = moorline::EndpointConfig::default();
    config.transport.stream_window_max = option("window_max").unwrap_or(config.transport.stream_window_max);
    config
}

fn default_of<T: Default>(_: fn(&Endpoint, T)) -> T {
    T::default()
}

fn place(room: &Room) -> Value {
    room.position().map(|it| format!("{}:{}", it.epoch, it.index)).into()
}

async fn report(handle: String, room: Room) {
    while let Some(event) = room.next().await {
        let names = |players: Vec<Bytes>| Vec::from_iter(players.iter().map(|it| text(it)));
        let (name, mut fields) = match event {
            Event::Entered { players } => ("entered", json!({"players": names(players)})),
            Event::Message { from, message } => ("message", json!({"from": text(&from), "m": text(&message)})),
            Event::Joined(player) => ("joined", json!({"player": text(&player)})),
            Event::Left(player) => ("left", json!({"player": text(&player)})),
            Event::Fate { fate, message, .. } => ("fate", json!({"fate": format!("{fate:?}"), "m": text(&message)})),
            Event::Gap { cause, players } => ("gap", json!({"cause": format!("{cause:?}"), "players": names(players)})),
            Event::Ended(end) => ("ended", json!({"end": format!("{end:?}")})),
            Event::Away => ("away", json!({})),
            Event::Back => ("back", json!({})),
            _ => ("stale", json!({})),
        };
        (fields["h"], fields["pos"]) = (handle.clone().into(), place(&room));
        say(name, fields);
    }
}

/// Carries out the commands on stdin, as a phone if it has a session, and otherwise as a game server.
async fn obey(session: Option<Session>) -> Result<()> {
    let (mut lines, mut rooms) = (BufReader::new(tokio::io::stdin()).lines(), HashMap::<String, Room>::new());
    let mut tickers = HashMap::new();
    let control = |room: &str| anyhow::Ok(RoomControl::new(ENDPOINT.get().context("no server")?, room.parse()?));
    while let Some(line) = lines.next_line().await? {
        let done = {
            let line = text(line.as_bytes());
            move |outcome: String| say("done", json!({"do": line, "r": outcome}))
        };
        match Vec::from_iter(line.split(' '))[..] {
            ["join", handle, room, ref from @ ..] => {
                let start = match from.first().map(|it| it.split_once(':')) {
                    None => Start::Now,
                    Some(None) => Start::Oldest,
                    Some(Some((epoch, index))) => Start::At(Position { epoch: epoch.parse()?, index: index.parse()? }),
                };
                let room = match &session {
                    Some(session) => session.join_from(room.parse()?, start),
                    None => control(room)?.join_from(start, RoomConfig::default()),
                };
                tokio::spawn(report(handle.into(), room.clone()));
                rooms.insert(handle.into(), room);
            }
            ["pub", handle, message, ref len @ ..] => {
                let outcome = rooms[handle].publish(padded(message, len.first().map_or(Ok(0), |it| it.parse())?));
                say("published", json!({"h": handle, "m": message, "r": format!("{outcome:?}")}));
            }
            ["tick", handle, prefix, every, ref len @ ..] => {
                let (room, handle, prefix, every) =
                    (rooms[handle].clone(), handle.to_owned(), prefix.to_owned(), ms(every));
                let len = len.first().map_or(Ok(0), |it| it.parse())?;
                tickers.insert(
                    handle.clone(),
                    tokio::spawn(async move {
                        for number in 0.. {
                            let message = format!("{prefix}-{number}");
                            let outcome = room.publish_or_wait(padded(&message, len)).await;
                            say("published", json!({"h": handle, "m": message, "r": format!("{outcome:?}")}));
                            if outcome.is_err() {
                                break;
                            }
                            sleep(every).await;
                        }
                    }),
                );
            }
            ["untick", handle] => tickers.remove(handle).into_iter().for_each(|task| task.abort()),
            ["leave", handle] => rooms[handle].leave(),
            ["decided", handle] => {
                let room = rooms[handle].clone();
                tokio::spawn(async move { done((room.decided().await, place(&room).as_str().unwrap_or("").into()).1) });
            }
            ["post", room, message, ref len @ ..] => {
                let (room, message) = (control(room)?, padded(message, len.first().map_or(Ok(0), |it| it.parse())?));
                tokio::spawn(async move { done(format!("{:?}", room.publish(message.as_bytes()).await)) });
            }
            ["posts", room, prefix, every, len, count] => {
                let (room, prefix, every, len, count) =
                    (control(room)?, prefix.to_owned(), ms(every), len.parse()?, count.parse()?);
                tokio::spawn(async move {
                    for number in 0_u64..count {
                        let message = format!("{prefix}-{number}");
                        let outcome = room.publish(padded(&message, len).as_bytes()).await;
                        say("posted", json!({"m": message, "r": format!("{outcome:?}")}));
                        if !every.is_zero() {
                            sleep(every).await;
                        }
                    }
                    done(String::new());
                });
            }
            ["kick", room, player] => {
                let (room, player) = (control(room)?, player.to_owned());
                tokio::spawn(async move { done(format!("{:?}", room.kick(player.as_bytes()).await)) });
            }
            ["close", room] => {
                let room = control(room)?;
                tokio::spawn(async move { done(format!("{:?}", room.close().await)) });
            }
            ["close"] => {
                let session = session.clone().context("no session")?;
                tokio::spawn(async move { done(format!("{:?}", session.close().await)) });
            }
            _ => done("no such command".into()),
        }
    }
    std::future::pending().await
}

async fn server(address: SocketAddr) -> Result<()> {
    let tls = ServerTls::from_pem(&fs::read("cert.pem")?, &fs::read("key.pem")?)?.build()?;
    let mut builder = Server::builder(tls).workers(option("workers").unwrap_or(1)).config(config());
    builder = builder.keyring(moorline::files::read_keyring("keyring")?);
    builder = builder.state_dir(format!("state-{}", option("name").unwrap_or(address.port().to_string())));
    builder = match option::<String>("seeds") {
        Some(seeds) => builder.join_cluster(Join::seeds(seeds.split(','))),
        None => builder.take_over(true).hand_over(|outcome| {
            say("handed_over", json!({"complete": outcome.is_complete}));
            if option("stay") != Some(1) {
                std::process::exit(0);
            }
        }),
    };
    if let Some(shared) = option("shared") {
        builder = builder.shared_addresses([shared]);
    }
    let rooms = Rooms::new(Studio);
    let (server, listener) = match option("beside") {
        Some(1) => (
            None,
            Some(Arc::new(rooms.beside(builder).listen_with(address, ListenerOptions::default().carry_over(()))?)),
        ),
        _ => (Some(rooms.serve(builder, address)?), None),
    };
    let endpoint = server.as_ref().map(Server::endpoint).or(listener.as_ref().map(|it| it.endpoint()));
    ENDPOINT.get_or_init(|| endpoint.unwrap().clone());
    if let Some(endpoint) = endpoint.filter(|_| option("history") == Some(1)) {
        let mut limits = default_of(Endpoint::limit_history);
        limits.time_min = option("time_min").unwrap_or(limits.time_min);
        limits.time_max = option("time_max").unwrap_or(limits.time_max);
        limits.len_max = option("len_max").unwrap_or(limits.len_max);
        limits.long_len_max = option("long_len_max").unwrap_or(limits.long_len_max);
        endpoint.limit_history(limits);
    }
    // What a server does first of all, with no wait: `first=ROOM`.
    if let Some(number) = option("first") {
        let room = RoomControl::new(endpoint.unwrap(), number);
        if let Some((epoch, index)) = option::<String>("from").as_deref().and_then(|it| it.split_once(':')) {
            let start = Start::At(Position { epoch: epoch.parse()?, index: index.parse()? });
            tokio::spawn(report("first".into(), room.join_from(start, RoomConfig::default())));
        }
        if let Some(message) = option::<String>("says") {
            say("first_said", json!({"r": format!("{:?}", room.publish(message.as_bytes()).await)}));
        }
        if let Some(player) = option::<String>("kicks") {
            say("first_kicked", json!({"r": format!("{:?}", room.kick(player.as_bytes()).await)}));
        }
    }
    if let Some(listener) = listener.clone() {
        tokio::spawn(async move {
            while let Ok(connection) = listener.accept().await {
                tokio::spawn(attend(connection));
            }
        });
    }
    tokio::spawn(async { say("failed", json!({"r": format!("{:?}", obey(None).await)})) });
    let (mut sigterm, mut was_ready) = (signal(SignalKind::terminate())?, false);
    say("started", json!({}));
    while tokio::time::timeout(Duration::from_millis(50), sigterm.recv()).await.is_err() {
        let health = server.as_ref().map(Server::health).or(listener.as_ref().map(|it| it.health()));
        if !was_ready && health.unwrap().is_ready() {
            was_ready = true;
            say("ready", json!({}));
        }
    }
    let deadline = Duration::from_secs(option("drain").unwrap_or(25));
    say("stopping", json!({}));
    match (&server, &listener) {
        (Some(server), _) => server.evacuate(5000, deadline),
        (_, Some(listener)) => listener.evacuate(5000, deadline).await,
        _ => {}
    }
    say("evacuated", json!({}));
    if option("stay") == Some(1) {
        std::future::pending::<()>().await;
    }
    drop((server, listener));
    std::process::exit(0)
}

async fn phone(name: String, gateways: &str) -> Result<()> {
    let gateways = gateways.split(',').map(str::parse).collect::<Result<Vec<SocketAddr>, _>>()?;
    let tls = ClientTls::trusting_pem(&fs::read("cert.pem")?)?;
    let tls = if option("stock") == Some(1) { tls.alpn(["harbor/1"]) } else { tls }.build()?;
    let client =
        Client::builder(tls).config(config()).bind(SocketAddr::new(option("ip").unwrap_or([0, 0, 0, 0].into()), 0))?;
    let session = Session::new(&client, &gateways, "localhost", name)?;
    let watched = session.clone();
    tokio::spawn(async move {
        if watched.logged_in().await.is_ok() {
            say("logged_in", json!({}));
        }
        say("session_ended", json!({"end": format!("{:?}", watched.ended().await)}));
    });
    say("ready", json!({}));
    obey(Some(session)).await
}

fn main() -> Result<()> {
    use tracing_subscriber::{filter::Targets, prelude::*};
    let filter = option("log").unwrap_or("info,openraft=off".to_owned()).parse::<Targets>()?;
    tracing_subscriber::fmt()
        .with_max_level(tracing_subscriber::filter::LevelFilter::DEBUG)
        .with_writer(std::io::stderr)
        .finish()
        .with(filter)
        .init();
    let mut runtime = match option("threads").unwrap_or(2) {
        0 => tokio::runtime::Builder::new_current_thread(),
        threads => {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(threads);
            builder
        }
    };
    let words = Vec::from_iter(std::env::args());
    runtime.enable_all().build()?.block_on(async {
        match &*words[1] {
            "server" => server(words[2].parse()?).await,
            _ => phone(words[2].clone(), &words[3]).await,
        }
    })
}
