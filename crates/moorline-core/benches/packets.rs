//! A gateway's own work for each packet, in memory: `cargo bench -p moorline-core --bench packets -- [SCENE [PHONES]]`.
//!
//! Two partitions exchange datagrams in steps of a virtual millisecond. It prints the median of the gateway's steps. To count
//! instructions instead, run a few hundred phones under `valgrind --tool=callgrind --toggle-collect='*measured_*'`.

#[path = "../tests/tls/pair.rs"]
#[allow(dead_code)]
mod pair;

use moorline_core::driver::{EndpointSetup, Outbox, Partition};
use moorline_core::{
    Dial, Direction, Ecn, Endpoint, Handler, Incoming, Instant, Member, Micros, Route, Service, StreamId, Turn,
};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// As in `moorline gateway`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP: Micros = 1000;
const WARM_UP_STEPS: usize = 12_000;
const MEASURED_STEPS: usize = 4000;
/// Few phones send in step with each other, so that batches are as large as a busy gateway's.
const BATCH_MIN: u64 = 50;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// The gateway sends, and only ACKs come back.
    Ticks,
    /// The phone sends, and only ACKs come back.
    Uplink,
    Echo,
    /// An echo on a new stream each time.
    Requests,
    /// Each message goes to a room of eight.
    Rooms,
}

#[derive(Clone, Copy)]
struct Scene {
    name: &'static str,
    kind: Kind,
    size: usize,
    period_steps: u64,
    /// One datagram in so many is lost.
    loss: u64,
}

const SCENES: [Scene; 7] = [
    Scene { name: "ticks", kind: Kind::Ticks, size: 100, period_steps: 50, loss: u64::MAX },
    Scene { name: "uplink", kind: Kind::Uplink, size: 60, period_steps: 100, loss: u64::MAX },
    Scene { name: "echo", kind: Kind::Echo, size: 60, period_steps: 100, loss: u64::MAX },
    Scene { name: "lossy", kind: Kind::Echo, size: 60, period_steps: 100, loss: 97 },
    Scene { name: "large", kind: Kind::Echo, size: 4000, period_steps: 250, loss: u64::MAX },
    Scene { name: "requests", kind: Kind::Requests, size: 200, period_steps: 250, loss: u64::MAX },
    Scene { name: "rooms", kind: Kind::Rooms, size: 60, period_steps: 400, loss: u64::MAX },
];

static BYTES_READ: AtomicU64 = AtomicU64::new(0);

struct App {
    scene: Scene,
    is_gateway: bool,
    number: u64,
    phones: u64,
    stream: Option<StreamId>,
    member: Option<Member>,
}

impl App {
    fn boxed(scene: Scene, is_gateway: bool, number: u64, phones: u64) -> Box<Self> {
        Box::new(Self { scene, is_gateway, number, phones, stream: None, member: None })
    }

    fn set_timer(&self, turn: &mut Turn<'_>) {
        let (steps, period) = (self.scene.period_steps, self.scene.period_steps * STEP);
        let phases = (self.phones / BATCH_MIN).clamp(1, steps);
        // Neighbours in memory are not neighbours in time.
        let phase = (self.number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) % phases * steps / phases;
        turn.set_timer(Some(Instant((turn.now().0 / period + 1) * period + phase * STEP)));
    }
}

impl Handler for App {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        if self.is_gateway == (self.scene.kind == Kind::Ticks) {
            self.set_timer(turn);
        }
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let stream = self.stream.or_else(|| turn.open_stream(Direction::Bidirectional)).unwrap();
        turn.post(stream, &[7; 4000][..self.scene.size]).unwrap();
        match self.scene.kind {
            Kind::Requests => turn.finish(stream).unwrap(),
            _ => self.stream = Some(stream),
        }
        self.set_timer(turn);
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        match self.scene.kind {
            Kind::Echo | Kind::Requests if self.is_gateway => {
                turn.post(stream, data).unwrap();
                if fin {
                    turn.finish(stream).unwrap();
                }
            }
            Kind::Rooms if self.is_gateway => {
                let join = || turn.join(stream, &turn.group(self.number % (self.phones / 8))).unwrap();
                self.member.get_or_insert_with(join).group().publish(data).unwrap();
            }
            _ => BYTES_READ.store(BYTES_READ.load(Relaxed) + data.len() as u64, Relaxed),
        }
        data.len()
    }
}

struct Gateway {
    scene: Scene,
    phones: u64,
    accepted: AtomicU64,
}

impl Service for Gateway {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        App::boxed(self.scene, true, self.accepted.fetch_add(1, Relaxed), self.phones)
    }
}

/// The datagrams on their way in one direction.
#[derive(Default)]
struct Wire {
    bytes: Vec<u8>,
    datagrams: Vec<(usize, Route, Ecn)>,
    carried: u64,
}

impl Wire {
    fn carry(&mut self, out: &mut Outbox, loss: u64, reverse: impl Fn(Route) -> Route) {
        for transmit in out.transmits() {
            for datagram in transmit.datagrams() {
                self.carried += 1;
                if !self.carried.is_multiple_of(loss) {
                    self.bytes.extend(datagram);
                    self.datagrams.push((datagram.len(), reverse(transmit.route), transmit.ecn));
                }
            }
        }
        out.clear();
    }

    fn deliver(&mut self, receive: impl FnMut(&mut [Incoming<'_>])) {
        let mut rest = &mut self.bytes[..];
        let incoming = |(len, route, ecn)| Incoming { bytes: rest.split_off_mut(..len).unwrap(), route, ecn };
        Vec::from_iter(self.datagrams.drain(..).map(incoming)).chunks_mut(64).for_each(receive);
        self.bytes.clear();
    }
}

#[inline(never)]
fn measured_receive(gateway: &mut Partition, now: Instant, batch: &mut [Incoming<'_>], out: &mut Outbox) {
    gateway.receive(now, batch, out);
    std::hint::black_box(out);
}

#[inline(never)]
fn measured_run(gateway: &mut Partition, now: Instant, out: &mut Outbox) -> bool {
    std::hint::black_box(gateway.run(now, out))
}

fn timed<T>(nanoseconds: &mut u64, work: impl FnOnce() -> T) -> T {
    let start = std::time::Instant::now();
    let result = work();
    *nanoseconds += start.elapsed().as_nanos() as u64;
    result
}

struct World {
    now: Instant,
    gateway: Partition,
    phones: Partition,
    out: Outbox,
    up: Wire,
    down: Wire,
    loss: u64,
}

impl World {
    const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 443);

    /// Returns the gateway's nanoseconds for each datagram in, and for each out.
    fn step(&mut self, is_measured: bool) -> [Option<u64>; 2] {
        let Self { now, gateway, phones, out, up, down, loss } = self;
        let receive = if is_measured { measured_receive } else { Partition::receive };
        let run = if is_measured { measured_run } else { Partition::run };
        *now = *now + STEP;
        down.deliver(|batch| phones.receive(*now, batch, out));
        let mut has_more = true;
        while has_more {
            has_more = phones.start_handshake(*now, out) | phones.run(*now, out);
            up.carry(out, *loss, |route| SocketAddr::new(route.local.unwrap(), 4433).into());
        }
        let (arrived, mut receiving, mut sending) = (up.datagrams.len(), 0, 0);
        let mut send = |gateway: &mut Partition, out: &mut Outbox| {
            let mut has_more = true;
            while has_more {
                has_more = gateway.start_handshake(*now, out) | timed(&mut sending, || run(gateway, *now, out));
                down.carry(out, *loss, |route| Route { remote: Self::ADDRESS, local: Some(route.remote.ip()) });
            }
        };
        up.deliver(|batch| {
            timed(&mut receiving, || receive(gateway, *now, batch, out));
            send(gateway, out);
        });
        send(gateway, out);
        [receiving.checked_div(arrived as u64), sending.checked_div(down.datagrams.len() as u64)]
    }
}

fn play(scene: Scene, phones: u64) {
    let identity = pair::Identity::new(pair::NAME);
    let tls = identity.client().post_quantum(false).build().unwrap();
    let [mut server, client] = [1, 2].map(|seed| {
        let mut setup = EndpointSetup::new(1);
        (setup.seed, setup.config.connections_max) = ([seed; 32], phones as u32);
        setup.config.connections_per_worker_max = phones as u32;
        setup
    });
    let service = Arc::new(Gateway { scene, phones, accepted: AtomicU64::new(0) });
    server.server = Some((identity.server().build().unwrap(), service));
    let [gateway, client] = [server, client].map(|setup| Endpoint::new(setup).unwrap().1.remove(0));
    let (out, up, down) = Default::default();
    let mut world = World { now: Instant(0), gateway, phones: client, out, up, down, loss: u64::MAX };
    for number in 0..phones {
        let local = Some(Ipv4Addr::from_bits(0x0a00_0000 + number as u32).into());
        let dial = Dial::new(tls.clone(), Route { remote: World::ADDRESS, local }, pair::NAME);
        world.phones.endpoint().dial(dial, App::boxed(scene, false, number, phones)).unwrap();
        if number % 16 == 0 {
            world.step(false);
        }
    }
    world.loss = scene.loss;
    (0..WARM_UP_STEPS).for_each(|_| _ = world.step(false));
    let counts = |world: &World| [BYTES_READ.load(Relaxed) / scene.size as u64, world.up.carried, world.down.carried];
    let before = counts(&world);
    let steps = Vec::from_iter((0..MEASURED_STEPS).map(|_| world.step(true)));
    let [messages, packets_in, packets_out] = std::array::from_fn(|at| counts(&world)[at] - before[at]);
    let expected = phones * MEASURED_STEPS as u64 / scene.period_steps * if scene.kind == Kind::Rooms { 8 } else { 1 };
    assert!(messages.abs_diff(expected) <= expected / 50, "{messages} messages of {expected}");
    let [ns_in, ns_out] = [0, 1].map(|way| {
        let mut times = Vec::from_iter(steps.iter().filter_map(|step| step[way]));
        times.sort_unstable();
        times[times.len() / 2]
    });
    println!("{:8} {messages:9} {packets_in:10} {packets_out:11} {ns_in:6} {ns_out:6}", scene.name);
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    let phones = arguments.get(1).map_or(20_000, |phones| phones.parse().expect("the number of phones"));
    println!("scene     messages packets in packets out  ns in ns out");
    for scene in SCENES.into_iter().filter(|scene| arguments.first().is_none_or(|name| name == scene.name)) {
        play(scene, phones);
    }
}
