//! ledgers_flood ADDRESS PER_SECOND SECONDS KINDS: bad handshakes, for a gateway in the lab.
//!
//! KINDS has a letter for each: a(bandoned), w(rong ALPN), h(alf a ClientHello), m(utated ClientHello), f(rames mutated),
//! t(runcated), v(ersion unknown), j(unk), p(-384, which draws a HelloRetryRequest). With `r` they follow a Retry.
use rustls::crypto::aws_lc_rs::kx_group::{SECP384R1, X25519};
use rustls::quic::{ClientConnection, Version};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

fn hello(alpn: &str, kind: u8) -> Vec<u8> {
    #[allow(deprecated)]
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.kx_groups = if kind == b'p' { vec![SECP384R1, X25519] } else { vec![X25519] };
    let builder = rustls::ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
    let mut tls = builder.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    tls.alpn_protocols = vec![alpn.into()];
    let mut out = Vec::new();
    ClientConnection::new(tls.into(), Version::V1, "localhost".try_into().unwrap(), vec![0x0f, 1, kind])
        .unwrap()
        .write_hs(&mut out);
    out
}

/// Its source ID is its kind, so that a Retry says which to send again.
fn initial(kind: u8, hello: &[u8], id: &[u8], token: &[u8]) -> Vec<u8> {
    let varint = |it: usize| (0x4000 | it as u16).to_be_bytes();
    let hello = &hello[..if kind == b'h' { hello.len() / 2 } else { hello.len() }];
    let mut body = [&[6, 0][..], &varint(hello.len()), hello].concat();
    match kind {
        b'm' => (0..fastrand::u8(1..4)).for_each(|_| body[4 + fastrand::usize(..hello.len())] = fastrand::u8(..)),
        b'f' => body.extend((0..fastrand::u8(1..20)).map(|_| fastrand::u8(..) >> fastrand::u8(..8))),
        _ => {}
    }
    body.resize(1180, 0);
    let version = if kind == b'v' { 77 } else { 1 };
    let mut head = [
        &[0xc0, 0, 0, 0, version, id.len() as u8][..],
        id,
        &[1, kind],
        &varint(token.len()),
        token,
        &varint(1197),
        &[0],
    ]
    .concat();
    let suite =
        rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap().quic_suite().unwrap();
    let keys = suite.keys(id, rustls::Side::Client, Version::V1).local;
    let tag = keys.packet.encrypt_in_place(0, &head, &mut body).unwrap();
    let [first, .., number] = &mut head[..] else { unreachable!() };
    keys.header.encrypt_in_place(&body[3..19], first, std::slice::from_mut(number)).unwrap();
    let mut packet = [&head, &body, tag.as_ref()].concat();
    match kind {
        b't' => packet.truncate(fastrand::usize(1..1210)),
        b'j' => packet[..64].fill_with(|| fastrand::u8(..)),
        _ => {}
    }
    packet
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let (to, rate, seconds): (SocketAddr, f64, f64) =
        (words[0].parse().unwrap(), words[1].parse().unwrap(), words[2].parse().unwrap());
    let kinds = words[3].replace('r', "").into_bytes();
    let hellos = Vec::from_iter((0..=255).map(|kind| hello(if kind == b'w' { "wrong/1" } else { "harbor/1" }, kind)));
    let sockets = Vec::from_iter((1..=16).map(|_| UdpSocket::bind("0.0.0.0:0").unwrap()));
    sockets.iter().for_each(|it| it.set_nonblocking(true).unwrap());
    let (began, mut sent, mut answer) = (Instant::now(), 0., [0; 1500]);
    for socket in sockets.iter().cycle().take_while(|_| began.elapsed().as_secs_f64() < seconds) {
        while sent > began.elapsed().as_secs_f64() * rate {
            std::thread::sleep(Duration::from_micros(500));
        }
        for _ in 0..8 {
            let kind = kinds[fastrand::usize(..kinds.len())];
            _ = socket.send_to(&initial(kind, &hellos[kind as usize], &fastrand::u64(..).to_be_bytes(), &[]), to);
            sent += 1.;
        }
        while words[3].contains('r')
            && let Ok(len) = socket.recv(&mut answer)
        {
            if let [0xf0..=0xff, 0, 0, 0, 1, 1, kind, id_len, rest @ ..] = &answer[..len] {
                let (id, token) = rest[..rest.len() - 16].split_at(*id_len as usize);
                _ = socket.send_to(&initial(*kind, &hellos[*kind as usize], id, token), to);
            }
        }
    }
    println!("{sent} bad handshakes");
}
