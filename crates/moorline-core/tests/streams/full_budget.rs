//! Peers that send more than the memory budget holds: they wait, and nothing ends.

use crate::harness::*;

const BUDGET: u64 = 8 << 20;
/// On each of two workers, one connection with 16 streams may pass it to finish its messages.
const HELD_MAX: u64 = BUDGET + 2 * 16 * (32 << 10);
const MESSAGE: usize = 30_000;

struct Sender {
    client: App,
    server: App,
    streams: Vec<StreamId>,
}

/// With `has_old_credit` each has the 32 MiB that 0.2.0 gave, which nothing can take back.
fn senders(count: usize, has_old_credit: bool) -> (World, Vec<Sender>) {
    let mut world = World::new();
    world.add_server(|setup| {
        setup.config.memory_budget = BUDGET;
        setup.config.transport.receive_limit = has_old_credit.then_some(32 << 20);
    });
    world.add_client(|_| {});
    world.recording = false;
    let senders =
        (0..count).map(|_| world.connect()).map(|(client, server)| Sender { client, server, streams: vec![] });
    let senders = senders.collect();
    (world, senders)
}

impl Sender {
    fn send(&mut self, world: &mut World, streams: usize, len: usize, fin: bool) {
        self.streams = (0..streams).map(|_| world.open(&self.client)).collect();
        self.streams.iter().for_each(|&stream| world.write(&self.client, stream, pattern(len), fin));
    }

    fn is_read(&self, len: usize) -> bool {
        self.streams.iter().all(|&stream| self.server.read_len(stream) == len)
    }
}

/// Runs until that holds, within the memory and with nothing ended. Returns whether it did.
#[track_caller]
fn run(world: &mut World, senders: &[Sender], span: Micros, held_max: u64, is_done: impl Fn() -> bool) -> bool {
    for _ in 0..span / (50 * MS) {
        world.run_for(50 * MS);
        assert_eq!(senders.iter().find_map(|it| it.server.error().or(it.client.error())), None);
        assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0);
        let held = world[SERVER].count(Metric::HeldBytes);
        assert!(held <= held_max, "{held} bytes are held");
        if is_done() {
            return true;
        }
    }
    false
}

fn expect_uploads_to_outlast_a_pause(has_old_credit: bool, len: usize, fin: bool) {
    let (mut world, mut senders) = senders(40, has_old_credit);
    let mut bystander = senders.pop().unwrap();
    for sender in &mut senders {
        sender.server.log().paused = true;
        sender.send(&mut world, 16, len, fin);
    }
    run(&mut world, &senders, 90 * SECOND, HELD_MAX, || false);
    assert!(world[SERVER].count(Metric::HeldBytes) > BUDGET / 2);

    bystander.server.log().message_len = MESSAGE;
    bystander.send(&mut world, 1, MESSAGE, false);
    assert!(run(&mut world, &senders, SECOND, HELD_MAX, || bystander.is_read(MESSAGE)), "the bystander waited");

    for Sender { server, streams, .. } in &senders {
        streams.iter().for_each(|&stream| world.resume(server, stream));
    }
    assert!(run(&mut world, &senders, 10 * SECOND, HELD_MAX, || senders.iter().all(|it| it.is_read(len))));
}

#[test]
fn uploads_to_a_paused_application_wait_and_leave_room_for_a_bystander() {
    expect_uploads_to_outlast_a_pause(false, 100_000, true);
}

#[test]
fn so_do_streams_that_look_like_unfinished_messages() {
    expect_uploads_to_outlast_a_pause(false, MESSAGE, false);
}

#[test]
fn so_do_uploads_whose_credit_is_far_beyond_the_budget() {
    expect_uploads_to_outlast_a_pause(true, 100_000, true);
}

fn expect_whole_messages_to_be_read(count: usize, streams: usize, len: usize, held_max: u64) {
    for has_old_credit in [false, true] {
        let (mut world, mut senders) = senders(count, has_old_credit);
        world.treat_at_random(0.01, Fate::Lose);
        for sender in &mut senders {
            sender.server.log().message_len = MESSAGE;
            sender.send(&mut world, streams, len, false);
        }
        let is_read = run(&mut world, &senders, 60 * SECOND, held_max, || senders.iter().all(|it| it.is_read(len)));
        assert!(is_read, "they wait for each other, {has_old_credit}");
    }
}

#[test]
fn messages_are_read_whole_although_their_starts_could_fill_the_budget_many_times() {
    expect_whole_messages_to_be_read(40, 16, 3 * MESSAGE, HELD_MAX);
    // Each of these needs a quarter of the budget.
    expect_whole_messages_to_be_read(12, 64, 2 * MESSAGE, BUDGET * 3 / 2);
}

/// No connection is slowed within its 16 KiB.
#[test]
fn messages_are_read_whole_although_the_least_that_each_connection_may_hold_passes_the_budget() {
    expect_whole_messages_to_be_read(600, 1, 3 * MESSAGE, 600 * (33 << 10));
}

#[test]
fn peers_that_never_finish_their_messages_make_way_for_a_connection_that_is_read() {
    let (mut world, mut hoarders) = senders(12, false);
    let mut player = hoarders.pop().unwrap();
    player.server.log().message_len = MESSAGE;
    player.send(&mut world, 1, MESSAGE, false);
    for hoarder in &mut hoarders {
        hoarder.server.log().message_len = MESSAGE;
        hoarder.send(&mut world, 40, MESSAGE - 1, false);
    }
    run(&mut world, &hoarders, 20 * SECOND, 2 * BUDGET, || false);
    player.send(&mut world, 12, MESSAGE, false);
    world.expect(15 * SECOND, |_| player.is_read(MESSAGE));
    assert!(hoarders.iter().any(|it| it.client.peer_failure() == Some(Code::INTERNAL_ERROR)));
}

/// How long an upload takes from a server's latest connection, which begins with the least credit.
fn time_of_upload(has_old_credit: bool, one_way: Micros, streams: usize, len: usize) -> Micros {
    let mut world = World::new();
    world.add_server(|setup| {
        setup.config.memory_budget = 256 << 20;
        setup.config.transport.receive_limit = has_old_credit.then_some(32 << 20);
    });
    world.add_client(|_| {});
    world.recording = false;
    let _others: Vec<_> = (0..256).map(|_| world.dial()).collect();
    world.run_for(SECOND);
    world.one_way = one_way;
    let (client, server) = world.connect();
    let (mut sender, start) = (Sender { client, server, streams: vec![] }, world.now);
    sender.send(&mut world, streams, len, true);
    world.expect(60 * SECOND, |_| sender.is_read(len));
    world.now - start
}

#[test]
fn an_upload_that_begins_with_the_least_credit_is_as_quick_as_one_with_the_most() {
    for (streams, len) in [(1, 100_000), (1, 1 << 20), (1, 40 << 20), (100, 20_000)] {
        for one_way in [MS, 50 * MS] {
            let [least, most] = [false, true].map(|is_old| time_of_upload(is_old, one_way, streams, len));
            eprintln!("TOOK {streams} {len} {one_way}: {least} {most}");
            assert!(least <= most + most / 20, "{least} µs against {most} for {streams} of {len} bytes");
        }
    }
}
