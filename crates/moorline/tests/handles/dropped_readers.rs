//! Dropping a reader never makes the peer give up what is still being delivered.

use crate::support::*;
use moorline::{Bytes, ReadError, SendError};

#[tokio::test]
async fn a_finished_stream_arrives_before_its_dropped_reader_stops_the_peer() {
    for drops_connection in [false, true] {
        let ends = Ends::new();
        let (client, server) = ends.connect().await;
        let (mut send, recv) = client.open_bi().await.unwrap();
        send.post(Bytes::from(pattern(200_000))).and(send.finish()).unwrap();
        let _client = (!drops_connection).then_some(client);
        drop((send, recv));
        let (mut answer, mut request) = patiently(server.accept_bi()).await.unwrap();
        // As a relay does, it gives up both halves once it is stopped.
        let stopped = async {
            while answer.delivered().await != Err(SendError::Stopped(0)) {
                std::future::pending::<()>().await;
            }
        };
        let mut read = 0;
        tokio::select! {
            biased;
            _ = async { while let Ok(Some(bytes)) = patiently(request.recv()).await { read += bytes.len() } } => {}
            () = stopped => {}
        }
        // All has arrived by the time of a stop, but the last of it may be unread.
        while let std::task::Poll::Ready(Ok(Some(bytes))) = request.try_recv() {
            read += bytes.len();
        }
        assert_eq!(read, 200_000);
    }
}

#[tokio::test]
async fn a_reader_of_two_kilobytes_a_second_hears_of_no_stop_while_the_upload_comes() {
    read_slowly(true).await;
}

#[tokio::test]
async fn nor_does_one_that_keeps_answering() {
    read_slowly(false).await;
}

async fn read_slowly(finishes: bool) {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let (mut send, recv) = client.open_bi().await.unwrap();
    send.post(Bytes::from(pattern(200_000))).and(send.finish()).unwrap();
    drop(recv);
    let (mut answer, mut request) = patiently(server.accept_bi()).await.unwrap();
    let (outcome, poster) = (answer.delivery(), answer.poster());
    if finishes {
        answer.send_last(&b"accepted"[..]).await.unwrap();
    }
    let reads = async {
        for _ in 0..40 {
            patiently(request.read(&mut [0; 500])).await.unwrap();
            _ = (!finishes).then(|| poster.post(Bytes::from(pattern(20_000))));
            tokio::time::sleep(std::time::Duration::from_millis(250)).await;
        }
    };
    tokio::select! {
        () = reads => {}
        outcome = outcome => assert_ne!(outcome, Err(SendError::Stopped(0)), "the stop was told to a reader that was reading"),
    }
}

#[tokio::test]
async fn a_stop_can_keep_what_has_arrived() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let (mut open, mut finished) = (client.open_uni().await.unwrap(), client.open_uni().await.unwrap());
    open.send_all(b"open").await.unwrap();
    finished.send_last(&b"finished"[..]).await.unwrap();
    patiently(finished.delivered()).await.unwrap();
    let mut readers = [server.accept_uni().await.unwrap(), server.accept_uni().await.unwrap()];
    readers.iter_mut().for_each(|recv| recv.stop_and_keep(7));
    assert_eq!(patiently(open.delivered()).await, Err(SendError::Stopped(7)));
    assert_eq!(patiently(readers[0].recv()).await, Ok(Some("open".into())));
    assert_eq!(patiently(readers[0].recv()).await, Err(ReadError::Reset(7)));
    assert_eq!(patiently(readers[1].recv_to_end(9)).await.unwrap(), b"finished");
}

#[tokio::test]
async fn only_a_reader_that_is_dropped_with_bytes_unread_is_counted() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    for way in 0..4 {
        client.open_uni().await.unwrap().send_last(&b"ahoy"[..]).await.unwrap();
        let mut recv = patiently(server.accept_uni()).await.unwrap();
        assert_eq!(patiently(recv.received_reset()).await, Ok(None));
        match way {
            0 => recv.discard(),
            1 => recv.stop(1),
            2 => assert!(recv.recv().await.unwrap().is_some()),
            _ => drop(recv),
        }
    }
    assert_eq!(ends.listener.endpoint().total(moorline::Metric::ReadersDropped), 1);
}

#[tokio::test]
async fn a_message_of_many_windows_can_be_awaited_whole() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    send.post(pattern(200_000).into()).unwrap();
    let (mut recv, mut message) = (patiently(server.accept_uni()).await.unwrap(), vec![0; 200_000]);
    patiently(tokio::io::AsyncReadExt::read_exact(&mut recv, &mut message)).await.unwrap();
    assert!(message == pattern(200_000));
}
