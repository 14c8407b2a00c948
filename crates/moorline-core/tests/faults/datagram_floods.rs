//! Unreliable datagrams and streams that each want the whole path.

use crate::harness::*;
use moorline_core::DatagramError::Full;

/// Offers far more datagrams than the path carries.
fn flood(world: &mut World, sender: &App, span: Micros) {
    for _ in 0..span / MS {
        world.turn(sender, |turn| {
            (0..10).for_each(|_| assert!(matches!(turn.send_datagram(&[0; 1000]), Ok(()) | Err(Full))))
        });
        world.run_for(MS);
    }
}

#[test]
fn neither_a_flood_of_datagrams_nor_an_upload_starves_the_other() {
    let (mut world, client, server) =
        World::connected(|config| config.transport.congestion_control = moorline_core::CongestionControl::Cubic);
    world.recording = false;
    // This keeps CUBIC's window small.
    world.treat_at_random(0.01, Fate::Lose);
    flood(&mut world, &client, SECOND);
    server.log().datagrams.clear();

    let stream = world.upload(&client, 10_000_000);
    flood(&mut world, &client, 4 * SECOND);

    let datagrams = server.log().datagrams.len() * 1000;
    let stream = server.read_len(stream);
    assert!(stream > datagrams / 2 && datagrams > stream / 2, "{stream} stream bytes, {datagrams} in datagrams");
}
