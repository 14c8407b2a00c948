//! Streams that wait in line lose nothing to their neighbours' endings, or to what happens to their connection.

use crate::harness::*;
use crate::snapshots::reload;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;

/// Returns how many streams were cut short, and how many others were still under way when the trouble ended.
fn play(seed: u64) -> (usize, usize) {
    let mut rng = StdRng::seed_from_u64(seed);
    let keys_every = [20, 200, u64::MAX][rng.random_range(0..3)];
    let (mut world, client, server) = World::connected(|it| it.transport.update_keys_every_packets = keys_every);
    world.recording = false;
    world.treat_at_random(0.08, [Fate::Pass, Fate::Lose, Fate::Duplicate, Fate::Delay(30 * MS)][seed as usize % 4]);
    let (mut streams, mut ended) = (Vec::new(), BTreeSet::new());
    for step in 0..80 {
        if step < 12 || rng.random_ratio(1, 6) {
            let len = [300, 3000, 30_000, 150_000][rng.random_range(0..4)];
            streams.push((world.upload(&server, len), len));
        }
        let (stream, number) = (streams[rng.random_range(0..streams.len())].0, rng.random_range(0..4));
        match rng.random_range(0..20) {
            0 if ended.insert(stream) => world.turn(&server, move |turn| turn.reset(stream, 7)),
            1 if client.read_len(stream) > 0 && ended.insert(stream) => {
                world.turn(&client, move |turn| turn.stop(stream, 7));
            }
            2..5 => world.turn(&server, move |turn| turn.set_priority(stream, number as i8 - 1)),
            5..7 => world.turn(&server, move |turn| turn.move_to(number)),
            7..10 => _ = reload(&mut world),
            10 if number == 0 => _ = world.rebind_client(),
            _ => world.run_for(rng.random_range(0..8 * MS)),
        }
    }
    let under_way = streams.iter().filter(|(id, _)| !ended.contains(id) && client.read_end(*id).is_none()).count();
    let has_outcomes = |_: &World| streams.iter().all(|&(id, _)| server.send_end(id).is_some());
    assert!(world.run_until(120 * SECOND, has_outcomes), "seed {seed} stalled");
    world.heal();
    world.quieten();
    let mut cut = 0;
    for &(stream, len) in &streams {
        let (reading, outcome) = (client.read(stream), server.send_end(stream).unwrap());
        let is_whole = reading.data.len() == len && reading.end == Some(Ok(()));
        assert!(pattern(len).starts_with(&reading.data), "seed {seed}: {stream:?} has wrong bytes");
        assert!(ended.contains(&stream) || (is_whole && outcome.is_ok()), "seed {seed}: {stream:?}, {outcome:?}");
        cut += usize::from(outcome.is_err());
    }
    world.expect_working(&client, &server);
    (cut, under_way)
}

#[test]
fn waiting_streams_arrive_whole_through_resets_stops_key_updates_moves_and_reloads() {
    let (cut, under_way) = (0..60).map(play).fold((0, 0), |sum, run| (sum.0 + run.0, sum.1 + run.1));
    assert!(cut > 40 && under_way > 40, "{cut} were cut short, and {under_way} were under way");
}

#[test]
fn every_outranked_stream_moves_although_its_connection_keeps_changing_process() {
    let (mut world, client, server) = World::connected(|it| it.transport.connection_window = 6000);
    world.recording = false;
    let [urgent, others @ ..] = [(); 7].map(|()| world.upload(&server, 4 << 20));
    world.turn(&server, move |turn| turn.set_priority(urgent, 1));
    world.run_for(SECOND);
    let before = others.map(|stream| client.read_len(stream));
    for _ in 0..40 {
        reload(&mut world);
        world.run_for(2 * RTT);
    }
    let after = others.map(|stream| client.read_len(stream));
    assert!(before.iter().zip(&after).all(|(before, after)| after > before), "from {before:?} to {after:?}");
}
