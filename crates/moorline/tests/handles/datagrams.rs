use crate::support::*;
use moorline::{Bytes, Connection, DatagramError, DatagramOptions, DatagramOutcome, Metric};
use std::collections::BTreeMap;
use std::time::Duration;

/// So that a stall of the test's machine makes none stale.
fn patient() -> DatagramOptions {
    DatagramOptions::default().expires_after(Duration::from_secs(60))
}

fn numbered(number: u32, size: usize) -> Bytes {
    [&number.to_be_bytes()[..], &pattern(size - 4)].concat().into()
}

async fn outcomes(connection: &Connection, count: usize) -> BTreeMap<u64, DatagramOutcome> {
    let mut outcomes = BTreeMap::new();
    while outcomes.len() < count {
        let (id, outcome) = patiently(connection.datagram_outcome()).await.unwrap();
        assert_eq!(outcomes.insert(id, outcome), None, "a second outcome");
    }
    outcomes
}

#[tokio::test]
async fn a_burst_arrives_whole_although_the_close_follows_at_once_and_the_reader_comes_later() {
    for (count, size) in [(200, 1000), (300, 20), (1, 20)] {
        let ends = Ends::new();
        let (client, server) = ends.connect().await;
        (0..count).for_each(|number| client.send_datagram_with(numbered(number, size), patient()).unwrap());
        patiently(client.close(0, "")).await.unwrap();
        patiently(server.closed()).await;
        let received: Vec<_> = std::iter::from_fn(|| server.try_recv_datagram().ok().flatten()).collect();
        assert_eq!(received.len(), count as usize);
        assert!(received.into_iter().eq((0..count).map(|number| numbered(number, size))));
    }
}

#[tokio::test]
async fn a_full_queue_is_an_error_or_a_wait() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    ends.loss.set_percent(100);
    let send = || client.send_datagram_with(numbered(0, 1000), patient());
    let taken = (0..10_000).take_while(|_| send().is_ok()).count();
    assert!((900..1100).contains(&taken), "{taken}");
    until(async || ends.client.endpoint().total(Metric::HeldBytes) > 900_000).await;
    until(async || send() == Err(DatagramError::Full)).await;

    let sending = async {
        for number in 1..=2000 {
            client.send_datagram_wait(numbered(number, 1000), patient().report_as(number.into())).await.unwrap();
        }
    };
    tokio::join!(biased; patiently(sending), async { ends.loss.set_percent(0) });
    let outcomes = outcomes(&client, 2000).await;
    assert!(outcomes.values().all(|outcome| matches!(outcome, DatagramOutcome::Acknowledged | DatagramOutcome::Lost)));

    // The server has read nothing, so only the newest megabyte is left, and the rest is counted.
    let endpoint = ends.listener.endpoint();
    assert!(endpoint.total(Metric::UnreliableUnread) > 1000 && endpoint.total(Metric::HeldBytes) > 1_000_000);
    let kept = std::iter::from_fn(|| server.try_recv_datagram().unwrap()).count();
    assert!((900..1100).contains(&kept), "{kept}");
    assert_eq!(endpoint.total(Metric::HeldBytes), 0);
}

#[tokio::test]
async fn the_sender_learns_what_became_of_each() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let report = |id| patient().report_as(id);
    client.send_datagram_with("first".into(), report(0)).unwrap();
    assert_eq!(outcomes(&client, 1).await[&0], DatagramOutcome::Acknowledged);
    assert_eq!(server.try_recv_datagram(), Ok(Some("first".into())));

    ends.loss.set_percent(100);
    client.send_datagram_with("lost".into(), report(1)).unwrap();
    (0..200).for_each(|number| client.send_datagram_with(numbered(number, 1000), patient()).unwrap());
    client.send_datagram_with("stale".into(), report(2).expires_after(Duration::from_millis(20))).unwrap();
    client.send_datagram_with("old".into(), report(3).replaces(7)).unwrap();
    client.send_datagram_with("new".into(), report(4).replaces(7)).unwrap();
    assert_eq!(outcomes(&client, 2).await, [(2, DatagramOutcome::Expired), (3, DatagramOutcome::Replaced)].into());
    ends.loss.set_percent(0);
    assert_eq!(outcomes(&client, 2).await, [(1, DatagramOutcome::Lost), (4, DatagramOutcome::Acknowledged)].into());
    assert_eq!(std::iter::from_fn(|| server.try_recv_datagram().unwrap()).last().unwrap(), "new");
}

#[tokio::test]
async fn the_size_limit_follows_the_path_unasked() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server.clone()));
    check_echo(&client, 500_000).await;
    assert_eq!(server.send_datagram(pattern(1400).into()), Ok(()));
    // A new path starts from the smallest size.
    ends.client.rebind("127.0.0.2:0".parse().unwrap()).unwrap();
    patiently(server.path_changed()).await.unwrap();
    assert_eq!(server.send_datagram(pattern(1400).into()), Err(DatagramError::TooLarge { limit: 1156 }));
}
