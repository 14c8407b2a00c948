//! Datagrams that wait for a turn count against the budget, and take at most a quarter of it.

use crate::crowd::*;
use crate::harness::*;
use moorline_sim::world::Bottleneck;

#[test]
fn the_datagrams_of_a_mass_move_are_counted_and_stay_within_a_quarter_of_the_budget() {
    const BUDGET: u64 = 200_000;
    let mut world = gateway_with_setup(60, |setup| setup.config.memory_budget = BUDGET);
    let (phones, mut most) = (dial_crowd(&mut world, 600, 0.0), 0);
    world.run_for(2 * SECOND);
    world.rebind_client();
    for _ in 0..1000 {
        world.run_for(10 * MS);
        most = most.max(world[SERVER].count(Metric::HeldBytes));
    }
    assert!((BUDGET / 8..=BUDGET / 4).contains(&most), "{most} bytes");
    let [moves, held] = [Metric::PathChanges, Metric::HeldBytes].map(|metric| world[SERVER].count(metric));
    assert_eq!((moves, held, phones.record().ended), (600, 0, 0));
}

#[test]
fn every_stream_moves_although_few_connections_can_have_a_datagram_waiting() {
    expect_no_stall_on_a_tiny_budget(15.0);
}

#[test]
fn every_stream_moves_at_four_times_capacity_on_a_tiny_budget() {
    expect_no_stall_on_a_tiny_budget(25.0);
}

#[test]
fn every_stream_moves_once_a_surge_has_filled_half_of_the_budget() {
    let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = 8 << 20);
    let talkers = dial_crowd(&mut world, 400, 0.0);
    talkers.record().per_second = 40.0;
    world.run_for(30 * SECOND);
    let longest = talkers.record().longest_stall;
    assert!(longest < 3 * SECOND, "{longest} µs");
}

#[test]
fn a_backlog_that_short_turns_have_left_ends_no_connection() {
    for (budget, per_second) in [(1 << 20, 25.0), (8 << 20, 40.0)] {
        let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = budget);
        let talkers = dial_crowd(&mut world, 400, 0.0);
        talkers.record().per_second = per_second;
        world.run_for(30 * SECOND);
        assert_eq!((talkers.record().ended, world[SERVER].count(Metric::StreamOverflows)), (0, 0));
    }
}

#[test]
fn a_surge_that_fills_the_budget_stops_no_stream_and_is_all_answered() {
    for budget in [1 << 20, 2 << 20, 4 << 20] {
        let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = budget);
        let talkers = dial_crowd(&mut world, 400, 0.0);
        talkers.record().per_second = 40.0;
        world.run_for(40 * SECOND);
        assert_eq!(
            (talkers.record().ended, world[SERVER].count(Metric::StreamOverflows)),
            (0, 0),
            "streams were stopped on {budget}"
        );
        talkers.record().per_second = 0.0;
        world.expect(120 * SECOND, |_| talkers.record().unanswered == 0);
    }
}

/// Each phone sends 16 KB a second, and the gateway is starved of CPU for 7 s.
fn expect_catching_up_to_end_no_connection(request: Request) {
    const BUDGET: u64 = 800 << 10;
    let mut world = gateway_with_setup(1, |setup| setup.config.memory_budget = BUDGET);
    let talkers = dial_crowd(&mut world, 60, 0.0);
    talkers.record().request = request;
    talkers.record().per_second = 660.0;
    for (slowdown, seconds) in [(1, 1), (300, 7), (1, 10)] {
        assert_eq!(talkers.record().ended, 0, "before it has its CPU back");
        world[SERVER].slowdown = slowdown;
        for _ in 0..seconds * 100 {
            world.run_for(10 * MS);
            // Beyond this, a backlog may end streams.
            assert!(world[SERVER].count(Metric::HeldBytes) <= BUDGET / 2 * 3 + 60 * (16 << 10));
        }
    }
    let ended = talkers.record().ended;
    assert_eq!((ended, world[SERVER].count(Metric::StreamOverflows)), (0, 0), "its own backlog has ended some");
}

#[test]
fn catching_up_after_a_surge_ends_no_connection() {
    expect_catching_up_to_end_no_connection(Request::Nothing);
}

#[test]
fn nor_does_it_with_a_receive_rate_of_twice_what_phones_send() {
    expect_catching_up_to_end_no_connection(Request::ReceiveRate(32_000));
}

#[test]
fn a_surge_ends_no_connection_whose_whole_window_waits_for_its_turns() {
    for (workers, shuffle_per_s) in [(1, 0), (2, 20)] {
        let mut world = gateway_with_setup(40 * workers, |setup| {
            (setup.partitions, setup.config.shuffle_per_s) = (workers as usize, shuffle_per_s);
            setup.config.memory_budget = 2 << 20;
        });
        let crowds = [(400, 40.0), (20, 400.0)].map(|(phones, rate)| (dial_crowd(&mut world, phones, 0.0), rate));
        // Cheaper messages would be answered, or wait in the phones.
        crowds.iter().for_each(|(crowd, _)| crowd.record().request = Request::Work(2));
        crowds.iter().for_each(|(crowd, rate)| crowd.record().per_second = *rate);
        world.run_for(15 * SECOND);
        crowds.iter().for_each(|(crowd, _)| crowd.record().per_second = 0.0);
        assert!(world[SERVER].count(Metric::HeldBytes) > 2 << 20);
        let newcomer = world.dial();
        world.expect(120 * SECOND, |_| {
            crowds.iter().all(|(it, _)| it.record().unanswered == 0 || it.record().ended > 0)
        });
        assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0);
        assert_eq!(newcomer.peer_failure(), Some(Code::CONNECTION_REFUSED));
    }
}

#[test]
fn posts_that_pile_up_in_our_pause_reset_no_stream_and_end_no_paused_reader() {
    let (mut world, uploader, paused) = World::connected(|config| config.memory_budget = 1 << 20);
    paused.log().paused = true;
    let upload = world.upload(&uploader, 30_000);
    let pairs: Vec<_> = (0..20).map(|_| world.connect()).collect();
    let streams: Vec<_> = pairs.iter().map(|(_, server)| world.open(server)).collect();
    world[SERVER].paused = true;
    for ((_, server), &stream) in pairs.iter().zip(&streams) {
        server.connection.post(stream, pattern(70_000).into()).unwrap();
    }
    world.run_for(SECOND / 2);
    world[SERVER].paused = false;
    world.run_for(SECOND);
    assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0);
    assert!(pairs.iter().zip(&streams).all(|((client, _), &stream)| client.read_len(stream) == 70_000));
    world.resume(&paused, upload);
    world.expect_whole(SECOND, &paused, upload, 30_000);
}

/// Their gaps could be our doing, but are not.
#[test]
fn peers_that_leave_gaps_on_a_late_worker_stay_within_the_budget() {
    const BUDGET: u64 = 2 << 20;
    let mut world = World::pair(|config| config.memory_budget = BUDGET);
    let (peers, mut most): (Vec<_>, _) = ((0..10).map(|_| world.connect_raw(|_| {})).collect(), 0);
    let (_, bystander) = world.connect();
    for stream in (0..20).map(client_stream) {
        world.turn(&bystander, |turn| turn.set_timer(Some(turn.now() + MS)));
        world[SERVER].paused = true;
        world.run_for(60 * MS);
        world[SERVER].paused = false;
        for (raw, _) in &peers {
            for offset in (1000..32_000).step_by(1000) {
                world[*raw].send(&[Frame::Stream { stream, offset, data: &[0; 1000], fin: false }]);
            }
            world.run_for(3 * MS);
            most = most.max(world[SERVER].count(Metric::HeldBytes));
        }
    }
    // Beside their floors.
    assert!((BUDGET / 8 * 5..=BUDGET / 8 * 5 + 10 * (16 << 10)).contains(&most), "{most} bytes");
    world.expect(11 * SECOND, |world| world[SERVER].count(Metric::HeldBytes) <= BUDGET / 8 * 5);
}

#[test]
fn bytes_that_wait_for_a_receive_rate_stay_within_the_budget() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
    world.turn(&server, |turn| turn.set_receive_rate(Some(1000)));
    (0..8).for_each(|_| _ = world.upload(&client, 30_000));
    world.run_for(SECOND);
    assert!(world[SERVER].count(Metric::HeldBytes) <= 200_000);
}

fn expect_no_stall_on_a_tiny_budget(per_second: f64) {
    let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = 40_000);
    let talkers = dial_crowd(&mut world, 400, 0.0);
    talkers.record().per_second = per_second;
    world.run_for(10 * SECOND);
    let record = talkers.record();
    assert!(world[SERVER].count(Metric::DroppedOverload) > 0 && record.established == 400);
    assert!(record.longest_stall < 3 * SECOND && record.ended == 0, "{} µs, {}", record.longest_stall, record.ended);
}

/// Every phone changes network, and `meanwhile` comes once packets that were opened ahead are waiting.
#[track_caller]
fn expect_opened_packets_not_to_be_opened_again(mut world: World, meanwhile: impl FnOnce(&mut World)) {
    let phones = dial_crowd(&mut world, 400, 0.8);
    world.run_for(2 * SECOND);
    world.rebind_client();
    world.expect(SECOND, |world| world[SERVER].count(Metric::HeldBytes) > 40_000);
    meanwhile(&mut world);
    phones.record().per_second = 0.0;
    world.run_for(15 * SECOND);
    let counts = [Metric::DroppedUndecryptable, Metric::AuditRepairs, Metric::HeldBytes, Metric::PathChanges];
    assert_eq!(counts.map(|metric| world[SERVER].count(metric)), [0, 0, 0, 400]);
    let record = phones.record();
    assert_eq!((record.unanswered, record.ended), (0, 0));
}

#[test]
fn packets_that_were_opened_ahead_go_with_their_connection_to_another_worker() {
    let world = gateway_with_setup(100, |setup| (setup.partitions, setup.config.shuffle_per_s) = (2, 30));
    expect_opened_packets_not_to_be_opened_again(world, |world| {
        let moves = world[SERVER].count(Metric::PartitionMoves);
        world.run_for(SECOND);
        assert!(world[SERVER].count(Metric::PartitionMoves) > moves + 10);
    });
}

/// A resumed worker reads the same spool that a successor would have been sent.
#[test]
fn packets_that_were_opened_ahead_are_left_out_of_a_freezes_spool() {
    expect_opened_packets_not_to_be_opened_again(gateway(100), |world| {
        for _ in 0..5 {
            world.on_worker(SERVER, 0, |worker, io, clock| worker.freeze(io, clock));
            world.run_for(20 * MS);
            world.on_worker(SERVER, 0, |worker, _, clock| worker.resume(clock.now()));
            world.run_for(100 * MS);
        }
    });
}

/// Its downlink slows suddenly, so far more is in flight than its share of the budget.
#[test]
fn a_reader_that_acknowledges_steadily_is_not_reset_while_the_budget_holds_new_bytes_back() {
    let (mut world, client, server) =
        World::connected(|config| (config.memory_budget, config.transport.stream_window) = (64 << 20, 4 << 20));
    let first = world.upload(&server, 4 << 20);
    world.expect_whole(5 * SECOND, &client, first, 4 << 20);
    let (phone, mut link) = (world[CLIENT].address, Bottleneck::new(30_000, 4 << 20));
    world.set_link(move |datagram| match datagram.to == phone {
        true => link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, Fate::Delay),
        false => Fate::Pass,
    });
    let download = world.upload(&server, 2 << 20);
    world.run_for(RTT);
    let _charge = world.turn(&server, |turn| turn.charge(42 << 20));
    assert!(world.stats(&server).held_bytes > 400_000, "{}", world.stats(&server).held_bytes);
    world.expect(100 * SECOND, |_| server.send_end(download).is_some());
    assert_eq!(server.send_end(download), Some(Ok(())));
}
