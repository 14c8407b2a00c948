//! A rooms server and a phone on the public API. Each takes commands on standard input and prints its events as JSON lines.
//!
//!   seats-lab cert
//!   seats-lab server ADDRESS [KEY=VALUE...]
//!   seats-lab phone TOKEN ADDRESS,ADDRESS... [KEY=VALUE...]

use anyhow::{Result, bail};
use moorline::{Bytes, Client, ClientTls, Endpoint, EndpointConfig, Server, ServerTls, cluster::Join};
use moorline_rooms::*;
use serde_json::{Value, json};
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use tokio::io::AsyncBufReadExt;
use tokio::time::sleep;

fn say(mut line: Value) {
    line["t"] = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64().into();
    println!("{line}");
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes.split(|&byte| byte == b' ').next().unwrap_or(&[])).into()
}

fn padded(text: &str, len: usize) -> Vec<u8> {
    let mut bytes = text.as_bytes().to_vec();
    bytes.resize(len.max(text.len()), b' ');
    bytes
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Words(Vec<String>);

impl Words {
    fn at(&self, at: usize) -> &str {
        self.0.get(at).map_or("", |word| word)
    }
    fn number(&self, at: usize) -> u64 {
        self.at(at).parse().unwrap_or(0)
    }
    fn option(&self, key: &str) -> Option<&str> {
        self.0.iter().find_map(|word| word.strip_prefix(key)?.strip_prefix('='))
    }
    fn count(&self, key: &str) -> Option<u64> {
        self.option(key).map(|value| value.parse().unwrap())
    }
}

#[derive(Default)]
struct Rules {
    banned: HashSet<String>,
    admit_ms: u64,
    login_ms: u64,
    terms: Terms,
}

#[derive(Clone, Default)]
struct Lab(Arc<Mutex<Rules>>);

impl Game for Lab {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        say(json!({"ev": "login", "player": text(&token)}));
        let wait = self.0.lock().unwrap().login_ms;
        if wait > 0 {
            sleep(ms(wait)).await;
        }
        Ok(text(&token).into())
    }

    /// It reads its list at once, and the answer then takes `admit_ms`, as a database's does.
    async fn admit(&self, player: Bytes, room: u64) -> Result<Terms, Refusal> {
        let (is_banned, wait, terms) = {
            let rules = self.0.lock().unwrap();
            (rules.banned.contains(&text(&player)), rules.admit_ms, rules.terms)
        };
        say(json!({"ev": "admit", "player": text(&player), "room": room, "banned": is_banned}));
        if wait > 0 {
            sleep(ms(wait)).await;
        }
        if is_banned { Err(Refusal::denied("banned")) } else { Ok(terms) }
    }

    fn check(&self, _: &Bytes, _: u64, message: &[u8]) -> Verdict {
        if message.starts_with(b"bad") { Verdict::Refuse } else { Verdict::Pass }
    }

    /// `NAME:MILLISECONDS:LENGTH`
    async fn request(&self, player: Bytes, id: RequestId, request: Bytes) -> Result<Bytes, Refusal> {
        let request = text(&request);
        say(
            json!({"ev": "request", "player": text(&player), "id": format!("{}/{}", id.instance, id.number), "m": request}),
        );
        let field = |at| request.split(':').nth(at).and_then(|it: &str| it.parse().ok()).unwrap_or(0u64);
        if field(1) > 0 {
            sleep(ms(field(1))).await;
        }
        Ok(padded(&request, field(2) as usize).into())
    }
}

fn start(word: &str) -> Start {
    match word.split_once(':') {
        Some((epoch, index)) => Start::At(Position { epoch: epoch.parse().unwrap(), index: index.parse().unwrap() }),
        None if word == "oldest" => Start::Oldest,
        None => Start::Now,
    }
}

fn room_config(words: &Words) -> RoomConfig {
    let mut config = RoomConfig::default();
    words.count("confirm_ms").into_iter().for_each(|it| config.confirm_within = ms(it));
    config.resume_after_silence = words.count("silence_ms").map(ms);
    config
}

/// `pace` is in bytes a second, and `wait_ms` comes before the first read.
async fn read(name: String, room: Room, pace: Option<u64>, wait_ms: u64) {
    sleep(ms(wait_ms)).await;
    while let Some(event) = room.next().await {
        let names = |players: &[Bytes]| Vec::from_iter(players.iter().map(|it| text(it)));
        let mut line = match &event {
            Event::Entered { players } => json!({"ev": "entered", "players": names(players)}),
            Event::Message { from, message } => {
                json!({"ev": "message", "from": text(from), "m": text(message), "len": message.len()})
            }
            Event::Joined(player) => json!({"ev": "joined", "player": text(player)}),
            Event::Left(player) => json!({"ev": "left", "player": text(player)}),
            Event::Fate { fate, message, .. } => json!({"ev": "fate", "fate": format!("{fate:?}"), "m": text(message)}),
            Event::Gap { cause, players } => {
                json!({"ev": "gap", "cause": format!("{cause:?}"), "players": names(players)})
            }
            Event::Ended(end) => json!({"ev": "ended", "end": format!("{end:?}")}),
            other => json!({"ev": format!("{other:?}").to_lowercase()}),
        };
        line["h"] = name.clone().into();
        line["pos"] = room.position().map(|it| format!("{}:{}", it.epoch, it.index)).into();
        say(line);
        if let (Some(pace), Event::Message { message, .. }) = (pace, &event) {
            sleep(Duration::from_micros(message.len() as u64 * 1_000_000 / pace)).await;
        }
    }
}

/// The commands that a phone and a game server share.
fn act(rooms: &mut HashMap<String, Room>, words: &Words) {
    let name = words.at(1).to_string();
    let Some(room) = rooms.get(&name).cloned() else { return say(json!({"ev": "error", "what": words.0})) };
    let tell = move |m: &str, outcome: Result<Ticket, PublishError>, name: &str| {
        say(json!({"ev": "said", "h": name, "m": m, "error": outcome.err().map(|it| format!("{it:?}"))}));
    };
    match words.at(0) {
        "say" => tell(words.at(2), room.publish(padded(words.at(2), words.number(3) as usize)), &name),
        "brief" => tell(
            words.at(2),
            room.publish_brief(padded(words.at(2), words.number(4) as usize), ms(words.number(3))),
            &name,
        ),
        // flood HANDLE PREFIX COUNT LENGTH MILLISECONDS
        "flood" => {
            let (prefix, count, len, gap) =
                (words.at(2).to_string(), words.number(3), words.number(4), words.number(5));
            tokio::spawn(async move {
                for number in 0..count {
                    let m = format!("{prefix}{number}");
                    let outcome = room.publish_or_wait(padded(&m, len as usize)).await;
                    let has_failed = outcome.is_err();
                    tell(&m, outcome, &name);
                    if has_failed {
                        break;
                    }
                    if gap > 0 {
                        sleep(ms(gap)).await;
                    }
                }
                say(json!({"ev": "flooded", "h": name}));
            });
        }
        "hurry" => room.hurry(),
        "decided" => drop(tokio::spawn(async move {
            room.decided().await;
            say(json!({"ev": "decided", "h": name}));
        })),
        "leave" => room.leave(),
        _ => say(json!({"ev": "error", "what": words.0})),
    }
}

fn hold(rooms: &mut HashMap<String, Room>, room: Room, words: &Words) {
    tokio::spawn(read(words.at(1).into(), room.clone(), words.count("pace"), words.count("wait_ms").unwrap_or(0)));
    rooms.insert(words.at(1).into(), room);
}

async fn next_command(input: &mut tokio::io::Lines<tokio::io::BufReader<tokio::io::Stdin>>) -> Words {
    match input.next_line().await {
        Ok(Some(line)) => Words(line.split_whitespace().map(String::from).collect()),
        _ => std::process::exit(0),
    }
}

/// No public crate but `moorline-core` names the type of the limits.
fn default_of<T: Default>(_: fn(&Endpoint, T)) -> T {
    T::default()
}

async fn server(options: Words) -> Result<()> {
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.build()?;
    let (lab, mut limits, mut config) = (Lab::default(), Limits::default(), EndpointConfig::default());
    lab.0.lock().unwrap().admit_ms = options.count("admit_ms").unwrap_or(0);
    lab.0.lock().unwrap().banned.extend(options.option("ban").map(String::from));
    options.count("rooms").into_iter().for_each(|it| limits.rooms = it as usize);
    options.count("rate").into_iter().for_each(|it| limits.bytes_per_second = it as u32);
    config.transport.receive_limit = options.count("receive_limit").map(|it| it as u32);
    let mut builder = Server::builder(tls).workers(options.count("workers").unwrap_or(1) as usize).config(config);
    builder = builder.state_dir(format!("state-{}", options.at(1).replace(':', "-")));
    if let Some(path) = options.option("keyring") {
        builder = builder.keyring(moorline::files::read_keyring(path)?);
    }
    builder = match options.option("seeds") {
        Some(seeds) => builder.join_cluster(Join::seeds(Vec::from_iter(seeds.split(',').map(String::from)))),
        None => builder.take_over(true).hand_over(|it| say(json!({"ev": "handed_over", "complete": it.is_complete}))),
    };
    let server = Arc::new(Rooms::new(lab.clone()).limits(limits).serve(builder, options.at(1).parse()?)?);
    if let Some(time) = options.count("history_ms") {
        let mut history = default_of(Endpoint::limit_history);
        (history.time_min, history.time_max) = (time, time);
        history.len_max = options.count("history_len").map_or(history.len_max, |it| it as usize);
        history.long_len_max = history.len_max;
        server.endpoint().limit_history(history);
    }
    while !server.health().is_ready() {
        sleep(ms(20)).await;
    }
    say(json!({"ev": "ready"}));

    let (mut input, mut rooms) = (tokio::io::BufReader::new(tokio::io::stdin()).lines(), HashMap::new());
    loop {
        let words = next_command(&mut input).await;
        let control = |at| RoomControl::new(server.endpoint(), words.number(at));
        let done = |what: &str, m: &str, outcome: Result<(), ServerError>| {
            say(json!({"ev": what, "m": m, "error": outcome.err().map(|it| format!("{it:?}"))}));
        };
        match words.at(0) {
            "ban" => _ = lab.0.lock().unwrap().banned.insert(words.at(1).into()),
            "unban" => _ = lab.0.lock().unwrap().banned.remove(words.at(1)),
            "admit_ms" => lab.0.lock().unwrap().admit_ms = words.number(1),
            "login_ms" => lab.0.lock().unwrap().login_ms = words.number(1),
            "terms" => {
                let is_on = |key| words.count(key) != Some(0);
                let terms =
                    Terms::default().presence(is_on("presence")).named(is_on("named")).history(is_on("history"));
                lab.0.lock().unwrap().terms = terms.grace(ms(words.count("grace_ms").unwrap_or(30_000)));
            }
            "kick" => done("kicked", words.at(2), control(1).kick(words.at(2).as_bytes()).await),
            "close" => done("closed", words.at(1), control(1).close().await),
            // post ROOM PREFIX COUNT LENGTH MILLISECONDS
            "post" => {
                let (room, prefix, count, len, gap) =
                    (control(1), words.at(2).to_string(), words.number(3), words.number(4), words.number(5));
                tokio::spawn(async move {
                    for number in 0..count {
                        let m = format!("{prefix}{number}");
                        let outcome = room.publish(&padded(&m, len as usize)).await;
                        done("posted", &m, outcome);
                        if outcome.is_err() {
                            break;
                        }
                        if gap > 0 {
                            sleep(ms(gap)).await;
                        }
                    }
                    say(json!({"ev": "all_posted", "m": prefix}));
                });
            }
            "join" => hold(&mut rooms, control(2).join_from(start(words.at(3)), room_config(&words)), &words),
            "evacuate" | "drain" => {
                let (server, evacuates) = (server.clone(), words.at(0) == "evacuate");
                std::thread::spawn(move || {
                    if evacuates {
                        server.evacuate(5000, ms(25_000))
                    } else {
                        server.drain(5000, ms(25_000))
                    }
                    say(json!({"ev": "stopped"}));
                    sleep_briefly_and_exit();
                });
            }
            "ping" => say(json!({"ev": "pong", "m": words.at(1)})),
            _ => act(&mut rooms, &words),
        }
    }
}

/// So that the rooms' last events are printed.
fn sleep_briefly_and_exit() -> ! {
    std::thread::sleep(ms(50));
    std::process::exit(0)
}

async fn phone(options: Words) -> Result<()> {
    let certificate = moorline::tls::certificates_from_pem(&std::fs::read("cert.pem")?)?.remove(0);
    let mut config = EndpointConfig::default();
    config.transport.receive_limit = options.count("receive_limit").map(|it| it as u32);
    let builder = Client::builder(ClientTls::pinned(certificate).build()?).config(config);
    let client = builder.bind(format!("{}:0", options.option("ip").unwrap_or("127.0.0.1")).parse()?)?;
    let gateways = Vec::from_iter(options.at(2).split(',').map(|it| it.parse().unwrap()));
    let token = padded(options.at(1), options.count("token_len").unwrap_or(0) as usize);
    let session = Session::new(&client, &gateways, "localhost", token)?;
    let watched = session.clone();
    tokio::spawn(async move { say(json!({"ev": "session_ended", "end": format!("{:?}", watched.ended().await)})) });
    say(json!({"ev": "ready"}));

    let (mut input, mut rooms, mut requests) =
        (tokio::io::BufReader::new(tokio::io::stdin()).lines(), HashMap::new(), HashMap::new());
    loop {
        let words = next_command(&mut input).await;
        match words.at(0) {
            "join" => {
                hold(&mut rooms, session.join_with(words.number(2), start(words.at(3)), room_config(&words)), &words)
            }
            // Joins the room as soon as the other has ended.
            "next" => {
                let (session, old, name, number) =
                    (session.clone(), session.join(words.number(2)), words.at(1).to_string(), words.number(3));
                tokio::spawn(async move {
                    read(name.clone(), old, None, 0).await;
                    read(format!("{name}+"), session.join(number), None, 0).await;
                });
            }
            "ask" => {
                let (m, request) =
                    (words.at(1).to_string(), session.request(padded(words.at(1), words.number(2) as usize)));
                let task = tokio::spawn(async move {
                    say(match request.await {
                        Ok(answer) => json!({"ev": "answer", "m": m, "answer": text(&answer), "len": answer.len()}),
                        Err(error) => json!({"ev": "answer", "m": m, "error": format!("{error:?}")}),
                    })
                });
                requests.insert(words.at(1).to_string(), task);
            }
            "cancel" => requests.remove(words.at(1)).into_iter().for_each(|task| task.abort()),
            "close" => {
                let session = session.clone();
                tokio::spawn(async move {
                    say(json!({"ev": "closed", "error": session.close().await.err().map(|it| it.to_string())}))
                });
            }
            "ping" => say(json!({"ev": "pong", "m": words.at(1), "failure": format!("{:?}", session.last_failure())})),
            _ => act(&mut rooms, &words),
        }
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    use tracing_subscriber::{filter::Targets, prelude::*};
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .finish()
        .with("info,openraft=off".parse::<Targets>()?)
        .init();
    let words = Words(std::env::args().skip(1).collect());
    match words.at(0) {
        "cert" => {
            let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
            std::fs::write("cert.pem", made.cert.pem())?;
            Ok(std::fs::write("key.pem", made.signing_key.serialize_pem())?)
        }
        "server" => server(words).await,
        "phone" => phone(words).await,
        _ => bail!("see the top of seats-lab.rs"),
    }
}
