//! Phones that reach a cluster through ferries, while ferries stop, tunnels stall, and connections move.
//!
//! A seed is judged on each byte (P1, P3), on ends (P2), on handshakes beside a bad one (P4), on stalls (P5), on the
//! addresses that gateways see, and on the choice between UDP and TCP.

mod app;
mod link;

use crate::Report;
use crate::check::{Verdict, demand};
use crate::choice::pick;
use crate::cluster::Site;
use crate::run::panics;
use crate::world::{Credentials, HostId, MS, SECOND};
use app::{Gateway, Journal, Phone, PhoneRecord};
use link::{FLEET, PhoneTunnels, SharedLinks, Udp};
use moorline_core::driver::EndpointSetup;
use moorline_core::ferry::{Carrier, FerryKey};
use moorline_core::{ConnectionError, ConnectionRef, Dial, Instant, Micros};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::fmt::Write;
use std::sync::Arc;

const TICK: Micros = 2 * MS;
const FAULTS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Network {
    /// The phone is set to use only TCP.
    TcpOnly,
    BlocksUdp,
    Open,
    /// It is open, but loses the first flight.
    Lossy,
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
    Moves,
    /// Every connection passes through its record, as in a take-over.
    Reload,
    /// A gateway is emptied, and it stops with its ferry.
    Evacuation,
    BadHandshake,
}

/// Runs one seed of ferries. The same seed always gives the same report.
pub fn run_ferry(seed: u64) -> Report {
    let mut run = Run::new(seed);
    let (verdict, panic) = panics::watch(|| run.play());
    let reached = std::mem::take(&mut run.journal.open().reached);
    Report { violation: verdict.and_then(Result::err).or(panic), reached, trace: run.trace }
}

struct Run {
    site: Site,
    gateways: Vec<HostId>,
    /// Those that must stay connected.
    phones: Vec<(HostId, ConnectionRef)>,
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
        gateways.iter().for_each(|&host| site.set_list(host, &gateways));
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

    fn restart(&mut self, host: HostId) {
        self.site.restart(host, |setup| {
            setup.server.as_mut().expect("it is a server").1 = Arc::new(Gateway(self.journal.clone(), host));
            setup.cluster.as_mut().expect("it is in a cluster").shared_addresses = vec![FLEET.ip()];
            setup.config.ferry_keys = vec![FerryKey::new(&[1; 32])];
        });
    }

    fn dial(&mut self, network: Network, alpn: &str) -> (HostId, ConnectionRef) {
        let (host, now) = (self.site.world.add_host(EndpointSetup::new(1)), self.site.world.now());
        let mut carriers =
            Carrier::among(vec![Box::new(PhoneTunnels(self.links.clone(), host))], network != Network::TcpOnly);
        self.site.world[host].configure_workers(now, |worker| {
            worker.with_auto_rebind(true).with_carrier(carriers.next().expect("it has one worker"))
        });
        self.links.lock().have_udp.extend((network == Network::Open).then_some(host));
        self.journal.open().phones.entry(host).or_default();
        let tls = Site::credentials().client().alpn([alpn]).build().expect("it is sound");
        let (dial, phone) = (Dial::new(tls, FLEET, Credentials::NAME), Phone(self.journal.clone(), host));
        (host, self.site.world[host].endpoint.dial(dial, Box::new(phone)).expect("it is the first"))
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
            let Some((host, _)) = self.phones.iter().find(|(host, _)| !holds(*host, &record.phones[host])) else {
                return Ok(());
            };
            let PhoneRecord { sent, echoed, end: error, .. } = &record.phones[host];
            demand!(
                self.site.world.now() < end,
                rule,
                "{host:?} has had {echoed} of {sent} bytes, and its end is {error:?}"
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
            self.expect_service(if matches!(fault, FerryVanishes) { 25 * SECOND } else { 6 * SECOND })?;
        }
        self.finish()
    }

    fn connect(&mut self) -> Verdict {
        let networks = [Network::TcpOnly, Network::BlocksUdp, Network::BlocksUdp, Network::Open, Network::Lossy];
        self.phones = networks.map(|network| self.dial(network, "moorline/1")).into();
        self.dial(Network::BlocksUdp, "another");
        self.run_for(10 * MS)?;
        self.links.lock().have_udp.extend(self.phones.last().map(|lossy| lossy.0));
        self.expect(SECOND - 10 * MS, "P4 handshake", |_, it| it.established_at.is_some() && it.holder.is_some())?;
        for (network, (host, _)) in networks.iter().zip(&self.phones) {
            let (needs_tcp, has_tcp) =
                (matches!(network, Network::TcpOnly | Network::BlocksUdp), self.links.lock().carries(*host));
            demand!(needs_tcp == has_tcp, "choice of route", "{host:?} is wrong about a network that is {network:?}");
        }
        Ok(())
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
            Fault::NetworkChange => self.phones.iter().for_each(|(phone, _)| self.site.world[*phone].rebind(now)),
            Fault::Moves => self.journal.open().targets = if span > 0 { self.gateways.clone() } else { Vec::new() },
            Fault::Reload => {
                let own_now = Instant(now.0 - self.site.world[host].clock_lag);
                self.site.world[host].configure_workers(now, |mut worker| {
                    worker.partition_mut().reload_all(own_now).iter().for_each(|_| self.journal.open().reach("reload"));
                    worker
                });
            }
            Fault::Evacuation => self.evacuate(host)?,
            Fault::BadHandshake => _ = self.dial(Network::TcpOnly, "another"),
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
        self.journal.open().is_quiet = false;
        self.journal.open().targets.clear();
        self.run_for(3 * SECOND)?;
        let lost = pick(&mut self.rng, &self.gateways);
        self.restart(lost);
        self.run_for(SECOND)?;
        self.expect(25 * SECOND, "P2 reset", |_, it| {
            it.end == (it.holder == Some(lost)).then_some(ConnectionError::Reset)
        })?;
        self.phones.retain(|(host, _)| self.journal.open().phones[host].end.is_none());
        self.expect_service(6 * SECOND)?;
        self.phones.iter().for_each(|(_, connection)| _ = connection.close(0, ""));
        self.expect(6 * SECOND, "P1 close", |_, it| it.end == Some(ConnectionError::Closed { delivered: true }))?;
        self.run_for(8 * SECOND)?;
        let left = self.links.lock().count();
        demand!(left == 0, "unused tunnel", "{left} tunnels have outlived their connections");
        Ok(())
    }
}
