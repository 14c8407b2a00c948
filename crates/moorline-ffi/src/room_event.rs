//! A room's events, as flat structures.

use crate::status::Status;
use moorline::Bytes;
use moorline_rooms::{End, Event, GapCause};

/// Later releases may add more, so ignore those that you do not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum RoomEventKind {
    /// The member is in the room. This comes once, ahead of anything that it hears. `count` PRESENT events follow.
    Entered = 1,
    /// `player` is present at the place of the ENTERED or GAP before.
    Present = 2,
    /// Another member's message is in the buffer. All hear them in one order, each once. `player` is the sender, or
    /// empty if the room does not name it.
    Message = 3,
    /// `player` has come.
    Joined = 4,
    /// `player` has gone. A player who only changes gateway does not.
    Left = 5,
    /// `fate` is what became of the member's own message `ticket`, which is in the buffer. Each gets one. A
    /// confirmation comes at the message's place in the room's order, unless that is in a gap.
    Fate = 6,
    /// Another member's brief message was skipped, since its lifetime had passed.
    Stale = 7,
    /// The gateway is silent or gone. Go on publishing: messages wait, and nothing is missed unless a GAP says so.
    Away = 8,
    /// The member is in touch again.
    Back = 9,
    /// Entries were missed here, for the cause in `gap`. Fetch the room's state. `count` PRESENT events follow.
    Gap = 10,
    /// The last event, after every fate. `status` says why, and is OK only for the member's own leave. Free the room
    /// afterwards.
    Ended = 11,
}

/// What became of a member's own message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum Fate {
    /// The event is of another kind.
    None = 0,
    /// The room's log has it, once. That is in the memory of each of the log's copies, and not on a disk.
    Confirmed = 1,
    /// The server said no, and nobody hears it.
    Refused = 2,
    /// Nobody hears it: its lifetime passed, or the room ended, before the log had it.
    Expired = 3,
    /// Others may or may not have heard it, and nobody can say any more. It is not sent again.
    Unknown = 4,
}

/// Why entries were missed. Later releases may add more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum Gap {
    /// The event is of another kind.
    None = 0,
    /// The room no longer keeps them.
    HistoryGone = 1,
    /// The room has begun again, since its log was lost or forgotten.
    LogLost = 2,
    /// The member was leaving with its inbox full, and no event was taken for 3 s.
    Unread = 3,
}

/// A place in a room's order. An epoch of 0 means none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Position {
    pub epoch: u64,
    pub index: u64,
}

/// Set `size` to its sizeof. Later releases only add fields at the end.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct RoomEvent {
    pub size: u32,
    pub kind: RoomEventKind,
    pub status: Status,
    pub fate: Fate,
    pub gap: Gap,
    pub count: u32,
    /// The size of the message in the buffer, or 0.
    pub length: u32,
    pub player_length: u32,
    pub ticket: u64,
    /// The place after this event. Store it with a snapshot of the game, and a late joiner can begin there.
    pub position: Position,
    /// The bytes that the server's login named the player by, and a zero.
    pub player: [u8; 256],
}

impl RoomEvent {
    /// cbindgen:ignore
    pub const SIZE_MIN: usize = size_of::<Self>();

    pub fn new(kind: RoomEventKind, name: &[u8], position: Position) -> Self {
        let mut player = [0; 256];
        player[..name.len()].copy_from_slice(name);
        Self {
            size: 0,
            kind,
            status: Status::Ok,
            fate: Fate::None,
            gap: Gap::None,
            count: 0,
            length: 0,
            player_length: name.len() as u32,
            ticket: 0,
            position,
            player,
        }
    }

    /// With what goes in the host's buffer, and the players who are to follow.
    pub fn of(event: &Event, position: Position) -> (Self, &[u8], &[Bytes]) {
        use RoomEventKind as Kind;
        let plain = |kind| Self::new(kind, &[], position);
        let (flat, message, players): (_, &[u8], &[Bytes]) = match event {
            Event::Entered { players } => (plain(Kind::Entered), &[], players),
            Event::Message { from, message } => (Self::new(Kind::Message, from, position), message, &[]),
            Event::Joined(player) => (Self::new(Kind::Joined, player, position), &[], &[]),
            Event::Left(player) => (Self::new(Kind::Left, player, position), &[], &[]),
            &Event::Fate { ticket, fate, ref message } => {
                (Self { ticket, fate: fate.into(), ..plain(Kind::Fate) }, message, &[])
            }
            Event::Stale => (plain(Kind::Stale), &[], &[]),
            Event::Away => (plain(Kind::Away), &[], &[]),
            Event::Back => (plain(Kind::Back), &[], &[]),
            Event::Gap { cause, players } => (Self { gap: (*cause).into(), ..plain(Kind::Gap) }, &[], players),
            Event::Ended(End::Left) => (plain(Kind::Ended), &[], &[]),
            Event::Ended(end) => {
                (Self { status: crate::edge::remember(end.clone().into()), ..plain(Kind::Ended) }, &[], &[])
            }
            _ => unreachable!("a new event needs a kind"),
        };
        (Self { length: message.len() as u32, count: players.len() as u32, ..flat }, message, players)
    }
}

impl From<moorline_rooms::Fate> for Fate {
    fn from(fate: moorline_rooms::Fate) -> Self {
        match fate {
            moorline_rooms::Fate::Confirmed => Self::Confirmed,
            moorline_rooms::Fate::Refused => Self::Refused,
            moorline_rooms::Fate::Expired => Self::Expired,
            moorline_rooms::Fate::Unknown => Self::Unknown,
        }
    }
}

impl From<GapCause> for Gap {
    fn from(cause: GapCause) -> Self {
        match cause {
            GapCause::LogLost => Self::LogLost,
            GapCause::Unread => Self::Unread,
            _ => Self::HistoryGone,
        }
    }
}
