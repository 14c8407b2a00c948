//! Those who reach a gateway and belong to no dial. Whatever they do must cost the dials nothing.

use super::fleet::credentials;
use super::{Run, Step};
use crate::check::{HostEvent, PANICKING_ID};
use crate::choice::pick;
use crate::world::{Datagram, HostId, MS, RawId, RawPeer, RawSetup};
use moorline_core::keys::LevelKeys;
use moorline_core::wire::{self, Frame, LongType, ResetToken, Writer};
use moorline_core::{Handler, Side, StreamId, Turn};
use rand::rngs::StdRng;
use rand::{Rng, RngCore};
use std::net::{Ipv4Addr, SocketAddr};

pub(super) struct StrangersHandler;

impl Handler for StrangersHandler {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _fin: bool) -> usize {
        data.len()
    }
}

impl Run {
    fn strangers_address(&self) -> SocketAddr {
        (Ipv4Addr::new(100, 254, 0, self.world.peers.len() as u8), 1).into()
    }

    pub(super) fn add_squatter(&mut self, gateway: HostId) {
        self.note_host(gateway, HostEvent::Squatted);
        let tls =
            credentials(self.mix.certificate).client().post_quantum(false).build().expect("the settings are valid");
        let setup = RawSetup { original_id_len: 16, ..RawSetup::default() };
        self.world.peers.push(RawPeer::client(self.strangers_address(), gateway.address(), setup, &tls));
        self.schedule(self.mix.tls_pool_delay.unwrap_or(0) + 20 * MS, Step::Squat(RawId(self.world.peers.len() - 1)));
    }

    pub(super) fn squat(&mut self, peer: RawId) {
        let peer = &mut self.world.peers[peer.0];
        if peer.has_received(|frame| frame == Frame::HandshakeDone) {
            peer.send(&[Frame::NewConnectionId {
                sequence: 1,
                retire_prior_to: 1,
                id: peer.id(1),
                token: ResetToken([0; 16]),
            }]);
            self.recorder.reach("a stranger issued a token of zeros");
        }
    }

    /// The gateway's tap factory panics for this Initial.
    pub(super) fn provoke_tap(&mut self, gateway: HostId) {
        let datagram =
            Datagram::new(self.strangers_address(), gateway.address(), initial(&PANICKING_ID, &[], Frame::Ping));
        self.world.inject(0, datagram);
    }

    /// Sends a gateway many datagrams that only look like handshakes.
    pub(super) fn flood(&mut self) {
        let gateway = self.random_gateway();
        let count = pick(&mut self.rng, &[1, 5, 60]);
        if count > 5 {
            self.strain(gateway, 100 * MS);
        }
        for _ in 0..count {
            let from = (Ipv4Addr::new(100, 255, 0, self.rng.random()), self.rng.random_range(1..=u16::MAX)).into();
            let datagram = Datagram::new(from, gateway.address(), junk(&mut self.rng));
            self.world.inject(self.rng.random_range(0..20 * MS), datagram);
        }
    }
}

fn junk(rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = vec![0; wire::DATAGRAM_SIZE_MIN];
    rng.fill_bytes(&mut bytes);
    let (id, noise): ([u8; 8], [u8; 32]) = (rng.random(), rng.random());
    let frame = match rng.random_range(0..7) {
        0 => return bytes,
        1 => return bytes[..rng.random_range(0..64)].into(),
        2 => Frame::Ping,
        3 => Frame::HandshakeDone,
        // A ClientHello whose rest never comes, and one that is nonsense.
        4 => Frame::Crypto { offset: 0, data: &[1, 0, 8, 0, 3, 3] },
        5 => Frame::Crypto { offset: 0, data: &[1, 0, 0, 2, 9, 9] },
        _ => Frame::Crypto { offset: rng.random_range(0..1 << 20), data: &noise },
    };
    initial(&id, if rng.random_bool(0.2) { &noise } else { &[] }, frame)
}

fn initial(id: &[u8], token: &[u8], frame: Frame<'_>) -> Vec<u8> {
    let mut bytes = vec![0; wire::DATAGRAM_SIZE_MIN];
    let mut writer = Writer::new(&mut bytes);
    let number_offset = wire::write_long_header(&mut writer, LongType::Initial, id, id, token, 0, 1);
    frame.write(&mut writer);
    wire::set_long_length(&mut bytes, number_offset);
    LevelKeys::initial(Side::Client, id).seal(0, &mut bytes, number_offset);
    bytes
}
