//! Harbor phones with uneven traffic, which check every byte. Each line of input is a command, and gets a line of JSON:
//! `level N` (0 starts nothing new), `report`, `probe N` (so many newcomers).
use anyhow::{Result, bail, ensure};
use bytes::{Buf, BytesMut};
use repro_crush::*;
use serde_json::json;
use std::collections::{BTreeMap, HashMap};
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::time::Instant;
use tokio::time::sleep;

static LEVEL: AtomicU64 = AtomicU64::new(1);
static NEXT: AtomicU32 = AtomicU32::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);
static START: LazyLock<Instant> = LazyLock::new(Instant::now);
static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
static STREAMS: Mutex<Vec<Weak<Stream>>> = Mutex::new(Vec::new());
static ROOMS: Mutex<BTreeMap<u64, Vec<Arc<Sender>>>> = Mutex::new(BTreeMap::new());
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| pattern(1, 0, PERIOD).repeat(2));
static RAMP: LazyLock<Vec<u8>> = LazyLock::new(|| (0..251 * 600).map(|it| (it % 251) as u8).collect());
const PERIOD: usize = 1_000_003;

struct Options {
    mix: Vec<u8>,
    size: u64,
    message: u64,
    rooms: u64,
    pause: u64,
    rude: u64,
    length: u64,
    gap: u64,
    life: u64,
    tick: u64,
}
static O: LazyLock<Options> = LazyLock::new(|| Options {
    mix: arg("mix", "EERRTD".to_string()).into_bytes(),
    size: arg("size", 100_000),
    message: arg("message", 4000),
    rooms: arg("rooms", 100),
    pause: arg("pause", 0),
    rude: arg("rude", 10),
    length: arg("length", 1000),
    gap: arg("gap", 2000),
    life: arg("life", 0),
    tick: arg("tick", 2000),
});

#[derive(Default)]
struct Sender {
    id: u32,
    begun: AtomicU32,
    sent: AtomicU32,
    is_void: AtomicBool,
}

struct Stream {
    kind: u8,
    id: u32,
    phone: Phone,
    owed: AtomicI64,
    moved: AtomicU64,
    got: AtomicU64,
    is_finished: AtomicBool,
    room: AtomicU64,
    /// For each sender: the number that must come next at the latest, and whether any has come.
    heard: Mutex<Option<HashMap<u32, (u32, bool)>>>,
}

fn now() -> u64 {
    START.elapsed().as_millis() as u64
}
fn count(what: String) {
    *COUNTS.lock().unwrap().entry(what.chars().take(150).collect()).or_default() += 1;
}
fn spread(low: u64, high: u64) -> u64 {
    (low as f64 * (high as f64 / low as f64).powf(fastrand::f64())) as u64
}
fn percent(share: u64) -> bool {
    fastrand::u64(..100) < share
}
fn noise(at: u64, len: usize) -> &'static [u8] {
    &NOISE[(at % PERIOD as u64) as usize..][..len]
}

async fn rest(usual: u64) {
    let (began, usual) = (now(), fastrand::u64(..=2 * usual));
    loop {
        let left = usual.checked_div(LEVEL.load(SeqCst)).map_or(300, |it| (began + it).saturating_sub(now()));
        if left == 0 {
            return tokio::task::yield_now().await;
        }
        sleep(ms(left.min(300))).await;
    }
}

impl Stream {
    fn owe(&self, more: i64) {
        if self.owed.fetch_add(more, SeqCst) <= 0 {
            self.moved.store(now(), SeqCst);
        }
    }

    async fn read(&self, rx: &mut Rx, is_slow: bool) -> Result<Option<bytes::Bytes>> {
        if is_slow && LEVEL.load(SeqCst) > 1 && percent(20) {
            sleep(ms(spread(10, 6000))).await;
        }
        let data = rx.recv().await?;
        self.moved.store(now(), SeqCst);
        let len = data.as_ref().map_or(0, |it| it.len() as u64);
        BYTES.fetch_add(len, SeqCst);
        self.got.fetch_add(len, SeqCst);
        Ok(data)
    }

    fn missing(&self) -> u32 {
        let heard = self.heard.lock().unwrap();
        let Some(heard) = &*heard else { return 0 };
        let rooms = ROOMS.lock().unwrap();
        let others = rooms[&self.room.load(SeqCst)].iter().filter(|it| it.id != self.id && !it.is_void.load(SeqCst));
        others.map(|it| it.sent.load(SeqCst).saturating_sub(heard.get(&it.id).map_or(0, |it| it.0))).sum()
    }
}

type Open = Arc<Mutex<Vec<Arc<Sender>>>>;

async fn play(it: &Stream, gap: u64, open: &Open) -> Result<()> {
    it.owe(1);
    let (mut tx, mut rx) = it.phone.open().await?;
    it.owe(-1);
    let (is_slow, is_rude, length, seed) = (
        percent(O.pause),
        percent(O.rude),
        if O.length == 0 { u64::MAX } else { spread(1, O.length) },
        fastrand::u64(..1 << 40),
    );
    let end = async |tx: &mut Tx| {
        if is_rude {
            tx.reset(7);
            bail!("left");
        }
        it.owe(1);
        it.is_finished.store(true, SeqCst);
        tx.finish().await
    };
    match it.kind {
        b'E' => {
            let write = async {
                tx.send(b"E").await?;
                let mut at = seed;
                for _ in 0..length {
                    let len = spread(1, O.size);
                    it.owe(len as i64);
                    tx.send(noise(at, len as usize)).await?;
                    at += len;
                    rest(gap).await;
                }
                end(&mut tx).await
            };
            let read = async {
                let mut at = seed;
                while let Some(data) = it.read(&mut rx, is_slow).await? {
                    for piece in data.chunks(PERIOD) {
                        ensure!(piece == noise(at, piece.len()), "WRONG bytes");
                        at += piece.len() as u64;
                    }
                    it.owe(-(data.len() as i64));
                }
                ensure!(it.is_finished.load(SeqCst) && it.owed.load(SeqCst) == 1, "WRONG end");
                Ok(())
            };
            tokio::try_join!(write, read)?;
        }
        b'D' => {
            let (len, mut at) = (spread(1, 20 * O.size), 0);
            it.owe(1);
            tx.send(&[&b"D"[..], &len.to_be_bytes()].concat()).await?;
            let read = async {
                while let Some(data) = it.read(&mut rx, is_slow).await? {
                    for piece in data.chunks(100_000) {
                        ensure!(piece == &RAMP[(at % 251) as usize..][..piece.len()], "WRONG bytes");
                        at += piece.len() as u64;
                    }
                    ensure!(!is_rude || at < len / 2, "left");
                }
                ensure!(at == len, "WRONG end");
                Ok(())
            };
            tokio::try_join!(tx.finish(), read)?;
        }
        b'T' => {
            let (period, size) = (spread(100, 1000) as u32, spread(16, O.tick) as usize);
            it.owe(1);
            tx.send(&[&b"T"[..], &period.to_be_bytes(), &(size as u16).to_be_bytes()].concat()).await?;
            let write = async {
                for _ in 0..length {
                    rest(gap).await;
                    sleep(ms(10)).await;
                }
                end(&mut tx).await
            };
            let read = async {
                let (mut have, mut next) = (BytesMut::new(), 0);
                while let Some(data) = it.read(&mut rx, is_slow).await? {
                    have.extend_from_slice(&data);
                    while have.len() >= size {
                        let mut record = have.split_to(size);
                        ensure!(record.get_u64() == next, "WRONG number");
                        next += 1;
                    }
                }
                ensure!(it.is_finished.load(SeqCst) && have.is_empty(), "WRONG end");
                Ok(())
            };
            tokio::try_join!(write, read)?;
        }
        _ => {
            let room = if percent(30) { spread(1, O.rooms + 1) } else { fastrand::u64(1..=O.rooms) };
            let me = Arc::new(Sender { id: it.id, ..Default::default() });
            it.room.store(room, SeqCst);
            ROOMS.lock().unwrap().entry(room).or_default().push(me.clone());
            open.lock().unwrap().push(me.clone());
            it.owe(1);
            let mut is_confirmed = false;
            let write = async {
                tx.send(&[&b"R"[..], &(room + (u64::from(std::process::id()) << 32)).to_be_bytes()].concat()).await?;
                for number in 0..length.min(u32::MAX.into()) as u32 {
                    rest(gap).await;
                    let body = noise(u64::from(it.id) + u64::from(number), spread(1, O.message) as usize);
                    me.begun.store(number + 1, SeqCst);
                    it.owe(1);
                    tx.send(
                        &[
                            &(body.len() as u16 + 8).to_be_bytes()[..],
                            &it.id.to_be_bytes(),
                            &number.to_be_bytes(),
                            body,
                        ]
                        .concat(),
                    )
                    .await?;
                    it.owe(-1);
                    me.sent.store(number + 1, SeqCst);
                }
                end(&mut tx).await?;
                // quinn can forget a stop.
                is_confirmed = matches!(tx, Tx::Ours(_));
                open.lock().unwrap().retain(|other| !is_confirmed || other.id != it.id);
                anyhow::Ok(())
            };
            let read = async {
                let mut have = BytesMut::new();
                while let Some(data) = it.read(&mut rx, is_slow).await? {
                    have.extend_from_slice(&data);
                    let mut heard = it.heard.lock().unwrap();
                    while have.len() >= 2 && have.len() >= 2 + usize::from((&have[..]).get_u16()) {
                        let len = have.get_u16();
                        let mut message = have.split_to(len.into());
                        let Some(heard) = &mut *heard else {
                            ensure!(len == 0, "WRONG greeting");
                            *heard = Some(
                                ROOMS.lock().unwrap()[&room]
                                    .iter()
                                    .map(|it| (it.id, (it.begun.load(SeqCst), false)))
                                    .collect(),
                            );
                            it.owe(-1);
                            continue;
                        };
                        ensure!(len > 8, "WRONG length");
                        let (from, number) = (message.get_u32(), message.get_u32());
                        ensure!(
                            from != it.id && message == noise(u64::from(from) + u64::from(number), message.len()),
                            "WRONG bytes"
                        );
                        let (next, is_known) = heard.insert(from, (number + 1, true)).unwrap_or((0, false));
                        ensure!(number <= next, "WRONG gap (heard before: {is_known})");
                        ensure!(number == next || !is_known, "WRONG repeat");
                    }
                }
                ensure!(it.is_finished.load(SeqCst) && have.is_empty(), "WRONG end");
                Ok(())
            };
            let outcome = tokio::try_join!(write, read);
            me.is_void.fetch_or(outcome.is_err() && !is_confirmed, SeqCst);
            open.lock().unwrap().retain(|other| other.id != it.id);
            outcome?;
        }
    }
    Ok(())
}

async fn live(phone: Phone, source: impl Fn() -> Ipv4Addr) {
    let (open, mut tasks, gap) = (Open::default(), tokio::task::JoinSet::new(), spread(O.gap / 4, O.gap * 4));
    for _ in 0..arg("streams", 4) {
        let (phone, open) = (phone.clone(), open.clone());
        tasks.spawn(async move {
            loop {
                rest(gap.min(1000)).await;
                let kind = O.mix[fastrand::usize(..O.mix.len())];
                let it = Arc::new(Stream {
                    kind,
                    id: NEXT.fetch_add(1, SeqCst),
                    phone: phone.clone(),
                    owed: 0.into(),
                    moved: now().into(),
                    got: 0.into(),
                    is_finished: false.into(),
                    room: 0.into(),
                    heard: None.into(),
                });
                STREAMS.lock().unwrap().push(Arc::downgrade(&it));
                let end = play(&it, gap, &open).await.map_or_else(|error| error.to_string(), |()| "ok".into());
                if end.starts_with("Connection") {
                    return;
                }
                count(format!("{} {end}", kind as char));
            }
        });
    }
    let (hop, is_mortal) = (arg("hop", 0), O.life > 0 && percent(97));
    let stir = async {
        loop {
            rest(1).await;
            sleep(ms(1000)).await;
            if percent(hop) {
                phone.migrate(source());
            }
            if percent(hop) {
                phone.update_keys();
            }
            if is_mortal && fastrand::u64(..O.life) == 0 {
                return;
            }
        }
    };
    let end = tokio::select! {
        why = phone.closed() => why,
        () = stir => if percent(50) { phone.abort(); "aborted".into() } else { format!("closed {:?}", phone.close().await.map_err(|it| it.to_string())) },
    };
    tasks.shutdown().await;
    open.lock().unwrap().iter().for_each(|it| it.is_void.store(true, SeqCst));
    count(format!("phone {end}"));
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let (phones, base, dialer) = (arg("count", 100_u64), arg("base", Ipv4Addr::new(10, 1, 0, 1)), Dialer::new()?);
    let (span, quinn) = (arg("span", 30_000), arg("quinn", 0));
    let source = move || Ipv4Addr::from_bits(base.to_bits() + fastrand::u32(..span));
    for index in 0..phones {
        let dialer = dialer.clone();
        tokio::spawn(async move {
            sleep(ms(index)).await;
            loop {
                rest(1).await;
                match dialer.dial(source(), percent(quinn)).await {
                    Ok(phone) => {
                        count("dial ok".into());
                        live(phone, source).await
                    }
                    Err(error) => {
                        count(format!("dial {error}"));
                        sleep(ms(fastrand::u64(200..1500))).await
                    }
                }
            }
        });
    }
    println!("ready");
    let mut lines = tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(tokio::io::stdin()));
    while let Some(line) = lines.next_line().await? {
        let (command, number) = line.split_once(' ').map_or((&*line, 0), |(it, number)| (it, number.parse().unwrap()));
        match command {
            "level" => {
                LEVEL.store(number, SeqCst);
                println!("{{}}")
            }
            "probe" => {
                let (mut ends, mut dials) = (BTreeMap::<String, u32>::new(), tokio::task::JoinSet::new());
                for _ in 0..number {
                    let dialer = dialer.clone();
                    dials.spawn(async move {
                        dialer.dial(source(), false).await.map_or_else(|it| it.to_string(), |_| "ok".into())
                    });
                    sleep(ms(10)).await;
                }
                dials.join_all().await.into_iter().for_each(|end| *ends.entry(end).or_default() += 1);
                println!("{}", json!(ends));
            }
            _ => {
                STREAMS.lock().unwrap().retain(|it| it.strong_count() > 0);
                let all = Vec::from_iter(STREAMS.lock().unwrap().iter().filter_map(Weak::upgrade));
                let (mut owed, mut still, mut samples) =
                    (BTreeMap::<char, u32>::new(), BTreeMap::<char, u32>::new(), Vec::new());
                let mut longest = 0;
                for it in
                    all.iter().filter(|it| it.owed.load(SeqCst) > 0 || LEVEL.load(SeqCst) == 0 && it.missing() > 0)
                {
                    *owed.entry(it.kind as char).or_default() += u32::from(it.kind != b'T');
                    let waited = now().saturating_sub(it.moved.load(SeqCst));
                    longest = longest.max(waited);
                    if waited > 4000 {
                        *still.entry(it.kind as char).or_default() += 1;
                        if (samples.len() as u64) < number {
                            let is_greeted = it.heard.lock().unwrap().is_some();
                            samples.push(format!("{} waited {waited} owed {:?} got {:?} finished {:?} room {:?} greeted {is_greeted} missing {} {}", it.kind as char, it.owed, it.got, it.is_finished, it.room, it.missing(), it.phone.describe()));
                        }
                    }
                }
                println!(
                    "{}",
                    json!({"open": all.len(), "owed": owed, "still": still, "longest": longest, "samples": samples, "mb": BYTES.load(SeqCst) >> 20, "counts": *COUNTS.lock().unwrap()})
                );
            }
        }
    }
    std::process::exit(0)
}
