//! Congestion control on mobile paths. Time is virtual, so every figure is exact for its seed.

use moorline_core::CongestionControl::{self, Cubic, Keel};
use moorline_core::Micros;
use moorline_sim::grid::{Flow, Path, Rate, Run, Transfer, run};
use moorline_sim::world::{MS, SECOND};

fn alone(path: Path, control: CongestionControl, seconds: u64) -> Run {
    let run = run(path, &[Flow::new(control, 1)], seconds, 1);
    assert_eq!(run.outcomes[0].error, None);
    run
}

fn transfers(starts_s: &[u64], len: usize) -> Flow {
    let transfers = starts_s.iter().map(|start| Transfer { span: start * SECOND..Micros::MAX, len }).collect();
    Flow { transfers, ..Flow::new(Keel, 1) }
}

#[test]
fn ticks_do_not_wait_behind_a_download_or_an_upload_in_a_deep_buffer() {
    let path = Path::new(4.0, 40, 2000);
    assert!(alone(path, Cubic, 15).tick_ms(0, 1..13, 0.5) > 1000.0);
    for is_upload in [false, true] {
        let run = run(path, &[Flow { is_upload, ..Flow::new(Keel, 1) }], 15, 1);
        let (used, p50, p99) = (run.share(0, 1..15), run.tick_ms(0, 1..14, 0.5), run.tick_ms(0, 1..14, 0.99));
        assert!(used > 0.9 && p50 < 25.0 && p99 < 70.0, "{used} of the link, {p50} and {p99} ms");
    }
}

#[test]
fn a_radios_loss_is_not_congestion_even_with_acks_in_clumps() {
    for (loss, aggregation) in [(0.01, 0), (0.03, 0), (0.05, 0), (0.01, 50 * MS), (0.03, 50 * MS)] {
        let path = Path { loss, aggregation, ..Path::new(10.0, 80, 200) };
        let [keel, cubic] = [Keel, Cubic].map(|control| alone(path, control, 15).share(0, 1..15));
        assert!(keel > 0.7 && keel > cubic, "{keel} against {cubic} at {loss}");
    }
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    for buffer_ms in [20, 500] {
        let used = alone(Path { jitter: 40 * MS, ..Path::new(10.0, 40, buffer_ms) }, Keel, 20).share(0, 1..20);
        assert!(used > 0.6, "{used}");
    }
}

#[test]
fn a_lone_flow_loses_little_in_a_buffer_of_six_packets() {
    for rtt_ms in [10, 100] {
        let run = alone(Path::new(4.0, rtt_ms, 18), Keel, 20);
        assert!(run.outcomes[0].loss < 0.03 && run.share(0, 1..20) > 0.85, "{}", run.outcomes[0].loss);
    }
}

/// The first Initial is late, and so is repeated needlessly.
#[test]
fn a_slow_handshake_and_a_few_messages_are_not_taken_for_a_full_pipe() {
    let path = Path { handshake_delay: 1100 * MS, ..Path::new(10.0, 30, 200) };
    let flow = Flow { age: 3 * SECOND, ..Flow::new(Keel, 3) };
    let used = run(path, &[flow], 6, 1).share(0, 4..6);
    assert!(used > 0.9, "{used}");
}

#[test]
fn a_download_after_ten_minutes_of_ticks_is_as_fast_as_the_first() {
    let run = run(Path::new(10.0, 60, 500), &[transfers(&[1, 605], 2_000_000)], 610, 1);
    let [first, second] = run.outcomes[0].finished[..] else { panic!("both finish") };
    assert!(second - 605 * SECOND < (first - SECOND) * 11 / 10, "{first} and {second}");
    assert!(run.tick_ms(0, 4..604, 1.0) < 2.0, "no tick waits for the pacer");
}

#[test]
fn a_round_trip_that_triples_is_not_taken_for_a_queue_for_good() {
    let run = alone(Path { detour: (30 * SECOND, 80 * MS), ..Path::new(4.0, 40, 1000) }, Keel, 60);
    let (used, worst) = (run.share(0, 35..60), run.tick_ms(0, 1..59, 1.0));
    assert!(used > 0.85 && worst < 120.0 + 50.0, "{used} of the link, and a tick took {worst} ms");
}

#[test]
fn a_round_trip_far_below_a_timers_tick_neither_slows_a_download_nor_overruns_a_link() {
    let fast = Path { rtt: 50, ..Path::new(400.0, 0, 5) };
    let [keel, cubic] = [Keel, Cubic].map(|control| alone(fast, control, 4));
    assert!(keel.share(0, 1..4) > 0.95 * cubic.share(0, 1..4) && keel.share(0, 3..4) > 0.95 * keel.share(0, 1..2));

    let slow = alone(Path { rtt: 50, ..Path::new(10.0, 0, 200) }, Keel, 10);
    assert!(slow.share(0, 1..10) > 0.9 && slow.outcomes[0].loss == 0.0 && slow.tick_ms(0, 1..9, 0.99) < 50.0);
}

#[test]
fn the_queue_drains_within_seconds_when_the_link_falls_to_a_tenth() {
    let run = alone(Path { rate: Rate::Falls(5 * SECOND, 0.1), ..Path::new(20.0, 40, 200) }, Keel, 20);
    let (used, p99, loss) = (run.share(0, 10..20), run.tick_ms(0, 9..19, 0.99), run.outcomes[0].loss);
    assert!(used > 0.8 && p99 < 100.0 && loss < 0.01, "{used} of the link, {p99} ms, {loss} lost");
}

#[test]
fn beside_cubic_it_gets_a_fifth_to_three_quarters_whichever_starts_first() {
    for buffer_ms in [20, 100, 500] {
        for (ours, [first, second]) in [(0, [Keel, Cubic]), (1, [Cubic, Keel])] {
            let run = run(Path::new(4.0, 40, buffer_ms), &[Flow::new(first, 1), Flow::new(second, 11)], 90, 1);
            let share = run.share(ours, 30..90) / (run.share(0, 30..90) + run.share(1, 30..90));
            assert!((0.2..0.75).contains(&share), "{share} as flow {ours} with {buffer_ms} ms");
        }
    }
}

#[test]
fn its_own_flows_share_evenly_and_keep_the_queue_short_though_their_clocks_differ() {
    let flow = |(start, lag_ms): (u64, u64)| Flow { clock_lag: lag_ms * MS, ..Flow::new(Keel, start) };
    let flows = [(1, 0), (6, 50), (11, 17), (16, 33)].map(flow);
    let run = run(Path::new(8.0, 40, 2000), &flows, 90, 1);
    let (index, p50) = (run.fairness(30..90), run.tick_ms(0, 30..89, 0.5));
    assert!(index > 0.9 && p50 < 60.0, "Jain's index is {index}, and the median tick takes {p50} ms");
}

/// The rival's queue is short beside the round trip, or the flow that comes late has never seen the path empty.
#[test]
fn it_gets_its_fifth_beside_cubic_on_a_long_path_and_when_it_joins_a_full_buffer() {
    for (path, seed) in [(Path::new(20.0, 300, 100), 1), (Path::new(20.0, 300, 100), 2), (Path::new(4.0, 100, 500), 1)]
    {
        let run = run(path, &[Flow::new(Cubic, 1), Flow::new(Keel, 11)], 90, seed);
        let share = run.share(1, 30..90) / (run.share(0, 30..90) + run.share(1, 30..90));
        assert!((0.25..0.75).contains(&share), "{share} on {path:?}");
    }
}

/// Jitter is foreign delay that never goes, and must not keep the contest alive.
#[test]
fn the_queue_is_short_again_soon_after_a_rival_has_left() {
    for jitter in [0, 10 * MS, 40 * MS] {
        let mut rival = Flow::new(Cubic, 1);
        rival.transfers[0].span.end = 30 * SECOND;
        let run = run(Path { jitter, ..Path::new(4.0, 40, 1000) }, &[Flow::new(Keel, 1), rival], 90, 1);
        let (used, p50) = (run.share(0, 60..90), run.tick_ms(0, 60..89, 0.5));
        assert!(used > 0.8 && p50 < 40.0 + (jitter / MS) as f64, "{used} of the link and {p50} ms at {jitter}");
    }
}

#[test]
fn flows_of_a_few_packets_each_share_evenly() {
    for (starts, seed) in [&[1, 11][..], &[1, 6, 11, 16]].into_iter().flat_map(|it| (1..=6).map(move |seed| (it, seed)))
    {
        let flows = Vec::from_iter(starts.iter().map(|&start| Flow::new(Keel, start)));
        let index = run(Path::new(1.0, 300, 2000), &flows, 120, seed).fairness(30..120);
        assert!(index > 0.9, "{index} among {starts:?} with seed {seed}");
    }
}
