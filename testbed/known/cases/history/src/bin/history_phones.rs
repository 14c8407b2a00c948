//! Phones that use every kind of Harbor stream and every ending, and record what they send and get. They judge
//! nothing, but note bytes that differ from those that were sent or are the protocol's. They wind up when their input ends.
use fastrand::{f64 as chance, u64 as between};
use repro_history::*;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

static CONNECTIONS: AtomicU32 = AtomicU32::new(1);
static STREAMS: AtomicU32 = AtomicU32::new(1);
static MESSAGES: AtomicU32 = AtomicU32::new(1);
/// 1: the players wind up. 2: the witnesses do.
static STAGE: AtomicU32 = AtomicU32::new(0);
static DIALLER: LazyLock<Dialler> = LazyLock::new(Dialler::new);
static ROOMS: LazyLock<u64> = LazyLock::new(|| setting("ROOMS", 30.) as u64);
static LOUD: LazyLock<f64> = LazyLock::new(|| setting("LOUD", 1.));
static CLEAN: LazyLock<bool> = LazyLock::new(|| setting("CLEAN", 0.) > 0.);
static LIFE: LazyLock<f64> = LazyLock::new(|| setting("LIFE", 1.));
static ROAM: LazyLock<f64> = LazyLock::new(|| setting("ROAM", 1.));
static DIRECT: LazyLock<u8> = LazyLock::new(|| setting("DIRECT", 0.) as u8);
/// A planted lie: the share of reads in which a bit is flipped.
static FLIP: LazyLock<f64> = LazyLock::new(|| setting("FLIP", 0.));

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Playing,
    WindingUp,
    LastWords,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Job {
    Chat,
    Quiet,
    Request,
    Download,
    Tick,
    Room,
    Witness(u64),
    Bad,
}

struct Phone {
    id: u32,
    conn: Conn,
    phase: watch::Sender<Phase>,
    writing: AtomicU32,
    has_read: AtomicBool,
}

fn byte(seed: u32, at: u64) -> u8 {
    (((at / 8 + 1) ^ (seed as u64) << 32)
        .wrapping_mul(0x9e3779b97f4a7c15)
        .rotate_left(23)
        .wrapping_mul(0xd6e8feb86659fd93)
        >> (at % 8 * 8)) as u8
}

fn content(seed: u32, from: u64, len: u64) -> Vec<u8> {
    (from..from + len).map(|at| byte(seed, at)).collect()
}

/// A body that names itself, and whose rest depends on its name and length.
fn named(id: u32, len: u64) -> Vec<u8> {
    [&id.to_be_bytes()[..], &content(id, len << 8, len - 4)].concat()
}

fn name_of(body: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*body.first_chunk()?)).filter(|&id| named(id, body.len() as u64) == body)
}

fn skewed(low: f64, high: f64) -> u64 {
    (low * (high / low).powf(chance())) as u64
}

struct Writer {
    id: u32,
    tx: Tx,
    echoed: u64,
}

impl Writer {
    async fn put(&mut self, mut data: &[u8], is_echo: bool) -> Result<(), String> {
        if chance() < 0.3 {
            self.tx.send(&[]).await?;
        }
        while !data.is_empty() {
            let piece = if chance() < 0.05 { fastrand::usize(1..=data.len()) } else { data.len() };
            let taken = self.tx.send(&data[..piece]).await?;
            if is_echo {
                self.echoed += taken as u64;
                rec!("w", self.id, "{}", self.echoed);
            }
            if piece < data.len() {
                sleep(between(1..15)).await;
            }
            data = &data[taken..];
        }
        Ok(())
    }

    async fn echo(&mut self, len: u64) -> Result<(), String> {
        self.put(&content(self.id, self.echoed, len), true).await
    }

    async fn say(&mut self, len: u64) -> Result<(), String> {
        let message = MESSAGES.fetch_add(1, SeqCst);
        rec!("m", self.id, "{message} {len}");
        self.put(&[&(len as u16).to_be_bytes()[..], &named(message, len)].concat(), false).await?;
        rec!("md", self.id, "{message}");
        Ok(())
    }
}

async fn stream(phone: &Phone, job: Job) -> Option<()> {
    let (tx, mut rx, quic_id) = phone.conn.open().await?;
    if *phone.phase.borrow() != Phase::Playing {
        return None;
    }
    let id = STREAMS.fetch_add(1, SeqCst);
    // Room 0 is a hall, rooms 1 and 2 are loud, and the rooms past ROOMS come and go with no witness.
    let room = match (job, chance()) {
        (Job::Witness(room), _) => room,
        (_, ..0.35) => 0,
        (_, ..0.43) => between(1..3),
        (_, ..0.85) => between(3..*ROOMS),
        _ if setting("WITNESSED", 0.) > 0. => between(3..*ROOMS),
        _ => 1000 + now() / 4_000_000 % 1000 * 10 + between(..8),
    };
    let is_room = matches!(job, Job::Room | Job::Witness(_));
    let (period, size) =
        if chance() < 0.04 { (between(5..30), skewed(16., 3000.)) } else { (between(100..900), between(16..200)) };
    let length = if chance() < 0.05 { 0 } else { skewed(1., 1e6) };
    let (header, words) = match job {
        Job::Chat | Job::Quiet | Job::Request => (b"E".to_vec(), "E".into()),
        Job::Download => ([&b"D"[..], &length.to_be_bytes()].concat(), format!("D {length}")),
        Job::Tick => (
            [&b"T"[..], &(period as u32).to_be_bytes(), &(size as u16).to_be_bytes()].concat(),
            format!("T {period} {size}"),
        ),
        Job::Room | Job::Witness(_) => ([&b"R"[..], &room.to_be_bytes()].concat(), format!("R {room}")),
        Job::Bad => match between(..3) {
            0 => (b"R\0\0".to_vec(), "B 1".into()),
            1 => (b"T\0\0\0\0\0\x20".to_vec(), "B 0".into()),
            _ => (b"?".to_vec(), "B 0".into()),
        },
    };
    rec!("open", id, "{} {quic_id} {words}", phone.id);
    let is_steady = matches!(job, Job::Witness(_) | Job::Quiet);
    let is_plain = is_steady || job == Job::Bad;
    let life = if is_steady { u64::MAX / 4000 } else { skewed(50., 40000.) };
    let until = now() + life * 1000;
    // 1: greeted. 2: the reading has ended. 3: by the gateway's reset.
    let seen = watch::Sender::new(0u8);
    phone.writing.fetch_add(1, SeqCst);

    let write = async {
        let mut w = Writer { id, tx, echoed: 0 };
        let (mut phase, mut state) = (phone.phase.subscribe(), seen.subscribe());
        let outcome = async {
            w.put(&header, false).await?;
            rec!("hd", id);
            if job == Job::Request {
                let most = if chance() < 0.1 { 500000. } else { 3000. };
                w.echo(skewed(1., most)).await?;
            }
            if header[0] == b'?' {
                // On a long path these cross the gateway's stop.
                sleep(between(100..200)).await;
                rec!("late", id);
                w.put(&content(id, 0, skewed(1., 50000.)), false).await?;
            } else if is_room && chance() < 0.7 || job == Job::Bad && header[0] != b'R' {
                tokio::select! { _ = state.wait_for(|it| *it > 0) => {} _ = phase.wait_for(|it| *it != Phase::Playing) => {} }
            }
            while !matches!(job, Job::Request | Job::Download | Job::Bad) && now() < until {
                let gap = match (job, room) {
                    (Job::Chat, _) => between(50..600),
                    (Job::Quiet, _) => between(3000..50000),
                    (Job::Room, 0) => between(100..4000),
                    (Job::Room, 1 | 2) => (between(5..60) as f64 / *LOUD) as u64,
                    _ => between(100..900),
                };
                tokio::select! {
                    _ = state.wait_for(|it| *it > 1) => break,
                    _ = phase.wait_for(|it| *it != Phase::Playing) => break,
                    _ = sleep(gap.min(life)) => {}
                }
                match job {
                    Job::Tick => {}
                    Job::Chat | Job::Quiet => w.echo(skewed(1., 600.)).await?,
                    Job::Room if room == 2 => w.say(skewed(8., 6000.)).await?,
                    Job::Room if room > 0 && chance() < 0.005 => w.say(skewed(2000., 90000.).min(65535)).await?,
                    _ => w.say(skewed(8., 300.)).await?,
                }
            }
            // Last words, and words after a reset, which the gateway must not confirm and drop.
            let was_reset = *seen.borrow() == 3;
            if is_room && (was_reset || chance() < 0.8) {
                for _ in 0..skewed(1., 6.) {
                    let most = if room > 2 && chance() < 0.05 { 60000. } else { 200. };
                    w.say(skewed(8., most)).await?;
                }
            } else if was_reset {
                rec!("late", id);
                w.put(b"late", false).await?;
            }
            Ok::<_, String>(())
        }
        .await;
        let is_last = *phone.phase.borrow() == Phase::LastWords;
        let is_early = is_last && matches!(phone.conn, Conn::M(..));
        if let Err(error) = outcome {
            rec!("werr", id, "{error}");
        } else if is_early && fastrand::bool() {
            phone.writing.fetch_sub(1, SeqCst);
            return drop(phone.conn.closed().await);
        } else if !is_plain && !is_last && chance() < 0.08 {
            rec!("rst", id);
            w.tx.reset(9);
        } else {
            rec!("fin", id);
            let (outcome, ()) =
                tokio::join!(w.tx.finish(), async { _ = phone.writing.fetch_sub(is_early.into(), SeqCst) });
            rec!("dlv", id, "{outcome}");
            if is_early {
                return;
            }
        }
        phone.writing.fetch_sub(1, SeqCst);
    };

    let read = async {
        let stop_at =
            if !is_plain && chance() < 0.06 { now() + skewed(1., life as f64) * 1000 - 1000 } else { u64::MAX };
        let mut pause_at = if !is_plain && chance() < 0.06 { now() + skewed(1., 3000.) * 1000 } else { u64::MAX };
        let (mut total, mut held, mut is_greeted) = (0u64, Vec::new(), false);
        let ending = loop {
            if now() >= stop_at {
                rec!("stop", id);
                seen.send_replace(1);
                return rx.stop(8);
            }
            if now() >= pause_at {
                pause_at = u64::MAX;
                rec!("nap", id);
                sleep(skewed(200., 7000.)).await;
                rec!("woke", id);
            }
            let mut chunk = match rx.recv().await {
                Ok(chunk) => chunk.to_vec(),
                Err(ending) => break ending,
            };
            phone.has_read.store(true, SeqCst);
            if chunk.is_empty() {
                rec!("bad", id, "an empty read");
            } else if chance() < *FLIP {
                *chunk.last_mut().unwrap() ^= 1;
            }
            let from = total;
            total += chunk.len() as u64;
            if is_room {
                held.extend(chunk);
                let (mut at, mut heard) = (0, String::new());
                while let Some(len) = held[at..].first_chunk().map(|it| u16::from_be_bytes(*it) as usize)
                    && let Some(body) = held.get(at + 2..at + 2 + len)
                {
                    at += 2 + len;
                    match (std::mem::replace(&mut is_greeted, true), name_of(body)) {
                        (false, _) if len == 0 => {
                            rec!("greet", id);
                            seen.send_replace(1);
                        }
                        (true, Some(message)) => heard += &format!("{message} "),
                        _ => rec!("bad", id, "a message of {len} bytes that nobody sent, or one before the greeting"),
                    }
                }
                held.drain(..at);
                rec!("h", id, "{heard}");
            } else if job == Job::Tick {
                held.extend(chunk);
                for record in held.chunks_exact(size as usize) {
                    let [number, stamp] = [0, 8].map(|at| u64::from_be_bytes(record[at..at + 8].try_into().unwrap()));
                    rec!("k", id, "{number} {}", stamp / 1000);
                    if !record[16..].iter().zip(0..).all(|(&it, at)| it as u32 == at % 251) {
                        rec!("bad", id, "a tick's pattern");
                    }
                }
                held.drain(..held.len() / size as usize * size as usize);
            } else {
                let due = |at| if job == Job::Download { (at % 251) as u8 } else { byte(id, at) };
                if let Some((_, at)) = chunk.iter().zip(from..).find(|&(&it, at)| it != due(at)) {
                    rec!("bad", id, "a wrong byte at {at}");
                }
                rec!("r", id, "{total}");
            }
        };
        rec!("rend", id, "{total} {} {ending}", held.len());
        seen.send_replace(if ending.starts_with("reset") { 3 } else { 2 });
    };
    tokio::join!(write, read);
    Some(())
}

/// One connection, from its dial to its end. A witness stays to the end on a clean path.
async fn session(jobs: Vec<Job>, is_witness: bool, life: u64) {
    let id = CONNECTIONS.fetch_add(1, SeqCst);
    let stack = match chance() {
        ..0.45 => Stack::Quinn,
        ..0.92 => Stack::Shared,
        _ => Stack::Own,
    };
    let mut class = if is_witness || *CLEAN { 0 } else { [0, 0, 0, 1, 1, 2, 2, 3][fastrand::usize(..8)] };
    let flaw =
        if !is_witness && chance() < 0.01 { ["name", "alpn", "cut", "junk"][fastrand::usize(..4)] } else { "good" };
    if flaw == "cut" {
        class = 4;
    }
    let direct = if *DIRECT > 0 && chance() < 0.2 { fastrand::u8(1..=*DIRECT) } else { 0 };
    let server = (if direct > 0 { [10, 2, direct, 2] } else { [10, 9, 9, 9] }, 4433).into();
    rec!("dial", id, "{stack:?} {class} {flaw} {direct}");
    if flaw == "junk" {
        let socket = std::net::UdpSocket::bind((address(id, class, 0), 0)).unwrap();
        for n in 0..20 {
            let head: &[u8] = if n % 2 == 0 { &[0xc3, 0, 0, 0, 1, 8] } else { &[] };
            _ = socket.send_to(&[head, &content(id, n * 2000, between(1..1400))].concat(), server);
        }
        return rec!("fail", id, "junk");
    }
    let name = if flaw == "name" { "elsewhere.example" } else { "localhost" };
    let conn = match DIALLER.dial(stack, address(id, class, 0), server, name, flaw == "alpn").await {
        Ok(conn) => conn,
        Err(error) => {
            rec!("fail", id, "{error}");
            return sleep(300).await;
        }
    };
    rec!("up", id);
    let phone = Arc::new(Phone {
        id,
        conn,
        phase: watch::Sender::new(Phase::Playing),
        writing: 0.into(),
        has_read: false.into(),
    });
    let it = phone.clone();
    tokio::spawn(async move {
        while let Some(datagram) = it.conn.datagram().await {
            rec!("dr", id, "{}", datagram.get(1..).and_then(name_of).unwrap_or(0));
        }
        let ending = it.conn.closed().await;
        rec!("gone", id, "{ending}");
        it.phase.send_replace(Phase::Ended);
    });
    let (mut slots, is_quiet) = (JoinSet::new(), jobs == [Job::Quiet]);
    for job in jobs {
        let phone = phone.clone();
        slots.spawn(async move {
            let mut phase = phone.phase.subscribe();
            while *phase.borrow() == Phase::Playing {
                let turn = match (job, chance()) {
                    (Job::Request, ..0.15) => Job::Download,
                    (Job::Request, ..0.2) => Job::Bad,
                    _ => job,
                };
                stream(&phone, turn).await?;
                let rest = Duration::from_millis(if is_witness { 30 } else { between(..3000) });
                _ = timeout(rest, phase.wait_for(|it| *it != Phase::Playing)).await;
            }
            Some(())
        });
    }
    let (until, mut generation, mut calm_until) =
        (now().saturating_add(life.saturating_mul(1000)), 0, now() + 1_500_000);
    while now() < until && STAGE.load(SeqCst) <= is_witness as u32 && *phone.phase.borrow() == Phase::Playing {
        sleep(between(50..350).min(life)).await;
        if !is_quiet && chance() < 0.1 {
            let message = MESSAGES.fetch_add(1, SeqCst);
            rec!("ds", id, "{message}");
            phone.conn.send_datagram([&[message as u8][..], &named(message, skewed(8., 1100.))].concat().into());
        }
        // A phone changes its path only once the last one has worked.
        if now() < calm_until {
            phone.has_read.store(false, SeqCst);
        } else if !*CLEAN
            && phone.has_read.load(SeqCst)
            && phone.conn.is_confirmed()
            && chance() < *ROAM * if is_witness || is_quiet { 0.01 } else { 0.05 }
        {
            calm_until = now() + (1e6 / *ROAM) as u64 + 400_000;
            match chance() {
                ..0.4 => {
                    generation = (generation + 1) % 8;
                    rec!("act", id, "migrate 0");
                    phone.conn.migrate(address(id, class, generation));
                }
                ..0.65 if !is_quiet => {
                    rec!("act", id, "nat 0");
                    ask_network(id, 0);
                    sleep(2).await;
                    let message = MESSAGES.fetch_add(1, SeqCst);
                    rec!("ds", id, "{message}");
                    phone.conn.send_datagram([&[0][..], &named(message, 8)].concat().into());
                }
                ..0.75 if !is_witness => {
                    let ms = skewed(50., setting("DARK_MS", 4000.));
                    calm_until += ms * 1000;
                    rec!("act", id, "dark {ms}");
                    ask_network(id, ms as u32);
                }
                _ => {
                    rec!("act", id, "keys 0");
                    phone.conn.update_keys();
                }
            }
        }
    }
    let how = match chance() {
        _ if is_witness => "windup",
        ..0.45 => "windup",
        ..0.93 => "lastwords",
        0.985.. if !*CLEAN && STAGE.load(SeqCst) == 0 => "vanish",
        _ => "abort",
    };
    let next = if how == "windup" { Phase::WindingUp } else { Phase::LastWords };
    if phone.phase.send_if_modified(|it| (*it == Phase::Playing).then(|| *it = next).is_some()) {
        rec!("leave", id, "{how}");
        match how {
            "abort" => phone.conn.abort(),
            "vanish" => {
                rec!("act", id, "dark 200000");
                ask_network(id, 200000);
                return slots.detach_all();
            }
            "windup" => {
                _ = timeout(Duration::from_secs(75), async { while slots.join_next().await.is_some() {} }).await
            }
            _ => {
                _ = timeout(Duration::from_secs(75), async {
                    while phone.writing.load(SeqCst) > 0 {
                        sleep(2).await
                    }
                })
                .await
            }
        }
        if how != "abort" {
            rec!("close", id);
            let is_delivered = phone.conn.close().await;
            rec!("closed", id, "{is_delivered}");
        }
    }
    slots.detach_all();
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let (mut players, mut witnesses) = (JoinSet::new(), JoinSet::new());
    rec!("begin", 0);
    tokio::spawn(async {
        loop {
            let before = now();
            sleep(5).await;
            if now() > before + 30000 {
                rec!("lag", 0, "{before}");
            }
        }
    });
    for n in 0..12 {
        witnesses.spawn(async move {
            while STAGE.load(SeqCst) < 2 {
                session((0..*ROOMS).filter(|room| room % 4 == n % 4).map(Job::Witness).collect(), true, u64::MAX).await;
            }
        });
    }
    for n in 0..setting("PHONES", 150.) as u64 {
        players.spawn(async move {
            sleep(300 + between(..2000)).await;
            while STAGE.load(SeqCst) == 0 {
                use Job::*;
                let (jobs, life) = match if setting("BRIEF", 0.) > 0. { 1 } else { n % 10 } {
                    0 => (vec![Quiet], between(30000..90000)),
                    1 => (vec![Room, Request], skewed(1., 1000.)),
                    _ => (vec![Chat, Chat, Request, Request, Tick, Room, Room], skewed(2000., 60000.)),
                };
                session(jobs, false, (life as f64 * *LIFE) as u64).await;
            }
        });
    }
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await.unwrap();
    let patience = Duration::from_secs_f64(setting("PATIENCE", 45.));
    for (stage, phones, rest) in [(1, &mut players, 3000), (2, &mut witnesses, 200)] {
        STAGE.store(stage, SeqCst);
        rec!("stage", stage);
        _ = timeout(patience, async { while phones.join_next().await.is_some() {} }).await;
        sleep(rest).await;
    }
    end();
}
