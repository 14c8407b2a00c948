//! Deploys from and to ddf82da, whose own code has these faults. A control puts this release in its place.

use crate::Finding;
use crate::gateway::{Gateway, await_line, log_of};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::os::unix::net::UnixDatagram;
use std::process::Stdio;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(40);

/// The program, which `run` builds.
pub fn program() -> Result<String> {
    std::env::var("DDF82DA").context("DDF82DA does not name that release's program")
}

fn pid(number: Option<u32>) -> Result<Pid> {
    number.and_then(|number| Pid::from_raw(number.cast_signed())).context("no such process")
}

pub async fn limit_below_peak(successor: &str) -> Result<Finding> {
    let gateway = Gateway::start(1).await?;
    let (client, mut connections) = (gateway.moorline_client()?, Vec::new());
    for _ in 0..320 {
        connections.push(client.connect(gateway.address, "localhost").await?);
    }
    connections.drain(..300);
    sleep(Duration::from_secs(2)).await;
    let mut new = gateway.successor(successor, "--max-connections 100").spawn()?;
    let outcome = timeout(PATIENCE, await_line(&mut log_of(&mut new)?, &["listening on ", "error: "])).await??;
    let shows = outcome.contains("error: ");
    ensure!(!shows || outcome.contains("connections"), "it failed for another cause: {outcome}");
    Ok(Finding { shows, figures: format!("with {} connections left of 320: {outcome}", connections.len()) })
}

/// systemd does not wait for a main process that was another's child when it was named, so its stop skips the drain.
pub async fn alien_main_process(successor: &str) -> Result<Finding> {
    let gateway = Gateway::start(1).await?;
    let systemd = UnixDatagram::bind(gateway.path("notify"))?;
    systemd.set_read_timeout(Some(PATIENCE))?;
    let mut command = gateway.successor(successor, "--detach");
    let mut reload = command.env("NOTIFY_SOCKET", gateway.path("notify")).stderr(Stdio::null()).spawn()?;
    let mut notification = [0; 100];
    let len = systemd.recv(&mut notification).context("nobody was named")?;
    let named = str::from_utf8(&notification[..len])?.lines().find_map(|line| line.strip_prefix("MAINPID="));
    let main: u32 = named.context("no main process")?.parse()?;
    let status = std::fs::read_to_string(format!("/proc/{main}/status"));
    kill_process(pid(Some(main))?, Signal::KILL)?;
    let parent = status?.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok());
    let shows = parent == reload.id();
    reload.wait().await?;
    Ok(Finding {
        shows,
        figures: format!("the main process was named as {}", if shows { "the reload's child" } else { "an orphan" }),
    })
}

pub async fn late_reload(predecessor: &str) -> Result<Finding> {
    let old = Gateway::start_program(predecessor, 1).await?;
    let mut new = old.successor("moorline", "").spawn()?;
    let mut log = log_of(&mut new)?;
    timeout(PATIENCE, await_line(&mut log, &["listening on "])).await??;
    kill_process(pid(old.process.id())?, Signal::HUP)?;
    let shows = timeout(Duration::from_secs(3), await_line(&mut log, &["reloaded"])).await.ok().transpose()?.is_none();
    Ok(Finding { shows, figures: format!("the new process {}", if shows { "never reloaded" } else { "reloaded" }) })
}
