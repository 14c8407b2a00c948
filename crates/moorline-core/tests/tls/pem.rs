use crate::pair::{Identity, NAME, Pair, connect};
use moorline_core::tls::{ClientTls, ServerTls};

/// The DER element at the start of `bytes`: its contents, and what follows it.
fn element(bytes: &[u8]) -> (&[u8], &[u8]) {
    let (len, rest) = match bytes[1] {
        short @ ..0x80 => (&[short][..], &bytes[2..]),
        long => bytes[2..].split_at(usize::from(long & 0x7f)),
    };
    rest.split_at(len.iter().fold(0, |sum, byte| sum << 8 | usize::from(*byte)))
}

/// The key in its algorithm's own form, which PKCS#8 wraps after a version and an algorithm.
fn traditional_pem(identity: &Identity, label: &str) -> String {
    let after_version = element(element(identity.pair.serialized_der()).0).1;
    pem::encode(&pem::Pem::new(label, element(element(after_version).1).0))
}

#[test]
fn files_load_as_people_save_them() {
    let (ecdsa, issuer) = (Identity::new(NAME), Identity::new("issuer"));
    let rsa = Identity::with_algorithm(NAME, &rcgen::PKCS_RSA_SHA256);
    let curve = "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n";
    let editors: [fn(&str) -> String; 4] = [
        |text| text.into(),
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")),
        |text| format!("Bag Attributes\n    friendlyName: gateway\n{text}\n\n"),
        |text| text.replace("-----\n-----", "-----\n\n-----").trim_end().to_string() + " \n",
    ];
    for (identity, key) in [
        (&ecdsa, ecdsa.pair.serialize_pem()),
        (&ecdsa, curve.to_string() + &traditional_pem(&ecdsa, "EC PRIVATE KEY")),
        (&rsa, rsa.pair.serialize_pem()),
        (&rsa, traditional_pem(&rsa, "RSA PRIVATE KEY")),
    ] {
        for save in editors {
            let chain = save(&identity.certificate.pem()) + &save(&issuer.certificate.pem());
            let key = save(&key.replace('\r', ""));
            let both = key.clone() + &chain;
            let client = ClientTls::trusting_pem(chain.as_bytes()).unwrap().resumption(false).build().unwrap();
            for (chain, key) in [(&chain, key.trim_end()), (&both, &both)] {
                let server = ServerTls::from_pem(chain.as_bytes(), key.as_bytes()).unwrap().build().unwrap();
                let mut pair = Pair::start(&client, &server, NAME, b"");
                pair.client.send_to(&mut pair.server, 1200).unwrap();
                let flight = &pair.server.unsent[1].1;
                for der in [identity.certificate.der(), issuer.certificate.der()] {
                    assert!(flight.windows(der.len()).any(|bytes| bytes == &der[..]));
                }
                connect(&client, &server).unwrap();
            }
        }
    }
}

#[test]
fn a_bad_file_gets_an_error_that_names_the_cause() {
    let (identity, other) = (Identity::new(NAME), Identity::new(NAME));
    let (certificate, key) = (identity.certificate.pem(), identity.pair.serialize_pem());
    let (cert, key_bytes) = (certificate.as_bytes(), key.as_bytes());
    let utf16: Vec<u8> = format!("\u{feff}{certificate}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let nonsense = |label| pem::encode(&pem::Pem::new(label, *b"nonsense")).into_bytes();
    let encrypted = key.replacen("-----\n", "-----\nProc-Type: 4,ENCRYPTED\n", 1);
    let cases: [(&[u8], &[u8], &str); 13] = [
        (b"", key_bytes, "certificate: the file is empty"),
        (key_bytes, cert, "certificate: the file holds only a private key"),
        (cert, cert, "private key: the file holds only certificates"),
        (identity.certificate.der(), key_bytes, "no PEM section"),
        (&utf16, key_bytes, "UTF-16"),
        (&cert[..200], key_bytes, "no END line"),
        (&certificate.replacen("MI", "M?", 1).into_bytes(), key_bytes, "base64"),
        (&nonsense("CERTIFICATE"), key_bytes, "not a valid X.509"),
        (cert, &nonsense("PRIVATE KEY"), "private key is damaged"),
        (cert, &nonsense("ENCRYPTED PRIVATE KEY"), "it is encrypted"),
        (cert, encrypted.as_bytes(), "it is encrypted"),
        (cert, &other.pair.serialize_pem().into_bytes(), "does not match"),
        (&(other.certificate.pem() + &certificate).into_bytes(), key_bytes, "the first one"),
    ];
    for (certificate, key, cause) in cases {
        let error = ServerTls::from_pem(certificate, key).and_then(|builder| builder.build()).unwrap_err().to_string();
        assert!(error.contains(cause), "{error} lacks {cause}");
    }
}
