//! Frames, application calls, faults and time, in any order, for one connection at either end.

use super::application::{Application, State, content};
use super::frames::{Speaker, choose_parameters, early_frame, has_keys, is_from};
use super::harness::*;
use super::script::Script;
use moorline_core::wire::VARINT_MAX;
use moorline_core::{Dial, Ecn, EndpointConfig, Turn};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

/// Beyond the longest idle timeout, which is three probe timeouts at the largest round trip.
const PATIENCE: Micros = 3600 * SECOND;
/// Probes that back off, and keep-alives, until the idle timeout.
const DATAGRAMS_INTO_SILENCE_MAX: usize = 300;
const SUBJECT: HostId = HostId(0);

/// Returns whether the connection was still open at the script's end.
pub fn connection(bytes: &[u8]) -> bool {
    let script = &mut Script(bytes);
    let mut run = Run::new(script);
    while !script.is_over() {
        run.step(script);
    }
    let survived = run.expect_all_to_leave();
    run.expect_nothing_left_after_silence();
    run.check_what_was_sent();
    survived
}

fn configure(config: &mut EndpointConfig, script: &mut Script<'_>) {
    config.connections_max = 8;
    config.memory_budget = script.pick(&[1 << 30, 1 << 30, 20_000]);
    config.rotate_reset_key_every = std::time::Duration::from_millis(script.pick(&[3_600_000, 300]));
    config.transport.stream_window = script.pick(&[32 << 10, 1000, 1]);
    config.transport.update_keys_every_packets = script.pick(&[4_000_000, 3]);
    config.transport.ecn = script.flag();
    config.transport.keep_alive = config.transport.keep_alive.filter(|_| !script.flag());
}

struct Run {
    world: World,
    raw: RawId,
    speaker: Speaker,
    application: Application,
    /// The peer's flow-control limits at the start: the connection's, and the largest of a stream.
    first_limits: (u64, u64),
}

impl Run {
    fn new(script: &mut Script<'_>) -> Self {
        let (mut world, application) = (World::new(), Application::default());
        let (peer_side, handler) = (script.pick(&[Side::Client, Side::Server]), application.clone());
        let mut setup = RawSetup::default();
        choose_parameters(&mut setup, peer_side, script);
        let parameters = &setup.parameters;
        let windows = [
            parameters.initial_max_stream_data_bidi_local,
            parameters.initial_max_stream_data_bidi_remote,
            parameters.initial_max_stream_data_uni,
        ];
        let first_limits = (parameters.initial_max_data, windows.into_iter().fold(0, u64::max));
        let raw = if peer_side == Side::Client {
            world.add_server(|setup| {
                configure(&mut setup.config, script);
                setup.server.as_mut().unwrap().1 = Arc::new(move |_: &mut Turn<'_>| handler.clone());
            });
            world.add_raw_client(world[SUBJECT].address, |default| *default = setup)
        } else {
            world.add_client(|setup| configure(&mut setup.config, script));
            let raw = world.add_raw_server(|default| *default = setup);
            world[raw].former_addresses.push("10.8.8.8:4433".parse().unwrap());
            let dial = Dial::new(world.client_tls(), world[raw].address, NAME);
            application.state().connection = world[SUBJECT].endpoint.dial(dial, Box::new(handler)).ok();
            raw
        };
        let mut run = Self { world, raw, speaker: Speaker::new(peer_side), application, first_limits };
        // Some scripts begin in mid-handshake, and some after a transfer.
        let (trips, is_warm) = script.pick(&[
            (6, false),
            (6, true),
            (6, true),
            (6, false),
            (3, false),
            (2, false),
            (1, false),
            (0, false),
        ]);
        run.world.run_for(run.world.one_way * trips);
        if is_warm {
            run.in_turn(State::start_bulk);
            run.world.quieten();
        }
        run
    }

    fn in_turn(&self, job: impl FnOnce(&mut State, &mut Turn<'_>) + Send + 'static) {
        let (application, connection) = (self.application.clone(), self.application.state().connection.clone());
        _ = connection.map(|connection| connection.run(move |turn| job(&mut application.state(), turn)));
    }

    fn step(&mut self, script: &mut Script<'_>) {
        match script.below(16) {
            0..=4 => self.send_frames(script),
            5..=8 => {
                let (stream, call) = (script.stream(), script.bytes(15).to_vec());
                self.in_turn(move |state, turn| {
                    let calls = &mut Script(&call);
                    while !calls.is_over() {
                        state.call(turn, stream, calls);
                    }
                });
            }
            9 => self.application.state().reflexes.push_back(script.bytes(7).to_vec()),
            10 => self.world.run_for(script.span()),
            11 | 12 => self.world.run_for(self.world.one_way * script.pick(&[0, 1, 2, 5])),
            13 => self.change_peer(script),
            _ => self.change_surroundings(script),
        }
    }

    fn send_frames(&mut self, script: &mut Script<'_>) {
        let level = if script.rarely() { script.pick(&[Level::Initial, Level::Handshake]) } else { Level::OneRtt };
        if !has_keys(&self.world.wire, &self.world[self.raw], level) {
            return;
        }
        let raw = &mut self.world[self.raw];
        let frame = |_| if level == Level::OneRtt { self.speaker.frame(raw, script) } else { early_frame(script) };
        let payload: Vec<_> = [(); 2].map(frame).concat();
        let packet = Packet { level, number: 0, size: 0, payload };
        self.application.state().expects_noise |= packet.frames().any(|frame| !is_content(frame));
        let ecn = script.pick(&[Ecn::NotEct, Ecn::Ect0, Ecn::Ce]);
        let datagram = Datagram { ecn, ..raw.seal(level, &packet.payload) };
        raw.outbox.push(datagram);
    }

    fn change_peer(&mut self, script: &mut Script<'_>) {
        let (now, raw) = (self.world.now, &mut self.world[self.raw]);
        match script.below(7) {
            0 => raw.acks ^= true,
            1 => raw.answers_challenges ^= true,
            2 => raw.move_to(SocketAddr::from(([10, 7, 7, script.pick(&[1, 2])], script.pick(&[1, 2])))),
            3 => {
                let nth = script.below(raw.peer_ids.len().max(1));
                raw.destination = raw.peer_ids.values().nth(nth).map_or(raw.destination, |(id, _)| *id);
            }
            4 => *raw.next_number() += script.scaled(24),
            5 => raw.keys.iter_mut().for_each(|keys| {
                keys.on_acked(u64::MAX - 1, now, 0);
                keys.request_update();
                keys.maintain(now, true, u64::MAX).unwrap();
            }),
            _ => self.application.state().appetite = script.pick(&[None, Some(0), Some(1), Some(700)]),
        }
    }

    fn change_surroundings(&mut self, script: &mut Script<'_>) {
        let (world, peer) = (&mut self.world, self.raw);
        match script.below(8) {
            0..=2 => {
                let fate = [Fate::Lose, Fate::Lose, Fate::Duplicate, Fate::Delay(script.span())][script.below(4)];
                let (size_min, from) = (script.pick(&[0, 1201]), script.flag().then_some(world[peer].address));
                let matches =
                    move |it: &Datagram| it.bytes.len() >= size_min && from.is_none_or(|from| it.from == from);
                world.treat(script.scaled(6) as usize, fate, matches);
            }
            3 => world[SUBJECT].steer_to = Some(script.below(world[SUBJECT].endpoint.partitions())),
            4 => {
                let now = world.now;
                assert_eq!(world[SUBJECT].partition(0).audit_all(now), 0);
            }
            5 => world[SUBJECT].endpoint.network_changed(),
            6 => {
                world[SUBJECT].paused = true;
                world.run_for(script.scaled(22));
                world[SUBJECT].paused = false;
            }
            _ => world.one_way = script.pick(&[10 * MS, 50, 300 * MS]),
        }
    }

    /// The network heals and the peer lifts every limit, so all that was taken must leave (P1).
    fn expect_all_to_leave(&mut self) -> bool {
        let Self { world, raw, application, .. } = self;
        application.state().reflexes.clear();
        world.heal();
        (world[*raw].acks, world[*raw].answers_challenges) = (true, true);
        // Delayed packets may still open streams, or move the path.
        world.run_for(17 * SECOND);
        if world[*raw].keys.is_some() {
            let streams: Vec<_> = application.state().written.keys().copied().collect();
            let limits = streams.into_iter().map(|stream| Frame::MaxStreamData { stream, limit: VARINT_MAX });
            world[*raw].send(&limits.chain([Frame::MaxData(VARINT_MAX)]).collect::<Vec<_>>());
        }
        let (mut sent, mut seen) = (BTreeMap::<StreamId, u64>::new(), 0);
        world.expect(PATIENCE, |world| {
            let fresh = &world.wire[std::mem::replace(&mut seen, world.wire.len())..];
            for frame in fresh.iter().filter(|it| !is_from(&world[*raw], it)).flat_map(Datagram::frames) {
                if let Frame::Stream { stream, offset, data, .. } = frame {
                    let end = sent.entry(stream).or_default();
                    *end = (offset + data.len() as u64).max(*end);
                }
            }
            let state = application.state();
            state.end.is_some() || state.written.iter().all(|(stream, len)| sent.get(stream).unwrap_or(&0) == len)
        });
        application.state().end.is_none()
    }

    fn expect_nothing_left_after_silence(&mut self) {
        let Self { world, raw, application, .. } = self;
        world[*raw].deaf = true;
        world.run_for(SECOND);
        let before = world.wire.len();
        world.run_for(PATIENCE);
        assert!(world.wire.len() - before <= DATAGRAMS_INTO_SILENCE_MAX, "a storm of {}", world.wire.len() - before);
        for gauge in [Metric::Connections, Metric::Handshakes, Metric::HeldBytes] {
            assert_eq!(world[SUBJECT].count(gauge), 0, "{gauge:?}");
        }
        let mut state = application.state();
        if let Some(connection) = state.connection.take() {
            assert!(connection.partition().is_none() && state.end.is_some(), "it ended without a word, or never");
        }
    }

    /// Every frame parses, carries the right bytes, and keeps within the limits that the peer gave.
    fn check_what_was_sent(&self) {
        let (mut connection_limit, window) = self.first_limits;
        let mut streams = BTreeMap::<StreamId, (u64, u64)>::new();
        for datagram in &self.world.wire {
            let from_peer = is_from(&self.world[self.raw], datagram);
            for frame in datagram.frames() {
                match (frame, from_peer) {
                    (Frame::MaxData(limit), true) => connection_limit = connection_limit.max(limit),
                    (Frame::MaxStreamData { stream, limit }, true) => {
                        let (_, highest) = streams.entry(stream).or_default();
                        *highest = limit.max(*highest);
                    }
                    (Frame::Stream { stream, offset, data, .. }, false) => {
                        let (end, limit) = streams.entry(stream).or_default();
                        *end = (offset + data.len() as u64).max(*end);
                        assert!(is_content(frame) && *end <= window.max(*limit), "wrong bytes, or too many");
                        assert!(streams.values().map(|(end, _)| end).sum::<u64>() <= connection_limit);
                    }
                    _ => {}
                }
            }
        }
    }
}

fn is_content(frame: Frame<'_>) -> bool {
    !matches!(frame, Frame::Stream { offset, data, .. } if data != content(offset, data.len()))
}
