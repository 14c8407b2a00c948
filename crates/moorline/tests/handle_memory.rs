//! What the handles hold on to. It counts the whole process's heap, so it is alone in its program.

mod support;

use moorline::Connection;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use support::*;

#[global_allocator]
static HEAP: &StatsAlloc<std::alloc::System> = &INSTRUMENTED_SYSTEM;

fn heap_bytes() -> isize {
    let stats = HEAP.stats();
    stats.bytes_allocated as isize - stats.bytes_deallocated as isize
}

/// Both ends of one idle connection.
async fn idle_cost(stream_limit: u32) -> isize {
    let ends = Ends::with(|config| (config.bidirectional_streams, config.unidirectional_streams) = (stream_limit, 0));
    let mut held = vec![ends.connect().await];
    let before = heap_bytes();
    for _ in 0..300 {
        held.push(ends.connect().await);
    }
    (heap_bytes() - before) / 300
}

/// Runs short streams, and for each cancels one wait of every kind.
async fn churn(client: Connection, streams: usize) {
    for _ in 0..streams {
        let (mut send, mut recv) = client.open_bi().await.unwrap();
        assert!(poll_once(&mut Box::pin(recv.recv())).is_pending());
        assert!(poll_once(&mut Box::pin(send.delivered())).is_pending());
        assert!(poll_once(&mut Box::pin(client.open_uni())).is_pending());
        assert!(poll_once(&mut Box::pin(client.accept_bi())).is_pending());
        assert!(poll_once(&mut Box::pin(client.closed())).is_pending());
        send.post("x".into()).unwrap();
        send.finish().unwrap();
        assert_eq!(recv.recv_to_end(1).await.unwrap(), b"x");
    }
}

#[tokio::test]
async fn memory_depends_on_neither_unused_limits_nor_finished_streams() {
    let (few, many) = (idle_cost(100).await, idle_cost(10_000).await);
    assert!(many < few + 1000, "an idle connection costs {few} bytes with a low limit and {many} with a high one");

    let ends = Ends::with(|config| config.unidirectional_streams = 0);
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server));
    let mut after_round = Vec::new();
    for streams in [100, 1000] {
        let tasks: tokio::task::JoinSet<_> = (0..50).map(|_| churn(client.clone(), streams)).collect();
        patiently(tasks.join_all()).await;
        until(async || client.stats().await.unwrap().open_streams == 0).await;
        after_round.push(heap_bytes());
    }
    let growth = after_round[1] - after_round[0];
    assert!(growth < 200_000, "50,000 finished streams left {growth} bytes behind");
}
