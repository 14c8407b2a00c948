//! Scripted scenes of what a gateway does for its sessions.

use super::{Judgement, Scene};
use moorline_rooms::{Event, Fate, SessionConfig, Start};
use moorline_sim::world::{MS, SECOND};
use std::time::Duration;

/// Phone and stay `n` are in room `n / 2`.
fn pairs(rooms: usize, gateways: usize, seed: u64) -> Scene {
    let mut scene = Scene::new(seed, gateways, 1, false);
    scene.await_whole().unwrap();
    for number in 0..2 * rooms {
        let phone = scene.add_phone(&format!("player {number}"), number % gateways, SessionConfig::default());
        scene.join(phone, number as u64 / 2, Start::Now);
    }
    scene.run_for(2 * SECOND).unwrap();
    scene
}

fn count(scene: &Scene, stay: usize, is: impl Fn(&Event) -> bool) -> usize {
    scene.record().stays[stay].events.iter().filter(|it| is(&it.1)).count()
}

#[test]
fn a_lone_gateways_drain_leaves_no_fate_unknown() {
    for seed in 0..4 {
        let mut scene = pairs(6, 1, seed);
        let endpoint = scene.site.world[scene.machines()[0]].endpoint.clone();
        endpoint.drain(1000, Duration::from_secs(25), 0);
        for step in (0..).take_while(|_| !endpoint.may_exit()) {
            assert!(step < 2500 && scene.say(step % 12, 32), "the drain has taken 5 s");
            scene.run_for(2 * MS).unwrap();
        }
        scene.restart(0);
        scene.run_for(20 * SECOND).unwrap();
        for stay in 0..12 {
            let confirmed = count(&scene, stay, |it| matches!(it, Event::Fate { fate: Fate::Confirmed, .. }));
            assert_eq!(confirmed, scene.record().stays[stay].said.len(), "seed {seed}, stay {stay}");
        }
    }
}

#[test]
fn a_brief_message_that_outwaits_its_lifetime_in_a_gateway_is_not_heard() {
    for is_paused in [true, false] {
        let mut scene = pairs(1, 1, 0);
        let gateway = scene.machines()[0];
        scene.site.world[gateway].paused = is_paused;
        // Without the pause it waits behind the limit on publishing.
        for _ in 0..if is_paused { 0 } else { 8 } {
            (0..60).for_each(|_| assert!(scene.publish(0, 32, Judgement::Refuse, None)));
        }
        assert!(scene.publish(0, 32, Judgement::Pass, Some(Duration::from_millis(500))));
        scene.run_for(2 * SECOND).unwrap();
        scene.site.world[gateway].paused = false;
        scene.run_for(12 * SECOND).unwrap();
        assert_eq!(count(&scene, 1, |it| matches!(it, Event::Message { .. })), 0);
        assert_eq!(count(&scene, 0, |it| matches!(it, Event::Fate { fate: Fate::Expired, .. })), 1);
    }
}

/// A command that is queued for the log cannot be taken back.
#[test]
#[should_panic(expected = "a stale message was heard")]
fn a_brief_message_that_outwaits_its_lifetime_for_a_stalled_log_is_not_heard() {
    let mut scene = pairs(1, 3, 0);
    let machines = scene.machines();
    machines[1..].iter().for_each(|&host| scene.site.world[host].paused = true);
    assert!(scene.publish(0, 32, Judgement::Pass, Some(Duration::from_millis(100))));
    scene.run_for(900 * MS).unwrap();
    machines[1..].iter().for_each(|&host| scene.site.world[host].paused = false);
    scene.run_for(5 * SECOND).unwrap();
    assert_eq!(count(&scene, 1, |it| matches!(it, Event::Message { .. })), 0, "a stale message was heard");
}
