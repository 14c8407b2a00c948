//! Overload slows phones and never stalls them, and does not outlast its cause.

use crate::crowd::*;
use crate::harness::*;

#[track_caller]
fn expect_slowed_only(crowd: &Crowd) {
    let record = crowd.record();
    assert!(record.longest_stall < 3 * SECOND && record.ended == 0, "{} µs, {}", record.longest_stall, record.ended);
}

/// Everything that was owed has come `within` this, and delays are as before.
#[track_caller]
fn expect_normal(world: &mut World, crowd: &Crowd, within: Micros) {
    world.run_for(within);
    crowd.take_delay(1.0);
    world.run_for(SECOND);
    let delay = crowd.take_delay(0.99);
    assert!(delay < 10 * MS, "{delay} µs");
}

#[test]
fn at_four_times_capacity_every_stream_moves_and_all_is_normal_two_seconds_later() {
    let mut world = gateway(40);
    let (quiet, talkers) = (dial_crowd(&mut world, 20, 0.5), dial_crowd(&mut world, 100, 5.0));
    world.run_for(2 * SECOND);
    talkers.record().per_second = 100.0;
    world.run_for(60 * SECOND);
    talkers.record().per_second = 5.0;
    expect_normal(&mut world, &talkers, 2 * SECOND);
    [quiet, talkers].iter().for_each(expect_slowed_only);
}

#[test]
fn hundreds_of_slow_talkers_are_normal_two_seconds_after_four_times_capacity() {
    let mut world = gateway(40);
    let talkers = dial_crowd(&mut world, 400, 1.0);
    talkers.record().per_second = 25.0;
    world.run_for(20 * SECOND);
    talkers.record().per_second = 1.0;
    expect_normal(&mut world, &talkers, 2 * SECOND);
}

/// Returns how many of their messages are unanswered after 10 s at six times the capacity, and the gateway.
fn surge_on_a_path_of(round_trip: Micros) -> (u64, World) {
    let mut world = gateway(40);
    world.one_way = round_trip / 2;
    let talkers = dial_crowd(&mut world, 400, 1.0);
    world.run_for(SECOND);
    talkers.record().per_second = 37.5;
    world.run_for(10 * SECOND);
    expect_slowed_only(&talkers);
    (talkers.record().unanswered, world)
}

#[test]
fn six_times_the_capacity_is_answered_because_phones_repeat_what_was_dropped_in_full_packets() {
    let (unanswered, world) = surge_on_a_path_of(RTT);
    let held = world[SERVER].count(Metric::HeldBytes);
    assert!(unanswered < 150_000 / 10 && held < 400 * 4_000, "{unanswered} messages and {held} bytes wait");
}

/// A member is sent many times what it says. All of it has been paid for, so a turn that kept it back would save nothing.
#[test]
fn long_rounds_keep_back_none_of_what_small_rooms_have_relayed() {
    let mut world = gateway(40);
    let talkers = dial_crowd(&mut world, 400, 0.2);
    talkers.record().request = Request::Hall(8);
    world.run_for(SECOND);
    talkers.record().per_second = 10.0;
    world.run_for(8 * SECOND);
    expect_slowed_only(&talkers);
    let (heard, owed) = (talkers.record().delays.len(), 400 * 10 * 8 * (1 + 7 * 8));
    assert!(heard > owed * 2 / 3, "{heard} of {owed}");
}

/// Each ACK follows several messages that were already on their way.
#[test]
fn a_thinned_queue_keeps_the_acks_of_a_phone_that_is_far_away() {
    let (_, world) = surge_on_a_path_of(120 * MS);
    let [dropped, timeouts] = [Metric::DroppedOverload, Metric::ProbeTimeouts].map(|it| world[SERVER].count(it));
    assert!(dropped > 20_000 && timeouts < 40, "{dropped} were dropped, and {timeouts} probe timeouts fired");
}

#[test]
fn with_a_quarter_of_the_cpu_that_it_needs_every_stream_moves() {
    let mut world = gateway(10);
    let (quiet, players) = (dial_crowd(&mut world, 200, 0.5), dial_crowd(&mut world, 100, 20.0));
    world.run_for(2 * SECOND);
    world[SERVER].slowdown = 160;
    world.run_for(30 * SECOND);
    world[SERVER].slowdown = 10;
    expect_normal(&mut world, &players, 2 * SECOND);
    [quiet, players].iter().for_each(expect_slowed_only);
}

#[test]
fn a_worker_at_six_times_its_capacity_still_hears_quiet_clients_and_those_that_move() {
    gateways(10, 8).for_each(expect_to_be_heard_beside_hogs);
}

fn expect_to_be_heard_beside_hogs(mut world: World) {
    let (quiet, hogs) = (dial_crowd(&mut world, 20, 2.0), dial_crowd(&mut world, 400, 0.0));
    hogs.record().per_second = 150.0;
    world.run_for(3 * SECOND);
    quiet.take_delay(1.0);
    world.run_for(2 * SECOND);
    let delay = quiet.take_delay(0.9);
    assert!(delay < RTT, "{delay} µs");
    expect_slowed_only(&hogs);

    world[CLIENT].address = world.new_address();
    world.expect(3 * SECOND, |world| world[SERVER].count(Metric::PathChanges) == 420);
    world.run_for(2 * SECOND);
    expect_slowed_only(&quiet);
    // A change of network takes a heavy phone several turns.
    assert!(hogs.record().ended == 0 && hogs.take_delay(1.0) > 0);
}

#[test]
fn it_recovers_from_everybody_changing_network_at_once() {
    let mut world = gateway(20);
    let phones = dial_crowd(&mut world, 500, 2.0);
    world.run_for(3 * SECOND);
    world.rebind_client();
    expect_normal(&mut world, &phones, 3 * SECOND);
    expect_slowed_only(&phones);
    assert_eq!(world[SERVER].count(Metric::PathChanges), 500);
}

#[test]
fn messages_that_waited_in_the_socket_through_a_stall_share_a_reply_and_turn_nobody_away() {
    let mut world = gateway(1);
    let phones = dial_crowd(&mut world, 20, 100.0);
    world[SERVER].paused = true;
    world.run_for(300 * MS);
    let sent = world[SERVER].count(Metric::DatagramsSent);
    world[SERVER].paused = false;
    world.run_for(3 * MS);
    assert!((20..60).contains(&(world[SERVER].count(Metric::DatagramsSent) - sent)));
    assert_eq!(dial_crowd(&mut world, 5, 1.0).record().established, 5);
    expect_normal(&mut world, &phones, 0);
}

#[test]
fn a_worker_that_is_full_of_new_handshakes_reports_that_as_load() {
    let mut world = gateway(40);
    (0..300).for_each(|_| _ = world.dial());
    world.run_for(500 * MS);
    assert!(world[SERVER].partition(0).handshakes_waiting() > 0);
    let load = world[SERVER].count(Metric::LoadPermille);
    assert!(load > 900, "{load}");
}
