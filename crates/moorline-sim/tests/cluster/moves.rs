//! Moves between gateways. The scene checks bytes, packet numbers and resets whenever time passes.

use moorline_core::{ConnectionError, Instant, Metric, Micros};
use moorline_sim::cluster::moves::{IDLE_TIMEOUT, Plan, Scene, run_moves};
use moorline_sim::world::{HostId, MS, SECOND, World};
use rayon::prelude::*;

/// Three gateways that are in, and a phone on the first.
pub fn scene() -> (Scene, [HostId; 3], HostId) {
    let mut scene = Scene::new(1, 3, 2);
    let gateways: [HostId; 3] = scene.gateways[..].try_into().unwrap();
    scene.balancer.borrow_mut().pool = vec![gateways[0]];
    run(&mut scene, 3 * SECOND);
    let phone = scene.dial();
    run(&mut scene, SECOND);
    assert_eq!(scene.holder(phone), Some(gateways[0]));
    (scene, gateways, phone)
}

#[track_caller]
pub fn run(scene: &mut Scene, span: Micros) {
    scene.run_for(span).unwrap();
}

pub fn ask_for(scene: &mut Scene, gateway: HostId) {
    scene.record().plan.targets = vec![gateway.0.into()];
    run(scene, 400 * MS);
}

/// Stops at the instant at which the source has sent a record.
pub fn send_to(scene: &mut Scene, source: HostId, target: HostId) {
    scene.record().plan.targets = vec![target.0.into()];
    let sent = scene.site.world[source].count(Metric::ClusterMovesSent);
    assert_eq!(scene.site.run_to_release(SECOND, source, sent + 1), Ok(true));
    assert_eq!(scene.site.world[source].endpoint.owed().moves, 1, "it was taken back");
    scene.record().plan.targets.clear();
}

pub fn enter_tunnel(scene: &mut Scene, phone: HostId) {
    scene.balancer.borrow_mut().tunnels.insert(phone, Instant::NEVER);
    run(scene, 30 * MS);
}

#[track_caller]
pub fn assert_served(scene: &mut Scene, phone: HostId, holder: HostId) {
    scene.balancer.borrow_mut().tunnels.clear();
    run(scene, 3 * SECOND);
    scene.record().plan.is_quiet = true;
    run(scene, 2 * SECOND);
    assert_eq!(scene.holder(phone), Some(holder));
    let mut record = scene.record();
    assert_eq!((record.phone(phone).end.clone(), record.phone(phone).unechoed), (None, 0));
}

#[test]
fn a_connection_moves_and_leaves_nothing_at_its_source() {
    let (mut scene, [source, target, _], phone) = scene();
    ask_for(&mut scene, target);
    assert_served(&mut scene, phone, target);
    assert_eq!([Metric::ClusterMovesSent, Metric::ClusterMovesAdopted].map(|it| scene.count(it)), [1, 1]);
    assert_eq!(scene.site.world[source].endpoint.connections(), 0);
}

#[test]
fn a_handler_that_is_not_ready_is_asked_again() {
    let (mut scene, [source, target, _], phone) = scene();
    scene.record().plan.not_yet = 1.0;
    ask_for(&mut scene, target);
    scene.record().plan.targets.clear();
    run(&mut scene, SECOND);
    assert_eq!(scene.holder(phone), Some(source));
    scene.record().plan.not_yet = 0.0;
    assert_served(&mut scene, phone, target);
}

#[test]
fn a_member_of_a_group_stays() {
    let (mut scene, [source, target, _], phone) = scene();
    scene.record().plan.joins = true;
    ask_for(&mut scene, target);
    assert_served(&mut scene, phone, source);
    assert_eq!(scene.count(Metric::ClusterMovesSent), 0);
}

#[test]
fn a_target_that_is_stopped_or_lacks_the_address_refuses() {
    for is_stopped in [true, false] {
        let (mut scene, [source, target, _], phone) = scene();
        if is_stopped {
            scene.site.world[target].endpoint.stop_accepting();
        } else {
            scene.restart(target, |it| it.cluster.as_mut().unwrap().shared_addresses = vec![[192, 0, 2, 2].into()]);
            run(&mut scene, 3 * SECOND);
        }
        ask_for(&mut scene, target);
        scene.record().plan.targets.clear();
        assert_served(&mut scene, phone, source);
        // One that is stopped grants no place.
        assert_eq!(scene.count(Metric::ClusterMovesSent) == 0, is_stopped);
        assert_eq!(scene.count(Metric::ClusterMovesRefused), scene.count(Metric::ClusterMovesSent));
        assert_eq!(scene.site.world[source].endpoint.connections(), 1);
    }
}

#[test]
fn nothing_is_sent_to_a_target_that_has_just_paused() {
    let (mut scene, [source, target, _], _) = scene();
    (0..80).for_each(|_| _ = scene.dial());
    _ = scene.site.cluster(source).link(target.0.into());
    run(&mut scene, 300 * MS);
    scene.site.world[target].paused = true;
    ask_for(&mut scene, target);
    assert_eq!(scene.count(Metric::ClusterMovesSent), 0);

    // If it pauses again as soon as it has granted their places, no more than 64 records await it.
    scene.site.world[target].paused = false;
    let counts = |world: &moorline_sim::world::World| {
        [(target, Metric::ClusterMovesAdopted), (source, Metric::ClusterMovesSent)]
            .map(|(host, it)| world[host].count(it))
    };
    let is_under_way = |world: &World| matches!(counts(world), [adopted, sent] if sent >= adopted + 64);
    assert_eq!(scene.site.run_to_event(SECOND, is_under_way), Ok(true));
    let [first, _] = counts(&scene.site.world);
    scene.record().plan.targets.clear();
    scene.site.world[target].paused = true;
    run(&mut scene, 200 * MS);
    assert_eq!(counts(&scene.site.world), [first, first + 64]);
    scene.site.world[target].paused = false;
    run(&mut scene, 100 * MS);
    assert_eq!(scene.site.world[target].endpoint.connections(), 81);
}

#[test]
fn a_move_outlives_its_link_whether_the_record_or_the_answer_was_cut_off() {
    for has_arrived in [false, true] {
        let (mut scene, [source, target, _], phone) = scene();
        scene.site.wires.borrow_mut().faults.insert((source, target), Some(5 * MS));
        send_to(&mut scene, source, target);
        if has_arrived {
            scene.site.wires.borrow_mut().cut_one_way(&[target], &[source]);
        } else {
            scene.site.cluster(target).link(source.0.into()).unwrap().abort();
            scene.site.wires.borrow_mut().cut(&[target], &[source]);
        }
        run(&mut scene, 4 * SECOND);
        assert_eq!(scene.count(Metric::ClusterMovesAdopted), has_arrived.into());
        scene.site.wires.borrow_mut().faults.clear();
        run(&mut scene, 2 * SECOND);
        assert_served(&mut scene, phone, if has_arrived { target } else { source });
        assert_eq!(scene.site.world[source].endpoint.connections(), (!has_arrived).into());
        assert_eq!(scene.count(Metric::ClusterMovesLost), 0);
    }
}

#[test]
fn a_connection_stays_until_its_bytes_are_read() {
    let (mut scene, [source, target, _], phone) = scene();
    scene.record().plan.unread = 1.0;
    run(&mut scene, 300 * MS);
    ask_for(&mut scene, target);
    assert_eq!(scene.holder(phone), Some(source));
    scene.record().plan.unread = 0.0;
    assert_served(&mut scene, phone, target);
}

#[test]
fn the_source_is_offered_the_unread_bytes_of_a_move_that_has_no_answer() {
    ["restart", "removal", "shutdown"].into_iter().for_each(expect_unread_bytes_after);
}

#[test]
#[should_panic(expected = "they are not offered after a silence")]
fn so_it_is_once_a_target_that_stays_dead_has_been_silent_for_the_idle_timeout() {
    expect_unread_bytes_after("silence");
}

fn expect_unread_bytes_after(ending: &str) {
    let (mut scene, [source, target, _], phone) = scene();
    scene.record().plan = Plan { unread: 1.0, moves_unread: true, ..Plan::default() };
    run(&mut scene, 300 * MS);
    scene.record().plan.is_quiet = true;
    run(&mut scene, 300 * MS);
    send_to(&mut scene, source, target);
    scene.site.kill(target);
    match ending {
        "restart" => scene.restart(target, |_| {}),
        "silence" => run(&mut scene, IDLE_TIMEOUT + 5 * SECOND),
        "removal" => {
            run(&mut scene, IDLE_TIMEOUT + 5 * SECOND);
            scene.site.remove(target);
        }
        _ => scene.site.world[source].endpoint.shut_down(),
    }
    run(&mut scene, 4 * SECOND);
    let mut record = scene.record();
    let phone = record.phone(phone);
    assert!(phone.unechoed > 0);
    assert_eq!(phone.given_back, Some(phone.unechoed), "they are not offered after a {ending}");
}

#[test]
fn a_phone_whose_connection_is_lost_in_a_move_is_reset_once_the_target_is_replaced() {
    for downtime in [0, 1500 * MS] {
        let (mut scene, [source, target, _], phone) = scene();
        send_to(&mut scene, source, target);
        scene.site.kill(target);
        run(&mut scene, downtime);
        scene.restart(target, |_| {});
        run(&mut scene, 3 * SECOND - downtime);
        assert_eq!(scene.record().phone(phone).end, Some(ConnectionError::Reset), "after {downtime} µs");
        assert!(scene.record().phone(phone).given_back.is_some(), "after {downtime} µs");
    }
}

#[test]
fn so_it_is_once_the_target_is_removed() {
    let (mut scene, [source, target, _], phone) = scene();
    send_to(&mut scene, source, target);
    scene.site.kill(target);
    scene.site.remove(target);
    run(&mut scene, 3 * SECOND);
    assert_eq!(scene.record().phone(phone).end, Some(ConnectionError::Reset));
    assert!(scene.record().phone(phone).given_back.is_some());
}

/// The handles' tests wait until their cluster is quiet, since a record can be refused before that.
#[test]
fn a_connection_that_keeps_asking_to_move_while_its_cluster_forms_gets_there_whole() {
    for delay in [0, 10 * MS, 30 * MS, 100 * MS] {
        let mut scene = Scene::new(1, 3, 2);
        let [source, target, other] = scene.gateways[..] else { unreachable!() };
        scene.balancer.borrow_mut().pool = vec![source];
        let phone = scene.dial();
        scene
            .site
            .wires
            .borrow_mut()
            .faults
            .extend([((source, target), Some(30 * MS)), ((other, target), Some(delay))]);
        scene.record().plan.targets = vec![target.0.into()];
        run(&mut scene, 4 * SECOND);
        assert_served(&mut scene, phone, target);
    }
}

#[test]
fn no_move_to_a_paused_target_is_reset_whether_it_was_answered_or_not() {
    let (mut scene, [source, target, _], answered) = scene();
    enter_tunnel(&mut scene, answered);
    ask_for(&mut scene, target);
    scene.record().plan.targets.clear();
    let unanswered = scene.dial();
    run(&mut scene, 300 * MS);
    send_to(&mut scene, source, target);
    assert_eq!(scene.count(Metric::ClusterMovesSent), 2);
    scene.site.world[target].paused = true;
    scene.balancer.borrow_mut().tunnels.clear();
    run(&mut scene, 5 * SECOND);
    let ends = [answered, unanswered].map(|phone| scene.record().phone(phone).end.clone());
    assert_eq!((ends, scene.count(Metric::ClusterMovesLost)), ([None, None], 0));
}

#[test]
fn a_connection_that_its_target_passed_on_before_it_died_is_not_reset() {
    let mut scene = Scene::new(1, 5, 2);
    let [source, target, holder, ..] = scene.gateways[..] else { unreachable!() };
    scene.balancer.borrow_mut().pool = vec![source];
    run(&mut scene, 3 * SECOND);
    let phone = scene.dial();
    run(&mut scene, SECOND);
    enter_tunnel(&mut scene, phone);
    scene.site.wires.borrow_mut().cut(&[source], &[holder]);
    ask_for(&mut scene, target);
    ask_for(&mut scene, holder);
    scene.site.kill(target);
    run(&mut scene, 3 * SECOND);
    assert!(scene.site.view(source).is_some());
    scene.site.wires.borrow_mut().faults.clear();
    assert_served(&mut scene, phone, holder);
    assert_eq!(scene.count(Metric::ResetsSent), 0);
}

#[test]
fn a_drain_waits_for_a_targets_answer() {
    let (mut scene, [source, target, _], _) = scene();
    send_to(&mut scene, source, target);
    scene.site.world[target].paused = true;
    scene.site.world[source].endpoint.drain(100, std::time::Duration::from_millis(300), 0);
    run(&mut scene, 200 * MS);
    assert!(scene.site.world[source].partitions().all(|partition| !partition.is_finished()));
    run(&mut scene, 150 * MS);
    assert!(scene.site.world[source].partitions().all(|partition| partition.is_finished()));
    assert!(!scene.site.world[source].endpoint.may_exit());
    scene.site.world[target].paused = false;
    run(&mut scene, 50 * MS);
    assert_eq!(scene.site.world[source].endpoint.connections(), 0);
}

#[test]
fn a_connection_that_is_refused_during_a_drain_is_never_in_the_mail_of_a_finished_partition() {
    let (mut scene, [source, target, _], phone) = scene();
    scene.record().plan.refusals = 1.0;
    send_to(&mut scene, source, target);
    scene.site.world[source].endpoint.drain(100, std::time::Duration::from_secs(5), 0);
    let has_refusal = |world: &World| world[source].count(Metric::ClusterMovesRefused) > 0;
    assert!(scene.site.world.run_until(100 * MS, has_refusal));
    assert_eq!(scene.holder(phone), Some(source));
    assert!(scene.site.world[source].partitions().any(|partition| !partition.is_finished()));
}

#[test]
fn a_phone_in_a_tunnel_survives_two_moves_and_a_restart_of_both_sources() {
    let (mut scene, [first, second, third], phone) = scene();
    enter_tunnel(&mut scene, phone);
    ask_for(&mut scene, second);
    ask_for(&mut scene, third);
    for source in [second, first] {
        scene.restart(source, |_| {});
        run(&mut scene, 2500 * MS);
    }
    assert_served(&mut scene, phone, third);
}

#[test]
fn a_record_that_is_on_its_way_while_its_target_answers_an_inquiry_is_refused() {
    let (mut scene, [restarted, one, other], phone) = scene();
    (0..10).for_each(|_| _ = scene.dial());
    scene.record().plan.targets = vec![one.0.into(), other.0.into()];
    run(&mut scene, SECOND);
    scene.site.wires.borrow_mut().faults.extend([((one, other), Some(100 * MS)), ((other, one), Some(100 * MS))]);
    run(&mut scene, SECOND);
    assert_eq!(scene.count(Metric::ClusterMovesRefused), 0);
    scene.restart(restarted, |_| {});
    run(&mut scene, 3 * SECOND);
    assert!(scene.count(Metric::ClusterMovesRefused) > 0);
    ask_for(&mut scene, one);
    assert_served(&mut scene, phone, one);
}

#[test]
fn a_restarted_gateway_still_resets_the_connections_that_died_with_it() {
    let (mut scene, [source, ..], phone) = scene();
    scene.record().plan.is_quiet = true;
    run(&mut scene, 300 * MS);
    scene.restart(source, |_| {});
    run(&mut scene, 2500 * MS);
    assert_eq!(scene.record().phone(phone).end, Some(ConnectionError::Reset));
}

#[test]
fn old_names_are_forgotten_and_a_gateway_that_cannot_ask_resets_in_the_end() {
    for restarts_alone in [false, true] {
        let (mut scene, [source, target, _], phone) = scene();
        enter_tunnel(&mut scene, phone);
        ask_for(&mut scene, target);
        if restarts_alone {
            // Without a majority, no control would give it its number.
            scene.site.wires.borrow_mut().cut(&[source], &[target]);
            scene.restart(source, |_| {});
        }
        run(&mut scene, if restarts_alone { super::leases::lease() - 3 * IDLE_TIMEOUT / 4 } else { 6 * IDLE_TIMEOUT });
        assert_eq!(scene.count(Metric::ResetsSent), 0);
        run(&mut scene, IDLE_TIMEOUT);
        assert!(scene.count(Metric::ResetsSent) > 0);
    }
}

#[test]
fn a_member_gets_its_phones_packets_from_siblings_that_have_no_list() {
    let (mut scene, [owner, others @ ..], phone) = scene();
    scene.record().plan.not_yet = 1.0;
    scene.balancer.borrow_mut().pool = others.into();
    assert_served(&mut scene, phone, owner);
}

#[test]
fn a_retry_token_is_good_at_another_gateway() {
    let (mut scene, [_, other, _], _) = scene();
    scene.record().plan.retries = true;
    let phone = scene.dial();
    run(&mut scene, 15 * MS);
    assert!(scene.count(Metric::RetriesSent) > 0);
    scene.balancer.borrow_mut().pool = vec![other];
    assert_served(&mut scene, phone, other);
}

#[test]
fn a_connection_that_returns_to_its_issuer_behind_the_claim_of_that_move_is_not_reset() {
    assert_eq!(run_moves(179_959_700_000_154).violation, None);
}

#[test]
fn a_fixed_set_of_seeds_keeps_every_rule_and_reaches_the_rare_events() {
    let seeds = Vec::from_iter(0..40);
    let reports: Vec<_> = seeds.par_iter().map(|&seed| run_moves(seed)).collect();
    for (seed, report) in seeds.iter().zip(&reports) {
        assert_eq!(report.violation, None, "replay with `moorline-sim --moves --seed {seed}`");
    }
    // A lapse is in about one seed of twenty.
    for event in [
        "adopted",
        "restored after a refusal",
        "a reset",
        "a lease lapsed",
        "a gateway was replaced",
        "a gateway was evacuated",
    ] {
        assert!(reports.iter().any(|report| report.reached.get(event) > Some(&0)), "no seed reached {event:?}");
    }
    assert_eq!(run_moves(3), reports[3]);
}
