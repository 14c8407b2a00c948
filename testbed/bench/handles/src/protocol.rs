//! A request is a stream that begins with the size of the reply that it wants. Datagrams are echoed.

use crate::stack::{Connection, Receiver, Sender};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use nix::sys::resource::{Usage, UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use std::sync::LazyLock;

const PERIOD: usize = 251;
const BLOCK: usize = 261 * PERIOD;
/// In place of a size, asks for the microseconds of CPU that the server has used.
const CPU_TIME: u64 = u64::MAX;

static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| (0..BLOCK + PERIOD).map(|at| (at % PERIOD) as u8).collect());

pub fn pattern(size: usize) -> Bytes {
    Bytes::from_static(&PATTERN[..size])
}

pub fn usage() -> Usage {
    getrusage(UsageWho::RUSAGE_SELF).expect("a process can ask about itself")
}

pub fn cpu_us() -> u64 {
    let usage = usage();
    (usage.user_time() + usage.system_time()).num_microseconds() as u64
}

pub async fn serve(connection: impl Connection) {
    let datagrams = connection.clone();
    tokio::spawn(async move {
        while let Ok(data) = datagrams.get_datagram().await {
            _ = datagrams.put_datagram(data);
        }
    });
    while let Ok((send, recv)) = connection.accept().await {
        tokio::spawn(answer(send, recv));
    }
}

async fn read_number(recv: &mut impl Receiver) -> Result<u64> {
    let mut all = Vec::new();
    while let Some(chunk) = recv.get().await? {
        all.extend_from_slice(&chunk);
    }
    Ok(u64::from_be_bytes(*all.first_chunk().context("a short message")?))
}

async fn answer(mut send: impl Sender, mut recv: impl Receiver) -> Result<()> {
    match read_number(&mut recv).await? {
        CPU_TIME => send.put(number(cpu_us())).await?,
        size => {
            for start in (0..size).step_by(BLOCK) {
                send.put(pattern(BLOCK.min((size - start) as usize))).await?;
            }
        }
    }
    send.end()
}

fn number(value: u64) -> Bytes {
    Bytes::copy_from_slice(&value.to_be_bytes())
}

/// Writes a head and a body, finishes, and checks every byte of the reply.
pub async fn fetch(connection: &impl Connection, size: usize) -> Result<()> {
    let (mut send, mut recv) = connection.open().await?;
    send.put(number(size as u64)).await?;
    send.put(pattern(56)).await?;
    send.end()?;
    let mut received = 0;
    while let Some(chunk) = recv.get().await? {
        for piece in chunk.chunks(BLOCK) {
            ensure!(piece == &PATTERN[received % PERIOD..][..piece.len()], "wrong bytes after {received}");
            received += piece.len();
        }
    }
    ensure!(received == size, "{received} bytes of {size}");
    Ok(())
}

pub async fn server_cpu_us(connection: &impl Connection) -> Result<u64> {
    let (mut send, mut recv) = connection.open().await?;
    send.put(number(CPU_TIME)).await?;
    send.end()?;
    read_number(&mut recv).await
}
