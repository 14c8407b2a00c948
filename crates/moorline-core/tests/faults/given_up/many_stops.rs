//! Many readers that are given up at once.

use super::*;
use std::time::Duration;

const CODE: u64 = 5_000_000_000;

#[test]
fn two_ends_that_give_up_hundreds_of_readers_in_an_outage_go_on_and_confirm_nothing_that_was_discarded() {
    for (is_other_stack, finishes, drops) in (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0)) {
        let (mut world, client, server) = World::connected(|config| {
            let transport = &mut config.transport;
            (transport.bidirectional_streams, transport.dropped_code) = (400, CODE);
            transport.imitate_other_stack = is_other_stack;
        });
        let streams = [(); 300].map(|()| world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap());
        streams.iter().for_each(|&stream| client.connection.post(stream, pattern(1).into()).unwrap());
        world.quieten();
        // The bytes arrive just behind the stops, and all that follows them is lost.
        for app in [&client, &server] {
            for stream in streams {
                app.connection.post(stream, pattern(10).into()).unwrap();
                _ = finishes.then(|| app.connection.finish(stream));
            }
        }
        world.run_for(RTT / 2 - MS);
        world.lose(|_| true);
        for app in [&client, &server] {
            let give_up = move |turn: &mut Turn<'_>, it| if drops { turn.drop_reader(it) } else { turn.stop(it, CODE) };
            app.connection.run(move |turn| streams.into_iter().for_each(|it| give_up(turn, it))).unwrap();
            _ = world.upload(app, 30_000);
        }
        world.run_for(SECOND);
        world.heal();
        let is_told = |app: &App| streams.iter().all(|&stream| app.send_end(stream).is_some());
        world.expect(3 * SECOND, |_| is_told(&client) && is_told(&server));
        for (app, stream) in [&client, &server].into_iter().flat_map(|app| streams.map(|stream| (app, stream))) {
            assert_eq!(app.send_end(stream), Some(Err(SendError::Stopped(CODE))));
        }
        world.expect_working(&client, &server);
    }
}

#[test]
fn an_upload_that_waits_for_seconds_behind_its_siblings_holds_its_dropped_readers_stop() {
    for connection_window in [1 << 20, 8000] {
        let (mut world, client, server) = World::connected(|it| it.transport.connection_window = connection_window);
        let streams = [(); 100].map(|()| shared_stream(&mut world, &client));
        let (from, mut free_at) = (world[CLIENT].address, world.now);
        // 300 kbit/s.
        world.set_link(move |datagram| {
            if datagram.from != from {
                return Fate::Pass;
            }
            free_at = free_at.max(datagram.sent) + 27 * datagram.bytes.len() as u64;
            Fate::Delay(free_at - datagram.sent)
        });
        world.recording = false;
        for stream in streams {
            post_rest(&client, stream, 4000);
            client.connection.run(move |turn| turn.drop_reader(stream)).unwrap();
        }
        let deadline = world.now + 60 * SECOND;
        while streams.iter().any(|&stream| server.read_end(stream).is_none()) {
            for stream in streams.into_iter().filter(|&stream| server.read_end(stream).is_none()) {
                assert_eq!(server.send_end(stream), None, "the stop came ahead of the upload");
                server.connection.post(stream, pattern(2).into()).unwrap();
            }
            world.run_for(16 * MS);
            assert!(world.now < deadline);
        }
    }
}

#[test]
fn a_path_that_is_too_narrow_for_hundreds_of_endings_ends_the_connection() {
    let endings: [fn(&mut Turn<'_>, StreamId); 3] =
        [|turn, it| turn.finish(it).unwrap(), |turn, it| turn.reset(it, CODE), |turn, it| turn.stop(it, CODE)];
    for end in endings {
        let (mut world, client, _) = World::connected(|config| config.transport.bidirectional_streams = 400);
        let streams = [(); 300].map(|()| world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap());
        streams.iter().for_each(|&stream| client.connection.post(stream, pattern(1).into()).unwrap());
        world.quieten();
        world.recording = false;
        world.lose(|datagram| datagram.bytes.len() > 600);
        world.turn(&client, move |turn| streams.into_iter().for_each(|stream| end(turn, stream)));
        let has_concluded = || streams.iter().all(|&stream| client.send_end(stream).is_some());
        for _ in 0..120 {
            _ = client.connection.run(|turn| turn.ping());
            world.run_for(SECOND);
        }
        assert!(has_concluded() || client.error().is_some(), "it hangs with no error");
    }
}

#[test]
fn stops_that_became_needless_in_an_outage_do_not_end_the_healed_connection() {
    let (mut world, client, server) =
        World::connected(|config| config.transport.idle_timeout = Duration::from_secs(15));
    let streams = [(); 20].map(|()| shared_stream(&mut world, &client));
    let (ticks, phone) = (world.open(&server), world[CLIENT].address);
    world.run_for(5 * SECOND);
    world.expect_working(&client, &server);
    world.quieten();
    world.lose(|_| true);
    world.turn(&client, move |turn| streams.into_iter().for_each(|stream| turn.stop(stream, CODE)));
    world.run_for(12 * SECOND);
    // The resets arrive, and no stop ever does.
    world.lose(move |datagram| datagram.from == phone);
    world.turn(&server, move |turn| streams.into_iter().for_each(|stream| turn.reset(stream, CODE)));
    world.run_for(500 * MS);
    // The ACK of an MTU probe would show that the path is wide enough.
    world.lose(|datagram| datagram.bytes.len() > 1472);
    for _ in 0..600 {
        _ = server.connection.post(ticks, vec![0].into());
        world.run_for(100 * MS);
    }
    assert_eq!(client.error(), None);
    world.expect_working(&client, &server);
}

/// One of the two halves holds the stop that is watched, which its reset makes needless.
#[test]
fn a_path_that_is_too_narrow_for_its_stops_ends_in_time_although_the_peer_resets_some_streams() {
    for half in 0..2 {
        let (mut world, client, server) =
            World::connected(|config| config.transport.idle_timeout = Duration::from_secs(15));
        let streams = [(); 120].map(|()| shared_stream(&mut world, &client));
        let (ticks, phone) = (world.open(&server), world[CLIENT].address);
        world.quieten();
        world.recording = false;
        world.lose(move |it| it.from == phone && it.bytes.len() > 200);
        world.turn(&client, move |turn| streams.into_iter().for_each(|stream| turn.stop(stream, CODE)));
        for tick in 0..330 {
            if tick == 200 {
                let reset = streams.into_iter().skip(half).step_by(2);
                world.turn(&server, move |turn| reset.for_each(|stream| turn.reset(stream, CODE)));
            }
            _ = server.connection.post(ticks, vec![0].into());
            world.run_for(100 * MS);
        }
        assert_eq!(client.failure(), Some(Code::NO_VIABLE_PATH), "half {half}");
    }
}

/// The outage's stops are needless, and the healed path loses one more, early or late.
#[test]
fn a_lost_stop_on_a_healed_path_does_not_answer_for_those_of_the_outage() {
    for (idle_s, outage_s, ticks_before) in [(15, 12, 1), (15, 12, 150), (15, 12, 1850), (600, 100, 150)] {
        let (mut world, client, server) =
            World::connected(|config| config.transport.idle_timeout = Duration::from_secs(idle_s));
        let [last, streams @ ..] = [(); 21].map(|()| shared_stream(&mut world, &client));
        let phone = world[CLIENT].address;
        world.run_for(5 * SECOND);
        world.expect_working(&client, &server);
        world.quieten();
        world.lose(|_| true);
        world.turn(&client, move |turn| streams.into_iter().for_each(|stream| turn.stop(stream, CODE)));
        world.run_for(outage_s * SECOND);
        world.lose(move |datagram| datagram.from == phone);
        world.turn(&server, move |turn| streams.into_iter().for_each(|stream| turn.reset(stream, CODE)));
        world.run_for(500 * MS);
        world.lose(|datagram| datagram.bytes.len() > 1472);
        for tick in 0..2500 {
            if tick == ticks_before {
                world.treat(1, Fate::Lose, |it| it.has(|frame| matches!(frame, Frame::StopSending { .. })));
                world.turn(&client, move |turn| turn.stop(last, CODE));
            }
            _ = client.connection.run(|turn| turn.ping());
            world.run_for(10 * MS);
        }
        assert_eq!(client.error(), None, "{outage_s} s, then {ticks_before} ticks");
    }
}
