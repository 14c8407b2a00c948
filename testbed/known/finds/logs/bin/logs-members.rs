//! Raw members that talk in Harbor's rooms, and print all that they do and hear, one event a line.
//!
//! `logs-members gateways=A,B rooms=4 every_ms=50 size=40 stay_ms=0 first=0`. Each gateway has one talker and one listener in
//! each room. With `stay_ms` talkers finish after about that long, and join again. `wide=1` frames with a `u32`, for
//! `logs-server`. At the end of its input every member finishes, and it exits.

use anyhow::{Result, bail, ensure};
use moorline::{Client, ClientTls, Connection, RecvStream};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep, timeout};

static IS_OVER: AtomicBool = AtomicBool::new(false);
static MEMBERS: AtomicU32 = AtomicU32::new(1);

#[derive(Clone, Copy)]
struct Settings {
    every_ms: u64,
    size: usize,
    stay_ms: u64,
    is_wide: bool,
}

fn note(text: std::fmt::Arguments) {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut now) };
    println!("{}.{:06} {text}", now.tv_sec, now.tv_nsec / 1000);
}

/// `None` at a FIN between two messages.
async fn read(recv: &mut RecvStream, is_wide: bool) -> Result<Option<Vec<u8>>> {
    let mut head = [0; 4];
    let head_at = if is_wide { 0 } else { 2 };
    if recv.read(&mut head[head_at..=head_at]).await? == 0 {
        return Ok(None);
    }
    recv.read_exact(&mut head[head_at + 1..]).await?;
    let mut message = vec![0; u32::from_be_bytes(head) as usize];
    recv.read_exact(&mut message).await?;
    Ok(Some(message))
}

async fn stay(connection: &Connection, gateway: SocketAddr, room: u64, talks: bool, settings: Settings) -> Result<()> {
    let (mut send, mut recv) = connection.open_bi().await?;
    let me = MEMBERS.fetch_add(1, Relaxed);
    note(format_args!("join {me} {room} {gateway}"));
    send.send_all(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
    let stays = Duration::from_millis(rand::random_range(0..=2 * settings.stay_ms));
    let until = (talks && settings.stay_ms > 0).then(|| Instant::now() + stays);
    let talk = async {
        for number in 1u32.. {
            sleep(Duration::from_millis(if talks { rand::random_range(0..=2 * settings.every_ms) } else { 50 })).await;
            if IS_OVER.load(Relaxed) || until.is_some_and(|it| it < Instant::now()) {
                break;
            }
            if talks {
                let len = rand::random_range(8..=settings.size.max(8));
                let mut message = vec![(me + number) as u8; 4 + len];
                message[..12].copy_from_slice(&[len as u32, me, number].map(u32::to_be_bytes).concat());
                note(format_args!("say {me} {number} {len}"));
                if let Err(error) = send.send_all(&message[if settings.is_wide { 0 } else { 2 }..]).await {
                    note(format_args!("stopped {me} {error}"));
                    return std::future::pending().await;
                }
            }
        }
        note(format_args!("finish {me}"));
        _ = send.finish();
        std::future::pending::<Result<()>>().await
    };
    let hear = async {
        ensure!(read(&mut recv, settings.is_wide).await?.is_some_and(|it| it.is_empty()), "WRONG: no greeting");
        note(format_args!("greeted {me}"));
        while let Some(message) = read(&mut recv, settings.is_wide).await? {
            let Some((head, rest)) = message.split_first_chunk::<8>() else { bail!("WRONG: a short message") };
            let [author, number] = [0, 4].map(|at| u32::from_be_bytes(head[at..at + 4].try_into().unwrap()));
            ensure!(rest.iter().all(|&it| it == author.wrapping_add(number) as u8), "WRONG: altered bytes");
            note(format_args!("hear {me} {author} {number}"));
        }
        Ok(())
    };
    let outcome = tokio::select! { it = talk => it, it = hear => it };
    match &outcome {
        Ok(()) => note(format_args!("fin {me}")),
        Err(error) => note(format_args!("error {me} {error:#}")),
    }
    outcome
}

async fn phone(client: Arc<Client>, gateway: SocketAddr, room: u64, talks: bool, settings: Settings) {
    while !IS_OVER.load(Relaxed) {
        if let Ok(Ok(connection)) = timeout(Duration::from_secs(1), client.connect(gateway, "localhost")).await {
            while !IS_OVER.load(Relaxed) {
                match stay(&connection, gateway, room, talks, settings).await {
                    Err(error) if format!("{error:#}").contains("reset the stream") => {
                        sleep(Duration::from_millis(100)).await
                    }
                    Err(_) => break,
                    Ok(()) => {}
                }
            }
        }
        sleep(Duration::from_millis(300)).await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let pair = |word: String| word.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned()));
    let flags: HashMap<_, _> = std::env::args().filter_map(pair).collect();
    let number = |name: &str, default: u64| flags.get(name).map_or(default, |it| it.parse().unwrap());
    let (every_ms, size, stay_ms) = (number("every_ms", 50), number("size", 40) as usize, number("stay_ms", 0));
    let settings = Settings { every_ms, size, stay_ms, is_wide: number("wide", 0) == 1 };
    MEMBERS.store(number("ids", 1) as u32, Relaxed);
    let client = Arc::new(Client::new(
        ClientTls::pinned(CertificateDer::from_pem_file("cert.pem")?).alpn(["harbor/1"]).build()?,
    )?);
    let mut phones = tokio::task::JoinSet::new();
    for gateway in flags["gateways"].split(',') {
        for room in number("first", 0)..number("first", 0) + number("rooms", 4) {
            for talks in
                [false, true].into_iter().filter(|&talks| number(if talks { "talk" } else { "listen" }, 1) == 1)
            {
                phones.spawn(phone(client.clone(), gateway.parse()?, room, talks, settings));
            }
        }
    }
    tokio::io::stdin().read_to_end(&mut Vec::new()).await?;
    IS_OVER.store(true, Relaxed);
    _ = timeout(Duration::from_secs(number("patience", 10)), phones.join_all()).await;
    Ok(())
}
