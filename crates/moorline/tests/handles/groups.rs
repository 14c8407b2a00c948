//! Broadcast from tasks, on real threads.

use crate::support::*;
use moorline::{ReadError, SendError};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tasks_that_publish_at_once_reach_every_other_member_whole_and_in_their_own_order() {
    const MESSAGES: u8 = 20;
    const LEN: usize = 100;
    for size in [3, 70] {
        let (ends, mut members, mut readers) = (Ends::new(), Vec::new(), Vec::new());
        for _ in 0..size {
            let (client, server) = ends.connect().await;
            let mut send = server.open_uni().await.unwrap();
            members.push((send.join(&server.group(1)).unwrap(), send));
            readers.push(tokio::spawn(async move {
                client.accept_uni().await.unwrap().recv_to_end(1 << 20).await.map(|read| (read, client))
            }));
        }
        let publishers = members.into_iter().zip(0..).map(|((member, send), sender)| {
            tokio::spawn(async move {
                for number in 0..MESSAGES {
                    member.publish_or_wait(&[sender, number].repeat(LEN / 2)).await.unwrap();
                    tokio::task::yield_now().await;
                }
                (member, send)
            })
        });
        let mut done = Vec::new();
        for publisher in publishers.collect::<Vec<_>>() {
            done.push(publisher.await.unwrap());
        }
        for (member, mut send) in done {
            member.finish();
            assert_eq!(patiently(send.delivered()).await, Ok(()));
        }
        for (reader, own) in readers.into_iter().zip(0..) {
            let mut next = vec![0; size];
            for message in patiently(reader).await.unwrap().unwrap().0.chunks(LEN) {
                let next = &mut next[usize::from(message[0])];
                assert_eq!(message, [message[0], *next].repeat(LEN / 2));
                *next += 1;
            }
            assert!(next.iter().zip(0..).all(|(&count, sender)| count == if sender == own { 0 } else { MESSAGES }));
        }
    }
}

#[tokio::test]
async fn a_member_that_does_not_read_gets_an_error_at_both_ends() {
    let ends = Ends::with(|config| config.stream_window_max = config.stream_window);
    let (client, server) = ends.connect().await;
    let (group, mut send) = (ends.listener.endpoint().group(1), server.open_uni().await.unwrap());
    let _member = send.join(&group).unwrap();
    group.publish_or_wait(&pattern(4 << 20)).await.unwrap();
    let mut recv = client.accept_uni().await.unwrap();
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Overflow));
    let error = loop {
        if let Err(error) = patiently(recv.recv()).await {
            break error;
        }
    };
    assert_eq!((error, group.members()), (ReadError::Reset(1), 0));
}
