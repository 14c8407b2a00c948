//! A server with the layer, and two kinds of browser. The raw one's bytes are written out from the RFCs and the draft.

pub use moorline_core::driver::EndpointSetup;
pub use moorline_core::{Dial, ReadError, SendError};
pub use moorline_sim::script::*;
pub use moorline_web::http::{Request, StatusCode};
pub use moorline_web::{HTTP3_CODE, SessionRequest, WebTransport};
pub use std::sync::Arc;
pub use std::time::Duration;

pub const URL: &str = "https://example.com/game";
/// Application code 0 on the wire.
pub const FIRST_CODE: u64 = 0x52e4_a40f_a8db;
/// A control stream whose SETTINGS allow datagrams.
pub const GREETING: &[u8] = &[0x00, 0x04, 2, 0x33, 1];
/// CONNECT and https by their static indexes, `:authority` and `:path` by theirs, and `:protocol` spelled out.
pub const CONNECT: &[u8] = b"\x01\x26\0\0\xcf\xd7\x50\x01a\x51\x05/game\x27\x02:protocol\x0cwebtransport";

pub fn with_layer(setup: &mut EndpointSetup) {
    setup.layers.push(Arc::new(WebTransport::at(["/game"]).any_origin()));
}

pub fn world_with(configure: impl FnOnce(&mut EndpointSetup)) -> World {
    let mut world = World::new();
    world.add_server(configure);
    world.add_client(|_| {});
    world
}

pub fn dial_with(world: &mut World, server: HostId, request: Request<()>) -> App {
    let tls = world.credentials.client().alpn([moorline_web::ALPN]).build().unwrap();
    let dial = Dial::new(tls, world[server].address, NAME);
    world.dial_through(CLIENT, dial, |recorder| moorline_web::session(request, recorder).unwrap())
}

pub fn dial(world: &mut World, url: &str) -> App {
    dial_with(world, SERVER, Request::get(url).body(()).unwrap())
}

/// One quiet session, and its browser's and its server's ends.
pub fn connected() -> (World, App, App) {
    let mut world = world_with(with_layer);
    let browser = dial(&mut world, URL);
    world.quieten();
    let server = world[SERVER].accepted().pop().unwrap();
    (world, browser, server)
}

/// A raw peer that has finished its handshake, and sent nothing more.
pub fn add_raw(world: &mut World, server: HostId, script: impl FnOnce(&mut RawSetup)) -> RawId {
    let mut setup = RawSetup::default();
    setup.parameters.max_datagram_frame_size = 1000;
    script(&mut setup);
    let tls = world.credentials.client().alpn([moorline_web::ALPN]).build().unwrap();
    let (address, server) = (world.new_address(), world[server].address);
    let raw = world.add_peer(RawPeer::client(address, server, setup, &tls));
    world.quieten();
    raw
}

pub fn send(world: &mut World, raw: RawId, stream: u64, offset: usize, data: &[u8], fin: bool) {
    world[raw].send(&[Frame::Stream { stream: StreamId(stream), offset: offset as u64, data, fin }]);
    world.run_for(2 * RTT);
}

pub fn open_raw(world: &mut World, raw: RawId) {
    send(world, raw, 2, 0, GREETING, false);
    send(world, raw, 0, 0, CONNECT, false);
}

/// Whether the raw peer has the ACK of any packet with such a frame.
pub fn is_acknowledged(world: &World, raw: RawId, is_meant: impl Fn(Frame<'_>) -> bool) -> bool {
    let sent = world.wire.iter().filter(|it| it.from == world[raw].address).flat_map(|it| &it.packets);
    sent.filter(|packet| packet.frames().any(&is_meant)).any(|packet| {
        world[raw]
            .has_received(|it| matches!(it, Frame::Ack(ack) if ack.ranges().any(|it| it.contains(&packet.number))))
    })
}

/// As any stack does, and a raw peer does not by itself.
pub fn repeat_if_unacknowledged(world: &mut World, raw: RawId, frame: Frame<'_>) {
    world.quieten();
    if !is_acknowledged(world, raw, |it| it == frame) {
        world[raw].send(&[frame]);
        world.run_for(RTT);
    }
}

/// One session from a raw peer, and its server's end.
pub fn raw_session(script: impl FnOnce(&mut RawSetup)) -> (World, RawId, App) {
    let mut world = world_with(with_layer);
    let raw = add_raw(&mut world, SERVER, script);
    open_raw(&mut world, raw);
    let server = world[SERVER].accepted().pop().unwrap();
    (world, raw, server)
}

/// All that a raw peer has been sent on a stream.
pub fn received(peer: &RawPeer, wanted: u64) -> Vec<u8> {
    let mut all = vec![0; peer.stream_len(StreamId(wanted)) as usize];
    for frame in peer.frames() {
        if let Frame::Stream { stream: StreamId(stream), offset, data, .. } = frame
            && stream == wanted
        {
            all[offset as usize..][..data.len()].copy_from_slice(data);
        }
    }
    all
}

pub fn close_code(peer: &RawPeer) -> Option<u64> {
    peer.frames().find_map(|frame| if let Frame::ApplicationClose { code, .. } = frame { Some(code) } else { None })
}

pub fn peer_closed(code: u64, reason: &str) -> Option<ConnectionError> {
    Some(ConnectionError::PeerClosed { code, reason: reason.into() })
}
