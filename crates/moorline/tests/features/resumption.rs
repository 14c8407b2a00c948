//! Tickets and address tokens outlive a server, and work at its siblings.

use crate::support::*;
use crate::ways::*;
use moorline::{Admission, Client, Keyring, Metric, Server};
use std::net::SocketAddr;

struct Fleet {
    way: WayIn,
    identity: Identity,
    keyring: Keyring,
    client: Client,
}

impl Fleet {
    fn new(way: WayIn) -> Self {
        let identity = Identity::named("localhost");
        let client = Client::builder(identity.client().build().unwrap()).auto_rebind(false).bind(ANY_PORT).unwrap();
        Self { way, identity, keyring: Keyring::random(), client }
    }

    /// It has every incoming connection prove its address.
    fn gateway(&self, id: u16, address: SocketAddr) -> EchoServer {
        let builder = Server::builder(self.identity.server().build().unwrap()).restart_hints(false);
        let builder = builder.keyring(self.keyring.clone()).gateway_id(id);
        EchoServer::start(self.way, builder, address, |_, _| Admission::Retry)
    }

    /// Whether the session resumed, and whether an address token spared it the Retry.
    async fn visit(&self, gateway: &EchoServer) -> (bool, bool) {
        let mut phone = Phone::connect(self.way, &self.client, gateway.address()).await;
        // The ticket and the token are sent ahead of the echo.
        phone.check_echo(100).await;
        let resumed = phone.peer().await.resumed;
        assert_eq!(gateway.endpoint().total(Metric::HandshakesResumed), u64::from(resumed));
        (resumed, gateway.endpoint().total(Metric::RetriesSent) == 0)
    }
}

#[tokio::test]
async fn a_restarted_gateway_honours_its_old_tickets_and_tokens() {
    for way in BOTH {
        let fleet = Fleet::new(way);
        let gateway = fleet.gateway(1, ANY_PORT);
        assert_eq!(fleet.visit(&gateway).await, (false, false), "{way:?}");
        let address = gateway.address();
        gateway.shut_down().await;
        assert_eq!(fleet.visit(&fleet.gateway(1, address)).await, (true, true), "{way:?}");
    }
}

#[tokio::test]
async fn a_sibling_honours_them_and_another_fleet_does_not() {
    for way in BOTH {
        let mut fleet = Fleet::new(way);
        let (first, second) = (fleet.gateway(1, ANY_PORT), fleet.gateway(2, ANY_PORT));
        assert_eq!(fleet.visit(&first).await, (false, false), "{way:?}");
        assert_eq!(fleet.visit(&second).await, (true, true), "{way:?}");
        fleet.keyring = Keyring::random();
        assert_eq!(fleet.visit(&fleet.gateway(3, ANY_PORT)).await, (false, false), "{way:?}");
    }
}
