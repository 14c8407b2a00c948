//! Gateways that serve rooms, and phones with real sessions, for seeds and scripted tests alike.

use super::game::{Echoing, Game, answer_to, token_of};
use super::radio::{Radio, public_address};
use super::record::{Asked, Journal, Judgement, Record, Said, Stay};
use bytes::Bytes;
use moorline_core::driver::EndpointSetup;
use moorline_core::{ConnectionRef, Dial, Instant, Metric, Micros};
use moorline_rooms::{Login, Room, Session, SessionConfig, Start};
use moorline_rooms::{RoomControl, Rooms};
use moorline_sim::cluster::Site;
use moorline_sim::demand;
use moorline_sim::kit::Verdict;
use moorline_sim::world::{Credentials, HostId, SECOND, Threads};
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::{Arc, MutexGuard};
use std::task::Poll;
use std::time::Duration;

/// A cluster has so long to give every shard its copies.
const WHOLE_WITHIN: Micros = 20 * SECOND;

/// A machine with one session.
pub struct Phone {
    /// Its machine.
    pub host: HostId,
    /// Its player's name.
    pub player: Bytes,
    /// Its session.
    pub session: Session,
}

/// Gateways that serve rooms, and phones with real sessions.
pub struct Scene {
    /// The gateways. A lone one has a second machine, for its successor.
    pub site: Site,
    /// The way between them and the phones.
    pub radio: Rc<RefCell<Radio>>,
    /// In the order of their adding.
    pub phones: Vec<Phone>,
    /// By stay.
    pub rooms: Vec<Room>,
    /// Whether the servers' replies are sometimes late, or "try again". It counts for those that start later.
    pub is_moody: bool,
    journal: Journal,
    echoing: Echoing,
    is_lone: bool,
    rng: StdRng,
}

impl Scene {
    /// Starts a cluster of so many gateways, or one with no cluster.
    pub fn new(seed: u64, gateways: usize, workers: usize, is_moody: bool) -> Self {
        let is_lone = gateways == 1;
        let mut site = Site::new(seed);
        site.workers = workers;
        let numbers = if is_lone { vec![1, 1] } else { Vec::from_iter(1..=gateways as u16) };
        let machines = Vec::from_iter(numbers.into_iter().map(|number| site.add(number)));
        machines.iter().for_each(|&host| site.kill(host));
        let radio = Rc::new(RefCell::new(Radio::new(seed, site.wires.clone(), machines[..gateways].to_vec())));
        site.world.set_network(radio.clone());
        let (journal, echoing, rng) = (Journal::default(), Echoing::default(), StdRng::seed_from_u64(seed));
        let mut scene =
            Self { site, radio, phones: Vec::new(), rooms: Vec::new(), is_moody, journal, echoing, is_lone, rng };
        (0..gateways).for_each(|gateway| scene.restart(gateway));
        scene
    }

    /// The applications' diaries.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.journal.open()
    }

    pub(super) fn journal(&self) -> Journal {
        self.journal.clone()
    }

    /// The virtual time.
    pub fn now(&self) -> Instant {
        self.site.world.now()
    }

    fn threads(&self) -> Threads {
        self.site.world.threads().clone()
    }

    /// The machines that have the gateways' addresses, by gateway.
    pub fn machines(&self) -> Vec<HostId> {
        self.radio.borrow().machines.clone()
    }

    /// Starts a gateway's process anew.
    pub fn restart(&mut self, gateway: usize) {
        self.start_process(self.machines()[gateway], |_| {});
    }

    pub(super) fn start_process(&mut self, host: HostId, adjust: impl FnOnce(&mut EndpointSetup)) {
        let rng = StdRng::from_rng(&mut self.rng).into();
        let game = Game { journal: self.journal(), threads: self.threads(), rng, is_moody: self.is_moody };
        let service = Arc::new(Rooms::with_handler(game).in_front_of(Arc::new(self.echoing.clone())));
        let (is_lone, shared) = (self.is_lone, (0..self.machines().len()).map(|it| public_address(it).ip()).collect());
        self.site.restart(host, |setup| {
            setup.server.as_mut().expect("it is a server").1 = service;
            setup.cluster.as_mut().expect("a site's gateway has one").shared_addresses = shared;
            setup.cluster.take_if(|_| is_lone);
            adjust(setup);
        });
    }

    /// Whether every gateway is up, and every shard has all the copies that it can.
    pub fn is_whole(&self) -> bool {
        let machines = self.machines();
        let is_up = |&host: &HostId| self.site.machine(host).is_alive && !self.site.world[host].paused;
        machines.iter().all(is_up)
            && (self.is_lone || {
                let (plan, copies) = (self.site.raft().plan(), machines.len().min(3));
                let is_current = |id| plan.member(id).is_some();
                let has_copies = |ids: &[_]| ids.len() == copies && ids.iter().copied().all(is_current);
                self.site.are_the_cluster(&machines) && plan.rows.iter().all(|row| has_copies(&row.copies))
            })
    }

    /// Lets time pass until the gateways [are whole](Self::is_whole).
    pub fn await_whole(&mut self) -> Verdict {
        let end = self.now() + WHOLE_WITHIN;
        while !self.is_whole() {
            demand!(self.now() < end, "cluster heals", "some shard lacks a copy: {:?}", self.site.raft().plan());
            self.run_for(SECOND / 10)?;
        }
        Ok(())
    }

    /// Lets `span` pass, and returns the first rule that is broken.
    pub fn run_for(&mut self, span: Micros) -> Verdict {
        self.site.run_for(span)?;
        let faults = |host| [Metric::Panics, Metric::AuditRepairs].map(|it| self.site.world.endpoint(host).total(it));
        let is_sound = self.phones.iter().all(|phone| faults(phone.host) == [0, 0]);
        demand!(is_sound, "P4 panic", "a phone has panicked, or repaired a connection");
        Ok(())
    }

    /// Adds a phone that dials the gateways in turn, from the `first`. Its token comes from another thread.
    pub fn add_phone(&mut self, player: &str, first: usize, config: SessionConfig) -> usize {
        let (host, count) = (self.site.world.add_host(EndpointSetup::new(1)), self.machines().len());
        let tls = Site::credentials().client().build().expect("the certificate is sound");
        let dial = |at| Dial::new(tls.clone(), public_address((first + at) % count), Credentials::NAME);
        let (player, threads, clock) = (Bytes::from(player.to_owned()), self.threads(), self.threads());
        let token = token_of(&player);
        let tokens = move |login: Login| {
            let token = token.clone();
            threads.spawn(0, async { login.send(token) });
        };
        let session = Session::builder(tokens).config(config).clock(move || clock.now());
        let session = session.dial(self.site.world.endpoint(host), (0..count).map(dial).collect());
        self.phones.push(Phone { host, player, session: session.expect("the settings are sound") });
        self.phones.len() - 1
    }

    /// Has a phone join a room, and a task note its events. Returns the stay's index.
    pub fn join(&mut self, phone: usize, number: u64, start: Start) -> usize {
        let (room, stay) = (self.phones[phone].session.join_from(number, start), self.rooms.len());
        self.record().stays.push(Stay {
            phone,
            player: self.phones[phone].player.clone(),
            room: number,
            began: self.now(),
            is_late: start != Start::Now,
            follows: None,
            said: Vec::new(),
            events: Vec::new(),
            left: None,
            naps_until: Instant::default(),
        });
        self.rooms.push(room.clone());
        let (journal, threads) = (self.journal(), self.threads());
        self.threads().spawn(0, async move {
            while let Some(event) = room.next().await {
                journal.open().stays[stay].events.push((threads.now(), event));
                let until = journal.open().stays[stay].naps_until;
                sleep_until(&threads, until).await;
            }
        });
        stay
    }

    /// Publishes a plain message of `len` bytes. False if the room does not take it.
    pub fn say(&self, stay: usize, len: usize) -> bool {
        self.publish(stay, len, Judgement::Pass, None)
    }

    /// Publishes any message. False if the room does not take it.
    pub fn publish(&self, stay: usize, len: usize, judgement: Judgement, lifetime: Option<Duration>) -> bool {
        let (said, ticket) = (Said { at: self.now(), len, judgement, lifetime }, self.record().stays[stay].said.len());
        let (room, message) = (&self.rooms[stay], said.bytes((stay, ticket)));
        let outcome = match lifetime {
            Some(lifetime) => room.publish_brief(message, lifetime),
            None => room.publish(message),
        };
        let Ok(given) = outcome else { return false };
        assert_eq!(given, ticket as u64, "tickets count up from 0");
        self.record().stays[stay].said.push(said);
        true
    }

    /// Has a stay leave its room.
    pub fn leave(&self, stay: usize) {
        self.record().stays[stay].left.get_or_insert(self.now());
        self.rooms[stay].leave();
    }

    /// Has a phone send a request of about `len` bytes.
    pub fn request(&self, phone: usize, len: usize) {
        let index = self.record().requests.len();
        self.record().requests.push(Asked::default());
        let body = [&index.to_be_bytes()[..], &vec![7; len]].concat();
        let (request, journal) = (self.phones[phone].session.request(&body), self.journal());
        self.threads().spawn(0, async move {
            let outcome = match request.await {
                Ok(answer) if answer != answer_to(&body) => Err("a wrong answer".into()),
                outcome => outcome.map_err(|error| error.to_string()),
            };
            journal.open().requests[index].outcome = Some(outcome);
        });
    }

    /// Has a phone send bytes on a raw stream, and read their echo. That may fail with its connection.
    pub fn echo(&self, phone: usize) {
        let (session, journal) = (self.phones[phone].session.clone(), self.journal());
        let echo = async move |sent: &[u8]| {
            let (mut send, mut recv) = session.connection().await.ok()?.open_bi().await.ok()?;
            send.send_all(sent).await.ok().and(send.finish().ok())?;
            recv.recv_to_end(2 * sent.len()).await.ok()
        };
        self.threads().spawn(0, async move {
            const SENT: &[u8] = b"\xf7raw bytes that begin as the mark does";
            match echo(SENT).await {
                Some(back) if back == SENT => *journal.open().echoes.entry(phone).or_default() += 1,
                Some(_) => journal.open().wrong_echoes += 1,
                None => {}
            }
        });
    }

    /// Has a phone close its session.
    pub fn close(&self, phone: usize) {
        let (session, journal, now) = (self.phones[phone].session.clone(), self.journal(), self.now());
        self.record().stays.iter_mut().filter(|stay| stay.phone == phone).for_each(|it| _ = it.left.get_or_insert(now));
        self.threads().spawn(0, async move {
            let outcome = session.close().await;
            journal.open().closes.insert(phone, outcome);
        });
    }

    /// Has a gateway's own process kick a stay's player.
    pub fn kick(&self, gateway: usize, stay: usize) {
        let (room, player) = (self.rooms[stay].number(), self.record().stays[stay].player.clone());
        self.record().banned.push((room, player.clone()));
        let control = RoomControl::new(self.site.world.endpoint(self.machines()[gateway]), room);
        self.threads().spawn(0, async move { _ = control.kick(&player).await });
    }

    /// The gateways' ends of the connections that are open.
    pub fn connections(&self) -> Vec<ConnectionRef> {
        let mut all = self.echoing.0.lock().unwrap();
        all.retain(ConnectionRef::is_open);
        all.clone()
    }
}

async fn sleep_until(threads: &Threads, until: Instant) {
    poll_fn(|context| {
        if threads.now() >= until {
            return Poll::Ready(());
        }
        let waker = context.waker().clone();
        threads.spawn(until - threads.now(), async { waker.wake() });
        Poll::Pending
    })
    .await;
}
