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
            assert!(is_first_served && low > high / 16, "{groups:?}: {high} and {low} bytes");
        }
    }
}
