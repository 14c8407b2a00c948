//! The frames of `crates/moorline-rooms/PROTOCOL.md`, with parsing and writing side by side.
//!
//! Parsers take untrusted bytes, never panic, and borrow from their input. Writers panic on a field that is past its
//! limit, so check what an application gives against the limits here.

use moorline_core::wire::{Reader, Writer};

/// The version that this crate speaks.
pub const VERSION: u64 = 1;
/// The version of a HELLO that only asks whether the gateway is alive, and whether it drains.
pub const PROBE: u64 = 0;
/// What a phone sends first on each stream of this protocol. Any other stream is the application's own.
pub const MARK: [u8; 4] = *b"\xf7rom";

/// The longest message, request or token, in bytes.
pub const MESSAGE_MAX: usize = 64 << 10;
/// The longest name of a player, in bytes.
pub const PLAYER_MAX: usize = 255;
/// The longest body of a phone's frame.
pub const UP_BODY_MAX: usize = MESSAGE_MAX + 16;
/// The longest body of a gateway's frame, which bounds an answer and a list of players.
pub const DOWN_BODY_MAX: usize = 1 << 20;

/// The code of a close, a reset or a stop that means "try again". A phone takes a stream's other codes the same way.
pub const CODE_AGAIN: u64 = 0;
/// The code of a close for a frame that is malformed or out of place.
pub const CODE_BROKEN: u64 = 2;
/// The code of a reset that means "ask again later". It is an answer, so the phone does not leave the gateway for it.
pub const CODE_LATER: u64 = 4;

/// A place in a room's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Position {
    /// Names the room's log, and is never 0. Another epoch's indexes have nothing to do with this one's.
    pub epoch: u64,
    /// How many entries come before this place. It is below 2^62.
    pub index: u64,
}

/// Why a gateway ends a room, or turns down a login or a request. The phone does not try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The phone asked to leave.
    Left = 0,
    /// The server's application said no.
    Denied = 1,
    /// The same player has joined from elsewhere.
    Replaced = 2,
    /// The server's application removed the player.
    Kicked = 3,
    /// It would pass one of the server's limits.
    Full = 4,
    /// The gateway does not speak the login's version.
    Version = 5,
}

/// Asks for the player's seat in a room, and fences every earlier stream of that seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Join {
    /// The room's number.
    pub room: u64,
    /// Higher than in any earlier join of this instance in this room. Its bits above [`TRY_BITS`] name the membership.
    pub attempt: u64,
    /// This member has never been welcomed, and so has published nothing.
    pub is_first: bool,
    /// Where to hear from.
    pub from: Start,
}

/// The low bits of an attempt, which count one membership's JOINs from 0.
pub const TRY_BITS: u32 = 32;

impl Join {
    /// The attempt with which this membership began. A seat whose attempt is not lower belongs to the same call of `join`.
    /// A phone that names no membership begins one with each attempt.
    pub fn first_attempt(&self) -> u64 {
        match self.attempt >> TRY_BITS {
            0 => self.attempt,
            membership => membership << TRY_BITS,
        }
    }
}

/// Where a member begins to hear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At its own join.
    Now,
    /// At the oldest entry that the room has kept.
    Oldest,
    /// At this position, or after a gap.
    At(Position),
}

/// The answer to a [`Join`] that the log has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Welcome<'a> {
    /// Where the entries that follow begin.
    pub position: Position,
    /// Never used twice in an epoch.
    pub seat: u64,
    /// How many of the seat's messages are in the log, refused ones too. No other earlier one ever will be.
    pub count: u64,
    /// The number, from 1, of the last of those that was refused, or 0.
    pub last_refused: u64,
    /// Whether that is not where the join has asked to begin. Only a phone that asked for a position could tell otherwise.
    pub skips: bool,
    /// Who is present at `position`. It may be empty if a join that is not a first one gets the position it asked for.
    pub players: Players<'a>,
}

/// A list of players' names, as it is on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Players<'a>(&'a [u8]);

impl<'a> Players<'a> {
    /// Writes the list into `buffer`, in place of what that held.
    pub fn collect<'n>(buffer: &'a mut Vec<u8>, names: impl IntoIterator<Item = &'n [u8]>) -> Self {
        buffer.clear();
        for name in names {
            buffer.push(name_len(name));
            buffer.extend_from_slice(name);
        }
        Self(buffer)
    }

    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        while !reader.is_empty() {
            reader.u8_prefixed()?;
        }
        Some(Self(bytes))
    }

    /// The names.
    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        let mut reader = Reader::new(self.0);
        std::iter::from_fn(move || reader.u8_prefixed())
    }
}

/// A frame from a phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Up<'a> {
    /// The login, in [`VERSION`]. `instance` is random for each session.
    Hello { instance: u64, token: &'a [u8] },
    /// A login in another version, of which nothing more can be read.
    OtherVersion(u64),
    /// Begins a room's stream.
    Join(Join),
    /// A message. One with a lifetime is not replayed once that has passed.
    Publish { lifetime_ms: Option<u32>, message: &'a [u8] },
    /// Asks for the verdict on each earlier message of the seat, as soon as the log has it.
    Ask,
    /// Gives up the seat, after the messages before it.
    Leave,
    /// A request. Each repeat of it has the same `number`.
    Request { number: u64, body: &'a [u8] },
}

/// A frame from a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Down<'a> {
    /// The login has passed.
    Hello,
    /// Begins a room's stream.
    Welcome(Welcome<'a>),
    /// An entry: another seat's message. `from` is empty if the room does not name senders.
    Message { from: &'a [u8], message: &'a [u8] },
    /// An entry: the phone's oldest undecided message, which the others hear.
    Own,
    /// An entry: the phone's oldest undecided message, which nobody hears.
    Refused,
    /// An entry: this player has come.
    Joined(&'a [u8]),
    /// An entry: this player has gone.
    Left(&'a [u8]),
    /// An entry that is not for this phone, such as another's refused message.
    Nothing,
    /// An entry: another's message whose lifetime has passed.
    Stale,
    /// The last frame of a room's stream, or the refusal of a login or a request.
    End { cause: Cause, reason: &'a [u8] },
    /// The answer to a request.
    Answer(&'a [u8]),
}

/// The peer has broken the protocol, in the way that this says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer broke the rooms protocol: {0}")]
pub struct Broken(pub &'static str);

const MALFORMED: Broken = Broken("a frame is malformed, or of an unknown kind");

impl<'a> Up<'a> {
    /// Takes one frame off the front of `bytes`, or nothing if it is not whole yet.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Option<Self>, Broken> {
        take(bytes, UP_BODY_MAX, Self::parse)
    }

    fn parse(kind: u8, body: &mut Reader<'a>) -> Option<Self> {
        let rest = |body: &mut Reader<'a>| Some(body.take_rest()).filter(|rest| rest.len() <= MESSAGE_MAX);
        Some(match kind {
            0 => match body.varint()? {
                VERSION => Self::Hello { instance: body.u64()?, token: rest(body)? },
                other => {
                    body.take_rest();
                    Self::OtherVersion(other)
                }
            },
            1 => {
                let (room, attempt) = (body.u64()?, body.varint()?);
                let is_first = body.u8().filter(|&flag| flag <= 1)? == 1;
                let from = match body.u8()? {
                    0 => Start::Now,
                    1 => Start::Oldest,
                    2 => Start::At(parse_position(body)?),
                    _ => return None,
                };
                Self::Join(Join { room, attempt, is_first, from })
            }
            2 => Self::Publish { lifetime_ms: None, message: rest(body)? },
            3 => Self::Publish { lifetime_ms: Some(body.varint()?.try_into().ok()?), message: rest(body)? },
            4 => Self::Ask,
            5 => Self::Leave,
            6 => Self::Request { number: body.varint()?, body: rest(body)? },
            _ => return None,
        })
    }

    /// Appends the frame to `out`.
    pub fn put(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Hello { instance, token } => put(out, 0, &[token], |head| {
                head.varint(VERSION);
                head.bytes(&instance.to_be_bytes());
            }),
            Self::OtherVersion(version) => put(out, 0, &[], |head| head.varint(version)),
            Self::Join(join) => put(out, 1, &[], |head| {
                head.bytes(&join.room.to_be_bytes());
                head.varint(join.attempt);
                head.u8(join.is_first.into());
                match join.from {
                    Start::Now => head.u8(0),
                    Start::Oldest => head.u8(1),
                    Start::At(position) => {
                        head.u8(2);
                        put_position(head, position);
                    }
                }
            }),
            Self::Publish { lifetime_ms: None, message } => put(out, 2, &[message], |_| {}),
            Self::Publish { lifetime_ms: Some(ms), message } => put(out, 3, &[message], |head| head.varint(ms.into())),
            Self::Ask => put(out, 4, &[], |_| {}),
            Self::Leave => put(out, 5, &[], |_| {}),
            Self::Request { number, body } => put(out, 6, &[body], |head| head.varint(number)),
        }
    }
}

impl<'a> Down<'a> {
    /// Takes one frame off the front of `bytes`, or nothing if it is not whole yet.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Option<Self>, Broken> {
        take(bytes, DOWN_BODY_MAX, Self::parse)
    }

    fn parse(kind: u8, body: &mut Reader<'a>) -> Option<Self> {
        let player = |body: &mut Reader<'a>| Some(body.take_rest()).filter(|name| name.len() <= PLAYER_MAX);
        Some(match kind {
            0 => Self::Hello,
            1 | 11 => Self::Welcome(Welcome {
                position: parse_position(body)?,
                seat: body.varint()?,
                count: body.varint()?,
                last_refused: body.varint()?,
                skips: kind == 11,
                players: Players::parse(body.take_rest())?,
            }),
            2 => Self::Message { from: body.u8_prefixed()?, message: body.take_rest() },
            3 => Self::Own,
            4 => Self::Refused,
            5 => Self::Joined(player(body)?),
            6 => Self::Left(player(body)?),
            7 => Self::Nothing,
            8 => Self::Stale,
            9 => {
                let causes = [Cause::Left, Cause::Denied, Cause::Replaced, Cause::Kicked, Cause::Full, Cause::Version];
                Self::End { cause: *causes.get(usize::from(body.u8()?))?, reason: body.take_rest() }
            }
            10 => Self::Answer(body.take_rest()),
            _ => return None,
        })
    }

    /// Appends the frame to `out`.
    pub fn put(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Hello => put(out, 0, &[], |_| {}),
            Self::Welcome(welcome) => put(out, if welcome.skips { 11 } else { 1 }, &[welcome.players.0], |head| {
                put_position(head, welcome.position);
                [welcome.seat, welcome.count, welcome.last_refused].into_iter().for_each(|it| head.varint(it));
            }),
            Self::Message { from, message } => put(out, 2, &[from, message], |head| head.u8(name_len(from))),
            Self::Own => put(out, 3, &[], |_| {}),
            Self::Refused => put(out, 4, &[], |_| {}),
            Self::Joined(player) => put(out, 5, &[player], |_| {}),
            Self::Left(player) => put(out, 6, &[player], |_| {}),
            Self::Nothing => put(out, 7, &[], |_| {}),
            Self::Stale => put(out, 8, &[], |_| {}),
            Self::End { cause, reason } => put(out, 9, &[reason], |head| head.u8(cause as u8)),
            Self::Answer(answer) => put(out, 10, &[answer], |_| {}),
        }
    }
}

/// What the first bytes of a phone's bidirectional stream say of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    /// It begins with [`MARK`].
    Marked,
    /// It is the application's own.
    Raw,
    /// More bytes must come first.
    Undecided,
}

impl Opening {
    /// `fin` says that no bytes follow `start`.
    pub fn of(start: &[u8], fin: bool) -> Self {
        if start.starts_with(&MARK) {
            Self::Marked
        } else if MARK.starts_with(start) && !fin {
            Self::Undecided
        } else {
            Self::Raw
        }
    }
}

/// The length of the whole frame that `bytes` begin with, once its header is there. A reader that leaves a frame unread
/// until it is whole needs a window of that size.
pub fn frame_len(bytes: &[u8]) -> Option<u64> {
    let mut reader = Reader::new(bytes);
    let body_len = reader.varint()? >> 4;
    Some((bytes.len() - reader.rest().len()) as u64 + body_len)
}

fn take<'a, F>(
    bytes: &mut &'a [u8],
    body_max: usize,
    parse: impl FnOnce(u8, &mut Reader<'a>) -> Option<F>,
) -> Result<Option<F>, Broken> {
    let mut reader = Reader::new(bytes);
    let Some(header) = reader.varint() else { return Ok(None) };
    if header >> 4 > body_max as u64 {
        return Err(Broken("a frame is too long"));
    }
    let Some(mut body) = reader.bytes((header >> 4) as usize).map(Reader::new) else { return Ok(None) };
    let frame = parse(header as u8 & 15, &mut body).filter(|_| body.is_empty()).ok_or(MALFORMED)?;
    *bytes = reader.rest();
    Ok(Some(frame))
}

/// The body is what `write_head` writes, and then the `tails`.
#[inline]
fn put(out: &mut Vec<u8>, kind: u8, tails: &[&[u8]], write_head: impl FnOnce(&mut Writer<'_>)) {
    let (mut header, mut head) = ([0; 8], [0; 40]);
    let (mut header, mut head) = (Writer::new(&mut header), Writer::new(&mut head));
    write_head(&mut head);
    let len = head.position() + tails.iter().map(|tail| tail.len()).sum::<usize>();
    header.varint((len as u64) << 4 | u64::from(kind));
    out.reserve(header.position() + len);
    out.extend_from_slice(header.written());
    out.extend_from_slice(head.written());
    tails.iter().for_each(|tail| out.extend_from_slice(tail));
}

fn parse_position(body: &mut Reader<'_>) -> Option<Position> {
    Some(Position { epoch: body.u64().filter(|&epoch| epoch != 0)?, index: body.varint()? })
}

fn put_position(head: &mut Writer<'_>, position: Position) {
    head.bytes(&position.epoch.to_be_bytes());
    head.varint(position.index);
}

fn name_len(name: &[u8]) -> u8 {
    name.len().try_into().expect("a player's name is at most PLAYER_MAX bytes")
}
