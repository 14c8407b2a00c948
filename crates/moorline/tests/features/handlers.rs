//! What the tests of the handles show for them, shown for handlers.

use crate::support::*;
use crate::ways::*;
use moorline::{
    Admission, BlockReason, Client, Code, ConnectionError, DatagramError, Direction, Handler, Server, Service, Turn,
};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

fn echo_server(identity: &Identity, admit: Admit) -> EchoServer {
    EchoServer::start(WayIn::Handlers, Server::builder(identity.server().build().unwrap()), ANY_PORT, admit)
}

fn client_of(identity: &Identity) -> Client {
    Client::builder(identity.client().build().unwrap()).auto_rebind(false).bind(ANY_PORT).unwrap()
}

#[tokio::test]
async fn datagrams_from_empty_to_the_largest_come_back() {
    let identity = Identity::named("localhost");
    let (server, client) = (echo_server(&identity, admit_all), client_of(&identity));
    let mut phone = Reported::connect(&client, server.address()).await;
    let limit = phone.ask(|turn| turn.datagram_size_max()).await.unwrap();
    let too_large = phone.ask(move |turn| turn.send_datagram(&pattern(limit + 1))).await;
    assert_eq!(too_large, Err(DatagramError::TooLarge { limit }));
    for size in [0, 1, limit] {
        phone.ask(move |turn| turn.send_datagram(&pattern(size))).await.unwrap();
        assert_eq!(phone.next().await, Event::Datagram(pattern(size)));
    }
}

#[tokio::test]
async fn a_service_refuses_by_address() {
    let by_parity: Admit = |remote, _| if remote.port() % 2 == 0 { Admission::Refuse } else { Admission::Accept };
    let identity = Identity::named("localhost");
    let server = echo_server(&identity, by_parity);
    for parity in [0, 1] {
        let mut clients = std::iter::repeat_with(|| client_of(&identity));
        let client = clients.find(|client| client.local_addr().port() % 2 == parity).unwrap();
        match Reported::dial(&client, server.address()).next().await {
            Event::Closed(ConnectionError::PeerFailed(error)) if error.code == Code::CONNECTION_REFUSED => {
                assert_eq!(parity, 0);
            }
            other => assert_eq!((other, parity), (Event::Established, 1)),
        }
    }
}

#[tokio::test]
async fn both_ends_hear_of_a_change_of_path() {
    let (identity, (sender, mut events)) = (Identity::named("localhost"), unbounded_channel());
    let server = Server::builder(identity.server().build().unwrap()).workers(2);
    let server = server.serve(ANY_PORT, move |_: &mut Turn<'_>| Reporter::new(sender.clone())).unwrap();
    let client = client_of(&identity);
    let mut phone = Reported::connect(&client, server.local_addr()).await;
    assert_eq!(patiently(events.recv()).await, Some(Event::Established));
    client.rebind(ANY_PORT).unwrap();
    assert_eq!(patiently(events.recv()).await, Some(Event::PathChanged(client.local_addr().into())));
    assert_eq!(phone.next().await, Event::PathChanged(server.local_addr().into()));
}

#[tokio::test]
async fn a_stream_says_why_it_is_blocked_and_the_figures_count_the_loss() {
    let ends = Ends::new();
    let phone = Reported::connect(&ends.client, ends.listener.local_addr()).await;
    let _never_reads = patiently(ends.listener.accept()).await.unwrap();
    let waits_for = async |stream, reason| {
        until(async || {
            let blocked = phone.ask(move |turn| turn.blocked(stream)).await;
            blocked.is_some_and(|why| why.reason == reason && why.duration >= Duration::from_millis(50))
        })
        .await;
    };
    waits_for(phone.post(Direction::Unidirectional, 100_000).await, BlockReason::StreamCredit).await;

    ends.loss.set_percent(100);
    let mut last = phone.post(Direction::Unidirectional, 30_000).await;
    // More than the congestion window can be by now.
    for _ in 0..10 {
        last = phone.post(Direction::Unidirectional, 30_000).await;
    }
    waits_for(last, BlockReason::LossRecovery).await;
    ends.loss.set_percent(0);
    until(async || phone.ask(move |turn| turn.blocked(last).is_none() && turn.stats().packets_lost > 0).await).await;
}

/// Reports who each client proved to be, or why it failed.
struct Porter(UnboundedSender<Result<moorline::PeerInfo, ConnectionError>>);

impl Service for Porter {
    fn accept(&self, connection: &mut Turn<'_>) -> Box<dyn Handler> {
        _ = self.0.send(Ok(connection.peer().unwrap().clone()));
        Box::new(Reporter::new(unbounded_channel().0))
    }

    fn on_handshake_failed(&self, _: SocketAddr, error: &ConnectionError) {
        _ = self.0.send(Err(error.clone()));
    }
}

#[tokio::test]
async fn a_service_sees_the_certificate_name_and_protocol_or_the_failure() {
    let [fallback, named, player] = ["elsewhere", "localhost", "player"].map(Identity::named);
    let tls = fallback.server().certificate_for("localhost", named.chain(), named.key());
    let tls = tls.alpn(["game/1", "game/2"]).require_client_certificates(player.chain()).build().unwrap();
    let (sender, mut outcomes) = unbounded_channel();
    let server = Server::builder(tls).workers(1).serve(ANY_PORT, Porter(sender)).unwrap();

    let anonymous = Client::new(named.client().alpn(["game/2"]).build().unwrap()).unwrap();
    let _refused = Reported::dial(&anonymous, server.local_addr());
    let outcome = patiently(outcomes.recv()).await.unwrap();
    assert!(matches!(&outcome, Err(ConnectionError::Failed(error)) if error.code.tls_alert().is_some()), "{outcome:?}");

    let tls = moorline::ClientTls::pinned(named.certificate.clone()).client_certificate(player.chain(), player.key());
    let known = Client::new(tls.alpn(["game/2"]).build().unwrap()).unwrap();
    let _admitted = Reported::dial(&known, server.local_addr());
    let peer = patiently(outcomes.recv()).await.unwrap().unwrap();
    assert_eq!((peer.alpn.as_deref(), peer.server_name.as_deref()), (Some(&b"game/2"[..]), Some("localhost")));
    assert_eq!(peer.certificates.as_deref(), Some(&player.chain()[..]));
}
