//! Messages beside a bulk transfer on one connection. Neither may shut the other out.

use crate::harness::*;
use moorline_core::StreamWriter;

const FRAME: Micros = 16 * MS;

/// The server's packets pass a bottleneck of 8 Mbit/s with 30 ms of buffer.
pub fn narrow(world: &mut World) {
    let (server, mut free_at) = (world[SERVER].address, 0u64);
    world.set_link(move |datagram| {
        let wait = free_at.saturating_sub(datagram.sent.0);
        if datagram.from != server {
            return Fate::Pass;
        }
        if wait > 30 * MS {
            return Fate::Lose;
        }
        free_at = datagram.sent.0 + wait + datagram.bytes.len() as u64;
        Fate::Delay(free_at - datagram.sent.0)
    });
}

/// A download that has filled the narrow path, and an idle stream of higher priority.
fn beside_download() -> (World, App, App, StreamId, StreamId) {
    let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 8 << 20);
    world.recording = false;
    narrow(&mut world);
    let (download, urgent) = (world.upload(&server, 8 << 20), world.open(&server));
    world.turn(&server, move |turn| turn.set_priority(urgent, 10));
    world.run_for(SECOND);
    (world, client, server, download, urgent)
}

fn writer(world: &mut World, app: &App, stream: StreamId) -> StreamWriter {
    world.turn(app, move |turn| turn.writer(stream)).unwrap()
}

#[test]
fn a_game_loop_that_polls_at_high_priority_has_its_frames_accepted() {
    for (len, has_writer) in [(1201, true), (5000, true), (1201, false), (5000, false)] {
        let (mut world, client, server, download, urgent) = beside_download();
        let (mut writer, before) = (has_writer.then(|| writer(&mut world, &server, urgent)), client.read_len(download));
        let accepted = (0..180).filter(|_| {
            world.run_for(FRAME);
            let taken = match &mut writer {
                Some(writer) => writer.try_send(&vec![0; len]),
                None => world.turn(&server, move |turn| turn.send(urgent, &vec![0; len])),
            };
            taken == Ok(len)
        });
        let (accepted, downloaded) = (accepted.count(), client.read_len(download) - before);
        assert!(accepted >= 160, "{accepted} of 180 frames of {len} bytes");
        assert!(downloaded + 180 * len > 2_000_000, "the path stayed full: {downloaded}");
    }
}

#[test]
fn a_poller_that_takes_all_it_can_never_starves_a_download() {
    let (mut world, client, server, download, urgent) = beside_download();
    let mut writer = writer(&mut world, &server, urgent);
    for _ in 0..3 {
        let before = [download, urgent].map(|stream| client.read_len(stream));
        for _ in 0..1000 {
            writer.try_send(&[0; 65_536]).unwrap();
            world.run_for(MS);
        }
        let (low, high) = (client.read_len(download) - before[0], client.read_len(urgent) - before[1]);
        assert!(low > 30_000 && high > 3 * low, "{low} and {high} bytes");
    }
}

#[test]
fn a_download_gets_the_whole_path_back_when_a_poller_falls_silent() {
    let (mut world, client, server, download, urgent) = beside_download();
    let mut writer = writer(&mut world, &server, urgent);
    writer.try_send(&[0; 65_536]).unwrap();
    world.run_for(2 * SECOND);
    let before = client.read_len(download);
    world.run_for(SECOND);
    assert!(client.read_len(download) - before > 800_000);
}

#[test]
fn a_download_advances_beside_ticks_under_any_connection_window() {
    for window in [100, 1000, 4096, 5000] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |raw| raw.parameters.initial_max_data = window);
        let (ticks, download) = (world.open(&server), world.upload(&server, 10 * window as usize));
        let (mut received, mut limit) = ([0; 2], window);
        for _ in 0..200 {
            world.turn(&server, move |turn| turn.post(ticks, b"t")).unwrap();
            world.run_for(RTT / 4);
            for datagram in std::mem::take(&mut world[raw].received) {
                for frame in datagram.frames() {
                    let Frame::Stream { stream, offset, data, .. } = frame else { continue };
                    let end = &mut received[usize::from(stream == download)];
                    *end = (offset + data.len() as u64).max(*end);
                }
            }
            if limit - received[0] - received[1] <= window / 2 {
                limit = received[0] + received[1] + window;
                world[raw].send(&[Frame::MaxData(limit)]);
            }
        }
        assert_eq!(server.send_end(download), Some(Ok(())), "{received:?} under a window of {window}");
    }
}

#[test]
fn streams_pass_through_the_least_connection_window_that_can_be_set() {
    let (mut world, client, server) = World::connected(|config| config.transport.connection_window = 1);
    let stream = world.upload(&server, 20);
    world.run_for(10 * RTT);
    assert!(client.read_len(stream) <= 11, "one byte passes in each round trip");
    world.expect_whole(SECOND, &client, stream, 20);
}

#[test]
fn a_tick_leaves_ahead_of_a_downloads_repairs() {
    for (priority, len) in [(-1, 64), (0, 64), (10, 64), (10, 2000)] {
        let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 8 << 20);
        let (download, ticks) = (world.upload(&server, 8 << 20), world.open(&server));
        world.turn(&server, move |turn| turn.set_priority(ticks, priority));
        world.expect(SECOND, |_| client.read_len(download) > 500_000);
        let address = world[SERVER].address;
        world.treat(200, Fate::Lose, move |datagram| datagram.from == address);
        while world.stats(&server).packets_lost < 100 {
            world.run_for(MS);
        }
        world.wire.clear();
        world.turn(&server, move |turn| turn.post(ticks, &vec![0; len])).unwrap();
        world.expect(SECOND, |_| client.read_len(ticks) == len);
        let is_tick = |frame: Frame<'_>| matches!(frame, Frame::Stream { stream, .. } if stream == ticks);
        assert_eq!(world.sent_by(SERVER).filter(|it| it.has(is_data)).position(|it| it.has(is_tick)), Some(0), "{len}");
    }
}

#[test]
fn priorities_that_need_more_than_a_byte_keep_their_order() {
    for (low, high) in [(1_000_000, 1_000_001), (i32::MIN, -128), (-128, -127), (127, 128), (-300, i32::MAX)] {
        let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 8 << 20);
        world.recording = false;
        narrow(&mut world);
        let streams = [low, high].map(|priority| {
            let stream = world.open(&server);
            world.turn(&server, move |turn| turn.set_wide_priority(stream, priority));
            stream
        });
        // Long enough for idle streams to be compacted.
        world.run_for(15 * SECOND);
        streams.iter().for_each(|&stream| world.write(&server, stream, vec![0; 4 << 20], true));
        world.run_for(2 * SECOND);
        let read = streams.map(|stream| client.read_len(stream));
        assert!(read[0] > 0 && read[1] > 3 * read[0], "{read:?} bytes at {low} and {high}");
    }
}

#[test]
fn a_download_that_an_absent_poller_holds_back_never_waits_for_a_thinned_ack() {
    for first in (100..1500).step_by(100) {
        let (mut world, client, server) = World::connected(|config| config.transport.connection_window = 16 << 10);
        // A long clean run thins the client's ACKs.
        let warm_up = world.upload(&server, 500_000);
        world.expect_whole(5 * SECOND, &client, warm_up, 500_000);
        let (download, urgent) = (world.open(&server), world.open(&server));
        world.turn(&server, move |turn| turn.set_priority(urgent, 10));
        let mut poller = writer(&mut world, &server, urgent);
        poller.try_send(&vec![0; 1 << 20]).unwrap();
        world.run_for(500 * MS);
        // The sizes decide whether the last packet that is let through asks for an ACK.
        world.turn(&server, move |turn| turn.post(download, &vec![0; first])).unwrap();
        world.run_for(MS);
        world.turn(&server, move |turn| turn.post(download, &vec![0; 20_000])).unwrap();
        world.run_for(10 * RTT);
        assert_eq!(client.read_len(download), first + 20_000);
    }
}

#[test]
fn a_lost_tick_is_repaired_among_a_downloads_repairs_and_not_after_them() {
    let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 8 << 20);
    let (download, ticks) = (world.upload(&server, 8 << 20), world.open(&server));
    world.expect(SECOND, |_| client.read_len(download) > 500_000);
    let address = world[SERVER].address;
    world.treat(200, Fate::Lose, move |datagram| datagram.from == address);
    world.turn(&server, move |turn| turn.post(ticks, &[0; 89])).unwrap();
    while world.stats(&server).packets_lost < 100 {
        world.run_for(MS);
    }
    world.wire.clear();
    world.expect(SECOND, |_| client.read_len(ticks) == 89);
    let is_tick = |frame: Frame<'_>| matches!(frame, Frame::Stream { stream, .. } if stream == ticks);
    let ahead = world.sent_by(SERVER).filter(|it| it.has(is_data)).position(|it| it.has(is_tick));
    assert!(ahead.is_none_or(|ahead| ahead < 3), "behind {ahead:?} packets");
}
