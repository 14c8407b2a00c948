//! When gateways that are told to stop may exit.

use crate::room::*;
use moorline_log::GONE_AFTER;
use moorline_sim::cluster::groups::{Layout, Plan, Scene};
use moorline_sim::world::{HostId, MS, SECOND};
use rayon::prelude::*;
use std::time::Duration;

fn stop(scene: &Scene, gateway: HostId) {
    scene.site.world[gateway].endpoint.evacuate(100, Duration::from_secs(5), 0);
}

fn may_exit(scene: &Scene, gateway: HostId) -> bool {
    scene.site.world[gateway].endpoint.may_exit()
}

/// It has to be free to exit within 10 s.
fn stop_cleanly(scene: &mut Scene, gateway: HostId) {
    stop(scene, gateway);
    assert!(scene.run_until(10 * SECOND, |scene| may_exit(scene, gateway)).unwrap(), "{gateway:?} stays");
    scene.site.world[gateway].endpoint.shut_down();
    scene.run_for(5 * MS).unwrap();
    scene.kill(gateway);
}

/// Each waits for the one before, or they overlap.
#[test]
fn gateways_that_are_stopped_one_after_another_all_exit_promptly() {
    let play = |(count, first, rest): (u16, usize, u64)| {
        let (mut scene, room, mut gateways) = room_of(count);
        let _servers = Vec::from_iter(gateways.iter().map(|&it| attached(&mut scene, it, room)));
        gateways.rotate_left(first % usize::from(count));
        for gateway in gateways {
            stop(&scene, gateway);
            let has_exited = scene.run_until(3 * SECOND, |scene| may_exit(scene, gateway)).unwrap();
            assert!(has_exited, "{gateway:?} of {count} stays, from {first} on with {rest} µs between");
            scene.site.world[gateway].endpoint.shut_down();
            scene.run_for(5 * MS).unwrap();
            scene.kill(gateway);
            scene.run_for(rest).unwrap();
        }
    };
    let starts = [2, 3, 5, 7].into_iter().flat_map(|count| (0..3).map(move |first| (count, first)));
    let cases = starts.flat_map(|(count, first)| [0, 3 * SECOND].map(|rest| (count, first, rest)));
    Vec::from_iter(cases).into_par_iter().for_each(play);
}

#[test]
fn a_gateway_that_was_paused_while_another_was_stopped_does_not_wait_for_it() {
    let exits = |misses_the_stop: bool| {
        let (mut scene, _, gateways) = room_of(5);
        let (out, stopped) = (gateways[0], gateways[4]);
        scene.record().plan = Plan { rooms: Vec::from_iter(0..12), streams: 1, ..Plan::default() };
        gateways.iter().cycle().take(24).for_each(|&it| _ = scene.dial_through(it));
        scene.run_for(SECOND).unwrap();
        scene.record().plan.is_quiet = true;
        scene.run_for(SECOND).unwrap();
        pause(&mut scene, &[out], true);
        scene.run_for(2 * SECOND).unwrap();
        if misses_the_stop {
            stop_cleanly(&mut scene, stopped);
        }
        scene.run_for(SECOND).unwrap();
        pause(&mut scene, &[out], false);
        scene.run_for(5 * SECOND).unwrap();
        if !misses_the_stop {
            stop_cleanly(&mut scene, stopped);
        }
        scene.run_for(3 * SECOND).unwrap();
        stop(&scene, out);
        scene.run_until(10 * SECOND, |scene| may_exit(scene, out)).unwrap()
    };
    assert!(exits(false), "the control stays, although it saw the other leave");
    assert!(exits(true), "it waits for a gateway that has left");
}

/// All gateways lose each other, and one copy or two are stopped. The phone's gateway is back so much later than the rest.
#[test]
fn a_copy_that_was_stopped_in_an_outage_waits_for_those_that_are_back_after_it() {
    let failure = |(count, stopped, outage, lag): (u16, usize, u64, u64)| {
        let (mut scene, room, gateways) = room_of(count);
        drop(attached(&mut scene, gateways[0], room));
        let (copies, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.copies(room).contains(it));
        scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
        join_on(&mut scene, others[0]);
        (1..gateways.len()).for_each(|at| scene.site.wires.borrow_mut().cut(&gateways[..at], &gateways[at..]));
        scene.run_for(2 * SECOND).unwrap();
        scene.record().plan.is_quiet = true;
        let mut running = copies[..stopped].to_vec();
        running.iter().for_each(|&it| stop(&scene, it));
        scene.run_for(outage).unwrap();
        for span in [lag, 20 * SECOND] {
            scene
                .site
                .wires
                .borrow_mut()
                .faults
                .retain(|&(from, to), _| span == lag && [from, to].contains(&others[0]));
            for _ in (0..span).step_by(5 * MS as usize) {
                scene.run_for(5 * MS).unwrap();
                Vec::from_iter(running.extract_if(.., |it| may_exit(&scene, *it)))
                    .into_iter()
                    .for_each(|it| scene.restart(it));
            }
        }
        assert_eq!(running, [], "they cannot exit");
        scene
            .settle()
            .and_then(|()| scene.record().judge_acknowledged())
            .err()
            .map(|it| (count, stopped, outage, lag, it))
    };
    let kinds = [(4, 1), (4, 2), (5, 1), (5, 2)].into_iter();
    let times = [(2000, 0), (2000, 4000), (2000, 12_000)];
    let cases = kinds.flat_map(|(count, stopped)| times.map(|(outage, lag)| (count, stopped, outage * MS, lag * MS)));
    assert_eq!(Vec::from_iter(cases).into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

#[test]
fn a_rolling_restart_of_two_beside_a_third_that_is_cut_off_or_stopped_ends_in_time_and_loses_nothing() {
    for is_cut_off in [true, false] {
        let (mut scene, room, gateways) = room_of(3);
        let _servers = Vec::from_iter(gateways.iter().map(|&it| attached(&mut scene, it, room)));
        let (copies, away) = gateways.split_at(2);
        if is_cut_off {
            scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
            join_on(&mut scene, away[0]);
            scene.site.wires.borrow_mut().cut(copies, away);
            // Until then it may be only paused, and a leaver stands in for it.
            scene.run_for(GONE_AFTER - 3 * SECOND).unwrap();
        } else {
            stop(&scene, away[0]);
            assert!(scene.run_until(3 * SECOND, |scene| may_exit(scene, away[0])).unwrap());
            stop_cleanly(&mut scene, away[0]);
        }
        scene.run_for(3 * SECOND).unwrap();
        stop(&scene, copies[0]);
        assert!(scene.run_until(3 * SECOND, |scene| may_exit(scene, copies[0])).unwrap());
        scene.restart(copies[0]);
        scene.run_for(6 * SECOND).unwrap();
        stop(&scene, copies[1]);
        assert!(scene.run_until(3 * SECOND, |scene| may_exit(scene, copies[1])).unwrap());
        scene.restart(copies[1]);
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(5 * SECOND).unwrap();
        scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
    }
}

#[test]
fn an_endpoints_drain_hands_its_logs_over() {
    let (mut scene, room, gateways) = empty_room();
    let _server = attached(&mut scene, gateways[1], room);
    scene.site.world[gateways[0]].endpoint.drain(100, Duration::from_secs(2), 0);
    scene.run_for(3 * SECOND).unwrap();
    assert!(!scene.copies(room).contains(&gateways[0]), "the log has stayed");
}

#[test]
fn when_all_gateways_stop_the_empty_ones_stay_for_the_others_rooms() {
    stop_all_beside_a_busy_one(15 * SECOND, stop_cleanly);
}

/// The others take that for a pause.
#[test]
fn so_they_do_if_each_is_killed_as_soon_as_it_may_exit() {
    stop_all_beside_a_busy_one(15 * SECOND + GONE_AFTER, |scene, gateway| scene.kill(gateway));
}

fn stop_all_beside_a_busy_one(limit: u64, end: fn(&mut Scene, HostId)) {
    let (mut scene, room, gateways) = empty_room();
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    scene.set_pool(vec![gateways[3]]);
    (0..2).for_each(|_| _ = scene.dial());
    scene.run_for(SECOND).unwrap();
    for gateway in gateways {
        scene.site.world[gateway].endpoint.evacuate(100, Duration::from_secs(12), 0);
    }
    scene.run_for(100 * MS).unwrap();
    publisher(&scene, gateways[3], room + 1).publish(b"to a room that has no log yet").unwrap();
    let mut running = gateways.to_vec();
    while !running.is_empty() {
        let done = |scene: &Scene| running.iter().position(|&it| scene.site.world[it].endpoint.may_exit());
        assert!(scene.run_until(limit, |scene| done(scene).is_some()).unwrap(), "{running:?} cannot exit");
        let gateway = running.remove(done(&scene).unwrap());
        end(&mut scene, gateway);
    }
    assert_eq!(members_lost(&scene), 0);
    scene.record().judge_senders().unwrap();
}

#[test]
fn a_lone_gateway_that_drains_is_still_leader_to_a_new_room() {
    let mut scene = Scene::new(1, Layout::new(1));
    scene.run_for(5 * SECOND).unwrap();
    let lone = scene.gateways[0];
    scene.site.world[lone].endpoint.drain(100, Duration::from_secs(2), 0);
    scene.run_for(10 * MS).unwrap();
    let _server = attached(&mut scene, lone, 7);
    assert!(scene.run_until(3 * SECOND, |scene| scene.site.world[lone].endpoint.may_exit()).unwrap());
}

#[test]
fn a_gateway_waits_for_dead_copies_only_until_they_are_replaced_or_removed() {
    for are_replaced in [true, false] {
        let (mut scene, _, gateways) = room_of(7);
        let votes = |room| {
            scene
                .site
                .row(room)
                .copies
                .iter()
                .filter(|id| scene.site.raft().voters().contains(&HostId(id.number as u8)))
                .count()
        };
        let room = (0..1000).find(|&room| votes(room) < 3).unwrap();
        scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
        gateways.iter().for_each(|&it| _ = scene.dial_through(it));
        scene.run_for(SECOND).unwrap();
        let (copies, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.copies(room).contains(it));
        let owe_nothing = |scene: &Scene| others.iter().all(|&it| scene.site.cluster(it).has_confirmed_all());
        copies.iter().for_each(|&it| scene.kill(it));
        scene.run_for(9 * SECOND).unwrap();
        assert!(!owe_nothing(&scene), "their messages are given up");
        match are_replaced {
            true => copies.iter().for_each(|&it| scene.restart(it)),
            false => copies.iter().for_each(|&it| scene.site.remove(it)),
        }
        scene.settle().unwrap();
        assert!(owe_nothing(&scene));
    }
}

#[test]
fn a_gateway_that_was_paused_while_all_copies_died_does_not_wait_for_a_dead_bystander() {
    let (mut scene, room, gateways) = room_of(7);
    drop(attached(&mut scene, gateways[0], room));
    let copies = scene.copies(room);
    let others = Vec::from_iter(gateways.iter().copied().filter(|it| !copies.contains(it)));
    let [.., sender, bystander] = others[..] else { unreachable!() };
    scene.kill(bystander);
    scene.run_for(3 * SECOND).unwrap();
    scene.set_pool(vec![sender]);
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    scene.dial_through(sender);
    scene.run_for(SECOND).unwrap();
    copies.iter().for_each(|&it| scene.kill(it));
    scene.run_for(300 * MS).unwrap();
    pause(&mut scene, &[sender], true);
    scene.run_for(2 * SECOND).unwrap();
    copies.iter().for_each(|&it| scene.restart(it));
    pause(&mut scene, &[sender], false);
    scene.settle().unwrap();

    let may_exit = |scene: &Scene| scene.site.cluster(sender).has_confirmed_all();
    let needs_no_bystander = scene.run_until(60 * SECOND, may_exit).unwrap();
    scene.restart(bystander);
    assert!(scene.run_until(10 * SECOND, may_exit).unwrap(), "something else holds it");
    assert!(needs_no_bystander, "it waits for the bystander");
}

/// Nobody is killed: each is replaced only once it says that it may exit.
#[test]
fn copies_that_are_stopped_while_cut_off_lose_no_message_of_a_phone() {
    let (mut scene, room, gateways) = room_of(5);
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    let (copies, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.copies(room).contains(it));
    join_on(&mut scene, others[0]);
    scene.site.wires.borrow_mut().cut(&copies, &others);
    scene.run_for(4 * SECOND).unwrap();
    copies.iter().for_each(|&it| scene.site.world[it].endpoint.evacuate(100, Duration::from_secs(5), 0));
    scene.run_for(10 * SECOND).unwrap();
    for &copy in &copies {
        if scene.site.world[copy].endpoint.may_exit() {
            scene.restart(copy);
        }
    }
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(5 * SECOND).unwrap();
    scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
}

#[test]
fn a_deploy_of_two_loses_no_member_however_long_a_restart_takes() {
    let (mut scene, _, gateways, phones) = room_among::<2>();
    for (index, gap) in [(0, MS), (1, MS), (0, 10 * SECOND), (1, 10 * SECOND)] {
        evacuate(&scene, gateways[index], 30);
        stop_cleanly(&mut scene, gateways[index]);
        let before = phones.map(|phone| heard(&scene, phone));
        scene.run_for(gap).unwrap();
        assert!(gap < SECOND || heard(&scene, phones[0]) > before[0], "the room stood still");
        scene.restart(gateways[index]);
        scene.run_for(3 * SECOND).unwrap();
    }
    scene.settle().and_then(|()| scene.record().judge_senders()).unwrap();
    assert_eq!(phones.map(|phone| endings(&scene, phone)), [[None]; 2]);
}

#[test]
fn a_cluster_that_is_stopped_one_by_one_while_phones_talk_loses_nothing_and_keeps_no_gateway() {
    for first in 0..5 {
        let (mut scene, _, mut gateways) = busy_room(5);
        gateways.rotate_left(first);
        for (index, &gateway) in gateways.iter().enumerate() {
            scene.set_pool(gateways[(index + 1).min(4)..].to_vec());
            // A game server stops publishing before its process does.
            scene.record().plan.rooms.retain(|_| index < 4);
            stop_cleanly(&mut scene, gateway);
        }
        scene.record().judge_senders().unwrap();
        assert_eq!(members_lost(&scene), 0);
    }
}
