//! What a host has been told to do with packets, and which AF_XDP's frames or the receiving program would pass by.
//!
//! No rule is interpreted. Any at all is a reason to keep to the sockets, and so is a question that the kernel does not
//! answer. Each check's error is that reason (journal/choosing-the-datapath.md).

use super::devices::Device;
use super::ingress::bpf;
use crate::linux::neighbours::{ROUTE_LEN, route_kind};
use crate::linux::netlink::{Message, Netlink};
use libc::{NFNL_SUBSYS_NFTABLES, NFT_MSG_GETCHAIN, NFT_MSG_GETRULE};
use rustix::io::Errno;
use rustix::net::{Protocol, netlink};
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// The sizes of `nfgenmsg` and `tcmsg`.
const NETFILTER_LEN: usize = 4;
const TC_LEN: usize = 20;
/// From linux/netfilter/nf_tables.h, linux/xfrm.h and linux/pkt_sched.h.
const NFTA_CHAIN_POLICY: u16 = 5;
const XFRM_MSG_GETPOLICY: u16 = 0x15;
const XFRM_MSG_GETDEFAULT: u16 = 0x28;
const XFRM_USERPOLICY_BLOCK: u8 = 1;
const TCA_FQ_FLOW_MAX_RATE: u16 = 7;
/// Of linux/fib_rules.h, what a rule may have if one question answers for a whole prefix: the addresses, devices, mark and
/// VRF, and where it leads. Not ports, users or traffic classes.
const FOLLOWED_IN_RULES: [u16; 14] = [1, 2, 3, 4, 6, 10, 13, 14, 15, 16, 17, 18, 19, 21];
/// What the kernel's own first rule has: a priority, a table, its maker, and the mark of no suppression.
const IN_PLAIN_RULES: [u16; 4] = [6, 14, 15, 21];
const FR_ACT_TO_TBL: u8 = 1;
/// Of linux/bpf.h, a cgroup's hooks for IP in and out, and for UDP's `sendmsg` and `recvmsg` in both families.
const CGROUP_HOOKS: [u32; 6] = [0, 1, 14, 15, 19, 20];
/// These only queue. The frames pass them by, at the price of their fairness on a link that is full.
const PLAIN_QDISCS: [&[u8]; 5] = [b"noqueue\0", b"mq\0", b"pfifo_fast\0", b"fq_codel\0", b"fq\0"];
/// A card has no kind. A tunnel would hash all frames alike, as a bond does.
const PLAIN_DEVICES: [&str; 5] = ["", "veth", "vlan", "macvlan", "bond"];

fn refuse_if(is_there: bool, reason: impl Into<String>) -> io::Result<()> {
    if is_there { Err(io::Error::other(reason.into())) } else { Ok(()) }
}

fn doubt(subject: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let needs = if error.kind() == io::ErrorKind::PermissionDenied { " without CAP_NET_ADMIN" } else { "" };
        io::Error::new(error.kind(), format!("{subject} cannot be checked{needs}: {error}"))
    }
}

/// The rules that are not one device's. Without the right to ask, it fails with `PermissionDenied`.
pub(super) fn check_host() -> io::Result<()> {
    refuse_if(has_cgroup_programs().map_err(doubt("the cgroup's BPF programs"))?, "the cgroup has a BPF program")?;
    refuse_if(has_nftables().map_err(doubt("nftables"))?, "nftables has rules")?;
    for file in ["ip_tables_names", "ip6_tables_names"] {
        refuse_if(!read_net(file)?.is_empty(), "legacy iptables has tables")?;
    }
    let is_service = |line: &str| line.starts_with("UDP") || line.starts_with("FWM");
    refuse_if(read_net("ip_vs")?.lines().any(is_service), "IPVS has services")?;
    refuse_if(has_any(netlink::XFRM, XFRM_MSG_GETPOLICY, 0, |_| true).map_err(doubt("IPsec"))?, "IPsec has policies")?;
    refuse_if(does_ipsec_block().map_err(doubt("IPsec"))?, "IPsec blocks by default")?;

    let (routing, mut is_opaque, mut is_spread) = (&mut Netlink::open(None)?, false, false);
    routing.dump(libc::RTM_GETRULE, ROUTE_LEN, |rule| {
        let has_tos = rule.fixed[3] != 0;
        is_opaque |= has_tos || rule.attributes().any(|(kind, _)| !FOLLOWED_IN_RULES.contains(&kind));
    })?;
    refuse_if(is_opaque, "a routing rule selects by more than addresses, devices and marks")?;
    routing.dump(libc::RTM_GETROUTE, ROUTE_LEN, |route| is_spread |= route.attribute(libc::RTA_MULTIPATH).is_some())?;
    refuse_if(is_spread, "a route has several next hops")
}

/// A subsystem that is not loaded has no file.
fn read_net(name: &str) -> io::Result<String> {
    match fs::read_to_string(Path::new("/proc/thread-self/net").join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        result => result.map_err(|error| io::Error::other(format!("/proc/net/{name} cannot be read: {error}"))),
    }
}

fn has_any(protocol: Protocol, kind: u16, fixed_len: usize, is_one: fn(Message<'_>) -> bool) -> io::Result<bool> {
    ask(protocol, |netlink| netlink.has_any(kind, fixed_len, is_one))
}

fn does_ipsec_block() -> io::Result<bool> {
    ask(netlink::XFRM, |mut netlink| {
        let mut blocks = false;
        netlink.get(XFRM_MSG_GETDEFAULT, &[0; 4], &[], |it| blocks = it.fixed[..3].contains(&XFRM_USERPOLICY_BLOCK))?;
        Ok(blocks)
    })
}

/// A kernel that lacks the protocol or the question says no.
fn ask(protocol: Protocol, question: impl FnOnce(Netlink) -> io::Result<bool>) -> io::Result<bool> {
    match Netlink::open(Some(protocol)).and_then(question) {
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::PROTONOSUPPORT | Errno::INVAL)) => Ok(false),
        result => result,
    }
}

/// Empty chains that accept are what `iptables -F` leaves.
fn has_nftables() -> io::Result<bool> {
    let has =
        |kind, is_one| has_any(netlink::NETFILTER, (NFNL_SUBSYS_NFTABLES << 8 | kind) as u16, NETFILTER_LEN, is_one);
    let drops = |chain: Message<'_>| chain.number(NFTA_CHAIN_POLICY) == Some((libc::NF_DROP as u32).to_be());
    Ok(has(NFT_MSG_GETRULE, |_| true)? || has(NFT_MSG_GETCHAIN, drops)?)
}

fn has_cgroup_programs() -> io::Result<bool> {
    // Without that line, the hierarchy that takes programs has never been mounted.
    let groups = fs::read_to_string("/proc/thread-self/cgroup")?;
    let Some(group) = groups.lines().find_map(|line| line.strip_prefix("0::")) else { return Ok(false) };
    let directory = find_cgroup(&fs::read_to_string("/proc/thread-self/mountinfo")?, group);
    let directory = File::open(directory.ok_or_else(|| io::Error::other("the cgroup is not mounted here"))?)?;
    let count = |&hook| bpf::count_attached(directory.as_raw_fd() as u32, hook, bpf::WITH_INHERITED);
    Ok(CGROUP_HOOKS.iter().map(count).sum::<io::Result<u32>>()? > 0)
}

/// The format is that of proc_pid_mountinfo(5).
fn find_cgroup(mounts: &str, group: &str) -> Option<PathBuf> {
    mounts.lines().filter(|line| line.contains(" - cgroup2 ")).find_map(|line| {
        let mut fields = line.split(' ').skip(3);
        let (root, mount_point) = fields.next().zip(fields.next())?;
        Some(Path::new(mount_point).join(Path::new(group).strip_prefix(root).ok()?))
    })
}

/// Those of a device and of its members. What is beneath a VLAN or the like still gets the frames in the usual way.
pub(super) fn check_device(device: &Device) -> io::Result<()> {
    let (routing, mut qdiscs) = (&mut Netlink::open(None)?, Vec::new());
    routing.dump(libc::RTM_GETQDISC, TC_LEN, |it| qdiscs.push((it.word(4), it.word(8), shaping_kind(it))))?;
    for Device { index, name, kind, has_xdp_program, .. } in device.ports().iter().chain([device]) {
        refuse_if(!PLAIN_DEVICES.contains(&&**kind), format!("{name} is of the kind {kind}"))?;
        refuse_if(*has_xdp_program, format!("{name} has an XDP program"))?;
        refuse_if(count_tcx(*index, bpf::TCX_EGRESS)? > 0, format!("{name} has a BPF program on its way out"))?;
        for (_, handle, shaper) in qdiscs.iter().filter(|it| it.0 == *index) {
            shaper.iter().try_for_each(|kind| refuse_if(true, format!("{name} has the qdisc {kind}")))?;
            let (filter, mut has_filter) = ([0, *index, 0, *handle, 0].map(u32::to_ne_bytes), false);
            routing.dump_matching(libc::RTM_GETTFILTER, filter.as_flattened(), TC_LEN, |_| has_filter = true)?;
            refuse_if(has_filter, format!("{name} has a tc filter"))?;
        }
    }
    Ok(())
}

/// `None` for a qdisc that only queues.
fn shaping_kind(qdisc: Message<'_>) -> Option<String> {
    let kind = qdisc.attribute(libc::TCA_KIND).unwrap_or_default();
    let has_no_rate =
        || qdisc.nested(libc::TCA_OPTIONS).and_then(|it| it.number(TCA_FQ_FLOW_MAX_RATE)) == Some(u32::MAX);
    let is_plain = PLAIN_QDISCS.contains(&kind) && (kind != b"fq\0" || has_no_rate());
    (!is_plain).then(|| String::from_utf8_lossy(kind).trim_end_matches('\0').into())
}

/// Before Linux 6.6 there is no such hook.
fn count_tcx(device: u32, hook: u32) -> io::Result<u32> {
    match bpf::count_attached(device, hook, 0) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(0),
        result => result.map_err(doubt("a device's BPF programs")),
    }
}

/// Those that only the receiving program would pass by.
pub(super) fn check_ingress(Device { index, name, .. }: &Device, is_attached: bool) -> io::Result<()> {
    let has_other = count_tcx(*index, bpf::TCX_INGRESS)? > u32::from(is_attached);
    refuse_if(has_other, format!("{name} has another BPF program on its way in"))?;
    let Inbound { has_rule_ahead, reaches_all } = Inbound::read()?;
    refuse_if(has_rule_ahead, "a routing rule comes before the local table")?;
    let mode = |of| fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{of}/rp_filter"));
    match mode("all")?.max(mode(name)?).trim() {
        "0" => Ok(()),
        "1" => refuse_if(true, format!("{name} has a strict reverse-path filter")),
        _ => refuse_if(!reaches_all, format!("{name} has a reverse-path filter, and some addresses have no route")),
    }
}

/// How routing can refuse a packet for this host.
struct Inbound {
    has_rule_ahead: bool,
    /// Every IPv4 address has a route, so a loose reverse-path filter passes all.
    reaches_all: bool,
}

impl Inbound {
    fn read() -> io::Result<Self> {
        let (routing, mut has_rule_ahead, mut has_default, mut refuses) =
            (&mut Netlink::open(None)?, false, false, false);
        let is_v4 = |it: Message<'_>| it.fixed[0] == libc::AF_INET as u8;
        let mut unseen = vec![libc::AF_INET as u8, libc::AF_INET6 as u8];
        routing.dump(libc::RTM_GETRULE, ROUTE_LEN, |rule| {
            let is_first = unseen.extract_if(.., |family| *family == rule.fixed[0]).count() > 0;
            let is_plain = rule.attributes().all(|(kind, _)| IN_PLAIN_RULES.contains(&kind));
            has_rule_ahead |= is_first && !(is_plain && rule.fixed[4] == libc::RT_TABLE_LOCAL);
            refuses |= is_v4(rule) && rule.fixed[7] != FR_ACT_TO_TBL;
        })?;
        routing.dump(libc::RTM_GETROUTE, ROUTE_LEN, |route| {
            let kind = route_kind(route);
            has_default |= is_v4(route) && route.fixed[1] == 0 && route.fixed[4] == libc::RT_TABLE_MAIN;
            refuses |= is_v4(route) && !matches!(kind, libc::RTN_UNICAST | libc::RTN_LOCAL | libc::RTN_BROADCAST);
        })?;
        Ok(Self { has_rule_ahead, reaches_all: has_default && !refuses })
    }
}

#[test]
fn a_cgroup_is_found_on_a_host_and_in_a_container_that_mounts_only_its_own() {
    let find = |root: &str, group| {
        let mounts = format!("1 0 0:1 / /sys rw - sysfs sysfs rw\n2 1 0:2 {root} /sys/fs/cgroup rw - cgroup2 none rw");
        find_cgroup(&mounts, group)
    };
    assert_eq!(find("/", "/system.slice/a.service"), Some("/sys/fs/cgroup/system.slice/a.service".into()));
    assert_eq!(find("/docker/7", "/docker/7"), Some("/sys/fs/cgroup".into()));
    assert_eq!(find("/docker/7", "/docker/77"), None);
}
