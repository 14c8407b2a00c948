//! The records of a take-over. Integers are big-endian, and *bytes* have their length in 4 bytes before them.
//!
//! A record is *bytes*: its kind (1), the new partition that it is for (2), and then:
//!
//! | kind | fields |
//! |---|---|
//! | 1, connection | key, flags (1), stated allowance (2), the application's *bytes*, the connection's snapshot |
//! | 2, gone | key |
//! | 3, void | key |
//! | 4, datagram | the peer's IP address (16) and port (2), ours or zeros (16), ECN (1), the datagram |
//! | 5, group | name (8), the log's *bytes*, and for each member that is behind: key, stream (8), cursor (8), flags (1), end (8), and its own messages as *bytes* of starts and ends (8 each) |
//!
//! A key is a slot (4) and a tag (8).

use super::Unfit;
use crate::connection::{Key, OwnedDatagram};
use crate::{Ecn, Route};
use bytes::{Buf, BufMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Connection = 1,
    Gone,
    /// The connection was given something after its last record, and must be ended.
    Void,
    Datagram,
    Group,
}

pub(crate) struct Record<'a> {
    pub kind: Kind,
    pub partition: usize,
    pub body: &'a [u8],
    /// With its length.
    pub whole: &'a [u8],
}

/// Appends as *bytes* whatever `write` does.
pub fn put_bytes<R>(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> R) -> R {
    let start = out.len();
    out.put_u32(0);
    let result = write(out);
    let len = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&len.to_be_bytes());
    result
}

/// Reads what [`put_bytes`] wrote.
pub fn take_bytes<'a>(from: &mut &'a [u8]) -> Result<&'a [u8], Unfit> {
    let len = from.try_get_u32()?;
    from.split_off(..len as usize).ok_or(Unfit::Unreadable)
}

pub(crate) fn put<R>(out: &mut Vec<u8>, kind: Kind, partition: usize, body: impl FnOnce(&mut Vec<u8>) -> R) -> R {
    put_bytes(out, |out| {
        out.put_u8(kind as u8);
        out.put_u16(partition as u16);
        body(out)
    })
}

pub(crate) fn take<'a>(from: &mut &'a [u8]) -> Result<Record<'a>, Unfit> {
    let (all, mut body) = (*from, take_bytes(from)?);
    let (kind, partition) = (body.try_get_u8()?, body.try_get_u16()?.into());
    let kinds = [Kind::Connection, Kind::Gone, Kind::Void, Kind::Datagram, Kind::Group];
    let kind = kinds.into_iter().find(|&known| known as u8 == kind).ok_or(Unfit::Unreadable)?;
    Ok(Record { kind, partition, body, whole: &all[..all.len() - from.len()] })
}

pub(crate) fn put_key(out: &mut Vec<u8>, key: Key) {
    out.put_u32(key.slot);
    out.put_u64(key.tag);
}

pub(crate) fn take_key(from: &mut &[u8]) -> Result<Key, Unfit> {
    Ok(Key { slot: from.try_get_u32()?, tag: from.try_get_u64()? })
}

pub(crate) fn put_datagram(out: &mut Vec<u8>, OwnedDatagram { bytes, route, ecn }: &OwnedDatagram) {
    let bits = |ip| match ip {
        IpAddr::V4(v4) => v4.to_ipv6_mapped().to_bits(),
        IpAddr::V6(v6) => v6.to_bits(),
    };
    out.put_u128(bits(route.remote.ip()));
    out.put_u16(route.remote.port());
    out.put_u128(route.local.map_or(0, bits));
    out.put_u8(*ecn as u8);
    out.put_slice(bytes);
}

pub(crate) fn take_datagram(mut from: &[u8]) -> Result<OwnedDatagram, Unfit> {
    let ip = |bits| Ipv6Addr::from_bits(bits).to_canonical();
    let remote = SocketAddr::new(ip(from.try_get_u128()?), from.try_get_u16()?);
    let local = Some(from.try_get_u128()?).filter(|&bits| bits != 0).map(ip);
    let ecn = [Ecn::NotEct, Ecn::Ect1, Ecn::Ect0, Ecn::Ce][usize::from(from.try_get_u8()? & 3)];
    Ok(OwnedDatagram { bytes: from.to_vec(), route: Route { remote, local }, ecn })
}
