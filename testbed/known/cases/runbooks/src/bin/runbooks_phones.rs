//! Phones on quinn, each in a room, with an echo and a tick. They print what happens to them, and judge the rooms' record at the end.
//!
//! runbooks_phones SERVER[,SERVER] CA PHONES [source=IP] [hz=5] [rebind=SECONDS] [size=4] [quiet=N] [visitors=N] [room=FIRST]
//! SIGTERM has them finish. A quiet phone speaks only at its start and end. A visitor joins, speaks once, and closes after the ACK.
#![allow(deprecated)]
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{Connection, ReadError, ReadExactError};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

type Outcome = Result<(), Box<dyn std::error::Error + Send + Sync>>;
type Message = (u32, u32);

#[derive(Default)]
struct Member {
    room: u64,
    greeted: Option<f64>,
    sent: Vec<f64>,
    got: Vec<(Message, f64)>,
    finished: Option<f64>,
    has_fin: bool,
    is_acknowledged: bool,
}

static MEMBERS: Mutex<Vec<Member>> = Mutex::new(Vec::new());
static NEXT: AtomicU32 = AtomicU32::new(1);
static ECHOES: AtomicU64 = AtomicU64::new(0);
static OVER: AtomicBool = AtomicBool::new(false);

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

fn say(phone: usize, event: &str, detail: impl ToString) {
    println!("{{\"t\": {:.3}, \"phone\": {phone}, \"event\": {event:?}, \"detail\": {:?}}}", now(), detail.to_string());
}

async fn nap(seconds: f64) {
    let end = now() + seconds;
    while now() < end && !OVER.load(Relaxed) {
        tokio::time::sleep(Duration::from_secs_f64((end - now()).clamp(0.0, 0.5))).await;
    }
}

fn socket(source: Option<IpAddr>, server: SocketAddr) -> UdpSocket {
    let n = NEXT.fetch_add(1, Relaxed) % 4000 + 1;
    let ip: IpAddr = match source {
        Some(IpAddr::V4(base)) => std::net::Ipv4Addr::from_bits(base.to_bits() + n).into(),
        Some(IpAddr::V6(base)) => std::net::Ipv6Addr::from_bits(base.to_bits() + n as u128).into(),
        None if server.is_ipv4() => [0; 4].into(),
        None => [0u16; 8].into(),
    };
    UdpSocket::bind((ip, 0)).unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let servers: Vec<SocketAddr> = args[1].split(',').map(|it| it.parse().unwrap()).collect();
    let options: HashMap<&str, &str> = args[4..].iter().map(|it| it.split_once('=').unwrap()).collect();
    let number = |name: &str, default: f64| options.get(name).map_or(default, |it| it.parse().unwrap());
    let source: Option<IpAddr> = options.get("source").map(|it| it.parse().unwrap());
    let (hz, rebind, size, first_room) =
        (number("hz", 5.0), number("rebind", 0.0), number("size", 4.0) as usize, number("room", 1.0) as u64);
    let (players, quiet, visitors): (usize, _, _) =
        (args[3].parse().unwrap(), number("quiet", 0.0) as usize, number("visitors", 0.0) as usize);
    let mut roots = rustls::RootCertStore::empty();
    CertificateDer::pem_file_iter(&args[2]).unwrap().for_each(|it| roots.add(it.unwrap()).unwrap());
    let mut tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"harbor/1".to_vec()];
    let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let mut transport = quinn::TransportConfig::default();
    transport.keep_alive_interval(Some(Duration::from_secs(10))).initial_rtt(Duration::from_millis(50));
    config.transport_config(Arc::new(transport));
    let mut stop = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate()).unwrap();
    tokio::spawn(async {
        loop {
            let before = now();
            tokio::time::sleep(Duration::from_millis(50)).await;
            if now() - before > 0.4 {
                say(0, "own lag", "")
            }
        }
    });
    let mut tasks = Vec::new();
    for phone in 0..players + quiet + visitors {
        let (config, server) = (config.clone(), servers[phone % servers.len()]);
        let (is_player, is_visitor) = (phone < players, phone >= players + quiet);
        tokio::time::sleep(Duration::from_millis(2)).await;
        tasks.push(tokio::spawn(async move {
            while !OVER.load(Relaxed) {
                let endpoint = quinn::Endpoint::new(Default::default(), None, socket(source, server), Arc::new(quinn::TokioRuntime)).unwrap();
                let dial = endpoint.connect_with(config.clone(), server, "localhost").unwrap();
                match tokio::time::timeout(Duration::from_secs(10), dial).await {
                    Ok(Ok(connection)) => {
                        if !is_visitor { say(phone, "connected", "") }
                        let moves = async {
                            while rebind > 0.0 && is_player && !OVER.load(Relaxed) {
                                tokio::time::sleep(Duration::from_secs_f64(rebind * (0.5 + fastrand::f64()))).await;
                                endpoint.rebind(socket(source, server)).unwrap();
                            }
                            std::future::pending::<Outcome>().await
                        };
                        let play = async {
                            if is_visitor {
                                room(&connection, phone, first_room + fastrand::u64(..players.div_ceil(size).max(1) as u64), 0.0).await
                            } else if is_player {
                                let rooms = async {
                                    while !OVER.load(Relaxed) { room(&connection, phone, first_room + (phone / size) as u64, hz).await? }
                                    Ok(())
                                };
                                tokio::try_join!(echo(&connection, phone, hz), ticks(&connection, phone), rooms).map(drop)
                            } else {
                                echo(&connection, phone, 1e-4).await
                            }
                        };
                        match tokio::select! { it = play => it, it = moves => it, error = connection.closed() => Err(error.into()) } {
                            Ok(()) => connection.close(0u32.into(), b""),
                            Err(error) => say(phone, if is_visitor { "visitor ended" } else { "ended" }, connection.close_reason().map_or(format!("stream: {error}"), |it| it.to_string())),
                        }
                        tokio::time::sleep(Duration::from_millis(50)).await
                    }
                    Ok(Err(error)) => say(phone, "failed", error),
                    Err(_) => say(phone, "failed", "no answer in 10 s"),
                }
                nap(0.1 + 0.3 * fastrand::f64()).await;
            }
        }));
    }
    stop.recv().await;
    OVER.store(true, Relaxed);
    let deadline = tokio::time::Instant::now() + Duration::from_secs_f64(number("patience", 12.0));
    for (phone, task) in tasks.into_iter().enumerate() {
        if tokio::time::timeout_at(deadline, task).await.is_err() {
            say(phone, "hung", "")
        }
    }
    judge();
}

fn note_wait(phone: usize, what: &str, since: f64) {
    if now() - since > 1.5 {
        say(phone, "stall", format!("{what} {:.0} s", now() - since))
    }
}

async fn echo(connection: &Connection, phone: usize, hz: f64) -> Outcome {
    let (mut send, mut recv) = connection.open_bi().await?;
    send.write_all(b"E").await?;
    while !OVER.load(Relaxed) {
        let message = Vec::from_iter((0..if fastrand::u8(..20) == 0 { 5000 } else { 100 }).map(|_| fastrand::u8(..)));
        let (sent, mut back) = (now(), vec![0; message.len()]);
        send.write_all(&message).await?;
        recv.read_exact(&mut back).await?;
        if back != message {
            say(phone, "wrong", "echo")
        }
        note_wait(phone, "echo", sent);
        ECHOES.fetch_add(1, Relaxed);
        nap((0.5 + fastrand::f64()) / hz).await;
    }
    send.finish()?;
    if recv.read(&mut [0]).await?.is_some() {
        say(phone, "wrong", "extra echo")
    }
    Ok(())
}

async fn ticks(connection: &Connection, phone: usize) -> Outcome {
    let (mut send, mut recv) = connection.open_bi().await?;
    send.write_all(&[&b"T"[..], &250u32.to_be_bytes(), &64u16.to_be_bytes()].concat()).await?;
    let began = now();
    for sequence in 0u64.. {
        let (mut record, since) = ([0; 64], now());
        if OVER.load(Relaxed) {
            _ = send.finish()
        }
        match recv.read_exact(&mut record).await {
            Err(ReadExactError::FinishedEarly(0)) if OVER.load(Relaxed) => break,
            other => other?,
        }
        note_wait(phone, "tick", since);
        if record[..8] != sequence.to_be_bytes() {
            say(phone, "wrong", "tick")
        }
        if sequence as f64 * 0.25 > now() - began + 0.5 {
            say(phone, "wrong", "early tick")
        }
    }
    Ok(())
}

/// With no `hz` it is a visit.
async fn room(connection: &Connection, phone: usize, room: u64, hz: f64) -> Outcome {
    let (mut send, mut recv) = connection.open_bi().await?;
    let id = {
        let mut all = MEMBERS.lock().unwrap();
        all.push(Member { room, ..Default::default() });
        all.len() - 1
    };
    fn with<R>(id: usize, work: impl FnOnce(&mut Member) -> R) -> R {
        work(&mut MEMBERS.lock().unwrap()[id])
    }
    let opened = now();
    send.write_all(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
    let speak = async {
        while with(id, |it| it.greeted.is_none()) {
            tokio::time::sleep(Duration::from_millis(20)).await
        }
        while !OVER.load(Relaxed) {
            nap(if hz > 0.0 { (0.5 + fastrand::f64()) / hz } else { 0.3 * fastrand::f64() }).await;
            let number = with(id, |it| {
                it.sent.push(now());
                it.sent.len() as u32 - 1
            });
            send.write_all(
                &[&40u16.to_be_bytes()[..], &(id as u32).to_be_bytes(), &number.to_be_bytes(), &[number as u8; 32]]
                    .concat(),
            )
            .await
            .ok()?;
            if hz == 0.0 {
                break;
            }
        }
        // The players stay for the last visitors.
        if hz > 0.0 {
            tokio::time::sleep(Duration::from_secs(2)).await
        }
        with(id, |it| it.finished = Some(now()));
        send.finish().ok()?;
        (hz == 0.0 && send.stopped().await == Ok(None)).then(|| with(id, |it| it.is_acknowledged = true))
    };
    let listen = async {
        loop {
            let mut length = [0; 2];
            if let Err(error) = recv.read_exact(&mut length).await {
                return error;
            }
            let mut body = vec![0; u16::from_be_bytes(length).into()];
            if let Err(error) = recv.read_exact(&mut body).await {
                return error;
            }
            let word = |at: usize| u32::from_be_bytes(body[at..at + 4].try_into().unwrap());
            match body.len() {
                0 if with(id, |it| it.greeted.replace(now())).is_none() => {
                    note_wait(phone, "join", opened);
                    if hz > 0.0 {
                        say(phone, "joined", "")
                    }
                }
                40 if body[8..] == [body[7]; 32] => with(id, |it| it.got.push(((word(0), word(4)), now()))),
                _ => say(phone, "wrong", "room bytes"),
            }
        }
    };
    match tokio::select! { Some(()) = speak => return Ok(()), error = listen => error } {
        ReadExactError::FinishedEarly(0) if with(id, |it| it.finished.is_some()) => with(id, |it| it.has_fin = true),
        ReadExactError::FinishedEarly(_) => say(phone, "wrong", "room FIN"),
        ReadExactError::ReadError(ReadError::Reset(code)) => say(
            phone,
            "room reset",
            format!("code {code}{}", if with(id, |it| it.greeted.is_some()) { "" } else { " before the greeting" }),
        ),
        error => return Err(error.into()),
    }
    Ok(())
}

fn judge() {
    let members = MEMBERS.lock().unwrap();
    let (mut first_heard, mut after, mut before) =
        (HashMap::<Message, f64>::new(), HashMap::<Message, Vec<Message>>::new(), HashMap::<Message, u32>::new());
    let mut slowest = 0f64;
    for (id, member) in members.iter().enumerate() {
        let mut last = HashMap::new();
        for &(message @ (sender, number), at) in &member.got {
            let from = &members[sender as usize];
            if sender as usize == id || from.room != member.room {
                say(id, "wrong", "a stranger's message")
            }
            if last.insert(sender, number).is_some_and(|last| last + 1 != number) {
                say(id, "wrong", "gap or repeat")
            }
            first_heard.entry(message).and_modify(|it| *it = it.min(at)).or_insert(at);
            slowest = slowest.max(at - from.sent[number as usize]);
        }
        for pair in member.got.windows(2) {
            after.entry(pair[0].0).or_default().push(pair[1].0);
            *before.entry(pair[1].0).or_default() += 1;
        }
    }
    let mut free = Vec::from_iter(after.keys().copied().filter(|it| !before.contains_key(it)));
    while let Some(message) = free.pop() {
        for next in after.remove(&message).unwrap_or_default() {
            let count = before.get_mut(&next).unwrap();
            *count -= 1;
            if *count == 0 {
                free.push(next)
            }
        }
    }
    if !after.is_empty() {
        say(0, "wrong", "two orders")
    }
    for (id, member) in members.iter().enumerate() {
        if member.is_acknowledged && !member.sent.is_empty() && !first_heard.contains_key(&(id as u32, 0)) {
            let was_in = |it: &Member| {
                it.room == member.room
                    && it.greeted.is_some_and(|at| at < member.sent[0])
                    && it.sent.len() > 1
                    && it.sent.last() > member.sent.last()
            };
            if members.iter().any(was_in) {
                say(id, "acknowledged and unheard", "")
            }
        }
        let (Some(greeted), Some(finished), true) = (member.greeted, member.finished, member.has_fin) else { continue };
        let got = HashSet::<Message>::from_iter(member.got.iter().map(|it| it.0));
        for (sender, other) in members.iter().enumerate().filter(|(sender, it)| it.room == member.room && *sender != id)
        {
            let is_owed = |&(number, &at): &(usize, &f64)| {
                let message = (sender as u32, number as u32);
                let is_due = first_heard
                    .get(&message)
                    .map_or((other.has_fin || other.is_acknowledged) && at + 1.5 < finished, |&heard| heard < finished);
                at > greeted && is_due && !got.contains(&message)
            };
            if other.sent.iter().enumerate().any(|it| is_owed(&it)) {
                say(id, "lost in silence", "")
            }
        }
    }
    say(
        0,
        "totals",
        format!("{} echoes, {} room messages, slowest {slowest:.1} s", ECHOES.load(Relaxed), first_heard.len()),
    );
}
