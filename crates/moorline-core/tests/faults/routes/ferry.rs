//! A scripted ferry at every server's address. Its tunnels back off through an outage, as TCP does.

use crate::harness::*;
use moorline_core::ferry::{FerryKey, TunnelEvent, TunnelId, Tunnels};
use moorline_core::{Dial, EndpointConfig, Network, Route};
use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};

const FERRY: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 50));
const KEY: [u8; 32] = [1; 32];

struct Tunnel {
    route: Route,
    /// What is on its way, and when it arrives.
    up: VecDeque<(Instant, Vec<u8>)>,
    down: VecDeque<(Instant, TunnelEvent)>,
    repeat_at: Instant,
    backoff: Micros,
}

#[derive(Default)]
pub struct State {
    pub one_way: Micros,
    pub is_cut_off: bool,
    pub dead_network: Option<Network>,
    pub refuses: bool,
    /// How long a tunnel that has connected waits for its handshake.
    pub queue: Micros,
    /// Each tunnel ends once it has passed on its first datagrams.
    pub is_short_lived: bool,
    /// Tunnels up to this one carry nothing upwards.
    pub deaf_up_to: usize,
    /// Tunnels after this one reach a machine that knows nothing of the connection.
    pub astray_after: Option<usize>,
    pub player: Option<SocketAddr>,
    /// The gateway's address for the ferry, if that is not the one that phones dial.
    pub gateway: Option<SocketAddr>,
    pub dials: usize,
    /// What each tunnel says that TCP has not taken.
    pub unsent: usize,
    now: Instant,
    tunnels: BTreeMap<TunnelId, Tunnel>,
    events: VecDeque<(TunnelId, TunnelEvent)>,
}

#[derive(Clone)]
pub struct Ferry(Arc<Mutex<State>>);

pub fn trust_ferry(config: &mut EndpointConfig) {
    config.ferry_keys = vec![FerryKey::new(&KEY)];
}

/// Decides about the phone's UDP.
pub fn pass_udp(world: &mut World, passes: impl Fn(&Datagram) -> bool + 'static) {
    world.set_link(move |it| match it.to.ip() {
        FERRY => Fate::Hold,
        _ if passes(it) => Fate::Pass,
        _ => Fate::Lose,
    });
}

impl Ferry {
    /// The phone's UDP is blocked.
    pub fn new(world: &mut World) -> Self {
        let ferry = Self(Arc::new(Mutex::new(State { one_way: world.one_way, now: world.now, ..State::default() })));
        let now = world.now;
        world[CLIENT].address = CLIENT.address();
        world[CLIENT].configure_workers(now, |worker| worker.with_tunnels(Box::new(ferry.clone()), true));
        pass_udp(world, |_| false);
        ferry
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn end_tunnels(&self) {
        let State { tunnels, events, .. } = &mut *self.state();
        events.extend(std::mem::take(tunnels).into_keys().map(|id| (id, TunnelEvent::Ended("reset".into()))));
    }

    pub fn connect(&self, world: &mut World) -> (App, App) {
        let client = world.dial();
        self.run_for(world, 2 * SECOND);
        (client, world[SERVER].accepted().pop().unwrap())
    }

    pub fn run_for(&self, world: &mut World, span: Micros) {
        self.run_until(world, span, || false);
    }

    pub fn run_until(&self, world: &mut World, limit: Micros, is_done: impl Fn() -> bool) -> bool {
        (0..limit / MS).any(|_| (self.step(world), is_done()).1)
    }

    /// Whether a message gets through each way in that time.
    pub fn works_within(&self, world: &mut World, limit: Micros, client: &App, server: &App) -> bool {
        let [up, down] = [client, server].map(|end| world.upload(end, 100));
        self.run_until(world, limit, || server.read_len(up) == 100 && client.read_len(down) == 100)
    }

    fn step(&self, world: &mut World) {
        let (now, mut sent, mut guard) = (world.now, Vec::new(), self.state());
        let state = &mut *guard;
        state.now = now;
        for datagram in world.held.drain(..) {
            if let Some(tunnel) = state.tunnels.get_mut(&TunnelId(usize::from(datagram.to.port() - 20_000))) {
                tunnel.down.push_back((now + state.one_way, TunnelEvent::Datagram(datagram.bytes)));
            }
        }
        state.tunnels.retain(|&id, tunnel| {
            if now < tunnel.repeat_at {
                return true;
            }
            if state.is_cut_off || state.dead_network.is_some_and(|dead| Some(dead) == tunnel.route.network()) {
                (tunnel.repeat_at, tunnel.backoff) = (now + tunnel.backoff, 2 * tunnel.backoff);
                return true;
            }
            while let Some((_, event)) = tunnel.down.pop_front_if(|it| it.0 <= now) {
                tunnel.backoff = 200 * MS;
                state.events.push_back((id, event));
            }
            let (port, before) = (20_000 + id.0 as u16, sent.len());
            while let Some((_, mut bytes)) = tunnel.up.pop_front_if(|it| it.0 <= now && id.0 > state.deaf_up_to) {
                if state.astray_after.is_some_and(|last| id.0 > last) {
                    continue;
                }
                FerryKey::new(&KEY).stamp(&mut bytes, state.player.unwrap_or((CLIENT.address().ip(), port).into()));
                sent.push(Datagram::new((FERRY, port).into(), state.gateway.unwrap_or(tunnel.route.remote), bytes));
            }
            let ends = state.is_short_lived && sent.len() > before;
            state.events.extend(ends.then(|| (id, TunnelEvent::Ended("reset".into()))));
            !ends
        });
        let has_events = !state.events.is_empty();
        drop(guard);
        if has_events {
            world[CLIENT].configure_workers(now, |worker| worker);
        }
        sent.into_iter().for_each(|datagram| world.deliver(datagram));
        world.run_for(MS);
    }
}

impl Tunnels for Ferry {
    fn dial(&mut self, id: TunnelId, route: Route, _: &Dial) {
        let state = &mut *self.state();
        let after = |round_trips: u64| state.now + round_trips * 2 * state.one_way;
        let down = match state.refuses {
            true => [(after(1), TunnelEvent::Ended("refused".into()))].into(),
            false => [(after(1), TunnelEvent::Connected), (after(3) + state.queue, TunnelEvent::Opened)].into(),
        };
        state.tunnels.insert(id, Tunnel { route, up: VecDeque::new(), down, repeat_at: state.now, backoff: SECOND });
        state.dials += 1;
    }

    fn send(&mut self, id: TunnelId, datagram: Vec<u8>) {
        let State { tunnels, now, one_way, .. } = &mut *self.state();
        tunnels.entry(id).and_modify(|tunnel| tunnel.up.push_back((*now + *one_way, datagram)));
    }

    fn unsent(&self, _: TunnelId) -> usize {
        self.state().unsent
    }

    fn hang_up(&mut self, id: TunnelId) {
        self.state().tunnels.remove(&id);
    }

    fn poll(&mut self) -> Option<(TunnelId, TunnelEvent)> {
        self.state().events.pop_front()
    }
}

#[test]
fn a_gateways_pause_does_not_cost_a_phone_the_only_tunnel_that_reaches_it() {
    for (pause, loses) in [1500 * MS, 4 * SECOND, 15 * SECOND].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::pair(trust_ferry);
        let ferry = Ferry::new(&mut world);
        let (client, server) = ferry.connect(&mut world);
        let dials = ferry.state().dials;
        (ferry.state().astray_after, world[SERVER].paused) = (Some(if loses { 0 } else { dials }), !loses);
        let stream = world.upload(&client, 100);
        ferry.run_for(&mut world, pause);
        (ferry.state().astray_after, world[SERVER].paused) = (Some(dials), false);
        assert!(ferry.run_until(&mut world, 2 * SECOND, || server.read_len(stream) == 100), "{pause} µs, {loses}");
        assert!(ferry.works_within(&mut world, SECOND, &client, &server), "after {pause} µs, {loses}");
        ferry.run_for(&mut world, 2 * SECOND);
        assert_eq!(ferry.state().tunnels.len(), 1);
    }
}
