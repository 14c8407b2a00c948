//! A client's own long frame or suspend says nothing about its servers.

use super::*;
use moorline_core::keys::Identity;
use moorline_core::{FailoverConfig, Lookup};

/// The second server is healthy too.
fn dial_first_of_two(world: &mut World, first: Dial) {
    let second = world.add_server(|setup| setup.identity = Identity::Numbered(2));
    let dials = vec![first, Dial::new(world.client_tls(), world[second].address, NAME)];
    world[CLIENT].endpoint.dial_any(dials, FailoverConfig::default(), world[CLIENT].service.clone()).unwrap();
}

fn suspend(world: &mut World, span: Micros) {
    world[CLIENT].paused = true;
    world.run_for(span);
    world[CLIENT].paused = false;
}

fn is_at_first(world: &mut World) -> bool {
    world.run_for(5 * SECOND);
    let client = world[CLIENT].accepted().pop().unwrap();
    world.turn(&client, |turn| turn.route().remote) == world[SERVER].address
}

#[test]
fn a_long_frame_in_a_dial_does_not_count_against_the_first_server() {
    for frame in [1990, 2100, 2500, 12_000].map(|it| it * MS) {
        let (mut world, (questions, asked)) = (World::pair(|_| {}), std::sync::mpsc::channel());
        let address = world[SERVER].address;
        // Only the first look-up waits.
        let resolver = move |it: Lookup| _ = questions.send(it).map_err(|it| it.0.answer(Ok(vec![address])));
        let first = Dial::to_host(world.client_tls(), NAME, address.port(), Arc::new(resolver));
        dial_first_of_two(&mut world, first);
        world.run_for(MS);
        asked.into_iter().next().unwrap().answer(Ok(vec![address]));
        suspend(&mut world, frame);
        assert!(is_at_first(&mut world), "{frame} µs");
        assert_eq!(world[CLIENT].failures(), []);
    }
}

#[test]
fn a_failover_that_has_slept_through_its_idle_timeout_goes_back_to_the_same_server() {
    for (span, loses_packets) in [29, 31, 35, 50, 300].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::pair(|_| {});
        let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        dial_first_of_two(&mut world, first);
        world.run_for(12 * SECOND);
        world.lose(move |_| loses_packets);
        suspend(&mut world, span * SECOND);
        world.heal();
        assert!(is_at_first(&mut world), "{span} s, {loses_packets}");
    }
}
