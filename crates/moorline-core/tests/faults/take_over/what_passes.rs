//! What must pass beside the connections themselves, each with an application of its own.

use super::Scene;
use super::steps::TakeOver;
use crate::harness::*;
use bytes::Bytes;
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::{Keyring, Secret, Stage};
use moorline_core::take_over::Terms;
use moorline_core::{Admission, Handler, Member, ReadError, Service, Turn};
use std::net::SocketAddr;
use std::sync::Arc;

const MESSAGE_LEN: usize = 1000;

/// It has every caller prove its address. A stream that begins with `G` is sent the gift, and any other is in one room.
#[derive(Default)]
struct Relay {
    gift: Bytes,
}

struct Guest {
    gift: Bytes,
    member: Option<Member>,
}

impl Service for Relay {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Guest { gift: self.gift.clone(), member: None })
    }

    fn admit(&self, _: SocketAddr, is_validated: bool) -> Admission {
        if is_validated { Admission::Accept } else { Admission::Retry }
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Guest { gift: self.gift.clone(), member: (saved == [1]).then(|| turn.rejoin(StreamId(0), 0)) }))
    }
}

impl Handler for Guest {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if self.member.is_none() {
            if data == b"G" {
                turn.post_bytes(stream, self.gift.clone()).and_then(|()| turn.finish(stream)).unwrap();
            } else {
                self.member = turn.join(stream, &turn.group(0)).ok();
            }
            return 1;
        }
        let is_published = |message: &&[u8]| self.member.as_ref().unwrap().publish(message).is_ok();
        data.chunks_exact(MESSAGE_LEN).take_while(is_published).count() * MESSAGE_LEN
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.member.is_some().into());
        true
    }
}

impl Scene {
    fn guest(&mut self, configure: fn(&mut EndpointSetup)) -> App {
        let (host, gateway) = (self.world.add_client(configure), self.world[self.gateway].address);
        self.world.dial_with(host, gateway, self.world.client_tls())
    }

    /// A guest whose first stream has had this byte.
    pub fn guest_for(&mut self, role: &'static [u8], configure: fn(&mut EndpointSetup)) -> App {
        let app = self.guest(configure);
        self.world.expect(SECOND, |_| app.log().confirmed);
        self.world.turn(&app, |turn| turn.open_stream(Bidirectional).map(|stream| turn.post(stream, role)));
        self.world.run_for(2 * RTT);
        app
    }

    /// Returns how many bytes were copied in the freeze.
    pub fn deploy(&mut self) -> usize {
        assert_eq!(TakeOver::new(self, None).run().0, Ok(()));
        self.copied_in_freeze
    }

    fn hold_handshakes(&mut self, span: Micros) {
        let until = self.world.now + span;
        for index in 0..self.world[self.gateway].partitions().count() {
            self.world.on_worker(self.gateway, index, |worker, _, _| worker.hold_handshakes(until));
        }
    }
}

#[test]
fn a_handshake_that_has_answered_a_retry_and_waits_is_finished_by_the_successor() {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |_| {});
    scene.hold_handshakes(500 * MS);
    let app = scene.guest(|_| {});
    scene.world.run_for(2 * RTT);
    scene.deploy();
    scene.world.expect(SECOND, |_| app.log().confirmed || app.error().is_some());
    assert_eq!(app.error(), None);
}

/// With a hook, its second half could still be there at the freeze, which would refuse it.
#[test]
fn a_client_hello_that_was_half_here_at_the_hold_waits_for_its_end_or_for_the_successor() {
    for deploys in [false, true] {
        let mut scene = Scene::bare(0, Arc::new(Relay::default()), |_| {});
        let (host, gateway) = (scene.world.add_client(|_| {}), scene.world[scene.gateway].address);
        // Two datagrams draw the Retry, and the third is the first half.
        let count = std::cell::Cell::new(0);
        scene.world.treat(1, Fate::Delay(RTT / 2), move |it| it.to == gateway && count.replace(count.get() + 1) == 3);
        let tls = scene.world.credentials.client().post_quantum(true).build().unwrap();
        let app = scene.world.dial_with(host, gateway, tls);
        scene.world.run_for(RTT + 3 * RTT / 4);
        assert_eq!(scene.world[scene.gateway].partitions().map(|it| it.connections()).sum::<usize>(), 1);
        scene.hold_handshakes(200 * MS);
        scene.world.run_for(190 * MS);
        assert!(!app.log().established, "TLS went on during the hold");
        if deploys {
            scene.deploy();
        }
        scene.world.expect(SECOND, |_| app.log().confirmed);
    }
}

#[test]
fn handshakes_that_a_take_over_holds_back_are_no_overload() {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |setup| setup.partitions = 1);
    scene.world.on_worker(scene.gateway, 0, |worker, _, _| worker.begin_round(&mut Vec::new()));
    scene.hold_handshakes(500 * MS);
    let mut apps = Vec::new();
    for _ in 0..125 {
        apps.push(scene.guest(|_| {}));
        scene.world.run_for(2 * MS);
    }
    scene.deploy();
    scene.world.expect(2 * SECOND, |_| apps.iter().all(|app| app.log().confirmed || app.error().is_some()));
    apps.iter().for_each(|app| assert_eq!(app.error(), None));
}

#[test]
fn bytes_that_many_connections_send_stay_one_copy() {
    const LEN: usize = 3 << 20;
    let relay = Relay { gift: pattern(LEN).into() };
    let mut scene = Scene::bare(0, Arc::new(relay), |setup| setup.config.memory_budget = 32 << 20);
    scene.world.recording = false;
    let apps = [(); 20].map(|()| {
        let app = scene.guest_for(b"G", |_| {});
        app.log().paused = true;
        app
    });
    for _ in 0..3 {
        scene.deploy();
        scene.world.run_for(500 * MS);
    }
    apps.iter().for_each(|app| scene.world.resume(app, StreamId(0)));
    apps.iter().for_each(|app| scene.world.expect_whole(60 * SECOND, app, StreamId(0), LEN));
}

/// A speaker that only publishes has filled the room, whose listener takes 32 KiB in each round trip.
fn full_room(len: usize) -> (Scene, App) {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |setup| {
        (setup.config.transport.stream_window, setup.config.transport.stream_window_max) = (256 << 10, 256 << 10);
    });
    (scene.piece_len, scene.rounds, scene.world.recording) = (128 << 10, 3, false);
    let slow = |setup: &mut EndpointSetup| {
        (setup.config.transport.stream_window, setup.config.transport.stream_window_max) = (32 << 10, 32 << 10);
    };
    let (listener, speaker) = (scene.guest_for(b"R", slow), scene.guest_for(b"R", |_| {}));
    scene.world.turn(&speaker, |turn| turn.stop(StreamId(0), 0));
    scene.world.run_for(3 * RTT);
    // The room learns of the stop when it has a message for that stream.
    scene.world.write(&listener, StreamId(0), pattern(MESSAGE_LEN), false);
    scene.world.run_for(3 * RTT);
    scene.world.write(&speaker, StreamId(0), pattern(len), false);
    let gateway = scene.gateway;
    scene.world.expect(60 * SECOND, |world| world[gateway].count(Metric::HeldBytes) > 16 << 20);
    // No more bytes are then on their way, whose coming would have the unread ones offered.
    listener.log().paused = true;
    scene.world.run_for(10 * RTT);
    (scene, listener)
}

#[test]
fn a_full_room_is_copied_before_the_freeze_and_its_waiting_publisher_goes_on() {
    const LEN: usize = 30_000 * MESSAGE_LEN;
    let (mut scene, listener) = full_room(LEN);
    let copied = scene.deploy();
    scene.world.resume(&listener, StreamId(0));
    scene.world.expect(120 * SECOND, |_| listener.read_len(StreamId(0)) == LEN);
    assert!(listener.read(StreamId(0)).data == pattern(LEN));
    assert!(copied < 1 << 20, "{copied} bytes in the freeze");
}

#[test]
fn a_retired_secret_is_forgotten_on_time_however_often_its_server_is_replaced() {
    fn keyring(first: Stage, second: Stage) -> Keyring {
        let secret = |config_id, stage| Secret { config_id, stage, bytes: [config_id; 32] };
        Keyring::new(vec![secret(0, first), secret(1, second)]).unwrap()
    }
    let mut scene =
        Scene::bare(0, Arc::new(Relay::default()), |setup| setup.keyring = keyring(Stage::Accepted, Stage::Minting));
    scene.world[scene.gateway].endpoint.set_keyring(&keyring(Stage::Retired, Stage::Minting)).unwrap();
    for (span, secrets) in [(50, 2), (50, 2), (15, 2), (10, 1)] {
        scene.world.run_for(span * SECOND);
        assert_eq!(scene.world[scene.gateway].endpoint.keyring().secrets().len(), secrets);
        scene.deploy();
    }
}

#[test]
fn a_successor_sends_every_connection_new_ids_for_a_secret_that_it_retires() {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |setup| {
        let secret = |config_id, stage| Secret { config_id, stage, bytes: [config_id; 32] };
        setup.keyring = Keyring::new(vec![secret(0, Stage::Minting), secret(1, Stage::Accepted)]).unwrap();
        (setup.partitions, setup.config.shuffle_per_s) = (1, 0);
        setup.config.rotate_reset_key_every = std::time::Duration::from_secs(3600);
    });
    let _app = scene.guest_for(b"R", |_| {});
    scene.keyring = Some(Keyring::single([0; 32]));
    scene.world.quieten();
    scene.world.wire.clear();
    scene.deploy();
    scene.world.run_for(SECOND);
    let retires = |frame: Frame<'_>| matches!(frame, Frame::RetireConnectionId(_));
    assert!(scene.world.wire.iter().any(|datagram| datagram.has(retires)));
}

#[test]
fn no_group_refuses_a_worker_that_has_resumed_however_late_another_is() {
    for is_saved_late in [false, true] {
        let Scene { mut world, gateway, .. } = Scene::bare(0, Arc::new(Relay::default()), |setup| setup.partitions = 2);
        let endpoint = world[gateway].endpoint.clone();
        let (terms, rooms) = (Terms::new(endpoint.steering()), Vec::from_iter((0..20).map(|it| endpoint.group(it))));
        let save = |world: &mut World, index| {
            world.on_worker(gateway, index, |worker, io, clock| {
                worker.begin_copying(terms.clone());
                worker.freeze(io, clock);
                worker.begin_last_round(&mut Vec::new());
            });
        };
        (0..2 - usize::from(is_saved_late)).for_each(|index| save(&mut world, index));
        terms.abandon(&endpoint);
        world.on_worker(gateway, 0, |worker, _, clock| worker.resume(clock.now()));
        is_saved_late.then(|| save(&mut world, 1));
        assert!(rooms.iter().all(|room| room.publish(b"hello").is_ok()));
    }
}

#[test]
fn a_successors_limit_need_cover_only_the_connections_that_are_left() {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |_| {});
    let apps = [(); 6].map(|()| scene.guest_for(b"R", |_| {}));
    apps[..5].iter().for_each(|app| app.connection.close(0, "").unwrap());
    scene.world.run_for(5 * SECOND);
    scene.configure = |setup| setup.config.connections_max = 2;
    scene.deploy();
    let newcomers = [(); 2].map(|()| {
        let app = scene.guest(|_| {});
        scene.world.run_for(SECOND);
        app.error().is_none()
    });
    assert_eq!((apps[5].error(), newcomers), (None, [true, false]));
}

#[test]
fn a_successor_keeps_more_connections_than_its_workers_would_admit() {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |_| {});
    let apps = [(); 12].map(|()| scene.guest_for(b"R", |_| {}));
    scene.configure = |setup| setup.config.connections_per_worker_max = 1;
    scene.deploy();
    let newcomer = scene.guest(|_| {});
    scene.world.run_for(45 * SECOND);
    assert!(apps.iter().all(|app| app.error().is_none()));
    assert!(newcomer.error().is_some());
}

/// With an empty disk, a start cannot tell whether the last process had erased the secret or still had phones under it.
#[test]
fn a_restart_without_hints_holds_a_retired_secret_for_one_grace_to_reset_its_phones() {
    fn keyring(stages: [Stage; 2]) -> Keyring {
        let secret = |(config_id, stage)| Secret { config_id, stage, bytes: [config_id; 32] };
        Keyring::new((0..).zip(stages).map(secret).collect()).unwrap()
    }
    let mut scene =
        Scene::bare(0, Arc::new(Relay::default()), |setup| setup.keyring = keyring([Stage::Minting, Stage::Accepted]));
    let phone = scene.guest(|_| {});
    scene.world.run_for(SECOND);
    scene.world.kill(scene.gateway);
    let restarted = scene.start_process(|setup| setup.keyring = keyring([Stage::Retired, Stage::Minting]));
    scene.pass_address_to(restarted);
    scene.world.run_for(110 * SECOND);
    assert_eq!(phone.error(), Some(ConnectionError::Reset));
    assert_eq!(scene.world[restarted].endpoint.keyring().secrets().len(), 2);
    scene.world.run_for(20 * SECOND);
    assert_eq!(scene.world[restarted].endpoint.keyring().secrets().len(), 1);
}

#[test]
fn logs_that_are_past_the_budget_already_keep_no_take_over_from_passing() {
    let (mut scene, _listener) = full_room(30_000 * MESSAGE_LEN);
    scene.configure = |setup| setup.config.memory_budget = 8 << 20;
    scene.deploy();
}

#[test]
fn a_member_that_holds_its_room_up_is_reset_however_often_its_server_is_replaced() {
    let (mut scene, listener) = full_room(30_000 * MESSAGE_LEN);
    for _ in 0..6 {
        scene.deploy();
        scene.world.run_for(SECOND);
    }
    scene.world.resume(&listener, StreamId(0));
    scene.world.run_for(2 * RTT);
    assert!(matches!(listener.read_end(StreamId(0)), Some(Err(ReadError::Reset(_)))), "it was given more time");
}

/// The phone counts itself established, and the gateway has yet to get its Finished.
#[test]
fn a_phone_that_is_cut_off_with_its_finished_is_served_after_deploys_or_told_if_its_handshake_has_expired() {
    for (cut, is_served) in [(3 * SECOND, true), (12 * SECOND, false)] {
        let mut scene = Scene::bare(0, Arc::new(Relay { gift: "gift".into() }), |_| {});
        let (app, is_cut) = (scene.guest(|_| {}), std::rc::Rc::new(std::cell::Cell::new(false)));
        let (gateway, cuts) = (scene.world[scene.gateway].address, is_cut.clone());
        scene.world.treat(usize::MAX, Fate::Lose, move |it| cuts.get() && it.to == gateway);
        // The Initial that answers the Retry has left.
        scene.world.run_for(RTT + RTT / 4);
        is_cut.set(true);
        scene.world.expect(SECOND, |_| app.log().established);
        scene.world.turn(&app, |turn| turn.open_stream(Bidirectional).map(|stream| turn.post(stream, b"G")));
        for _ in 0..3 {
            scene.deploy();
            scene.world.run_for(cut / 3);
        }
        assert!(!app.log().confirmed);
        is_cut.set(false);
        scene.world.expect(30 * SECOND, |_| app.read_len(StreamId(0)) == 4 || app.error().is_some());
        assert_eq!(app.error().is_none(), is_served, "{:?}", app.error());
    }
}

#[test]
#[should_panic(expected = "a restart took the secret on again")]
fn a_secret_whose_grace_is_over_stays_forgotten_after_a_restart_without_hints() {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |setup| {
        let secret = |config_id, stage| Secret { config_id, stage, bytes: [config_id; 32] };
        setup.keyring = Keyring::new(vec![secret(0, Stage::Retired), secret(1, Stage::Minting)]).unwrap();
    });
    scene.world.run_for(130 * SECOND);
    assert_eq!(scene.world[scene.gateway].endpoint.keyring().secrets().len(), 1);
    let restarted = scene.start_process(|_| {});
    assert!(scene.world[restarted].endpoint.keyring().secrets().len() == 1, "a restart took the secret on again");
}
