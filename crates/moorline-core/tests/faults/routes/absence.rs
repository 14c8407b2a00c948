//! A client's own long frame or suspend says nothing about its servers.

use super::ferry::{Ferry, pass_udp, trust_ferry};
use super::*;
use moorline_core::keys::Identity;
use moorline_core::{FailoverConfig, Lookup, Turn};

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
fn a_client_whose_every_frame_is_long_still_leaves_a_dead_server() {
    let mut world = World::pair(|_| {});
    let dead = world[SERVER].address;
    world.lose(move |it| it.to == dead);
    let first = Dial::new(world.client_tls(), dead, NAME);
    dial_first_of_two(&mut world, first);
    for _ in 0..4 {
        world.run_for(MS);
        suspend(&mut world, 600 * MS);
    }
    world.run_for(3 * RTT);
    assert_eq!(world[CLIENT].accepted().len(), 1);
}

/// Each of the look-up, the try by UDP, the tunnel and the handshake takes a frame.
#[test]
fn a_client_whose_every_frame_is_long_reaches_its_first_server_by_tcp() {
    for frame in [300, 400, 600, 1000, 1500, 2500, 4000].map(|it| it * MS) {
        let (mut world, (questions, asked)) = (World::pair(trust_ferry), std::sync::mpsc::channel::<Lookup>());
        let (ferry, address) = (Ferry::new(&mut world), world[SERVER].address);
        let resolver = Arc::new(move |it| questions.send(it).unwrap());
        let first = Dial::to_host(world.client_tls(), NAME, address.port(), resolver);
        dial_first_of_two(&mut world, first);
        for _ in 0..8 {
            ferry.run_for(&mut world, MS);
            world[CLIENT].paused = true;
            asked.try_iter().for_each(|it| it.answer(Ok(vec![address])));
            ferry.run_for(&mut world, frame);
            world[CLIENT].paused = false;
        }
        assert_eq!((world[CLIENT].failures(), world[CLIENT].accepted().len()), (vec![], 1), "{frame} µs");
        assert!(is_at_first(&mut world), "{frame} µs");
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

#[test]
fn so_does_one_whose_network_was_not_back_when_it_woke() {
    for (first, awake, second) in [(29, 3 * SECOND, 0), (20, 200 * MS, 18)] {
        let mut world = World::pair(|_| {});
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        dial_first_of_two(&mut world, dial);
        world.run_for(200 * MS);
        let server = world[SERVER].accepted().remove(0);
        world.lose(move |_| second == 0);
        world.upload(&server, 100);
        suspend(&mut world, first * SECOND);
        world.lose(|_| true);
        world.run_for(awake);
        suspend(&mut world, second * SECOND);
        world.heal();
        assert!(is_at_first(&mut world), "{first} s and {second} s");
    }
}

/// Ticks lie in its socket, and it owes them only ACKs.
#[test]
fn so_does_a_listener_whose_radio_wakes_late() {
    for spells in [&[(29, 1500)][..], &[(29, 1800)], &[(28, 2500)], &[(20, 200), (18, 0)], &[(20, 5), (18, 0)]] {
        let mut world = World::pair(|_| {});
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        dial_first_of_two(&mut world, dial);
        world.run_for(200 * MS);
        let server = world[SERVER].accepted().remove(0);
        let ticks = world.open(&server);
        for tick in 0..23 {
            server.connection.post(ticks, vec![0; 100].into()).unwrap();
            world[CLIENT].paused = tick >= 20;
            world.run_for(100 * MS);
        }
        world.lose(|_| true);
        for &(asleep, awake) in spells {
            suspend(&mut world, asleep * SECOND);
            world.run_for(awake * MS);
        }
        world.heal();
        assert!(is_at_first(&mut world), "{spells:?}");
    }
}

#[test]
fn so_does_one_whose_first_dial_after_waking_had_no_network() {
    let mut world = World::pair(|_| {});
    let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    dial_first_of_two(&mut world, first);
    world.run_for(2 * SECOND);
    world.lose(|_| true);
    suspend(&mut world, 35 * SECOND);
    world.run_for(3 * SECOND);
    world.heal();
    assert!(is_at_first(&mut world));
}

#[test]
fn so_does_one_that_slept_until_its_server_gave_up_waiting_for_the_handshakes_end() {
    let mut world = World::pair(|_| {});
    let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    dial_first_of_two(&mut world, first);
    let server = world[SERVER].address;
    world.lose(move |it| it.to == server && it.has_level(Level::Handshake));
    world.run_for(RTT + 5 * MS);
    assert_eq!(world[CLIENT].accepted().len(), 1);
    suspend(&mut world, 12 * SECOND);
    world.heal();
    assert!(is_at_first(&mut world));
}

#[test]
fn a_reset_after_a_suspend_that_was_too_short_for_a_timeout_is_a_servers_failure() {
    for (span, is_owed_an_ack) in [8, 18, 25].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        assert!(!returns_to_a_server_that_failed(span, is_owed_an_ack), "{span} s, {is_owed_an_ack}");
    }
}

/// The client sleeps, or is cut off, for longer than its idle timeout.
fn be_away(seconds: u64, is_asleep: bool, meanwhile: impl FnOnce(&mut World)) -> World {
    let mut world = World::pair(|_| {});
    let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    dial_first_of_two(&mut world, first);
    world.run_for(2 * SECOND);
    world.lose(|_| true);
    meanwhile(&mut world);
    world[CLIENT].paused = is_asleep;
    world.run_for(seconds * SECOND);
    world[CLIENT].paused = false;
    world.heal();
    world.run_for(30 * SECOND);
    assert_eq!(world[CLIENT].accepted().len(), 2);
    world
}

fn absences() -> impl Iterator<Item = (u64, bool)> {
    [35, 40, 45, 50, 300].into_iter().flat_map(|it| [(it, true), (it, false)])
}

/// A reset does not say whether the connection expired or was lost, but the next handshake does.
#[test]
fn so_is_one_after_a_longer_absence_if_the_server_has_restarted() {
    for (seconds, is_asleep) in absences() {
        let mut world = be_away(seconds, is_asleep, |world| world.restart_server(|_| {}));
        assert!(!is_at_first(&mut world), "it has parted from its match: {seconds} s, {is_asleep}");
    }
}

#[test]
fn but_not_if_it_has_been_taken_over() {
    for (seconds, is_asleep) in absences() {
        let mut world = be_away(seconds, is_asleep, |world| {
            let heritage = world[SERVER].endpoint.heritage();
            world.restart_server(|setup| {
                setup.partitions += 1;
                heritage.pass_to(setup, None).unwrap();
            });
            world[SERVER].endpoint.begin_accepting();
        });
        assert!(is_at_first(&mut world), "{seconds} s, {is_asleep}");
    }
}

#[test]
fn nor_if_its_address_now_leads_to_another_of_a_fleet() {
    for (seconds, is_asleep) in absences() {
        let other = |world: &mut World| world.restart_server(|setup| setup.identity = Identity::Numbered(3));
        assert!(is_at_first(&mut be_away(seconds, is_asleep, other)), "{seconds} s, {is_asleep}");
    }
}

#[test]
fn a_restarted_server_is_taken_after_an_absence_if_no_other_answers() {
    for (seconds, is_asleep) in absences() {
        let mut world = be_away(seconds, is_asleep, |world| {
            world.restart_server(|_| {});
            world.kill(HostId(2));
        });
        assert!(is_at_first(&mut world), "{seconds} s, {is_asleep}");
    }
}

fn returns_to_a_server_that_failed(seconds_asleep: u64, is_owed_an_ack: bool) -> bool {
    let mut world = World::pair(|_| {});
    let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    dial_first_of_two(&mut world, first);
    world.run_for(2 * SECOND);
    world.lose(|_| true);
    if is_owed_an_ack {
        world.turn(&world[CLIENT].accepted()[0], |turn| turn.ping());
        world.run_for(MS);
    }
    world[SERVER].accepted()[0].connection.abort(0, "").unwrap();
    suspend(&mut world, seconds_asleep * SECOND);
    world.heal();
    is_at_first(&mut world)
}

#[test]
fn a_listener_is_heard_from_a_network_that_went_and_came_back_in_its_absence() {
    let mut world = two_networks();
    world.connect();
    world.run_for(2 * SECOND);
    world.wire.clear();
    for listed in [&[CELLULAR][..], &[WIFI, CELLULAR]] {
        world[CLIENT].endpoint.set_networks(listed).unwrap();
    }
    world.run_for(RTT);
    assert!(world.wire.iter().any(|it| is_up(it) && is_on(it, WIFI)));
}

struct Silences(std::sync::mpsc::Sender<()>);

impl moorline_core::Handler for Silences {
    fn on_silent(&mut self, _: &mut Turn<'_>) {
        self.0.send(()).unwrap();
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }
}

#[test]
fn a_server_is_called_silent_after_a_suspend_only_if_it_does_not_answer_then() {
    for answers in [true, false] {
        let (mut world, (sender, silences)) = (World::pair(|_| {}), std::sync::mpsc::channel());
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        let connection = world[CLIENT].endpoint.dial(dial, Box::new(Silences(sender))).unwrap();
        world.run_for(SECOND);
        world.lose(|_| true);
        connection.run(|turn| turn.ping()).unwrap();
        world.run_for(MS);
        suspend(&mut world, 3 * SECOND);
        world.lose(move |_| !answers);
        world.run_for(SECOND + RTT);
        assert_eq!(silences.try_iter().count(), usize::from(!answers));
    }
}

#[test]
fn a_plain_dial_outlives_a_suspend_that_is_longer_than_its_timeout() {
    for span in [12, 100].map(|it| it * SECOND) {
        let mut world = World::pair(|_| {});
        world[SERVER].set_admission(moorline_core::Admission::Retry);
        let client = world.dial();
        world.run_for(MS);
        suspend(&mut world, span);
        world.run_for(5 * SECOND);
        assert_eq!(client.error(), None, "a good handshake failed");
        assert!(client.log().established);
    }
}

#[test]
fn a_dial_to_a_dead_server_ends_although_it_is_suspended_again_and_again() {
    let mut world = World::pair(|_| {});
    world.lose(|_| true);
    let client = world.dial();
    for error in [None, Some(ConnectionError::HandshakeTimedOut)] {
        world.run_for(MS);
        suspend(&mut world, 12 * SECOND);
        world.run_for(MS);
        assert_eq!(client.error(), error);
    }
}

/// A dial by TCP on a path of 150 ms is suspended, and its ferry gives the tunnel up meanwhile.
fn sleep_in_a_dial_by_tcp(awake: Micros, asleep: Micros, dial: impl FnOnce(&mut World)) -> World {
    let mut world = World::pair(trust_ferry);
    let ferry = Ferry::new(&mut world);
    ferry.state().one_way = 75 * MS;
    dial(&mut world);
    ferry.run_for(&mut world, awake);
    world[CLIENT].paused = true;
    ferry.end_tunnels();
    ferry.run_for(&mut world, asleep);
    world[CLIENT].paused = false;
    ferry.run_for(&mut world, 6 * SECOND);
    world
}

#[test]
fn a_failover_that_sleeps_while_its_tunnel_opens_keeps_to_its_first_server() {
    for (awake, asleep) in [300, 450, 600, 750].into_iter().flat_map(|it| [6, 9, 12, 22].map(|s| (it, s))) {
        let mut world = sleep_in_a_dial_by_tcp(awake * MS, asleep * SECOND, |world| {
            let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
            dial_first_of_two(world, first);
        });
        assert_eq!(world[CLIENT].failures(), [], "{asleep} s from {awake} ms");
        assert!(is_at_first(&mut world), "{asleep} s from {awake} ms");
    }
}

/// Here the tunnel is lost as it is to a new address.
#[test]
fn a_failover_that_loses_its_tunnel_in_a_short_suspend_keeps_to_its_first_server() {
    for (awake, asleep) in [300, 450, 600, 750].into_iter().flat_map(|it| [3000, 4500].map(|ms| (it, ms))) {
        let mut world = sleep_in_a_dial_by_tcp(awake * MS, asleep * MS, |world| {
            let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
            dial_first_of_two(world, first);
        });
        assert!(is_at_first(&mut world), "it has given up its first server: {asleep} ms from {awake} ms");
    }
}

#[test]
fn a_plain_dial_by_tcp_outlives_a_suspend_that_ends_just_before_its_timeout() {
    for (awake, asleep) in [300, 450, 600, 750].into_iter().flat_map(|it| [8800, 9200, 9500].map(|ms| (it, ms))) {
        let mut client = None;
        let _world = sleep_in_a_dial_by_tcp(awake * MS, asleep * MS, |world| client = Some(world.dial()));
        let client = client.unwrap();
        assert!(client.error().is_none() && client.log().established, "{asleep} ms from {awake} ms");
    }
}

#[test]
fn a_failover_that_sleeps_in_each_dial_still_leaves_a_dead_server() {
    let mut world = World::pair(|_| {});
    let dead = world[SERVER].address;
    world.lose(move |it| it.to == dead);
    let first = Dial::new(world.client_tls(), dead, NAME);
    dial_first_of_two(&mut world, first);
    for _ in 0..2 {
        world.run_for(100 * MS);
        suspend(&mut world, 6 * SECOND);
        world.run_for(1600 * MS);
    }
    world.run_for(3 * RTT);
    assert_eq!((world[CLIENT].failures().len(), world[CLIENT].accepted().len()), (1, 1));
}

/// The last packets of its handshake are lost with its route, and until they are not it may not move.
#[test]
fn a_failover_whose_route_dies_as_its_handshake_ends_keeps_to_its_first_server() {
    for is_tcp in [true, false] {
        let mut world = World::pair(trust_ferry);
        let ferry = Ferry::new(&mut world);
        pass_udp(&mut world, move |_| !is_tcp);
        let first = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        dial_first_of_two(&mut world, first);
        while world[CLIENT].accepted().is_empty() {
            assert!(world.now < Instant(10 * SECOND));
            ferry.run_for(&mut world, MS);
        }
        ferry.state().is_cut_off = is_tcp;
        pass_udp(&mut world, move |_| is_tcp);
        ferry.run_for(&mut world, 8 * SECOND);
        assert!(is_at_first(&mut world), "it has skipped a healthy server: {is_tcp}");
    }
}

#[test]
fn but_leaves_one_that_never_confirms_a_handshake() {
    let mut world = World::pair(|_| {});
    let server = world[SERVER].address;
    world.lose(move |it| it.from == server && !it.has_level(Level::Initial));
    let first = Dial::new(world.client_tls(), server, NAME);
    dial_first_of_two(&mut world, first);
    assert!(!is_at_first(&mut world));
}
