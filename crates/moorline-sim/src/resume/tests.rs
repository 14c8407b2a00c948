//! Fixed seeds, and scripted scenes on virtual time.

mod redials;

use super::radio::public_address;
use super::{Judgement, Said, Scene, Tunnel, run_resume, run_resume_in_cluster};
use moorline_core::{Dial, Direction, Handler, Instant, Member, Micros, StreamId, Turn};
use moorline_log::RoomId;
use moorline_rooms::{End, Event, Fate, SessionConfig, Start};
use moorline_sim::Report;
use moorline_sim::cluster::Site;
use moorline_sim::world::{Bottleneck, Credentials, MS, SECOND};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const BEAT: Micros = 5 * MS;

fn pass(mode: &str, run: fn(u64, bool) -> Report, seeds: u64, events: &[&str]) {
    let reports: Vec<_> = (0..seeds).into_par_iter().map(|seed| run(seed, false)).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "replay with `moorline-sim {mode} --seed {seed}`");
    }
    for event in events {
        assert!(reports.iter().any(|report| report.reached.contains_key(event)), "no seed reached {event:?}");
    }
}

#[test]
fn seeds_on_a_lone_gateway_keep_the_promises() {
    let events = ["a take-over", "a gap: past the history", "a stale message was skipped", "a request ran twice"];
    pass("--resume", run_resume, 40, &events);
}

#[test]
fn seeds_on_a_cluster_keep_the_promises() {
    let events = ["two kills at once", "a gateway was emptied", "a member was kicked", "a member was replaced"];
    pass("--resume --cluster", run_resume_in_cluster, 16, &events);
}

#[test]
fn a_member_that_has_missed_only_its_own_messages_is_told_of_a_gap_if_one_is_unknown() {
    assert_eq!(run_resume_in_cluster(179_959_490_004_393, false).violation, None);
}

#[test]
fn a_seed_replays_exactly() {
    for run in [run_resume, run_resume_in_cluster] {
        assert_eq!(run(2, true).trace, run(2, true).trace);
    }
}

/// Phone and stay `n` are in room `n / size`, and dial gateway `n` first.
fn rooms_of(size: usize, rooms: usize, gateways: usize, seed: u64, config: &SessionConfig) -> Scene {
    let mut scene = Scene::new(seed, gateways, 1, false);
    scene.await_whole().unwrap();
    for number in 0..size * rooms {
        let phone = scene.add_phone(&format!("player {number}"), number % gateways, config.clone());
        scene.join(phone, (number / size) as u64, Start::Now);
    }
    scene.run_for(2 * SECOND).unwrap();
    scene
}

/// Each of `count` speakers speaks at random, `rate` times a second.
fn chat(scene: &mut Scene, rng: &mut StdRng, count: usize, rate: f64, span: Micros, say: impl Fn(&Scene, usize)) {
    for _ in 0..span / BEAT {
        (0..count).filter(|_| rng.random_bool(rate * BEAT as f64 / SECOND as f64)).for_each(|it| say(scene, it));
        scene.run_for(BEAT).unwrap();
    }
}

fn say(scene: &Scene, stay: usize) {
    assert!(scene.say(stay, 32));
}

/// Closes every session, and demands the checker's verdict and that nothing at all was missed or unknown.
fn finish(mut scene: Scene) {
    (0..scene.phones.len()).for_each(|phone| scene.close(phone));
    scene.run_for(2 * SECOND).unwrap();
    let mut record = scene.record();
    assert_eq!(record.check(), Ok(()));
    assert_eq!(record.closes.values().filter(|outcome| outcome.is_ok()).count(), scene.phones.len());
    assert!(!record.stays.iter().flat_map(|stay| &stay.events).any(|it| matches!(it.1, Event::Gap { .. })));
}

/// For each of a killed gateway's phones: from the kill until it is back in its room, with the replay.
fn silences_after_a_kill(seed: u64, size: usize, rate: f64, config: &SessionConfig) -> Vec<Micros> {
    let (mut scene, rng) = (rooms_of(size, 24 / size, 4, seed, config), &mut StdRng::seed_from_u64(seed));
    chat(&mut scene, rng, 24, rate, 11 * SECOND, say);
    let (victim, killed_at) = (seed as usize % 4, scene.now());
    scene.site.kill(scene.machines()[victim]);
    chat(&mut scene, rng, 24, rate, 8 * SECOND, say);
    let silence = |events: &[(Instant, Event)]| {
        events.iter().find(|it| it.0 > killed_at && it.1 == Event::Back).map_or(Micros::MAX, |it| it.0 - killed_at)
    };
    let silences = scene.record().stays.iter().skip(victim).step_by(4).map(|stay| silence(&stay.events)).collect();
    finish(scene);
    silences
}

fn spread(seeds: u64, size: usize, rate: f64, config: &SessionConfig) -> [Micros; 3] {
    let mut all: Vec<_> =
        (0..seeds).into_par_iter().flat_map(|it| silences_after_a_kill(it, size, rate, config)).collect();
    all.sort_unstable();
    [50, 99, 100].map(|percent| all[(all.len() * percent).div_ceil(100) - 1] / MS)
}

#[test]
fn a_dead_gateways_phones_in_matches_hear_their_rooms_again_within_a_second_and_a_half() {
    for (size, rate) in [(8, 4.0), (2, 15.0)] {
        let [_, p99, _] = spread(4, size, rate, &SessionConfig::default());
        assert!(p99 <= 1500, "in rooms of {size} at {rate} Hz, p99 is {p99} ms");
    }
}

#[test]
fn so_do_they_if_the_next_gateway_on_their_lists_dies_too() {
    for seed in 0..4 {
        let (mut scene, rng) = (rooms_of(5, 4, 5, seed, &SessionConfig::default()), &mut StdRng::seed_from_u64(seed));
        chat(&mut scene, rng, 20, 6.0, 11 * SECOND, say);
        let (victims, killed_at) = (seed as usize..seed as usize + 2, scene.now());
        scene.machines()[victims.clone()].iter().for_each(|&machine| scene.site.kill(machine));
        chat(&mut scene, rng, 20, 6.0, 4 * SECOND, say);
        for stay in (0..20).filter(|stay| victims.contains(&(stay % 5))) {
            let record = scene.record();
            let back = record.stays[stay].events.iter().find(|it| it.0 > killed_at && it.1 == Event::Back);
            let silence = back.map_or(Micros::MAX, |it| it.0 - killed_at);
            assert!(silence <= 1500 * MS, "with seed {seed}, stay {stay} was away for {} ms", silence / MS);
        }
        finish(scene);
    }
}

/// Neither speaks after the kill, so no message goes unanswered.
#[test]
fn two_players_who_each_speak_once_a_second_notice_a_dead_gateway_without_another_message() {
    for turns in 40..44 {
        let mut scene = rooms_of(2, 1, 4, 0, &SessionConfig::default());
        for turn in 0..turns {
            say(&scene, turn % 2);
            scene.run_for(500 * MS).unwrap();
        }
        scene.site.kill(scene.machines()[0]);
        scene.run_for(2 * SECOND).unwrap();
        assert_eq!(count(&scene, 0, |it| *it == Event::Back), 1, "it is still away after {turns} turns");
        finish(scene);
    }
}

#[test]
fn an_idle_session_sends_only_its_connections_keep_alives() {
    let (mut scene, rng) = (rooms_of(2, 1, 1, 0, &SessionConfig::default()), &mut StdRng::seed_from_u64(0));
    chat(&mut scene, rng, 2, 15.0, 2 * SECOND, say);
    scene.run_for(15 * SECOND).unwrap();
    scene.radio.borrow_mut().datagrams = [0; 2];
    scene.run_for(100 * SECOND).unwrap();
    // Each of the two phones has a PING and its ACK in 10 s.
    let datagrams = scene.radio.borrow().datagrams;
    assert!(datagrams.iter().all(|count| (18..=20).contains(count)), "{datagrams:?}");
    finish(scene);
}

/// A gateway's raw group, whose number is a stream's first byte, or else the phone's end of that stream.
#[derive(Default)]
struct Raw(Option<Member>);

impl Handler for Raw {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        match &self.0 {
            _ if stream.initiator() == turn.side() => {}
            Some(member) => member.publish(data).unwrap(),
            None => self.0 = turn.join(stream, &turn.group(data[0].into())).ok(),
        }
        data.len()
    }
}

/// The datagrams between a lone gateway and 12 phones in two minutes, with the same messages by rooms or by raw groups.
fn datagrams(size: usize, rate: f64, config: Option<&SessionConfig>) -> u64 {
    let mut scene = rooms_of(size, config.map_or(0, |_| 12 / size), 1, 0, config.unwrap_or(&SessionConfig::default()));
    let mut raw = Vec::new();
    if config.is_none() {
        scene.site.restart(scene.machines()[0], |setup| {
            setup.server.as_mut().unwrap().1 = Arc::new(|_: &mut Turn<'_>| Raw::default());
            setup.cluster = None;
        });
        let host = scene.site.world.add_host(moorline_core::driver::EndpointSetup::new(1));
        let dial = Dial::new(Site::credentials().client().build().unwrap(), public_address(0), Credentials::NAME);
        raw.extend((0..12).map(|_| scene.site.world[host].endpoint.dial(dial.clone(), Box::<Raw>::default()).unwrap()));
        scene.run_for(SECOND).unwrap();
        for (number, connection) in raw.iter().enumerate() {
            let join = move |turn: &mut Turn<'_>| {
                let stream = turn.open_stream(Direction::Bidirectional).unwrap();
                turn.post(stream, &[(number / size) as u8]).unwrap();
            };
            connection.run(join).unwrap();
        }
        scene.run_for(SECOND).unwrap();
    }
    scene.radio.borrow_mut().datagrams = [0; 2];
    chat(&mut scene, &mut StdRng::seed_from_u64(1), 12, rate, 120 * SECOND, |scene, speaker| match raw.get(speaker) {
        Some(connection) => connection.post(StreamId(0), vec![0; 34].into()).unwrap(),
        None => say(scene, speaker),
    });
    scene.radio.borrow().datagrams.iter().sum()
}

#[test]
fn quiet_rooms_take_at_most_a_tenth_more_datagrams_than_raw_groups() {
    for (size, rate) in [(2, 0.05), (2, 0.1), (2, 0.3), (2, 1.0), (4, 0.3)] {
        let [rooms, raw] = [Some(&SessionConfig::default()), None].map(|config| datagrams(size, rate, config));
        assert!(10 * rooms <= 11 * raw, "rooms of {size} at {rate} Hz took {rooms}, and raw groups {raw}");
    }
}

/// The journal's tables: `cargo test -p moorline-sim --bin moorline-sim figures -- --ignored --nocapture`.
#[test]
#[ignore = "it only prints"]
fn figures() {
    for (size, rate) in [(2, 0.01), (2, 0.05), (2, 0.1), (2, 0.3), (2, 1.0), (4, 0.3), (12, 0.01), (4, 15.0)] {
        let raw = datagrams(size, rate, None);
        let ratios = [0, 100, 1000, 2000, 5000, 10_000].map(|ms| {
            let mut config = SessionConfig::default();
            config.room.confirm_within = Duration::from_millis(ms);
            format!("{ms} ms {:.2}", datagrams(size, rate, Some(&config)) as f64 / raw as f64)
        });
        println!("rooms of {size} at {rate} Hz: raw {raw}, {ratios:?}");
    }
    for (size, rate) in [(8, 4.0), (2, 15.0), (2, 4.0), (8, 1.0), (2, 1.0)] {
        println!("rooms of {size} at {rate} Hz: p50, p99, max {:?}", spread(40, size, rate, &SessionConfig::default()));
    }
}

fn count(scene: &Scene, stay: usize, is: impl Fn(&Event) -> bool) -> usize {
    scene.record().stays[stay].events.iter().filter(|it| is(&it.1)).count()
}

fn enter_tunnel(scene: &Scene, phone: usize, span: Micros) {
    scene.radio.borrow_mut().tunnels.insert(scene.phones[phone].host, (Tunnel::Dark, scene.now() + span));
}

#[test]
fn a_chat_outlasts_a_tunnel_or_a_suspend_of_45_s() {
    for (gateways, is_suspended) in [(1, false), (1, true), (3, false), (3, true)] {
        let (mut scene, rng) = (rooms_of(3, 1, gateways, 0, &SessionConfig::default()), &mut StdRng::seed_from_u64(0));
        let host = scene.phones[2].host;
        say(&scene, 2);
        scene.run_for(30 * MS).unwrap();
        enter_tunnel(&scene, 2, 45 * SECOND);
        scene.site.world[host].paused = is_suspended;
        chat(&mut scene, rng, 3, 0.5, 45 * SECOND, say);
        scene.site.world[host].paused = false;
        scene.run_for(12 * SECOND).unwrap();
        assert_eq!(count(&scene, 2, |it| *it == Event::Back), 1);
        finish(scene);
    }
}

#[test]
fn stale_messages_are_skipped_after_a_tunnel_that_the_connection_outlives() {
    let (mut scene, rng) = (rooms_of(2, 1, 1, 0, &SessionConfig::default()), &mut StdRng::seed_from_u64(0));
    let brief = |scene: &Scene, stay| assert!(scene.publish(stay, 32, Judgement::Pass, Some(Duration::from_secs(1))));
    chat(&mut scene, rng, 2, 20.0, 2 * SECOND, brief);
    enter_tunnel(&scene, 1, 10 * SECOND);
    chat(&mut scene, rng, 2, 20.0, 20 * SECOND, brief);
    for stay in 0..2 {
        let record = scene.record();
        for (at, event) in &record.stays[stay].events {
            let Event::Message { message, .. } = event else { continue };
            let (sender, ticket) = Said::id(message).unwrap();
            assert!(*at - record.stays[sender].said[ticket].at < 1200 * MS, "stay {stay} heard a stale message");
        }
    }
    assert!(count(&scene, 1, |it| *it == Event::Stale) > 150);
    assert!(count(&scene, 1, |it| matches!(it, Event::Fate { fate: Fate::Expired, .. })) > 150);
    finish(scene);
}

#[test]
fn a_phone_leaves_a_gateway_that_is_cut_off_from_its_cluster() {
    let (mut scene, rng) = (rooms_of(3, 1, 3, 0, &SessionConfig::default()), &mut StdRng::seed_from_u64(0));
    let machines = scene.machines();
    scene.site.wires.borrow_mut().cut(&machines[..1], &machines[1..]);
    let cut_at = scene.now();
    chat(&mut scene, rng, 3, 4.0, 15 * SECOND, say);
    let heard = |it: &&(_, Event)| it.0 > cut_at + 100 * MS && matches!(it.1, Event::Message { .. });
    let silence = scene.record().stays[0].events.iter().find(heard).map(|it| it.0 - cut_at);
    assert!(silence.is_some_and(|silence| silence < 3 * SECOND), "it heard its room after {silence:?}");
    finish(scene);
}

/// The longest time from `since` until now in which the stay heard no message.
fn longest_silence(scene: &Scene, stay: usize, since: Instant) -> Micros {
    let record = scene.record();
    let heard = record.stays[stay].events.iter().filter(|it| it.0 > since && matches!(it.1, Event::Message { .. }));
    let times = Vec::from_iter([since].into_iter().chain(heard.map(|it| it.0)).chain([scene.now()]));
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

#[test]
fn phones_leave_gateways_that_are_cut_off_together_well_within_the_history() {
    for seed in 0..3 {
        let (mut scene, rng) = (rooms_of(6, 3, 6, seed, &SessionConfig::default()), &mut StdRng::seed_from_u64(seed));
        (0..18).for_each(|phone| _ = scene.join(phone, 3 + phone as u64 % 2, Start::Now));
        scene.run_for(SECOND).unwrap();
        let (machines, cut_at) = (scene.machines(), scene.now());
        // The first gateway's phones dial the second next.
        scene.site.wires.borrow_mut().cut(&machines[..2], &machines[2..]);
        chat(&mut scene, rng, 18, 4.0, 20 * SECOND, |scene, stay| assert!(scene.say(stay, 1000)));
        let silences = Vec::from_iter((0..18).map(|stay| longest_silence(&scene, stay, cut_at)));
        assert!(silences.iter().all(|&it| it < 7 * SECOND), "seed {seed}: {silences:?}");
        scene.site.wires.borrow_mut().faults.clear();
        chat(&mut scene, rng, 18, 4.0, 5 * SECOND, say);
        finish(scene);
    }
}

#[test]
fn with_no_majority_anywhere_working_rooms_go_on_and_the_others_resume_with_no_gap() {
    let (mut scene, rng) = (Scene::new(0, 7, 1, false), &mut StdRng::seed_from_u64(0));
    scene.await_whole().unwrap();
    scene.run_for(10 * SECOND).unwrap();
    let (machines, plan) = (scene.machines(), scene.site.raft().plan().clone());
    let voters = Vec::from_iter(scene.site.raft().voters().iter().copied());
    let victims = &voters[..voters.len() / 2 + 1];
    let works = |room: &u64| {
        let row = &plan.rows[usize::from(RoomId::Players(*room).shard(plan.rows.len() as u16))];
        row.copies.iter().all(|id| victims.iter().all(|&host| scene.site.machine(host).number != id.number))
    };
    let (working, stalled) = ((0..1000).find(works).unwrap(), (0..1000).find(|it| !works(it)).unwrap());
    let first = machines.iter().position(|it| !victims.contains(it)).unwrap();
    let phones = ["one", "two", "both"].map(|name| scene.add_phone(name, first, SessionConfig::default()));
    let stays = phones.map(|phone| scene.join(phone, working, Start::Now));
    scene.join(phones[2], stalled, Start::Now);
    for number in 0..8 {
        let phone = scene.add_phone(&format!("waiting {number}"), first, SessionConfig::default());
        scene.join(phone, stalled, Start::Now);
    }
    scene.run_for(2 * SECOND).unwrap();
    let paused_at = scene.now();
    victims.iter().for_each(|&host| scene.site.world[host].paused = true);
    chat(&mut scene, rng, 12, 10.0, 20 * SECOND, say);
    assert_eq!([0, 1].map(|stay| count(&scene, stay, |it| *it == Event::Back)), [0, 0]);
    let silences = stays.map(|stay| longest_silence(&scene, stay, paused_at));
    assert!(silences.iter().all(|&it| it < 2 * SECOND), "{silences:?}");
    assert!((3..12).all(|stay| longest_silence(&scene, stay, paused_at) > 19 * SECOND));
    let healed_at = scene.now();
    victims.iter().for_each(|&host| scene.site.world[host].paused = false);
    chat(&mut scene, rng, 12, 10.0, 15 * SECOND, say);
    let silences = Vec::from_iter((3..12).map(|stay| longest_silence(&scene, stay, healed_at)));
    assert!(silences.iter().all(|&it| it < 10 * SECOND), "{silences:?}");
    finish(scene);
}

#[test]
fn a_close_in_a_tunnel_gives_up_and_says_what_is_unknown_or_unsent() {
    for connection_lives in [true, false] {
        let mut scene = rooms_of(1, 1, 1, 0, &SessionConfig::default());
        enter_tunnel(&scene, 0, 1000 * SECOND);
        say(&scene, 0);
        scene.run_for(if connection_lives { 2 * SECOND } else { 60 * SECOND }).unwrap();
        (0..2).for_each(|_| say(&scene, 0));
        scene.close(0);
        scene.run_for(9 * SECOND).unwrap();
        assert!(scene.record().closes.is_empty());
        scene.run_for(if connection_lives { 2 * SECOND } else { 20 * SECOND }).unwrap();
        let error = scene.record().closes[&0].clone().unwrap_err();
        assert_eq!((error.unknown, error.unsent, error.cause), (1, 2, End::Closed));
    }
}

#[test]
fn a_session_is_in_a_room_once_and_in_a_bounded_number_of_them() {
    let mut scene = rooms_of(1, 1, 1, 0, &SessionConfig::default());
    let stays = Vec::from_iter((0..=64).map(|room| scene.join(0, room, Start::Now)));
    scene.run_for(SECOND).unwrap();
    let first = |stay: usize| scene.record().stays[stay].events[0].1.clone();
    assert_eq!(first(stays[0]), Event::Ended(End::AlreadyJoined));
    assert!(stays[1..64].iter().all(|&stay| matches!(first(stay), Event::Entered { .. })));
    assert_eq!(first(stays[64]), Event::Ended(End::Full("a session has at most 64 rooms".into())));
}

#[test]
fn a_long_message_on_a_slow_uplink_is_not_taken_for_a_gateway_that_does_not_answer() {
    let mut scene = rooms_of(2, 1, 1, 0, &SessionConfig::default());
    let connections = scene.connections();
    scene.radio.borrow_mut().uplink = Some(Bottleneck::new(8_000, 16_000));
    assert!(scene.say(0, 65_536));
    scene.rooms[0].hurry();
    scene.run_for(15 * SECOND).unwrap();
    assert_eq!(count(&scene, 0, |it| matches!(it, Event::Fate { fate: Fate::Confirmed, .. })), 1);
    assert!(scene.connections() == connections, "the phone has dialled again");
}

#[test]
fn drains_that_follow_a_phone_down_its_list_do_not_make_it_wait_ever_longer() {
    let mut scene = rooms_of(0, 0, 7, 0, &SessionConfig::default());
    for number in 0..4 {
        let phone = scene.add_phone(&format!("player {number}"), 0, SessionConfig::default());
        scene.join(phone, 0, Start::Now);
    }
    for machine in scene.machines().into_iter().take(6) {
        scene.run_for(3 * SECOND).unwrap();
        scene.site.world[machine].endpoint.drain(1000, Duration::from_secs(10), 0);
    }
    scene.run_for(10 * SECOND).unwrap();
    for stay in &scene.record().stays {
        let times = Vec::from_iter(stay.events.iter().filter(|it| matches!(it.1, Event::Away | Event::Back)));
        let aways = Vec::from_iter(times.chunks(2).map(|pair| (pair[1].0 - pair[0].0) / MS));
        assert!(aways.len() == 6 && aways.iter().all(|&ms| ms < 100), "it was away for {aways:?} ms");
    }
}

/// The dead session's join waits in a gateway that is cut off or paused, and reaches the log after its successor's.
#[test]
fn a_session_that_has_ended_does_not_replace_its_successor() {
    for (room, is_paused) in (0..4).flat_map(|room| [(room, false), (room, true)]) {
        let mut scene = rooms_of(0, 0, 4, 0, &SessionConfig::default());
        let (machines, dead) = (scene.machines(), scene.add_phone("Ada", 0, SessionConfig::default()));
        scene.run_for(SECOND).unwrap();
        scene.site.world[machines[0]].paused = is_paused;
        if !is_paused {
            scene.site.wires.borrow_mut().cut(&machines[..1], &machines[1..]);
        }
        scene.join(dead, room, Start::Now);
        scene.run_for(50 * MS).unwrap();
        enter_tunnel(&scene, dead, 1000 * SECOND);
        _ = scene.phones[dead].session.abort();
        let phone = scene.add_phone("Ada", 1, SessionConfig::default());
        let stay = scene.join(phone, room, Start::Now);
        while count(&scene, stay, |_| true) == 0 {
            scene.run_for(10 * MS).unwrap();
        }
        scene.site.world[machines[0]].paused = false;
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(5 * SECOND).unwrap();
        let last = scene.record().stays[stay].events.pop().unwrap().1;
        assert!(!matches!(last, Event::Ended(_)), "a dead session's join has ended the living one: {last:?}");
    }
}

#[test]
fn a_dead_gateways_player_misses_nothing_while_the_copies_are_short_of_memory() {
    const BUDGET: usize = 2 << 20;
    let gaps = [0, 55].map(|percent| {
        let (mut scene, rng) = (Scene::new(0, 4, 1, false), &mut StdRng::seed_from_u64(0));
        let machines = scene.machines();
        machines.iter().for_each(|&it| scene.start_process(it, |setup| setup.config.memory_budget = BUDGET as u64));
        scene.await_whole().unwrap();
        for number in 0..4 {
            let phone = scene.add_phone(&format!("player {number}"), number, SessionConfig::default());
            scene.join(phone, 0, Start::Now);
        }
        scene.run_for(SECOND).unwrap();
        let held = Arc::new(Mutex::new(Vec::new()));
        for connection in scene.connections() {
            let held = held.clone();
            connection.run(move |turn| held.lock().unwrap().push(turn.charge(BUDGET * percent / 100))).unwrap();
        }
        let say = |scene: &Scene, stay| assert!(scene.say(stay, 4000));
        chat(&mut scene, rng, 4, 15.0, 11 * SECOND, say);
        scene.site.kill(machines[0]);
        chat(&mut scene, rng, 4, 15.0, 4 * SECOND, say);
        assert_eq!(count(&scene, 0, |it| *it == Event::Back), 1);
        count(&scene, 0, |it| matches!(it, Event::Gap { .. }))
    });
    assert_eq!(gaps[0], 0);
    assert_eq!(gaps[1], 0, "it has a gap");
}

#[test]
fn a_wait_that_is_cancelled_keeps_nothing_of_its_task() {
    struct Task;

    impl std::task::Wake for Task {
        fn wake(self: Arc<Self>) {}
    }

    let (scene, task) = (rooms_of(1, 1, 1, 0, &SessionConfig::default()), Arc::new(Task));
    let (session, room, waker) = (&scene.phones[0].session, &scene.rooms[0], task.clone().into());
    say(&scene, 0);
    let mut context = std::task::Context::from_waker(&waker);
    assert!(Box::pin(session.ended()).as_mut().poll(&mut context).is_pending());
    assert!(Box::pin(room.next()).as_mut().poll(&mut context).is_pending());
    assert!(Box::pin(room.decided()).as_mut().poll(&mut context).is_pending());
    drop(waker);
    assert_eq!(Arc::strong_count(&task), 1);
}

#[test]
fn a_brief_message_is_not_heard_after_a_tunnel_although_a_longer_lived_one_follows_it() {
    let mut scene = rooms_of(2, 1, 1, 0, &SessionConfig::default());
    enter_tunnel(&scene, 0, 5 * SECOND);
    for ms in [200, 30_000] {
        assert!(scene.publish(0, 32, Judgement::Pass, Some(Duration::from_millis(ms))));
    }
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(count(&scene, 0, |it| matches!(it, Event::Fate { ticket: 0, fate: Fate::Expired, .. })), 1);
    assert_eq!(count(&scene, 1, |it| matches!(it, Event::Message { .. })), 1);
    finish(scene);
}

#[test]
fn a_session_can_leave_all_of_its_rooms_and_join_as_many_at_once() {
    let mut scene = rooms_of(1, 1, 1, 0, &SessionConfig::default());
    (1..64).for_each(|room| _ = scene.join(0, room, Start::Now));
    scene.run_for(SECOND).unwrap();
    (0..64).for_each(|stay| scene.leave(stay));
    (64..128).for_each(|room| _ = scene.join(0, room, Start::Now));
    scene.run_for(3 * SECOND).unwrap();
    assert!((64..128).all(|stay| count(&scene, stay, |it| matches!(it, Event::Entered { .. })) == 1));
}

/// A known issue: no JOIN says how long ago its application asked for it.
#[test]
#[should_panic(expected = "the newer session was replaced")]
fn a_closed_session_that_still_has_a_message_does_not_replace_its_successor() {
    let mut scene = rooms_of(0, 0, 1, 0, &SessionConfig::default());
    let old = scene.add_phone("Ada", 0, SessionConfig::default());
    scene.run_for(SECOND).unwrap();
    enter_tunnel(&scene, old, 2 * SECOND);
    let stay = scene.join(old, 0, Start::Now);
    say(&scene, stay);
    scene.close(old);
    let new = scene.add_phone("Ada", 0, SessionConfig::default());
    let stay = scene.join(new, 0, Start::Now);
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(count(&scene, stay, |it| *it == Event::Ended(End::Replaced)), 0, "the newer session was replaced");
}
