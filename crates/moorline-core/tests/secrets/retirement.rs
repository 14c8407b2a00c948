use crate::harness::*;
use moorline_core::keys::{FleetKeys, Identity, Keyring, Secret, Stage, Steering};
use moorline_core::wire::{ConnectionId, Writer};
use moorline_core::{Admission, Ecn, Route};
use std::time::Duration;

const GRACE: Micros = 5 * SECOND;

fn old(stage: Stage) -> Secret {
    Secret { config_id: 0, stage, bytes: [7; 32] }
}

fn new(stage: Stage) -> Secret {
    Secret { config_id: 1, stage, bytes: [8; 32] }
}

fn world(audit_period_s: u64) -> World {
    World::pair(|config| {
        config.retired_secret_grace = Duration::from_micros(GRACE);
        config.audit_period = Duration::from_secs(audit_period_s);
    })
}

fn load(world: &mut World, secrets: &[Secret]) {
    world[SERVER].endpoint.set_keyring(&Keyring::new(secrets.to_vec()).unwrap()).unwrap();
    world.run_for(0);
}

/// Whether the server takes a sibling's envelope under the old secret, and whether it takes such a Retry token.
fn honours_old_secret(world: &mut World) -> [bool; 2] {
    let keys = FleetKeys::new(&Keyring::single([7; 32]), &Identity::Numbered(1));
    let (sibling, server) = (world.new_address(), world[SERVER].address);
    let id = keys.mint(0, 900, 1, &mut 0, &Steering::new(0, 1), 0).id;
    let mut envelope = [0; 200];
    let mut writer = Writer::new(&mut envelope);
    keys.seal_envelope(0, 1, Route::from(sibling), Ecn::NotEct, &[&[0x40][..], &id, &[1; 40]].concat(), &mut writer);
    let opened = world[SERVER].count(Metric::EnvelopesOpened);
    world.deliver(Datagram::new(sibling, server, writer.written().to_vec()));

    // A token for another ID than the Initial's would be refused anyway, so the Initial is made by hand.
    let (unix_s, rng) = (world[SERVER].unix_origin_s + world.now.0 / SECOND, &mut rng());
    let token = keys.retry_token(rng, unix_s, sibling, &ConnectionId::new(b"original").unwrap(), &id);
    let mut initial = [0; 1200];
    let kind = moorline_core::wire::LongType::Initial;
    let offset = moorline_core::wire::write_long_header(&mut Writer::new(&mut initial), kind, &id, &id, &token, 0, 1);
    moorline_core::wire::set_long_length(&mut initial, offset);
    moorline_core::keys::LevelKeys::initial(Side::Client, &id).seal(0, &mut initial, offset);
    world[SERVER].set_admission(Admission::Retry);
    let refused = world[SERVER].count(Metric::HandshakeFailedToken);
    world.deliver(Datagram::new(sibling, server, initial.to_vec()));
    [
        world[SERVER].count(Metric::EnvelopesOpened) > opened,
        world[SERVER].count(Metric::HandshakeFailedToken) == refused,
    ]
}

fn rng() -> impl rand::RngCore {
    <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1)
}

#[test]
fn retiring_a_secret_closes_no_connection_that_follows_its_new_ids() {
    for audit_period_s in [10, 600] {
        let mut world = world(audit_period_s);
        let connections: Vec<_> = (0..100).map(|_| world.dial()).collect();
        world.quieten();
        world.recording = false;
        load(&mut world, &[old(Stage::Retired), new(Stage::Minting)]);
        world.run_for(audit_period_s * SECOND + 2 * GRACE);
        assert_eq!(connections.iter().filter(|client| client.error().is_some()).count(), 0);
        assert_eq!(world[SERVER].count(Metric::Connections), 100);
        world.expect_working(&connections[0], &world[SERVER].accepted()[0]);
    }
}

#[test]
fn a_connection_that_keeps_a_retired_secrets_id_is_closed_when_its_grace_ends() {
    let mut world = world(600);
    let (holdout, _) = world.connect_raw(|_| {});
    load(&mut world, &[new(Stage::Minting)]);
    world.run_for(GRACE - RTT);
    assert_eq!(world[holdout].close_code(), None);
    world.run_for(3 * RTT);
    assert_eq!(world[holdout].close_code(), Some(Code::NO_ERROR));
    let causes = [Metric::EndedByApplication, Metric::EndedByError].map(|cause| world[SERVER].count(cause));
    assert_eq!(causes, [1, 0], "it broke no rule");
}

#[test]
fn a_secret_has_no_power_after_its_grace_even_if_the_keyring_still_lists_it() {
    for keyring in [&[new(Stage::Minting)][..], &[old(Stage::Retired), new(Stage::Minting)]] {
        let mut world = world(10);
        load(&mut world, keyring);
        world.run_for(GRACE - RTT);
        assert_eq!(honours_old_secret(&mut world), [true; 2]);
        // Loading the same keyring again neither prolongs the grace nor brings the secret back.
        load(&mut world, keyring);
        world.run_for(2 * RTT);
        assert_eq!(honours_old_secret(&mut world), [false; 2]);
        load(&mut world, keyring);
        assert_eq!(honours_old_secret(&mut world), [false; 2]);
        assert_eq!(world[SERVER].endpoint.keyring().secrets(), [new(Stage::Minting)]);
    }
}

#[test]
fn a_retirement_that_is_taken_back_ends_nothing() {
    let mut world = world(10);
    let (holdout, _) = world.connect_raw(|_| {});
    load(&mut world, &[old(Stage::Retired), new(Stage::Minting)]);
    world.run_for(GRACE / 2);
    load(&mut world, &[old(Stage::Accepted), new(Stage::Minting)]);
    world.run_for(2 * GRACE);
    assert_eq!((world[holdout].close_code(), honours_old_secret(&mut world)), (None, [true; 2]));
}

#[test]
fn a_config_id_is_free_for_a_new_secret_only_once_the_grace_is_over() {
    let mut world = world(10);
    load(&mut world, &[new(Stage::Minting)]);
    let reused = Keyring::new(vec![new(Stage::Minting), Secret { bytes: [9; 32], ..old(Stage::Accepted) }]).unwrap();
    world.run_for(GRACE - RTT);
    assert!(world[SERVER].endpoint.set_keyring(&reused).is_err());
    assert_eq!(honours_old_secret(&mut world), [true; 2]);
    world.run_for(2 * RTT);
    load(&mut world, reused.secrets());
    assert_eq!(world[SERVER].endpoint.keyring(), reused);
}
