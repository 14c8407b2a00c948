//! The network of a seeded run: a link and a NAT for each dial, a balancer, and whatever storm is on.

use super::faults::NOISE_SOURCE;
use super::link::{Link, may_be_padded};
use crate::addresses::{dial_of, is_public};
use crate::check::{End, Fate, HostEvent, Observation, Recorder};
use crate::choice::pick;
use crate::world::{Bottleneck, Datagram, HostId, MS, Network, SECOND};
use moorline_core::wire::{DATAGRAM_SIZE_MIN, LOCAL_ID_LEN};
use moorline_core::{Ecn, Instant, Micros, Side};
use rand::Rng;
use rand::rngs::StdRng;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// The address behind which the balancer spreads phones over the gateways.
pub(super) const FLEET_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), HostId::PORT);

/// Less than old keys are ever kept for (RFC 9001 6.5).
const JOSTLE_MAX: Micros = 30 * MS;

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

pub(super) struct Weather {
    rng: StdRng,
    recorder: Recorder,
    gateways: Vec<HostId>,
    /// By dial, from 1.
    pub links: Vec<Link>,
    /// What every dial goes through, in place of its own bottlenecks.
    pub cell: Option<[Bottleneck; 2]>,
    pub storm: Storm,
    /// Some datagrams that have been sent, for replaying.
    pub captured: Vec<Datagram>,
}

impl Weather {
    pub fn new(rng: StdRng, recorder: Recorder, gateways: Vec<HostId>) -> Self {
        Self { rng, recorder, gateways, links: Vec::new(), cell: None, storm: Storm::default(), captured: Vec::new() }
    }

    pub fn link(&mut self, dial: u16) -> &mut Link {
        &mut self.links[usize::from(dial) - 1]
    }

    /// Ends every fault.
    pub fn heal(&mut self) {
        self.storm = Storm::default();
        for (dial, link) in (1..).zip(&mut self.links) {
            link.heal();
            self.recorder.note(Observation::Cut { dial, until: Instant::default() });
        }
    }

    /// Has a path carry nothing from these sides until then.
    pub fn cut(&mut self, dial: u16, sides: &[Side], until: Instant) {
        sides.iter().for_each(|&side| self.link(dial).cut_until[side as usize] = until);
        self.recorder.note(Observation::Cut { dial, until });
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

    fn transit(&mut self, now: Instant, sender: End, datagram: &Datagram) -> Result<Micros, Fate> {
        let (side, size) = (sender.side as usize, datagram.bytes.len());
        if self.chance(now, |storm| storm.loss) {
            self.link(sender.dial).doomed[side] += self.rng.random_range(1..=self.storm.burst_max);
        }
        let link = &mut self.links[usize::from(sender.dial) - 1];
        if link.loses(now, side, datagram) {
            Err(Fate::Harmed)
        } else if size > link.datagram_size_max {
            Err(if link.datagram_size_max < DATAGRAM_SIZE_MIN { Fate::Harmed } else { Fate::TooBig })
        } else {
            link.transit(now, side, size, self.cell.as_mut()).ok_or(Fate::Harmed)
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
        let (transit, fate) = match self.transit(now, sender, &datagram) {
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
                if sender.side == Side::Client
                    && self.link(sender.dial).is_padded_with_zeros
                    && may_be_padded(&sent.bytes)
                {
                    datagram.bytes.extend([0; 20]);
                }
                deliver(transit + extra, datagram);
                (transit, fate)
            }
        };
        self.recorder.note(Observation::Emitted { sender: Some(sender), datagram: &sent, fate, transit });
    }

    fn on_read(&mut self, datagram: &Datagram) {
        if is_public(datagram.from) && dial_of(datagram.from.ip()) != 0 {
            self.recorder.note(Observation::Read { receiver: End::server(dial_of(datagram.from.ip())), datagram });
        } else if let Some(host) = datagram.receiver().filter(|_| datagram.from == NOISE_SOURCE.into()) {
            self.recorder.note(Observation::Host(host, HostEvent::ReadNoise));
        }
    }

    fn on_slow_handshakes(&mut self, host: HostId, worker: usize, span: Micros) {
        self.recorder.note(Observation::HandshakeWork { host, worker, span });
    }

    fn on_dropped(&mut self, datagram: &Datagram) {
        let is_envelope =
            dial_of(datagram.to.ip()) == 0 && self.gateways.iter().any(|it| it.address().ip() == datagram.from.ip());
        let dials = match (dial_of(datagram.to.ip()), is_public(datagram.from)) {
            (_, true) => dial_of(datagram.from.ip())..=dial_of(datagram.from.ip()),
            // An envelope hides whose datagram it holds.
            (0, false) if datagram.receiver().is_some() => 1..=self.links.len() as u16,
            (dial, _) => dial..=dial,
        };
        for dial in dials.filter(|&dial| dial != 0) {
            self.recorder.note(Observation::SocketFull { dial, is_envelope });
            self.recorder.reach("a datagram found its socket full or closed");
        }
    }

    fn on_rebound(&mut self, host: HostId) {
        for (dial, _) in (1..).zip(&self.links).filter(|(_, link)| link.phone == host.0) {
            // What was sealed for the old socket never leaves.
            self.recorder.note(Observation::Disturbed { dial, fate: Fate::Harmed });
            self.recorder.reach("a phone changed its socket");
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
