//! A peer that acknowledges what it has not received, to keep the window growing (RFC 9000 21.4).

use crate::harness::*;
use std::ops::Range;

/// Acknowledges honestly until just after the first skip past `honest_until`, and from then on hides every gap.
/// Returns for how many packets that went unpunished.
fn packets_cheated(honest_until: u64) -> u64 {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.recording = false;
    world[raw].acks = false;
    let stream = world.open(&server);
    let (mut last, mut cheats_from) = (None::<Range<u64>>, None);
    while server.error().is_none() {
        // This keeps the flight at about 50 packets.
        world.turn(&server, move |turn| _ = turn.send(stream, &[0; 3000]));
        world.run_for(MS);
        let received = std::mem::take(&mut world[raw].received);
        for packet in received.iter().flat_map(|it| &it.packets).filter(|it| it.level == Level::OneRtt) {
            let range = last.get_or_insert(0..packet.number);
            if packet.number > range.end && cheats_from.is_none() {
                let before = std::mem::replace(range, packet.number..packet.number);
                world[raw].send_ack([before]);
                cheats_from = Some(packet.number).filter(|&number| number > honest_until);
            }
            range.end = packet.number + 1;
        }
        world[raw].send_ack(last.clone());
    }
    assert_eq!(server.failure(), Some(Code::PROTOCOL_VIOLATION));
    last.unwrap().end - cheats_from.expect("an honest peer is never punished")
}

#[test]
fn a_skip_that_a_peer_has_seen_buys_it_no_more_than_a_few_windows_of_cheating() {
    for honest_until in [100, 1_000, 5_000] {
        let packets = packets_cheated(honest_until);
        assert!(packets < 400, "{packets} packets after {honest_until}");
    }
}

#[test]
fn a_thin_connection_skips_no_numbers() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let stream = world.open(&server);
    for _ in 0..300 {
        world.write(&server, stream, pattern(64), false);
        world.run_for(RTT);
    }
    let packets = world[raw].received.iter().flat_map(|it| &it.packets).filter(|it| it.level == Level::OneRtt);
    assert!(packets.enumerate().all(|(index, packet)| packet.number == index as u64));
}
