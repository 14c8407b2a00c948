//! All the others stop, while one gateway is cut off or dead.

use super::*;
use crate::stage::Stage;
use moorline_log::GONE_AFTER;

#[test]
fn a_gateway_that_is_cut_off_loses_no_message_if_all_others_stop_and_it_outlasts_them() {
    let (mut scene, four) = four_beside_a_cut();
    assert_eq!(stop_together(&mut scene, &four, 5, GONE_AFTER + 2 * SECOND, false), []);
    heal_and_judge(&mut scene);
}

#[test]
fn nor_if_they_start_and_stop_once_more_meanwhile() {
    let (mut scene, four) = four_beside_a_cut();
    assert_eq!(stop_together(&mut scene, &four, 5, GONE_AFTER + 2 * SECOND, false), []);
    four.iter().for_each(|&it| scene.restart(it));
    scene.run_for(5 * SECOND).unwrap();
    assert_eq!(stop_together(&mut scene, &four, 5, GONE_AFTER + 2 * SECOND, false), []);
    heal_and_judge(&mut scene);
}

/// It hears nothing from the start, but is heard for a while. The checker fails a message that enters two logs.
#[test]
fn the_next_log_gets_none_of_its_messages_that_the_last_had_taken() {
    let (mut scene, _, others) = room_of(5);
    join_on(&mut scene, others[0]);
    let four = all_but(&scene, &others[..1]);
    scene.record().plan.bursts = 0.2;
    scene.site.wires.borrow_mut().cut_one_way(&four, &others[..1]);
    scene.run_for(300 * MS).unwrap();
    cut_off(&scene, &others[..1]);
    scene.run_for(SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    assert_eq!(stop_together(&mut scene, &four, 5, GONE_AFTER + 2 * SECOND, false), []);
    heal_and_judge(&mut scene);
}

#[test]
fn a_whole_cluster_that_stops_waits_for_a_dead_gateway_only_while_that_may_be_paused() {
    for (count, dead_for) in [(3, 0), (5, 0), (5, 3 * SECOND), (5, GONE_AFTER)] {
        let (mut scene, copies, _) = room_of(count);
        scene.record().plan.is_quiet = true;
        scene.kill(copies[0]);
        scene.run_for(dead_for).unwrap();
        let living = all_but(&scene, &copies[..1]);
        assert_eq!(stop_together(&mut scene, &living, 30, GONE_AFTER - dead_for + 3 * SECOND, false), []);
    }
}

/// They have no majority, so nobody can close their log.
#[test]
fn all_copies_of_a_log_outstay_their_deadline_if_they_are_stopped_behind_a_cut() {
    let (mut scene, _, _) = room_of(7);
    let copies_of = |room| Vec::from_iter(scene.site.row(room).copies.iter().map(|id| HostId(id.number as u8)));
    let lacks_majority = |&room: &u64| copies_of(room).iter().any(|it| !scene.site.raft().voters().contains(it));
    let room = (0..1000).find(lacks_majority).unwrap();
    let copies = copies_of(room);
    let outsider = all_but(&scene, &copies)[0];
    scene.record().plan.rooms = vec![room];
    join_on(&mut scene, outsider);
    cut_off(&scene, &copies);
    scene.run_for(2 * SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    let staying = stop_together(&mut scene, &copies, 3, 8 * SECOND, true);
    scene.site.wires.borrow_mut().faults.clear();
    assert_eq!(stop_together(&mut scene, &staying, 3, 5 * SECOND, true), []);
    heal_and_judge(&mut scene);
}

/// The log takes the first message, whose fate then lets the backlog go on.
#[test]
fn what_a_closed_log_had_not_taken_stays_ahead_of_its_rooms_backlog() {
    let mut stage = Stage::new();
    let [first, away, last] = stage.gateways;
    stage.group(1).publish(b"dials").unwrap();
    stage.run(SECOND);
    stage.site.wires.borrow_mut().cut_one_way(&[first, last], &[away]);
    stage.group(1).publish(&[b'.'; 5000]).unwrap();
    stage.run(50 * MS);
    stage.isolate(1);
    let messages = Vec::from_iter((0..1200).map(|number| format!("{number:1000}")));
    messages.iter().for_each(|it| stage.group(1).publisher().publish(it.as_bytes()).unwrap());
    stage.run(GONE_AFTER);
    [0, 2].into_iter().for_each(|it| stage.endpoint(it).evacuate(100, Duration::from_secs(30), 0));
    stage.run(3 * SECOND);
    assert!(stage.endpoint(0).may_exit() && stage.endpoint(2).may_exit());
    [0, 2].into_iter().for_each(|it| stage.restart(it));
    stage.run(3 * SECOND);
    let listener = stage.member(0);
    stage.heal();
    stage.run(5 * SECOND);
    assert_eq!(listener.heard().len(), 1_200_000);
    assert!(listener.heard() == messages.concat(), "they are out of order");
}

#[test]
fn a_gateway_that_is_paused_while_all_others_stop_keeps_its_members() {
    for count in [2, 3] {
        let (mut scene, ..) = room_of(count);
        let stayer = all_but(&scene, &[scene.site.raft().leader().unwrap()])[0];
        join_on(&mut scene, stayer);
        let leavers = all_but(&scene, &[stayer]);
        pause(&mut scene, &[stayer], true);
        assert_eq!(stop_together(&mut scene, &leavers, 1, 3 * SECOND, false), leavers);
        pause(&mut scene, &[stayer], false);
        assert_eq!(stop_together(&mut scene, &leavers, 1, 3 * SECOND, false), []);
        heal_and_judge(&mut scene);
        assert_eq!(scene.count(Metric::ClusterMembersLost), 0);
    }
}

#[test]
fn a_scale_in_with_no_time_to_drain_loses_no_log() {
    let (mut scene, ..) = room_of(6);
    let logs = |scene: &Scene| Vec::from_iter(scene.site.raft().plan().rows.iter().map(|row| row.log));
    let (before, leavers) = (logs(&scene), scene.gateways[..4].to_vec());
    // The hand-over then outlasts a tick.
    scene.site.raft_mut().delay_max = 200 * MS;
    assert_eq!(stop_together(&mut scene, &leavers, 0, 10 * SECOND, true), []);
    scene.run_for(5 * SECOND).unwrap();
    assert!(logs(&scene) == before);
}

/// The others cannot tell that death from a cut, and have no majority left to close the log.
#[test]
fn copies_outstay_their_deadline_for_a_gateway_that_is_cut_off_though_one_of_them_is_killed() {
    let (mut scene, copies, others) = room_of(5);
    join_on(&mut scene, others[0]);
    cut_off(&scene, &others);
    scene.kill(copies[2]);
    scene.run_for(SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    let staying = stop_together(&mut scene, &copies[..2], 3, 8 * SECOND, true);
    scene.site.wires.borrow_mut().faults.clear();
    assert_eq!(stop_together(&mut scene, &staying, 3, GONE_AFTER, true), []);
    heal_and_judge(&mut scene);
}
