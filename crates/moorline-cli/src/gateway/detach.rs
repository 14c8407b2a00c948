//! `--detach`: a command that starts the gateway in the background, and ends once that serves or has failed.

use super::tell_systemd;
use anyhow::{Context, Result};
use sd_notify::NotifyState;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};

/// Prints the gateway's process ID.
pub fn run() -> Result<ExitCode> {
    let flags = std::env::args_os().skip(1).map(|flag| if flag == "--detach" { "--detached".into() } else { flag });
    let mut command = Command::new(std::env::current_exe().context("cannot find this program's own file")?);
    command.args(flags).stdin(Stdio::null()).stdout(Stdio::piped()).process_group(0);
    let mut gateway = command.spawn().context("cannot start the gateway")?;
    let mut news = String::new();
    BufReader::new(gateway.stdout.take().context("the gateway has no output")?).read_line(&mut news)?;
    if news.is_empty() {
        let status = gateway.wait()?;
        // With a code, it has said why itself.
        return status.code().map(|_| ExitCode::FAILURE).with_context(|| format!("the gateway ended ({status})"));
    }
    // Its predecessor says so too, unless that has died.
    tell_systemd(&[NotifyState::MainPid(gateway.id()), NotifyState::Ready]);
    println!("{}", gateway.id());
    Ok(ExitCode::SUCCESS)
}

/// Tells the command that started this gateway, if it still waits.
pub fn report_serving() {
    writeln!(io::stdout(), "serving").ok();
}
