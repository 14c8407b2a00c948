use crate::{gateway, keyring, unnumbered};
use moorline_core::keys::AddressToken::{InvalidRetry, Retry, Unknown, Validated};
use moorline_core::keys::*;
use moorline_core::wire::ConnectionId;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

const NOW_S: u64 = 1_800_000_000;
const CLIENT: SocketAddr = address(1, 5000);

const fn address(host: u8, port: u16) -> SocketAddr {
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, host)), port)
}

fn id(byte: u8) -> ConnectionId {
    ConnectionId::new(&[byte; 20]).unwrap()
}

/// Issued by gateway 1, for a client that first sent to ID 1 and must now send to ID 2.
fn retry_token() -> Vec<u8> {
    gateway(1).retry_token(&mut StdRng::seed_from_u64(1), NOW_S, CLIENT, &id(1), &id(2))
}

fn address_token(seed: u64) -> Vec<u8> {
    gateway(1).address_token(&mut StdRng::seed_from_u64(seed), NOW_S, CLIENT.ip())
}

#[test]
fn a_retry_token_gives_back_the_first_id_for_15_seconds() {
    let check = |unix_s| gateway(1).check_token(&retry_token(), unix_s, CLIENT, &id(2));
    assert_eq!([NOW_S - 1, NOW_S, NOW_S + 15].map(check), [Retry { original_id: id(1) }; 3]);
    assert_eq!([0, NOW_S - 16, NOW_S + 16, u64::MAX].map(check), [InvalidRetry; 4]);
}

#[test]
fn a_retry_token_is_bound_to_fleet_address_port_and_id() {
    let stranger = FleetKeys::new(&keyring(&[(1, Stage::Minting, 2)]), &Identity::Numbered(1));
    for (keys, client, destination) in [
        (FleetKeys::new(gateway(1).keyring(), &Identity::Unnumbered(vec![1])), CLIENT, id(2)),
        (stranger, CLIENT, id(2)),
        (gateway(1), address(2, 5000), id(2)),
        (gateway(1), address(1, 5001), id(2)),
        (gateway(1), CLIENT, id(3)),
    ] {
        assert_eq!(keys.check_token(&retry_token(), NOW_S, client, &destination), InvalidRetry);
    }
}

#[test]
fn an_address_token_works_across_the_fleet_for_a_day_with_clocks_an_hour_apart() {
    let check = |unix_s| gateway(2).check_token(&address_token(1), unix_s, address(1, 6000), &id(9));
    assert_eq!([NOW_S - 3600, NOW_S, NOW_S + 86_400].map(check), [Validated; 3]);
    assert_eq!([0, NOW_S - 3700, NOW_S + 86_401, u64::MAX].map(check), [Unknown; 4]);
}

#[test]
fn a_bad_address_token_is_merely_unknown() {
    assert_eq!(gateway(1).check_token(&address_token(1), NOW_S, address(2, 5000), &id(9)), Unknown);
    assert_eq!(unnumbered("a").check_token(&address_token(1), NOW_S, CLIENT, &id(9)), Unknown);
    for foreign in [&b""[..], b"R", &[b'R'; 50], &[0; 50], &[&b"R\0"[..], &[0; 200]].concat()] {
        assert_eq!(gateway(1).check_token(foreign, NOW_S, CLIENT, &id(9)), Unknown);
    }
}

#[test]
fn address_tokens_for_one_client_share_nothing_but_their_first_two_bytes() {
    let (first, second) = (address_token(1), address_token(2));
    assert!(first[2..].windows(3).zip(second[2..].windows(3)).all(|(first, second)| first != second));
}

#[test]
fn a_retired_secret_finishes_its_retries_but_vouches_for_no_address() {
    let keys = gateway(1).reloaded(&keyring(&[(1, Stage::Minting, 2)])).unwrap();
    assert_eq!(keys.check_token(&retry_token(), NOW_S, CLIENT, &id(2)), Retry { original_id: id(1) });
    assert_eq!(keys.check_token(&address_token(1), NOW_S, CLIENT, &id(2)), Unknown);
}

#[test]
fn no_token_survives_a_flipped_bit_or_a_change_of_kind() {
    let keys = gateway(1);
    for token in [retry_token(), address_token(1)] {
        let flips = (0..token.len() * 8).map(|bit| (bit / 8, 1 << (bit % 8)));
        for (index, mask) in flips.chain([(0, b'R' ^ b'A')]) {
            let mut altered = token.clone();
            altered[index] ^= mask;
            assert!(matches!(keys.check_token(&altered, NOW_S, CLIENT, &id(2)), InvalidRetry | Unknown));
        }
    }
}
