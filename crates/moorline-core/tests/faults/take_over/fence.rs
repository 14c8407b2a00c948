//! A successor's endings wait for what its predecessor has accepted before them, and for nothing else.

use super::Scene;
use super::bystanders::Feed;
use crate::harness::*;
use moorline_core::take_over::Claims;
use moorline_core::{ConnectionRef, Endpoint};
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};

const STREAM: StreamId = StreamId(0);

/// A clock that each reading advances, and the old process's claim.
#[derive(Default)]
struct Shared(Mutex<(Instant, Option<Instant>)>);

impl Claims for Shared {
    fn now(&self) -> Instant {
        let now = &mut self.0.lock().unwrap().0;
        std::mem::replace(now, *now + 1)
    }

    fn set_own(&self, since: Option<Instant>) {
        self.0.lock().unwrap().1 = since;
    }

    fn has_others(&self, at: Instant) -> bool {
        self.0.lock().unwrap().1.is_some_and(|since| since <= at)
    }

    fn review(&self, _: &Endpoint) {}
}

/// One phone after a deploy, with its connection in both processes.
struct Deployed {
    scene: Scene,
    phone: App,
    old_endpoint: Endpoint,
    old: ConnectionRef,
    new: ConnectionRef,
    claims: Arc<Shared>,
}

impl Deployed {
    fn new() -> Self {
        let (feed, claims) = (Feed::default(), Arc::<Shared>::default());
        let mut scene = Scene::bare(0, Arc::new(feed.clone()), |_| {});
        let (phone, old_endpoint) = (scene.guest_for(b"hello", |_| {}), scene.world[scene.gateway].endpoint.clone());
        scene.deploy();
        [&old_endpoint, &scene.world[scene.gateway].endpoint].iter().for_each(|it| it.set_claims(claims.clone()));
        let all = feed.0.lock().unwrap();
        Self { scene, phone, old_endpoint, old: all[0].clone(), new: all[all.len() - 1].clone(), claims }
    }

    fn run_for(&mut self, span: Micros) {
        let now = self.claims.now();
        self.claims.0.lock().unwrap().0 = now + span;
        self.scene.world[self.scene.gateway].endpoint.review_fence();
        self.scene.world.run_for(span);
    }

    /// `meanwhile` comes when what waits has been written.
    fn forward(&mut self, meanwhile: impl FnOnce(&Self)) {
        let (late, mut written) = (self.old_endpoint.late().unwrap(), Vec::new());
        late.write(&mut written);
        let (count, mut rest) = (late.waiting(), &written[..]);
        meanwhile(self);
        while !rest.is_empty() {
            let successor = &self.scene.world[self.scene.gateway].endpoint;
            assert!(successor.poll_take_late(&Context::from_waker(Waker::noop()), &mut rest).is_ready());
        }
        late.confirm(count);
    }
}

const ENDINGS: [fn(&ConnectionRef); 5] = [
    |it| it.finish(STREAM).unwrap(),
    |it| it.run(|turn| turn.finish(STREAM).unwrap()).unwrap(),
    |it| it.run(|turn| turn.writer(STREAM).unwrap().finish().unwrap()).unwrap(),
    // The reset would lose the post if it passed the close.
    |it| it.close(0, "").and(it.reset(STREAM, 0)).unwrap(),
    |it| it.run(|turn| turn.close(0, "")).unwrap(),
];

#[test]
fn an_ending_follows_the_predecessors_earlier_posts_and_waits_for_no_later_one() {
    for end in ENDINGS {
        let mut it = Deployed::new();
        it.old.post(STREAM, "earlier".into()).unwrap();
        end(&it.new);
        it.run_for(RTT);
        // The successor's own pause.
        it.run_for(3 * SECOND);
        assert_eq!((it.phone.read_end(STREAM), it.phone.error()), (None, None));
        it.forward(|it| it.old.post(STREAM, "later".into()).unwrap());
        it.run_for(10 * RTT);
        assert_eq!(it.phone.read(STREAM).data, b"earlier");
        let is_closed = matches!(it.phone.error(), Some(ConnectionError::PeerClosed { .. }));
        assert!(is_closed || it.phone.read_end(STREAM) == Some(Ok(())));
    }
}

#[test]
fn a_predecessor_that_is_paused_with_a_post_leads_to_an_error_and_no_clean_end() {
    for end in ENDINGS {
        let mut it = Deployed::new();
        it.old.post(STREAM, "earlier".into()).unwrap();
        end(&it.new);
        (0..28).for_each(|_| it.run_for(100 * MS));
        assert_eq!(it.phone.peer_failure(), Some(Code::INTERNAL_ERROR));
        assert!(it.phone.read_end(STREAM) != Some(Ok(())) && !it.new.is_open());
    }
}

#[test]
fn one_that_owes_nothing_holds_no_ending_up() {
    let mut it = Deployed::new();
    it.old.post(STREAM, "earlier".into()).unwrap();
    it.forward(|_| {});
    it.new.finish(STREAM).unwrap();
    it.scene.world.run_for(RTT);
    assert_eq!(it.phone.read(STREAM), Reading { data: b"earlier".into(), end: Some(Ok(())) });
}

#[test]
fn a_member_gets_the_predecessors_earlier_publication_before_its_fin_or_its_connections_close() {
    for (leaves, closes) in [(true, false), (false, true), (true, true)] {
        let (mut it, (keep, _kept)) = (Deployed::new(), std::sync::mpsc::channel());
        let old_room = it.old_endpoint.group(1);
        let job = move |turn: &mut moorline_core::Turn<'_>| {
            let member = turn.join(STREAM, &turn.group(1)).unwrap();
            old_room.publish(b"earlier").unwrap();
            if leaves {
                turn.leave(member)
            } else {
                keep.send(member).unwrap()
            }
            closes.then(|| turn.close(0, ""));
        };
        it.new.run(job).unwrap();
        it.run_for(5 * RTT);
        it.forward(|_| {});
        it.run_for(10 * RTT);
        assert_eq!(it.phone.read(STREAM).data, b"earlier");
        assert_eq!((it.phone.read_end(STREAM) == Some(Ok(())), it.phone.error().is_some()), (leaves, closes));
    }
}
