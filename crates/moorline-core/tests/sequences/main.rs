//! The fuzz targets for sequences of events, on seeded input.

mod targets;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Small bytes make the tamer choices, so some scripts have mostly those and run for longer.
fn scripts(count: u64) -> impl Iterator<Item = Vec<u8>> {
    (0..count).map(|seed| {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        let largest = rng.random_range(60..=255);
        (0..rng.random_range(20..1000)).map(|_| rng.random_range(0..=largest)).collect()
    })
}

#[test]
fn a_connection_survives_or_ends_cleanly_under_any_frames_calls_and_delays() {
    let survivors = scripts(600).filter(|script| targets::connection(script)).count();
    assert!((60..540).contains(&survivors), "{survivors} of 600 survived, so one ending is hardly tested");
}

#[test]
fn a_server_keeps_serving_under_any_incoming_connections() {
    let handshakes: u64 = scripts(200).map(|script| targets::initials(&script)).sum();
    assert!(handshakes > 100, "only {handshakes} handshakes began and failed");
}
