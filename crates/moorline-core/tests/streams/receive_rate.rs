//! An application's limit on how fast it is given what a peer sends.

use crate::harness::*;
use crate::snapshots::reload;

const RATE: usize = 10_000;

fn limited() -> (World, App, App) {
    let (mut world, client, server) = World::connected(|_| {});
    world.turn(&server, |turn| turn.set_receive_rate(Some(RATE as u32)));
    (world, client, server)
}

#[track_caller]
fn expect_about(bytes: usize, seconds: usize) {
    assert!(bytes.abs_diff(seconds * RATE) <= RATE / 5, "{bytes} bytes");
}

#[test]
fn an_upload_is_held_to_the_rate_by_credit_and_loses_nothing() {
    for message_len in [1, 700] {
        let (mut world, client, server) = limited();
        server.log().message_len = message_len;
        let stream = world.upload(&client, 140_000);
        for second in 1..=5 {
            world.run_for(SECOND);
            expect_about(server.read_len(stream), second + 1);
            world.turn(&server, move |turn| turn.offer_again(stream));
        }
        assert!(client.log().unsent[&stream].0.len() > 40_000);
        world.expect_whole(9 * SECOND, &server, stream, 140_000);
        assert_eq!(world[CLIENT].count(Metric::PacketsLost), 0);
    }
}

#[test]
fn a_message_does_not_wait_for_the_backlog_of_another_stream() {
    let (mut world, client, server) = limited();
    world.upload(&client, 140_000);
    world.run_for(SECOND);
    let stream = world.upload(&client, 200);
    world.expect_whole(100 * MS, &server, stream, 200);
}

#[test]
fn empty_and_reset_streams_are_limited_by_the_count_of_streams() {
    for resets in [false, true] {
        let (mut world, client, server) = limited();
        for _ in 0..100 {
            world.turn(&client, move |turn| {
                while let Some(stream) = turn.open_stream(Unidirectional) {
                    if resets { turn.reset(stream, 1) } else { turn.finish(stream).unwrap() }
                }
            });
            world.run_for(50 * MS);
        }
        let opened = server.log().opened.len();
        let ended = server.log().read.len();
        expect_about(ended * 100, 6);
        assert!(opened <= ended + 128, "{opened} streams");
    }
}

#[test]
fn datagrams_beyond_the_rate_are_dropped_and_leave_streams_their_turn() {
    let (mut world, client, server) = limited();
    let flood = |world: &mut World| {
        for _ in 0..400 {
            world.turn(&client, |turn| turn.send_datagram(&[0; 400])).unwrap();
            world.run_for(5 * MS);
        }
    };
    flood(&mut world);
    let heard = server.log().datagrams.len();
    assert!((48..=52).contains(&heard) && world[SERVER].count(Metric::UnreliableUnread) > 340, "{heard}");
    let stream = world.upload(&client, RATE);
    flood(&mut world);
    world.expect_whole(0, &server, stream, RATE);
}

#[test]
fn the_limit_stays_through_a_move_and_a_record() {
    let (mut world, client, server) = limited();
    let stream = world.upload(&client, 400_000);
    world.run_for(SECOND);
    world.turn(&server, |turn| turn.move_to((turn.partition() + 1) % 2));
    world.run_for(SECOND);
    assert_eq!(world[SERVER].count(Metric::PartitionMoves), 1);
    expect_about(server.read_len(stream), 3);
    assert_eq!(reload(&mut world).len(), 1);
    world.run_for(2 * SECOND);
    let before = server.read_len(stream);
    world.run_for(3 * SECOND);
    expect_about(server.read_len(stream) - before, 3);
}

#[test]
fn bytes_that_wait_are_read_when_the_limit_is_lifted_or_either_end_closes() {
    for ending in 0..3 {
        let (mut world, client, server) = limited();
        let stream = world.upload(&client, 3 * RATE);
        world.expect(SECOND, |_| client.send_end(stream) == Some(Ok(())));
        assert!(server.read_len(stream) < 2 * RATE);
        match ending {
            0 => world.turn(&server, |turn| turn.set_receive_rate(None)),
            _ => world.turn([&client, &server][ending - 1], |turn| turn.close(0, "")),
        }
        world.expect_whole(300 * MS, &server, stream, 3 * RATE);
    }
}
