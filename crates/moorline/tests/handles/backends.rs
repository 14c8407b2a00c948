//! The calls that a game's backend and its client need.

use crate::support::*;
use moorline::{Client, ConnectionError, Instant};
use std::collections::HashSet;
use std::time::Duration;

#[tokio::test]
async fn a_connection_equals_its_clones_and_no_other_even_after_its_end() {
    let ends = Ends::new();
    let mut seen = HashSet::new();
    for _ in 0..20 {
        let (client, server) = ends.connect().await;
        let id = client.id();
        client.abort(0, "");
        patiently(ends.client.wait_idle()).await;
        assert!(client == client.clone() && client != server && client.id() == id);
        assert!(seen.insert(client.id()) && seen.insert(server.id()));
    }
}

#[tokio::test]
async fn both_ends_export_the_same_keying_material_and_another_connection_does_not() {
    let ends = Ends::new();
    let ((client, server), (other, _server)) = (ends.connect().await, ends.connect().await);
    let mut exported = [[0; 32]; 3];
    for (connection, out) in [client, server, other].iter().zip(&mut exported) {
        patiently(connection.exporter()).await.unwrap().export(out, b"login", b"context").unwrap();
    }
    assert!(exported[0] == exported[1] && exported[0] != exported[2]);
}

#[test]
fn a_game_loop_connects_and_opens_without_waiting() {
    fn in_frames<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
        let mut frames = (0..60_000).map(|_| std::thread::sleep(Duration::from_millis(1)));
        frames.find_map(|()| attempt()).expect("it hung")
    }
    let ends = Ends::new();
    let connecting = ends.client.try_connect(ends.listener.local_addr(), "localhost").unwrap();
    let client = in_frames(|| connecting.try_established().unwrap());
    drop(connecting);
    client.try_open_uni().unwrap().unwrap().finish().unwrap();
    let server = in_frames(|| ends.listener.try_accept().unwrap());
    in_frames(|| server.try_accept_uni().unwrap());
    assert_eq!(client.close_reason(), None);

    let distrustful = Client::new(Identity::named("localhost").client().build().unwrap()).unwrap();
    let connecting = distrustful.try_connect(ends.listener.local_addr(), "localhost").unwrap();
    assert!(matches!(in_frames(|| connecting.try_established().err()), ConnectionError::Failed(_)));
}

#[tokio::test]
async fn a_rebind_can_pick_its_own_address() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server.clone()));
    check_echo(&client, 10).await;
    let before = ends.client.local_addr();
    ends.client.rebind_any().unwrap();
    check_echo(&client, 10).await;
    let port = patiently(server.path_changed()).await.unwrap().remote.port();
    assert!(port == ends.client.local_addr().port() && ends.client.local_addr() != before);
}

#[test]
fn instants_take_durations_and_saturate() {
    let (start, tick) = (Instant(1_000), Duration::from_millis(50));
    let mut next = start;
    next += tick;
    assert_eq!((next, next - tick, next.duration_since(start), next - start), (start + 50_000, start, tick, 50_000));
    assert_eq!(
        (start - tick, start + Duration::MAX, start.duration_since(next)),
        (Instant(0), Instant::NEVER, Duration::ZERO)
    );
}
