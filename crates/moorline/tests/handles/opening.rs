use crate::support::*;
use moorline::Connection;
use std::task::Poll;

/// Reads streams to their end, which gives the peer as many more.
async fn retire(connection: &Connection, streams: usize) {
    for _ in 0..streams {
        patiently(async { connection.accept_uni().await.unwrap().recv_to_end(0).await }).await.unwrap();
    }
}

#[tokio::test]
async fn an_open_cancelled_while_it_waits_for_a_slot_names_no_stream() {
    let ends = Ends::with(|config| config.unidirectional_streams = 1);
    let (client, server) = ends.connect().await;
    let mut first = client.open_uni().await.unwrap();
    let mut second = Box::pin(client.open_uni());
    assert!(poll_once(&mut second).is_pending());
    client.stats().await.unwrap();
    assert!(poll_once(&mut second).is_pending());
    drop(second);
    first.finish().unwrap();
    retire(&server, 1).await;

    let mut third = patiently(client.open_uni()).await.unwrap();
    assert_eq!(third.id().index(), 1);
    third.finish().unwrap();
    retire(&server, 1).await;
}

#[tokio::test]
async fn waiters_get_exactly_the_slots_that_free_up_in_their_order() {
    let ends = Ends::with(|config| config.unidirectional_streams = 50);
    let (client, server) = ends.connect().await;
    let mut open = Vec::new();
    for _ in 0..50 {
        open.push(client.open_uni().await.unwrap());
    }
    let mut waiters: Vec<_> = (0..100).map(|_| Box::pin(client.open_uni())).collect();
    for _ in 0..2 {
        assert!(waiters.iter_mut().all(|waiter| poll_once(waiter).is_pending()));
    }
    for cancelled in [70, 30, 0] {
        drop(waiters.remove(cancelled));
    }

    for (first_index, expected) in [(50, 50), (100, 47)] {
        open.drain(..).for_each(|mut stream| stream.finish().unwrap());
        retire(&server, 50).await;
        for (index, waiter) in (first_index..).zip(waiters.drain(..expected)) {
            open.push(patiently(waiter).await.unwrap());
            assert_eq!(open.last().unwrap().id().index(), index);
        }
        client.stats().await.unwrap();
        assert!(waiters.iter_mut().all(|waiter| poll_once(waiter).is_pending()));
    }
}

#[tokio::test]
async fn an_open_cancelled_at_any_moment_gives_its_slot_back() {
    let ends = Ends::with(|config| config.bidirectional_streams = 2);
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server));
    for round in 0..60 {
        let mut open = Box::pin(client.open_bi());
        if matches!(poll_once(&mut open), Poll::Pending) && round % 2 == 0 {
            client.stats().await.unwrap();
        }
    }
    check_echo(&client, 10).await;
    until(async || client.stats().await.unwrap().open_streams == 0).await;
}
