//! Members that fall behind: who is woken, who is reset, and who is spared.

use crate::harness::*;
use crate::room::*;
use moorline_core::{Group, SendError};
use moorline_sim::world::Bottleneck;
use std::task::{Context, Waker};

const OVERFLOWED: Option<Result<(), SendError>> = Some(Err(SendError::Overflow));

#[test]
fn a_member_that_stops_reading_and_then_moves_is_reset() {
    for size in SIZES {
        let (mut world, group, phones) = room(size, |_| {});
        let deaf = &phones[0];
        deaf.client.log().paused = true;
        group.publish(&[0; 100_000]).unwrap();
        world.run_for(SECOND);
        deaf.server.connection.move_to(1).unwrap();
        world.run_for(SECOND);
        group.publish(&[0; BOUND]).unwrap();
        world.expect(4 * SECOND, |_| deaf.server.send_end(deaf.stream) == OVERFLOWED);
        assert_eq!(group.members(), size - 1);
    }
}

#[test]
fn members_that_join_during_a_sweep_take_nobodys_turn() {
    let (mut world, group, mut phones) = room(80, |_| {});
    // A sweep begins where the last one stopped, which after a join is not at the first member.
    for sent in 1..=3 {
        let (group, ends) = (group.clone(), (phones[0].client.clone(), phones[0].server.clone()));
        let joined = world.turn(&phones[0].server, move |turn| {
            group.publish(b"x").unwrap();
            [(); 10].map(|()| turn.open_stream(Unidirectional).map(|it| (it, turn.join(it, &group).ok())).unwrap())
        });
        world.run_for(RTT);
        assert_eq!(phones[..80].iter().filter(|phone| phone.read_len() != sent).count(), 0, "message {sent}");
        phones.extend(joined.map(|(stream, member)| Phone {
            client: ends.0.clone(),
            server: ends.1.clone(),
            stream,
            member,
        }));
    }
}

#[test]
fn a_member_is_not_reset_for_its_own_messages() {
    for size in SIZES {
        let (mut world, group, mut phones) = room(size, |_| {});
        phones[0].client.log().paused = true;
        group.publish(&pattern(40_000)).unwrap();
        for _ in 0..50 {
            world.run_for(5 * RTT);
            phones[0].member().publish(&[0; 20_000]).unwrap();
        }
        phones[0].member.take().unwrap().finish();
        world.resume(&phones[0].client, phones[0].stream);
        world.expect_whole(SECOND, &phones[0].client, phones[0].stream, 40_000);
    }
}

#[test]
fn a_member_that_has_left_is_reset_for_later_messages_only_once_they_fill_the_log() {
    for (messages, end) in [(60, Some(Ok(()))), (200, OVERFLOWED)] {
        let (mut world, group, mut phones) = room(3, |_| {});
        phones[0].client.log().paused = true;
        group.publish(&pattern(100_000)).unwrap();
        phones[0].member.take().unwrap().finish();
        for _ in 0..messages {
            world.run_for(5 * RTT);
            while group.publish(&[0; 100_000]).is_err() {
                world.run_for(RTT);
            }
        }
        world.resume(&phones[0].client, phones[0].stream);
        world.run_for(SECOND);
        assert_eq!(phones[0].server.send_end(phones[0].stream), end);
        assert_eq!(phones[1].read_len(), (messages + 1) * 100_000);
    }
}

/// A member behind a link of its own.
pub fn join_far(world: &mut World, group: &Group, one_way: Micros, bytes_per_s: u64) -> Phone {
    let host = world.add_client(|_| {});
    let (address, mut link) = (world[host].address, Bottleneck::new(bytes_per_s, bytes_per_s as usize / 10));
    world.set_link(move |datagram| match datagram.to == address {
        true => link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, |it| Fate::Delay(it + 2 * one_way)),
        false => Fate::Pass,
    });
    let client = world.dial_with(host, world[SERVER].address, world.client_tls());
    world.run_for(2 * SECOND);
    let server = world[SERVER].accepted().pop().unwrap();
    Phone::join(world, (client, server), group)
}

#[test]
fn memory_pressure_does_not_cut_the_time_that_a_slow_path_has() {
    let (mut world, group, phones) = room(1, |config| config.memory_budget = 64 << 20);
    let far = join_far(&mut world, &group, 100 * MS, 10_000_000);
    let _charge = world.turn(&phones[0].server, |turn| turn.charge(34 << 20));
    group.publish(&pattern(500_000)).unwrap();
    world.expect(4 * SECOND, |_| far.read_len() == 500_000);
}

#[test]
fn a_member_that_catches_up_on_the_lag_that_our_pause_made_is_not_reset() {
    for size in [2, 70] {
        let (mut world, group, _phones) = room(size, |_| {});
        let far = join_far(&mut world, &group, 30 * MS, 1_000_000);
        for beat in 0..400 {
            world[SERVER].paused = (20..170).contains(&beat);
            group.publish(&[0; 40_000]).unwrap();
            world.run_for(100 * MS);
        }
        world.expect(SECOND, |_| far.read_len() == 400 * 40_000);
    }
}

#[test]
fn a_member_that_does_not_catch_up_on_such_a_lag_is_reset() {
    let (mut world, group, _phones) = room(2, |_| {});
    let far = join_far(&mut world, &group, 30 * MS, 200_000);
    for beat in 0..300 {
        world[SERVER].paused = (20..170).contains(&beat);
        group.publish(&[0; 40_000]).unwrap();
        world.run_for(100 * MS);
    }
    assert_eq!(far.server.send_end(far.stream), OVERFLOWED);
}

#[test]
fn a_burst_does_not_reset_a_reader_whose_credit_is_on_its_way() {
    let (mut world, _, phones) = room(3, |config| config.transport.stream_window_max = 32 << 10);
    phones[0].member().publish(&[0; 100_000]).unwrap();
    world.run_for(RTT + MS);
    for _ in 0..3 {
        phones[0].member().publish(&[0; BOUND / 2]).unwrap();
        world.run_for(MS);
    }
    phones[0].member().publish(b"x").unwrap();
    world.expect(2 * SECOND, |_| phones[1].read_len() == 100_001 + 3 * BOUND / 2);
}

#[test]
fn a_publisher_that_was_woken_gets_in_once_although_another_has_filled_the_log_again() {
    let (mut world, group, phones) = room(2, |_| {});
    let (member, context) = (phones[0].member(), &mut Context::from_waker(Waker::noop()));
    let fill = || while group.publish(&[0; 1 << 20]).is_ok() {};
    fill();
    assert!(member.publish(b"quiet").is_err() && group.poll_publish_or_wait(context, b"quiet").is_pending());
    world.run_for(10 * RTT);
    fill();
    assert!(member.publish(b"quiet").is_ok() && group.poll_publish_or_wait(context, b"quiet").is_ready());
    assert!(member.publish(b"again").is_err() && group.poll_publish_or_wait(context, b"again").is_pending());
}

/// Rooms of one member each, which is sent 200 KB, on a budget for a fifth of that. Returns the world, and the members.
fn many_rooms(is_deaf: bool) -> (World, Vec<(Group, Phone)>) {
    const ROOMS: u64 = 100;
    let mut world = World::pair(|config| config.memory_budget = ROOMS * 40_000);
    world.recording = false;
    let join = |name| {
        let (group, ends) = (world[SERVER].endpoint.group(name), world.connect());
        ends.0.log().paused = is_deaf;
        let phone = Phone::join(&mut world, ends, &group);
        (group, phone)
    };
    let rooms: Vec<_> = (0..ROOMS).map(join).collect();
    for _ in 0..40 {
        rooms.iter().for_each(|(group, _)| _ = group.publish(&[0; 5_000]));
        world.run_for(2 * RTT);
        assert!(held(&world) as u64 <= ROOMS * 40_000 * 5 / 4, "{}", held(&world));
    }
    (world, rooms)
}

#[test]
fn members_that_have_stopped_within_their_bound_cannot_keep_incoming_connections_out() {
    let (mut world, rooms) = many_rooms(true);
    world.run_for(6 * SECOND);
    let newcomer = world.dial();
    world.expect(SECOND, |_| newcomer.log().confirmed);
    assert!(rooms.iter().any(|(_, phone)| phone.server.send_end(phone.stream) == OVERFLOWED));

    let (world, rooms) = many_rooms(false);
    assert!(rooms.iter().all(|(_, phone)| phone.read_len() == 200_000));
    assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0);
}

#[test]
fn a_log_that_filled_before_memory_was_short_goes_once_it_is() {
    let (mut world, group, phones) = room(2, |config| config.memory_budget = 10 << 20);
    phones[0].client.log().paused = true;
    group.publish(&[0; 200_000]).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!(group.members(), 2);
    let _charge = world.turn(&phones[1].server, |turn| turn.charge(7 << 20));
    world.expect(20 * SECOND, |_| phones[0].server.send_end(phones[0].stream) == OVERFLOWED);
    assert_eq!(group.members(), 1);
}

#[test]
fn a_short_broadcast_takes_memory_once_and_keeps_nobody_out() {
    let (mut world, group, phones) = room(200, |config| config.memory_budget = 2 << 20);
    world.one_way = 100 * MS;
    group.publish(&[0; 10_000]).unwrap();
    world.run_for(20 * MS);
    assert!(held(&world) < 500_000, "{}", held(&world));
    world.expect(SECOND, |_| phones.iter().all(|phone| phone.read_len() == 10_000));
}

#[test]
fn a_slow_member_that_keeps_a_short_log_full_is_reset_although_the_pressure_comes_and_goes() {
    let (mut world, group, phones) = room(2, |config| {
        (config.memory_budget, config.transport.stream_window, config.transport.stream_window_max) =
            (100 << 20, 4000, 4000)
    });
    let _base = world.turn(&phones[1].server, |turn| turn.charge(70 << 20));
    for beat in 0..120 {
        let _more = (beat % 10 > 0).then(|| world.turn(&phones[1].server, |turn| turn.charge(10 << 20)));
        if beat % 5 == 0 {
            world.resume(&phones[0].client, phones[0].stream);
        }
        phones[0].client.log().paused = true;
        _ = group.publish(&[0; 4000]);
        world.run_for(100 * MS);
    }
    assert_eq!((phones[0].server.send_end(phones[0].stream), group.members()), (OVERFLOWED, 1));
}

#[test]
fn a_small_group_waits_for_a_members_credit_for_under_two_seconds() {
    let (mut world, group, phones) = room(3, |_| {});
    let deaf = &phones[0];
    deaf.client.log().paused = true;
    for _ in 0..100 {
        group.publish(&[0; 10_000]).unwrap();
        world.run_for(MS);
    }
    world.expect(2 * SECOND, |_| deaf.server.send_end(deaf.stream) == OVERFLOWED);
    assert_eq!(group.members(), 2);
}

/// Its share of the memory lets 16 KiB be in flight to it, which is less than the room says in its round trip.
#[test]
fn an_eager_member_on_a_long_path_is_not_reset_for_the_pace_that_our_budget_sets() {
    let (mut world, group, phones) = room(4, |config| config.memory_budget = 100 << 20);
    let far = join_far(&mut world, &group, 50 * MS, 10_000_000);
    far.server.connection.move_to(0).unwrap();
    let _charge = world.turn(&phones[0].server, |turn| turn.charge(80 << 20));
    let mut published = 0;
    for _ in 0..1500 {
        published += 20_000 * phones.iter().filter(|phone| phone.member().publish(&[0; 20_000]).is_ok()).count();
        world.run_for(20 * MS);
    }
    assert_eq!(far.server.send_end(far.stream), None, "the eager member was reset");
    world.expect(2 * SECOND, |_| far.read_len() == published);
}

#[test]
fn a_member_whose_own_path_is_slower_than_that_is_still_reset() {
    let (mut world, group, phones) = room(2, |config| config.memory_budget = 100 << 20);
    let far = join_far(&mut world, &group, 50 * MS, 40_000);
    far.server.connection.move_to(0).unwrap();
    let _charge = world.turn(&phones[0].server, |turn| turn.charge(80 << 20));
    for _ in 0..600 {
        _ = group.publish(&[0; 5000]);
        world.run_for(20 * MS);
    }
    assert_eq!(far.server.send_end(far.stream), OVERFLOWED);
}

/// Its link could not carry the room either, but its window is larger than its share of the memory.
#[test]
fn a_far_member_does_not_hold_its_room_back_for_good_while_memory_is_short() {
    let (mut world, group, phones) = room(4, |config| config.memory_budget = 100 << 20);
    let far = join_far(&mut world, &group, 100 * MS, 200_000);
    far.server.connection.move_to(0).unwrap();
    let _charge = world.turn(&phones[0].server, |turn| turn.charge(80 << 20));
    let mut witnessed = [0; 3];
    for read in &mut witnessed {
        for _ in 0..750 {
            phones[1..].iter().for_each(|phone| _ = phone.member().publish(&[0; 20_000]));
            world.run_for(20 * MS);
        }
        *read = phones[0].read_len();
    }
    assert!(witnessed[2] - witnessed[1] > 5_000_000, "{witnessed:?}");
}

/// A room says 500 KB a second for 20 s, which is 50 KB or more in each round trip of one member.
fn keeps_up(budget: u64, percent_held: u64, one_way: Micros) {
    let (mut world, group, phones) = room(2, |config| config.memory_budget = budget);
    let far = join_far(&mut world, &group, one_way, 10_000_000);
    far.server.connection.move_to(0).unwrap();
    let _charge = world.turn(&phones[0].server, move |turn| turn.charge((budget / 100 * percent_held) as usize));
    let mut published = 0;
    for beat in 1..=4000 {
        while published < beat * 2500 && group.publish(&[0; 2500]).is_ok() {
            published += 2500;
        }
        world.run_for(5 * MS);
        assert!(held(&world) as u64 <= budget / 16 * 15);
    }
    assert_eq!(far.server.send_end(far.stream), None, "the eager member was reset with {percent_held}% held");
    assert_eq!(published, 4000 * 2500, "it held its room up");
    world.expect(2 * SECOND, |_| far.read_len() == published);
}

#[test]
fn a_far_member_keeps_up_with_its_room_although_charges_leave_senders_nothing() {
    for percent_held in [60, 70, 80, 90] {
        [50 * MS, 100 * MS].into_iter().for_each(|one_way| keeps_up(100 << 20, percent_held, one_way));
    }
}

#[test]
fn an_eager_member_that_needs_a_tenth_of_the_budget_in_flight_is_not_reset() {
    keeps_up(1 << 20, 60, 100 * MS);
}

/// Nothing can send it more than one window in a round trip, and it gives credit for half a window at a time.
#[test]
fn a_member_keeps_up_with_two_fifths_of_its_window_in_each_round_trip_and_is_reset_at_more_than_all() {
    const WINDOW: u64 = 32 << 10;
    for (per_round_trip, end) in [(WINDOW * 4 / 10, None), (WINDOW * 11 / 10, OVERFLOWED)] {
        let (mut world, group, _phones) = room(1, |_| {});
        let host = world.add_client(|setup| setup.config.transport.stream_window_max = WINDOW as u32);
        let client = world.dial_with(host, world[SERVER].address, world.client_tls());
        world.run_for(SECOND);
        let server = world[SERVER].accepted().pop().unwrap();
        let narrow = Phone::join(&mut world, (client, server), &group);
        world.recording = false;
        for _ in 0..10 * SECOND / RTT * 4 {
            group.publish(&vec![0; per_round_trip as usize / 4]).unwrap();
            world.run_for(RTT / 4);
        }
        assert_eq!(narrow.server.send_end(narrow.stream), end);
    }
}

/// With credit for halves, a sender whose bursts end just past one gets no more than that in a round trip.
#[test]
fn a_wide_window_that_cannot_grow_gives_credit_for_each_quarter() {
    let fixed = |it: &mut moorline_core::EndpointConfig| {
        (it.transport.stream_window, it.transport.stream_window_max) = (128_000, 128_000)
    };
    let (mut world, raw, _server) = World::with_raw_client(fixed, |_| {});
    for (burst, next) in [(0..64_000, 192_000), (64_000..96_000, 224_000)] {
        for offset in burst.step_by(1000) {
            world[raw].send(&[Frame::Stream { stream: client_stream(0), offset, data: &[0; 1000], fin: false }]);
        }
        world.run_for(RTT);
        assert!(world[raw].has_received(|frame| matches!(frame, Frame::MaxStreamData { limit, .. } if limit == next)));
    }
}

/// One phone that is alone in so many rooms, each of which has had one message. Together they keep newcomers out.
fn pinned_logs(rooms: u64, window: u32, len: usize) -> (World, Vec<Phone>) {
    let mut world = World::pair(|config| {
        config.memory_budget = rooms * len as u64;
        (config.transport.stream_window, config.transport.stream_window_max) = (window, window);
    });
    world.recording = false;
    let ends = world.connect();
    ends.0.log().paused = true;
    let join = |name| {
        let group = world[SERVER].endpoint.group(name);
        let phone = Phone::join(&mut world, ends.clone(), &group);
        group.publish(&vec![0; len]).unwrap();
        phone
    };
    let phones = (0..rooms).map(join).collect();
    world.run_for(2 * RTT);
    assert!(held(&world) as u64 > rooms * len as u64 * 3 / 4);
    (world, phones)
}

#[test]
fn a_listener_that_trails_nobody_and_hardly_reads_cannot_keep_incoming_connections_out() {
    let (mut world, phones) = pinned_logs(8, 100, 2 << 20);
    for _ in 0..100 {
        phones.iter().for_each(|phone| world.resume(&phone.client, phone.stream));
        world.run_for(50 * MS);
    }
    let newcomer = world.dial();
    world.expect(SECOND, |_| newcomer.log().confirmed);
}

#[test]
fn nor_can_one_that_keeps_a_segment_in_each_of_many_rooms_for_a_few_bytes() {
    let (mut world, _phones) = pinned_logs(60, 16_000, 16_900);
    world.run_for(8 * SECOND);
    let newcomer = world.dial();
    world.expect(SECOND, |_| newcomer.log().confirmed);
}

#[test]
fn our_pauses_give_no_more_time_to_a_member_that_had_stopped_before_them() {
    let (mut world, group, phones) = room(80, |_| {});
    phones[0].client.log().paused = true;
    group.publish(&[0; 100_000]).unwrap();
    world.run_for(2 * SECOND);
    group.publish(&[0; BOUND]).unwrap();
    for _ in 0..8 {
        world.run_for(SECOND / 2);
        world[SERVER].paused = true;
        world.run_for(SECOND);
        world[SERVER].paused = false;
    }
    assert_eq!((phones[0].server.send_end(phones[0].stream), group.members()), (OVERFLOWED, 79));
}

/// The search for such groups comes to each at another time.
#[test]
fn a_member_that_stops_while_memory_is_short_has_three_seconds_whenever_that_is() {
    for start in 0..6 {
        let (mut world, group, phones) = room(2, |config| config.memory_budget = 100 << 20);
        let _charge = world.turn(&phones[1].server, |turn| turn.charge(65 << 20));
        world.run_for(start * 400 * MS);
        phones[0].client.log().paused = true;
        group.publish(&[0; 100_000]).unwrap();
        world.expect(3400 * MS, |_| phones[0].server.send_end(phones[0].stream) == OVERFLOWED);
    }
}

#[test]
fn a_member_that_trails_for_its_whole_time_is_reset_although_it_is_catching_up() {
    let (mut world, group, _phones) = room(2, |_| {});
    let far = join_far(&mut world, &group, 10 * MS, 150_000);
    group.publish(&vec![0; 3 << 20]).unwrap();
    world.expect(11 * SECOND, |_| far.server.send_end(far.stream) == OVERFLOWED);
}

#[test]
fn a_member_that_reads_and_trails_nobody_is_not_reset_while_newcomers_get_in() {
    let (mut world, group, _) = room(0, |config| config.memory_budget = 100 << 20);
    let far = join_far(&mut world, &group, 10 * MS, 40_000);
    group.publish(&vec![0; 8 << 20]).unwrap();
    let _charge = world.turn(&far.server, |turn| turn.charge(60 << 20));
    world.run_for(20 * SECOND);
    assert_eq!(far.server.send_end(far.stream), None);
}

/// The room says nine tenths of its window in each round trip.
#[test]
#[should_panic(expected = "a prompt reader was reset")]
fn a_member_that_reads_at_once_keeps_up_with_a_room_that_its_window_can_carry() {
    let (mut world, group, _phones) = room(2, |_| {});
    let host = world.add_client(|it| it.config.transport.stream_window_max = 128 << 10);
    let address = world[host].address;
    world.set_link(move |datagram| if datagram.to == address { Fate::Delay(600 * MS - RTT) } else { Fate::Pass });
    let client = world.dial_with(host, world[SERVER].address, world.client_tls());
    world.run_for(2 * SECOND);
    let server = world[SERVER].accepted().pop().unwrap();
    let far = Phone::join(&mut world, (client, server), &group);
    for beat in 0..900 {
        group.publish(&vec![0; 19_600.min(100 * beat)]).unwrap();
        world.run_for(100 * MS);
    }
    assert!(far.server.send_end(far.stream) != OVERFLOWED, "a prompt reader was reset");
}
