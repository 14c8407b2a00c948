//! A handler that takes nothing either waits for a whole message, or slows its peer on purpose. Neither stalls in silence.

use crate::harness::*;
use moorline_core::{Dial, Handler, ReadError, SendError, Turn};

const KIB: usize = 1024;

#[test]
fn a_message_that_is_left_until_it_is_whole_arrives_however_much_wider_than_the_first_window() {
    for len in [30_000, 32 * KIB + 1, 40_000, 1000 * KIB, 8192 * KIB] {
        let (mut world, client, server) = World::connected(|_| {});
        server.log().message_len = len;
        let stream = world.upload(&client, len);
        world.expect_whole(8 * SECOND, &server, stream, len);
    }
}

#[test]
fn so_does_one_whose_first_window_is_less_than_a_packet() {
    let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 10);
    server.log().message_len = 500;
    let stream = world.upload(&client, 1500);
    world.expect_whole(5 * SECOND, &server, stream, 1500);
}

#[test]
fn a_message_that_no_window_can_hold_ends_in_an_error_at_both_ends_and_spares_the_connection() {
    let (mut world, client, server) = World::connected(|config| config.transport.stream_window_max = 100 << 10);
    server.log().message_len = 200 * KIB;
    let stream = world.upload(&client, 200 * KIB);
    world.expect(45 * SECOND, |_| client.send_end(stream).is_some());
    let ends = (client.send_end(stream), server.read_end(stream));
    assert_eq!(ends, (Some(Err(SendError::Stopped(1))), Some(Err(ReadError::Overflow))));
    server.log().message_len = 0;
    world.expect_working(&client, &server);
}

#[test]
fn halves_of_messages_that_fill_the_receive_limit_end_in_errors_until_the_rest_fit() {
    let (mut world, client, server) = World::connected(|config| config.transport.receive_limit = Some(100 << 10));
    server.log().message_len = 45 * KIB;
    let streams = [(); 6].map(|()| world.upload(&client, 45 * KIB));
    world.expect(200 * SECOND, |_| streams.iter().all(|&stream| client.send_end(stream).is_some()));
    let ends = streams.map(|stream| (server.read_end(stream).unwrap(), client.send_end(stream).unwrap()));
    let failed = (Err(ReadError::Overflow), Err(SendError::Stopped(1)));
    assert!(ends.contains(&failed) && ends.iter().all(|end| *end == failed || *end == (Ok(()), Ok(()))), "{ends:?}");
}

#[test]
fn a_message_waits_for_credit_that_its_siblings_hold_behind_a_receive_rate() {
    let (mut world, client, server) = World::connected(|config| config.transport.receive_limit = Some(128 << 10));
    (world.recording, server.log().message_len) = (false, 20_000);
    world.turn(&server, |turn| turn.set_receive_rate(Some(1000)));
    let streams = [(); 6].map(|()| world.upload(&client, 60_000));
    world.expect(500 * SECOND, |_| streams.iter().all(|&stream| server.read_end(stream).is_some()));
    assert_eq!(streams.map(|stream| server.read_end(stream)), [const { Some(Ok(())) }; 6]);
}

#[test]
fn a_paused_reader_holds_one_window_for_any_time() {
    let (mut world, client, server) = World::connected(|_| {});
    server.log().paused = true;
    let stream = world.upload(&client, 1000 * KIB);
    world.run_for(120 * SECOND);
    assert_eq!(world.turn(&server, move |turn| turn.unread(stream).0.len()), 32 * KIB);
    // It goes on to wait for the whole.
    server.log().message_len = 1000 * KIB;
    world.resume(&server, stream);
    world.expect_whole(5 * SECOND, &server, stream, 1000 * KIB);
}

/// Passes reads on, and does not say when it has paused.
struct Unspoken<H>(H);

impl<H: Handler> Handler for Unspoken<H> {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        self.0.on_data(turn, stream, data, fin)
    }
}

#[test]
fn a_reader_that_pauses_without_saying_so_still_slows_its_peer_and_loses_nothing() {
    let mut world = World::pair(|config| config.transport.stream_window_max = 100 << 10);
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    let client = world.dial_through(CLIENT, dial, Unspoken);
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    client.log().paused = true;
    let stream = world.upload(&server, 1000 * KIB);
    world.run_for(25 * SECOND);
    assert_eq!(world.turn(&client, move |turn| turn.unread(stream).0.len()), 100 * KIB);
    world.resume(&client, stream);
    world.expect_whole(5 * SECOND, &client, stream, 1000 * KIB);
}

#[test]
fn a_reader_that_waits_for_the_end_of_its_own_half_is_not_stopped() {
    let mut world = World::pair(|config| config.transport.stream_window_max = 100 << 10);
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    let client = world.dial_through(CLIENT, dial, Unspoken);
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    (client.log().paused, server.log().paused) = (true, true);
    let stream = world.turn(&server, |turn| turn.open_stream(Bidirectional).unwrap());
    world.write(&server, stream, pattern(1000 * KIB), true);
    world.run_for(SECOND);
    world.turn(&client, move |turn| turn.post(stream, &pattern(100 * KIB)).and_then(|()| turn.finish(stream))).unwrap();
    world.run_for(60 * SECOND);
    client.log().paused = false;
    world.resume(&server, stream);
    world.expect_whole(5 * SECOND, &client, stream, 1000 * KIB);
}

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let taken = turn.send(stream, data).unwrap();
        if fin && taken == data.len() {
            turn.finish(stream).unwrap();
        }
        taken
    }
}

#[test]
fn an_echo_whose_peer_does_not_read_is_reported_once_and_neither_grows_nor_ends() {
    let mut world = World::pair(|_| {});
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    let client = world.dial_through(CLIENT, dial, |_| Echo);
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    server.log().paused = true;
    let stream = world.turn(&server, |turn| turn.open_stream(Bidirectional).unwrap());
    world.write(&server, stream, pattern(1000 * KIB), true);
    world.run_for(SECOND);
    let unread = world.turn(&client, move |turn| turn.unread(stream).0.len());
    world.run_for(120 * SECOND);
    assert_eq!(world.turn(&client, move |turn| turn.unread(stream).0.len()), unread);
    assert!(unread <= 128 * KIB);
    assert_eq!([CLIENT, SERVER].map(|end| world[end].count(Metric::BlockedBothWays)), [1, 1]);
    world.resume(&server, stream);
    world.expect_whole(5 * SECOND, &server, stream, 1000 * KIB);
}

/// Sends on each stream for as long as the peer takes it, whatever it reads.
struct Feeding<H>(H);

impl<H: Handler> Handler for Feeding<H> {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.on_writable(turn, stream);
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        while turn.send(stream, &[0; 10 * KIB]) == Ok(10 * KIB) {}
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        self.0.on_data(turn, stream, data, fin)
    }
}

#[test]
fn a_whole_message_arrives_while_its_readers_own_half_waits_to_send() {
    for len in [40_000, 1000 * KIB] {
        let mut world = World::pair(|_| {});
        let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        let client = world.dial_through(CLIENT, dial, Feeding);
        world.quieten();
        let server = world[SERVER].accepted().pop().unwrap();
        (client.log().message_len, server.log().paused) = (len, true);
        let stream = world.turn(&server, |turn| turn.open_stream(Bidirectional).unwrap());
        world.write(&server, stream, pattern(len), true);
        world.expect_whole(5 * SECOND, &client, stream, len);
    }
}

#[test]
fn a_reader_that_waits_to_send_is_not_stopped_at_the_widest_window() {
    let mut world = World::pair(|config| config.transport.stream_window_max = 100 << 10);
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    let client = world.dial_through(CLIENT, dial, Feeding);
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    (client.log().paused, server.log().paused) = (true, true);
    let stream = world.turn(&server, |turn| turn.open_stream(Bidirectional).unwrap());
    world.write(&server, stream, pattern(1000 * KIB), true);
    world.run_for(120 * SECOND);
    world.resume(&client, stream);
    world.expect_whole(5 * SECOND, &client, stream, 1000 * KIB);
}
