//! How long an end waits for a peer that has fallen silent (RFC 9000 10.1).

use crate::harness::*;
use std::time::Duration;

const IDLE: Micros = 12 * SECOND;

/// Both ends have just heard each other.
fn connected(keep_alive_s: Option<u64>) -> (World, App, App) {
    let (mut world, client, server) = World::connected(|config| {
        config.transport.idle_timeout = Duration::from_micros(IDLE);
        config.transport.keep_alive = keep_alive_s.map(Duration::from_secs);
    });
    world.expect_working(&client, &server);
    world.quieten();
    (world, client, server)
}

fn last_sent(world: &World, host: HostId) -> Instant {
    world.sent_by(host).next_back().unwrap().sent
}

#[test]
fn a_lost_peer_is_given_up_within_the_idle_timeout_and_one_keep_alive_whenever_the_first_send_comes() {
    for (keep_alive_s, interval) in [(Some(10), 4 * SECOND), (Some(2), 2 * SECOND), (None, 4 * SECOND)] {
        for first_send in [0, 3 * SECOND, 5 * SECOND, 11 * SECOND] {
            let (mut world, client, server) = connected(keep_alive_s);
            let heard = [SERVER, CLIENT].map(|peer| last_sent(&world, peer) + RTT / 2);
            world.lose(|_| true);
            world.run_for(first_send);
            [&client, &server].into_iter().for_each(|end| world.turn(end, |turn| turn.ping()));
            world.run_for(2 * IDLE);
            for (end, heard) in [client, server].iter().zip(heard) {
                let (at, error) = end.log().closed.clone().unwrap();
                assert_eq!(error, ConnectionError::TimedOut);
                let soonest = IDLE + first_send.min(interval);
                assert!((soonest..IDLE + interval + 60 * MS).contains(&(at - heard)), "{} µs", at - heard);
            }
        }
    }
}

#[test]
fn an_end_that_gives_up_before_its_idle_timer_has_run_out_sends_a_close_and_one_that_waits_for_it_does_not() {
    let (mut world, _, _) = connected(Some(10));
    world.lose(|_| true);
    world.run_for(2 * IDLE);
    let closes = |host| world.sent_by(host).filter(|datagram| datagram.has(is_close)).count();
    assert_eq!((closes(SERVER), closes(CLIENT)), (1, 0));
}

#[test]
fn a_client_that_hears_but_is_not_heard_is_told_when_its_server_gives_up() {
    let (mut world, client, server) = connected(Some(10));
    let from = world[CLIENT].address;
    world.lose(move |datagram| datagram.from == from);
    world.expect(2 * IDLE, |_| server.error().is_some());
    world.expect(RTT, |_| client.peer_failure() == Some(Code::NO_ERROR));
}

#[test]
fn a_send_just_before_the_idle_timeout_survives_the_loss_of_its_answers() {
    let (mut world, client, server) = connected(None);
    world.run_for(IDLE - SECOND);
    let from = world[CLIENT].address;
    world.lose(move |datagram| datagram.from == from);
    let stream = world.upload(&server, 100);
    world.run_for(2 * SECOND);
    world.heal();
    world.expect(3 * SECOND, |_| server.send_end(stream) == Some(Ok(())));
    world.expect_working(&client, &server);
}

#[test]
fn a_server_heeds_a_keep_alive_that_is_shortened_in_a_silence() {
    let (mut world, _client, server) = connected(None);
    let before = last_sent(&world, SERVER);
    world.turn(&server, |turn| turn.set_keep_alive(Some(Duration::from_secs(1)))).unwrap();
    world.run_for(3 * SECOND / 2 + 10 * MS);
    assert!(last_sent(&world, SERVER) > before);
}
