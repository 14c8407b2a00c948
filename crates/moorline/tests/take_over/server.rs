//! The application under test. Each answer depends on saved bytes, so a byte that is lost or repeated shows.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use moorline::{Connection, ConnectionError, ListenerOptions, RecvStream, SendStream, Server, ServerTls};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A bidirectional stream's first byte.
pub const SCRAMBLE: u8 = 1;
pub const COUNT: u8 = 2;
pub const ROOM: u8 = 3;
const DONE: u8 = 4;
pub const LINE: usize = 8;

static REQUESTS: AtomicU64 = AtomicU64::new(0);

pub fn noise(position: u64) -> u8 {
    (position.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

/// A process of its own, which the other tests start. `TAKE_OVER` has its address, its workers and a quirk.
#[test]
#[ignore = "it is the other tests' server"]
fn process() -> Result<()> {
    let Ok(arguments) = std::env::var("TAKE_OVER") else { return Ok(()) };
    let [address, workers, quirk] = Vec::from_iter(arguments.split(' '))[..] else { panic!("{arguments}") };
    // It ends with its parent, which holds the other end of this pipe.
    std::thread::spawn(|| std::process::exit(std::io::stdin().read_line(&mut String::new()).map_or(1, |_| 2)));
    let pem = std::env::var("TAKE_OVER_PEM")?;
    let builder = Server::builder(ServerTls::from_pem(pem.as_bytes(), pem.as_bytes())?.build()?);
    let (handed_over, is_replaced) = tokio::sync::oneshot::channel();
    let builder = builder.workers(workers.parse()?).take_over(true).hand_over(|_| _ = handed_over.send(()));
    let dawdles = AtomicBool::new(quirk == "dawdles");
    let hoard = (quirk == "saves-late").then(Arc::<Mutex<Vec<Connection>>>::default);
    let hoarded = hoard.clone().unwrap_or_default();
    let save = move || {
        if dawdles.swap(false, SeqCst) {
            println!("dawdled");
            std::thread::sleep(Duration::from_millis(150));
        }
        hoarded.lock().unwrap().iter().for_each(|connection| connection.save(999u64.to_be_bytes().to_vec()));
        REQUESTS.load(SeqCst).to_be_bytes().into()
    };
    let options = ListenerOptions::default();
    let listener =
        builder.listen_with(address.parse()?, if quirk == "plain" { options } else { options.carry_over(save) })?;
    REQUESTS.store(listener.saved().unwrap_or_default().try_get_u64().unwrap_or(0), SeqCst);
    println!("\nlistening {}", listener.local_addr());
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let (is_deaf, mut unread) = (quirk == "deaf", Vec::new());
    runtime.spawn(async move {
        while let Ok(connection) = listener.accept().await {
            hoard.iter().for_each(|hoard| hoard.lock().unwrap().push(connection.clone()));
            if is_deaf {
                unread.push(connection);
                continue;
            }
            tokio::spawn(listener.pausable(attend(connection)));
        }
    });
    Ok(runtime.block_on(is_replaced)?)
}

async fn attend(connection: Connection) -> Result<()> {
    let mut downloads = connection.restored_uni();
    if connection.close_reason().is_some() {
        let letter = connection.accept_uni().await?.recv_to_end(usize::MAX).await?;
        ensure!(letter.iter().copied().eq((0..letter.len() as u64).map(noise)));
        ensure!(matches!(connection.closed().await, ConnectionError::PeerClosed { code: 7, .. }));
        REQUESTS.fetch_add(letter.len() as u64, SeqCst);
    } else if connection.saved().is_empty() {
        downloads.push(connection.open_uni().await?);
        connection.save(vec![0; 8]);
    }
    downloads.into_iter().for_each(|send| _ = tokio::spawn(connection.pausable(download(send))));
    loop {
        let (send, recv) = connection.accept_bi().await?;
        tokio::spawn(connection.pausable(answer(connection.clone(), send, recv)));
    }
}

/// Goes on until the client stops it.
async fn download(mut send: SendStream) -> Result<()> {
    let mut offset = send.saved().try_get_u64().unwrap_or(0);
    loop {
        offset += send.send(&Vec::from_iter((offset..offset + 5000).map(noise))).await? as u64;
        send.save(offset.to_be_bytes().to_vec());
    }
}

async fn answer(connection: Connection, send: SendStream, mut recv: RecvStream) -> Result<()> {
    if recv.saved().is_empty() {
        let first = recv.recv().await?.context("an empty stream")?;
        recv.save([&first[..1], &[0; 8], &first[1..]].concat());
    }
    let mut held = recv.saved();
    match (held.get_u8(), held.get_u64()) {
        (SCRAMBLE, position) => scramble(send, recv, position, held).await,
        (COUNT, _) => count(connection, send, recv).await,
        (DONE, _) => Ok(()),
        _ => relay(connection, send, recv, held.into()).await,
    }
}

/// It reads slowly, so that its inbox is seldom empty.
async fn scramble(mut send: SendStream, mut recv: RecvStream, mut position: u64, mut held: Bytes) -> Result<()> {
    loop {
        send.save([&[SCRAMBLE][..], &position.to_be_bytes(), &held].concat());
        if held.is_empty() {
            tokio::time::sleep(Duration::from_millis(position % 8)).await;
            let Some(bytes) = recv.recv().await? else { return Ok(send.finish()?) };
            held = bytes;
        } else {
            let taken =
                send.send(&Vec::from_iter(held.iter().zip(position..).map(|(byte, at)| byte ^ noise(at)))).await?;
            held.advance(taken);
            position += taken as u64;
        }
    }
}

/// Says how many requests this connection has made, and how many all have.
async fn count(connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    while recv.recv().await?.is_some() {}
    // The stream is now held by its sending half alone, and must read as ended if it is restored.
    tokio::time::sleep(Duration::from_millis(2)).await;
    static COUNTING: Mutex<()> = Mutex::new(());
    let _alone = COUNTING.lock();
    let (own, all) = (connection.saved().get_u64() + 1, REQUESTS.fetch_add(1, SeqCst) + 1);
    connection.save(own.to_be_bytes().to_vec());
    send.post([own, all].map(u64::to_be_bytes).concat().into())?;
    Ok(send.finish()?)
}

/// Publishes whole lines to the room's other members.
async fn relay(connection: Connection, mut send: SendStream, mut recv: RecvStream, mut held: Vec<u8>) -> Result<()> {
    let member = send.join(&connection.group(7))?;
    loop {
        recv.save([&[ROOM][..], &[0; 8], &held].concat());
        if held.len() >= LINE {
            member.publish_waiting(&held[..LINE]).await;
            held.drain(..LINE);
        } else if let Some(bytes) = recv.recv().await? {
            held.extend(bytes);
        } else {
            member.finish();
            recv.save(vec![DONE; 9]);
            return Ok(());
        }
    }
}
