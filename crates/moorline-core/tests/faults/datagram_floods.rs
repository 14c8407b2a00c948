//! Unreliable datagrams and streams that each want the whole path.

use crate::harness::*;
use moorline_core::CongestionControl;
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
    expect_a_lossy_path_shared(CongestionControl::Cubic, 10_000_000);
    // Keel bears this loss, and would finish the shorter upload early.
    expect_a_lossy_path_shared(CongestionControl::Keel, 60_000_000);
}

fn expect_a_lossy_path_shared(controller: CongestionControl, upload: usize) {
    let (mut world, client, server) = World::connected(|config| config.transport.congestion_control = controller);
    world.recording = false;
    // This keeps CUBIC's window small.
    world.treat_at_random(0.01, Fate::Lose);
    flood(&mut world, &client, SECOND);
    server.log().datagrams.clear();

    let stream = world.upload(&client, upload);
    flood(&mut world, &client, 4 * SECOND);

    let datagrams = server.log().datagrams.len() * 1000;
    let stream = server.read_len(stream);
    assert!(stream > datagrams / 2 && datagrams > stream / 2, "{stream} stream bytes, {datagrams} in datagrams");
}

#[test]
fn a_flood_of_datagrams_builds_no_queue_in_a_deep_buffer_and_shares_the_link_with_an_upload() {
    let (mut world, client, server) = World::connected(|_| {});
    world.recording = false;
    let (from, mut link) = (world[CLIENT].address, moorline_sim::world::Bottleneck::new(1_000_000, 2_000_000));
    world.set_link(move |datagram| match datagram.from == from {
        true => link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, Fate::Delay),
        false => Fate::Pass,
    });
    flood(&mut world, &client, SECOND);
    server.log().datagrams.clear();

    let stream = world.upload(&client, 10_000_000);
    for _ in 0..40 {
        flood(&mut world, &client, 200 * MS);
        let rtt = world.stats(&client).rtt;
        assert!(rtt.as_millis() < 70, "{rtt:?}");
    }
    let datagrams = server.log().datagrams.len() * 1000;
    let stream = server.read_len(stream);
    assert!(stream > datagrams / 2 && datagrams > stream / 2, "{stream} stream bytes, {datagrams} in datagrams");
    assert!(stream + datagrams > 6_500_000, "{stream} stream bytes, {datagrams} in datagrams");
}

/// P1: they have waited a round trip for the window already, and must not wait for the pacer behind datagrams.
#[test]
fn bytes_accepted_beyond_the_window_leave_ahead_of_later_datagrams() {
    let (mut world, client, _) = World::connected(|config| {
        (config.transport.stream_window, config.transport.congestion_control) = (1 << 20, CongestionControl::Cubic)
    });
    let (stream, gateway, delay) = (world.open(&client), world[SERVER].address, 400 * MS);
    world.set_link(move |datagram| if datagram.from == gateway { Fate::Delay(delay) } else { Fate::Pass });
    let mut accepted = 0;
    for _ in 0..3 {
        world.run_for(3 * SECOND);
        accepted += world.turn(&client, move |turn| turn.send(stream, &[0; 100_000])).unwrap() as u64;
    }
    world.run_for(delay);
    world.wire.clear();
    world.turn(&client, |turn| (0..100).for_each(|_| turn.send_datagram(&[0; 1100]).unwrap()));
    world.run_for(SECOND);
    let ends = world.frames().map_while(|frame| match frame {
        Frame::Datagram(_) => None,
        Frame::Stream { offset, data, .. } => Some(offset + data.len() as u64),
        _ => Some(0),
    });
    assert_eq!(ends.max(), Some(accepted));
}
