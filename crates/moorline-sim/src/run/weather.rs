//! The network of a seeded run: a link and a NAT for each dial, a balancer, and whatever storm is on.

use super::mix::pick;
use crate::check::{End, Fate, HostEvent, Observation, Recorder};
use crate::world::{Datagram, HostId, MS, Network, SECOND};
use moorline_core::wire::LOCAL_ID_LEN;
use moorline_core::{Ecn, Instant, Micros, Side};
use rand::Rng;
use rand::rngs::StdRng;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// The address behind which the balancer spreads phones over the gateways.
pub(super) const FLEET_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), HostId::PORT);

/// NATs use first bytes from this up, one for each address that they move to.
const PUBLIC_PREFIX: u8 = 100;
/// The ports that a NAT maps at a time: one for each of a phone's sockets.
const PORT_BLOCK: u16 = 8;
/// Less than old keys are ever kept for (RFC 9001 6.5).
const JOSTLE_MAX: Micros = 30 * MS;
/// A host whose datagrams wait longer than this in its sockets has more than its workers can carry.
const BACKLOG_MIN: Micros = 10 * MS;
const QUEUE_MAX: Micros = 200 * MS;

fn octets(ip: IpAddr) -> [u8; 4] {
    match ip {
        IpAddr::V4(ip) => ip.octets(),
        IpAddr::V6(_) => unreachable!("seeded runs use IPv4"),
    }
}

/// The dial that a phone's private or public address belongs to. 0 for a stranger's.
pub(crate) fn dial_of(ip: IpAddr) -> u8 {
    octets(ip)[2]
}

fn is_public(address: SocketAddr) -> bool {
    address != FLEET_ADDRESS && octets(address.ip())[0] >= PUBLIC_PREFIX
}

/// How likely each mishap is, for every datagram.
#[derive(Clone, Debug, Default)]
pub(super) struct Storm {
    loss: f64,
    burst_max: u32,
    reordering: f64,
    straggling: f64,
    duplication: f64,
    corruption: f64,
    truncation: f64,
    spoofing: f64,
    congestion_marks: f64,
    until: Instant,
}

impl Storm {
    pub fn draw(rng: &mut StdRng, until: Instant) -> Self {
        let burst_max = pick(rng, &[1, 1, 4, 12]);
        let mut rate = |share| if rng.random_bool(share) { pick(rng, &[0.01, 0.05, 0.3]) } else { 0.0 };
        Self {
            loss: rate(0.7),
            burst_max,
            reordering: rate(0.4) * 2.0,
            straggling: rate(0.2),
            duplication: rate(0.25),
            corruption: rate(0.15),
            truncation: rate(0.15),
            spoofing: rate(0.1) / 2.0,
            congestion_marks: rate(0.1),
            until,
        }
    }
}

/// The path of one dial. Arrays are by the sender's side.
#[derive(Debug, Default)]
pub(super) struct Link {
    pub one_way: Micros,
    pub bytes_per_s: Option<u64>,
    pub datagram_size_max: usize,
    pub cut_until: [Instant; 2],
    /// The next datagrams that will be lost.
    pub doomed: [u32; 2],
    /// When the phone goes silent for good.
    pub silent_from: Option<Instant>,
    pub nat_address_changes: u8,
    pub nat_port_changes: u16,
    /// Whether the phone's old address stops working once it uses a new one.
    pub loses_old_address: bool,
    /// The phone's latest datagram as the gateway saw it, and its own address.
    pub latest: Option<(Datagram, SocketAddr)>,
    busy_until: [Instant; 2],
}

impl Link {
    pub fn draw(rng: &mut StdRng, may_be_narrow: bool) -> Self {
        Self {
            one_way: pick(rng, &[100, 2 * MS, 10 * MS, 10 * MS, 40 * MS, 120 * MS]),
            bytes_per_s: (may_be_narrow && rng.random()).then(|| pick(rng, &[60_000, 500_000, 5_000_000])),
            datagram_size_max: if may_be_narrow { pick(rng, &[1200, 1350, 1472]) } else { 1472 },
            loses_old_address: rng.random(),
            ..Self::default()
        }
    }

    fn to_public(&self, private: SocketAddr) -> SocketAddr {
        let [_, host, dial, number] = octets(private.ip());
        let port = private.port() + self.nat_port_changes * PORT_BLOCK;
        (Ipv4Addr::new(PUBLIC_PREFIX + self.nat_address_changes, host, dial, number), port).into()
    }

    fn to_private(&self, public: SocketAddr) -> Option<SocketAddr> {
        let [_, host, dial, number] = octets(public.ip());
        let private = SocketAddr::new(HostId(host).ip(dial, number), HostId::PORT + public.port() % PORT_BLOCK);
        let is_gone = self.loses_old_address && self.latest.as_ref().is_some_and(|(_, own)| own.ip() != private.ip());
        (self.to_public(private) == public && !is_gone).then_some(private)
    }

    /// How long a datagram takes, or `None` if the queue has no room for it.
    fn transit(&mut self, now: Instant, side: usize, size: usize) -> Option<Micros> {
        let sending = self.bytes_per_s.map_or(0, |rate| size as u64 * SECOND / rate);
        let wait = self.busy_until[side] - now + sending;
        (wait <= QUEUE_MAX).then(|| {
            self.busy_until[side] = now + wait;
            wait + self.one_way
        })
    }
}

pub(super) struct Weather {
    rng: StdRng,
    recorder: Recorder,
    gateways: Vec<HostId>,
    /// By dial, from 1.
    pub links: Vec<Link>,
    pub storm: Storm,
    /// Some datagrams that have been sent, for replaying.
    pub captured: Vec<Datagram>,
}

impl Weather {
    pub fn new(rng: StdRng, recorder: Recorder, gateways: Vec<HostId>) -> Self {
        Self { rng, recorder, gateways, links: Vec::new(), storm: Storm::default(), captured: Vec::new() }
    }

    pub fn link(&mut self, dial: u8) -> &mut Link {
        &mut self.links[usize::from(dial) - 1]
    }

    /// Ends every fault. Narrow paths stay narrow, since a sender must get over that by itself.
    pub fn heal(&mut self) {
        self.storm = Storm::default();
        for link in &mut self.links {
            (link.cut_until, link.doomed) = Default::default();
            link.bytes_per_s = link.bytes_per_s.map(|rate| rate.max(500_000));
        }
    }

    fn sender_of(&self, datagram: &Datagram) -> Option<End> {
        let end = match is_public(datagram.to) {
            true => End::server(dial_of(datagram.to.ip())),
            false if datagram.from == FLEET_ADDRESS => return None,
            false => End::client(dial_of(datagram.from.ip())),
        };
        (end.dial != 0).then_some(end)
    }

    fn chance(&mut self, now: Instant, rate: fn(&Storm) -> f64) -> bool {
        now < self.storm.until && self.rng.random_bool(rate(&self.storm))
    }

    fn transit(&mut self, now: Instant, sender: End, size: usize) -> Result<Micros, Fate> {
        let side = sender.side as usize;
        if self.chance(now, |storm| storm.loss) {
            self.link(sender.dial).doomed[side] += self.rng.random_range(1..=self.storm.burst_max);
        }
        let link = self.link(sender.dial);
        let is_doomed = link.doomed[side] > 0;
        link.doomed[side] -= u32::from(is_doomed);
        if is_doomed || now < link.cut_until[side] || link.silent_from.is_some_and(|from| now >= from) {
            Err(Fate::Harmed)
        } else if size > link.datagram_size_max {
            Err(Fate::TooBig)
        } else {
            link.transit(now, side, size).ok_or(Fate::Harmed)
        }
    }

    /// Damages or holds up a datagram. Returns its extra delay.
    fn buffet(&mut self, now: Instant, datagram: &mut Datagram) -> (Micros, Fate) {
        if self.chance(now, |storm| storm.corruption) {
            // What a receiver makes of a header whose layout has changed depends on the ciphertext, which differs
            // between runs. So the first byte keeps its top half, and long headers keep their lengths.
            let first = if datagram.is_long() { 6 } else { 0 };
            let places = if self.rng.random() { first..14 } else { datagram.bytes.len() - 16..datagram.bytes.len() };
            let place = self.rng.random_range(places);
            datagram.bytes[place] ^= self.rng.random_range(1..16);
            (0, Fate::Harmed)
        } else if self.chance(now, |storm| storm.truncation) {
            let longest = if self.rng.random() { datagram.bytes.len() } else { 2 * LOCAL_ID_LEN };
            datagram.bytes.truncate(self.rng.random_range(0..longest));
            (0, Fate::Harmed)
        } else if self.chance(now, |storm| storm.straggling) {
            (self.rng.random_range(JOSTLE_MAX..3 * SECOND), Fate::Harmed)
        } else if self.chance(now, |storm| storm.reordering) {
            (self.rng.random_range(0..JOSTLE_MAX), Fate::Jostled)
        } else if datagram.ecn != Ecn::NotEct && self.chance(now, |storm| storm.congestion_marks) {
            datagram.ecn = Ecn::Ce;
            (0, Fate::Jostled)
        } else {
            (0, Fate::Clean)
        }
    }
}

impl Network for Weather {
    fn carry(&mut self, now: Instant, mut datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        let Some(sender) = self.sender_of(&datagram) else {
            // Between gateways, or to a stranger.
            self.recorder.note(Observation::Emitted {
                sender: None,
                datagram: &datagram,
                fate: Fate::Clean,
                transit: 0,
            });
            return deliver(100, datagram);
        };
        let sent = datagram.clone();
        if sender.side == Side::Client {
            let link = self.link(sender.dial);
            datagram.from = link.to_public(sent.from);
            link.latest = Some((datagram.clone(), sent.from));
        }
        if self.captured.len() < 4 || self.rng.random_bool(0.02) || datagram.bytes.len() <= 43 {
            self.captured.push(datagram.clone());
        }
        let (transit, fate) = match self.transit(now, sender, datagram.bytes.len()) {
            Err(fate) => (self.link(sender.dial).one_way, fate),
            Ok(transit) => {
                if self.chance(now, |storm| storm.duplication) {
                    deliver(transit + pick(&mut self.rng, &[1, 5 * MS, 500 * MS]), datagram.clone());
                }
                if sender.side == Side::Client && !datagram.is_long() && self.chance(now, |storm| storm.spoofing) {
                    let from = SocketAddr::new(datagram.from.ip(), self.rng.random_range(1..HostId::PORT));
                    deliver(transit / 2, Datagram { from, ..datagram.clone() });
                    self.recorder.note(Observation::Disturbed { dial: sender.dial, fate: Fate::Harmed });
                }
                let (extra, fate) = self.buffet(now, &mut datagram);
                deliver(transit + extra, datagram);
                (transit, fate)
            }
        };
        self.recorder.note(Observation::Emitted { sender: Some(sender), datagram: &sent, fate, transit });
    }

    fn on_read(&mut self, host: HostId, waited: Micros) {
        if waited > BACKLOG_MIN {
            self.recorder.note(Observation::Host(host, HostEvent::Backlogged));
        }
    }

    fn admit(&mut self, _now: Instant, datagram: &mut Datagram) -> bool {
        if datagram.to == FLEET_ADDRESS {
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(datagram.from);
            datagram.via = Some(self.gateways[hash as usize % self.gateways.len()]);
        }
        let receiver = match is_public(datagram.to) {
            true => End::client(dial_of(datagram.to.ip())),
            false => End::server(if is_public(datagram.from) { dial_of(datagram.from.ip()) } else { 0 }),
        };
        if receiver.dial == 0 {
            return true;
        }
        if receiver.side == Side::Client {
            let Some(private) = self.link(receiver.dial).to_private(datagram.to) else {
                self.recorder.note(Observation::Disturbed { dial: receiver.dial, fate: Fate::Harmed });
                return false;
            };
            datagram.to = private;
        }
        self.recorder.note(Observation::Arrived { receiver, datagram });
        true
    }
}
