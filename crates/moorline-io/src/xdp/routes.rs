//! Where the kernel would send a server's datagram: by which device, and to which link address.
//!
//! The kernel's rules, tables and metrics are not imitated. Their prefixes only cut the addresses into ranges that are
//! each routed alike, and the kernel is asked about one address of each range.

use super::frame::{ETHERNET_LEN, Macs};
use super::ring::FRAME_SIZE;
use crate::linux::neighbours::{NEIGHBOUR_LEN, NextHop, ROUTE_LEN, is_known, next_hop};
use crate::linux::netlink::{Message, Netlink};
use libc::{NDA_DST, NDA_LLADDR, NUD_STALE, RTA_DST};
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The questions that one reading may take. A host with more routes than that is a router.
const QUESTIONS_MAX: usize = 16_384;
/// How often a reading is begun before the sockets are left to send until the next change.
const READINGS_MAX: usize = 8;
/// Rings go to the devices that reach the most addresses, and not to each container's.
const DEVICES_MAX: usize = 4;

/// The sizes of `ifinfomsg` and `ifaddrmsg`.
const LINK_LEN: usize = 16;
const ADDRESS_LEN: usize = 8;

/// The kernel treats these apart without a route to say so: "this network", multicast, and IPv6's link-local range.
const SPECIAL: [(IpAddr, u8); 5] = [
    (IpAddr::V4(Ipv4Addr::UNSPECIFIED), 8),
    (IpAddr::V4(Ipv4Addr::new(224, 0, 0, 0)), 3),
    (IpAddr::V6(Ipv6Addr::UNSPECIFIED), 8),
    (IpAddr::V6(Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 0)), 10),
    (IpAddr::V6(Ipv6Addr::new(0xff00, 0, 0, 0, 0, 0, 0, 0)), 8),
];

/// An Ethernet device whose link is up.
#[derive(Clone)]
pub(super) struct Device {
    pub index: u32,
    pub name: String,
    pub mac: [u8; 6],
    mtu: usize,
}

/// A neighbour whose link address is known.
pub(super) struct Hop {
    /// Its place in [`Routes::devices`].
    pub device: usize,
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
    /// For each of our addresses in order, every range's last address as a [`key`], in order, and its way.
    sources: Vec<(IpAddr, Vec<(u128, Way)>)>,
    hops: Vec<Hop>,
    neighbours: HashMap<(u32, IpAddr), usize>,
}

/// An address as a fraction of its family's space, so that both families have the same arithmetic.
#[inline]
fn key(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(v4) => u128::from(v4.to_bits()) << 96,
        IpAddr::V6(v6) => v6.to_bits(),
    }
}

impl Routes {
    #[inline(always)]
    pub fn hop(&self, source: IpAddr, remote: SocketAddr) -> Option<&Hop> {
        let is_scoped = matches!(remote, SocketAddr::V6(v6) if v6.scope_id() != 0);
        let (_, ranges) = self.sources.iter().find(|(ours, _)| *ours == source)?;
        let destination = key(remote.ip());
        match ranges.get(ranges.partition_point(|&(last, _)| last < destination))?.1 {
            _ if is_scoped || source.is_ipv4() != remote.is_ipv4() => None,
            Way::Socket => None,
            Way::Router(hop) => Some(&self.hops[hop]),
            Way::OnLink(device) => self.neighbours.get(&(device, remote.ip())).map(|&hop| &self.hops[hop]),
        }
    }

    /// The server's own.
    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.sources.iter().map(|&(address, _)| address)
    }

    #[inline]
    pub fn is_ours(&self, address: IpAddr) -> bool {
        self.sources.binary_search_by_key(&address, |&(ours, _)| ours).is_ok()
    }

    /// Reads the kernel's present state, for a server at `address`.
    pub fn read(address: SocketAddr) -> io::Result<Self> {
        let is_torn = |error: &io::Error| error.kind() == io::ErrorKind::Interrupted;
        let mut readings = std::iter::repeat_with(|| Self::read_once(address)).take(READINGS_MAX - 1);
        readings.find(|reading| !reading.as_ref().is_err_and(is_torn)).unwrap_or_else(|| Self::read_once(address))
    }

    fn read_once(address: SocketAddr) -> io::Result<Self> {
        let netlink = &mut Netlink::open(None)?;
        let (sources, ends) = (read_sources(netlink, address.ip())?, read_range_ends(netlink)?);
        let ends_for = |source: IpAddr| &ends[usize::from(source.is_ipv6())];
        if sources.iter().map(|&source| ends_for(source).len()).sum::<usize>() > QUESTIONS_MAX {
            return Err(io::Error::other("the host has too many routes and addresses for AF_XDP to follow"));
        }
        let mut reach = HashMap::<u32, u128>::new();
        let ask_all = |source: IpAddr| {
            let mut first = 0;
            let ask_one = |&last: &u128| {
                let answer = ask(netlink, (source, address.port()).into(), last);
                if let Some((device, _)) = answer {
                    *reach.entry(device).or_default() += ((last - first) >> 32) + 1;
                }
                first = last;
                (last, answer)
            };
            (source, ends_for(source).iter().map(ask_one).collect::<Vec<_>>())
        };
        let answers = Vec::from_iter(sources.into_iter().map(ask_all));

        let mut routes = Self { devices: read_devices(netlink)?, ..Self::default() };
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
        self.neighbours.insert((index, neighbour.address(NDA_DST)?), self.hops.len());
        self.hops.push(Hop { device: place, macs, mtu: device.mtu, is_stale: AtomicBool::new(state == NUD_STALE) });
        Some(())
    }
}

/// The addresses that a socket bound to `bound` sends from.
fn read_sources(netlink: &mut Netlink, bound: IpAddr) -> io::Result<Vec<IpAddr>> {
    if !bound.is_unspecified() {
        return Ok(vec![bound]);
    }
    let mut sources = BTreeSet::new();
    netlink.dump(libc::RTM_GETADDR, ADDRESS_LEN, |message| {
        let is_global = message.fixed[3] < libc::RT_SCOPE_LINK;
        let address = message.address(libc::IFA_LOCAL).or(message.address(libc::IFA_ADDRESS));
        sources.extend(address.filter(|address| is_global && (bound.is_ipv6() || address.is_ipv4())));
    })?;
    Ok(sources.into_iter().collect())
}

/// For IPv4 and for IPv6, the last [`key`] of each range within which no prefix of a route or a rule begins or ends.
fn read_range_ends(netlink: &mut Netlink) -> io::Result<[BTreeSet<u128>; 2]> {
    let mut ends = [BTreeSet::from([u128::MAX]), BTreeSet::from([u128::MAX])];
    let mut cut = |(prefix, len): (IpAddr, u8)| {
        let (ends, host_bits) =
            (&mut ends[usize::from(prefix.is_ipv6())], u128::MAX.checked_shr(len.into()).unwrap_or(0));
        if ends.len() <= QUESTIONS_MAX {
            ends.extend((key(prefix) & !host_bits).checked_sub(1).into_iter().chain([key(prefix) | host_bits]));
        }
    };
    SPECIAL.into_iter().for_each(&mut cut);
    // A rule's FRA_DST has the number of RTA_DST.
    let prefix = |it: Message<'_>| Some((it.address(RTA_DST)?, it.fixed[1]));
    // The kernel also lists what ICMP has told it of single peers, of which phones can make any number.
    let is_configured = |route: Message<'_>| route.word(8) & libc::RTM_F_CLONED == 0;
    netlink.dump(libc::RTM_GETROUTE, ROUTE_LEN, |it| {
        prefix(it).filter(|_| is_configured(it)).into_iter().for_each(&mut cut)
    })?;
    netlink.dump(libc::RTM_GETRULE, ROUTE_LEN, |it| prefix(it).into_iter().for_each(&mut cut))?;
    Ok(ends)
}

/// Where it has no next hop, the socket sends.
fn ask(netlink: &mut Netlink, source: SocketAddr, destination: u128) -> Option<NextHop> {
    let v4 = Ipv4Addr::from_bits((destination >> 96) as u32);
    let address = if source.is_ipv4() { v4.into() } else { Ipv6Addr::from_bits(destination).into() };
    next_hop(netlink, source, SocketAddr::new(address, 0))
}

fn read_devices(netlink: &mut Netlink) -> io::Result<Vec<Device>> {
    let parse = |link: Message<'_>| {
        let up = (libc::IFF_UP | libc::IFF_LOWER_UP) as u32;
        (link.half_word(2) == libc::ARPHRD_ETHER && link.word(8) & up == up).then_some(Device {
            index: link.word(4),
            name: String::from_utf8_lossy(link.attribute(libc::IFLA_IFNAME)?).trim_end_matches('\0').into(),
            mac: link.attribute(libc::IFLA_ADDRESS)?.try_into().ok()?,
            mtu: (link.number(libc::IFLA_MTU)? as usize).min(FRAME_SIZE - ETHERNET_LEN),
        })
    };
    let mut devices = Vec::new();
    netlink.dump(libc::RTM_GETLINK, LINK_LEN, |link| devices.extend(parse(link)))?;
    Ok(devices)
}
