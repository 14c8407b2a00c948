//! An ordinary phone's delay does not depend on what its neighbours do.

use crate::crowd::*;
use crate::harness::*;

/// A worker that serves 10,000 messages a second, with players who send 40 a second, and talkers who so far send 8.
fn evening() -> (World, Crowd, Crowd) {
    let mut world = gateway(10);
    let (players, talkers) = (dial_crowd(&mut world, 10, 40.0), dial_crowd(&mut world, 400, 8.0));
    world.run_for(4 * SECOND);
    assert!(players.take_delay(0.9) < 5 * MS);
    (world, players, talkers)
}

fn surge(world: &mut World, talkers: &Crowd) {
    talkers.record().per_second = 64.0;
    world.run_for(SECOND);
    talkers.take_delay(1.0);
}

#[test]
fn players_keep_their_delay_beside_talkers_who_become_as_busy() {
    let (mut world, players, talkers) = evening();
    surge(&mut world, &talkers);
    let onset = players.take_delay(1.0);
    world.run_for(3 * SECOND);
    let (delay, talkers_delay) = (players.take_delay(0.99), talkers.take_delay(0.5));
    assert!(onset < 150 * MS && delay < 10 * MS && talkers_delay > 20 * MS, "{onset}, {delay} and {talkers_delay} µs");
}

#[test]
fn a_match_that_begins_during_a_surge_is_on_time_if_the_application_states_its_allowance() {
    let (mut world, _, talkers) = evening();
    surge(&mut world, &talkers);
    let players = dial_crowd(&mut world, 10, 40.0);
    players.record().request = Request::Allowance(100);
    world.run_for(SECOND);
    players.take_delay(1.0);
    world.run_for(2 * SECOND);
    let delay = players.take_delay(0.99);
    assert!(players.record().established == 10 && delay < 10 * MS, "{delay} µs");
}

/// 100 regulars take a third of the worker, and a quiz asks for three times all of it.
fn quiz() -> (World, Crowd, Crowd) {
    let mut world = gateway(10);
    let idle = dial_crowd(&mut world, 4, 0.0);
    let (contestants, regulars) = (dial_crowd(&mut world, 1200, 0.4), dial_crowd(&mut world, 100, 40.0));
    world.run_for(4 * SECOND);
    contestants.record().per_second = 25.0;
    world.run_for(2 * SECOND);
    regulars.take_delay(1.0);
    (world, regulars, idle)
}

#[test]
fn players_who_connect_during_a_surge_are_on_time_unaided() {
    let (mut world, ..) = quiz();
    let players = dial_crowd(&mut world, 4, 60.0);
    players.record().request = Request::Room(4);
    world.run_for(5 * SECOND);
    let delay = players.take_delay(0.99);
    assert!(players.record().established == 4 && delay < 50 * MS, "{delay} µs");
}

#[test]
fn so_are_those_who_were_idle_and_join_a_room() {
    let (mut world, _, players) = quiz();
    players.record().request = Request::Room(4);
    players.record().per_second = 60.0;
    world.run_for(5 * SECOND);
    let delay = players.take_delay(0.99);
    assert!(delay < 50 * MS, "{delay} µs");
}

#[test]
fn a_surge_of_newcomers_is_not_lent_the_regulars_time() {
    let (mut world, regulars, _) = quiz();
    let newcomers = dial_crowd(&mut world, 60, 0.0);
    newcomers.record().per_second = 100.0;
    world.run_for(5 * SECOND);
    let (delay, newcomers_delay) = (regulars.take_delay(0.9), newcomers.take_delay(0.99));
    assert!(delay < 28 * MS && newcomers_delay > 500 * MS, "{delay} and {newcomers_delay} µs");
}

#[test]
fn a_stated_allowance_also_holds_a_flow_below_its_habit() {
    let (mut world, players, talkers) = evening();
    players.record().request = Request::Allowance(5);
    surge(&mut world, &talkers);
    players.take_delay(1.0);
    world.run_for(SECOND);
    assert!(players.take_delay(0.5) > 20 * MS);
}

#[test]
fn a_match_that_begins_beside_a_few_hogs_is_on_time_unaided() {
    let mut world = gateway(10);
    let hogs = dial_crowd(&mut world, 10, 3000.0);
    hogs.record().request = Request::Work(3);
    world.run_for(SECOND);
    let players = dial_crowd(&mut world, 10, 40.0);
    world.run_for(2 * SECOND);
    let (delay, hogs_delay) = (players.take_delay(0.99), hogs.take_delay(0.5));
    assert!(delay < 10 * MS && hogs_delay > 20 * MS, "{delay} and {hogs_delay} µs");
    assert_eq!((players.record().established, world[SERVER].count(Metric::HandshakesRefused)), (10, 0));
}

#[test]
fn phones_whose_messages_become_dear_to_handle_wait_for_that_themselves() {
    let (mut world, players, talkers) = evening();
    talkers.record().request = Request::Work(30);
    world.run_for(3 * SECOND);
    players.take_delay(1.0);
    talkers.take_delay(1.0);
    world.run_for(2 * SECOND);
    let (delay, talkers_delay) = (players.take_delay(0.9), talkers.take_delay(0.9));
    assert!(delay < 15 * MS && talkers_delay > 50 * MS, "{delay} and {talkers_delay} µs");
}

#[test]
fn players_keep_their_delay_beside_large_rooms_that_grow_loud_slowly() {
    let mut world = gateway(10);
    let (players, chatters) = (dial_crowd(&mut world, 12, 15.0), dial_crowd(&mut world, 800, 0.1));
    (players.record().request, chatters.record().request) = (Request::Room(3), Request::Room(40));
    for step in 1..=20 {
        chatters.record().per_second = f64::from(step) / 15.0;
        world.run_for(SECOND / 2);
    }
    players.take_delay(1.0);
    chatters.take_delay(1.0);
    world.run_for(3 * SECOND);
    let (delay, chatters_delay) = (players.take_delay(0.99), chatters.take_delay(0.9));
    assert!(delay < 25 * MS && chatters_delay > 40 * MS, "{delay} and {chatters_delay} µs");
}

#[test]
fn a_player_that_asks_less_than_each_hog_gets_is_on_time_even_after_a_loud_start() {
    let mut world = gateway(10);
    let (_quiet, hogs) = (dial_crowd(&mut world, 400, 4.0), dial_crowd(&mut world, 20, 1000.0));
    hogs.record().request = Request::Work(3);
    let players = dial_crowd(&mut world, 10, 1000.0);
    world.run_for(SECOND);
    players.record().per_second = 60.0;
    world.run_for(3 * SECOND);
    players.take_delay(1.0);
    world.run_for(2 * SECOND);
    let delay = players.take_delay(0.99);
    assert!(delay < 10 * MS, "{delay} µs");
}

#[test]
fn a_handshake_waits_for_others_only_on_a_full_worker_that_is_set_to_gather_them() {
    for gathers in [false, true] {
        let mut world = gateway_with_setup(4, |setup| setup.config.gather_handshakes = gathers);
        let crowd = dial_crowd(&mut world, 400, 0.0);
        let [busy, full] = [50.0, 83.0].map(|per_second| {
            crowd.record().per_second = per_second;
            world.run_for(3 * SECOND);
            let (began, app) = (world.now, world.dial());
            world.expect(SECOND, |_| app.log().confirmed);
            world.now - began - 2 * RTT
        });
        assert!(busy < 5 * MS && full / (10 * MS) == u64::from(gathers), "{busy} and {full} µs");
    }
}
