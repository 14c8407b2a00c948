//! The seeds that every change must pass.

use moorline_sim::cluster::groups::Mode;
use moorline_sim::{Report, run_crowd, run_groups, run_knot, run_room, run_seed};
use rayon::prelude::*;
use std::process::Command;

fn run_and_pass(seeds: Vec<u64>) -> Vec<Report> {
    let reports: Vec<_> = seeds.par_iter().map(|&seed| run_seed(seed, false)).collect();
    let failure = |(seed, report): (&u64, &Report)| Some(format!("seed {seed}: {}", report.violation.as_ref()?));
    let failures: Vec<_> = seeds.iter().zip(&reports).filter_map(failure).collect();
    assert!(failures.is_empty(), "replay with `moorline-sim --seed N`:\n{}", failures.join("\n"));
    reports
}

#[test]
fn a_fixed_set_of_seeds_keeps_every_promise_and_reaches_the_rare_events() {
    let reports = run_and_pass((0..1000).collect());
    let events = [
        "judged: a send against P1's deadline",
        "judged: progress of waiting data",
        "judged: the repair of a loss",
        "judged: an unharmed packet was decrypted",
        "judged: a reset owed after a restart",
        "judged: stream bytes sent again",
        "judged: a dropped reader's stop",
        "a stream was read to nowhere",
        "judged: a drain's notice",
        "judged: a stream that a drain cut at its time",
        "judged: a lasting stream in a drain",
        "judged: a reader near its receive rate",
        "empty send",
        "FIN alone",
        "asked for fewer ACKs",
        "asked for prompt ACKs again",
        "forged reset",
        "ended by reset",
        "ended by timeout",
        "blocked on stream credit",
        "blocked on stream slots",
        "partition_moves_total",
        "key_updates_total",
        "id_reissues_total",
        "path_changes_total",
        "envelopes_opened_total",
        "retries_sent_total",
        "handshakes_refused_total",
        "stream_overflows_total",
        "datagrams_deferred_total",
        "probed before spending an ID",
        "more stops than go ahead of an ACK",
        "judged: a packet that had waited for a stop's ACK",
    ];
    for event in events {
        let is_reached = reports.iter().any(|report| report.reached.get(event).is_some_and(|&times| times > 0));
        assert!(is_reached, "no seed reached {event:?}");
    }
}

/// A full socket drops the phone's message, and the one probe that gets through does not repeat it.
#[test]
#[should_panic(expected = "P5 starved")]
fn a_message_that_a_full_socket_drops_in_a_mass_move_is_answered_within_three_seconds() {
    run_crowd(179952400100795).violation.inspect(|violation| panic!("{violation}"));
}

#[test]
#[should_panic(expected = "P5 starved")]
fn so_is_one_in_another_such_crowd() {
    run_crowd(842961284003).violation.inspect(|violation| panic!("{violation}"));
}

/// A gateway with a copy of every shard kept the spare places of all their tables.
#[test]
fn logs_with_no_room_keep_only_small_tables() {
    for (mode, seed) in
        [(Mode::Mixed, 11931140900098), (Mode::OneFault, 179959490000062), (Mode::TwoFaults, 179959490000995)]
    {
        run_groups(mode, seed).violation.inspect(|violation| panic!("{violation}"));
    }
}

/// The receiver refuses packets, so the sender's window shrinks to two, and its other streams' repairs fill those.
#[test]
#[should_panic(expected = "P5 progress")]
fn every_stream_moves_under_a_receive_rate_while_memory_is_short() {
    run_and_pass([6757, 11060, 16910, 23085].map(|seed| 179_959_600_000_000 + seed).into());
}

/// Its `close_timeout` is over two hours, and its idle timeout 4 s.
#[test]
#[should_panic(expected = "P5 leak")]
fn an_aborted_connection_is_freed_once_its_peer_must_have_timed_out() {
    run_and_pass(vec![179_959_600_001_130]);
}

#[test]
fn crowds_of_each_kind_keep_the_bounds_on_overload() {
    let reports: Vec<_> = (0..12).into_par_iter().map(run_crowd).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "replay with `moorline-sim --crowd --seed {seed}`:\n{}", report.trace);
    }
    for event in [
        "judged: a download beside its equals",
        "judged: a member's FIN",
        "judged: a recovery",
        "datagrams_dropped_total{cause=\"overload\"}",
    ] {
        assert!(reports.iter().any(|report| report.reached.get(event) > Some(&0)), "no crowd reached {event:?}");
    }
}

#[test]
fn rooms_keep_every_promise_to_each_member() {
    let reports: Vec<_> = (0..200).into_par_iter().map(run_room).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "replay with `moorline-sim --room --seed {seed}`:\n{}", report.trace);
    }
    for event in ["a full group", "judged: a member's reset", "judged: a close of a member's connection"] {
        assert!(reports.iter().any(|report| report.reached.get(event) > Some(&0)), "no room reached {event:?}");
    }
}

#[test]
fn no_order_of_last_calls_has_two_ends_wait_for_each_other() {
    (0..1000).into_par_iter().for_each(|seed| {
        let report = run_knot(seed);
        assert_eq!(report.violation, None, "replay with `moorline-sim --knots --seed {seed}`:\n{}", report.trace);
    });
}

/// Its room says nine tenths of what a member's window carries. A change to the transport may make the seed another run.
#[test]
fn an_eager_member_whose_window_is_just_wide_enough_for_a_busy_room_is_not_reset() {
    assert_eq!(run_room(1978).violation, None);
}

/// A phone's only close is lost, and its room is then quiet for longer than the closing period.
#[test]
fn what_a_gateway_owes_a_phone_whose_close_it_missed_is_freed_by_the_idle_timeout() {
    assert_eq!(run_room(8_100_001_625).violation, None);
}

/// A window is cut while its flight waits in a paused gateway's socket, and a probe then gives up all that is beyond it.
/// A change to the transport may make the seed another run.
#[test]
fn a_probe_does_not_have_a_quarter_of_a_late_flight_sent_again() {
    run_and_pass(vec![179_947_897_700_437]);
}

#[test]
fn a_pause_is_no_round_trip_for_a_connection_that_then_changes_worker() {
    run_and_pass(vec![179_947_939_100_896]);
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed_seeds.txt").lines().filter(|line| !line.starts_with('#'));
    run_and_pass(lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap()).collect());
}

#[test]
fn a_seed_repeats_exactly_whether_or_not_it_is_traced() {
    (0..100).into_par_iter().for_each(|seed| {
        let (first, second) = (run_seed(seed, true), run_seed(seed, true));
        assert_eq!(first.trace.lines().zip(second.trace.lines()).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(first.trace.len(), second.trace.len(), "seed {seed}");
        assert_eq!(run_seed(seed, false), Report { trace: String::new(), ..first }, "seed {seed}");
    });
}

#[test]
fn the_program_replays_a_seed_as_the_library_does_and_refuses_an_empty_range() {
    let run = |arguments: [&str; 2]| patience::output(Command::new(env!("CARGO_BIN_EXE_moorline-sim")).args(arguments));
    let replay = run(["--seed", "7"]);
    assert!(replay.status.success());
    assert_eq!(String::from_utf8(replay.stdout).unwrap(), run_seed(7, true).trace + "seed 7 passed\n");
    assert!(String::from_utf8(run(["--seeds", "3..8"]).stdout).unwrap().contains("5 passed and 0 failed"));
    assert_eq!(run(["--seeds", "8..3"]).status.code(), Some(2));
}

#[test]
fn a_member_that_is_far_behind_its_room_is_reset() {
    assert_eq!(run_room(179950450700044).violation, None);
}

/// Three members on lossy paths, and a slow gateway that holds 55% of its budget. It is not traced.
#[test]
#[should_panic(expected = "the gateway still holds")]
fn a_room_that_all_have_left_holds_nothing() {
    run_room(1799598090).violation.inspect(|violation| panic!("{violation}"));
}
