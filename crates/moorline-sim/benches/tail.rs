//! The delay's tail as one worker fills, in virtual time. Work has fixed prices, which rise in spells as on a shared
//! host. So only the scheduler and the number of packets move a row, and the same build always prints the same.
//!
//!     cargo bench -p moorline-sim --bench tail -- [MIX [PHONES...]]

use moorline_core::driver::EndpointSetup;
use moorline_core::{Dial, Direction, Handler, Instant, Member, Metric, Micros, StreamId, Turn};
use moorline_sim::world::{Costs, Credentials, HostId, MS, SECOND, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use std::sync::{Arc, Mutex};

const GATEWAY: HostId = HostId(0);
const PHONES: HostId = HostId(1);
/// About what a gateway pays with AF_XDP.
const COSTS: Costs = Costs { receive_ns: 3_500, send_ns: 3_500, kilobyte_ns: 700, handshake_ns: 180_000 };
/// The same while the core's other hardware thread is busy.
const COSTS_IN_SPELL: Costs = Costs { receive_ns: 4_550, send_ns: 4_550, kilobyte_ns: 910, handshake_ns: 234_000 };
/// How many spells, and lulls between them, would fill a second.
const SPELLS_HZ: [f64; 2] = [2.5, 10.];
/// A message begins with its length, a name, and when it was sent. The name is 0 for an echo, a download's length, or a
/// room, which a bare header joins.
const HEADER: usize = 24;
const ROOM_MIN: u64 = 1 << 32;
/// The mean life of a connection.
const LIFE: Micros = 100 * SECOND;

/// One stream of some of the phones. The ranges are log-uniform.
struct Traffic {
    share: f64,
    hz: f64,
    bytes: [f64; 2],
    /// The rooms' sizes, and how many speak in each. Without it the messages are echoed.
    rooms: Option<([f64; 2], usize)>,
}

const DOWNLOADS: Traffic = echo(0.4, 1. / 600., [20_000., 1_000_000.]);

impl Traffic {
    fn is_download(&self) -> bool {
        self.bytes == DOWNLOADS.bytes
    }
}

const fn echo(share: f64, hz: f64, bytes: [f64; 2]) -> Traffic {
    Traffic { share, hz, bytes, rooms: None }
}

const fn room(share: f64, hz: f64, bytes: [f64; 2], sizes: [f64; 2], speakers: usize) -> Traffic {
    Traffic { share, hz, bytes, rooms: Some((sizes, speakers)) }
}

/// After the files in `workloads/`, each with the phones that about fill the worker.
const MIXES: [(&str, usize, &[Traffic]); 4] = [
    ("requests", 20_000, &[echo(1., 4., [64., 4096.])]),
    (
        "rooms",
        24_000,
        &[
            room(0.6, 0.03, [32., 400.], [10., 400.], 400),
            room(0.4, 2., [40., 300.], [10., 400.], 4),
            echo(1., 0.2, [32., 512.]),
        ],
    ),
    (
        "large",
        21_000,
        &[room(1., 0.3, [1500., 8000.], [2., 6.], 6), echo(1., 0.7, [1500., 16_000.]), echo(1., 0.5, [32., 64.])],
    ),
    (
        "harbor",
        38_000,
        &[
            room(0.06, 15., [32., 200.], [2., 6.], 6),
            room(0.6, 0.01, [32., 240.], [5., 50.], 50),
            echo(0.06, 5., [32., 80.]),
            echo(1., 0.2, [32., 4096.]),
            DOWNLOADS,
        ],
    ),
];

fn draw(rng: &mut StdRng, [low, high]: [f64; 2]) -> usize {
    rng.random_range(low.ln()..(high + 1.).ln()).exp() as usize
}

/// Passes on each whole message with its room and time, and returns their length.
fn read(data: &[u8], mut take: impl FnMut(&[u8], u64, Instant)) -> usize {
    let mut rest = data;
    while let [len, room, sent, ..] = rest.as_chunks().0
        && let Some(message) = rest.split_off(..u64::from_le_bytes(*len) as usize)
    {
        take(message, u64::from_le_bytes(*room), Instant(u64::from_le_bytes(*sent)));
    }
    data.len() - rest.len()
}

#[derive(Default)]
struct Relay {
    members: Vec<Member>,
    download_left: u64,
}

impl Handler for Relay {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        read(data, |message, name, _| match self.members.iter().find(|member| member.group().name() == name) {
            _ if turn.is_closing() => {}
            Some(member) => member.publish(message).expect("the room keeps up"),
            None if name == 0 => turn.post(stream, message).expect("the phone keeps up"),
            None if name < ROOM_MIN => {
                self.download_left += name;
                self.on_writable(turn, stream);
            }
            None => self.members.push(turn.join(stream, &turn.group(name)).expect("the stream is new")),
        })
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        static ZEROS: [u8; 1 << 20] = [0; 1 << 20];
        while let Ok(taken @ 1..) = turn.send(stream, &ZEROS[..ZEROS.len().min(self.download_left as usize)]) {
            self.download_left -= taken as u64;
        }
    }
}

/// Each beyond the path's own.
#[derive(Default)]
struct Delays {
    messages: Vec<Micros>,
    downloads: Vec<Micros>,
    handshakes: Vec<Micros>,
}

struct Source {
    traffic: &'static Traffic,
    room: u64,
    due: Instant,
    /// When a download was asked for, and its bytes still to come.
    awaited: (Instant, usize),
}

struct Phone {
    sources: Vec<Source>,
    /// Its own, so that the traffic does not depend on the gateway.
    rng: StdRng,
    delays: Arc<Mutex<Delays>>,
    dialled: Instant,
}

fn post(turn: &mut Turn<'_>, source: usize, len: usize, room: u64) {
    let mut message = [len as u64, room, turn.now().0].map(u64::to_le_bytes).concat();
    message.resize(len, 0);
    turn.post(StreamId(4 * source as u64), &message).expect("the gateway keeps up");
}

fn gap(rng: &mut StdRng, hz: f64) -> Micros {
    (-(1. - rng.random::<f64>()).ln() / hz * SECOND as f64) as Micros
}

impl Handler for Phone {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        for (index, source) in self.sources.iter().enumerate() {
            turn.open_stream(Direction::Bidirectional);
            post(turn, index, HEADER, source.room);
        }
        self.delays.lock().expect("nothing panics").handshakes.push(turn.now() - (self.dialled + 4 * World::ONE_WAY));
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let (rng, now) = (&mut self.rng, turn.now());
        for (index, source) in self.sources.iter_mut().enumerate().filter(|(_, source)| source.due <= now) {
            let len = draw(rng, source.traffic.bytes);
            if source.traffic.is_download() {
                source.awaited = (now, source.awaited.1 + len);
                post(turn, index, HEADER, len as u64);
            } else {
                post(turn, index, len, source.room);
            }
            source.due = now + gap(rng, source.traffic.hz);
        }
        turn.set_timer(self.sources.iter().map(|source| source.due).min());
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let (delays, source) =
            (&mut self.delays.lock().expect("nothing panics"), &mut self.sources[stream.index() as usize]);
        let since = |sent: Instant| turn.now() - (sent + 2 * World::ONE_WAY);
        if !source.traffic.is_download() {
            return read(data, |_, _, sent| delays.messages.push(since(sent)));
        }
        delays.downloads.extend((source.awaited.1 == data.len()).then(|| since(source.awaited.0)));
        source.awaited.1 = source.awaited.1.saturating_sub(data.len());
        data.len()
    }
}

fn quantiles(mut delays: Vec<Micros>, permilles: &[usize]) -> String {
    delays.sort_unstable();
    let at = |permille| delays.get(delays.len() * permille / 1000).map(|&it| format!("{:.1}", it as f64 / MS as f64));
    Vec::from_iter(permilles.iter().filter_map(at)).join(" / ")
}

fn play(mix: &'static [Traffic], phones: usize) -> String {
    let (credentials, mut world, mut rng) = (Credentials::generate(0), World::new(0), StdRng::seed_from_u64(0));
    let mut setup = EndpointSetup::new(1);
    setup.config.connections_per_worker_max = u32::MAX;
    setup.config.transport.max_ack_delay = std::time::Duration::from_millis(50);
    let tls = credentials.server().build().expect("the key matches");
    setup.server = Some((tls, Arc::new(|_: &mut Turn<'_>| Relay::default())));
    world.add_host(setup);
    world.add_host(EndpointSetup::new(1));
    world.hosts.iter_mut().for_each(|host| host.socket_capacity = 1 << 30);
    let tls = credentials.client().post_quantum(false).build().expect("the settings are valid");
    let shared = Arc::new(Mutex::new(Delays::default()));
    let dial = |world: &mut World, sources, seed| {
        let phone =
            Box::new(Phone { sources, rng: StdRng::seed_from_u64(seed), delays: shared.clone(), dialled: world.now() });
        world
            .endpoint(PHONES)
            .dial(Dial::new(tls.clone(), GATEWAY.address(), Credentials::NAME), phone)
            .expect("it has room");
    };

    let start = world.now() + phones as u64 * MS / 20 + SECOND;
    // For each kind: the room that is being filled, its size and its members.
    let mut rooms = vec![(0, 0, 0); mix.len()];
    for phone in 0..phones {
        let mut sources = Vec::new();
        for (traffic, (room, size, members)) in mix.iter().zip(&mut rooms) {
            if !rng.random_bool(traffic.share) {
                continue;
            }
            if let Some((sizes, _)) = traffic.rooms.filter(|_| members == size) {
                (*room, *size, *members) = (rng.random_range(ROOM_MIN..u64::MAX), draw(&mut rng, sizes), 0);
            }
            *members += 1;
            let speaks = traffic.rooms.is_none_or(|(_, speakers)| *members <= speakers);
            let due = if speaks { start + gap(&mut rng, traffic.hz) } else { Instant::NEVER };
            sources.push(Source { traffic, room: *room, due, awaited: (due, 0) });
        }
        dial(&mut world, sources, rng.random());
        world.run_for(MS * Micros::from(phone % 20 == 0));
    }
    world.run_for(start + 3 * SECOND - world.now());
    world[GATEWAY].costs = COSTS;
    world.run_for(3 * SECOND);

    let take_delays = || std::mem::take(&mut *shared.lock().expect("nothing panics"));
    take_delays();
    let (mut spells, mut spell_ends) = (StdRng::seed_from_u64(1), world.now());
    let packets = |world: &World| [Metric::DatagramsReceived, Metric::DatagramsSent].map(|it| world[GATEWAY].count(it));
    let (before, end, mut loads) = (packets(&world), world.now() + 10 * SECOND, Vec::new());
    while world.now() < end {
        if world.now() >= spell_ends {
            let is_spell = world[GATEWAY].costs == COSTS;
            world[GATEWAY].costs = if is_spell { COSTS_IN_SPELL } else { COSTS };
            spell_ends = spell_ends + gap(&mut spells, SPELLS_HZ[usize::from(is_spell)]);
        }
        dial(&mut world, Vec::new(), 0);
        world.run_for(gap(&mut rng, (phones as u64 * SECOND / LIFE) as f64));
        loads.push(world[GATEWAY].count(Metric::LoadPermille));
    }
    let Delays { messages, downloads, handshakes } = take_delays();
    let [received, sent] = [0, 1].map(|way| (packets(&world)[way] - before[way]) as f64 / messages.len() as f64);
    format!(
        "{phones} phones, {}% busy, {received:.2} + {sent:.2} packets, messages {}, handshakes {}, downloads {}",
        loads.iter().sum::<u64>() / loads.len() as u64 / 10,
        quantiles(messages, &[500, 990, 999]),
        quantiles(handshakes, &[500, 990]),
        quantiles(downloads, &[500, 900]),
    )
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let asked = Vec::from_iter(arguments.iter().skip(1).map(|it| it.parse().expect("a number of phones")));
    let mut runs = Vec::new();
    for (name, full, mix) in MIXES.into_iter().filter(|it| arguments.first().is_none_or(|name| name == it.0)) {
        let sizes =
            if asked.is_empty() { [78, 84, 90].map(|percent| full * percent / 100).into() } else { asked.clone() };
        runs.extend(sizes.into_iter().map(|phones| (name, mix, phones)));
    }
    let rows: Vec<_> =
        runs.into_par_iter().map(|(name, mix, phones)| format!("{name}: {}", play(mix, phones))).collect();
    println!("{}", rows.join("\n"));
}
