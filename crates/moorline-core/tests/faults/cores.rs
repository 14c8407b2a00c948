//! Many cores.

use crate::harness::*;

/// Fault: moving a connection with work pending.
#[test]
fn queued_work_and_timers_happen_once_and_in_order_wherever_a_move_falls() {
    for move_at in 0..=5 {
        let (mut world, client, server) = World::connected(|_| {});
        let (stream, connection, start) = (world.open(&server), &server.connection, world.now);
        let destination = 1 - connection.partition().unwrap();
        for step in 0..=5u32 {
            if step == move_at {
                connection.move_to(destination).unwrap();
            }
            connection.message(Box::new(step)).unwrap();
            match step {
                0 => connection.post(stream, pattern(100).into()).unwrap(),
                1 => world.turn(&server, move |turn| turn.set_timer(Some(start + 5 * MS))),
                2 => connection.run(move |turn| turn.set_timer(Some(start + 15 * MS))).unwrap(),
                3 => connection.finish(stream).unwrap(),
                4 => world.turn(&server, |turn| turn.close(7, "")),
                _ => {}
            }
        }
        world.expect_whole(RTT, &client, stream, 100);
        world.run_for(SECOND);

        let log = server.log();
        assert_eq!(log.messages, [0u32, 1, 2, 3, 4, 5]);
        let due = start + 15 * MS..start + 17 * MS;
        assert!(matches!(log.timers[..], [(at, partition)] if due.contains(&at) && partition == destination));
        assert_eq!(log.closed.as_ref().unwrap().1, ConnectionError::Closed { delivered: true });
        assert_eq!([Metric::Connections, Metric::HeldBytes].map(|metric| world[SERVER].count(metric)), [0, 0]);
        assert_eq!(connection.partition(), None);
    }
}

/// Fault: reachable before it is ready.
#[test]
fn packets_that_reach_another_core_during_setup_or_a_move_wait_in_the_queue() {
    let mut world = World::pair(|_| {});
    world[SERVER].steer_to = Some(0);
    let client = world.dial();
    world.run_for(RTT / 2);
    world[SERVER].steer_to = Some(1);
    world.expect(2 * RTT, |_| client.log().confirmed);
    let server = &world[SERVER].accepted()[0];
    assert!(server.connection.partition() == Some(0) && world[SERVER].count(Metric::Misrouted) > 0);

    // The new owner reads its socket before its mail, so the packet is there before the connection.
    world.quieten();
    let stream = world.upload(&client, 100);
    world.run_for(RTT / 2 - 1);
    world[SERVER].paused = true;
    world.run_for(1);
    server.connection.move_to(1).unwrap();
    world[SERVER].paused = false;
    world.expect_whole(0, server, stream, 100);
    assert_eq!((server.connection.partition(), world[SERVER].count(Metric::ResetsSent)), (Some(1), 0));
}

#[test]
fn a_connection_on_its_way_to_another_core_is_counted() {
    let (mut world, _, server) = World::connected(|_| {});
    let (origin, now) = (server.connection.partition().unwrap(), world.now);
    server.connection.move_to(1 - origin).unwrap();
    world[SERVER].partition(origin).run(now, &mut Default::default());
    assert_eq!(world[SERVER].count(Metric::PartitionMoves), 1);
    assert_eq!([world[SERVER].count(Metric::Connections), world[SERVER].endpoint.connections()], [1, 1]);
}
