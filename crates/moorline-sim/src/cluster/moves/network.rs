//! A balancer before the cluster's wires, and a listener who notes every reset.

use super::record::Journal;
use crate::cluster::{Site, Wires};
use crate::world::{Datagram, HostId, MS, Network};
use moorline_core::keys::{FleetKeys, Identity};
use moorline_core::wire::LOCAL_ID_LEN;
use moorline_core::{Instant, Micros, Route};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;

/// The address that all gateways hold, and that phones dial.
pub const FLEET: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), HostId::PORT);
/// The least delay between a phone and a gateway.
pub(super) const ONE_WAY: Micros = 10 * MS;

/// Its fields may be changed at any time.
pub struct Balancer {
    /// The machines that it shares phones' addresses among.
    pub pool: Vec<HostId>,
    /// Another gives each address another machine.
    pub salt: usize,
    /// The phones that neither hear nor are heard, and until when.
    pub tunnels: BTreeMap<HostId, Instant>,
    wires: Rc<RefCell<Wires>>,
    journal: Journal,
    keys: BTreeMap<u16, FleetKeys>,
    /// The token of each ID that a phone has sent to, or that a stranger has for it.
    tokens: BTreeMap<[u8; 16], (HostId, Vec<u8>)>,
    known: BTreeSet<Vec<u8>>,
}

impl Balancer {
    pub(super) fn new(site: &Site, pool: Vec<HostId>, journal: Journal) -> Self {
        let keys = |number| (number, FleetKeys::new(&Site::first_keyring(), &Identity::Numbered(number)));
        let keys = site.machines.iter().map(|machine| keys(machine.number)).collect();
        let (tunnels, tokens, known) = Default::default();
        Self { pool, salt: 0, tunnels, wires: site.wires.clone(), journal, keys, tokens, known }
    }

    /// Listens for its token from now on, and returns the number of the gateway that issued it.
    pub(super) fn watch(&mut self, phone: HostId, id: &[u8]) -> Option<u16> {
        let issuer = self.keys.values().next()?.decode(id)?.gateway;
        // Random bytes, as in a phone's stateless reset, can decode to any number.
        let keys = self.keys.get(&issuer)?;
        if self.known.insert(id.to_vec()) {
            self.tokens.insert(keys.reset_token(id)?.0, (phone, id.to_vec()));
        }
        Some(issuer)
    }

    pub(super) fn issuer(&self, id: &[u8]) -> Option<HostId> {
        let number = self.keys.values().next()?.decode(id)?.gateway;
        self.keys.contains_key(&number).then_some(HostId(number as u8))
    }

    pub(super) fn choice_for(&self, phone: SocketAddr) -> HostId {
        let (host, subnet, _) = HostId::parse(phone.ip()).expect("it is a phone");
        self.pool[(usize::from(host.0) + usize::from(subnet) + self.salt) % self.pool.len()]
    }

    fn listen(&mut self, datagram: &Datagram) {
        if let Some((phone, id)) = datagram.bytes.last_chunk::<16>().and_then(|tail| self.tokens.get(tail)) {
            let mut record = self.journal.open();
            record.phone(*phone).exposed.insert(id.clone());
            record.reach("a reset");
        }
    }
}

impl Network for Balancer {
    fn carry(&mut self, now: Instant, mut datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        let phone = match (datagram.from, datagram.to) {
            (phone, FLEET) | (FLEET, phone) => phone,
            _ => return self.wires.carry(now, datagram, deliver),
        };
        let Some((host, ..)) = HostId::parse(phone.ip()) else { return };
        if datagram.to == FLEET {
            datagram.via = Some(self.choice_for(phone));
            if let Some(id) = datagram.bytes.get(1..=LOCAL_ID_LEN).filter(|_| !datagram.is_long()) {
                self.watch(host, id);
                let mut record = self.journal.open();
                record.phone(host).ids.insert(id.to_vec());
                record.phone(host).route = Some(Route { remote: phone, local: Some(FLEET.ip()) });
            }
        } else if datagram.bytes.len() < 64 {
            self.listen(&datagram);
        }
        if self.tunnels.get(&host).is_none_or(|&until| until <= now) {
            self.wires.carry(now, datagram, &mut |delay, copy| deliver(ONE_WAY + delay, copy));
        }
    }
}
