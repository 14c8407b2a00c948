//! A mobile path: one bottleneck that flows share, and the troubles around it.

use crate::world::{Bottleneck, Datagram, HostId, MS, Network, SECOND};
use moorline_core::{Instant, Micros};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// IPv4's and UDP's headers.
const HEADERS: usize = 28;
const FULL_PACKET: f64 = 1500.0;
/// Noise that every datagram meets, so that flows cannot lock into a phase.
const NOISE_MAX: Micros = 300;
/// A fade lasts this long at most, however few packets meet it.
const FADE_MAX: Micros = 100 * MS;
/// RFC 8289 4.2 and 4.3.
const CODEL_TARGET: Micros = 5 * MS;
const CODEL_INTERVAL: Micros = 100 * MS;

/// What the bottleneck drops.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Discipline {
    /// What its buffer has no room for.
    #[default]
    DropTail,
    /// Also one packet now and then while a queue stands.
    CoDel,
    /// What a token bucket of the buffer's size does not cover. The link itself is ten times faster.
    Policer,
}

/// How the bottleneck's rate changes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Rate {
    /// It does not.
    #[default]
    Steady,
    /// It halves and doubles again, this far apart.
    Steps(Micros),
    /// It is drawn afresh this often, from 40% to 160%.
    Fading(Micros),
    /// At this time it falls to this share.
    Falls(Micros, f64),
}

/// A path. Only the direction of the bulk has a bottleneck, and all else strikes both.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    /// The bottleneck's rate.
    pub mbit: f64,
    /// The round trip with no queue.
    pub rtt: Micros,
    /// The buffer, as a time at that rate.
    pub buffer: Micros,
    /// What the bottleneck drops.
    pub discipline: Discipline,
    /// How its rate changes.
    pub rate: Rate,
    /// The most extra delay. It is uniform, and keeps order.
    pub jitter: Micros,
    /// Datagrams are released only this often.
    pub aggregation: Micros,
    /// The share that is lost.
    pub loss: f64,
    /// How many are lost in a row on average, if over 1.
    pub burst: f64,
    /// The share that comes 5 to 25 ms late.
    pub reordering: f64,
    /// At the first time, the round trip grows by the second.
    pub detour: (Micros, Micros),
    /// The first datagram of all comes this much later.
    pub handshake_delay: Micros,
}

impl Path {
    /// A path with no troubles.
    pub fn new(mbit: f64, rtt_ms: u64, buffer_ms: u64) -> Self {
        Self { mbit, rtt: rtt_ms * MS, buffer: buffer_ms * MS, ..Self::default() }
    }

    fn bytes_per_us(&self) -> f64 {
        self.mbit / 8.0
    }

    fn buffer_bytes(&self) -> f64 {
        self.bytes_per_us() * self.buffer as f64 + FULL_PACKET
    }

    /// At this time since the start.
    pub(super) fn one_way(&self, time: Micros) -> Micros {
        (self.rtt + if time >= self.detour.0 { self.detour.1 } else { 0 }) / 2
    }

    fn bottleneck(&self, start: Instant, rng: &mut StdRng) -> Bottleneck {
        let rate = |share: f64| (share * self.bytes_per_us() * 1e6) as u64;
        let for_ever = 100_000 * SECOND;
        let rates = match self.rate {
            _ if self.discipline == Discipline::Policer => vec![(for_ever, rate(10.0))],
            Rate::Steady => vec![(for_ever, rate(1.0))],
            Rate::Steps(span) => vec![(span, rate(1.0)), (span, rate(0.5))],
            Rate::Fading(span) => (0..50).map(|_| (span, rate(rng.random_range(0.4..1.6)))).collect(),
            Rate::Falls(time, share) => vec![(start.0 + time, rate(1.0)), (for_ever, rate(share))],
        };
        Bottleneck::varying(rates, self.buffer_bytes() as usize)
    }
}

/// One direction of one flow.
#[derive(Default)]
pub(super) struct Direction {
    has_bottleneck: bool,
    pub extra_delay: Micros,
    pub offered: u64,
    pub dropped_by_bottleneck: u64,
    last_arrival: Instant,
    fade_ends: Instant,
}

impl Direction {
    pub fn new(has_bottleneck: bool, extra_delay: Micros) -> Self {
        Self { has_bottleneck, extra_delay, ..Self::default() }
    }
}

pub(super) struct Link {
    path: Path,
    start: Instant,
    rng: StdRng,
    bottleneck: Bottleneck,
    /// By the sending host's number.
    pub directions: Vec<Direction>,
    busy_until: Instant,
    tokens: (f64, Instant),
    codel: CoDel,
}

#[derive(Default)]
struct CoDel {
    last_short_queue: Instant,
    next_drop: Instant,
    drops: f64,
}

impl CoDel {
    fn drops(&mut self, now: Instant, is_short: bool) -> bool {
        if is_short {
            *self = Self { last_short_queue: now, next_drop: now, drops: self.drops / 2.0 };
        }
        let is_due = now - self.last_short_queue > CODEL_INTERVAL && now >= self.next_drop;
        if is_due {
            self.drops += 1.0;
            self.next_drop = now + (CODEL_INTERVAL as f64 / self.drops.sqrt()) as Micros;
        }
        is_due
    }
}

impl Link {
    pub fn new(path: Path, start: Instant, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let bottleneck = path.bottleneck(start, &mut rng);
        let (directions, codel) = (Vec::new(), CoDel::default());
        Self { path, start, rng, bottleneck, directions, busy_until: start, tokens: (f64::MAX, start), codel }
    }

    /// The bytes that the bottleneck could pass in this time since the start.
    pub fn capacity(&self, from: Micros, span: Micros) -> f64 {
        let speed_up = if self.path.discipline == Discipline::Policer { 10.0 } else { 1.0 };
        self.bottleneck.capacity(self.start + from, span) as f64 / speed_up
    }

    fn radio_loses(&mut self, now: Instant, direction: usize) -> bool {
        let (Path { loss, burst, .. }, direction) = (self.path, &mut self.directions[direction]);
        let is_fading = burst > 1.0 && now < direction.fade_ends;
        let loses = self.rng.random_bool(if is_fading { 1.0 - 1.0 / burst } else { loss / burst.max(1.0) });
        if !(loses && is_fading) {
            direction.fade_ends = if loses { now + FADE_MAX } else { now };
        }
        loses
    }

    /// Returns when the datagram has left the bottleneck.
    fn queue(&mut self, now: Instant, size: usize) -> Option<Instant> {
        let rate = self.path.bytes_per_us();
        let is_dropped = match self.path.discipline {
            Discipline::DropTail => false,
            Discipline::CoDel => {
                self.codel.drops(now, self.busy_until - now < CODEL_TARGET.max((FULL_PACKET / rate) as Micros))
            }
            Discipline::Policer => {
                let depth = self.path.buffer_bytes().max(3.0 * FULL_PACKET);
                let tokens = (self.tokens.0 + rate * (now - self.tokens.1) as f64).min(depth);
                let is_short = tokens < size as f64;
                self.tokens = (if is_short { tokens } else { tokens - size as f64 }, now);
                is_short
            }
        };
        self.busy_until = now + if is_dropped { None } else { self.bottleneck.enter(now, size) }?;
        Some(self.busy_until)
    }

    fn arrival(&mut self, now: Instant, direction: usize, size: usize) -> Option<Instant> {
        if self.radio_loses(now, direction) {
            return None;
        }
        let left = if self.directions[direction].has_bottleneck { self.queue(now, size) } else { Some(now) };
        let (path, direction) = (&self.path, &mut self.directions[direction]);
        direction.offered += 1;
        direction.dropped_by_bottleneck += u64::from(left.is_none());
        let noise = self.rng.random_range(0..=path.jitter + NOISE_MAX.min(path.rtt / 32));
        let arrival = left? + path.one_way(now - self.start) + direction.extra_delay + noise;
        // The two directions are released at different moments.
        let phase = if direction.has_bottleneck { 0 } else { path.aggregation / 3 };
        let released = Instant((arrival.0 + phase).next_multiple_of(path.aggregation.max(1)) - phase);
        direction.last_arrival = direction.last_arrival.max(released);
        let is_late = self.rng.random_bool(path.reordering);
        Some(direction.last_arrival + if is_late { self.rng.random_range(5 * MS..25 * MS) } else { 0 })
    }
}

impl Network for Link {
    fn carry(&mut self, now: Instant, datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        let sender = HostId::owning(datagram.from.ip()).expect("only hosts send");
        if let Some(arrival) = self.arrival(now, sender.0.into(), datagram.bytes.len() + HEADERS) {
            deliver(arrival - now + std::mem::take(&mut self.path.handshake_delay), datagram);
        }
    }
}
