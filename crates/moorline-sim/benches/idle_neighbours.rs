//! What a message costs in real time, for one busy connection and for 200, alone and beside 50,000 idle ones.
//!
//! The time is both ends' and the virtual world's, so only the differences between the rows mean anything.

use moorline_sim::script::{App, MS, SECOND, SERVER, StreamId, World};
use std::time::{Duration, Instant};

const MESSAGES: usize = 200_000;

fn time_messages(world: &mut World, busy: &[(App, StreamId)]) -> Duration {
    let began = Instant::now();
    for round in 0..MESSAGES / 200 {
        for (app, stream) in busy.iter().cycle().skip(round).take(200) {
            app.connection.post(*stream, [0; 40][..].into()).expect("the connection is open");
            world.run_for(0);
        }
        world.run_for(20 * MS);
    }
    began.elapsed() / MESSAGES as u32
}

fn main() {
    let mut world = World::pair(|config| {
        (config.transport.keep_alive, config.transport.idle_timeout) = (None, Duration::from_secs(86_400));
        // The auditor visits every connection in each period, however few turns there are.
        config.audit_period = config.transport.idle_timeout;
    });
    world.recording = false;
    (0..200).for_each(|_| drop(world.dial()));
    world.run_for(SECOND);
    let busy: Vec<_> = world[SERVER].accepted().into_iter().map(|app| (app.clone(), world.open(&app))).collect();
    for idle in [0, 50_000] {
        let (server, tls) = (world[SERVER].address, world.client_tls());
        for _ in 0..idle {
            world.dial_with(moorline_sim::script::CLIENT, server, tls.clone());
            world.run_for(MS / 4);
        }
        world.run_for(30 * SECOND);
        assert_eq!(world[SERVER].accepted().len(), busy.len() + idle);
        for count in [1, 200] {
            let times = [(); 3].map(|()| time_messages(&mut world, &busy[..count]));
            println!("{count:3} busy beside {idle:5} idle: {times:.2?} a message");
        }
    }
}
