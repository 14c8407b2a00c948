//! A gateway whose clock stands still in a pause believes in a lease that has run out.

use super::*;

#[test]
fn the_next_logs_members_are_reset_if_a_later_message_has_gone_to_the_lost_log() {
    for does_clock_stop in [true, false] {
        let (mut scene, copies, others) = room_of(7);
        let sleeper = others[0];
        let mut publisher = scene.site.world[sleeper].endpoint.cluster_group(ROOM).publisher();
        publisher.publish(b".").unwrap();
        scene.run_for(100 * MS).unwrap();
        let paused_at = scene.site.world.now();
        pause(&mut scene, &[sleeper], true);
        cut_off(&scene, &[sleeper]);
        copies.iter().for_each(|&it| scene.restart(it));
        scene.run_for(3 * SECOND).unwrap();
        join_on(&mut scene, others[1]);
        let is_greeted = |scene: &Scene| scene.record().parties.iter().any(|party| party.is_greeted());
        assert!(scene.run_until(6 * SECOND, is_greeted).unwrap());

        if does_clock_stop {
            let pause = scene.site.world.now() - paused_at;
            scene.site.world[sleeper].clock_lag += pause;
        }
        publisher.publish(b".").unwrap();
        pause(&mut scene, &[sleeper], false);
        scene.run_for(100 * MS).unwrap();
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(5 * SECOND).unwrap();
        let outcome = publisher.poll_confirmed(&mut Context::from_waker(Waker::noop()));
        let expected = if does_clock_stop { (Err(SendError::GroupLost), 1) } else { (Ok(()), 0) };
        assert_eq!((outcome, members_lost(&scene)), (Poll::Ready(expected.0), expected.1));
    }
}
