//! What a handler is offered while turns are short.

use crate::crowd::*;
use crate::harness::*;
use moorline_core::{Handler, Turn};
use moorline_sim::world::{Costs, Threads};
use std::sync::{Arc, Mutex};

const MESSAGE_LEN: usize = 1000;

#[derive(Default)]
struct Log {
    read: Vec<u8>,
    /// Where in the stream each offer ended.
    ends: Vec<usize>,
}

/// It echoes the crowd at a cost, and takes only whole messages of a unidirectional stream.
struct Reader(Threads, Arc<Mutex<Log>>);

impl Handler for Reader {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if stream.direction() == Bidirectional {
            self.0.spend(data.len() as u64 * 60);
            _ = turn.post(stream, data);
            return data.len();
        }
        let (Log { read, ends }, taken) = (&mut *self.1.lock().unwrap(), data.len() / MESSAGE_LEN * MESSAGE_LEN);
        ends.push(read.len() + data.len());
        read.extend(&data[..taken]);
        taken
    }
}

fn slow_gateway<H: Handler>(handler: impl Fn(Threads) -> H + Send + Sync + 'static) -> World {
    let mut world = World::new();
    let (tls, threads) = (world.credentials.server().build().unwrap(), world.threads().clone());
    world.add_server(|setup| {
        setup.partitions = 1;
        setup.server = Some((tls, Arc::new(move |_: &mut Turn<'_>| handler(threads.clone()))));
    });
    world.add_client(|_| {});
    (world[SERVER].costs, world[SERVER].slowdown) = (Costs { receive_ns: 1_000, ..Costs::GATEWAY }, 40);
    world.recording = false;
    world
}

/// It echoes the crowd at a cost, three messages at a time, so it can take nothing of the smallest piece.
struct Threes(Threads);

impl Handler for Threes {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let taken = data.as_chunks::<72>().0.as_flattened();
        self.0.spend(taken.len() as u64 * 60);
        _ = turn.post(stream, taken);
        taken.len()
    }
}

#[test]
fn streams_keep_moving_when_messages_are_longer_than_the_smallest_piece() {
    let mut world = slow_gateway(Threes);
    let talkers = dial_crowd(&mut world, 400, 0.0);
    talkers.record().per_second = 40.0;
    world.run_for(30 * SECOND);
    let longest = talkers.record().longest_stall;
    assert!(longest <= 3 * SECOND, "a stream stalled for {longest} µs");
}

#[test]
fn a_handler_that_waits_for_whole_messages_gets_each_and_is_never_shown_less_than_before() {
    let log = Arc::<Mutex<Log>>::default();
    let shared = log.clone();
    let mut world = slow_gateway(move |threads| Reader(threads, shared.clone()));
    let (client, talkers) = (world.dial(), dial_crowd(&mut world, 400, 1.0));
    let stream = world.turn(&client, |turn| turn.open_stream(Unidirectional)).unwrap();
    let (talk, sent) = (world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap(), pattern(5 * MESSAGE_LEN));
    talkers.record().per_second = 40.0;
    // It talks as the others do, and so waits with them. It sends a long message every 3 s.
    for beat in 0..21 * 40 {
        client.connection.post(talk, vec![0; 24].into()).unwrap();
        if let Some(message) = sent.chunks(MESSAGE_LEN).nth(beat / 120).filter(|_| beat % 120 == 119) {
            client.connection.post(stream, message.to_vec().into()).unwrap();
        }
        world.run_for(25 * MS);
    }
    let Log { read, ends } = &*log.lock().unwrap();
    assert!(*read == sent && ends.is_sorted(), "{ends:?}");
    assert!(ends.iter().any(|end| end % MESSAGE_LEN != 0), "no turn was short: {ends:?}");
}

/// It echoes the crowd at a cost. It leaves a second stream unread, and answers each offer of it with all that fits.
struct Answerer(Threads, Arc<Mutex<Vec<Micros>>>, Option<Instant>);

impl Handler for Answerer {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        self.0.spend(data.len() as u64 * 60);
        if stream == StreamId(0) {
            _ = turn.post(stream, data);
            return data.len();
        }
        self.1.lock().unwrap().extend(self.2.take().map(|writable_at| turn.now() - writable_at));
        _ = turn.send(stream, &[0; 60_000]);
        0
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, _: StreamId) {
        self.0.spend(60_000);
        self.2.get_or_insert(turn.now());
    }
}

#[test]
fn a_stream_that_is_given_room_in_a_short_turn_is_offered_its_unread_bytes_in_that_turn() {
    let gaps = Arc::<Mutex<Vec<Micros>>>::default();
    let shared = gaps.clone();
    let mut world = slow_gateway(move |threads| Answerer(threads, shared.clone(), None));
    let (client, talkers) = (world.dial(), dial_crowd(&mut world, 400, 1.0));
    let [talk, stream] = [(); 2].map(|()| world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap());
    talkers.record().per_second = 40.0;
    for beat in 0..15 * 40 {
        client.connection.post(if beat == 5 * 40 { stream } else { talk }, vec![0; 24].into()).unwrap();
        world.run_for(25 * MS);
    }
    let gaps = gaps.lock().unwrap();
    assert!(gaps.len() > 3 && gaps.iter().all(|&gap| gap == 0), "{gaps:?}");
}

/// It takes nothing, and each offer costs it a millisecond.
struct Hoarder(Threads, Arc<Mutex<Vec<StreamId>>>);

impl Handler for Hoarder {
    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, _: &[u8], _: bool) -> usize {
        self.0.spend(3_000);
        self.1.lock().unwrap().push(stream);
        0
    }
}

/// Each handshake takes the worker 300 ms, so the connection's turns are that far apart.
#[test]
fn streams_that_are_resumed_together_are_all_offered_although_turns_are_far_apart() {
    let (mut world, offered) = (World::new(), Arc::<Mutex<Vec<StreamId>>>::default());
    let (tls, threads, shared) =
        (world.credentials.server().build().unwrap(), world.threads().clone(), offered.clone());
    let (sender, servers) = std::sync::mpsc::channel();
    world.add_server(|setup| {
        setup.partitions = 1;
        setup.server = Some((
            tls,
            Arc::new(move |turn: &mut Turn<'_>| {
                _ = sender.send(turn.handle());
                Hoarder(threads.clone(), shared.clone())
            }),
        ));
    });
    world.add_client(|_| {});
    let client = world.dial();
    world.quieten();
    let server = servers.try_recv().unwrap();
    for _ in 0..40 {
        let stream = world.open(&client);
        client.connection.post(stream, vec![0; 100].into()).unwrap();
    }
    world.run_for(SECOND);
    assert_eq!(offered.lock().unwrap().len(), 40);

    (world[SERVER].costs, world[SERVER].slowdown) = (Costs { handshake_ns: 1_000_000, ..Costs::GATEWAY }, 300);
    let mut resumed_at = world.now;
    for beat in 0..1500 {
        if beat % 15 == 0 {
            world.dial();
        }
        if offered.lock().unwrap().len() == 40 {
            let streams = std::mem::take(&mut *offered.lock().unwrap());
            server.run(|turn| streams.into_iter().for_each(|stream| turn.offer_again(stream))).unwrap();
            resumed_at = world.now;
        }
        world.run_for(10 * MS);
        assert!(world.now - resumed_at < 3 * SECOND, "only {} were offered", offered.lock().unwrap().len());
    }
}
