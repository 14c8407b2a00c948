//! What a browser cannot wait for: ACKs, a stream's slot, and a close's code.

use crate::scene::*;

const PREFIX: &[u8] = b"\x40\x41\0";

/// Chromium gives a session up after 6 s with no ACK, and its page's close cannot pass a full window.
#[test]
fn a_close_that_waits_for_a_page_acknowledges_its_writes_at_once_behind_a_stop() {
    // The longer answer waits for the page to read.
    for len in [10, 1000] {
        let (mut world, raw, server) = raw_session(|setup| setup.parameters.initial_max_stream_data_bidi_local = 100);
        send(&mut world, raw, 4, 0, PREFIX, false);
        world.turn(&server, move |turn| (turn.post(StreamId(4), &pattern(len)).unwrap(), turn.close(7, "done")));
        world.quieten();
        let number = *world[raw].next_number();
        send(&mut world, raw, 4, 3, b"x", false);
        world.run_for(25 * MS);
        let covers = |frame| matches!(frame, Frame::Ack(ack) if ack.ranges().any(|range| range.contains(&number)));
        let acknowledged = world[raw].frames().position(covers).expect("the ACK is withheld");
        assert!(world[raw].frames().take(acknowledged).any(|frame| matches!(frame, Frame::StopSending { .. })));
    }
}

/// Chromium reports a lost connection if a CONNECTION_CLOSE comes with the capsule, or just behind it.
#[test]
fn the_last_that_a_page_hears_from_a_server_that_goes_away_is_its_code() {
    let endings: [fn(&mut World, &App); 3] = [
        |world, _| world[SERVER].endpoint.drain(1000, Duration::from_secs(3), 9),
        |world, server| {
            server.connection.close(9, "").unwrap();
            world[SERVER].endpoint.drain(1000, Duration::from_secs(3), 0);
        },
        |world, server| {
            world.turn(server, |turn| turn.abort(9, ""));
            world[SERVER].endpoint.shut_down();
        },
    ];
    for end in endings {
        let (mut world, raw, server) = raw_session(|_| {});
        let ticks = world.open(&server);
        world.one_way = 150 * MS;
        end(&mut world, &server);
        for _ in 0..80 {
            _ = server.connection.post(ticks, vec![0].into());
            world.run_for(50 * MS);
        }
        assert!(received(&world[raw], 0).windows(4).any(|code| code == [0, 0, 0, 9]));
        assert_eq!(close_code(&world[raw]), None);
    }
}

#[test]
fn downloads_that_a_page_leaves_unread_leave_the_credit_for_a_close_code() {
    let (mut world, raw, server) = raw_session(|setup| setup.parameters.initial_max_data = 20_000);
    world.upload(&server, 100_000);
    world.quieten();
    world[raw].send(&[Frame::MaxData(30_000)]);
    world.quieten();
    world[SERVER].endpoint.drain(1000, Duration::from_secs(3), 9);
    world.run_for(4 * SECOND);
    assert!(received(&world[raw], 0).windows(4).any(|code| code == [0, 0, 0, 9]), "the page has no code");
    let sent: u64 = [0, 3, 7].map(|stream| world[raw].stream_len(StreamId(stream))).iter().sum();
    assert!((29_900..=30_000).contains(&sent), "{sent}");
}

/// At its limit Chromium fails the call, where a phone would wait.
#[test]
fn a_browser_gets_each_streams_slot_back_at_once() {
    let (mut world, raw, _) = raw_session(|_| {});
    send(&mut world, raw, 6, 0, b"\x40\x54\0request", true);
    assert!(world[raw].has_received(|frame| frame == Frame::MaxStreams { direction: Unidirectional, limit: 129 }));
}
