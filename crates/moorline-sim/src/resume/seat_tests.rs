//! Scripted scenes of how long a room remembers its seats.

use super::{Scene, Tunnel};
use moorline_core::Metric;
use moorline_rooms::{End, Event, SessionConfig, Start};
use moorline_sim::world::{MS, SECOND};

/// Phone and stay `n` are in room `n / size`, on a lone gateway.
fn rooms_of(size: usize, phones: usize) -> Scene {
    let mut scene = Scene::new(0, 1, 1, false);
    for number in 0..phones {
        let phone = scene.add_phone(&format!("player {number}"), 0, SessionConfig::default());
        scene.join(phone, (number / size) as u64, Start::Now);
    }
    scene.run_for(2 * SECOND).unwrap();
    scene
}

fn enter_tunnel(scene: &Scene, phone: usize, span: u64) {
    scene.radio.borrow_mut().tunnels.insert(scene.phones[phone].host, (Tunnel::Dark, scene.now() + span));
}

fn is_kicked(scene: &Scene, stay: usize) -> bool {
    matches!(scene.record().stays[stay].events.last(), Some((_, Event::Ended(End::Kicked(_)))))
}

#[test]
fn a_player_that_is_kicked_in_a_tunnel_of_an_hour_stays_out() {
    let mut scene = rooms_of(1, 1);
    enter_tunnel(&scene, 0, 3600 * SECOND);
    scene.run_for(100 * MS).unwrap();
    scene.kick(0, 0);
    scene.run_for(3700 * SECOND).unwrap();
    assert!(is_kicked(&scene, 0));
}

/// Each kick comes between the loss of a log and its player's return.
#[test]
fn a_kicked_player_learns_that_its_unknown_fates_were_in_a_lost_log() {
    for seed in [7100, 7103] {
        assert_eq!(super::run_resume(seed, false).violation, None);
    }
}

#[test]
fn kicks_that_their_players_have_heard_of_are_forgotten_as_leaves_are() {
    let held = [|scene: &Scene, stay| scene.kick(0, stay), Scene::leave].map(|end| {
        let mut scene = rooms_of(1, 40);
        (0..40).for_each(|stay| end(&scene, stay));
        [590, 20].map(|seconds| {
            scene.run_for(seconds * SECOND).unwrap();
            scene.site.world.endpoint(scene.machines()[0]).total(Metric::HeldBytes)
        })
    });
    let [[kicks_kept, kicks_forgotten], [_, leaves_forgotten]] = held;
    assert!(kicks_forgotten < kicks_kept && kicks_forgotten <= leaves_forgotten, "{held:?}");
}
