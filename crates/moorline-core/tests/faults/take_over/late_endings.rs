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

#[test]
fn a_late_finish_that_meets_a_roll_back_resets_its_stream_and_costs_no_other_post() {
    let (feed, stream) = (Feed::default(), StreamId(0));
    let mut scene = Scene::bare(0, Arc::new(feed.clone()), |setup| setup.partitions = 1);
    let phones = [(); 3].map(|()| scene.guest_for(b"hello", |_| {}));
    let connections = feed.0.lock().unwrap().clone();
    scene.before_commit = Box::new(move || {
        connections.iter().for_each(|it| it.post(stream, "a gift".into()).unwrap());
        connections[1].finish(stream).unwrap();
    });
    scene.is_rolled_back_at_once = true;
    scene.deploy();
    scene.world.run_for(SECOND);
    let [first, finished, last] = phones.map(|phone| phone.read(stream));
    assert_eq!([first.data, last.data], [b"a gift"; 2]);
    assert!(matches!(finished.end, Some(Err(_))) && scene.lost_late == 1);
}
