//! The two halves of a stream, which note every call and its result.

use crate::dial::Phone;
use crate::stack::{Failure, RESET_CODE, Receiving, Sending};
use audit_record::{Log, json};

/// Opens a stream and sends its header. `None` if the connection has ended.
pub async fn open(phone: &Phone, header: &[&[u8]]) -> Option<(Writer, Reader)> {
    let (id, send, recv) = phone.link.open().await?;
    let log = phone.log.stream(id);
    let header = header.concat();
    let position = fastrand::usize(..phone.pad.len());
    log.note("pad", json!({"start": position}));
    log.bytes("open", &header);
    let mut writer = Writer { send, log, pad: phone.pad, position, ended: false };
    writer.send(&header).await;
    Some((writer, Reader { recv, log, verbatim: matches!(header[0], b'T' | b'R') }))
}

/// `by_peer` is the word for a half that the peer has ended.
fn note_failure(log: Log, event: &str, by_peer: &str, failure: Failure) {
    match failure {
        Failure::Peer(code) => log.outcome(event, by_peer, Some(code)),
        Failure::Connection => log.outcome(event, "connection", None),
        Failure::Other(text) => log.outcome(event, &text, None),
    }
}

pub struct Writer {
    send: Box<dyn Sending>,
    log: Log,
    pad: &'static [u8],
    position: usize,
    ended: bool,
}

impl Writer {
    /// Says whether the stream is still open.
    async fn send(&mut self, mut data: &[u8]) -> bool {
        while !data.is_empty() && !self.ended {
            match self.send.send(data).await {
                Ok(taken) => {
                    self.log.note("sent", json!({"n": taken}));
                    data = &data[taken..];
                }
                Err(failure) => {
                    note_failure(self.log, "send_end", "stopped", failure);
                    self.ended = true;
                }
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
        match self.send.finish().await {
            Ok(()) => self.log.outcome("send_end", "delivered", None),
            Err(failure) => note_failure(self.log, "send_end", "stopped", failure),
        }
    }

    pub fn reset(self) {
        if !self.ended {
            self.log.outcome("send_end", "reset", Some(RESET_CODE.into()));
            self.send.reset();
        }
    }
}

pub struct Reader {
    recv: Box<dyn Receiving>,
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
        let mut total = 0;
        while total < limit {
            let data = &match self.recv.receive().await {
                Ok(Some(data)) => data,
                Ok(None) => return self.log.outcome("recv_end", "fin", None),
                Err(failure) => return note_failure(self.log, "recv_end", "reset", failure),
            };
            if self.verbatim {
                self.log.bytes("got", data)
            } else {
                self.log.checksum("got", data)
            }
            total += data.len();
        }
        self.log.outcome("recv_end", "stopped", Some(self.recv.stop().into()));
    }
}
