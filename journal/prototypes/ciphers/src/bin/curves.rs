//! Microseconds for a handshake's public-key work, warm and after 8 MB of other memory has passed through the caches.
use std::{hint::black_box, time::Instant};
fn time<T>(name: &str, mut before: impl FnMut() -> T, mut work: impl FnMut(T)) {
    let mut other = vec![1u8; 8 << 20];
    let row = [false, true].map(|cold| {
        let mut times = Vec::from_iter((0..600).map(|_| {
            let it = before();
            if cold { other.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1)); black_box(&other); }
            let start = Instant::now(); work(it); start.elapsed().as_nanos()
        }));
        times.sort();
        times[300] as f64 / 1e3
    });
    println!("{name:28} {row:5.1?}");
}
macro_rules! like_ring { ($l:ident, $pair:expr) => {{
    use $l::{agreement::*, signature::*};
    let random = &$l::rand::SystemRandom::new();
    let make = || { let key = EphemeralPrivateKey::generate(&X25519, random).unwrap(); black_box(key.compute_public_key().unwrap()); };
    time(concat!(stringify!($l), " key pair"), || (), |()| make());
    time(concat!(stringify!($l), " 8 key pairs"), || (), |()| (0..8).for_each(|_| make()));
    let key: EcdsaKeyPair = $pair(EcdsaKeyPair::generate_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, random).unwrap().as_ref(), random);
    time(concat!(stringify!($l), " signature"), || (), |()| _ = black_box(key.sign(random, &[1; 130]).unwrap()));
}}}
fn main() {
    like_ring!(aws_lc_rs, |der, _| EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, der).unwrap());
    like_ring!(ring, |der, random| EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, der, random).unwrap());
    {
        use aws_lc_rs::agreement::*;
        time("aws_lc_rs agreement", || PrivateKey::generate(&X25519).unwrap(), |key| agree(&key, &UnparsedPublicKey::new(&X25519, [9; 32]), (), |it| Ok(_ = black_box(it))).unwrap());
    }
    use graviola::{key_agreement::x25519::*, signing::ecdsa::*};
    time("graviola key pair", || (), |()| _ = black_box(PrivateKey::new_random().unwrap().public_key()));
    time("graviola agreement", || PrivateKey::new_random().unwrap(), |key| _ = black_box(key.diffie_hellman(&PublicKey::from_array(&[9; 32]))));
    let der = ring::signature::EcdsaKeyPair::generate_pkcs8(&ring::signature::ECDSA_P256_SHA256_ASN1_SIGNING, &ring::rand::SystemRandom::new()).unwrap();
    let key = SigningKey::<P256>::from_pkcs8_der(der.as_ref()).unwrap();
    time("graviola signature", || (), |()| _ = black_box(key.sign_asn1::<graviola::hashing::Sha256>(&[&[1; 130]], &mut [0; 128]).unwrap().len()));
}
