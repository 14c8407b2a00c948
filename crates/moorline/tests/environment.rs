//! Settings that come from the environment. It changes the process's own, so it is alone in its program.

#![cfg(all(target_os = "linux", feature = "platform-trust"))]

use moorline::{Client, ConnectError, ConnectionError, Server, ServerTls};
use std::path::Path;

fn connect_to(server: &rcgen::CertifiedKey<rcgen::KeyPair>, client: &Client) -> Result<(), ConnectError> {
    let tls = ServerTls::from_pem(server.cert.pem().as_bytes(), server.signing_key.serialize_pem().as_bytes());
    let listener = Server::builder(tls.unwrap().build().unwrap()).listen("127.0.0.1:0".parse().unwrap()).unwrap();
    pollster::block_on(client.connect(listener.local_addr(), "localhost")).map(drop)
}

#[test]
fn the_platform_store_decides_whom_to_trust_and_qlogdir_turns_nothing_on() {
    let [trusted, stranger] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["localhost".into()]).unwrap());
    let directory = tempfile::tempdir().unwrap();
    let (bundle, traces) = (directory.path().join("bundle.pem"), directory.path().join("traces"));
    std::fs::write(&bundle, trusted.cert.pem()).unwrap();
    let settings: [(_, Option<&Path>); 2] = [("SSL_CERT_FILE", Some(&bundle)), ("QLOGDIR", Some(&traces))];
    temp_env::with_vars(settings, || {
        let client = Client::new(moorline::platform_trust().unwrap().resumption(false).build().unwrap()).unwrap();
        assert_eq!(connect_to(&trusted, &client), Ok(()));
        assert!(!traces.exists());
        let outcome = connect_to(&stranger, &client);
        assert!(matches!(outcome, Err(ConnectError::Handshake(ConnectionError::Failed(_)))), "{outcome:?}");
    });
}
