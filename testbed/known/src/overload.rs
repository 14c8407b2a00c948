//! Gateways under more load than they can carry, or on less CPU than they need.

use crate::Finding;
use crate::gateway::{Gateway, moorline};
use crate::proxy::{Faults, proxy};
use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::time::Duration;
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout_at};

/// P5's bound.
const WAIT_MAX: Duration = Duration::from_secs(3);

/// The last line of `moorline phones` or `fleet`, whether or not they found a promise broken.
async fn result_of(mut command: Command) -> Result<Value> {
    let output = String::from_utf8(command.output().await?.stdout)?;
    Ok(serde_json::from_str(output.lines().last().context("the phones gave no result")?)?)
}

fn number(result: &Value, pointer: &str) -> Result<f64> {
    result.pointer(pointer).and_then(Value::as_f64).with_context(|| format!("the result has no {pointer}"))
}

fn judge_waits(result: &Value) -> Result<Finding> {
    let waits = result["longest_wait_ms"].as_object().into_iter().flatten().filter_map(|(_, wait)| wait.as_u64());
    let longest = Duration::from_millis(waits.max().context("the result has no waits")?);
    let (phones, served) = (number(result, "/phones")?, number(result, "/fewest_in_service")?);
    let refused = number(result, "/handshakes/refused")?;
    let figures = format!(
        "the longest wait of a stream was {longest:.1?}, with {served} or more of {phones} phones in service and {refused} dials refused"
    );
    Ok(Finding { shows: longest > WAIT_MAX, figures })
}

/// Every wait for more of an echo, while the phone's NAT changes its port every second.
async fn hop(gateway: &Gateway, end: Instant) -> Result<Vec<Duration>> {
    let ((address, faults), client) = (proxy(gateway.address, Faults::default()).await?, gateway.moorline_client()?);
    let connection = client.connect(address, "localhost").await?;
    let ((mut send, mut recv), mut times) = (connection.open_bi().await?, vec![Instant::now()]);
    let change_port = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            faults.lock().unwrap().mapping += 1;
        }
    };
    let write = async {
        while send.send_all(&[b'E'; 2000]).await.is_ok() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let read = async {
        while let Ok(Some(_)) = recv.recv().await {
            times.push(Instant::now());
        }
    };
    _ = timeout_at(end, async { tokio::join!(change_port, write, read) }).await;
    times.push(end);
    Ok(times.windows(2).map(|pair| pair[1] - pair[0]).collect())
}

pub async fn hopping(neighbours: usize) -> Result<Finding> {
    let (gateway, end) = (Gateway::start(1).await?, Instant::now() + Duration::from_secs(45));
    let words =
        format!("workloads/beside-loud-rooms.toml --phones {neighbours} --duration 40 --threads 3 --expect-outages");
    let _neighbours = gateway.phones(&words).spawn()?;
    let phone = async |index| {
        sleep(Duration::from_millis(400) * index).await;
        while Instant::now() < end {
            match hop(&gateway, end).await {
                Ok(waits) => return waits,
                Err(_) => sleep(Duration::from_millis(300)).await,
            }
        }
        Vec::new()
    };
    let longest = join_all((0..40).map(phone)).await.concat().into_iter().max().context("no phone connected")?;
    Ok(Finding { shows: longest > WAIT_MAX, figures: format!("the longest wait for an echo was {longest:.1?}") })
}

/// After the ramp, the gateway is stopped for this much of every 100 ms, for 20 s.
pub async fn quota(stopped: Duration) -> Result<Finding> {
    let gateway = Gateway::start(1).await?;
    let pid = gateway.process.id().and_then(|id| Pid::from_raw(id.cast_signed())).context("the gateway has ended")?;
    let throttle = async {
        sleep(Duration::from_secs(10)).await;
        for _ in 0..200 {
            kill_process(pid, Signal::STOP)?;
            sleep(stopped).await;
            kill_process(pid, Signal::CONT)?;
            sleep(Duration::from_millis(100) - stopped).await;
        }
        Ok(())
    };
    let phones = result_of(gateway.phones("workloads/harbor.toml --phones 12000 --duration 35"));
    judge_waits(&tokio::try_join!(phones, throttle)?.0)
}

pub async fn on_one_worker(workload: &str, phones: usize) -> Result<Finding> {
    let gateway = Gateway::start(1).await?;
    let result = result_of(gateway.phones(&format!("workloads/{workload}.toml --phones {phones}"))).await?;
    let places = phones.min(moorline::EndpointConfig::default().connections_per_worker_max as usize);
    let served = number(&result, "/fewest_in_service")?;
    ensure!(served >= 0.9 * places as f64, "only {served} phones were in service, of {places} that have places");
    judge_waits(&result)
}

pub async fn memory(phones: usize) -> Result<Finding> {
    const BUDGET_MIB: f64 = 256.0;
    let words = format!(
        "phones workloads/non-readers.toml --phones {phones} -- moorline gateway --memory-budget {BUDGET_MIB}MiB"
    );
    let result = result_of(moorline(&words)).await?;
    let growth = (number(&result, "/gateway/rss_peak")? - number(&result, "/gateway/rss_before")?) / f64::from(1 << 20);
    Ok(Finding {
        shows: growth > BUDGET_MIB,
        figures: format!("it grew by {growth:.0} MiB on a budget of {BUDGET_MIB}"),
    })
}

/// With this many busy loops for each CPU.
pub async fn starved_deploy(loops: usize) -> Result<Finding> {
    let spin = |_| Command::new("sh").args(["-c", "while :; do :; done"]).kill_on_drop(true).spawn();
    let _neighbours =
        (0..loops * std::thread::available_parallelism()?.get()).map(spin).collect::<Result<Vec<_>, _>>()?;
    deploy(5_000).await
}

pub async fn bystanders(neighbours: usize) -> Result<Finding> {
    let gateway = Gateway::start(1).await?;
    let quiz = result_of(gateway.phones(&format!("workloads/beside-quiz.toml --phones {neighbours}")));
    let players = result_of(gateway.phones("workloads/players.toml --source-range 127.128.0.0/9"));
    let p99 = number(&tokio::try_join!(quiz, players)?.1, "/delay_ms/all/p99")?;
    Ok(Finding { shows: p99 > 50.0, figures: format!("the players' p99 delay was {p99:.0} ms") })
}

pub async fn deploy(phones: usize) -> Result<Finding> {
    let result =
        result_of(moorline(&format!("phones workloads/deploy.toml --phones {phones} -- moorline gateway"))).await?;
    let delays = (0..3).map(|index| number(&result, &format!("/take_overs/{index}/worst_delay_ms")));
    let (delays, refused) = (delays.collect::<Result<Vec<_>>>()?, number(&result, "/handshakes/refused")?);
    let figures =
        format!("the worst delays of three take-overs were {delays:.0?} ms, and {refused} phones were refused");
    Ok(Finding { shows: delays.iter().any(|&delay| delay > 150.0) || refused > 0.0, figures })
}

pub async fn parted_matches(phones: usize) -> Result<Finding> {
    let words = format!(
        "fleet workloads/harbor.toml --gateways 8 --phones {phones} --duration 20 --kills 1 --pauses 0 --failover"
    );
    let result = result_of(moorline(&words)).await?;
    let (apart, longest) =
        (number(&result, "/failover/matches/still_apart")?, number(&result, "/failover/apart_ms/max")?);
    ensure!(number(&result, "/failover/matches/parted")? > 0.0, "no match was parted");
    let figures = format!("matches were apart for up to {longest:.0} ms, and {apart} stayed so");
    Ok(Finding { shows: longest > 3000.0 || apart > 0.0, figures })
}
