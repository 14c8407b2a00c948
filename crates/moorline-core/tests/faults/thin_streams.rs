//! Early repeats, thinned ACKs and the MTU, as a match's messages meet them.

use crate::harness::*;
use moorline_core::EarlyRepeat;

fn tick(world: &mut World, sender: &App, stream: StreamId, len: usize, count: usize, period: Micros) {
    for _ in 0..count {
        world.write(sender, stream, pattern(len), false);
        world.run_for(period);
    }
}

fn copies_on(world: &World, wanted: StreamId) -> usize {
    world.frames().filter(|frame| matches!(frame, Frame::Stream { stream, .. } if *stream == wanted)).count()
}

#[test]
fn after_a_loss_only_streams_that_ask_for_it_are_sent_twice() {
    for (setting, choice, copies) in [
        (EarlyRepeat::default(), None, 10),
        (EarlyRepeat::default(), Some(EarlyRepeat::Eager), 20),
        (EarlyRepeat::Eager, None, 20),
        (EarlyRepeat::Eager, Some(EarlyRepeat::Never), 10),
    ] {
        let (mut world, _, server) = World::connected(|config| config.transport.early_repeat = setting);
        let stream = world.open(&server);
        world.turn(&server, move |turn| choice.into_iter().for_each(|it| turn.set_early_repeat(stream, it)));
        world.treat(1, Fate::Lose, |datagram| datagram.has(is_data));
        // The stream is compacted in between, and keeps its choice.
        tick(&mut world, &server, stream, 100, 2, 15 * SECOND);
        world.wire.clear();
        tick(&mut world, &server, stream, 100, 10, 100 * MS);
        assert_eq!(copies_on(&world, stream), copies, "{setting:?} and {choice:?}");
    }
}

#[test]
fn a_stream_that_declines_repeats_is_left_out_of_its_neighbours() {
    let (mut world, _, server) = World::connected(|_| {});
    let (repeated, declined) = (world.open(&server), world.open(&server));
    world.quieten();
    world.lose(|_| true);
    world.turn(&server, move |turn| {
        turn.set_early_repeat(declined, EarlyRepeat::Never);
        [repeated, declined].into_iter().for_each(|stream| assert_eq!(turn.send(stream, &[0; 20]), Ok(20)));
    });
    world.run_for(2 * RTT);
    assert_eq!(world[SERVER].count(Metric::ProbeTimeouts), 0);
    assert_eq!((copies_on(&world, repeated), copies_on(&world, declined)), (2, 1));
}

#[test]
fn a_peer_that_echoes_our_request_for_late_acks_still_gets_them_as_advertised() {
    for (threshold, wait) in [(1, 0..25 * MS), (63, 245 * MS..251 * MS)] {
        let (mut world, raw, server) =
            World::with_raw_client(|_| {}, |raw| raw.parameters.min_ack_delay_us = Some(1000));
        let stream = world.open(&server);
        tick(&mut world, &server, stream, 20, 200, 5 * MS);
        assert!(
            world[raw].has_received(|frame| matches!(frame, Frame::AckFrequency { max_ack_delay_us: 250_000, .. }))
        );
        world[raw].send(&[Frame::AckFrequency { sequence: 0, threshold, max_ack_delay_us: 251_000, reordering: 1 }]);
        world.run_for(SECOND);
        world.wire.clear();
        let (sent, ping) = (world.now, world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::Ping])));
        world.deliver(ping);
        world.run_for(SECOND);
        let waited = world.sent_by(SERVER).next().unwrap().sent - sent;
        assert!(wait.contains(&waited), "{waited} µs with a threshold of {threshold}");
    }
}

#[test]
fn a_short_cut_does_not_cost_a_transfer_the_delay_of_thinned_acks() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.upload(&server, 50_000_000);
    world.expect(5 * SECOND, |_| client.read_len(stream) > 1_000_000);
    assert!(world.frames().any(|frame| matches!(frame, Frame::AckFrequency { max_ack_delay_us: 250_000, .. })));
    world.lose(|_| true);
    world.run_for(100 * MS);
    world.heal();
    let before = client.read_len(stream);
    world.expect(100 * MS, |_| client.read_len(stream) > before + 10_000);
}

/// RFC 8899 4.3.
#[test]
fn a_path_that_narrows_is_noticed_though_large_ticks_still_pass() {
    let (mut world, client, server) = World::connected(|_| {});
    let warm_up = world.upload(&server, 100_000);
    world.expect_whole(SECOND, &client, warm_up, 100_000);
    assert_eq!(world.stats(&server).datagram_size, 1472);
    world.lose(|datagram| datagram.bytes.len() > 1300);
    let (ticks, reply) = (world.open(&server), world.upload(&server, 2_000));
    for _ in 0..30 {
        world.turn(&server, move |turn| turn.post(ticks, &[0; 1210])).unwrap();
        world.run_for(10 * MS);
    }
    assert_eq!((client.read_len(reply), world.stats(&server).datagram_size), (2_000, 1200));
}

#[test]
fn unreliable_datagrams_alone_raise_the_mtu() {
    let (mut world, _, server) = World::connected(|_| {});
    for _ in 0..12 {
        world.turn(&server, |turn| turn.send_datagram(&[0; 1000])).unwrap();
        world.run_for(2 * RTT);
    }
    assert_eq!(world.stats(&server).datagram_size, 1472);
}

#[test]
fn a_black_hole_is_left_within_two_seconds_whatever_the_peers_ack_delay() {
    let (mut world, client, server) =
        World::connected(|config| config.transport.max_ack_delay = std::time::Duration::from_secs(1));
    let warm_up = world.upload(&server, 50_000);
    world.expect_whole(5 * SECOND, &client, warm_up, 50_000);
    world.run_for(3 * SECOND);
    assert_eq!(world.stats(&server).datagram_size, 1472);
    world.lose(|datagram| datagram.bytes.len() > 1300);
    let stream = world.open(&server);
    world.write(&server, stream, pattern(100_000), false);
    world.expect(2 * SECOND, |_| client.read_len(stream) > 10_000);
}

#[test]
fn the_first_repairs_after_a_path_has_narrowed_get_through() {
    let (mut world, client, server) = World::connected(|_| {});
    let warm_up = world.upload(&server, 50_000);
    world.expect_whole(5 * SECOND, &client, warm_up, 50_000);
    world.run_for(3 * SECOND);
    assert_eq!(world.stats(&server).datagram_size, 1472);
    world.lose(|datagram| datagram.bytes.len() > 1300);
    let stream = world.open(&server);
    world.write(&server, stream, pattern(9_000), false);
    world.expect(SECOND, |world| world[SERVER].count(Metric::PacketsLost) > 0);
    world.expect(RTT, |_| client.read_len(stream) == 9_000);
}

#[test]
fn a_thin_connection_shrinks_its_window_under_heavy_loss_but_not_under_light() {
    for (loss, window) in [(0.03, 12_000..12_001), (0.4, 0..6_000)] {
        let (mut world, _, server) = World::connected(|_| {});
        let stream = world.open(&server);
        world.treat_at_random(loss, Fate::Lose);
        for _ in 0..500 {
            world.turn(&server, move |turn| turn.post(stream, &[0; 64])).unwrap();
            world.run_for(10 * MS);
        }
        let stats = world.stats(&server);
        assert!(window.contains(&stats.congestion_window), "{stats:?}");
    }
}

#[test]
fn only_a_worker_with_clean_paths_that_may_confirm_lazily_asks_for_no_ack_of_an_answer_while_streams_are_plenty() {
    let asks = |is_lazy: bool, are_clean: bool, streams: u32| {
        let (mut world, client, server) = World::connected(|config| {
            (config.transport.confirm_answers_lazily, config.transport.bidirectional_streams) = (is_lazy, streams);
        });
        world[SERVER].partitions().filter(|_| are_clean).for_each(|partition| partition.assume_clean_paths());
        let mut request = || {
            let load = moorline_core::driver::Load { busy_permille: 900, ..Default::default() };
            let stream = world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap();
            world.write(&client, stream, pattern(10), true);
            world.run_for(RTT);
            world.wire.clear();
            (0..2).for_each(|index| world[SERVER].partition(index).set_load(load));
            world.write(&server, stream, pattern(10), true);
            world.run_for(4 * RTT);
            stream
        };
        let last = (0..250).map(|_| request()).max().unwrap();
        let has_asked = world.sent_by(SERVER).any(|it| it.has(|frame| matches!(frame, Frame::ImmediateAck)));
        world.expect(500 * MS, |_| server.send_end(last) == Some(Ok(())));
        has_asked
    };
    assert!(!asks(true, true, 100));
    assert!(asks(false, true, 100) && asks(true, false, 100) && asks(true, true, 4));
}

#[test]
fn a_half_busy_worker_thins_a_newcomers_acks_early_only_while_its_other_newcomers_lose_nothing() {
    let mut world = World::new();
    world.add_server(|setup| setup.partitions = 1);
    world.add_client(|_| {});
    let visit = |world: &mut World, packets, losses| {
        let (_, server) = world.connect();
        let stream = world.open(&server);
        world.wire.clear();
        world.treat(losses, Fate::Lose, |datagram| datagram.has(is_data));
        tick(world, &server, stream, 20, packets, 5 * MS);
        world.run_for(SECOND);
        world.frames().any(|frame| matches!(frame, Frame::AckFrequency { threshold: 2.., .. }))
    };
    let load = |busy_permille| moorline_core::driver::Load { busy_permille, ..Default::default() };
    world[SERVER].partition(0).set_load(load(500));
    visit(&mut world, 10_000, 0);
    assert!(!visit(&mut world, 30, 0), "one connection has spoken for all");
    (0..70).for_each(|_| _ = visit(&mut world, 150, 0));
    assert!(visit(&mut world, 30, 0));
    world[SERVER].partition(0).set_load(load(300));
    assert!(!visit(&mut world, 30, 0), "a worker at ease has taken the risk");
    world[SERVER].partition(0).set_load(load(500));
    visit(&mut world, 30, 1);
    assert!(!visit(&mut world, 30, 0));
}
