//! Harbor's echo, tick and download streams and three more kinds, with every call and result noted.
//!
//! | first byte | what it does |
//! |---|---|
//! | `X` | Like a download, but drops the stream unfinished. |
//! | `C` | Like a download, and then closes the connection without waiting. |
//! | `S` | Reads everything, late, and sends nothing. |

use audit_record::{Log, json, unix_time};
use moorline::{Connection, ConnectionError, ReadError, RecvStream, SendError, SendStream};
use std::time::Duration;
use tokio::time::sleep;

pub const DROPPED_CODE: u64 = 13;
pub const SINK_DELAY: Duration = Duration::from_millis(200);
const CLOSE_CODE: u64 = 7;

pub async fn attend(connection: Connection, log: Log) {
    log.mark("up");
    while let Ok((send, recv)) = connection.accept_bi().await {
        let stream_log = log.stream(send.id().0);
        let (writer, reader) = (Writer { send, log: stream_log }, Reader { recv, log: stream_log, ended: false });
        tokio::spawn(serve(connection.clone(), log, writer, reader));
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
    let mut received = Vec::new();
    while received.len() < header_length(received.first()) {
        match reader.next().await {
            Ok(Some(data)) => received.extend(data),
            _ => return writer.abandon(),
        }
    }
    let (header, rest) = received.split_at(header_length(received.first()));
    let number = |bytes: &[u8]| bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
    let outcome = match header[0] {
        b'E' => echo(&mut writer, &mut reader, rest).await,
        b'T' => ticks(&mut writer, &mut reader, number(&header[1..5]), number(&header[5..])).await,
        b'S' => {
            sleep(SINK_DELAY).await;
            reader.drain().await
        }
        _ => match reader.drain().await {
            Ok(()) => writer.send(&pattern(number(&header[1..]))).await,
            failed => failed,
        },
    };
    // What has arrived is still read, whatever became of the other half.
    let read_rest = async { _ = reader.drain().await };
    let conclude = async {
        match outcome {
            Err(Failure::Send(error)) => writer.end(Err(error)),
            Ok(()) if header[0] != b'X' => {
                writer.log.mark("finish");
                let finished = writer.send.finish();
                if header[0] == b'C' {
                    log.note("close", json!({"code": CLOSE_CODE}));
                    drop(connection.close(CLOSE_CODE, ""));
                }
                let outcome = if finished.is_ok() { writer.send.delivered().await } else { finished };
                writer.end(outcome);
            }
            _ => writer.abandon(),
        }
    };
    tokio::join!(read_rest, conclude);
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

async fn echo(writer: &mut Writer, reader: &mut Reader, first: &[u8]) -> Result<(), Failure> {
    writer.send(first).await?;
    while let Some(data) = reader.next().await? {
        writer.send(&data).await?;
    }
    Ok(())
}

async fn ticks(writer: &mut Writer, reader: &mut Reader, period_ms: u64, size: u64) -> Result<(), Failure> {
    for sequence in 0u64.. {
        writer.send.try_send(&[]).map_err(Failure::Send)?;
        let stamp = unix_time().as_nanos() as u64;
        writer.send(&[&sequence.to_be_bytes()[..], &stamp.to_be_bytes(), &pattern(size - 16)].concat()).await?;
        if let Ok(ended) = tokio::time::timeout(Duration::from_millis(period_ms), reader.drain()).await {
            return ended;
        }
    }
    Ok(())
}

enum Failure {
    Read,
    Send(SendError),
}

struct Writer {
    send: SendStream,
    log: Log,
}

impl Writer {
    async fn send(&mut self, mut data: &[u8]) -> Result<(), Failure> {
        // Noted first, so that the record of a killed process still bounds what it can have sent.
        self.log.note("offer", json!({"n": data.len()}));
        while !data.is_empty() {
            let taken = self.send.send(data).await.map_err(Failure::Send)?;
            self.log.note("sent", json!({"n": taken}));
            data = &data[taken..];
        }
        Ok(())
    }

    fn abandon(self) {
        self.log.outcome("send_end", "reset", Some(DROPPED_CODE));
    }

    fn end(self, outcome: Result<(), SendError>) {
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
    async fn next(&mut self) -> Result<Option<moorline::Bytes>, Failure> {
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
