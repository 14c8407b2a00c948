//! `moorline room`: standard input's lines go to a room, and its messages come out as lines.

mod terminal;

use crate::dialling::Dialling;
use anyhow::{Context, Result, anyhow, bail, ensure};
use moorline::{Client, ConnectionError};
use moorline_rooms::wire::{MESSAGE_MAX, PLAYER_MAX};
use moorline_rooms::{End, Event, Fate, GapCause, PublishError, Room, Session, SessionConfig, Start};
use std::fmt::Write;
use std::process::ExitCode;
use std::time::Duration;
use terminal::{Input, Output};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// How long standard output may take after the last signal, and the connection after the room's end.
const LAST_WAIT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "It exits with 0 only if the room has confirmed every line, and no message was missed.\n\
    To try it: moorline room 7 --player Ada --server localhost:4433 --ca cert.pem")]
pub struct Arguments {
    /// The room
    #[arg(value_name = "NUMBER")]
    room: u64,
    /// The login's token, which `moorline gateway` takes for the player's name
    #[arg(long, value_name = "NAME", value_parser = player)]
    player: String,
    /// The gateways, in the order in which to try them
    #[arg(long = "server", value_name = "HOST:PORT", required = true, num_args = 1.., value_delimiter = ',')]
    servers: Vec<String>,
    #[command(flatten)]
    dialling: Dialling,
    /// First print the messages that the room has kept
    #[arg(long)]
    history: bool,
    /// Go on printing after the input has ended, until SIGINT or SIGTERM
    #[arg(long)]
    stay: bool,
    /// How long to try to enter the room at first
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// How long to try to get back in, once no gateway answers
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = humantime::parse_duration)]
    resume_timeout: Duration,
}

fn player(name: &str) -> Result<String> {
    ensure!((1..=PLAYER_MAX).contains(&name.len()), "a name is 1 to {PLAYER_MAX} bytes");
    Ok(name.into())
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let client = Client::new(arguments.dialling.tls()?)?;
    let dials = arguments.servers.iter().map(|server| arguments.dialling.dial(&client, server));
    let mut config = SessionConfig::default();
    // The line may be the last before the terminal is closed or the laptop shut.
    config.room.confirm_within = Duration::ZERO;
    let session = Session::builder(arguments.player.clone())
        .config(config)
        .dial(client.endpoint(), dials.collect::<Result<_>>()?)?;
    let room = session.join_from(arguments.room, if arguments.history { Start::Oldest } else { Start::Now });

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(arguments.take_part(&session, &room));
    // A wait for standard input or output cannot be cancelled.
    runtime.shutdown_background();
    outcome.map(|()| ExitCode::SUCCESS)
}

#[derive(Default)]
struct Tally {
    confirmed: u64,
    refused: u64,
    unsent: u64,
    unknown: u64,
    gaps: u64,
}

impl Arguments {
    async fn take_part(&self, session: &Session, room: &Room) -> Result<()> {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut stop = async || tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} };
        let (mut tally, mut skipped, mut trouble) = (Tally::default(), 0, None);
        let (mut input, mut output, entered) = (Input::new(), Output::new(), Notify::new());
        let speak = async {
            let say_all = async {
                trouble = publish_lines(room, &mut input, &mut skipped).await.err();
                if self.stay && trouble.is_none() {
                    std::future::pending().await
                }
            };
            let is_stopped = tokio::select! { () = say_all => false, () = stop() => true };
            if !is_stopped {
                // To leave at once would cancel the join, or skip messages if standard output is slow.
                let settled = async { (entered.notified().await, room.decided().await) };
                tokio::select! { _ = settled => {}, () = stop() => {} }
            }
            room.leave();
            stop().await;
            _ = session.abort();
            sleep(LAST_WAIT).await;
        };
        let end = tokio::select! {
            end = self.print_events(session, room, &entered, &mut output, &mut tally) => end?,
            () = speak => Some(anyhow!("stopped while standard output was blocked, so messages were missed")),
        };
        while let Some(event) = room.try_next() {
            if let Event::Fate { fate, message, .. } = event {
                tally.count(fate, &message);
            }
        }
        // Every fate has been counted, so only the connection is left to end.
        _ = tokio::time::timeout(LAST_WAIT, session.close()).await;

        let Tally { confirmed, refused, unsent, unknown, gaps } = tally;
        let unsent = unsent + skipped;
        let errors = [trouble, output.failure, end].into_iter().flatten();
        let mut faults = Vec::from_iter(errors.map(|error| format!("{error:#}")));
        faults.extend(input.has_more().then(|| "the rest of standard input was not sent".into()));
        if refused + unsent + unknown > 0 {
            let counts = format!("{confirmed} confirmed, {refused} refused, {unsent} not sent, {unknown} unknown");
            faults.push(format!("not every line was confirmed: {counts}"));
        }
        faults.extend((gaps > 0).then(|| "some of the room's messages were missed".into()));
        ensure!(faults.is_empty(), "{}", faults.join("\n"));
        Ok(())
    }

    /// Returns why the room has ended, unless that was asked for here.
    async fn print_events(
        &self,
        session: &Session,
        room: &Room,
        entered: &Notify,
        output: &mut Output,
        tally: &mut Tally,
    ) -> Result<Option<anyhow::Error>> {
        let (mut lines, mut timed_out) = (String::new(), None);
        let mut print = async |lines: &mut String| {
            if !output.write(&std::mem::take(lines)).await {
                room.leave();
            }
        };
        let (mut patience, mut has_entered) = (Some((Instant::now(), self.timeout)), false);
        loop {
            let event = match room.try_next() {
                Some(event) => event,
                None => {
                    print(&mut lines).await;
                    let wait = patience.map_or(Duration::MAX, |(since, limit)| limit.saturating_sub(since.elapsed()));
                    tokio::select! {
                        biased;
                        event = room.next() => event.context("the room has ended without saying why")?,
                        () = sleep(wait) => {
                            timed_out = patience.take().map(|(_, limit)| self.explain_timeout(session, limit));
                            _ = session.abort();
                            continue;
                        }
                    }
                }
            };
            match event {
                Event::Message { from, message } => {
                    let separator = if from.is_empty() { "" } else { ": " };
                    _ = writeln!(lines, "{}{separator}{}", as_text(&from), as_text(&message));
                }
                Event::Entered { players } => {
                    (patience, has_entered) = (None, true);
                    entered.notify_one();
                    let names = Vec::from_iter(players.iter().map(|name| as_text(name)));
                    let with = if names.is_empty() { String::new() } else { format!(", with {}", names.join(", ")) };
                    tracing::info!("in room {}{with}", self.room);
                }
                Event::Joined(player) => tracing::info!("{} has joined", as_text(&player)),
                Event::Left(player) => tracing::info!("{} has left", as_text(&player)),
                Event::Away => {
                    patience = Some((Instant::now(), self.resume_timeout));
                    tracing::info!("out of touch: lines wait here until a gateway answers");
                }
                Event::Back => {
                    patience = None;
                    tracing::info!("back in touch");
                }
                Event::Gap { cause, .. } => {
                    tally.gaps += 1;
                    tracing::warn!("messages were missed here: {}", describe(cause));
                }
                Event::Fate { fate, message, .. } => tally.count(fate, &message),
                Event::Ended(end) => {
                    print(&mut lines).await;
                    return Ok(timed_out.or_else(|| self.explain_end(end, has_entered)));
                }
                _ => {}
            }
            if lines.len() >= MESSAGE_MAX {
                print(&mut lines).await;
            }
        }
    }

    fn explain(&self, error: &ConnectionError) -> String {
        let advice = self.dialling.advice(&self.servers[0], error);
        format!("{error}{}", advice.map(|advice| format!("\n{advice}")).unwrap_or_default())
    }

    fn explain_timeout(&self, session: &Session, limit: Duration) -> anyhow::Error {
        let (room, limit) = (self.room, humantime::format_duration(limit));
        let cause = session.last_failure().map(|(at, error)| format!(": {at}: {}", self.explain(&error)));
        anyhow!("no gateway has let the player into room {room} within {limit}{}", cause.unwrap_or_default())
    }

    fn explain_end(&self, end: End, has_entered: bool) -> Option<anyhow::Error> {
        let cause = match end {
            End::Left if has_entered => return None,
            End::Left | End::Closed => "stopped before the room had answered, so messages may have been missed".into(),
            End::Disconnected(error) => self.explain(&error),
            end => end.to_string(),
        };
        Some(anyhow!("{} room {}: {cause}", if has_entered { "no longer in" } else { "cannot enter" }, self.room))
    }
}

impl Tally {
    fn count(&mut self, fate: Fate, line: &[u8]) {
        let (count, what) = match fate {
            Fate::Confirmed => return self.confirmed += 1,
            Fate::Refused => (&mut self.refused, "refused"),
            Fate::Expired => (&mut self.unsent, "not sent"),
            Fate::Unknown => (&mut self.unknown, "perhaps not heard"),
        };
        *count += 1;
        tracing::warn!("{what}: {}", as_text(line));
    }
}

fn describe(cause: GapCause) -> &'static str {
    match cause {
        GapCause::LogLost => "the room has begun again",
        GapCause::Unread => "standard output was too slow",
        _ => "the room no longer keeps them",
    }
}

/// `skipped` counts the lines that were read and that the room has not taken.
async fn publish_lines(room: &Room, input: &mut Input, skipped: &mut u64) -> Result<()> {
    for number in 1u64.. {
        let Some(line) = input.line(number == 1).await.context("cannot read standard input")? else { break };
        *skipped += 1;
        match room.publish_or_wait(line).await {
            Ok(_) => *skipped -= 1,
            Err(error @ PublishError::TooLong) => tracing::warn!("line {number} is not sent: {error}"),
            Err(PublishError::Ended(_)) => break,
            Err(error) => bail!(error),
        }
    }
    Ok(())
}

/// Escapes whatever could begin a line, drive a terminal or reorder what is shown, and what is not UTF-8.
fn as_text(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for char in chunk.valid().chars() {
            match char {
                '\t' => text.push(char),
                '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => text.extend(char.escape_default()),
                _ if char.is_control() => text.extend(char.escape_default()),
                _ => text.push(char),
            }
        }
        _ = write!(text, "{}", chunk.invalid().escape_ascii());
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peers_text_stays_text() {
        assert_eq!(as_text("naïve \"🐙\"\tC:\\x".as_bytes()), "naïve \"🐙\"\tC:\\x");
        assert_eq!(as_text(b"a\nAda: b\r\x1b[2J\xff"), r"a\nAda: b\r\u{1b}[2J\xff");
        assert_eq!(as_text("\u{9b}\u{202e}".as_bytes()), r"\u{9b}\u{202e}");
    }
}
