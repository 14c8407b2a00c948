//! A task closes a connection that a drain has closed already.

use crate::support::*;
use moorline::{CloseDelivery, ConnectionError, Member};
use std::time::Duration;

#[tokio::test]
async fn a_close_after_a_drain_answers_only_for_a_member_that_had_left() {
    // With no time at all, the drain aborts.
    for (has_left, deadline) in [(false, 50), (true, 50), (false, 0)] {
        let ends = Ends::new();
        let (client, server) = ends.connect().await;
        let (mut send, group) = (server.open_uni().await.unwrap(), server.group(1));
        send.set_lasting(true);
        let mut member = Some(send.join(&group).unwrap());
        member.take_if(|_| has_left).into_iter().for_each(Member::finish);
        server.exporter().await.unwrap();
        patiently(ends.listener.drain(1000, Duration::from_secs(deadline))).await;
        patiently(client.closed()).await;

        group.publish(b"result").unwrap();
        member.into_iter().for_each(Member::finish);
        let expected = if has_left { Ok(()) } else { Err(ConnectionError::Closed { delivered: false }) };
        assert_eq!(patiently(server.close(0, "")).await, expected, "within {deadline} s");
        let known = if has_left { CloseDelivery::Confirmed } else { CloseDelivery::Unknown };
        assert_eq!(server.close_delivery(), Some(known), "within {deadline} s");
    }
}
