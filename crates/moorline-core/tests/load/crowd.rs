//! One slow worker that echoes, and crowds of phones that time their echoes.

use crate::harness::*;
use moorline_core::driver::EndpointSetup;
use moorline_core::{Dial, Handler, Member, Side, StreamWriter, Tap, TapEvent, TapFactory, Turn};
use moorline_sim::world::{Costs, Threads};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A message is the time at which it was sent, a request to the gateway, and an argument.
const MESSAGE_LEN: usize = 24;

/// What the gateway's work costs.
#[derive(Clone, Copy)]
pub struct Prices {
    /// A datagram that is dropped unopened costs only its reading.
    costs: Costs,
    open_ns: u64,
    /// Handling a message and sealing its echo, however many share a packet.
    message_ns: u64,
}

impl Prices {
    /// A real worker's, from `journal/bounded-queue.md`.
    pub const MEASURED: Self =
        Self { costs: Costs { receive_ns: 800, send_ns: 4_800, ..Costs::GATEWAY }, open_ns: 1_100, message_ns: 400 };
    /// An echo costs the same, but opening is free and a full packet saves nothing.
    pub const BY_MESSAGE: Self =
        Self { costs: Costs { receive_ns: 1_000, ..Costs::GATEWAY }, open_ns: 0, message_ns: 1_500 };
}

/// Charges for each packet that is opened. A handshake's price includes its own.
#[derive(Clone)]
struct Opening(Threads, Prices);

impl TapFactory for Opening {
    fn open(&self, _: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(Box::new(self.clone()))
    }
}

impl Tap for Opening {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        if matches!(event, TapEvent::Received(packet) if packet.level == Level::OneRtt) {
            self.0.spend(self.1.open_ns);
        }
    }
}

/// What a phone asks of the gateway with each message, besides its echo.
#[derive(Clone, Copy, Default)]
pub enum Request {
    #[default]
    Nothing,
    /// The handler works for so many microseconds.
    Work(u64),
    /// The handler states an allowance.
    Allowance(u16),
    /// The message also goes to the others in a room of this size.
    Room(u64),
    /// The same, as a line of eight messages.
    Hall(u64),
    /// The handler sets a receive rate, in bytes a second.
    ReceiveRate(u32),
}

/// Request 3 opens two streams and leaves their writers here. Request 4 wants no echo. Request 7 only joins a group.
type Writers = Arc<Mutex<Vec<StreamWriter>>>;

struct Echo(Threads, Writers, Option<Member>, Prices);

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let (messages, _) = data.as_chunks::<MESSAGE_LEN>();
        for message in messages {
            let [_, request, argument] = [0, 1, 2].map(|index| u64::from_ne_bytes(message.as_chunks().0[index]));
            self.0.spend(self.3.message_ns + if request == 1 { argument * 1000 } else { 0 });
            if request == 2 {
                turn.set_allowance(Some(argument as u16));
            }
            if request == 3 {
                let streams = [(); 2].map(|()| turn.open_stream(Bidirectional).unwrap());
                self.1.lock().unwrap().extend(streams.map(|stream| turn.writer(stream).unwrap()));
            }
            if request == 8 {
                turn.set_receive_rate(Some(argument as u32));
            }
            if matches!(request, 5..=7) {
                let join = || {
                    let (stream, group) = (turn.open_stream(Unidirectional).unwrap(), turn.group(argument));
                    turn.join(stream, &group).unwrap()
                };
                let published =
                    self.2.get_or_insert_with(join).publish(&message.repeat([1, 8, 0][request as usize - 5]));
                assert!(published.is_ok() || request == 6, "only a hall fills its log");
            }
            if !matches!(request, 3 | 4) {
                _ = turn.post(stream, message);
            }
        }
        messages.as_flattened().len()
    }
}

#[derive(Default)]
pub struct Record {
    /// The mean rate of each phone's messages.
    pub per_second: f64,
    pub request: Request,
    /// Each phone finishes its stream.
    pub is_over: bool,
    pub delays: Vec<Micros>,
    /// The longest that a phone which was owed an echo went without one.
    pub longest_stall: Micros,
    /// The longest that a member went without a line, after its first.
    pub longest_lull: Micros,
    pub unanswered: u64,
    pub established: usize,
    pub ended: usize,
}

/// Phones that behave alike.
#[derive(Clone, Default)]
pub struct Crowd(Arc<Mutex<Record>>);

impl Crowd {
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// That share of the delays since the last call are within this, beyond the path's own.
    pub fn take_delay(&self, share: f64) -> Micros {
        let mut delays = std::mem::take(&mut self.record().delays);
        delays.sort_unstable();
        delays[((delays.len() - 1) as f64 * share) as usize].saturating_sub(RTT)
    }
}

struct Phone {
    crowd: Crowd,
    /// Its place in the crowd.
    number: u64,
    rng: StdRng,
    stream: Option<StreamId>,
    unanswered: u64,
    last_progress: Instant,
    last_line: Option<Instant>,
}

impl Handler for Phone {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        self.crowd.record().established += 1;
        self.stream = turn.open_stream(Bidirectional);
        self.on_timer(turn);
    }

    /// It looks every 5 ms, so that a new rate takes effect at once.
    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let (mut record, gap) = (self.crowd.record(), self.rng.random_range(MS..9 * MS));
        let expected = record.per_second * 0.005;
        for _ in 0..expected as u64 + u64::from(self.rng.random_bool(expected.fract())) {
            let (request, argument) = match record.request {
                Request::Nothing => (0, 0),
                Request::Work(micros) => (1, micros),
                Request::Allowance(messages) => (2, messages.into()),
                Request::Room(size) => (5, size << 32 | (self.number / size)),
                Request::ReceiveRate(rate) => (8, rate.into()),
                Request::Hall(size) => (6, size << 32 | (self.number / size)),
            };
            let message = [turn.now().0, request, argument].map(u64::to_ne_bytes);
            turn.post(self.stream.unwrap(), message.as_flattened()).unwrap();
            if self.unanswered == 0 {
                self.last_progress = turn.now();
            }
            (self.unanswered, record.unanswered) = (self.unanswered + 1, record.unanswered + 1);
        }
        if record.is_over {
            _ = turn.finish(self.stream.unwrap());
        }
        if self.unanswered > 0 {
            record.longest_stall = record.longest_stall.max(turn.now() - self.last_progress);
        }
        turn.set_timer(Some(turn.now() + gap));
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let (mut record, (messages, _)) = (self.crowd.record(), data.as_chunks::<MESSAGE_LEN>());
        if Some(stream) != self.stream {
            let lull = self.last_line.replace(turn.now()).map_or(0, |last| turn.now() - last);
            record.longest_lull = record.longest_lull.max(lull);
        }
        for message in messages {
            record.delays.push(turn.now().0 - u64::from_ne_bytes(message.as_chunks().0[0]));
            if Some(stream) == self.stream {
                (self.unanswered, record.unanswered) = (self.unanswered - 1, record.unanswered - 1);
                self.last_progress = turn.now();
            }
        }
        messages.as_flattened().len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, _: &ConnectionError) {
        self.crowd.record().ended += 1;
    }
}

/// [`SERVER`] has one worker, `slowdown` times slower than a real one. A real one echoes 100,000 messages a second.
pub fn gateway(slowdown: u64) -> World {
    gateway_with_writers(slowdown, Writers::default())
}

/// The same at several starting times, from which the draw of the phones' messages follows.
pub fn gateways(slowdown: u64, starts: u64) -> impl Iterator<Item = World> {
    gateways_with_setup(slowdown, starts, |_| {})
}

pub fn gateways_with_setup(
    slowdown: u64,
    starts: u64,
    change: impl Fn(&mut EndpointSetup),
) -> impl Iterator<Item = World> {
    gateways_at(Prices::MEASURED, slowdown, starts, change)
}

pub fn gateways_at(
    prices: Prices,
    slowdown: u64,
    starts: u64,
    change: impl Fn(&mut EndpointSetup),
) -> impl Iterator<Item = World> {
    (0..starts).map(move |start| {
        let mut world = start_gateway(prices, slowdown, Writers::default(), &change);
        world.run_for(start * 137 * MS);
        world
    })
}

pub fn gateway_with_writers(slowdown: u64, writers: Writers) -> World {
    start_gateway(Prices::MEASURED, slowdown, writers, |_| {})
}

pub fn gateway_with_setup(slowdown: u64, change: impl FnOnce(&mut EndpointSetup)) -> World {
    start_gateway(Prices::MEASURED, slowdown, Writers::default(), change)
}

fn start_gateway(prices: Prices, slowdown: u64, writers: Writers, change: impl FnOnce(&mut EndpointSetup)) -> World {
    let mut world = World::new();
    let (tls, threads) = (world.credentials.server().build().unwrap(), world.threads().clone());
    world.add_server(|setup| {
        setup.partitions = 1;
        setup.taps = Some(Arc::new(Opening(threads.clone(), prices)));
        change(setup);
        setup.server =
            Some((tls, Arc::new(move |_: &mut Turn<'_>| Echo(threads.clone(), writers.clone(), None, prices))));
    });
    world.add_client(|_| {});
    (world[SERVER].costs, world[SERVER].slowdown) = (prices.costs, slowdown);
    world.recording = false;
    world
}

/// Dials `phones` more, as fast as the gateway can take them.
pub fn dial_crowd(world: &mut World, phones: usize, per_second: f64) -> Crowd {
    let crowd = Crowd::default();
    crowd.record().per_second = per_second;
    let tls = world.credentials.client().post_quantum(false).build().unwrap();
    for number in 0..phones as u64 {
        let rng = StdRng::seed_from_u64(world.now.0);
        let phone = Phone {
            crowd: crowd.clone(),
            number,
            rng,
            stream: None,
            unanswered: 0,
            last_progress: world.now,
            last_line: None,
        };
        world[CLIENT].endpoint.dial(Dial::new(tls.clone(), world[SERVER].address, NAME), Box::new(phone)).unwrap();
        world.run_for(world[SERVER].slowdown * 250);
    }
    world.run_for(200 * MS);
    crowd
}
