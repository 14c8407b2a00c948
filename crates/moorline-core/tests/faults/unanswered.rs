//! Packets arrive, or once did, and yet what this end sends gets nowhere. Every such wait has an end.

use crate::harness::*;
use moorline_core::{Dial, Handler, Turn};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The server sends a tick of `len` bytes every 50 ms for `span`.
fn tick(world: &mut World, server: &App, stream: StreamId, len: usize, span: Micros) {
    for _ in 0..span / (50 * MS) {
        server.connection.post(stream, vec![0; len].into()).unwrap();
        world.run_for(50 * MS);
    }
}

/// Moves the client's port as a NAT does. The first datagram from the new port arrives, and then none for `outage`.
fn rebind_then_cut(world: &mut World, outage: Micros) {
    let (inner, outer, mut mended) = (world[CLIENT].address, world.new_address(), None);
    world.set_link(move |datagram| {
        let is_cut = mended.is_some_and(|at| datagram.sent < at);
        if datagram.from == inner {
            datagram.from = outer;
            mended.get_or_insert(datagram.sent + outage);
        } else if datagram.to == outer {
            datagram.to = inner;
        } else if mended.is_some() {
            return Fate::Lose;
        }
        if is_cut { Fate::Lose } else { Fate::Pass }
    });
}

#[test]
fn a_listening_phone_gets_its_ticks_again_after_a_rebinding_and_an_outage() {
    for outage in [100 * MS, 250 * MS, SECOND, 4 * SECOND] {
        let (mut world, client, server) = World::connected(|_| {});
        let ticks = world.open(&server);
        tick(&mut world, &server, ticks, 20, 2 * SECOND);
        rebind_then_cut(&mut world, outage);
        tick(&mut world, &server, ticks, 20, outage + 100 * MS);
        let before = client.read_len(ticks);
        tick(&mut world, &server, ticks, 20, 2 * SECOND);
        assert!(client.read_len(ticks) > before, "after {outage} µs");
    }
}

/// Nothing makes the phone expect more, so its one ACK must pay for every challenge.
#[test]
fn a_quiet_phone_gets_a_message_that_was_sent_in_an_outage_after_a_rebinding() {
    let (mut world, client, server) = World::connected(|_| {});
    world.run_for(2 * SECOND);
    rebind_then_cut(&mut world, 500 * MS);
    world.upload(&server, 20);
    world.run_for(200 * MS);
    let stream = world.upload(&server, 20);
    world.expect(300 * MS + 2 * SECOND + 3 * RTT, |_| client.read_len(stream) > 0);
}

/// Its ACKs of `first` messages come from the new port, and the next message falls into the outage.
fn expect_message_after_outages(first: usize, keep_alive: Option<Duration>, outage_max: Micros) {
    for outage in (300 * MS..outage_max).step_by(700_000) {
        let (mut world, client, server) = World::connected(|config| config.transport.keep_alive = keep_alive);
        world.run_for(2 * SECOND);
        let (inner, outer, began) = (world[CLIENT].address, world.new_address(), world.now);
        let cut = began + 120 * MS..began + 120 * MS + outage;
        world.set_link(move |datagram| {
            let is_lost = cut.contains(&datagram.sent) || (datagram.sent < cut.start && datagram.has(is_challenge));
            if datagram.from == inner {
                datagram.from = outer;
            } else if datagram.to == outer {
                datagram.to = inner;
            } else if datagram.sent > began {
                return Fate::Lose;
            } else if first == 2 && datagram.has(|frame| matches!(frame, Frame::Stream { offset: 1.., .. })) {
                return Fate::Delay(40 * MS);
            }
            if is_lost { Fate::Lose } else { Fate::Pass }
        });
        let stream = world.open(&server);
        (0..first).for_each(|_| world.write(&server, stream, pattern(20), false));
        world.run_for(200 * MS);
        assert_eq!(client.read_len(stream), 20 * first);
        world.write(&server, stream, pattern(20), false);
        let is_read = world.run_until(outage + 1920 * MS + 3 * RTT, |_| client.read_len(stream) > 20 * first);
        assert!(is_read, "no message after an outage of {outage} µs");
    }
}

#[test]
fn a_quiet_phone_that_was_rebound_gets_its_message_after_an_outage_of_any_length() {
    [1, 2]
        .into_iter()
        .for_each(|first| expect_message_after_outages(first, Some(Duration::from_secs(10)), 26 * SECOND));
}

/// A server may send three times what came from the new port (RFC 9000 8), which is a dozen challenges. Only the phone
/// can earn it more.
#[test]
fn a_quiet_phone_without_keep_alives_gets_its_message_after_an_outage_of_up_to_ten_seconds() {
    expect_message_after_outages(1, None, 10 * SECOND + 200 * MS);
}

#[test]
#[should_panic(expected = "no message after an outage")]
fn a_quiet_phone_without_keep_alives_gets_its_message_after_a_longer_outage() {
    expect_message_after_outages(1, None, 20 * SECOND);
}

#[test]
fn a_quiet_phone_gets_its_next_message_after_a_rebinding_and_an_outage() {
    let (mut world, client, server) = World::connected(|_| {});
    world.run_for(2 * SECOND);
    rebind_then_cut(&mut world, 500 * MS);
    world.upload(&server, 20);
    world.run_for(600 * MS);
    let stream = world.upload(&server, 20);
    world.expect(2 * SECOND + 3 * RTT, |_| client.read_len(stream) > 0);
}

#[test]
fn a_phone_whose_path_response_is_lost_is_heard_from_again() {
    for cut_after in (0..60).step_by(5).map(|ms| ms * MS) {
        let (mut world, client, server) = World::connected(|_| {});
        let (theirs, ours) = (world.open(&server), world.open(&client));
        world.run_for(2 * SECOND);
        let mut cut = None::<Instant>;
        let address = world.rebind_client();
        world.set_link(move |datagram| {
            let is_response = datagram.from == address && datagram.has(|it| matches!(it, Frame::PathResponse(_)));
            if is_response && cut.is_none() {
                cut = Some(datagram.sent + cut_after);
                return Fate::Lose;
            }
            if cut.is_some_and(|cut| (cut..cut + SECOND).contains(&datagram.sent)) { Fate::Lose } else { Fate::Pass }
        });
        world.expect(SECOND, |_| !client.log().paths.is_empty());
        world.write(&client, ours, vec![0; 4], false);
        tick(&mut world, &server, theirs, 1200, 1100 * MS);
        let before = client.read_len(theirs);
        tick(&mut world, &server, theirs, 1200, 2 * SECOND);
        assert!(client.read_len(theirs) > before, "with a cut after {cut_after} µs");
    }
}

/// The client runs for a moment once in every 2 s.
fn run_seldom(world: &mut World, client: &App, times: usize) {
    for _ in 0..times {
        let due = world.now + 100 * MS;
        world.turn(client, move |turn| turn.set_timer(Some(due)));
        world[CLIENT].paused = true;
        world.run_for(2 * SECOND);
        world[CLIENT].paused = false;
        world.run_for(MS);
    }
}

#[test]
fn a_download_to_an_end_that_seldom_runs_gathers_speed() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.upload(&server, 100_000);
    run_seldom(&mut world, &client, 20);
    assert_eq!(client.read_len(stream), 100_000, "it crawls");
}

#[test]
fn an_end_that_is_paused_again_and_again_still_acknowledges() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.upload(&server, 1 << 20);
    for _ in 0..5 {
        let before = client.read_len(stream);
        run_seldom(&mut world, &client, 4);
        assert!(client.read_len(stream) > before + 4000, "{before} bytes, and then {}", client.read_len(stream));
    }
}

#[test]
fn a_path_that_cannot_carry_a_stream_ends_the_connection_at_both_ends() {
    for (size_max, len) in [(1150, 20_000), (600, 800)] {
        let (mut world, client, server) = World::connected(|_| {});
        world.lose(move |datagram| datagram.bytes.len() > size_max);
        let (_, chatter) = (world.upload(&client, len), world.open(&server));
        let began = world.now;
        while client.error().is_none() && world.now - began < 70 * SECOND {
            _ = server.connection.post(chatter, vec![0].into());
            world.run_for(SECOND);
        }
        assert!(world.now - began >= 60 * SECOND, "the path may yet widen");
        assert_eq!([client.failure(), server.peer_failure()], [Some(Code::NO_VIABLE_PATH); 2]);
    }
}

#[test]
fn a_new_path_that_is_too_narrow_to_be_validated_ends_the_connection_at_both_ends() {
    let (mut world, client, server) = World::connected(|_| {});
    world.lose(|datagram| datagram.bytes.len() > 1150);
    world.rebind_client();
    world.upload(&server, 100);
    world.expect(70 * SECOND, |_| client.error().is_some());
    assert_eq!([server.failure(), client.peer_failure()], [Some(Code::NO_VIABLE_PATH); 2]);
}

#[test]
fn a_stream_survives_a_path_that_is_too_narrow_for_a_while_again_and_again() {
    let (mut world, client, server) = World::connected(|_| {});
    let (stream, ticks) = (world.open(&client), world.open(&server));
    for round in 1..=3 {
        world.lose(|datagram| datagram.bytes.len() > 1150);
        world.write(&client, stream, vec![0; 5000], false);
        tick(&mut world, &server, ticks, 1, 25 * SECOND);
        world.heal();
        world.expect(3 * SECOND, |_| server.read_len(stream) == round * 5000);
    }
}

/// A client whose window and datagrams have grown.
fn after_upload() -> (World, App, App) {
    let (mut world, client, server) = World::connected(|config| config.transport.datagram_size_max = 1452);
    let upload = world.upload(&client, 2 << 20);
    world.expect_whole(5 * SECOND, &server, upload, 2 << 20);
    world.quieten();
    assert_eq!(world.stats(&client).datagram_size, 1452);
    (world, client, server)
}

/// Each frame has as large a datagram as may be sent, up to 1,300 bytes, and a few bytes on `stream`.
fn play(world: &mut World, client: &App, stream: Option<StreamId>, span: Micros) {
    for _ in 0..span / (16 * MS) {
        world.turn(client, move |turn| {
            stream.into_iter().for_each(|stream| turn.post(stream, &[0; 20]).unwrap());
            turn.send_datagram(&vec![0; turn.datagram_size_max().unwrap().min(1300)]).unwrap();
        });
        world.run_for(16 * MS);
    }
}

#[test]
fn a_game_that_sends_in_every_frame_finds_that_its_path_has_narrowed() {
    for has_stream in [true, false] {
        let (mut world, client, server) = after_upload();
        let stream = has_stream.then(|| world.open(&client));
        world.lose(|datagram| datagram.bytes.len() > 1252);
        play(&mut world, &client, stream, 2 * SECOND);
        assert!(stream.is_none_or(|stream| server.read_len(stream) > 0) && !server.log().datagrams.is_empty());
    }
}

#[test]
fn a_game_that_sends_only_a_stream_finds_that_its_path_has_narrowed() {
    let (mut world, client, server) = after_upload();
    let stream = world.open(&client);
    world.lose(|datagram| datagram.bytes.len() > 1252);
    for _ in 0..20 {
        world.turn(&client, move |turn| turn.post(stream, &[0; 1300]).unwrap());
        world.run_for(33 * MS);
    }
    assert!(server.read_len(stream) > 0);
}

#[test]
fn a_link_that_refuses_large_datagrams_is_not_taken_for_a_broken_socket() {
    let (mut world, client, server) = after_upload();
    world.let_client_rebind();
    world[CLIENT].datagram_size_max = 1252;
    play(&mut world, &client, None, 2 * SECOND);
    assert_eq!((world[CLIENT].rebinds, server.log().datagrams.is_empty()), (0, false));
}

#[test]
fn a_new_socket_starts_with_the_window_and_round_trip_of_a_new_path() {
    let (mut world, client, _) = after_upload();
    world.one_way = 3 * RTT;
    world.rebind_client();
    world.expect(SECOND, |_| !client.log().paths.is_empty());
    world.quieten();
    let stats = world.stats(&client);
    assert!(stats.congestion_window < 20_000 && stats.rtt_min.as_micros() as Micros >= 6 * RTT, "{stats:?}");
    assert_eq!(stats.datagram_size, 1200);
}

#[test]
fn a_change_of_path_is_told_however_long_the_new_network_takes_to_come() {
    for outage in [SECOND, 5 * SECOND, 12 * SECOND] {
        let (mut world, client, server) = World::connected(|_| {});
        world.lose(|_| true);
        world.rebind_client();
        world.run_for(outage);
        world.heal();
        world.run_for(3 * SECOND);
        assert_eq!(client.log().paths.len(), 1, "after {outage} µs");
        world.expect_working(&client, &server);
    }
}

struct Silences(Arc<Mutex<Vec<bool>>>);

impl Handler for Silences {
    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        turn.ping();
        data.len()
    }

    fn on_silent(&mut self, _: &mut Turn<'_>) {
        self.0.lock().unwrap().push(true);
    }

    fn on_heard(&mut self, _: &mut Turn<'_>) {
        self.0.lock().unwrap().push(false);
    }
}

/// A client that answers each of the server's ticks, and what it has been told of silences.
fn with_ticks() -> (World, App, StreamId, Arc<Mutex<Vec<bool>>>) {
    let (mut world, silences) = (World::pair(|_| {}), Arc::new(Mutex::new(Vec::new())));
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Silences(silences.clone()))).unwrap();
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    let ticks = world.open(&server);
    (world, server, ticks, silences)
}

#[test]
fn a_server_that_is_heard_while_a_queue_holds_its_acknowledgements_up_is_not_silent() {
    let (mut world, server, ticks, silences) = with_ticks();
    let address = world[SERVER].address;
    world.treat(usize::MAX, Fate::Delay(2 * SECOND), move |datagram| datagram.to == address);
    tick(&mut world, &server, ticks, 20, 8 * SECOND);
    assert!(silences.lock().unwrap().is_empty());
}

#[test]
fn acks_that_were_held_back_on_request_put_off_the_news_of_a_silence_only_once() {
    let (mut world, silences) = (World::pair(|_| {}), Arc::new(Mutex::new(Vec::new())));
    let mut transport = moorline_core::TransportConfig::default();
    transport.silence_threshold = std::time::Duration::from_millis(500);
    let mut dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    dial.transport = Some(Arc::new(transport));
    world[CLIENT].endpoint.dial(dial, Box::new(Silences(silences.clone()))).unwrap();
    // A client that is short of time asks for 500 ms.
    world[CLIENT].partition(0).set_load(moorline_core::driver::Load { busy_permille: 900, ..Default::default() });
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    let stream = world.open(&server);
    tick(&mut world, &server, stream, 20, 5 * SECOND);
    world.run_for(3 * SECOND);
    tick(&mut world, &server, stream, 20, 50 * MS);
    world.run_for(3 * SECOND);
    assert!(silences.lock().unwrap().is_empty());

    tick(&mut world, &server, stream, 20, 50 * MS);
    world.lose(|_| true);
    world.run_for(700 * MS);
    assert_eq!(*silences.lock().unwrap(), [true]);
}

#[test]
fn a_server_that_talks_and_acknowledges_nothing_is_silent_until_it_does() {
    let (mut world, server, ticks, silences) = with_ticks();
    let address = world[SERVER].address;
    world.lose(move |datagram| datagram.to == address);
    tick(&mut world, &server, ticks, 20, 4200 * MS);
    assert_eq!(*silences.lock().unwrap(), [true]);
    tick(&mut world, &server, ticks, 20, 8 * SECOND);
    assert_eq!(*silences.lock().unwrap(), [true]);
    world.heal();
    tick(&mut world, &server, ticks, 20, 2 * SECOND);
    assert_eq!(*silences.lock().unwrap(), [true, false]);
}

#[test]
fn an_answer_that_a_long_close_leaves_unacknowledged_is_not_taken_for_a_narrow_path() {
    let (mut world, client, server) = World::connected(|config| {
        config.transport.imitate_other_stack = true;
        config.transport.close_timeout = std::time::Duration::from_secs(180);
    });
    let stream = world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap();
    world.write(&client, stream, pattern(1), false);
    world.quieten();
    let (address, mut link) = (world[CLIENT].address, moorline_core::bottleneck::Bottleneck::new(12_500, 5000));
    world.set_link(move |datagram| match datagram.from == address {
        true => link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, Fate::Delay),
        false => Fate::Pass,
    });
    client.connection.post(stream, pattern(1_000_000).into()).and(client.connection.finish(stream)).unwrap();
    world.turn(&client, |turn| turn.close(0, ""));
    world.write(&server, stream, pattern(8), true);
    world.expect(150 * SECOND, |_| client.error().is_some());
    assert_eq!(client.error(), Some(ConnectionError::Closed { delivered: true }));
}
