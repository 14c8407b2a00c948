//! What a room keeps through deploys that follow each other closely: its publishers' order, and its members' blame.

use super::Scene;
use crate::harness::*;
use moorline_core::driver::EndpointSetup;
use moorline_core::{ConnectionRef, Handler, Member, ReadError, Service, Turn};
use moorline_sim::world::Bottleneck;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

const ROOM: StreamId = StreamId(0);

/// It publishes all that is unread at once, and notes the first byte of that.
#[derive(Clone, Default)]
struct Relay {
    turns: Arc<Mutex<Vec<u8>>>,
    waits_as_task: bool,
    through_group: bool,
}

struct Guest {
    relay: Relay,
    member: Option<Member>,
    waker: Waker,
}

struct Resume(ConnectionRef);

impl Wake for Resume {
    fn wake(self: Arc<Self>) {
        _ = self.0.run(|turn| turn.offer_again(ROOM));
    }
}

impl Service for Relay {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        self.restore(turn, &[]).unwrap()
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let (member, waker) = ((saved == [1]).then(|| turn.rejoin(ROOM, 0)), Arc::new(Resume(turn.handle())).into());
        Some(Box::new(Guest { relay: self.clone(), member, waker }))
    }
}

impl Handler for Guest {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let Some(member) = &self.member else {
            self.member = turn.join(stream, &turn.group(0)).ok();
            return 1;
        };
        let is_published = match self.relay.waits_as_task {
            true if self.relay.through_group => {
                member.group().poll_publish_or_wait(&mut Context::from_waker(&self.waker), data).is_ready()
            }
            true => member.poll_publish_or_wait(&mut Context::from_waker(&self.waker), data).is_ready(),
            false => member.publish(data).is_ok(),
        };
        self.relay.turns.lock().unwrap().extend(data.first().filter(|_| is_published));
        if is_published { data.len() } else { 0 }
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.member.is_some().into());
        true
    }
}

fn windows<const LEN: u32>(setup: &mut EndpointSetup) {
    (setup.config.transport.stream_window, setup.config.transport.stream_window_max) = (LEN, LEN);
    // All read at one pace, and none is to be reset.
    setup.config.transport.backlog_max = 4 << 20;
}

/// Each speaker's count of turns, if they are unfair. A round of turns takes two seconds, and a server lasts for half of one.
fn unfair_turns(relay: Relay, stopped: usize, deploys: bool) -> Option<Vec<usize>> {
    const SPEAKERS: u8 = 8;
    let mut scene = Scene::bare(0, Arc::new(relay.clone()), windows::<32_000>);
    (scene.piece_len, scene.world.recording) = (1 << 20, false);
    let speakers = Vec::from_iter((0..SPEAKERS).map(|_| scene.guest_for(b"R", windows::<2_500>)));
    speakers[..stopped].iter().for_each(|app| scene.world.turn(app, |turn| turn.stop(ROOM, 0)));
    scene.world.run_for(2 * RTT);
    scene.world[scene.gateway].endpoint.group(0).publish(&vec![0; (16 << 20) + 50_000]).unwrap();
    (0..).zip(&speakers).for_each(|(number, app)| scene.world.write(app, ROOM, vec![number; 1 << 20], false));
    for _ in 0..24 {
        scene.world.run_for(500 * MS);
        if deploys {
            scene.deploy();
        }
    }
    let turns = relay.turns.lock().unwrap();
    let counts = Vec::from_iter((0..SPEAKERS).map(|number| turns.iter().filter(|&&it| it == number).count()));
    let (least, most) = (*counts.iter().min().unwrap(), *counts.iter().max().unwrap());
    (least < 3 || most > least + 2).then_some(counts)
}

#[test]
fn the_publishers_of_a_full_room_get_in_by_turns_however_often_its_server_is_replaced() {
    let mut unfair = Vec::new();
    for case @ (waits_as_task, stopped) in [(false, 0), (true, 0), (false, 4)] {
        let relay = Relay { waits_as_task, ..Relay::default() };
        unfair.extend(unfair_turns(relay, stopped, true).map(|counts| (case, counts)));
    }
    assert_eq!(unfair, []);
}

/// Only a member has a name by which its place in line can pass to a successor.
#[test]
fn tasks_that_publish_through_the_group_get_in_by_turns_between_deploys() {
    let relay = Relay { waits_as_task: true, through_group: true, ..Relay::default() };
    assert_eq!(unfair_turns(relay, 0, false), None);
}

/// It is past its bound after 3 s, and then has 9.
fn is_slow_member_reset(beats_per_deploy: u32) -> bool {
    let mut scene = Scene::bare(0, Arc::new(Relay::default()), |setup| setup.config.shuffle_per_s = 0);
    (scene.piece_len, scene.world.recording) = (128 << 10, false);
    let [speaker, slow] = [(); 2].map(|()| scene.guest_for(b"R", |_| {}));
    // It is the last host.
    let (address, mut link) = (scene.world[HostId(2)].address, Bottleneck::new(50_000, 5_000));
    scene.world.set_link(move |datagram| match datagram.to == address {
        true => link.enter(datagram.sent, datagram.bytes.len()).map_or(Fate::Lose, Fate::Delay),
        false => Fate::Pass,
    });
    let beats = (1..=200).take_while(|beat| {
        scene.world.write(&speaker, ROOM, pattern(15_000), false);
        scene.world.run_for(100 * MS);
        if beat % beats_per_deploy == 0 {
            scene.deploy();
        }
        !matches!(slow.read_end(ROOM), Some(Err(ReadError::Reset(_))))
    });
    beats.count() < 200
}

#[test]
fn a_member_on_a_slow_path_is_reset_although_its_server_is_replaced_every_second() {
    let cases = [40, 20, 10];
    assert_eq!(cases.map(is_slow_member_reset), [true; 3]);
}

#[test]
fn a_member_on_a_slow_path_is_reset_although_servers_last_only_a_third_of_a_second() {
    assert!(is_slow_member_reset(3), "it was not reset");
}

#[test]
#[should_panic(expected = "they lost their places")]
fn tasks_that_publish_through_the_group_keep_their_places_in_line() {
    let relay = || Relay { waits_as_task: true, through_group: true, ..Relay::default() };
    assert_eq!(unfair_turns(relay(), 0, false), None, "it is unfair without deploys");
    assert_eq!(unfair_turns(relay(), 0, true), None, "they lost their places");
}
