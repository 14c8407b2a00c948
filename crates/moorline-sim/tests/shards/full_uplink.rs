//! A leader whose links and phones want more than its socket takes.

use crate::stage::{Player, STREAM, Stage};
use moorline_core::Micros;
use moorline_sim::world::{MS, SECOND};

const STEP: Micros = 10 * MS;

/// The leader's interface takes 2,000 datagrams a second. Returns the longest that any of the players heard nothing.
fn longest_wait(stage: &mut Stage, players: &[Player], mut feed: impl FnMut(&Stage)) -> Micros {
    stage.site.world[stage.gateways[0]].send_interval = 500;
    let (mut waits, mut longest) = (vec![0; players.len()], 0);
    for _ in 0..10 * SECOND / STEP {
        feed(stage);
        stage.run(STEP);
        for (player, wait) in players.iter().zip(&mut waits) {
            *wait = if std::mem::take(&mut player.ends().heard).is_empty() { *wait + STEP } else { 0 };
            longest = longest.max(*wait);
        }
    }
    assert!(stage.site.are_the_cluster(&stage.gateways));
    longest
}

#[test]
fn neither_its_links_nor_its_own_phones_stop_the_others() {
    for (published, sent) in [(40_000, 20), (20, 40_000), (40_000, 40_000)] {
        let mut stage = Stage::new();
        let mut players = vec![stage.member(1), stage.member(2)];
        players.extend([(); 8].map(|()| stage.connect(0)));
        let wait = longest_wait(&mut stage, &players, |stage| {
            (0..4).for_each(|_| _ = stage.group(0).publish(&vec![0; published / 4]));
            players[2..].iter().for_each(|it| it.cue(move |turn, _| _ = turn.send(STREAM, &vec![0; sent]).unwrap()));
        });
        assert!(wait <= 3 * SECOND, "a stream waited {wait} µs, with {published} and {sent} bytes a step");
    }
}
