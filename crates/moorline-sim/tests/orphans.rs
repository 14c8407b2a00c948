//! When the copy of a keeper that was away may answer for a log whose other keeper has died.

use moorline_core::Metric;
use moorline_sim::Violation;
use moorline_sim::cluster::groups::{Plan, Scene, run_orphans};
use moorline_sim::world::{HostId, MS, SECOND};
use rayon::prelude::*;

fn pause(scene: &mut Scene, gateways: &[HostId], is_paused: bool) {
    gateways.iter().for_each(|&it| scene.site.world[it].paused = is_paused);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Asker {
    Stays,
    /// Its phone moves to another gateway with the doubt.
    PassesItOn,
    GoesOut,
}

/// What becomes of the gateway that has had a copy for a moment.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Third {
    Returns,
    ReturnsLate,
    IsRestarted,
    IsTakenOffTheList,
}

/// Nine gateways, and a room with a phone on its home, which is the first.
fn room_of_nine() -> (Scene, u64) {
    let mut scene = Scene::new(1, 9, 2, 1 << 30);
    scene.run_for(3 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(HostId(0)).unwrap().home(room) == 0).unwrap();
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    scene.dial_through(HostId(0));
    scene.run_for(SECOND).unwrap();
    (scene, room)
}

/// The same, with its two keepers and the gateway that the home would recruit next, and then the others.
fn room_with_a_reserve() -> (Scene, u64, [HostId; 3], Vec<HostId>) {
    let (mut trial, room) = room_of_nine();
    let keepers = trial.keepers(room);
    trial.kill(keepers[1]);
    trial.run_for(3 * SECOND).unwrap();
    let (named, (scene, _)) = ([keepers[0], keepers[1], trial.keepers(room)[1]], room_of_nine());
    let others = scene.gateways.iter().copied().filter(|it| !named.contains(it)).collect();
    (scene, room, named, others)
}

/// The third is cut off from all but the home so long after the second keeper's pause. The home takes it for a keeper just
/// before it is out, gives what the asker does not get back, and dies. `None` if the third was out too soon for that.
fn verdict_after_a_brief_third(lag: u64, asker: Asker, fate: Third) -> Option<Result<(), Violation>> {
    let (mut scene, room, [home, second, third], others) = room_with_a_reserve();
    scene.set_pool([&[home], &others[..3]].concat());
    scene.dial_through(others[0]);
    scene.run_for(SECOND).unwrap();
    pause(&mut scene, &[second], true);
    scene.run_for(lag).unwrap();
    scene.site.wires.borrow_mut().cut(&[third], &others);
    scene.site.wires.borrow_mut().cut_one_way(&[home], &others[..1]);
    if !scene.run_until(1500 * MS, |scene| scene.keepers(room).contains(&third)).unwrap() {
        return None;
    }
    scene.record().plan.is_quiet = true;
    scene.run_for(20 * MS).unwrap();
    scene.kill(home);
    pause(&mut scene, &[third], true);
    if asker == Asker::PassesItOn {
        scene.record().plan.targets = vec![others[1].0.into()];
    }
    scene.run_for(4 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterMovesAdopted), u64::from(asker == Asker::PassesItOn));
    // It hears any repeat.
    scene.record().plan.targets.clear();
    scene.dial_through(others[2]);
    scene.run_for(SECOND).unwrap();
    pause(&mut scene, &others[..1], asker == Asker::GoesOut);
    scene.run_for(2 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    pause(&mut scene, &[second, others[0]], false);
    scene.restart(home);
    match fate {
        Third::Returns => pause(&mut scene, &[third], false),
        Third::ReturnsLate => {}
        Third::IsRestarted => scene.restart(third),
        Third::IsTakenOffTheList => {
            scene.kill(third);
            let rest = Vec::from_iter(scene.gateways.iter().copied().filter(|&it| it != third));
            rest.iter().for_each(|&it| scene.site.set_list(it, &rest));
        }
    }
    let verdict = scene.run_for(12 * SECOND);
    pause(&mut scene, &[third], false);
    Some(verdict.and_then(|()| scene.run_for(6 * SECOND)).and_then(|()| scene.settle()))
}

#[test]
fn a_third_keeper_that_goes_out_just_after_the_paused_one_has_no_message_given_twice() {
    let fates = [Third::Returns, Third::ReturnsLate, Third::IsRestarted, Third::IsTakenOffTheList];
    let kinds =
        [Asker::Stays, Asker::PassesItOn, Asker::GoesOut].into_iter().flat_map(|it| fates.map(|fate| (it, fate)));
    let play = |(asker, fate)| {
        let verdicts = [200, 300].map(|lag| verdict_after_a_brief_third(lag * MS, asker, fate));
        assert!(verdicts.iter().any(Option::is_some), "the third was never a keeper");
        verdicts.into_iter().flatten().find_map(Result::err).map(|it| (asker, fate, it))
    };
    assert_eq!(Vec::from_iter(kinds).into_par_iter().filter_map(play).collect::<Vec<_>>(), []);
}

#[test]
fn seeds_that_leave_an_orphan_keep_every_rule() {
    let failure = |seed| Some((seed, run_orphans(seed).violation?));
    assert_eq!((10..18).into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}
