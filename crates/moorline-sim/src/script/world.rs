//! The world as a test drives it.

use super::link::{Link, Sealed};
use super::{Credentials, Datagram, Fate, Frame, Host, HostId, RTT, RawId, RawPeer};
use crate::world::{self, Network, Scheduling, Threads};
use moorline_core::driver::{BATCH, Clock, Datapath, Worker};
use moorline_core::{Instant, Micros};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};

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
    pub(super) world: world::World<Host>,
    pub(super) sealed: Sealed,
    /// How many hosts and peers have been started, which makes their seeds and addresses differ.
    pub(super) started: u32,
    link: Box<dyn FnMut(&mut Datagram) -> Fate>,
}

impl Default for World {
    fn default() -> Self {
        Self::new()
    }
}

impl World {
    pub fn new() -> Self {
        let mut world = world::World::empty(0);
        world.scheduling = Scheduling { step_max: 0, batch_max: BATCH, misrouted: 0.0 };
        Self {
            now: world.now(),
            one_way: RTT / 2,
            credentials: Credentials::new(0),
            wire: Vec::new(),
            recording: true,
            held: Vec::new(),
            world,
            sealed: Sealed::default(),
            started: 0,
            link: Box::new(|_| Fate::Pass),
        }
    }

    /// For application threads, and for handlers that cost CPU.
    pub fn threads(&self) -> &Threads {
        self.world.threads()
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
        self.world.inject(0, datagram);
        self.run_for(0);
    }

    pub fn run_for(&mut self, span: Micros) {
        self.run_until(span, |_| false);
    }

    /// Runs until `is_done`, but for `limit` at most. Returns false if time ran out.
    pub fn run_until(&mut self, limit: Micros, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + limit;
        self.with_link(|world, link| world.poll_peers(link));
        loop {
            // Everything that is due at this instant happens before the test looks.
            self.with_link(|world, link| while world.play_next(world.now(), link) {});
            if is_done(self) {
                return true;
            }
            if !self.with_link(|world, link| world.play_next(end, link)) {
                return false;
            }
        }
    }

    /// Runs until `is_done`, and fails the test if that takes longer than `limit`.
    #[track_caller]
    pub fn expect(&mut self, limit: Micros, is_done: impl FnMut(&Self) -> bool) {
        assert!(self.run_until(limit, is_done), "it did not happen within {limit} µs");
    }

    /// Runs `job` on a worker's thread, with no time passing.
    pub fn on_worker<R>(
        &mut self,
        host: HostId,
        index: usize,
        mut job: impl FnMut(&mut Worker, &mut dyn Datapath, &mut dyn Clock) -> R,
    ) -> R {
        let mut result = None;
        self.with_link(|world, link| {
            world.step(host, index, link, Some(&mut |worker, io, clock| result = Some(job(worker, io, clock))));
        });
        result.expect("the job ran")
    }

    /// Ends a host's process without a packet.
    pub fn kill(&mut self, host: HostId) {
        self.world.kill(host);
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

    fn with_link<R>(&mut self, play: impl FnOnce(&mut world::World<Host>, &mut dyn Network) -> R) -> R {
        let Self { one_way, sealed, held, .. } = self;
        let wire = self.recording.then_some(&mut self.wire);
        let result = play(&mut self.world, &mut Link { decide: &mut self.link, one_way: *one_way, sealed, wire, held });
        self.now = self.world.now();
        result
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return self.world.hosts.iter_mut().for_each(Host::check_health);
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
                &self.world.$field[usize::from(id.0)]
            }
        }

        impl IndexMut<$id> for World {
            fn index_mut(&mut self, id: $id) -> &mut $output {
                &mut self.world.$field[usize::from(id.0)]
            }
        }
    };
}

index!(HostId, Host, hosts);
index!(RawId, RawPeer, peers);
