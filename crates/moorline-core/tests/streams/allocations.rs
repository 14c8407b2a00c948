//! A server under a steady load leaves the allocator alone. The scripted world records every packet, so two bare
//! partitions play this.

use crate::harness::{Bidirectional, Credentials, Instant, MS, NAME, StreamId};
use moorline_core::driver::{EndpointSetup, Outbox, Partition};
use moorline_core::{Dial, Endpoint, Handler, Incoming, Service, Turn};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 443);
const PERIOD_MS: u64 = 50;
const MESSAGES: usize = 400;

struct Echo;

impl Service for Echo {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Self)
    }
}

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        turn.post(stream, data).unwrap();
        if fin {
            turn.finish(stream).unwrap();
        }
        data.len()
    }
}

struct Caller {
    message: Vec<u8>,
    finishes: bool,
    stream: Option<StreamId>,
    echoed: Arc<AtomicUsize>,
}

impl Handler for Caller {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let stream = self.stream.or_else(|| turn.open_stream(Bidirectional)).unwrap();
        turn.post(stream, &self.message).unwrap();
        if self.finishes {
            turn.finish(stream).unwrap()
        } else {
            self.stream = Some(stream)
        }
        turn.set_timer(Some(turn.now() + PERIOD_MS * MS));
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        self.echoed.fetch_add(data.len(), Relaxed);
        data.len()
    }
}

/// Replaces the `datagrams` with the partition's answers, and returns whether it allocated or freed anything.
fn step(partition: &mut Partition, now: Instant, out: &mut Outbox, datagrams: &mut Vec<Vec<u8>>) -> bool {
    let (route, ecn) = (ADDRESS.into(), Default::default());
    let mut batch = Vec::from_iter(datagrams.iter_mut().map(|bytes| Incoming { bytes, route, ecn }));
    let heap = allocation_counter::measure(|| {
        partition.receive(now, &mut batch, out);
        while partition.start_handshake(now, out) | partition.run(now, out) {}
    });
    *datagrams = out.transmits().flat_map(|it| Vec::from_iter(it.datagrams().map(<[u8]>::to_vec))).collect();
    out.clear();
    heap.count_total > 0 || heap.count_current != 0
}

/// How many of [`MESSAGES`] echoes had the server use the allocator, for them, their ACKs or its housekeeping.
fn echoes_that_allocate(len: usize, finishes: bool) -> usize {
    let (credentials, mut setup, echoed) = (Credentials::new(0), EndpointSetup::new(1), Arc::<AtomicUsize>::default());
    setup.server = Some((credentials.server().build().unwrap(), Arc::new(Echo)));
    let [mut server, mut client] = [setup, EndpointSetup::new(1)].map(|mut setup| {
        setup.seed = [setup.server.is_some().into(); 32];
        Endpoint::new(setup).unwrap().1.remove(0)
    });
    let caller = Caller { message: vec![7; len], finishes, stream: None, echoed: echoed.clone() };
    client.endpoint().dial(Dial::new(credentials.client().build().unwrap(), ADDRESS, NAME), Box::new(caller)).unwrap();
    let (mut now, mut out, mut datagrams) = (Instant(0), Outbox::default(), Vec::new());
    let mut allocates = |_: &usize| {
        (0..PERIOD_MS).fold(false, |has_allocated, _| {
            now = now + MS;
            step(&mut client, now, &mut out, &mut datagrams);
            has_allocated | step(&mut server, now, &mut out, &mut datagrams)
        })
    };
    let [_warming_up, count] = [(); 2].map(|()| (0..MESSAGES).filter(&mut allocates).count());
    assert!(echoed.load(Relaxed) / len > 2 * MESSAGES * 9 / 10);
    count
}

#[test]
fn messages_their_acks_and_requests_on_new_streams_leave_the_allocator_alone() {
    let scenes = [60, 600, 5000].into_iter().flat_map(|len| [(len, false), (len, true)]);
    let counts = Vec::from_iter(scenes.map(|(len, finishes)| (len, finishes, echoes_that_allocate(len, finishes))));
    // Housekeeping comes twice in that time, and takes back what is spare.
    assert!(counts.iter().all(|&(.., count)| count <= 4), "{counts:?}");
}
