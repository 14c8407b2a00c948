//! A drain's code reaches a client whose handshake is under way.

use crate::support::*;
use moorline::{Client, ConnectionError, Endpoint, Instant, Link, Route, Server, Way};
use std::time::Duration;

/// Drains a server once it has answered, and so admitted, this client.
struct DrainOnReply(Endpoint);

impl Link for DrainOnReply {
    fn carry(&mut self, _: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
        // A short reply only acknowledges part of the ClientHello.
        if way == Way::In && datagram.len() >= 1200 {
            self.0.drain(1000, Duration::from_secs(60), 42);
        }
        pass(way, route, datagram);
    }

    fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        Instant::NEVER
    }
}

#[tokio::test]
async fn a_handshake_that_finishes_during_a_drain_hears_its_code() {
    let identity = Identity::named("localhost");
    let listener = Server::builder(identity.server().build().unwrap()).workers(1).listen(ANY_PORT).unwrap();
    let endpoint = listener.endpoint().clone();
    let client = Client::builder(identity.client().build().unwrap());
    let client = client.link(move |_| Box::new(DrainOnReply(endpoint.clone()))).bind(ANY_PORT).unwrap();
    let ending = match patiently(client.connect(listener.local_addr(), "localhost")).await {
        Ok(connection) => {
            if let Ok(mut send) = connection.open_uni().await {
                _ = send.send_last(&b"request"[..]).await;
                assert!(patiently(send.delivered()).await.is_err(), "nobody can accept it");
            }
            patiently(connection.closed()).await.to_string()
        }
        Err(error) => error.to_string(),
    };
    let expected = ConnectionError::PeerClosed { code: 42, reason: "the server is draining".into() };
    assert!(expected.is_drain() && ending.contains(&expected.to_string()), "{ending}");
}
