//! Sessions in a take-over.

use crate::faults::{churn, spoil_link};
use crate::scene::*;
use moorline_core::take_over::{Sorter, Terms};
use moorline_core::{Handler, Service, Turn};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Echoes bidirectional streams, and answers a datagram with the request's path or a close.
struct Echo;

impl Service for Echo {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Echo)
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        assert_eq!(saved, b"echo");
        Some(Box::new(Echo))
    }
}

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let taken = turn.send(stream, data).unwrap();
        if fin && taken == data.len() {
            turn.finish(stream).unwrap();
        }
        taken
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, data: &[u8]) {
        match data {
            b"close" => turn.close(9, "bye"),
            _ => turn.send_datagram(turn.request().unwrap().uri().path().as_bytes()).unwrap(),
        }
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        *out = b"echo".into();
        true
    }
}

pub fn echoing(setup: &mut EndpointSetup) {
    churn(setup);
    setup.server.as_mut().unwrap().1 = Arc::new(Echo);
}

pub fn deploy(world: &mut World, old: HostId, configure: fn(&mut EndpointSetup)) -> HostId {
    let heritage = world[old].endpoint.heritage();
    let new = world.add_server(|setup| {
        configure(setup);
        heritage.pass_to(setup, None).unwrap();
    });
    let (mut sorter, mut records) = (Sorter::new(world[new].endpoint.clone()), Vec::new());
    let (terms, frozen_at) = (Terms::new(world[new].endpoint.steering()), world.now);
    for index in 0..2 {
        world.on_worker(new, index, |worker, _, clock| worker.await_commit(clock.now(), sorter.writer()));
        world.on_worker(old, index, |worker, io, clock| {
            worker.begin_copying(terms.clone());
            worker.freeze(io, clock);
        });
    }
    for index in 0..2 {
        world.on_worker(old, index, |worker, _, clock| {
            while worker.apply_queues(clock.now()) {}
            worker.begin_last_round(&mut records);
            while worker.copy(usize::MAX, &mut records) {}
        });
    }
    let mut shares = vec![Vec::new(); 2];
    sorter
        .sort(&records, &mut shares)
        .and_then(|()| sorter.release(&mut shares))
        .and_then(|()| sorter.finish())
        .unwrap();
    (0..2).for_each(|index| _ = world.on_worker(old, index, |worker, _, clock| worker.hand_over(clock.now(), &[])));
    world.kill(old);
    world[new].endpoint.begin_accepting();
    let unused = world.new_address();
    world[new].address = std::mem::replace(&mut world[old].address, unused);
    for (index, share) in shares.iter().enumerate() {
        world.on_worker(new, index, |worker, _, clock| worker.import(clock.now(), share).unwrap());
    }
    (0..2).for_each(|index| world.on_worker(new, index, |worker, io, clock| worker.commit(io, clock, frozen_at)));
    new
}

#[test]
fn sessions_go_on_through_deploys_at_any_moment() {
    for seed in 0..40 {
        let (mut world, rng) = (world_with(echoing), &mut StdRng::seed_from_u64(seed));
        spoil_link(&mut world, seed);
        let (browser, mut server, mut streams) = (dial(&mut world, URL), SERVER, Vec::new());
        for _ in 0..20 {
            world.run_for(rng.random_range(0..2 * RTT));
            server = deploy(&mut world, server, echoing);
            if browser.log().established {
                let (stream, len) = (
                    world.turn(&browser, |turn| turn.open_stream(Bidirectional)).unwrap(),
                    rng.random_range(0..50_000),
                );
                world.write(&browser, stream, pattern(len), true);
                streams.push((stream, len));
            }
        }
        streams.into_iter().for_each(|(stream, len)| world.expect_whole(30 * SECOND, &browser, stream, len));
        world.heal();
        world.expect(10 * SECOND, |_| browser.log().established);
        browser.connection.send_datagram("path?".into()).unwrap();
        world.expect(SECOND, |_| browser.log().datagrams == [b"/game"]);
    }
}

#[test]
fn a_deploy_may_come_between_any_two_bytes() {
    let mut world = world_with(echoing);
    let (raw, mut server) = (add_raw(&mut world, SERVER, |_| {}), SERVER);
    let request = [CONNECT, b"\0\x04\x17\x02xx"].concat();
    let close = b"\0\x04\x68\x43\x04\0\0\x03\0\0\x09";
    for (stream, start, bytes) in
        [(2, 0, GREETING), (0, 0, &request), (4, 0, b"\x40\x41\0echo"), (0, request.len(), close)]
    {
        for (offset, &byte) in (start..).zip(bytes) {
            assert_eq!(close_code(&world[raw]), None);
            server = deploy(&mut world, server, echoing);
            send(&mut world, raw, stream, offset, &[byte], false);
        }
    }
    assert_eq!((received(&world[raw], 4), close_code(&world[raw])), (b"echo".into(), Some(0x100)));
}

#[test]
fn a_successor_without_the_layer_closes_the_session() {
    let mut world = world_with(echoing);
    let browser = dial(&mut world, URL);
    world.quieten();
    deploy(&mut world, SERVER, |setup| setup.server.as_mut().unwrap().1 = Arc::new(Echo));
    world.quieten();
    assert_eq!(browser.peer_failure(), Some(Code::NO_ERROR));
}

#[test]
fn a_successor_without_the_layer_never_serves_a_session_or_its_handshake() {
    struct Nobody;
    impl Service for Nobody {
        fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
            panic!("the service was given HTTP/3")
        }
    }
    for age in [RTT, 5 * RTT] {
        let mut world = world_with(echoing);
        let browser = dial(&mut world, URL);
        world.run_for(age);
        deploy(&mut world, SERVER, |setup| setup.server.as_mut().unwrap().1 = Arc::new(Nobody));
        world.quieten();
        assert_eq!(browser.peer_failure(), Some(Code::NO_ERROR), "after {age} µs");
    }
}

#[test]
fn a_drain_after_a_deploy_does_not_wait_for_http3s_own_streams() {
    let mut world = world_with(echoing);
    let raw = add_raw(&mut world, SERVER, |_| {});
    open_raw(&mut world, raw);
    send(&mut world, raw, 10, 0, &[0x03], false);
    let server = deploy(&mut world, SERVER, echoing);
    world[server].endpoint.drain(1000, Duration::from_secs(30), 9);
    world.expect(2 * SECOND, |world| received(&world[raw], 0).ends_with(b"the server is draining"));
}

#[test]
fn a_deploy_during_a_close_keeps_its_code_and_reason() {
    for age in (0..12).map(|step| step * 50 * MS) {
        let mut world = world_with(echoing);
        let raw = add_raw(&mut world, SERVER, |_| {});
        open_raw(&mut world, raw);
        world[raw].send(&[Frame::Datagram(b"\0close")]);
        world.run_for(age);
        deploy(&mut world, SERVER, echoing);
        world.run_for(3 * SECOND);
        assert!(received(&world[raw], 0).ends_with(b"\0\0\0\x09bye"), "after {age} µs");
        assert_eq!(close_code(&world[raw]), Some(FIRST_CODE + 9));
    }
}

#[test]
fn a_close_goes_on_waiting_for_the_page_after_a_deploy() {
    let mut world = world_with(echoing);
    let raw = add_raw(&mut world, SERVER, |_| {});
    open_raw(&mut world, raw);
    send(&mut world, raw, 4, 0, b"\x40\x41\0echo", true);
    world[raw].send(&[Frame::Datagram(b"\0close")]);
    world.run_for(SECOND);
    deploy(&mut world, SERVER, echoing);
    for has_come in [false, true] {
        world.run_for(5 * SECOND);
        assert_eq!(received(&world[raw], 0).ends_with(b"\0\0\0\x09bye"), has_come);
    }
}

/// The layer hears no more of such a stream, so its prefix never comes.
#[test]
fn streams_that_are_stopped_or_discarded_as_they_open_leave_nothing_behind() {
    let record_len = |count: u64| {
        let (mut world, raw, server) = raw_session(|_| {});
        for id in (1..=count).map(|index| 4 * index) {
            send(&mut world, raw, id, 0, &[], false);
            world.turn(&server, move |turn| {
                if id % 8 == 0 {
                    turn.stop(StreamId(id), 1)
                } else {
                    turn.discard(StreamId(id))
                }
                turn.finish(StreamId(id)).unwrap();
            });
            send(&mut world, raw, id, 0, b"\x40\x41\0", true);
        }
        world.quieten();
        let (terms, mut records) = (Terms::new(world[SERVER].endpoint.steering()), Vec::new());
        world.on_worker(SERVER, 0, |worker, io, clock| {
            worker.begin_copying(terms.clone());
            worker.freeze(io, clock);
            worker.begin_last_round(&mut records);
            while worker.copy(usize::MAX, &mut records) {}
        });
        records.len()
    };
    let (few, many) = (record_len(10), record_len(500));
    assert!(few > 0 && many < few + 100, "{few} and {many} bytes");
}
