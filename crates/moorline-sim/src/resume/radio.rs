//! The way between phones and gateways.

use moorline_core::{Instant, Micros};
use moorline_sim::cluster::Wires;
use moorline_sim::world::{Bottleneck, Datagram, HostId, MS, Network};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;

/// The address at which phones dial the gateway with this index. Every gateway may answer from it, so connections can move.
pub fn public_address(gateway: usize) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, gateway as u8), HostId::PORT).into()
}

fn gateway_at(address: SocketAddr) -> Option<usize> {
    let IpAddr::V4(ip) = address.ip() else { return None };
    if let [192, 0, 2, gateway] = ip.octets() { Some(gateway.into()) } else { None }
}

/// Which ways a tunnel blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tunnel {
    /// Nothing passes.
    Dark,
    /// The phone is heard, and hears nothing.
    Deaf,
    /// It hears, and is not heard.
    Mute,
}

/// Its fields may be changed at any time.
pub struct Radio {
    /// The least delay of a phone's datagram. 20 ms.
    pub one_way: Micros,
    /// The most by which that varies.
    pub jitter: Micros,
    /// The share of them that are lost.
    pub loss: f64,
    /// The phones that are in a tunnel, and until when.
    pub tunnels: BTreeMap<HostId, (Tunnel, Instant)>,
    /// What all phones send passes through this, if it is set.
    pub uplink: Option<Bottleneck>,
    /// How many datagrams have left phones, and how many have left gateways for them.
    pub datagrams: [u64; 2],
    /// By gateway: the machine that has its address.
    pub(super) machines: Vec<HostId>,
    wires: Rc<RefCell<Wires>>,
    rng: StdRng,
}

impl Radio {
    pub(super) fn new(seed: u64, wires: Rc<RefCell<Wires>>, machines: Vec<HostId>) -> Self {
        let (rng, tunnels) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        Self { one_way: 20 * MS, jitter: 0, loss: 0.0, tunnels, uplink: None, datagrams: [0; 2], machines, wires, rng }
    }
}

impl Network for Radio {
    fn carry(&mut self, now: Instant, datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        let (phone, passes) = match (gateway_at(datagram.from), gateway_at(datagram.to)) {
            (None, None) => return self.wires.carry(now, datagram, deliver),
            (None, Some(_)) => (datagram.from, Tunnel::Deaf),
            (Some(_), _) => (datagram.to, Tunnel::Mute),
        };
        self.datagrams[usize::from(passes == Tunnel::Mute)] += 1;
        let tunnel = HostId::owning(phone.ip()).and_then(|host| self.tunnels.get(&host));
        if tunnel.is_none_or(|&(kind, until)| kind == passes || until <= now) && !self.rng.random_bool(self.loss) {
            let uplink = self.uplink.as_mut().filter(|_| passes == Tunnel::Deaf);
            let Some(queued) = uplink.map_or(Some(0), |it| it.enter(now, datagram.bytes.len())) else { return };
            deliver(queued + self.one_way + self.rng.random_range(0..=self.jitter), datagram);
        }
    }

    fn admit(&mut self, _: Instant, datagram: &mut Datagram) -> bool {
        datagram.via = gateway_at(datagram.to).map(|gateway| self.machines[gateway]).or(datagram.via);
        true
    }
}
