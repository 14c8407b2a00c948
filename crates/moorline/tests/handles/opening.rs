use crate::support::*;
use moorline::{Connection, ConnectionError, ReadError, SendError};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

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

#[tokio::test]
async fn opening_is_ready_at_the_first_poll_and_so_is_the_send_that_follows() {
    let ends = Ends::with(|config| config.bidirectional_streams = 20);
    let (mut client, server) = ends.connect().await;
    let open = |index| {
        let opened = match index % 3 {
            0 => poll_once(&mut Box::pin(client.open_bi())),
            1 => client.poll_open_bi(&mut Context::from_waker(Waker::noop())),
            _ => Poll::Ready(Ok(client.try_open_bi().unwrap().unwrap())),
        };
        let Poll::Ready(Ok((mut send, recv))) = opened else { panic!("stream {index} was not ready") };
        assert_eq!((send.id().index(), send.try_send(&[index as u8])), (index, Ok(1)));
        send.finish().unwrap();
        recv
    };
    let replies: Vec<_> = (0..20).map(open).collect();
    assert!(client.try_open_bi().unwrap().is_none());
    tokio::spawn(echo(server));
    for (index, mut recv) in (0..).zip(replies) {
        assert_eq!(patiently(recv.recv_to_end(1)).await.unwrap(), [index]);
    }
    assert_eq!(
        patiently(std::future::poll_fn(|context| client.poll_open_bi(context))).await.unwrap().0.id().index(),
        20
    );
}

#[tokio::test]
async fn a_connection_idles_out_once_nobody_waits_to_open_a_stream() {
    let ends = Ends::with(|config| {
        (config.unidirectional_streams, config.keep_alive) = (0, None);
        config.idle_timeout = Duration::from_secs(1);
    });
    let (client, _server) = ends.connect().await;
    let mut poller = client.clone();
    assert!(poller.poll_open_uni(&mut Context::from_waker(Waker::noop())).is_pending());
    assert!(client.try_open_uni().unwrap().is_none());
    assert!(tokio::time::timeout(Duration::from_millis(100), client.open_uni()).await.is_err());
    drop(poller);
    assert_eq!(patiently(client.closed()).await, ConnectionError::TimedOut);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_is_opened_as_the_connection_ends_gets_that_end() {
    let ends = Ends::with(|config| config.bidirectional_streams = 100_000);
    for _ in 0..30 {
        let (client, server) = ends.connect().await;
        check_open_while_ending(client, server).await;
    }
}

async fn check_open_while_ending(client: Connection, server: Connection) {
    let mut opened = Vec::new();
    server.abort(7, "");
    while let Ok(stream) = patiently(client.open_bi()).await {
        opened.push(stream);
    }
    let end = patiently(client.closed()).await;
    for (mut send, mut recv) in opened {
        assert_eq!(patiently(send.delivered()).await, Err(SendError::Connection(end.clone())));
        assert_eq!(patiently(recv.recv()).await, Err(ReadError::Connection(end.clone())));
    }
}

#[tokio::test]
async fn waiters_that_nobody_polls_do_not_keep_free_streams_from_one_behind_them() {
    let ends = Ends::with(|config| config.unidirectional_streams = 2);
    let (client, server) = ends.connect().await;
    let open = [client.open_uni().await.unwrap(), client.open_uni().await.unwrap()];
    let mut forgotten: Vec<_> = (0..10).map(|_| Box::pin(client.open_uni())).collect();
    assert!(forgotten.iter_mut().all(|waiter| poll_once(waiter).is_pending()));
    let last = tokio::spawn({
        let client = client.clone();
        async move { client.open_uni().await.unwrap() }
    });
    tokio::task::yield_now().await;
    open.into_iter().for_each(|mut stream| stream.finish().unwrap());
    retire(&server, 2).await;
    assert_eq!(patiently(last).await.unwrap().id().index(), 2);
    assert_eq!(patiently(forgotten.remove(0)).await.unwrap().id().index(), 3);
}

#[tokio::test]
async fn a_task_that_holds_its_runtime_up_does_not_pass_those_who_wait_in_line() {
    let ends = Ends::with(|config| config.unidirectional_streams = 1);
    let (client, server) = ends.connect().await;
    let mut first = client.open_uni().await.unwrap();
    let waiter = tokio::spawn({
        let client = client.clone();
        async move {
            let mut stream = client.open_uni().await.unwrap();
            stream.finish().unwrap();
            stream.id().index()
        }
    });
    tokio::task::yield_now().await;
    first.finish().unwrap();
    let _reader = std::thread::spawn(move || {
        while let Ok(mut stream) = pollster::block_on(server.accept_uni()) {
            _ = pollster::block_on(stream.recv_to_end(0));
        }
    });
    pollster::block_on(first.delivered()).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    patiently(client.open_uni()).await.unwrap().finish().unwrap();
    assert_eq!(patiently(waiter).await.unwrap(), 1);
}

#[tokio::test]
async fn try_open_gets_a_stream_that_a_forgotten_waiter_does_not_take() {
    let ends = Ends::with(|config| config.unidirectional_streams = 1);
    let (client, server) = ends.connect().await;
    let mut first = client.open_uni().await.unwrap();
    let mut forgotten = Box::pin(client.open_uni());
    assert!(poll_once(&mut forgotten).is_pending());
    first.finish().unwrap();
    retire(&server, 1).await;
    until(async || client.try_open_uni().unwrap().is_some()).await;
}

#[tokio::test]
async fn poll_open_is_woken_for_such_a_stream() {
    let ends = Ends::with(|config| config.unidirectional_streams = 1);
    let (client, server) = ends.connect().await;
    let mut first = client.open_uni().await.unwrap();
    let mut forgotten = Box::pin(client.open_uni());
    assert!(poll_once(&mut forgotten).is_pending());
    let mut poller = client.clone();
    let polled = tokio::spawn(std::future::poll_fn(move |context| poller.poll_open_uni(context)));
    first.finish().unwrap();
    retire(&server, 1).await;
    assert_eq!(patiently(polled).await.unwrap().unwrap().id().index(), 1);
}

/// However slow the machine, a roll call reaches the first few before any of the rest.
#[tokio::test]
async fn a_late_waiter_does_not_have_the_whole_line_woken_at_once() {
    struct Stamp(OnceLock<Instant>);
    impl Wake for Stamp {
        fn wake(self: Arc<Self>) {
            self.0.get_or_init(Instant::now);
        }
    }
    let ends = Ends::with(|config| config.unidirectional_streams = 1);
    let (client, server) = ends.connect().await;
    let mut first = client.open_uni().await.unwrap();
    let mut line = Vec::from_iter((0..600).map(|_| (Box::pin(client.open_uni()), Arc::new(Stamp(OnceLock::new())))));
    for (waiter, stamp) in &mut line {
        assert!(waiter.as_mut().poll(&mut Context::from_waker(&stamp.clone().into())).is_pending());
    }
    first.finish().unwrap();
    retire(&server, 1).await;
    until(async || line[599].1.0.get().is_some()).await;
    let [second, last] = [1, 599].map(|place| *line[place].1.0.get().unwrap());
    assert!(last - second > Duration::from_millis(4), "all were woken at once");

    // Once the front has come, those who were called have their old places again.
    let mut second = patiently(line.remove(0).0).await.unwrap();
    assert!(line.iter_mut().rev().all(|(waiter, _)| poll_once(waiter).is_pending()));
    second.finish().unwrap();
    retire(&server, 1).await;
    assert_eq!(patiently(line.remove(0).0).await.unwrap().id().index(), 2);
}

#[tokio::test]
async fn try_open_gets_that_stream_also_after_another_caller_has_passed() {
    let ends = Ends::with(|config| config.unidirectional_streams = 2);
    let (client, server) = ends.connect().await;
    let open = [client.open_uni().await.unwrap(), client.open_uni().await.unwrap()];
    let mut forgotten = Box::pin(client.open_uni());
    assert!(poll_once(&mut forgotten).is_pending());
    open.into_iter().for_each(|mut stream| stream.finish().unwrap());
    retire(&server, 2).await;
    // By then the roll calls have ended.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let _passed = patiently(client.open_uni()).await.unwrap();
    until(async || client.try_open_uni().unwrap().is_some()).await;
}

#[tokio::test]
async fn a_waiter_behind_a_forgotten_one_keeps_its_claim_against_try_open() {
    let ends = Ends::with(|config| config.unidirectional_streams = 1);
    let (client, server) = ends.connect().await;
    let mut first = client.open_uni().await.unwrap();
    let mut forgotten = Box::pin(client.open_uni());
    assert!(poll_once(&mut forgotten).is_pending());
    first.finish().unwrap();
    retire(&server, 1).await;
    let taken = OnceLock::new();
    until(async || client.try_open_uni().unwrap().is_some_and(|stream| taken.set(stream).is_ok())).await;

    let mut live = Box::pin(client.open_uni());
    assert!(poll_once(&mut live).is_pending());
    taken.into_inner().unwrap().finish().unwrap();
    let _reader = std::thread::spawn(move || {
        while let Ok(mut stream) = pollster::block_on(server.accept_uni()) {
            _ = pollster::block_on(stream.recv_to_end(0));
        }
    });
    let opened = patiently(async {
        loop {
            if let Poll::Ready(opened) = poll_once(&mut live) {
                break opened;
            }
            assert!(client.try_open_uni().unwrap().is_none(), "the live waiter was passed");
            tokio::task::yield_now().await;
        }
    });
    assert_eq!(opened.await.unwrap().id().index(), 2);
}
