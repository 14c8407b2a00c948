//! Traffic that checks every answer, until it is told to stop.

use crate::server::{COUNT, LINE, ROOM, SCRAMBLE, noise};
use anyhow::{Context, Result, ensure};
use bytes::Buf;
use moorline::{Connection, RecvStream, SendStream};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

#[derive(Default)]
pub struct Traffic {
    pub is_stopping: AtomicBool,
    /// Answers that were checked, for each kind of stream.
    pub progress: [AtomicU64; 4],
    /// The server's count of all requests, from each answer.
    pub totals: Mutex<Vec<u64>>,
}

impl Traffic {
    fn goes_on(&self) -> bool {
        !self.is_stopping.load(SeqCst)
    }

    /// Reads a stream whose bytes are `expected` of their positions, and returns its length.
    async fn check(&self, kind: usize, recv: &mut RecvStream, expected: fn(u64) -> u8, ends: bool) -> Result<u64> {
        let mut position = 0;
        while let Some(bytes) = recv.recv().await? {
            let wrong = bytes.iter().zip(position..).find(|&(&byte, at)| byte != expected(at));
            ensure!(wrong.is_none(), "stream {} of kind {kind} is wrong at {wrong:?}", recv.id());
            position += bytes.len() as u64;
            self.progress[kind].fetch_add(1, SeqCst);
            if !ends && !self.goes_on() {
                return Ok(position);
            }
            sleep(Duration::from_millis(below(6))).await;
        }
        ensure!(ends, "an endless stream has ended");
        Ok(position)
    }
}

fn below(bound: u64) -> u64 {
    RandomState::new().hash_one(()) % bound
}

fn text(position: u64) -> u8 {
    (position % 251) as u8
}

pub async fn download(connection: Connection, traffic: Arc<Traffic>) -> Result<()> {
    traffic.check(0, &mut connection.accept_uni().await?, noise, false).await?;
    ensure!(connection.try_accept_uni()?.is_none(), "the download was opened twice");
    Ok(())
}

pub async fn scramble(connection: Connection, traffic: Arc<Traffic>, size_max: u64) -> Result<()> {
    let (mut send, mut recv) = connection.open_bi().await?;
    let write = async {
        let mut sent = 0;
        send.send_all(&[SCRAMBLE]).await?;
        while traffic.goes_on() {
            let len = 1 + below(size_max);
            send.send_all(&Vec::from_iter((sent..sent + len).map(text))).await?;
            sent += len;
            sleep(Duration::from_millis(below(4))).await;
        }
        send.finish()?;
        anyhow::Ok(sent)
    };
    let (sent, received) = tokio::try_join!(write, traffic.check(1, &mut recv, |at| text(at) ^ noise(at), true))?;
    ensure!(sent == received, "{received} bytes came back of {sent}");
    Ok(())
}

pub async fn count(connection: Connection, traffic: Arc<Traffic>) -> Result<()> {
    for expected in (1..).take_while(|_| traffic.goes_on()) {
        let (mut send, mut recv) = connection.open_bi().await?;
        send.send_last(&[COUNT][..]).await?;
        let mut answer = &recv.recv_to_end(16).await?[..];
        ensure!(answer.try_get_u64()? == expected, "request {expected} was miscounted");
        traffic.totals.lock().unwrap().push(answer.try_get_u64()?);
        traffic.progress[2].fetch_add(1, SeqCst);
    }
    Ok(())
}

/// Two members of a room, once the first hears the second.
pub async fn meet(listening: &Connection, talking: &Connection) -> Result<[(SendStream, RecvStream); 2]> {
    let (mut listener, mut talker) = (listening.open_bi().await?, talking.open_bi().await?);
    listener.0.send_all(&[ROOM]).await?;
    talker.0.send_all(&[ROOM]).await?;
    while tokio::time::timeout(Duration::from_millis(20), listener.1.read_u8()).await.is_err() {
        talker.0.send_all(&[0; LINE]).await?;
    }
    listener.1.read_exact(&mut [0; LINE - 1]).await?;
    Ok([listener, talker])
}

/// The talker counts, in lines that it cuts in two.
pub async fn talk([mut listener, mut talker]: [(SendStream, RecvStream); 2], traffic: Arc<Traffic>) -> Result<()> {
    let say = async {
        for number in (1..).take_while(|_| traffic.goes_on()).chain([u64::MAX]) {
            for piece in number.to_be_bytes().chunks(5) {
                talker.0.send_all(piece).await?;
                sleep(Duration::from_millis(1)).await;
            }
        }
        anyhow::Ok(talker.0.finish()?)
    };
    let hear = async {
        let mut last = 0;
        loop {
            match listener.1.read_u64().await.context("the room's stream")? {
                u64::MAX => break,
                0 if last == 0 => continue,
                number => ensure!(number == last + 1, "line {number} follows {last}"),
            }
            last += 1;
            traffic.progress[3].fetch_add(1, SeqCst);
        }
        listener.0.finish()?;
        Ok(listener.1.recv_to_end(0).await?)
    };
    tokio::try_join!(say, hear).map(drop)
}
