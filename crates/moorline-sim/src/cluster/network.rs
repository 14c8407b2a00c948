//! The network between a cluster's machines.

use crate::world::{Datagram, HostId, MS, Network};
use moorline_core::{Instant, Micros};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;

/// Enough for several seconds of a cluster's datagrams.
const RECORDED_MAX: usize = 4096;
/// The first byte of a link's datagram, after its handshake.
const LINK_SHORT: u8 = 0x38;
/// That of a datagram for a relay to pass on.
const DETOUR: u8 = 0x3c;

/// Its fields may be changed at any time.
pub struct Wires {
    /// By sender and receiver: how much later datagrams arrive, or `None` if they never do.
    pub faults: BTreeMap<(HostId, HostId), Option<Micros>>,
    /// By sender and receiver: the longest datagram that arrives.
    pub narrow: BTreeMap<(HostId, HostId), usize>,
    /// Whether probes pass through relays. If not, a cut parts two gateways altogether.
    pub has_detours: bool,
    /// How much later still the links' data arrives, as in a deep overload.
    pub backlog: Micros,
    /// The share of datagrams that are lost. As many arrive twice.
    pub loss: f64,
    /// By sender and receiver: a further share that is lost.
    pub lossy: BTreeMap<(HostId, HostId), f64>,
    /// The most by which a datagram's delay varies.
    pub jitter: Micros,
    /// Some of the datagrams that have arrived, for a stranger to send again.
    pub recorded: Vec<Datagram>,
    rng: StdRng,
}

impl Wires {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            faults: BTreeMap::new(),
            narrow: BTreeMap::new(),
            has_detours: false,
            backlog: 0,
            loss: 0.0,
            lossy: BTreeMap::new(),
            jitter: 0,
            recorded: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// Drops what any of `from` sends to any of `to`.
    pub fn cut_one_way(&mut self, from: &[HostId], to: &[HostId]) {
        self.faults.extend(from.iter().flat_map(|&from| to.iter().map(move |&to| ((from, to), None))));
    }

    /// Drops what passes between the two sides.
    pub fn cut(&mut self, one: &[HostId], other: &[HostId]) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }
}

fn is_probe_for_detour(datagram: &[u8]) -> bool {
    let (target, via) = (3..5, 5..7);
    datagram.strip_prefix(b"\x40\xffmoorlin\x03").is_some_and(|probe| probe.get(target) != probe.get(via))
}

impl Network for Wires {
    fn carry(&mut self, _now: Instant, datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        let ends = HostId::owning(datagram.from.ip()).zip(datagram.receiver());
        let Some(extra) = ends.and_then(|ends| self.faults.get(&ends).copied()).unwrap_or(Some(0)) else { return };
        let is_too_long = ends.and_then(|ends| self.narrow.get(&ends)).is_some_and(|&max| datagram.bytes.len() > max);
        if is_too_long || !self.has_detours && is_probe_for_detour(&datagram.bytes) {
            return;
        }
        if ends.and_then(|ends| self.lossy.get(&ends)).is_some_and(|&share| self.rng.random_bool(share)) {
            return;
        }
        let is_links = matches!(datagram.bytes.first(), Some(&(LINK_SHORT | DETOUR)));
        let extra = extra + if is_links { self.backlog } else { 0 };
        let copies = 1 + usize::from(self.rng.random_bool(self.loss)) - usize::from(self.rng.random_bool(self.loss));
        for _ in 0..copies {
            deliver(MS / 4 + extra + self.rng.random_range(0..=self.jitter), datagram.clone());
        }
    }

    fn admit(&mut self, _now: Instant, datagram: &mut Datagram) -> bool {
        match self.rng.random_range(0..RECORDED_MAX) {
            _ if self.recorded.len() < RECORDED_MAX => self.recorded.push(datagram.clone()),
            index if datagram.bytes.len() < 1400 => self.recorded[index] = datagram.clone(),
            _ => {}
        }
        true
    }
}
