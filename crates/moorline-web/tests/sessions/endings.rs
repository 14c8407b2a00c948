//! Closes and drains, both ways.

mod page_limits;

use crate::scene::*;

/// A DATA frame with a CLOSE_WEBTRANSPORT_SESSION capsule.
const FAREWELL: &[u8] = b"\0\x0a\x68\x43\x07\0\0\0\x09bye";
/// Status 200.
const RESPONSE: &[u8] = b"\x01\x03\0\0\xd9";
const UNCONFIRMED: Option<ConnectionError> = Some(ConnectionError::Closed { delivered: false });

#[test]
fn a_close_delivers_all_and_then_its_code_from_either_end() {
    for server_closes in [true, false] {
        let (mut world, browser, server) = connected();
        let (closer, other) = if server_closes { (server, browser) } else { (browser, server) };
        world.treat_at_random(0.1, Fate::Lose);
        let stream = world.open(&closer);
        world.turn(&closer, move |turn| {
            turn.post(stream, &pattern(200_000)).and_then(|()| turn.finish(stream)).unwrap();
            turn.close(9, "bye");
        });
        world.expect_whole(10 * SECOND, &other, stream, 200_000);
        world.expect(10 * SECOND, |_| other.error().is_some());
        assert_eq!(
            (closer.error(), other.error()),
            (Some(ConnectionError::Closed { delivered: true }), peer_closed(9, "bye"))
        );
    }
}

#[test]
fn the_capsule_is_repeated_and_the_connections_close_waits_for_the_answer() {
    let (mut world, raw, server) = raw_session(|_| {});
    world.treat(2, Fate::Lose, |datagram| datagram.frames().any(is_fin));
    world.turn(&server, |turn| turn.abort(9, "bye"));
    assert!(server.error().is_some(), "the application does not wait");
    world.run_for(400 * MS);
    assert_eq!((received(&world[raw], 0), close_code(&world[raw])), ([RESPONSE, FAREWELL].concat(), None));
    send(&mut world, raw, 0, CONNECT.len(), &[], true);
    assert_eq!(close_code(&world[raw]), None, "Chromium would report a lost connection");
    world.run_for(350 * MS);
    assert_eq!(close_code(&world[raw]), Some(FIRST_CODE + 9));
}

#[test]
fn an_unanswered_capsule_holds_the_connection_for_a_second() {
    let (mut world, raw, server) = raw_session(|_| {});
    world.turn(&server, |turn| turn.close(9, "bye"));
    world.run_for(SECOND - RTT);
    assert_eq!(close_code(&world[raw]), None);
    world.run_for(3 * RTT);
    assert_eq!((close_code(&world[raw]), world[SERVER].endpoint.connections()), (Some(FIRST_CODE + 9), 0));
}

#[test]
fn the_capsule_brings_a_response_that_was_lost() {
    let mut world = world_with(with_layer);
    world.lose(|datagram| datagram.frames().any(|frame| matches!(frame, Frame::Stream { data: RESPONSE, .. })));
    let browser = dial(&mut world, URL);
    world.expect(SECOND, |world| !world[SERVER].accepted().is_empty());
    world[SERVER].accepted()[0].connection.abort(1 << 40, "bye").unwrap();
    world.quieten();
    assert_eq!(browser.error(), peer_closed(u32::MAX.into(), "bye"));
}

#[test]
fn a_browser_closes_by_a_capsule_a_fin_a_reset_or_its_connection() {
    let (stream, offset) = (StreamId(0), CONNECT.len() as u64);
    // An unknown frame and an unknown capsule, and then the close in two DATA frames.
    let data = b"\x21\x01x\0\x07\x17\x02xx\x68\x43\x07\0\x07\0\0\0\x09bye";
    for (frame, error) in [
        (Frame::Stream { stream, offset, data, fin: false }, peer_closed(9, "bye")),
        (Frame::Stream { stream, offset, data: &[], fin: true }, peer_closed(0, "")),
        (Frame::ResetStream { stream, code: 0x10c, final_size: offset }, peer_closed(HTTP3_CODE | 0x10c, "")),
        (Frame::ApplicationClose { code: 0x100, reason: b"" }, peer_closed(0, "")),
    ] {
        let (mut world, raw, server) = raw_session(|_| {});
        let mut writer = world.turn(&server, |turn| turn.opener().unwrap()).open(Unidirectional).unwrap();
        world[raw].send(&[frame]);
        world.quieten();
        assert_eq!(server.error(), error);
        assert_eq!(writer.finish().err(), error.map(SendError::Connection));
    }
}

#[test]
fn a_drain_tells_the_browser_and_waits_only_for_the_applications_streams() {
    let (mut world, raw, server) = raw_session(|_| {});
    // As Chromium's QPACK streams are, the first is only implied.
    send(&mut world, raw, 10, 0, &[0x03], false);
    send(&mut world, raw, 14, 0, b"\x40\x54\0half", false);
    world[SERVER].endpoint.drain(1000, Duration::from_secs(30), 9);
    world.run_for(5 * SECOND);
    assert_eq!((received(&world[raw], 0), server.error()), ([RESPONSE, b"\0\x05\x80\0\x78\xae\0"].concat(), None));
    send(&mut world, raw, 14, 7, b"", true);
    assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }));
    assert!(received(&world[raw], 0).ends_with(b"\0\0\0\x09the server is draining"));
    send(&mut world, raw, 0, CONNECT.len(), &[], true);
    world.expect(SECOND, |world| world[SERVER].endpoint.connections() == 0);
}

#[test]
fn a_client_hears_of_a_drain_once_with_or_without_our_own_frame() {
    for imitate_other_stack in [false, true] {
        let mut world = world_with(|setup| {
            with_layer(setup);
            setup.config.transport.imitate_other_stack = imitate_other_stack;
        });
        let browser = dial(&mut world, URL);
        world.quieten();
        world[SERVER].endpoint.drain(1000, Duration::from_secs(30), 9);
        world.run_for(2 * SECOND);
        assert_eq!([&browser, &world[SERVER].accepted()[0]].map(|end| end.log().drain_notices.len()), [1; 2]);
        assert_eq!(browser.error(), peer_closed(9, "the server is draining"));
    }
}

#[test]
fn a_close_that_is_held_up_stops_only_the_applications_streams() {
    let (mut world, raw, server) = raw_session(|setup| setup.parameters.initial_max_stream_data_bidi_local = 100);
    send(&mut world, raw, 6, 0, &[0x02], false);
    [4, 8].into_iter().for_each(|stream| send(&mut world, raw, stream, 0, b"\x40\x41\0", false));
    world.turn(&server, |turn| {
        turn.post(StreamId(8), &[0; 1000]).unwrap();
        turn.close(9, "bye");
    });
    for (stream, offset) in [(0, CONNECT.len()), (2, GREETING.len()), (6, 1), (4, 3)] {
        send(&mut world, raw, stream, offset, b"\x21\0", false);
    }
    world.run_for(SECOND);
    let is_stopped =
        |id| world[raw].has_received(|frame| matches!(frame, Frame::StopSending { stream, .. } if stream.0 == id));
    assert_eq!([0, 2, 6, 4].map(is_stopped), [false, false, false, true]);
}

#[test]
fn the_capsule_keeps_within_the_streams_credit_and_the_connections() {
    let greeting_len = {
        let (world, raw, _) = raw_session(|_| {});
        world[raw].stream_len(StreamId(3))
    };
    let with_no_reason = b"\0\x07\x68\x43\x04\0\0\0\x09";
    for (credit, farewell) in [(12, FAREWELL), (11, with_no_reason), (8, b"")] {
        for limits_stream in [true, false] {
            let (mut world, raw, server) = raw_session(|RawSetup { parameters, .. }| match limits_stream {
                true => parameters.initial_max_stream_data_bidi_local = RESPONSE.len() as u64 + credit,
                false => parameters.initial_max_data = greeting_len + RESPONSE.len() as u64 + credit,
            });
            world.turn(&server, |turn| turn.abort(9, "bye"));
            world.run_for(2 * SECOND);
            assert_eq!(received(&world[raw], 0), [RESPONSE, farewell].concat());
            assert_eq!(close_code(&world[raw]), Some(FIRST_CODE + 9));
        }
    }
}

#[test]
fn a_drain_waits_no_longer_than_that_for_a_client_that_ignores_the_capsule() {
    let (mut world, raw, _) = raw_session(|_| {});
    world[SERVER].endpoint.drain(1000, Duration::from_secs(30), 9);
    world.expect(3 * SECOND, |world| close_code(&world[raw]) == Some(FIRST_CODE + 9));
}

/// Chromium goes on acknowledging streams after its page has closed the session.
#[test]
fn a_close_confirms_nothing_to_a_browser_that_had_closed_first() {
    let (stream, offset) = (StreamId(0), CONNECT.len() as u64);
    for (frame, error) in [
        (Frame::Stream { stream, offset, data: FAREWELL, fin: true }, peer_closed(9, "bye")),
        (Frame::ResetStream { stream, code: FIRST_CODE + 3, final_size: offset }, peer_closed(3, "")),
    ] {
        let (mut world, raw, server) = raw_session(|_| {});
        world[raw].send(&[frame]);
        world.turn(&server, |turn| {
            let stream = turn.open_stream(Unidirectional).unwrap();
            turn.post(stream, b"too late").and_then(|()| turn.finish(stream)).unwrap();
            turn.close(7, "done");
        });
        world.run_for(2 * SECOND);
        assert_eq!(server.error(), error);
    }
}

fn say_last_words(world: &mut World, server: &App, drains: bool) {
    world.turn(server, move |turn| {
        let stream = turn.open_stream(Unidirectional).unwrap();
        turn.post(stream, b"last words").and_then(|()| turn.finish(stream)).unwrap();
        if !drains {
            turn.close(7, "done");
        }
    });
    if drains {
        world[SERVER].endpoint.drain(1000, Duration::from_secs(10), 7);
    }
}

/// A browser fails every read once it has the capsule.
#[test]
fn a_close_or_a_drain_waits_for_the_pages_own_close_and_reports_it() {
    for drains in [false, true] {
        let (mut world, raw, server) = raw_session(|_| {});
        say_last_words(&mut world, &server, drains);
        world.run_for(9 * SECOND);
        assert_eq!(received(&world[raw], 7), b"\x40\x54\0last words");
        assert_eq!((received(&world[raw], 0), server.error()), (before_the_close(drains), None));
        send(&mut world, raw, 0, CONNECT.len(), FAREWELL, true);
        assert_eq!(server.error(), peer_closed(9, "bye"));
    }
}

fn before_the_close(drains: bool) -> Vec<u8> {
    [RESPONSE, if drains { b"\0\x05\x80\0\x78\xae\0" } else { b"" }].concat()
}

#[test]
fn a_page_that_never_closes_gets_the_code_in_time_and_nothing_is_confirmed() {
    for (drains, end) in [(false, &b"\0\0\0\x07done"[..]), (true, b"\0\0\0\x07the server is draining")] {
        let (mut world, raw, server) = raw_session(|_| {});
        say_last_words(&mut world, &server, drains);
        world.run_for(10 * SECOND + RTT);
        assert!(received(&world[raw], 0).ends_with(end));
        assert_eq!(server.error(), UNCONFIRMED);
        assert_eq!(server.log().close_delivery, Some(moorline_core::CloseDelivery::Unknown));
    }
}

#[test]
fn an_abort_ends_that_wait_and_confirms_nothing() {
    let (mut world, raw, server) = raw_session(|_| {});
    say_last_words(&mut world, &server, false);
    world.run_for(SECOND);
    server.connection.abort(9, "bye").unwrap();
    world.run_for(RTT);
    assert_eq!((received(&world[raw], 0), server.error()), ([RESPONSE, FAREWELL].concat(), UNCONFIRMED));
}

/// A peer may give up both halves at a stop.
#[test]
fn that_wait_stops_a_stream_late_only_while_its_own_half_is_being_repaired() {
    let (mut world, raw, server) = raw_session(|_| {});
    send(&mut world, raw, 4, 0, b"\x40\x41\0", false);
    send(&mut world, raw, 14, 0, b"\x40\x54\0", false);
    world.lose(|datagram| datagram.has(|frame| matches!(frame, Frame::Stream { data: b"last words", .. })));
    world.turn(&server, |turn| {
        turn.post(StreamId(4), b"last words").unwrap();
        turn.close(7, "done");
    });
    for (offset, stopped) in [(3, [false, true]), (4, [true, true])] {
        world.run_for(2 * SECOND);
        [4, 14].into_iter().for_each(|stream| send(&mut world, raw, stream, offset, b"x", false));
        let is_stopped =
            |id| world[raw].has_received(|frame| matches!(frame, Frame::StopSending { stream, .. } if stream.0 == id));
        assert_eq!([4, 14].map(is_stopped), stopped);
        world.heal();
    }
}

#[test]
fn a_drain_that_cuts_a_stream_still_gives_the_page_its_code_in_time() {
    let (mut world, raw, _) = raw_session(|_| {});
    send(&mut world, raw, 4, 0, b"\x40\x41\0endless", false);
    world[SERVER].endpoint.drain(1000, Duration::from_secs(5), 9);
    world.run_for(5 * SECOND - 100 * MS);
    assert!(received(&world[raw], 0).ends_with(b"the server is draining"));
}
