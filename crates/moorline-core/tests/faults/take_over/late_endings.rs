//! A successor's endings, and what its predecessor has accepted before them.

use super::Scene;
use super::bystanders::Feed;
use super::steps::TakeOver;
use crate::harness::*;
use moorline_core::{ConnectionRef, Endpoint, Handler, Member, Service, Turn};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker};

const STREAM: StreamId = StreamId(0);

#[test]
fn a_successors_fin_follows_the_predecessors_earlier_post() {
    let (mut scene, host, phone) = Ending::Finish.scene();
    let first = host.latest();
    scene.deploy();
    Ending::Finish.follow(&first, &host.latest(), || unreachable!());
    Ending::Finish.check(&mut scene, &phone);
}

/// parked-1
#[test]
fn a_call_that_the_log_cannot_take_is_refused_and_so_is_every_later_one() {
    for is_before_commit in [false, true] {
        let (mut scene, host, phone) = Ending::Finish.scene();
        let (old, first, writes_fail) =
            (scene.world[scene.gateway].endpoint.clone(), host.latest(), scene.writes_fail.clone());
        let post = move || {
            first.post(STREAM, "earlier".into()).unwrap();
            writes_fail.store(true, SeqCst);
            assert!(first.post(STREAM, " lost".into()).is_err(), "it was accepted");
            writes_fail.store(false, SeqCst);
            assert!(first.post(STREAM, " behind a hole".into()).is_err(), "it was accepted");
        };
        if is_before_commit {
            scene.before_commit = Box::new(post.clone());
        }
        scene.deploy();
        (!is_before_commit).then(post);
        let waited = old.group(0).poll_publish_or_wait(&mut Context::from_waker(Waker::noop()), b"lost");
        assert_eq!(waited, Poll::Ready(Err(moorline_core::SendError::GroupLost)));
        assert!(old.late().unwrap().lost() >= 3);
        host.latest().finish(STREAM).unwrap();
        Ending::Finish.check(&mut scene, &phone);
    }
}

#[test]
fn items_that_a_predecessor_sends_by_its_line_are_taken() {
    let (mut scene, _, phone) = Ending::MembersFinish.scene();
    scene.deploy();
    // Its length, its kind, the group's name, and the message.
    let (item, new) = (b"\0\0\0\x0d\0\0\0\0\0\0\0\0\0late", scene.world[scene.gateway].endpoint.clone());
    assert_eq!(new.poll_take_late(&Context::from_waker(Waker::noop()), &mut &item[..]), Poll::Ready(Ok(())));
    scene.world.run_for(SECOND);
    assert_eq!(phone.read(STREAM).data, b"late");
}

/// It can reach the one phone's latest handler, and says whether handlers finish their members when they are dropped.
#[derive(Clone, Default)]
struct Host(Arc<Mutex<Option<Latest>>>, Arc<AtomicBool>);

type Place = Mutex<Option<Member>>;
type Latest = (ConnectionRef, Weak<Place>);

/// It is a member if its phone has said "join".
struct Guest {
    member: Arc<Place>,
    has_joined: bool,
    finishes_in_drop: Arc<AtomicBool>,
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.member
            .lock()
            .unwrap()
            .take_if(|_| self.finishes_in_drop.load(SeqCst))
            .into_iter()
            .for_each(Member::finish);
    }
}

impl Host {
    fn latest(&self) -> ConnectionRef {
        self.0.lock().unwrap().as_ref().unwrap().0.clone()
    }

    fn take_member(&self) -> Member {
        self.0.lock().unwrap().as_ref().unwrap().1.upgrade().unwrap().lock().unwrap().take().unwrap()
    }
}

impl Service for Host {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        self.restore(turn, &[]).unwrap()
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let has_joined = saved == [1];
        let member = Arc::new(Mutex::new(has_joined.then(|| turn.rejoin(STREAM, 0))));
        *self.0.lock().unwrap() = Some((turn.handle(), Arc::downgrade(&member)));
        Some(Box::new(Guest { member, has_joined, finishes_in_drop: self.1.clone() }))
    }
}

impl Handler for Guest {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        self.has_joined = data == b"join";
        *self.member.lock().unwrap() = self.has_joined.then(|| turn.join(stream, &turn.group(0)).unwrap());
        data.len()
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.has_joined.into());
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Finish,
    Close,
    TurnsFinish,
    TurnsClose,
    MembersFinish,
    MembersClose,
}

const QUEUED: [Ending; 4] = [Ending::Finish, Ending::Close, Ending::MembersFinish, Ending::MembersClose];

impl Ending {
    fn scene(self) -> (Scene, Host, App) {
        let host = Host::default();
        let mut scene = Scene::bare(0, Arc::new(host.clone()), |_| {});
        let phone = scene.guest_for(if self.is_members() { b"join" } else { b"hello" }, |_| {});
        (scene, host, phone)
    }

    fn is_members(self) -> bool {
        matches!(self, Self::MembersFinish | Self::MembersClose)
    }

    /// `first` sends a message, and then the `serving` process ends the stream.
    fn follow(self, first: &ConnectionRef, serving: &ConnectionRef, member: impl FnOnce() -> Member) {
        match self.is_members() {
            true => first.group(0).publish(b"earlier").unwrap(),
            false => first.post(STREAM, "earlier".into()).unwrap(),
        }
        match self {
            Self::Finish => serving.finish(STREAM).unwrap(),
            Self::Close => serving.close(0, "").unwrap(),
            Self::MembersClose => serving.close_with_members(0, "").unwrap(),
            Self::TurnsFinish => serving.run(|turn| turn.finish(STREAM).unwrap()).unwrap(),
            Self::TurnsClose => serving.run(|turn| turn.close(0, "")).unwrap(),
            Self::MembersFinish => member().finish(),
        }
    }

    fn check(self, scene: &mut Scene, phone: &App) {
        scene.world.run_for(SECOND);
        let Reading { data, end } = phone.read(STREAM);
        assert_eq!(data, b"earlier", "{self:?}");
        match self {
            Self::Finish | Self::TurnsFinish | Self::MembersFinish => assert_eq!(end, Some(Ok(())), "{self:?}"),
            _ => assert!(matches!(phone.error(), Some(ConnectionError::PeerClosed { .. })), "{self:?}"),
        }
    }
}

#[test]
fn every_ending_follows_what_any_earlier_process_has_accepted() {
    for (ending, deploys) in
        QUEUED.into_iter().chain([Ending::TurnsFinish, Ending::TurnsClose]).flat_map(|it| [(it, 1), (it, 3)])
    {
        let (mut scene, host, phone) = ending.scene();
        let first = host.latest();
        (0..deploys).for_each(|_| _ = scene.deploy());
        ending.follow(&first, &host.latest(), || host.take_member());
        ending.check(&mut scene, &phone);
    }
}

#[test]
fn so_does_one_in_the_freeze_of_a_second_take_over_whether_that_fails_or_not() {
    for (ending, is_in_records, fails) in
        QUEUED.into_iter().flat_map(|it| [(it, true, true), (it, true, false), (it, false, true), (it, false, false)])
    {
        let (mut scene, host, phone) = ending.scene();
        let first = host.latest();
        scene.deploy();
        let (second, mut member) = (host.latest(), (ending == Ending::MembersFinish).then(|| host.take_member()));
        let calls = Box::new(move || ending.follow(&first, &second, || member.take().unwrap()));
        *(if is_in_records { &mut scene.after_last_copy } else { &mut scene.before_commit }) = calls;
        scene.fails_at_commit = fails;
        assert_eq!(TakeOver::new(&mut scene, None).run().0.is_err(), fails);
        ending.check(&mut scene, &phone);
    }
}

#[test]
fn a_post_after_the_last_records_is_ahead_of_an_ending_that_comes_before_the_old_process_knows_of_the_commit() {
    for ending in [Ending::Finish, Ending::Close] {
        let (mut scene, host, phone) = ending.scene();
        let first = host.latest();
        scene.before_commit = Box::new(move || ending.follow(&first, &host.latest(), || unreachable!()));
        scene.deploy();
        ending.check(&mut scene, &phone);
    }
}

#[test]
fn a_burst_of_late_posts_that_a_turns_finish_fetches_is_no_overflow() {
    let (mut scene, host, phone) = Ending::Finish.scene();
    let first = host.latest();
    scene.deploy();
    (0..3000).for_each(|_| first.post(STREAM, vec![7; 1000].into()).unwrap());
    host.latest().run(|turn| turn.finish(STREAM).unwrap()).unwrap();
    scene.world.run_for(10 * SECOND);
    let Reading { data, end } = phone.read(STREAM);
    assert_eq!((data.len(), end), (3_000_000, Some(Ok(()))));
}

#[test]
fn endings_that_overfill_a_group_do_not_let_the_old_process_publish_for_ever() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let old = scene.world[scene.gateway].endpoint.clone();
    scene.deploy();
    let (new, context): (Endpoint, _) =
        (scene.world[scene.gateway].endpoint.clone(), Context::from_waker(Waker::noop()));
    let (message, mut published) = (vec![7; 1 << 16], 0);
    let drive = || (new.poll_late_logs(&context), old.late().unwrap().settle()).1;
    // No time passes, so the member reads nothing.
    for _ in 0..1000 {
        published += usize::from(old.group(0).publish(&message).is_ok());
        Member::detached(&new.group(1), STREAM).finish();
        drive();
    }
    assert!(published << 16 < 20 << 20, "{published} were taken");
    host.take_member().finish();
    for _ in 0..100 {
        scene.world.run_for(100 * MS);
        drive();
    }
    let Reading { data, end } = phone.read(STREAM);
    assert_eq!((data.len(), end, drive()), (published << 16, Some(Ok(())), 0));
}

#[test]
fn a_member_that_finishes_in_a_second_freeze_and_is_not_brought_back_gets_no_fin_without_the_late_message() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let first = host.latest();
    scene.deploy();
    let (second, mut member) = (host.latest(), Some(host.take_member()));
    scene.after_last_copy = Box::new(move || Ending::MembersFinish.follow(&first, &second, || member.take().unwrap()));
    scene.service = Arc::new(Feed::default());
    scene.deploy();
    scene.world.run_for(SECOND);
    let Reading { data, end } = phone.read(STREAM);
    assert!(matches!(end, Some(Err(_))) || (data, end) == (b"earlier".into(), Some(Ok(()))));
}

#[test]
fn the_posts_of_two_old_processes_keep_the_order_of_their_calls() {
    let (mut scene, host, phone) = Ending::Finish.scene();
    let olds = [(); 2].map(|()| (host.latest(), scene.deploy()).0);
    olds.iter().cycle().zip(["ea", "rl", "i", "er"]).for_each(|(old, part)| old.post(STREAM, part.into()).unwrap());
    host.latest().finish(STREAM).unwrap();
    Ending::Finish.check(&mut scene, &phone);
}

#[test]
fn a_drains_close_follows_what_was_posted_late_after_the_drain_began() {
    let (mut scene, host, phone) = Ending::Close.scene();
    let first = host.latest();
    scene.deploy();
    host.latest().run(|turn| turn.set_lasting(STREAM, true)).unwrap();
    scene.world[scene.gateway].endpoint.drain(1000, std::time::Duration::from_secs(10), 0);
    scene.world.run_for(500 * MS);
    first.post(STREAM, "earlier".into()).unwrap();
    Ending::Close.check(&mut scene, &phone);
}

fn read_logs(endpoint: &Endpoint) {
    assert!(endpoint.poll_late_logs(&Context::from_waker(Waker::noop())).is_ready());
}

#[test]
fn a_late_post_that_a_second_freeze_finds_in_a_queue_stays_ahead_of_the_same_threads_next() {
    let (mut scene, host, phone) = Ending::Finish.scene();
    let first = host.latest();
    scene.deploy();
    let (second, endpoint, same) = (host.latest(), scene.world[scene.gateway].endpoint.clone(), first.clone());
    scene.before_last_round = Box::new(move || {
        first.post(STREAM, "1".into()).unwrap();
        read_logs(&endpoint);
    });
    scene.after_last_copy = Box::new(move || same.post(STREAM, "2".into()).unwrap());
    // The second process's own posts go into its log, and must not take the first's with them.
    scene.at_each_step = Box::new(move || second.post(STREAM, ".".into()).unwrap());
    scene.deploy();
    host.latest().finish(STREAM).unwrap();
    scene.world.run_for(SECOND);
    let Reading { mut data, end } = phone.read(STREAM);
    data.retain(|&byte| byte != b'.');
    assert_eq!((data, end), (b"12".into(), Some(Ok(()))));
}

/// The old process makes `call` and publishes, just after its commit. The successor reads both at once.
fn publish_behind(ending: Ending, (mut scene, phone): (Scene, App), mut call: Option<Box<dyn FnOnce()>>) {
    let (old, mut message) = (scene.world[scene.gateway].endpoint.clone(), Some(b" secret"));
    scene.at_each_step = Box::new(move || {
        if let Some(message) = message.take_if(|_| old.late().is_some()) {
            call.take().into_iter().for_each(|call| call());
            old.group(0).publish(message).unwrap();
        }
    });
    scene.deploy();
    ending.check(&mut scene, &phone);
}

#[test]
fn a_member_does_not_hear_what_is_published_after_its_late_finish() {
    let (scene, host, phone) = Ending::MembersFinish.scene();
    let (first, member) = (host.latest(), host.take_member());
    let finish = move || {
        let mut member = Some(member);
        Ending::MembersFinish.follow(&first, &first, || member.take().unwrap());
    };
    publish_behind(Ending::MembersFinish, (scene, phone), Some(Box::new(finish)));
}

#[test]
fn a_member_does_not_hear_what_is_published_after_its_late_close() {
    let (mut scene, host, phone) = Ending::MembersClose.scene();
    let first = host.latest();
    first.group(0).publish(b"earlier").unwrap();
    scene.before_commit = Box::new(move || first.close_with_members(0, "").unwrap());
    publish_behind(Ending::MembersClose, (scene, phone), None);
}

#[test]
fn a_writers_join_follows_what_an_earlier_process_has_posted() {
    let (mut scene, host, phone) = Ending::Finish.scene();
    let first = host.latest();
    scene.deploy();
    let (give, given) = std::sync::mpsc::channel();
    host.latest().run(move |turn| give.send(turn.writer(STREAM).unwrap()).unwrap()).unwrap();
    scene.world.run_for(RTT);
    let (mut writer, group) = (given.try_recv().unwrap(), host.latest().group(0));
    first.post(STREAM, "earl".into()).unwrap();
    let member = writer.join(&group).unwrap();
    group.publish(b"ier").unwrap();
    member.finish();
    Ending::Finish.check(&mut scene, &phone);
}

/// Only what the log has held at once is excused.
#[test]
fn late_posts_that_outrun_their_reader_reset_its_stream_before_they_hold_more_than_a_burst() {
    let (mut scene, host, phone) = Ending::Finish.scene();
    let first = host.latest();
    scene.deploy();
    scene.world.recording = false;
    for _ in 0..20 {
        (0..100).for_each(|_| first.post(STREAM, vec![7; 10_000].into()).unwrap());
        read_logs(&scene.world[scene.gateway].endpoint);
        scene.world.run_for(MS);
    }
    scene.world.run_for(SECOND);
    assert!(matches!(phone.read_end(STREAM), Some(Err(_))));
    assert_eq!(scene.world[scene.gateway].endpoint.total(Metric::StreamOverflows), 1);
}

/// ledges-10
#[test]
fn a_backlog_of_20_mb_of_late_posts_reaches_a_reader_that_keeps_up() {
    let play = |is_paused: bool| {
        let (mut scene, host, phone) = Ending::Finish.scene();
        let first = host.latest();
        scene.deploy();
        scene.world.recording = false;
        for _ in 0..20 {
            (0..100).for_each(|_| first.post(STREAM, vec![7; 10_000].into()).unwrap());
            if !is_paused {
                read_logs(&scene.world[scene.gateway].endpoint);
                scene.world.run_for(SECOND);
            }
        }
        host.latest().run(|turn| _ = turn.finish(STREAM)).unwrap();
        scene.world.run_for(30 * SECOND);
        let Reading { data, end } = phone.read(STREAM);
        (data.len(), end)
    };
    let whole = (20_000_000, Some(Ok(())));
    assert_eq!(play(false), whole, "the control has failed");
    assert_eq!(play(true), whole, "a reader that keeps up was reset");
}

#[test]
fn a_member_that_finishes_in_a_second_freeze_gets_its_fin_although_another_group_has_a_late_message() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let first = host.latest();
    scene.deploy();
    let mut member = Some(host.take_member());
    scene.after_last_copy = Box::new(move || {
        first.group(1).publish(b"unrelated").unwrap();
        member.take().unwrap().finish();
    });
    // As for a handler that is saved without its member.
    scene.service = Arc::new(Feed::default());
    scene.deploy();
    scene.world.run_for(SECOND);
    assert_eq!(phone.read_end(STREAM), Some(Ok(())), "no FIN");
}

#[test]
fn a_member_that_finishes_in_the_freeze_does_not_hear_what_is_published_after_the_commit() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let (old, mut member) = (scene.world[scene.gateway].endpoint.clone(), Some(host.take_member()));
    scene.after_last_copy = Box::new(move || member.take().unwrap().finish());
    scene.at_each_step = Box::new(move || old.late().into_iter().for_each(|_| old.group(0).publish(b"later").unwrap()));
    scene.deploy();
    scene.world.run_for(SECOND);
    assert_eq!(phone.read_end(STREAM), Some(Ok(())));
    assert!(phone.read(STREAM).data.is_empty(), "it has heard more");
}

#[test]
fn nor_does_one_whose_connection_is_closed_in_the_freeze() {
    let (mut scene, host, phone) = Ending::MembersClose.scene();
    let first = host.latest();
    first.group(0).publish(b"earlier").unwrap();
    scene.after_last_copy = Box::new(move || first.close_with_members(0, "").unwrap());
    publish_behind(Ending::MembersClose, (scene, phone), None);
}

#[test]
fn an_ending_in_a_second_freeze_comes_between_an_older_processs_publications() {
    let cases = [Ending::MembersFinish, Ending::MembersClose].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for (ending, fails) in cases {
        let (mut scene, host, phone) = ending.scene();
        let first = host.latest();
        scene.deploy();
        let (second, mut member) = (host.latest(), (ending == Ending::MembersFinish).then(|| host.take_member()));
        let group = first.group(0);
        scene.after_last_copy = Box::new(move || ending.follow(&first, &second, || member.take().unwrap()));
        scene.before_commit = Box::new(move || group.publish(b" secret").unwrap());
        scene.fails_at_commit = fails;
        assert_eq!(TakeOver::new(&mut scene, None).run().0.is_err(), fails);
        ending.check(&mut scene, &phone);
    }
}

#[test]
fn a_members_finish_follows_after_the_old_handlers_have_been_dropped() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let (first, member) = (host.latest(), host.take_member());
    scene.deploy();
    Ending::MembersFinish.follow(&first, &first, || member);
    read_logs(&scene.world[scene.gateway].endpoint);
    Ending::MembersFinish.check(&mut scene, &phone);
}

#[test]
fn but_not_one_in_such_a_drop() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    host.1.store(true, SeqCst);
    scene.deploy();
    read_logs(&scene.world[scene.gateway].endpoint);
    scene.world.run_for(SECOND);
    Ending::MembersFinish.follow(&host.latest(), &host.latest(), || host.take_member());
    Ending::MembersFinish.check(&mut scene, &phone);
}

#[test]
fn every_call_that_comes_after_relaying_has_failed_counts_as_lost() {
    let (mut scene, host, _phone) = Ending::MembersFinish.scene();
    let (old, first, member) = (scene.world[scene.gateway].endpoint.clone(), host.latest(), host.take_member());
    scene.deploy();
    let late = old.late().unwrap();
    late.close();
    let before = late.lost();
    let posted = (first.post(STREAM, "a post".into()).is_err(), late.lost());
    let published = (first.group(0).publish(b"a message").is_err(), late.lost());
    member.finish();
    assert_eq!((before, posted, published, late.lost()), (0, (true, 1), (true, 2), 3));
}

/// relays-3
#[test]
fn a_member_that_is_not_brought_back_gets_its_own_groups_late_message_and_its_fin() {
    for (is_behind, is_before_records) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut scene, host, phone) = Ending::MembersFinish.scene();
        let first = host.latest();
        scene.deploy();
        let (second, member, due) = (host.latest(), host.take_member(), Arc::<Place>::default());
        let (taken, mut member, older) = (due.clone(), Some(member), first.clone());
        scene.before_last_round = Box::new(move || {
            // The group's record then has the member.
            is_behind.then(|| second.group(0).publish(b"earl").unwrap());
            *due.lock().unwrap() = member.take();
        });
        let finish = Box::new(move || {
            if let Some(member) = taken.lock().unwrap().take() {
                first.group(0).publish(if is_behind { b"ier" } else { b"earlier" }).unwrap();
                member.finish();
            }
        });
        *(if is_before_records { &mut scene.at_each_step } else { &mut scene.after_last_copy }) = finish;
        scene.before_commit = Box::new(move || older.group(0).publish(b" secret").unwrap());
        scene.service = Arc::new(Feed::default());
        scene.deploy();
        scene.world.run_for(SECOND);
        let whole = Reading { data: b"earlier".into(), end: Some(Ok(())) };
        assert_eq!(phone.read(STREAM), whole, "behind: {is_behind}, before the records: {is_before_records}");
    }
}

/// relays-4: the logs are suspended, and the group has yet to be saved.
#[test]
fn a_member_whose_finish_waits_for_an_older_publication_does_not_hear_its_own_processs_next() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let first = host.latest();
    scene.deploy();
    let (second, mut member, due) = (host.latest(), Some(host.take_member()), Arc::<Place>::default());
    let taken = due.clone();
    scene.before_last_round = Box::new(move || *due.lock().unwrap() = member.take());
    scene.at_each_step = Box::new(move || {
        if let Some(member) = taken.lock().unwrap().take() {
            Ending::MembersFinish.follow(&first, &first, || member);
            _ = second.group(0).publish(b" secret");
        }
    });
    scene.deploy();
    scene.world.run_for(SECOND);
    assert_eq!(phone.read_end(STREAM), Some(Ok(())));
    assert_eq!(phone.read(STREAM).data, b"earlier", "it has heard more");
}

#[test]
fn a_member_that_is_not_brought_back_gets_no_fin_without_what_was_published_before_its_late_finish() {
    for (is_behind, is_successors) in [(false, false), (false, true), (true, false)] {
        let (mut scene, host, phone) = Ending::MembersFinish.scene();
        let (first, member) = (host.latest(), host.take_member());
        if is_behind {
            // The group's record then has it.
            let group = first.group(0);
            scene.before_last_round = Box::new(move || group.publish(b"earl").unwrap());
        }
        scene.service = Arc::new(Feed::default());
        scene.deploy();
        let new = scene.world[scene.gateway].endpoint.clone();
        let group = if is_successors { new.group(0) } else { first.group(0) };
        group.publish(if is_behind { b"ier" } else { b"earlier" }).unwrap();
        member.finish();
        read_logs(&new);
        scene.world.run_for(SECOND);
        let Reading { data, end } = phone.read(STREAM);
        assert!(matches!(end, Some(Err(_))) || (data, end) == (b"earlier".into(), Some(Ok(()))));
    }
}

#[test]
fn an_older_processs_later_calls_stay_behind_a_close_in_a_second_freeze() {
    let cases = [Ending::Close, Ending::MembersClose].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((ending, fails), is_before_import) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let (mut scene, host, phone) = ending.scene();
        let (first, mut member) = (host.latest(), ending.is_members().then(|| host.take_member()));
        scene.keeps_old_handlers = true;
        scene.deploy();
        let (second, older) = (host.latest(), first.clone());
        let close = move || {
            ending.follow(&first, &second, || unreachable!());
            _ = (!ending.is_members()).then(|| second.post(STREAM, " dropped".into()));
        };
        let mut go_on = move || match member.take() {
            Some(member) => {
                member.group().publish(b" later").unwrap();
                member.finish();
            }
            None => older.post(STREAM, " later".into()).and(older.finish(STREAM)).unwrap(),
        };
        if is_before_import {
            scene.after_last_copy = Box::new(move || (close(), go_on()).1);
        } else {
            (scene.after_last_copy, scene.before_commit) = (Box::new(close), Box::new(go_on));
        }
        scene.fails_at_commit = fails;
        assert_eq!(TakeOver::new(&mut scene, None).run().0.is_err(), fails);
        ending.check(&mut scene, &phone);
        assert_ne!(phone.read_end(STREAM), Some(Ok(())), "{ending:?}");
    }
}

/// batons-4
#[test]
fn a_member_does_not_hear_what_the_successor_publishes_after_its_late_finish() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let member = host.take_member();
    scene.deploy();
    member.finish();
    host.latest().group(0).publish(b"secret").unwrap();
    read_logs(&scene.world[scene.gateway].endpoint);
    scene.world.run_for(SECOND);
    assert_eq!(phone.read_end(STREAM), Some(Ok(())));
    assert!(phone.read(STREAM).data.is_empty(), "it has heard more");
}

#[test]
fn a_members_finish_at_a_second_commit_is_not_dropped_while_an_older_log_is_unread() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let first = host.latest();
    scene.deploy();
    let (second, mut member) = (scene.world[scene.gateway].endpoint.clone(), Some(host.take_member()));
    scene.before_commit = Box::new(move || {
        // A real process seals its queues before it forgets the older logs.
        second.keep_late();
        Ending::MembersFinish.follow(&first, &first, || member.take().unwrap());
    });
    scene.deploy();
    read_logs(&scene.world[scene.gateway].endpoint);
    Ending::MembersFinish.check(&mut scene, &phone);
}

#[test]
fn a_member_that_is_finished_after_the_last_records_does_not_hear_what_on_taken_over_publishes() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let (mut member, successor) = (Some(host.take_member()), host.clone());
    scene.before_commit = Box::new(move || {
        member.take().unwrap().finish();
        successor.latest().group(0).publish(b"secret").unwrap();
    });
    scene.deploy();
    scene.world.run_for(SECOND);
    assert_eq!(phone.read_end(STREAM), Some(Ok(())));
    assert!(phone.read(STREAM).data.is_empty(), "it has heard more");
}

#[test]
fn what_a_successor_has_read_ahead_of_a_commit_that_fails_is_still_in_the_log() {
    let (mut scene, host, phone) = Ending::MembersFinish.scene();
    let (first, mut member) = (host.latest(), Some(host.take_member()));
    scene.deploy();
    let (successor, _second) = (host.clone(), host.take_member());
    scene.before_commit = Box::new(move || {
        Ending::MembersFinish.follow(&first, &first, || member.take().unwrap());
        successor.latest().group(0).publish(b" secret").unwrap();
    });
    scene.fails_at_commit = true;
    TakeOver::new(&mut scene, None).run().0.unwrap_err();
    Ending::MembersFinish.check(&mut scene, &phone);
}
