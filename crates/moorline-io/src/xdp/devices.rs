//! The devices that frames can leave by.
//!
//! A frame from AF_XDP has no protocol in its metadata, so a bond hashes only its link addresses, which are the same for
//! every phone. So rings go on such a bond's members, and a device above one is left to the sockets (journal/real-hosts.md).

use super::frame::ETHERNET_LEN;
use super::ring::FRAME_SIZE;
use crate::linux::netlink::{Message, Netlink};
use libc::{IFLA_INFO_DATA, IFLA_INFO_KIND, IFLA_INFO_SLAVE_DATA, IFLA_LINKINFO};
use std::io;

/// The size of `ifinfomsg`.
const LINK_LEN: usize = 16;
/// From linux/if_link.h and linux/if_bonding.h.
const IFLA_XDP_ATTACHED: u16 = 2;
const IFLA_BOND_MODE: u16 = 1;
const IFLA_BOND_SLAVE_STATE: u16 = 1;
const IFLA_BOND_SLAVE_MII_STATUS: u16 = 2;
const BOND_MODE_XOR: u8 = 2;
const BOND_MODE_8023AD: u8 = 4;
const BOND_STATE_ACTIVE: u8 = 0;
const BOND_LINK_UP: u8 = 0;
/// The kernel's `MAX_NEST_DEV`.
const LAYERS_MAX: usize = 8;

/// An Ethernet device whose link is up.
#[derive(Clone, Default)]
pub(super) struct Device {
    pub index: u32,
    pub name: String,
    pub mac: [u8; 6],
    pub mtu: usize,
    /// As `ip link add` names it. A card has none.
    pub kind: String,
    pub has_xdp_program: bool,
    /// Of a bond that hashes: those that it sends by.
    members: Vec<Device>,
}

impl Device {
    /// The devices that have its rings. There is at least one.
    pub fn ports(&self) -> &[Self] {
        if self.members.is_empty() { std::slice::from_ref(self) } else { &self.members }
    }
}

struct Link {
    device: Device,
    is_up: bool,
    /// The device beneath a VLAN or the like.
    lower: Option<u32>,
    /// Its bond or bridge.
    master: Option<u32>,
    hashes: bool,
    is_active_member: bool,
}

pub(super) fn read(netlink: &mut Netlink) -> io::Result<Vec<Device>> {
    let mut links = Vec::new();
    netlink.dump(libc::RTM_GETLINK, LINK_LEN, |link| links.extend(parse(link)))?;
    Ok(usable(&links))
}

fn parse(link: Message<'_>) -> Option<Link> {
    let (up, info) = ((libc::IFF_UP | libc::IFF_LOWER_UP) as u32, link.nested(IFLA_LINKINFO));
    let byte = |part, kind| info?.nested(part)?.attribute(kind)?.first().copied();
    let text = |bytes| String::from_utf8_lossy(bytes).trim_end_matches('\0').to_owned();
    let kind = text(info.and_then(|it| it.attribute(IFLA_INFO_KIND)).unwrap_or_default());
    let (is_bond, xdp) = (kind == "bond", link.nested(libc::IFLA_XDP).and_then(|it| it.attribute(IFLA_XDP_ATTACHED)));
    (link.half_word(2) == libc::ARPHRD_ETHER).then_some(Link {
        device: Device {
            index: link.word(4),
            name: text(link.attribute(libc::IFLA_IFNAME)?),
            mac: link.attribute(libc::IFLA_ADDRESS)?.try_into().ok()?,
            mtu: (link.number(libc::IFLA_MTU)? as usize).min(FRAME_SIZE - ETHERNET_LEN),
            kind,
            has_xdp_program: xdp.is_some_and(|mode| mode != [0]),
            members: Vec::new(),
        },
        is_up: link.word(8) & up == up,
        // An index in another namespace names nothing here.
        lower: link.number(libc::IFLA_LINK).filter(|_| link.attribute(libc::IFLA_LINK_NETNSID).is_none()),
        master: link.number(libc::IFLA_MASTER),
        hashes: is_bond && matches!(byte(IFLA_INFO_DATA, IFLA_BOND_MODE), Some(BOND_MODE_XOR | BOND_MODE_8023AD)),
        is_active_member: byte(IFLA_INFO_SLAVE_DATA, IFLA_BOND_SLAVE_STATE) == Some(BOND_STATE_ACTIVE)
            && byte(IFLA_INFO_SLAVE_DATA, IFLA_BOND_SLAVE_MII_STATUS) == Some(BOND_LINK_UP),
    })
}

fn usable(links: &[Link]) -> Vec<Device> {
    let judge = |link: &Link| {
        let members = beneath(links, link).filter(|it| link.hashes && it.is_up && it.is_active_member);
        let members = Vec::from_iter(members.map(|it| it.device.clone()));
        let is_usable = link.is_up && link.hashes != members.is_empty() && !is_above_hashing(links, link, LAYERS_MAX);
        is_usable.then(|| Device { members, ..link.device.clone() })
    };
    links.iter().filter_map(judge).collect()
}

fn beneath<'a>(links: &'a [Link], upper: &'a Link) -> impl Iterator<Item = &'a Link> {
    links.iter().filter(|it| upper.lower == Some(it.device.index) || it.master == Some(upper.device.index))
}

fn is_above_hashing(links: &[Link], upper: &Link, layers: usize) -> bool {
    layers > 0 && beneath(links, upper).any(|it| it.hashes || is_above_hashing(links, it, layers - 1))
}

#[test]
fn a_bond_that_hashes_sends_by_its_working_members_and_nothing_above_it_is_used() {
    let link = |index: u32, master, lower| {
        let device = Device { index, ..Device::default() };
        Link { device, is_up: true, lower, master, hashes: false, is_active_member: true }
    };
    let (bond, vlan, bridge, dead_bond, standby_bond) = (10, 11, 12, 20, 30);
    let links = [
        link(1, Some(bond), None),
        link(2, Some(bond), None),
        Link { is_active_member: false, ..link(3, Some(bond), None) },
        Link { is_up: false, ..link(4, Some(dead_bond), None) },
        link(5, Some(standby_bond), None),
        Link { hashes: true, ..link(bond, None, None) },
        link(vlan, Some(bridge), Some(bond)),
        link(bridge, None, None),
        Link { hashes: true, ..link(dead_bond, None, None) },
        link(standby_bond, None, None),
    ];
    let ports = |device: &Device| (device.index, Vec::from_iter(device.ports().iter().map(|it| it.index)));
    let found = Vec::from_iter(usable(&links).iter().filter(|it| it.index >= bond).map(ports));
    assert_eq!(found, [(bond, vec![1, 2]), (standby_bond, vec![standby_bond])]);
}
