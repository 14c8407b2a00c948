//! Which gateways carried which phones, as the balancer saw it. No gateway is asked.
//!
//! The low bits of a phone's addresses are its number, and the last byte of a gateway's MAC address is the gateway's.

use crate::record::{SECOND, Time, now};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use std::collections::HashMap;
use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

/// devices.py has the same.
pub const PHONES_MAX: u32 = 1 << 11;
/// A longer silence begins another sighting.
const GAP_MAX: Time = SECOND * 3 / 10;
const GATEWAY_MAC: [u8; 5] = [2, 0, 0, 0, 0];
const ETH_P_ALL: u16 = 3;
const UDP: u8 = 17;

#[derive(clap::Args)]
pub struct Flags {
    sightings: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub address: Ipv4Addr,
    /// `None` on the phones' own links.
    pub gateway: Option<u8>,
    /// The gateway sent the phone a short header, so it had the connection. Otherwise it may only have forwarded.
    pub is_answer: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub flow: Flow,
    pub from: Time,
    pub until: Time,
}

pub fn phone_at(address: Ipv4Addr) -> u32 {
    address.to_bits() % PHONES_MAX
}

/// The phone's first address in a /16.
pub fn address_of(phone: u32, range: Ipv4Addr) -> Ipv4Addr {
    Ipv4Addr::from_bits(range.to_bits() | phone)
}

/// Another of the same phone, in the same /16.
pub fn address_near(other: Ipv4Addr) -> IpAddr {
    Ipv4Addr::from_bits(other.to_bits() ^ (fastrand::u32(1..(1 << 16) / PHONES_MAX) * PHONES_MAX)).into()
}

fn is_phone(address: &Ipv4Addr) -> bool {
    matches!(address.octets(), [10, 1 | 4 | 5, ..])
}

fn flow_of(frame: &[u8]) -> Option<Flow> {
    let ip = frame.get(12..)?.strip_prefix(&[8, 0]).filter(|ip| ip.len() > 28)?;
    let address_at = |at: usize| Ipv4Addr::new(ip[at], ip[at + 1], ip[at + 2], ip[at + 3]);
    let [receiver, sender] = [0, 6].map(|at| frame[at..at + 6].strip_prefix(&GATEWAY_MAC).map(|rest| rest[0]));
    let (source, destination, is_udp) = (address_at(12), address_at(16), ip[9] == UDP);
    if let Some(address) = [source, destination].into_iter().find(is_phone) {
        // Any gateway answers the long header with which a phone tries a route.
        let is_answer = is_udp && sender.is_some() && ip[28] >> 7 == 0;
        return Some(Flow { address, gateway: sender.or(receiver), is_answer });
    }
    // An envelope ends with the phone's address, the fleet's, and a MAC of eight bytes. A ferried one has IPv6's lengths.
    let at = ip.len() - if ip[28] & 1 == 1 { 28 } else { 16 };
    let address = Some(address_at(at)).filter(|it| is_udp && ip[28] >> 6 == 0 && is_phone(it))?;
    Some(Flow { address, gateway: Some(destination.octets()[2]), is_answer: false })
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let mut socket = Socket::new(Domain::PACKET, Type::RAW, Some(i32::from(ETH_P_ALL.to_be()).into()))?;
    socket.set_recv_buffer_size(64 << 20)?;
    socket.set_read_timeout(Some(Duration::from_millis(100)))?;
    let input = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let (mut frame, mut open, mut sightings) = (vec![0; 1 << 17], HashMap::new(), Vec::new());
    while !input.is_finished() {
        let len = match socket.read(&mut frame) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            len => len?,
        };
        let (Some(flow), at) = (flow_of(&frame[..len]), now()) else { continue };
        let new = Sighting { flow, from: at, until: at };
        let last = open.entry(flow).or_insert(new);
        if last.until + GAP_MAX < at {
            sightings.push(std::mem::replace(last, new));
        }
        last.until = at;
    }
    sightings.extend(open.into_values());
    sightings.sort_by_key(|it| it.from);
    Ok(fs::write(&flags.sightings, serde_json::to_vec(&sightings)?)?)
}
