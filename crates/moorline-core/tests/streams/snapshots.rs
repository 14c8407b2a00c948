//! A connection goes on from its record as if nothing had happened.

use crate::harness::*;
use crate::properties;
use moorline_core::driver::rewrite_record;
use moorline_core::snapshot::{Clock, Writer};

const LEN: usize = 300_000;

pub fn reload(world: &mut World) -> Vec<(Instant, Vec<u8>)> {
    let (now, mut records) = (world.now, Vec::new());
    world[SERVER].configure_workers(now, |mut worker| {
        records.extend(worker.partition_mut().reload_all(now).into_iter().map(|record| (now, record)));
        worker
    });
    records
}

/// Plays a handshake, an upload and a download, with the server reloaded every millisecond. Returns its records.
fn play(fate: Fate) -> Vec<(Instant, Vec<u8>)> {
    let mut world = World::pair(|_| {});
    // The ClientHello's second datagram is late.
    let count = std::cell::Cell::new(0);
    world.treat(1, Fate::Delay(5 * MS), move |_| count.replace(count.get() + 1) == 1);
    let tls = world.credentials.client().post_quantum(true).build().unwrap();
    let client = world.dial_with(CLIENT, world[SERVER].address, tls);
    let mut records = Vec::new();
    let mut reload_until = |world: &mut World, is_done: &dyn Fn() -> bool| {
        let deadline = world.now + 30 * SECOND;
        while !is_done() {
            assert!(world.now < deadline, "it stalled");
            world.run_for(MS);
            records.extend(reload(world));
        }
    };
    reload_until(&mut world, &|| client.log().confirmed);
    let server = world[SERVER].accepted().pop().unwrap();
    world.treat_at_random(0.05, fate);
    let (up, down) = (world.upload(&client, LEN), world.upload(&server, LEN));
    world.rebind_client();
    reload_until(&mut world, &|| server.read_end(up).is_some() && client.read_end(down).is_some());
    world.expect_whole(0, &server, up, LEN);
    world.expect_whole(0, &client, down, LEN);
    world.heal();
    world.expect_working(&client, &server);
    assert!(records.len() > 100, "the server was not reloaded");
    records
}

/// The stored connections that refer to no chunks, each with its writer's clock.
fn samples() -> Vec<(Instant, Vec<u8>)> {
    let text = include_str!("../vectors/records-3.txt");
    let lines = text.lines().filter_map(|line| line.strip_prefix("connection ")?.split_once(' '));
    let samples = Vec::from_iter(lines.map(|(now, hex)| (Instant(now.parse().unwrap()), hex::decode(hex).unwrap())));
    assert!(samples.len() > 20);
    samples
}

#[test]
fn the_stored_records_lose_nothing_in_the_structs() {
    for (now, record) in samples() {
        assert!(rewrite_record(&Writer::local(), &record, now).unwrap() == record, "at {now:?}");
    }
}

#[test]
fn a_connection_that_keeps_passing_through_its_record_loses_and_repeats_nothing() {
    for fate in [Fate::Pass, Fate::Lose, Fate::Duplicate, Fate::Delay(30 * MS)] {
        for (now, record) in play(fate) {
            assert!(rewrite_record(&Writer::local(), &record, now).unwrap() == record);
        }
    }
}

#[test]
fn a_record_comes_back_unchanged_from_another_clock_and_loads_on_one_that_has_just_begun() {
    let mut foreign = Writer::local();
    foreign.clock = Clock::Foreign;
    let on_clock = |record: &[u8], now| rewrite_record(&foreign, record, now).unwrap();
    for (now, record) in samples() {
        // At the second, the 32 bits of a time in milliseconds wrap.
        for there in [now + 1, Instant((1 << 32) * MS) + now.0, Instant(1 << 60)] {
            let moved = on_clock(&record, there);
            assert!(moved != record && on_clock(&moved, now) == record, "from {now:?} to {there:?}");
        }
        for there in [Instant(0), Instant(1), Instant(999)] {
            let moved = on_clock(&record, there);
            assert!(on_clock(&on_clock(&moved, now), there) == moved);
        }
    }
}

#[test]
fn a_record_that_is_cut_short_is_refused_and_a_damaged_one_causes_no_panic() {
    for (now, record) in samples() {
        for at in 0..record.len() {
            assert!(rewrite_record(&Writer::local(), &record[..at], now).is_err());
            for byte in [0, 1, 0x7f, 0xff] {
                let mut damaged = record.clone();
                damaged[at] = byte;
                properties::snapshots(&damaged);
            }
        }
    }
}
