//! How a successor merges the logs of two old processes.

use super::Scene;
use super::bystanders::Feed;
use crate::harness::*;
use moorline_core::{ConnectionRef, Endpoint, Member};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};

const STREAM: StreamId = StreamId(0);
const MESSAGE: &[u8] = &[7; 1 << 16];

/// Two processes have been replaced. In the third, group 0 has a member that reads nothing.
struct Generations {
    scene: Scene,
    phone: App,
    /// The phone's connection, and the endpoint, in each old process.
    olds: [(ConnectionRef, Endpoint); 2],
    serving: Endpoint,
    _stopped: Arc<Mutex<Option<Member>>>,
}

impl Generations {
    fn with_a_full_group() -> Self {
        let feed = Feed::default();
        let latest = || feed.0.lock().unwrap().last().unwrap().clone();
        let mut scene = Scene::bare(0, Arc::new(feed.clone()), |_| {});
        scene.keeps_old_handlers = true;
        let phone = scene.guest_for(b"hello", |_| {});
        let olds = [(); 2].map(|()| ((latest(), scene.world[scene.gateway].endpoint.clone()), scene.deploy()).0);
        let serving = scene.world[scene.gateway].endpoint.clone();

        scene.guest_for(b"hello", |setup| setup.config.transport.stream_window = 1 << 16).log().paused = true;
        let stopped = Arc::new(Mutex::new(None));
        let place = stopped.clone();
        latest().run(move |turn| *place.lock().unwrap() = Some(turn.join(STREAM, &turn.group(0)).unwrap())).unwrap();
        for _ in 0..5 {
            scene.world.run_for(RTT);
            while serving.group(0).publish(MESSAGE).is_ok() {}
        }
        Self { scene, phone, olds, serving, _stopped: stopped }
    }

    /// As the library's threads do. Returns whether something still waits for room.
    fn read_logs(&self) -> bool {
        let is_pending = self.serving.poll_late_logs(&Context::from_waker(Waker::noop())).is_pending();
        self.olds.iter().for_each(|(_, old)| _ = old.late().unwrap().settle());
        is_pending
    }

    fn heard(&mut self) -> Vec<u8> {
        assert!(self.read_logs(), "the group has had room");
        self.scene.world.run_for(RTT);
        self.phone.read(STREAM).data
    }
}

#[test]
fn one_old_processs_full_group_does_not_hold_up_anothers_posts() {
    for is_in_debt in [false, true] {
        let mut all = Generations::with_a_full_group();
        let [(_, publisher), (poster, _)] = all.olds.clone();
        if is_in_debt {
            publisher.group(0).publish(MESSAGE).unwrap();
            Member::detached(&all.serving.group(1), STREAM).finish();
        }
        publisher.group(0).publish(MESSAGE).unwrap();
        assert!(all.read_logs());
        poster.post(STREAM, "a post".into()).unwrap();
        assert_eq!(all.heard(), b"a post");
    }
}

#[test]
fn but_the_others_fin_follows_the_posts_that_wait_behind_it() {
    let mut all = Generations::with_a_full_group();
    let [(first, publisher), (second, _)] = all.olds.clone();
    for part in ["earl", "ier"] {
        publisher.group(0).publish(MESSAGE).unwrap();
        first.post(STREAM, part.into()).unwrap();
    }
    assert_eq!(all.heard(), b"");
    second.finish(STREAM).unwrap();
    assert_eq!((all.heard(), all.phone.read_end(STREAM)), (b"earlier".into(), Some(Ok(()))));
}

#[test]
fn an_older_processs_fin_follows_a_post_just_after_the_last_records() {
    let feed = Feed::default();
    let mut scene = Scene::bare(0, Arc::new(feed.clone()), |setup| setup.partitions = 2);
    scene.keeps_old_handlers = true;
    let phones = [(); 8].map(|()| scene.guest_for(b"hello", |_| {}));
    let take = || std::mem::take(&mut *feed.0.lock().unwrap());
    let older = take();
    scene.deploy();
    let (serving, steps_left) = (take(), Rc::new(Cell::new(0_u32)));
    // One worker has then written its last records, and the other has not.
    let countdown = steps_left.clone();
    scene.after_last_copy = Box::new(move || countdown.set(2));
    scene.at_each_step = Box::new(move || {
        if steps_left.replace(steps_left.get().saturating_sub(1)) == 1 {
            serving.iter().for_each(|it| it.post(STREAM, "earlier".into()).unwrap());
            older.iter().for_each(|it| it.finish(STREAM).unwrap());
        }
    });
    scene.deploy();
    scene.world.run_for(SECOND);
    for Reading { data, end } in phones.map(|phone| phone.read(STREAM)) {
        assert!(end != Some(Ok(())) || data == b"earlier", "a clean end without the post");
    }
}
