//! Who is slowed and who is reset when the endpoint's memory is short.

use crate::harness::*;
use moorline_core::CongestionControl;

#[test]
fn a_connection_that_holds_little_is_never_reset_for_memory() {
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    let _charge = world.turn(&server, |turn| turn.charge(250_000));
    let piece = |offset, data, fin| [Frame::Stream { stream: client_stream(0), offset, data, fin }];
    (1..8).for_each(|index| world[raw].send(&piece(1000 * index, &[0; 1000], index == 7)));
    world.run_for(10 * SECOND);
    assert_eq!((world[SERVER].count(Metric::StreamOverflows), server.error()), (0, None));

    world[raw].send(&piece(0, &[0; 1000], false));
    world.expect(RTT, |_| server.read_len(client_stream(0)) == 8000);
}

/// Each of the server's connections has 1 Mbit/s, behind a queue that never drops.
fn slow_links(world: &mut World) {
    let (server, mut free_at) = (world[SERVER].address, std::collections::HashMap::new());
    world.set_link(move |datagram| {
        if datagram.from != server {
            return Fate::Pass;
        }
        let free_at: &mut u64 = free_at.entry(datagram.to).or_default();
        *free_at = datagram.sent.0.max(*free_at) + 8 * datagram.bytes.len() as u64;
        Fate::Delay(*free_at - datagram.sent.0)
    });
}

#[test]
fn readers_on_slow_links_with_deep_queues_are_slowed_and_never_reset() {
    // Keel keeps the queues short by itself, so only CUBIC comes near the budget.
    [CongestionControl::Keel, CongestionControl::Cubic].into_iter().for_each(download_on_slow_links);
}

fn download_on_slow_links(congestion: CongestionControl) {
    const BUDGET: u64 = 1 << 20;
    const LEN: usize = 800_000;
    let mut world =
        World::pair(|config| (config.memory_budget, config.transport.congestion_control) = (BUDGET, congestion));
    world.recording = false;
    let (address, tls) = (world[SERVER].address, world.client_tls());
    let ends = [(); 8].map(|()| {
        let host = world.add_client(|setup| setup.config.transport.stream_window = 1 << 20);
        let client = world.dial_with(host, address, tls.clone());
        world.quieten();
        (client, world[SERVER].accepted().pop().unwrap())
    });
    slow_links(&mut world);
    let streams = ends.each_ref().map(|(_, server)| world.upload(server, LEN));
    for _ in 0..100 {
        world.run_for(100 * MS);
        assert!(world[SERVER].count(Metric::HeldBytes) <= BUDGET);
    }
    for ((client, _), stream) in ends.iter().zip(streams) {
        world.expect_whole(SECOND, client, stream, LEN);
    }
}

#[test]
fn a_reader_that_takes_long_over_its_backlog_is_not_reset() {
    let mut world = World::pair(|config| config.memory_budget = 1_000_000);
    let (client, server) = world.connect();
    slow_links(&mut world);
    for _ in 0..4 {
        let stream = world.open(&server);
        world
            .turn(&server, move |turn| turn.post(stream, &pattern(230_000)).and_then(|()| turn.finish(stream)))
            .unwrap();
    }
    world.run_for(10 * SECOND);
    assert_eq!(client.log().read.values().map(|reading| reading.data.len()).sum::<usize>(), 4 * 230_000);
}

/// Posts 200 KB to each of `count` slow readers, on a budget for a fifth of that. Returns how many got all of it.
fn broadcast_to_slow_readers(count: usize, is_shared: bool) -> usize {
    const LEN: usize = 200_000;
    let budget = (count * LEN / 5) as u64;
    let mut world = World::pair(|config| config.memory_budget = budget);
    world.recording = false;
    let ends: Vec<_> = (0..count).map(|_| world.connect()).collect();
    let message = bytes::Bytes::from(pattern(LEN));
    world.one_way = 100 * MS;
    let streams: Vec<_> = ends.iter().map(|(_, server)| world.open(server)).collect();
    for ((_, server), &stream) in ends.iter().zip(&streams) {
        let message = if is_shared { message.clone() } else { message.to_vec().into() };
        server.connection.run(move |turn| turn.post_bytes(stream, message).unwrap()).unwrap();
    }
    world.run_for(20 * MS);
    assert!(world[SERVER].count(Metric::HeldBytes) <= if is_shared { budget / 2 } else { budget });
    world.run_for(5 * SECOND);
    ends.iter().zip(streams).filter(|((client, _), stream)| client.read_len(*stream) == LEN).count()
}

#[test]
fn bytes_that_many_connections_share_are_counted_once() {
    // The second is too many to examine each.
    for count in [30, 600] {
        assert_eq!(broadcast_to_slow_readers(count, true), count);
        assert!(broadcast_to_slow_readers(count, false) <= count / 5);
    }
}

#[test]
fn a_gap_is_not_held_against_its_sender_while_our_own_socket_drops_packets() {
    let (mut world, raw, _) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    for (index, offset) in (0..5).flat_map(|index| (1..32).map(move |kb| (index, kb * 1000))) {
        world[raw].send(&[Frame::Stream { stream: client_stream(index), offset, data: &[0; 1000], fin: false }]);
    }
    world.run_for(RTT);
    world[SERVER].socket_capacity = 10_000;
    for _ in 0..40 {
        (0..100).for_each(|_| world[raw].send(&[Frame::Ping]));
        world.run_for(100 * MS);
    }
    assert!(world[SERVER].count(Metric::DroppedBySocket) > 0);
    assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0);

    world.expect(2 * SECOND, |world| world[SERVER].count(Metric::StreamOverflows) > 0);
}

#[test]
fn lossy_uploads_keep_moving_and_keep_their_backlog_while_memory_is_short() {
    const LEN: usize = 400_000;
    for loss in [0.02, 0.1] {
        let (mut world, client, server) =
            World::connected(|config| (config.memory_budget, config.transport.stream_window) = (64 << 20, 1 << 20));
        let _charge = world.turn(&server, |turn| turn.charge(41 << 20));
        world.treat_at_random(loss, Fate::Lose);
        let streams = [(); 3].map(|()| world.upload(&client, LEN));
        let (mut read, mut moved_at) = (0, world.now);
        while read < 3 * LEN {
            world.run_for(MS);
            let now_read = streams.iter().map(|&stream| server.read_len(stream)).sum();
            if std::mem::replace(&mut read, now_read) < now_read {
                moved_at = world.now;
            }
            assert!(world.now - moved_at < 3 * SECOND, "it stalled at {read} bytes");
            let held = world[SERVER].count(Metric::HeldBytes) - (41 << 20);
            assert!(held <= 3 * (16 << 10), "{held} bytes wait with {loss} lost");
        }
        assert!(world[SERVER].count(Metric::DroppedOverload) > 0);
    }
}

#[test]
fn a_copy_of_a_refused_packet_repeats_no_datagram() {
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    let _charge = world.turn(&server, |turn| turn.charge(130_000));
    world.set_link(|_| Fate::Duplicate);
    for kb in 1..20 {
        let piece = Frame::Stream { stream: client_stream(0), offset: kb * 1000, data: &[0; 1000], fin: false };
        world[raw].send(&[Frame::Datagram(&[kb as u8]), piece]);
    }
    world.run_for(RTT);
    assert!(world[SERVER].count(Metric::DroppedOverload) > 0);
    assert_eq!(server.log().datagrams, Vec::from_iter((1..20).map(|kb| vec![kb])));
}

/// The path loses nothing and the reader takes all, so every gap is one that a refusal has left.
#[test]
fn uploads_that_wait_for_a_receive_rate_lose_no_stream() {
    let overflows = [(200_000, 1, 8), (1 << 20, 40, 4)].map(|(budget, connections, streams)| {
        let mut world = World::pair(|config| config.memory_budget = budget);
        for (client, server) in Vec::from_iter((0..connections).map(|_| world.connect())) {
            world.turn(&server, |turn| turn.set_receive_rate(Some(10_000)));
            (0..streams).for_each(|_| _ = world.upload(&client, 60_000));
        }
        world.run_for(40 * SECOND);
        assert!(world[SERVER].count(Metric::DroppedOverload) > 0);
        world[SERVER].count(Metric::StreamOverflows)
    });
    assert_eq!(overflows, [0, 0], "its own backlog has ended some");
}
