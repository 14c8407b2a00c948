//! The recorder. It obeys lines on its input, and writes all that its sessions, raw members and game servers say and hear.
//!
//!     chronicle-actor phones RECORD
//!     chronicle-actor serve RECORD NUMBER STATE_DIR ZONE|- SHARED_IP|- ID|- SEED...
//!
//! `serve` is a gateway on the public API, which also speaks Harbor's rooms. Without seeds it is alone.

use anyhow::{Context, Result, bail};
use bytes::{Buf, BytesMut};
use moorline::{
    Bytes, Client, ClientTls, Connection, Endpoint, ListenerOptions, Park, RecvStream, SendStream, Server, ServerTls,
};
use moorline::{cluster::Join, files::read_keyring};
use moorline_rooms::*;
use std::collections::HashMap;
use std::io::{BufWriter, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::{fs, time::Duration};
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

static RECORD: OnceLock<Mutex<BufWriter<fs::File>>> = OnceLock::new();
static MAY_BE_KILLED: AtomicBool = AtomicBool::new(false);

fn now() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
fn flush() {
    _ = RECORD.get().unwrap().lock().unwrap().flush();
}
fn write(text: std::fmt::Arguments) {
    let mut record = RECORD.get().unwrap().lock().unwrap();
    _ = writeln!(record, "{:.6} {text}", now());
    if MAY_BE_KILLED.load(Relaxed) {
        _ = record.flush();
    }
}
macro_rules! note { ($($t:tt)*) => { write(format_args!($($t)*)) }; }
/// Also tells the driver.
macro_rules! tell { ($($t:tt)*) => {{ let line = format!($($t)*); note!("{line}"); _ = writeln!(std::io::stdout(), "{line}"); }}; }

/// A message's flag says what `check` does: Pass, Refuse, rewrite (W, to w), a Coin's toss, or a rewrite that is too Long.
fn message(sender: u64, number: u64, flag: u8, len: usize) -> Vec<u8> {
    let len = len.max(17);
    let filler = (17..len as u64).map(|at| (at.wrapping_mul(sender | 1) ^ number ^ len as u64 ^ at >> 8) as u8);
    sender.to_be_bytes().into_iter().chain(number.to_be_bytes()).chain([flag]).chain(filler).collect()
}
fn describe(bytes: &[u8]) -> String {
    let field = |at: usize| Some(u64::from_be_bytes(bytes.get(at..at + 8)?.try_into().ok()?));
    match (field(0), field(8), bytes.get(16)) {
        (Some(s), Some(n), Some(&flag)) if bytes == message(s, n, flag, bytes.len()) => {
            format!("{s} {n} {} {}", flag as char, bytes.len())
        }
        _ => format!("0 0 ! {}", bytes.len()),
    }
}
fn text(name: &[u8]) -> String {
    if name.is_empty() { "-".into() } else { String::from_utf8_lossy(name).into() }
}
fn names(players: &[Bytes]) -> String {
    if players.is_empty() { "-".into() } else { Vec::from_iter(players.iter().map(|it| text(it))).join(",") }
}
fn chance(part: f64) -> bool {
    rand::random::<f64>() < part
}
async fn nap(seconds: f64) {
    sleep(Duration::from_secs_f64(seconds)).await;
}

/// Rooms from 1000 have no history, from 2000 no presence or names, and from 3000 a grace of 5 s.
struct Rules;
impl Game for Rules {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        Ok(token)
    }
    async fn admit(&self, player: Bytes, room: u64) -> Result<Terms, Refusal> {
        note!("admit 0 {} {room}", text(&player));
        if fs::exists(format!("deny-{room}-{}", text(&player))).unwrap_or(false) {
            return Err(Refusal::denied("banned"));
        }
        if fs::exists("fickle").unwrap_or(false) {
            nap(rand::random::<f64>().powi(4) * 0.3).await;
            if chance(0.03) {
                return Err(Refusal::TryAgain);
            }
        }
        Ok(match room / 1000 {
            1 => Terms::default().history(false),
            2 => Terms::default().presence(false).named(false),
            3 => Terms::default().grace(Duration::from_secs(5)),
            _ => Terms::default(),
        })
    }
    fn check(&self, _: &Bytes, _: u64, message: &[u8]) -> Verdict {
        match message.get(16) {
            Some(b'R') => Verdict::Refuse,
            Some(b'C') if chance(0.5) => Verdict::Refuse,
            Some(b'L') => Verdict::Replace(vec![0; 65537]),
            Some(b'W') => Verdict::Replace([&message[..16], b"w", &message[17..]].concat()),
            _ => Verdict::Pass,
        }
    }
    async fn request(&self, player: Bytes, id: RequestId, request: Bytes) -> Result<Bytes, Refusal> {
        note!("ran 0 {} {} {} {}", text(&player), id.instance, id.number, describe(&request));
        nap(rand::random::<f64>().powi(3) * 0.5).await;
        if chance(0.05) { Err(Refusal::TryAgain) } else { Ok(request) }
    }
}

async fn relay(connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut saved = recv.saved();
    let name = match saved.try_get_u64() {
        Ok(name) => name,
        Err(_) => (recv.read_u8().await?, recv.read_u64().await?).1,
    };
    let mut read = BytesMut::from(saved);
    send.set_lasting(true);
    let mut member = send.join_with(&connection.group(name), &[0, 0])?;
    loop {
        while let Some(message) = framed(&mut read) {
            member.publish_or_wait(&message).await?;
        }
        let state = [&name.to_be_bytes(), &read[..]].concat();
        (send, recv, member) = (send, recv, member).park(state).when_readable(1).await?;
        match recv.recv().await? {
            Some(bytes) => read.extend_from_slice(&bytes),
            None => break,
        }
    }
    member.finish();
    Ok(())
}
fn framed(read: &mut BytesMut) -> Option<BytesMut> {
    let len = 2 + usize::from(u16::from_be_bytes(*read.first_chunk()?));
    (read.len() >= len).then(|| read.split_to(len))
}

struct Member {
    id: u64,
    room: Room,
    next: AtomicU64,
    chat: AtomicU64,
    stalled_until: Mutex<f64>,
}
impl Member {
    fn say(&self, len: usize, flag: u8, lifetime_ms: u64) -> bool {
        let (id, number) = (self.id, self.next.fetch_add(1, Relaxed));
        let bytes = message(id, number, flag, len);
        note!("say {id} {number} {} {} {lifetime_ms}", flag as char, bytes.len());
        let taken = match lifetime_ms {
            0 => self.room.publish(bytes),
            ms => self.room.publish_brief(bytes, Duration::from_millis(ms)),
        };
        taken.as_ref().err().into_iter().for_each(|error| note!("untaken {id} {number} {error:?}"));
        !matches!(taken, Err(PublishError::Ended(_)))
    }
    /// Letters of `style`: b brief, l long, L always long, s spurts, r refusals and rewrites, h hurries.
    async fn chat(self: Arc<Self>, rate: f64, style: String) {
        let turn = self.chat.fetch_add(1, Relaxed) + 1;
        let has = |letter, part| style.contains(letter) && chance(part);
        while rate > 0.0 {
            nap(rand::random::<f64>() * 2.0 / rate).await;
            for _ in 0..if has('s', 0.01) { rand::random_range(2..120) } else { 1 } {
                let len = match () {
                    _ if has('l', 0.005) || has('L', 1.0) => {
                        [65536, 65535, 40000, 9000, 1300][rand::random_range(0..5)]
                    }
                    _ => rand::random_range(17..120),
                };
                let flag = if has('r', 0.12) { b"RWWCCL"[rand::random_range(0..6)] } else { b'P' };
                let lifetime = if has('b', 0.3) { [100, 500, 2000][rand::random_range(0..3)] } else { 0 };
                if self.chat.load(Relaxed) != turn || !self.say(len, flag, lifetime) {
                    return;
                }
            }
            if has('h', 0.2) {
                self.room.hurry();
            }
        }
    }
    async fn hear(self: Arc<Self>) {
        let id = self.id;
        while let Some(event) = self.room.next().await {
            let at = self.room.position().map_or("0 0".into(), |it| format!("{:x} {}", it.epoch, it.index));
            match event {
                Event::Entered { players } => tell!("entered {id} {at} {}", names(&players)),
                Event::Message { from, message } => note!("heard {id} {at} {} {}", describe(&message), text(&from)),
                Event::Joined(player) => note!("joined {id} {at} {}", text(&player)),
                Event::Left(player) => note!("left {id} {at} {}", text(&player)),
                Event::Fate { ticket, fate, message } => {
                    note!("fate {id} {at} {} {fate:?} {ticket}", describe(&message))
                }
                Event::Stale => note!("stale {id} {at}"),
                Event::Away => note!("away {id} {at}"),
                Event::Back => note!("back {id} {at}"),
                Event::Gap { cause, players } => tell!("gap {id} {at} {cause:?} {}", names(&players)),
                Event::Ended(end) => tell!("ended {id} {at} {end:?}"),
                other => note!("strange {id} {at} {other:?}"),
            }
            let wait = *self.stalled_until.lock().unwrap() - now();
            if wait > 0.0 {
                nap(wait).await;
            }
        }
    }
}

/// A raw member on a connection of its own. It says `rate` messages a second until `done`, and then finishes.
async fn raw(
    id: u64,
    client: Arc<Client>,
    address: SocketAddr,
    room: u64,
    rate: f64,
    long: bool,
    done: Arc<AtomicBool>,
) -> Result<String> {
    let connection = client.connect(address, "localhost").await?;
    let (mut send, mut recv) = connection.open_bi().await?;
    note!("rawopen {id}");
    send.send_all(&[b"R", &room.to_be_bytes()[..]].concat()).await?;
    let speak = async {
        let mut number = 0;
        let mut due = now() + rand::random::<f64>() / rate.max(1e-9);
        while !done.load(Relaxed) {
            nap((due - now()).clamp(0.0, 0.2)).await;
            if now() >= due {
                due = now() + rand::random::<f64>() * 2.0 / rate;
                let bytes = message(id, number, b'P', if long && chance(0.01) { 30000 } else { 40 });
                note!("rawsay {id} {number}");
                if let Err(error) = send.send_all(&[&(bytes.len() as u16).to_be_bytes(), &bytes[..]].concat()).await {
                    note!("rawstopped {id} {error:?}");
                    break;
                }
                number += 1;
            }
        }
        if done.load(Relaxed) && send.finish().is_ok() {
            note!("rawfinish {id} {number}");
        }
        std::future::pending::<()>().await
    };
    let hear = async {
        let mut read = BytesMut::new();
        loop {
            match recv.recv().await {
                Ok(Some(bytes)) => read.extend_from_slice(&bytes),
                Ok(None) => return format!("Fin {}", read.len()),
                Err(error) => return format!("{error:?}"),
            }
            while let Some(message) = framed(&mut read) {
                match &message[2..] {
                    [] => tell!("greeted {id}"),
                    bytes => note!("rawheard {id} {}", describe(bytes)),
                }
            }
        }
    };
    let end = tokio::select! { end = hear => end, () = speak => unreachable!() };
    tokio::spawn(async move { connection.close(0, "").await });
    Ok(end)
}

#[derive(Default)]
struct Actor {
    endpoint: Option<Endpoint>,
    clients: HashMap<String, Arc<Client>>,
    sessions: HashMap<u64, Session>,
    members: HashMap<u64, Arc<Member>>,
    raws: HashMap<u64, Arc<AtomicBool>>,
}
impl Actor {
    fn client(&mut self, ip: &str) -> Result<Arc<Client>> {
        if !self.clients.contains_key(ip) {
            let tls = ClientTls::trusting_pem(&fs::read("cert.pem")?)?.alpn(["harbor/1"]).build()?;
            self.clients.insert(ip.into(), Arc::new(Client::builder(tls).workers(1).bind(format!("{ip}:0").parse()?)?));
        }
        Ok(self.clients[ip].clone())
    }
    fn obey(&mut self, line: &str) -> Result<()> {
        let words = Vec::from_iter(line.split_whitespace());
        let id: u64 = words[1].parse()?;
        let number = |at: usize| anyhow::Ok(words.get(at).context("too few words")?.parse::<u64>()?);
        let member = self.members.get(&id).cloned().context("no such member");
        let session = self.sessions.get(&id).cloned().context("no such session");
        let control = || anyhow::Ok(RoomControl::new(self.endpoint.as_ref().context("not a server")?, number(2)?));
        if words[0] != "say" {
            note!("{line}");
        }
        match words[0] {
            // session ID PLAYER OWN_IP GATEWAY,GATEWAY
            "session" => {
                let client = self.client(words[3])?;
                let dial = |gateway: &str| match gateway.parse::<SocketAddr>() {
                    Ok(address) => client.dials(&[address], "localhost").remove(0),
                    Err(_) => {
                        let mut dial = client.host_dial(gateway, 4433);
                        dial.server_name = "localhost".into();
                        dial
                    }
                };
                let dials = words[4].split(',').map(dial).collect();
                let session = Session::builder(words[2].to_string()).dial(client.endpoint(), dials)?;
                note!("instance {id} {}", session.instance());
                self.sessions.insert(id, session);
            }
            // join ID ROOM SESSION|0 now|oldest|EPOCH:INDEX
            "join" => {
                let start = match words[4].split_once(':') {
                    Some((epoch, index)) => {
                        Start::At(Position { epoch: u64::from_str_radix(epoch, 16)?, index: index.parse()? })
                    }
                    None if words[4] == "oldest" => Start::Oldest,
                    None => Start::Now,
                };
                let room = match number(3)? {
                    0 => control()?.join_from(start, RoomConfig::default()),
                    session => self.sessions.get(&session).context("no such session")?.join_from(number(2)?, start),
                };
                let member = Arc::new(Member { id, room, next: 0.into(), chat: 0.into(), stalled_until: 0.0.into() });
                self.members.insert(id, member.clone());
                tokio::spawn(member.hear());
            }
            "chat" => _ = tokio::spawn(member?.chat(words[2].parse()?, words.get(3).unwrap_or(&"").to_string())),
            // say ID LENGTH FLAG LIFETIME_MS
            "say" => _ = member?.say(number(2)? as usize, words[3].as_bytes()[0], number(4)?),
            "mark" => {
                member?.room.position().into_iter().for_each(|it| tell!("marked {id} {:x}:{}", it.epoch, it.index))
            }
            "stall" => *member?.stalled_until.lock().unwrap() = now() + words[2].parse::<f64>()?,
            "hurry" => member?.room.hurry(),
            "leave" => member?.room.leave(),
            "abort" => tell!("closed {id} {:?}", session?.abort()),
            "close" => {
                let session = session?;
                tokio::spawn(async move { tell!("closed {id} {:?}", session.close().await) });
            }
            // request SESSION NUMBER LENGTH
            "request" => {
                let (number, len) = (number(2)?, number(3)? as usize);
                let request = session?.request(message(id, number, b'Q', len));
                note!("asked {id} {number} {}", request.number().map_or(-1, |it| it as i64));
                tokio::spawn(async move {
                    let answer = request.await;
                    note!(
                        "answer {id} {number} {}",
                        answer.map_or_else(|error| format!("error {error:?}"), |it| describe(&it))
                    );
                });
            }
            // post ID ROOM LENGTH, kick ID ROOM PLAYER, shut ID ROOM
            "post" | "kick" | "shut" => {
                let (control, verb, word) = (control()?, words[0].to_string(), words.get(3).unwrap_or(&"").to_string());
                tokio::spawn(async move {
                    let outcome = match &verb[..] {
                        "post" => control.publish(&message(id, 0, b'P', word.parse().unwrap())).await,
                        "kick" => control.kick(word.as_bytes()).await,
                        _ => control.close().await,
                    };
                    tell!("done {id} {outcome:?}");
                });
            }
            // raw ID ROOM OWN_IP GATEWAY RATE [long]
            "raw" => {
                let (done, client) = (Arc::new(AtomicBool::new(false)), self.client(words[3])?);
                self.raws.insert(id, done.clone());
                let play = raw(id, client, words[4].parse()?, number(2)?, words[5].parse()?, words.len() > 6, done);
                tokio::spawn(async move {
                    tell!("rawend {id} {}", play.await.unwrap_or_else(|error| format!("Dial {error}")))
                });
            }
            "finish" => self.raws.get(&id).context("no such member")?.store(true, Relaxed),
            "rebind" => self.client(words[2])?.rebind(format!("{}:0", words[3]).parse()?)?,
            _ => bail!("no such command"),
        }
        Ok(())
    }
    async fn run(mut self) {
        let mut lines = tokio::io::BufReader::new(tokio::io::stdin()).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            self.obey(&line).err().into_iter().for_each(|error| note!("mistake 0 {line}: {error}"));
        }
        flush();
        std::process::exit(0);
    }
}

async fn serve(args: &[String]) -> Result<()> {
    MAY_BE_KILLED.store(true, Relaxed);
    use tracing_subscriber::{filter::Targets, prelude::*};
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .finish()
        .with("info,openraft=off".parse::<Targets>()?)
        .init();
    let tls = ServerTls::from_pem(&fs::read("cert.pem")?, &fs::read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let workers = std::env::var("WORKERS").map_or(Ok(1), |it| it.parse())?;
    let mut builder = Server::builder(tls).workers(workers).keyring(read_keyring("keyring")?).state_dir(&args[1]);
    builder = builder.datapath(moorline::Datapath::Udp);
    if let Ok(id) = args[4].parse() {
        builder = builder.gateway_id(id);
    }
    if args.len() > 5 {
        builder = builder.shared_addresses(args[3].parse().ok()).join_cluster(Join::seeds(&args[5..]).zone(&args[2]));
    }
    let options = ListenerOptions::default().carry_over(()).on_unanswered_move(drop);
    let listener = Arc::new(Rooms::new(Rules).beside(builder).listen_with("0.0.0.0:4433".parse()?, options)?);
    let (accepting, endpoint) = (listener.clone(), listener.endpoint().clone());
    tokio::spawn(async move {
        while let Ok(connection) = accepting.accept().await {
            tokio::spawn(async move {
                while let Ok((send, recv)) = connection.accept_bi().await {
                    tokio::spawn(relay(connection.clone(), send, recv));
                }
            });
        }
    });
    tokio::spawn(Actor { endpoint: Some(endpoint.clone()), ..Actor::default() }.run());
    let (mut sigterm, mut was_ready) = (signal(SignalKind::terminate())?, false);
    while tokio::time::timeout(Duration::from_millis(50), sigterm.recv()).await.is_err() {
        if let Some(cause) = endpoint.cluster().and_then(|it| it.expulsion()) {
            tell!("expelled 0 {cause}");
            std::process::exit(1);
        }
        if !was_ready && listener.health().is_ready() {
            was_ready = true;
            tell!("ready 0");
        }
    }
    note!("stopping 0");
    listener.evacuate(5000, Duration::from_secs(25)).await;
    note!("stopped 0");
    endpoint.shut_down();
    nap(0.2).await;
    std::process::exit(0)
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    _ = RECORD.set(Mutex::new(BufWriter::new(fs::File::create(&args[1])?)));
    tokio::spawn(async {
        loop {
            nap(0.2).await;
            flush();
        }
    });
    match &args[0][..] {
        "serve" => serve(&args[2..]).await,
        _ => Ok(tokio::spawn(Actor::default().run()).await?),
    }
}
