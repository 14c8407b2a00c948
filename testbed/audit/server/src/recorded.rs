//! Harbor's echo, tick and download streams and three more kinds, with every call and result noted.
//! Each stream's progress is saved at every `await`, so that a successor can go on with it.
//!
//! | first byte | what it does |
//! |---|---|
//! | `X` | Like a download, but drops the stream unfinished. |
//! | `C` | Like a download, and then closes the connection without waiting. An odd length is left unfinished. |
//! | `S` | Reads everything, late, and sends nothing. |

use crate::progress::{Progress, Stage};
use audit_record::{Log, json, unix_time};
use bytes::{Buf, Bytes};
use moorline::{Connection, ConnectionError, ReadError, RecvStream, SendError, SendStream};
use std::time::Duration;
use tokio::time::sleep;

pub const DROPPED_CODE: u64 = 13;
pub const SINK_DELAY: Duration = Duration::from_millis(200);
const CLOSE_CODE: u64 = 7;

pub async fn attend(connection: Connection, log: Log) {
    if connection.saved().is_empty() {
        log.mark("up");
        connection.save("up");
    }
    while let Ok((send, recv)) = connection.accept_bi().await {
        let stream_log = log.stream(send.id().0);
        let writer = Writer { progress: Progress::decode(send.saved()), send, log: stream_log };
        let reader = Reader { recv, log: stream_log, ended: false };
        tokio::spawn(connection.pausable(serve(connection.clone(), log, writer, reader)));
    }
    let error = connection.closed().await;
    let (how, code) = match error {
        ConnectionError::Closed { delivered: true } => ("closed_delivered", None),
        ConnectionError::Closed { delivered: false } => ("closed", None),
        ConnectionError::PeerClosed { code, .. } => ("peer_closed", Some(code)),
        ConnectionError::Reset => ("reset", None),
        ConnectionError::TimedOut => ("timeout", None),
        _ => ("error", None),
    };
    log.note("end", json!({"how": how, "code": code, "text": error.to_string()}));
}

async fn serve(connection: Connection, log: Log, mut writer: Writer, mut reader: Reader) {
    let Some(header) = read_header(&mut writer, &mut reader).await else { return writer.abandon() };
    let stage = writer.progress.stage;
    let outcome = if stage == Stage::Serving { answer(&header, &mut writer, &mut reader).await } else { Ok(()) };
    // What has arrived is still read, whatever became of the other half.
    let read_rest = async { _ = reader.drain().await };
    let conclude = async {
        match outcome {
            _ if stage == Stage::Noted => {}
            Err(Failure::Send(error)) => writer.end(Err(error)),
            Ok(()) if header[0] != b'X' => {
                let mut finished = Ok(());
                if stage == Stage::Serving {
                    writer.reach(Stage::Finished);
                    if header[0] != b'C' || header[8] % 2 == 0 {
                        writer.log.mark("finish");
                        finished = writer.send.finish();
                    }
                    if header[0] == b'C' {
                        log.note("close", json!({"code": CLOSE_CODE}));
                        drop(connection.close(CLOSE_CODE, ""));
                    }
                }
                let outcome = if finished.is_ok() { writer.send.delivered().await } else { finished };
                writer.end(outcome);
            }
            _ => writer.abandon(),
        }
    };
    tokio::join!(read_rest, conclude);
}

async fn read_header(writer: &mut Writer, reader: &mut Reader) -> Option<Vec<u8>> {
    while writer.progress.header.len() < header_length(writer.progress.header.first()) {
        let data = reader.next().await.ok()??;
        let header = &mut writer.progress.header;
        header.extend(data);
        let rest = header.split_off(header_length(header.first()).min(header.len()));
        writer.progress.began_ns = unix_time().as_nanos() as u64;
        if writer.progress.header.first() == Some(&b'E') {
            writer.offer(rest.into());
        }
        writer.save();
    }
    Some(writer.progress.header.clone())
}

async fn answer(header: &[u8], writer: &mut Writer, reader: &mut Reader) -> Result<(), Failure> {
    let number = |bytes: &[u8]| bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
    writer.flush().await?;
    match header[0] {
        b'E' => echo(writer, reader).await,
        b'T' => ticks(writer, reader, number(&header[1..5]), number(&header[5..])).await,
        b'S' => {
            sleep(SINK_DELAY).await;
            reader.drain().await
        }
        _ if writer.progress.offered > 0 => Ok(()),
        _ => {
            reader.drain().await?;
            writer.progress.offered = 1;
            writer.send(pattern(number(&header[1..])).into()).await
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

async fn echo(writer: &mut Writer, reader: &mut Reader) -> Result<(), Failure> {
    while let Some(data) = reader.next().await? {
        writer.send(data).await?;
    }
    Ok(())
}

async fn ticks(writer: &mut Writer, reader: &mut Reader, period_ms: u64, size: u64) -> Result<(), Failure> {
    loop {
        let sequence = writer.progress.offered;
        let due = Duration::from_nanos(writer.progress.began_ns) + Duration::from_millis(sequence * period_ms);
        if sequence > 0
            && let Ok(ended) = tokio::time::timeout(due.saturating_sub(unix_time()), reader.drain()).await
        {
            return ended;
        }
        writer.send.try_send(&[]).map_err(Failure::Send)?;
        let stamp = unix_time().as_nanos() as u64;
        writer.progress.offered += 1;
        writer.send([&sequence.to_be_bytes()[..], &stamp.to_be_bytes(), &pattern(size - 16)].concat().into()).await?;
    }
}

enum Failure {
    Read,
    Send(SendError),
}

struct Writer {
    send: SendStream,
    log: Log,
    progress: Progress,
}

impl Writer {
    fn save(&mut self) {
        self.send.save(self.progress.encode());
    }

    fn reach(&mut self, stage: Stage) {
        self.progress.stage = stage;
        self.save();
    }

    fn offer(&mut self, data: Bytes) {
        // Noted first, so that the record of a killed process still bounds what it can have sent.
        self.log.note("offer", json!({"n": data.len()}));
        self.progress.unsent = data;
    }

    async fn flush(&mut self) -> Result<(), Failure> {
        loop {
            self.save();
            if self.progress.unsent.is_empty() {
                return Ok(());
            }
            let taken = self.send.send(&self.progress.unsent).await.map_err(Failure::Send)?;
            self.log.note("sent", json!({"n": taken}));
            self.progress.unsent.advance(taken);
        }
    }

    async fn send(&mut self, data: Bytes) -> Result<(), Failure> {
        self.offer(data);
        self.flush().await
    }

    fn abandon(mut self) {
        self.reach(Stage::Noted);
        self.log.outcome("send_end", "reset", Some(DROPPED_CODE));
    }

    fn end(mut self, outcome: Result<(), SendError>) {
        self.reach(Stage::Noted);
        match outcome {
            Ok(()) => self.log.outcome("send_end", "delivered", None),
            Err(SendError::Stopped(code)) => self.log.outcome("send_end", "stopped", Some(code)),
            Err(SendError::Connection(_)) => self.log.outcome("send_end", "connection", None),
            Err(other) => self.log.outcome("send_end", &format!("{other:?}"), None),
        }
    }
}

struct Reader {
    recv: RecvStream,
    log: Log,
    ended: bool,
}

impl Reader {
    async fn next(&mut self) -> Result<Option<Bytes>, Failure> {
        let result = self.recv.recv().await;
        self.ended = !matches!(result, Ok(Some(_)));
        match &result {
            Ok(Some(data)) => self.log.checksum("got", data),
            Ok(None) => self.log.outcome("recv_end", "fin", None),
            Err(ReadError::Reset(code)) => self.log.outcome("recv_end", "reset", Some(*code)),
            Err(ReadError::Connection(_)) => self.log.outcome("recv_end", "connection", None),
            Err(other) => self.log.outcome("recv_end", &format!("{other:?}"), None),
        }
        result.map_err(|_| Failure::Read)
    }

    async fn drain(&mut self) -> Result<(), Failure> {
        while !self.ended {
            self.next().await?;
        }
        Ok(())
    }
}
