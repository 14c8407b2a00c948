use crate::support::*;
use moorline::{Admission, Client, Code, ConnectError, Connection, ConnectionError, Listener, ListenerOptions};
use moorline::{Endpoint, Instant, Link, Metric, Route, Server, Stopped, Way};
use std::sync::{Arc, Mutex};
use std::time::Duration;

fn listen(options: ListenerOptions) -> (Listener, Client) {
    let identity = Identity::named("localhost");
    let listener = Server::builder(identity.server().build().unwrap()).workers(2).listen_with(ANY_PORT, options);
    (listener.unwrap(), Client::new(identity.client().build().unwrap()).unwrap())
}

async fn connect(client: &Client, listener: &Listener) -> Result<Connection, ConnectError> {
    patiently(client.connect(listener.local_addr(), "localhost")).await
}

fn is_refusal(outcome: Result<Connection, ConnectError>) -> bool {
    matches!(outcome, Err(ConnectError::Handshake(ConnectionError::PeerFailed(why))) if why.code == Code::CONNECTION_REFUSED)
}

#[tokio::test]
async fn a_failed_handshake_goes_to_the_failure_stream_and_accepting_goes_on() {
    let (listener, client) = listen(ListenerOptions::default());
    let distrustful = Client::builder(Identity::named("localhost").client().build().unwrap()).bind(ANY_PORT).unwrap();
    let outcome = connect(&distrustful, &listener).await;
    assert!(matches!(outcome, Err(ConnectError::Handshake(ConnectionError::Failed(_)))), "{outcome:?}");
    let failure = patiently(listener.handshake_failure()).await.unwrap();
    assert_eq!(failure.remote, distrustful.local_addr());
    assert!(
        matches!(&failure.error, ConnectionError::PeerFailed(why) if why.code.tls_alert().is_some()),
        "{failure:?}"
    );

    let _connection = connect(&client, &listener).await.unwrap();
    assert_eq!(patiently(listener.accept()).await.unwrap().remote_addr().port(), client.local_addr().port());
}

#[tokio::test]
async fn a_full_backlog_refuses_incoming_connections_until_it_is_served() {
    let (listener, client) = listen(ListenerOptions::default().backlog(3));
    let mut waiting = Vec::new();
    for _ in 0..3 {
        let connection = connect(&client, &listener).await.unwrap();
        // The server has queued a connection by the time that it acknowledges a stream.
        let mut send = connection.open_uni().await.unwrap();
        send.finish().unwrap();
        patiently(send.delivered()).await.unwrap();
        waiting.push(connection);
    }
    for _ in 0..100 {
        assert!(is_refusal(connect(&client, &listener).await));
    }
    let Err(moorline::ConnectError::Handshake(refusal)) = connect(&client, &listener).await else { panic!("let in") };
    assert_eq!(refusal.refused(), Some(moorline::Refused::Overloaded));
    assert!(listener.endpoint().total(Metric::RefusedForTime) > 100);
    assert_eq!(listener.endpoint().total(Metric::Connections), 3);
    listener.accept().await.unwrap();
    connect(&client, &listener).await.unwrap();
}

#[tokio::test]
async fn the_admission_hook_can_demand_a_retry_and_refuse() {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let record = seen.clone();
    let (listener, client) = listen(ListenerOptions::default().admit(move |remote, validated| {
        record.lock().unwrap().push(remote.port());
        if validated { Admission::Accept } else { Admission::Retry }
    }));
    connect(&client, &listener).await.unwrap();
    assert!(listener.endpoint().total(Metric::RetriesSent) > 0);
    assert_eq!(seen.lock().unwrap()[0], client.local_addr().port());

    let (listener, client) = listen(ListenerOptions::default().admit(|_, _| Admission::Refuse));
    assert!(is_refusal(connect(&client, &listener).await));
}

/// Stops a server once it has answered, and so admitted, this client.
struct StopOnReply(Endpoint);

impl Link for StopOnReply {
    fn carry(&mut self, _: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
        // A short reply only acknowledges part of the ClientHello.
        if way == Way::In && datagram.len() >= 1200 {
            self.0.stop_accepting();
        }
        pass(way, route, datagram);
    }

    fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        Instant::NEVER
    }
}

#[tokio::test]
async fn a_handshake_that_finishes_after_the_stop_is_aborted() {
    let identity = Identity::named("localhost");
    let listener = Server::builder(identity.server().build().unwrap()).workers(1).listen(ANY_PORT).unwrap();
    let endpoint = listener.endpoint().clone();
    let client = Client::builder(identity.client().build().unwrap());
    let client = client.link(move |_| Box::new(StopOnReply(endpoint.clone()))).bind(ANY_PORT).unwrap();
    let dialled = patiently(client.connect(listener.local_addr(), "localhost")).await;
    let ending = match dialled {
        Ok(connection) => patiently(connection.closed()).await.to_string(),
        Err(error) => error.to_string(),
    };
    // A graceful close would have no reason, and would acknowledge what came with the handshake's end.
    assert!(ending.contains("the listener was stopped"), "{ending}");
    assert_eq!(listener.accept().await.unwrap_err(), Stopped);
}

#[tokio::test]
async fn stopping_ends_every_accept_and_spares_established_connections() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server));
    let listener = &ends.listener;
    let waits = async {
        let stop = async { listener.endpoint().stop_accepting() };
        tokio::join!(biased; listener.accept(), listener.accept(), listener.handshake_failure(), stop)
    };
    assert!(matches!(patiently(waits).await, (Err(Stopped), Err(Stopped), Err(Stopped), ())));
    assert!(is_refusal(connect(&ends.client, listener).await));
    check_echo(&client, 1000).await;
}

#[tokio::test]
async fn draining_delivers_what_was_sent_and_then_closes() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let mut send = server.open_uni().await.unwrap();
    send.post(pattern(20_000).into()).unwrap();
    send.finish().unwrap();
    patiently(ends.listener.drain(100, Duration::from_secs(30))).await;
    assert_eq!(server.close_reason(), Some(ConnectionError::Closed { delivered: true }));
    assert!(matches!(patiently(client.closed()).await, ConnectionError::PeerClosed { code: 0, .. }));
    assert!(client.accept_uni().await.unwrap().recv_to_end(20_000).await.unwrap() == pattern(20_000));
    assert_eq!(ends.listener.accept().await.unwrap_err(), Stopped);
}

#[tokio::test]
async fn dropping_the_listener_ends_its_connections_at_both_ends() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    drop(ends.listener);
    assert_eq!(patiently(server.closed()).await, ConnectionError::EndpointStopped);
    assert_ne!(patiently(client.closed()).await, ConnectionError::TimedOut);
}

#[tokio::test]
async fn a_cancelled_connect_leaves_no_connection_behind() {
    let ends = Ends::with(|config| {
        config.handshake_timeout = Duration::from_secs(600);
        config.idle_timeout = Duration::from_secs(600);
    });
    ends.loss.set_percent(100);
    let connections = || ends.client.endpoint().total(Metric::Connections);
    let mut attempt = Box::pin(connect(&ends.client, &ends.listener));
    assert!(poll_once(&mut attempt).is_pending());
    until(async || connections() == 1).await;
    drop(attempt);
    until(async || connections() == 0).await;
}
