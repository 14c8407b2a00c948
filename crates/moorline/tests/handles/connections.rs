use crate::support::*;
use moorline::{Bytes, DatagramError, Metric};

#[tokio::test]
async fn datagrams_fit_up_to_the_reported_size() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server));
    // MTU discovery begins once full packets have been sent.
    check_echo(&client, 500_000).await;
    let limit = client.datagram_size_max().await.unwrap().unwrap();
    assert!(limit > 1400, "{limit}");
    assert_eq!(client.send_datagram(pattern(limit + 1).into()), Err(DatagramError::TooLarge { limit }));
    client.send_datagram(pattern(limit).into()).unwrap();
    assert_eq!(patiently(client.recv_datagram()).await.unwrap(), pattern(limit));
    client.abort(0, "");
    client.closed().await;
    assert_eq!(client.send_datagram(Bytes::new()), Err(DatagramError::Closed));
}

#[tokio::test]
async fn a_peer_that_takes_no_datagrams_is_reported() {
    let ends = Ends::with(|config| config.accept_datagrams = false);
    let (client, _server) = ends.connect().await;
    assert_eq!(client.datagram_size_max().await, Ok(None));
    assert_eq!(client.send_datagram(Bytes::new()), Err(DatagramError::Unsupported));
}

#[tokio::test]
async fn a_change_of_address_is_an_event_and_the_streams_go_on() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server.clone()));
    check_echo(&client, 100).await;
    let before = server.remote_addr();
    ends.client.rebind(ANY_PORT).unwrap();
    check_echo(&client, 100_000).await;
    let route = patiently(server.path_changed()).await.unwrap();
    assert_ne!(route.remote, before);
    assert_eq!((route.remote, server.remote_addr()), (ends.client.local_addr(), route.remote));
}

#[tokio::test]
async fn streams_survive_moves_key_updates_and_new_ids() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server.clone()));
    let churn = async {
        for partition in [0, 1, 0, 1] {
            server.move_to(partition);
            client.update_keys();
            client.migrate(None);
            until(async || server.partition() == Some(partition)).await;
        }
    };
    tokio::join!(check_echo(&client, 4 << 20), churn);
    assert!(ends.listener.endpoint().total(Metric::PartitionMoves) >= 3);
    let stats = client.stats().await.unwrap();
    assert!(stats.key_updates > 0 && stats.packets_sent > 2800, "{stats:?}");
}

#[tokio::test]
async fn stats_show_loss_and_a_silence_that_grows_between_turns() {
    let ends = Ends::with(|config| config.keep_alive = None);
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server.clone()));
    ends.loss.set_percent(10);
    check_echo(&client, 300_000).await;
    ends.loss.set_percent(100);
    let stats = server.current_stats();
    assert!(stats.incoming_loss_percent > 2 && stats.outgoing_loss_percent > 2 && !stats.jitter.is_zero(), "{stats:?}");
    assert_eq!(stats.route.remote, ends.client.local_addr());
    server.abort(0, "");
    patiently(server.closed()).await;
    let before = server.current_stats().since_heard;
    assert!(before < PATIENCE);
    until(async || server.current_stats().since_heard > before).await;
}

#[test]
fn a_listener_is_ready_until_it_stops_and_live_after_that() {
    let ends = Ends::new();
    let health = ends.listener.health();
    assert!(health.is_ready());
    ends.listener.stop();
    assert!(!health.is_ready() && health.is_live(PATIENCE));
}
