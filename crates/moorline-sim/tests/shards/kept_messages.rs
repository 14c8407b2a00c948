//! Time never drops a message that a gateway has accepted.

use crate::stage::Stage;
use moorline_core::{Metric, Publisher, SendError};
use moorline_sim::world::{MS, SECOND};
use std::task::{Context, Poll, Waker};

fn outcome(publisher: &mut Publisher) -> Poll<Result<(), SendError>> {
    publisher.poll_confirmed(&mut Context::from_waker(Waker::noop()))
}

#[test]
fn all_that_is_published_in_a_cut_of_minutes_arrives_once_and_in_order() {
    for fault in [Stage::cut, Stage::isolate] {
        let mut stage = Stage::new();
        let (talker, listener, mut said) = (stage.member(1), stage.member(2), String::new());
        fault(&stage, 1);
        for number in 0..26 {
            said += &format!("{number} ");
            assert!(talker.say(format!("{number} ").as_bytes()));
            stage.run(5 * SECOND);
        }
        assert!(!stage.site.cluster(stage.gateways[1]).has_confirmed_all() || listener.heard() == said);
        stage.heal();
        stage.run(10 * SECOND);
        assert_eq!((listener.heard(), stage.count(Metric::ClusterMessagesLost)), (said, 0));
    }
}

#[test]
fn a_message_whose_answer_was_cut_off_for_minutes_is_not_repeated() {
    let mut stage = Stage::new();
    let (listener, mut publisher) = (stage.member(2), stage.group(1).publisher());
    stage.run(SECOND);
    stage.site.wires.borrow_mut().cut_one_way(&[stage.gateways[0], stage.gateways[2]], &stage.gateways[1..2]);
    publisher.publish(b"once").unwrap();
    for _ in 0..200 {
        stage.run(SECOND);
        stage.group(2).publish(b".").unwrap();
    }
    stage.heal();
    stage.run(10 * SECOND);
    assert_eq!((&*listener.heard().replace('.', ""), outcome(&mut publisher)), ("once", Poll::Ready(Ok(()))));
}

#[test]
fn a_game_server_that_is_alone_in_its_room_is_confirmed_after_a_long_cut() {
    let mut stage = Stage::new();
    let mut publisher = stage.group(1).publisher();
    stage.run(SECOND);
    stage.isolate(1);
    publisher.publish(b"kept").unwrap();
    stage.run(70 * SECOND);
    stage.heal();
    stage.run(10 * SECOND);
    assert_eq!((outcome(&mut publisher), stage.count(Metric::ClusterMessagesOrdered)), (Poll::Ready(Ok(())), 1));
}

#[test]
fn a_shutdown_ends_the_wait_for_a_confirmation_and_nothing_is_accepted_after_it() {
    let mut stage = Stage::new();
    let mut publisher = stage.group(1).publisher();
    stage.run(SECOND);
    stage.isolate(1);
    publisher.publish(b"early").unwrap();
    stage.endpoint(1).shut_down();
    stage.run(100 * MS);
    assert_eq!(outcome(&mut publisher), Poll::Ready(Err(SendError::GroupLost)));
    assert!(publisher.publish(b"late").is_err() && stage.group(1).publish(b"late").is_err());
    let waited = publisher.poll_publish_or_wait(&mut Context::from_waker(Waker::noop()), b"late");
    assert_eq!(waited, Poll::Ready(Err(SendError::GroupLost)));
}
