//! The two halves of a stream, which note every call and its result.

use crate::dial::Phone;
use audit_record::{Log, json};
use quinn::{ReadError, RecvStream, SendStream, WriteError};

const RESET_CODE: u32 = 11;
const STOP_CODE: u32 = 12;

/// Opens a stream and sends its header. `None` if the connection has ended.
pub async fn open(phone: &Phone, header: &[&[u8]]) -> Option<(Writer, Reader)> {
    let (send, recv) = phone.connection.open_bi().await.ok()?;
    let log = phone.log.stream(send.id().into());
    let header = header.concat();
    let position = fastrand::usize(..phone.pad.len());
    log.note("pad", json!({"start": position}));
    log.bytes("open", &header);
    let mut writer = Writer { send, log, pad: phone.pad, position, ended: false };
    writer.send(&header).await;
    Some((writer, Reader { recv, log, verbatim: matches!(header[0], b'T' | b'R') }))
}

pub struct Writer {
    send: SendStream,
    log: Log,
    pad: &'static [u8],
    position: usize,
    ended: bool,
}

impl Writer {
    /// Says whether the stream is still open.
    async fn send(&mut self, mut data: &[u8]) -> bool {
        while !data.is_empty() && !self.ended {
            match self.send.write(data).await {
                Ok(taken) => {
                    self.log.note("sent", json!({"n": taken}));
                    data = &data[taken..];
                }
                Err(WriteError::Stopped(code)) => self.end("stopped", Some(code.into())),
                Err(_) => self.end("connection", None),
            }
        }
        !self.ended
    }

    /// Sends the next bytes of the pad, which is a ring.
    pub async fn send_pad(&mut self, length: usize) -> bool {
        let (before, after) = self.pad.split_at(self.position);
        let data: Vec<u8> = after.iter().chain(before).take(length).copied().collect();
        self.position = (self.position + length) % self.pad.len();
        self.send(&data).await
    }

    /// Sends a room message, with its length.
    pub async fn say(&mut self, message: &[u8]) -> bool {
        self.log.bytes("say", message);
        self.send(&[&(message.len() as u16).to_be_bytes(), message].concat()).await
    }

    /// Sends FIN and waits for the outcome.
    pub async fn finish(mut self) {
        if self.ended {
            return;
        }
        self.log.mark("finish");
        _ = self.send.finish();
        match self.send.stopped().await {
            Ok(None) => self.end("delivered", None),
            Ok(Some(code)) => self.end("stopped", Some(code.into())),
            Err(_) => self.end("connection", None),
        }
    }

    pub fn reset(mut self) {
        if !self.ended {
            self.end("reset", Some(RESET_CODE.into()));
            _ = self.send.reset(RESET_CODE.into());
        }
    }

    fn end(&mut self, how: &str, code: Option<u64>) {
        self.log.outcome("send_end", how, code);
        self.ended = true;
    }
}

pub struct Reader {
    recv: RecvStream,
    log: Log,
    /// Ticks and room messages cannot be worked out, so their bytes are kept.
    verbatim: bool,
}

impl Reader {
    pub async fn read_all(self) {
        self.read_and_stop_after(usize::MAX).await;
    }

    pub async fn read_and_stop_after(mut self, limit: usize) {
        self.log.mark("reading");
        let mut buffer = vec![0; 32_768];
        let mut total = 0;
        while total < limit {
            let data = match self.recv.read(&mut buffer).await {
                Ok(Some(length)) => &buffer[..length],
                Ok(None) => return self.log.outcome("recv_end", "fin", None),
                Err(ReadError::Reset(code)) => return self.log.outcome("recv_end", "reset", Some(code.into())),
                Err(_) => return self.log.outcome("recv_end", "connection", None),
            };
            if self.verbatim {
                self.log.bytes("got", data)
            } else {
                self.log.checksum("got", data)
            }
            total += data.len();
        }
        self.log.outcome("recv_end", "stopped", Some(STOP_CODE.into()));
        // quinn has forgotten the stream if that read was its last.
        _ = self.recv.stop(STOP_CODE.into());
    }
}
