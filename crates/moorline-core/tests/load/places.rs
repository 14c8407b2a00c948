//! A worker holds only as many connections as its rounds can serve.

use crate::crowd::*;
use crate::harness::*;
use moorline_core::EndpointConfig;

/// The worker is slowed so that each phone is as 125, and so is its limit. Twice as many dial as ever stalled a real one.
#[test]
fn phones_that_would_stall_a_mass_move_are_refused() {
    let places = EndpointConfig::default().connections_per_worker_max / 125;
    let mut world = gateway_with_setup(125, |setup| setup.config.connections_per_worker_max = places);
    let talkers = dial_crowd(&mut world, 2000, 0.0);
    talkers.record().per_second = 0.15;
    world.run_for(10 * SECOND);
    world.rebind_client();
    world.run_for(20 * SECOND);
    let longest = talkers.record().longest_stall;
    assert!(longest <= 3 * SECOND, "a stream stalled for {longest} µs");
    assert_eq!(talkers.record().established, places as usize);
    assert_eq!(talkers.record().ended, 2000 - places as usize);
}

/// The same phones, all admitted.
#[test]
#[should_panic(expected = "a stream stalled")]
fn a_mass_move_stalls_no_stream_on_a_worker_whose_limit_was_raised() {
    let mut world = gateway_with_setup(125, |setup| setup.config.connections_per_worker_max = 2000);
    let talkers = dial_crowd(&mut world, 2000, 0.0);
    talkers.record().per_second = 0.15;
    world.run_for(10 * SECOND);
    assert_eq!(talkers.record().established, 2000);
    assert!(talkers.record().longest_stall <= 3 * SECOND, "it is overloaded before the move");
    world.rebind_client();
    world.run_for(20 * SECOND);
    let longest = talkers.record().longest_stall;
    assert!(longest <= 3 * SECOND, "a stream stalled for {longest} µs");
}

#[test]
fn dials_that_wait_together_do_not_pass_the_limit() {
    let mut world = World::pair(|config| config.connections_per_worker_max = 20);
    world[SERVER].handshake_interval = MS;
    let clients = [(); 60].map(|()| world.dial());
    world.run_for(SECOND);
    let refused = clients.iter().filter(|it| it.peer_failure() == Some(Code::CONNECTION_REFUSED)).count();
    assert_eq!((world[SERVER].accepted().len(), refused), (40, 20));
    assert_eq!(world[SERVER].count(Metric::RefusedForConnections), 20);
}

#[test]
fn a_worker_that_gets_every_dial_passes_on_what_is_beyond_its_limit() {
    let mut world =
        gateway_with_setup(1, |setup| (setup.partitions, setup.config.connections_per_worker_max) = (3, 20));
    world[SERVER].steer_to = Some(0);
    let phones = dial_crowd(&mut world, 50, 1.0);
    world.run_for(3 * SECOND);
    assert_eq!(world[SERVER].partitions().map(|it| it.connections()).max(), Some(20));
    assert_eq!(phones.record().established, 50);
}
