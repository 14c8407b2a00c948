//! The clock and the link.

use super::{Credentials, Datagram, Fate, Frame, Host, HostId, RTT, RawId, RawPeer, SECOND};
use moorline_core::{Instant, Micros};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};

/// Far more rounds than any backlog takes. Past it, a worker spins.
const ROUNDS_PER_INSTANT_MAX: u32 = 100_000;

pub struct World {
    pub now: Instant,
    pub one_way: Micros,
    pub credentials: Credentials,
    /// Every datagram that was sent, whatever became of it. A test may clear it.
    pub wire: Vec<Datagram>,
    /// Long tests turn this off, so that `wire` does not grow.
    pub recording: bool,
    /// What the link was told to hold.
    pub held: Vec<Datagram>,
    pub(super) hosts: Vec<Host>,
    pub(super) peers: Vec<RawPeer>,
    /// How many hosts and peers have been started, which makes their seeds and addresses differ.
    pub(super) started: u32,
    link: Box<dyn FnMut(&mut Datagram) -> Fate>,
    flying: BTreeMap<(Instant, u64), Datagram>,
    launched: u64,
}

impl World {
    pub fn new() -> Self {
        Self {
            now: Instant(SECOND),
            one_way: RTT / 2,
            credentials: Credentials::new(0),
            wire: Vec::new(),
            recording: true,
            held: Vec::new(),
            hosts: Vec::new(),
            peers: Vec::new(),
            started: 0,
            link: Box::new(|_| Fate::Pass),
            flying: BTreeMap::new(),
            launched: 0,
        }
    }

    /// From now on `link` decides about each datagram as it leaves. It may also change it.
    pub fn set_link(&mut self, link: impl FnMut(&mut Datagram) -> Fate + 'static) {
        self.link = Box::new(link);
    }

    pub fn heal(&mut self) {
        self.set_link(|_| Fate::Pass);
    }

    /// The next `count` datagrams that match meet `fate`, and all others pass.
    pub fn treat(&mut self, mut count: usize, fate: Fate, matches: impl Fn(&Datagram) -> bool + 'static) {
        self.set_link(move |datagram| {
            let is_chosen = count > 0 && matches(datagram);
            count -= usize::from(is_chosen);
            if is_chosen { fate } else { Fate::Pass }
        });
    }

    /// Loses every datagram that matches.
    pub fn lose(&mut self, matches: impl Fn(&Datagram) -> bool + 'static) {
        self.treat(usize::MAX, Fate::Lose, matches);
    }

    /// Gives each datagram `fate` by chance, with the same choices in every run.
    pub fn treat_at_random(&mut self, share: f64, fate: Fate) {
        let mut rng = StdRng::seed_from_u64(1);
        self.set_link(move |_| if rng.random_bool(share) { fate } else { Fate::Pass });
    }

    /// Hands a datagram to its addressee at once, past the link, and lets that act on it.
    pub fn deliver(&mut self, datagram: Datagram) {
        self.launch(0, datagram);
        self.run_for(0);
    }

    pub fn run_for(&mut self, span: Micros) {
        self.run_until(span, |_| false);
    }

    /// Runs until `is_done`, but for `limit` at most. Returns false if time ran out.
    pub fn run_until(&mut self, limit: Micros, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + limit;
        loop {
            self.settle();
            if is_done(self) {
                return true;
            }
            let next = self.next_event();
            self.now = next.min(end);
            if next > end {
                return false;
            }
        }
    }

    /// Runs until `is_done`, and fails the test if that takes longer than `limit`.
    #[track_caller]
    pub fn expect(&mut self, limit: Micros, is_done: impl FnMut(&Self) -> bool) {
        assert!(self.run_until(limit, is_done), "it did not happen within {limit} µs");
    }

    /// What a host has sent from its present address.
    pub fn sent_by(&self, host: HostId) -> impl DoubleEndedIterator<Item = &Datagram> {
        self.wire.iter().filter(move |datagram| datagram.from == self[host].address)
    }

    pub fn bytes_sent_to(&self, address: SocketAddr) -> usize {
        self.wire.iter().filter(|datagram| datagram.to == address).map(|datagram| datagram.bytes.len()).sum()
    }

    /// Every frame on the wire, in order.
    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        self.wire.iter().flat_map(Datagram::frames)
    }

    fn next_event(&self) -> Instant {
        let arrival = self.flying.first_key_value().map_or(Instant::NEVER, |(&(at, _), _)| at);
        self.hosts.iter().map(Host::next_due).fold(arrival, Instant::min)
    }

    /// Does everything that is due at this instant.
    fn settle(&mut self) {
        for _ in 0..ROUNDS_PER_INSTANT_MAX {
            while let Some(arrival) = self.flying.first_entry().filter(|arrival| arrival.key().0 <= self.now) {
                let datagram = arrival.remove();
                let listens = |host: &&mut Host| host.address == datagram.to || host.other_address == Some(datagram.to);
                if let Some(host) = self.hosts.iter_mut().find(listens) {
                    host.enqueue(datagram);
                } else if let Some(peer) = self.peers.iter_mut().find(|peer| peer.listens_at(datagram.to)) {
                    peer.receive(self.now, datagram);
                }
            }
            let mut sent = Vec::new();
            self.peers.iter_mut().for_each(|peer| sent.append(&mut peer.outbox));
            self.hosts.iter_mut().for_each(|host| host.work(self.now, &mut sent));
            sent.into_iter().for_each(|datagram| self.carry(datagram));
            if self.next_event() > self.now {
                return;
            }
        }
        panic!("a worker spins");
    }

    fn carry(&mut self, mut datagram: Datagram) {
        datagram.sent = self.now;
        if self.recording {
            self.wire.push(datagram.clone());
        }
        match (self.link)(&mut datagram) {
            Fate::Pass => self.launch(self.one_way, datagram),
            Fate::Delay(delay) => self.launch(self.one_way + delay, datagram),
            Fate::Duplicate => [datagram.clone(), datagram].into_iter().for_each(|it| self.launch(self.one_way, it)),
            Fate::Hold => self.held.push(datagram),
            Fate::Lose => {}
        }
    }

    fn launch(&mut self, delay: Micros, datagram: Datagram) {
        self.launched += 1;
        self.flying.insert((self.now + delay, self.launched), datagram);
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return self.hosts.iter_mut().for_each(Host::check_health);
        }
        eprintln!("now {} µs; the last datagrams:", self.now.0);
        for Datagram { sent, from, to, bytes, packets, .. } in &self.wire[self.wire.len().saturating_sub(30)..] {
            eprint!("{:>10} {from} > {to} {:>4} B", sent.0, bytes.len());
            for packet in packets {
                eprint!(" | {:?} {}", packet.level, packet.number);
                packet.frames().for_each(|frame| eprint!(" {:.72}", format!("{frame:?}")));
            }
            eprintln!();
        }
    }
}

macro_rules! index {
    ($id:ty, $output:ty, $field:ident) => {
        impl Index<$id> for World {
            type Output = $output;

            fn index(&self, id: $id) -> &$output {
                &self.$field[id.0]
            }
        }

        impl IndexMut<$id> for World {
            fn index_mut(&mut self, id: $id) -> &mut $output {
                &mut self.$field[id.0]
            }
        }
    };
}

index!(HostId, Host, hosts);
index!(RawId, RawPeer, peers);
