//! What a member's close must not lose, nor be blamed for.

use crate::stage::{STREAM, Stage};
use moorline_core::ConnectionError;
use moorline_sim::world::{MS, SECOND};

#[test]
fn a_queued_close_follows_what_the_handler_publishes_for_an_earlier_message() {
    for spans_cluster in [false, true] {
        let mut stage = Stage::new();
        let player = stage.connect(1);
        let group = if spans_cluster { stage.group(1) } else { stage.endpoint(1).local_group(7) };
        player.join(group.clone());
        stage.run(300 * MS);
        player.cue(move |_, ends| {
            group.publish(b"result").unwrap();
            ends.member.take().unwrap().finish();
        });
        player.server().close(0, "").unwrap();
        stage.run(SECOND);
        assert_eq!((&*player.heard(), player.ending()), ("result", Some(Ok(()))));
    }
}

#[test]
fn a_close_is_delivered_to_a_phone_that_has_stopped_its_stream_only_if_the_room_had_nothing_for_it() {
    for has_result in [false, true] {
        let mut stage = Stage::new();
        let player = stage.member(1);
        stage.group(1).publish(b"hello").unwrap();
        stage.run(100 * MS);
        player.phone().run(|turn| turn.stop(STREAM, 0)).unwrap();
        stage.run(100 * MS);
        if has_result {
            stage.group(1).publish(b"result").unwrap();
        }
        player.close();
        stage.run(SECOND);
        assert_eq!(player.ends().closed, Some(ConnectionError::Closed { delivered: !has_result }));
    }
}

#[test]
#[should_panic(expected = "it heard the future")]
fn a_closed_member_gets_nothing_that_another_gateway_publishes_afterwards() {
    let mut stage = Stage::new();
    let player = stage.member(1);
    stage.isolate(1);
    player.close();
    stage.run(100 * MS);
    stage.group(0).publish(b"secret").unwrap();
    stage.run(50 * MS);
    stage.heal();
    stage.run(2 * SECOND);
    assert_eq!(player.heard(), "", "it heard the future");
}
