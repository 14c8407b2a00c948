//! `moorline room`: standard input's lines go to a room, and its messages come out as lines.

use crate::dialling::Dialling;
use anyhow::{Context, Result, anyhow, bail, ensure};
use moorline::{Client, ConnectionError};
use moorline_rooms::wire::{MESSAGE_MAX, PLAYER_MAX};
use moorline_rooms::{End, Event, Fate, GapCause, PublishError, Room, Session, SessionConfig, Start};
use std::convert::Infallible;
use std::fmt::Write;
use std::process::ExitCode;
use std::time::Duration;
use tokio::io::{self, AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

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
    // A read of standard input cannot be cancelled, so do not wait for it.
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
        let speak = async {
            let say_all = async {
                trouble = publish_lines(room, &mut skipped).await.err();
                if self.stay && trouble.is_none() {
                    std::future::pending().await
                }
            };
            let is_stopped = tokio::select! { () = say_all => false, () = stop() => true };
            if !is_stopped {
                // To leave at once would skip messages if standard output is slow.
                tokio::select! { () = room.decided() => {}, () = stop() => {} }
            }
            room.leave();
            stop().await;
            _ = session.abort();
            std::future::pending::<Infallible>().await
        };
        let end = tokio::select! {
            end = self.print_events(session, room, &mut tally) => end?,
            never = speak => match never {},
        };
        // Every fate has been counted, so only the connection is left to end.
        _ = tokio::time::timeout(Duration::from_secs(1), session.close()).await;

        let Tally { confirmed, refused, unsent, unknown, gaps } = tally;
        let unsent = unsent + skipped;
        let mut faults = Vec::from_iter(trouble.into_iter().chain(end).map(|error| format!("{error:#}")));
        if refused + unsent + unknown > 0 {
            let counts = format!("{confirmed} confirmed, {refused} refused, {unsent} not sent, {unknown} unknown");
            faults.push(format!("not every line was confirmed: {counts}"));
        }
        faults.extend((gaps > 0).then(|| "some of the room's messages were missed".into()));
        ensure!(faults.is_empty(), "{}", faults.join("\n"));
        Ok(())
    }

    /// Returns why the room has ended, unless that was asked for here.
    async fn print_events(&self, session: &Session, room: &Room, tally: &mut Tally) -> Result<Option<anyhow::Error>> {
        let (mut stdout, mut lines, mut timed_out) = (io::stdout(), String::new(), None);
        let (mut patience, mut has_entered) = (Some((Instant::now(), self.timeout)), false);
        loop {
            let event = match room.try_next() {
                Some(event) => event,
                None => {
                    print(&mut stdout, &mut lines).await?;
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
                    print(&mut stdout, &mut lines).await?;
                    return Ok(timed_out.or_else(|| self.explain_end(end, has_entered)));
                }
                _ => {}
            }
            if lines.len() >= MESSAGE_MAX {
                print(&mut stdout, &mut lines).await?;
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
            End::Left => return None,
            End::Closed => "stopped before the room had answered, so messages may have been missed".into(),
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

async fn print(stdout: &mut io::Stdout, lines: &mut String) -> Result<()> {
    if !lines.is_empty() {
        let lines = std::mem::take(lines);
        stdout
            .write_all(lines.as_bytes())
            .await
            .and(stdout.flush().await)
            .context("cannot write to standard output")?;
    }
    Ok(())
}

/// `skipped` counts the lines that were read and that the room has not taken.
async fn publish_lines(room: &Room, skipped: &mut u64) -> Result<()> {
    let mut stdin = BufReader::new(io::stdin());
    for number in 1u64.. {
        let Some(line) = read_line(&mut stdin, number == 1).await.context("cannot read standard input")? else { break };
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

/// Of a line that is too long for a message, it keeps only enough to be too long.
async fn read_line(input: &mut (impl AsyncBufRead + Unpin), is_first: bool) -> io::Result<Option<Vec<u8>>> {
    const LEN_MAX: u64 = (BYTE_ORDER_MARK.len() + MESSAGE_MAX + "\r\n".len()) as u64;
    let mut line = Vec::new();
    let mut is_cut = async |into: &mut Vec<u8>| {
        io::Result::Ok(
            (&mut *input).take(LEN_MAX).read_until(b'\n', into).await? as u64 == LEN_MAX && !into.ends_with(b"\n"),
        )
    };
    if is_cut(&mut line).await? {
        while is_cut(&mut Vec::new()).await? {}
    }
    let line = line.strip_prefix(BYTE_ORDER_MARK).filter(|_| is_first).unwrap_or(&line);
    let text = line.strip_suffix(b"\n").map_or(line, |text| text.strip_suffix(b"\r").unwrap_or(text));
    Ok((!line.is_empty()).then(|| text.to_vec()))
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

    #[tokio::test]
    async fn lines_are_read_as_editors_save_them() {
        let (longest, longer) = ("x".repeat(MESSAGE_MAX), "y".repeat(3 * MESSAGE_MAX));
        let input = format!("\u{feff}one\r\n\n{longest}\r\n{longer}\nlast");
        let (mut input, mut lines) = (input.as_bytes(), Vec::new());
        while let Some(line) = read_line(&mut input, lines.is_empty()).await.unwrap() {
            lines.push(String::from_utf8(line).unwrap());
        }
        assert!(lines.remove(3).len() > MESSAGE_MAX);
        assert_eq!(lines, ["one", "", &longest, "last"]);
    }
}
