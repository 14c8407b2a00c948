//! What gateways say to each other about moves. A reader ignores kinds that it does not know, and bytes behind
//! the fields that it knows.

use super::names::{Claim, Name, OldName};
use crate::connection::Key;
use crate::wire::Reader;
use crate::{Ecn, Route};
use bytes::BufMut;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

pub(crate) enum Message<'a> {
    /// The pass that records must bear from now on. `None` unless the sender is in and stays. Phones dial it at that port.
    Open {
        pass: Option<u64>,
        port: u16,
    },
    /// The sender's process numbers its records, and will not recall those below `oldest_awaited`.
    Record {
        number: u64,
        oldest_awaited: u64,
        record: Record<'a>,
    },
    /// A piece of a message that is too long for a link. The last has `left` 0.
    Piece {
        left: u64,
        bytes: &'a [u8],
    },
    /// After a refusal nothing was sent with the record's keys, and nothing will be.
    Answer {
        number: u64,
        is_adopted: bool,
    },
    /// Asks for the answer to a record whose link has ended. If that has not been adopted yet, it is refused.
    Recall(u64),
    /// For a connection that has made at least that many moves.
    Packet {
        moves: u64,
        route: Route,
        ecn: Ecn,
        bytes: &'a [u8],
    },
    /// The sender gets that connection's packets, and would take it. Its worker is that busy, in thousandths.
    Invitation(Key, u16),
    Claims(Vec<Claim>),
    /// Asks for all that is known of the sender's names, in that round of its inquiry, and which of these are in use.
    Ask(u64, Vec<Name>),
    /// Follows those claims, with the names that a connection or an unanswered record has there.
    Told(u64, Vec<Name>),
    /// To a name's issuer: a packet was relayed to the sender, which has no such connection.
    Missing(Name),
    /// Asks for so many places, in a [`Self::Synced`] that follows every record that was sent before this was read.
    Sync(u16),
    /// How busy the worker is that reads this link, and how many places it keeps.
    Synced {
        load: u16,
        granted: u16,
    },
    /// No record will come for so many of those places.
    Unused(u16),
    /// So many bytes, which only open the link's congestion window.
    Padding(usize),
}

/// A connection on its way.
pub(crate) struct Record<'a> {
    pub pass: u64,
    /// Orders the claims on its names.
    pub moves: u64,
    /// Oldest first.
    pub names: Vec<OldName>,
    /// Its handler has chosen the target, so it does not follow its packets.
    pub is_placed: bool,
    /// The allowance that its handler has stated.
    pub allowance: u16,
    /// The version of `connection`.
    pub version: u32,
    pub application: &'a [u8],
    pub connection: &'a [u8],
    /// Those of its members in the cluster's groups.
    pub places: &'a [u8],
}

const OPEN: u8 = 0;
const RECORD: u8 = 1;
const ANSWER: u8 = 2;
const PACKET: u8 = 3;
const CLAIMS: u8 = 4;
const ASK: u8 = 5;
const TOLD: u8 = 6;
const SYNC: u8 = 7;
const SYNCED: u8 = 8;
const RECALL: u8 = 9;
const INVITATION: u8 = 10;
const PIECE: u8 = 11;
const PADDING: u8 = 12;
const MISSING: u8 = 13;
const UNUSED: u8 = 14;

impl Record<'_> {
    pub(super) fn encode(&self, number: u64, oldest_awaited: u64) -> Vec<u8> {
        let mut out = vec![RECORD];
        [number, oldest_awaited, self.pass, self.moves].into_iter().for_each(|it| out.put_u64(it));
        out.put_u32(self.names.len() as u32);
        self.names.iter().for_each(|old| put_old_name(&mut out, old));
        out.put_u8(self.is_placed.into());
        out.put_u16(self.allowance);
        out.put_u32(self.version);
        for bytes in [self.application, self.connection, self.places] {
            out.put_u32(bytes.len() as u32);
            out.put_slice(bytes);
        }
        out
    }
}

impl<'a> Message<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let numbered = |kind: u8, number: u64| [&[kind][..], &number.to_be_bytes()].concat();
        match *self {
            Self::Open { pass, port } => [numbered(OPEN, pass.unwrap_or(0)), port.to_be_bytes().into()].concat(),
            Self::Record { number, oldest_awaited, ref record } => record.encode(number, oldest_awaited),
            Self::Answer { number, is_adopted } => [numbered(ANSWER, number), vec![is_adopted.into()]].concat(),
            Self::Piece { left, bytes } => [&numbered(PIECE, left), bytes].concat(),
            Self::Recall(number) => numbered(RECALL, number),
            Self::Packet { moves, route, ecn, bytes } => {
                let mut out = numbered(PACKET, moves);
                for address in [route.remote.ip(), route.local.unwrap_or(Ipv6Addr::UNSPECIFIED.into())] {
                    out.put_slice(&crate::keys::as_ipv6(address).octets());
                }
                out.put_u16(route.remote.port());
                out.put_u8(ecn as u8);
                out.put_slice(bytes);
                out
            }
            Self::Claims(ref claims) => {
                let mut out = numbered(CLAIMS, claims.len() as u64);
                for claim in claims {
                    put_old_name(&mut out, &claim.old);
                    out.put_u16(claim.gateway);
                    out.put_u64(claim.moves);
                }
                out
            }
            Self::Invitation(Key { slot, tag }, load) => {
                [&numbered(INVITATION, tag)[..], &slot.to_be_bytes(), &load.to_be_bytes()].concat()
            }
            Self::Ask(round, ref names) => with_names(numbered(ASK, round), names),
            Self::Told(round, ref names) => with_names(numbered(TOLD, round), names),
            Self::Missing(name) => {
                let mut out = vec![MISSING];
                put_name(&mut out, name);
                out
            }
            Self::Padding(len) => vec![PADDING; 1 + len],
            Self::Sync(wanted) => counted(SYNC, &[wanted]),
            Self::Synced { load, granted } => counted(SYNCED, &[load, granted]),
            Self::Unused(count) => counted(UNUSED, &[count]),
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let from = &mut Reader::new(bytes);
        Some(match from.u8()? {
            OPEN => Self::Open { pass: Some(from.u64()?).filter(|&pass| pass != 0), port: from.u16()? },
            RECORD => Self::Record {
                number: from.u64()?,
                oldest_awaited: from.u64()?,
                record: Record {
                    pass: from.u64()?,
                    moves: from.u64()?,
                    names: (0..from.u32()?).map(|_| take_old_name(from)).collect::<Option<_>>()?,
                    is_placed: from.u8()? != 0,
                    allowance: from.u16()?,
                    version: from.u32()?,
                    application: take_bytes(from)?,
                    connection: take_bytes(from)?,
                    places: take_bytes(from)?,
                },
            },
            PIECE => Self::Piece { left: from.u64()?, bytes: from.rest() },
            RECALL => Self::Recall(from.u64()?),
            ANSWER => Self::Answer { number: from.u64()?, is_adopted: from.u8()? != 0 },
            PACKET => {
                let (moves, remote, local) = (from.u64()?, take_address(from)?, take_address(from)?);
                let local = Some(local).filter(|local| !local.is_unspecified());
                let route = Route { remote: SocketAddr::new(remote, from.u16()?), local };
                let ecn = *[Ecn::NotEct, Ecn::Ect1, Ecn::Ect0, Ecn::Ce].get(usize::from(from.u8()?))?;
                Self::Packet { moves, route, ecn, bytes: from.rest() }
            }
            CLAIMS => {
                let count = from.u64()?;
                let claim = |_| Some(Claim { old: take_old_name(from)?, gateway: from.u16()?, moves: from.u64()? });
                Self::Claims((0..count).map(claim).collect::<Option<_>>()?)
            }
            INVITATION => Self::Invitation(Key { tag: from.u64()?, slot: from.u32()? }, from.u16()?),
            ASK => Self::Ask(from.u64()?, take_names(from)?),
            TOLD => Self::Told(from.u64()?, take_names(from)?),
            MISSING => Self::Missing(take_name(from)?),
            PADDING => Self::Padding(from.rest().len()),
            SYNC => Self::Sync(from.u16()?),
            SYNCED => Self::Synced { load: from.u16()?, granted: from.u16()? },
            UNUSED => Self::Unused(from.u16()?),
            _ => return None,
        })
    }
}

fn counted(kind: u8, counts: &[u16]) -> Vec<u8> {
    [kind].into_iter().chain(counts.iter().flat_map(|count| count.to_be_bytes())).collect()
}

fn put_name(out: &mut Vec<u8>, name: Name) {
    out.put_u16(name.gateway);
    out.put_u32(name.slot);
    out.put_u64(name.tag);
}

fn take_name(from: &mut Reader<'_>) -> Option<Name> {
    Some(Name { gateway: from.u16()?, slot: from.u32()?, tag: from.u64()? })
}

fn with_names(mut out: Vec<u8>, names: &[Name]) -> Vec<u8> {
    out.put_u32(names.len() as u32);
    names.iter().for_each(|&name| put_name(&mut out, name));
    out
}

fn take_names(from: &mut Reader<'_>) -> Option<Vec<Name>> {
    (0..from.u32()?).map(|_| take_name(from)).collect()
}

fn put_old_name(out: &mut Vec<u8>, old: &OldName) {
    put_name(out, old.name);
    [old.below, old.left].into_iter().for_each(|number| out.put_u64(number));
}

fn take_old_name(from: &mut Reader<'_>) -> Option<OldName> {
    Some(OldName { name: take_name(from)?, below: from.u64()?, left: from.u64()? })
}

fn take_bytes<'a>(from: &mut Reader<'a>) -> Option<&'a [u8]> {
    let len = from.u32()?;
    from.bytes(len as usize)
}

fn take_address(from: &mut Reader<'_>) -> Option<IpAddr> {
    Some(Ipv6Addr::from(from.array::<16>()?).to_canonical())
}
