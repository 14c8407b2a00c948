//! A phone leaves its room. Its task stores the result, which takes 1 to 1.5 s, and then calls `Member::finish`. The phone is
//! a window behind at that time, and reads on later. Whatever the deploys do, it must then get the stream's end or an error.
//! `control`: the store takes under 0.7 s, so that no task runs in the freeze. `eager`: the phones read at once.

use anyhow::Result;
use moorline::*;
use repro_parked::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

static COUNTS: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];
static HUNG: std::sync::Mutex<Vec<String>> = std::sync::Mutex::new(Vec::new());
const LEN: usize = 47_000;

async fn room(connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let room = connection.group(rand::random());
    let member = send.join(&room)?;
    room.publish_waiting(&[7; LEN]).await;
    let name = recv.recv_to_end(100).await?;
    sleep_ms(rand::random_range(if has_argument("control") { 200..700 } else { 1000..1500 })).await;
    member.finish();
    println!("finished {}", String::from_utf8_lossy(&name));
    Ok(())
}

async fn server() -> Result<bool> {
    let options = ListenerOptions::default().carry_over(());
    let listener = builder()?.take_over(true).hand_over(|_| {}).listen_with(address(4433), options)?;
    println!("serving");
    while let Ok(connection) = listener.accept().await {
        let other = connection.clone();
        tokio::spawn(async move { while other.recv_datagram().await.is_ok() {} });
        tokio::spawn(async move {
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(room(connection.clone(), send, recv));
            }
        });
    }
    Ok(false)
}

/// Returns whether the stream has hung.
async fn play(connection: &Connection) -> Result<bool> {
    let (mut send, mut recv) = connection.open_bi().await?;
    let name = rand::random::<u64>().to_string();
    send.send_last(name.as_bytes()).await?;
    sleep_ms(if has_argument("eager") { 0 } else { 1600 }).await;
    let mut len = 0;
    while let Ok(next) = tokio::time::timeout(Duration::from_secs(20), recv.recv()).await {
        let Some(bytes) = next? else { return Ok(false) };
        len += bytes.len();
    }
    println!("{len} of {LEN} bytes and then nothing for 20 s; the connection's end: {:?}", connection.close_reason());
    HUNG.lock().unwrap().push(name);
    Ok(true)
}

async fn phone(client: Arc<Client>) -> Result<()> {
    loop {
        let connection = client.connect(address(4433), "localhost").await?;
        let other = connection.clone();
        tokio::spawn(async move {
            while other.send_datagram("input".into()) != Err(DatagramError::Closed) {
                sleep_ms(16).await;
            }
        });
        while connection.close_reason().is_none() {
            sleep_ms(rand::random_range(0..400)).await;
            COUNTS[play(&connection).await.map_or(2, usize::from)].fetch_add(1, SeqCst);
        }
    }
}

async fn run() -> Result<bool> {
    let (scratch, arguments) = (Scratch::new()?, ["server", if has_argument("control") { "control" } else { "-" }]);
    let (client, mut all) = (Arc::new(scratch.client()?), vec![Process::again(&scratch, &arguments)?]);
    all[0].await_line("serving").await?;
    for _ in 0..number("phones", 600) {
        tokio::spawn(phone(client.clone()));
        sleep_ms(2).await;
    }
    let began = Instant::now();
    while began.elapsed().as_secs() < number("seconds", 110) && COUNTS[1].load(SeqCst) == 0 {
        sleep_ms(rand::random_range(200..2000)).await;
        all.push(Process::again(&scratch, &arguments)?);
        all[all.len() - 1].await_line("serving").await?;
    }
    let began = Instant::now();
    while began.elapsed().as_secs() < 25 && (COUNTS[1].load(SeqCst) == 0 || has_argument("all")) {
        sleep_ms(500).await;
    }
    let [ended, hung, failed] = COUNTS.each_ref().map(|it| it.load(SeqCst));
    let finished = HUNG.lock().unwrap().iter().filter(|name| all.iter().any(|it| it.has_said(name))).count();
    println!(
        "{} deploys: {ended} streams ended, {failed} got an error, {hung} hung, {finished} of those after `finish`",
        all.len() - 1
    );
    Ok(hung > 0)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    exit(if has_argument("server") { server().await } else { run().await })
}
