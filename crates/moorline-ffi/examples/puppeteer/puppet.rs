//! A program that makes the calls that it is told to.

use anyhow::{Context, Result, bail, ensure};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(120);

pub fn until<T>(what: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let started = Instant::now();
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        ensure!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// It is killed when it is dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// A room's event, with the header's numbers as the cases' words.
#[derive(Clone, Debug)]
pub struct RoomEvent {
    pub kind: &'static str,
    pub status: i32,
    pub fate: &'static str,
    pub gap: &'static str,
    pub count: usize,
    pub ticket: usize,
    pub position: String,
    pub player: String,
    pub message: String,
}

impl RoomEvent {
    fn parse(line: &str) -> Result<Self> {
        let [kind, status, fate, gap, count, ticket, position, player, message] = Vec::from_iter(line.split(' '))[..]
        else {
            bail!("a strange event: {line}")
        };
        let word =
            |words: &'static str, number: &str| words.split(' ').nth(number.parse()?).context("a strange number");
        Ok(Self {
            kind: word("- entered present message joined left fate stale away back gap ended", kind)?,
            status: status.parse()?,
            fate: word("- confirmed refused expired unknown", fate)?,
            gap: word("- history_gone log_lost unread", gap)?,
            count: count.parse()?,
            ticket: ticket.parse()?,
            position: position.into(),
            player: player.into(),
            message: message.into(),
        })
    }
}

pub struct Puppet {
    process: Process,
    lines: Receiver<std::io::Result<String>>,
    pub events: Vec<RoomEvent>,
    /// All else that its polls have printed.
    pub news: Vec<String>,
}

impl Puppet {
    pub fn start(command: &str) -> Result<Self> {
        let mut words = command.split(' ');
        let mut program = Command::new(words.next().context("no command")?);
        let mut child = program.args(words).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (output, (sender, lines)) = (BufReader::new(child.stdout.take().context("no pipe")?), channel());
        std::thread::spawn(move || output.lines().try_for_each(|line| sender.send(line)));
        Ok(Self { process: Process(child), lines, events: Vec::new(), news: Vec::new() })
    }

    /// Returns what it printed.
    pub fn tell(&mut self, order: &str) -> Result<Vec<String>> {
        self.process.0.stdin.as_mut().context("no pipe")?.write_all(format!("{order}\n").as_bytes())?;
        let mut printed = Vec::new();
        loop {
            match self.lines.recv_timeout(PATIENCE).with_context(|| format!("no answer to {order:.40}"))?? {
                line if line == "." => return Ok(printed),
                line => printed.push(line),
            }
        }
    }

    /// The ticket, or `None` for FULL.
    pub fn publish(&mut self, lifetime_ms: u32, message: &str) -> Result<Option<usize>> {
        let printed = self.tell(&format!("publish {lifetime_ms} {message}"))?.concat();
        match printed.strip_prefix("published 0 ") {
            Some(ticket) => Ok(Some(ticket.parse()?)),
            None if printed.starts_with("published -34 ") => Ok(None),
            None => bail!(printed),
        }
    }

    pub fn poll(&mut self) -> Result<()> {
        for line in self.tell("poll")? {
            match line.strip_prefix("room ") {
                Some(event) => self.events.push(RoomEvent::parse(event)?),
                None => self.news.push(line),
            }
        }
        Ok(())
    }

    /// A sanitizer's findings are in the exit code.
    pub fn finish(mut self) -> Result<()> {
        self.process.0.stdin = None;
        let status = until("the puppet's exit", || Ok(self.process.0.try_wait()?))?;
        ensure!(status.success(), "the puppet has ended with {status}");
        Ok(())
    }
}
