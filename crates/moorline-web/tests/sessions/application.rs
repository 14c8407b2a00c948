//! The application sees none of the layer's bytes, whichever way it opens, writes or resets.

use crate::scene::*;
use moorline_core::DatagramError;

#[test]
fn a_native_connection_shares_the_port_and_has_no_prefixes() {
    let (mut world, browser, session) = connected();
    let (phone, native) = world.connect();
    world.expect_working(&browser, &session);
    world.expect_working(&phone, &native);
    assert!(world.turn(&native, |turn| turn.request().is_none()));
    let log = session.log();
    assert_eq!((log.opened.len(), log.read.len(), log.send_ended.len()), (1, 1, 1));
}

#[test]
fn a_handler_a_writer_and_a_group_all_send_behind_the_prefix() {
    let (mut world, raw, server) = raw_session(|_| {});
    let (member, group, mut opener) = world.turn(&server, |turn| {
        let [own, joined] = [Bidirectional, Unidirectional].map(|direction| turn.open_stream(direction).unwrap());
        assert_eq!(turn.send(own, b"handler"), Ok(7));
        let group = turn.group(1);
        (turn.join(joined, &group).unwrap(), group, turn.opener().unwrap())
    });
    group.publish(b"group").unwrap();
    let mut writer = opener.open(Unidirectional).unwrap();
    assert_eq!(writer.try_send(b"writer"), Ok(6), "a first send waits for no worker");
    world.quieten();
    let streams = [1, 7, 11].map(|stream| received(&world[raw], stream));
    assert_eq!(streams, [&b"\x40\x41\0handler"[..], b"\x40\x54\0group", b"\x40\x54\0writer"]);
    drop(member);
}

#[test]
fn a_prefix_waits_for_credit_like_any_byte() {
    for window in [0, 2] {
        let (mut world, raw, server) =
            raw_session(|setup| setup.parameters.initial_max_stream_data_bidi_remote = window);
        let own = world.turn(&server, |turn| turn.open_stream(Bidirectional).unwrap());
        world.write(&server, own, &b"handler"[..], true);
        let mut writer = world.turn(&server, |turn| turn.opener().unwrap()).open(Bidirectional).unwrap();
        assert_eq!(writer.try_send(b"writer"), Ok(0));
        world.quieten();
        assert_eq!([own, writer.id()].map(|stream| world[raw].stream_len(stream)), [window; 2]);
        world[raw].send(&[own, writer.id()].map(|stream| Frame::MaxStreamData { stream, limit: 100 }));
        world.quieten();
        assert_eq!(writer.try_send(b"writer"), Ok(6));
        world.quieten();
        assert_eq!(
            [1, 5].map(|stream| received(&world[raw], stream)),
            [&b"\x40\x41\0handler"[..], b"\x40\x41\0writer"]
        );
    }
}

#[test]
fn a_prefix_that_comes_in_pieces_never_shows() {
    let (mut world, raw, server) = raw_session(|_| {});
    let long_prefix = [0x80, 0, 0, 0x41, 0x40, 0];
    for (offset, byte) in long_prefix.into_iter().enumerate() {
        send(&mut world, raw, 4, offset, &[byte], false);
        assert_eq!(world.turn(&server, |turn| turn.unread(StreamId(4)).0.len()), 0);
    }
    send(&mut world, raw, 4, long_prefix.len(), b"own", true);
    assert_eq!(server.read(StreamId(4)), Reading { data: b"own".into(), end: Some(Ok(())) });
}

#[test]
fn a_reader_that_defers_credit_owes_none_for_the_prefix() {
    let (mut world, raw, server) = raw_session(|_| {});
    send(&mut world, raw, 4, 0, &[], false);
    world.turn(&server, |turn| turn.defer_credit(StreamId(4)));
    send(&mut world, raw, 4, 0, b"\x40\x41\0own", false);
    world.quieten();
    assert_eq!(world.stats(&server).held_bytes, 3);
    world.turn(&server, |turn| turn.return_credit(StreamId(4), 3));
    assert_eq!(world.stats(&server).held_bytes, 0);
}

#[test]
fn datagrams_have_a_prefix_that_counts_against_their_size() {
    let (mut world, raw, server) = raw_session(|_| {});
    world.turn(&server, |turn| {
        let limit = turn.datagram_size_max().unwrap();
        assert_eq!(turn.send_datagram(&vec![7; limit + 1]), Err(DatagramError::TooLarge { limit }));
        turn.send_datagram(&vec![7; limit]).unwrap();
    });
    world[raw].send(&[&b"\0ours"[..], b"\x01another session's", b""].map(Frame::Datagram));
    world.quieten();
    // The peer takes frames of 1,000 bytes, with their type and their length.
    assert!(world[raw].has_received(|frame| frame == Frame::Datagram(&[&[0][..], &[7; 996]].concat())));
    assert_eq!(server.log().datagrams, [b"ours"]);
}

#[test]
fn a_page_is_sent_no_empty_datagram() {
    let (mut world, raw, server) = raw_session(|_| {});
    assert_eq!(world.turn(&server, |turn| turn.send_datagram(b"")), Err(DatagramError::Unsupported));
    server.connection.send_datagram("".into()).unwrap();
    world.quieten();
    assert!(!world[raw].has_received(|frame| matches!(frame, Frame::Datagram(_))));
}

#[test]
fn every_reset_and_stop_has_its_code_in_the_drafts_range() {
    let (mut world, raw, server) = raw_session(|_| {});
    for stream in [4, 8, 12, 16] {
        send(&mut world, raw, stream, 0, b"\x40\x41\0", false);
    }
    drop(world.turn(&server, |turn| {
        turn.reset(StreamId(4), 5);
        turn.stop(StreamId(4), 6);
        while turn.post(StreamId(8), &[0; 100_000]).is_ok() {}
        turn.writer(StreamId(12))
    }));
    let stream = StreamId(16);
    world[raw].send(&[
        Frame::StopSending { stream, code: FIRST_CODE + 0x1f },
        Frame::ResetStream { stream, code: 0x10c, final_size: 3 },
    ]);
    // This draws the stop again, ahead of the ACK.
    send(&mut world, raw, 4, 3, b"late", false);
    let mut codes = Vec::from_iter(world[raw].frames().filter_map(|frame| match frame {
        Frame::ResetStream { stream, code, .. } | Frame::StopSending { stream, code } => {
            Some((stream.0, code - FIRST_CODE))
        }
        _ => None,
    }));
    codes.sort();
    codes.dedup();
    assert_eq!(codes, [(4, 5), (4, 6), (8, 1), (12, 0), (16, 0x1f)]);
    assert_eq!(server.send_end(stream), Some(Err(SendError::Stopped(0x1e))));
    assert_eq!(server.read_end(stream), Some(Err(ReadError::Reset(HTTP3_CODE | 0x10c))));
}

#[test]
fn a_second_request_fails_alone() {
    let (mut world, raw, server) = raw_session(|_| {});
    send(&mut world, raw, 4, 0, CONNECT, false);
    send(&mut world, raw, 6, 0, b"\x21an extension's", false);
    assert!(
        world[raw].has_received(|frame| matches!(frame, Frame::ResetStream { stream: StreamId(4), code: 0x10b, .. }))
    );
    assert!(world[raw].has_received(|frame| frame == Frame::StopSending { stream: StreamId(6), code: 0x103 }));
    assert_eq!(
        server.read(StreamId(4)),
        Reading { data: vec![], end: Some(Err(ReadError::Reset(HTTP3_CODE | 0x10b))) }
    );
    assert_eq!(server.log().opened, [StreamId(4)]);
    assert_eq!(server.error(), None);
}

#[test]
fn memory_pressure_resets_the_applications_stream_and_leaves_the_session() {
    let mut world = world_with(|setup| {
        with_layer(setup);
        (setup.config.memory_budget, setup.config.transport.backlog_max) = (1 << 20, 8 << 20);
    });
    let browser = dial(&mut world, URL);
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    browser.log().paused = true;
    let stream = world.open(&server);
    world.turn(&server, move |turn| turn.post(stream, &vec![0; 2 << 20])).unwrap();
    world.expect(10 * SECOND, |_| browser.read_end(stream).is_some());
    assert_eq!(browser.read_end(stream), Some(Err(ReadError::Reset(1))));
    browser.log().paused = false;
    world.expect_working(&browser, &server);
}

#[test]
fn memory_pressure_spares_the_control_stream_even_where_it_holds_the_most() {
    let mut world = world_with(|setup| {
        with_layer(setup);
        setup.config.memory_budget = 1 << 20;
    });
    // So our settings wait, and each other stream holds only its prefix.
    let raw = add_raw(&mut world, SERVER, |setup| setup.parameters.initial_max_stream_data_uni = 0);
    open_raw(&mut world, raw);
    let server = world[SERVER].accepted().pop().unwrap();
    world.turn(&server, |turn| (0..10_000).for_each(|_| _ = turn.open_stream(Unidirectional).unwrap()));
    world.expect(10 * SECOND, |_| server.log().send_ended.values().any(|outcome| *outcome == Err(SendError::Overflow)));
    assert_eq!(server.error(), None);
}

#[test]
fn a_reset_waits_until_the_browser_has_the_prefix() {
    let (mut world, raw, server) = raw_session(|_| {});
    let has_prefix = |frame: Frame<'_>| matches!(frame, Frame::Stream { offset: 0, data: [0x40, ..], .. });
    world.treat(2, Fate::Lose, move |datagram| datagram.frames().any(has_prefix));
    // Sent and lost, accepted, with bytes behind it, in the backlog of a full window, and a writer's.
    let mut streams = vec![world.turn(&server, |turn| turn.open_stream(Bidirectional).unwrap())];
    let first = streams[0];
    let (more, mut opener) = world.turn(&server, move |turn| {
        turn.reset(first, 5);
        let mut more = Vec::new();
        for len in [0, 100, 200_000] {
            more.extend(turn.open_stream(Bidirectional).inspect(|&stream| turn.post(stream, &vec![0; len]).unwrap()));
        }
        while let Some(filler) = turn.open_stream(Unidirectional).filter(|&stream| turn.send(stream, &[0]) == Ok(1)) {
            _ = turn.send(filler, &[0; 1000]);
        }
        more.extend(turn.open_stream(Bidirectional));
        more.iter().for_each(|&stream| turn.reset(stream, 5));
        (more, turn.opener().unwrap())
    });
    let mut writer = opener.open(Bidirectional).unwrap();
    writer.reset(5);
    streams.extend(more.into_iter().chain([writer.id()]));
    world.run_for(2 * SECOND);
    assert_eq!(streams.len(), 6);
    for id in streams {
        let frames = Vec::from_iter(world[raw].frames().filter(
            |frame| matches!(frame, Frame::Stream { stream, .. } | Frame::ResetStream { stream, .. } if *stream == id),
        ));
        assert_eq!(frames[0], Frame::Stream { stream: id, offset: 0, data: b"\x40\x41\0", fin: false });
        assert_eq!(frames.last(), Some(&Frame::ResetStream { stream: id, code: FIRST_CODE + 5, final_size: 3 }));
    }
    world.turn(&server, |turn| turn.close(0, ""));
    world.run_for(SECOND - 2 * RTT);
    send(&mut world, raw, 0, CONNECT.len(), &[], true);
    assert_eq!((server.error(), world[SERVER].count(Metric::EndedUndelivered)), (peer_closed(0, ""), 0));
}

#[test]
fn what_a_stream_has_taken_is_counted_without_its_prefix() {
    let (mut world, raw, server) = raw_session(|_| {});
    send(&mut world, raw, 4, 0, b"\x40\x41\0page", false);
    let own = [Bidirectional, Unidirectional].map(|it| world.turn(&server, move |turn| turn.open_stream(it).unwrap()));
    let writer = world.turn(&server, |turn| turn.opener().unwrap()).open(Unidirectional).unwrap();
    let streams = [own[0], own[1], writer.id(), StreamId(4)];
    assert_eq!(world.turn(&server, move |turn| streams.map(|it| turn.written(it))), [0; 4]);
    streams.into_iter().for_each(|stream| server.connection.post(stream, "12345".into()).unwrap());
    // Idle streams are compacted meanwhile.
    world.run_for(10 * SECOND);
    assert_eq!(world.turn(&server, move |turn| streams.map(|it| turn.written(it))), [5; 4]);
}

#[test]
fn a_handler_that_greets_an_openers_stream_does_so_behind_the_prefix() {
    use moorline_core::{Handler, StreamWriter, Turn};
    struct Greeter(Option<StreamWriter>);
    impl Handler for Greeter {
        fn on_datagram(&mut self, turn: &mut Turn<'_>, _: &[u8]) {
            self.0 = turn.opener().unwrap().open(Unidirectional);
        }

        fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
            turn.handle().post(stream, "hello".into()).unwrap();
        }

        fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
            data.len()
        }
    }
    let mut world = world_with(|setup| {
        with_layer(setup);
        setup.server.as_mut().unwrap().1 = Arc::new(|_: &mut Turn<'_>| Greeter(None));
    });
    let raw = add_raw(&mut world, SERVER, |_| {});
    open_raw(&mut world, raw);
    world[raw].send(&[Frame::Datagram(b"\0open")]);
    world.quieten();
    assert_eq!(received(&world[raw], 7), b"\x40\x54\0hello");
}

#[test]
fn a_session_grows_its_window_for_a_whole_message_but_not_for_a_pause_and_fails_past_the_widest() {
    let (mut world, browser, server) = connected();
    server.log().paused = true;
    let stream = world.upload(&browser, 100_000);
    world.run_for(60 * SECOND);
    assert!(world.turn(&server, move |turn| turn.unread(stream).0.len()) <= 32 << 10);
    server.log().message_len = 100_000;
    world.resume(&server, stream);
    world.expect_whole(SECOND, &server, stream, 100_000);

    server.log().message_len = 9 << 20;
    let stream = world.upload(&browser, 9 << 20);
    world.expect(50 * SECOND, |_| browser.send_end(stream).is_some());
    let ends = (browser.send_end(stream), server.read_end(stream));
    assert_eq!(ends, (Some(Err(SendError::Stopped(1))), Some(Err(ReadError::Overflow))));
}
