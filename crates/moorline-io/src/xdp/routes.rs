//! Where the kernel would send a server's datagram: by which device, and to which link address.
//!
//! The kernel's rules, tables and metrics are not imitated. Their prefixes only cut the addresses into ranges that are
//! each routed alike, and the kernel is asked about one address of each range.

use super::devices::{self, Device};
use super::frame::Macs;
use super::prefix::{Prefix, key};
use crate::linux::neighbours::{NEIGHBOUR_LEN, NextHop, ROUTE_LEN, Scope, is_known, route_kind};
use crate::linux::netlink::{Message, Netlink, until_whole};
use libc::{NDA_DST, NDA_LLADDR, NUD_STALE, RTA_DST, RTA_SRC};
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The questions that one reading may take. A host with more routes than that is a router.
const QUESTIONS_MAX: usize = 16_384;
/// Rings go to the devices that reach the most addresses, and not to each container's.
const DEVICES_MAX: usize = 4;

/// The kernel treats these apart without a route to say so: "this network", multicast, and IPv6's link-local range.
const SPECIAL: [(IpAddr, u8); 5] = [
    (IpAddr::V4(Ipv4Addr::UNSPECIFIED), 8),
    (IpAddr::V4(Ipv4Addr::new(224, 0, 0, 0)), 3),
    (IpAddr::V6(Ipv6Addr::UNSPECIFIED), 8),
    (IpAddr::V6(Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 0)), 10),
    (IpAddr::V6(Ipv6Addr::new(0xff00, 0, 0, 0, 0, 0, 0, 0)), 8),
];

/// A neighbour whose link address is known.
pub(super) struct Hop {
    /// Its place in [`Routes::devices`].
    pub device: usize,
    pub address: IpAddr,
    pub macs: Macs,
    pub mtu: usize,
    is_stale: AtomicBool,
}

impl Hop {
    /// The kernel checks a stale link address only once it sends there itself, so one datagram must go by the socket.
    #[inline]
    pub fn needs_use(&self) -> bool {
        self.is_stale.load(Relaxed)
    }

    pub fn note_use(&self) {
        if self.needs_use() {
            self.is_stale.store(false, Relaxed);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Socket,
    /// A place in [`Routes::hops`].
    Router(usize),
    /// A device's index.
    OnLink(u32),
}

#[derive(Default)]
pub(super) struct Routes {
    /// The widest-reaching first.
    pub devices: Vec<Device>,
    /// For each of our prefixes in order, every range's last address as a [`key`], in order, and its way.
    sources: Vec<(Prefix, Vec<(u128, Way)>)>,
    hops: Vec<Hop>,
    neighbours: HashMap<(u32, IpAddr), usize>,
}

impl Routes {
    #[inline(always)]
    pub fn hop(&self, source: IpAddr, remote: SocketAddr) -> Option<&Hop> {
        let is_scoped = matches!(remote, SocketAddr::V6(v6) if v6.scope_id() != 0);
        let (_, ranges) = self.sources.iter().find(|(ours, _)| ours.has(source))?;
        let destination = key(remote.ip());
        match ranges.get(ranges.partition_point(|&(last, _)| last < destination))?.1 {
            _ if is_scoped || source.is_ipv4() != remote.is_ipv4() => None,
            Way::Socket => None,
            Way::Router(hop) => Some(&self.hops[hop]),
            Way::OnLink(device) => self.neighbours.get(&(device, remote.ip())).map(|&hop| &self.hops[hop]),
        }
    }

    pub fn ports(&self) -> impl Iterator<Item = &Device> {
        self.devices.iter().flat_map(Device::ports)
    }

    /// The server's own.
    pub fn addresses(&self) -> impl Iterator<Item = Prefix> {
        self.sources.iter().map(|&(address, _)| address)
    }

    #[inline]
    pub fn is_ours(&self, address: IpAddr) -> bool {
        let before = &self.sources[..self.sources.partition_point(|(ours, _)| ours.first() <= address)];
        before.last().is_some_and(|(ours, _)| ours.has(address))
    }

    /// Reads the kernel's present state, for a server at `address`.
    pub fn read(address: SocketAddr, scope: Scope) -> io::Result<Self> {
        until_whole(|| Self::read_once(address, scope))
    }

    fn read_once(address: SocketAddr, scope: Scope) -> io::Result<Self> {
        let netlink = &mut Netlink::open(None)?;
        let prefixes = Prefixes::read(netlink)?;
        let sources = prefixes.sources_of(netlink, scope, address.ip());
        let ends_for = |source| prefixes.ends_for(source);
        if sources.iter().map(|&source| ends_for(source).len()).sum::<usize>() > QUESTIONS_MAX {
            return Err(io::Error::other("the host has too many routes and addresses for AF_XDP to follow"));
        }
        let mut reach = HashMap::<u32, u128>::new();
        let ask_all = |source: Prefix| {
            let mut first = 0;
            let ask_one = |&last: &u128| {
                let answer = ask(netlink, scope, (source.first(), address.port()).into(), last);
                if let Some((device, _)) = answer {
                    *reach.entry(device).or_default() += ((last - first) >> 32) + 1;
                }
                first = last;
                (last, answer)
            };
            (source, ends_for(source).iter().map(ask_one).collect::<Vec<_>>())
        };
        let answers = Vec::from_iter(sources.into_iter().map(ask_all));

        let mut routes = Self { devices: devices::read(netlink)?, ..Self::default() };
        routes.devices.retain(|device| reach.contains_key(&device.index));
        routes.devices.sort_by_key(|device| (std::cmp::Reverse(reach[&device.index]), device.index));
        routes.devices.truncate(DEVICES_MAX);
        netlink.dump(libc::RTM_GETNEIGH, NEIGHBOUR_LEN, |neighbour| _ = routes.add_neighbour(neighbour))?;
        for (source, ranges) in answers {
            let ranges = Vec::from_iter(ranges.into_iter().map(|(last, answer)| (last, routes.way(answer))));
            let merged = ranges.chunk_by(|one, next| one.1 == next.1).filter_map(|alike| alike.last().copied());
            routes.sources.push((source, merged.collect()));
        }
        Ok(routes)
    }

    /// The socket has the kernel resolve a router that is not yet known.
    fn way(&self, answer: Option<NextHop>) -> Way {
        match answer {
            Some((device, None)) => Way::OnLink(device),
            Some((device, Some(router))) => {
                self.neighbours.get(&(device, router)).map_or(Way::Socket, |&hop| Way::Router(hop))
            }
            None => Way::Socket,
        }
    }

    fn add_neighbour(&mut self, neighbour: Message<'_>) -> Option<()> {
        let (index, state) = (neighbour.word(4), neighbour.half_word(8));
        let place = self.devices.iter().position(|device| device.index == index).filter(|_| is_known(neighbour))?;
        let device = &self.devices[place];
        let macs = [neighbour.attribute(NDA_LLADDR)?, &device.mac].concat().try_into().ok()?;
        let (address, is_stale) = (neighbour.address(NDA_DST)?, AtomicBool::new(state == NUD_STALE));
        self.neighbours.insert((index, address), self.hops.len());
        self.hops.push(Hop { device: place, address, macs, mtu: device.mtu, is_stale });
        Some(())
    }
}

/// What the kernel's routes and rules name.
#[derive(Default)]
struct Prefixes {
    /// For IPv4 and for IPv6, the last [`key`] of each range within which no destination's prefix begins or ends.
    ends: [BTreeSet<u128>; 2],
    /// The sources that a rule or a route is for.
    sources: Vec<Prefix>,
    /// Those of routes that deliver to this machine. Each of an interface's addresses has one.
    local: BTreeSet<Prefix>,
}

impl Prefixes {
    fn read(netlink: &mut Netlink) -> io::Result<Self> {
        let mut found = Self { ends: [(); 2].map(|()| BTreeSet::from([u128::MAX])), ..Self::default() };
        SPECIAL.into_iter().for_each(|(first, len)| found.cut(Prefix::new(first, len)));
        // The kernel also lists what ICMP has told it of single peers, of which phones can make any number.
        netlink.dump(libc::RTM_GETROUTE, ROUTE_LEN, |route| {
            if route.word(8) & libc::RTM_F_CLONED == 0 {
                let destination = found.add(route);
                found.local.extend(destination.filter(|_| route_kind(route) == libc::RTN_LOCAL));
            }
        })?;
        // A rule's FRA_DST and FRA_SRC have the numbers of RTA_DST and RTA_SRC.
        netlink.dump(libc::RTM_GETRULE, ROUTE_LEN, |rule| _ = found.add(rule))?;
        Ok(found)
    }

    fn add(&mut self, message: Message<'_>) -> Option<Prefix> {
        let prefix = |kind, at: usize| Some(Prefix::new(message.address(kind)?, message.fixed[at]));
        self.sources.extend(prefix(RTA_SRC, 2));
        prefix(RTA_DST, 1).inspect(|&destination| self.cut(destination))
    }

    fn cut(&mut self, prefix: Prefix) {
        let ends = &mut self.ends[usize::from(prefix.first().is_ipv6())];
        if ends.len() <= QUESTIONS_MAX {
            ends.extend(prefix.keys().start().checked_sub(1).into_iter().chain([*prefix.keys().end()]));
        }
    }

    fn ends_for(&self, prefix: Prefix) -> &BTreeSet<u128> {
        &self.ends[usize::from(prefix.first().is_ipv6())]
    }

    /// Whether all of its addresses are routed alike, both as sources and as destinations.
    fn is_uniform(&self, prefix: Prefix) -> bool {
        self.ends_for(prefix).range(prefix.keys()).next() == Some(prefix.keys().end())
            && !self.sources.iter().any(|source| *source != prefix && prefix.has_all_of(*source))
    }

    /// The addresses that a socket bound to `bound` sends from, in order. None overlaps another.
    fn sources_of(&self, netlink: &mut Netlink, scope: Scope, bound: IpAddr) -> Vec<Prefix> {
        if !bound.is_unspecified() {
            return vec![Prefix::new(bound, if bound.is_ipv4() { 32 } else { 128 })];
        }
        let is_served = |address| match address {
            IpAddr::V4(v4) => !v4.is_loopback(),
            IpAddr::V6(v6) => bound.is_ipv6() && !v6.is_loopback() && !v6.is_unicast_link_local(),
        };
        // Its table may be one that only other traffic is looked up in, as a transparent proxy's is.
        let is_ours =
            |it: &Prefix| is_served(it.first()) && self.is_uniform(*it) && scope.is_local(netlink, it.first());
        self.local.iter().copied().take(QUESTIONS_MAX).filter(is_ours).collect()
    }
}

/// Where it has no next hop, the socket sends.
fn ask(netlink: &mut Netlink, scope: Scope, source: SocketAddr, destination: u128) -> Option<NextHop> {
    let v4 = Ipv4Addr::from_bits((destination >> 96) as u32);
    let address = if source.is_ipv4() { v4.into() } else { Ipv6Addr::from_bits(destination).into() };
    scope.next_hop(netlink, source, SocketAddr::new(address, 0))
}
