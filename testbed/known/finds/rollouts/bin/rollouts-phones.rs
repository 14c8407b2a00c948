//! Phones that check what they hear. They play until their input ends, and print a line for all that a deploy should not cause.

use anyhow::Result;
use clap::Parser;
use moorline::{Bytes, Client, ClientTls, Connection, RecvStream, SendStream};
use moorline_rooms::{Event, Fate, Session};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

#[derive(Parser, Clone)]
struct Flags {
    servers: Vec<SocketAddr>,
    #[arg(long, default_value_t = 0)]
    sessions: u32,
    /// Phones with no session, each a raw member.
    #[arg(long, default_value_t = 0)]
    raw: u32,
    #[arg(long, default_value_t = 4)]
    room_size: u32,
    #[arg(long, default_value_t = 1)]
    first_room: u64,
    #[arg(long, default_value_t = 100)]
    every_ms: u64,
    #[arg(long, default_value_t = 40)]
    size: usize,
    /// Each connection has an echo stream, and sends this many bytes each time.
    #[arg(long, default_value_t = 0)]
    echo: usize,
    #[arg(long, default_value_t = 0)]
    tick_ms: u32,
    /// Each connection has a stream on which it sends a 1 ten times a second, and expects the sum.
    #[arg(long)]
    tally: bool,
    /// Each session makes a request this often.
    #[arg(long, default_value_t = 0)]
    request_ms: u64,
    /// Each phone also visits a room of its own again and again, says three things and leaves.
    #[arg(long)]
    churn: bool,
    /// So many phones dial again and again, say three things to a listener and close, as sessions or raw members.
    #[arg(long, default_value_t = 0)]
    visitors: u32,
    /// Phones that have an echo stream, and say nothing until the end.
    #[arg(long, default_value_t = 0)]
    idle: u32,
    /// Each phone changes its port this often.
    #[arg(long, default_value_t = 0)]
    rebind_ms: u64,
    /// The first member of each room waits so long after each message.
    #[arg(long, default_value_t = 0)]
    slow_ms: u64,
    #[arg(long, default_value = "")]
    prefix: String,
}

static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
static STOP: AtomicBool = AtomicBool::new(false);
static GO: AtomicBool = AtomicBool::new(false);
static READY: AtomicU64 = AtomicU64::new(0);
static COUNTS: LazyLock<Mutex<HashMap<&'static str, u64>>> = LazyLock::new(Default::default);
/// By phone, its last message that must be heard, once it has stopped.
static SAID: LazyLock<Mutex<HashMap<u32, u32>>> = LazyLock::new(Default::default);

fn count(what: &'static str) {
    *COUNTS.lock().unwrap().entry(what).or_default() += 1;
}

fn most(what: &'static str, value: u64) {
    COUNTS.lock().unwrap().entry(what).and_modify(|it| *it = value.max(*it)).or_insert(value);
}

fn bad(what: &'static str, phone: u32, detail: impl std::fmt::Debug) {
    count(what);
    if COUNTS.lock().unwrap()[what] <= 12 {
        println!("{:.2} {what} phone {phone}: {detail:?}", BEGAN.elapsed().as_secs_f64());
    }
}

fn message(phone: u32, number: u32, size: usize) -> Vec<u8> {
    let mut bytes =
        [&phone.to_be_bytes()[..], &number.to_be_bytes(), &(BEGAN.elapsed().as_millis() as u32).to_be_bytes()].concat();
    bytes.resize(size.max(12), number as u8);
    bytes
}

#[derive(Default)]
struct Ear {
    last: HashMap<u32, u32>,
    excused: bool,
    fresh: Vec<u32>,
}

impl Ear {
    fn hear(&mut self, phone: u32, bytes: &[u8], is_timed: bool) {
        let field = |at: usize| u32::from_be_bytes(bytes[at..at + 4].try_into().unwrap());
        if bytes.len() < 12 || bytes[12..].iter().any(|&it| it != field(4) as u8) {
            return bad("BAD_garbled", phone, bytes.len());
        }
        let (from, number) = (field(0), field(4));
        count("heard");
        if is_timed {
            most("delay_ms", BEGAN.elapsed().as_millis() as u64 - u64::from(field(8)));
        }
        let last = self.last.insert(from, number).unwrap_or(0);
        let is_excused = self.excused && !self.fresh.contains(&from);
        is_excused.then(|| self.fresh.push(from));
        if from == phone {
            bad("BAD_own", phone, number);
        } else if number <= last {
            bad("BAD_repeat", phone, (from, last, number));
        } else if number != last + 1 && !is_excused {
            bad("BAD_skip", phone, (from, last, number));
        }
    }

    fn excuse(&mut self) {
        (self.excused, self.fresh) = (true, Vec::new());
    }

    fn has_all(&self, phone: u32, size: u32, range: &std::ops::Range<u32>) -> bool {
        let first = range.start + (phone - range.start) / size * size;
        let said = SAID.lock().unwrap();
        let has = |other: u32| said.get(&other).is_some_and(|&it| it <= self.last.get(&other).copied().unwrap_or(0));
        (first..(first + size).min(range.end)).filter(|&it| it != phone).all(has)
    }
}

async fn await_flag(flag: &AtomicBool) {
    while !flag.load(SeqCst) {
        sleep(Duration::from_millis(20)).await;
    }
}

fn pause(flags: &Flags) -> tokio::time::Sleep {
    sleep(Duration::from_micros(rand::random_range(flags.every_ms * 500..=flags.every_ms * 1500)))
}

async fn echo(flags: Arc<Flags>, phone: u32, connection: Connection) -> Result<()> {
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(b"E").await?;
    let byte = |at: usize| (at % 253) as u8;
    let write = async {
        let mut at = 0;
        while !STOP.load(SeqCst) {
            send.send_all(&Vec::from_iter((at..at + flags.echo).map(byte))).await?;
            at += flags.echo;
            pause(&flags).await;
        }
        send.finish()?;
        anyhow::Ok(at)
    };
    let read = async {
        let mut at = 0;
        while let Some(data) = recv.recv().await? {
            if data.iter().enumerate().any(|(index, &it)| it != byte(at + index)) {
                bad("BAD_echo", phone, at);
            }
            at += data.len();
        }
        anyhow::Ok(at)
    };
    let (sent, got) = tokio::try_join!(write, read)?;
    if sent != got {
        bad("BAD_echo_length", phone, (sent, got))
    } else {
        count("echoes")
    }
    Ok(())
}

async fn tick(flags: Arc<Flags>, phone: u32, connection: Connection) -> Result<()> {
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(&[&b"T"[..], &flags.tick_ms.to_be_bytes(), &16u16.to_be_bytes()].concat()).await?;
    let mut last = None;
    while !STOP.load(SeqCst) {
        let number = recv.read_u64().await?;
        recv.read_u64().await?;
        if last.replace(number).is_some_and(|it: u64| it + 1 != number) {
            bad("BAD_tick", phone, number);
        }
        count("ticks");
    }
    send.finish()?;
    recv.recv_to_end(1 << 20).await?;
    Ok(())
}

async fn tally(phone: u32, connection: Connection) -> Result<()> {
    let (mut send, mut recv) = connection.open_bi().await?;
    for sum in (1..=u8::MAX).take_while(|_| !STOP.load(SeqCst)) {
        send.send_all(&[1]).await?;
        match recv.read_u8().await? {
            answer if answer == sum => count("sums"),
            answer => return Ok(bad("BAD_sum", phone, format!("{answer} in place of {sum}"))),
        }
        sleep(Duration::from_millis(100)).await;
    }
    Ok(send.finish()?)
}

fn beside(flags: &Arc<Flags>, phone: u32, connection: &Connection) -> tokio::task::JoinSet<()> {
    let mut tasks = tokio::task::JoinSet::new();
    let report = move |what, outcome: Result<()>| _ = outcome.inspect_err(|it| bad(what, phone, it.to_string()));
    if flags.echo > 0 {
        let work = echo(flags.clone(), phone, connection.clone());
        tasks.spawn(async move { report("echo_failed", work.await) });
    }
    if flags.tally {
        let work = tally(phone, connection.clone());
        tasks.spawn(async move { report("tally_failed", work.await) });
    }
    if flags.tick_ms > 0 {
        let work = tick(flags.clone(), phone, connection.clone());
        tasks.spawn(async move { report("tick_failed", work.await) });
    }
    tasks
}

async fn session(flags: Arc<Flags>, phone: u32, client: Arc<Client>) -> Result<()> {
    let name = format!("{}p{phone}", flags.prefix);
    let session = Arc::new(Session::new(&client, &flags.servers, "localhost", name)?);
    let room = session.join(flags.first_room + u64::from(phone / flags.room_size));
    while !matches!(room.next().await, Some(Event::Entered { .. }) | None) {}
    let mut tasks = beside(&flags, phone, &session.connection().await?);
    let watched = session.clone();
    tokio::spawn(async move {
        while let Ok(connection) = watched.connection().await {
            let cause = connection.closed().await;
            if STOP.load(SeqCst) {
                break;
            }
            bad("session_redialled", phone, cause.to_string());
            sleep(Duration::from_millis(50)).await;
        }
    });
    READY.fetch_add(1, SeqCst);
    await_flag(&GO).await;
    if flags.request_ms > 0 {
        let (session, every) = (session.clone(), flags.request_ms);
        tasks.spawn(async move {
            let mut all = tokio::task::JoinSet::new();
            for number in (0..).take_while(|_| !STOP.load(SeqCst)) {
                let (body, began) = (message(phone, number, 20), Instant::now());
                let request = session.request(&body);
                all.spawn(async move {
                    match request.await {
                        Ok(answer) if answer == body => count("answers"),
                        other => bad("BAD_answer", phone, other),
                    }
                    most("answer_ms", began.elapsed().as_millis() as u64);
                });
                while all.try_join_next().is_some() {}
                sleep(Duration::from_millis(every)).await;
            }
            all.join_all().await;
        });
    }
    if flags.churn {
        let (session, flags) = (session.clone(), flags.clone());
        tasks.spawn(async move {
            while !STOP.load(SeqCst) {
                let room = session.join(flags.first_room + 100_000 + u64::from(phone / flags.room_size));
                (1..=3).for_each(|number| _ = room.publish(message(phone, number, flags.size.min(2000))));
                room.leave();
                let mut confirmed = 0;
                while let Some(event) = room.next().await {
                    match event {
                        Event::Fate { fate: Fate::Confirmed, .. } => confirmed += 1,
                        Event::Fate { fate, .. } => bad("visit_fate", phone, fate),
                        Event::Gap { cause, .. } => bad("visit_gap", phone, cause),
                        Event::Ended(moorline_rooms::End::Left) if confirmed == 3 => count("visits"),
                        Event::Ended(end) => bad("visit_ended", phone, (end, confirmed)),
                        _ => {}
                    }
                }
                sleep(Duration::from_millis(150)).await;
            }
        });
    }
    let talk = async {
        let mut number = 0;
        while !STOP.load(SeqCst) {
            number += 1;
            room.publish_or_wait(message(phone, number, flags.size)).await?;
            tokio::select! { () = pause(&flags) => {}, () = await_flag(&STOP), if flags.every_ms > 500 => {} }
        }
        room.decided().await;
        SAID.lock().unwrap().insert(phone, number);
        anyhow::Ok(())
    };
    let is_slow = flags.slow_ms > 0 && phone.is_multiple_of(flags.room_size);
    let listen = async {
        let mut ear = Ear::default();
        while !(SAID.lock().unwrap().contains_key(&phone)
            && (ear.excused || ear.has_all(phone, flags.room_size, &(0..flags.sessions))))
        {
            let Ok(event) = timeout(Duration::from_millis(200), room.next()).await else { continue };
            match event {
                Some(Event::Message { message, .. }) => {
                    ear.hear(phone, &message, !is_slow);
                    if is_slow && !STOP.load(SeqCst) {
                        sleep(Duration::from_millis(flags.slow_ms)).await;
                    }
                }
                Some(Event::Fate { fate: Fate::Confirmed, .. }) => count("confirmed"),
                Some(Event::Fate { fate, .. }) => bad("fate", phone, fate),
                Some(Event::Gap { cause, .. }) => (bad("gap", phone, cause), ear.excuse()).0,
                Some(Event::Left(who)) if !STOP.load(SeqCst) => bad("left", phone, who),
                Some(Event::Ended(end)) => anyhow::bail!("{end}"),
                _ => {}
            }
        }
        anyhow::Ok(())
    };
    tokio::try_join!(talk, listen)?;
    tasks.join_all().await;
    Ok(session.close().await?)
}

async fn enter(connection: &Connection, room: u64) -> Result<(SendStream, RecvStream)> {
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
    anyhow::ensure!(recv.read_u16().await? == 0, "no greeting");
    Ok((send, recv))
}

fn framed(message: Vec<u8>) -> Bytes {
    [&(message.len() as u16).to_be_bytes()[..], &message].concat().into()
}

async fn raw(flags: Arc<Flags>, phone: u32, client: Arc<Client>) -> Result<()> {
    let (place, range) = (phone - flags.sessions, flags.sessions..flags.sessions + flags.raw);
    let connection = client.connect(flags.servers[place as usize % flags.servers.len()], "localhost").await?;
    let room = flags.first_room + u64::from(place / flags.room_size);
    let (mut send, mut recv) = enter(&connection, room).await?;
    let mut tasks = beside(&flags, phone, &connection);
    READY.fetch_add(1, SeqCst);
    await_flag(&GO).await;
    if flags.churn {
        let (connection, flags) = (connection.clone(), flags.clone());
        tasks.spawn(async move {
            while !STOP.load(SeqCst) {
                let visit = async {
                    let (mut send, mut recv) = enter(&connection, room + 100_000).await?;
                    for number in 1..=3 {
                        send.write_all(&framed(message(phone, number, flags.size.min(2000)))).await?;
                    }
                    send.finish()?;
                    anyhow::Ok(recv.recv_to_end(1 << 24).await?)
                };
                match visit.await {
                    Ok(_) => count("visits"),
                    Err(error) => return bad("visit_failed", phone, error.to_string()),
                }
                sleep(Duration::from_millis(150)).await;
            }
        });
    }
    let (said, ear) = (AtomicU64::new(0), Mutex::new(Ear::default()));
    let talk = async {
        while !STOP.load(SeqCst) {
            send.write_all(&framed(message(phone, said.load(SeqCst) as u32 + 1, flags.size))).await?;
            said.fetch_add(1, SeqCst);
            tokio::select! { () = pause(&flags) => {}, () = await_flag(&STOP), if flags.every_ms > 500 => {} }
        }
        SAID.lock().unwrap().insert(phone, said.load(SeqCst) as u32);
        while !ear.lock().unwrap().has_all(phone, flags.room_size, &range) {
            sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(send.finish()?)
    };
    let is_slow = flags.slow_ms > 0 && place % flags.room_size == 0;
    let listen = async {
        let mut head = [0; 2];
        while recv.read(&mut head[..1]).await? == 1 {
            head[1] = recv.read_u8().await?;
            let mut bytes = vec![0; u16::from_be_bytes(head).into()];
            recv.read_exact(&mut bytes).await?;
            ear.lock().unwrap().hear(phone, &bytes, !is_slow);
            if is_slow && !STOP.load(SeqCst) {
                sleep(Duration::from_millis(flags.slow_ms)).await;
            }
        }
        anyhow::ensure!(STOP.load(SeqCst), "an early FIN");
        anyhow::Ok(())
    };
    tokio::try_join!(talk, listen)?;
    tasks.join_all().await;
    Ok(connection.close(0, "").await?)
}

async fn visit(flags: &Flags, client: &Client, visit: u32) -> Result<()> {
    let said = (1..=3).map(|number| message(visit, number, flags.size));
    let linger = sleep(Duration::from_millis(rand::random_range(0..flags.every_ms)));
    if visit.is_multiple_of(4) {
        let session = Session::new(client, &flags.servers, "localhost", format!("v{visit}"))?;
        let room = session.join(LOBBY);
        linger.await;
        said.for_each(|it| _ = room.publish(it));
        return Ok(session.close().await?);
    }
    let dialled = client.connect(flags.servers[visit as usize % flags.servers.len()], "localhost").await;
    let connection = dialled.inspect_err(|_| count("dials_failed"))?;
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(&[&b"R"[..], &LOBBY.to_be_bytes()].concat()).await?;
    linger.await;
    for message in said {
        send.send_all(&framed(message)).await?;
    }
    if visit % 4 != 1 {
        send.finish()?;
    }
    if visit % 4 == 2 {
        while recv.recv().await?.is_some() {}
        return Ok(connection.abort(0, ""));
    }
    Ok(connection.close(0, "").await?)
}

async fn idle(client: Arc<Client>, server: SocketAddr) -> Result<()> {
    let connection = loop {
        match client.connect(server, "localhost").await {
            Ok(connection) => break connection,
            Err(_) => sleep(Duration::from_millis(rand::random_range(200..1000))).await,
        }
    };
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(b"Ea").await?;
    recv.read_u8().await?;
    READY.fetch_add(1, SeqCst);
    while !STOP.load(SeqCst) {
        if let Ok(cause) = timeout(Duration::from_secs(2), connection.closed()).await {
            anyhow::bail!(cause);
        }
    }
    send.send_all(b"b").await?;
    anyhow::ensure!(recv.read_u8().await? == b'b', "a wrong echo");
    Ok(count("kept"))
}

const LOBBY: u64 = 900_000;

async fn lobby(flags: Arc<Flags>, tls: ClientTls) -> Result<()> {
    let (client, ear) = (Client::new(tls.clone())?, Arc::new(Mutex::new(Ear::default())));
    let session = Session::new(&client, &flags.servers, "localhost", "listener")?;
    let (room, connection) = (session.join(LOBBY), client.connect(flags.servers[0], "localhost").await?);
    let (_send, mut recv) = enter(&connection, LOBBY).await?;
    room.next().await;
    let hear_raw = async {
        loop {
            let mut bytes = vec![0; recv.read_u16().await?.into()];
            recv.read_exact(&mut bytes).await?;
            ear.lock().unwrap().hear(0, &bytes, false);
        }
    };
    let hear_room = async {
        while let Some(event) = room.next().await {
            match event {
                Event::Message { message, .. } => ear.lock().unwrap().hear(0, &message, false),
                Event::Gap { cause, .. } => anyhow::bail!("{cause:?}"),
                _ => {}
            }
        }
        Ok(())
    };
    let visits = tokio::task::JoinSet::from_iter((1..=flags.visitors).map(|visitor| {
        let (flags, tls) = (flags.clone(), tls.clone());
        async move {
            let mut delivered = Vec::new();
            for number in (visitor << 20..).take_while(|_| !STOP.load(SeqCst)) {
                let client = Client::new(tls.clone()).unwrap();
                match visit(&flags, &client, number).await {
                    Ok(()) => (count("visits"), delivered.push(number)).0,
                    Err(error) => bad("visit_failed", number % 4, error.to_string()),
                }
                tokio::spawn(async move { _ = timeout(Duration::from_secs(3), client.wait_idle()).await });
                sleep(Duration::from_millis(20)).await;
            }
            delivered
        }
    }));
    let delivered = tokio::select! {
        ended = hear_raw => return ended,
        ended = hear_room => return ended,
        delivered = async { (visits.join_all().await, sleep(Duration::from_secs(2)).await).0 } => delivered.concat(),
    };
    let ear = ear.lock().unwrap();
    delivered
        .iter()
        .filter(|it| ear.last.get(it) != Some(&3))
        .for_each(|it| bad("BAD_unheard", it % 4, (it, ear.last.get(it))));
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let flags = Arc::new(Flags::parse());
    LazyLock::force(&BEGAN);
    let certificate = moorline::tls::certificates_from_pem(&std::fs::read("cert.pem")?)?.remove(0);
    let tls = ClientTls::pinned(certificate).alpn(["harbor/1"]).build()?;
    let (mut phones, all) = (Vec::new(), flags.sessions + flags.raw);
    for phone in 0..all {
        let (flags, client) = (flags.clone(), Arc::new(Client::new(tls.clone())?));
        if flags.rebind_ms > 0 {
            let (client, every) = (client.clone(), flags.rebind_ms);
            tokio::spawn(async move {
                await_flag(&GO).await;
                while !STOP.load(SeqCst) {
                    sleep(Duration::from_millis(rand::random_range(every / 2..every * 3 / 2))).await;
                    _ = client.rebind_any();
                }
            });
        }
        phones.push(tokio::spawn(async move {
            let is_session = phone < flags.sessions;
            let outcome =
                if is_session { session(flags, phone, client).await } else { raw(flags, phone, client).await };
            SAID.lock().unwrap().entry(phone).or_insert(0);
            match outcome {
                Ok(()) => count("finished"),
                Err(error) => bad(if is_session { "session_failed" } else { "raw_failed" }, phone, error.to_string()),
            }
        }));
    }
    if flags.visitors > 0 {
        let work = lobby(flags.clone(), tls.clone());
        phones.push(tokio::spawn(async { _ = work.await.inspect_err(|it| bad("lobby_failed", 0, it.to_string())) }));
    }
    for batch in Vec::from_iter(0..flags.idle).chunks(50) {
        let client = Arc::new(Client::new(tls.clone())?);
        for &phone in batch {
            let work = idle(client.clone(), flags.servers[0]);
            phones.push(tokio::spawn(async move {
                _ = work.await.inspect_err(|it| bad("idle_ended", phone, it.to_string()))
            }));
        }
        sleep(Duration::from_millis(50)).await;
    }
    while READY.load(SeqCst) < (all + flags.idle).into() {
        sleep(Duration::from_millis(20)).await;
    }
    GO.store(true, SeqCst);
    println!("playing");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await?;
    STOP.store(true, SeqCst);
    let deadline = tokio::time::Instant::now() + Duration::from_secs(20);
    for (phone, task) in phones.into_iter().enumerate() {
        if tokio::time::timeout_at(deadline, task).await.is_err() {
            bad("BAD_unfinished", phone as u32, ());
        }
    }
    let counts = std::collections::BTreeMap::from_iter(COUNTS.lock().unwrap().clone());
    println!("{}", serde_json::to_string(&counts)?);
    std::process::exit(0)
}
