//! Ordered links between phones and ferries, and a ferry on each gateway's machine.
//!
//! A link loses nothing. A lost segment holds up all that is behind it, as in TCP.

use super::networks::{Condition, place_of, to_ipv4, to_ipv6};
use crate::cluster::Wires;
use crate::world::{Datagram, HostId, MS, Network};
use moorline_core::ferry::{self, FerryKey, TunnelEvent, TunnelId, Tunnels};
use moorline_core::{Dial, Instant, Micros, Route};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub(super) const FLEET: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), HostId::PORT);
pub(super) const FLEET_V6: SocketAddr = to_ipv6(FLEET);
pub(super) const ONE_WAY: Micros = 20 * MS;
/// Linux's least retransmission timeout.
const RTO: Micros = 200 * MS;
/// What a ferry's UDP socket and TCP hold.
const FERRY_HOLDS: usize = 80 << 10;

/// One direction: each datagram, and when it arrives.
#[derive(Default)]
struct Way {
    queue: VecDeque<(Instant, Vec<u8>)>,
    /// Nothing arrives before this.
    free_at: Instant,
}

impl Way {
    /// The bytes that are not yet on their way. `soonest` is when one that left now would arrive.
    fn waiting(&self, soonest: Instant) -> usize {
        self.queue.iter().rev().take_while(|(at, _)| *at > soonest).map(|(_, bytes)| bytes.len()).sum()
    }
}

struct Link {
    player: SocketAddr,
    /// The ferry's, towards its gateway.
    socket: SocketAddr,
    /// TCP's handshake takes a round trip, and those of TLS and the WebSocket two more.
    connects_at: Option<Instant>,
    opens_at: Option<Instant>,
    /// Up and down.
    ways: [Way; 2],
    stalled_until: Instant,
    /// How many of TCP's repeats in a row have been lost.
    repeats: u32,
    is_deaf: bool,
    is_hung_up: bool,
}

pub(super) struct Links {
    pub now: Instant,
    /// The machines whose ferries take new tunnels.
    pub pool: Vec<HostId>,
    /// Where the balancer sends UDP.
    pub udp_to: HostId,
    /// Of each network of each phone.
    pub conditions: BTreeMap<(HostId, u64), Condition>,
    /// The phones' networks that anything has been sent on.
    pub used: BTreeSet<(HostId, u64)>,
    pub key: Option<FerryKey>,
    /// The share of TCP's segments that are lost.
    pub loss: f64,
    pub bytes_per_ms: u64,
    pub one_way: Micros,
    /// Whether TCP doubles its wait with each repeat.
    pub backs_off: bool,
    /// Whether each tunnel ends once it has passed on its first datagrams.
    pub is_short_lived: bool,
    rng: StdRng,
    open: BTreeMap<(HostId, TunnelId), Link>,
    events: BTreeMap<HostId, VecDeque<(TunnelId, TunnelEvent)>>,
    last_port: u16,
}

impl Links {
    pub fn count(&self) -> usize {
        self.open.len()
    }

    fn enter(&mut self, name: (HostId, TunnelId), way: usize, bytes: Vec<u8>) {
        let Some(way) = self.open.get_mut(&name).map(|link| &mut link.ways[way]) else { return };
        let repair = if self.rng.random_bool(self.loss) { self.rng.random_range(2 * ONE_WAY..=RTO) } else { 0 };
        way.free_at = (self.now + self.one_way + repair).max(way.free_at + bytes.len() as u64 * MS / self.bytes_per_ms);
        way.queue.push_back((way.free_at, bytes));
    }

    /// A ferry's process ends. Its phones are told, and what was on its way is lost.
    pub fn stop_ferry(&mut self, host: HostId) {
        for ((phone, tunnel), _) in self.open.extract_if(.., |_, link| HostId::owning(link.socket.ip()) == Some(host)) {
            self.events.entry(phone).or_default().push_back((tunnel, TunnelEvent::Ended("reset".into())));
        }
    }

    /// A ferry's present tunnels carry nothing until then, and nobody is told.
    pub fn stall(&mut self, host: HostId, until: Instant) {
        let links = self.open.values_mut().filter(|link| HostId::owning(link.socket.ip()) == Some(host));
        links.for_each(|link| link.stalled_until = link.stalled_until.max(until));
    }

    /// The present tunnels carry nothing more upwards.
    pub fn deafen(&mut self) {
        self.open.values_mut().for_each(|link| link.is_deaf = true);
    }

    /// Returns what the ferries send now, and the phones that are to be woken.
    pub fn advance(&mut self, now: Instant) -> (Vec<Datagram>, Vec<HostId>) {
        let (mut sent, has_come) = (Vec::new(), |it: &mut (Instant, Vec<u8>)| it.0 <= now);
        self.now = now;
        for (&(phone, tunnel), link) in self.open.iter_mut().filter(|(_, link)| link.stalled_until <= now) {
            if place_of(link.player).is_some_and(|it| !self.conditions[&it].passes_tcp(link.player.is_ipv6())) {
                link.stalled_until = now + (RTO << link.repeats);
                link.repeats += u32::from(self.backs_off);
                continue;
            }
            link.repeats = 0;
            let events = self.events.entry(phone).or_default();
            let before = sent.len();
            events.extend(link.connects_at.take_if(|at| *at <= now).map(|_| (tunnel, TunnelEvent::Connected)));
            events.extend(link.opens_at.take_if(|at| *at <= now).map(|_| (tunnel, TunnelEvent::Opened)));
            while let Some((_, mut bytes)) = link.ways[0].queue.pop_front_if(has_come) {
                if link.is_deaf {
                    continue;
                }
                self.key.iter().for_each(|key| key.stamp(&mut bytes, link.player));
                sent.push(Datagram {
                    via: HostId::owning(link.socket.ip()),
                    ..Datagram::new(link.socket, FLEET, bytes)
                });
            }
            while let Some((_, bytes)) = link.ways[1].queue.pop_front_if(has_come) {
                events.push_back((tunnel, TunnelEvent::Datagram(bytes)));
            }
            if self.is_short_lived && sent.len() > before {
                (link.ways, link.is_hung_up) = (Default::default(), true);
                events.push_back((tunnel, TunnelEvent::Ended("reset".into())));
            }
        }
        self.open.retain(|_, link| !link.is_hung_up || !link.ways[0].queue.is_empty() && link.stalled_until <= now);
        (sent, self.events.iter().filter(|it| !it.1.is_empty()).map(|it| *it.0).collect())
    }
}

#[derive(Clone)]
pub(super) struct SharedLinks(Arc<Mutex<Links>>);

impl SharedLinks {
    pub fn new(rng: StdRng, pool: Vec<HostId>) -> Self {
        let ((now, conditions, used, key, loss, open, events), udp_to) = (Default::default(), pool[0]);
        let (bytes_per_ms, last_port) = (10_000, 10_000);
        Self(Arc::new(Mutex::new(Links {
            now,
            pool,
            udp_to,
            conditions,
            used,
            key,
            loss,
            bytes_per_ms,
            one_way: ONE_WAY,
            backs_off: false,
            is_short_lived: false,
            rng,
            open,
            events,
            last_port,
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Links> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A phone's end of its links.
pub(super) struct PhoneTunnels(pub SharedLinks, pub HostId);

impl Tunnels for PhoneTunnels {
    fn dial(&mut self, tunnel: TunnelId, route: Route, _: &Dial) {
        let links = &mut *self.0.lock();
        let Some(host) = links.pool.choose(&mut links.rng) else {
            return links.events.entry(self.1).or_default().push_back((tunnel, TunnelEvent::Ended("refused".into())));
        };
        links.last_port += 1;
        let network = route.network().unwrap_or_default().id();
        links.used.insert((self.1, network));
        let [player, socket] =
            [self.1.ip(network as u16, 1), host.ip(0, 1)].map(|ip| SocketAddr::new(ip, links.last_port));
        let player = if route.remote.is_ipv6() { to_ipv6(player) } else { player };
        let [connects_at, opens_at] = [2, 6].map(|ways| Some(links.now + ways * links.one_way));
        let (ways, stalled_until, repeats, is_deaf, is_hung_up) = Default::default();
        let link = Link { player, socket, connects_at, opens_at, ways, stalled_until, repeats, is_deaf, is_hung_up };
        links.open.insert((self.1, tunnel), link);
    }

    fn send(&mut self, tunnel: TunnelId, datagram: Vec<u8>) {
        self.0.lock().enter((self.1, tunnel), 0, datagram);
        assert!(self.unsent(tunnel) < 128 << 10, "what waits for a tunnel has no bound");
    }

    fn unsent(&self, tunnel: TunnelId) -> usize {
        let links = self.0.lock();
        let waiting =
            links.open.get(&(self.1, tunnel)).map_or(0, |link| link.ways[0].waiting(links.now + links.one_way));
        waiting.saturating_sub(ferry::TCP_UNSENT_MAX as usize)
    }

    fn hang_up(&mut self, tunnel: TunnelId) {
        self.0.lock().open.entry((self.1, tunnel)).and_modify(|link| link.is_hung_up = true);
    }

    fn poll(&mut self) -> Option<(TunnelId, TunnelEvent)> {
        self.0.lock().events.get_mut(&self.1)?.pop_front()
    }
}

/// The UDP side: the fleet's wires, its balancer, and the phones' networks.
pub(super) struct Udp(pub SharedLinks, pub Rc<RefCell<Wires>>);

impl Network for Udp {
    fn carry(&mut self, now: Instant, datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        let mut links = self.0.lock();
        let (peer, from, to, via) = match (datagram.from, datagram.to) {
            (peer, FLEET) => (peer, peer, FLEET, Some(links.udp_to)),
            (peer, FLEET_V6) => (peer, to_ipv6(peer), FLEET_V6, Some(links.udp_to)),
            (from @ (FLEET | FLEET_V6), peer) => (peer, from, to_ipv4(peer), None),
            _ => return self.1.carry(now, datagram, deliver),
        };
        if let Some((&place, &condition)) = place_of(peer).and_then(|place| links.conditions.get_key_value(&place)) {
            links.used.insert(place);
            if condition.passes_udp(&datagram, from.is_ipv6(), via.is_some()) {
                deliver(links.one_way, Datagram { from, to, via, ..datagram });
            }
        } else if let Some((&name, link)) = links.open.iter().find(|(_, link)| link.socket == peer)
            && link.ways[1].waiting(now + links.one_way) < FERRY_HOLDS
            && datagram.bytes.len() <= ferry::DATAGRAM_SIZE_MAX
        {
            links.enter(name, 1, datagram.bytes);
        }
    }
}
