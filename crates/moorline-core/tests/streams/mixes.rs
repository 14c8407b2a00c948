//! One stream of each kind and priority, beside each of many crowds of siblings, on several paths.

use crate::harness::*;
use crate::race::{Way::*, *};

/// The connection's window, the delay one way, and kbit/s.
type Path = (u32, Micros, u64);

const PATHS: [Path; 4] =
    [(32 << 20, 20 * MS, 2000), (32 << 20, 2 * MS, 1000), (32 << 20, 40 * MS, 10_000), (8000, 10 * MS, 10_000)];

const PROBES: [Way; 14] = [
    Posts(200, 16),
    Posts(1000, 50),
    LatePosts(200, 16),
    LatePosts(1000, 16),
    Posts(2000, 100),
    Writes(200, 16),
    Writes(2000, 100),
    Publishes(200, 16),
    Publishes(2000, 100),
    Ticks(200, 16),
    Ticks(65_536, 100),
    Fitful(30),
    BULK,
    Post,
];

const CROWDS: [&[(usize, Way)]; 13] = [
    &[(8, BULK)],
    &[(40, BULK)],
    &[(4, Post), (4, Handler)],
    &[(8, Task(1000, 0))],
    &[(1, BULK), (30, Messages(1000, 100))],
    &[(4, Posts(1000, 16)), (4, BULK)],
    &[(1, Posts(1000, 4)), (8, BULK)],
    &[(100, Posts(30, 10))],
    &[(1, BULK), (30, Ticks(2000, 250))],
    &[(2, BULK), (60, Impatient(4000, 500))],
    &[(1, BULK), (10, Requests(1000))],
    &[(20, Pieces(1000)), (2, BULK)],
    &[(6, Publishes(1000, 30)), (2, Post)],
];

type Mix = (Path, &'static [(usize, Way)], (Way, i8));

fn mixes() -> impl Iterator<Item = Mix> {
    let probes = || PROBES.into_iter().flat_map(|way| [0, 1, -1].map(|priority| (way, priority)));
    let scenes = PATHS.into_iter().flat_map(|path| CROWDS.map(|crowd| (path, crowd)));
    scenes.flat_map(move |(path, crowd)| probes().map(move |probe| (path, crowd, probe)))
}

/// What the one stream got, and then each of the crowd.
fn play(((window, one_way, kbit), crowd, probe): Mix) -> Vec<Got> {
    race_under(window, one_way, kbit, &[vec![probe], equals(crowd)].concat())
}

/// Eleven is prime to the tables' lengths, so the sample has every path, crowd, kind and priority.
#[test]
fn a_stream_of_any_kind_moves_beside_any_crowd() {
    for mix @ (_, _, (way, priority)) in mixes().step_by(11) {
        let got = play(mix)[0];
        let wait_max = if priority > 0 { 600 } else { 3000 };
        assert!(got.longest_wait_ms < wait_max || got.is_reset, "{mix:?}: {got:?}");
        if let (Posts(200, _) | LatePosts(200, _) | Writes(200, _) | Publishes(200, _), 1) = (way, priority) {
            assert!(got.bytes > 45_000, "a tick of 62,500 bytes was outranked in {mix:?}: {got:?}");
        }
    }
}

#[test]
fn a_poller_of_large_pieces_moves_beside_abandoned_sends() {
    let got = play((PATHS[3], CROWDS[9], (Ticks(65_536, 100), -1)))[0];
    assert!(got.longest_wait_ms < 3000, "it starves: {got:?}");
}

/// They all poll at the same instant, beside a download.
#[track_caller]
fn expect_pollers_to_move((window, one_way, kbit): Path) {
    for (count, period) in [(60, 900), (300, 16), (300, 250), (300, 900)] {
        let got = race_for(15, window, one_way, kbit, &equals(&[(count, Ticks(4000, period)), (1, Post)]));
        let longest = got.iter().map(|it| it.longest_wait_ms).max().unwrap();
        assert!(longest < 3000, "one of {count} that poll every {period} ms waited {longest} ms");
    }
}

#[test]
fn hundreds_of_pollers_move_on_a_full_path() {
    PATHS[..3].iter().copied().for_each(expect_pollers_to_move);
}

#[test]
fn hundreds_of_pollers_move_under_a_small_window() {
    expect_pollers_to_move(PATHS[3]);
}

#[test]
fn the_room_that_is_kept_for_hundreds_of_pollers_stops_no_other_stream() {
    for (window, one_way, kbit) in PATHS {
        let ways = equals(&[(1, Posts(200, 16)), (1, BULK), (900, Ticks(4000, 900))]);
        let got = race_for(8, window, one_way, kbit, &ways);
        assert!(got[..2].iter().all(|it| it.longest_wait_ms < 3000 && !it.is_reset), "{:?}", &got[..2]);
    }
}
