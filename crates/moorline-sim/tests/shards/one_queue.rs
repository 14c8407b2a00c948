//! A gateway's publications go in one order, and a FIN or a close follows all that came before it.

use crate::stage::{Player, STREAM, Stage};
use moorline_core::{ConnectionError, Metric, Publisher};
use moorline_sim::world::{MS, SECOND};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

#[test]
fn one_tasks_messages_keep_their_order_whoever_publishes_them_and_its_fin_follows_all() {
    let mut stage = Stage::new();
    let (winner, listener) = (stage.member(1), stage.member(2));
    for (own, result) in [(b"0", b"1"), (b"2", b"3")] {
        assert!(winner.say(own));
        stage.group(1).publish(result).unwrap();
    }
    winner.finish();
    stage.run(SECOND);
    assert_eq!((&*listener.heard(), &*winner.heard(), winner.ending()), ("0123", "13", Some(Ok(()))));
}

#[test]
fn a_fin_follows_what_a_neighbour_said_before_it_although_both_are_sent_again() {
    let mut stage = Stage::new();
    let (leaver, talker) = (stage.member(1), stage.member(1));
    stage.cut(1);
    assert!(talker.say(b"hello"));
    stage.run(2 * SECOND);
    leaver.finish();
    stage.run(1200 * MS);
    stage.heal();
    stage.run(3 * SECOND);
    assert_eq!((&*leaver.heard(), leaver.ending()), ("hello", Some(Ok(()))));
}

#[test]
fn a_fin_follows_what_a_neighbour_said_before_it_although_its_member_moves_to_a_quicker_link() {
    let mut stage = Stage::new();
    let (leaver, talker) = (stage.member(1), stage.member(1));
    stage.cut(1);
    assert!(talker.say(b"hello"));
    leaver.finish();
    leaver.cue(|turn, _| turn.move_to_gateway(2));
    stage.run(SECOND);
    stage.heal();
    stage.run(3 * SECOND);
    assert_eq!((&*leaver.heard(), leaver.ending()), ("hello", Some(Ok(()))));
}

#[test]
fn a_close_delivers_what_was_published_just_before_it() {
    for (has_just_joined, drops_member) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut stage = Stage::new();
        let (player, group) = (if has_just_joined { stage.connect(1) } else { stage.member(1) }, stage.group(1));
        player.cue(move |turn, ends| {
            ends.member.get_or_insert_with(|| turn.join_with(STREAM, &group, &[]).unwrap());
            group.publish(b"result").unwrap();
            turn.close(0, "");
            ends.member.take_if(|_| drops_member);
            group.publish(b"later").unwrap();
        });
        stage.run(SECOND);
        assert_eq!(player.heard(), "result");
        assert_eq!(player.ends().closed, Some(ConnectionError::Closed { delivered: true }));
    }
}

#[test]
fn a_close_from_another_thread_delivers_that_too_although_the_member_is_dropped_before_it_begins() {
    let mut stage = Stage::new();
    let (player, group) = (stage.member(1), stage.group(1));
    group.publish(b"result").unwrap();
    player.cue(|turn, _| turn.close(0, ""));
    player.ends().member = None;
    assert_eq!(group.members(), 0);
    stage.run(SECOND);
    assert_eq!(player.heard(), "result");
    assert_eq!(player.ends().closed, Some(ConnectionError::Closed { delivered: true }));
}

#[test]
fn a_close_from_another_thread_delivers_nothing_that_is_published_after_its_call() {
    for spans_cluster in [false, true] {
        let mut stage = Stage::new();
        let player = stage.connect(1);
        let group = if spans_cluster { stage.group(1) } else { stage.endpoint(1).local_group(7) };
        player.join(group.clone());
        stage.run(300 * MS);
        group.publish(b"result").unwrap();
        player.close();
        group.publish(b"secret").unwrap();
        stage.run(SECOND);
        assert_eq!(player.heard(), "result");
        assert_eq!(player.ends().closed, Some(ConnectionError::Closed { delivered: true }));
    }
}

/// A member beside one on the leader, and its gateway.
fn member_off_the_leader(stage: &mut Stage) -> (Player, usize) {
    stage.member(0);
    (stage.member(1), 1)
}

/// Cuts that gateway off, and has the message confirmed on the leader.
fn confirm_without(stage: &mut Stage, gateway: usize, message: &[u8]) {
    let mut publisher = stage.group(0).publisher();
    stage.isolate(gateway);
    publisher.publish(message).unwrap();
    // A shard must first drop that gateway's copy.
    stage.run(SECOND);
    let confirmed = std::pin::pin!(publisher.confirmed()).poll(&mut Context::from_waker(Waker::noop()));
    assert_eq!(confirmed, Poll::Ready(Ok(())));
}

#[test]
fn a_close_delivers_what_another_gateway_had_confirmed_before_it() {
    for drops_member in [false, true] {
        let mut stage = Stage::new();
        let (player, gateway) = member_off_the_leader(&mut stage);
        confirm_without(&mut stage, gateway, b"result");
        player.cue(|turn, _| turn.close(0, ""));
        player.ends().member.take_if(|_| drops_member);
        stage.run(50 * MS);
        stage.heal();
        stage.run(2 * SECOND);
        assert_eq!(player.heard(), "result");
        assert_eq!(player.ends().closed, Some(ConnectionError::Closed { delivered: true }));
    }
}

#[test]
fn listeners_that_close_or_finish_on_a_gateway_that_is_cut_off_leave_nothing_owed() {
    let mut stage = Stage::new();
    let (player, leaver) = (stage.member(1), stage.member(1));
    stage.isolate(1);
    player.close();
    leaver.finish();
    stage.run(8 * SECOND);
    assert_eq!(player.ends().closed, Some(ConnectionError::Closed { delivered: false }));
    assert!(stage.site.cluster(stage.gateways[1]).has_confirmed_all());
}

pub fn join_after_a_confirmation() {
    let mut stage = Stage::new();
    let (_neighbour, gateway) = member_off_the_leader(&mut stage);
    let player = stage.connect(gateway);
    confirm_without(&mut stage, gateway, b"before");
    player.join(stage.group(gateway));
    stage.run(50 * MS);
    stage.heal();
    stage.run(2 * SECOND);
    assert_eq!(player.heard(), "", "it heard the past");
}

#[test]
fn a_close_says_so_if_what_was_published_before_it_never_came_back() {
    let mut stage = Stage::new();
    let player = stage.member(1);
    stage.isolate(1);
    stage.group(1).publish(b"result").unwrap();
    player.cue(|turn, _| turn.close(0, ""));
    stage.run(15 * SECOND);
    assert_eq!(player.ends().closed, Some(ConnectionError::Closed { delivered: false }));
}

#[test]
fn a_member_gets_nothing_that_its_gateway_published_before_it_joined() {
    for is_attached in [false, true] {
        let mut stage = Stage::new();
        let _neighbour = is_attached.then(|| stage.member(1));
        let (player, group) = (stage.connect(1), stage.group(1));
        player.cue(move |turn, ends| {
            group.publish(b"before ").unwrap();
            ends.member = Some(turn.join_with(STREAM, &group, b"greeting ").unwrap());
            group.publish(b"after").unwrap();
        });
        stage.run(SECOND);
        assert_eq!(player.heard(), "greeting after");
    }
}

struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// A task that publishes for as long as it is let.
struct Loud {
    publisher: Publisher,
    woken: Arc<Woken>,
    count: usize,
}

impl Loud {
    fn new(stage: &Stage) -> Self {
        Self { publisher: stage.group(1).publisher(), woken: Arc::new(Woken(true.into())), count: 0 }
    }

    fn poll(&mut self) {
        let waker = Waker::from(self.woken.clone());
        if self.woken.0.swap(false, Relaxed) {
            while self.publisher.poll_publish_or_wait(&mut Context::from_waker(&waker), &[b'.'; 8000]).is_ready() {
                self.count += 1;
            }
        }
    }
}

/// The fewest and the most messages that any of them gets in, once all have filled the room that they had at first.
fn shares(stage: &mut Stage, count: usize) -> (usize, usize) {
    stage.site.wires.borrow_mut().backlog = 20 * MS;
    let mut tasks = Vec::from_iter((0..count).map(|_| Loud::new(stage)));
    for step in 0..600 {
        tasks.iter_mut().filter(|_| step == 200).for_each(|task| task.count = 0);
        tasks.iter_mut().for_each(Loud::poll);
        stage.run(5 * MS);
    }
    tasks.iter().fold((usize::MAX, 0), |(least, most), task| (least.min(task.count), most.max(task.count)))
}

#[test]
fn publishers_that_wait_for_a_full_replica_get_in_one_after_another() {
    let mut stage = Stage::new();
    stage.occupy(1, 55);
    let (least, most) = shares(&mut stage, 30);
    assert!(least > 0 && most <= 2 * least, "from {least} to {most}");
}

#[test]
fn a_leader_that_is_short_of_memory_hears_every_publisher() {
    let mut stage = Stage::new();
    stage.occupy(0, 85);
    let (least, most) = shares(&mut stage, 4);
    assert!(least > 10 && most <= 2 * least, "from {least} to {most}");
}

#[test]
fn a_backlog_crosses_the_link_once_although_its_leader_is_short_of_memory() {
    const BACKLOG: usize = 100 * 60_000;
    let mut stage = Stage::new();
    stage.occupy(0, 85);
    (0..100).for_each(|_| stage.group(1).publisher().publish(&[0; BACKLOG / 100]).unwrap());
    stage.run(3 * SECOND);
    assert!(stage.site.cluster(stage.gateways[1]).has_confirmed_all());
    let sent = stage.site.world[stage.gateways[1]].count(Metric::ClusterLinkBytesSent);
    assert!(sent < BACKLOG as u64 * 5 / 4, "{sent}");
}

#[test]
fn a_backlog_goes_as_fast_as_its_listener_reads_although_every_gateway_is_short_of_memory() {
    let mut stage = Stage::new();
    let listener = stage.member(2);
    (0..100).for_each(|_| stage.group(1).publisher().publish(&[b'.'; 60_000]).unwrap());
    stage.cut(1);
    [0, 1, 2].into_iter().for_each(|gateway| stage.occupy(gateway, 80));
    stage.heal();
    stage.run(3 * SECOND);
    assert_eq!(listener.heard().len(), 100 * 60_000);
}

/// A member of gateway 1 has moved to gateway 2, after its neighbour said what has yet to reach the leader.
fn move_behind_a_neighbour(stage: &mut Stage, before: impl FnOnce(&Player), after: impl FnOnce(&Player)) -> Player {
    let (mover, neighbour) = (stage.member(1), stage.member(1));
    stage.cut(1);
    assert!(neighbour.say(b"1"));
    before(&mover);
    mover.cue(|turn, _| turn.move_to_gateway(2));
    stage.run(300 * MS);
    stage.check_move_behind_unconfirmed();
    after(&mover);
    stage.run(300 * MS);
    stage.heal();
    stage.run(3 * SECOND);
    mover
}

#[test]
fn a_member_that_moves_does_not_pass_what_a_neighbour_said_before() {
    for says_it_before in [true, false] {
        let mut stage = Stage::new();
        let listener = stage.member(0);
        let say = |is_now: bool| move |mover: &Player| assert!(!is_now || mover.say(b"2"));
        move_behind_a_neighbour(&mut stage, say(says_it_before), say(!says_it_before));
        assert_eq!(listener.heard(), "12");
    }
}

#[test]
fn a_member_that_moves_does_not_pass_a_neighbours_fin() {
    let mut stage = Stage::new();
    let (mover, neighbour) = (stage.member(1), stage.member(1));
    stage.cut(1);
    neighbour.finish();
    assert!(mover.say(b"later"));
    mover.cue(|turn, _| turn.move_to_gateway(2));
    stage.run(600 * MS);
    stage.check_move_behind_unconfirmed();
    stage.heal();
    stage.run(3 * SECOND);
    assert_eq!((&*neighbour.heard(), neighbour.ending()), ("", Some(Ok(()))));
}

#[test]
fn a_fin_after_a_move_follows_what_a_neighbour_said_before() {
    let mover = move_behind_a_neighbour(&mut Stage::new(), |_| {}, Player::finish);
    assert_eq!((&*mover.heard(), mover.ending()), ("1", Some(Ok(()))));
}

#[test]
fn a_close_after_a_move_follows_what_a_neighbour_said_before() {
    let mover = move_behind_a_neighbour(&mut Stage::new(), |_| {}, |mover| mover.cue(|turn, _| turn.close(0, "")));
    assert_eq!(mover.heard(), "1");
}

#[test]
fn a_member_that_moves_before_its_join_is_answered_does_not_pass_a_neighbour_either() {
    let mut stage = Stage::new();
    let (listener, mover) = (stage.member(0), stage.connect(1));
    stage.cut(1);
    mover.join(stage.group(1));
    stage.run(10 * MS);
    stage.group(1).publish(b"1").unwrap();
    mover.cue(|turn, _| turn.move_to_gateway(2));
    stage.run(300 * MS);
    assert!(mover.say(b"2"));
    stage.run(300 * MS);
    stage.heal();
    stage.run(3 * SECOND);
    assert_eq!(listener.heard(), "12");
}

#[test]
fn a_member_does_not_pass_a_neighbour_although_its_last_gateway_goes_out_just_after_the_move() {
    move_from_a_gateway_that_goes_out("1");
}

pub fn move_from_a_gateway_that_goes_out(earlier: &str) {
    let mut stage = Stage::new();
    let (listener, mover) = (stage.member(0), stage.member(1));
    stage.cut(1);
    stage.group(1).publish(earlier.as_bytes()).unwrap();
    mover.cue(|turn, _| turn.move_to_gateway(2));
    stage.run(300 * MS);
    assert!(mover.say(b"2"));
    stage.isolate(1);
    stage.run(3 * SECOND);
    stage.heal();
    stage.run(5 * SECOND);
    assert!(listener.heard() == format!("{earlier}2"), "it has overtaken");
}

/// A room has no history. journal/both-keepers-away.md says why the member cannot simply wait.
#[test]
#[should_panic(expected = "nobody has heard it")]
fn a_message_is_heard_although_its_only_listener_is_cut_off_until_it_has_had_code_3() {
    let mut stage = Stage::new();
    let (speaker, listener) = (stage.member(0), stage.member(1));
    stage.isolate(1);
    assert!(speaker.say(b"1"));
    stage.run(8 * SECOND);
    assert_eq!(listener.ending(), Some(Err(moorline_core::ReadError::Reset(3))));
    stage.heal();
    stage.run(5 * SECOND);
    let again = stage.member(1);
    stage.run(5 * SECOND);
    assert_eq!(listener.heard() + &again.heard(), "1", "nobody has heard it");
}
