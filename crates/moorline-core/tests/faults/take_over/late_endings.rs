//! A successor's endings, and what its predecessor has accepted before them.

use super::Scene;
use super::bystanders::Feed;
use crate::harness::*;
use std::sync::Arc;

#[test]
#[should_panic(expected = "a clean end without the post")]
fn a_successors_fin_follows_the_predecessors_earlier_post() {
    let (feed, stream) = (Feed::default(), StreamId(0));
    let mut scene = Scene::bare(0, Arc::new(feed.clone()), |_| {});
    let phone = scene.guest_for(b"hello", |_| {});
    scene.deploy();
    let both = feed.0.lock().unwrap().clone();
    both[0].post(stream, "earlier".into()).unwrap();
    both[both.len() - 1].finish(stream).unwrap();
    scene.world.run_for(RTT);
    let Reading { data, end } = phone.read(stream);
    assert!(end != Some(Ok(())) || data == b"earlier", "a clean end without the post");
}
