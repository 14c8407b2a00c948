//! `--detach`: a command that starts the gateway in the background, and ends once that serves or has failed.
//!
//! systemd waits for a main process to stop only if that is its own child when it is named. So the command starts a
//! go-between, which starts the gateway and ends, and the gateway waits until it is an orphan.

use super::tell_systemd;
use anyhow::{Context, Result, bail};
use sd_notify::NotifyState;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{self, Command, ExitCode, Stdio};

/// The gateway's news when it has said why itself. Otherwise that is its process ID.
const FAILED: &str = "failed";

fn this_command(old_flag: &str, new_flag: &str) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe().context("cannot find this program's own file")?);
    command.args(std::env::args_os().skip(1).map(|flag| if flag == old_flag { new_flag.into() } else { flag }));
    Ok(command)
}

/// Prints the gateway's process ID.
pub fn run() -> Result<ExitCode> {
    let mut command = this_command("--detach", "--detaching")?;
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
    let mut go_between = command.spawn().context("cannot start the gateway")?;
    let (input, mut news) = (go_between.stdin.take(), String::new());
    go_between.wait()?;
    drop(input);
    let mut output = BufReader::new(go_between.stdout.take().context("the gateway has no output")?);
    output.read_line(&mut news)?;
    let pid = match news.trim() {
        FAILED => {
            // It is no child to wait for, and its output ends with it.
            io::copy(&mut output, &mut io::sink())?;
            return Ok(ExitCode::FAILURE);
        }
        "" => bail!("the gateway ended before it served"),
        pid => pid.parse()?,
    };
    // Its predecessor says so too, unless that has died.
    tell_systemd(&[NotifyState::MainPid(pid), NotifyState::Ready]);
    // The gateway serves, whatever becomes of this line.
    crate::exit_soon(0);
    writeln!(io::stdout(), "{pid}").ok();
    Ok(ExitCode::SUCCESS)
}

pub fn go_between() -> Result<ExitCode> {
    this_command("--detaching", "--detached")?.process_group(0).spawn().context("cannot start the gateway")?;
    Ok(ExitCode::SUCCESS)
}

/// Returns once the go-between has ended.
pub fn await_adoption() {
    io::copy(&mut io::stdin(), &mut io::sink()).ok();
}

/// Tells the command that started this gateway, if it still waits.
pub fn report_serving() {
    writeln!(io::stdout(), "{}", process::id()).ok();
}

/// The same for a gateway that is about to print its error.
pub fn report_failure() {
    writeln!(io::stdout(), "{FAILED}").ok();
}
