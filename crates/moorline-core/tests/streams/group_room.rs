//! A log that is longer than the memory now allows: it shrinks, and its publishers go on meanwhile.

use crate::group_lag::join_far;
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

/// A relay publishes all that is unread, which grows while it waits.
#[test]
fn publishers_are_woken_for_the_room_that_their_latest_messages_need() {
    let (mut world, _, phones, _charge) = long_log(55);
    phones.iter().for_each(|phone| assert!(phone.member().publish(b"x").is_err()));
    let (message, mut published, before) = (vec![0; 200_000], 0, held(&world));
    while published == 0 {
        published += phones.iter().filter(|phone| phone.member().publish(&message).is_ok()).count();
        world.run_for(10 * MS);
    }
    assert_eq!(published, 1);
    assert!(held(&world) < before + 200_000, "{} after {before}", held(&world));
}

/// It needs 7 of its 9 s, and would need twice that beside the publishers.
#[test]
fn a_member_that_is_blamed_for_a_long_log_is_left_its_whole_path_to_catch_up() {
    let (mut world, group, phones) = room(2, |config| config.memory_budget = 100 << 20);
    let far = join_far(&mut world, &group, 10 * MS, 300_000);
    group.publish(&vec![0; BACKLOG]).unwrap();
    let _charge = world.turn(&phones[0].server, |turn| turn.charge(55 << 20));
    for _ in 0..100 {
        _ = group.publish(&[0; 12_000]);
        world.run_for(100 * MS);
    }
    assert_eq!(far.server.send_end(far.stream), None);
}

/// On an overloaded worker a publisher comes many reviews after it was woken.
#[test]
fn what_a_log_has_earned_is_offered_to_one_publisher_however_late_that_comes() {
    let (mut world, _, phones, _charge) = long_log(55);
    let message = vec![0; 100_000];
    let publish = || phones.iter().filter(|phone| phone.member().publish(&message).is_ok()).count();
    assert_eq!(publish(), 0);
    world.expect(30 * SECOND, |_| phones[1..].iter().all(|phone| phone.read_len() > 700_000));
    let admitted = publish();
    assert!((1..=4).contains(&admitted), "{admitted}");
}

#[test]
fn short_messages_pass_a_long_one_and_do_not_starve_it() {
    let (mut world, _, phones, _charge) = long_log(55);
    let (long, mut passed) = (vec![0; 250_000], 0);
    while phones[1].member().publish(&long).is_err() {
        // Each passes once for each review, which would limit a single one more than its share does.
        for phone in &phones[2..5] {
            while phone.member().publish(&[0; 2000]).is_ok() {
                passed += 2000;
            }
        }
        world.run_for(10 * MS);
    }
    assert!((150_000..300_000).contains(&passed), "{passed}");
}

/// A relay's message is all that its stream's window holds. Members that are ahead hear nothing meanwhile.
#[test]
fn a_long_message_gets_into_a_shrinking_log_once_the_slowest_member_has_been_sent_twice_its_length() {
    let (mut world, _, phones, _charge) = long_log(55);
    let (long, slowest) = (vec![0; 512 << 10], || phones[1..].iter().map(Phone::read_len).min().unwrap());
    while slowest() < 2 * long.len() {
        let before = slowest();
        world.expect(3 * SECOND, |_| slowest() > before + 50_000);
    }
    world.expect(SECOND, |_| phones[1].member().publish(&long).is_ok());
    world.expect(10 * SECOND, |_| phones[0].read_len() == long.len());
}

#[test]
fn a_room_of_only_long_messages_goes_on_while_its_log_shrinks() {
    let (mut world, _, phones, _charge) = long_log(55);
    let long = vec![0; 512 << 10];
    for _ in 0..500 {
        _ = phones[1].member().publish(&long);
        world.run_for(10 * MS);
    }
    assert!(phones[0].read_len() > 0, "the room stood still");
}

/// Not only its first message: earning each of these would take ten seconds.
#[test]
fn a_member_that_has_heard_all_never_waits_three_seconds_for_a_publisher_that_waits() {
    for (percent_held, waits_in_line) in [(55, true), (55, false), (80, true)] {
        let (mut world, group, phones, _charge) = long_log(percent_held);
        let (long, mut heard) = (vec![0; 512 << 10], (0, world.now));
        for _ in 0..1500 {
            _ = if waits_in_line { phones[1].member().publish(&long) } else { group.publish(&long) };
            world.run_for(10 * MS);
            if phones[0].read_len() > heard.0 {
                heard = (phones[0].read_len(), world.now);
            }
            assert!(world.now - heard.1 < 3 * SECOND, "the room stood still at {} bytes", heard.0);
        }
        assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0);
    }
}

#[test]
fn a_log_takes_only_what_it_has_earned_once_the_budget_is_nearly_spent() {
    let (mut world, _, phones, _charge) = long_log(95);
    for _ in 0..300 {
        assert!(phones[1].member().publish(&vec![0; 512 << 10]).is_err());
        world.run_for(10 * MS);
    }
}

#[test]
#[should_panic(expected = "the room stood still")]
fn a_room_of_only_long_messages_goes_on_once_the_budget_is_nearly_spent() {
    let (mut world, _, phones, _charge) = long_log(95);
    for _ in 0..300 {
        _ = phones[1].member().publish(&vec![0; 512 << 10]);
        world.run_for(10 * MS);
    }
    assert!(phones[0].read_len() > 0, "the room stood still");
}

#[test]
#[should_panic(expected = "the room stood still")]
fn a_room_of_only_long_messages_goes_on_past_seven_eighths_of_the_budget() {
    let (mut world, _, phones, _charge) = long_log(90);
    for _ in 0..500 {
        _ = phones[1].member().publish(&vec![0; 512 << 10]);
        world.run_for(10 * MS);
    }
    assert!(phones[0].read_len() > 0, "the room stood still");
}
