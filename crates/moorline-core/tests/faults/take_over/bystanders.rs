//! What a take-over does not pause: a thread that posts, and handshakes that were abandoned.

use super::Scene;
use crate::harness::*;
use moorline_core::{ConnectionRef, Handler, Poster, Service, Turn};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};

/// It keeps a handle on each connection, and every handler passes.
#[derive(Clone, Default)]
pub struct Feed(pub Arc<Mutex<Vec<ConnectionRef>>>);

impl Feed {
    fn first(&self) -> ConnectionRef {
        self.0.lock().unwrap()[0].clone()
    }
}

impl Service for Feed {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        self.0.lock().unwrap().push(turn.handle());
        Box::new(self.clone())
    }

    fn restore(&self, turn: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(self.accept(turn))
    }
}

impl Handler for Feed {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}

/// A phone that has been posted "early". Another thread posts " late" between the freeze's last copy and the commit.
fn posted_to_in_the_last_moment() -> (Scene, App, Poster) {
    let feed = Feed::default();
    let mut scene = Scene::bare(0, Arc::new(feed.clone()), |_| {});
    let phone = scene.guest_for(b"hello", |_| {});
    let [poster, late] = [(); 2].map(|()| feed.first().poster(StreamId(0)));
    poster.post("early".into()).unwrap();
    scene.after_last_copy = Box::new(move || late.post(" late".into()).unwrap());
    (scene, phone, poster)
}

#[test]
fn posts_in_the_last_moment_of_a_freeze_are_delivered_once_and_in_order() {
    let (mut scene, phone, poster) = posted_to_in_the_last_moment();
    scene.before_commit = Box::new(move || poster.post(" sealed".into()).unwrap());
    scene.deploy();
    scene.world.run_for(SECOND);
    assert_eq!(phone.error(), None, "the post cost the connection");
    assert_eq!(phone.read(StreamId(0)).data, b"early late sealed");
}

/// A flow that pays its debt while it waits for a turn has two places in the run queues.
#[test]
fn a_busy_worker_passes_each_post_once() {
    let feed = Feed::default();
    let mut scene = Scene::bare(0, Arc::new(feed.clone()), |setup| setup.partitions = 1);
    scene.world.recording = false;
    let phones = [(); 60].map(|()| scene.guest_for(b"hello", |_| {}));
    let (connections, counts) = (feed.0.lock().unwrap().clone(), Rc::new([const { Cell::new(0u32) }; 60]));
    let host = &mut scene.world[scene.gateway];
    (host.costs, host.slowdown) = (moorline_sim::world::Costs::GATEWAY, 100);
    let (counted, mut step) = (counts.clone(), 0);
    scene.at_each_step = Box::new(move || {
        step += 1;
        for (index, (connection, count)) in connections.iter().zip(&*counted).enumerate() {
            for _ in 0..if (index + step) % 60 == 0 { 100 } else { 1 } {
                let number = count.replace(count.get() + 1);
                connection.post(StreamId(0), number.to_be_bytes().to_vec().into()).unwrap();
            }
        }
    });
    for _ in 0..200 {
        (scene.at_each_step)();
        scene.world.run_for(10 * MS);
    }
    scene.piece_len = 1 << 20;
    scene.deploy();
    scene.world.run_for(SECOND);
    for (phone, count) in phones.iter().zip(&*counts) {
        assert!(phone.read(StreamId(0)).data == Vec::from_iter((0..count.get()).flat_map(u32::to_be_bytes)));
    }
}

#[test]
fn late_posts_past_half_of_the_memory_budget_reset_their_stream() {
    let feed = Feed::default();
    let mut scene = Scene::bare(0, Arc::new(feed.clone()), |setup| {
        (setup.config.memory_budget, setup.config.transport.backlog_max) = (8 << 20, 16 << 20);
    });
    let (phone, old) = (scene.guest_for(b"hello", |_| {}), scene.world[scene.gateway].endpoint.clone());
    scene.deploy();
    let (late, message) = (old.late().unwrap(), bytes::Bytes::from(vec![0; 1 << 20]));
    (0..100).for_each(|_| feed.first().post(StreamId(0), message.clone()).unwrap());
    assert_eq!((late.waiting(), late.settle(), late.lost()), (5, 5, 96));
    let new = scene.world[scene.gateway].endpoint.clone();
    assert!(new.poll_late_logs(&Context::from_waker(Waker::noop())).is_ready());
    scene.world.run_for(SECOND);
    assert_eq!((new.total(Metric::StreamOverflows), phone.error(), late.settle()), (1, None, 0));
    assert!(matches!(phone.read_end(StreamId(0)), Some(Err(moorline_core::ReadError::Reset(_)))));
}

#[test]
fn abandoned_handshakes_that_have_passed_still_make_way() {
    let mut scene =
        Scene::bare(0, Arc::new(Feed::default()), |setup| (setup.partitions, setup.config.handshakes_max) = (1, 8));
    let (flood, gateway) = (scene.world.add_client(|_| {}), scene.world[scene.gateway].address);
    let address = scene.world[flood].address;
    scene.world.lose(move |datagram| datagram.to == address && datagram.has_level(Level::Handshake));
    (0..8).for_each(|_| drop(scene.world.dial_with(flood, gateway, scene.world.client_tls())));
    scene.world.run_for(2 * SECOND);
    scene.deploy();
    scene.world.run_for(1500 * MS);
    assert_eq!(scene.world[scene.gateway].count(Metric::Connections), 8);
    let host = scene.world.add_client(|_| {});
    let newcomer = scene.world.dial_with(host, gateway, scene.world.client_tls());
    scene.world.run_for(SECOND);
    assert!(newcomer.log().confirmed);
}
