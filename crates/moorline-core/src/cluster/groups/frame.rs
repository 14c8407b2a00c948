//! What gateways say to each other about groups. A frame is its length (4), its kind (1) and its fields. A reader skips
//! kinds that it does not know.

use super::copy::{Keeper, Letter};
use super::witness::Statement;
use crate::take_over::put_bytes;
use crate::wire::Reader;
use bytes::BufMut;

/// A replica's credit after each attach.
pub(super) const CREDIT_MAX: u32 = 256 << 10;

/// A part of a frame, or of what is saved.
pub(super) trait Field<'a>: Sized {
    fn put(&self, out: &mut Vec<u8>);
    fn take(from: &mut Reader<'a>) -> Option<Self>;
}

macro_rules! integers {
    ($($integer:ty),*) => {$(
        impl Field<'_> for $integer {
            fn put(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.to_be_bytes());
            }

            fn take(from: &mut Reader<'_>) -> Option<Self> {
                from.array().map(Self::from_be_bytes)
            }
        }
    )*};
}

integers!(u8, u16, u32, u64);

impl Field<'_> for bool {
    fn put(&self, out: &mut Vec<u8>) {
        out.push((*self).into());
    }

    fn take(from: &mut Reader<'_>) -> Option<Self> {
        Some(from.u8()? != 0)
    }
}

impl<'a> Field<'a> for &'a [u8] {
    fn put(&self, out: &mut Vec<u8>) {
        put_bytes(out, |out| out.extend_from_slice(self));
    }

    fn take(from: &mut Reader<'a>) -> Option<Self> {
        let len = from.u32()?;
        from.bytes(len as usize)
    }
}

impl<'a, T: Field<'a>> Field<'a> for Option<T> {
    fn put(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        self.iter().for_each(|it| it.put(out));
    }

    fn take(from: &mut Reader<'a>) -> Option<Self> {
        if bool::take(from)? { T::take(from).map(Some) } else { Some(None) }
    }
}

impl<'a, T: Field<'a>> Field<'a> for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u32).put(out);
        self.iter().for_each(|it| it.put(out));
    }

    fn take(from: &mut Reader<'a>) -> Option<Self> {
        (0..from.u32()?).map(|_| T::take(from)).collect()
    }
}

/// Defines a struct that is written as its fields, in order.
macro_rules! fields {
    ($(#[$meta:meta])* struct $name:ident $(<$life:lifetime>)? { $($(#[$doc:meta])* $field:ident: $kind:ty,)* }) => {
        $(#[$meta])*
        pub(in crate::cluster::groups) struct $name $(<$life>)? { $($(#[$doc])* pub $field: $kind,)* }

        impl<'a> $crate::cluster::groups::frame::Field<'a> for $name $(<$life>)? {
            fn put(&self, out: &mut Vec<u8>) {
                $($crate::cluster::groups::frame::Field::put(&self.$field, out);)*
            }

            fn take(from: &mut $crate::wire::Reader<'a>) -> Option<Self> {
                Some(Self { $($field: $crate::cluster::groups::frame::Field::take(from)?,)* })
            }
        }
    };
}

pub(super) use fields;

/// Defines an enum that is written as its variant's number, and then that one's fields.
macro_rules! kinds {
    ($enum:ident: $($(#[$doc:meta])* $number:literal $name:ident { $($field:ident: $kind:ty),* },)*) => {
        pub(in crate::cluster::groups) enum $enum<'a> { $($(#[$doc])* $name { $($field: $kind),* },)* }

        impl<'a> Field<'a> for $enum<'a> {
            fn put(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$name { $($field),* } => {
                        out.push($number);
                        $(Field::put($field, out);)*
                    })*
                }
            }

            fn take(from: &mut $crate::wire::Reader<'a>) -> Option<Self> {
                match from.u8()? {
                    $($number => Some(Self::$name { $($field: Field::take(from)?),* }),)*
                    _ => None,
                }
            }
        }
    };
}

pub(super) use kinds;

impl<'a> Frame<'a> {
    /// Writes it after its length.
    pub fn put(&self, out: &mut Vec<u8>) {
        put_bytes(out, |out| Field::put(self, out));
    }

    /// Reads what follows the length.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        Self::take(&mut Reader::new(bytes))
    }
}

kinds! {
    Frame:
    /// The first on a way, and again at each change. It has the count of the sender's latest term, and says
    /// whether the sender is out, or cannot reach a member.
    0 Status { term: Option<u32>, is_leaving: bool, is_cut_off: bool },
    /// Asks for a `Clear` once the receiver has no log left that the sender wins among those rivals. Its replicas of such
    /// groups first attach again, unless their homes are among the `trusted`, which are in order.
    1 Ask { round: u64, rivals: Vec<u16>, trusted: Vec<u16> },
    /// It says whether the sender has sent such a log away, and had no answer.
    2 Clear { round: u64, has_mislaid: bool },
    /// Asks for a group's entries from that mark on, or else from the head.
    3 Attach { name: u64, attempt: u64, from: Option<Mark> },
    /// Entries follow from that mark. The home may take a repeat of an entry before `forgotten` for a new one.
    4 Attached { name: u64, attempt: u64, from: Mark, forgotten: u64 },
    /// That attach has ended. The next should go to that gateway.
    5 Elsewhere { name: u64, attempt: u64, gateway: u16 },
    6 Detach { name: u64 },
    7 Publish { name: u64, entries: &'a [u8] },
    8 Entries { name: u64, from: Mark, entries: &'a [u8] },
    /// That entry was in the log already.
    9 Repeated { name: u64, sender: u64, number: u64 },
    /// The replica needs nothing before that offset, and has room for more.
    10 Ack { name: u64, offset: u64 },
    /// The receiver may take it only in its term of that count. Its answer bears the attempt, since the sender may have
    /// stopped waiting by then, and sent the group's next log.
    11 Log { name: u64, attempt: u64, term: u32, log: SavedLog<'a> },
    12 Taken { name: u64, attempt: u64 },
    /// The receiver of a `Log` has not used it and never will. It takes that gateway for the home.
    13 Refused { name: u64, attempt: u64, gateway: Option<u16> },
    /// That attach depends on other gateways. Unless the sender's ring is sound, they may be out of reach.
    14 PutOff { name: u64, attempt: u64, is_sound: bool },
    /// The home keeps that member's place for the sender, or the member has ended.
    15 Seated { name: u64, ticket: u64 },
    /// The receiver has a place in a log here, and has not attached.
    16 Call { name: u64 },
    /// The sender has no replica of that group.
    17 Absent { name: u64 },
    /// The sender has taken the log, and goes on with that attach as after an `Attached`.
    18 Rehomed { name: u64, attempt: u64, from: Mark, forgotten: u64 },
    /// That attach had ended before its `Rehomed` came, or has gone over to another.
    19 Declined { name: u64, attempt: u64 },
    /// Another link between the two has ended at the sender.
    20 LinkEnded {},
    /// That attach has taken its `Rehomed`, which an earlier attach or detach on this way may have crossed.
    21 GoneOver { name: u64, attempt: u64 },
    /// The log is dropped, and no replica was given anything past that mark.
    22 Ended { name: u64, end: Mark },
    /// The replica may have so many bytes sent that have not come back, until the next of these or the next attach.
    23 Credit { name: u64, len: u32 },
    /// How many members the replica has, and the offset of its furthest. With none it is as far as its acks.
    24 Pace { name: u64, members: u32, lead: Option<u64> },
    /// Answers a `Pace` with the sum and the furthest of the other replicas'.
    25 Others { name: u64, members: u32, lead: u64 },
    /// The sender can keep copies. It comes ahead of a way's first `Status`, and answers each that has a new term.
    32 Keeps { statement: Statement },
    33 Keeping { name: u64, letter: Letter<'a> },
    /// The same between those two gateways, by way of a third.
    34 Relayed { name: u64, from: u16, to: u16, letter: Letter<'a> },
    /// All are leaving, and nobody need stay for the sender.
    35 Finished {},
    /// Asks how far that log gave those senders' entries. A gateway whose copy may not be the last does not answer.
    36 Doubt { name: u64, epoch: u64, senders: Vec<u64> },
    /// That log has ended. It may also have given entries before `forgotten`. If the sender's other keeper has died, its copy
    /// is an `orphan`, and the log may have gone on.
    37 Gave { name: u64, epoch: u64, forgotten: u64, senders: Vec<Given>, orphan: Option<Orphan> },
    /// The sender has no copy of that log.
    38 Unknown { name: u64, epoch: u64 },
    /// That log has ended, and the sender would forget it.
    39 LastCall { name: u64, epoch: u64 },
    /// The sender holds no entry that was sent to that log.
    40 NoDoubt { name: u64, epoch: u64 },
    /// That member has come to the sender, and waits for what the receiver had accepted before it left.
    41 Behind { name: u64, ticket: u64 },
    /// It need wait no longer. The sender has had those messages back, or else has no home.
    42 Waited { name: u64, ticket: u64, has_passed: bool },
    /// Comes just ahead of an `Attached` whose mark is behind this offset, up to which the log has been given.
    43 Head { name: u64, attempt: u64, offset: u64 },
    /// That log has ended. The receiver answers once no replica of its reads it.
    44 HowFar { name: u64, epoch: u64 },
    45 Read { name: u64, epoch: u64, reading: Reading },
    /// The sender's ack stays at the place of a member that may never come back.
    46 Pinned { name: u64 },
    /// Answers that, if other readers wait for it.
    47 InTheWay { name: u64 },
    /// The sender's count of departures has risen.
    52 Ping { count: u64 },
    53 Pong { count: u64 },
    /// The sender has been out, and in that stay of its own would exit with its copies.
    54 Parting { stay: u64 },
    /// Answers that if the sender is out, and none of its members' messages has gone to a log with no answer.
    55 Settled { stay: u64 },
}

fields! {
    /// How far a gateway recalls having read a log.
    #[derive(Clone, Copy, Default)]
    struct Reading {
        offset: Option<u64>,
        /// This process has made the attempts from `first` up to `until`, and has forgotten none from `since` on.
        first: u64,
        since: u64,
        until: u64,
    }
}

fields! {
    /// A lapsed copy whose other keeper has died.
    #[derive(Clone)]
    struct Orphan {
        head: u64,
        keeper: Keeper,
    }
}

fields! {
    /// Nobody has had a later entry of that sender's.
    struct Given {
        sender: u64,
        number: u64,
    }
}

fields! {
    /// A place in one log.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    struct Mark {
        epoch: u64,
        /// In bytes of entries.
        offset: u64,
    }
}

fields! {
    /// A sender's latest entry in a log.
    #[derive(Clone, Copy)]
    struct Latest {
        sender: u64,
        number: u64,
        offset: u64,
    }
}

fields! {
    struct SavedReader {
        gateway: u16,
        acked: u64,
        attempt: Option<u64>,
    }
}

fields! {
    struct SavedLog<'a> {
        start: Mark,
        forgotten: u64,
        senders: Vec<Latest>,
        readers: Vec<SavedReader>,
        entries: &'a [u8],
    }
}

/// One message. An empty one says that its sender has finished.
pub(super) struct Entry<'a> {
    pub sender: u64,
    /// Rises with each of the sender's entries.
    pub number: u64,
    pub message: &'a [u8],
}

impl<'a> Entry<'a> {
    const HEADER_LEN: usize = 20;

    pub fn len(&self) -> usize {
        Self::HEADER_LEN + self.message.len()
    }

    pub fn put(&self, out: &mut bytes::BytesMut) {
        out.reserve(self.len());
        out.put_u64(self.sender);
        out.put_u64(self.number);
        out.put_u32(self.message.len() as u32);
        out.put_slice(self.message);
    }

    /// Those that begin within so many bytes.
    pub fn first_of(entries: &'a [u8], room: u64) -> &'a [u8] {
        if room >= entries.len() as u64 {
            return entries;
        }
        let (mut lens, mut len) = (Self::all_in(entries).map(|entry| entry.len()), 0);
        while (len as u64) < room
            && let Some(next) = lens.next()
        {
            len += next;
        }
        &entries[..len]
    }

    pub fn all_in(entries: &'a [u8]) -> impl Iterator<Item = Self> {
        let mut from = Reader::new(entries);
        std::iter::from_fn(move || {
            Some(Self { sender: from.u64()?, number: from.u64()?, message: Field::take(&mut from)? })
        })
    }
}
