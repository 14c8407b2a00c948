//! How homes and keepers do it, and their known issues. The other files have the promises, which hold on the shards too.

use crate::long_messages::{LEN, hear_beside_a_long_message};
use crate::moved_members::come_back_from_a_paused_target;
use crate::one_queue::{join_after_a_confirmation, move_from_a_gateway_that_goes_out};
use crate::slow_members::{Speaker, TOO_SLOW, reader};
use crate::stage::{Player, Stage};
use moorline_core::{Metric, ReadError};
use moorline_sim::cluster::Site;
use moorline_sim::world::{MS, SECOND};

#[test]
#[should_panic(expected = "it heard the past")]
fn a_member_gets_nothing_that_another_gateway_had_confirmed_before_it_joined() {
    join_after_a_confirmation();
}

#[test]
fn a_member_that_comes_back_again_and_again_does_not_multiply_its_unconfirmed_messages() {
    let mut stage = Stage::new();
    let (mover, listener) = (stage.member(1), stage.member(2));
    stage.pause_home(true);
    assert!(mover.say(&[b'.'; 50_000]));
    for target in [2, 1].repeat(6) {
        mover.cue(move |turn, _| turn.move_to_gateway(target));
        stage.run(50 * MS);
    }
    let held = stage.count(Metric::ClusterUnconfirmedBytes);
    assert!(stage.count(Metric::ClusterMovesAdopted) >= 2 && held < 4 * 50_000, "{held}");
    stage.pause_home(false);
    stage.run(SECOND);
    assert_eq!((listener.heard().len(), mover.ending()), (50_000, None));
}

#[test]
fn a_target_with_no_home_owes_nothing_for_a_silent_members_forerunners() {
    let mut stage = Stage::new();
    let (mover, neighbour) = (stage.member(1), stage.member(1));
    stage.pause_home(true);
    neighbour.finish();
    mover.cue(|turn, _| turn.move_to_gateway(2));
    stage.run(300 * MS);
    assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
    stage.isolate(1);
    stage.run(15 * SECOND);
    assert!(stage.site.cluster(stage.gateways[2]).has_confirmed_all());
}

/// The source stays in and has no home, or is cut off for good.
#[test]
fn a_fin_and_a_close_follow_a_neighbours_message_that_its_gateway_cannot_deliver() {
    let close: fn(&Player) = |mover| mover.cue(|turn, _| turn.close(0, ""));
    for (is_isolated, wait, end) in [false, true].into_iter().flat_map(|is_isolated| {
        [0, 4].into_iter().flat_map(move |wait| [close, Player::finish].map(|end| (is_isolated, wait, end)))
    }) {
        let mut stage = Stage::new();
        // Its packets come through gateway 2.
        let (listener, mover) = (stage.member(0), stage.member(2));
        mover.cue(|turn, _| turn.move_to_gateway(1));
        stage.run(300 * MS);
        stage.cut(1);
        stage.group(1).publish(b"1").unwrap();
        mover.cue(|turn, _| turn.move_to_gateway(2));
        stage.run(300 * MS);
        assert_eq!(stage.count(Metric::ClusterMovesAdopted), 2);
        if is_isolated {
            stage.isolate(1);
        }
        stage.run(wait * SECOND);
        end(&mover);
        stage.run(8 * SECOND);
        assert_eq!(mover.heard(), "1");
        stage.heal();
        stage.run(5 * SECOND);
        assert_eq!(listener.heard(), "1");
    }
}

#[test]
#[should_panic(expected = "it has overtaken")]
fn nor_does_it_pass_a_backlog_that_is_too_long_to_take_along() {
    move_from_a_gateway_that_goes_out(&"1".repeat(20_000));
}

#[test]
fn a_member_that_moves_to_a_newcomers_gateway_goes_on_hearing_its_rooms_backlog() {
    let mut stage = Stage::new();
    let (mover, _far) = (stage.member(0), stage.member(2));
    assert!(stage.site.cluster(stage.gateways[2]).logs_kept().is_empty(), "a keeper would hold up the first too");
    // The room goes at the pace of gateway 2, whose acks are late, and one message at a time.
    stage.occupy(0, 55);
    stage.site.wires.borrow_mut().faults.insert((stage.gateways[2], stage.gateways[0]), Some(600 * MS));
    (0..10).for_each(|_| stage.group(0).publisher().publish(&[b'.'; 60_000]).unwrap());
    stage.run(10 * MS);
    (0..5).for_each(|_| stage.group(1).publisher().publish(&[b'.'; 60_000]).unwrap());
    stage.run(50 * MS);
    mover.cue(|turn, _| turn.move_to_gateway(1));
    stage.run(100 * MS);
    let before = mover.heard().len();
    assert_eq!((stage.count(Metric::ClusterMovesAdopted), before), (1, 60_000));
    assert!(stage.site.run_until(10 * SECOND, |_| mover.heard().len() > before).unwrap());
    stage.run(100 * MS);
    assert_eq!(mover.heard().len(), 2 * 60_000, "it heard nothing until the whole backlog had passed");
    stage.run(10 * SECOND);
    assert_eq!(mover.heard().len(), 15 * 60_000);
}

#[test]
fn a_room_does_not_wait_for_a_member_whose_move_has_no_answer() {
    assert_eq!(come_back_from_a_paused_target(60_000).1, Some(Err(ReadError::Reset(3))));
}

#[test]
#[should_panic(expected = "it has had code 3")]
fn a_member_whose_move_has_no_answer_keeps_its_place_in_a_loud_room() {
    assert_eq!(come_back_from_a_paused_target(60_000).1, None, "it has had code 3");
}

/// A sibling was cut off from the old process. If it told the new one so, the correction would wait behind the message.
#[test]
fn a_member_of_a_gateway_that_has_just_restarted_waits_behind_it() {
    for phase in 0..5 {
        let mut stage = Stage::new();
        let (view, restarted) = (stage.site.view(stage.gateways[0]).unwrap(), stage.gateways[2]);
        let new_room = (0..).find(|&room| view.home(room) == 2).unwrap();
        stage.member(2);
        stage.run(phase * 200 * MS);
        stage.endpoint(2).shut_down();
        stage.run(5 * MS);
        stage.restart(2);
        assert!(stage.site.run_until(3 * SECOND, |site| site.view(restarted).is_some()).unwrap());
        stage.member(2);
        stage.site.wires.borrow_mut().faults.insert((stage.gateways[0], restarted), Some(400 * MS));
        stage.group(0).publish(&vec![0; LEN as usize]).unwrap();
        let has_begun = |site: &Site| site.world[restarted].count(Metric::BytesReceived) > 100_000;
        assert!(stage.site.run_until(10 * SECOND, has_begun).unwrap());
        let [talker, listener] = [(); 2].map(|()| stage.connect(2));
        [&talker, &listener].into_iter().for_each(|it| it.join(stage.endpoint(2).cluster_group(new_room)));
        stage.run(10 * MS);
        assert!(talker.say(b"hello"));
        stage.run(4 * SECOND);
        assert_eq!((listener.heard().as_str(), listener.ending()), ("", None), "in phase {phase}");
        stage.heal();
        assert!(stage.site.run_until(30 * SECOND, |_| listener.heard() == "hello").unwrap());
    }
}

#[test]
#[should_panic(expected = "the other room stood still")]
fn another_room_on_its_link_goes_on() {
    hear_beside_a_long_message(2 * SECOND);
}

#[test]
fn a_member_that_trails_one_on_another_gateway_is_reset_but_not_for_a_game_server() {
    for (has_company, ending) in [(false, None), (true, TOO_SLOW)] {
        let mut stage = Stage::new();
        let (slow, _quick) = (reader(&mut stage, 1, 200_000), has_company.then(|| stage.member(0)));
        Speaker::default().speak(&mut stage, 500_000, 8 * SECOND);
        assert_eq!(slow.ending(), ending);
    }
}

#[test]
fn a_member_that_trails_is_reset_although_its_home_tells_nothing_of_the_others() {
    let mut stage = Stage::with_home_on_last_release(true);
    let (slow, quick) = (reader(&mut stage, 1, 200_000), stage.member(2));
    Speaker::default().speak(&mut stage, 500_000, 8 * SECOND);
    assert_eq!((slow.ending(), quick.ending()), (TOO_SLOW, None));
}

#[test]
fn a_hall_waits_three_seconds_for_credit_wherever_its_members_are() {
    for (others, gateway, ending) in [(64, 1, None), (64, 0, None), (3, 0, TOO_SLOW)] {
        let (mut stage, mut speaker) = (Stage::new(), Speaker::default());
        let _others = Vec::from_iter((0..others).map(|_| stage.member(gateway)));
        let member = reader(&mut stage, 1, 0);
        speaker.speak(&mut stage, 500_000, 2200 * MS);
        member.ends().pace = None;
        speaker.speak(&mut stage, 500_000, 500 * MS);
        assert_eq!(member.ending(), ending, "{others} on {gateway}");
    }
}
