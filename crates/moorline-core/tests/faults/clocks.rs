//! Suspend and clocks.

use crate::harness::*;
use moorline_core::SendError;

/// Fault: asleep past the idle timeout (RFC 9000 10.1).
#[test]
fn a_client_that_slept_past_the_idle_timeout_reports_it_before_taking_a_write() {
    for packet_waits in [false, true] {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&client);
        let mut writer = world.turn(&client, move |turn| turn.writer(stream)).unwrap();
        world[CLIENT].paused = true;
        if packet_waits {
            world.turn(&server, |turn| turn.ping());
            world.run_for(RTT);
        }
        world.lose(|_| true);
        world.run_for(600 * SECOND);

        world[CLIENT].paused = false;
        world.run_for(0);
        assert_eq!(client.error(), Some(ConnectionError::TimedOut), "a packet waits: {packet_waits}");
        assert_eq!(writer.try_send(b"late"), Err(SendError::Connection(ConnectionError::TimedOut)));
    }
}

/// Fault: asleep past the idle timeout (RFC 9000 10.1).
#[test]
fn a_write_that_is_the_first_thing_to_happen_after_a_long_sleep_fails_at_once_and_never_leaves() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&client);
    let mut writer = world.turn(&client, move |turn| turn.writer(stream)).unwrap();
    world[CLIENT].paused = true;
    world.lose(|_| true);
    world.run_for(600 * SECOND);
    assert_eq!(server.error(), Some(ConnectionError::TimedOut));
    world.wire.clear();

    // The worker has not seen the time yet, so its offer still stands.
    assert_eq!(writer.try_send(b"late"), Ok(4));
    world[CLIENT].paused = false;
    world.run_for(0);

    assert_eq!(writer.try_send(b"later"), Err(SendError::Connection(ConnectionError::TimedOut)));
    assert!(world.wire.is_empty());
}

/// Fault: time out of order.
#[test]
fn an_acknowledgement_stamped_before_its_packet_gives_no_rtt_sample() {
    let (mut world, client, server) = World::connected(|_| {});
    let before = world.stats(&client);
    let stream = world.upload(&client, 100);
    world[CLIENT].clock_lag = 500 * MS;
    world.expect(3 * RTT, |_| client.send_end(stream) == Some(Ok(())));
    let after = world.stats(&client);
    assert_eq!((after.rtt, after.rtt_min), (before.rtt, before.rtt_min));

    world[CLIENT].clock_lag = 0;
    world.expect_working(&client, &server);
}

/// Fault: time out of order.
#[test]
fn steps_of_the_wall_clock_disturb_neither_timers_nor_reset_tokens() {
    for step_s in [-86_400, 86_400] {
        let (mut world, client, server) = World::connected(|_| {});
        let due = world.now + SECOND;
        world.turn(&server, move |turn| turn.set_timer(Some(due)));
        world[SERVER].unix_origin_s = world[SERVER].unix_origin_s.saturating_add_signed(step_s);
        world.expect_working(&client, &server);
        world.expect(2 * SECOND, |_| !server.log().timers.is_empty());
        assert!((due..due + 2 * MS).contains(&world.now));

        world.restart_server(|_| {});
        world.turn(&client, |turn| turn.ping());
        world.expect(RTT, |_| client.error() == Some(ConnectionError::Reset));
    }
}

#[test]
fn a_pause_that_holds_up_the_finished_is_not_taken_for_the_round_trip() {
    let mut world = World::pair(|_| {});
    let client = world.dial();
    world.run_for(RTT);
    world[SERVER].paused = true;
    world.run_for(2 * SECOND);
    world[SERVER].paused = false;
    world.set_link(|_| Fate::Lose);
    world.run_for(600 * MS);
    world.heal();
    world.expect(SECOND, |_| client.log().confirmed);
    world.run_for(SECOND);
    let server = world[SERVER].accepted().remove(0);
    assert!(world.stats(&server).rtt.as_micros() < 2 * RTT as u128);
}

#[test]
fn a_worker_that_sleeps_through_a_long_round_trip_still_measures_it() {
    let mut world = World::pair(|_| {});
    world.set_link(|_| Fate::Delay(300 * MS));
    world.dial();
    world.run_for(3 * SECOND);
    let server = world[SERVER].accepted().remove(0);
    assert!((600..700).contains(&world.stats(&server).rtt.as_millis()));
}

/// The scheduler would take the worker's sleep for the wait of what the audit has queued, and so for an overload.
#[test]
fn an_audit_between_steps_does_not_make_an_idle_worker_seem_behind() {
    let (mut world, client, server) = World::connected(|_| {});
    server.connection.move_to(0).unwrap();
    world.quieten();
    world.treat(1, Fate::Hold, |_| true);
    world.turn(&client, |turn| turn.ping());
    world.run_for(MS);
    let ping = world.held.pop().unwrap();
    world.lose(|_| true);
    world.run_for(700 * MS);

    server.connection.run(|_| {}).unwrap();
    let now = world.now;
    assert_eq!(world[SERVER].partition(0).audit_all(now), 0);
    world.deliver(ping);
    assert_eq!(world[SERVER].count(Metric::DatagramsDeferred), 0);
}

/// The worker wakes after both are due. A send in that call would be accepted, and the connection would then end.
#[test]
fn a_timer_that_was_due_just_before_the_idle_timeout_is_not_served_after_it() {
    let (mut world, client, _) = World::connected(|config| config.transport.keep_alive = None);
    world.lose(|_| true);
    world.turn(&client, |turn| turn.set_timer(Some(turn.now() + 29 * SECOND)));
    world[CLIENT].paused = true;
    world.run_for(31 * SECOND);
    world[CLIENT].paused = false;
    world.run_for(0);
    assert_eq!(client.error(), Some(ConnectionError::TimedOut));
    assert!(client.log().timers.is_empty(), "the timer was served");
}

/// The first probe timeout is 1.5 s at most, so a probe leaves before the ACK has come.
#[test]
fn an_idle_connection_goes_quiet_on_a_round_trip_of_two_seconds() {
    let (mut world, client, _) = World::connected(|config| config.transport.keep_alive = None);
    world.set_link(|_| Fate::Delay(SECOND));
    world.turn(&client, |turn| turn.ping());
    world.run_for(20 * SECOND);
    world.wire.clear();
    world.run_for(5 * SECOND);
    assert!(world.wire.is_empty(), "it never goes quiet");
}

/// The response is read just after the pause, as when another worker passes it on, so no socket shows its wait.
#[test]
fn a_pause_that_holds_up_a_path_response_is_not_taken_for_the_new_paths_round_trip() {
    let (mut world, client, server) = World::connected(|_| {});
    world.treat(usize::MAX, Fate::Hold, |datagram| datagram.has(|frame| matches!(frame, Frame::PathResponse(_))));
    world[CLIENT].address = world.new_address();
    world.turn(&client, |turn| turn.ping());
    world.expect(SECOND, |world| !world.held.is_empty());
    world.lose(|_| true);
    world[SERVER].paused = true;
    world.run_for(2 * SECOND);
    world[SERVER].paused = false;
    world.run_for(MS);
    let response = world.held.remove(0);
    world.deliver(response);
    assert_eq!(server.log().paths.len(), 1);
    let rtt = world.stats(&server).rtt;
    assert!(rtt.as_micros() < 2 * RTT as u128, "{rtt:?}");
}
