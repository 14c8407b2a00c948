//! Raw datagrams, authentic Initials and broken handshakes, at a server that has a connection to keep.

use super::frames::{choose_parameters, early_frame, has_keys};
use super::harness::*;
use super::script::Script;
use moorline_core::Admission;
use moorline_core::keys::LevelKeys;
use moorline_core::tls::{Output, Session};
use moorline_core::wire::*;
use std::collections::BTreeMap;
use std::net::SocketAddr;

const HANDSHAKES_MAX: u32 = 8;
/// Addresses that never answer, so the server must treat them as forged.
const GHOSTS: [([u8; 4], u16); 3] = [([10, 6, 6, 1], 1), ([10, 6, 6, 1], 2), ([10, 6, 6, 2], 1)];
/// The longest that a partition may have to wait for its next handshake.
const HANDSHAKE_INTERVAL_MAX: Micros = 3 * SECOND;
const SOURCE_ID: [u8; 20] = [9; 20];

/// Returns how many handshakes began and failed.
pub fn initials(bytes: &[u8]) -> u64 {
    let script = &mut Script(bytes);
    let (mut world, client, server) = World::connected(|config| {
        (config.handshakes_max, config.connections_max) = (HANDSHAKES_MAX, 2 * HANDSHAKES_MAX);
    });
    let (hello, mut raws, mut received) = (client_hello(&world), Vec::new(), BTreeMap::new());
    while !script.is_over() {
        let (ghost, to) = (SocketAddr::from(script.pick(&GHOSTS)), world[SERVER].address);
        let mut forge = |bytes: Vec<u8>| {
            *received.entry(ghost).or_insert(0) += bytes.len();
            Datagram::new(ghost, to, bytes)
        };
        match script.below(12) {
            0..=3 => world.deliver(forge(initial(&hello, script))),
            4 => {
                let mut bytes = script.bytes(80).to_vec();
                bytes.resize(bytes.len().max(script.pick(&[0, 1199, 1200])), 0);
                world.deliver(forge(bytes));
            }
            5 => world.deliver(forge(damaged_copy(&world, script))),
            6 if raws.len() < 12 => {
                raws.push(world.add_raw_client(to, |it| choose_parameters(it, Side::Client, script)))
            }
            7 if !raws.is_empty() => {
                let (raw, level) = (script.pick(&raws), script.pick(&[Level::Initial, Level::Handshake]));
                if has_keys(&world.wire, &world[raw], level) {
                    world[raw].send_payload(level, &early_frame(script));
                }
            }
            8 => {
                let kept = world[CLIENT].address;
                let fate = script.pick(&[Fate::Lose, Fate::Duplicate, Fate::Delay(RTT)]);
                world.treat(script.below(4), fate, move |datagram| datagram.from != kept && datagram.to != kept);
            }
            9 => {
                world[SERVER].set_admission(script.pick(&[Admission::Accept, Admission::Retry, Admission::Refuse]));
                world[SERVER].handshake_interval = script.pick(&[0, 0, 150 * MS, HANDSHAKE_INTERVAL_MAX]);
            }
            10 => world.run_for(script.span()),
            _ => world.run_for(world.one_way),
        }
        assert!(world[SERVER].count(Metric::Handshakes) <= HANDSHAKES_MAX.into());
    }

    raws.into_iter().for_each(|raw| world[raw].deaf = true);
    world[SERVER].set_admission(Admission::Accept);
    world[SERVER].handshake_interval = 0;
    world.run_for(HANDSHAKE_INTERVAL_MAX + SECOND);
    assert!((0..2).all(|index| world[SERVER].partition(index).handshakes_waiting() == 0));
    world.expect(3600 * SECOND, |world| world[SERVER].count(Metric::Connections) == 1);
    assert_eq!(world[SERVER].count(Metric::Handshakes), 0);
    for (ghost, received) in received {
        let sent: usize = world.wire.iter().filter(|it| it.to == ghost).map(|it| it.bytes.len()).sum();
        assert!(sent <= 3 * received, "{sent} bytes in answer to {received}");
    }
    world.heal();
    world.expect_working(&client, &server);
    world.connect();
    world[SERVER].failures().len() as u64
}

fn client_hello(world: &World) -> Vec<u8> {
    let parameters =
        TransportParameters { initial_source_connection_id: ConnectionId::new(&SOURCE_ID), ..<_>::default() };
    let mut outputs = Vec::new();
    let mut session = Session::client(&world.client_tls(), NAME, parameters.encode()).unwrap();
    session.advance(Level::Initial, &[], &mut outputs).unwrap();
    let Some(Output::Crypto(_, hello)) = outputs.pop() else { panic!("no ClientHello") };
    hello
}

fn damage(bytes: &mut [u8], script: &mut Script<'_>) {
    for _ in 0..script.below(3).min(bytes.len()) {
        bytes[script.scaled(9) as usize % bytes.len()] ^= script.byte();
    }
}

/// Something that the server was sent before, or that it sent itself.
fn damaged_copy(world: &World, script: &mut Script<'_>) -> Vec<u8> {
    let mut bytes = world.wire[world.wire.len() - 1 - script.below(world.wire.len())].bytes.clone();
    damage(&mut bytes, script);
    bytes.truncate(bytes.len().saturating_sub(script.scaled(11) as usize));
    bytes
}

/// A datagram of Initials that decrypt, with parts of a ClientHello and any other frames.
fn initial(hello: &[u8], script: &mut Script<'_>) -> Vec<u8> {
    let destination = vec![script.below(6) as u8; script.pick(&[8, 8, 20, LOCAL_ID_LEN, 7])];
    let source = &SOURCE_ID[..script.pick(&[20, 20, 20, 0])];
    let token = if script.rarely() { script.bytes(80) } else { &[] };
    let mut datagram = Vec::new();
    for _ in 0..=script.below(2) {
        let start = (script.scaled(8) as usize).min(hello.len()) * script.below(2);
        let mut data =
            hello[start..hello.len().saturating_sub(script.scaled(8) as usize * script.below(2)).max(start)].to_vec();
        damage(&mut data, script);
        let (number, mut packet) = (script.scaled(8), [0; 1000]);
        let mut writer = Writer::new(&mut packet);
        let offset = write_long_header(&mut writer, LongType::Initial, &destination, source, token, number, 4);
        Frame::Crypto { offset: start as u64, data: &data }.write(&mut writer);
        writer.bytes(&early_frame(script));
        writer.zeros(TAG_LEN);
        let packet = &mut writer.written().to_vec();
        set_long_length(packet, offset);
        LevelKeys::initial(Side::Client, &destination).seal(number, packet, offset);
        datagram.append(packet);
    }
    datagram.extend(script.bytes(30));
    datagram.resize(datagram.len().max(if script.rarely() { 0 } else { DATAGRAM_SIZE_MIN }), 0);
    datagram
}
