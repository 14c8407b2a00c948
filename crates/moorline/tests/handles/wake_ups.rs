//! No task sleeps on when what it waits for has come.

use crate::support::*;
use moorline::{Park, ReadError};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

#[derive(Default)]
struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, SeqCst);
    }
}

#[tokio::test]
async fn a_reader_that_has_taken_a_header_is_still_in_the_way_at_a_receive_limit() {
    const STREAMS: usize = 8;
    const SENT: usize = 8 << 10;
    let ends = Ends::with(|config| config.receive_limit = Some((STREAMS * SENT) as u32));
    let ((client, server), mut streams) = (ends.connect().await, Vec::new());
    for _ in 0..STREAMS {
        let mut send = client.open_uni().await.unwrap();
        send.post(pattern(SENT).into()).unwrap();
        let mut parked = patiently(server.accept_uni()).await.unwrap().park("");
        patiently(parked.readable(SENT)).await;
        streams.push((send, parked));
    }
    let mut kept = Vec::new();
    for (send, parked) in streams {
        let mut recv = patiently(parked.when_readable(2 * SENT)).await.unwrap();
        recv.read_u8().await.unwrap();
        let mut parked = recv.park("");
        assert!(poll_once(&mut pin!(parked.readable(2 * SENT))).is_ready(), "it waits for a peer that has no credit");
        kept.push((send, parked));
    }
}

/// As that of a small executor does, which unwraps a send to a queue that has gone.
struct Panics;

impl Wake for Panics {
    fn wake(self: Arc<Self>) {
        panic!("the executor has gone");
    }
}

#[tokio::test]
async fn a_waker_that_panics_keeps_no_other_task_from_hearing_of_the_end() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let (mut first, mut second) = (client.clone(), client.clone());
    let (_send, mut recv) = client.open_bi().await.unwrap();
    let flags = [(); 2].map(|()| Arc::new(Flag::default()));
    let [closed, read] = flags.clone().map(Waker::from);
    assert!(first.poll_closed(&mut Context::from_waker(&Arc::new(Panics).into())).is_pending());
    assert!(second.poll_closed(&mut Context::from_waker(&closed)).is_pending());
    assert!(recv.poll_recv(&mut Context::from_waker(&read)).is_pending());
    server.abort(7, "");
    until(async || flags.iter().all(|flag| flag.0.load(SeqCst))).await;
    assert_eq!(recv.try_recv(), Poll::Ready(Err(ReadError::Connection(client.closed().await))));
}
