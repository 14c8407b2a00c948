use crate::{gateway, keyring, mint, unnumbered};
use moorline_core::keys::*;
use moorline_core::wire::{LongType, Writer, write_long_header};
use moorline_core::{Ecn, Route};

fn route(remote: &str, local: &str) -> Route {
    Route { remote: remote.parse().unwrap(), local: local.parse().ok() }
}

fn short_packet() -> Vec<u8> {
    [&[0x5a], &*mint(&gateway(2), 0).id, b"a protected payload"].concat()
}

/// From gateway 1 to gateway 2.
fn seal(route: Route, ecn: Ecn, datagram: &[u8]) -> Vec<u8> {
    let mut buffer = [0; 200];
    let mut writer = Writer::new(&mut buffer);
    gateway(1).seal_envelope(0, 2, route, ecn, datagram, &mut writer);
    writer.written().to_vec()
}

fn sealed(datagram: &[u8]) -> Vec<u8> {
    seal(route("192.0.2.1:5000", "198.51.100.1"), Ecn::Ect0, datagram)
}

#[test]
fn the_owner_gets_the_datagram_with_its_route_and_mark() {
    for (route, ecn, overhead) in [
        (route("192.0.2.1:5000", "198.51.100.1"), Ecn::Ce, ENVELOPE_OVERHEAD_V4),
        (route("192.0.2.1:5000", ""), Ecn::NotEct, ENVELOPE_OVERHEAD_V4),
        (route("[2001:db8::1]:5000", "2001:db8::2"), Ecn::Ect0, ENVELOPE_OVERHEAD_V6),
        (route("[2001:db8::1]:5000", ""), Ecn::Ect1, ENVELOPE_OVERHEAD_V6),
    ] {
        let mut envelope = seal(route, ecn, &short_packet());
        assert!(is_envelope(&envelope) && !is_envelope(&short_packet()));
        assert_eq!(envelope.len(), short_packet().len() + overhead);
        let opened = gateway(2).open_envelope(&mut envelope).unwrap();
        assert_eq!((opened.bytes.to_vec(), opened.route, opened.ecn), (short_packet(), route, ecn));
    }
}

#[test]
fn an_envelope_is_steered_by_the_inner_id_in_either_header_form() {
    let id = mint(&gateway(2), 0).id;
    let mut long_packet = vec![0; 60];
    write_long_header(&mut Writer::new(&mut long_packet), LongType::Handshake, &id, b"peer", &[], 1, 1);
    for packet in [short_packet(), long_packet] {
        let mut envelope = sealed(&packet);
        assert_eq!(envelope[1..9], id[..8]);
        assert_eq!(gateway(2).open_envelope(&mut envelope).unwrap().bytes, packet);
    }
}

#[test]
fn only_the_addressee_opens_it_even_after_the_secret_is_retired() {
    let stranger = FleetKeys::new(&Keyring::single([2; 32]), &Identity::Numbered(2));
    for keys in [gateway(1), gateway(3), unnumbered("a"), stranger] {
        assert!(keys.open_envelope(&mut sealed(&short_packet())).is_none());
    }
    let rolled = gateway(2).reloaded(&keyring(&[(1, Stage::Minting, 2)])).unwrap();
    assert!(rolled.open_envelope(&mut sealed(&short_packet())).is_some());
}

#[test]
fn an_altered_or_truncated_envelope_is_dropped() {
    let (keys, envelope) = (gateway(2), sealed(&short_packet()));
    for bit in 0..envelope.len() * 8 {
        let mut altered = envelope.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(keys.open_envelope(&mut altered).is_none());
        assert!(keys.open_envelope(&mut envelope.clone()[..bit / 8]).is_none());
    }
}

#[test]
fn an_envelope_within_an_envelope_is_dropped() {
    assert!(gateway(2).open_envelope(&mut sealed(&sealed(&short_packet()))).is_none());
}

#[test]
fn a_retired_secret_vouches_only_for_packets_with_its_own_ids() {
    let old = Secret { stage: Stage::Retired, ..gateway(2).keyring().minting().clone() };
    let secrets = vec![old, Secret { config_id: 1, stage: Stage::Minting, bytes: [9; 32] }];
    let owner = FleetKeys::new(&Keyring::new(secrets).unwrap(), &Identity::Numbered(2));
    assert!(owner.open_envelope(&mut sealed(&short_packet())).is_some());
    let live_packet = [&[0x5a], &*mint(&owner, 0).id, b"a protected payload"].concat();
    assert!(owner.open_envelope(&mut sealed(&live_packet)).is_none());
}
