use super::support::*;
use crate::*;
use std::sync::{Arc, Barrier};
use std::time::Duration;

const LONG: Duration = Duration::from_secs(20);

#[test]
fn a_server_is_live_unless_a_worker_is_stuck_and_ready_until_it_stops() {
    let gate = Arc::new(Barrier::new(2));
    let theirs = gate.clone();
    let stuck_until_released = move |turn: &mut Turn<'_>| {
        theirs.wait();
        theirs.wait();
        echo(turn)
    };
    let server = server().workers(2).serve(ANY_PORT, stuck_until_released).unwrap();
    let (health, client) = (server.health(), client().bind(ANY_PORT).unwrap());
    assert!(health.is_live(LONG) && health.is_ready());

    let _connection = pollster::block_on(client.connect(server.local_addr(), "localhost")).unwrap();
    gate.wait();
    let was_live = health.is_live(Duration::from_millis(50));
    gate.wait();
    assert!(!was_live);

    server.stop();
    assert!(health.is_live(LONG) && !health.is_ready());
}
