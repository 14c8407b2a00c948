//! A path that silently narrows.

use crate::harness::*;

/// Fault: MTU black hole (RFC 9000 14.3, RFC 8899 4.3).
#[test]
fn a_transfer_falls_back_to_the_smallest_size_within_a_few_probe_timeouts_and_finishes() {
    for small_packets_flow in [false, true] {
        let (mut world, client, server) = World::connected(|config| config.transport.datagram_size_max = 1452);
        let (stream, chatter) = (world.upload(&server, 3_000_000), world.open(&client));
        world.expect(SECOND, |_| client.read_len(stream) > 300_000);
        assert_eq!(world.stats(&server).datagram_size, 1452);

        world.lose(|datagram| datagram.bytes.len() > 1250);
        for _ in 0..50 {
            if small_packets_flow {
                world.write(&client, chatter, vec![0], false);
            }
            world.run_for(RTT / 2);
        }
        assert_eq!(world.stats(&server).datagram_size, 1200);
        world.expect_whole(20 * SECOND, &client, stream, 3_000_000);
    }
}
