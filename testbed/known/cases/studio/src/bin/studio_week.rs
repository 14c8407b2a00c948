//! Phones of the studio's game. They play until standard input ends, and note all that they send and get.
use anyhow::{Context, Result, bail, ensure};
use moorline::{Client, Connection};
use repro_studio::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::time::{sleep, timeout};
use tokio_stream::StreamExt;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

static IS_OVER: AtomicBool = AtomicBool::new(false);
static NEXT: AtomicU64 = AtomicU64::new(0);

fn fresh() -> u64 {
    arg("net", 0u64) * 100_000_000 + NEXT.fetch_add(1, Relaxed)
}

async fn ask(connection: &Connection, request: &[u8], id: &str) -> Result<Vec<u8>> {
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_last(request).await?;
    if send.delivered().await.is_ok() && !id.is_empty() {
        note!("delivered {id}");
    }
    Ok(recv.recv_to_end(8192).await?)
}

async fn work(kind: &str, connection: &Connection, name: &str, number: u64, stop: &AtomicBool) -> Result<()> {
    let (id, size) = (fresh(), random(arg("bulk", 600_000)));
    let head = |kind: u8| [&[kind][..], &id.to_be_bytes(), &size.to_be_bytes()].concat();
    match kind {
        "buy" => {
            let answer = ask(connection, format!("Qb{id}").as_bytes(), &format!("b{id}")).await?;
            ensure!(answer == format!("{name} has bought b{id}").as_bytes(), "WRONG answer");
            note!("answered b{id}");
        }
        "upload" => {
            ensure!(
                ask(connection, &[head(b'U'), pattern(id, 0, size as usize)].concat(), &format!("u{id}")).await?
                    == b"stored",
                "WRONG answer"
            );
            note!("answered u{id}");
        }
        "download" => {
            let ((mut send, mut recv), mut done, is_slow) = (connection.open_bi().await?, 0, random(2) == 0);
            send.send_last(&head(b'D')[..]).await?;
            while let Some(bytes) = recv.recv().await? {
                ensure!(bytes == pattern(id, done, bytes.len()), "WRONG bytes");
                done += bytes.len() as u64;
                if is_slow {
                    sleep(ms(bytes.len() as u64 / 200)).await
                }
            }
            ensure!(done == size, "WRONG size");
            note!("downloaded {id}");
        }
        _ => {
            let room: u64 = if kind == "match" { 200 + number % arg("matches", 4) } else { 100 + number % 12 };
            let (mut send, recv) = connection.open_bi().await?;
            send.send_all(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
            let mut heard = FramedRead::new(recv, LengthDelimitedCodec::new());
            ensure!(heard.next().await.context("WRONG end before the greeting")?? == "joined", "WRONG greeting");
            note!("joined {room} s{id} {name}");
            let speak = async {
                for count in 0..random(60) {
                    let text = format!("s{id} {count} {}", "y".repeat(random(300) as usize));
                    let message = [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
                    let cut = if random(4) == 0 { random(message.len() as u64) as usize } else { 0 };
                    send.send_all(&message[..cut]).await?;
                    sleep(ms(random(600))).await;
                    note!("say s{id} {count}");
                    send.send_all(&message[cut..]).await?;
                    if stop.load(Relaxed) {
                        break;
                    }
                }
                note!("leave s{id}");
                send.finish()?;
                send.delivered().await?;
                note!("acked s{id}");
                anyhow::Ok(())
            };
            let listen = async {
                while let Some(message) = heard.next().await.transpose()? {
                    let text = String::from_utf8_lossy(&message);
                    let [_, from, count, ..] = text.split(' ').collect::<Vec<_>>()[..] else {
                        bail!("WRONG message {text:?}")
                    };
                    note!("hear s{id} {from} {count}");
                }
                note!("fin s{id}");
                Ok(())
            };
            tokio::try_join!(speak, listen)?;
        }
    }
    Ok(())
}

/// Joins its guild, talks through a change of network, buys, and closes without waiting for any answer.
async fn leave_in_haste(connection: &Connection, name: &str, room: u64, source: std::net::IpAddr) -> Result<()> {
    let (id, (mut send, recv), mut bought, mut kept) = (fresh(), connection.open_bi().await?, Vec::new(), Vec::new());
    send.send_all(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
    let mut heard = FramedRead::new(recv, LengthDelimitedCodec::new());
    ensure!(heard.next().await.context("WRONG end before the greeting")?? == "joined", "WRONG greeting");
    note!("joined {room} s{id} {name}");
    connection.migrate(Some(source));
    for count in 0..=random(30) {
        sleep(ms(random(20))).await;
        let text = format!("s{id} {count} z");
        note!("say s{id} {count}");
        send.send_all(&[&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()).await?;
        if random(6) == 0 {
            let (id, (mut send, recv), is_upload) = (fresh(), connection.open_bi().await?, random(2) == 0);
            let upload = [&b"U"[..], &id.to_be_bytes(), &20_000u64.to_be_bytes(), &pattern(id, 0, 20_000)].concat();
            send.post(if is_upload { upload } else { format!("Qb{id}").into() }.into())?;
            send.finish()?;
            bought.push(format!("{}{id}", if is_upload { "u" } else { "b" }));
            kept.push((send, recv));
        }
    }
    connection.close(0, "").await?;
    note!("acked s{id}");
    let _: () = bought.iter().for_each(|id| note!("delivered {id}"));
    Ok(())
}

async fn phone(client: Arc<Client>, number: u64) -> Result<()> {
    let (net, tls) = (arg("net", 0u8), phone_tls()?);
    let source = move || std::net::IpAddr::from([10, 1, net, 1 + random(250) as u8]);
    sleep(ms(random(1000))).await;
    while !IS_OVER.load(Relaxed) {
        let name = format!("p{}", fresh());
        let route = moorline::Route { remote: FLEET.parse()?, local: Some(source()) };
        let connection = match client.connect_with(moorline::Dial::new(tls.clone(), route, "localhost")).await {
            Ok(connection) => connection,
            Err(error) => {
                note!("error {name} dial 0 {error}");
                sleep(ms(300)).await;
                continue;
            }
        };
        let welcome = timeout(ms(45_000), ask(&connection, format!("token of {name}").as_bytes(), "")).await;
        if !matches!(&welcome, Ok(Ok(it)) if it == b"welcome") {
            note!("error {name} login 0 {:?}", welcome.map(|it| it.map_err(|it| it.to_string())));
            continue;
        }
        note!("in {name}");
        if number < arg("hasty", 0) {
            match timeout(ms(45_000), leave_in_haste(&connection, &name, 100 + number % 12, source())).await {
                Ok(Ok(())) => note!("end {name} in haste"),
                Ok(Err(error)) => note!("error {name} haste 0 {error}"),
                Err(_) => note!("error {name} haste 0 HANG"),
            }
            continue;
        }
        let (stop, mut tasks) = (Arc::new(AtomicBool::new(false)), tokio::task::JoinSet::new());
        for (kind, pause) in [("buy", 3000), ("upload", 12_000), ("download", 12_000), ("chat", 500), ("match", 2000)] {
            let (connection, name, stop) = (connection.clone(), name.clone(), stop.clone());
            tasks.spawn(async move {
                loop {
                    for _ in 0..=random(pause) / 100 {
                        if stop.load(Relaxed) || connection.close_reason().is_some() {
                            return;
                        }
                        sleep(ms(100)).await;
                    }
                    let began = unix();
                    match timeout(ms(60_000), work(kind, &connection, &name, number, &stop)).await {
                        Ok(Ok(())) => note!("done {name} {kind} {:.2}", unix() - began),
                        Ok(Err(error)) => note!("error {name} {kind} {:.2} {error}", unix() - began),
                        Err(_) => note!("error {name} {kind} 60 HANG"),
                    }
                }
            });
        }
        let until = unix() + random(arg("session", 120)) as f64;
        while unix() < until && !IS_OVER.load(Relaxed) && timeout(ms(250), connection.closed()).await.is_err() {
            if random(arg("roam", 16)) == 0 {
                connection.migrate(Some(source()))
            }
        }
        stop.store(true, Relaxed);
        if timeout(ms(45_000), tasks.join_all()).await.is_err() {
            note!("error {name} leaving 0 HANG");
        }
        let was = connection.close_reason();
        note!(
            "end {name} {}",
            match was {
                Some(error) => format!("{error:?}"),
                None => format!("{:?}", connection.close(0, "").await),
            }
        );
    }
    Ok(())
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let client =
        Arc::new(Client::builder(phone_tls()?).source_addresses(true).auto_rebind(false).bind("0.0.0.0:0".parse()?)?);
    println!("ready");
    let phones = tokio::task::JoinSet::from_iter((0..arg("phones", 30)).map(|number| phone(client.clone(), number)));
    std::thread::spawn(|| {
        _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        IS_OVER.store(true, Relaxed);
    });
    phones.join_all().await.into_iter().collect()
}
