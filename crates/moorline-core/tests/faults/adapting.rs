//! What changes with load and path (src/README.md).

use crate::harness::*;
use moorline_core::driver::Load;

fn send_messages(world: &mut World, sender: &App, stream: StreamId, count: usize) {
    for _ in 0..count {
        world.write(sender, stream, pattern(20), false);
        world.run_for(5 * MS);
    }
}

#[test]
fn a_clean_path_is_asked_for_few_acks_until_it_loses_a_packet() {
    let (mut world, _, server) = World::connected(|_| {});
    let stream = world.open(&server);
    let acks_of_100 = |world: &mut World| {
        let before = world.sent_by(CLIENT).count();
        send_messages(world, &server, stream, 100);
        world.sent_by(CLIENT).count() - before
    };
    send_messages(&mut world, &server, stream, 200);
    assert!(acks_of_100(&mut world) <= 5);
    world.treat(1, Fate::Lose, |_| true);
    send_messages(&mut world, &server, stream, 20);
    assert!(acks_of_100(&mut world) >= 45);
}

#[test]
fn a_lone_message_that_is_lost_is_repeated_before_the_probe_timeout() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&server);
    world.quieten();
    world.treat(1, Fate::Lose, |_| true);
    world.write(&server, stream, pattern(20), false);
    world.expect(2 * RTT, |_| client.read_len(stream) == 20);
    assert_eq!(world[SERVER].count(Metric::ProbeTimeouts), 0);
}

#[test]
fn busy_connections_leave_a_partition_only_while_it_is_the_busier() {
    let mut world = World::pair(|_| {});
    let servers: Vec<_> = (0..40).map(|_| world.connect().1).collect();
    let streams: Vec<_> = servers.iter().map(|server| world.open(server)).collect();
    let mut on_first_after = |loads: [u32; 2]| {
        for _ in 0..100 {
            servers.iter().zip(&streams).for_each(|(it, &stream)| it.connection.post(stream, vec![0].into()).unwrap());
            world.run_for(50 * MS);
            for (index, busy_permille) in loads.into_iter().enumerate() {
                world[SERVER].partition(index).set_load(Load { busy_permille, ..Load::default() });
            }
        }
        servers.iter().filter(|server| server.connection.partition() == Some(0)).count()
    };
    let at_first = on_first_after([800, 800]);
    assert_eq!(on_first_after([810, 800]), at_first);
    assert!(on_first_after([950, 500]) <= at_first - 5);
}

#[test]
fn acks_that_are_held_back_on_request_do_not_stretch_the_round_trip_of_a_path_that_gets_a_little_faster() {
    let (mut world, _, server) = World::connected(|_| {});
    let stream = world.open(&server);
    send_messages(&mut world, &server, stream, 200);
    world.one_way -= 50;
    for _ in 0..10 {
        send_messages(&mut world, &server, stream, 1);
        world.run_for(500 * MS);
    }
    let rtt = world.stats(&server).rtt.as_micros() as Micros;
    assert!((2 * world.one_way..=RTT).contains(&rtt), "{rtt} µs");
}

#[test]
fn an_early_repeat_takes_no_window_from_accepted_bytes_that_wait_for_it() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    let (stream, first) = (world.open(&server), world.stats(&server).packets_sent);
    (0..3).for_each(|_| world.write(&server, stream, pattern(1000), false));
    world.run_for(30 * MS);
    world.fill_window(&server, stream);
    world.write(&server, stream, pattern(500), false);
    world.run_for(15 * MS);
    world.wire.clear();
    world[raw].send_ack(std::iter::once(first..first + 2));
    world.run_for(RTT / 2 + MS);
    let offsets =
        world.frames().filter_map(|it| if let Frame::Stream { offset, .. } = it { Some(offset) } else { None });
    assert!(offsets.min().unwrap() > 3000);
}
