use super::support::*;
use crate::*;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, RwLock};

/// Answers only while nobody holds the gate.
#[derive(Debug)]
pub(super) struct Gated {
    key: Arc<CertifiedKey>,
    pub gate: RwLock<()>,
    pub calls: AtomicUsize,
}

impl Gated {
    pub fn new() -> Arc<Self> {
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let key = CertifiedKey::from_der(IDENTITY.chain(), IDENTITY.key(), &provider).unwrap();
        Arc::new(Self { key: Arc::new(key), gate: RwLock::new(()), calls: AtomicUsize::new(0) })
    }
}

impl ResolvesServerCert for Gated {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.calls.fetch_add(1, SeqCst);
        self.gate.read().ok().map(|_| self.key.clone())
    }
}

#[test]
fn a_certificate_hook_that_blocks_holds_up_no_established_connection() {
    let hook = Gated::new();
    let tls = server_tls().resolver(hook.clone()).build().unwrap();
    let server = Server::builder(tls).workers(1).serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let established = Phone::connect(&client, server.local_addr());

    let closed_gate = hook.gate.write().unwrap();
    let _new_clients = [(); 3].map(|()| Phone::dial(&client, server.local_addr()));
    eventually(|| hook.calls.load(SeqCst) == 4);
    established.expect_echo(50_000);
    drop(closed_gate);
    eventually(|| server.endpoint().total(Metric::HandshakesCompleted) == 4);
}

#[cfg(target_os = "linux")]
#[test]
fn a_worker_does_not_wait_for_the_hung_key_log_of_the_settings_that_it_replaces() {
    let (server, directory) = (server().workers(1).serve(ANY_PORT, echo).unwrap(), tempfile::tempdir().unwrap());
    let client = client().bind(ANY_PORT).unwrap();
    let (phone, began) = (Phone::connect(&client, server.local_addr()), std::time::Instant::now());
    for reload in 0..30 {
        let path = directory.path().join(reload.to_string());
        let log = key_log(&path).unwrap();
        // Opening a FIFO that has no reader never returns.
        std::fs::remove_file(&path).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        log.log("LABEL", &[1], &[2]);
        server.endpoint().set_server_tls(server_tls().key_log(log).build().unwrap());
        phone.expect_echo(1);
    }
    assert!(began.elapsed() < 15 * crate::disk::PATIENCE, "most reloads waited for the disk");
}
