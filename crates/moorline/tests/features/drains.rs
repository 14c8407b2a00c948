//! `Server::drain` returns only once no connection is left.

use crate::support::*;
use moorline::{Client, ConnectionError, Handler, Server, StreamId, Turn};
use std::time::Duration;

/// Never answers, and goes from worker to worker.
struct Restless;

impl Handler for Restless {
    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        self.on_timer(turn);
        data.len()
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        turn.move_to(turn.partition() + 1);
        turn.set_timer(Some(turn.now() + Duration::from_micros(1)));
    }
}

#[tokio::test]
async fn a_drain_waits_for_a_connection_that_is_between_two_workers() {
    let identity = Identity::named("localhost");
    let server = Server::builder(identity.server().build().unwrap()).workers(2);
    let server = server.serve(ANY_PORT, |_: &mut Turn<'_>| Restless).unwrap();
    let client = Client::builder(identity.client().build().unwrap()).bind(ANY_PORT).unwrap();
    let connection = patiently(client.connect(server.local_addr(), "localhost")).await.unwrap();
    let (mut request, _answer) = connection.open_bi().await.unwrap();
    request.send_last(&b"request"[..]).await.unwrap();
    patiently(request.delivered()).await.unwrap();
    let draining = tokio::task::spawn_blocking(move || server.drain_with_code(1000, Duration::from_secs(3), 7));
    patiently(draining).await.unwrap();
    assert!(matches!(patiently(connection.closed()).await, ConnectionError::PeerClosed { code: 7, .. }));
}
