//! A cluster behind one address, whose rules on moves are checked whenever time passes.

use super::app::{Gateway, Phone};
use super::network::{Balancer, FLEET};
use super::record::{Journal, Record};
use crate::check::{Verdict, demand};
use crate::cluster::Site;
use crate::world::{Credentials, Datagram, HostId, MS, SECOND};
use moorline_core::driver::{EndpointSetup, Replay};
use moorline_core::tls::ClientTls;
use moorline_core::{Dial, Instant, Metric, Micros};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

/// Of every phone and gateway.
pub const IDLE_TIMEOUT: Micros = 10 * SECOND;
const TICK: Micros = 5 * MS;

/// Gateways, and phones that dial them.
pub struct Scene {
    /// Use [`Scene::run_for`] to let time pass.
    pub site: Site,
    /// The gateways' machines, whose numbers are their places here.
    pub gateways: Vec<HostId>,
    /// What lies between them and the phones.
    pub balancer: Rc<RefCell<Balancer>>,
    /// The `connections_max` of the processes that these machines start from now on.
    pub limits: BTreeMap<HostId, u32>,
    journal: Journal,
    pub(super) last_ending: Cell<Instant>,
}

impl Scene {
    /// The gateways have just started.
    pub fn new(seed: u64, gateways: u16, workers: usize) -> Self {
        let (mut site, journal) = (Site::new(seed), Journal::new(seed));
        site.workers = workers;
        let gateways = Vec::from_iter((0..gateways).map(|number| site.add(number)));
        let balancer = Rc::new(RefCell::new(Balancer::new(&site, gateways.clone(), journal.clone())));
        site.world.set_network(balancer.clone());
        let mut scene =
            Self { site, gateways, balancer, limits: BTreeMap::new(), journal, last_ending: Cell::default() };
        for host in scene.gateways.clone() {
            scene.site.world[host].clock_lag = (30 + u64::from(host.0) * 337 % 960) * SECOND;
            scene.restart(host, |_| {});
        }
        scene
    }

    /// The plan, and what has come of it.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.journal.open()
    }

    /// Kills a machine's process and starts another. Its restart hints are the worst that a disk could have kept: they
    /// name every ID that a phone holds.
    pub fn restart(&mut self, host: HostId, adjust: impl FnOnce(&mut EndpointSetup)) {
        self.excuse_phones_of(host);
        let journal = self.journal.clone();
        self.site.restart(host, |setup| {
            setup.taps = Some(Arc::new(journal.clone()));
            setup.server.as_mut().expect("it is a server").1 = Arc::new(Gateway { journal, host });
            setup.cluster.as_mut().expect("it is in a cluster").shared_addresses = vec![FLEET.ip()];
            setup.config.transport.idle_timeout = Duration::from_micros(IDLE_TIMEOUT);
            self.limits.get(&host).inspect(|&&limit| setup.config.connections_max = limit);
            adjust(setup);
        });
        self.record().phones.values_mut().for_each(|phone| _ = phone.sent_by.take_if(|it| *it == host));
        // Only the monotonic clocks are far apart.
        self.site.world[host].unix_origin_s += self.site.world[host].clock_lag / SECOND;
        let mut hints = Vec::new();
        for (&phone, record) in &self.journal.open().phones {
            for (route, id) in record.route.into_iter().flat_map(|route| record.ids.iter().map(move |id| (route, id))) {
                self.balancer.borrow_mut().watch(phone, id);
                hints.push((route, id[..].try_into().expect("it is a gateway's")));
            }
        }
        let mut replay = Some(Replay::new(hints, || {}));
        let now = Instant(self.site.world.now().0 - self.site.world[host].clock_lag);
        self.site.world[host].configure_workers(now, |worker| worker.with_replay(replay.take()));
    }

    /// Adds a phone, which dials once.
    pub fn dial(&mut self) -> HostId {
        self.dial_with(Site::credentials().client().build().expect("it is sound"))
    }

    /// The same with its own TLS settings.
    pub fn dial_with(&mut self, tls: ClientTls) -> HostId {
        let mut setup = EndpointSetup::new(1);
        setup.taps = Some(Arc::new(self.journal.clone()));
        setup.config.transport.idle_timeout = Duration::from_micros(IDLE_TIMEOUT);
        let host = self.site.world.add_host(setup);
        self.site.world[host].owns_subnets = true;
        self.record().phone(host);
        let mut dial = Dial::new(tls, FLEET, Credentials::NAME);
        dial.route.local = Some(host.ip(1, 1));
        let phone = Phone { journal: self.journal.clone(), host, streams: Vec::new() };
        self.site.world[host].endpoint.dial(dial, Box::new(phone)).expect("it is the first");
        host
    }

    /// The machine that has a phone's handler.
    pub fn holder(&self, phone: HostId) -> Option<HostId> {
        self.record().phone(phone).holder.as_ref().map(|holder| holder.host)
    }

    /// A metric of the gateways' latest processes.
    pub fn count(&self, metric: Metric) -> u64 {
        self.gateways.iter().map(|&host| self.site.world[host].count(metric)).sum()
    }

    /// Lets `span` pass, and returns the first rule that is broken.
    pub fn run_for(&mut self, span: Micros) -> Verdict {
        let end = self.site.world.now() + span;
        while self.site.world.now() < end {
            self.meddle();
            let span = TICK.min(end - self.site.world.now());
            self.site.run_for(span)?;
            self.note_harm(span);
            self.check()?;
        }
        Ok(())
    }

    /// Another thread calls a connection, and a stranger who has one of its IDs tries to draw a reset from the issuer.
    fn meddle(&mut self) {
        let record = &mut *self.journal.open();
        for phone in record.phones.values_mut() {
            let is_accepted = phone
                .holder
                .as_ref()
                .is_some_and(|it| record.rng.random_ratio(1, 4) && it.connection.message(Box::new(())).is_ok());
            phone.messages += u64::from(is_accepted);
        }
        let Some((&host, phone)) = record.phones.iter_mut().choose(&mut record.rng) else { return };
        phone.ids = phone.ids.iter().filter(|id| !phone.has_retired(id)).cloned().collect();
        let Some(id) = phone.ids.iter().choose(&mut record.rng) else { return };
        let bytes = [&[0x40], &id[..], &record.rng.random::<[u8; 32]>()].concat();
        let via = self.balancer.borrow_mut().watch(host, id).map(|issuer| self.gateways[usize::from(issuer)]);
        let stranger = (HostId(250).ip(0, 1), 999).into();
        self.site
            .world
            .inject(record.rng.random_range(0..TICK), Datagram { via, ..Datagram::new(stranger, FLEET, bytes) });
    }

    /// A gateway that is out may be paused, and closes such a connection before it is in again.
    fn check(&self) -> Verdict {
        let record = self.record();
        record.violation.clone().map_or(Ok(()), Err)?;
        for (host, phone) in &record.phones {
            phone.doubt.clone().map_or(Ok(()), Err)?;
            let holder = phone.holder.as_ref().map(|it| it.host);
            let is_alive = holder.is_some_and(|it| self.site.view(it).is_some());
            let (is_exposed, now) = (phone.exposed.iter().any(|id| !phone.has_retired(id)), self.site.world.now());
            demand!(
                !(is_alive && is_exposed),
                "P2 reset",
                "at {now:?} {holder:?} serves {host:?}, whose token was sent"
            );
        }
        Ok(())
    }
}
