//! A sender forgets a packet that it has taken for lost, so only the ACK of its repeat confirms the stream. These senders
//! are servers, which keep no record of such packets, like other stacks.

use crate::harness::*;
use std::time::Duration;

fn is_first(datagram: &Datagram) -> bool {
    datagram.has(|frame| matches!(frame, Frame::Stream { offset: 0, .. }))
}

/// The client has just read a whole stream, whose first packet came last. The next `losses` copies of that are lost.
fn reordered(losses: usize) -> (World, App, App, StreamId) {
    let (mut world, client, server) = World::connected(|_| {});
    let mut fates = [Fate::Delay(RTT / 4)].into_iter().chain(std::iter::repeat_n(Fate::Lose, losses));
    world.set_link(move |datagram| is_first(datagram).then(|| fates.next()).flatten().unwrap_or(Fate::Pass));
    let stream = world.upload(&server, 8000);
    world.expect(2 * RTT, |_| client.read_end(stream) == Some(Ok(())));
    (world, client, server, stream)
}

#[test]
fn a_close_waits_for_the_repeat_of_a_late_packet_even_if_that_is_lost_once() {
    for losses in [0, 1] {
        let (mut world, client, server, stream) = reordered(losses);
        world.turn(&client, |turn| turn.close(7, ""));
        world.expect(SECOND, |_| server.error().is_some());
        assert_eq!(server.send_end(stream), Some(Ok(())));
        assert_eq!(client.error(), Some(ConnectionError::Closed { delivered: true }));
    }
}

#[test]
fn a_drain_waits_for_the_repeat_of_a_late_packet() {
    let (mut world, _, server, stream) = reordered(0);
    world[CLIENT].endpoint.drain(1000, Duration::from_secs(25), 7);
    world.expect(SECOND, |_| server.error().is_some());
    assert_eq!(server.send_end(stream), Some(Ok(())));
}

#[test]
fn neither_an_abort_nor_a_much_later_close_waits_for_a_repeat() {
    for aborts in [true, false] {
        let (mut world, client, server, _) = reordered(0);
        world.run_for(if aborts { 0 } else { SECOND });
        world.turn(&client, move |turn| if aborts { turn.abort(7, "") } else { turn.close(7, "") });
        world.expect(RTT / 2 + 2 * MS, |_| server.error().is_some());
    }
}
