//! RFC 9001's vectors, and key updates between two ends that exchange bare packets.

use super::*;
use crate::wire::TAG_LEN;
use crate::wire::test_vectors::rfc9001 as vector;
use crate::{Code, Instant, Micros, Side, TransportError};

const SUITES: [Suite; 3] = [Suite::Aes128, Suite::Aes256, Suite::ChaCha20];
const PTO: Micros = 100_000;
const RARELY: u64 = u64::MAX;
const NUMBER_OFFSET: usize = 9;
const PAYLOAD: &[u8] = b"a few frames";

fn check_initial(sender: Side, receiver: Side, section: &str, number: u64, number_len: usize, payload: &[u8]) {
    let original_id = vector("A.1", "client_dcid");
    let header = vector(section, "unprotected_header");
    let number_offset = header.len() - number_len;
    let mut packet = [&header, payload, &[0; TAG_LEN]].concat();
    LevelKeys::initial(sender, &original_id).seal(number, &mut packet, number_offset);
    assert_eq!(packet, vector(section, "protected_packet"));

    assert_eq!(LevelKeys::initial(sender, &original_id).open(&mut packet.clone(), number_offset, 0), None);
    let opened = LevelKeys::initial(receiver, &original_id).open(&mut packet, number_offset, 0).unwrap();
    assert_eq!((opened.number, &packet[opened.payload], opened.reserved_bits_set), (number, payload, false));
}

#[test]
fn initial_packets_match_the_rfc() {
    let mut payload = vector("A.2", "crypto_frame");
    payload.resize(1162, 0);
    check_initial(Side::Client, Side::Server, "A.2", 2, 4, &payload);
    check_initial(Side::Server, Side::Client, "A.3", 1, 2, &vector("A.3", "payload"));
}

#[test]
fn chacha20_packet_and_next_secret_match_the_rfc() {
    let (suite, number) = (Suite::ChaCha20, 654_360_564);
    let secret = |name| TrafficSecret::new(&vector("A.5", name));
    let mut keys = OneRttKeys::new(
        TrafficSecrets { suite, local: secret("secret"), peer: secret("secret") },
        TrafficSecret::new(&[]),
    );
    let mut packet = [vector("A.5", "unprotected_header"), vector("A.5", "payload"), vec![0; TAG_LEN]].concat();
    keys.seal(number, &mut packet, 1);
    assert_eq!(packet, vector("A.5", "protected_packet"));
    let opened = keys.open(&mut packet, 1, number - 5, Instant(0), PTO).unwrap().unwrap();
    assert_eq!((opened.number, &packet[opened.payload]), (number, &[1][..]));

    let mut body = [0; TAG_LEN];
    secret("secret").advance(suite).expand(suite).seal(0, b"", &mut body);
    assert!(secret("ku").keys(suite).packet.expand(suite).open(0, b"", &mut body));
}

struct End {
    keys: OneRttKeys,
    next_number: u64,
    now: Instant,
}

fn ends(suite: Suite) -> [End; 2] {
    [[1, 2], [2, 1]].map(|fills| {
        let [local, peer] = fills.map(|fill| TrafficSecret::new(&[fill; 48][..suite.hash().len()]));
        End {
            keys: OneRttKeys::new(TrafficSecrets { suite, local, peer }, TrafficSecret::new(&[])),
            next_number: 0,
            now: Instant(0),
        }
    })
}

impl End {
    fn seal_with(&mut self, first_byte: u8) -> Vec<u8> {
        let number = &self.next_number.to_be_bytes()[7 - usize::from(first_byte & 3)..];
        let mut packet = [&[first_byte; NUMBER_OFFSET], number, PAYLOAD, &[0; TAG_LEN]].concat();
        self.keys.seal(self.next_number, &mut packet, NUMBER_OFFSET);
        self.next_number += 1;
        packet
    }

    fn seal(&mut self) -> Vec<u8> {
        self.seal_with(0x43)
    }

    fn try_open(&mut self, packet: &[u8]) -> Result<Option<Opened>, TransportError> {
        let mut packet = packet.to_vec();
        let opened = self.keys.open(&mut packet, NUMBER_OFFSET, 0, self.now, PTO)?;
        Ok(opened.inspect(|opened| assert_eq!(&packet[opened.payload.clone()], PAYLOAD)))
    }

    fn open(&mut self, packet: &[u8]) -> Opened {
        self.try_open(packet).unwrap().unwrap()
    }

    fn maintain(&mut self, every: u64) -> bool {
        self.keys.maintain(self.now, true, every).unwrap()
    }

    /// Sends a packet, and gets its acknowledgement.
    fn exchange(&mut self, peer: &mut Self) {
        let number = peer.open(&self.seal()).number;
        self.open(&peer.seal());
        self.keys.on_acked(number, self.now, PTO);
    }

    fn update(&mut self) {
        self.keys.request_update();
        assert!(self.maintain(RARELY));
    }

    fn wait(&mut self, span: Micros) {
        self.now = self.now + span;
    }
}

#[test]
fn every_suite_and_number_length_survives_updates_whether_quiet_or_busy() {
    for (suite, gap) in SUITES.into_iter().flat_map(|suite| [(suite, 10 * PTO), (suite, PTO / 100)]) {
        let [mut a, mut b] = ends(suite);
        for first_byte in 0x40..0x44 {
            assert_eq!(b.open(&a.seal_with(first_byte)).number, a.next_number - 1);
        }
        for round in 0..1500 {
            a.maintain(50);
            a.exchange(&mut b);
            a.wait(gap);
            b.wait(gap);
            if round % 100 == 0 {
                a.keys.rest();
                a.keys.rest();
            }
        }
        assert!(a.keys.generation() >= 4);
        assert_eq!(a.keys.generation(), b.keys.generation());
    }
}

#[test]
fn no_damaged_or_truncated_packet_opens() {
    for suite in SUITES {
        let [mut a, mut b] = ends(suite);
        let packet = a.seal();
        for bit in 0..packet.len() * 8 {
            let mut damaged = packet.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(b.try_open(&damaged), Ok(None));
            assert_eq!(b.try_open(&packet[..bit / 8]), Ok(None));
        }
        assert!(!b.open(&packet).keys_updated);
    }
}

#[test]
fn a_failed_open_leaves_the_place_of_a_reset_token_intact() {
    for (suite, len) in SUITES.into_iter().flat_map(|suite| (21..80).map(move |len| (suite, len))) {
        let ([mut end, _], mut packet) = (ends(suite), vec![0x55; len]);
        assert_eq!(end.keys.open(&mut packet, NUMBER_OFFSET, 0, Instant(0), PTO), Ok(None));
        assert_eq!(packet[len - 16..], [0x55; 16]);
    }
}

#[test]
fn reserved_bits_are_reported() {
    let [mut a, mut b] = ends(Suite::Aes128);
    assert_eq!([0x61, 0x49, 0x51].map(|first| b.open(&a.seal_with(first)).reserved_bits_set), [false, true, true]);
    for (first_byte, reserved) in [(0xf3, false), (0xc7, true), (0xcb, true)] {
        let mut packet = [0; 40];
        packet[0] = first_byte;
        LevelKeys::initial(Side::Client, b"id").seal(0, &mut packet, 9);
        let opened = LevelKeys::initial(Side::Server, b"id").open(&mut packet, 9, 0).unwrap();
        assert_eq!(opened.reserved_bits_set, reserved);
    }
}

#[test]
fn simultaneous_updates_agree_on_one_generation_despite_reordering() {
    let [mut a, mut b] = ends(Suite::Aes128);
    a.exchange(&mut b);
    b.exchange(&mut a);
    let (old_a, old_b) = (a.seal(), b.seal());
    a.update();
    b.update();
    let (new_a, new_b) = (a.seal(), b.seal());
    for (end, packet) in [(&mut a, [new_b, old_b]), (&mut b, [new_a, old_a])] {
        assert!(packet.iter().all(|packet| !end.open(packet).keys_updated));
        assert_eq!(end.keys.generation(), 1);
    }

    a.exchange(&mut b);
    a.wait(3 * PTO);
    let (late_a, late_b) = (a.seal(), b.seal());
    a.update();
    assert!(b.open(&a.seal()).keys_updated);
    a.open(&b.seal());
    a.open(&late_b);
    b.open(&late_a);
    assert_eq!((a.keys.generation(), b.keys.generation()), (2, 2));
}

#[test]
fn next_generation_opens_while_keys_of_the_same_phase_are_held() {
    let [mut a, mut b] = ends(Suite::Aes128);
    a.exchange(&mut b);
    let first_generation = a.seal();
    a.update();
    a.exchange(&mut b);
    b.open(&first_generation);

    let mut flipped = a.seal();
    flipped[0] ^= protection::KEY_PHASE_BIT;
    assert_eq!(b.try_open(&flipped), Ok(None));
    assert!(!b.open(&a.seal()).keys_updated);

    a.wait(3 * PTO);
    a.update();
    assert!(b.open(&a.seal()).keys_updated);
    assert_eq!(b.keys.generation(), 2);
}

#[test]
fn a_peer_that_follows_unheard_and_updates_again_is_understood() {
    let [mut a, mut b] = ends(Suite::Aes128);
    a.exchange(&mut b);
    a.update();
    b.open(&a.seal());
    b.seal();
    // As quinn, it does not wait for an acknowledgement of that lost packet.
    b.keys.on_acked(b.next_number - 1, b.now, PTO);
    b.wait(3 * PTO);
    b.update();
    assert!(a.open(&b.seal()).keys_updated);
    a.exchange(&mut b);
    assert_eq!((a.keys.generation(), b.keys.generation()), (2, 2));
}

#[test]
fn previous_keys_expire_three_ptos_after_the_peer_follows() {
    let [mut a, mut b] = ends(Suite::Aes128);
    a.exchange(&mut b);
    let late = [b.seal(), b.seal(), b.seal()];
    a.update();
    a.wait(100 * PTO);
    a.open(&late[0]);
    a.exchange(&mut b);
    a.wait(3 * PTO);
    a.open(&late[1]);
    a.wait(1);
    assert_eq!(a.try_open(&late[2]), Ok(None));
}

#[test]
fn an_update_waits_for_confirmation_acknowledgement_and_the_pause() {
    let [mut a, mut b] = ends(Suite::Aes128);
    a.keys.request_update();
    a.exchange(&mut b);
    assert_eq!(a.keys.maintain(a.now, false, RARELY), Ok(false));
    assert!(a.maintain(RARELY));

    a.keys.request_update();
    a.keys.request_update();
    a.seal();
    a.keys.on_acked(0, a.now, PTO);
    a.wait(10 * PTO);
    assert!(!a.maintain(1) && a.keys.wants_acknowledgement());
    a.exchange(&mut b);
    a.wait(3 * PTO - 1);
    assert!(!a.maintain(1) && !a.keys.wants_acknowledgement());
    a.wait(1);
    assert!(a.maintain(1));
    a.exchange(&mut b);
    a.wait(10 * PTO);
    assert!(!a.maintain(RARELY));
    assert_eq!((a.keys.generation(), b.keys.generation()), (2, 2));
}

#[test]
fn after_the_peers_update_ours_waits_for_an_acknowledgement_in_the_new_phase() {
    let [mut a, mut b] = ends(Suite::Aes128);
    b.exchange(&mut a);
    a.exchange(&mut b);
    a.update();
    a.exchange(&mut b);
    b.keys.request_update();
    b.keys.on_acked(1, b.now, PTO);
    b.wait(10 * PTO);
    assert!(!b.maintain(RARELY) && b.keys.wants_acknowledgement());
    b.exchange(&mut a);
    b.wait(3 * PTO);
    assert!(b.maintain(RARELY));
}

#[test]
fn an_acknowledgement_under_the_old_keys_allows_no_further_update() {
    let [mut a, mut b] = ends(Suite::Aes128);
    a.exchange(&mut b);
    a.update();
    a.seal();
    a.keys.on_acked(a.next_number - 1, a.now, PTO);
    a.wait(10 * PTO);
    assert!(!a.maintain(1));
}

#[test]
fn keys_change_once_early_and_then_at_the_interval() {
    let [mut a, mut b] = ends(Suite::Aes128);
    let updates = (0..1200).filter(|_| {
        let updated = a.maintain(500);
        a.exchange(&mut b);
        a.wait(PTO);
        updated
    });
    assert_eq!(updates.collect::<Vec<_>>(), [100, 600, 1100]);
}

#[test]
fn keys_change_before_their_limit_even_at_an_end_that_sends_only_acks() {
    for sends_data in [true, false] {
        let [mut a, mut b] = ends(Suite::Aes128);
        a.keys.lower_limits(1000, u64::MAX);
        let mut under_this_key = 0;
        for _ in 0..100_000 {
            under_this_key = if a.maintain(RARELY) { 1 } else { under_this_key + 1 };
            assert!(under_this_key <= 1000);
            if sends_data || a.keys.wants_acknowledgement() {
                a.exchange(&mut b);
            } else {
                b.open(&a.seal());
            }
        }
        assert!(b.keys.generation() >= 100);
    }
}

#[test]
fn a_peer_that_never_acknowledges_ends_the_connection_short_of_the_limit() {
    let [mut a, _] = ends(Suite::Aes128);
    a.keys.lower_limits(1000, u64::MAX);
    let error = (0..1000).find_map(|_| a.keys.maintain(a.now, true, RARELY).map(|_| a.seal()).err());
    assert_eq!(error.unwrap().code, Code::AEAD_LIMIT_REACHED);
    assert!((900..995).contains(&a.next_number));
}

#[test]
fn forgeries_are_counted_across_generations_up_to_the_limit() {
    let [mut a, mut b] = ends(Suite::Aes128);
    b.keys.lower_limits(u64::MAX, 2);
    a.exchange(&mut b);
    assert_eq!(b.try_open(&[0x40; 50]), Ok(None));
    a.update();
    a.exchange(&mut b);
    assert_eq!(b.try_open(&[0x41; 50]), Ok(None));
    assert_eq!(b.try_open(&[0x42; 50]).unwrap_err().code, Code::AEAD_LIMIT_REACHED);
}

#[test]
fn old_keys_on_a_newer_packet_are_never_accepted_after_it() {
    let [mut a, _] = ends(Suite::Aes128);
    a.next_number = 100;
    let old_100 = a.seal();
    let [mut a, mut b] = ends(Suite::Aes128);
    a.exchange(&mut b);
    a.update();
    a.next_number = 90;
    let new_90 = a.seal();
    a.next_number = 110;
    let new_110 = a.seal();

    b.open(&new_90);
    assert_eq!(b.try_open(&old_100), Ok(None));

    for earlier in [vec![&old_100], vec![&new_110, &old_100]] {
        let [_, mut b] = ends(Suite::Aes128);
        earlier.into_iter().for_each(|packet| _ = b.open(packet));
        assert_eq!(b.try_open(&new_90).unwrap_err().code, Code::KEY_UPDATE_ERROR);
    }
}
