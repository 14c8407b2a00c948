//! The CONNECT request's stream: its headers, and then capsules within DATA frames (RFC 9297 3).

use crate::codes::{self, Violation};
use crate::messages::SECTION_LEN_MAX;
use crate::records::{self, DATA, HEADERS, Records, put_varint, record};

const CLOSE_SESSION: u64 = 0x2843;
const DRAIN_SESSION: u64 = 0x78ae;
/// WT_MAX_DATA, and WT_MAX_STREAMS for each direction.
const LIMITS: [u64; 3] = [0x190b_4d3d, 0x190b_4d3f, 0x190b_4d40];
/// The most that a count of streams can be.
const LIMIT_MAX: u64 = 1 << 60;
/// A code and a reason.
const CLOSE_LEN_MAX: usize = 4 + 1024;

const UNEXPECTED: Violation = Violation(codes::FRAME_UNEXPECTED, "a frame that a request cannot carry there");

/// The transport has cut the reason to less than the draft allows.
pub fn close(code: u64, reason: &str) -> Vec<u8> {
    record(DATA, &record(CLOSE_SESSION, &[&codes::capped(code).to_be_bytes(), reason.as_bytes()].concat()))
}

pub fn drain() -> Vec<u8> {
    record(DATA, &record(DRAIN_SESSION, &[]))
}

/// A lone session needs only QUIC's flow control, so we announce none of the draft's, and a client must then ignore this.
/// But Safari is reported to send nothing without it (journal/reliable-reset.md).
pub fn all_credit() -> Vec<u8> {
    let mut most = Vec::new();
    put_varint(&mut most, LIMIT_MAX);
    LIMITS.map(|limit| record(DATA, &record(limit, &most))).concat()
}

/// What the peer's capsules have said.
#[derive(Default)]
pub struct News {
    pub is_draining: bool,
    pub close: Option<(u32, String)>,
}

/// The peer's half.
#[derive(Default)]
pub struct RequestStream {
    pub frames: Records,
    pub capsules: Records,
    /// The start of a capsule that goes on in the next frame.
    pub partial: Box<[u8]>,
}

impl RequestStream {
    /// Takes frames from the front of `data`, up to the first HEADERS, and returns its field section.
    pub fn read_headers<'a>(&mut self, data: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Violation> {
        while let Some((kind, value)) = self.frames.next(data, |kind| (kind == HEADERS).then_some(SECTION_LEN_MAX))? {
            match kind {
                HEADERS => return Ok(Some(value)),
                _ if records::is_known_frame(kind) => return Err(UNEXPECTED),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Takes what it can from the front of `data`, and stops at a close.
    pub fn read_capsules(&mut self, data: &mut &[u8]) -> Result<News, Violation> {
        let mut news = News::default();
        while news.close.is_none()
            && let Some((kind, value)) = self.frames.next(data, |_| None)?
        {
            match kind {
                DATA => self.on_data(value, &mut news)?,
                // RFC 9114 4.4.
                _ if records::is_known_frame(kind) => return Err(UNEXPECTED),
                _ => {}
            }
        }
        Ok(news)
    }

    fn on_data(&mut self, data: &[u8], news: &mut News) -> Result<(), Violation> {
        let joined = [&self.partial[..], data].concat();
        let (rest, len_max) = (&mut &joined[..], |kind| (kind == CLOSE_SESSION).then_some(CLOSE_LEN_MAX));
        while news.close.is_none()
            && let Some((kind, value)) = self.capsules.next(rest, len_max)?
        {
            news.is_draining |= kind == DRAIN_SESSION;
            if kind == CLOSE_SESSION {
                let (code, reason) =
                    value.split_first_chunk().ok_or(Violation(codes::MESSAGE_ERROR, "a close with no code"))?;
                news.close = Some((u32::from_be_bytes(*code), String::from_utf8_lossy(reason).into()));
            }
        }
        self.partial = if news.close.is_none() { Box::from(*rest) } else { Box::default() };
        Ok(())
    }
}
