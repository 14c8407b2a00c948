#![cfg(feature = "qlog")]

use crate::support::*;
use moorline::{Client, Server};
use serde_json::Value;

#[tokio::test]
async fn a_trace_accounts_for_every_stream_byte_and_keeps_a_peers_text_escaped() {
    let (directory, identity) = (tempfile::tempdir().unwrap(), Identity::named("localhost"));
    let traces = directory.path().join("made/on/demand");
    let listener = Server::builder(identity.server().build().unwrap()).qlog_dir(&traces).listen(ANY_PORT).unwrap();
    let client = Client::builder(identity.client().build().unwrap()).qlog_dir(&traces).bind(ANY_PORT).unwrap();
    let connection = patiently(client.connect(listener.local_addr(), "localhost")).await.unwrap();
    let serving = tokio::spawn(echo(patiently(listener.accept()).await.unwrap()));
    check_echo(&connection, 5000).await;
    let reason = "\"}\n\x1e{";
    patiently(connection.close(7, reason)).await.unwrap();
    patiently(serving).await.unwrap();
    drop((listener, client));

    let mut paths: Vec<_> = traces.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    assert_eq!(paths.len(), 2);
    for (path, (side, event)) in paths.iter().zip([("client", "packet_sent"), ("server", "packet_received")]) {
        #[cfg(unix)]
        assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777, 0o600);
        let text = std::fs::read_to_string(path).unwrap();
        let records: Vec<Value> = text.split('\x1e').skip(1).map(|record| record.parse().unwrap()).collect();
        assert_eq!(records[0]["trace"]["vantage_point"]["type"], side);
        let named = |name: String| records.iter().filter(move |record| record["name"] == name);
        let frames = |kind: &'static str| {
            let all =
                named(format!("transport:{event}")).flat_map(|record| record["data"]["frames"].as_array().unwrap());
            all.filter(move |frame| frame["frame_type"] == kind)
        };
        let end = |frame: &Value| frame["offset"].as_u64().unwrap() + frame["length"].as_u64().unwrap();
        assert_eq!(frames("stream").map(end).max(), Some(5000));
        assert_eq!(frames("connection_close").next().unwrap()["reason"], reason);
        assert!(named("recovery:metrics_updated".into()).count() > 0);
        assert_eq!(named("connectivity:connection_closed".into()).count(), 1);
    }
}

#[test]
fn a_directory_that_cannot_be_made_is_named_in_the_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let server = Server::builder(Identity::named("localhost").server().build().unwrap()).qlog_dir(file.path());
    let error = server.listen(ANY_PORT).unwrap_err().to_string();
    assert!(error.contains("qlog") && error.contains(file.path().to_str().unwrap()), "{error}");
}
