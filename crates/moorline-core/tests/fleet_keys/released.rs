//! What the last release issued stays good, and is still what we issue: a fleet runs both during an upgrade.

use moorline_core::keys::*;
use moorline_core::wire::{ConnectionId, Writer};
use moorline_core::{Ecn, Route};
use std::net::SocketAddr;

const ISSUED_AT: u64 = 1_800_000_000;

/// Printed by the last release. They must never be made again by the code under test.
struct Samples {
    identity: Identity,
    id: &'static str,
    reset_token: &'static str,
    retry_token: &'static str,
    address_token: &'static str,
    /// For an IPv4 route and an IPv6 one.
    envelopes: [&'static str; 2],
}

fn samples() -> [Samples; 2] {
    [
        Samples {
            identity: Identity::Numbered(7),
            id: "70d30646d8da576b4118746c4a0e6477c0",
            reset_token: "bf1466b3f6c85e7520c89959fbeb8a1f",
            retry_token: "5203611830d3641a68f94a690dccfb20d8704c924c284b8f7407908ea0463c2ca6d5f705c3cb093fd6f200eb57ee",
            address_token: "410325d1f4b0dac948325ac18f6d66b89357459dcaaaa5d6e8b57d3ce50cc87d7c306f50c297",
            envelopes: [
                "1c70d30646d8da576b4118746c4a0e6477c07365616c6564206672616d6573411388c6336409c0000201946a724bdf1983fa",
                "1d70d30646d8da576b4118746c4a0e6477c07365616c6564206672616d657341138820010db8000000000000000000000009\
                 20010db80000000000000000000000019b54b9afc1827d98",
            ],
        },
        Samples {
            identity: Identity::Unnumbered(b"host 192.0.2.1:4433".to_vec()),
            id: "7000749606249668fe5149107eb1d5f32b",
            reset_token: "faa9ababfdf6bc321ac9748dc742d570",
            retry_token: "5203611830d3641a68f94a690dccaedf094bc2a5aa01c1ba651fd1cd8daa729412562d50475267d6e2984f36de7d",
            address_token: "410325d1f4b0dac948325ac18f6d997e7850e07bed4fa7468986bd6be56a5bd9df4d28e77291",
            envelopes: ["", ""],
        },
    ]
}

impl Samples {
    fn keys(&self) -> FleetKeys {
        let secret = Secret { config_id: 3, stage: Stage::Minting, bytes: std::array::from_fn(|index| index as u8) };
        FleetKeys::new(&Keyring::new(vec![secret]).unwrap(), &self.identity)
    }

    fn id(&self) -> ConnectionId {
        ConnectionId::new(&bytes(self.id)).unwrap()
    }
}

fn bytes(digits: &str) -> Vec<u8> {
    hex::decode(digits).unwrap()
}

#[test]
fn released_ids_and_reset_tokens_are_unchanged() {
    for samples in samples() {
        let keys = samples.keys();
        let (epoch, slot, tag) = (0x1234, 0xab_cdef, 0x11_2233_4455);
        let contents = IdContents { config_id: 3, gateway: keys.gateway(), epoch, slot, tag, counter: 9 };
        assert_eq!(keys.decode(&samples.id()), Some(contents));
        assert_eq!(keys.reset_token(&samples.id()).unwrap().0[..], bytes(samples.reset_token));
        assert_eq!(keys.mint(epoch, slot, tag, &mut 9, &Steering::new(0, 1), 0).id, samples.id());
    }
}

#[test]
fn released_address_tokens_still_prove_an_address() {
    let client: SocketAddr = "198.51.100.9:5000".parse().unwrap();
    for samples in samples() {
        let check = |token| samples.keys().check_token(&bytes(token), ISSUED_AT, client, &samples.id());
        let original_id = ConnectionId::new(b"original").unwrap();
        assert_eq!(check(samples.retry_token), AddressToken::Retry { original_id });
        assert_eq!(check(samples.address_token), AddressToken::Validated);
    }
}

#[test]
fn released_envelopes_are_unchanged() {
    let [samples, _] = samples();
    let (keys, datagram) = (samples.keys(), [&[0x41][..], &samples.id(), b"sealed frames"].concat());
    let routes = [("198.51.100.9:5000", "192.0.2.1"), ("[2001:db8::9]:5000", "2001:db8::1")];
    for ((remote, local), envelope) in routes.into_iter().zip(samples.envelopes) {
        let (route, mut envelope) =
            (Route { remote: remote.parse().unwrap(), local: local.parse().ok() }, bytes(envelope));
        let mut buffer = [0; 200];
        let mut writer = Writer::new(&mut buffer);
        keys.seal_envelope(3, 7, route, Ecn::Ect0, &datagram, &mut writer);
        assert_eq!(writer.written(), envelope);
        let opened = keys.open_envelope(&mut envelope).unwrap();
        assert_eq!((&*opened.bytes, opened.route, opened.ecn), (&datagram[..], route, Ecn::Ect0));
    }
}
