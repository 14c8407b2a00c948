//! Rooms with one listener each, which reads `window` bytes every `every` ms (0: never). Speakers fill them and go.
//! Each line of input gets the counts so far.
use anyhow::Result;
use repro_crush::*;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

static SAID: AtomicU64 = AtomicU64::new(0);
static READ: AtomicU64 = AtomicU64::new(0);
static RESET: AtomicU64 = AtomicU64::new(0);

async fn join(phone: &Phone, room: u64) -> Result<(Tx, Rx)> {
    let (mut tx, mut rx) = phone.open().await?;
    tx.send(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
    rx.recv().await?;
    Ok((tx, rx))
}

/// Until it has said `total` bytes, or has been held up for 0.4 s.
async fn speak(phone: Phone, room: u64, total: usize, len: usize) -> Result<Tx> {
    let (mut tx, mut rx) = join(&phone, room).await?;
    let message = [&(len as u16 - 2).to_be_bytes()[..], &vec![0; len - 2]].concat();
    tokio::spawn(async move { while let Ok(Some(_)) = rx.recv().await {} });
    for _ in 0..total / len {
        let Ok(sent) = timeout(ms(400), tx.send(&message)).await else { return Ok(tx) };
        sent?;
        SAID.fetch_add(len as u64, SeqCst);
    }
    tx.finish().await?;
    Ok(tx)
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let (dialer, listeners, every, len) = (Dialer::new()?, arg("listeners", 5_u64), arg("every", 40), arg("len", 8000));
    let source = |index: u64| Ipv4Addr::from_bits(Ipv4Addr::new(10, 1, 200, 1).to_bits() + index as u32);
    for index in 0..listeners {
        let (phone, mut joins) = (dialer.dial(source(index), true).await?, JoinSet::new());
        for room in index * 120..(index + 1) * 120 {
            let phone = phone.clone();
            joins.spawn(async move { anyhow::Ok((join(&phone, room).await?, phone)) });
        }
        for joined in joins.join_all().await {
            let ((tx, mut rx), phone) = joined?;
            tokio::spawn(async move {
                if let (0, Rx::Quinn(rx)) = (every, &mut rx) {
                    _ = rx.received_reset().await;
                }
                while let Ok(Some(data)) = rx.recv().await {
                    READ.fetch_add(data.len() as u64, SeqCst);
                    sleep(ms(every)).await;
                }
                RESET.fetch_add(1, SeqCst);
                drop((tx, phone));
            });
        }
    }
    let mut speakers = Vec::new();
    for index in 0..listeners + arg("further", 0) {
        speakers.push(dialer.dial(source(listeners + index), false).await?);
    }
    // The first listener's rooms may each get a `large` amount, one after another.
    for (index, phone) in (0..).zip(speakers) {
        // Further speakers add a little to rooms that are full already.
        let listener = if index < listeners { index } else { 1 + index % (listeners - 1) };
        let rooms = listener * 120..(listener + 1) * 120;
        if let (0, large @ 1..) = (index, arg("large", 0)) {
            for room in rooms {
                speak(phone.clone(), room, large, len).await?;
            }
            _ = phone.close().await;
        } else {
            let total = if index < listeners { arg("total", 500_000) } else { 24_000 };
            let _streams =
                JoinSet::from_iter(rooms.map(|room| speak(phone.clone(), room, total, len))).join_all().await;
            _ = phone.close().await;
        }
    }
    println!("ready");
    let mut lines = tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(tokio::io::stdin()));
    while lines.next_line().await?.is_some() {
        println!(r#"{{"said": {SAID:?}, "read": {READ:?}, "reset": {RESET:?}}}"#);
    }
    std::process::exit(0)
}
