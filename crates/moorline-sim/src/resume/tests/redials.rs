//! When a session leaves its gateway, and how soon it finds another.

use super::*;
use crate::resume::game::Echoing;
use bytes::Bytes;
use moorline_rooms::{Refusal, Reply, RoomHandler, Rooms, Terms};
use moorline_sim::world::Threads;

/// `admit` says "try again" for this room, and never answers for the next.
const BUSY: u64 = 1000;
const HUNG: u64 = 1001;

/// A game whose database does one login at a time.
#[derive(Clone)]
struct Backend {
    threads: Threads,
    state: Arc<Mutex<Database>>,
}

#[derive(Default)]
struct Database {
    login_takes: Micros,
    free_at: Instant,
    logins: usize,
    hung: Vec<Reply<Terms>>,
}

impl RoomHandler for Backend {
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
        let (database, now) = (&mut *self.state.lock().unwrap(), self.threads.now());
        (database.free_at, database.logins) = (database.free_at.max(now) + database.login_takes, database.logins + 1);
        let player = Bytes::copy_from_slice(token);
        self.threads.spawn(database.free_at - now, async { reply.send(Ok(player)) });
    }

    fn on_join(&self, _: &Bytes, room: u64, reply: Reply<Terms>) {
        match room {
            BUSY => reply.send(Err(Refusal::TryAgain)),
            HUNG => self.state.lock().unwrap().hung.push(reply),
            _ => reply.send(Ok(Terms::default())),
        }
    }
}

impl Backend {
    /// A lone gateway that has it, with so many phones in room 0.
    fn scene(phones: usize, login_takes: Micros) -> (Scene, Self) {
        let mut scene = Scene::new(0, 1, 1, false);
        let state = Arc::new(Mutex::new(Database { login_takes, ..Database::default() }));
        let backend = Self { threads: scene.site.world.threads().clone(), state };
        let service = Arc::new(Rooms::with_handler(backend.clone()).in_front_of(Arc::new(Echoing::default())));
        scene.start_process(scene.machines()[0], |setup| setup.server.as_mut().unwrap().1 = service);
        for number in 0..phones {
            let phone = scene.add_phone(&format!("player {number}"), 0, SessionConfig::default());
            scene.join(phone, 0, Start::Now);
        }
        scene.run_for(2 * SECOND).unwrap();
        (scene, backend)
    }

    fn logins(&self) -> usize {
        self.state.lock().unwrap().logins
    }
}

fn has_entered(scene: &Scene, stay: usize) -> bool {
    count(scene, stay, |it| matches!(it, Event::Entered { .. })) == 1
}

/// From `since` until the stay was next back in its room.
fn time_away(scene: &Scene, stay: usize, since: Instant) -> Micros {
    let record = scene.record();
    let back = record.stays[stay].events.iter().find(|it| it.0 > since && it.1 == Event::Back);
    back.map_or(Micros::MAX, |it| it.0 - since)
}

#[test]
fn a_join_that_hangs_costs_the_connection_only_once_no_other_room_hears_anything() {
    let (mut scene, backend) = Backend::scene(2, 0);
    scene.join(0, HUNG, Start::Now);
    chat(&mut scene, &mut StdRng::seed_from_u64(0), 2, 4.0, 20 * SECOND, say);
    assert_eq!(backend.logins(), 2);
    scene.run_for(7 * SECOND).unwrap();
    assert_eq!(backend.logins(), 3);
}

#[test]
fn a_join_that_waits_for_a_free_stream_costs_no_connection() {
    let (mut scene, backend) = Backend::scene(1, 0);
    let (session, held) = (scene.phones[0].session.clone(), Arc::new(Mutex::new(Vec::new())));
    let streams = held.clone();
    backend.threads.spawn(0, async move {
        let connection = session.connection().await.unwrap();
        for _ in 0..200 {
            let Ok((mut send, recv)) = connection.open_bi().await else { return };
            send.post("raw".into()).unwrap();
            streams.lock().unwrap().push((send, recv));
        }
    });
    scene.run_for(SECOND).unwrap();
    let stay = scene.join(0, 1, Start::Now);
    scene.run_for(20 * SECOND).unwrap();
    assert_eq!((backend.logins(), has_entered(&scene, stay)), (1, false));
    held.lock().unwrap().iter_mut().for_each(|(send, _)| send.finish().unwrap());
    held.lock().unwrap().clear();
    scene.run_for(SECOND).unwrap();
    assert_eq!((backend.logins(), has_entered(&scene, stay)), (1, true));
}

#[test]
fn a_phone_that_is_slowed_by_the_publishing_limit_keeps_its_connection() {
    let (mut scene, backend) = Backend::scene(1, 0);
    let stays = Vec::from_iter((1..=30).map(|room| scene.join(0, room, Start::Now)));
    scene.run_for(SECOND).unwrap();
    for &stay in &stays {
        assert!(scene.say(stay, 60_000));
        scene.rooms[stay].hurry();
    }
    scene.run_for(15 * SECOND).unwrap();
    assert!(stays.iter().all(|&stay| count(&scene, stay, |it| matches!(it, Event::Fate { .. })) == 1));
    assert_eq!(backend.logins(), 1);
}

#[test]
fn kills_that_follow_a_phone_down_its_list_do_not_make_it_wait_ever_longer() {
    let (mut scene, rng) = (rooms_of(2, 1, 4, 0, &SessionConfig::default()), &mut StdRng::seed_from_u64(0));
    let mut aways = Vec::new();
    for gateway in (0..4).cycle().take(7) {
        let killed_at = scene.now();
        scene.site.kill(scene.machines()[gateway]);
        chat(&mut scene, rng, 2, 15.0, 2 * SECOND, say);
        scene.restart(gateway);
        chat(&mut scene, rng, 2, 15.0, 5 * SECOND, say);
        aways.push(time_away(&scene, 0, killed_at) / MS);
    }
    assert!(aways.iter().all(|&ms| ms < 1500), "it was away for {aways:?} ms");
}

#[test]
fn after_a_tunnel_in_which_their_gateway_has_died_phones_do_not_wait_for_it() {
    for tunnel in [7, 33, 50].map(|seconds| seconds * SECOND) {
        let (mut scene, rng) = (rooms_of(0, 0, 3, 0, &SessionConfig::default()), &mut StdRng::seed_from_u64(0));
        for number in 0..8 {
            let phone = scene.add_phone(&format!("player {number}"), 0, SessionConfig::default());
            scene.join(phone, 0, Start::Now);
        }
        chat(&mut scene, rng, 8, 2.0, 3 * SECOND, say);
        (0..8).for_each(|phone| enter_tunnel(&scene, phone, tunnel));
        scene.site.kill(scene.machines()[0]);
        let out_at = scene.now() + tunnel;
        chat(&mut scene, rng, 8, 1.0, tunnel + 20 * SECOND, say);
        let mut aways = Vec::from_iter((0..8).map(|stay| time_away(&scene, stay, out_at) / MS));
        aways.sort_unstable();
        assert!(aways[5] < 2500, "after {} s in a tunnel they were away for {aways:?} ms", tunnel / SECOND);
    }
}

/// Its rounds take 0.7 s, as an overloaded worker's may.
#[test]
fn a_busy_gateways_phones_keep_their_connections_and_soon_stop_dialling() {
    let (mut scene, backend) = Backend::scene(12, 0);
    let (rng, host) = (&mut StdRng::seed_from_u64(0), scene.machines()[0]);
    chat(&mut scene, rng, 12, 2.0, 2 * SECOND, say);
    for _ in 0..28 {
        scene.site.world[host].paused = true;
        chat(&mut scene, rng, 12, 2.0, 700 * MS, say);
        scene.site.world[host].paused = false;
        chat(&mut scene, rng, 12, 2.0, 100 * MS, say);
    }
    let alarms: usize = (0..12).map(|stay| count(&scene, stay, |it| *it == Event::Away)).sum();
    assert!(backend.logins() == 12 && alarms <= 24, "{} logins, {alarms} alarms", backend.logins());
}

#[test]
fn a_room_that_is_told_to_try_again_costs_no_connection() {
    let (mut scene, backend) = Backend::scene(1, 0);
    scene.join(0, BUSY, Start::Now);
    scene.run_for(30 * SECOND).unwrap();
    assert_eq!(backend.logins(), 1);
}

#[test]
fn logins_that_queue_for_half_a_minute_are_each_asked_for_once() {
    let (mut scene, backend) = Backend::scene(60, 500 * MS);
    scene.run_for(30 * SECOND).unwrap();
    assert_eq!(((0..60).filter(|&stay| has_entered(&scene, stay)).count(), backend.logins()), (60, 60));
}

#[test]
fn a_login_that_hangs_is_asked_for_again() {
    let (mut scene, backend) = Backend::scene(1, 1000 * SECOND);
    scene.run_for(5 * SECOND).unwrap();
    assert_eq!(backend.logins(), 2);
}
