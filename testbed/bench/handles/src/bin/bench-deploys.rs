//! Replaces a server on the async handles under a crowd of phones, and prints its memory and CPU and their worst waits.

use anyhow::{Context, Result, ensure};
use clap::Parser;
use moorline::{Client, ClientTls, Connection, Refused};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

const STREAMS: usize = 8;
/// Each phone sends one message in this time, on each of its streams in turn.
const PERIOD: Duration = Duration::from_secs(1);
/// One socket would drop the answers that follow a freeze.
const SOCKETS: usize = 16;
const DIALS_AT_ONCE: usize = 100;

/// Prints a row of a Markdown table for each run. Every answer is checked, and any error ends its run.
#[derive(Parser)]
struct Flags {
    /// Commands that start `deploy-server`, with any flags. They take turns within each round.
    #[arg(required = true)]
    servers: Vec<String>,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[arg(long, default_value_t = 20_000)]
    phones: u32,
    #[arg(long, default_value_t = 4)]
    deploys: u32,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let (flags, made) = (Flags::parse(), rcgen::generate_simple_self_signed(["localhost".into()])?);
    let folder = tempfile::tempdir()?;
    let pem: PathBuf = folder.path().join("pem");
    std::fs::write(&pem, made.cert.pem() + &made.signing_key.serialize_pem())?;
    let tls = ClientTls::pinned(made.cert.der().clone()).build()?;
    println!(
        "| server | MiB at first | MiB after each deploy | CPU, s | worst wait before, ms | in each deploy, ms | exits, s |"
    );
    println!("|---|---|---|---|---|---|---|");
    let mut failures = 0;
    for _ in 0..flags.rounds {
        for server in &flags.servers {
            if let Err(error) = run(&flags, server, &pem, &tls).await {
                println!("| `{server}` | failed: {error:#} |");
                failures += 1;
            }
        }
    }
    ensure!(failures == 0, "{failures} runs have failed");
    Ok(())
}

async fn run(flags: &Flags, command: &str, pem: &Path, tls: &ClientTls) -> Result<()> {
    let (cpu_before, (mut server, address)) = (children_cpu()?, start(command, "127.0.0.1:0".parse()?, pem)?);
    let bind = |_| Client::builder(tls.clone()).own_threads(true).bind(SocketAddr::from(([127, 0, 0, 1], 0)));
    let clients = (0..SOCKETS).map(|it| bind(it).map(Arc::new)).collect::<Result<Vec<_>, _>>()?;
    let (worst_us, began) = (Arc::new(AtomicU64::new(0)), Instant::now());
    let (mut phones, mut dials) = (JoinSet::new(), JoinSet::new());
    let mut numbers = 0..flags.phones;
    loop {
        for number in numbers.by_ref().take(DIALS_AT_ONCE - dials.len()) {
            let client = clients[number as usize % SOCKETS].clone();
            dials.spawn(async move { (number, dial(&client, address).await) });
        }
        let Some((number, connection)) = dials.join_next().await.transpose()? else { break };
        phones.spawn(talk(connection?, began + PERIOD * number / flags.phones, worst_us.clone()));
    }
    let mut watch = async |time: Duration| {
        sleep(time).await;
        phones.try_join_next().transpose()?.transpose()?;
        anyhow::Ok(worst_us.swap(0, Relaxed) / 1000)
    };
    watch(PERIOD * (STREAMS as u32 + 1)).await?;
    let (quiet, first) = (watch(3 * PERIOD).await?, resident_mib(&server)?);
    let (mut memory, mut waits, mut exits) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..flags.deploys {
        let mut old = std::mem::replace(&mut server, block_in_place(|| start(command, address, pem))?.0);
        // `wait` would close the pipe, which ends the server.
        let (_input, replaced) = (old.stdin.take(), Instant::now());
        ensure!(block_in_place(|| old.wait())?.success(), "a predecessor has failed");
        exits.push(replaced.elapsed().as_secs_f32());
        waits.push(watch((6 * PERIOD).saturating_sub(replaced.elapsed()).max(2 * PERIOD)).await?);
        memory.push(resident_mib(&server)?);
    }
    phones.shutdown().await;
    server.wait()?;
    let cpu = children_cpu()? - cpu_before;
    println!("| `{command}` | {first} | {memory:?} | {cpu:.1} | {quiet} | {waits:?} | {exits:.1?} |");
    Ok(())
}

async fn dial(client: &Client, address: SocketAddr) -> Result<Connection> {
    loop {
        match client.try_connect(address, "localhost")?.await {
            Err(error) if error.refused() == Some(Refused::Overloaded) => sleep(PERIOD / 10).await,
            outcome => return Ok(outcome?),
        }
    }
}

async fn talk(connection: Connection, mut due: Instant, worst_us: Arc<AtomicU64>) -> Result<()> {
    let mut streams = Vec::new();
    for _ in 0..STREAMS {
        streams.push(connection.open_bi().await?);
    }
    for message in 0u64.. {
        while due < Instant::now() {
            due += PERIOD;
        }
        sleep_until(due).await;
        let ((send, recv), sent) = (&mut streams[message as usize % STREAMS], Instant::now());
        send.send_all(&message.to_be_bytes()).await?;
        let answer = [recv.read_u64().await?, recv.read_u64().await?];
        ensure!(answer == [message / STREAMS as u64 + 1, message], "message {message} got {answer:?}");
        worst_us.fetch_max(sent.elapsed().as_micros() as u64, Relaxed);
    }
    Ok(())
}

/// Returns once it has the address, and any predecessor's connections.
fn start(command: &str, address: SocketAddr, pem: &Path) -> Result<(Child, SocketAddr)> {
    let mut words = command.split_whitespace();
    let mut command = Command::new(words.next().context("a server's command is empty")?);
    let mut child =
        command.args(words).arg(address.to_string()).arg(pem).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().context("it is piped")?).read_line(&mut line)?;
    Ok((child, line.trim().parse().context("the server did not start")?))
}

fn resident_mib(process: &Child) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.id()))?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    Ok(kib.context("the process has ended")?.parse::<u64>()? >> 10)
}

fn children_cpu() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    Ok((usage.user_time() + usage.system_time()).num_milliseconds() as f64 / 1000.0)
}
