//! Version 1 confirms whatever it discards, so a connection passes to it only once the peer knows of every stop.

use super::Scene;
use super::steps::{Failure, TakeOver};
use crate::harness::*;
use moorline_core::take_over::Terms;
use moorline_core::{ConnectionError, Handler, SendError, Service, Turn};
use std::sync::Arc;

const STREAM: StreamId = StreamId(0);
const STOP: u8 = b'S';
const DROP: u8 = b'D';
const CLOSE: u8 = b'C';

/// Gives a stream up in the way that its last byte names.
struct Refuser;

impl Service for Refuser {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Self)
    }

    fn restore(&self, _: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Self))
    }
}

impl Handler for Refuser {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        match data.last() {
            Some(&STOP) => turn.stop(stream, 7),
            Some(&way @ (DROP | CLOSE)) => {
                turn.post(stream, &pattern(200_000)).and_then(|()| turn.finish(stream)).unwrap();
                if way == DROP { turn.drop_reader(stream) } else { turn.close(0, "") }
            }
            _ => {}
        }
        data.len()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}

fn scene(seed: u64) -> (Scene, App) {
    let mut scene = Scene::bare(seed, Arc::new(Refuser), |_| {});
    scene.version = 1;
    let phone = scene.guest_for(b"-", |_| {});
    scene.world.quieten();
    (scene, phone)
}

fn is_stop(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::StopSending { .. })
}

#[test]
fn a_roll_back_does_not_commit_while_a_stop_is_lost() {
    for seed in 0..6 {
        let (mut scene, phone) = scene(seed);
        scene.world.lose(|datagram| datagram.frames().any(is_stop));
        scene.world.write(&phone, STREAM, vec![STOP], false);
        scene.world.run_for(RTT);
        scene.world.write(&phone, STREAM, pattern(100), true);
        assert_eq!(TakeOver::new(&mut scene, None).run().0, Err(Failure::Abandoned));
        assert_eq!(phone.send_end(STREAM), None);

        scene.world.heal();
        assert_eq!(TakeOver::new(&mut scene, None).run().0, Ok(()));
        assert_eq!((phone.send_end(STREAM), phone.error()), (Some(Err(SendError::Stopped(7))), None));
        scene.check_packet_numbers();
    }
}

#[test]
fn a_roll_back_sends_the_stops_that_were_held_back_until_they_have_arrived() {
    for (seed, way) in (0..6).flat_map(|seed| [(seed, DROP), (seed, CLOSE)]) {
        let (mut scene, phone) = scene(seed);
        phone.log().paused = true;
        scene.world.write(&phone, STREAM, vec![way], false);
        scene.world.run_for(4 * RTT);
        scene.world.write(&phone, STREAM, pattern(100), false);
        scene.world.run_for(2 * RTT);
        assert!(!scene.world.frames().any(is_stop));

        scene.world.treat(3, Fate::Lose, |datagram| datagram.frames().any(is_stop));
        assert_eq!(TakeOver::new(&mut scene, None).run().0, Ok(()));
        assert!(matches!(phone.send_end(STREAM), Some(Err(SendError::Stopped(_)))), "{:?}", phone.send_end(STREAM));
        scene.world.resume(&phone, STREAM);
        scene.world.expect_whole(5 * SECOND, &phone, STREAM, 200_000);
        scene.check_packet_numbers();
    }
}

#[test]
fn a_stop_that_the_freeze_has_not_waited_for_forbids_the_commit() {
    let (Scene { mut world, gateway, .. }, phone) = scene(0);
    let (terms, workers) = (Terms::new(world[gateway].endpoint.steering(), 1), world[gateway].partitions().count());
    world.lose(|datagram| datagram.frames().any(is_stop));
    world.write(&phone, STREAM, vec![STOP], false);
    world.run_for(RTT);
    let mut is_forbidden = |index| {
        world.on_worker(gateway, index, |worker, io, clock| {
            worker.begin_copying(terms.clone());
            worker.freeze(io, clock);
            worker.begin_last_round(&mut Vec::new());
            worker.copy(usize::MAX, &mut Vec::new());
            worker.has_left_a_peer_untold()
        })
    };
    assert!((0..workers).any(&mut is_forbidden));
}

#[test]
#[should_panic(expected = "the roll-back was refused")]
fn a_roll_back_passes_beside_a_phone_that_hears_no_stop() {
    let (mut scene, phone) = scene(0);
    scene.world.lose(|datagram| datagram.frames().any(is_stop));
    scene.world.write(&phone, STREAM, vec![STOP], false);
    scene.world.run_for(RTT);
    scene.world.write(&phone, STREAM, pattern(100), true);
    scene.world.run_for(RTT);
    let outcome = TakeOver::new(&mut scene, None).run().0;
    scene.world.run_for(SECOND);
    assert_eq!(phone.error(), None);
    assert_ne!(phone.send_end(STREAM), Some(Ok(())));
    assert_eq!(outcome, Ok(()), "the roll-back was refused");
}

/// The phone's close is on its way when the freeze begins, and no stop ever reaches it.
fn roll_back_across_a_close(scene: &mut Scene, phone: &App) -> Result<(), Failure> {
    scene.rounds = 0;
    scene.world.write(phone, STREAM, vec![STOP], false);
    scene.world.run_for(RTT);
    scene.world.write(phone, STREAM, pattern(100), true);
    scene.world.turn(phone, |turn| turn.abort(9, ""));
    TakeOver::new(scene, None).run().0
}

#[test]
fn a_roll_back_passes_beside_a_phone_whose_close_has_crossed_a_stop() {
    for seed in 0..6 {
        let (mut scene, phone) = scene(seed);
        scene.world.lose(|datagram| datagram.frames().any(is_stop));
        assert_eq!(roll_back_across_a_close(&mut scene, &phone), Ok(()));
        scene.world.heal();
        scene.world.run_for(SECOND);
        assert_eq!(phone.error(), Some(ConnectionError::Closed { delivered: false }));
        assert_ne!(phone.send_end(STREAM), Some(Ok(())));
        scene.check_packet_numbers();
    }
}

#[test]
fn a_close_excuses_no_other_phone_from_hearing_its_stop() {
    for seed in 0..6 {
        let (mut scene, phone) = scene(seed);
        let other = scene.guest_for(b"-", |_| {});
        scene.world.quieten();
        scene.world.lose(|datagram| datagram.frames().any(is_stop));
        scene.world.write(&other, STREAM, vec![STOP], false);
        assert_eq!(roll_back_across_a_close(&mut scene, &phone), Err(Failure::Abandoned));
    }
}

/// Nothing is lost. The phone closes while the stop is on its way, and its close arrives in the freeze.
fn roll_back_beside_a_brief_phone(awaits_confirmation: bool) -> Result<(), Failure> {
    let mut scene = Scene::bare(0, Arc::new(Refuser), |_| {});
    (scene.version, scene.rounds) = (1, 0);
    let (host, gateway) = (scene.world.add_client(|_| {}), scene.world[scene.gateway].address);
    let tls = scene.world.credentials.client().build().unwrap();
    let phone = scene.world.dial_with(host, gateway, tls);
    scene.world.run_for(if awaits_confirmation { 4 * RTT } else { RTT + RTT / 8 });
    assert_eq!(scene.world.turn(&phone, |turn| turn.open_stream(Bidirectional).unwrap()), STREAM);
    scene.world.write(&phone, STREAM, vec![STOP], false);
    scene.world.run_for(3 * RTT / 4);
    assert!(scene.world.frames().any(is_stop));
    assert_eq!(phone.log().confirmed, awaits_confirmation);
    assert_eq!(phone.send_end(STREAM), None);
    scene.world.turn(&phone, |turn| turn.abort(9, ""));
    TakeOver::new(&mut scene, None).run().0
}

#[test]
fn a_roll_back_passes_beside_a_phone_that_closes_just_after_its_handshake() {
    assert_eq!(roll_back_beside_a_brief_phone(true), Ok(()));
}

/// Until HANDSHAKE_DONE, its close comes behind a Handshake packet (RFC 9000 10.2.3).
#[test]
#[should_panic(expected = "the early close was not seen")]
fn a_roll_back_passes_beside_a_phone_that_closes_in_its_first_round_trip() {
    assert_eq!(roll_back_beside_a_brief_phone(false), Ok(()), "the early close was not seen");
}
