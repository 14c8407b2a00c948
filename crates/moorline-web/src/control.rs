//! The control streams (RFC 9114 6.2.1): our settings, and the peer's.

use crate::codes::{self, Violation};
use crate::messages::SECTION_LEN_MAX;
use crate::records::{self, GOAWAY, Records, SETTINGS, put_varint, record};
use moorline_core::Side;
use moorline_core::wire::Reader;

const MAX_FIELD_SECTION_SIZE: u64 = 0x06;
/// RFC 9220 5.
const ENABLE_CONNECT_PROTOCOL: u64 = 0x08;
/// RFC 9297 2.1.1.
const H3_DATAGRAM: u64 = 0x33;
/// The settings that announce drafts 02 and 07, with one session. Our client speaks only these.
const DIALECTS: [u64; 2] = [0x2b60_3742, 0xc671_706a];
/// Those of drafts 13 and 14, 15 and 16, and 17. They need RESET_STREAM_AT, which a server with a layer offers.
const LATER_DIALECTS: [u64; 3] = [WT_MAX_SESSIONS, 0x2c7c_f000, 0x20b8_933b];
const WT_MAX_SESSIONS: u64 = 0x14e9_cd29;
const WT_INITIAL_MAX_DATA: u64 = 0x2b61;

const CANCEL_PUSH: u64 = 0x03;
const MAX_PUSH_ID: u64 = 0x0d;
pub const SETTINGS_LEN_MAX: usize = 1024;

/// All that we send on our control stream. QPACK's table has no room by default, so it needs no streams (RFC 9204 4.2).
pub fn greeting(side: Side) -> Vec<u8> {
    let dialects = DIALECTS.into_iter().chain(LATER_DIALECTS.into_iter().filter(|_| side == Side::Server));
    let switches = [ENABLE_CONNECT_PROTOCOL, H3_DATAGRAM].into_iter().chain(dialects).map(|name| [name, 1]);
    let mut settings = Vec::new();
    switches
        .flatten()
        .chain([MAX_FIELD_SECTION_SIZE, SECTION_LEN_MAX as u64])
        .for_each(|it| put_varint(&mut settings, it));
    [&[crate::prefix::CONTROL as u8][..], &record(SETTINGS, &settings)].concat()
}

/// What the peer's settings allow.
#[derive(Clone, Copy)]
pub struct Settings {
    pub has_datagrams: bool,
    /// Only a server has to say so.
    pub takes_sessions: bool,
    /// It knows the flow control of sessions.
    pub counts_credit: bool,
}

impl Settings {
    fn parse(value: &[u8]) -> Result<Self, Violation> {
        let (mut reader, mut settings) = (Reader::new(value), Vec::new());
        while !reader.is_empty() {
            let setting = reader.varint().zip(reader.varint());
            settings.push(setting.ok_or(Violation(codes::FRAME_ERROR, "SETTINGS ends within a setting"))?);
        }
        // RFC 9114 7.2.4.1.
        if settings.iter().any(|setting| matches!(setting, (0 | 2..=5, _) | (H3_DATAGRAM, 2..))) {
            return Err(Violation(codes::SETTINGS_ERROR, "a setting that HTTP/3 forbids"));
        }
        let is_on = |name| settings.iter().any(|setting| setting.0 == name && setting.1 > 0);
        let takes_sessions = is_on(ENABLE_CONNECT_PROTOCOL) && DIALECTS.into_iter().any(is_on);
        let counts_credit = is_on(WT_MAX_SESSIONS) || is_on(WT_INITIAL_MAX_DATA);
        Ok(Self { has_datagrams: is_on(H3_DATAGRAM), takes_sessions, counts_credit })
    }
}

/// The peer's control stream.
#[derive(Default)]
pub struct Control {
    pub frames: Records,
    pub settings: Option<Settings>,
}

impl Control {
    /// Takes what it can from the front of `data`. Returns whether that had a GOAWAY.
    pub fn read(&mut self, data: &mut &[u8]) -> Result<bool, Violation> {
        let mut is_going_away = false;
        while let Some((kind, value)) = self.frames.next(data, |kind| (kind == SETTINGS).then_some(SETTINGS_LEN_MAX))? {
            match (kind, self.settings) {
                (SETTINGS, None) => self.settings = Some(Settings::parse(value)?),
                (_, None) => return Err(Violation(codes::MISSING_SETTINGS, "the first frame is not SETTINGS")),
                (GOAWAY, _) => is_going_away = true,
                (CANCEL_PUSH | MAX_PUSH_ID, _) => {}
                _ if records::is_known_frame(kind) => {
                    return Err(Violation(codes::FRAME_UNEXPECTED, "a frame that a control stream cannot carry"));
                }
                _ => {}
            }
        }
        Ok(is_going_away)
    }
}
