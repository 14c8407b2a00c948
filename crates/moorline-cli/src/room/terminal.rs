//! Standard input and output, in a form that can say at a signal what was left undone.

use anyhow::Context as _;
use moorline_rooms::wire::MESSAGE_MAX;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{self, AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, ReadBuf};
use tokio::task::{JoinHandle, spawn_blocking};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Output {
    stdout: io::Stdout,
    pub failure: Option<anyhow::Error>,
}

impl Output {
    pub fn new() -> Self {
        Self { stdout: io::stdout(), failure: None }
    }

    /// Returns false once a write has failed.
    pub async fn write(&mut self, text: &str) -> bool {
        if !text.is_empty() && self.failure.is_none() {
            let outcome = self.stdout.write_all(text.as_bytes()).await.and(self.stdout.flush().await);
            self.failure = outcome.context("cannot write to standard output").err();
        }
        self.failure.is_none()
    }
}

pub struct Input(BufReader<Stdin>);

impl Input {
    pub fn new() -> Self {
        Self(BufReader::new(Stdin::default()))
    }

    pub async fn line(&mut self, is_first: bool) -> io::Result<Option<Vec<u8>>> {
        read_line(&mut self.0, is_first).await
    }

    /// Whether it has been given bytes that no line has returned.
    pub fn has_more(self) -> bool {
        let Stdin { is_in_line, has_ended, .. } = *self.0.get_ref();
        let has_byte = || is_readable(Some(&Timespec::default())) == Ok(true) && read(&mut [0]) == Ok(1);
        !self.0.buffer().is_empty() || !has_ended && (is_in_line || has_byte())
    }
}

/// Its thread only waits. That of tokio's would also read, and keep the bytes when the read is cancelled.
#[derive(Default)]
struct Stdin {
    wait: Option<JoinHandle<rustix::io::Result<bool>>>,
    is_in_line: bool,
    has_ended: bool,
}

fn is_readable(within: Option<&Timespec>) -> rustix::io::Result<bool> {
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(&std::io::stdin(), PollFlags::IN)], within))? > 0)
}

fn read(buffer: &mut [u8]) -> rustix::io::Result<usize> {
    retry_on_intr(|| rustix::io::read(std::io::stdin(), &mut *buffer))
}

impl AsyncRead for Stdin {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let wait = self.wait.get_or_insert_with(|| spawn_blocking(|| is_readable(None)));
        let outcome = ready!(Pin::new(wait).poll(context));
        self.wait = None;
        outcome??;
        let len = read(buffer.initialize_unfilled())?;
        buffer.advance(len);
        (self.has_ended, self.is_in_line) = (len == 0, !buffer.filled().ends_with(b"\n"));
        Poll::Ready(Ok(()))
    }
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

#[cfg(test)]
mod tests {
    use super::*;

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
