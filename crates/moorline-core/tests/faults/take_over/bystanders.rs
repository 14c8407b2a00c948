//! What a take-over does not pause or pass on: a thread that posts, and the gateway's place in its cluster.

use super::{Scene, gateway};
use crate::harness::*;
use moorline_core::keys::Identity;
use moorline_core::{ConnectionRef, Handler, Service, Turn};
use std::collections::HashMap;
use std::sync::{Arc, OnceLock, mpsc};

/// It keeps a handle on its first connection, and every handler passes.
#[derive(Clone, Default)]
struct Feed(Arc<OnceLock<ConnectionRef>>);

impl Service for Feed {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        self.0.get_or_init(|| turn.handle());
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

/// A known issue. Nothing holds this thread back, as nothing does a task without a stay.
#[test]
#[should_panic(expected = "the post cost the connection")]
fn a_post_in_the_last_moment_of_a_freeze_is_refused_or_delivered() {
    let feed = Feed::default();
    let mut scene = Scene::bare(0, Arc::new(feed.clone()), |_| {});
    let phone = scene.guest_for(b"hello", |_| {});
    let (poster, (report, reported)) = (feed.0.get().unwrap().poster(StreamId(0)), mpsc::channel());
    poster.post("early".into()).unwrap();
    scene.after_last_copy = Box::new(move || report.send(poster.post(" late".into()).is_ok()).unwrap());
    scene.deploy();
    scene.world.run_for(SECOND);
    let expected = if reported.try_recv().unwrap() { "early late" } else { "early" };
    assert!(phone.read(StreamId(0)).data.starts_with(b"early"));
    assert_eq!(phone.error(), None, "the post cost the connection");
    assert_eq!(phone.read(StreamId(0)).data, expected.as_bytes());
}

/// A known issue: the successor starts without leases.
#[test]
#[should_panic(expected = "the successor was out")]
fn a_take_over_leaves_its_gateway_in_the_cluster() {
    let mut scene = Scene::bare(0, Arc::new(gateway::Gateway), |setup| {
        (setup.identity, setup.cluster) = (Identity::Numbered(0), Some(Default::default()));
    });
    let siblings = [1, 2].map(|number| {
        scene.world.add_server(|setup| {
            (setup.identity, setup.cluster) = (Identity::Numbered(number), Some(Default::default()));
        })
    });
    let hosts = [scene.gateway, siblings[0], siblings[1]];
    let list = HashMap::from_iter((0..).zip(hosts.map(|host| scene.world[host].address)));
    hosts.iter().for_each(|&host| scene.world[host].endpoint.set_siblings(list.clone()));
    let sees_all = |world: &World, host: HostId| {
        world[host].endpoint.cluster().unwrap().view(world.now).is_some_and(|view| view.members().len() == 3)
    };
    scene.world.expect(5 * SECOND, |world| hosts.iter().all(|&host| sees_all(world, host)));

    scene.deploy();
    let (successor, committed) = (scene.gateway, scene.world.now);
    scene.world[successor].endpoint.set_siblings(list);
    scene.world.expect(5 * SECOND, |world| sees_all(world, successor));
    let out = scene.world.now - committed;
    assert!(out <= 150 * MS, "the successor was out for {out} µs");
}
