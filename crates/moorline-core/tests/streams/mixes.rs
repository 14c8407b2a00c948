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

/// A line for each mix, to compare before and after a change to the turns.
#[test]
#[ignore = "it takes minutes, and only prints"]
fn print_every_mix() {
    let mixes = PATHS.into_iter().flat_map(|path| CROWDS.map(|crowd| (path, crowd)));
    let mixes = Vec::from_iter(mixes.flat_map(|(path, crowd)| {
        PROBES.into_iter().flat_map(move |way| [0, 1, -1].map(|priority| (path, crowd, (way, priority))))
    }));
    std::thread::scope(|scope| {
        for thread in 0..6 {
            let mixes = mixes.iter().skip(thread).step_by(6);
            scope.spawn(move || {
                for &(path @ (window, one_way, kbit), crowd, probe) in mixes {
                    let got = race_under(window, one_way, kbit, &[vec![probe], equals(crowd)].concat());
                    let (Got { bytes, longest_wait_ms, behind_max, is_reset }, mut rest) = (got[0], &got[1..]);
                    let mut line =
                        format!("{path:?}|{crowd:?}|{probe:?}|{bytes} {longest_wait_ms} {behind_max} {is_reset}");
                    for &(count, _) in crowd {
                        let alike = rest.split_off(..count).unwrap();
                        let bytes = || alike.iter().map(|it| it.bytes);
                        let wait = alike.iter().map(|it| it.longest_wait_ms).max().unwrap();
                        line += &format!(
                            "|{} {wait} {} {}",
                            bytes().min().unwrap(),
                            bytes().max().unwrap(),
                            bytes().sum::<usize>()
                        );
                    }
                    println!("{line}");
                }
            });
        }
    });
}
