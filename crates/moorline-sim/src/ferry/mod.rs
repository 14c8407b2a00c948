//! Phones that reach a cluster by UDP and through ferries, while networks fail, ferries stop, tunnels stall, and connections move.
//!
//! A seed is judged on each byte (P1, P3), on ends (P2), on handshakes beside a bad one (P4), on stalls (P5), on the
//! addresses that gateways see, and on the choice of routes.

mod app;
mod closes;
mod hardships;
mod link;
mod networks;

use crate::Report;
use crate::check::{Verdict, demand};
use crate::choice::pick;
use crate::cluster::Site;
use crate::run::panics;
use crate::world::{Credentials, HostId, MS, SECOND};
use app::{Gateway, Journal, Phone, PhoneRecord};
pub use closes::run_ferry_closes;
use link::{FLEET, FLEET_V6, PhoneTunnels, SharedLinks, Udp};
use moorline_core::driver::EndpointSetup;
use moorline_core::ferry::FerryKey;
use moorline_core::{ConnectionError, ConnectionRef, Dial, Instant, Micros, Service, Watch};
use networks::{CELLULAR, Condition, WIFI};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

const TICK: Micros = 2 * MS;
const FAULTS: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// The phone is set to use only TCP.
    TcpOnly,
    /// The same with one address, on a network that never fails. It can only dial its tunnel again.
    OneRoute,
    OneNetwork,
    /// It has Wi-Fi and a metered cellular network, and may move to either.
    Roams,
    /// The same, with a watch.
    InMatch,
    /// It has those networks too, but may not move to the metered one.
    Downloads,
}

impl Kind {
    fn has_udp(self) -> bool {
        !matches!(self, Self::TcpOnly | Self::OneRoute)
    }

    /// The IDs of the networks that it may move between, best first.
    fn networks(self) -> &'static [u64] {
        match self {
            Self::TcpOnly | Self::OneRoute | Self::OneNetwork => &[0],
            Self::Roams | Self::InMatch => const { &[WIFI.id(), CELLULAR.id()] },
            Self::Downloads => const { &[WIFI.id()] },
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// No ferry answers for a while afterwards.
    FerryStops,
    /// Its tunnels fall silent for good.
    FerryVanishes,
    Stall,
    Weather,
    NetworkChange,
    /// All networks break, and after a while one of each phone's is usable in some way.
    NetworksFail,
    /// All networks work again, and in the end block UDP.
    NetworksHeal,
    Moves,
    /// Every connection passes through its record, as in a take-over.
    Reload,
    /// A gateway is emptied, and it stops with its ferry.
    Evacuation,
    BadHandshake,
}

/// Runs one seed of ferries. The same seed always gives the same report.
pub fn run_ferry(seed: u64) -> Report {
    Run::new(seed).report(Run::play)
}

struct Run {
    site: Site,
    gateways: Vec<HostId>,
    /// Those that must stay connected.
    phones: Vec<(HostId, Kind, ConnectionRef)>,
    links: SharedLinks,
    journal: Journal,
    rng: StdRng,
    trace: String,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut site, mut rng) = (Site::new(seed), StdRng::seed_from_u64(seed));
        site.workers = pick(&mut rng, &[1, 2, 3]);
        let gateways = Vec::from_iter((0..3).map(|number| site.add(number)));
        let links = SharedLinks::new(StdRng::from_rng(&mut rng), gateways.clone());
        site.world.set_network(Udp(links.clone(), site.wires.clone()));
        let (journal, key) =
            (Journal::new(StdRng::from_rng(&mut rng)), pick(&mut rng, &[Some(1), Some(1), Some(2), None]));
        links.lock().key = key.map(|byte| FerryKey::new(&[byte; 32]));
        journal.open().is_proved = key == Some(1);
        journal.open().retries = rng.random();
        let trace = format!("seed {seed}: {} workers, the ferries' key is {key:?}\n", site.workers);
        Self { site, gateways, phones: Vec::new(), links, journal, rng, trace }
    }

    fn report(mut self, play: fn(&mut Self) -> Verdict) -> Report {
        let (verdict, panic) = panics::watch(|| play(&mut self));
        let reached = std::mem::take(&mut self.journal.open().reached);
        Report { violation: verdict.and_then(Result::err).or(panic), reached, trace: self.trace }
    }

    fn restart(&mut self, host: HostId) {
        self.restart_with(host, Arc::new(Gateway(self.journal.clone(), host)));
    }

    fn restart_with(&mut self, host: HostId, service: Arc<dyn Service>) {
        self.site.restart(host, |setup| {
            setup.server.as_mut().expect("it is a server").1 = service;
            setup.cluster.as_mut().expect("it is in a cluster").shared_addresses = vec![FLEET.ip(), FLEET_V6.ip()];
            setup.config.ferry_keys = vec![FerryKey::new(&[1; 32])];
        });
        self.site.world[host].has_ipv6 = true;
    }

    /// Its best network is in that `condition`.
    fn dial(&mut self, kind: Kind, condition: Condition, alpn: &str) -> (HostId, Kind, ConnectionRef) {
        let (host, now) = (self.site.world.add_host(EndpointSetup::new(1)), self.site.world.now());
        let machine = &mut self.site.world[host];
        (machine.has_ipv6, machine.sees_local_address) = (true, self.rng.random());
        machine.configure_workers(now, |worker| {
            let tunnels = Box::new(PhoneTunnels(self.links.clone(), host));
            worker.with_auto_rebind(true).with_tunnels(tunnels, kind.has_udp())
        });
        if kind.networks() != [0] {
            machine.endpoint.set_networks(&[WIFI, CELLULAR]).expect("they differ");
        }
        let conditions = [((host, kind.networks()[0]), condition), ((host, CELLULAR.id()), Condition::Good)];
        self.links.lock().conditions.extend(conditions);
        self.journal.open().phones.entry(host).or_default();
        let tls = Site::credentials().client().alpn([alpn]).build().expect("it is sound");
        let mut dial = Dial::new(tls, pick(&mut self.rng, &[FLEET, FLEET_V6]), Credentials::NAME);
        if kind != Kind::OneRoute {
            dial.other_addresses = vec![FLEET_V6, FLEET];
        }
        if kind != Kind::OneRoute && host.0.is_multiple_of(3) {
            let resolver = |lookup: moorline_core::Lookup| lookup.answer(Ok(vec![FLEET, FLEET_V6]));
            dial = Dial::to_host(dial.tls, Credentials::NAME, FLEET.port(), std::sync::Arc::new(resolver));
        }
        let connection =
            machine.endpoint.dial(dial, Box::new(Phone(self.journal.clone(), host))).expect("it is the first");
        let watch = Watch {
            silence: Duration::from_millis(pick(&mut self.rng, &[65, 215])),
            keeps_radio_awake: self.rng.random(),
        };
        _ = connection.run(move |turn| {
            turn.allow_metered(kind != Kind::Downloads);
            turn.set_watch(matches!(kind, Kind::InMatch | Kind::Downloads).then_some(watch));
        });
        (host, kind, connection)
    }

    fn run_for(&mut self, span: Micros) -> Verdict {
        for _ in 0..span.div_ceil(TICK) {
            let now = self.site.world.now();
            let (sent, woken) = self.links.lock().advance(now);
            sent.into_iter().for_each(|datagram| self.site.world.inject(0, datagram));
            woken.into_iter().for_each(|phone| self.site.world[phone].configure_workers(now, |worker| worker));
            self.site.run_for(TICK)?;
        }
        self.journal.open().violation.clone().map_or(Ok(()), Err)
    }

    /// Lets time pass until `holds` of every phone.
    fn expect(&mut self, limit: Micros, rule: &'static str, holds: impl Fn(HostId, &PhoneRecord) -> bool) -> Verdict {
        let end = self.site.world.now() + limit;
        loop {
            let record = self.journal.open();
            let Some((host, ..)) = self.phones.iter().find(|(host, ..)| !holds(*host, &record.phones[host])) else {
                return Ok(());
            };
            let PhoneRecord { sent, echoed, end: error, route, holder, .. } = &record.phones[host];
            demand!(
                self.site.world.now() < end,
                rule,
                "{host:?} has had {echoed} of {sent} bytes from {holder:?} by {route:?}, and its end is {error:?}"
            );
            drop(record);
            self.run_for(10 * MS)?;
        }
    }

    /// Every phone must get a new tick, and the echo of all that it has sent so far.
    fn expect_service(&mut self, limit: Micros) -> Verdict {
        let sent: std::collections::BTreeMap<_, _> =
            self.journal.open().phones.iter().map(|it| (*it.0, it.1.sent)).collect();
        let now = self.site.world.now();
        self.expect(limit, "P5 stall", |host, it| it.end.is_none() && it.ticked_at > now && it.echoed >= sent[&host])
    }

    fn play(&mut self) -> Verdict {
        self.gateways.clone().into_iter().for_each(|host| self.restart(host));
        self.run_for(3 * SECOND)?;
        self.connect()?;
        for _ in 0..FAULTS {
            use Fault::*;
            let all = [
                FerryStops,
                FerryStops,
                FerryVanishes,
                Stall,
                Weather,
                NetworkChange,
                NetworksFail,
                NetworksFail,
                NetworksFail,
                NetworksHeal,
                Moves,
                Reload,
                Evacuation,
                BadHandshake,
            ];
            let (fault, host) = (pick(&mut self.rng, &all), pick(&mut self.rng, &self.gateways));
            // A quiet phone has nothing of its own by which the gateway would learn of its new tunnel.
            self.journal.open().is_quiet = self.rng.random_ratio(1, 3);
            let span = self.rng.random_range(0..SECOND);
            self.run_for(span)?;
            _ = writeln!(self.trace, "{:?} {fault:?} {host:?}", self.site.world.now());
            self.cause(fault, host)?;
            let is_quiet = self.journal.open().is_quiet;
            self.expect_service(match fault {
                FerryVanishes => 25 * SECOND,
                // A phone that has no watch and awaits nothing learns of that only by its keep-alive.
                NetworksFail | NetworksHeal if is_quiet => 16 * SECOND,
                _ => 6 * SECOND,
            })?;
        }
        self.play_hardships()?;
        self.finish()
    }

    fn connect(&mut self) -> Verdict {
        use {Condition::*, Kind::*};
        let usable = pick(&mut self.rng, &Condition::USABLE);
        let phones = [
            (TcpOnly, usable),
            (OneRoute, Good),
            (OneRoute, Good),
            (OneNetwork, BlocksUdp),
            (OneNetwork, usable),
            (Roams, pick(&mut self.rng, &Condition::USABLE)),
            (InMatch, usable),
            (Downloads, usable),
            // It loses only the first flight.
            (OneNetwork, Dead),
        ];
        self.phones = phones.map(|(kind, condition)| self.dial(kind, condition, "moorline/1")).into();
        self.dial(OneNetwork, BlocksUdp, "another");
        self.run_for(10 * MS)?;
        self.links.lock().conditions.values_mut().filter(|it| **it == Dead).for_each(|it| *it = Good);
        let is_connected = |_, it: &PhoneRecord| it.established_at.is_some() && it.holder.is_some();
        self.expect(SECOND - 10 * MS, "P4 handshake", is_connected)?;
        for ((kind, condition), (host, ..)) in phones.into_iter().zip(&self.phones) {
            let is_tcp = self.journal.open().phones[host].route.is_some_and(|route| route.is_tcp());
            let needs_tcp = !kind.has_udp() || condition == BlocksUdp;
            demand!(needs_tcp == is_tcp, "choice of route", "{host:?} is wrong about a network that is {condition:?}");
        }
        let broken = pick(&mut self.rng, &Condition::BROKEN);
        let latecomer = self.dial(Roams, broken, "moorline/1");
        self.phones.push(latecomer);
        self.expect(2 * SECOND, "P4 handshake", is_connected)
    }

    /// Sets each network that a phone may use, or one of them, to one of these conditions.
    fn set_networks(&mut self, conditions: &[Condition], is_only_one: bool) {
        for &(host, kind, _) in self.phones.iter().filter(|phone| phone.1 != Kind::OneRoute) {
            let one = [pick(&mut self.rng, kind.networks())];
            for &network in if is_only_one { &one } else { kind.networks() } {
                let condition = pick(&mut self.rng, conditions);
                self.links.lock().conditions.insert((host, network), condition);
                _ = writeln!(self.trace, "  network {network} of {host:?} is {condition:?}");
            }
        }
    }

    fn expect_best_routes(&mut self) -> Verdict {
        let kinds = std::collections::BTreeMap::from_iter(self.phones.iter().map(|it| (it.0, it.1)));
        self.expect(60 * SECOND, "return to the best route", |host, phone| {
            let best = (kinds[&host].networks()[0], !kinds[&host].has_udp());
            phone.route.is_some_and(|route| (route.network().unwrap_or_default().id(), route.is_tcp()) == best)
        })
    }

    fn cause(&mut self, fault: Fault, host: HostId) -> Verdict {
        let (now, span) = (self.site.world.now(), pick(&mut self.rng, &[0, 50 * MS, 300 * MS, 2 * SECOND]));
        match fault {
            Fault::FerryStops => {
                self.links.lock().stop_ferry(host);
                self.links.lock().pool.clear();
                self.run_for(span)?;
            }
            Fault::FerryVanishes => {
                self.links.lock().stall(host, Instant::NEVER);
                self.run_for(2 * TICK)?;
            }
            Fault::Stall => {
                self.links.lock().stall(host, now + span);
                self.run_for(span)?;
            }
            Fault::Weather => {
                let mut links = self.links.lock();
                (links.loss, links.bytes_per_ms) =
                    (pick(&mut self.rng, &[0.0, 0.02, 0.1]), pick(&mut self.rng, &[125, 10_000]));
            }
            Fault::NetworkChange => self.phones.iter().for_each(|(phone, ..)| self.site.world[*phone].rebind(now)),
            Fault::NetworksFail => {
                self.set_networks(&Condition::BROKEN, false);
                self.run_for(span)?;
                self.set_networks(&Condition::USABLE, true);
                // Until what was on its way has come.
                self.run_for(2 * link::ONE_WAY)?;
            }
            Fault::NetworksHeal => {
                self.set_networks(&[Condition::Good], false);
                self.expect_best_routes()?;
                self.set_networks(&[Condition::BlocksUdp], false);
                self.run_for(2 * link::ONE_WAY)?;
            }
            Fault::Moves => self.journal.open().targets = if span > 0 { self.gateways.clone() } else { Vec::new() },
            Fault::Reload => {
                let own_now = Instant(now.0 - self.site.world[host].clock_lag);
                self.site.world[host].configure_workers(now, |mut worker| {
                    worker.partition_mut().reload_all(own_now).iter().for_each(|_| self.journal.open().reach("reload"));
                    worker
                });
            }
            Fault::Evacuation => self.evacuate(host)?,
            Fault::BadHandshake => _ = self.dial(Kind::TcpOnly, Condition::Good, "another"),
        }
        self.links.lock().pool = self.gateways.clone();
        Ok(())
    }

    fn evacuate(&mut self, host: HostId) -> Verdict {
        let others = Vec::from_iter(self.gateways.iter().copied().filter(|&other| other != host));
        self.journal.open().targets = others.clone();
        self.links.lock().udp_to = others[0];
        self.links.lock().pool = others;
        // Until no handler wishes to go there.
        self.run_for(600 * MS)?;
        self.expect(5 * SECOND, "moves happen", |_, it| it.holder != Some(host))?;
        self.site.world[host].endpoint.shut_down();
        self.run_for(10 * MS)?;
        self.links.lock().stop_ferry(host);
        self.expect_service(6 * SECOND)?;
        self.journal.open().reach("an evacuation");
        self.restart(host);
        self.run_for(5 * SECOND)
    }

    /// A gateway loses its connections, and the other phones close theirs. No tunnel may outlive that.
    fn finish(&mut self) -> Verdict {
        for &(host, kind, _) in &self.phones {
            let has_strayed = self.links.lock().used.iter().any(|it| it.0 == host && !kind.networks().contains(&it.1));
            demand!(!has_strayed, "metered network", "{host:?} has used a network that it may not");
        }
        self.journal.open().is_quiet = false;
        self.journal.open().targets.clear();
        self.run_for(3 * SECOND)?;
        let lost = pick(&mut self.rng, &self.gateways);
        // Its next process may be given others, whose packets it would have to forward.
        let held =
            Vec::from_iter(self.journal.open().phones.iter().filter(|it| it.1.holder == Some(lost)).map(|it| *it.0));
        self.restart(lost);
        self.run_for(SECOND)?;
        self.expect(25 * SECOND, "P2 reset", |host, it| {
            it.end == held.contains(&host).then_some(ConnectionError::Reset)
        })?;
        self.phones.retain(|(host, ..)| self.journal.open().phones[host].end.is_none());
        self.expect_service(6 * SECOND)?;
        self.phones.iter().for_each(|(.., connection)| _ = connection.close(0, ""));
        self.expect(6 * SECOND, "P1 close", |_, it| it.end == Some(ConnectionError::Closed { delivered: true }))?;
        self.run_for(8 * SECOND)?;
        let left = self.links.lock().count();
        demand!(left == 0, "unused tunnel", "{left} tunnels have outlived their connections");
        Ok(())
    }
}
