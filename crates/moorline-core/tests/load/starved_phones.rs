//! A phone whose process runs only every few seconds, and which keeps changing address.

use crate::harness::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

/// Both ends post for 42 s. They are starved for the first 40, and the last 12 are calm.
fn delivers_everything(seed: u64, sees_local_address: bool) -> bool {
    let (mut rng, mut world) = (StdRng::seed_from_u64(seed), World::new());
    world.add_server(|_| {});
    world.add_client(|setup| (setup.partitions, setup.config.transport.imitate_nat) = (1, true));
    (world.one_way, world[CLIENT].sees_local_address) = (100, sees_local_address);
    let (client, server) = world.connect();
    world.quieten();
    let (up, down, mut sent) = (world.open(&client), world.open(&server), 0);
    let (client_period, server_period) = (rng.random_range(1..=50u64), [1, 1, 5, 20][rng.random_range(0..4)]);
    for step in 0..520 {
        let is_starved = step < 400;
        world[CLIENT].paused = is_starved && step % client_period != 0;
        world[SERVER].paused = is_starved && (step + 2) % server_period != 0;
        if step % 3 == 0 && step < 420 {
            _ = (client.connection.post(up, vec![0; 100].into()), server.connection.post(down, vec![0; 100].into()));
            sent += 100;
        }
        if is_starved && step % client_period == 0 && rng.random_bool(client_period as f64 / 80.0) {
            world[CLIENT].address = world.new_address();
            let (local, is_nat) = (Some(world[CLIENT].address.ip()), rng.random());
            _ = client
                .connection
                .run(move |turn| if is_nat { turn.rebind_silently(local) } else { turn.migrate(local) });
        }
        world.run_for(50);
        world[CLIENT].paused = is_starved;
        world.run_for(100 * MS - 50);
    }
    (server.read_len(up), client.read_len(down)) == (sent, sent)
}

#[test]
fn a_starved_phone_that_keeps_moving_keeps_its_streams() {
    (0..3000).for_each(|seed| assert!(delivers_everything(seed, false), "seed {seed} was left stuck or lost"));
}

/// Its socket still holds the challenges of the addresses that it has left.
#[test]
fn so_does_one_that_sees_at_which_address_each_packet_came() {
    for seed in [2053, 2450, 3329, 4661].into_iter().chain(0..300) {
        assert!(delivers_everything(seed, true), "seed {seed} was left stuck or lost");
    }
}
