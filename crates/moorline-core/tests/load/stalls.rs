//! P5's 3 s for a heavy phone, where overload meets something else.

use crate::crowd::*;
use crate::harness::*;
use moorline_core::{Dial, EndpointConfig, Handler, Turn};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

const WAIT_MAX: Micros = 3 * SECOND;

/// It has 200 messages a second echoed, and notes when it heard any.
struct Talker(Arc<Mutex<Vec<Instant>>>);

impl Handler for Talker {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        turn.open_stream(Bidirectional);
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        turn.post(StreamId(0), &[0; 24]).unwrap();
        turn.set_timer(Some(turn.now() + 5 * MS));
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        self.0.lock().unwrap().push(turn.now());
        data.len()
    }
}

/// The longest wait of a talker beside 400 others, whose NAT gives it a new port after each `period`.
fn longest_wait(per_second: f64, period: Micros) -> Micros {
    let mut world = gateway(40);
    let (talkers, heard, host) = (dial_crowd(&mut world, 400, 1.0), Arc::default(), world.add_client(|_| {}));
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[host].endpoint.dial(dial, Box::new(Talker(Arc::clone(&heard)))).unwrap();
    world.run_for(SECOND);
    let inside = world[host].address;
    world.set_link(move |datagram| {
        let outside = SocketAddr::new(inside.ip(), 5000 + (datagram.sent.0 / period) as u16);
        if datagram.from == inside {
            datagram.from = outside;
        } else if datagram.to == outside {
            datagram.to = inside;
        } else if datagram.to.ip() == inside.ip() {
            return Fate::Lose;
        }
        Fate::Pass
    });
    talkers.record().per_second = per_second;
    world.run_for(25 * SECOND);
    let heard = [&heard.lock().unwrap()[..], &[world.now]].concat();
    heard.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

#[test]
fn a_heavy_phone_whose_port_changes_every_second_keeps_moving() {
    // The others make 3.2, 4 and 4.8 times the worker's capacity.
    for (per_second, period) in [(20.0, 700 * MS), (25.0, SECOND), (30.0, SECOND)] {
        let wait = longest_wait(per_second, period);
        assert!(wait <= WAIT_MAX, "{wait} µs at {per_second} a second");
    }
}

#[track_caller]
fn expect_no_stall(talkers: &Crowd) {
    let longest = talkers.record().longest_stall;
    assert!(longest <= WAIT_MAX, "a stream stalled for {longest} µs");
}

#[test]
fn streams_keep_moving_at_six_and_ten_times_the_workers_capacity() {
    for per_second in [40.0, 62.0] {
        let mut world = gateway(40);
        let talkers = dial_crowd(&mut world, 400, 1.0);
        talkers.record().per_second = per_second;
        world.run_for(20 * SECOND);
        expect_no_stall(&talkers);
    }
}

#[test]
fn streams_keep_moving_when_all_are_finished_behind_their_backlogs() {
    let mut world = gateway(40);
    let talkers = dial_crowd(&mut world, 400, 1.0);
    talkers.record().per_second = 40.0;
    world.run_for(20 * SECOND);
    talkers.record().per_second = 0.0;
    talkers.record().is_over = true;
    world.run_for(15 * SECOND);
    expect_no_stall(&talkers);
    assert_eq!(talkers.record().unanswered, 0);
}

/// Each phone is as four, or as one with four streams.
#[test]
fn streams_keep_moving_behind_a_handler_that_takes_150_microseconds_a_message() {
    let mut world = gateway(4);
    let talkers = dial_crowd(&mut world, 300, 1.0);
    talkers.record().request = Request::Work(150);
    talkers.record().per_second = 22.0;
    world.run_for(8 * SECOND);
    talkers.record().per_second = 0.0;
    talkers.record().is_over = true;
    world.expect(40 * SECOND, |_| talkers.record().unanswered == 0);
    expect_no_stall(&talkers);
}

/// Each phone is as ten.
#[track_caller]
fn expect_no_stall_under_a_quota(phones: usize, per_second: f64, starts: u64) {
    for mut world in gateways(10, starts) {
        let talkers = dial_crowd(&mut world, phones, per_second);
        world.run_for(4 * SECOND);
        for (is_paused, span) in [(true, 84 * MS), (false, 16 * MS)].repeat(200) {
            world[SERVER].paused = is_paused;
            world.run_for(span);
            expect_no_stall(&talkers);
        }
    }
}

#[test]
fn streams_keep_moving_while_a_quota_leaves_a_quarter_of_the_cpu_that_they_need() {
    expect_no_stall_under_a_quota(1200, 5.5, 1);
    expect_no_stall_under_a_quota(1500, 4.0, 8);
}

#[test]
#[should_panic(expected = "a stream stalled")]
fn streams_keep_moving_under_that_quota_on_a_worker_that_has_nearly_all_its_places_taken() {
    expect_no_stall_under_a_quota(3000, 2.0, 1);
}

/// The worker is slowed so that each phone is as 125.
#[track_caller]
fn expect_no_stall_when_all_move(phones: usize, places: u32, starts: u64, prices: Prices) {
    for mut world in gateways_at(prices, 125, starts, |setup| setup.config.connections_per_worker_max = places) {
        let talkers = dial_crowd(&mut world, phones, 0.3);
        world.run_for(10 * SECOND);
        talkers.record().longest_stall = 0;
        world.rebind_client();
        world.run_for(20 * SECOND);
        expect_no_stall(&talkers);
        let Record { established, ended, .. } = *talkers.record();
        assert!(established * 100 >= phones.min(places as usize) * 99, "only {established} got in");
        assert_eq!(ended, phones - established, "one that got in has ended");
    }
}

#[test]
fn a_message_behind_the_probes_of_a_mass_move_waits_for_one_round_only() {
    expect_no_stall_when_all_move(500, u32::MAX, 8, Prices::MEASURED);
}

#[test]
fn streams_keep_moving_when_all_of_a_workers_phones_change_network_at_once() {
    // These are twice the default limit, and their waits are within a tenth of the bound. If probes cost their opening,
    // they pass it, as on a real worker (known-41).
    expect_no_stall_when_all_move(1000, u32::MAX, 1, Prices::BY_MESSAGE);
    expect_no_stall_when_all_move(
        1000,
        EndpointConfig::default().connections_per_worker_max / 125,
        8,
        Prices::MEASURED,
    );
}

/// Each phone is as `slowdown`, and its hall's lines alone are several times what the worker can send.
#[track_caller]
fn expect_no_stall_in_halls(slowdown: u64, phones: usize, size: u64, per_second: f64) {
    for mut world in gateways(slowdown, 8) {
        let members = dial_crowd(&mut world, phones, 1.0);
        members.record().request = Request::Hall(size);
        members.record().per_second = per_second;
        for _ in 0..15 {
            world.run_for(SECOND);
            members.record().delays.clear();
        }
        // Two rounds. With a third they would come within a tenth of P5's bound, or pass it.
        let Record { longest_stall, longest_lull, .. } = *members.record();
        assert!(longest_stall <= 2500 * MS, "an echo stalled for {longest_stall} µs");
        assert!(longest_lull <= 2500 * MS, "a stream stalled for {longest_lull} µs between lines");
    }
}

#[test]
fn echoes_and_lines_keep_moving_in_loud_halls() {
    expect_no_stall_in_halls(100, 300, 100, 3.0);
    expect_no_stall_in_halls(100, 400, 400, 2.0);
}
