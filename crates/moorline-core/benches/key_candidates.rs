//! What sealing one AES-128-GCM packet costs with each library, from stored schedules and from raw keys.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes_gcm::aead::AeadInOut;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::hint::black_box;
use std::time::Instant;

const HEADER_LEN: usize = 20;

trait Cipher {
    fn new(key: &[u8; 16]) -> Self;
    fn apply(&self, packet: &mut [u8]);
}

macro_rules! ring_like {
    ($library:ident) => {
        impl Cipher for $library::aead::LessSafeKey {
            fn new(key: &[u8; 16]) -> Self {
                Self::new($library::aead::UnboundKey::new(&$library::aead::AES_128_GCM, key).unwrap())
            }

            fn apply(&self, packet: &mut [u8]) {
                let (header, payload) = packet.split_at_mut(HEADER_LEN);
                let nonce = $library::aead::Nonce::assume_unique_for_key([0; 12]);
                _ = black_box(self.seal_in_place_separate_tag(nonce, $library::aead::Aad::from(header), payload));
            }
        }

        impl Cipher for $library::aead::quic::HeaderProtectionKey {
            fn new(key: &[u8; 16]) -> Self {
                Self::new(&$library::aead::quic::AES_128, key).unwrap()
            }

            fn apply(&self, packet: &mut [u8]) {
                packet[0] ^= self.new_mask(&packet[HEADER_LEN..][..16]).unwrap()[0];
            }
        }
    };
}

ring_like!(aws_lc_rs);
ring_like!(ring);

impl Cipher for aes_gcm::Aes128Gcm {
    fn new(key: &[u8; 16]) -> Self {
        KeyInit::new(key.into())
    }

    fn apply(&self, packet: &mut [u8]) {
        let (header, payload) = packet.split_at_mut(HEADER_LEN);
        _ = black_box(self.encrypt_inout_detached(&[0; 12].into(), header, payload.into()));
    }
}

impl Cipher for aes::Aes128Enc {
    fn new(key: &[u8; 16]) -> Self {
        KeyInit::new(key.into())
    }

    fn apply(&self, packet: &mut [u8]) {
        let mut block = aes::Block::try_from(&packet[HEADER_LEN..][..16]).unwrap();
        self.encrypt_block(&mut block);
        packet[0] ^= block[0];
    }
}

/// The median time of `step` on a random one of `population` items.
fn nanoseconds(population: usize, size: usize, mut step: impl FnMut(usize, &mut [u8])) -> f64 {
    const STEPS: u32 = 100_000;
    let (mut rng, mut packet) = (StdRng::seed_from_u64(1), vec![0; size - 16]);
    let mut runs = [(); 7].map(|()| {
        let order: Vec<usize> = (0..STEPS).map(|_| rng.random_range(0..population)).collect();
        let start = Instant::now();
        order.into_iter().for_each(|index| step(index, black_box(&mut packet)));
        (start.elapsed() / STEPS).as_nanos()
    });
    runs.sort_unstable();
    runs[runs.len() / 2] as f64
}

fn measure<C: Cipher>(name: &str) {
    let raw: Vec<[u8; 16]> = (0..1_000_000).map(u128::to_le_bytes).collect();
    let stored: Vec<C> = raw.iter().map(C::new).collect();
    // Two keys a connection: 1, 6,000, 50,000 and 500,000 connections.
    let cases = [(1, 64), (1, 150), (1, 250), (1, 1472), (12_000, 150), (100_000, 150), (1_000_000, 150)];
    let stored = cases.map(|(keys, size)| nanoseconds(keys, size, |index, packet| stored[index].apply(packet)));
    let raw = cases.map(|(keys, size)| nanoseconds(keys, size, |index, packet| C::new(&raw[index]).apply(packet)));
    println!("{name:16} {:5} B  stored {stored:5.0?}  raw {raw:5.0?}", size_of::<C>());
}

fn main() {
    println!("ns: hot at 64, 150, 250 and 1,472 bytes, then 150 bytes with 6,000, 50,000 and 500,000 connections");
    measure::<aws_lc_rs::aead::LessSafeKey>("aws-lc-rs GCM");
    measure::<ring::aead::LessSafeKey>("ring GCM");
    measure::<aes_gcm::Aes128Gcm>("aes-gcm GCM");
    measure::<aws_lc_rs::aead::quic::HeaderProtectionKey>("aws-lc-rs mask");
    measure::<ring::aead::quic::HeaderProtectionKey>("ring mask");
    measure::<aes::Aes128Enc>("aes mask");
}
