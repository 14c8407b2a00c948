//! Handshakes' answers on an uplink that is slower than the worker.

use crate::crowd::*;
use crate::harness::*;
use moorline_core::Dial;
use moorline_core::wire::Header;
use std::net::IpAddr;

/// 10 Mbit/s, in a router. So the gateway's sockets never fill.
const BYTES_PER_MS: u64 = 1250;
const QUEUE_MAX: Micros = 100 * MS;

struct Stranger;

impl moorline_core::Handler for Stranger {
    fn on_data(&mut self, _: &mut moorline_core::Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }
}

/// Its certificate has 3 KB. The other host is the strangers'.
fn gateway_and_strangers(workers: usize) -> (World, HostId) {
    let mut world = gateway_with_setup(1, |setup| setup.partitions = workers);
    world.credentials = Credentials::new(100);
    world[SERVER].endpoint.set_server_tls(world.credentials.server().build().unwrap());
    let strangers = world.add_client(|_| {});
    (world, strangers)
}

fn is_unheard(datagram: &Datagram, strangers: IpAddr, hear_retries: bool) -> bool {
    let is_retry = matches!(Header::parse(&datagram.bytes), Some(Header::Retry { .. }));
    datagram.to.ip() == strangers && !(hear_retries && is_retry)
}

fn narrow_the_uplink(world: &mut World, queue_max: Micros, is_lost: impl Fn(&Datagram) -> bool + 'static) {
    let (gateway, mut free_at) = (world[SERVER].address, world.now);
    world.set_link(move |datagram| {
        if datagram.from != gateway {
            return Fate::Pass;
        } else if free_at - datagram.sent > queue_max {
            return Fate::Lose;
        }
        free_at = free_at.max(datagram.sent) + datagram.bytes.len() as u64 * MS / BYTES_PER_MS;
        if is_lost(datagram) { Fate::Lose } else { Fate::Delay(free_at - datagram.sent) }
    });
}

/// A thousand dials a second.
fn flood(world: &mut World, strangers: HostId, span: Micros) {
    dial_every(world, strangers, MS, span);
}

fn dial_every(world: &mut World, strangers: HostId, interval: Micros, span: Micros) {
    let tls = world.client_tls();
    for _ in 0..span / interval {
        let dial = Dial::new(tls.clone(), world[SERVER].address, NAME);
        world[strangers].endpoint.dial(dial, Box::new(Stranger)).unwrap();
        world.run_for(interval);
    }
}

#[test]
fn answers_to_abandoned_handshakes_stall_no_stream() {
    for (workers, phones, per_second, hear_retries) in [(1, 20, 10.0, true), (4, 2, 0.5, true), (2, 20, 2.0, false)] {
        let (mut world, strangers) = gateway_and_strangers(workers);
        let (players, ip) = (dial_crowd(&mut world, phones, per_second), world[strangers].address.ip());
        narrow_the_uplink(&mut world, QUEUE_MAX, move |it| is_unheard(it, ip, hear_retries));
        flood(&mut world, strangers, 12 * SECOND);
        let longest = players.record().longest_stall;
        assert!(longest <= 3 * SECOND, "a stream stalled for {longest} µs on {workers} workers");
        // The strangers repeat themselves until their deadline, and a handshake that they begin then has its own.
        world.run_for(21 * SECOND);
        let newcomers = dial_crowd(&mut world, 25, 0.0);
        assert_eq!((newcomers.record().established, players.record().ended), (25, 0));
    }
}

/// It takes over a second to tell a flood from a rush, and by then the queue is full.
#[test]
#[should_panic(expected = "a stream stalled")]
fn nor_do_they_behind_a_deep_queue() {
    let (mut world, strangers) = gateway_and_strangers(1);
    let (players, ip) = (dial_crowd(&mut world, 50, 2.0), world[strangers].address.ip());
    narrow_the_uplink(&mut world, 2 * SECOND, move |it| is_unheard(it, ip, true));
    dial_every(&mut world, strangers, MS / 3, 6 * SECOND);
    let longest = players.record().longest_stall;
    assert!(longest <= 3 * SECOND, "a stream stalled for {longest} µs");
}

/// The strangers prove their addresses. What the gateway's end frees is what it had on the heap.
#[test]
fn abandoned_handshakes_count_against_the_memory_budget() {
    const BUDGET: u64 = 32 << 20;
    const HELD: u64 = 15 << 20;
    let (mut world, _client, server) = World::connected(|config| config.memory_budget = BUDGET);
    world.credentials = Credentials::new(100);
    world[SERVER].endpoint.set_server_tls(world.credentials.server().build().unwrap());
    let _charge = world.turn(&server, |turn| turn.charge(HELD as usize));
    let strangers = world.add_client(|_| {});
    let ip = world[strangers].address.ip();
    world.lose(move |it| is_unheard(it, ip, true));
    flood(&mut world, strangers, 2500 * MS);
    let [handshakes, refused] = [Metric::Handshakes, Metric::RefusedForMemory].map(|it| world[SERVER].count(it));
    assert!(!world.turn(&server, |turn| turn.is_short_of_memory()), "they slow established streams");
    let (heap, left) = (-allocation_counter::measure(|| world.kill(SERVER)).bytes_current as u64, BUDGET - HELD);
    assert!((left / 4 * 3..left).contains(&heap), "{handshakes} handshakes took {heap} bytes of {left}");
    assert!(refused > 0);
}

/// The same bytes in the other order.
#[test]
fn they_do_so_when_others_take_memory_after_them() {
    const BUDGET: u64 = 32 << 20;
    const HELD: u64 = 15 << 20;
    let (mut world, _client, server) = World::connected(|config| config.memory_budget = BUDGET);
    world.credentials = Credentials::new(100);
    world[SERVER].endpoint.set_server_tls(world.credentials.server().build().unwrap());
    let strangers = world.add_client(|_| {});
    let ip = world[strangers].address.ip();
    world.lose(move |it| is_unheard(it, ip, true));
    flood(&mut world, strangers, 2500 * MS);
    let _charge = world.turn(&server, |turn| turn.charge(HELD as usize));
    world.run_for(200 * MS);
    let is_short = world.turn(&server, |turn| turn.is_short_of_memory());
    let heap = -allocation_counter::measure(|| world.kill(SERVER)).bytes_current as u64;
    assert!(is_short || heap + HELD <= BUDGET, "{heap} bytes of handshakes are not counted");
}

#[test]
fn a_flood_that_harms_nobody_has_nobody_refused() {
    let (mut world, strangers) = gateway_and_strangers(1);
    let (_players, ip) = (dial_crowd(&mut world, 20, 10.0), world[strangers].address.ip());
    world.lose(move |it| is_unheard(it, ip, true));
    flood(&mut world, strangers, 3 * SECOND);
    assert_eq!(world[SERVER].count(Metric::HandshakesRefused), 0);
}

#[test]
fn phones_that_have_vanished_hold_up_no_rush() {
    let (mut world, newcomers) = gateway_and_strangers(1);
    let (_players, ip) = (dial_crowd(&mut world, 100, 10.0), world[CLIENT].address.ip());
    world.lose(move |it| it.to.ip() == ip);
    world.one_way = 150 * MS;
    flood(&mut world, newcomers, 2 * SECOND);
    assert_eq!([Metric::HandshakesRefused, Metric::RetriesSent].map(|it| world[SERVER].count(it)), [0, 0]);
}

#[test]
fn a_few_abandoned_handshakes_and_a_vanished_phone_hold_up_no_rush() {
    for one_way in [MS, 150 * MS] {
        let (mut world, strangers) = gateway_and_strangers(1);
        let (_player, newcomers) = (dial_crowd(&mut world, 1, 10.0), world.add_client(|_| {}));
        let gone = [CLIENT, strangers].map(|host| world[host].address.ip());
        world.lose(move |it| gone.contains(&it.to.ip()));
        flood(&mut world, strangers, 60 * MS);
        world.run_for(1200 * MS);
        world.one_way = one_way;
        flood(&mut world, newcomers, SECOND);
        assert_eq!([Metric::HandshakesRefused, Metric::RetriesSent].map(|it| world[SERVER].count(it)), [0, 0]);
    }
}

#[test]
fn an_outage_in_a_rush_has_nobody_refused() {
    let (mut world, newcomers) = gateway_and_strangers(1);
    let (_players, gateway) = (dial_crowd(&mut world, 20, 10.0), world[SERVER].address);
    world.lose(move |it| it.from == gateway);
    flood(&mut world, newcomers, 2 * SECOND);
    world.heal();
    let before = world[SERVER].count(Metric::RefusedForUplink);
    flood(&mut world, newcomers, 2 * SECOND);
    assert_eq!(world[SERVER].count(Metric::RefusedForUplink), before, "the uplink has room");
    // None is left to time out instead.
    world.run_for(6 * SECOND);
    let counts = [Metric::RefusedForUplink, Metric::Connections].map(|it| world[SERVER].count(it));
    assert_eq!((counts, world[SERVER].count(Metric::HandshakesCompleted)), ([0, 4020], 4020));
}
