//! A successor restores a connection again whenever it has changed. What the application keeps of an earlier copy is inert.

use super::Scene;
use crate::harness::*;
use moorline_core::{Handler, Member, Service, Turn};
use std::sync::{Arc, Mutex};

const STREAM: StreamId = StreamId(0);

/// It keeps the members outside their handlers.
#[derive(Clone, Default)]
struct Lobby(Arc<Mutex<Vec<Member>>>);

impl Service for Lobby {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(self.clone())
    }

    fn restore(&self, turn: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        self.0.lock().unwrap().push(turn.rejoin(STREAM, 0));
        Some(self.accept(turn))
    }
}

impl Handler for Lobby {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        self.0.lock().unwrap().push(turn.join(stream, &turn.group(0)).unwrap());
        data.len()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}

fn play(treat: fn(Member) -> Option<Member>) {
    for seed in 0..6 {
        let (old, new) = (Lobby::default(), Lobby::default());
        let mut scene = Scene::bare(seed, Arc::new(old.clone()), |_| {});
        let phone = scene.guest_for(b"join", |_| {});
        let group = old.0.lock().unwrap()[0].group().clone();
        let mut sent = vec![];
        // The freeze must copy the connection once more.
        scene.at_each_step = Box::new(move || _ = group.publish(b"."));
        scene.service = Arc::new(new.clone());
        scene.deploy();
        let mut earlier = std::mem::take(&mut *new.0.lock().unwrap());
        let live = earlier.pop().unwrap();
        assert!(!earlier.is_empty(), "it was copied only once");
        let _kept = Vec::from_iter(earlier.into_iter().filter_map(treat));
        assert_eq!(live.group().members(), 1);
        for message in [b"one", b"two"] {
            scene.world.run_for(RTT);
            live.group().publish(message).unwrap();
            sent.extend(message);
        }
        live.finish();
        scene.world.run_for(SECOND);
        let Reading { mut data, end } = phone.read(STREAM);
        data.retain(|&byte| byte != b'.');
        assert_eq!((data, end), (sent, Some(Ok(()))));
    }
}

#[test]
fn an_earlier_copys_member_that_is_kept_gives_the_stream_no_message_twice() {
    play(Some);
}

#[test]
fn one_that_is_dropped_reset_or_finished_leaves_the_stream_alone() {
    play(|_| None);
    play(|member| (member.reset(5), None).1);
    play(|member| (member.finish(), None).1);
}
