//! Game loops that call `try_send` on all their streams once a frame.

use crate::harness::*;
use crate::race::{Way::*, *};

const SECONDS: u64 = 5;

fn bytes_of(one_way: Micros, kbit: u64, groups: &[(usize, Way, i8)]) -> Vec<usize> {
    let ways = Vec::from_iter(groups.iter().flat_map(|&(count, way, priority)| vec![(way, priority); count]));
    race_for(SECONDS, 32 << 20, one_way, kbit, &ways).iter().map(|got| got.bytes).collect()
}

#[test]
fn an_upload_that_outranks_a_tick_gets_as_much_as_one_that_does_not() {
    for frame in [16, 33] {
        let upload =
            |priority| bytes_of(10 * MS, 10_000, &[(1, Ticks(65_536, frame), priority), (1, Ticks(100, frame), 0)]);
        let (equal, higher) = (upload(0), upload(1));
        assert!(higher[0] >= equal[0] / 10 * 9 && higher[1] >= equal[1] / 10 * 9, "{higher:?} for {equal:?}");
    }
}

#[test]
#[should_panic(expected = "uploads with frames of")]
fn equal_uploads_share_evenly_however_long_a_frame_is() {
    for (count, frame, kbit) in [(8, 100, 5000), (30, 100, 5000), (120, 100, 10_000), (30, 50, 5000), (30, 500, 5000)] {
        let got = bytes_of(25 * MS, kbit, &[(count, Ticks(65_536, frame), 0)]);
        let (least, most) = (got.iter().min().unwrap(), got.iter().max().unwrap());
        assert!(*most < 3 * least, "{count} uploads with frames of {frame} ms got {least} to {most} bytes");
    }
}

#[test]
fn a_higher_priority_gets_more_than_crumbs_in_a_crowd() {
    let got = bytes_of(10 * MS, 20_000, &[(3, Ticks(65_536, 100), 1), (120, Ticks(65_536, 100), 0)]);
    let lower_mean = got[3..].iter().sum::<usize>() / 120;
    assert!(got[..3].iter().all(|&it| it > lower_mean), "{:?} for {lower_mean}", &got[..3]);
}

#[test]
#[should_panic(expected = "were outranked")]
fn higher_priorities_go_first_in_a_crowd_and_leave_it_a_share() {
    for (higher, lower, frame) in [(3, 120, 100), (3, 20, 100), (1, 60, 50), (1, 20, 100)] {
        for is_first in [true, false] {
            let mut groups = [(higher, Ticks(65_536, frame), 1), (lower, Ticks(65_536, frame), 0)];
            groups.rotate_left(usize::from(!is_first));
            let mut got = bytes_of(10 * MS, 20_000, &groups);
            got.rotate_left(if is_first { 0 } else { lower });
            let [high, low] = [&got[..higher], &got[higher..]].map(|it| it.iter().sum::<usize>());
            // One alone offers less than the path carries, so it is sometimes not in line.
            let is_first_served = if higher > 1 { high > 2 * low } else { high > low / 3 };
            assert!(is_first_served && low > high / 16, "some of {groups:?} were outranked: {high} and {low} bytes");
        }
    }
}

#[test]
fn a_higher_priority_whose_writes_are_taken_whole_keeps_its_room_from_those_that_are_polled_before_it() {
    for len in [10_000, 30_000, 50_000] {
        let got = bytes_of(10 * MS, 20_000, &[(4, Ticks(65_536, 100), 0), (1, Ticks(len, 100), 1)]);
        assert!(got[4] > len * SECONDS as usize * 10 / 8 * 7, "writes of {len} bytes: {got:?}");
    }
}

#[test]
#[should_panic(expected = "a poller stood still")]
fn lower_priorities_that_poll_move_beside_tasks_that_await() {
    let ways = [vec![(BULK, 1); 4], vec![(Ticks(65_536, 900), 0); 30]].concat();
    let longest = race_for(15, 32 << 20, 10 * MS, 20_000, &ways).iter().map(|got| got.longest_wait_ms).max();
    assert!(longest < Some(3000), "a poller stood still for {longest:?} ms");
}
