//! Harbor's echo, tick and download streams and three more kinds, with every call and result noted.
//! Each stream is parked with its progress at every wait, so that a successor can go on with it.
//!
//! | first byte | what it does |
//! |---|---|
//! | `X` | Like a download, but drops the stream unfinished. |
//! | `C` | Like a download, and then closes the connection without waiting. An odd length is left unfinished. |
//! | `S` | Reads everything, late, and sends nothing. |

use crate::progress::{Progress, Stage};
use audit_record::{Log, json, unix_time};
use bytes::{Buf, Bytes};
use moorline::{Connection, ConnectionError, Moved, Park, Parked, ReadError, RecvStream, SendError, SendStream};
use std::task::Poll;
use std::time::Duration;
use tokio::time::sleep;

pub const DROPPED_CODE: u64 = 13;
pub const SINK_DELAY: Duration = Duration::from_millis(200);
const CLOSE_CODE: u64 = 7;

type Halves = (SendStream, RecvStream);

pub async fn attend(connection: Connection, log: Log) {
    let Ok(stay) = connection.stay().await else { return };
    if connection.saved().is_empty() {
        log.mark("up");
        stay.save("up");
    }
    drop(stay);
    while let Ok((send, recv)) = connection.accept_bi().await {
        let (progress, stream_log) = (Progress::decode(send.saved()), log.stream(send.id().0));
        tokio::spawn(serve(connection.clone(), log, Stream { halves: Some((send, recv)), log: stream_log, progress }));
    }
    let error = connection.closed().await;
    let (how, code) = match error {
        ConnectionError::Moved => return,
        ConnectionError::Closed { delivered: true } => ("closed_delivered", None),
        ConnectionError::Closed { delivered: false } => ("closed", None),
        ConnectionError::PeerClosed { code, .. } => ("peer_closed", Some(code)),
        ConnectionError::Reset => ("reset", None),
        ConnectionError::TimedOut => ("timeout", None),
        _ => ("error", None),
    };
    log.note("end", json!({"how": how, "code": code, "text": error.to_string()}));
}

async fn serve(connection: Connection, log: Log, mut stream: Stream) -> Result<(), Moved> {
    if stream.progress.stage == Stage::Serving {
        match answer(&mut stream).await {
            Ok(()) if stream.progress.header[0] != b'X' => finish(&connection, log, &mut stream),
            Err(Failure::Moved) => return Err(Moved),
            Err(Failure::Send(error)) => stream.end(Err(error)),
            // Its reader has come to the end, so nothing is left but to drop both halves.
            Ok(()) | Err(Failure::Read) => {
                stream.log.outcome("send_end", "reset", Some(DROPPED_CODE));
                return Ok(());
            }
        }
    }
    // What has arrived is still read, whatever became of the other half.
    while stream.progress.stage != Stage::Noted || !stream.progress.has_read_all {
        let (delivery, is_noted) = (stream.halves().0.delivery(), stream.progress.stage == Stage::Noted);
        let has_read_all = stream.progress.has_read_all;
        let mut parked = stream.park();
        let outcome = tokio::select! {
            () = parked.readable(1), if !has_read_all => None,
            outcome = delivery, if !is_noted => Some(outcome),
        };
        stream.resume(parked).await?;
        match outcome {
            Some(outcome) => stream.end(outcome),
            None => _ = stream.read(),
        }
    }
    Ok(())
}

fn finish(connection: &Connection, log: Log, stream: &mut Stream) {
    let (is_closing, mut finished) = (stream.progress.header[0] == b'C', Ok(()));
    stream.progress.stage = Stage::Finished;
    if !is_closing || stream.progress.header[8].is_multiple_of(2) {
        stream.log.mark("finish");
        finished = stream.halves().0.finish();
    }
    if is_closing {
        log.note("close", json!({"code": CLOSE_CODE}));
        drop(connection.close(CLOSE_CODE, ""));
    }
    if finished.is_err() {
        stream.end(finished);
    }
}

async fn read_header(stream: &mut Stream) -> Result<Vec<u8>, Failure> {
    while stream.progress.header.len() < header_length(stream.progress.header.first()) {
        let data = stream.next().await?.ok_or(Failure::Read)?;
        let header = &mut stream.progress.header;
        header.extend(data);
        let rest = header.split_off(header_length(header.first()).min(header.len()));
        stream.progress.began_ns = unix_time().as_nanos() as u64;
        if stream.progress.header.first() == Some(&b'E') {
            stream.offer(rest.into());
        }
    }
    Ok(stream.progress.header.clone())
}

async fn answer(stream: &mut Stream) -> Result<(), Failure> {
    let number = |bytes: &[u8]| bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
    let header = read_header(stream).await?;
    stream.flush().await?;
    match header[0] {
        b'E' => echo(stream).await,
        b'T' => ticks(stream, number(&header[1..5]), number(&header[5..])).await,
        b'S' => {
            let parked = stream.park();
            sleep(SINK_DELAY).await;
            stream.resume(parked).await?;
            stream.drain().await
        }
        _ if stream.progress.offered > 0 => Ok(()),
        _ => {
            stream.drain().await?;
            stream.progress.offered = 1;
            stream.send(pattern(number(&header[1..])).into()).await
        }
    }
}

fn header_length(kind: Option<&u8>) -> usize {
    match kind {
        Some(b'T') => 7,
        Some(b'D' | b'X' | b'C') => 9,
        _ => 1,
    }
}

fn pattern(length: u64) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

async fn echo(stream: &mut Stream) -> Result<(), Failure> {
    while let Some(data) = stream.next().await? {
        stream.send(data).await?;
    }
    Ok(())
}

async fn ticks(stream: &mut Stream, period_ms: u64, size: u64) -> Result<(), Failure> {
    loop {
        let sequence = stream.progress.offered;
        let due = Duration::from_nanos(stream.progress.began_ns) + Duration::from_millis(sequence * period_ms);
        if sequence > 0 {
            let mut parked = stream.park();
            let is_readable = tokio::time::timeout(due.saturating_sub(unix_time()), parked.readable(1)).await.is_ok();
            stream.resume(parked).await?;
            if is_readable {
                match stream.read()? {
                    Some(_) => continue,
                    None => return Ok(()),
                }
            }
        }
        stream.halves().0.try_send(&[]).map_err(Failure::Send)?;
        let stamp = unix_time().as_nanos() as u64;
        stream.progress.offered += 1;
        stream.send([&sequence.to_be_bytes()[..], &stamp.to_be_bytes(), &pattern(size - 16)].concat().into()).await?;
    }
}

enum Failure {
    Read,
    Send(SendError),
    Moved,
}

impl From<Moved> for Failure {
    fn from(_: Moved) -> Self {
        Self::Moved
    }
}

struct Stream {
    /// `None` while they are parked.
    halves: Option<Halves>,
    log: Log,
    progress: Progress,
}

impl Stream {
    fn halves(&mut self) -> &mut Halves {
        self.halves.as_mut().expect("they were resumed")
    }

    fn park(&mut self) -> Parked<Halves> {
        self.halves.take().expect("they were resumed").park(self.progress.encode())
    }

    async fn resume(&mut self, parked: Parked<Halves>) -> Result<(), Moved> {
        self.halves = Some(parked.resume().await?);
        Ok(())
    }

    fn offer(&mut self, data: Bytes) {
        // Noted first, so that the record of a killed process still bounds what it can have sent.
        self.log.note("offer", json!({"n": data.len()}));
        self.progress.unsent = data;
    }

    async fn flush(&mut self) -> Result<(), Failure> {
        while !self.progress.unsent.is_empty() {
            let unsent = self.progress.unsent.clone();
            let taken = self.halves().0.try_send(&unsent).map_err(Failure::Send)?;
            if taken > 0 {
                self.log.note("sent", json!({"n": taken}));
                self.progress.unsent.advance(taken);
            } else {
                self.halves = Some(self.park().when_writable(unsent.len()).await?);
            }
        }
        Ok(())
    }

    async fn send(&mut self, data: Bytes) -> Result<(), Failure> {
        self.offer(data);
        self.flush().await
    }

    fn end(&mut self, outcome: Result<(), SendError>) {
        self.progress.stage = Stage::Noted;
        match outcome {
            Ok(()) => self.log.outcome("send_end", "delivered", None),
            Err(SendError::Stopped(code)) => self.log.outcome("send_end", "stopped", Some(code)),
            Err(SendError::Connection(_)) => self.log.outcome("send_end", "connection", None),
            Err(other) => self.log.outcome("send_end", &format!("{other:?}"), None),
        }
    }

    /// Call it once the stream is readable.
    fn read(&mut self) -> Result<Option<Bytes>, Failure> {
        let Poll::Ready(result) = self.halves().1.try_recv() else { panic!("a readable stream had nothing") };
        self.progress.has_read_all = !matches!(result, Ok(Some(_)));
        match &result {
            Ok(Some(data)) => self.log.checksum("got", data),
            Ok(None) => self.log.outcome("recv_end", "fin", None),
            Err(ReadError::Reset(code)) => self.log.outcome("recv_end", "reset", Some(*code)),
            Err(ReadError::Connection(_)) => self.log.outcome("recv_end", "connection", None),
            Err(other) => self.log.outcome("recv_end", &format!("{other:?}"), None),
        }
        result.map_err(|_| Failure::Read)
    }

    async fn next(&mut self) -> Result<Option<Bytes>, Failure> {
        self.halves = Some(self.park().when_readable(1).await?);
        self.read()
    }

    async fn drain(&mut self) -> Result<(), Failure> {
        while !self.progress.has_read_all {
            self.next().await?;
        }
        Ok(())
    }
}
