//! Rule 7: a member's one subscription, as publishers, leaves and moves race with its turns.
//!
//! Under loom a group of two is already large, so these reach the sweep as well.

use crate::scene::{Alarm, Scene, check, spawn};
use moorline_core::{Direction, Group, Member};
use std::sync::Arc;
use std::task::{Context, Waker};

const WINDOW: u32 = 32 << 10;

/// With `is_large`, a second entry is taken by a member whose stream has failed.
fn scene(window: u32, is_large: bool) -> (Scene, Group, Member, Option<Member>) {
    let mut scene = Scene::new(window);
    let group = scene.owner.partition.endpoint().group(1);
    let member = scene.writer().join(&group).unwrap();
    let other = is_large.then(|| {
        scene.turn(|turn| {
            let stream = turn.open_stream(Direction::Unidirectional).unwrap();
            let member = turn.join(stream, &turn.group(1)).unwrap();
            turn.reset(stream, 0);
            member
        })
    });
    scene.quiesce();
    (scene, group, member, other)
}

fn finish_and_read(mut scene: Scene) -> Vec<u8> {
    scene.quiesce();
    scene.owner.audit();
    scene.other.audit();
    std::mem::take(&mut scene.at_client.lock().unwrap().bytes)
}

fn two_publishers(is_large: bool) {
    let (mut scene, group, _member, _other) = scene(WINDOW, is_large);
    let publishers = [b"aa", b"bb"].map(|message| {
        let group = group.clone();
        spawn(move || group.publish(message).unwrap())
    });
    scene.owner.run();
    publishers.into_iter().for_each(|publisher| publisher.join().unwrap());
    let read = finish_and_read(scene);
    assert!(read == b"aabb" || read == b"bbaa", "{read:?}");
}

#[test]
fn messages_that_race_a_members_turn_arrive_whole_and_once() {
    check(2, || two_publishers(false));
    check(2, || two_publishers(true));
}

fn leave_races_publisher(is_large: bool) {
    let (mut scene, group, member, _other) = scene(WINDOW, is_large);
    let publisher = group.clone();
    let publisher = spawn(move || publisher.publish(b"bb").unwrap());
    group.publish(b"aa").unwrap();
    let leaver = spawn(move || member.finish());
    scene.owner.run();
    [publisher, leaver].into_iter().for_each(|thread| thread.join().unwrap());
    scene.quiesce();
    assert_eq!((group.members(), scene.at_client.lock().unwrap().fins), (0, 1));
    let read = finish_and_read(scene);
    assert!([&b"aa"[..], b"aabb", b"bbaa"].contains(&&read[..]), "{read:?}");
}

#[test]
fn a_fin_follows_all_that_was_published_before_the_member_left() {
    check(2, || leave_races_publisher(false));
    check(2, || leave_races_publisher(true));
}

#[test]
fn a_close_that_overtakes_a_publishers_wake_up_still_delivers_the_fin() {
    check(2, || {
        let (mut scene, group, member, _) = scene(WINDOW, false);
        let publisher = spawn(move || group.publish(b"aa").unwrap());
        member.finish();
        scene.connection.close(0, "").unwrap();
        scene.owner.run();
        publisher.join().unwrap();
        scene.quiesce();
        assert_eq!(scene.at_client.lock().unwrap().fins, 1);
    });
}

fn move_races_publisher(is_large: bool) {
    let (mut scene, group, _member, _other) = scene(WINDOW, is_large);
    scene.connection.move_to(1).unwrap();
    let publisher = spawn(move || [b"aa", b"bb"].into_iter().for_each(|message| group.publish(message).unwrap()));
    scene.owner.run();
    scene.other.run();
    publisher.join().unwrap();
    scene.owner.run();
    scene.owner.send_to(&mut scene.client);
    std::mem::swap(&mut scene.owner, &mut scene.other);
    assert_eq!(finish_and_read(scene), b"aabb");
}

#[test]
fn a_member_that_moves_misses_nothing() {
    check(2, || move_races_publisher(false));
    check(2, || move_races_publisher(true));
}

#[test]
fn a_publisher_that_finds_the_log_full_is_woken_when_the_laggard_goes() {
    check(3, || {
        let (mut scene, group, member, _) = scene(100, false);
        while group.publish(&[0; 64 << 10]).is_ok() {}
        let leaver = spawn(move || {
            member.reset(0);
            scene.owner.run();
            scene
        });
        let alarm = Arc::<Alarm>::default();
        let waker = Waker::from(alarm.clone());
        while group.poll_publish_or_wait(&mut Context::from_waker(&waker), b"x").is_pending() {
            alarm.wait();
        }
        leaver.join().unwrap();
    });
}
