//! A close's own packet: it has left before the application hears of the end, and its code survives a loss.

use crate::harness::*;
use moorline_core::{Dial, Handler, Turn};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

fn has_heard(app: &App, wanted: u64) -> bool {
    matches!(app.error(), Some(ConnectionError::PeerClosed { code, .. }) if code == wanted)
}

/// Ends its connection as soon as it may, and notes when it is told.
struct Brief {
    aborts: bool,
    is_told: Arc<AtomicBool>,
}

impl Handler for Brief {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        if self.aborts { turn.abort(42, "") } else { turn.close(42, "") }
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, _: &ConnectionError) {
        self.is_told.store(true, Relaxed);
    }
}

fn dial_briefly(world: &mut World, aborts: bool) -> Arc<AtomicBool> {
    let (dial, is_told) = (Dial::new(world.client_tls(), world[SERVER].address, NAME), Arc::<AtomicBool>::default());
    world[CLIENT].endpoint.dial(dial, Box::new(Brief { aborts, is_told: is_told.clone() })).unwrap();
    is_told
}

#[test]
fn a_process_that_exits_as_it_hears_of_its_own_close_has_sent_that_close() {
    let mut world = World::pair(|_| {});
    let is_told = dial_briefly(&mut world, false);
    let has_exited = is_told.clone();
    world.lose(move |_| has_exited.load(Relaxed));
    world.quieten();
    assert!(is_told.load(Relaxed) && has_heard(&world[SERVER].accepted()[0], 42));
}

#[test]
fn an_early_abort_is_heard_with_its_code_although_the_finished_is_lost() {
    let mut world = World::pair(|_| {});
    let client = world[CLIENT].address;
    let is_finished = |packet: &Packet| packet.level == Level::Handshake && packet.frames().any(is_crypto);
    world.treat(1, Fate::Lose, move |datagram| datagram.from == client && datagram.packets.iter().any(is_finished));
    dial_briefly(&mut world, true);
    world.run_for(SECOND);
    assert_eq!(world[SERVER].failures(), [], "the code is hidden");
    assert!(has_heard(&world[SERVER].accepted()[0], 42));
}

/// Whether the client is told, and whether it has a request under way until the deadline.
fn drain_and_lose(closes: usize, is_stuck: bool) -> bool {
    let (mut world, client, server) = World::connected(|_| {});
    if is_stuck {
        client.log().paused = true;
        world.upload(&server, 1_000_000);
    }
    world.treat(closes, Fate::Lose, |datagram| datagram.frames().any(is_close));
    world[SERVER].endpoint.drain(1000, Duration::from_millis(400), 7);
    world.run_until(60 * SECOND, |_| client.error().is_some());
    has_heard(&client, 7)
}

#[test]
fn a_quiet_phone_hears_a_drains_close_although_two_copies_are_lost() {
    assert!(drain_and_lose(2, false) && drain_and_lose(2, true));
}

#[test]
fn a_quiet_phone_hears_a_drains_close_although_three_copies_are_lost() {
    assert!(drain_and_lose(3, false), "the phone was not told of the drain");
}

#[test]
fn a_drain_repeats_its_close_through_an_outage_and_ends_once_it_is_answered() {
    for (outage, limit) in [(0, 300 * MS), (3 * SECOND, 2 * SECOND)] {
        let (mut world, client, _) = World::connected(|_| {});
        world.lose(|_| true);
        world[SERVER].endpoint.drain(1000, Duration::from_secs(25), 7);
        world.run_for(outage);
        world.heal();
        world.expect(limit, |world| world[SERVER].count(Metric::Connections) == 0 && client.error().is_some());
        assert!(has_heard(&client, 7));
    }
}

/// It asks nothing, so only a repeat of the close can tell it. The last one leaves at the deadline.
#[test]
fn a_quiet_phone_hears_the_code_if_it_is_back_before_a_drains_deadline_and_else_gets_a_reset_or_a_timeout() {
    for outage_ms in (0..=4000).step_by(100) {
        let (mut world, client, _) = World::connected(|_| {});
        world.lose(|_| true);
        world[SERVER].endpoint.drain(1000, Duration::from_secs(3), 7);
        world.run_for(outage_ms * MS);
        world.heal();
        world.expect(41 * SECOND - outage_ms * MS, |_| client.error().is_some());
        let is_lost = matches!(client.error(), Some(ConnectionError::Reset | ConnectionError::TimedOut));
        assert!(has_heard(&client, 7) || (is_lost && outage_ms >= 3000), "{outage_ms} ms: {:?}", client.error());
    }
}

/// Whether it is back in time or the process has ended, its connection ends explicitly and nothing is falsely confirmed.
#[test]
fn a_phone_that_is_out_of_reach_in_a_drain_hears_the_code_if_a_copy_reaches_it_and_else_a_reset_or_a_timeout() {
    for outage_ms in (0..=4000).step_by(100) {
        let (mut world, client, server) = World::connected(|_| {});
        world.lose(|_| true);
        let (up, down) = (world.upload(&client, 100), world.upload(&server, 100));
        world[SERVER].endpoint.drain(1000, Duration::from_secs(3), 7);
        world.run_for(outage_ms * MS);
        world.heal();
        world.expect(41 * SECOND - outage_ms * MS, |_| client.error().is_some() && server.error().is_some());
        let is_lost = matches!(client.error(), Some(ConnectionError::Reset | ConnectionError::TimedOut));
        assert!(has_heard(&client, 7) || (is_lost && outage_ms >= 3000), "{outage_ms} ms: {:?}", client.error());
        assert!(client.send_end(up) != Some(Ok(())) || server.read(up).data == pattern(100));
        let is_confirmed = server.error() == Some(ConnectionError::Closed { delivered: true });
        assert!(!is_confirmed || client.read(down).data == pattern(100));
    }
}

#[test]
fn a_client_whose_server_is_drained_in_mid_handshake_hears_the_code_although_a_datagram_is_lost() {
    let mut world = World::pair(|_| {});
    let address = world[CLIENT].address;
    let is_finished = |packet: &Packet| packet.level == Level::Handshake && packet.frames().any(is_crypto);
    let mut is_first = true;
    world.set_link(move |datagram| {
        let is_code = datagram.frames().any(|frame| matches!(frame, Frame::ApplicationClose { .. }));
        let is_lost = if datagram.from == address {
            datagram.packets.iter().any(is_finished)
        } else {
            is_code && std::mem::take(&mut is_first)
        };
        if is_lost { Fate::Lose } else { Fate::Pass }
    });
    let client = world.dial();
    world.expect(SECOND, |_| client.log().established);
    world[SERVER].endpoint.drain(1000, Duration::from_millis(10), 7);
    world.expect(SECOND, |_| client.error().is_some());
    assert!(has_heard(&client, 7), "the code is hidden");
}

#[test]
fn datagrams_that_a_closing_end_drops_are_counted() {
    let (mut world, client, server) = World::connected(|_| {});
    client.log().paused = true;
    let stream = world.open(&server);
    server.connection.post(stream, pattern(200_000).into()).and(server.connection.close(0, "")).unwrap();
    (0..20).for_each(|_| client.connection.send_datagram(pattern(10).into()).unwrap());
    world.quieten();
    assert_eq!((server.log().datagrams.len(), world[SERVER].count(Metric::UnreliableUnread)), (0, 20));
}

#[test]
fn a_stream_that_was_read_whole_is_confirmed_although_an_outage_covers_its_readers_close() {
    let (mut world, client, server) = World::connected(|_| {});
    let gateway = world[SERVER].address;
    world.lose(move |datagram| datagram.from == gateway);
    let stream = world.upload(&client, 100);
    world.expect_whole(RTT, &server, stream, 100);
    server.connection.close(0, "").unwrap();
    world.run_for(SECOND);
    world.heal();
    world.expect(5 * SECOND, |_| client.error().is_some());
    assert_eq!(client.send_end(stream), Some(Ok(())), "its sender was not told");
}
