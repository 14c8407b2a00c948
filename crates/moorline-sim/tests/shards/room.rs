//! Scenes with one room, which the first gateway leads.

use moorline_core::{Publisher, SendError};
use moorline_sim::cluster::groups::{Ending, Layout, Plan, Scene};
use moorline_sim::world::{HostId, SECOND};
use std::task::{Context, Poll, Waker};

/// So many rooms that no phone is in yet.
pub fn rooms_led_by_first(scene: &Scene, count: usize) -> Vec<u64> {
    let is_led = |&room: &u64| scene.site.row(room).leader().is_some_and(|leader| leader.number == 0);
    let rooms = Vec::from_iter((1000..100_000).filter(is_led).take(count));
    assert_eq!(rooms.len(), count, "the first gateway leads no shard");
    rooms
}

/// A room with nobody in it. Among four gateways or more, the last holds no copy of it.
fn empty_room_in(layout: Layout) -> (Scene, u64, Vec<HostId>) {
    let mut scene = Scene::new(1, layout);
    scene.run_for(3 * SECOND).unwrap();
    let numbers = |room| Vec::from_iter(scene.site.row(room).copies.iter().map(|id| id.number));
    let is_fit = |copies: Vec<u16>| copies[0] == 0 && (layout.gateways < 4 || !copies.contains(&(layout.gateways - 1)));
    let (room, gateways) = ((0..1000).find(|&room| is_fit(numbers(room))).unwrap(), scene.gateways.clone());
    (scene, room, gateways)
}

pub fn room_of(gateways: u16) -> (Scene, u64, Vec<HostId>) {
    empty_room_in(Layout::new(gateways))
}

pub fn empty_room() -> (Scene, u64, [HostId; 4]) {
    let (scene, room, gateways) = room_of(4);
    (scene, room, gateways.try_into().unwrap())
}

/// The gateways, and on each a phone that is in the room once.
pub fn room_in<const N: usize>(layout: Layout) -> (Scene, u64, [HostId; N], [HostId; N]) {
    let (mut scene, room, gateways) = empty_room_in(layout);
    let gateways: [_; N] = gateways.try_into().unwrap();
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    let phones = gateways.map(|_| scene.dial());
    scene.run_for(SECOND).unwrap();
    assert_eq!(phones.map(|phone| scene.record().phones[&phone].holder), gateways.map(Some));
    (scene, room, gateways, phones)
}

pub fn room_among<const N: usize>() -> (Scene, u64, [HostId; N], [HostId; N]) {
    room_in(Layout::new(N as u16))
}

pub fn room() -> (Scene, u64, [HostId; 4], [HostId; 4]) {
    room_among()
}

/// The same, with a phone on each.
pub fn busy_room(gateways: u16) -> (Scene, u64, Vec<HostId>) {
    let (mut scene, room, gateways) = room_of(gateways);
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    gateways.iter().for_each(|&it| _ = scene.dial_through(it));
    scene.run_for(SECOND).unwrap();
    (scene, room, gateways)
}

pub fn join_on(scene: &mut Scene, gateway: HostId) {
    scene.set_pool(vec![gateway]);
    scene.dial();
    scene.run_for(SECOND).unwrap();
}

pub fn attached(scene: &mut Scene, gateway: HostId, room: u64) -> Publisher {
    let mut server = publisher(scene, gateway, room);
    server.publish(b"first").unwrap();
    scene.run_for(SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
    server
}

pub fn members_lost(scene: &Scene) -> usize {
    scene.record().parties.iter().filter(|it| it.ending == Some(Ending::Lost)).count()
}

pub fn pause(scene: &mut Scene, gateways: &[HostId], is_paused: bool) {
    gateways.iter().for_each(|&it| scene.site.world[it].paused = is_paused);
}

/// How each of a phone's streams has ended.
pub fn endings(scene: &Scene, phone: HostId) -> Vec<Option<Ending>> {
    scene.record().parties.iter().filter(|party| party.phone == Some(phone)).map(|party| party.ending).collect()
}

pub fn is_in(scene: &Scene, phone: HostId) -> bool {
    scene.record().parties.iter().any(|it| it.phone == Some(phone) && it.ending.is_none() && it.is_greeted())
}

pub fn heard(scene: &Scene, phone: HostId) -> usize {
    scene.record().parties.iter().filter(|party| party.phone == Some(phone)).map(|party| party.heard()).sum()
}

pub fn publisher(scene: &Scene, gateway: HostId, name: u64) -> Publisher {
    scene.site.world[gateway].endpoint.cluster_group(name).publisher()
}

pub fn outcome(publisher: &mut Publisher) -> Poll<Result<(), SendError>> {
    publisher.poll_confirmed(&mut Context::from_waker(Waker::noop()))
}

pub fn evacuate(scene: &Scene, gateway: HostId, deadline_s: u64) {
    scene.set_pool(scene.gateways.iter().copied().filter(|&it| it != gateway).collect());
    scene.site.world[gateway].endpoint.evacuate(100, std::time::Duration::from_secs(deadline_s), 0);
}

pub fn await_exit(scene: &mut Scene, gateway: HostId) {
    assert!(
        scene.run_until(300 * SECOND, |scene| !scene.site.world[gateway].endpoint.is_evacuating()).unwrap(),
        "it cannot exit"
    );
    scene.kill(gateway);
    scene.site.wires.borrow_mut().backlog = 0;
    scene.settle().unwrap();
}
