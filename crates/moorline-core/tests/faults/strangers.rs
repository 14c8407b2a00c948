//! No peer's choice of token, ID or address reaches another connection (P4), and neither does the program's own code.

use crate::harness::*;
use moorline_core::driver::{EndpointSetup, Outbox};
use moorline_core::keys::{Identity, Keyring, Secret, Stage};
use moorline_core::wire::ResetToken;
use moorline_core::{Dial, Endpoint, Handler, RestartHints, Route, Tap, TapFactory, Turn};
use std::net::SocketAddr;
use std::sync::Arc;

fn use_token(world: &mut World, raw: RawId, token: ResetToken) {
    let id = world[raw].id(1);
    world[raw].send(&[Frame::NewConnectionId { sequence: 1, retire_prior_to: 1, id, token }]);
    world.quieten();
}

#[test]
fn a_reset_token_of_zeros_does_not_swallow_initials_padded_with_zeros() {
    let (mut world, raw, first) = World::with_raw_client(|_| {}, |_| {});
    use_token(&mut world, raw, ResetToken([0; 16]));
    world.set_link(|datagram| {
        if datagram.has_level(Level::Initial) {
            datagram.bytes.resize(datagram.bytes.len().max(1200), 0);
        }
        Fate::Pass
    });
    world.connect_raw(|raw| raw.initial_size = 0);
    assert_eq!(first.error(), None);
}

#[test]
fn of_peers_that_chose_the_same_token_each_resets_only_its_own_connection() {
    for order in permutations(&[0, 1, 2]) {
        let (mut world, token) = (World::pair(|_| {}), ResetToken([9; 16]));
        let peers = [(); 3].map(|()| world.connect_raw(|_| {}));
        peers.iter().for_each(|(raw, _)| use_token(&mut world, *raw, token));
        for (done, &index) in order.iter().enumerate() {
            let reset = [&[0x55; 25][..], &token.0].concat();
            world.deliver(Datagram::new(world[peers[index].0].address, world[SERVER].address, reset));
            assert_eq!(peers[index].1.error(), Some(ConnectionError::Reset), "{order:?}");
            assert_eq!(peers.iter().filter(|(_, server)| server.error().is_some()).count(), done + 1);
            world.run_for(SECOND);
        }
    }
}

#[test]
fn a_handshake_does_not_keep_out_a_client_that_chose_the_same_first_id() {
    let mut world = World::pair(|_| {});
    let client = world.add_raw_client(world[SERVER].address, |_| {});
    let elsewhere = world.new_address();
    for initial in world[client].outbox.clone() {
        world.deliver(Datagram { from: elsewhere, ..initial });
    }
    world.quieten();
    assert!(world[client].has_received(|frame| frame == Frame::HandshakeDone));
}

struct Broken;

impl TapFactory for Broken {
    fn open(&self, _: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        std::panic::resume_unwind(Box::new("a broken tap factory"))
    }
}

impl RestartHints for Broken {
    fn record(&self, _: u32, _: Route, _: &[u8]) {}

    fn forget(&self, _: u32) {
        std::panic::resume_unwind(Box::new("broken hints"))
    }
}

impl Handler for Broken {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
        0
    }
}

#[test]
fn a_panic_in_a_tap_factory_ends_that_connection_and_frees_its_slot() {
    let mut setup = EndpointSetup::new(1);
    setup.taps = Some(Arc::new(Broken));
    setup.config.connections_max = 1;
    let (endpoint, mut partitions) = Endpoint::new(setup).unwrap();
    let tls = Credentials::new(0).client().build().unwrap();
    for round in 1..=3 {
        let dial = Dial::new(tls.clone(), SocketAddr::from(([192, 0, 2, 1], 443)), NAME);
        let connection = endpoint.dial(dial, Box::new(Broken)).expect("the slot is free");
        for second in [0, 30] {
            partitions[0].run(Instant((round * 60 + second) * SECOND), &mut Outbox::default());
        }
        assert!(!connection.is_open());
        assert_eq!(endpoint.total(Metric::Panics), round);
    }
}

#[test]
fn a_panic_in_the_restart_hints_frees_the_slot() {
    let mut world = World::new();
    world.add_server(|setup| {
        setup.hints = Some(Arc::new(Broken));
        setup.config.connections_max = 1;
    });
    world.add_client(|_| {});
    world[SERVER].expected_panics = 1;
    let (client, _) = world.connect();
    world.turn(&client, |turn| turn.abort(0, ""));
    world.run_for(SECOND);
    world.connect();
}

#[test]
fn writing_to_the_metrics_changes_no_decision() {
    for value in [0, u64::MAX / 4] {
        let (mut world, client, server) = World::connected(|_| {});
        server.log().paused = true;
        let stream = world.upload(&client, 20_000);
        world.quieten();
        for (partition, &metric) in (0..2).flat_map(|partition| Metric::ALL.iter().map(move |it| (partition, it))) {
            if !matches!(metric, Metric::Panics | Metric::AuditRepairs) {
                world[SERVER].endpoint.metrics(partition).set(metric, value);
            }
        }
        world.quieten();
        world.resume(&server, stream);
        world.expect_whole(SECOND, &server, stream, 20_000);
        world.connect();
    }
}

#[test]
fn packets_under_a_secret_that_the_keyring_lacks_are_counted_apart() {
    let (mut world, client, _) = World::connected(|_| {});
    let other = Keyring::new(vec![Secret { config_id: 3, stage: Stage::Minting, bytes: [8; 32] }]).unwrap();
    world.restart_server(|setup| setup.keyring = other);
    world.turn(&client, |turn| turn.ping());
    world.run_for(RTT);
    assert_eq!([Metric::DroppedUnknownConfig, Metric::DroppedUnroutable].map(|it| world[SERVER].count(it)), [1, 0]);
}

/// An ID is one block with no room for a check, so only its owner can tell that it was made up.
#[test]
fn random_bytes_that_name_a_sibling_are_forwarded_by_chance_and_end_nothing() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let (mut world, mut rng) = (World::new(), StdRng::seed_from_u64(1));
    let numbered = |number| move |setup: &mut EndpointSetup| setup.identity = Identity::Numbered(number);
    let (owner, _, other) = (world.add_server(numbered(1)), world.add_client(|_| {}), world.add_server(numbered(2)));
    world[other].endpoint.set_siblings([(1, world[owner].address)].into());
    let (client, server) = world.connect();
    // Only one random packet in 256 has this first byte of an ID, and of those one in 65,536 names the sibling.
    let start = world.sent_by(CLIENT).next_back().unwrap().bytes[..2].to_vec();
    let (stranger, address) = (world.new_address(), world[other].address);
    world.recording = false;
    for _ in 0..4 << 16 {
        world.deliver(Datagram::new(stranger, address, [&start[..], &rng.random::<[u8; 48]>()].concat()));
        world.run_for(10);
    }
    world.run_for(RTT);
    let forwarded = world[other].count(Metric::Forwarded);
    assert!((1..16).contains(&forwarded), "{forwarded}");
    assert_eq!([Metric::EnvelopesOpened, Metric::ResetsSent].map(|it| world[owner].count(it)), [forwarded; 2]);
    world.expect_working(&client, &server);
}
