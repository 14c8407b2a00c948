//! P1's deadline for what is accepted around a loss or a probe timeout.

use crate::harness::*;
use moorline_core::CongestionControl;
use moorline_sim::world::Bottleneck;

const RTT: Micros = 600 * MS;

fn long_path() -> (World, App, App) {
    let mut world = World::new();
    world.one_way = RTT / 2;
    let mut world = world.with_pair(|config| {
        (config.transport.congestion_control, config.transport.stream_window) = (CongestionControl::Cubic, 1 << 20)
    });
    let (client, server) = world.connect();
    (world, client, server)
}

fn has_left(world: &World, stream: StreamId, until: usize) -> bool {
    world.frames().any(|frame| {
        matches!(frame, Frame::Stream { stream: it, offset, data, .. } if it == stream && offset as usize + data.len() == until)
    })
}

/// Sends until the window is full, and returns how much that took.
fn fill(world: &mut World, app: &App, stream: StreamId) -> usize {
    let mut accepted = 0;
    while let stats = world.stats(app)
        && stats.bytes_in_flight + stats.datagram_size <= stats.congestion_window
    {
        accepted += world.turn(app, move |turn| turn.send(stream, &[0; 1000])).unwrap();
        world.run_until(RTT, |world| has_left(world, stream, accepted));
    }
    accepted
}

/// A stream's bytes leave in order, so the message cannot pass the repairs unless those ahead of it do.
#[test]
fn a_message_passes_repairs_although_earlier_bytes_of_its_stream_wait_behind_them() {
    let (mut world, client, server) = long_path();
    let first = world.upload(&server, 100_000);
    world.expect_whole(9 * SECOND, &client, first, 100_000);
    world.quieten();

    // All of a window but its last packet is lost, while 700 bytes wait beyond it.
    let stream = world.open(&server);
    world.set_link(|_| Fate::Hold);
    let accepted = fill(&mut world, &server, stream) + 700;
    assert_eq!(world.turn(&server, move |turn| turn.send(stream, &[0; 700])), Ok(700));
    world.heal();
    let last = world.held.pop().unwrap();
    world.deliver(last);
    world.expect(3 * SECOND, |world| world[SERVER].count(Metric::PacketsLost) > 10);

    assert_eq!(world.turn(&server, move |turn| turn.send(stream, &[0; 4])), Ok(4));
    world.expect(RTT + 50 * MS, |world| has_left(world, stream, accepted + 4));
}

/// Until it gives the packet up, its window may yet shrink under what it has accepted.
#[test]
fn a_sender_that_has_seen_reordering_waits_no_more_than_two_round_trips_for_a_lost_packet() {
    let (mut world, client, server) = long_path();
    world.treat(1, Fate::Delay(RTT + 25 * MS), |datagram| datagram.has(is_data));
    let first = world.upload(&server, 10_000);
    world.expect_whole(9 * SECOND, &client, first, 10_000);
    world.quieten();

    let before = world[SERVER].count(Metric::PacketsLost);
    world.treat(1, Fate::Lose, |datagram| datagram.has(is_data));
    world.wire.clear();
    world.upload(&server, 7_000);
    world.expect(3 * RTT, |world| world[SERVER].count(Metric::PacketsLost) > before);
    let waited = world.now - world.wire.iter().find(|datagram| datagram.has(is_data)).unwrap().sent;
    assert!((3 * RTT / 2..=2 * RTT + 30 * MS).contains(&waited), "{waited} µs");
}

/// The probes wait in the same queue, and take the room that the first ACKs free.
#[test]
fn probes_into_a_sudden_queue_do_not_take_a_small_window_from_accepted_bytes() {
    for queue in (1..20).map(|step| step * 25 * MS) {
        let (mut world, client, server) = World::connected(|config| {
            (config.transport.congestion_control, config.transport.ack_frequency) = (CongestionControl::Cubic, false);
            config.transport.datagram_size_max = 1200;
        });
        world.treat_at_random(0.2, Fate::Lose);
        let first = world.upload(&client, 100_000);
        world.expect_whole(60 * SECOND, &server, first, 100_000);
        world.heal();
        world.quieten();

        let (stream, phone) = (world.open(&client), world[CLIENT].address);
        world.set_link(move |datagram| if datagram.from == phone { Fate::Delay(queue) } else { Fate::Pass });
        let mut accepted = 0;
        for _ in 0..20 {
            accepted += world.turn(&client, move |turn| turn.send(stream, &[0; 500])).unwrap();
            world.run_for(MS);
        }
        let limit = queue + 2 * world.one_way + 50 * MS;
        assert!(world.run_until(limit, |world| has_left(world, stream, accepted)), "behind {queue} µs");
    }
}

/// A server on a long path, and a thousand streams of its own.
fn many_streams() -> (World, App, Vec<StreamId>) {
    let mut world = World::new();
    world.one_way = RTT / 2;
    let mut world = world.with_pair(|config| config.transport.unidirectional_streams = 1000);
    let (_, server) = world.connect();
    let streams = world.turn(&server, |turn| (0..1000).map(|_| turn.open_stream(Unidirectional).unwrap()).collect());
    (world, server, streams)
}

/// Each stream that was `taken` accepted one byte.
fn expect_in_time(world: &mut World, taken: &[StreamId]) {
    assert!(taken.len() >= 1000, "only {} sends were accepted", taken.len());
    let last = *taken.last().unwrap();
    let accepted = taken.iter().filter(|&&stream| stream == last).count();
    assert!(world.run_until(RTT + 50 * MS, |world| has_left(world, last, accepted)), "they left late");
}

/// The headers are larger than the bytes.
#[test]
fn hundreds_of_streams_that_each_send_a_few_bytes_keep_the_deadline() {
    let (mut world, server, streams) = many_streams();
    let taken: Vec<_> = world.turn(&server, |turn| {
        streams.into_iter().cycle().take_while(|&stream| turn.send(stream, &[0]) == Ok(1)).collect()
    });
    expect_in_time(&mut world, &taken);
}

/// The worker sees none of the sends before the last has been accepted.
#[test]
fn hundreds_of_writers_that_each_send_a_few_bytes_keep_the_deadline() {
    let (mut world, server, streams) = many_streams();
    let mut writers: Vec<_> =
        world.turn(&server, |turn| streams.into_iter().map(|stream| turn.writer(stream).unwrap()).collect());
    let take = |index: usize| (writers[index].try_send(&[0]) == Ok(1)).then(|| writers[index].id());
    let taken: Vec<_> = (0..1000).cycle().map_while(take).collect();
    expect_in_time(&mut world, &taken);
}

/// A stop cannot be refused.
#[test]
fn accepted_bytes_keep_the_deadline_although_hundreds_of_streams_are_then_stopped() {
    let mut world = World::new();
    world.one_way = RTT / 2;
    let mut world = world.with_pair(|config| config.transport.bidirectional_streams = 3000);
    let (_, server) = world.connect();
    let stream = world.open(&server);
    let accepted = fill(&mut world, &server, stream) + 1000;
    assert_eq!(world.turn(&server, move |turn| turn.send(stream, &[0; 1000])), Ok(1000));
    world.turn(&server, |turn| {
        while let Some(other) = turn.open_stream(Bidirectional) {
            turn.stop(other, 1 << 40);
        }
    });
    assert!(world.run_until(RTT + 50 * MS, |world| has_left(world, stream, accepted)), "they left late");
}

/// Whether bytes leave in time that are accepted just after a paced flight has begun, on a path of `rate` bytes a second.
fn is_in_time_behind_a_paced_flight(rate: u64, ack_frequency: bool) -> bool {
    const RTT: Micros = 800 * MS;
    let mut world = World::new();
    world.one_way = RTT / 2;
    let mut world = world.with_pair(|config| {
        (config.transport.ack_frequency, config.transport.stream_window) = (ack_frequency, 1 << 20);
    });
    let (client, server) = world.connect();
    // This ends slow start with a small window, and thins the ACKs.
    let (from, mut link) = (world[SERVER].address, Bottleneck::new(rate, 100_000));
    world.set_link(move |datagram| match datagram.from == from {
        true => link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, Fate::Delay),
        false => Fate::Pass,
    });
    let first = world.upload(&server, 400_000);
    world.expect_whole(400 * SECOND, &client, first, 400_000);
    world.heal();
    // The queue drains, and the connection is never idle for long enough to free its controller.
    let ticks = world.open(&server);
    for _ in 0..500 {
        world.write(&server, ticks, vec![0], false);
        world.run_for(20 * MS);
    }
    while world.stats(&server).bytes_in_flight > 0 {
        world.run_for(10 * MS);
    }

    let (stream, fits) = (world.open(&server), world.stats(&server).congestion_window as usize - 2400);
    let mut accepted = world.turn(&server, move |turn| turn.send(stream, &vec![0; fits])).unwrap();
    world.run_for(2 * MS);
    for _ in 0..10 {
        accepted += world.turn(&server, move |turn| turn.send(stream, &[0; 500])).unwrap();
    }
    world.run_until(RTT + 50 * MS, |world| has_left(world, stream, accepted))
}

/// The pacer would hold a packet that asked for an ACK only once those bytes had come.
#[test]
fn bytes_that_are_accepted_beyond_the_window_keep_the_deadline_although_acks_are_thinned() {
    let rates = [8_000, 12_000];
    assert!(rates.iter().all(|&rate| is_in_time_behind_a_paced_flight(rate, false)), "it is not the thinning");
    assert!(rates.iter().all(|&rate| is_in_time_behind_a_paced_flight(rate, true)), "they left late");
}
