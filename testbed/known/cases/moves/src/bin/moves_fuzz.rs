//! Phones that do random things on streams, against `moves_handles` or, with `harbor=true`, the gateway. One line for each stream.
use anyhow::{Result, anyhow, bail, ensure};
use bytes::BufMut;
use repro_moves::*;
use serde_json::json;
use std::collections::HashMap;
use std::io::Write;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

static NEXT: AtomicU64 = AtomicU64::new(1);
static LONGEST: AtomicU64 = AtomicU64::new(0);
static PATIENCE: LazyLock<u64> = LazyLock::new(|| arg("patience", 10_000));
static SIZE: LazyLock<u32> = LazyLock::new(|| arg("size", 300_000));
static LOG: LazyLock<Mutex<std::fs::File>> = LazyLock::new(|| std::fs::File::create("phones.log").unwrap().into());
type Unis = Arc<Mutex<HashMap<u64, oneshot::Sender<(Rx, Vec<u8>)>>>>;

fn log(line: serde_json::Value) {
    LOG.lock().unwrap().write_all(format!("{line}\n").as_bytes()).unwrap();
}

async fn timed<T>(what: &str, wait: impl Future<Output = Result<T>>) -> Result<T> {
    let began = Instant::now();
    let outcome = tokio::time::timeout(ms(*PATIENCE), wait).await.map_err(|_| anyhow!("STALL {what}"))?;
    outcome.inspect(|_| _ = LONGEST.fetch_max(began.elapsed().as_millis() as u64, Relaxed))
}

fn size() -> u32 {
    fastrand::u32(..[2, 200, 200, 5000, 5000, 60_000, *SIZE][fastrand::usize(..7)].min(*SIZE))
}

fn anywhere() -> Ipv4Addr {
    Ipv4Addr::new(10, 1, fastrand::u8(..250), fastrand::u8(1..250))
}

fn word(outcome: Result<&str>) -> String {
    outcome.map_or_else(|error| error.to_string(), String::from)
}

async fn stream(phone: &Phone, number: u64, unis: &Unis, harbor: bool) -> Result<()> {
    let (id, began) = (NEXT.fetch_add(1, Relaxed), unix());
    let (mut up, mut down, mut header) = (size(), size(), Vec::new());
    let reads = if fastrand::u8(..4) == 0 { fastrand::u8(1..4) } else { 0 };
    let (mut sends, mut ending) = (fastrand::u8(..8), [0, 0, 0, 1, 1, 2][fastrand::usize(..6)]);
    let (resets, stops) = (fastrand::u8(..10) == 0 && (harbor || sends < 4), fastrand::u8(..10) == 0);
    let kind = if harbor { b"EEDT"[fastrand::usize(..4)] } else { b'F' };
    let (record, mut linger) = (fastrand::u16(16..600), 0);
    match kind {
        b'E' => (down, sends, header) = (up, 0, vec![kind]),
        b'D' => (up, sends, header) = (0, 0, [&[kind][..], &u64::from(down).to_be_bytes()].concat()),
        b'T' => {
            (up, sends, linger) = (0, 0, fastrand::u64(..400));
            header = [&[kind][..], &fastrand::u32(1..40).to_be_bytes(), &record.to_be_bytes()].concat();
        }
        _ => {
            down = if sends % 2 == 1 { down.min(100_000) } else { down };
            ending = if sends >= 4 { ending % 2 } else { ending };
            header.put_u64(id);
            header.put_u32(down);
            header.put_u32(fastrand::u32(..=up));
            header.put_slice(&[reads, sends, ending, 0, 0, 0, 0, 0]);
        }
    }
    let (tell, uni) = oneshot::channel();
    if sends >= 4 {
        unis.lock().unwrap().insert(id, tell);
    }
    let (mut tx, mut rx) = timed("open", phone.open()).await?;
    let (mut sent, mut got, mut has_header, stop_at) = (0, 0_u64, false, fastrand::u32(..=down));
    let write = async {
        timed("send", tx.send(&header)).await?;
        has_header = true;
        while sent < up {
            let len = (up - sent).min(fastrand::u32(1..up / 4 + 100));
            timed("send", tx.send(&pattern(id, sent.into(), len as usize))).await?;
            sent += len;
            if id % 2 == 0 {
                sleep(ms(fastrand::u64(..30))).await;
            }
        }
        if linger > 0 {
            sleep(ms(linger)).await;
        }
        if resets {
            tx.reset(5);
            return Ok("reset");
        }
        timed("finish", tx.finish()).await.map(|()| "ok")
    };
    let read = async {
        let mut data = Vec::new();
        if sends >= 4 {
            ensure!(timed("recv", rx.recv()).await?.is_none(), "WRONG extra");
            let came = async {
                tokio::select! { it = uni => Ok(it?), why = phone.closed() => bail!("Connection({why})") }
            };
            (rx, data) = timed("uni", came).await?;
        }
        loop {
            let is_right = match kind {
                b'D' => data.iter().zip(got..).all(|(&byte, at)| u64::from(byte) == at % 251),
                b'T' => data.iter().zip(got..).all(|(&byte, at)| match at % u64::from(record) {
                    place @ 0..8 => byte == (at / u64::from(record)).to_be_bytes()[place as usize],
                    8..16 => true,
                    place => u64::from(byte) == (place - 16) % 251,
                }),
                _ => data == pattern(if harbor { id } else { !id }, got, data.len()),
            };
            ensure!(is_right, "WRONG bytes");
            got += data.len() as u64;
            if stops && got >= stop_at.into() {
                rx.stop(6);
                return Ok("stop");
            }
            if id % 6 == 1 && fastrand::u8(..20) == 0 {
                sleep(ms(fastrand::u64(..400))).await;
            }
            let Some(more) = timed("recv", rx.recv()).await? else { break };
            data = more.into();
        }
        ensure!(if kind == b'T' { got % u64::from(record) == 0 } else { got == u64::from(down) }, "WRONG length");
        Ok("fin")
    };
    let (wrote, read) = tokio::join!(write, read);
    log(
        json!({"id": id, "phone": number, "kind": kind as char, "up": up, "down": down, "sent": sent, "got": got, "wrote": word(wrote),
        "read": word(read), "header": has_header, "reads": reads, "sends": sends, "ending": ending, "resets": resets, "stops": stops, "began": began, "at": unix()}),
    );
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let (dialer, over, mut tasks) = (Dialer::new()?, end_of_input(), Vec::new());
    let (harbor, life, roam, lanes, rest) =
        (arg("harbor", false), arg("life", 20_000), arg("roam", 0_u64), arg("lanes", 3), arg("rest", 100));
    for index in 0..arg("count", 20) {
        let (dialer, over, by_quinn) =
            (dialer.clone(), over.clone(), index % 100 < arg("count", 20) * arg("quinn", 50) / 100);
        tasks.push(tokio::spawn(async move {
            while !*over.borrow() {
                let (number, source, began) = (NEXT.fetch_add(1, Relaxed), anywhere(), unix());
                let phone = match dialer.dial(source, by_quinn).await {
                    Ok(phone) => phone,
                    Err(error) => {
                        log(json!({"dial": error.to_string(), "source": source, "began": began, "at": unix()}));
                        sleep(ms(100)).await;
                        continue;
                    }
                };
                let (unis, until) = (Unis::default(), Instant::now() + ms(fastrand::u64(life / 2..life)));
                let (it, waiting) = (phone.clone(), unis.clone());
                tokio::spawn(async move {
                    while let Ok(mut rx) = it.accept_uni().await {
                        let waiting = waiting.clone();
                        tokio::spawn(async move {
                            let mut data = Vec::new();
                            while data.len() < 8 {
                                data.extend(rx.recv().await.ok()??);
                            }
                            let id = u64::from_be_bytes(data[..8].try_into().ok()?);
                            waiting.lock().unwrap().remove(&id)?.send((rx, data[8..].into())).ok()
                        });
                    }
                });
                let mut set = tokio::task::JoinSet::new();
                for _ in 0..lanes {
                    let (phone, unis, over) = (phone.clone(), unis.clone(), over.clone());
                    set.spawn(async move {
                        while Instant::now() < until && !*over.borrow() {
                            stream(&phone, number, &unis, harbor).await?;
                            sleep(ms(fastrand::u64(..rest))).await;
                        }
                        anyhow::Ok(())
                    });
                }
                let roaming = async {
                    if roam > 0 { loop {
                        sleep(ms(fastrand::u64(roam / 2..roam * 2))).await;
                        phone.migrate(anywhere());
                    } }
std::future::pending().await
                };
                let (mut trouble, is_abrupt) = (String::new(), !by_quinn && fastrand::bool());
                let lanes = async {
                    while let Some(lane) = set.join_next().await {
                        trouble += &lane.unwrap().err().map(|it| it.to_string()).unwrap_or_default();
                    }
                };
                tokio::select! { () = lanes => {}, () = roaming => {}, () = tokio::time::sleep_until(until), if is_abrupt => {} }
                let early = tokio::time::timeout(ms(0), phone.closed()).await.ok();
                let close = word(phone.close().await.map(|()| "ok"));
                set.join_all().await;
                log(json!({"connection": number, "quinn": by_quinn, "source": source, "early": early, "close": close, "trouble": trouble, "abrupt": is_abrupt, "began": began, "at": unix()}));
            }
        }));
    }
    println!("ready");
    for task in tasks {
        task.await?;
    }
    sleep(ms(300)).await;
    println!("{}", LONGEST.load(Relaxed));
    Ok(())
}
