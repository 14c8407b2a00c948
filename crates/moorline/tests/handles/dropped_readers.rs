//! Dropping a reader never makes the peer give up what is still being delivered.

use crate::support::*;
use moorline::{Bytes, SendError};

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
