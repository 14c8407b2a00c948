//! One listener in each room, which reads at once. At the first line of input all speakers, who do not listen, say `messages` of 1,000 bytes
//! on each of their streams and close. Each line gets the counts so far.
use anyhow::Result;
use bytes::{Buf, BytesMut};
use repro_crush::*;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

static ENDED: AtomicU64 = AtomicU64::new(0);
static ERRORS: Mutex<Vec<String>> = Mutex::new(Vec::new());

async fn join(phone: &Phone, room: u64) -> Result<(Tx, Rx)> {
    let (mut tx, mut rx) = phone.open().await?;
    tx.send(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
    rx.recv().await?;
    Ok((tx, rx))
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let (dialer, rooms, speakers, streams, messages) =
        (Dialer::new()?, arg("rooms", 3_u64), arg("speakers", 1500_u64), arg("streams", 1), arg("messages", 90_u64));
    let source = |index: u64| Ipv4Addr::from_bits(Ipv4Addr::new(10, 1, 0, 1).to_bits() + index as u32);
    // For each speaker: the messages that its close confirmed, and those that were heard.
    let counts = Arc::new(Vec::from_iter((0..speakers).map(|_| [0, 0].map(AtomicU64::new))));
    for room in 0..rooms {
        let (phone, counts) = (dialer.dial(source(60_000 + room), false).await?, counts.clone());
        let (tx, mut rx) = join(&phone, room).await?;
        tokio::spawn(async move {
            let mut have = BytesMut::new();
            let end = loop {
                match rx.recv().await {
                    Ok(Some(data)) => have.extend_from_slice(&data),
                    end => break end,
                }
                while have.len() >= 1000 {
                    counts[(&have.split_to(1000)[2..]).get_u64() as usize][1].fetch_add(1, SeqCst);
                }
            };
            ERRORS.lock().unwrap().push(format!("{:?}", end.map_err(|it| it.to_string())));
            drop((tx, phone));
        });
    }
    let (go, begun) = tokio::sync::watch::channel(false);
    for index in 0..speakers {
        let (phone, counts, mut begun) = (dialer.dial(source(index), false).await?, counts.clone(), begun.clone());
        tokio::spawn(async move {
            let speak = async {
                let mut senders = Vec::new();
                for stream in 0..streams {
                    let (tx, rx) = join(&phone, (index + stream) % rooms).await?;
                    rx.stop(0);
                    senders.push(tx);
                }
                begun.wait_for(|it| *it).await?;
                for tx in &mut senders {
                    tx.send(
                        &[&998_u16.to_be_bytes()[..], &index.to_be_bytes(), &[0; 990]]
                            .concat()
                            .repeat(messages as usize),
                    )
                    .await?;
                }
                phone.close().await
            };
            if speak.await.is_ok() {
                counts[index as usize][0].store(messages * streams, SeqCst);
            }
            ENDED.fetch_add(1, SeqCst);
        });
    }
    tokio::time::sleep(ms(500)).await;
    println!("ready");
    let mut lines = tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(tokio::io::stdin()));
    while lines.next_line().await?.is_some() {
        _ = go.send(true);
        let all = Vec::from_iter(counts.iter().map(|it| it.each_ref().map(|it| it.load(SeqCst))));
        let sum = |part: fn(&[u64; 2]) -> u64| all.iter().map(part).sum::<u64>();
        let (confirmed, heard, owed) = (sum(|it| it[0]), sum(|it| it[1]), sum(|it| it[0].saturating_sub(it[1])));
        println!(
            "{}",
            serde_json::json!({"ended": ENDED.load(SeqCst), "confirmed": confirmed, "heard": heard, "owed": owed, "errors": *ERRORS.lock().unwrap()})
        );
    }
    std::process::exit(0)
}
