//! A connection goes on from its record as if nothing had happened.

use crate::harness::*;
use crate::properties;
use moorline_core::driver::rewrite_record;

const LEN: usize = 300_000;

fn reload(world: &mut World) -> Vec<Vec<u8>> {
    let (now, mut records) = (world.now, Vec::new());
    world[SERVER].configure_workers(now, |mut worker| {
        records.extend(worker.partition_mut().reload_all(now));
        worker
    });
    records
}

/// Plays a handshake, an upload and a download, with the server reloaded every millisecond. Returns its records.
fn play(fate: Fate) -> Vec<Vec<u8>> {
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

/// Half a ClientHello, the wait for a Finished, and a connection in a lossy transfer.
fn samples() -> Vec<Vec<u8>> {
    include_str!("../vectors/snapshot-1.hex").lines().map(|line| hex::decode(line).unwrap()).collect()
}

#[test]
fn the_stored_records_of_version_1_open_whole() {
    assert_eq!(samples().iter().filter(|&record| rewrite_record(record).as_ref() == Ok(record)).count(), 3);
}

#[test]
fn a_connection_that_keeps_passing_through_its_record_loses_and_repeats_nothing() {
    for fate in [Fate::Pass, Fate::Lose, Fate::Duplicate, Fate::Delay(30 * MS)] {
        for record in play(fate) {
            assert!(rewrite_record(&record).unwrap() == record);
        }
    }
}

#[test]
fn a_record_that_is_cut_short_is_refused_and_a_damaged_one_causes_no_panic() {
    for record in samples() {
        for at in 0..record.len() {
            assert!(rewrite_record(&record[..at]).is_err());
            for byte in [0, 1, 0x7f, 0xff] {
                let mut damaged = record.clone();
                damaged[at] = byte;
                properties::snapshots(&damaged);
            }
        }
    }
}
