//! `--detach`: a command that starts the gateway in the background, and ends once that serves or has failed.
//!
//! systemd waits for a main process to stop only if that is its own child when it is named. So the command starts a
//! go-between, which starts the gateway and ends, and the gateway waits until it is an orphan.

use super::{Arguments, tell_systemd};
use anyhow::{Context, Result, bail};
use rustix::fs::{Stat, fstat, stat};
use rustix::process::{Pid, Signal, kill_process};
use sd_notify::NotifyState;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{self, Command, ExitCode, Stdio};
use tokio::signal::unix::{SignalKind, signal};

/// The gateway's news when it has said why itself. Otherwise that is its process ID.
const FAILED: &str = "failed";
/// Ends a gateway for as long as that costs no phone anything, and does nothing later. SIGTERM would then drain them.
pub const CALL_OFF: Signal = Signal::USR1;

fn this_command(old_flag: &str, new_flag: &str) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe().context("cannot find this program's own file")?);
    command.args(std::env::args_os().skip(1).map(|flag| if flag == old_flag { new_flag.into() } else { flag }));
    Ok(command)
}

/// Prints the gateway's process ID. SIGINT and SIGTERM call the start off, and the status says whether that was in time.
pub fn run() -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
    let _context = runtime.enter();
    let catch = |kind| signal(kind).context("cannot catch signals");
    let stops = [catch(SignalKind::interrupt())?, catch(SignalKind::terminate())?];
    // Uncaught, it would fail this command while the deploy goes on.
    let _ignored = catch(SignalKind::hangup())?;

    let mut command = this_command("--detach", "--detaching")?;
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
    let mut go_between = command.spawn().context("cannot start the gateway")?;
    let (input, mut started, mut news) = (go_between.stdin.take(), String::new(), String::new());
    go_between.wait()?;
    drop(input);
    let mut output = BufReader::new(go_between.stdout.take().context("the gateway has no output")?);
    output.read_line(&mut started)?;
    let gateway = started.trim().parse().ok().and_then(Pid::from_raw).context("the gateway was not started")?;
    for mut stop in stops {
        runtime.spawn(async move {
            while stop.recv().await.is_some() {
                kill_process(gateway, CALL_OFF).ok();
            }
        });
    }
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

/// Prints the process ID of the gateway, which is silent until this has ended.
pub fn go_between() -> Result<ExitCode> {
    let gateway =
        this_command("--detaching", "--detached")?.process_group(0).spawn().context("cannot start the gateway")?;
    writeln!(io::stdout(), "{}", gateway.id()).ok();
    Ok(ExitCode::SUCCESS)
}

/// Returns once the go-between has ended.
pub fn await_adoption() {
    io::copy(&mut io::stdin(), &mut io::sink()).ok();
}

/// The gateway's standard input is the pipe that [`await_adoption`] has emptied, and would pass for an empty file.
pub fn refuse_files_on_input(Arguments { cert, key, secret_file, gateways, .. }: &Arguments) -> Result<()> {
    let identity = |file: rustix::io::Result<Stat>| file.ok().map(|it| (it.st_dev, it.st_ino));
    let Some(input) = identity(fstat(io::stdin())) else { return Ok(()) };
    match [cert, key].into_iter().chain(secret_file).chain(gateways).find(|path| identity(stat(*path)) == Some(input)) {
        Some(path) => bail!(
            "{} is standard input, which --detach does not pass on. Name a file, or another descriptor such as /dev/fd/3",
            path.display()
        ),
        None => Ok(()),
    }
}

/// Tells the command that started this gateway, if it still waits.
pub fn report_serving() {
    writeln!(io::stdout(), "{}", process::id()).ok();
}

/// The same for a gateway that is about to print its error.
pub fn report_failure() {
    writeln!(io::stdout(), "{FAILED}").ok();
}
