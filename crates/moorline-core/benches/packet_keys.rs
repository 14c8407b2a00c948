//! What a 1-RTT packet's protection costs: `cargo bench -p moorline-core --bench packet_keys`.

use moorline_core::Instant;
use moorline_core::keys::OneRttKeys;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::hint::black_box;

const NUMBER_OFFSET: usize = 18;
const PACKETS: usize = 100_000;
/// How many connections are touched before the first of them is used.
const BATCH: usize = 8;

struct Gateway {
    connections: Vec<OneRttKeys>,
    /// Every connection has the same keys, in its own memory, so this opens on any of them.
    sealed: Vec<u8>,
    buffer: Vec<u8>,
    now: Instant,
    /// The virtual time between packets, which decides whether the connections count as busy.
    gap: u64,
}

impl Gateway {
    fn new(connections: usize, size: usize, busy: bool) -> Self {
        let keys = || OneRttKeys::from_secrets(&[1; 32], &[1; 32]);
        let mut sealed = vec![0x41; size];
        keys().seal(0x4141, &mut sealed, NUMBER_OFFSET);
        let (buffer, gap) = (sealed.clone(), if busy { 0 } else { 10_000_000 });
        let connections = std::iter::repeat_with(keys).take(connections).collect();
        let mut gateway = Self { connections, sealed, buffer, now: Instant(0), gap };
        for index in (0..gateway.connections.len()).filter(|_| busy) {
            (0..40).for_each(|_| gateway.open(index));
        }
        gateway
    }

    fn seal(&mut self, index: usize) {
        self.buffer[0] = 0x41;
        self.connections[index].seal(1, &mut self.buffer, NUMBER_OFFSET);
    }

    fn open(&mut self, index: usize) {
        self.now = self.now + self.gap;
        self.buffer.copy_from_slice(&self.sealed);
        self.connections[index].open(&mut self.buffer, NUMBER_OFFSET, 0, self.now, 1).unwrap().unwrap();
    }

    /// The median time of `step` on random connections.
    fn nanoseconds(&mut self, touch: bool, step: impl Fn(&mut Self, usize)) -> u128 {
        let mut rng = StdRng::seed_from_u64(1);
        let mut runs = [(); 7].map(|()| {
            let order: Vec<usize> = (0..PACKETS).map(|_| rng.random_range(0..self.connections.len())).collect();
            let (zero, start) = (black_box(0), std::time::Instant::now());
            for batch in order.chunks(BATCH) {
                if touch {
                    for index in batch {
                        self.connections[*index].prefetch_for_opening();
                        self.connections[*index].prefetch_for_sealing();
                    }
                }
                // Each index waits for the last result, or the processor would overlap the cache
                // misses, which it cannot do across a real packet's other work.
                batch.iter().for_each(|index| step(self, index + usize::from(self.buffer[0] & zero)));
            }
            start.elapsed().as_nanos() / PACKETS as u128
        });
        runs.sort_unstable();
        runs[runs.len() / 2]
    }
}

fn main() {
    println!("{} bytes inline; ns a packet", size_of::<OneRttKeys>());
    println!("connections bytes  state  seal  open  open and seal  the same, touched first");
    for (connections, size) in [(1, 64), (1, 150), (1, 1472), (6_000, 150), (50_000, 150), (500_000, 150)] {
        for (state, busy) in [("quiet", false), ("busy", true)] {
            let mut gateway = Gateway::new(connections, size, busy);
            let (seal, open) = (gateway.nanoseconds(false, Gateway::seal), gateway.nanoseconds(false, Gateway::open));
            let [echo, touched] = [false, true].map(|touch| {
                gateway.nanoseconds(touch, |gateway, index| {
                    gateway.open(index);
                    gateway.seal(index);
                })
            });
            println!("{connections:11} {size:5} {state:>6} {seal:5} {open:5} {echo:14} {touched:24}");
        }
    }
}
