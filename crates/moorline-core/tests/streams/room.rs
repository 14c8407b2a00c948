//! A group whose members have connections of their own. Sizes above 64 take the sweep, and smaller ones wake each member.

use crate::harness::*;
use moorline_core::{EndpointConfig, Group, Member};

pub const SIZES: [usize; 2] = [5, 80];
pub const BOUND: usize = 256 << 10;

pub struct Phone {
    pub client: App,
    pub server: App,
    pub stream: StreamId,
    pub member: Option<Member>,
}

impl Phone {
    pub fn join(world: &mut World, (client, server): (App, App), group: &Group) -> Self {
        let (stream, group) = (world.open(&server), group.clone());
        let member = world.turn(&server, move |turn| turn.join(stream, &group)).ok();
        Self { client, server, stream, member }
    }

    pub fn member(&self) -> &Member {
        self.member.as_ref().unwrap()
    }

    pub fn read_len(&self) -> usize {
        self.client.read_len(self.stream)
    }
}

/// Members on connections of their own, on both partitions.
pub fn room(size: usize, configure: impl Fn(&mut EndpointConfig)) -> (World, Group, Vec<Phone>) {
    let mut world = World::pair(configure);
    world.recording = false;
    let group = world[SERVER].endpoint.group(7);
    let join = |index| {
        let ends = world.connect();
        ends.1.connection.move_to(index).unwrap();
        Phone::join(&mut world, ends, &group)
    };
    let phones = (0..size).map(join).collect();
    (world, group, phones)
}

pub fn held(world: &World) -> usize {
    world[SERVER].count(Metric::HeldBytes) as usize
}
