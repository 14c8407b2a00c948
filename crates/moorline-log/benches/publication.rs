//! What a publication costs in all nodes together, with the real ledger and no sockets:
//! `cargo bench -p moorline-log [-- GATEWAYS SHARDS RATE]`.
//!
//! Rooms have 2 to 6 members on random gateways, and a member says four 32-byte messages a second. A round is 1 ms.
//! One thread runs every gateway, so its caches are shared by all of them.

use moorline_log::ledger::{Command, Events, HistoryLimits, Join, Ledger, Start};
use moorline_log::{
    Change, Event, Id, Member, NODES, Node, Part, Plan, Planner, Report, RoomId, SHARDS, SILENT_AFTER, Sighting, State,
};
use std::hint::black_box;
use std::time::Instant;

/// As the gateway has.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// History is full by then.
const WARM_ROUNDS: u64 = 12_000;
const ROUNDS: u64 = 2000;

struct Cluster {
    /// By gateway, and then by part.
    nodes: Vec<Vec<Node<Ledger>>>,
    part: Part,
    in_flight: Vec<u8>,
    now: u64,
    link_bytes: usize,
    answers: u64,
}

fn id(gateway: usize) -> Id {
    Id { number: gateway as u16, process: 1 }
}

fn placed(gateways: usize, shards: u16) -> Plan {
    let member = |gateway| {
        let (zone, address) = ((gateway % 3) as u8, ([127, 0, 0, 1], 0).into());
        Member { id: id(gateway), since: 0, zone, address, lease_s: 120, state: State::Up }
    };
    let mut plan = Plan::new(shards);
    plan.apply(1, &Change { members: (0..gateways).map(member).collect(), ..Change::default() });
    plan.apply(2, &Planner::new(1).plan(&plan, 0, &[]).unwrap());
    plan
}

impl Cluster {
    fn new(gateways: usize, shards: u16) -> Self {
        let plan = placed(gateways, shards);
        let part = Part { index: 0, count: NODES, shards };
        let node = |gateway, index| {
            let mut node = Node::new(id(gateway), Part { index, ..part }, HistoryLimits::default());
            node.adopt(&plan, 0);
            node
        };
        let nodes = (0..gateways).map(|gateway| (0..NODES).map(|index| node(gateway, index)).collect()).collect();
        Self { nodes, part, in_flight: Vec::new(), now: 0, link_bytes: 0, answers: 0 }
    }

    fn submit(&mut self, gateway: usize, room: RoomId, command: Command) {
        self.nodes[gateway][usize::from(self.part.index_of(room))].submit(room, 0, |out| command.encode(out));
    }

    fn round(&mut self) {
        self.now += 1000;
        let mut sends = Vec::new();
        for gateway in 0..self.nodes.len() {
            for (part, node) in self.nodes[gateway].iter_mut().enumerate() {
                if node.deadline().is_some_and(|deadline| deadline <= self.now) {
                    node.flush(self.now, &mut |event| {
                        let Event::Item { bytes, own, .. } = event else { panic!("{event:?}") };
                        self.answers += u64::from(own.is_some());
                        Events::read(bytes, own.map(|own| own.command)).for_each(|event| _ = black_box(event));
                    });
                    node.drain(|to, bytes| {
                        sends.push((to, part, self.in_flight.len()..self.in_flight.len() + bytes.len()));
                        self.in_flight.extend_from_slice(bytes);
                        bytes.len()
                    });
                }
            }
            for (to, part, range) in sends.drain(..) {
                self.nodes[usize::from(to.number)][part].receive(id(gateway), &self.in_flight[range]);
            }
            self.link_bytes += self.in_flight.len();
            self.in_flight.clear();
        }
    }
}

fn measure(gateways: usize, shards: u16, rate: usize) {
    let mut state = 1u64;
    let mut below = |end: usize| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) as usize % end
    };
    let (mut cluster, mut members) = (Cluster::new(gateways, shards), Vec::new());
    for room in (0..gateways * rate / 16).map(|name| RoomId::Players(name as u64)) {
        for _ in 0..2 + below(5) {
            let (gateway, turn) = (below(gateways), members.len() as u64);
            let (member, start) = (&turn.to_le_bytes()[..], Start::Seat);
            let (is_first, sees_past, is_announced) = (true, false, false);
            let join = Join {
                turn,
                member,
                instance: 1,
                attempt: 1,
                is_first,
                replaces: 0,
                start,
                sees_past,
                is_announced,
                grace_ms: 0,
            };
            cluster.submit(gateway, room, Command::Join(join));
            members.push((gateway, room, 0));
        }
    }
    let mut run = |cluster: &mut Cluster, rounds| {
        (cluster.answers, cluster.link_bytes) = (0, 0);
        let began = Instant::now();
        for _ in 0..rounds {
            for _ in 0..gateways * rate / 1000 {
                let turn = below(members.len());
                let (gateway, room, number) = &mut members[turn];
                *number += 1;
                let say = Command::Say { turn: turn as u64, number: *number, lifetime_ms: 0, message: &[7; 32] };
                cluster.submit(*gateway, *room, say);
            }
            cluster.round();
        }
        began.elapsed().as_secs_f64() * 1e6 / cluster.answers as f64
    };
    run(&mut cluster, WARM_ROUNDS);
    let times = [(); 3].map(|()| format!("{:.2}", run(&mut cluster, ROUNDS))).join(", ");
    let sent = cluster.link_bytes as u64 / cluster.answers;
    let held = cluster.nodes.iter().flatten().map(Node::bytes_held).sum::<usize>() / gateways;
    println!("| {gateways} | {shards} | {rate} | {times} | {sent} | {:.1} |", held as f64 / 1e6);
}

/// The planner runs on the control's thread, so it must be quick beside an election's timeout.
fn measure_planner() {
    let plan = placed(100, moorline_log::SHARDS_MAX);
    let report = Report::default();
    let sighting = |gateway| Sighting {
        id: id(gateway),
        silence_us: if gateway == 0 { SILENT_AFTER } else { 0 },
        report: &report,
    };
    let sightings: Vec<_> = (0..100).map(sighting).collect();
    let times = [(); 3].map(|()| {
        let began = Instant::now();
        black_box(Planner::new(1).plan(&plan, 0, &sightings));
        format!("{:.1}", began.elapsed().as_secs_f64() * 1e3)
    });
    println!("A plan for one death among 100 gateways takes {} ms.\n", times.join(", "));
}

fn main() {
    measure_planner();
    println!("| Gateways | Shards | Publications a second, each | µs | Bytes on links | MB held, each |");
    println!("|---|---|---|---|---|---|");
    let numbers: Vec<usize> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    if let [gateways, shards, rate] = numbers[..] {
        return measure(gateways, shards as u16, rate);
    }
    for (gateways, rate) in [(1, 25_000), (3, 25_000), (8, 25_000), (100, 2000)] {
        measure(gateways, SHARDS, rate);
    }
}
