//! The `tracing` events. The subscriber is the whole program's, so lines are picked out by address.

use crate::support::*;
use moorline::Client;
use std::sync::Arc;

#[tokio::test]
async fn a_connections_life_is_logged_and_a_peers_text_stays_on_one_line() {
    let log = Arc::new(tempfile::NamedTempFile::new().unwrap());
    let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::DEBUG).with_ansi(false);
    subscriber.with_writer(Arc::new(log.reopen().unwrap())).init();
    let expect = async |client: &Client, event: &str, detail: &str| {
        let start = format!("{event} remote={} {detail}", client.local_addr());
        until(async || std::fs::read_to_string(log.path()).unwrap().contains(&start)).await;
    };

    let ends = Ends::new();
    let (client, _server) = ends.connect().await;
    expect(&ends.client, "connection established", "resumed=false").await;
    let previous = ends.client.local_addr();
    ends.client.rebind(ANY_PORT).unwrap();
    expect(&ends.client, "path changed", &format!("previous={previous}")).await;
    client.abort(7, "one\ntwo");
    let ending = r#"established=true error=closed by the peer with code 7: "one\ntwo""#;
    expect(&ends.client, "connection ended", ending).await;
    ends.listener.stop();
    ends.client.connect(ends.listener.local_addr(), "localhost").await.unwrap_err();
    expect(&ends.client, "incoming connection turned away", "code=CONNECTION_REFUSED").await;

    let ends = Ends::new();
    let (client, _server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    send.post(pattern(200_000).into()).unwrap();
    client.exporter().await.unwrap();
    drop(ends.client);
    let warning = "shutting down with bytes that peers have not acknowledged";
    until(async || std::fs::read_to_string(log.path()).unwrap().contains(warning)).await;
}
