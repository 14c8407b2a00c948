//! What becomes of a room's log, and of the messages that it was sent, when gateways fail.

use moorline_core::{Metric, Publisher, SendError};
use moorline_sim::cluster::groups::{Plan, Scene, run_one_fault};
use moorline_sim::world::{HostId, MS, SECOND};
use rayon::prelude::*;
use std::task::{Context, Poll, Waker};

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
#[should_panic(expected = "confirmed, and logs lost")]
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
#[should_panic(expected = "a log was lost")]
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
    scene.site.world[gateways[0]].endpoint.drain(100, std::time::Duration::from_secs(2), 0);
    scene.run_for(3 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterLogsHandedOver), 1, "the log has stayed");
}

#[test]
#[should_panic(expected = "one fault has cost more than its victim")]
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
