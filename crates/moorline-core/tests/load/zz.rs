
use crate::crowd::*;
use crate::harness::*;
fn env(n: &str, d: u64) -> u64 { std::env::var(n).map_or(d, |s| s.parse().unwrap()) }
#[test]
fn zz() {
    let mut world = gateway_with_setup(40, |s| s.config.memory_budget = env("B", 1 << 30));
    world.run_for(env("SH", 0));
    let n = env("N", 400);
    let calm = if env("B", 0) > 0 { 0.0 } else { 400.0 / n as f64 };
    let talkers = dial_crowd(&mut world, n as usize, calm);
    talkers.record().per_second = env("R", 25) as f64 * 400.0 / n as f64;
    let mut last = [0; 4];
    let v = env("V", 0) > 0;
    let mut peak = 0; let mut total = [0; 4];
    for i in 0..env("T", 20) {
        world.run_for(SECOND);
        let n = [world[CLIENT].count(Metric::DatagramsSent), world[SERVER].count(Metric::DatagramsSent), talkers.record().delays.len() as u64, world[SERVER].count(Metric::DroppedOverload)];
        let r = talkers.record();
        if v { println!("{i} in/out/echo/drop {:?} owed {} held {} stall {}", [0, 1, 2, 3].map(|k| n[k] - last[k]), r.unanswered, world[SERVER].count(Metric::HeldBytes), r.longest_stall / 1000); }
        last = n; peak = peak.max(world[SERVER].count(Metric::HeldBytes) >> 10);
        total = n.map(|n| n / (i + 1));
    }
    let (owed, stall) = { let r = talkers.record(); (r.unanswered, r.longest_stall) };
    talkers.record().per_second = 400.0 / n as f64;
    talkers.record().delays.clear();
    let mut bins = vec![];
    for _ in 0..100 {
        world.run_for(100 * MS);
        bins.push(std::mem::take(&mut talkers.record().delays));
        if v && bins.len() < 40 { print!("{} ", talkers.record().unanswered); }
    }
    let normal = (0..90).find(|&i| { let mut d = bins[i..i + 10].concat(); d.sort(); !d.is_empty() && d[(d.len() - 1) * 99 / 100] < RTT + 10 * MS }).unwrap_or(99);
    let r = talkers.record();
    println!("\nRES normal={normal} stall={} stall2={} owed={owed} peak={peak} in={} out={} echo={} drop={} ended={}", stall / 1000, r.longest_stall / 1000, total[0], total[1], total[2], total[3], r.ended as u64 + world[SERVER].count(Metric::StreamOverflows));
}
