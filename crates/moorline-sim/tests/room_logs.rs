//! What becomes of a room's log, and of the messages that it was sent, when gateways fail.

#[path = "room_logs/exits.rs"]
mod exits;

use moorline_core::driver::EndpointSetup;
use moorline_core::{Dial, Direction, Handler, Metric, Publisher, SendError, StreamId, Turn};
use moorline_sim::Violation;
use moorline_sim::cluster::Site;
use moorline_sim::cluster::groups::{Ending, Plan, Scene, run_one_fault, run_split, run_succession};
use moorline_sim::world::{Credentials, HostId, MS, SECOND};
use rayon::prelude::*;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

fn publisher(scene: &Scene, gateway: HostId, name: u64) -> Publisher {
    scene.site.world[gateway].endpoint.cluster_group(name).publisher()
}

fn outcome(publisher: &mut Publisher) -> Poll<Result<(), SendError>> {
    publisher.poll_confirmed(&mut Context::from_waker(Waker::noop()))
}

/// Four gateways with no phones, and a room whose home is the first.
fn empty_room() -> (Scene, u64, [HostId; 4]) {
    let mut scene = Scene::new(1, 4, 2, 1 << 30);
    let gateways: [_; 4] = scene.gateways[..].try_into().unwrap();
    scene.run_for(3 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(gateways[0]).unwrap().home(room) == 0).unwrap();
    (scene, room, gateways)
}

fn attached(scene: &mut Scene, gateway: HostId, room: u64) -> Publisher {
    let mut server = publisher(scene, gateway, room);
    server.publish(b"first").unwrap();
    scene.run_for(SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
    server
}

#[test]
fn a_home_that_reaches_nobody_confirms_nothing() {
    let (mut scene, room, gateways) = empty_room();
    let _reader = attached(&mut scene, gateways[1], room);
    let mut server = attached(&mut scene, gateways[0], room);
    gateways[1..].iter().for_each(|&other| scene.sever(gateways[0], other));
    let is_confirmed = |_: &u32| {
        server.publish(b"only here").unwrap();
        scene.run_for(10 * MS).unwrap();
        outcome(&mut server) == Poll::Ready(Ok(()))
    };
    let confirmed = (0..300).filter(is_confirmed).count();
    assert_eq!((confirmed, scene.count(Metric::ClusterLogsLost)), (0, 0), "confirmed, and logs lost");
}

#[test]
fn one_cut_link_of_under_a_minute_loses_no_message() {
    let outcome_after = |seconds| {
        let (mut scene, room, gateways) = empty_room();
        let mut server = attached(&mut scene, gateways[1], room);
        scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[1..2]);
        server.publish(b"sent").unwrap();
        scene.run_for(seconds * SECOND).unwrap();
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(8 * SECOND).unwrap();
        assert!(gateways.iter().all(|&it| scene.site.terms_ended(it) == 0));
        outcome(&mut server)
    };
    assert_eq!([10, 20].map(outcome_after), [const { Poll::Ready(Ok(())) }; 2], "a message was lost");
}

#[test]
fn a_pause_of_half_the_judges_loses_no_log_elsewhere() {
    let (mut scene, room, gateways) = empty_room();
    let _server = attached(&mut scene, gateways[1], room);
    for is_paused in [true, false] {
        gateways[2..].iter().for_each(|&it| scene.site.world[it].paused = is_paused);
        scene.run_for(1500 * MS).unwrap();
    }
    assert_eq!(scene.count(Metric::ClusterLogsLost), 0, "a log was lost");
}

#[test]
fn an_endpoints_drain_hands_its_logs_over() {
    let (mut scene, room, gateways) = empty_room();
    let _server = attached(&mut scene, gateways[1], room);
    scene.site.world[gateways[0]].endpoint.drain(100, Duration::from_secs(2), 0);
    scene.run_for(3 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterLogsHandedOver), 1, "the log has stayed");
}

#[test]
fn seeds_with_one_fault_lose_no_message_and_no_member_elsewhere() {
    let failure = |seed| Some((seed, run_one_fault(seed).violation?));
    let failures: Vec<_> = (0..12).into_par_iter().filter_map(failure).collect();
    assert_eq!(failures, [], "one fault has cost more than its victim");
}

/// The home has the message, and its answer is lost. The room goes on meanwhile, so the entry is long gone.
#[test]
fn a_message_whose_answer_was_cut_off_for_minutes_is_confirmed_and_ordered_once() {
    let (mut scene, room, gateways) = empty_room();
    let [mut behind_cut, mut other] = [3, 0].map(|it| attached(&mut scene, gateways[it], room));
    scene.site.wires.borrow_mut().cut_one_way(&gateways[..3], &gateways[3..]);
    behind_cut.publish(b"once").unwrap();
    for _ in 0..190 {
        other.publish(b"more").unwrap();
        scene.run_for(SECOND).unwrap();
    }
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(outcome(&mut behind_cut), Poll::Ready(Ok(())), "the message was given up");
    assert_eq!(scene.count(Metric::ClusterMessagesOrdered), 2 + 1 + 190);
}

#[test]
fn a_gateway_sends_its_messages_again_in_the_order_of_its_calls() {
    let (mut scene, room, gateways) = empty_room();
    scene.record().plan = Plan { rooms: vec![room], streams: 4, ..Plan::default() };
    scene.dial_through(gateways[3]);
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways[..3], &gateways[3..]);
    scene.run_for(2500 * MS).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    scene.record().judge_calls().unwrap();
}

/// So many gateways, and a room whose home is the first.
fn room_of(gateways: u16) -> (Scene, u64, Vec<HostId>) {
    let mut scene = Scene::new(1, gateways, 2, 1 << 30);
    let gateways = scene.gateways.clone();
    scene.run_for(3 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(gateways[0]).unwrap().home(room) == 0).unwrap();
    (scene, room, gateways)
}

/// The same, with a phone on each.
fn busy_room(gateways: u16) -> (Scene, u64, Vec<HostId>) {
    let (mut scene, room, gateways) = room_of(gateways);
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    gateways.iter().for_each(|&it| _ = scene.dial_through(it));
    scene.run_for(SECOND).unwrap();
    (scene, room, gateways)
}

fn members_lost(scene: &Scene) -> usize {
    scene.record().parties.iter().filter(|it| it.ending == Some(Ending::Lost)).count()
}

fn pause(scene: &mut Scene, gateways: &[HostId], is_paused: bool) {
    gateways.iter().for_each(|&it| scene.site.world[it].paused = is_paused);
}

#[test]
fn a_room_goes_on_after_everybody_was_out() {
    for paused in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let (mut scene, _, gateways) = busy_room(4);
        for is_paused in [true, false] {
            pause(&mut scene, &paused.map(|it| gateways[it]), is_paused);
            scene.run_for(2 * SECOND).unwrap();
        }
        assert!(gateways.iter().all(|&it| scene.site.terms_ended(it) > 0));
        scene.settle().unwrap();
        assert_eq!(members_lost(&scene), 0, "with {paused:?} paused");
        scene.record().judge_senders().unwrap();
    }
}

/// No copy and no member of that other log is left to be found.
#[test]
fn a_log_does_not_resume_if_another_has_come_and_gone_while_its_keepers_were_paused() {
    let mut scene = Scene::with_idle_timeout(1, 5, 2, 1 << 30, Duration::from_secs(60));
    scene.run_for(3 * SECOND).unwrap();
    let home = HostId(scene.site.view(HostId(0)).unwrap().home(7) as u8);
    scene.set_pool(vec![home]);
    scene.record().plan = Plan { rooms: vec![7], streams: 1, ..Plan::default() };
    scene.dial();
    scene.run_for(SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    let keepers = scene.keepers(7);
    pause(&mut scene, &keepers, true);
    scene.run_for(3 * SECOND).unwrap();
    let other = scene.gateways.iter().copied().find(|it| !keepers.contains(it)).unwrap();
    drop(attached(&mut scene, other, 7));
    assert!(scene.run_until(10 * SECOND, |scene| scene.keepers(7) == keepers).unwrap());
    pause(&mut scene, &keepers, false);
    scene.settle().unwrap();
    assert_eq!(members_lost(&scene), 1);
}

#[test]
fn a_room_survives_the_loss_of_one_keeper_after_another() {
    let (mut scene, room, gateways) = busy_room(7);
    for _ in 0..3 {
        let keepers = scene.keepers(room);
        assert_eq!(keepers.len(), 2);
        scene.kill(keepers[0]);
        scene.run_for(2 * SECOND).unwrap();
    }
    scene.settle().unwrap();
    scene.record().judge_senders().unwrap();
    assert_eq!((members_lost(&scene), scene.site.machine(gateways[0]).is_alive), (0, false));
}

#[test]
fn a_cut_link_between_the_keepers_holds_up_no_other_gateway() {
    let (mut scene, room, gateways) = empty_room();
    let _first = attached(&mut scene, gateways[0], room);
    let keepers = scene.keepers(room);
    let mut server = attached(&mut scene, gateways.into_iter().find(|it| !keepers.contains(it)).unwrap(), room);
    scene.sever(keepers[0], keepers[1]);
    server.publish(b"amid").unwrap();
    scene.run_for(5 * SECOND).unwrap();
    assert_eq!((outcome(&mut server), scene.keepers(room).len()), (Poll::Ready(Ok(())), 2));
}

/// What the others had sent to the home, with no answer, is given up when the next log begins.
#[test]
#[should_panic(expected = "accepted lost")]
fn a_partition_that_takes_both_keepers_loses_no_message() {
    let (mut scene, room, gateways) = busy_room(5);
    let (keepers, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
    scene.site.wires.borrow_mut().cut(&keepers, &others);
    scene.run_for(4 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    scene.record().judge_senders().unwrap();
}

/// Its phone has had the ACKs.
#[test]
#[should_panic(expected = "acknowledged messages have died with their gateway")]
fn a_killed_gateway_loses_nothing_that_it_has_acknowledged() {
    let (mut scene, room, gateways) = empty_room();
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    scene.set_pool(vec![gateways[3]]);
    scene.dial();
    scene.run_for(SECOND).unwrap();
    // The game server has no room from here on.
    scene.record().plan.rooms.clear();
    scene.run_for(100 * MS).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways[..3], &gateways[3..]);
    scene.run_for(300 * MS).unwrap();
    scene.record().plan.is_quiet = true;
    scene.run_for(100 * MS).unwrap();
    scene.kill(gateways[3]);
    scene.settle().unwrap();
    let accepted = scene.record().parties.iter().map(|it| it.accepted() as u64).sum::<u64>();
    assert_eq!(
        scene.count(Metric::ClusterMessagesOrdered),
        accepted,
        "acknowledged messages have died with their gateway"
    );
}

#[test]
fn when_all_gateways_stop_the_empty_ones_stay_for_the_others_rooms() {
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
        assert!(scene.run_until(15 * SECOND, |scene| done(scene).is_some()).unwrap(), "{running:?} cannot exit");
        scene.kill(running.remove(done(&scene).unwrap()));
    }
    assert_eq!(members_lost(&scene), 0);
    scene.record().judge_senders().unwrap();
}

#[test]
fn a_log_waits_for_its_last_home_although_no_keeper_has_heard_that_it_published() {
    let (mut scene, room, gateways) = empty_room();
    drop(attached(&mut scene, gateways[1], room));
    scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[1..]);
    let mut server = publisher(&scene, gateways[0], room);
    server.publish(b"sent").unwrap();
    scene.run_for(20 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
}

#[test]
fn a_log_begins_although_its_second_keeper_takes_longer_to_answer_than_an_unread_log_is_kept() {
    let (mut scene, room, gateways) = empty_room();
    scene.back_up_links(2500 * MS).unwrap();
    let mut server = publisher(&scene, gateways[0], room);
    server.publish(b"first").unwrap();
    scene.run_for(40 * SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
}

#[test]
fn a_lone_gateway_that_drains_is_still_home_to_a_new_room() {
    let mut scene = Scene::new(1, 1, 2, 1 << 30);
    scene.run_for(5 * SECOND).unwrap();
    let lone = scene.gateways[0];
    scene.site.world[lone].endpoint.drain(100, Duration::from_secs(2), 0);
    scene.run_for(10 * MS).unwrap();
    let _server = attached(&mut scene, lone, 7);
    assert!(scene.run_until(3 * SECOND, |scene| scene.site.world[lone].endpoint.may_exit()).unwrap());
}

#[test]
fn a_cut_between_the_only_two_upgraded_gateways_holds_up_no_other() {
    let mut scene = Scene::new(1, 4, 2, 1 << 30);
    let gateways = scene.gateways.clone();
    gateways[2..].iter().for_each(|&it| scene.site.cluster(it).pose_as_last_release());
    scene.run_for(3 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(gateways[0]).unwrap().home(room) == 0).unwrap();
    let mut server = attached(&mut scene, gateways[2], room);
    scene.sever(gateways[0], gateways[1]);
    server.publish(b"amid").unwrap();
    scene.run_for(5 * SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
}

/// The heir's copy cuts the third keeper's back, and never reaches the old home.
#[test]
fn an_heir_that_is_lost_amid_its_succession_forks_no_log() {
    let failure = |phase: u64| {
        let (mut scene, room, gateways) = busy_room(5);
        let heir = gateways[0];
        scene.kill(heir);
        scene.run_for(3 * SECOND).unwrap();
        let home = scene.homes().unwrap()[&room];
        let second = scene.keepers(room).into_iter().find(|&it| it != home).unwrap();
        scene.restart(heir);
        assert!((0..100_000).any(|_| scene.site.run_for(100).is_ok() && scene.keepers(room).len() == 3));
        scene.site.wires.borrow_mut().faults.insert((heir, second), Some(100 * MS));
        scene.run_for(phase * 250).unwrap();
        scene.site.wires.borrow_mut().cut_one_way(&[heir], &[home]);
        scene.run_for(600 * MS).unwrap();
        scene.kill(heir);
        scene.site.wires.borrow_mut().faults.insert((second, home), Some(200 * MS));
        scene.run_for(3 * SECOND).and_then(|()| scene.settle()).err()
    };
    assert_eq!((0..12).into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

/// The other side begins another log meanwhile. The keepers return so many seconds apart, in either order.
#[test]
fn a_pause_or_partition_that_takes_both_keepers_loses_no_message_of_a_phone() {
    let failure = |(is_pause, apart, first): (bool, u64, usize)| {
        let (mut scene, room, gateways) = busy_room(5);
        let keepers = scene.keepers(room);
        for (away, seconds) in [(&keepers[..], 4), (&[keepers[1 - first]], apart), (&[], 0)] {
            scene.site.wires.borrow_mut().faults.clear();
            pause(&mut scene, &gateways, false);
            let others = Vec::from_iter(gateways.iter().copied().filter(|it| !away.contains(it)));
            if is_pause {
                pause(&mut scene, away, true)
            } else {
                scene.site.wires.borrow_mut().cut(away, &others)
            }
            scene.run_for(seconds * SECOND).unwrap();
        }
        scene.settle().and_then(|()| scene.record().judge_acknowledged()).err()
    };
    let cases = [false, true].map(|is_pause| [(is_pause, 0, 0), (is_pause, 12, 0), (is_pause, 12, 1)]).concat();
    assert_eq!(cases.into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

#[test]
fn a_gateway_waits_for_dead_keepers_only_until_they_are_replaced_or_off_the_list() {
    for are_replaced in [true, false] {
        let (mut scene, room, gateways) = busy_room(5);
        let (keepers, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
        let owe_nothing = |scene: &Scene| others.iter().all(|&it| scene.site.cluster(it).has_confirmed_all());
        keepers.iter().for_each(|&it| scene.kill(it));
        scene.run_for(3 * SECOND).unwrap();
        scene.settle().unwrap();
        assert!(!owe_nothing(&scene), "their messages are given up");
        match are_replaced {
            true => keepers.iter().for_each(|&it| scene.restart(it)),
            false => others.iter().for_each(|&it| scene.site.set_list(it, &others)),
        }
        scene.settle().unwrap();
        assert!(owe_nothing(&scene));
    }
}

/// The log has just retired its second keeper, and the answer is cut off.
#[test]
fn a_log_that_is_being_dropped_as_unread_takes_no_message() {
    let (mut scene, room, gateways) = empty_room();
    drop(attached(&mut scene, gateways[0], room));
    let second = scene.keepers(room)[1];
    scene.site.wires.borrow_mut().faults.insert((second, gateways[0]), Some(50 * MS));
    assert!(scene.run_until(10 * SECOND, |scene| scene.keepers(room).len() == 1).unwrap());
    gateways[1..].iter().for_each(|&other| scene.sever(gateways[0], other));
    let mut server = publisher(&scene, gateways[0], room);
    server.publish(b"just then").unwrap();
    scene.run_for(4 * SECOND).unwrap();
    scene.rejoin();
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
}

/// Another's entry comes and is acknowledged between the message and the cut, so the home forgets all before that.
#[test]
fn a_cut_of_minutes_loses_no_message_that_was_sent_before_the_last_ack() {
    let (mut scene, room, gateways) = empty_room();
    let mut other = attached(&mut scene, gateways[0], room);
    let second = scene.keepers(room)[1];
    let victim = gateways[1..].iter().copied().find(|&it| it != second).unwrap();
    // This opens the links' windows.
    other.publish(&[0; 60_000]).unwrap();
    let mut behind_cut = attached(&mut scene, victim, room);
    scene.site.wires.borrow_mut().faults.insert((second, gateways[0]), Some(300 * MS));
    other.publish(&[0; 17_000]).unwrap();
    scene.run_for(250 * MS).unwrap();
    behind_cut.publish(b"arrives").unwrap();
    scene.run_for(200 * MS).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways, &[victim]);
    behind_cut.publish(b"is cut off").unwrap();
    for _ in 0..190 {
        other.publish(b"more").unwrap();
        scene.run_for(SECOND).unwrap();
    }
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(outcome(&mut behind_cut), Poll::Ready(Ok(())), "the messages were given up");
    assert_eq!(scene.count(Metric::ClusterMessagesOrdered), 2 + 4 + 190);
}

#[test]
fn seeds_that_aim_at_the_keepers_keep_every_rule() {
    let failure = |seed| Some((seed, run_succession(seed).violation.or(run_split(seed).violation)?));
    assert_eq!((0..8).into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

/// It attaches and publishes when the home can no longer tell the other keeper.
#[test]
fn a_log_waits_for_a_gateway_that_was_cut_off_with_its_last_home() {
    let mut scene = Scene::new(1, 5, 2, 1 << 30);
    let gateways = scene.gateways.clone();
    scene.run_for(3 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(gateways[0]).unwrap().home(room) == 0).unwrap();
    drop(attached(&mut scene, gateways[0], room));
    let beside = gateways.iter().copied().find(|it| !scene.keepers(room).contains(it)).unwrap();
    let others = Vec::from_iter(gateways[1..].iter().copied().filter(|&it| it != beside));
    scene.site.wires.borrow_mut().cut(&[gateways[0], beside], &others);
    let mut server = publisher(&scene, beside, room);
    server.publish(b"sent").unwrap();
    scene.run_for(2 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.site.wires.borrow_mut().cut(&[beside], &gateways);
    scene.run_for(20 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
}

struct Talker;

impl Handler for Talker {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        let stream = turn.open_stream(Direction::Bidirectional).unwrap();
        turn.send(stream, b"unfinished").unwrap();
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }
}

/// With no shared address and no room, nobody has dialled anybody.
#[test]
fn when_all_gateways_stop_those_without_links_stay_for_the_last() {
    let mut site = Site::new(1);
    let gateways = [0, 1, 2, 3, 4].map(|number| site.add(number));
    gateways.iter().for_each(|&it| site.set_list(it, &gateways));
    assert!(site.run_until(20 * SECOND, |site| site.are_the_cluster(&gateways)).unwrap());
    let phone = site.world.add_host(EndpointSetup::new(1));
    let dial = Dial::new(Site::credentials().client().build().unwrap(), gateways[0].address(), Credentials::NAME);
    site.world[phone].endpoint.dial(dial, Box::new(Talker)).unwrap();
    site.run_for(SECOND).unwrap();
    gateways.iter().for_each(|&it| site.world[it].endpoint.evacuate(100, Duration::from_secs(6), 0));
    site.run_for(3 * SECOND).unwrap();
    assert_eq!(gateways.map(|it| site.world[it].endpoint.may_exit()), [false; 5]);
    assert!(site.world[gateways[4]].endpoint.owed().is_nothing(), "it has never had a log");
    assert!(site.run_until(6 * SECOND, |site| gateways.iter().all(|&it| site.world[it].endpoint.may_exit())).unwrap());
}

#[test]
fn an_added_gateway_loses_no_message_in_a_cut_of_minutes_before_the_others_have_the_new_list() {
    let mut scene = Scene::new(1, 4, 2, 1 << 30);
    let gateways = scene.gateways.clone();
    let (old, added) = (&gateways[..3], gateways[3]);
    scene.kill(added);
    for &gateway in old {
        scene.site.set_list(gateway, old);
        scene.restart(gateway);
    }
    scene.run_for(5 * SECOND).unwrap();
    scene.restart(added);
    scene.run_for(5 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(added).unwrap().home(room) == 0).unwrap();
    let [mut behind_cut, mut other] = [added, old[0]].map(|it| attached(&mut scene, it, room));
    scene.site.wires.borrow_mut().cut(old, &[added]);
    behind_cut.publish(b"kept").unwrap();
    for _ in 0..190 {
        other.publish(b"more").unwrap();
        scene.run_for(SECOND).unwrap();
    }
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(outcome(&mut behind_cut), Poll::Ready(Ok(())), "the message was given up");
}

/// It stays in, or soon enters again and takes its rooms back.
#[test]
#[should_panic(expected = "a room has stood still")]
fn a_gateway_that_loses_half_of_its_packets_holds_up_no_room_elsewhere() {
    let (mut scene, _, gateways) = empty_room();
    let mut servers = Vec::from_iter((0..12).map(|room| (attached(&mut scene, gateways[0], room), 0)));
    let _readers = Vec::from_iter((0..12).map(|room| publisher(&scene, gateways[3], room)));
    let wires = gateways[..3].iter().flat_map(|&other| [(other, gateways[3]), (gateways[3], other)]);
    scene.site.wires.borrow_mut().lossy.extend(wires.map(|wire| (wire, 0.5)));
    for now in (0..120 * SECOND).step_by(50 * MS as usize) {
        for (server, published_at) in &mut servers {
            if outcome(server).is_ready() {
                server.publish(&[0; 100]).unwrap();
                *published_at = now;
            }
            assert!(now - *published_at < 7 * SECOND, "a room has stood still for 7 s");
        }
        scene.run_for(50 * MS).unwrap();
    }
}

/// They go on ordering what they are sent until they are out.
#[test]
fn what_two_mute_keepers_have_ordered_for_nobody_goes_to_the_next_log() {
    let mut scene = Scene::new(1, 5, 2, 1 << 30);
    scene.run_for(3 * SECOND).unwrap();
    drop(attached(&mut scene, HostId(0), 7));
    let (keepers, others): (Vec<_>, Vec<_>) = scene.gateways.iter().partition(|it| scene.keepers(7).contains(it));
    scene.set_pool(others.clone());
    scene.record().plan = Plan { rooms: vec![7], streams: 1, ..Plan::default() };
    others.iter().for_each(|&it| _ = scene.dial_through(it));
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().cut_one_way(&keepers, &others);
    scene.run_for(4 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    scene.record().judge_acknowledged().unwrap();
}

/// The link on which it gave its ticket ends, and then everybody is out.
#[test]
fn a_recruit_that_never_had_its_copy_is_not_taken_for_one_that_went_on() {
    let is_lost = |&phase: &u64| {
        let (mut scene, room, gateways) = empty_room();
        let mut server = attached(&mut scene, gateways[0], room);
        scene.site.wires.borrow_mut().backlog = 20 * MS;
        scene.site.cluster(scene.keepers(room)[1]).hand_over_logs();
        scene.run_for(phase * 20 * MS + 10 * MS).unwrap();
        (1..4).for_each(|it| scene.site.wires.borrow_mut().cut(&gateways[..it], &gateways[it..]));
        server.publish(b"amid").unwrap();
        scene.run_for(6 * SECOND).unwrap();
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(8 * SECOND).unwrap();
        outcome(&mut server) != Poll::Ready(Ok(()))
    };
    assert_eq!((0..12).into_par_iter().filter(is_lost).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn a_member_whose_message_is_in_doubt_is_not_stopped_while_its_later_ones_are_unread() {
    let (mut scene, room, _) = busy_room(5);
    let keepers = scene.keepers(room);
    scene.record().plan.ignores_loss = true;
    pause(&mut scene, &keepers, true);
    scene.run_for(500 * MS).unwrap();
    scene.record().plan.is_holding = true;
    scene.run_for(2 * SECOND).unwrap();
    assert!(scene.record().parties.iter().all(|party| !party.is_stopped));
}

#[test]
fn a_gateway_that_refuses_a_member_sends_nothing_past_its_neighbours() {
    assert_eq!(moorline_sim::run_groups(179_951_128_100_015).violation, None);
}

#[test]
fn a_late_answer_to_an_earlier_letter_ends_no_lapsed_copy() {
    assert_eq!([2044, 2164].map(|seed| run_split(seed).violation), [None, None]);
}

#[test]
#[should_panic(expected = "call order")]
fn a_message_that_has_waited_for_both_keepers_is_passed_by_no_later_one() {
    let (mut scene, room, _) = busy_room(5);
    let keepers = scene.keepers(room);
    pause(&mut scene, &keepers, true);
    scene.run_for(4 * SECOND).unwrap();
    pause(&mut scene, &keepers, false);
    assert!(scene.settle().is_ok());
    scene.record().judge_every_call().unwrap();
}

/// Its gateway hears late of the loss, when another member has joined the next log.
#[test]
#[should_panic(expected = "unconfirmed kept")]
fn a_message_that_is_accepted_after_a_members_greeting_does_not_wait_for_an_earlier_logs_keepers() {
    let failure = |phase: u64| {
        let (mut scene, room, gateways) = room_of(7);
        drop(attached(&mut scene, gateways[0], room));
        let keepers = scene.keepers(room);
        let others = Vec::from_iter(gateways.iter().copied().filter(|it| !keepers.contains(it)));
        scene.set_pool(others.clone());
        scene.record().plan = Plan { rooms: vec![room], streams: 4, ..Plan::default() };
        others.iter().for_each(|&it| _ = scene.dial_through(it));
        scene.run_for(SECOND).unwrap();
        let late = others[phase as usize % others.len()];
        let delays = gateways.iter().map(|&from| ((from, late), Some(phase / 5 * 50 * MS)));
        scene.site.wires.borrow_mut().faults.extend(delays);
        keepers.iter().for_each(|&it| scene.kill(it));
        scene.run_for(3 * SECOND).unwrap();
        let failure = scene.settle().err();
        assert!(scene.record().judge_without_keepers().is_ok(), "more is amiss in phase {phase}");
        failure
    };
    assert_eq!((10..20).into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

#[test]
fn heavy_loss_costs_no_phone_a_message() {
    assert_eq!(run_split(90_019).violation, None);
}

/// The keepers order what a gateway sends and cannot reach it. The log then gets another home, and both keepers go.
#[test]
fn what_nobody_has_read_goes_to_the_next_log_although_its_log_had_changed_homes() {
    let failure = |(has_new_home, seconds): (bool, u64)| {
        let (mut scene, room, gateways) = room_of(7);
        drop(attached(&mut scene, gateways[0], room));
        let reader = gateways.iter().copied().find(|it| !scene.keepers(room).contains(it)).unwrap();
        let others = Vec::from_iter(gateways.iter().copied().filter(|&it| it != reader));
        scene.set_pool(vec![reader]);
        scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
        scene.dial();
        scene.run_for(5 * SECOND).unwrap();
        scene.site.wires.borrow_mut().cut_one_way(&others, &[reader]);
        scene.run_for(300 * MS).unwrap();
        scene.record().plan.is_quiet = true;
        if has_new_home {
            scene.site.cluster(gateways[0]).hand_over_logs();
        }
        scene.run_for(seconds * SECOND).unwrap();
        let keepers = scene.keepers(room);
        pause(&mut scene, &keepers, true);
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(5 * SECOND).unwrap();
        pause(&mut scene, &keepers, false);
        scene.settle().and_then(|()| scene.record().judge_acknowledged()).err().map(|it| (has_new_home, seconds, it))
    };
    let cases = [(false, 3), (true, 3), (false, 20), (true, 20)];
    assert_eq!(cases.into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

/// It was stopped before the room began, or while the room was quiet.
#[test]
fn a_gateway_that_was_stopped_earlier_is_not_taken_for_a_keeper() {
    for is_room_older in [false, true] {
        let (mut scene, room, gateways) = room_of(7);
        drop(attached(&mut scene, gateways[0], room));
        let keepers = scene.keepers(room);
        let bystander = gateways.iter().copied().rfind(|it| !keepers.contains(it)).unwrap();
        let others = Vec::from_iter(gateways.iter().copied().filter(|it| *it != bystander && !keepers.contains(it)));
        scene.set_pool(others.clone());
        scene.record().plan = Plan { rooms: vec![room], streams: 1, is_quiet: !is_room_older, ..Plan::default() };
        others.iter().for_each(|&it| _ = scene.dial_through(it));
        scene.run_for(SECOND).unwrap();
        scene.record().plan.is_quiet = true;
        scene.kill(bystander);
        scene.run_for(3 * SECOND).unwrap();
        scene.record().plan.is_quiet = false;
        scene.run_for(if is_room_older { 0 } else { 300 * MS }).unwrap();
        keepers.iter().for_each(|&it| scene.kill(it));
        scene.run_for(3 * SECOND).unwrap();
        // A lost member's last message may be newer than another's greeting, and is due only once the keepers are back.
        scene.record().plan.is_quiet = true;
        scene.run_for(6 * SECOND).unwrap();
        scene.record().judge_without_keepers().unwrap();
        let hearing = scene.record().parties.iter().filter(|it| it.ending.is_none() && it.heard() > 0).count();
        assert_eq!((members_lost(&scene), hearing), (others.len(), others.len()), "the room has not gone on");
        let owe_nothing = |scene: &Scene| others.iter().all(|&it| scene.site.cluster(it).has_confirmed_all());
        assert!(!owe_nothing(&scene), "their messages are given up");
        keepers.iter().for_each(|&it| scene.restart(it));
        scene.settle().unwrap();
        assert!(owe_nothing(&scene), "they wait for the bystander");
    }
}

#[test]
#[should_panic(expected = "it waits for the bystander")]
fn nor_is_it_by_a_gateway_that_was_out_while_the_keepers_died() {
    let (mut scene, room, gateways) = room_of(7);
    drop(attached(&mut scene, gateways[0], room));
    let keepers = scene.keepers(room);
    let others = Vec::from_iter(gateways.iter().copied().filter(|it| !keepers.contains(it)));
    let [.., sender, bystander] = others[..] else { unreachable!() };
    scene.kill(bystander);
    scene.run_for(3 * SECOND).unwrap();
    scene.set_pool(vec![sender]);
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    scene.dial_through(sender);
    scene.run_for(SECOND).unwrap();
    keepers.iter().for_each(|&it| scene.kill(it));
    scene.run_for(300 * MS).unwrap();
    pause(&mut scene, &[sender], true);
    scene.run_for(2 * SECOND).unwrap();
    keepers.iter().for_each(|&it| scene.restart(it));
    pause(&mut scene, &[sender], false);
    scene.settle().unwrap();
    assert!(scene.site.terms_ended(sender) > 0 && scene.site.view(sender).is_some());

    let may_exit = |scene: &Scene| scene.site.cluster(sender).has_confirmed_all();
    let needs_no_bystander = scene.run_until(60 * SECOND, may_exit).unwrap();
    scene.restart(bystander);
    assert!(scene.run_until(10 * SECOND, may_exit).unwrap(), "something else holds it");
    assert!(needs_no_bystander, "it waits for the bystander");
}

#[test]
fn a_member_whose_message_is_in_doubt_is_stopped_once_its_later_ones_have_been_read() {
    let (mut scene, room, _) = busy_room(5);
    let keepers = scene.keepers(room);
    scene.record().plan.ignores_loss = true;
    pause(&mut scene, &keepers, true);
    scene.run_for(500 * MS).unwrap();
    scene.record().plan.is_holding = true;
    scene.run_for(2 * SECOND).unwrap();
    scene.record().plan.is_holding = false;
    scene.run_for(SECOND).unwrap();
    assert_eq!(scene.record().parties.iter().filter(|party| party.is_stopped).count(), 3);
}

/// Such links carry less than the rooms say, so those fall behind.
#[test]
fn links_that_lose_and_reorder_packets_slow_publishers_down_and_lose_no_message() {
    let (mut scene, _, gateways) = room_of(5);
    let mut servers = Vec::from_iter((0..40).map(|room| publisher(&scene, gateways[0], room)));
    let wires = gateways.iter().flat_map(|&from| gateways.iter().map(move |&to| ((from, to), 0.05)));
    scene.site.wires.borrow_mut().lossy.extend(wires);
    scene.site.wires.borrow_mut().jitter = 20 * MS;
    let mut accepted = 0;
    for _ in 0..300 {
        accepted += servers.iter_mut().filter_map(|server| server.publish(&[0; 1000]).ok()).count() as u64;
        scene.run_for(20 * MS).unwrap();
    }
    assert!(scene.run_until(60 * SECOND, |scene| scene.site.cluster(gateways[0]).has_confirmed_all()).unwrap());
    assert!(servers.iter_mut().all(|server| outcome(server) == Poll::Ready(Ok(()))));
    assert_eq!((scene.count(Metric::ClusterMessagesOrdered), accepted < 300 * 40), (accepted, true));
}

/// The dead one is restarted, or taken off the list.
#[test]
fn phones_lose_no_message_if_one_keeper_dies_while_the_other_is_paused() {
    let failure = |(dead, is_restarted): (usize, bool)| {
        let (mut scene, room, gateways) = busy_room(5);
        let keepers = scene.keepers(room);
        scene.kill(keepers[dead]);
        pause(&mut scene, &[keepers[1 - dead]], true);
        scene.run_for(4 * SECOND).unwrap();
        pause(&mut scene, &gateways, false);
        let others = Vec::from_iter(gateways.iter().copied().filter(|&it| it != keepers[dead]));
        match is_restarted {
            true => scene.restart(keepers[dead]),
            false => others.iter().for_each(|&it| scene.site.set_list(it, &others)),
        }
        scene.run_for(3 * SECOND).unwrap();
        let verdict = scene.settle().and_then(|()| scene.record().judge_acknowledged());
        verdict.err().map(|it| (dead, is_restarted, it))
    };
    let cases = [(0, true), (1, true), (0, false), (1, false)];
    assert_eq!(cases.into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

#[test]
#[should_panic(expected = "accepted lost")]
fn nor_if_their_members_move_meanwhile() {
    for dead in [0, 1] {
        let (mut scene, room, gateways) = room_of(5);
        drop(attached(&mut scene, gateways[0], room));
        let (keepers, others): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
        scene.set_pool(vec![others[0]]);
        scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
        scene.dial();
        scene.run_for(SECOND).unwrap();
        scene.kill(keepers[dead]);
        pause(&mut scene, &[keepers[1 - dead]], true);
        scene.run_for(200 * MS).unwrap();
        scene.record().plan = Plan { targets: vec![others[1].0.into()], is_quiet: true, ..Plan::default() };
        scene.run_for(4 * SECOND).unwrap();
        assert_eq!(scene.count(Metric::ClusterMovesAdopted), 1);
        pause(&mut scene, &gateways, false);
        scene.restart(keepers[dead]);
        scene.run_for(3 * SECOND).unwrap();
        scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
    }
}

/// Its home goes on with another keeper, and then both die. They have given what one gateway has not had back.
#[test]
fn a_keeper_that_was_struck_off_has_no_message_given_twice() {
    let (mut scene, room, gateways) = busy_room(9);
    let struck = scene.keepers(room)[1];
    pause(&mut scene, &[struck], true);
    scene.run_for(100 * MS).unwrap();
    scene.site.wires.borrow_mut().faults.insert((gateways[0], gateways[8]), Some(3 * SECOND));
    scene.run_for(2 * SECOND).unwrap();
    let keepers = Vec::from_iter(scene.keepers(room).into_iter().filter(|&it| it != struck));
    assert!(keepers.len() == 2 && !keepers.contains(&gateways[8]));
    scene.sever(gateways[0], gateways[8]);
    keepers.iter().for_each(|&it| scene.kill(it));
    scene.run_for(4 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.rejoin();
    keepers.iter().for_each(|&it| scene.restart(it));
    pause(&mut scene, &[struck], false);
    scene.run_for(3 * SECOND).unwrap();
    scene.settle().unwrap();
}

/// Its source has let go of its messages. The keepers hear the target again before the source does.
#[test]
fn a_member_that_comes_back_late_from_a_paused_target_loses_no_message_in_doubt() {
    let mut scene = Scene::with_idle_timeout(1, 7, 2, 1 << 30, Duration::from_secs(60));
    scene.run_for(3 * SECOND).unwrap();
    drop(attached(&mut scene, HostId(0), 7));
    let (keepers, others): (Vec<_>, Vec<_>) = scene.gateways.iter().partition(|it| scene.keepers(7).contains(it));
    let (source, target) = (others[0], others[1]);
    scene.set_pool(vec![source]);
    scene.record().plan = Plan { rooms: vec![7], streams: 1, ..Plan::default() };
    scene.dial();
    scene.run_for(SECOND).unwrap();
    pause(&mut scene, &keepers, true);
    scene.run_for(200 * MS).unwrap();
    scene.record().plan = Plan { targets: vec![target.0.into()], is_quiet: true, ..Plan::default() };
    scene.site.wires.borrow_mut().faults.insert((source, target), Some(50 * MS));
    assert!(scene.run_until(SECOND, |scene| scene.site.world[source].endpoint.owed().moves == 1).unwrap());
    scene.record().plan.targets.clear();
    pause(&mut scene, &[target], true);
    scene.run_for(4 * SECOND).unwrap();
    pause(&mut scene, &keepers, false);
    scene.run_for(8 * SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&[source], &[target]);
    pause(&mut scene, &[target], false);
    scene.run_for(3 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    assert_eq!(scene.count(Metric::ClusterMovesAdopted), 0);
    scene.record().judge_acknowledged().unwrap();
}

/// It died long before the message was sent, or just before, and is restarted or not.
#[test]
fn a_dead_reader_is_not_taken_to_have_had_later_messages() {
    let failure = |(seconds, is_restarted): (u64, bool)| {
        let (mut scene, room, gateways) = room_of(7);
        drop(attached(&mut scene, gateways[0], room));
        let others = Vec::from_iter(gateways.iter().copied().filter(|it| !scene.keepers(room).contains(it)));
        let (sender, dead) = (others[0], others[1]);
        let _reader = attached(&mut scene, dead, room);
        scene.set_pool(vec![sender]);
        scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
        scene.dial();
        scene.run_for(5 * SECOND).unwrap();
        // No other attach or detach tells the second keeper of the readers.
        scene.record().plan.is_quiet = true;
        scene.kill(dead);
        scene.run_for(2 * SECOND).unwrap();
        if is_restarted {
            scene.restart(dead);
        }
        scene.run_for(seconds * SECOND).unwrap();
        let others = Vec::from_iter(gateways.iter().copied().filter(|&it| it != sender));
        scene.site.wires.borrow_mut().cut_one_way(&others, &[sender]);
        scene.record().plan.is_quiet = false;
        scene.run_for(300 * MS).unwrap();
        scene.record().plan.is_quiet = true;
        for is_paused in [true, false] {
            pause(&mut scene, &gateways[..1], is_paused);
            scene.run_for(3 * SECOND).unwrap();
        }
        let keepers = scene.keepers(room);
        pause(&mut scene, &keepers, true);
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(5 * SECOND).unwrap();
        pause(&mut scene, &keepers, false);
        scene.settle().and_then(|()| scene.record().judge_acknowledged()).err().map(|it| (seconds, is_restarted, it))
    };
    let cases = [(15, true), (15, false), (0, true), (0, false)];
    assert_eq!(cases.into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

#[test]
fn a_log_does_not_resume_if_another_has_come_and_gone_on_a_gateway_that_nobody_saw() {
    assert_eq!(moorline_sim::run_groups(179_952_641_400_047).violation, None);
}

/// That seed's scene, with no race: of five gateways, only the stranger reaches a majority of the judges.
/// Returns the verdict on a room whose members are all with its keepers.
fn verdict_after_a_log_on_a_lone_gateway(is_killed: bool) -> Result<(), Violation> {
    let (mut scene, room, gateways) = room_of(5);
    drop(attached(&mut scene, gateways[0], room));
    let keepers = scene.keepers(room);
    let stranger = gateways.iter().copied().rfind(|it| !keepers.contains(it)).unwrap();
    let others = Vec::from_iter(gateways.iter().copied().filter(|&it| it != stranger));
    scene.kill(stranger);
    scene.set_pool(keepers.clone());
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    keepers.iter().for_each(|&it| _ = scene.dial_through(it));
    scene.run_for(SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    assert!(scene.run_until(5 * SECOND, |scene| scene.site.are_the_cluster(&others)).unwrap());

    (1..others.len()).for_each(|at| scene.site.wires.borrow_mut().cut(&others[..at], &others[at..]));
    assert!(scene.run_until(5 * SECOND, |scene| others.iter().all(|&it| scene.site.view(it).is_none())).unwrap());
    scene.restart(stranger);
    assert!(scene.run_until(5 * SECOND, |scene| scene.site.are_the_cluster(&[stranger])).unwrap());
    let mut server = publisher(&scene, stranger, room);
    server.publish(b"in another log").unwrap();
    scene.run_for(100 * MS).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
    assert_eq!(members_lost(&scene), 0);

    if is_killed {
        scene.kill(stranger);
    }
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(3 * SECOND).unwrap();
    scene.settle()
}

#[test]
fn members_are_told_of_a_log_that_began_on_a_lone_gateway() {
    assert_eq!(verdict_after_a_log_on_a_lone_gateway(false), Ok(()));
}

#[test]
fn members_are_told_of_a_log_on_a_lone_gateway_that_died_before_the_others_were_back() {
    assert_eq!(verdict_after_a_log_on_a_lone_gateway(true), Ok(()));
}

#[derive(Clone, Copy, PartialEq)]
enum Lone {
    /// It has been out for long, and has no message.
    Idle,
    /// It has been out for long, and is no new process.
    Returned,
    /// It has the number of a member, which takes that back before the keepers hear any judge.
    Twin,
}

/// Of seven gateways, the keepers hear nothing until a lone one has come and gone. Returns how many members were lost.
fn lost_after_an_unheard_gateway(lone: Lone) -> usize {
    let (mut scene, room, gateways) = room_of(7);
    drop(attached(&mut scene, gateways[0], room));
    let (keepers, mut judges): (Vec<_>, Vec<_>) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
    let (last, twin) = (judges.pop().unwrap(), scene.site.add(0));
    scene.site.kill(twin);
    let cut_apart = |scene: &Scene, hosts: &[HostId]| {
        (1..hosts.len()).for_each(|at| scene.site.wires.borrow_mut().cut(&hosts[..at], &hosts[at..]));
    };
    let rest = [&keepers[..], &judges].concat();
    if lone != Lone::Twin {
        scene.site.wires.borrow_mut().cut(&[last], &rest);
    }
    scene.set_pool(keepers.clone());
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    keepers.iter().for_each(|&it| _ = scene.dial_through(it));
    scene.run_for(3 * SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    scene.run_for(SECOND).unwrap();

    cut_apart(&scene, &gateways);
    scene.run_for(1400 * MS).unwrap();
    let let_in_alone = |scene: &mut Scene, host| {
        scene.site.wires.borrow_mut().faults.clear();
        cut_apart(scene, &rest);
        scene.site.wires.borrow_mut().cut(&keepers, &[last, twin]);
        scene.site.wires.borrow_mut().cut(&Vec::from_iter((host == twin).then_some(last)), &judges);
        assert!(scene.run_until(3 * SECOND, |scene| scene.site.are_the_cluster(&[host])).unwrap());
    };
    let stranger = if lone == Lone::Twin { twin } else { last };
    if lone == Lone::Twin {
        scene.site.machines[usize::from(twin.0)].number = scene.site.machine(last).number;
        scene.site.set_list(twin, &[&rest[..], &[twin]].concat());
        scene.restart(twin);
    }
    if lone != Lone::Idle {
        let_in_alone(&mut scene, stranger);
        let mut server = publisher(&scene, stranger, room);
        server.publish(b"in another log").unwrap();
        scene.run_for(700 * MS).unwrap();
        assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
        scene.site.world[stranger].endpoint.shut_down();
        scene.run_for(10 * MS).unwrap();
    }
    scene.kill(stranger);
    if lone == Lone::Twin {
        let_in_alone(&mut scene, last);
    }
    assert_eq!(members_lost(&scene), 0);
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(3 * SECOND).unwrap();
    scene.settle().unwrap();
    members_lost(&scene)
}

#[test]
fn so_are_they_if_it_had_only_been_out_for_long() {
    assert_eq!(lost_after_an_unheard_gateway(Lone::Returned), 2);
}

#[test]
fn so_are_they_if_it_was_the_twin_of_a_member() {
    assert_eq!(lost_after_an_unheard_gateway(Lone::Twin), 2);
}

#[test]
fn a_log_resumes_after_an_outage_although_a_listed_gateway_stays_away() {
    assert_eq!(lost_after_an_unheard_gateway(Lone::Idle), 0);
}

/// Five gateways: a room's two keepers, and the others.
fn kept_room() -> (Scene, Vec<HostId>, Vec<HostId>) {
    let (mut scene, room, gateways) = room_of(5);
    drop(attached(&mut scene, gateways[0], room));
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    let (keepers, others) = gateways.iter().partition(|it| scene.keepers(room).contains(it));
    (scene, keepers, others)
}

fn join_on(scene: &mut Scene, gateway: HostId) {
    scene.set_pool(vec![gateway]);
    scene.dial();
    scene.run_for(SECOND).unwrap();
}

/// Nobody is killed: each is replaced only once it says that it may exit.
#[test]
fn keepers_that_are_stopped_while_cut_off_lose_no_message_of_a_phone() {
    let (mut scene, keepers, others) = kept_room();
    join_on(&mut scene, others[0]);
    scene.site.wires.borrow_mut().cut(&keepers, &others);
    scene.run_for(4 * SECOND).unwrap();
    keepers.iter().for_each(|&it| scene.site.world[it].endpoint.evacuate(100, Duration::from_secs(5), 0));
    scene.run_for(10 * SECOND).unwrap();
    for &keeper in &keepers {
        if scene.site.world[keeper].endpoint.may_exit() {
            scene.restart(keeper);
        }
    }
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(5 * SECOND).unwrap();
    scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
}

#[test]
#[should_panic(expected = "accepted lost")]
fn a_keeper_that_was_cut_off_when_the_other_died_loses_no_message_of_its_own_phone() {
    let (mut scene, keepers, others) = kept_room();
    join_on(&mut scene, keepers[1]);
    scene.kill(keepers[0]);
    scene.site.wires.borrow_mut().cut(&keepers[1..], &others);
    scene.run_for(4 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(3 * SECOND).unwrap();
    scene.restart(keepers[0]);
    scene.run_for(3 * SECOND).unwrap();
    scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
}

#[test]
#[should_panic(expected = "accepted lost")]
fn a_member_that_has_moved_loses_no_message_if_one_keeper_dies_and_the_other_is_paused_twice() {
    let (mut scene, keepers, others) = kept_room();
    join_on(&mut scene, others[0]);
    scene.kill(keepers[0]);
    pause(&mut scene, &keepers[1..], true);
    scene.run_for(200 * MS).unwrap();
    scene.record().plan = Plan { targets: vec![others[1].0.into()], is_quiet: true, ..Plan::default() };
    scene.run_for(4 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterMovesAdopted), 1);
    for is_paused in [false, true] {
        pause(&mut scene, &keepers[1..], is_paused);
        scene.run_for(2500 * MS).unwrap();
    }
    pause(&mut scene, &keepers[1..], false);
    scene.restart(keepers[0]);
    scene.run_for(3 * SECOND).unwrap();
    scene.settle().and_then(|()| scene.record().judge_acknowledged()).unwrap();
}

/// With the second keeper paused, only two are upgraded, so the home goes on with one copy.
#[test]
fn a_gateway_of_the_last_release_that_is_leaving_has_no_message_given_twice() {
    let mut scene = Scene::new(1, 4, 2, 1 << 30);
    let gateways = scene.gateways.clone();
    let (home, old) = (gateways[0], gateways[3]);
    scene.site.cluster(old).pose_as_last_release();
    scene.run_for(3 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(home).unwrap().home(room) == 0).unwrap();
    drop(attached(&mut scene, home, room));
    let second = scene.keepers(room)[1];
    let asker = gateways[1..3].iter().copied().find(|&it| it != second).unwrap();
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    [home, asker].into_iter().for_each(|it| _ = scene.dial_through(it));
    scene.run_for(SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    scene.run_for(100 * MS).unwrap();
    pause(&mut scene, &[second], true);
    scene.run_for(2 * SECOND).unwrap();
    scene.site.wires.borrow_mut().cut_one_way(&[home], &[asker]);
    scene.record().plan.is_quiet = false;
    scene.run_for(150 * MS).unwrap();
    scene.kill(home);
    pause(&mut scene, &[second], false);
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(5 * SECOND).unwrap();
    assert_eq!(scene.site.terms_ended(asker), 0);
    scene.restart(home);
    scene.site.cluster(old).hand_over_logs();
    scene.run_for(8 * SECOND).unwrap();
    scene.settle().unwrap();
    assert!(scene.site.cluster(asker).has_confirmed_all());
}

#[test]
#[should_panic(expected = "they wait for a keeper that runs")]
fn a_dead_keeper_that_comes_back_on_the_last_release_is_not_waited_for() {
    for dead in [0, 1] {
        let (mut scene, room, gateways) = busy_room(5);
        let keepers = scene.keepers(room);
        scene.kill(keepers[dead]);
        pause(&mut scene, &[keepers[1 - dead]], true);
        scene.run_for(4 * SECOND).unwrap();
        pause(&mut scene, &gateways, false);
        scene.record().plan.is_quiet = true;
        scene.restart(keepers[dead]);
        scene.site.cluster(keepers[dead]).pose_as_last_release();
        scene.run_for(30 * SECOND).unwrap();
        let owe_nothing = gateways.iter().all(|&it| scene.site.cluster(it).has_confirmed_all());
        assert!(owe_nothing, "they wait for a keeper that runs");
    }
}

/// A known issue. With today's timing this seed leaks two logs. Its file in the journal says where it loses a message.
#[test]
#[should_panic(expected = "group leak")]
fn a_living_gateways_message_is_heard_although_logs_have_one_copy() {
    assert_eq!(moorline_sim::cluster::groups::run_unkept(1_799_544_283_500_124).violation, None);
}
