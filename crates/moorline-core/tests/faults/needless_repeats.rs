//! Bytes are not sent again while they may still arrive, or once the peer has said that they did.

use crate::harness::*;
use moorline_core::EarlyRepeat;
use std::time::Duration;

fn stream_bytes<'a>(datagrams: impl Iterator<Item = &'a Datagram>) -> usize {
    let len = |frame| if let Frame::Stream { data, .. } = frame { data.len() } else { 0 };
    datagrams.flat_map(Datagram::frames).map(len).sum()
}

#[test]
fn a_phone_that_asks_why_its_ticks_have_stopped_does_not_repeat_what_has_just_left() {
    let (mut world, client, server) = World::connected(|config| {
        (config.transport.early_repeat, config.transport.max_ack_delay) =
            (EarlyRepeat::Never, Duration::from_millis(200));
    });
    let (ticks, ours) = (world.open(&server), world.open(&client));
    for _ in 0..10 {
        world.run_for(300 * MS);
        server.connection.post(ticks, vec![0; 20].into()).unwrap();
    }
    world.expect(RTT, |_| client.read_len(ticks) == 200);
    // It asks after 1,250 ms.
    world.run_for(1200 * MS);
    world.write(&client, ours, vec![0; 16], false);
    world.run_for(SECOND);
    assert_eq!((server.read_len(ours), stream_bytes(world.sent_by(CLIENT))), (16, 16));
}

/// The repeats on the new path are lost, which leaves a small window for a second round of them.
#[test]
fn a_flight_that_is_acknowledged_after_a_migration_gave_it_up_is_not_repaired() {
    const RTT: Micros = 240 * MS;
    let mut world = World::new();
    world.one_way = RTT / 2;
    let mut world = world.with_pair(|_| {});
    let (client, server) = world.connect();
    let stream = world.upload(&client, 20 << 20);
    world.expect(20 * SECOND, |_| server.read_len(stream) > 3 << 20);

    world[SERVER].paused = true;
    world.run_for(RTT + 50 * MS);
    world.lose(|datagram| datagram.has(is_data));
    world.turn(&client, |turn| turn.migrate(None));
    world.run_for(2 * RTT);
    world.heal();
    world[SERVER].paused = false;
    world.run_for(RTT / 2 + MS);
    let before = server.read_len(stream);
    world.wire.clear();
    world.expect(2 * SECOND + 5 * RTT / 2, |_| server.read_len(stream) > before);
    let is_needless = |frame| matches!(frame, Frame::Stream { offset, .. } if offset < before as u64);
    assert_eq!(world.frames().filter(|&frame| is_needless(frame)).count(), 0);
}

/// The peer reports one loss, and then pauses.
#[test]
fn probes_do_not_give_up_a_flight_that_a_loss_has_left_beyond_the_window() {
    let (mut world, raw, server) = World::with_raw_client(
        |config| config.transport.congestion_control = moorline_core::CongestionControl::Cubic,
        |setup| (setup.parameters.initial_max_data, setup.parameters.initial_max_stream_data_uni) = (1 << 30, 1 << 30),
    );
    world.upload(&server, 20 << 20);
    while world.stats(&server).congestion_window < 400_000 {
        world.run_for(RTT);
    }
    world[raw].acks = false;
    let newest = world[raw].received.iter().flat_map(|it| &it.packets).map(|it| it.number).max().unwrap();
    world.run_for(3 * RTT / 2);
    world[raw].send_ack(std::iter::once(newest + 2..newest + 6));
    world.run_for(RTT);
    let before = world.stats(&server);
    assert!(before.bytes_in_flight > before.congestion_window + 100_000, "{before:?}");
    world.run_for(8 * SECOND);
    let given_up = before.bytes_in_flight.saturating_sub(world.stats(&server).bytes_in_flight);
    assert!(given_up < 10_000, "{given_up} bytes were given up");
    assert!(world.now - world.sent_by(SERVER).last().unwrap().sent <= 1500 * MS, "it has stopped probing");
}
