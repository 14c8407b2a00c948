//! A member whose move has no answer while its target is paused.

use crate::groups::room;
use moorline_core::Metric;
use moorline_sim::world::{MS, SECOND, World};
use rayon::prelude::*;

#[test]
fn a_target_that_wakes_after_its_record_was_given_back_repeats_no_message() {
    wake_a_target(true);
}

#[test]
fn nor_does_one_that_has_stayed_on_the_list_so_that_nothing_was_given_back() {
    wake_a_target(false);
}

fn wake_a_target(is_removed: bool) {
    let cases = [false, true].map(|is_full| [false, true].map(|has_adopted| (is_full, has_adopted))).concat();
    cases.into_par_iter().for_each(|case @ (is_full, has_adopted)| {
        let (mut scene, _, [home, target, _, source], _) = room();
        if is_full {
            scene.site.wires.borrow_mut().faults.insert((source, home), Some(300 * MS));
            scene.record().plan.bursts = 0.2;
            scene.run_for(3 * SECOND).unwrap();
        }
        // Only the source hears the target in time.
        for from in scene.gateways.clone() {
            let delay = if from == source { 20 * MS } else { 700 * MS };
            scene.site.wires.borrow_mut().faults.insert((from, target), Some(delay));
        }
        scene.record().plan.targets = vec![target.0.into()];
        assert!(scene.run_until(5 * SECOND, |it| it.site.world[source].count(Metric::ClusterMovesSent) > 0).unwrap());
        scene.record().plan.targets.clear();
        let is_adopted = |world: &World| world[target].count(Metric::ClusterMovesAdopted) > 0;
        assert!(!has_adopted || scene.site.world.run_until(SECOND, is_adopted));
        scene.site.world[target].paused = true;
        // The answer is lost with the link.
        while let Ok(link) = scene.site.cluster(source).link(target.0.into()) {
            link.abort();
            scene.site.world.run_for(10);
        }
        scene.site.wires.borrow_mut().faults.clear();
        scene.record().plan.bursts = 0.0;
        // As its operator would, who takes the target for dead.
        let gateways = scene.gateways.clone();
        let others = Vec::from_iter(gateways.iter().copied().filter(|&it| it != target));
        others.iter().filter(|_| is_removed).for_each(|&host| scene.site.set_list(host, &others));
        scene.run_for(3 * SECOND).unwrap();
        assert_eq!(scene.count(Metric::ClusterMovesLost), is_removed.into(), "{case:?}");
        others.iter().for_each(|&host| scene.site.set_list(host, &gateways));
        scene.site.world[target].paused = false;
        scene.run_for(5 * SECOND).unwrap();
        assert_eq!(scene.settle(), Ok(()), "{case:?}");
    });
}
