//! When a keeper that is out, or whose other keeper is, may exit.

use super::*;

fn stop(scene: &Scene, gateway: HostId) {
    scene.site.world[gateway].endpoint.evacuate(100, Duration::from_secs(5), 0);
}

fn may_exit(scene: &Scene, gateway: HostId) -> bool {
    scene.site.world[gateway].endpoint.may_exit()
}

/// They have been told to stop, and a phone's messages wait for them.
fn stopped_keepers_behind_a_cut(are_apart: bool) -> (Scene, Vec<HostId>, Vec<HostId>) {
    let (mut scene, keepers, others) = kept_room();
    join_on(&mut scene, others[0]);
    scene.site.wires.borrow_mut().cut(&keepers, &others);
    if are_apart {
        scene.site.wires.borrow_mut().cut(&keepers[..1], &keepers[1..]);
    }
    scene.run_for(4 * SECOND).unwrap();
    keepers.iter().for_each(|&it| stop(&scene, it));
    assert!(!scene.run_until(30 * SECOND, |scene| keepers.iter().any(|&it| may_exit(scene, it))).unwrap());
    assert!(keepers.iter().all(|&it| scene.site.world[it].endpoint.owed().logs));
    (scene, keepers, others)
}

/// They return together, or were apart too and return in turn. Each is replaced as soon as it says that it may exit.
#[test]
fn stopped_keepers_owe_their_logs_until_the_cut_has_healed_and_they_have_answered() {
    let play = |late: Option<usize>| {
        let (mut scene, mut running, _) = stopped_keepers_behind_a_cut(late.is_some());
        scene.site.wires.borrow_mut().faults.clear();
        if let Some(late) = late {
            scene.site.wires.borrow_mut().cut(&running[late..=late], &scene.gateways);
            assert!(!scene.run_until(20 * SECOND, |scene| running.iter().any(|&it| may_exit(scene, it))).unwrap());
            scene.site.wires.borrow_mut().faults.clear();
        }
        while !running.is_empty() {
            let done = |scene: &Scene| running.iter().position(|&it| may_exit(scene, it));
            assert!(scene.run_until(10 * SECOND, |scene| done(scene).is_some()).unwrap(), "{running:?} cannot exit");
            scene.restart(running.remove(done(&scene).unwrap()));
        }
        scene.run_for(5 * SECOND).unwrap();
        scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
    };
    [None, Some(0), Some(1)].into_par_iter().for_each(play);
}

#[test]
fn stopped_keepers_do_not_wait_for_gateways_that_are_off_their_list() {
    let (mut scene, keepers, _) = stopped_keepers_behind_a_cut(false);
    keepers.iter().for_each(|&it| scene.site.set_list(it, &keepers));
    assert!(scene.run_until(3 * SECOND, |scene| keepers.iter().all(|&it| may_exit(scene, it))).unwrap());
}

/// The last ones are out by their turn, with the room's log. Each waits for the one before, or they overlap.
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

/// Only the home has had a link to the others, and their exits put both keepers out.
#[test]
fn keepers_exit_promptly_after_gateways_that_they_have_never_spoken_to() {
    let (mut scene, keepers, others) = kept_room();
    let room = std::mem::take(&mut scene.record().plan.rooms)[0];
    let _server = attached(&mut scene, keepers[0], room);
    for batch in [others, keepers[1..].to_vec(), keepers[..1].to_vec()] {
        batch.iter().for_each(|&it| stop(&scene, it));
        assert!(scene.run_until(3 * SECOND, |scene| batch.iter().all(|&it| may_exit(scene, it))).unwrap());
        batch.iter().for_each(|&it| scene.kill(it));
        scene.run_for(8 * SECOND).unwrap();
    }
}

/// The others' exits put all three out, with the phone's last messages on their way.
#[test]
fn keepers_wait_for_a_gateway_that_is_out_with_them_and_has_had_no_answer() {
    let (mut scene, room, gateways) = room_of(6);
    drop(attached(&mut scene, gateways[0], room));
    let (keepers, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    join_on(&mut scene, others[0]);
    others[1..].iter().for_each(|&it| stop(&scene, it));
    assert!(scene.run_until(3 * SECOND, |scene| others[1..].iter().all(|&it| may_exit(scene, it))).unwrap());
    others[1..].iter().for_each(|&it| scene.kill(it));
    scene.site.wires.borrow_mut().faults.insert((others[0], keepers[0]), Some(300 * MS));
    scene.run_for(4 * SECOND).unwrap();
    keepers.iter().for_each(|&it| stop(&scene, it));
    assert!(!scene.run_until(20 * SECOND, |scene| keepers.iter().any(|&it| may_exit(scene, it))).unwrap());
    others[1..].iter().for_each(|&it| scene.restart(it));
    assert!(scene.run_until(20 * SECOND, |scene| keepers.iter().all(|&it| may_exit(scene, it))).unwrap());
    scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
}

/// It is in, on no list but its own, and stops or dies. Later a room's keepers die, and everybody is out.
#[test]
fn a_gateway_that_no_list_has_had_is_waited_for_only_until_it_has_left_or_the_operator_says_so() {
    for is_killed in [false, true] {
        let mut scene = Scene::new(1, 4, 2, 1 << 30);
        let gateways = scene.gateways.clone();
        let (listed, added) = (&gateways[..3], gateways[3]);
        scene.set_pool(listed.to_vec());
        scene.kill(added);
        for &gateway in listed {
            scene.site.set_list(gateway, listed);
            scene.restart(gateway);
        }
        scene.run_for(5 * SECOND).unwrap();
        scene.restart(added);
        assert!(scene.run_until(5 * SECOND, |scene| scene.site.are_the_cluster(&gateways)).unwrap());
        if !is_killed {
            stop(&scene, added);
            assert!(scene.run_until(3 * SECOND, |scene| may_exit(scene, added)).unwrap());
        }
        scene.kill(added);
        scene.run_for(8 * SECOND).unwrap();
        drop(attached(&mut scene, listed[0], 7));
        let (keepers, sender): (Vec<_>, Vec<_>) = listed.iter().partition(|it| scene.keepers(7).contains(it));
        scene.record().plan = Plan { rooms: vec![7], streams: 1, ..Plan::default() };
        join_on(&mut scene, sender[0]);
        keepers.iter().for_each(|&it| scene.kill(it));
        scene.run_for(2 * SECOND).unwrap();
        scene.record().plan.is_quiet = true;
        keepers.iter().for_each(|&it| scene.restart(it));
        let owes_nothing = |scene: &Scene| scene.site.cluster(sender[0]).has_confirmed_all();
        assert_eq!(scene.run_until(20 * SECOND, owes_nothing).unwrap(), !is_killed);
        scene.site.world[sender[0]].endpoint.vouch_for_list();
        assert!(scene.run_until(SECOND, owes_nothing).unwrap());
    }
}

/// All gateways lose each other, and one keeper or both are stopped. The phone's gateway is back so much later than the rest.
#[test]
fn a_keeper_that_was_stopped_in_an_outage_waits_for_those_that_are_back_after_it() {
    let failure = |(count, stopped, outage, lag): (u16, usize, u64, u64)| {
        let (mut scene, room, gateways) = room_of(count);
        drop(attached(&mut scene, gateways[0], room));
        let (keepers, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
        scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
        join_on(&mut scene, others[0]);
        (1..gateways.len()).for_each(|at| scene.site.wires.borrow_mut().cut(&gateways[..at], &gateways[at..]));
        scene.run_for(2 * SECOND).unwrap();
        scene.record().plan.is_quiet = true;
        let mut running = keepers[..stopped].to_vec();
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
    let kinds = [(3, 1), (3, 2), (5, 1), (5, 2)].into_iter();
    let times = [(2000, 0), (2100, 0), (2200, 0), (2000, 4000), (2000, 12_000)];
    let cases = kinds.flat_map(|(count, stopped)| times.map(|(outage, lag)| (count, stopped, outage * MS, lag * MS)));
    assert_eq!(Vec::from_iter(cases).into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

/// With no judge to spare, the first restart puts the other out, and so ends the log.
#[test]
fn a_rolling_restart_waits_for_a_gateway_that_is_cut_off_but_not_for_one_that_was_stopped() {
    for is_cut_off in [true, false] {
        let (mut scene, room, gateways) = room_of(3);
        let _servers = Vec::from_iter(gateways.iter().map(|&it| attached(&mut scene, it, room)));
        let (keepers, away): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
        if is_cut_off {
            scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
            join_on(&mut scene, away[0]);
            scene.site.wires.borrow_mut().cut(&keepers, &away);
        } else {
            stop(&scene, away[0]);
            assert!(scene.run_until(3 * SECOND, |scene| may_exit(scene, away[0])).unwrap());
            scene.kill(away[0]);
        }
        scene.run_for(3 * SECOND).unwrap();
        stop(&scene, keepers[0]);
        assert!(scene.run_until(3 * SECOND, |scene| may_exit(scene, keepers[0])).unwrap());
        scene.restart(keepers[0]);
        scene.run_for(6 * SECOND).unwrap();
        stop(&scene, keepers[1]);
        assert_eq!(scene.run_until(10 * SECOND, |scene| may_exit(scene, keepers[1])).unwrap(), !is_cut_off);
        scene.site.wires.borrow_mut().faults.clear();
        assert!(scene.run_until(10 * SECOND, |scene| may_exit(scene, keepers[1])).unwrap());
        scene.restart(keepers[1]);
        scene.run_for(5 * SECOND).unwrap();
        scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
    }
}

/// Returns the four gateways that are in. The fifth is cut off from them, with its phone's last messages unanswered.
fn four_beside_a_cut() -> (Scene, Vec<HostId>) {
    let (mut scene, keepers, others) = kept_room();
    let room = scene.record().plan.rooms[0];
    let four = [&keepers, &others[1..]].concat();
    four.iter().for_each(|&it| drop(attached(&mut scene, it, room)));
    join_on(&mut scene, others[0]);
    scene.site.wires.borrow_mut().cut(&four, &others[..1]);
    scene.run_for(3 * SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    (scene, four)
}

/// Each is replaced once it may exit. If they would rather wait, the cut heals after 10 s.
fn replace_together(scene: &mut Scene, gateways: &[HostId]) {
    gateways.iter().for_each(|&it| stop(scene, it));
    let mut running = gateways.to_vec();
    while !running.is_empty() {
        let done = |scene: &Scene| running.iter().position(|&it| may_exit(scene, it));
        if !scene.run_until(10 * SECOND, |scene| done(scene).is_some()).unwrap() {
            scene.site.wires.borrow_mut().faults.clear();
            assert!(scene.run_until(10 * SECOND, |scene| done(scene).is_some()).unwrap(), "{running:?} cannot exit");
        }
        scene.restart(running.remove(done(scene).unwrap()));
    }
    scene.run_for(6 * SECOND).unwrap();
}

fn heal_and_judge(mut scene: Scene) {
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(10 * SECOND).unwrap();
    scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
}

#[test]
fn a_gateway_that_is_cut_off_loses_no_message_if_all_others_are_stopped_in_turn() {
    let (mut scene, four) = four_beside_a_cut();
    four.chunks(1).for_each(|it| replace_together(&mut scene, it));
    heal_and_judge(scene);
}

#[test]
#[should_panic(expected = "accepted lost")]
fn a_gateway_that_is_cut_off_loses_no_message_if_all_others_are_stopped_at_once() {
    let (mut scene, four) = four_beside_a_cut();
    replace_together(&mut scene, &four);
    heal_and_judge(scene);
}

/// One of the four is stopped, which leaves no judge to spare. So the first restart of the other three ends the log.
fn restart_the_holders_of_an_ended_log(have_started_after_the_cut: bool) {
    let (mut scene, four) = four_beside_a_cut();
    if have_started_after_the_cut {
        four.chunks(1).for_each(|it| replace_together(&mut scene, it));
    }
    stop(&scene, four[3]);
    assert!(scene.run_until(3 * SECOND, |scene| may_exit(scene, four[3])).unwrap());
    scene.kill(four[3]);
    scene.run_for(3 * SECOND).unwrap();
    four[..3].chunks(1).for_each(|it| replace_together(&mut scene, it));
    scene.restart(four[3]);
    heal_and_judge(scene);
}

#[test]
fn an_ended_log_waits_for_a_gateway_that_is_cut_off_if_its_holders_started_before_the_cut() {
    restart_the_holders_of_an_ended_log(false);
}

#[test]
#[should_panic(expected = "accepted lost")]
fn an_ended_log_waits_for_a_gateway_that_is_cut_off_if_its_holders_started_after_the_cut() {
    restart_the_holders_of_an_ended_log(true);
}

/// It has to be free to exit within 10 s. It stays on the others' lists.
fn stop_cleanly(scene: &mut Scene, gateway: HostId) {
    stop(scene, gateway);
    assert!(scene.run_until(10 * SECOND, |scene| may_exit(scene, gateway)).unwrap(), "{gateway:?} stays");
    scene.site.world[gateway].endpoint.shut_down();
    scene.run_for(5 * MS).unwrap();
    scene.kill(gateway);
}

/// Only a gateway's own word tells that it is leaving, and one that is paused does not get it.
#[test]
#[should_panic(expected = "it waits for a gateway that has left")]
fn a_gateway_that_was_out_while_another_was_stopped_does_not_wait_for_it() {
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
