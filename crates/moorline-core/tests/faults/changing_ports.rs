//! A NAT that gives the client another port again and again, on a path whose round trip takes most of a port's life.

use crate::harness::*;
use moorline_core::bottleneck::Bottleneck;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::net::SocketAddr;

/// The longest wait for a tick beside a download, over 1 Mbit/s, with a new port each second. The connection must last.
fn longest_gap(one_way: Micros, loss: f64, seed: u64) -> Micros {
    let mut world = World::new();
    world.one_way = one_way;
    let mut world = world.with_pair(|_| {});
    let (client, server) = world.connect();
    let (inner, began) = (world[CLIENT].address, world.now + 3 * SECOND + seed * 137 * MS);
    let outer = inner.ip();
    let port_at = move |time: Instant| {
        if time < began { inner } else { SocketAddr::new(outer, 1000 + ((time - began) / SECOND) as u16) }
    };
    let (mut rng, mut link) = (StdRng::seed_from_u64(seed), Bottleneck::new(125_000, 60_000));
    world.set_link(move |datagram| {
        if datagram.from == inner {
            datagram.from = port_at(datagram.sent);
            return if rng.random_bool(loss) { Fate::Lose } else { Fate::Pass };
        }
        if datagram.to != port_at(datagram.sent) || rng.random_bool(loss) {
            return Fate::Lose;
        }
        datagram.to = inner;
        link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, Fate::Delay)
    });
    let ticks = world.open(&server);
    world.upload(&server, 16 << 20);
    let (mut read, mut read_at, mut gap) = (0, world.now, 0);
    for _ in 0..110 * 20 {
        assert_eq!(server.error(), None);
        server.connection.post(ticks, vec![0; 100].into()).unwrap();
        world.run_for(50 * MS);
        if client.read_len(ticks) > read {
            (read, read_at) = (client.read_len(ticks), world.now);
        }
        gap = gap.max(world.now - read_at);
    }
    gap
}

/// The path is valid for a tenth of each second, and the same bytes of the download are lost again and again.
#[test]
fn ticks_move_beside_a_download_whose_repairs_never_end() {
    for seed in 0..8 {
        let gap = longest_gap(300 * MS, 0.0, seed);
        assert!(gap < 10 * SECOND, "{gap} µs with seed {seed}");
    }
}

#[test]
fn a_path_that_carries_full_datagrams_now_and_then_is_not_given_up_as_too_narrow() {
    for (one_way, loss) in [(400 * MS, 0.0), (400 * MS, 0.1), (600 * MS, 0.0), (600 * MS, 0.1)] {
        (0..8).for_each(|seed| _ = longest_gap(one_way, loss, seed));
    }
}

#[test]
fn ticks_keep_their_bound_on_a_port_that_lasts_three_round_trips_or_more() {
    for (one_way, seed) in [100 * MS, 166 * MS].into_iter().flat_map(|it| (0..4).map(move |seed| (it, seed))) {
        let gap = longest_gap(one_way, 0.0, seed);
        assert!(gap <= 2 * SECOND + 6 * one_way, "a tick waited {gap} µs, with {one_way} µs each way and seed {seed}");
    }
}

/// A server learns of a port half a round trip after it opens, and needs another to prove it (RFC 9000 8).
#[test]
#[should_panic(expected = "a tick waited")]
fn ticks_keep_their_bound_on_a_port_that_lasts_one_and_a_half_round_trips() {
    for one_way in [300 * MS, 333 * MS] {
        let gap = longest_gap(one_way, 0.0, 0);
        assert!(gap <= 2 * SECOND + 6 * one_way, "a tick waited {gap} µs");
    }
}
