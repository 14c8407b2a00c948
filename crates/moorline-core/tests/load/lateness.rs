//! A worker's own lateness is held against no peer, and hides no reset.

use crate::crowd::*;
use crate::harness::*;
use moorline_core::{Group, Member, SendError};

const BOUND: usize = 256 << 10;

#[test]
fn a_heavy_connection_heeds_a_reset_without_waiting_for_its_turn() {
    let mut world = gateway(40);
    let talkers = dial_crowd(&mut world, 400, 1.0);
    let raw = world.add_raw_client(world[SERVER].address, |_| {});
    world.quieten();
    world.issue_ids(raw, &[(1, 1)]);
    talkers.record().per_second = 25.0;
    for _ in 0..600 {
        world[raw].send(&[Frame::Ping]);
        world.run_for(5 * MS);
    }
    assert!(talkers.take_delay(0.5) > 100 * MS);
    // Just after a turn, the next is furthest off.
    let heard = world[raw].received.len();
    world.expect(2 * SECOND, |world| world[raw].received.len() > heard);
    let bytes = [&[0x55; 30][..], &world[raw].reset_token(1).0].concat();
    world.deliver(Datagram::new(world[raw].address, world[SERVER].address, bytes));
    world.expect(50 * MS, |world| world[SERVER].count(Metric::EndedByReset) == 1);
}

#[test]
fn at_a_full_socket_those_who_fill_it_wait_and_nothing_is_lost() {
    let mut world = gateway(1);
    let (players, talkers) = (dial_crowd(&mut world, 10, 40.0), dial_crowd(&mut world, 1200, 1.3));
    world[SERVER].send_interval = 100;
    world.run_for(4 * SECOND);
    talkers.record().per_second = 35.0;
    world.run_for(2 * SECOND);
    players.take_delay(1.0);
    talkers.take_delay(1.0);
    world.run_for(2 * SECOND);
    let (delay, talkers_delay) = (players.take_delay(0.99), talkers.take_delay(0.5));
    assert!(talkers.record().longest_stall < 3 * SECOND, "a talker was starved");
    // The socket's own queue is 10 ms long, and one outbox waits for it.
    assert!(delay < 20 * MS && talkers_delay > 100 * MS, "{delay} and {talkers_delay} µs");
    assert_eq!(world[SERVER].count(Metric::SocketErrors), 0);
}

/// Posts four times the bound while the worker stands still.
fn pile_up(world: &mut World, server: &App) -> StreamId {
    let stream = world.open(server);
    world[SERVER].paused = true;
    pattern(4 * BOUND)
        .chunks(1000)
        .for_each(|message| server.connection.post(stream, message.to_vec().into()).unwrap());
    world.run_for(12 * SECOND);
    world[SERVER].paused = false;
    stream
}

#[test]
fn posts_that_piled_up_behind_a_late_worker_reach_their_reader() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = pile_up(&mut world, &server);
    server.connection.finish(stream).unwrap();
    world.expect_whole(2 * SECOND, &client, stream, 4 * BOUND);
}

#[test]
fn a_peer_that_does_not_read_is_reset_one_bound_beyond_such_a_pile() {
    let (mut world, client, server) = World::connected(|_| {});
    client.log().paused = true;
    let stream = pile_up(&mut world, &server);
    let mut posted = 0;
    while posted < 2 * BOUND && server.send_end(stream).is_none() {
        world.run_for(MS);
        server.connection.post(stream, vec![0; 1000].into()).unwrap();
        posted += 1000;
    }
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
    assert!((BOUND..BOUND + 64_000).contains(&posted), "{posted}");
}

/// Members that alternate between the two partitions.
fn members(world: &mut World, group: &Group, size: usize) -> Vec<(App, App, StreamId, Member)> {
    let join = |index| {
        let (client, server) = world.connect();
        server.connection.move_to(index).unwrap();
        world.quieten();
        let (stream, group) = (world.open(&server), group.clone());
        let member = world.turn(&server, move |turn| turn.join(stream, &group)).unwrap();
        (client, server, stream, member)
    };
    (0..size).map(join).collect()
}

#[test]
fn a_member_whose_credit_waits_for_a_stalled_partition_is_not_reset() {
    for size in [4, 80] {
        let mut world = World::pair(|_| {});
        world.recording = false;
        let group = world[SERVER].endpoint.group(7);
        let members = members(&mut world, &group, size);
        // Every member runs out of credit, and then one of the two partitions stalls.
        group.publish(&[0; 100_000]).unwrap();
        world.run_for(RTT / 2);
        let threads = world.threads().clone();
        members[1].1.connection.run(move |_| threads.spend(12 * SECOND * 1000)).unwrap();
        for _ in 0..100 {
            group.publish(&[0; 10_000]).unwrap();
            world.run_for(RTT);
        }
        world.run_for(15 * SECOND);
        assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0, "in a group of {size}");
        assert!(members.iter().all(|(client, _, stream, _)| client.read_len(*stream) == 1_100_000));
    }
}
