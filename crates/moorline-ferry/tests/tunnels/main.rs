//! A ferry on loopback.

mod clients;
mod guards;
mod handshakes;

use moorline::ServerTls;
use moorline_ferry::{Config, Ferry};
use rcgen::{CertifiedKey, KeyPair};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

static IDENTITY: LazyLock<CertifiedKey<KeyPair>> = LazyLock::new(identity);

fn identity() -> CertifiedKey<KeyPair> {
    rcgen::generate_simple_self_signed(["localhost".into()]).unwrap()
}

fn server_tls(identity: &CertifiedKey<KeyPair>) -> ServerTls {
    ServerTls::from_pem(identity.cert.pem().as_bytes(), identity.signing_key.serialize_pem().as_bytes())
        .unwrap()
        .build()
        .unwrap()
}

/// Fails the test if it hangs.
fn block_on(body: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(Duration::from_secs(50), body).await.expect("the test hung") });
}

struct Running {
    ferry: Ferry,
    address: SocketAddr,
    task: JoinHandle<()>,
}

impl Running {
    async fn start(config: Config, address: SocketAddr) -> Self {
        let (ferry, listener) =
            (Ferry::new(config, &server_tls(&IDENTITY)).unwrap(), TcpListener::bind(address).await.unwrap());
        let (address, serving) = (listener.local_addr().unwrap(), ferry.clone());
        Self { ferry, address, task: tokio::spawn(async move { serving.serve(listener).await }) }
    }

    async fn await_metric(&self, name: &str, value: u64) {
        while !self.ferry.prometheus().contains(&format!("\nmoorline_ferry_{name} {value}\n")) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}
