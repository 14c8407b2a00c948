use crate::{gateway, keyring, mint, unnumbered};
use moorline_core::keys::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::HashSet;

#[test]
fn a_restarted_gateway_rebuilds_the_contents_and_token_of_any_id() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let (config_id, gateway) = (rng.random_range(0..=6), rng.random());
        let start = || FleetKeys::new(&keyring(&[(config_id, Stage::Minting, 9)]), &Identity::Numbered(gateway));
        let (epoch, slot, tag) = (rng.random(), rng.random::<u32>() >> 8, rng.random::<u64>() >> 24);
        let steering = Steering::new(rng.random(), rng.random_range(1..=64));
        let (partition, mut counter) = (rng.random_range(0..steering.partitions()), rng.random::<u32>());

        let IssuedId { id, token } = start().mint(epoch, slot, tag, &mut counter, &steering, partition);
        assert_eq!((id.len(), id[0], steering.partition_of(&id)), (17, config_id << 5 | 16, partition));
        let counter = counter.wrapping_sub(1);
        assert_eq!(start().decode(&id), Some(IdContents { config_id, gateway, epoch, slot, tag, counter }));
        assert_eq!(start().reset_token(&id), Some(token));
    }
}

/// The expected bytes were computed with Python's `hmac` and OpenSSL's AES. A change to them would
/// stop a new release from resetting the connections of the one that it replaces.
#[test]
fn the_derivation_is_stable_across_releases() {
    let IssuedId { id, token } = mint(&gateway(1), 2);
    assert_eq!(hex::encode(&*id), "100094c2e0f3775f83ea68934296ac2362");
    assert_eq!(hex::encode(token.0), "939960939c7a4dac433bd64d3b3a5958");
}

#[test]
fn a_sibling_reads_the_owner_but_has_no_token() {
    let issued = mint(&gateway(7), 0);
    assert_eq!(gateway(8).decode(&issued.id).unwrap().gateway, 7);
    assert_eq!(gateway(8).reset_token(&issued.id), None);
}

#[test]
fn unnumbered_gateways_with_one_secret_hold_none_of_each_others_tokens() {
    let issued = mint(&unnumbered("a:443"), 0);
    assert_eq!(unnumbered("a:443").reset_token(&issued.id), Some(issued.token));
    for other in [unnumbered("a:444"), unnumbered(""), gateway(0)] {
        assert_ne!(other.reset_token(&issued.id), Some(issued.token));
    }
}

#[test]
fn no_id_or_token_repeats_across_gateways_epochs_or_a_wrapping_counter() {
    let (mut ids, mut tokens, steering) = (HashSet::new(), HashSet::new(), Steering::new(1, 4));
    for (keys, epoch) in (0..4).flat_map(|number| [0, 1, u16::MAX].map(|epoch| (gateway(number), epoch))) {
        let mut counter = u32::MAX - 100;
        for partition in (0..4).cycle().take(200) {
            let IssuedId { id, token } = keys.mint(epoch, 0, 0, &mut counter, &steering, partition);
            assert!(ids.insert(id) && tokens.insert(token));
        }
    }
}

#[test]
fn ids_of_another_form_do_not_decode() {
    let (keys, id) = (gateway(1), mint(&gateway(1), 0).id);
    for first in (0..=255).filter(|&first| first != id[0]) {
        assert_eq!(keys.decode(&[&[first], &id[1..]].concat()), None);
    }
    for other in [&id[..16], &[&id[..], &[0]].concat(), &[]] {
        assert_eq!((keys.decode(other), keys.reset_token(other)), (None, None));
    }
}

#[test]
fn steering_follows_its_documented_formula_and_spreads_evenly() {
    let mut rng = StdRng::seed_from_u64(2);
    for (key, partitions) in [(0, 1), (0, 8), (u64::MAX, 7), (5, 32)] {
        let steering = Steering::new(key, partitions);
        let [a, b, c, d] = steering.constants();
        let mut counts = vec![0; partitions];
        for _ in 0..partitions * 2000 {
            let (w0, w1): (u32, u32) = rng.random();
            let partition = steering.partition_of(&[w0.to_be_bytes(), w1.to_be_bytes(), rng.random()].concat());
            assert_eq!(partition, (((w0 ^ a).wrapping_mul(b) ^ w1 ^ c).wrapping_mul(d) >> 16) as usize % partitions);
            counts[partition] += 1;
        }
        assert!(counts.iter().all(|count| (1800..2200).contains(count)), "{counts:?}");
    }
    assert_ne!(Steering::new(1, 8).constants(), Steering::new(2, 8).constants());
}

#[test]
fn a_balancer_reads_the_gateways_number_with_the_quic_lb_key() {
    use aes::cipher::{BlockCipherDecrypt, KeyInit};
    let cipher = aes::Aes128::new(&Keyring::single([1; 32]).minting().quic_lb_key().into());
    for number in [0, 7, 0xabcd] {
        let mut block = aes::Block::try_from(&mint(&gateway(number), 3).id[1..]).unwrap();
        cipher.decrypt_block(&mut block);
        assert_eq!(block[..2], number.to_be_bytes());
    }
}
