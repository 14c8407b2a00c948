//! A log that is longer than the memory now allows: it should shrink while its publishers go on.

use crate::harness::*;
use crate::room::*;
use moorline_core::{Charge, Group};

const BACKLOG: usize = 2 << 20;

/// A busy worker is far behind with one member's messages when memory becomes short. They are the first member's own.
fn long_log(percent_held: usize) -> (World, Group, Vec<Phone>, Charge) {
    let (mut world, group, mut phones) = room(1, |config| config.memory_budget = 100 << 20);
    for _ in 0..40 {
        let ends = world.connect();
        ends.1.connection.move_to(0).unwrap();
        phones.push(Phone::join(&mut world, ends, &group));
    }
    phones[0].member().publish(&vec![0; BACKLOG]).unwrap();
    let charge = world.turn(&phones[0].server, move |turn| turn.charge(percent_held << 20));
    (world[SERVER].costs, world[SERVER].slowdown) = (Costs::GATEWAY, 200);
    (world, group, phones, charge)
}

#[test]
#[should_panic(expected = "the room stood still")]
fn a_room_goes_on_while_its_log_shrinks_to_a_bound_that_was_cut() {
    for (percent_held, waits_in_line) in [(55, true), (55, false), (80, true), (80, false)] {
        let (mut world, group, phones, _charge) = long_log(percent_held);
        let publish = || if waits_in_line { phones[1].member().publish(&[0; 2000]) } else { group.publish(&[0; 2000]) };
        let (mut published, mut seconds) = (0, 0);
        while phones[2..].iter().all(|phone| phone.read_len() < BACKLOG) {
            let heard = phones[0].read_len();
            for _ in 0..200 {
                while publish().is_ok() {
                    published += 2000;
                }
                world.run_for(10 * MS);
            }
            seconds += 2;
            assert!(phones[0].read_len() > heard, "the room stood still after {seconds} s");
            // What is on its way has been freed too.
            let freed = phones[2..].iter().map(Phone::read_len).min().unwrap() + 100_000;
            assert!(published <= freed / 2, "{published} bytes came in for {freed}");
        }
        assert!(seconds >= 6, "the worker was not busy: {seconds} s");
        world.expect(60 * SECOND, |_| phones[2..].iter().all(|phone| phone.read_len() == BACKLOG + published));
    }
}
