//! Questions to the kernel about its network, in the formats of rtnetlink(7) and sock_diag(7). Only the firewall's need a privilege.
//!
//! Only the few attributes that are asked for are decoded, so a newer kernel's additions cannot make a reply unreadable.

use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::{io, iter};

const HEADER_LEN: usize = 16;
const ALIGNMENT: usize = 4;
/// The most that the kernel puts in one datagram of a dump.
const REPLY_SIZE_MAX: usize = 32 << 10;
const READINGS_MAX: usize = 8;

fn open(protocol: Option<Protocol>, groups: u32) -> io::Result<OwnedFd> {
    let socket = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, protocol)?;
    rustix::net::bind(&socket, &SocketAddrNetlink::new(0, groups))?;
    Ok(socket)
}

/// A socket that becomes readable when a link, address, rule, route, neighbour or qdisc changes.
pub(crate) fn subscribe() -> io::Result<OwnedFd> {
    use libc::*;
    let ipv4 = [RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_RULE, RTNLGRP_IPV4_ROUTE];
    let ipv6 = [RTNLGRP_IPV6_IFADDR, RTNLGRP_IPV6_RULE, RTNLGRP_IPV6_ROUTE];
    self::open(
        None,
        [RTNLGRP_LINK, RTNLGRP_NEIGH, RTNLGRP_NEXTHOP, RTNLGRP_TC]
            .iter()
            .chain(&ipv4)
            .chain(&ipv6)
            .map(|group| 1 << (group - 1))
            .sum(),
    )
}

/// The same for nftables. It needs CAP_NET_ADMIN.
pub(crate) fn subscribe_to_nftables() -> io::Result<OwnedFd> {
    open(Some(rustix::net::netlink::NETFILTER), 1 << (libc::NFNLGRP_NFTABLES - 1))
}

/// Discards the notifications that wait. That some were lost to an overflow is one more notification.
pub(crate) fn discard_notifications(socket: &OwnedFd) {
    while matches!(rustix::net::recv(socket, &mut [0; 1], RecvFlags::DONTWAIT), Ok(_) | Err(rustix::io::Errno::NOBUFS))
    {
    }
}

/// Begins a reading again, a few times, if what it dumps changes meanwhile.
pub(crate) fn until_whole<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let is_whole = |reading: &io::Result<T>| !reading.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::Interrupted);
    iter::repeat_with(&read).take(READINGS_MAX - 1).find(is_whole).unwrap_or_else(&read)
}

/// One reply: a fixed part, and attributes.
#[derive(Clone, Copy)]
pub(crate) struct Message<'a> {
    pub fixed: &'a [u8],
    attributes: &'a [u8],
}

impl<'a> Message<'a> {
    pub fn word(&self, at: usize) -> u32 {
        self.fixed[at..].first_chunk().map_or(0, |&bytes| u32::from_ne_bytes(bytes))
    }

    pub fn half_word(&self, at: usize) -> u16 {
        u16::from_ne_bytes([self.fixed[at], self.fixed[at + 1]])
    }

    pub fn attribute(&self, wanted: u16) -> Option<&'a [u8]> {
        self.attributes().find_map(|(kind, value)| (kind == wanted).then_some(value))
    }

    pub fn attributes(&self) -> impl Iterator<Item = (u16, &'a [u8])> + use<'a> {
        let mut rest = self.attributes;
        iter::from_fn(move || {
            let &[len_a, len_b, kind_a, kind_b] = rest.first_chunk()?;
            let len = usize::from(u16::from_ne_bytes([len_a, len_b]));
            let value = rest.get(4..len)?;
            rest = rest.get(len.next_multiple_of(ALIGNMENT)..).unwrap_or_default();
            Some((u16::from_ne_bytes([kind_a, kind_b]) & libc::NLA_TYPE_MASK as u16, value))
        })
    }

    pub fn nested(&self, kind: u16) -> Option<Self> {
        Some(Self { fixed: &[], attributes: self.attribute(kind)? })
    }

    pub fn number(&self, kind: u16) -> Option<u32> {
        Some(u32::from_ne_bytes(self.attribute(kind)?.try_into().ok()?))
    }

    pub fn address(&self, kind: u16) -> Option<IpAddr> {
        parse_address(self.attribute(kind)?)
    }
}

pub(crate) fn parse_address(bytes: &[u8]) -> Option<IpAddr> {
    <[u8; 4]>::try_from(bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
}

pub(crate) struct Netlink {
    socket: OwnedFd,
    buffer: Vec<u8>,
}

impl Netlink {
    /// Without a protocol, for questions about routing.
    pub fn open(protocol: Option<Protocol>) -> io::Result<Self> {
        Ok(Self { socket: open(protocol, 0)?, buffer: vec![0; REPLY_SIZE_MAX] })
    }

    /// Shows `take` every object of a kind, in all families. Their fixed parts have `fixed_len` bytes.
    /// It fails with [`io::ErrorKind::Interrupted`] if they changed meanwhile, since some may have been missed.
    pub fn dump(&mut self, kind: u16, fixed_len: usize, take: impl FnMut(Message<'_>)) -> io::Result<()> {
        self.dump_matching(kind, &vec![0; fixed_len], fixed_len, take)
    }

    /// The same for the objects that `filter` selects.
    pub fn dump_matching(
        &mut self,
        kind: u16,
        filter: &[u8],
        fixed_len: usize,
        take: impl FnMut(Message<'_>),
    ) -> io::Result<()> {
        self.ask(kind, libc::NLM_F_DUMP, filter, &[])?;
        self.read_all(fixed_len, take)
    }

    /// Reads no further than the first such object, since a firewall can have very many.
    pub fn has_any(mut self, kind: u16, fixed_len: usize, is_one: fn(Message<'_>) -> bool) -> io::Result<bool> {
        self.ask(kind, libc::NLM_F_DUMP, &vec![0; fixed_len], &[])?;
        self.read_until(fixed_len, is_one)
    }

    /// Shows `take` the answer to one question.
    pub fn get(
        &mut self,
        kind: u16,
        fixed: &[u8],
        attributes: &[(u16, &[u8])],
        take: impl FnMut(Message<'_>),
    ) -> io::Result<()> {
        self.ask(kind, libc::NLM_F_ACK, fixed, attributes)?;
        self.read_all(fixed.len(), take)
    }

    fn ask(&self, kind: u16, flags: libc::c_int, fixed: &[u8], attributes: &[(u16, &[u8])]) -> io::Result<()> {
        let flags = (flags | libc::NLM_F_REQUEST) as u16;
        let mut request = [&[0; 4][..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], fixed].concat();
        for (kind, value) in attributes {
            request.extend([&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), *value].concat());
            request.resize(request.len().next_multiple_of(ALIGNMENT), 0);
        }
        let len = request.len() as u32;
        request[..4].copy_from_slice(&len.to_ne_bytes());
        rustix::net::send(&self.socket, &request, SendFlags::empty())?;
        Ok(())
    }

    fn read_all(&mut self, fixed_len: usize, mut take: impl FnMut(Message<'_>)) -> io::Result<()> {
        let never = |message: Message<'_>| {
            take(message);
            false
        };
        self.read_until(fixed_len, never).map(drop)
    }

    fn read_until(&mut self, fixed_len: usize, mut is_last: impl FnMut(Message<'_>) -> bool) -> io::Result<bool> {
        let mut is_torn = false;
        loop {
            let (received, _) =
                rustix::io::retry_on_intr(|| rustix::net::recv(&self.socket, &mut self.buffer, RecvFlags::empty()))?;
            let mut rest = &self.buffer[..received];
            while let Some(header) = rest.get(..HEADER_LEN).map(|fixed| Message { fixed, attributes: &[] }) {
                let len = header.word(0) as usize;
                let body = rest.get(HEADER_LEN..len).ok_or(io::ErrorKind::InvalidData)?;
                is_torn |= header.half_word(6) & libc::NLM_F_DUMP_INTR as u16 != 0;
                if matches!(header.half_word(4).into(), libc::NLMSG_DONE | libc::NLMSG_ERROR) {
                    let code = Message { fixed: body, attributes: &[] }.word(0) as i32;
                    return match code {
                        0 if is_torn => Err(io::Error::new(io::ErrorKind::Interrupted, "the network keeps changing")),
                        0 => Ok(false),
                        _ => Err(io::Error::from_raw_os_error(-code)),
                    };
                }
                if body
                    .split_at_checked(fixed_len)
                    .is_some_and(|(fixed, attributes)| is_last(Message { fixed, attributes }))
                {
                    return Ok(true);
                }
                rest = rest.get(len.next_multiple_of(ALIGNMENT)..).unwrap_or_default();
            }
        }
    }
}
