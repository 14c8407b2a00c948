//! For tests: every wait for a child process has a limit, and its failure names the case.

mod ports;

pub use ports::free_address;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, Instant};

/// Only a hang takes this long, even on a busy machine.
pub const LIMIT: Duration = Duration::from_secs(if cfg!(test) { 2 } else { 180 });

/// Runs the command without input, and captures both of its outputs.
#[track_caller]
pub fn output(command: &mut Command) -> Output {
    let child = spawn(command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()));
    output_of(child, &format!("{command:?}"))
}

/// Runs the command with the outputs that it has been given.
#[track_caller]
pub fn status(command: &mut Command) -> ExitStatus {
    let mut child = spawn(command);
    drop(child.stdin.take());
    exit(&mut child, LIMIT, &format!("{command:?}"))
}

#[track_caller]
fn spawn(command: &mut Command) -> Child {
    command.spawn().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"))
}

/// Ends the child's input, and waits for its exit and for the end of its piped outputs.
#[track_caller]
pub fn output_of(mut child: Child, case: &str) -> Output {
    drop(child.stdin.take());
    let (stdout, stderr) = (read_all(child.stdout.take()), read_all(child.stderr.take()));
    let status = exit(&mut child, LIMIT, case);
    let (Ok(stdout), Ok(stderr)) = (stdout.recv_timeout(LIMIT), stderr.recv_timeout(LIMIT)) else {
        panic!("{case}: it has exited, but another process keeps its output open")
    };
    Output { status, stdout, stderr }
}

fn read_all(pipe: Option<impl Read + Send + 'static>) -> Receiver<Vec<u8>> {
    let (done, all) = channel();
    thread::spawn(move || {
        let mut bytes = Vec::new();
        pipe.map(|mut pipe| pipe.read_to_end(&mut bytes));
        done.send(bytes)
    });
    all
}

/// Kills a child that takes longer than `limit`, and fails. Its input stays open.
#[track_caller]
pub fn exit(child: &mut Child, limit: Duration, case: &str) -> ExitStatus {
    let Some(status) = try_exit(child, limit) else {
        child.kill().ok();
        panic!("{case}: it did not exit within {limit:?}")
    };
    status
}

/// For destructors, so it never panics. A process that waits for a frozen disk outlasts a kill, and is left behind.
pub fn kill(child: &mut Child) {
    child.kill().ok();
    try_exit(child, LIMIT);
}

fn try_exit(child: &mut Child, limit: Duration) -> Option<ExitStatus> {
    let deadline = Instant::now() + limit;
    loop {
        match child.try_wait().ok()? {
            None if Instant::now() < deadline => thread::sleep(Duration::from_millis(2)),
            status => return status,
        }
    }
}

/// What a child prints. It is read at once, so the child never waits for its pipe.
pub struct Lines(Receiver<String>);

impl Lines {
    pub fn of(pipe: impl Read + Send + 'static) -> Self {
        let (lines, printed) = channel();
        thread::spawn(move || BufReader::new(pipe).lines().map_while(Result::ok).try_for_each(|line| lines.send(line)));
        Self(printed)
    }

    /// The next lines, which have one limit between them. `awaited` says what the caller looks for.
    pub fn until<'a>(&'a self, awaited: &'a str) -> impl Iterator<Item = String> + 'a {
        receive(&self.0, LIMIT, awaited)
    }
}

/// As [`Lines::until`], for lines that the caller's own thread reads.
pub fn receive<'a>(
    lines: &'a Receiver<String>,
    limit: Duration,
    awaited: &'a str,
) -> impl Iterator<Item = String> + 'a {
    let deadline = Instant::now() + limit;
    std::iter::from_fn(move || {
        match deadline.checked_duration_since(Instant::now()).map(|left| lines.recv_timeout(left)) {
            None | Some(Err(RecvTimeoutError::Timeout)) => panic!("waited {limit:?} in vain for {awaited}"),
            Some(line) => line.ok(),
        }
    })
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = r#""sleep" "30": it did not exit"#)]
    fn a_child_that_runs_on_is_named() {
        output(Command::new("sleep").arg("30"));
    }

    #[test]
    #[should_panic(expected = "in vain for a word")]
    fn a_pipe_that_stays_silent_is_named() {
        let (pipe, _open) = std::io::pipe().unwrap();
        Lines::of(pipe).until("a word").next();
    }
}
