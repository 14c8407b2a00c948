//! Three gateways are split from three.

use super::*;

/// Whichever side has the majority, the member's has no copy of its room.
#[test]
fn a_split_that_heals_well_within_seven_seconds_resets_nobody() {
    for gateways in [6, 7] {
        let (mut scene, copies, _) = busy_room(gateways);
        cut_off(&scene, &copies);
        scene.run_for(4500 * MS).unwrap();
        assert!(gateways == 6 || scene.site.row(ROOM).is_stranded);
        heal_and_judge(&mut scene);
        assert_eq!(members_lost(&scene), 0, "among {gateways}");
    }
}

#[test]
fn a_long_split_resets_nobody_whose_side_has_the_majority_and_a_copy() {
    for kept in 0..3 {
        let (mut scene, copies, others) = room_of(6);
        let side = [copies[kept], others[0], others[1]];
        side.iter().for_each(|&it| _ = scene.dial_through(it));
        scene.run_for(SECOND).unwrap();
        cut_off(&scene, &side);
        scene.run_for(14 * SECOND).unwrap();
        let has_majority = side.contains(&scene.site.raft().leader().unwrap());
        assert_eq!(members_lost(&scene) == 0, has_majority, "with copy {kept}");
        heal_and_judge(&mut scene);
    }
}
