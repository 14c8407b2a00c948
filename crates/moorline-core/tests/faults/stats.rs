//! What support can see of a player's lag.

use crate::harness::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

/// Both ends send 20 messages a second, for half a minute.
fn play(world: &mut World, ends: [&App; 2]) {
    for _ in 0..600 {
        ends.into_iter().for_each(|end| world.turn(end, |turn| turn.ping()));
        world.run_for(50 * MS);
    }
}

#[test]
fn loss_in_one_direction_shows_as_such_at_both_ends_for_as_long_as_it_lasts() {
    for lossy in [CLIENT, SERVER] {
        let (mut world, client, server) = World::connected(|_| {});
        let ends = if lossy == CLIENT { [&client, &server] } else { [&server, &client] };
        let shares_after_play = |world: &mut World| {
            play(world, ends);
            ends.map(|end| world.stats(end)).map(|it| [it.outgoing_loss_percent, it.incoming_loss_percent])
        };
        assert_eq!(shares_after_play(&mut world), [[0; 2]; 2]);
        let (from, mut rng) = (world[lossy].address, StdRng::seed_from_u64(1));
        world.set_link(move |it| if it.from == from && rng.random_bool(0.2) { Fate::Lose } else { Fate::Pass });
        let shares = shares_after_play(&mut world);
        assert!(matches!(shares, [[14..=26, 0], [0, 14..=26]]), "{shares:?}");
        world.heal();
        play(&mut world, ends);
        assert_eq!(shares_after_play(&mut world), [[0; 2]; 2]);
    }
}

#[test]
fn jitter_a_new_address_and_a_phone_that_is_gone_show_at_the_gateway() {
    let (mut world, client, server) = World::connected(|_| {});
    play(&mut world, [&client, &server]);
    assert!(world.stats(&server).jitter.as_millis() < 1);
    let mut rng = StdRng::seed_from_u64(1);
    world.set_link(move |_| Fate::Delay(rng.random_range(0..30 * MS)));
    world.rebind_client();
    play(&mut world, [&client, &server]);
    world.lose(|_| true);
    world.run_for(12 * SECOND + 100 * MS);
    let stats = world.stats(&server);
    assert!((4..20).contains(&stats.jitter.as_millis()), "{stats:?}");
    assert_eq!(stats.since_heard.as_secs(), 12);
    let gateway = world[SERVER].address;
    assert_eq!(stats.route.remote, world.wire.iter().rfind(|it| it.to == gateway).unwrap().from);
}
