//! What the client does and measures.

use crate::protocol::{cpu_us, fetch, pattern, server_cpu_us, usage};
use crate::stack::{Connection, Receiver, Sender};
use anyhow::{Result, ensure};
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const REPLY: usize = 64;
const SPAN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Shape {
    Fetch100k,
    Fetch1m,
    Open,
    Request,
    Callers,
    Datagrams,
    Bulk,
    RequestCpu,
    CallersCpu,
    PacedCpu,
    WakeUps,
    Packets,
}

impl Shape {
    pub fn title(self) -> &'static str {
        match self {
            Self::Fetch100k => "Fetch 100 KiB, warm, 50 ms away: ms",
            Self::Fetch1m => "Fetch 1 MiB, likewise: ms",
            Self::Open => "`open_bi` with credit in hand: µs",
            Self::Request => "Request and reply, p50: µs",
            Self::Callers => "16 callers: thousands a second",
            Self::Datagrams => "32 datagrams in flight: thousands a second",
            Self::Bulk => "One bulk stream: both ends' CPU seconds for 1 GB",
            Self::RequestCpu => "One caller: both ends' CPU for a request, µs",
            Self::CallersCpu => "16 callers, likewise",
            Self::PacedCpu => "A datagram every 100 µs: the server's CPU for each, µs",
            Self::WakeUps => "A request every 20 ms: the client's wake-ups for each",
            Self::Packets => "Head, body and `finish`: packets",
        }
    }

    pub fn round_trip(self) -> Option<Duration> {
        matches!(self, Self::Fetch100k | Self::Fetch1m).then_some(Duration::from_millis(50))
    }

    pub async fn measure(self, connection: impl Connection) -> Result<f64> {
        let connection = &connection;
        match self {
            Self::Fetch100k => Ok(median_fetch(connection, 100 << 10, 4, 9).await? * 1e3),
            Self::Fetch1m => Ok(median_fetch(connection, 1 << 20, 4, 9).await? * 1e3),
            Self::Open => open(connection).await,
            Self::Request => Ok(median_fetch(connection, REPLY, 500, 4001).await? * 1e6),
            Self::Callers => {
                let start = Instant::now();
                Ok(callers(connection, 16).await? / start.elapsed().as_secs_f64() / 1e3)
            }
            Self::RequestCpu | Self::CallersCpu => {
                let before = server_cpu_us(connection).await? + cpu_us();
                let count = callers(connection, if self == Self::RequestCpu { 1 } else { 16 }).await?;
                Ok((server_cpu_us(connection).await? + cpu_us() - before) as f64 / count)
            }
            Self::PacedCpu => paced_datagrams(connection).await,
            Self::Datagrams => datagrams(connection).await,
            Self::Bulk => {
                let before = server_cpu_us(connection).await? + cpu_us();
                fetch(connection, 1_000_000_000).await?;
                Ok((server_cpu_us(connection).await? + cpu_us() - before) as f64 / 1e6)
            }
            Self::WakeUps => {
                paced(connection, 25).await?;
                let before = usage().voluntary_context_switches();
                paced(connection, 75).await?;
                Ok((usage().voluntary_context_switches() - before) as f64 / 75.0)
            }
            Self::Packets => {
                median_fetch(connection, REPLY, 500, 1).await?;
                let before = connection.packets_sent();
                median_fetch(connection, REPLY, 0, 2000).await?;
                Ok((connection.packets_sent() - before) as f64 / 2000.0)
            }
        }
    }
}

pub fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

async fn median_fetch(connection: &impl Connection, size: usize, warm_ups: usize, rounds: usize) -> Result<f64> {
    let mut seconds = Vec::new();
    for _ in 0..warm_ups + rounds {
        let start = Instant::now();
        fetch(connection, size).await?;
        seconds.push(start.elapsed().as_secs_f64());
    }
    Ok(median(seconds.split_off(warm_ups)))
}

/// It is an error if the call is not ready at the first poll.
async fn open(connection: &impl Connection) -> Result<f64> {
    let mut microseconds = Vec::new();
    for _ in 0..1001 {
        let start = Instant::now();
        let opened = pin!(connection.open()).poll(&mut Context::from_waker(Waker::noop()));
        microseconds.push(start.elapsed().as_secs_f64() * 1e6);
        let Poll::Ready(opened) = opened else { anyhow::bail!("opening was pending") };
        let (mut send, mut recv) = opened?;
        send.put([0; 8].as_slice().into()).await?;
        send.end()?;
        ensure!(recv.get().await?.is_none(), "a reply that nobody asked for");
    }
    Ok(median(microseconds))
}

/// Returns how many requests they made.
async fn callers(connection: &impl Connection, callers: usize) -> Result<f64> {
    let start = Instant::now();
    let call = |connection| async move {
        let mut count = 0;
        while start.elapsed() < SPAN {
            fetch(&connection, REPLY).await?;
            count += 1;
        }
        anyhow::Ok(count)
    };
    let tasks: JoinSet<_> = (0..callers).map(|_| call(connection.clone())).collect();
    Ok(tasks.join_all().await.into_iter().sum::<Result<u32>>()?.into())
}

/// The sender waits for no echo, so a server gains nothing by staying awake. No timer is fine enough for its pace.
async fn paced_datagrams(connection: &impl Connection) -> Result<f64> {
    const COUNT: u32 = 10_000;
    let (before, start) = (server_cpu_us(connection).await?, Instant::now());
    for sent in 0..COUNT {
        while start.elapsed() < SPAN * sent / COUNT {
            tokio::task::yield_now().await;
        }
        connection.put_datagram(pattern(100))?;
    }
    Ok((server_cpu_us(connection).await? - before) as f64 / f64::from(COUNT))
}

/// A datagram that is lost is not replaced, so loss shows as a lower rate.
async fn datagrams(connection: &impl Connection) -> Result<f64> {
    let (start, data, mut count) = (Instant::now(), pattern(100), 0);
    let echoes = async {
        (0..32).try_for_each(|_| connection.put_datagram(data.clone()))?;
        while start.elapsed() < SPAN {
            ensure!(connection.get_datagram().await? == data, "the echo differs");
            connection.put_datagram(data.clone())?;
            count += 1;
        }
        Ok(())
    };
    tokio::time::timeout(2 * SPAN, echoes).await??;
    Ok(f64::from(count) / start.elapsed().as_secs_f64() / 1e3)
}

async fn paced(connection: &impl Connection, requests: usize) -> Result<()> {
    let mut interval = tokio::time::interval(Duration::from_millis(20));
    for _ in 0..requests {
        interval.tick().await;
        fetch(connection, REPLY).await?;
    }
    Ok(())
}
