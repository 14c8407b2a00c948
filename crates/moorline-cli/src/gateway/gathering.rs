//! Brings the members of a busy room onto one partition, so that its messages never cross cores.

use moorline::{Group, Instant, StreamId, Turn};

/// A move costs about as much as three messages, so only a phone that sends this many within
/// [`BUSY_SPAN_MS`] follows its room.
const BUSY_MESSAGES: u8 = 8;
const BUSY_SPAN_MS: u32 = 2000;

/// A larger room stays spread out, so that every core shares its fan-out.
const GATHERED_MAX: usize = 16;

/// One phone's part in that.
#[derive(Default)]
pub struct Gathering {
    /// The low bits of the stream whose room it follows. A phone in two busy rooms keeps to one.
    followed: u16,
    messages: u8,
    since_ms: u32,
    pub is_busy: bool,
}

impl Gathering {
    /// Notes that the phone has sent to `room`.
    pub fn on_message(&mut self, connection: &mut Turn<'_>, stream: StreamId, room: &Group) {
        let Instant(now_us) = connection.now();
        let (now_ms, stream) = ((now_us / 1000) as u32, stream.index() as u16);
        if now_ms.wrapping_sub(self.since_ms) > BUSY_SPAN_MS {
            *self = Self { followed: stream, messages: 0, since_ms: now_ms, is_busy: false };
        }
        self.messages += u8::from(stream == self.followed);
        if self.messages == BUSY_MESSAGES {
            (self.messages, self.since_ms, self.is_busy) = (0, now_ms, true);
            if let Some(home) = room.home().filter(|_| room.members() <= GATHERED_MAX) {
                connection.move_to(home);
            }
        }
    }
}
