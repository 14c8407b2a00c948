//! Records that are read on another clock, or by a release that does not understand them.

use super::{RTT, Scene, gateway};
use crate::harness::*;
use moorline_core::take_over::take_bytes;
use moorline_core::{Code, Handler, Service, Turn};
use std::sync::{Arc, Mutex};

const HOUR: Micros = 3600 * SECOND;
const ALARM: Micros = 4 * SECOND;

#[derive(Debug, PartialEq)]
enum Seen {
    Restored,
    /// With its clock, and how long its answer had been blocked.
    Alarm(Instant, Micros),
    Closed(ConnectionError),
}

/// It answers with more than the phone will take, and sets an alarm.
#[derive(Clone, Default)]
struct Watch(Arc<Mutex<Vec<Seen>>>);

impl Service for Watch {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(self.clone())
    }

    fn restore(&self, turn: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        self.0.lock().unwrap().push(Seen::Restored);
        Some(self.accept(turn))
    }
}

impl Handler for Watch {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        turn.post(stream, &pattern(1000)).unwrap();
        turn.set_timer(Some(turn.now() + ALARM));
        data.len()
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let blocked = turn.blocked(StreamId(0)).unwrap().duration.as_micros() as Micros;
        self.0.lock().unwrap().push(Seen::Alarm(turn.now(), blocked));
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.0.lock().unwrap().push(Seen::Closed(error.clone()));
    }
}

fn watched_phone(scene: &mut Scene) -> App {
    let app = scene.guest_for(b"", |setup| setup.config.transport.stream_window = 64);
    app.log().paused = true;
    scene.world.write(&app, StreamId(0), vec![1], false);
    scene.world.run_for(RTT / 2);
    app
}

impl Scene {
    /// Nothing is copied ahead, since the time that a record waits would be lost.
    fn deploy_to_clock_at(&mut self, reading: Micros) {
        (self.foreign_lag, self.rounds) = (Some(self.world.now.0 - reading), 0);
        self.deploy();
    }
}

/// A server is replaced each second by one whose clock has the next of `readings`. Its phone has gone. Returns when the
/// alarm rang, how long the answer had then been blocked, and when the connection timed out.
fn times_under(readings: &[Micros]) -> [Micros; 3] {
    let watch = Watch::default();
    let mut scene = Scene::bare(0, Arc::new(watch.clone()), |setup| setup.config.shuffle_per_s = 0);
    scene.world.run_for(HOUR);
    let (_app, began) = (watched_phone(&mut scene), scene.world.now);
    scene.world.run_for(3 * RTT);
    scene.world.set_link(|_| Fate::Lose);
    for &reading in readings {
        scene.world.run_for(SECOND);
        scene.deploy_to_clock_at(reading);
    }
    let has_timed_out = |_: &World| watch.0.lock().unwrap().last() == Some(&Seen::Closed(ConnectionError::TimedOut));
    scene.world.expect(60 * SECOND, has_timed_out);
    let seen = std::mem::take(&mut *watch.0.lock().unwrap());
    let [.., Seen::Alarm(at, blocked), _] = seen[..] else { panic!("it saw {seen:?}") };
    [at + scene.world[scene.gateway].clock_lag - began, blocked, scene.world.now - began]
}

#[test]
fn timers_and_ages_go_on_under_a_clock_that_is_behind_or_ahead() {
    let usual = times_under(&[]);
    // A moment from before a clock began becomes its beginning, which puts the idle timeout off by its age.
    for (readings, put_off) in [
        ([HOUR / 2, HOUR], 0),
        ([HOUR, 10 * SECOND], 0),
        ([0, HOUR], SECOND + 3 * RTT),
        ([HOUR, 0], 2 * SECOND + 3 * RTT),
    ] {
        let (times, slack) = (times_under(&readings), [0, 0, put_off]);
        let is_on_time = |at: usize| (usual[at] - 20 * MS..usual[at] + slack[at] + 150 * MS).contains(&times[at]);
        assert!((0..3).all(is_on_time), "{times:?} under {readings:?}, and usually {usual:?}");
    }
}

#[test]
fn busy_phones_lose_nothing_however_their_servers_clock_jumps() {
    for seed in 0..6 {
        let mut scene = Scene::new(seed);
        scene.world.treat_at_random(0.02, Fate::Lose);
        for reading in [0, scene.world.now.0, 3 * MS, scene.world.now.0 / 2] {
            scene.play(100 * MS);
            scene.deploy_to_clock_at(reading);
        }
        let (world, phones) = (&mut scene.world, &scene.phones);
        [gateway::ECHO, gateway::ROOM].into_iter().for_each(|stream| world.resume(&phones[0].app, stream));
        world.expect(5 * SECOND, |_| phones.iter().all(|it| it.has_all(phones)));
        (0..).zip(phones).for_each(|(number, phone)| phone.check(number));
        scene.check_packet_numbers();
    }
}

/// Replaces the first extension of the connection in slot 0 with one that no release has.
fn add_unknown_extension(records: &mut [u8]) {
    let (mut rest, mut places) = (&*records, Vec::new());
    while let Ok(record) = take_bytes(&mut rest) {
        if let [1, _, _, 0, 0, 0, 0, ..] = record {
            let mut body = &record[18..];
            take_bytes(&mut body).unwrap();
            // The record's length, the list's tag and length, and the choice's length and number.
            let [_, _, 3, _, 1, 1, ..] = body else { panic!("the record begins with {:?}", &body[..6]) };
            places.push(records.len() - rest.len() - body.len() + 5);
        }
    }
    places.into_iter().for_each(|at| records[at] = 127);
}

#[test]
fn a_connection_with_an_unknown_extension_is_closed_and_the_others_pass() {
    let watch = Watch::default();
    let mut scene = Scene::bare(0, Arc::new(watch.clone()), |setup| setup.partitions = 1);
    let apps = [(); 2].map(|()| watched_phone(&mut scene));
    (scene.meddle, scene.rounds) = (add_unknown_extension, 0);
    scene.deploy();
    scene.world.run_for(2 * RTT);
    let replaced = Code::NO_ERROR.because("the server was replaced");
    assert_eq!(apps.map(|app| app.error()), [Some(ConnectionError::PeerFailed(replaced.clone())), None]);
    assert_eq!(*watch.0.lock().unwrap(), [Seen::Restored, Seen::Closed(ConnectionError::Failed(replaced))]);
}
