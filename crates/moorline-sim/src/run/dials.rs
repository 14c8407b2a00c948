//! The dials of a run: good phones and bad ones.

use super::fleet::credentials;
use super::link::Link;
use super::strangers::StrangersHandler;
use super::weather::FLEET_ADDRESS;
use super::{Run, fork};
use crate::addresses::dial_of;
use crate::app::{App, AppHandler, Stage};
use crate::check::{Call, End, Fate, Intent, Observation, Recorder};
use crate::choice::pick;
use crate::panics::inject_panic;
use crate::world::{Credentials, HostId, MS};
use moorline_core::{Admission, Dial, Handler, Route, Service, Side, Turn};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};

/// The certificate hook panics for this name.
pub(super) const PANICKING_NAME: &str = "panic.gateway.test";

pub(super) struct Dialed {
    pub intent: Intent,
    /// By side.
    pub apps: [App; 2],
    recorder: Recorder,
}

/// Every dial so far, from 1.
pub(super) type Dials = Arc<Mutex<Vec<Dialed>>>;

pub(super) struct GatewayService {
    pub dials: Dials,
    pub retries: bool,
}

impl Service for GatewayService {
    fn accept(&self, connection: &mut Turn<'_>) -> Box<dyn Handler> {
        let end = End::server(dial_of(connection.route().remote.ip()));
        if end.dial == 0 {
            return Box::new(StrangersHandler);
        }
        let dials = self.dials.lock().unwrap();
        let dialed = &dials[usize::from(end.dial) - 1];
        if dialed.intent == Intent::PanicsInAccept {
            dialed.recorder.note_call(end, Call::Panicking);
            drop(dials);
            inject_panic();
        }
        Box::new(AppHandler(dialed.apps[Side::Server as usize].clone()))
    }

    fn admit(&self, _remote: SocketAddr, address_validated: bool) -> Admission {
        if self.retries && !address_validated { Admission::Retry } else { Admission::Accept }
    }
}

impl Run {
    pub(super) fn random_host(&mut self, is_gateway: bool) -> Option<HostId> {
        let hosts: Vec<_> = self.hosts().filter(|&host| self.is_gateway(host) == is_gateway).collect();
        hosts.choose(&mut self.rng).copied()
    }

    pub(super) fn random_gateway(&mut self) -> HostId {
        self.random_host(true).expect("every run has a gateway")
    }

    pub(super) fn dial_badly(&mut self) {
        use Intent::*;
        let hook = if self.mix.tls_pool_delay.is_some() { PanicsInHook } else { WrongProtocol };
        let intents = [WrongProtocol, DistrustsCertificate, hook, FallsSilent, AbortsMidway, PanicsInAccept];
        let intents = if self.extra.random_bool(0.1) { [Unroutable; 6] } else { intents };
        let (intent, gateway) = (pick(&mut self.rng, &intents), self.random_gateway());
        self.dial(intent, gateway);
    }

    pub(super) fn dial(&mut self, intent: Intent, gateway: HostId) {
        let phone = self.random_host(false).filter(|_| !self.mix.has_real_phones).unwrap_or_else(|| self.start_host());
        if self.process(phone).is_dead {
            return;
        }
        let is_balanced = self.mix.is_balanced && intent != Intent::Probe;
        let (remote, gateways) = match is_balanced {
            true => (FLEET_ADDRESS, self.gateways().collect()),
            false => (gateway.address(), vec![gateway]),
        };
        let mut link = Link::draw(&mut self.rng, &mut self.extra, &self.mix.terrain);
        if intent == Intent::Probe {
            link.heal();
        }
        link.phone = phone.0;
        let midway = self.rng.random_range(1..4 * link.one_way);
        let silent_from = (intent == Intent::FallsSilent).then(|| self.world.now() + midway);
        self.weather.borrow_mut().links.push(link);
        let dial = self.weather.borrow().links.len() as u16;
        self.weather.borrow_mut().link(dial).silent_from = silent_from;
        self.process(phone).dials.push(dial);
        self.recorder.note(Observation::Dialed { dial, hosts: [vec![phone], gateways].concat(), intent });
        if self.mix.tls_pool_delay.is_some_and(|delay| delay > MS) {
            // A slow hook holds up the handshake as a slow path would.
            self.recorder.note(Observation::Disturbed { dial, fate: Fate::Jostled });
        }
        let apps = [End::client(dial), End::server(dial)].map(|end| {
            let app = App::new(self.surroundings.clone(), end, fork(&mut self.rng), self.mix.partitions);
            app.advance(if intent == Intent::Probe { Stage::Finishing } else { Stage::Random });
            app
        });
        let handler = Box::new(AppHandler(apps[0].clone()));
        self.dials.lock().unwrap().push(Dialed { intent, apps, recorder: self.recorder.clone() });

        let own = credentials(self.mix.certificate);
        let tls = match intent {
            Intent::WrongProtocol => own.client().alpn(["other"]).build(),
            Intent::DistrustsCertificate => credentials(self.mix.certificate + 1).client().build(),
            _ => Ok(self.client_tls.clone()),
        };
        let name = if intent == Intent::PanicsInHook { PANICKING_NAME } else { Credentials::NAME };
        let remote = if intent == Intent::Unroutable { (Ipv6Addr::LOCALHOST, HostId::PORT).into() } else { remote };
        let mut route = Route { remote, local: Some(phone.ip(dial, 1)) };
        if let Some(ip) = route.local.take_if(|_| self.mix.has_real_phones) {
            self.world[phone].address.set_ip(ip);
        }
        let dialing = Dial::new(tls.expect("the settings are valid"), route, name);
        let handle = self.world.endpoint(phone).dial(dialing, handler).expect("a phone has room");
        if intent == Intent::AbortsMidway {
            let recorder = self.recorder.clone();
            self.world.threads().spawn(midway, async move {
                recorder.note_call(End::client(dial), Call::Closing { code: 0 });
                handle.abort(0, "changed its mind").ok();
            });
        }
    }
}
